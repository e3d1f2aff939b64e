"""The sequencer's end of a circuit, which leases each half for one pair that a request is still owed.

A lease that leaves early travels with the swap results, and saves a crossing of the route. But most halves come to
nothing, and each holds its booking until it does. So where the memories last long enough, the end keeps bookings back
for the halves whose far lease has come.
"""

from typing import Final

from swapchain.formats import records
from swapchain.knobs import K
from swapchain.protocol.circuit.end import CircuitEnd, EndOwner
from swapchain.protocol.circuit.end_half import EndHalf
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.role import MemorySharing
from swapchain.protocol.circuit.terms import terms_of
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Abort
from swapchain.protocol.scheduling.circuit_turn import CircuitTurn
from swapchain.protocol.scheduling.pair_queue import CircuitBooking

# Measured pairs that no request can take yet need no memory, so they would pile up, and be discarded in one burst.
_MOST_SPARE: Final = 128
_PATIENCE: Final = int(K("LEN", 20))  # base timeouts without room, after which a circuit is booked afresh


class SequencerEnd(CircuitEnd):
    def __init__(
        self, context: NodeContext, booking: CircuitBooking, plan: CircuitNodePlan, identities: Identities,
        sharing: MemorySharing, bases: list[int], owner: EndOwner,
    ) -> None:  # fmt: skip
        super().__init__(
            context, plan, booking.chain, booking.start, booking.rank, booking.urgent, sharing, bases, owner
        )
        self.booking: Final = booking
        self._queue: Final = booking.queue
        self._identities: Final = identities
        self._awaiting: list[EndHalf] = []  # leased, and without the commit when last looked at
        self._closes_at = NEVER  # if no pair is wanted until then
        self._abort: Abort | None = None
        self._turn = self._new_turn(self.start)

    def on_abort(self, now: int, sender: int, abort: Abort) -> None:
        self._abort = abort
        super().on_abort(now, sender, abort)

    def close(self, now: int) -> None:
        super().close(now)
        self._queue.on_turn(now, self.booking, self._turn)
        self._queue.on_closed(now, self.booking, self._abort)

    def review(self, now: int) -> None:
        """The queue has changed."""
        unwanted = now < self.start and not self._queue.wanted() and not self.booking.linger
        if unwanted or self.booking.outgrown(now):
            self.fail(now, records.UNWANTED)
        elif now >= self.start:
            self.decide(now)

    def on_runs(self, now: int) -> None:
        self._turn.note(max(now, self.start), self.runs)
        if not self.runs:
            self.booking.circuit_set.on_held_up(now)

    def act(self, now: int) -> int:
        due = self._lease_halves(now)
        self._turn.made += sum([half.terms is not None for half in self._awaiting])
        self._awaiting = [half for half in self._awaiting if half.terms is None and not half.over]
        wanted, side = self._queue.wanted() + len(self._awaiting), self.sides[0]
        self._closes_at = NEVER if wanted and self._closes_at else min(self._closes_at, now + self.booking.linger)
        gives_up = NEVER if self.runs else self._turn.stopped + _PATIENCE * self.context.network.base_timeout
        if now >= min(self._closes_at, gives_up) or not (wanted or self.runs):
            self.fail(now, records.UNWANTED)
            return NEVER
        side.paused = not self.plan.has_time and wanted == len(self._awaiting)
        side.refill(now)
        due = min(due, self._take_turns(now))
        return max(min(min(due, gives_up), self._closes_at), now)

    def _take_turns(self, now: int) -> int:
        """Returns when the turn is over."""
        queue = self._queue
        if now >= self._turn.ends(now):
            queue.on_turn(now, self.booking, self._turn)
            if self.booking.circuit_set.serving(now) is not self.booking.circuit_set or queue.paused(now):
                self._closes_at = 0
            self._turn = self._new_turn(now)
            self.set_rank(now, queue.rank(now))
        elif queue.has_urgent() != (self.rank < 0):
            self.set_rank(now, queue.rank(now))
        if self.runs and not self._turn.begun() and queue.wanted():
            self._turn.begin(queue.wanted(), self.booking.priority)
        return max(self._turn.ends(now), now + 1)

    def _new_turn(self, now: int) -> CircuitTurn:
        assert self.booking.plan is not None
        return CircuitTurn(now, self.booking.plan, self.runs)

    def _lease_halves(self, now: int) -> int:
        """Returns when to look again."""
        due = NEVER
        if not self.plan.measured:
            for half in [half for half in self.unleased.values() if now > self.last_lease(half)]:
                self.discard(now, half, records.TOO_LATE)
        for half in self._by_promise():
            joined = half.known.lease is not None
            if now < self._identities.available_at():
                return self._identities.available_at()
            if not (self._queue.ready() > (0 if joined else self._kept_back()) and self._lease(now, half)):
                if not self.plan.has_time and not joined:
                    self.discard(now, half, records.UNWANTED)
                elif half.attempt in self.unleased:
                    due = min(due, self.last_lease(half) + 1)
        if self.plan.measured and len(self.unleased) > _MOST_SPARE:
            for half in self._by_promise()[:-_MOST_SPARE]:
                self.discard(now, half, records.UNWANTED)
        return due

    def _by_promise(self) -> list[EndHalf]:
        """The unleased halves: first those with the far lease, oldest first, and then the longest segments."""
        joined = [half for half in self.unleased.values() if half.known.lease is not None]
        if self.plan.measured:  # its lease never needs to leave early
            return joined
        others = [half for half in self.unleased.values() if half.known.lease is None]
        return joined + sorted(others, key=lambda half: -half.known.far)

    def _kept_back(self) -> int:
        return len(self._awaiting) + 1 if self.plan.has_time and self.sides[0].quota > 1 else 0

    def _lease(self, now: int, half: EndHalf) -> bool:
        """Returns whether the half is dealt with."""
        if half.known.lease is not None and not self._in_time(now, half, self.horizon):
            self.discard(now, half, records.TOO_LATE)
            return True
        queue, error = self._queue, self.context.network.clock_error
        while (booking := queue.first()) is not None:
            if self._in_time(now, half, booking.job.deadline - 2 * error):
                break
            queue.take()  # its request's deadline is too near, and will stay so
        if booking is None:
            return False
        job = booking.job
        expiry = min(self.horizon, job.deadline - 2 * error)
        pair = self._identities.take(now)
        queue.take()
        job.add_booking(pair, booking)
        job.leases += 1
        half.job = job
        del self.unleased[half.attempt]
        half.send_lease(now, half.offer(now, expiry, pair, job.id))
        if half.terms is None:
            self._awaiting.append(half)
        else:
            self._turn.made += 1
        return True

    def _in_time(self, now: int, half: EndHalf, expiry: int) -> bool:
        """Whether a lease that left now, and ended by then, could make a pair."""
        if half.known.lease is None:
            return now + self.plan.notice <= expiry
        return (
            terms_of(self.context.network, self.plan, half.offer(now, expiry, 0, 0), half.known) is not None
        )
