"""What the auditor knows apart from traces and disks: the network, the faults and how the run ended."""

from collections.abc import Callable
from functools import cached_property
from typing import Final, TypeVar

import numpy as np
import rustworkx

from swapchain.audit.link_schedule import LinkSchedule
from swapchain.audit.noise import Noise
from swapchain.audit.rows import NEVER, RowIndex, Rows
from swapchain.audit.traces import TraceState
from swapchain.errors import BadInput
from swapchain.files.folder_lock import in_use
from swapchain.formats.entries import ID_NODES, maker_of
from swapchain.formats.fault_sums import lost_fault_files
from swapchain.formats.folder import FaultEvent, RunFolder
from swapchain.formats.link_timeline import at_its_best
from swapchain.formats.live_faults import LiveFaults
from swapchain.formats.records import FIRST_ARRIVAL, OUTSIDE
from swapchain.formats.scenario_model import micros

_DEADLY: Final = ("kill", "wipe", "rollback")
_LEAST_WAIT: Final = 50_000  # microseconds
_STAMP_LEAD: Final = 1000  # the most by which the stamp in an identity can be ahead of its node's clock

_T = TypeVar("_T")
_Identities = TypeVar("_Identities", int, Rows)


class RunState:
    """The part that changes while a run goes on."""

    def __init__(self, folder: RunFolder) -> None:
        # Without these files, the audit cannot tell what the faults excuse.
        self.unreadable: set[str] = set()
        self.facts = self._read(folder.facts, None, "engine.json")
        changed = folder.changed_inputs(self.facts)
        lost = [self.facts.lost_inputs] if self.facts else map(lost_fault_files, map(RunFolder, folder.homes))
        self.unreadable.update(changed, *lost)
        self.live_faults = self._read(
            lambda: LiveFaults.read(folder), LiveFaults(), "faults/live.json"
        ).faults
        self.faults: list[FaultEvent] = [] if changed else self._read(folder.faults, [], "a log in faults/")
        self.disk_faults = [e for e in self.faults if e.do in ("wipe", "rollback") and not e.undone]
        self.live = self.facts is None and in_use(folder.homes)

    def _read(self, read: Callable[[], _T], otherwise: _T, name: str) -> _T:
        try:
            return read()
        except BadInput:
            self.unreadable.add(name)
            return otherwise


class RunContext(RunState):
    def __init__(self, folder: RunFolder) -> None:
        self.folder = folder
        self.header = folder.header()
        first_format = self.header.oldest
        # Format 1 predates the rules on verdicts, on falling back to `leased`, on faults that fire twice and on the
        # scenario's least fidelity.
        self.strict = first_format > 1
        self._keeps_deadlines = first_format > 4  # through a crash
        # Up to format 5, an end with no confirm fell back to `leased`. A resumed folder may have run under both rules.
        self.may_fall_back, self.must_fall_back = first_format <= 5, self.header.format <= 5
        self.claims_for_both = first_format > 5  # a delivered pair's fidelity was once only the sequencer's
        self.scenario = scenario = folder.scenario()
        super().__init__(folder)
        self._disk_losses: dict[int, list[int]] = {}
        for event in self.disk_faults:
            for node in event.nodes:
                self._disk_losses.setdefault(node, []).append(event.time)
        self.names = [node.name for node in scenario.nodes]
        self.endpoint = np.array([node.endpoint for node in scenario.nodes])
        self.carries = np.array([node.carries for node in scenario.nodes])  # routes may pass through it
        kinds = set(scenario.node_hardware())  # these three are the most that any node has
        self.clock_error = micros(max(hardware.clock_error_ms for hardware in kinds))
        self.fade = micros(max(hardware.fade_ms + hardware.fade_spread_ms for hardware in kinds))
        self.disk = micros(max(hardware.disk_ms for hardware in kinds))
        self.noise = Noise(scenario)
        self.drained = self.facts is not None and not self.facts.interrupted
        self.punctual_ends = self.facts.punctual_ends if self.facts else []

        # Link i has two sides: 2i at its node `a`, and 2i + 1 at its node `b`.
        links = list(map(at_its_best, scenario.links))
        self.schedule = LinkSchedule(scenario)
        self.link_fidelity = np.array([link.fidelity for link in links], float)
        self._here = np.array([(link.a, link.b) for link in links], np.int64).ravel()
        self._there = np.array([(link.b, link.a) for link in links], np.int64).ravel()
        self.delay_in = np.array([(micros(k.delay_ba_ms), micros(k.delay_ab_ms)) for k in links]).ravel()
        self.ticks = np.repeat([link.tick(scenario.hardware) for link in links], 2).astype(np.int64)
        self.try_times = np.repeat([link.try_time() for link in links], 2).astype(np.int64)
        self.least_periods = np.array([link.least_period(scenario.hardware) for link in links], np.int64)
        self.emitters = scenario.emitter_limits()
        self.swap_times = np.array([micros(hardware.swap_ms) for hardware in scenario.node_hardware()])
        self.link_success = np.array([link.success for link in links])
        self.link_memories = np.array([min(scenario.nodes[n].memories for n in (k.a, k.b)) for k in links])
        keys = self._here * ID_NODES + self._there
        self._side_index, self._sides = RowIndex(np.sort(keys)), np.append(np.argsort(keys), -1)
        self._parts: dict[frozenset[int], list[set[int]]] = {}

    def name(self, node: int) -> str:
        return self.names[node] if node < len(self.names) else f"node {node}"

    def maker(self, identity: _Identities) -> _Identities:
        return maker_of(identity, len(self.names))

    def made_at(self, identity: _Identities) -> _Identities:
        """At the earliest."""
        time: _Identities = identity // ID_NODES - _STAMP_LEAD - self.clock_error
        return time

    def sides(self, nodes: Rows, peers: Rows) -> Rows:
        """Each node's side of its link to its peer, or -1 if they are not neighbours."""
        return self._sides.take(self._side_index.find(nodes.astype(np.int64) * ID_NODES + peers))

    def end(self, trace_states: list[TraceState]) -> int:
        """When the run stopped or, if it was cut off, the last time that a trace tells of."""
        return self.facts.end if self.facts else max(trace_state.last_time for trace_state in trace_states)

    def window(self, trace_states: list[TraceState]) -> tuple[int, int]:
        """The measurement window: from the end of the warm-up until the built-in clients, or else the run, stop.

        It is empty if the run stopped during its warm-up.
        """
        scenario, facts = self.scenario, self.facts
        start, stop = micros(scenario.warmup_ms), micros(scenario.duration_ms)
        end = self.end(trace_states)
        if scenario.measures_drain or not (scenario.demand or scenario.arrivals):
            stop = end
        elif not self.drained or self.header.engine == "run":
            stop = min(stop, end)
        if facts and facts.load_stopped is not None:
            stop = min(stop, facts.load_stopped)
        return start, max(start, stop)

    @cached_property
    def usual_wait(self) -> int:
        """How long a chain keeps a memory unless something holds it up: for a swap, and ten of a link's pairs."""
        hardware, timelines = self.scenario.hardware, self.schedule.timelines
        links = [*self.scenario.links, *(link for each in timelines.values() for link in each.links)]
        times = [(k.least_period(hardware) + k.tick(hardware)) / k.success for k in links if k.success]
        wait = 10 * max(times, default=0) + self.swap_times.max() + self.clock_error
        return int(min(max(wait, _LEAST_WAIT), self.fade))

    @cached_property
    def senders(self) -> list[list[tuple[int, int]]]:
        """For each node, its neighbours and their messages' delays to it."""
        return self._neighbours(self._here, self._there)

    @cached_property
    def sending_relays(self) -> list[list[tuple[int, int]]]:
        """The `senders` that relay."""
        carries = self.carries.tolist()
        return [[sender for sender in near if carries[sender[0]]] for near in self.senders]

    @cached_property
    def receivers(self) -> list[list[tuple[int, int]]]:
        """For each node, its neighbours and its messages' delays to them."""
        return self._neighbours(self._there, self._here)

    def _neighbours(self, nodes: Rows, others: Rows) -> list[list[tuple[int, int]]]:
        neighbours: list[list[tuple[int, int]]] = [[] for _ in self.names]
        for node, other, delay in np.column_stack([nodes, others, self.delay_in]).tolist():
            neighbours[node].append((other, delay))
        return neighbours

    @cached_property
    def _asks(self) -> Rows:
        """The `min_fidelity` and the timeout of each client, to be indexed with its number in SUBMIT."""
        demand = self.scenario.demand
        arrivals = [row.ask for row in self.scenario.arrivals] + [row.ask for row in demand]
        asks = [row.ask for row in demand] + arrivals[::-1]
        rows = [
            (ask.min_fidelity * self.strict, micros(ask.deadline_ms) if self._keeps_deadlines else NEVER)
            for ask in asks
        ]
        table = np.array([*rows, (0, NEVER)], [("min_fidelity", "<f8"), ("timeout", "<i8")])
        return table.repeat([row.clients for row in demand] + [1] * (len(arrivals) + 1))

    def _asked_by(self, clients: Rows) -> Rows:
        arrivals = len(self.scenario.arrivals) + len(self.scenario.demand)
        known = (FIRST_ARRIVAL - arrivals < clients) & (clients < len(self._asks) - arrivals - 1)
        return self._asks.take(np.where(known, clients, OUTSIDE))

    def least_fidelities(self, clients: Rows) -> Rows:
        """What the scenario asks for these clients. It asks nothing for an outside one."""
        return self._asked_by(clients)["min_fidelity"]

    def timeouts(self, clients: Rows) -> Rows:
        return self._asked_by(clients)["timeout"]

    @cached_property
    def relay_deaths(self) -> tuple[Rows, int]:
        """Each time that a fault killed a relay, in order, as `node << shift | time`, and that shift."""
        events, shift = (e for e in self.faults if e.do in _DEADLY and not e.undone), 47
        deaths = {node << shift | e.time for e in events for node in e.nodes if self.carries[node]}
        return np.array(sorted(deaths), np.int64), shift

    @cached_property
    def kills(self) -> dict[int, list[int]]:
        """By node, when injected faults killed it."""
        times: dict[int, list[int]] = {}
        for event in self.faults:
            for node in event.nodes if event.do in _DEADLY and event.fault >= 0 and not event.undone else ():
                times.setdefault(node, []).append(event.time)
        return times

    def disk_losses(self, node: int) -> list[int]:
        return self._disk_losses.get(node, [])

    @cached_property
    def lasting(self) -> list[FaultEvent]:
        """The faults that were never undone."""
        undone = {(e.fault, node) for e in self.faults if e.undone for node in e.nodes or (NEVER,)}
        return [
            e
            for e in self.faults
            if not e.undone and any((e.fault, n) not in undone for n in e.nodes or (NEVER,))
        ]

    @cached_property
    def _blocking(self) -> list[FaultEvent]:
        """Only an injected fault is meant to leave requests open. What a real one leaves is unchecked."""
        return [event for event in self.lasting if event.do != "slow" and event.fault >= 0]

    def separated(self, a: int, b: int, vanished: frozenset[int]) -> bool:
        """Did the run end with no working route between these endpoints? `vanished` nodes count as dead."""
        if not self._blocking and not vanished:
            return False
        if vanished not in self._parts:
            self._parts[vanished] = self._working_parts(vanished)
        parts = self._parts[vanished]
        return not parts[a] & parts[b]

    def _working_parts(self, vanished: frozenset[int]) -> list[set[int]]:
        """For each node, the connected groups of relays, or the direct links, that it can still talk to."""
        dead = vanished.union(*(e.nodes for e in self._blocking if e.do in (*_DEADLY, "pause")))
        cut = {frozenset(link) for e in self._blocking for link in e.links}
        sides = [set(e.nodes) for e in self._blocking if e.do == "partition" and e.nodes]
        working = [
            (link.a, link.b)
            for link in self.scenario.links
            if not {link.a, link.b} & dead
            and frozenset((link.a, link.b)) not in cut
            and all((link.a in side) == (link.b in side) for side in sides)
        ]
        relays: rustworkx.PyGraph[int, None] = rustworkx.PyGraph()
        relays.add_nodes_from(range(len(self.names)))
        relays.add_edges_from_no_data([link for link in working if self.carries[list(link)].all()])
        group = {node: min(part) for part in rustworkx.connected_components(relays) for node in part}
        parts = [{group[node]} for node in range(len(self.names))]
        for a, b in working:
            direct = None if self.carries[a] or self.carries[b] else {len(self.names) * (1 + a) + b}
            parts[a] |= direct or ({group[b]} if self.carries[b] else set())
            parts[b] |= direct or ({group[a]} if self.carries[a] else set())
        return parts
