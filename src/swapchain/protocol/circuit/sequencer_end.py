"""The sequencer's end of a circuit, which leases each half for one pair that a request is still owed.

A lease that leaves early travels with the swap results, and saves a crossing of the route. But most halves come to
nothing, and each holds its booking until it does. So where the memories last long enough, the end keeps bookings back
for the halves whose far lease has come.
"""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning.tries import MOST_TRIES
from swapchain.protocol.circuit.end import CircuitEnd, EndOwner
from swapchain.protocol.circuit.end_half import EndHalf
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.role import MemorySharing
from swapchain.protocol.circuit.terms import terms_of
from swapchain.protocol.circuit_messages import PairsWanted
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Abort
from swapchain.protocol.scheduling.pair_queue import CircuitBooking

# Measured pairs that no request can take yet need no memory, so they would pile up, and be discarded in one burst.
# So many are kept, or as many as one tick can give.
_SPARE: Final = 128


@final
class SequencerEnd(CircuitEnd):
    def __init__(
        self, context: NodeContext, booking: CircuitBooking, plan: CircuitNodePlan, identities: Identities,
        sharing: MemorySharing, bases: list[int], owner: EndOwner,
    ) -> None:  # fmt: skip
        super().__init__(
            context, plan, booking.chain, booking.start, booking.seniority, sharing, bases, owner
        )
        self.booking: Final = booking
        self._queue: Final = booking.queue
        self._identities: Final = identities
        # Whether it makes and keeps only the halves that it can lease at once. A purified one is slow to replace.
        self._thrifty: Final = not plan.has_time and not plan.doubles
        self._awaiting: list[EndHalf] = []  # leased, and without the commit when last looked at
        self._closes_at: i64 = NEVER  # if no pair is wanted until then
        self._idle_since: i64 = NEVER  # Since then it has had no pair to lease, and has awaited no commit.
        self._abort: Abort | None = None
        self._tells_at = 0  # what is wanted, even if that is as before: the last message may have been lost

    def on_abort(self, now: i64, sender: i64, abort: Abort) -> None:
        self._abort = abort
        super().on_abort(now, sender, abort)

    def close(self, now: i64) -> None:
        super().close(now)
        self._note_idle(now, False)
        made = sum([half.terms is not None for half in self.halves.unordered()])
        self._queue.on_closed(now, self.booking, self._abort, made)

    def review(self, now: i64) -> None:
        """The queue has changed."""
        if now < self.start and not self._queue.wanted() and not self.booking.linger:
            self.fail(now, records.UNWANTED)
        elif now >= self.start:
            self.decide(now)
        elif self.pooled:
            self._tell_wanted(now)

    def act(self, now: i64) -> i64:
        due = self._lease_halves(now) if self.unleased.count else i64(NEVER)
        if any(half.terms is not None or half.over for half in self._awaiting):
            self._awaiting = [half for half in self._awaiting if half.terms is None and not half.over]
        self._note_idle(now, not self._queue.ready() and not self._awaiting)
        wanted, side = self._queue.wanted() + len(self._awaiting), self.left
        self._closes_at = i64(NEVER) if wanted else min(self._closes_at, now + self.booking.linger)
        if now >= self._closes_at:
            self.fail(now, records.UNWANTED)
            return NEVER
        side.paused = self._thrifty and wanted == len(self._awaiting)
        side.refill(now)
        if self.pooled:
            self._tell_wanted(now)
        return min(due, self._closes_at)

    def _note_idle(self, now: i64, idle: bool) -> None:
        self.booking.idle += max(now - self._idle_since, 0)
        self._idle_since = max(now, self.start) if idle else i64(NEVER)

    def _tell_wanted(self, now: i64) -> None:
        first = self._queue.first()
        priority = round(1000 * (self.priority if first is None else first.job.priority))
        pairs = min(self._queue.ready() + len(self._awaiting), MOST_TRIES)
        if pairs != self.wanted or priority != round(1000 * self.priority) or now >= self._tells_at:
            self._tells_at = self.start if now < self.start else now + self.context.network.base_timeout
            self.on_wanted(
                now, PairsWanted(self.circuit, pairs, priority, max(now - self.start, self.demand_serial + 1))
            )

    def _lease_halves(self, now: i64) -> i64:
        """Returns when to look again."""
        due: i64 = NEVER
        if not self.plan.measured:
            for half in self.unleased.in_order():
                if now > self.last_lease(half):
                    self.discard(now, half, records.TOO_LATE)
        # A thousand measured halves may be waiting for a request, and this is called for every message.
        all_wait = self.plan.measured and now >= self._identities.available_at() and self._queue.ready() <= 0
        for half in [] if all_wait else self._by_promise():
            joined = half.known.lease is not None
            if now < self._identities.available_at():
                return self._identities.available_at()
            if not (self._queue.ready() > (0 if joined else self._kept_back(now)) and self._lease(now, half)):
                if self._thrifty and not joined:
                    self.discard(now, half, records.UNWANTED)
                elif half.unleased:
                    due = min(due, self.last_lease(half) + 1)
        if self.plan.measured and self.unleased.count > (spare := max(_SPARE, self.left.plan.width)):
            for half in self._by_promise()[:-spare]:
                self.discard(now, half, records.UNWANTED)
        return due

    def _by_promise(self) -> list[EndHalf]:
        """The unleased halves: first those with the far lease, oldest first, and then the longest segments."""
        halves = self.unleased.in_order()
        best_first = [half for half in halves if half.known.lease is not None]
        if not self.plan.measured:  # a measured half's lease never needs to leave early
            for far in range(self.plan.hops, 0, -1):
                for half in halves:
                    if half.known.far == far and half.known.lease is None:
                        best_first.append(half)
        return best_first

    def _kept_back(self, now: i64) -> i64:
        """None, if the next pair's deadline leaves no time to wait for a far lease and then to cross the route."""
        plan, first = self.plan, self._queue.first()
        if not plan.has_time or self.left.quota <= 1:
            return 0
        pressed = first is not None and first.job.deadline - now < plan.drain + plan.notice + plan.to_follower
        return 0 if pressed else len(self._awaiting) + 1

    def _lease(self, now: i64, half: EndHalf) -> bool:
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
        booking.on_served()
        booking.flow.add_booking(pair, booking)
        job.leases += 1
        half.job = job
        self.unleased.discard(half)
        half.send_lease(now, half.offer(now, expiry, pair, job.id))
        if half.terms is None:
            self._awaiting.append(half)
        return True

    def _in_time(self, now: i64, half: EndHalf, expiry: i64) -> bool:
        """Whether a lease that left now, and ended by then, could make a pair."""
        if half.known.lease is None:
            return now + self.plan.notice <= expiry
        return (
            terms_of(self.context.network, self.plan, half.offer(now, expiry, 0, 0), half.known) is not None
        )
