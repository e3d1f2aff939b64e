"""An end's role in a train: it makes and leases each chain's half, and brings the commit to its `PairEnd`.

The lease rides the herald, and covers all tries of that round. The end keeps them until the relay's herald, or a
commit, shows which is the half. If none is, it is as if the end had not leased. An end that measures its half, or that
loads before it has the request, leases after the herald and in a message of its own.

An end leases only for a request that it has on disk, so a commit also proves that the request is accepted. For a
`confirmed` pair the confirm proves that, so the lease need not wait for the write.
"""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import BASES, MEASURED
from swapchain.noise import weighed
from swapchain.protocol.agreement.end import PairEnd, PairOwner
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.chain.link_side import Half
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Abort, Book, Lease
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.peer_messages import Confirm
from swapchain.protocol.scheduling.job import Job
from swapchain.protocol.trains import car_of


class EndListener:
    """What an `EndRole` needs of its endpoint."""

    def __init__(self, roles: IdentityMap[ChainRole], pair_owner: PairOwner) -> None:
        self.roles: Final = roles
        self.pair_owner: Final = pair_owner

    def job(self, end: "ChainEnd") -> Job | None:
        """The chain's request, if this end may lease for it."""
        raise NotImplementedError

    def await_job(self, end_role: "EndRole") -> None:
        """Call `on_stored` when more is on the disk."""
        raise NotImplementedError

    def probe(self, now: int, path: tuple[int, ...]) -> None:
        """Have each node on a path check its next link."""
        raise NotImplementedError

    def on_miss(self, now: int, end_role: "EndRole", cars: i64, cause: int, hint: int, usual: int) -> None:
        """These chains are over, and did not open here. The rest is as in an `Abort`."""
        raise NotImplementedError


class ChainEnd(PairEnd):
    def __init__(
        self, context: NodeContext, node_plan: NodePlan, half: Half, start: i64, request: i64, owner: PairOwner
    ) -> None:  # fmt: skip
        super().__init__(context, node_plan, half.chain, start, owner)
        self.chain, self.request = half.chain, request
        self.half: Final = half
        self.role: EndRole | None = None  # only while it is leased, for they refer to each other
        self.planned: Job | None = None  # its request, at the end that booked the chain
        self.own_stored: i64 = 0  # as in a `Lease`
        self.wakes: i64 = NEVER  # by its train's timer

    def peer_can_query(self) -> bool:
        return True

    def confirm_due(self, now: i64) -> i64:
        assert self.role is not None
        return max(self.start + self.role.node_plan.opens, now + self.role.node_plan.confirm_after)

    def record_commit(self, terms: Terms, unnamed: bool) -> None:
        assert self.role is not None
        self.role.kept_until = self.expiry  # to answer queries
        self.context.trace.record(records.COMMIT, self.chain, 0, 0, 0, 0, terms.correction)

    def sleep_until(self, due: i64) -> None:
        if due != self.wakes:
            self.wakes = due
            if self.role is not None:
                self.role.set_timer()

    def free(self, now: i64) -> None:
        role, self.role, self.wakes = self.role, None, NEVER
        if role is not None and not self.aborted:
            role.on_lease_over(now, self)


class EndRole(ChainRole):
    def __init__(self, context: NodeContext, node_plan: NodePlan, book: Book, owner: EndListener) -> None:
        super().__init__(context, node_plan, book, owner.roles)
        ends: list[ChainEnd] = []
        half: Half | None = self.downstream.first
        while half is not None:
            request = book.request(len(ends))
            ends.append(ChainEnd(context, node_plan, half, book.start, request, owner.pair_owner))
            half = half.next
        self.ends: Final = vec[ChainEnd](ends)
        self._owner: Final = owner
        self._had_second_commit = False
        self._waking = False
        self._awaits_job = False
        self._unsent: Lease | None = None

    def end(self, chain: i64) -> ChainEnd:
        return self.ends[car_of(self.train, chain)]

    def lease_tries(self, now: int, cars: i64) -> i64:
        pool = self.context.pool
        for end in self.ends:
            batch = end.half.tries
            job = self._owner.job(end) if batch >= 0 else None
            if job is None or not job.wants_pairs():
                continue
            while batch >= 0:
                self._record_lease(end, batch, pool.device.attempt(batch))
                batch = pool.loaded_before(batch)
            end.own_stored = weighed(self.start - now, self.node_plan.storage_weight)
            self._on_leased(now, end, job)
        return cars & self.contributed

    def on_round_failed(self, cars: i64) -> None:
        for end in self.ends:
            if end.half.bit & cars & self.contributed:
                self.contributed &= ~end.half.bit
                end.withdraw()
                end.role = None

    def on_linked(self, now: int, cars: i64) -> None:
        for end in self.ends:
            half = end.half
            if half.bit & cars & self.live:
                if not half.bit & self.contributed:
                    self._lease_heralded(now, end)
                end.memory, end.attempt = half.memory, half.attempt
        self._send_leases()
        self._read_leases(now)

    def on_stored(self, now: int) -> None:
        self._awaits_job = False
        self.on_linked(now, self.downstream.held & ~self.contributed)

    def on_lease(self, now: int, sender: int, lease: Lease) -> None:
        side = self.downstream
        side.on_leases(lease)
        if side.trying:
            for end in self.ends:
                if end.half.lease is not None:
                    side.on_named(now, end.half, end.half.lease.attempt)
        self._read_leases(now)

    def on_confirm(self, now: int, confirm: Confirm) -> None:
        end = self.end(confirm.holder)
        self._had_second_commit = self._had_second_commit or confirm.from_relay
        if end.leased:
            self.downstream.on_named(now, end.half, confirm.attempt)
        if confirm.attempt == end.half.attempt:
            end.on_confirm(now, confirm)

    def on_aborted(self, now: int, cars: i64, abort: Abort) -> None:
        self._owner.on_miss(now, self, cars, abort.cause, abort.hint, abort.usual)
        for end in self.ends:
            if end.half.bit & cars:
                end.abort(now)
        self._send_leases()
        self.set_timer()

    def on_timer(self, now: int) -> None:
        self._waking = True
        for end in self.ends:
            if end.wakes <= now:
                end.wakes = NEVER
                if end.leased:
                    end.on_timer(now)
                else:  # its request has not reached the disk in time
                    self.fail(now, records.UNWANTED, end.half.bit)
        self._waking = False
        self.set_timer()

    def set_timer(self) -> None:
        """For the first of its ends that is to wake."""
        if self._waking:
            return
        due: i64 = NEVER
        for end in self.ends:
            due = min(due, end.wakes)
        if due == NEVER:
            self.context.runtime.cancel(self)
        elif due != self.due:
            self.context.runtime.set_timer(self, due)

    def on_lease_over(self, now: int, end: ChainEnd) -> None:
        half = end.half
        if end.memory < 0:
            self.downstream.take(half)
        self.finish(now, half.bit)
        self.set_timer()
        if not end.opened:
            cause = records.NO_HERALD if half.attempt < 0 else records.TOO_LATE
            self._owner.on_miss(now, self, half.bit, cause, 0, 0)

    def finish(self, now: int, cars: i64) -> None:
        super().finish(now, cars)
        loop = self.node_plan.second_route_loop
        silent = now >= self.expiry and not self.live and not self._had_second_commit
        if silent and loop and any([end.opened for end in self.ends]):
            self._owner.probe(now, loop)

    def _lease_heralded(self, now: int, end: ChainEnd) -> None:
        # A lease may be late by half of the slack, or by what late rounds need. The commit is then still in time.
        node_plan, half = self.node_plan, end.half
        slack = max(self.expiry - node_plan.closes_early - self.start - node_plan.opens - node_plan.hold, 0)
        retrying = node_plan.downstream.late * node_plan.downstream.period if self.may_run_late() else 0
        latest = self.start + node_plan.ready + max(slack // 2, retrying)
        job = self._owner.job(end)
        stale = node_plan.grade == MEASURED and now - half.loaded > node_plan.most_stored
        if now > latest or stale or not self.downstream.fresh(now, half):
            self.fail(now, records.TOO_LATE, half.bit)
        elif job is None:
            if not self._awaits_job:
                self._owner.await_job(self)
            self._awaits_job, end.wakes = True, latest + 1
            self.set_timer()
        elif not job.wants_pairs():
            self.fail(now, records.UNWANTED, half.bit)
        else:
            self._lease(now, end, job)

    def _lease(self, now: int, end: ChainEnd, job: Job) -> None:
        context, half = self.context, end.half
        memory = half.memory
        if self.node_plan.grade == MEASURED:
            bases = job.bases
            assert bases is not None
            end.basis = BASES[bases[context.pool.device.pick(memory, len(bases))]]
            follower = context.me > end.peer
            end.bit = context.pool.measure(self.downstream.take(half), end.chain, end.basis, follower)
            end.own_stored = weighed(now - half.loaded, self.node_plan.storage_weight)
        else:
            end.own_stored = weighed(self.start - half.loaded, self.node_plan.storage_weight)
        self._record_lease(end, memory, half.attempt)
        self._unsent = Lease(
            self.train, half.bit, half.attempt, 0, end.own_stored, half.attempt, self._unsent
        )
        end.memory = half.memory
        self._on_leased(now, end, job)

    def _send_leases(self) -> None:
        """Those of measured halves wait for the train's last round, as they would at the first relay."""
        side, leases = self.downstream, self._unsent
        if leases is not None and (side.link_plan.may_ride or not side.trying):
            self._unsent = None
            side.link_plan.port.send(leases, side.link_plan.decisive)

    def _record_lease(self, end: ChainEnd, memory: i64, attempt: i64) -> None:
        self.context.trace.record(
            records.LEASE, end.chain, self.expiry, memory, end.peer, attempt, self.node_plan.grade
        )

    def _on_leased(self, now: int, end: ChainEnd, job: Job) -> None:
        node_plan = self.node_plan
        self.contributed |= end.half.bit
        end.role = self
        if end.job is None:
            end.job = job
            job.leases += 1
        end.overdue = max(self.start + node_plan.opens + node_plan.patience, now + 1)
        end.lease(now, self.expiry)

    def _read_leases(self, now: int) -> None:
        """The other end's lease is the commit, once this end has leased the try that it names."""
        for end in self.ends:
            half, lease = end.half, end.half.lease
            if lease is None or not half.bit & self.live:
                continue
            if end.awaits_commit() and lease.attempt == half.attempt:
                terms = self.terms(lease.correction, lease.stored + end.own_stored)
                end.commit(now, terms, lease.origin, end.chain, end.request)
