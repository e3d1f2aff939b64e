"""An end's role in a chain: lease the half, hear the commit, open the pair.

    booked --load--> leased --commit [and confirm]--> open --use--> over

The lease rides the herald, and covers all tries of that round. The end keeps them until the relay's herald, or a
commit, shows which is the half. If none is, it is as if the end had not leased. An end that measures its half, or that
loads before the request is on its disk, leases after the herald and in a message of its own.

Before it has leased, an end may abort, and that is where cancels, deadlines and outcomes act. A sent lease decides:
the pair opens if the end hears enough before the window closes, and only an abort from elsewhere, its own
application or the lease's expiry frees the half. The far end leases only for a request that it has on disk, so a
commit also proves that the request is accepted.

An end whose commit or confirm is overdue queries the other end for as long as an answer could be in time. An end
that has the commit answers until the lease expires, even if it has used the pair.

An end that has the commit knows all that a `leased` pair needs. So unless the timetable is strict, it waits for a
confirm only until just the hold is left, and then falls back: it opens the pair as `leased`.
"""

from math import exp
from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import BASES, CONFIRMED, LEASED, MEASURED
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import Abort, Lease
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.peer_messages import Confirm
from swapchain.protocol.scheduling.job import Job

_QUERIES: Final = 16  # about so many fit in what is left of a window


class EndListener:
    """What an `EndRole` needs of its endpoint."""

    def __init__(self, roles: IdentityMap[ChainRole]) -> None:
        self.roles = roles

    def job(self, end_role: "EndRole") -> Job | None:
        """The chain's request, if it is on this end's disk."""
        raise NotImplementedError

    def await_job(self, end_role: "EndRole") -> None:
        """Call `on_linked` again when more is on the disk."""
        raise NotImplementedError

    def confirm(self, now: int, end_role: "EndRole", confirm: Confirm, copied: bool) -> bool:
        """Send a confirm, by a second route too if it is `copied`, unless it could not arrive in time."""
        raise NotImplementedError

    def query(self, now: int, end_role: "EndRole") -> bool:
        """Send a query, unless its answer could not arrive in time."""
        raise NotImplementedError

    def probe(self, now: int, path: tuple[int, ...]) -> None:
        """Have each node on a path check its next link."""
        raise NotImplementedError

    def on_open(self, now: int, end_role: "EndRole", job: Job) -> None:
        raise NotImplementedError

    def on_miss(self, now: int, end_role: "EndRole", cause: int, hint: int) -> None:
        """The chain is over, and did not open here."""
        raise NotImplementedError


class EndRole(ChainRole):
    def __init__(
        self,
        context: NodeContext,
        node_plan: NodePlan,
        chain: int,
        start: int,
        expiry: int,
        request: int,
        owner: EndListener,
    ) -> None:
        super().__init__(context, node_plan, chain, start, expiry, owner.roles)
        self.request = request
        self.peer = node_plan.nodes[0] if node_plan.place else node_plan.nodes[-1]
        self.closes = expiry - node_plan.closes_early  # no use from then on
        self.job: Job | None = None  # known once a try has been leased
        self.planned: Job | None = None  # the same from the start, at the end that booked the chain
        self.opened = False
        self.grade = node_plan.grade  # as which it opened
        self.aborted = False
        self.correction = -1
        self.fidelity = 0.0
        self.basis = 0
        self.bit = 0
        self._owner: Final = owner
        self._falls_back = self.closes - node_plan.hold  # if it may
        self._overdue = 0  # from then on, a commit or confirm that has not come is probably lost
        self._confirmed = False
        self._had_second_commit = False
        self._confirming = False  # our own confirm can be in time; if not, a strict pair would open only here
        # Storage time for the fidelity. A kept half counts as minus its load time; opening adds the present.
        self._own_stored = 0
        self._stored = 0
        self._far_attempt = 0

    def lease_tries(self, now: int, batch: i64) -> bool:
        job = self._owner.job(self)
        if job is None or not job.wants_pairs():
            return False
        pool = self.context.pool
        while batch >= 0:
            self._record_lease(batch, pool.device.attempt(batch))
            batch = pool.loaded_before(batch)
        self._own_stored = self.start - now
        self._on_leased(now, job)
        return True

    def on_round_failed(self) -> None:
        self.contributed = False
        self.context.runtime.cancel(self)

    def on_linked(self, now: int) -> None:
        if not self.over and not self.contributed:
            self._lease_heralded(now)
        self._read_lease(now)

    def _lease_heralded(self, now: int) -> None:
        # A lease may be late by half of the slack, or by what late rounds need. The commit is then still in time.
        node_plan = self.node_plan
        slack = max(self.closes - self.start - node_plan.opens - node_plan.hold, 0)
        retrying = node_plan.downstream.late * node_plan.downstream.period if self.may_run_late() else 0
        latest = self.start + node_plan.ready + max(slack // 2, retrying)
        job = self._owner.job(self)
        stale = node_plan.grade == MEASURED and now - self.downstream.loaded > node_plan.most_stored
        if now > latest or stale or not self.downstream.fresh(now):
            self.fail(now, records.TOO_LATE)
        elif job is None:
            self._owner.await_job(self)
            self.context.runtime.set_timer(self, latest + 1)
        elif not job.wants_pairs():
            self.fail(now, records.UNWANTED)
        else:
            self._lease(now, job)

    def on_lease(self, now: int, sender: int, lease: Lease) -> None:
        self.downstream.on_named(now, lease.attempt)
        self.downstream.lease = lease
        self._read_lease(now)

    def on_confirm(self, now: int, confirm: Confirm) -> None:
        if confirm.from_relay:
            self._had_second_commit = True
        else:
            self._confirmed = self.contributed
        if self.contributed and not self.over:
            self.downstream.on_named(now, confirm.attempt)
            if confirm.attempt == self.downstream.attempt:
                self._commit(now, confirm.correction, confirm.stored, confirm.far_attempt)

    def on_query(self, now: int) -> None:
        if self.correction >= 0 and (self._confirming or not self.node_plan.strict):
            self._send_confirm(now, True)

    def on_abort(self, now: int, sender: int, abort: Abort) -> None:
        self.aborted = True
        super().on_abort(now, sender, abort)
        self._owner.on_miss(now, self, abort.cause, abort.hint)

    def on_timer(self, now: int) -> None:
        if not self.contributed:
            self.fail(now, records.UNWANTED)
        elif now < self.expiry + self.context.network.clock_error:
            self._open(now)
            if not self.over:
                self._wait(now)
        else:
            self.finish(now)
            if not self.opened:
                cause = records.NO_HERALD if self.downstream.attempt < 0 else records.TOO_LATE
                self._owner.on_miss(now, self, cause, 0)

    def finish(self, now: int) -> None:
        super().finish(now)
        if (
            now >= self.expiry
            and self.node_plan.second_route_loop
            and self.opened
            and not self._had_second_commit
        ):
            self._owner.probe(now, self.node_plan.second_route_loop)

    def usable(self, now: int) -> bool:
        return self.opened and not self.over and now < self.closes

    def fell_back(self) -> bool:
        return self.grade != self.node_plan.grade

    def may_be_open_at_peer(self) -> bool:
        """Whether the other end's application may have seen a pair that has not opened here."""
        return self._confirming if self.node_plan.strict else self.node_plan.grade != MEASURED

    def consume(self, now: int) -> int:
        """The application uses the pair. Returns the memory, for the memory pool to measure."""
        memory = self.downstream.take()
        self.finish(now)
        return memory

    def _lease(self, now: int, job: Job) -> None:
        context, side = self.context, self.downstream
        memory = side.memory
        if self.node_plan.grade == MEASURED:
            bases = job.bases
            assert bases is not None
            self.basis = BASES[bases[context.pool.device.pick(memory, len(bases))]]
            self.bit = context.pool.measure(side.take(), self.chain, self.basis, context.me > self.peer)
            self._own_stored = now - side.loaded
        else:
            self._own_stored = self.start - side.loaded
        self._record_lease(memory, side.attempt)
        side.link_plan.port.send(Lease(self.chain, side.attempt, 0, self._own_stored, side.attempt))
        self._on_leased(now, job)

    def _record_lease(self, memory: i64, attempt: i64) -> None:
        self.context.trace.record(
            records.LEASE, self.chain, self.expiry, memory, self.peer, attempt, self.node_plan.grade
        )

    def _on_leased(self, now: int, job: Job) -> None:
        context = self.context
        self.contributed = True
        if self.job is None:
            self.job = job
            job.leases += 1
        opens = self.start + self.node_plan.opens
        self._overdue = opens + self.node_plan.patience
        context.runtime.set_timer(
            self, min(self._overdue if self.node_plan.eager else opens, self._next_limit(now))
        )

    def _next_limit(self, now: int) -> int:
        """When it is time to fall back or, after that, to free the half."""
        if self.node_plan.may_fall_back and not self.opened and now < self._falls_back:
            return self._falls_back
        return self.expiry + self.context.network.clock_error

    def _read_lease(self, now: int) -> None:
        """The other end's lease is the commit, once this end has leased the try that it names."""
        side = self.downstream
        lease = side.lease
        if lease is not None and self.contributed and lease.attempt == side.attempt and not self.over:
            self._commit(now, lease.correction, lease.stored + self._own_stored, lease.origin)

    def _wait(self, now: int) -> None:
        """Keep the half until the lease expires, and meanwhile query the other end if something is overdue."""
        network = self.context.network
        next_timer = self._next_limit(now)
        if not self._heard_enough(now):
            if now < self._overdue:
                next_timer = min(next_timer, self._overdue)
            elif self._owner.query(now, self):
                gap = min(now - self.start, (self.closes - self._overdue) // _QUERIES)
                next_timer = min(next_timer, now + max(gap, network.margin))
        self.context.runtime.set_timer(self, next_timer)

    def _commit(self, now: int, correction: int, stored: int, far_attempt: int) -> None:
        if self.correction < 0:
            self.correction, self._stored, self._far_attempt = correction, stored, far_attempt
            self.kept_until = self.expiry  # to answer queries
            self.context.trace.record(records.COMMIT, self.chain, 0, 0, 0, 0, correction)
            if self.node_plan.grade == CONFIRMED:
                self._confirming = self._send_confirm(now, self.node_plan.strict)
        if self.node_plan.eager or now >= self.start + self.node_plan.opens:
            self._open(now)

    def _send_confirm(self, now: int, copied: bool) -> bool:
        confirm = Confirm(
            self.chain, self.correction, self._stored, self._far_attempt, self.downstream.attempt
        )
        return self._owner.confirm(now, self, confirm, copied)

    def _heard_enough(self, now: int) -> bool:
        node_plan = self.node_plan
        if self.correction < 0:
            return False
        if node_plan.strict:
            return self._confirmed and self._confirming
        return self._confirmed or not node_plan.may_fall_back or now >= self._falls_back

    def _open(self, now: int) -> None:
        node_plan, job, network = self.node_plan, self.job, self.context.network
        if self.opened or not self._heard_enough(now) or now >= self.closes or job is None:
            return
        stored = self._stored
        if node_plan.grade == MEASURED:
            self.finish(now)
        else:
            stored += 2 * (now - self.start + network.clock_error)
        self.opened = True
        if node_plan.may_fall_back and not self._confirmed:
            self.grade = LEASED
        self.fidelity = (1 + 3 * node_plan.werner * exp(-stored / network.coherence)) / 4
        self._owner.on_open(now, self, job)
