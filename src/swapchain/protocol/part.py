"""A node's part in one chain: what relays and ends have in common, which is making link pairs and aborting."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.kit import Kit
from swapchain.protocol.messages import Abort, Lease
from swapchain.protocol.row import Leg, Row
from swapchain.protocol.side import Chain, Side


class Part(Chain):
    """`behind` is the link towards the planner and `ahead` the other. At an end, both are its one link."""

    def __init__(
        self, kit: Kit, row: Row, chain: i64, start: i64, expiry: i64, parts: IdentityMap["Part"]
    ) -> None:
        super().__init__(kit, chain, start)
        self.row: Final = row
        self.expiry: Final = expiry
        # A repeated booking must not start the chain again, and none can once the first load is past.
        self.filed_until = start + row.first_load
        self.contributed = False  # its lease or swap result has left, so it may no longer abort
        self.over = False
        self.behind: Final = Side(row.behind)
        self.ahead: Final = self.behind if row.ahead is row.behind else Side(row.ahead)
        self._booked_until: i64 = 0
        self._parts: Final = parts
        parts[chain] = self

    def begin(self) -> None:
        self.kit.calendar.book(self.row.claims, self.start)
        self._booked_until = self.start + self.row.claims.length
        self.behind.begin(self)
        if self.ahead is not self.behind:
            self.ahead.begin(self)

    def side(self, neighbour: i64) -> Side:
        return self.behind if self.row.previous == neighbour else self.ahead

    def too_late(self, now: i64) -> bool:
        """Whether a lease or a swap at this time might reach only one end before a deadline closes the window."""
        return self.row.notice > 0 and now + self.row.notice > self.expiry

    def may_run_late(self) -> bool:
        """Whether the window has the time for late rounds that the timetable gave it. A deadline may have cut it."""
        row = self.row
        return self.start + row.opens + row.delay + row.hold + row.closes_early <= self.expiry

    def run_late(self, since: i64, until: i64, leg: Leg) -> bool:
        waits = self.ahead.memory >= 0 or self.behind.memory >= 0  # a relay's other half
        calendar, memories = self.kit.calendar, leg.firm + i64(waits)
        unbooked = max(since, self._booked_until + self.kit.slot)  # a chain must not be in its own way
        room = self.ahead is self.behind or calendar.bears_late(unbooked, until, memories, self.row.claims)
        if not room or not self.may_run_late():
            return False
        calendar.add_late(since, until, memories)
        return True

    def give_back(self, now: i64) -> None:
        """The chain needs no memory here any more."""
        if now < self._booked_until:
            self._booked_until = 0
            self.kit.calendar.book(self.row.claims, self.start, -1)

    def fail(self, now: int, cause: int, knows: int = -1) -> None:
        if not self.contributed and not self.over:
            self.kit.trace.record(records.ABORT, self.chain, 0, 0, 0, cause)
            self.on_abort(now, knows, Abort(self.chain, cause, 0))

    def on_abort(self, now: int, sender: int, abort: Abort) -> None:
        behind, ahead = self.row.behind.port, self.row.ahead.port
        if behind.neighbour != sender:
            behind.send(abort)
        if ahead.neighbour != sender and ahead is not behind:
            ahead.send(abort)
        self.finish(now)

    def finish(self, now: int) -> None:
        """Free whatever is still held. The part stays among the node's until `filed_until`."""
        self.over = True
        self.give_back(now)
        self.kit.world.cancel(self)
        self.behind.drop()
        self.ahead.drop()
        if now >= self.filed_until:
            del self._parts[self.chain]

    def idle(self) -> bool:
        """Whether it holds no memory, and will do nothing unless a message comes."""
        return self.over

    def on_lease(self, now: int, sender: int, lease: Lease) -> None:
        raise NotImplementedError
