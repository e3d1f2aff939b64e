"""The timeline of one pair, gathered from the traces of the nodes on its route."""

from dataclasses import dataclass
from functools import cached_property
from heapq import heappop, heappush
from itertools import pairwise
from math import inf
from typing import Final, NamedTuple

import numpy as np

from swapchain.audit.summary import Summary
from swapchain.audit.traces import gather
from swapchain.errors import BadInput
from swapchain.files.presence import exists
from swapchain.formats import records as r
from swapchain.formats.entries import GRADES, maker_of
from swapchain.formats.folder import RunFolder
from swapchain.report.evidence import Evidence
from swapchain.report.fault_intervals import FaultInterval, fault_intervals

USES: Final = (r.MEASURE, r.TELEPORT)
_EMPTIES: Final = (*USES, r.SWAP, r.RELEASE)


class Record(NamedTuple):
    """A trace record; `formats.records` says what its fields mean."""

    ms: float
    node: int
    kind: int
    value: int
    a: int
    b: int
    c: int
    flags: int


class HeldHalf(NamedTuple):
    """One half, from its load until something emptied its memory."""

    load: Record
    end: Record | None

    @property
    def fades_ms(self) -> float:
        return self.load.value / 1000

    @property
    def until_ms(self) -> float:
        return min(self.end.ms if self.end else inf, self.fades_ms)


@dataclass
class PairTimeline:
    context: Evidence
    pair: int
    acts: list[Record]  # in order of time
    verdict: str | None = None  # the audit's, which also knows what the ledgers say and nobody was told
    circuit: int | None = None  # that made it, if no chain did

    @classmethod
    def read(
        cls, folder: RunFolder, pair: int, verdict: str | None = None, summary: Summary | None = None
    ) -> "PairTimeline":
        if timeline := cls.find(Evidence(folder, summary), pair, verdict):
            if timeline.circuit != pair:
                return timeline
            example = "".join(f", such as {act.value}" for act in timeline.all(r.PAIR)[-1:])
            raise BadInput(f"{folder.path}: {pair} is a circuit; name one of its pairs{example}")
        dropped = " (the earlier ones were dropped during the run)" * exists(folder.path / "audit")
        if verdict:
            raise BadInput(
                f"{folder.path}: pair {pair} is {verdict}, but no trace holds it{dropped}, so it cannot be drawn"
            )
        raise BadInput(
            f"{folder.path}: its traces hold no pair {pair}{dropped}; leave PAIR out to list its pairs"
        )

    @classmethod
    def find(cls, context: Evidence, pair: int, verdict: str | None = None) -> "PairTimeline | None":
        everyone = range(len(context.names))
        if not 0 <= pair < 1 << 63:
            return None
        rows = gather(context.folder, pair, everyone)
        loaded_for = rows["id"][rows["kind"] == r.LOAD].tolist()
        if not loaded_for:
            return None
        acts = [
            Record(time / 1000, node, kind, value, a, b, c, flags)
            for time, _, value, a, b, c, flags, kind, node, *_ in rows.tolist()
        ]
        in_circuit = any(act.kind == r.LOAD and act.flags & r.IN_CIRCUIT for act in acts)
        return cls(context, pair, acts, verdict, loaded_for[0] if in_circuit else None)

    def all(self, *kinds: int) -> list[Record]:
        return [act for act in self.acts if act.kind in kinds]

    def first(self, node: int, *kinds: int) -> Record | None:
        return next((act for act in self.all(*kinds) if act.node == node), None)

    def lease(self, end: int) -> Record | None:
        """A lease that rides the herald covers a round's tries. This is the one that worked, or else the last."""
        worked = {load.c for load in self.all(r.LOAD) if load.node == end and load.flags & 1}
        leases = [act for act in self.all(r.LEASE) if act.node == end]
        return max(leases, key=lambda act: (act.ms, act.c in worked, -act.c), default=None)

    def expiry_ms(self, lease: Record) -> float:
        """Of the pair at that lease's end. In a circuit, the commit may bring it forward."""
        commit = self.first(lease.node, r.COMMIT) if self.circuit else None
        return (commit or lease).value / 1000

    @cached_property
    def route(self) -> list[int]:
        """The nodes in order, from the end that planned it. An aborted chain may leave gaps."""
        links: dict[int, set[int]] = {}
        for load in self.all(r.LOAD):
            links.setdefault(load.node, set()).add(load.b)
            links.setdefault(load.b, set()).add(load.node)
        planner, route = maker_of(self.pair, len(self.context.names)), list[int]()
        starts = sorted(links, key=lambda n: (n != planner, len(links[n]), self.context.endpoint[n]))
        for start in starts:
            onward = {start}
            while onward := onward.difference(route):
                route.append(min(onward))
                onward = links[route[-1]]
        return route

    @property
    def ends(self) -> list[int]:
        outer = self.route[:1] + self.route[-1:]
        return [
            n for n in self.route if self.context.endpoint[n] and (n in outer or not self.context.carries[n])
        ]

    @cached_property
    def halves(self) -> list[HeldHalf]:
        halves: list[HeldHalf] = []
        held: dict[tuple[int, int], Record] = {}
        for act in self.acts:
            if act.kind == r.LOAD:
                held[act.node, act.a] = act
            elif act.kind in _EMPTIES:
                for memory in (act.a, act.b) if act.kind == r.SWAP else (act.a,):
                    if load := held.pop((act.node, memory), None):
                        halves.append(HeldHalf(load, act))
        return halves + [HeldHalf(load, None) for load in held.values()]

    @property
    def span_ms(self) -> tuple[float, float]:
        """From the first load until the last act on the pair itself, or the fade of a half that was kept."""
        acts = [act.ms for act in self.acts if act.kind not in (r.DELIVER, r.VOID)]
        return min(acts), max(acts + [half.fades_ms for half in self.kept])

    @property
    def drawn_ms(self) -> tuple[float, float]:
        """A void pair's diagram goes on to the last fault on its route that began before its verdict."""
        start, stop = self.span_ms
        starts = [interval.start_ms for interval in self.faults if self.status == "void"]
        last = max(starts, default=stop)
        return start, max(stop, last + 0.05 * (last - start))

    def is_covered(self, node: int) -> bool:
        """Whether the node's trace is whole for all the pair's time, which the records at hand may understate."""
        since = min(self.span_ms[0], self.context.made_at(self.pair) / 1000)
        expiries = [act.value / 1000 for act in self.all(r.LEASE)]
        return self.context.holds(node, since, max(self.span_ms[1], self.acts[-1].ms, *expiries))

    @cached_property
    def untraced(self) -> list[int]:
        """Of the route, as far as that is known."""
        return [node for node in self.route if not self.is_covered(node)]

    @property
    def ends_are_covered(self) -> bool:
        """An end that no record names may lie beyond an untraced relay."""
        return not set(self.untraced).intersection(self.ends if len(self.ends) == 2 else self.route)

    @property
    def is_joined(self) -> bool:
        """Whether the records name every link from one end to the other."""
        links = {frozenset((load.node, load.b)) for load in self.all(r.LOAD)}
        return len(self.ends) == 2 and links.issuperset(map(frozenset, pairwise(self.route)))

    @cached_property
    def kept(self) -> list[HeldHalf]:
        """The halves that an end leased for `keep`, and those that nothing ever emptied."""
        leases = {(a.node, a.c) for end in self.ends if (a := self.lease(end)) and self.grade != "measured"}
        return [half for half in self.halves if not half.end or (half.load.node, half.load.c) in leases]

    @property
    def grade(self) -> str | None:
        """As planned. Up to run folder format 5, an end could open a `confirmed` pair as `leased`."""
        return next((GRADES[lease.flags & 3] for lease in self.all(r.LEASE)), None)

    @property
    def final_grade(self) -> str | None:
        fell_back = any(GRADES[opened.flags >> 2] == "leased" for opened in self.all(r.OPEN))
        return "leased" if fell_back else self.grade

    @property
    def status(self) -> str:
        if self.verdict:
            return self.verdict
        opened = len(self.all(r.OPEN))
        if self.all(r.DELIVER):
            return "delivered"
        if self.all(r.VOID):
            return "void"
        if not self.ends_are_covered:
            return "outcome unknown"
        if opened == 1:
            return "void"
        return "unsettled" if opened else "never opened"

    def delay_ms(self, sender: int, receiver: int) -> float | None:
        """None if the two are no neighbours."""
        side = self.context.sides(np.array([receiver]), np.array([sender]))[0]
        return float(self.context.delay_in[side]) / 1000 if side >= 0 else None

    @cached_property
    def fault_intervals(self) -> list[FaultInterval]:
        """The faults that held anything at some time in the pair's timeline."""
        start, stop = self.span_ms
        untold = self.status == "void" and not self.all(r.VOID)  # an end crashed before its verdict
        stop = max([stop, self.acts[-1].ms, *(self._first_deaths(start) if untold else ())])
        return [s for s in fault_intervals(self.context.faults) if s.start_ms <= stop and s.stop_ms >= start]

    def _first_deaths(self, since_ms: float) -> list[float]:
        """Of each end that died from then on."""
        deaths = [s for s in fault_intervals(self.context.faults) if s.start_ms >= since_ms and s.is_deadly]
        firsts = (next((s for s in deaths if end in s.event.nodes), None) for end in self.ends)
        return [death.start_ms for death in firsts if death]

    def stops(self, sender: int, receiver: int, sent_ms: float, arrives_ms: float) -> bool:
        """Whether a fault kept a message between two neighbours from being taken in when it was due."""
        return any(
            (sender, receiver) in interval.event.links and interval.holds(sent_ms)
            if interval.event.links
            else receiver in interval.event.nodes and interval.holds(arrives_ms)
            for interval in self.fault_intervals
            if interval.event.do != "slow"
        )

    def earliest_arrival_ms(self, sender: int, receiver: int, sent_ms: float) -> float | None:
        """By the fastest route that the faults left open, if there was one."""
        queue, reached = [(sent_ms, sender)], set[int]()
        while queue:
            now, node = heappop(queue)
            if node == receiver:
                return now
            if node not in reached and (node == sender or self.context.carries[node]):
                reached.add(node)
                for neighbour, delay in self.context.receivers[node]:
                    if not self.stops(node, neighbour, now, arrives := now + delay / 1000):
                        heappush(queue, (arrives, neighbour))
        return None

    @property
    def faults(self) -> list[FaultInterval]:
        """Those that held a node or a link of its route."""
        return [interval for interval in self.fault_intervals if self.hit(interval)]

    def hit(self, interval: FaultInterval) -> list[tuple[int, int]]:
        """What a fault held of the route, by place on it: (i, i) for a node, and (i, i + 1) for a link."""
        if interval.event.links:
            links = {frozenset(link) for link in interval.event.links}
            return [(i, i + 1) for i, link in enumerate(pairwise(self.route)) if frozenset(link) in links]
        return [(i, i) for i, node in enumerate(self.route) if node in interval.event.nodes]
