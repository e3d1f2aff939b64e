"""A relay's role in a train: swap once a chain has both halves, then add the result to each passing lease."""

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.noise import weighed
from swapchain.protocol.chain.link_side import Half, LinkSide
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import Abort, Book, Lease, route_along
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.peer_messages import Confirm, encode_peer_message
from swapchain.protocol.routing.failover import report_link_down


class RelayRole(ChainRole):
    def __init__(
        self, context: NodeContext, node_plan: NodePlan, book: Book, roles: IdentityMap[ChainRole]
    ) -> None:
        super().__init__(context, node_plan, book, roles)
        self._swapped: i64 = 0

    def idle(self) -> bool:
        return not self.live & ~self._swapped

    def on_linked(self, now: int, cars: i64) -> None:
        if not self.upstream.held & self.downstream.held & cars:
            return
        if now < self.start + self.node_plan.swap:
            self.context.runtime.set_timer(self, self.start + self.node_plan.swap)
        else:
            self.on_timer(now)

    def on_timer(self, now: int) -> None:
        ready = self.upstream.held & self.downstream.held
        stale: i64 = 0
        up: Half | None = self.upstream.first
        down: Half | None = self.downstream.first
        while up is not None and down is not None:
            if up.bit & ready and not self._swap(now, up, down):
                stale |= up.bit
            up, down = up.next, down.next
        self.give_back(now, ready)
        if ready & ~self._swapped:
            self.fail(now, records.TOO_LATE, stale)
            self.fail(now, records.SWAP_FAILED, ready & ~self._swapped)
        else:
            self._pass_on(now)

    def on_lease(self, now: int, sender: int, lease: Lease) -> None:
        self.side(sender).on_leases(lease)
        self._pass_on(now)

    def on_aborted(self, now: int, cars: i64, abort: Abort) -> None:
        self._pass_on(now)

    def _swap(self, now: i64, up: Half, down: Half) -> bool:
        """Returns False if it is too late for that."""
        stored = 2 * now - up.loaded - down.loaded
        faded = not (self.upstream.fresh(now, up) and self.downstream.fresh(now, down))
        if faded or stored > self.node_plan.most_stored:
            return False
        up.stored = down.stored = weighed(stored, self.node_plan.storage_weight)
        outcome = self.context.pool.swap(self.upstream.take(up), self.downstream.take(down), up.chain)
        if outcome >= 0:
            up.outcome = down.outcome = outcome
            self._swapped |= up.bit
        return True

    def _pass_on(self, now: int) -> None:
        upstream, downstream, cars = self.upstream, self.downstream, self._swapped & self.live
        if not cars or cars != self.live:
            return
        if mismatched := (_mismatched(upstream) | _mismatched(downstream)) & cars:
            self.fail(now, records.MISMATCH, mismatched)
        if cars & ~self.contributed and now + self.node_plan.to_ends >= self.expiry:
            self.fail(now, records.TOO_LATE, cars)
        cars &= self.live & ~mismatched
        self._pass(upstream, downstream, cars)
        self._pass(downstream, upstream, cars)
        if done := cars & upstream.passed & downstream.passed:
            if upstream.link_plan.commit_point or downstream.link_plan.commit_point:
                self._record_decisions(done)
            for path in self.node_plan.second_routes:
                self._send_second_commits(path, done)
            self.finish(now, done)

    def _pass(self, source: LinkSide, onward: LinkSide, cars: i64) -> None:
        cars &= source.leased & ~source.passed
        if onward.link_plan.commit_point:
            cars &= onward.leased
        if not cars:
            return
        self.contributed |= cars
        source.passed |= cars
        leases: Lease | None = None
        came: Half | None = source.first
        goes: Half | None = onward.first
        while came is not None and goes is not None:
            if came.bit & cars and (lease := came.lease) is not None:
                correction, stored = lease.correction ^ came.outcome, lease.stored + came.stored
                leases = Lease(self.train, came.bit, goes.attempt, correction, stored, lease.origin, leases)
            came, goes = came.next, goes.next
        assert leases is not None
        onward.link_plan.port.send(leases, onward.link_plan.decisive)

    def _record_decisions(self, cars: i64) -> None:
        half: Half | None = self.upstream.first
        while half is not None:
            if half.bit & cars:
                self.context.trace.record(records.DECIDE, half.chain)
            half = half.next

    def _send_second_commits(self, path: tuple[int, ...], cars: i64) -> None:
        back = path[-1] == self.node_plan.nodes[0]
        near: Half | None = (self.upstream if back else self.downstream).first
        far: Half | None = (self.downstream if back else self.upstream).first
        commits: Confirm | None = None
        while near is not None and far is not None:
            if near.bit & cars:
                commit = self._second_commit(near, far)
                commit.next, commits = commits, commit
            near, far = near.next, far.next
        assert commits is not None
        place = self.node_plan.place + 1
        port = self.context.ports[path[place]]
        if port.down:
            report_link_down(self.context, path[: place + 1])
        port.send(route_along(path, encode_peer_message(commits), place=place))

    def _second_commit(self, half: Half, other: Half) -> Confirm:
        """For the end that lies beyond `half`."""
        near, far = half.lease, other.lease
        assert far is not None and near is not None
        correction = far.correction ^ half.outcome ^ near.correction
        terms = self.terms(correction, far.stored + half.stored + near.stored)
        return Confirm(
            half.chain, near.origin, far.origin, half.chain, 0, terms.grade, terms.expiry, correction, terms.stored,
            False, True,
        )  # fmt: skip


def _mismatched(side: LinkSide) -> i64:
    cars: i64 = 0
    half: Half | None = side.first if side.leased else None
    while half is not None:
        if half.lease is not None and half.lease.attempt != half.attempt:
            cars |= half.bit
        half = half.next
    return cars
