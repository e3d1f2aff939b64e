"""A node's role in one train: what relays and ends have in common, which is making link pairs and aborting."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import MEASURED
from swapchain.noise import weighed
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.chain.link_side import LinkListener, LinkSide
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import Abort, Book, Lease
from swapchain.protocol.node_plan import LinkPlan, NodePlan
from swapchain.protocol.trains import LONGEST_TRAIN, chain_of, count_of, first_cars


class ChainRole(LinkListener):
    """`upstream` is the link towards the planner and `downstream` the other. At an end, both are its one link."""

    def __init__(
        self, context: NodeContext, node_plan: NodePlan, book: Book, roles: IdentityMap["ChainRole"]
    ) -> None:
        train, length = book.identity, book.length()
        super().__init__(context, train, book.start)
        self.node_plan: Final = node_plan
        self.expiry: Final = book.expiry
        # A repeated booking must not start the train again, and none can once the first load is past.
        self.kept_until = book.start + node_plan.first_load
        self.live = first_cars(length)  # these are not over here
        self.contributed: i64 = 0  # their leases or swap results have left, so they may no longer abort
        self.upstream: Final = LinkSide(node_plan.upstream, train, length)
        self.downstream: Final = (
            self.upstream
            if node_plan.downstream is node_plan.upstream
            else LinkSide(node_plan.downstream, train, length)
        )
        self._booked: i64 = 0  # these are in the calendar
        self._roles: Final = roles
        roles[train] = self

    def begin(self) -> None:
        self._booked = self.live
        self.context.calendar.book(self.node_plan.demand, self.start, count_of(self.live))
        self.upstream.begin(self)
        if self.downstream is not self.upstream:
            self.downstream.begin(self)

    def side(self, neighbour: i64) -> LinkSide:
        return self.upstream if self.node_plan.previous == neighbour else self.downstream

    def terms(self, correction: i64, stored: i64) -> Terms:
        """Of the pair that two leases make. In those, a kept half's load time counts from the start."""
        grade = self.node_plan.grade
        if grade != MEASURED:
            stored += weighed(-self.start, self.node_plan.noise.ends)
        return Terms(grade, self.expiry, correction, stored)

    def may_run_late(self) -> bool:
        """Whether the window has the time for late rounds that the timetable gave it. A deadline may have cut it."""
        node_plan = self.node_plan
        return (
            self.start + node_plan.opens + node_plan.delay + node_plan.hold + node_plan.closes_early
            <= self.expiry
        )

    def run_late(self, since: i64, until: i64, link_plan: LinkPlan, cars: i64) -> bool:
        waiting = (self.downstream.held | self.upstream.held) & cars  # a relay's other halves
        calendar, demand = self.context.calendar, self.node_plan.demand
        memories = link_plan.firm * count_of(cars) + count_of(waiting)
        # A train must not be in its own way.
        unbooked = max(since, self.start + demand.length + self.context.slot)
        room = self.downstream is self.upstream or calendar.bears_late(unbooked, until, memories, demand)
        if not room or not self.may_run_late():
            return False
        calendar.add_late(since, until, memories)
        return True

    def give_back(self, now: i64, cars: i64) -> None:
        """These need no memory here any more."""
        cars &= self._booked
        if cars and now < self.start + self.node_plan.demand.length:
            self.context.calendar.book(self.node_plan.demand, self.start, -count_of(cars))
        self._booked &= ~cars

    def fail(self, now: int, cause: int, cars: i64, knows: int = -1) -> None:
        cars &= self.live & ~self.contributed
        if cars:
            for car in range(i64(LONGEST_TRAIN)):
                if cars >> car & 1:
                    self.context.trace.record(records.ABORT, chain_of(self.train, car), 0, 0, 0, cause)
            self.on_abort(now, knows, Abort(self.train, cause, 0, 0, cars))

    def on_abort(self, now: int, sender: int, abort: Abort) -> None:
        cars = abort.cars & self.live
        if not cars:
            return
        upstream, downstream = self.node_plan.upstream.port, self.node_plan.downstream.port
        if upstream.neighbour != sender:
            upstream.send(abort)
        if downstream.neighbour != sender and downstream is not upstream:
            downstream.send(abort)
        self.finish(now, cars)
        self.on_aborted(now, cars, abort)

    def finish(self, now: int, cars: i64) -> None:
        """Free whatever these still hold. After the last, the role stays among the node's until `kept_until`."""
        self.live &= ~cars
        self.give_back(now, cars)
        self.upstream.drop(cars)
        self.downstream.drop(cars)
        if not self.live:
            self.context.runtime.cancel(self)
            self.upstream.close()
            self.downstream.close()
            if now >= self.kept_until:
                del self._roles[self.train]

    def idle(self) -> bool:
        """Whether it holds no memory, and will do nothing unless a message comes."""
        return not self.live

    def on_aborted(self, now: int, cars: i64, abort: Abort) -> None:
        raise NotImplementedError

    def on_lease(self, now: int, sender: int, lease: Lease) -> None:
        raise NotImplementedError
