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

    def link(self, neighbour: i64) -> LinkPairs:
        raise NotImplementedError

    def join(self, now: i64, role: "CircuitRole") -> None:
        raise NotImplementedError

    def leave(self, now: i64, role: "CircuitRole") -> None:
        raise NotImplementedError


class CircuitRole(HalfHolder):
    """Where memories are short, the lowest `seniority` comes first."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, circuit: i64, start: i64, seniority: i64,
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
        self.left: Final = sides[0]  # at an end, both are its one side
        self.right: Final = sides[-1]
        self._left_neighbour: Final = self.left.port.neighbour
        self._closes_by: Final = self.end + plan.drain
        self.wanted: i64 = 0  # these three are of the latest `PairsWanted`
        self.priority = 1.0
        self.demand_serial: i64 = -NEVER
        # A pooled circuit keeps its links at work until it closes, so that their pairs pass to its successor.
        self._tries_until: Final = self._closes_by if self.pooled else self.end
        self.purifier: Final = Purifier(context, plan, circuit) if plan.purifies else None
        self._sharing: Final = sharing
        self._trying = False
        context.circuit_calendar.book(plan.demand, start)
        context.runtime.set_timer(self, start + plan.first_load)

    def side(self, index: i64) -> CircuitSide:
        return self.right if index else self.left

    def receive(self, now: i64, sender: i64, message: CircuitMessage) -> None:
        index = i64(sender != self._left_neighbour)
        side = self.side(index)
        if isinstance(message, CircuitHerald):
            if self.closed:  # the abort may have been lost
                side.port.send(Abort(self.circuit, records.UNWANTED, 0))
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
                side.port.send(Abort(self.circuit, records.UNWANTED, 0))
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

    def on_wanted(self, now: i64, demand: PairsWanted) -> None:
        if demand.serial > self.demand_serial and not self.closed:
            self.wanted, self.priority, self.demand_serial = (
                demand.pairs,
                float(demand.priority) / 1000,
                demand.serial,
            )
            if not self.plan.last:
                self.right.port.send(demand)
            for side in self.sides:
                side.refill(now)

    def on_abort(self, now: i64, sender: i64, abort: Abort) -> None:
        if not self.closed:
            self.close(now)
            for side in self.sides:
                if side.port.neighbour != sender:
                    side.port.send(abort)

    def fail(self, now: i64, cause: i64) -> None:
        """Close the circuit early, here and at the other nodes."""
        self.on_abort(now, -1, Abort(self.circuit, cause, 0))

    def on_timer(self, now: i64) -> None:
        if now >= self._closes_by:
            self.close(now)
            return
        if now >= self._tries_until:
            self._stop_trying(now)
        elif not self._trying:
            self._trying = True
            self._sharing.join(now, self)
        self.decide(now)

    def decide(self, now: i64) -> None:
        if not self.closed:
            due = self._act(now) if self._trying or now >= self.end else i64(NEVER)
            if self._trying:
                due = min(due, self._tries_until)
            elif now < self.end:
                due = self.start + self.plan.first_load
            if not self.closed and (due := min(due, self._closes_by)) != self.due:
                self.context.runtime.set_timer(self, due)

    def close(self, now: i64) -> None:
        self.closed = True
        self.context.runtime.cancel(self)
        if now < self.end:
            self.context.circuit_calendar.book(self.plan.demand, self.start, -1)
        for side in self.sides:
            side.stop()
        for index in range(len(self.sides)):
            self.shed(now, index, self.side(index).held)
        self._stop_trying(now)

    def set_share(self, now: i64, memories: i64) -> None:
        """Divide so many memories between the sides, and discard the halves that no longer fit."""
        for index in range(len(self.sides)):
            side = self.side(index)
            side.quota = self.quota_of(index, memories)
            self.shed(now, index, side.held - side.quota)
        self.decide(now)
        for side in self.sides:
            side.refill(now)

    def quota_of(self, index: i64, memories: i64) -> i64:
        """One side's part of so many memories."""
        if self.left is self.right:
            return memories
        first = self._first_sides_share(memories)
        return memories - first if index else first

    def idle(self) -> bool:
        """Whether it holds no memory, and will do nothing unless a message comes."""
        return self.closed

    def report_lost(self, side: CircuitSide, memory: i64, attempt: i64, cause: i64) -> None:
        """This node ends a segment. It has passed no lease on through that try, and never will."""
        self.context.trace.record(records.ABORT, self.circuit, attempt, memory, side.port.neighbour, cause)
        side.port.send(SegmentLost(self.circuit, attempt))

    def act(self, now: i64) -> i64:
        """Do what is due. Returns when to look again."""
        raise NotImplementedError

    def under_way_until(self, side: CircuitSide, attempt: i64) -> i64:
        """Until when a try that this node has claimed counts as serving one of the pairs that are `wanted`."""
        raise NotImplementedError

    def discard_stale(self, now: i64) -> i64:
        """Of the halves that are still to be purified, unless `act` sees to them. Returns when to look again."""
        return NEVER

    def on_result(self, now: i64, index: i64, result: SwapResult) -> bool:
        """`index` is the side's. This and the next two return whether there is something to decide."""
        raise NotImplementedError

    def on_lost(self, now: i64, index: i64, attempt: i64) -> bool:
        raise NotImplementedError

    def on_clear(self, now: i64, index: i64, relays: i64) -> bool:
        return False

    def shed(self, now: i64, index: i64, count: i64) -> None:
        """Discard up to so many of a side's halves, if they are not leased."""
        raise NotImplementedError

    def _act(self, now: i64) -> i64:
        if self.purifier is None:
            return self.act(now)
        due = self.discard_stale(now)
        self.purifier.lead_planned(now, self)
        return min(min(due, self.act(now)), self.purifier.next_due())

    def _first_sides_share(self, memories: i64) -> i64:
        first, second = self.left.plan, self.right.plan
        share = memories * first.memories // self.plan.memories
        return min(max(share, first.fewest), memories - second.fewest) if memories >= self.plan.fewest else 0

    def _stop_trying(self, now: i64) -> None:
        if self._trying:
            self._trying = False
            self._sharing.leave(now, self)
