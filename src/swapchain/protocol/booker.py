"""Decides which request gets the next chain from this end, by which route, and when it starts.

Requests wait here and not in the calendar, which is filled only a little way ahead. So a failed chain can be
retried at the head of the queue, and time that an abort gives back can be used again. The queue is first come,
first served, with a head start for routes that take long, so that all of a busy site's clients wait alike.
"""

from typing import Final

from librt.vecs import append, pop, vec
from mypy_extensions import mypyc_attr

from swapchain.formats.entries import Request
from swapchain.hardware.chance import mix_wide
from swapchain.planning.heap import Heap
from swapchain.planning.planner import Need, Planner
from swapchain.protocol.detours import Detours
from swapchain.protocol.flow import Flow, Lane
from swapchain.protocol.identity import Identities, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.job import Job
from swapchain.protocol.kit import Kit
from swapchain.protocol.ports import NEVER, Alarm
from swapchain.protocol.pricing import HeardPrices
from swapchain.protocol.rivals import Rivals
from swapchain.protocol.window import Window

_MOST_FLOWS: Final = 20_000
_HORIZON: Final = 2  # beats for which an end fills its own calendar
_URGENT_AFTER: Final = 6  # beats since a request's first booking
_OLDEST: Final = 60  # beats; a request's age counts up to this
_STUBBORN: Final = 6  # failures of one booking under `greedy`
_TRUSTING: Final = 2  # declines in a row after which a booking still takes the very start that was named


@mypyc_attr(acyclic=True)
class Booking:
    """One wanted chain: first in the queue, then on its way."""

    def __init__(self, job: Job, flow: Flow, queued: int) -> None:
        self.job: Final = job
        self.flow: Final = flow
        self.queued = queued
        # The time that a request has waited for admission counts for its first chains.
        self.turn = (queued if job.delivered else stamp_of(job.id)) - flow.service
        self.first_booked = NEVER
        self.urgent = False
        self.delay = 0  # what the last decline asked for
        self.lane: Lane | None = None
        self.soonest = 0  # the start that it would have had in an empty network
        self.start = 0
        self.chain = 0
        self.next: Booking | None = None  # among its job's
        self.declines = 0  # in a row
        self._failures = 0

    def scatter(self, chain: int, length: int) -> int:
        """How much later than usual to try again, so that two chains that block each other fall out of step."""
        self._failures += 1
        return mix_wide(0, chain) % (2 * length + 1) if self._failures % _STUBBORN == 0 else 0


class Booker(Alarm):
    def __init__(self, kit: Kit, planner: Planner, detours: Detours, identities: Identities) -> None:
        super().__init__()
        self.window = Window(kit.network.memories[kit.me]) if kit.network.greedy else None
        self.detours: Final = detours
        self.prices: Final = HeardPrices(kit)
        self.rivals: Final = Rivals(kit.me, kit.network.beat)
        self._kit: Final = kit
        self._planner = planner
        self._identities: Final = identities
        self._flows: dict[tuple[int, bool, int, bool, float], Flow] = {}
        self._turns: Final = Heap()  # the queue, as the numbers that `_queued` has its bookings under
        self._queued: Final = IdentityMap[Booking]()
        self._head: Booking | None = None
        self._stranded = vec[Booking]()  # no route is left for these
        self._again = vec[Booking]()  # declined, and now placed where a relay holds a start for them
        self._waited = 0  # by recent first bookings
        self._count = 0
        self._resume = 0
        self._stranded_until = 0
        self._restoring: set[int] = set()

    def on_peer_stage(self, now: int, peer: int, restoring: bool) -> None:
        """A peer that is restoring its ledger cannot lease, so nothing is booked with it."""
        if restoring:
            self._restoring.add(peer)
        elif peer in self._restoring:
            self._restoring.remove(peer)
            self._stranded_until = now

    def backlog(self, now: int) -> int:
        """About how long a new request would wait in the queue."""
        return 0 if self._head is None else max(self._waited, now - self._head.queued)

    def flow(self, peer: int, request: Request) -> Flow:
        key = (peer, request.measure, max(request.hold, 1), request.confirmed, request.min_fidelity)
        flow = self._flows.get(key)
        if flow is None:
            if len(self._flows) >= _MOST_FLOWS:
                self._flows.clear()
            flow = self._flows[key] = Flow(self._kit, self._planner, self.prices, peer, Need(*key[1:]))
        return flow

    def top_up(self, now: int, job: Job) -> None:
        """Queue as many chains as the request may have: never more than the pairs still owed."""
        while job.wants_pairs() and job.chains < job.pairs - job.delivered:
            flow = self._flow_of(job)
            if flow.reason or (job.chains and job.chains >= flow.most_chains()):
                return
            job.chains += 1
            self.enqueue(Booking(job, flow, now))

    def adopt(self, now: int, job: Job) -> Booking:
        """A booking for a chain that an earlier life of this end booked, and that still awaits its verdict."""
        booking = Booking(job, self._flow_of(job), now)
        booking.first_booked = now
        job.chains += 1
        return booking

    def enqueue(self, booking: Booking) -> None:
        self._count += 1
        self._turns.push(float(booking.turn), self._count)
        self._queued[self._count] = booking
        self._head = self._queued[self._turns.first()]

    def on_delivered(self, now: int, booking: Booking) -> None:
        booking.flow.service += (now - booking.first_booked - booking.flow.service) // 4
        booking.job.chains -= 1
        self.top_up(now, booking.job)

    def on_declined(self, now: int, booking: Booking, hint: int) -> None:
        """Book again. A node named a start that would do. Without one, the booking may have come too late."""
        lane, network = booking.lane, self._kit.network
        assert lane is not None
        had = min(lane.crowding(now), booking.start - booking.soonest)  # so one outage counts once
        booking.delay = hint - booking.soonest if hint else had + network.grace
        lane.on_declined(now, booking.delay)
        if hint:
            booking.declines += 1
            self.rivals.on_declined(now, booking.job.peer, hint - booking.start)
            if booking.declines <= _TRUSTING and self._place_at(now, booking, lane, hint):
                self._again = append(self._again, booking)
                return
            lane.on_booked(now, -1)
            # Several nodes are crowded, so look beyond them all. The oldest look furthest, but without a limit each
            # failure would make a wait a tenth longer. Chance parts two ends that decline each other in step.
            booking.delay = max(booking.delay, booking.start - booking.soonest)
            beyond = max(booking.declines - _TRUSTING, 0) * int(lane.row.claims.length + self._kit.slot)
            booking.delay += mix_wide(0, booking.chain) % (beyond + 1)
            booking.delay += min(now - booking.first_booked, _OLDEST * network.beat) // 10
        self.enqueue(booking)

    def retry_stranded(self, now: int) -> None:
        self._stranded_until = now
        self._kit.world.wake_by(self, now)

    def ring(self, now: int) -> None:
        """The endpoint asks for the `next` booking after every event, and this was one."""

    def next(self, now: int) -> Booking | None:
        """The next booking to send, with its lane and start filled in."""
        if len(self._again):
            self._again, again = pop(self._again)
            return again
        if len(self._stranded) and now >= self._stranded_until:
            for stranded in self._stranded:
                self.enqueue(stranded)
            self._stranded = vec[Booking]()
        while (booking := self._head) is not None and now >= self._resume:
            wanted = booking.job.wants_pairs() and not (
                self._restoring and booking.job.peer in self._restoring
            )
            lane = booking.flow.choose(now, self.detours.avoid) if wanted else None
            if lane is not None and not self._place(now, booking, lane):
                break
            del self._queued[self._turns.pop()]
            self._head = self._queued[self._turns.first()] if self._turns.size else None
            if booking.first_booked == NEVER:
                booking.first_booked = now
                self._waited += (now - booking.queued - self._waited) // 8
            if lane is not None and booking.start + lane.row.takes + lane.row.hold < self._last_call(booking):
                lane.on_booked(now, 1)
                return booking
            if booking.job.wants_pairs():
                self._strand(now, booking)
        if self._head is not None:
            self._kit.world.wake_by(self, self._resume)
        if len(self._stranded):
            self._kit.world.wake_by(self, self._stranded_until)
        return None

    def _flow_of(self, job: Job) -> Flow:
        if job.flow is None:
            job.flow = self.flow(job.peer, job.request)
        return job.flow

    def _last_call(self, booking: Booking) -> int:
        """A pair that opens later than this would be at risk of opening at one end only, as its lease ends."""
        network = self._kit.network
        return booking.job.deadline - 3 * network.error - network.margin

    def _usable_from(self, lane: Lane) -> int:
        """No chain may start sooner: a restarted end's memories may hold halves that its last life leased."""
        return max(self._kit.usable_from, lane.usable_from)

    def _place(self, now: int, booking: Booking, lane: Lane) -> bool:
        """Find the booking a start. If our own calendar is full that far, say when to look again."""
        kit = self._kit
        slot, beat = kit.slot, kit.network.beat
        if now < self._identities.available_at():
            self._resume = self._identities.available_at()
            return False
        if self.window is not None and self.window.full():
            self._resume = now + 2 * slot
            return False
        soonest = now + lane.lead
        if kit.usable_from > soonest + _HORIZON * beat:  # the wait after a restart may yet be cut short
            self._resume = now + beat // 4
            return False
        booking.urgent = now - booking.first_booked > _URGENT_AFTER * beat
        crowded = lane is booking.lane or booking.declines > _TRUSTING
        delay = max(lane.wait(now), booking.delay if crowded else 0)
        wanted = max(soonest + delay, self._usable_from(lane))
        start: int = kit.calendar.earliest(now, lane.row.claims, wanted + 1, booking.urgent)
        too_far_ahead = start - max(wanted + beat // 4 + slot, now + _HORIZON * beat)
        if too_far_ahead > 0:
            self._resume = now + min(too_far_ahead, beat // 4)
            return False
        booking.lane, booking.soonest, booking.start, booking.delay = lane, soonest, start, 0
        return True

    def _place_at(self, now: int, booking: Booking, lane: Lane, start: int) -> bool:
        """Give the booking this very start, if it suits this end and no other lane promises a pair sooner."""
        row, soonest = lane.row, now + lane.lead
        possible = (
            max(soonest, self._usable_from(lane)) < start < self._last_call(booking) - row.takes - row.hold
        )
        if not possible or not booking.job.wants_pairs() or now < self._identities.available_at():
            return False
        best = booking.flow.choose(now, self.detours.avoid)
        if best is None or lane not in booking.flow.lanes(self.detours.avoid):
            return False
        if best is not lane and best.wait(now) + best.price <= start - soonest + lane.price:
            return False
        if self._kit.calendar.earliest(now, row.claims, start, True) != start:
            return False
        booking.soonest, booking.start, booking.delay = soonest, start, 0
        return True

    def _strand(self, now: int, booking: Booking) -> None:
        if not len(self._stranded):
            self._stranded_until = now + self._kit.network.beat
        self._stranded = append(self._stranded, booking)
