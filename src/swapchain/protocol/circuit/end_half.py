"""One half at an end of a circuit. It brings the commit to the agreement, which decides everything from the lease on.

A half that has no commit is also freed by a lost segment, and by leases that meet too late for a pair.
"""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.noise import weighed
from swapchain.protocol.agreement.end import PairEnd, PairOwner
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.circuit.losses import storage_losses
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.purifier import Purity
from swapchain.protocol.circuit.side import CircuitSide, Try
from swapchain.protocol.circuit.terms import heard_at, terms_of
from swapchain.protocol.circuit_messages import EndLease, SwapResult
from swapchain.protocol.context import NodeContext


class HalfOwner:
    """What an `EndHalf` needs of its endpoint."""

    def __init__(self, pair_owner: PairOwner) -> None:
        self.pair_owner: Final = pair_owner

    def on_miss(self, half: "EndHalf") -> None:
        """A half is over, and did not open here."""
        raise NotImplementedError


@final
class EndHalf(PairEnd):
    """Its `start` is its load."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, side: CircuitSide, circuit: i64, link_try: Try,
        owner: HalfOwner,
    ) -> None:  # fmt: skip
        loaded = link_try.loaded
        super().__init__(context, plan, circuit, loaded, owner.pair_owner)
        self.memory, self.attempt = link_try.memory, link_try.attempt
        self.plan: Final = plan
        self.known = SwapResult(circuit, self.attempt, side.far, 0, 0, loaded, loaded, 0, 0, None)
        self.loaded_into: Final = link_try.memory
        self.purity: Purity | None = None
        self.unleased = False  # whether its end's `Unleased` has it
        self._side: Final = side
        self._half_owner: Final = owner
        self._measured = False
        self._stored: i64 = 0  # until it was measured
        self._sent = self.known  # once it is leased: what went out with the lease

    def measure(self, now: i64, bases: list[int]) -> None:
        pool = self.context.pool
        self.basis = bases[pool.device.pick(self.memory, len(bases))]
        self.bit = pool.measure(self.memory, self.holder, self.basis, self.plan.last)
        self.memory, self._measured, self._stored = -1, True, now - self.start
        self._side.on_freed(now)

    def offer(self, now: i64, expiry: i64, pair: i64, request: i64) -> SwapResult:
        """What a lease that left now would say. It ends by `expiry`, and before the half can fade."""
        plan = self.plan
        if not plan.measured:
            expiry = min(expiry, self.start + plan.longest_lease)
        losses = (
            storage_losses(self.context.network.noise[self.context.me], self._stored)
            if plan.purifies
            else None
        )
        stored = weighed(self._stored, plan.storage_weight)
        return SwapResult(
            self.holder, self.attempt, plan.place, 0, stored, self.start, self.start,
            now + plan.to_sequencer, now + plan.to_follower, EndLease(self.attempt, expiry, pair, request), losses,
        )  # fmt: skip

    def send_lease(self, now: i64, offer: SwapResult) -> None:
        lease = offer.lease
        assert lease is not None
        self._sent, self.chain, self.request = offer, lease.pair, lease.request
        if self.chain:
            self._record(records.PAIR, self.chain, 0)
        self._record(records.LEASE, lease.expiry, self.plan.grade | records.IN_CIRCUIT)
        self._side.plan.port.send(offer, True)
        self.lease(now, lease.expiry)
        self.read_commit(now)

    def read_commit(self, now: i64) -> None:
        """The other end's lease is the commit, once this end has leased too."""
        far, network, plan = self.known.lease, self.context.network, self.plan
        if far is None or not self.awaits_commit():
            return
        terms = terms_of(network, plan, self._sent, self.known)
        if terms is not None:
            self.commit(now, terms, far.attempt, self.chain or far.pair, self.request or far.request)
        elif not self.over:
            self.abort(now)

    def peer_can_query(self) -> bool:
        return False

    def confirm_due(self, now: i64) -> i64:
        there = heard_at(self.context.network, self._sent, self.known, not self.plan.last)
        return max(now, there + self.plan.confirm_delay)

    def record_commit(self, terms: Terms, unnamed: bool) -> None:
        if unnamed:
            self._record(records.PAIR, self.chain, 0)
        self._record(records.COMMIT, terms.expiry, terms.correction)

    def free(self, now: i64) -> None:
        if self.memory >= 0:
            self.context.pool.release(self.memory, self.holder)
            self.memory = -1
        if not self._measured:
            self._side.on_freed(now)
        if not self.opened:
            self._half_owner.on_miss(self)

    def _record(self, kind: i64, value: i64, flags: i64) -> None:
        self.context.trace.record(kind, self.holder, value, self.loaded_into, self.peer, self.attempt, flags)
