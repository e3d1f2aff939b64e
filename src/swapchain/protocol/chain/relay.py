"""A relay's role in a chain: swap once both halves are heralded, then add the result to each passing lease."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.noise import weighed
from swapchain.protocol.chain.link_side import LinkSide
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import Lease, route_along
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.peer_messages import Confirm, encode_peer_message
from swapchain.protocol.routing.failover import report_link_down


@final
class RelayRole(ChainRole):
    def __init__(
        self,
        context: NodeContext,
        node_plan: NodePlan,
        chain: i64,
        start: i64,
        expiry: i64,
        roles: IdentityMap[ChainRole],
    ) -> None:
        super().__init__(context, node_plan, chain, start, expiry, roles)
        self._outcome: i64 = -1
        self._stored: i64 = 0
        self._passed_downstream = False
        self._passed_upstream = False
        self._has_second_routes: Final = node_plan.has_second_routes
        self._passes_until: Final = expiry - node_plan.to_ends  # a later lease could not open a pair

    def idle(self) -> bool:
        return self.over or self._outcome >= 0

    def on_linked(self, now: i64) -> None:
        if self.upstream.memory < 0 or self.downstream.memory < 0:
            return
        # A swap takes effect as it ends. Until then its halves keep their memories, and decay.
        ends = max(self.start + self.node_plan.swap, now + self.node_plan.swap_time)
        if now < ends:
            self.context.runtime.set_timer(self, ends)
        else:
            self.on_timer(now)

    def on_timer(self, now: i64) -> None:
        upstream, downstream = self.upstream, self.downstream
        self._stored = 2 * now - upstream.loaded - downstream.loaded
        faded = not (self.is_fresh(now, upstream) and self.is_fresh(now, downstream))
        if faded or self._stored > self.node_plan.most_stored:
            self.fail(now, records.TOO_LATE)
            return
        self._stored = weighed(self._stored, self.node_plan.storage_weight)
        self._outcome = self.context.pool.swap(upstream.take(), downstream.take(), self.chain)
        self.give_back(now)
        if self._outcome < 0:
            self.fail(now, records.SWAP_FAILED)
        else:
            self._pass_on(now)

    def on_lease(self, now: i64, sender: i64, lease: Lease) -> None:
        self.side(sender).keep_lease(lease.attempt, lease.correction, lease.stored, lease.origin)
        if self._outcome >= 0:
            self._pass_on(now)

    def _pass_on(self, now: i64) -> None:
        upstream, downstream = self.upstream, self.downstream
        if _mismatched(upstream) or _mismatched(downstream):
            self.fail(now, records.MISMATCH)
            return
        if not self.contributed and now >= self._passes_until:
            self.fail(now, records.TOO_LATE)
            return
        self._passed_downstream = self._passed_downstream or self._pass(upstream, downstream)
        self._passed_upstream = self._passed_upstream or self._pass(downstream, upstream)
        if self._passed_downstream and self._passed_upstream:
            if upstream.commit_point or downstream.commit_point:
                self.context.trace.record(records.DECIDE, self.chain)
            if self._has_second_routes:
                for path in self.node_plan.second_routes:
                    self._send_second_commit(path)
            self.finish(now)

    def _pass(self, source: LinkSide, onward: LinkSide) -> bool:
        if not source.has_lease or (onward.commit_point and not onward.has_lease):
            return False
        self.contributed = True
        correction, stored = source.lease_correction ^ self._outcome, source.lease_stored + self._stored
        onward.port.send(
            Lease(self.chain, onward.attempt, correction, stored, source.lease_origin), onward.decisive
        )
        return True

    def _send_second_commit(self, path: tuple[int, ...]) -> None:
        near, far = self.upstream, self.downstream
        if path[-1] != self.node_plan.planner:
            near, far = far, near
        correction = far.lease_correction ^ self._outcome ^ near.lease_correction
        terms = self.terms(correction, far.lease_stored + self._stored + near.lease_stored)
        second_commit = Confirm(
            self.chain, near.lease_origin, far.lease_origin, self.chain, 0, terms.grade, terms.expiry, correction,
            terms.stored, False, True,
        )  # fmt: skip
        place = self.node_plan.place + 1
        port = self.context.ports[path[place]]
        if port.down:
            report_link_down(self.context, path[: place + 1])
        port.send(route_along(path, encode_peer_message(second_commit), place=place))


def _mismatched(side: LinkSide) -> bool:
    return side.has_lease and side.lease_attempt != side.attempt
