"""Which faults are active on which nodes and links, and when. Faults may overlap."""

from collections import Counter
from collections.abc import Iterable, Sequence
from heapq import heappop, heappush

import rustworkx

from swapchain.formats.folder import DrainCounts, FaultEvent
from swapchain.formats.scenario_model import Arrival, Demand, Fault, Scenario, micros
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.crash_points import CrashPoint, CrashPoints
from swapchain.runtime.node_runtime import NodeRuntime

KILLS = ("kill", "wipe", "rollback")
_AWAITED = 86_400_000_000  # a day, within which a fault must end for a run to wait for it
# Of the whole network. A request that is cut short takes about ten to end, and a fault may double its route.
_CROSSINGS = 20


class ActiveFaults:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._dead: Counter[int] = Counter()
        self._paused: Counter[int] = Counter()
        self._cut: Counter[tuple[int, int]] = Counter()
        self._slowed: Counter[tuple[int, int]] = Counter()

    def change(
        self, time: int, number: int, fault: Fault, undo: bool, nodes: tuple[int, ...] | None = None
    ) -> FaultEvent:
        """Apply or undo a fault, on all the fault's nodes unless some are named. The event lists what that touched."""
        sign = -1 if undo else 1
        if not on_links(fault):
            nodes = fault.nodes if nodes is None else nodes
            for node in nodes:
                (self._paused if fault.do == "pause" else self._dead)[node] += sign
            return FaultEvent(time, number, fault.do, undo, nodes)
        links = self.links_of(fault)
        for link in links:
            if fault.do == "slow":
                self._slowed[link] += sign * micros(fault.by_ms)
            else:
                self._cut[link] += sign
        return FaultEvent(time, number, fault.do, undo, fault.nodes, links)

    def dead(self, node: int) -> bool:
        return self._dead[node] > 0

    def paused(self, node: int) -> bool:
        return self._paused[node] > 0

    def link(self, node: int, neighbour: int) -> tuple[bool, bool, int]:
        """For `NodeRuntime.set_link`: whether to drop outgoing and incoming messages, and the extra delay."""
        return self._cut[node, neighbour] > 0, self._cut[neighbour, node] > 0, self._slowed[node, neighbour]

    def links_of(self, fault: Fault) -> tuple[tuple[int, int], ...]:
        inside = set(fault.nodes)
        spans = self._network.spans
        links = [(a, b) for a in fault.nodes for b in spans[a] if b not in inside] + list(fault.links)
        return tuple(dict.fromkeys(links if fault.one_way else links + [(b, a) for a, b in links]))


class FaultSchedule:
    """When each fault fires or is undone next.

    Of those of one time, the beginnings come first, so no node lives for no time between two faults.

    The drain after the last request of the scenario `ending` waits for every fault that lasts at most a day longer
    than the longest deadline, however late it fires. A longer one stays in force, unless it ends as soon anyway.
    """

    def __init__(self, faults: Sequence[Fault], ending: Scenario | None) -> None:
        self._heap = sorted((span_of(f)[0], False, number, f.nodes) for number, f in enumerate(faults))
        self._last_undo = -1  # its time, whether or not that has come
        self._undone_at = -1
        self._longest_awaited = _longest_deadline(ending) + _AWAITED if ending else 0
        self._awaited_until = asking_ends(ending) + self._longest_awaited if ending else NEVER
        self._limit = NEVER

    def next_time(self) -> int:
        return self._heap[0][0] if self._heap else NEVER

    def pop(self) -> tuple[int, int, bool, tuple[int, ...]]:
        """The time, the fault's number, whether to undo it, and the nodes concerned."""
        time, undo, number, nodes = heappop(self._heap)
        self._undone_at = max(self._undone_at, time if undo else -1)
        return time, number, undo, nodes

    def add(self, time: int, number: int, undo: bool, nodes: tuple[int, ...]) -> None:
        heappush(self._heap, (time, undo, number, nodes))
        self._last_undo = max(self._last_undo, time if undo else -1)

    def fired(self, time: int, number: int, fault: Fault, nodes: tuple[int, ...]) -> None:
        if fault.for_ms is not None:
            length = micros(fault.for_ms)
            self.add(time + length, number, True, nodes)
            if length <= self._longest_awaited:
                self._awaited_until = max(self._awaited_until, time + length)

    def forget(self, numbers: set[int], now: int) -> None:
        """These faults are healed."""
        self._heap = sorted(entry for entry in self._heap if entry[2] not in numbers)
        self._undone_at = max(self._undone_at, now)
        self._last_undo = max([now, *(time for time, undo, _, _ in self._heap if undo)])

    def await_only_until(self, time: int) -> None:
        """The drain waits for no fault that ends later, however short it is."""
        self._limit = min(self._limit, time)

    def last_undo(self) -> int:
        """The time of the last one that has come, or that the drain waits for."""
        if self._last_undo <= min(self._awaited_until, self._limit):
            return self._last_undo
        return max([self._undone_at, *self.awaited_undos()])

    def awaited_undos(self) -> list[int]:
        """The times of those that are still to come, and that the drain waits for."""
        until = min(self._awaited_until, self._limit)
        return [time for time, undo, _, _ in self._heap if undo and time <= until]


class Drain:
    """When a run whose clients have stopped asking may end: all is healed and settled, or never will be."""

    def __init__(self, network: Network, start: int) -> None:
        self._allowance = drain_allowance(network)
        self.last_change = start  # or when a fault last ended
        self.counts = DrainCounts()

    def changed(self, time: int) -> None:
        self.last_change = max(self.last_change, time)

    def note_answered(self, now: int, messages: int) -> None:
        """The built-in clients have their answers, and no fault is still to end. Only the first time counts."""
        if self.counts.answered is None:
            self.counts = DrainCounts(now, [(now, messages)])

    def deadline(self) -> int:
        return self.last_change + self._allowance


def arm(runtime: NodeRuntime, faults: dict[int, Fault]) -> None:
    """From now on these `when` faults wait in the node. Those that already did keep their counts."""
    before = runtime.crash_point.waiting if isinstance(runtime.crash_point, CrashPoints) else {}
    waiting: dict[int, CrashPoint] = {}
    for number, fault in sorted(faults.items()):
        if number not in before:
            runtime.arm(fault)
        assert runtime.crash_point is not None
        waiting[number] = before.get(number, runtime.crash_point)
    runtime.crash_point = runtime.trace.observer = CrashPoints(waiting) if waiting else None


def shortest_death(faults: Iterable[Fault]) -> int:
    """By a `when`. Such a death comes unforeseen, so no neighbour may be further ahead of the node than this."""
    lengths = [micros(fault.for_ms) for fault in faults if fault.when and fault.for_ms is not None]
    return max(min(lengths, default=NEVER), 1)


def fired_in(runtime: NodeRuntime) -> int:
    """The fault for which the node has raised `InjectedCrash`."""
    assert isinstance(runtime.crash_point, CrashPoints)
    return runtime.crash_point.current


def on_links(fault: Fault) -> bool:
    return fault.do not in KILLS and fault.do != "pause"


def span_of(fault: Fault) -> tuple[int, int]:
    """When a fault that fires on time starts and ends."""
    # Every node starts at 0, and a process cannot be stopped before it has.
    start = max(micros(fault.at_ms), int(fault.when is None and not on_links(fault)))
    return start, NEVER if fault.for_ms is None else start + micros(fault.for_ms)


def disk_kept_until(fault: Fault) -> int | None:
    """The time of the last write that the fault leaves on a disk, or None if it leaves them all."""
    return {"wipe": -1, "rollback": micros(fault.to_ms)}.get(fault.do)


def asking_ends(scenario: Scenario) -> int:
    """When the built-in clients have made their last request."""
    return micros(max([scenario.duration_ms, *(arrival.at_ms for arrival in scenario.arrivals)]))


def _longest_deadline(scenario: Scenario) -> int:
    rows: Iterable[Demand | Arrival] = (*scenario.demand, *scenario.arrivals)
    return micros(max((row.ask.deadline_ms for row in rows), default=0))


def drain_allowance(network: Network) -> int:
    """How long after the last request and the last healing a run may still have something to settle."""
    scenario, network = network.scenario, network.at_its_slowest()
    longest = max([span.out for spans in network.spans for span in spans.values()], default=0)
    # The chance that a ledger update gets there and back.
    answered = max((1 - scenario.channel.loss) ** (2 * min(len(network.spans), 16)), 0.001)
    one_try = network.base_timeout + network.disk + longest + network.jitter + network.clock_error
    return _longest_deadline(scenario) + round(max(100 * one_try, _CROSSINGS * _across(network)) / answered)


def _across(network: Network) -> int:
    """No quickest way between two relays is longer than this. It is at most twice the longest."""
    graph: rustworkx.PyGraph[None, int] = rustworkx.PyGraph()
    graph.add_nodes_from([None] * len(network.spans))
    graph.add_edges_from(
        [
            (span.near, span.far, max(span.out, span.back) + network.jitter)
            for spans in network.spans
            for span in spans.values()
            if span.near < span.far and not (network.no_transit[span.near] or network.no_transit[span.far])
        ]
    )
    parts = (part for part in rustworkx.connected_components(graph) if len(part) > 1)
    reaches = (rustworkx.dijkstra_shortest_path_lengths(graph, min(part), float).values() for part in parts)
    return round(2 * max(map(max, reaches), default=0.0))
