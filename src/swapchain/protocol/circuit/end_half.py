"""One half at an end of a circuit, from its herald to the end of its pair.

    heralded --lease--> leased --commit [and confirm]--> open --use--> over

A leased half is freed only by a lost segment, by leases that meet too late for a pair, by its application or at its
expiry. An end that has the commit sends it to the other end as a confirm, and sends it again while the other's is
overdue. The end that lacks the commit cannot ask, because it does not know when one is due. From the commit on, the
rules are those of a chain's end.
"""

from math import exp
from typing import Final

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED, LEASED, MEASURED
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.side import CircuitSide
from swapchain.protocol.circuit.terms import Terms, terms_of
from swapchain.protocol.circuit_messages import EndLease, SwapResult
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.peer_messages import CircuitConfirm
from swapchain.protocol.scheduling.job import Job

_REPEATS: Final = 16  # about so many confirms fit in what is left of a window


class HalfListener:
    """What an `EndHalf` needs of its endpoint."""

    def on_named(self, half: "EndHalf") -> Job | None:
        """The follower has learnt its pair's identity. Returns the request, if that is on this end's disk."""
        raise NotImplementedError

    def confirm(self, now: int, half: "EndHalf", confirm: CircuitConfirm, copied: bool) -> bool:
        """Send a confirm, by a second route too if it is `copied`, unless it could not arrive in time."""
        raise NotImplementedError

    def on_open(self, now: int, half: "EndHalf", job: Job) -> None:
        raise NotImplementedError

    def on_miss(self, now: int, half: "EndHalf") -> None:
        """A half whose pair has an identity is over, and did not open here."""
        raise NotImplementedError

    def on_over(self, half: "EndHalf") -> None:
        raise NotImplementedError


class EndHalf(Timer):
    """The ledger reads the same fields here as of a chain's `EndRole`, so `chain` is the pair's identity."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, side: CircuitSide, memory: int, link_pair: SwapResult,
        owner: HalfListener,
    ) -> None:  # fmt: skip
        super().__init__()
        self.plan: Final = plan
        self.circuit: int = link_pair.circuit
        self.attempt: int = link_pair.attempt
        self.start: int = link_pair.oldest  # its load
        self.memory: Final = memory
        self.known = link_pair
        self.peer: int = plan.onward[-1]
        self.chain = 0
        self.request = 0
        self.job: Job | None = None
        self.contributed = False  # it is leased
        self.terms: Terms | None = None  # from the commit on
        self.expiry = 0  # of its own lease and, from the commit on, of the pair
        self.closes = 0
        self.opened = False
        self.over = False
        self.aborted = False  # no pair can have come of it, at either end
        self.grade = plan.grade
        self.correction = -1
        self.fidelity = 0.0
        self.basis = 0
        self.bit = 0
        self._context: Final = context
        self._side: Final = side
        self._owner: Final = owner
        self._held = True
        self._stored = 0  # until it was measured
        self._sent = link_pair  # once it is leased: what went out with the lease
        self._far_attempt = 0
        self._confirmed = False
        self._confirming = False  # our own confirm can be in time; if not, a strict pair would open only here
        self._overdue = NEVER  # the other end's confirm

    def measure(self, now: int, bases: list[int]) -> None:
        pool = self._context.pool
        self.basis = bases[pool.device.pick(self.memory, len(bases))]
        self.bit = pool.measure(self.memory, self.circuit, self.basis, self.plan.last)
        self._stored = now - self.start
        self._on_emptied(now)

    def offer(self, now: int, expiry: int, pair: int, request: int) -> SwapResult:
        """What a lease that left now would say. It ends by `expiry`, and before the half can fade."""
        plan = self.plan
        if not plan.measured:
            expiry = min(expiry, self.start + plan.longest_lease)
        return SwapResult(
            self.circuit, self.attempt, plan.place, 0, self._stored, self.start, self.start,
            now + plan.to_sequencer, now + plan.to_follower, EndLease(self.attempt, expiry, pair, request),
        )  # fmt: skip

    def lease(self, now: int, offer: SwapResult) -> None:
        lease = offer.lease
        assert lease is not None
        self.contributed, self._sent = True, offer
        self.chain, self.request = lease.pair, lease.request
        self._set_expiry(lease.expiry)
        if self.chain:
            self._record(records.PAIR, self.chain, 0)
        self._record(records.LEASE, self.expiry, self.plan.grade | records.IN_CIRCUIT)
        self._side.plan.port.send(offer)
        if (
            not self.plan.measured or self.chain
        ):  # otherwise there is nothing to free, and nobody waits for it
            self._context.runtime.set_timer(self, self.expiry + self._context.network.clock_error)
        self.read_commit(now)

    def read_commit(self, now: int) -> None:
        """The other end's lease is the commit, once this end has leased too."""
        far = self.known.lease
        if far is not None and self.contributed and self.terms is None and not self.over:
            terms = terms_of(self._context.network, self.plan, self._sent, self.known)
            if terms is None:
                self.abort(now)
            else:
                self._overdue = terms.heard[0 if self.plan.last else 1] + self._context.network.margin
                self._overdue += self.plan.confirm_delay
                self._commit(now, terms, far.attempt, far.pair, far.request)

    def on_confirm(self, now: int, confirm: CircuitConfirm) -> None:
        self._confirmed = self.contributed
        if self.terms is not None:
            if confirm.asks and (self._confirming or not self.plan.strict):
                self._send_confirm(now, self.terms, True, False)
            self.on_timer(now)
        elif self.contributed and not self.over:
            terms = Terms(confirm.grade, confirm.expiry, confirm.stored, confirm.correction, (now, now))
            self._commit(now, terms, confirm.far_attempt, confirm.pair, confirm.request)

    def abort(self, now: int) -> None:
        """It is certain that the half makes no pair."""
        self.aborted = True
        self._finish(now)

    def on_timer(self, now: int) -> None:
        network, terms = self._context.network, self.terms
        due = self.expiry + network.clock_error
        if now >= due:
            self._finish(now)
            return
        if terms is not None:
            self._open(now, terms)
            if not self.opened and not self.plan.strict and now < self.closes - self.plan.hold:
                due = self.closes - self.plan.hold
            if not self._confirmed and now >= self._overdue:
                gap = max(min(self.plan.round_trip, (self.closes - now) // _REPEATS), network.margin, 1)
                self._overdue = now + gap if self._send_confirm(now, terms, True, True) else NEVER
        due = min(NEVER if self.over else due, NEVER if self._confirmed else self._overdue)
        if due == NEVER:
            self._context.runtime.cancel(self)
        else:
            self._context.runtime.set_timer(self, due)

    def usable(self, now: int) -> bool:
        return self.opened and not self.over and now < self.closes

    def fell_back(self) -> bool:
        return self.terms is not None and self.grade != self.terms.grade

    def may_be_open_at_peer(self) -> bool:
        """Whether the other end's application may have seen a pair that has not opened here."""
        return self._confirming if self.plan.strict else not self.plan.measured

    def on_used(self, now: int) -> None:
        """The application has consumed the half. The end still answers for it, and repeats its confirm."""
        self._on_emptied(now)
        self._finish(now)
        if self._confirmed:
            self._context.runtime.cancel(self)

    def _commit(self, now: int, terms: Terms, far_attempt: int, pair: int, request: int) -> None:
        self.terms, self._far_attempt = terms, far_attempt
        self.grade, self.correction = terms.grade, terms.correction
        self._set_expiry(terms.expiry)
        if not self.chain:
            self.chain, self.request = pair, request
            self._record(records.PAIR, pair, 0)
            self.job = self._owner.on_named(self)
        self._record(records.COMMIT, terms.expiry, terms.correction)
        self._confirming = self._send_confirm(now, terms, self.plan.strict, False)
        self.on_timer(now)

    def _send_confirm(self, now: int, terms: Terms, copied: bool, asks: bool) -> bool:
        confirm = CircuitConfirm(
            self.circuit, self._far_attempt, self.attempt, self.chain, self.request, terms.grade, terms.expiry,
            terms.stored, terms.correction, asks,
        )  # fmt: skip
        return self._owner.confirm(now, self, confirm, copied)

    def _heard_enough(self, now: int, terms: Terms) -> bool:
        if terms.grade != CONFIRMED:
            return True
        if self.plan.strict:
            return self._confirmed and self._confirming
        return self._confirmed or now >= self.closes - self.plan.hold

    def _open(self, now: int, terms: Terms) -> None:
        job, network = self.job, self._context.network
        if (
            self.opened
            or self.over
            or now >= self.closes
            or job is None
            or not self._heard_enough(now, terms)
        ):
            return
        self.opened = True
        stored = terms.stored if terms.grade == MEASURED else terms.stored + 2 * (now + network.clock_error)
        if terms.grade == CONFIRMED and not self._confirmed:
            self.grade = LEASED
        self.fidelity = (1 + 3 * self.plan.werner * exp(-stored / network.coherence)) / 4
        if terms.grade == MEASURED:
            self._finish(now)
        self._owner.on_open(now, self, job)

    def _finish(self, now: int) -> None:
        if self.over:
            return
        self.over = True
        if not self.opened:
            self._context.runtime.cancel(self)
        if self._held:
            self._context.pool.release(self.memory, self.circuit)
            self._on_emptied(now)
        self._owner.on_over(self)
        if self.chain and not self.opened:
            self._owner.on_miss(now, self)

    def _on_emptied(self, now: int) -> None:
        self._held = False
        self._side.on_freed(now)

    def _set_expiry(self, expiry: int) -> None:
        self.expiry = expiry
        self.closes = expiry if self.plan.measured else expiry - self._context.network.clock_error

    def _record(self, kind: int, value: int, flags: int) -> None:
        self._context.trace.record(kind, self.circuit, value, self.memory, self.peer, self.attempt, flags)
