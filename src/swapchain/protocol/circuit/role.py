"""A node's role in one circuit: what relays and ends have in common.

    booked --start--> trying --last tick--> draining --close--> closed --horizon--> forgotten

Closing, at its time or after an `Abort`, stops the tries and discards the halves that are neither swapped nor leased.
It frees no lease, and a closed relay still passes results on, because the far end may already have the commit.

Until the horizon, a node remembers every try that a commit could name. So any other can be answered as lost.
"""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.protocol.circuit.link_pairs import LinkPairs, PooledSide
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.purifier import HalfHolder, Purifier
from swapchain.protocol.circuit.side import CircuitSide
from swapchain.protocol.circuit_messages import (
    CircuitHerald,
    CircuitMessage,
    ClearRelays,
    LinkClaim,
    PairsWanted,
    Purified,
    PurifyStep,
    SegmentLost,
    SwapResult,
)
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.messages import Abort


class MemorySharing(Timer):
    """What decides how many memories a circuit that is trying may have at this node."""

    def link(self, neighbour: int) -> LinkPairs:
        raise NotImplementedError

    def join(self, now: int, role: "CircuitRole") -> None:
        raise NotImplementedError

    def leave(self, now: int, role: "CircuitRole") -> None:
        raise NotImplementedError


class CircuitRole(HalfHolder):
    """Where memories are short, the lowest `seniority` comes first."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, circuit: int, start: int, seniority: int,
        sharing: MemorySharing,
    ) -> None:  # fmt: skip
        super().__init__(context, circuit)
        self.plan: Final = plan
        self.start: Final = start
        self.end: Final = start + plan.length
        self.horizon: Final = self.end + plan.horizon
        self.seniority: Final = seniority
        self.closed = False
        self.pooled: Final[list[PooledSide]] = []  # all its sides, or none
        sides: list[CircuitSide] = []
        for side in plan.sides:
            if plan.pooling is None:
                sides.append(CircuitSide(self, side, start + side.start, start + side.end))
            else:
                link = sharing.link(side.port.neighbour)
                self.pooled.append(PooledSide(self, side, link, plan.pooling, not plan.claims_to_swap))
                sides.append(self.pooled[-1])
        self.sides: Final = vec[CircuitSide](sides)
        self.wanted = 0  # these three are of the latest `PairsWanted`
        self.priority = 1.0
        self.demand_serial = -NEVER
        # A pooled circuit keeps its links at work until it closes, so that their pairs pass to its successor.
        self._tries_until: Final[int] = self.end + (int(plan.drain) if self.pooled else 0)
        self.purifier: Final = Purifier(context, plan, circuit) if plan.purifies else None
        self._sharing: Final = sharing
        self._trying = False
        context.circuit_calendar.book(plan.demand, start)
        context.runtime.set_timer(self, start + plan.first_load)

    def receive(self, now: int, sender: int, message: CircuitMessage) -> None:
        index = 0 if self.sides[0].plan.port.neighbour == sender else 1
        side = self.sides[index]
        if isinstance(message, CircuitHerald):
            if self.closed:  # the abort may have been lost
                side.plan.port.send(Abort(self.circuit, records.UNWANTED, 0))
            linked = side.linked
            side.on_herald(now, message)
            changed = side.linked != linked
        elif isinstance(message, ClearRelays):
            changed = self.on_clear(now, index, message.relays)
        elif isinstance(message, PairsWanted):
            self.on_wanted(now, message)
            changed = False
        elif isinstance(side, PooledSide) and isinstance(message, LinkClaim):
            for early in side.on_claim(now, message):
                self.receive(now, sender, early)
            if self.closed:
                side.plan.port.send(Abort(self.circuit, records.UNWANTED, 0))
            changed = True
        elif isinstance(side, PooledSide) and side.holds_back(message):
            changed = False
        else:
            linked = side.linked
            if isinstance(message, SegmentLost):
                side.on_abandoned(now, message.attempt)
            side.on_named(now, message.attempt)
            changed = side.linked != linked
            if isinstance(message, SwapResult):
                result = message if self.purifier is None else self.purifier.amended(self, index, message)
                changed = self.on_result(now, index, result) or changed
            elif isinstance(message, SegmentLost):
                changed = self.on_lost(now, index, message.attempt) or changed
            elif self.purifier is not None and isinstance(message, PurifyStep):
                changed = self.purifier.on_step(now, self, index, message) or changed
            elif self.purifier is not None and isinstance(message, Purified):
                changed = self.purifier.on_answer(now, self, index, message) or changed
        if changed:
            self.decide(now)

    def on_wanted(self, now: int, demand: PairsWanted) -> None:
        if demand.serial > self.demand_serial and not self.closed:
            self.wanted, self.priority, self.demand_serial = (
                demand.pairs,
                float(demand.priority) / 1000,
                demand.serial,
            )
            if not self.plan.last:
                self.sides[-1].plan.port.send(demand)
            for side in self.sides:
                side.refill(now)

    def on_abort(self, now: int, sender: int, abort: Abort) -> None:
        if not self.closed:
            self.close(now)
            for side in self.sides:
                if side.plan.port.neighbour != sender:
                    side.plan.port.send(abort)

    def fail(self, now: int, cause: int) -> None:
        """Close the circuit early, here and at the other nodes."""
        self.on_abort(now, -1, Abort(self.circuit, cause, 0))

    def on_timer(self, now: i64) -> None:
        if now >= self.end + self.plan.drain:
            self.close(now)
            return
        if now >= self._tries_until:
            self._stop_trying(now)
        elif not self._trying:
            self._trying = True
            self._sharing.join(now, self)
        self.decide(now)

    def decide(self, now: int) -> None:
        if not self.closed:
            due = self._act(now) if self._trying or now >= self.end else NEVER
            if self._trying:
                due = min(due, self._tries_until)
            elif now < self.end:
                due = self.start + self.plan.first_load
            if not self.closed and (due := min(due, self.end + self.plan.drain)) != self.due:
                self.context.runtime.set_timer(self, due)

    def close(self, now: int) -> None:
        self.closed = True
        self.context.runtime.cancel(self)
        if now < self.end:
            self.context.circuit_calendar.book(self.plan.demand, self.start, -1)
        for side in self.sides:
            side.stop()
        for index, side in enumerate(self.sides):
            self.shed(now, index, side.held)
        self._stop_trying(now)

    def set_share(self, now: int, memories: int) -> None:
        """Divide so many memories between the sides, and discard the halves that no longer fit."""
        quotas = self.split(memories)
        for index, side in enumerate(self.sides):
            side.quota = quotas[index]
            self.shed(now, index, side.held - side.quota)
        self.decide(now)
        for side in self.sides:
            side.refill(now)

    def split(self, memories: int) -> list[int]:
        if len(self.sides) == 1:
            return [memories]
        first = self._first_sides_share(memories)
        return [first, memories - first]

    def idle(self) -> bool:
        """Whether it holds no memory, and will do nothing unless a message comes."""
        return self.closed

    def report_lost(self, side: CircuitSide, memory: int, attempt: int, cause: int) -> None:
        """This node ends a segment. It has passed no lease on through that try, and never will."""
        self.context.trace.record(
            records.ABORT, self.circuit, attempt, memory, side.plan.port.neighbour, cause
        )
        side.plan.port.send(SegmentLost(self.circuit, attempt))

    def act(self, now: int) -> int:
        """Do what is due. Returns when to look again."""
        raise NotImplementedError

    def under_way_until(self, side: CircuitSide, attempt: int) -> int:
        """Until when a try that this node has claimed counts as serving one of the pairs that are `wanted`."""
        raise NotImplementedError

    def discard_stale(self, now: int) -> int:
        """Of the halves that are still to be purified, unless `act` sees to them. Returns when to look again."""
        return NEVER

    def on_result(self, now: int, index: int, result: SwapResult) -> bool:
        """`index` is the side's. This and the next two return whether there is something to decide."""
        raise NotImplementedError

    def on_lost(self, now: int, index: int, attempt: int) -> bool:
        raise NotImplementedError

    def on_clear(self, now: int, index: int, relays: int) -> bool:
        return False

    def shed(self, now: int, index: int, count: int) -> None:
        """Discard up to so many of a side's halves, if they are not leased."""
        raise NotImplementedError

    def _act(self, now: int) -> int:
        if self.purifier is None:
            return self.act(now)
        due = self.discard_stale(now)
        self.purifier.lead_planned(now, self)
        return min(min(due, self.act(now)), self.purifier.next_due())

    def _first_sides_share(self, memories: int) -> int:
        first, second = self.plan.sides
        share = memories * first.memories // self.plan.memories
        return min(max(share, first.fewest), memories - second.fewest) if memories >= self.plan.fewest else 0

    def _stop_trying(self, now: int) -> None:
        if self._trying:
            self._trying = False
            self._sharing.leave(now, self)
