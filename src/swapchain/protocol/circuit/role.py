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
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.room import RoomOnLink
from swapchain.protocol.circuit.side import CircuitSide, SideListener
from swapchain.protocol.circuit_messages import (
    CircuitHerald,
    CircuitMessage,
    ClearRelays,
    EndLease,
    Room,
    SegmentLost,
    SwapResult,
)
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.messages import Abort


class MemorySharing(Timer):
    """What decides how many memories a circuit that is trying may have at this node."""

    def join(self, now: int, role: "CircuitRole") -> None:
        raise NotImplementedError

    def leave(self, now: int, role: "CircuitRole") -> None:
        raise NotImplementedError

    def review(self, now: int) -> None:
        """A circuit's rank has changed, or its room at other nodes."""
        raise NotImplementedError


class CircuitRole(SideListener):
    """Where memories are short, the lowest `rank` comes first. An `eager` circuit does not wait to hear of room."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, circuit: int, start: int, rank: int, eager: bool,
        sharing: MemorySharing,
    ) -> None:  # fmt: skip
        super().__init__(context, circuit)
        self.plan: Final = plan
        self.start: Final = start
        self.end: Final = start + plan.length
        self.horizon: Final = self.end + plan.horizon
        self.rank = rank
        self.runs = eager  # every node has room for it, as far as this one knows
        self.closed = False
        self.sides: Final = vec[CircuitSide](
            [CircuitSide(self, side, start + side.start, start + side.end) for side in plan.sides]
        )
        self._sharing: Final = sharing
        self._trying = False
        self._room = eager  # at this node
        self._rooms: Final = vec[RoomOnLink]([RoomOnLink(side.port, circuit, eager) for side in plan.sides])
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
        elif isinstance(message, Room):
            changed = False
            if not self.closed and self._rooms[index].hear(message):
                self.set_rank(now, message.rank if side.plan.far < self.plan.place else self.rank)
        else:
            linked = side.linked
            side.on_named(now, message.attempt)
            changed = side.linked != linked
            if isinstance(message, SwapResult):
                changed = self.on_result(now, index, message) or changed
            else:
                changed = self.on_lost(now, index, message.attempt) or changed
        if changed:
            self.decide(now)

    def on_abort(self, now: int, sender: int, abort: Abort) -> None:
        if not self.closed:
            self.close(now)
            for side in self.sides:
                if side.plan.port.neighbour != sender:
                    side.plan.port.send(abort)

    def fail(self, now: int, cause: int) -> None:
        """Close the circuit early, here and at the other nodes."""
        self.on_abort(now, -1, Abort(self.circuit, cause, 0))

    def on_timer(self, now: int) -> None:
        if now >= self.end + self.plan.drain:
            self.close(now)
            return
        if now >= self.end:
            self._stop_trying(now)
        elif not self._trying:
            self._trying = True
            self._sharing.join(now, self)
        self.decide(now)

    def decide(self, now: int) -> None:
        if not self.closed:
            due = self.act(now) if self._trying or now >= self.end else NEVER
            if self._trying:
                due = min(due, self.end)
            elif now < self.end:
                due = self.start + self.plan.first_load
            if not self.closed and (due := min(due, self.end + self.plan.drain)) != self.due:
                self.context.runtime.set_timer(self, due)

    def close(self, now: int) -> None:
        self.closed = True
        self.context.runtime.cancel(self)
        for side in self.sides:
            side.stop()
        for index, side in enumerate(self.sides):
            self.shed(now, index, side.held)
        self._stop_trying(now)

    def set_room(self, now: int, room: bool) -> None:
        """Whether this node has the circuit's least memories."""
        self._room = room
        self._tell(now, False)

    def set_rank(self, now: int, rank: int) -> None:
        """A new rank travels to the follower, and with it the truth about room, in case a message was lost."""
        new, ran, self.rank = rank != self.rank, self.runs, rank
        self._tell(now, new)
        if self._trying and (new or self.runs != ran):
            self._sharing.review(now)

    def on_runs(self, now: int) -> None:
        """`runs` has changed."""

    def set_share(self, now: int, memories: int) -> None:
        """Divide so many memories between the sides, and discard the halves that no longer fit."""
        left = memories
        for index, side in enumerate(self.sides):
            side.quota = left if side is self.sides[-1] else self._first_sides_share(memories)
            left -= side.quota
            self.shed(now, index, side.held - side.quota)
        self.decide(now)
        for side in self.sides:
            side.refill(now)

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

    def _tell(self, now: int, new_rank: bool) -> None:
        rooms, runs = self._rooms, self._room
        for index, room in enumerate(rooms):
            clear = self._room and (len(rooms) == 1 or rooms[1 - index].beyond)
            room.tell(clear, self.rank, new_rank and self.sides[index].plan.far > self.plan.place)
            runs = runs and room.beyond
        if runs != self.runs:
            self.runs = runs
            self.on_runs(now)

    def _first_sides_share(self, memories: int) -> int:
        share = memories * self.sides[0].plan.memories // self.plan.memories
        return min(max(share, 1), memories - 1) if memories > 1 else 0

    def _stop_trying(self, now: int) -> None:
        if self._trying:
            self._trying = False
            self._sharing.leave(now, self)


def reaches_further(result: SwapResult, far: i64, lease: EndLease | None, place: i64) -> bool:
    """Than a segment that is known to reach from this place to `far`."""
    beyond = result.far < far if far < place else result.far > far
    return beyond or (result.lease is not None and lease is None)
