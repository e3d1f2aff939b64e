"""An end's role in a chain: it makes the half, decides whether to lease it, and brings the commit to its `PairEnd`.

The lease rides the herald, and covers all tries of that round. The end keeps them until the relay's herald, or a
commit, shows which is the half. If none is, it is as if the end had not leased. An end that measures its half, or that
loads before it has the request, leases after the herald and in a message of its own.

An end leases only for a request that it has on disk, so a commit also proves that the request is accepted. For a
`confirmed` pair the confirm proves that, so the lease need not wait for the write.
"""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import MEASURED
from swapchain.noise import weighed
from swapchain.protocol.agreement.end import PairEnd, PairOwner
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.job import Job
from swapchain.protocol.messages import Abort, Lease
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.peer_messages import Confirm
from swapchain.protocol.scheduling.flow import Flow


class EndListener:
    """What an `EndRole` needs of its endpoint."""

    def __init__(self, roles: IdentityMap[ChainRole], pair_owner: PairOwner) -> None:
        self.roles: Final = roles
        self.pair_owner: Final = pair_owner

    def job(self, end_role: "EndRole") -> Job | None:
        """The chain's request, if this end may lease for it."""
        raise NotImplementedError

    def await_job(self, end_role: "EndRole") -> None:
        """Call `on_linked` again when more is on the disk."""
        raise NotImplementedError

    def probe(self, now: i64, path: tuple[int, ...]) -> None:
        """Have each node on a path check its next link."""
        raise NotImplementedError

    def on_miss(self, now: i64, end_role: "EndRole", cause: i64, hint: i64, usual: i64) -> None:
        """The chain is over, and did not open here. The rest is as in an `Abort`."""
        raise NotImplementedError


@final
class ChainEnd(PairEnd):
    role: "EndRole | None" = None  # only while it is leased, for they refer to each other

    def peer_can_query(self) -> bool:
        return True

    def confirm_due(self, now: i64) -> i64:
        assert self.role is not None
        return max(self.start + self.role.node_plan.opens, now + self.role.node_plan.confirm_after)

    def record_commit(self, terms: Terms, unnamed: bool) -> None:
        assert self.role is not None
        self.role.kept_until = self.expiry  # to answer queries
        self.context.trace.record(records.COMMIT, self.chain, 0, 0, 0, 0, terms.correction)

    def free(self, now: i64) -> None:
        role, self.role = self.role, None
        if role is not None and not self.aborted:
            role.on_lease_over(now)


@final
class EndRole(ChainRole):
    def __init__(
        self, context: NodeContext, node_plan: NodePlan, chain: i64, start: i64, expiry: i64, request: i64,
        owner: EndListener,
    ) -> None:  # fmt: skip
        super().__init__(context, node_plan, chain, start, expiry, owner.roles)
        self.end: Final = ChainEnd(context, node_plan, chain, start, owner.pair_owner)
        self.end.chain, self.end.request = chain, request
        self.planned: Flow | None = None  # its request, at the end that booked the chain
        self._owner: Final = owner
        self._had_second_commit = False
        self._own_stored: i64 = 0  # as in a `Lease`

    def lease_tries(self, now: i64, batch: i64) -> bool:
        job = self._owner.job(self)
        if job is None or not job.wants_pairs():
            return False
        pool = self.context.pool
        while batch >= 0:
            if not pool.device.is_blank(batch):
                self._record_lease(batch, pool.device.attempt(batch))
            batch = pool.loaded_before(batch)
        self._own_stored = weighed(self.start - now, self.node_plan.storage_weight)
        self._on_leased(now, job)
        return True

    def on_round_failed(self) -> None:
        if self.contributed:
            self.contributed, self.end.role = False, None
            self.end.withdraw()

    def on_linked(self, now: i64) -> None:
        if not self.over and not self.contributed:
            self._lease_heralded(now)
        self.end.memory, self.end.attempt = self.downstream.memory, self.downstream.attempt
        self._read_lease(now)

    def on_lease(self, now: i64, sender: i64, lease: Lease) -> None:
        self.downstream.on_named(now, lease.attempt)
        self.downstream.keep_lease(lease.attempt, lease.correction, lease.stored, lease.origin)
        self._read_lease(now)

    def on_confirm(self, now: i64, confirm: Confirm) -> None:
        self._had_second_commit = self._had_second_commit or confirm.from_relay
        if self.end.leased:
            self.downstream.on_named(now, confirm.attempt)
        if confirm.attempt == self.downstream.attempt:
            self.end.on_confirm(now, confirm)

    def on_abort(self, now: i64, sender: i64, abort: Abort) -> None:
        super().on_abort(now, sender, abort)
        self._owner.on_miss(now, self, abort.cause, abort.hint, abort.usual)
        self.end.abort(now)

    def on_timer(self, now: i64) -> None:
        """The request has not reached the disk in time."""
        self.fail(now, records.UNWANTED)

    def on_lease_over(self, now: i64) -> None:
        if self.end.memory < 0:
            self.downstream.take()
        self.finish(now)
        if not self.end.opened:
            self._owner.on_miss(
                now, self, records.NO_HERALD if self.downstream.attempt < 0 else records.TOO_LATE, 0, 0
            )

    def finish(self, now: i64) -> None:
        super().finish(now)
        silent = now >= self.expiry and not self._had_second_commit
        if silent and self.end.opened and (loop := self.node_plan.second_route_loop):
            self._owner.probe(now, loop)

    def _lease_heralded(self, now: i64) -> None:
        # A lease may be late by half of the slack, or by what late rounds need. The commit is then still in time.
        node_plan = self.node_plan
        slack = max(self.expiry - node_plan.closes_early - self.start - node_plan.opens - node_plan.hold, 0)
        retrying = self.late_rounds(node_plan.downstream) * node_plan.downstream.period
        latest = self.start + node_plan.ready + max(slack // 2, retrying)
        job = self._owner.job(self)
        stale = node_plan.grade == MEASURED and now - self.downstream.loaded > node_plan.most_stored
        if now > latest or stale or not self.is_fresh(now, self.downstream):
            self.fail(now, records.TOO_LATE)
        elif job is None:
            self._owner.await_job(self)
            self.context.runtime.set_timer(self, latest + 1)
        elif not job.wants_pairs():
            self.fail(now, records.UNWANTED)
        else:
            self.context.runtime.cancel(self)
            self._lease(now, job)

    def _lease(self, now: i64, job: Job) -> None:
        context, side, end = self.context, self.downstream, self.end
        memory = side.memory
        if self.node_plan.grade == MEASURED:
            end.basis = job.bases[context.pool.device.pick(memory, len(job.bases))]
            end.bit = context.pool.measure(side.take(), self.chain, end.basis, context.me > end.peer)
            self._own_stored = weighed(now - side.loaded, self.node_plan.storage_weight)
        else:
            self._own_stored = weighed(self.start - side.loaded, self.node_plan.storage_weight)
        self._record_lease(memory, side.attempt)
        side.port.send(Lease(self.chain, side.attempt, 0, self._own_stored, side.attempt), side.decisive)
        end.memory = side.memory
        self._on_leased(now, job)

    def _record_lease(self, memory: i64, attempt: i64) -> None:
        self.context.trace.record(
            records.LEASE, self.chain, self.expiry, memory, self.end.peer, attempt, self.node_plan.grade
        )

    def _on_leased(self, now: i64, job: Job) -> None:
        end, node_plan = self.end, self.node_plan
        self.contributed, end.role = True, self
        if end.job is None:
            end.job = job
            job.leases += 1
        end.overdue = max(self.start + node_plan.opens + node_plan.patience, now + 1)
        end.lease(now, self.expiry)

    def _read_lease(self, now: i64) -> None:
        """The other end's lease is the commit, once this end has leased the try that it names."""
        side, end = self.downstream, self.end
        if side.has_lease and end.awaits_commit() and side.lease_attempt == side.attempt:
            terms = self.terms(side.lease_correction, side.lease_stored + self._own_stored)
            end.commit(now, terms, side.lease_origin, self.chain, end.request)
