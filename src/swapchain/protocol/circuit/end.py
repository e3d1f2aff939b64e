"""An end's role in a circuit. The follower leases each half at once, for whichever request the sequencer will name."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.protocol.circuit.end_half import EndHalf, HalfOwner
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.purifier import Purity
from swapchain.protocol.circuit.role import CircuitRole, MemorySharing
from swapchain.protocol.circuit.side import CircuitSide, Try
from swapchain.protocol.circuit.unleased import Unleased
from swapchain.protocol.circuit_messages import SegmentLost, SwapResult
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.peer_messages import Confirm


class EndOwner(HalfOwner):
    def may_lease(self, peer: int) -> bool:
        """Whether this end's ledger with the peer is reconciled, so that it has every request that is agreed."""
        raise NotImplementedError


class CircuitEnd(CircuitRole):
    """A `measure` circuit has `bases`, and its ends measure each half at its herald, or once it is purified."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, circuit: i64, start: i64, seniority: i64,
        sharing: MemorySharing, bases: list[int], owner: EndOwner,
    ) -> None:  # fmt: skip
        super().__init__(context, plan, circuit, start, seniority, sharing)
        self.peer: i64 = plan.onward[-1]
        self.halves: Final = IdentityMap[EndHalf]()  # by try: all but those whose segments are lost
        self.unleased: Final = Unleased()
        # These are not `unleased` yet, since they are still to be purified.
        self._unready: Final[dict[int, EndHalf]] = {}
        self._bases: Final = bases
        self._owner: Final = owner
        self._peer_restarted = False

    def on_linked(self, now: i64, side: CircuitSide, link_try: Try) -> None:
        half = EndHalf(self.context, self.plan, side, self.circuit, link_try, self._owner)
        self.halves[half.attempt] = half
        if self.purifier is not None:
            half.purity = self.purifier.begin(0, link_try)
            half.known = half.purity.known()
        self._take_up(now, half)

    def _take_up(self, now: i64, half: EndHalf) -> None:
        if now - half.start >= self.plan.lifetime:
            self.discard(now, half, records.TOO_LATE)
        elif half.purity is not None and not half.purity.ready():
            self._unready[half.attempt] = half
        else:
            self._drop_from_unready(half)
            self.unleased.add(half)
            if self.plan.measured:
                half.measure(now, self._bases)

    def on_result(self, now: i64, index: i64, result: SwapResult) -> bool:
        half = self.halves.get(result.attempt)
        if half is None:
            self.left.port.send(SegmentLost(self.circuit, result.attempt))
        elif result.reaches_further(half.known.far, half.known.lease, self.plan.place) and self._listens_for(
            half
        ):
            half.known = result
            half.read_commit(now)
            return result.lease is not None or (half.purity is not None and half.attempt in self._unready)
        return False

    def on_lost(self, now: i64, index: i64, attempt: i64) -> bool:
        half = self.halves.get(attempt)
        if half is not None and half.terms is None:
            self._forget(now, half)
        return half is not None

    def on_confirm(self, now: i64, confirm: Confirm) -> None:
        half = self.halves.get(confirm.attempt)
        if half is not None and self._listens_for(half):
            half.on_confirm(now, confirm)
            self.decide(now)

    def on_peer_restarted(self, now: i64) -> None:
        """No application has seen a measured pair that lacks the commit, and the peer has forgotten it."""
        self._peer_restarted = True
        self.fail(now, records.UNWANTED)
        if self.plan.measured and self.plan.last:
            for half in [half for half in self.halves.values() if half.terms is None]:
                self._forget(now, half)

    def shed(self, now: i64, index: i64, count: i64) -> None:
        """Measured halves take no memory, and go only when the circuit closes."""
        if self.closed or count > 0:
            halves = self.unleased.in_order() if self.closed or not self.plan.measured else []
            halves += self._unready.values()
            for half in halves if self.closed else halves[-count:]:
                self.discard(now, half, records.UNWANTED)

    def idle(self) -> bool:
        return self.closed and all(half.due == NEVER for half in self.halves.unordered())

    def act(self, now: i64) -> i64:
        for half in self.unleased.in_order():
            if now > self.last_lease(half) or not self._owner.may_lease(self.peer):
                self.discard(now, half, records.TOO_LATE)
            else:
                self.unleased.discard(half)
                half.send_lease(now, half.offer(now, self.horizon, 0, 0))
        return NEVER

    def discard_stale(self, now: i64) -> i64:
        due: i64 = NEVER
        for half in list(self._unready.values()):
            last = min(self.last_lease(half), half.start + self.plan.lifetime - 1)
            last = min(last, half.known.oldest + self.plan.cutoff)
            if now > last:
                self.discard(now, half, records.TOO_LATE)
            else:
                due = min(due, last + 1)
        return due

    def under_way_until(self, side: CircuitSide, attempt: i64) -> i64:
        half = self.halves.get(attempt)
        return i64(0) if half is None or half.over or half.terms is not None else i64(NEVER)

    def purity(self, index: i64, attempt: i64) -> Purity | None:
        half = self.halves.get(attempt)
        return None if half is None else half.purity

    def holds(self, index: i64, attempt: i64) -> bool:
        half = self.halves.get(attempt)
        return half is not None and half.memory >= 0 and half.terms is None

    def unready(self, index: i64) -> list[Purity]:
        return [half.purity for half in self._unready.values() if half.purity]

    def on_spent(self, now: i64, index: i64, attempt: i64) -> None:
        self.halves[attempt].memory = -1
        self._forget(now, self.halves[attempt])

    def on_purified(self, now: i64, index: i64, purity: Purity) -> None:
        if (half := self.halves.get(purity.attempt)) is not None:
            half.known = purity.known()
            if half.attempt in self._unready:
                self._take_up(now, half)

    def give_up(self, now: i64, index: i64, attempt: i64, cause: i64) -> None:
        self.discard(now, self.halves[attempt], cause)

    def last_lease(self, half: EndHalf) -> i64:
        """A later lease could not reach the other end in time for a pair."""
        return i64(NEVER) if self.plan.measured else half.start + self.plan.longest_lease - self.plan.notice

    def discard(self, now: i64, half: EndHalf, cause: i64) -> None:
        """Only a half that is not leased, or whose lease the leader of a purification has kept back."""
        self.report_lost(self.left, half.loaded_into, half.attempt, cause)
        self._forget(now, half)

    def _listens_for(self, half: EndHalf) -> bool:
        """A commit that comes too late still earns its pair a verdict, until the peer is told of such pairs."""
        return not (half.over and self._peer_restarted)

    def _drop_from_unready(self, half: EndHalf) -> None:
        if half.purity is not None:
            self._unready.pop(half.attempt, None)

    def _forget(self, now: i64, half: EndHalf) -> None:
        del self.halves[half.attempt]
        self.unleased.discard(half)
        self._drop_from_unready(half)
        if not half.over:
            half.abort(now)
