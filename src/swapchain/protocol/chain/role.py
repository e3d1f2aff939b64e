"""A node's role in one chain: what relays and ends have in common, which is making link pairs and aborting."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import MEASURED
from swapchain.noise import weighed
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.chain.link_side import LinkListener, LinkSide
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import Abort, Lease
from swapchain.protocol.node_plan import LinkPlan, NodePlan


class ChainRole(LinkListener):
    """`upstream` is the link towards the planner and `downstream` the other. At an end, both are its one link."""

    def __init__(
        self,
        context: NodeContext,
        node_plan: NodePlan,
        chain: i64,
        start: i64,
        expiry: i64,
        roles: IdentityMap["ChainRole"],
    ) -> None:
        super().__init__(context, chain, start)
        self.contributed = False  # its lease or swap result has left, so it may no longer abort
        self.over = False
        self._previous: Final = node_plan.previous
        self.upstream: Final = LinkSide(node_plan.upstream)
        self.downstream: Final = (
            self.upstream if node_plan.downstream is node_plan.upstream else LinkSide(node_plan.downstream)
        )
        self.node_plan: Final = node_plan
        self.expiry: Final = expiry
        # A repeated booking must not start the chain again, and none can once the first load is past.
        self.kept_until = start + node_plan.first_load
        self._booked_until: i64 = 0
        self._roles: Final = roles
        roles[chain] = self

    def begin(self) -> None:
        self.context.calendar.book(self.node_plan.demand, self.start)
        self._booked_until = self.start + self.node_plan.demand.length
        if self.context.emitters is not None:
            self.context.emitters.book(self.chain, self.start, self.node_plan.emitter_stays)
        self.upstream.begin(self)
        if self.downstream is not self.upstream:
            self.downstream.begin(self)

    def side(self, neighbour: i64) -> LinkSide:
        return self.upstream if self._previous == neighbour else self.downstream

    def is_fresh(self, now: i64, side: LinkSide) -> bool:
        """Whether the side's half cannot have faded yet."""
        return now < side.loaded + self.node_plan.lifetime

    def terms(self, correction: i64, stored: i64) -> Terms:
        """Of the pair that two leases make. In those, a kept half's load time counts from the start."""
        grade = self.node_plan.grade
        if grade != MEASURED:
            stored += weighed(-self.start, self.node_plan.ends_weight)
        return Terms(grade, self.expiry, correction, stored)

    def late_rounds(self, link_plan: LinkPlan) -> i64:
        """Those of a link that the window has time for. A deadline may have cut it, and so the last of them."""
        node_plan = self.node_plan
        lacking = (
            self.start
            + node_plan.opens
            + node_plan.delay
            + node_plan.hold
            + node_plan.closes_early
            - self.expiry
        )
        if lacking <= 0:
            return link_plan.late
        return max(link_plan.late - (lacking + link_plan.period - 1) // link_plan.period, 0)

    def run_late(self, since: i64, until: i64, link_plan: LinkPlan, round: i64) -> bool:
        waits = self.downstream.memory >= 0 or self.upstream.memory >= 0  # a relay's other half
        calendar, memories = self.context.calendar, link_plan.firm + i64(waits)
        unbooked = max(since, self._booked_until + self.context.slot)  # a chain must not be in its own way
        room = self.downstream is self.upstream or calendar.bears_late(
            unbooked, until, memories, self.node_plan.demand
        )
        if not room or round >= link_plan.rounds + self.late_rounds(link_plan):
            return False
        calendar.add_late(since, until, memories)
        return True

    def can_spare_memory(self, side: LinkSide) -> bool:
        """Circuits and stocks take what the calendar shows as free, so it cannot tell what the other side will find."""
        if self.context.circuit_calendar.watcher is None or self.downstream is self.upstream:
            return True
        other = self.downstream if side is self.upstream else self.upstream
        return self.context.pool.unused() > other.still_needs()

    def give_back(self, now: i64) -> None:
        """The chain needs no memory here any more."""
        if self.context.emitters is not None:
            self.context.emitters.give_back(now, self.chain)
        if now < self._booked_until:
            self._booked_until = 0
            self.context.calendar.book(self.node_plan.demand, self.start, -1)

    def fail(self, now: i64, cause: i64, knows: i64 = -1) -> None:
        if not self.contributed and not self.over:
            self.context.trace.record(records.ABORT, self.chain, 0, 0, 0, cause)
            self.on_abort(now, knows, Abort(self.chain, cause, 0))

    def on_abort(self, now: i64, sender: i64, abort: Abort) -> None:
        upstream, downstream = self.upstream.port, self.downstream.port
        if upstream.neighbour != sender:
            upstream.send(abort)
        if downstream.neighbour != sender and downstream is not upstream:
            downstream.send(abort)
        self.finish(now)

    def finish(self, now: i64) -> None:
        """Free whatever is still held. The role stays among the node's until `kept_until`."""
        self.over = True
        self.give_back(now)
        self.context.runtime.cancel(self)
        self.upstream.drop()
        self.downstream.drop()
        if now >= self.kept_until:
            del self._roles[self.chain]

    def idle(self) -> bool:
        """Whether it holds no memory, and will do nothing unless a message comes."""
        return self.over

    def on_lease(self, now: i64, sender: i64, lease: Lease) -> None:
        raise NotImplementedError
