"""Decides which request gets the next chain from this end, by which route, and when it starts.

Requests wait here, in a fair queue, and not in the calendars, which are filled only a little way ahead. So an urgent
chain finds room soon, a failed one is retried first, and time that an abort gives back is used again.
"""

from collections.abc import Callable
from math import inf, sqrt
from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.hardware.rng import hash_wide
from swapchain.planning.booking.pace import AHEAD, DECLINES_WITH_HINT, OLDEST
from swapchain.planning.booking.route import Route
from swapchain.protocol.backoff import backed_off
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities, stamp_of
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.job import Job
from swapchain.protocol.open_jobs import OpenJobs
from swapchain.protocol.priority_mix import MIXED_FOR, priority_of
from swapchain.protocol.routing.failover import Failover
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.booking_end import BookingEnd
from swapchain.protocol.scheduling.circuit_routes import CircuitRouteSet
from swapchain.protocol.scheduling.fair_queue import FairQueue
from swapchain.protocol.scheduling.flow import Booking, Flow
from swapchain.protocol.scheduling.lane import PRESSED, Lane, lane_of
from swapchain.protocol.scheduling.offers import SiteOffers
from swapchain.protocol.scheduling.own_queue import OwnQueue, QueueRule
from swapchain.protocol.scheduling.route_set import RouteSet

_HORIZON: Final = 1.0  # base timeouts for which an end fills its own calendar
# While requests with short deadlines are about, the others keep the calendars shorter. That costs some rate.
_SHORT: Final = 0.25  # the factor on `AHEAD` and `_HORIZON`
_QUEUED: Final = 0.25  # One lane's chains may fill the calendars for this share of a short deadline.
_ABOUT: Final = 40  # That lasts for so many base timeouts after the last such request.
_PATIENT: Final = 4  # It holds back only the requests that have so many times as long.
_STARVING: Final = 0.75  # A pair has waited long once less than this share of its request's time is left.
_MOST_DROPPED: Final = 2048  # bookings of requests that are over, in one event. All nodes wait meanwhile.
_RESTARTING: Final = 2  # base timeouts for which a restarted end books ahead


@final
class ChainScheduler(Timer):
    def __init__(
        self,
        context: NodeContext,
        delays: KnownDelays,
        failover: Failover,
        identities: Identities,
        open_jobs: Callable[[int], OpenJobs | None],
    ) -> None:
        super().__init__()
        self.idle = True  # Nothing waits here, so the endpoint need not look any further.
        self.must_recall = False  # The chains that `recalls` names are to be given up.
        self.for_circuits = vec[Booking]()  # the pairs that circuits are to make
        self._head_since: i64 = NEVER  # since when the booking has waited that this end has no room for
        self._waited: i64 = 0  # how long recent pairs waited for their first booking
        self._resume: i64 = 0  # when to look for room again
        self._short_until: i64 = 0  # Until then, requests with short deadlines are about.
        self._again = vec[Booking]()  # These were declined, and now have a start that a relay holds for them.
        self._stranded = vec[Booking]()  # No route is left for these.
        self._any_restoring = False
        self._base_timeout: Final[i64] = context.network.base_timeout
        # How long before its deadline a pair must open. A plan for a close deadline has left what margin it could.
        self._last_moments: Final[i64] = context.network.last_moments(context.network.margin)
        self._last_hurried_moments: Final[i64] = context.network.last_moments(0)
        self.failover: Final = failover
        self.prices: Final = HeardPrices(context, delays.nominal.own_route)
        self.booking_end: Final = BookingEnd(context.me, self._base_timeout)
        self._context: Final = context
        self.offers: Final = SiteOffers(context, delays, self.prices, failover, open_jobs)
        self._delays: Final = delays
        self._identities: Final = identities
        own, base_timeout = delays.nominal.own_queue, context.network.base_timeout
        self.queue: Final = (
            FairQueue(base_timeout) if own is None else OwnQueue(QueueRule(context, own), base_timeout)
        )
        self._between_passes: list[Booking] = []  # These have no route until the links change.
        self._short_deadline: i64 = 0  # the time that the latest of those allowed
        self._stranded_until: i64 = 0
        self._restoring: set[int] = set()  # peers

    def on_peer_stage(self, now: i64, peer: i64, restoring: bool) -> None:
        """A peer that is restoring its ledger cannot lease, so nothing is booked with it."""
        if restoring:
            self._restoring.add(peer)
        elif peer in self._restoring:
            self._restoring.remove(peer)
            self._stranded_until = now
        self._any_restoring = bool(self._restoring)

    def site_backlog(self, now: i64) -> i64:
        """About how long a new request would wait for room at this site."""
        return i64(0) if self._head_since == NEVER else max(self._waited, now - self._head_since)

    def choose_again(self, flow: Flow) -> None:
        """Between circuits and timetables, for a request's further pairs, unless all must be purified."""
        scheduled = flow.route_set is not None and flow.route_set.scheduled
        if scheduled and self.offers.chain_set(flow.job).offer.plans:
            flow.route_set = None
            self._route_set_of(flow)

    def top_up(self, now: i64, flow: Flow) -> None:
        """Queue as many chains as the request may have: never more than the pairs still owed."""
        job = flow.job
        while job.wants_pairs() and flow.chains < job.pairs - job.delivered:
            route_set = self._route_set_of(flow).serving(now)
            if route_set.reason or (flow.chains and flow.chains >= self.queue.most_chains(route_set, flow)):
                return
            route = route_set.usual_route
            if not flow.window:
                lane = lane_of(flow)
                backlog = max(self.site_backlog(now), lane.backlog(now))
                waits = PRESSED * route.pair_time + float(2 * (backlog + route.wait(now)))
                self.queue.open(flow, route_set.most_chains(), float(job.deadline - now) < waits)
                lane.pair_time = route.pair_time
                if flow.urgent:
                    self.note_deadline(now, job, lane)
            flow.chains += 1
            self.enqueue(Booking(flow, route_set, now))

    def is_pressed(self, job: Job) -> bool:
        return self.queue.lane(job.peer).presses(job)

    def note_deadline(self, now: i64, job: Job, lane: Lane) -> None:
        """Of a request that is urgent here, or that the peer books: this end's chains would be in its way too."""
        if not lane.chains or not lane.presses(job):
            return
        allowed = job.deadline - stamp_of(job.id)
        if now >= self._short_until or 2 * allowed < self._short_deadline:
            self.must_recall, self.idle = True, False
        self._short_until = now + _ABOUT * self._base_timeout
        self._short_deadline = allowed

    def on_mixed(self, now: i64, peer: i64, usual: i64) -> None:
        """A node that has declined a booking has chains of several priorities."""
        lane = self.queue.lane(peer)
        lane.unit, lane.unit_until = priority_of(usual), now + MIXED_FOR * self._base_timeout

    def on_ended(self, now: i64, flow: Flow) -> None:
        if flow.window and flow.route_set is not None:
            route = flow.route_set.usual_route
            if self.queue.close(now, flow, route.lead + route.takes):
                self.offers.forget_crowding(flow.job.peer)  # the lane has been in its own way

    def recalls(self, now: i64, booking: Booking) -> bool:
        """Whether a chain would keep an urgent one waiting that was booked now."""
        assert booking.route_state is not None
        return booking.start > now + booking.route_state.lead and self._reach(now, booking.job) < 1

    def on_recalled(self, now: i64, booking: Booking) -> None:
        """It has been given up before its start, and waits in its lane again with the turn that it had."""
        assert booking.route_state is not None
        booking.route_state.on_booked(now, -1)
        booking.first_booked, booking.declines = NEVER, 0
        self.offers.forget_crowding(booking.job.peer)
        self.schedule(booking)

    def adopt(self, now: i64, flow: Flow) -> Booking:
        """A booking for a chain that an earlier incarnation of this end booked, and that still awaits its verdict."""
        booking = Booking(flow, self._route_set_of(flow), now)
        booking.first_booked = now
        flow.chains += 1
        return booking

    def enqueue(self, booking: Booking) -> None:
        """A wanted pair waits here for a chain of its own, or goes to the queue that its circuits serve."""
        if isinstance(booking.route_set, CircuitRouteSet):
            self.for_circuits, self.idle = append(self.for_circuits, booking), False
        else:
            self.schedule(booking)

    def on_failed(self, now: i64, booking: Booking) -> None:
        """A chain has made no pair. If it only stood in for circuits, they may be back."""
        chosen = booking.flow.route_set
        if chosen is not None and chosen.is_back(now):
            booking = Booking(booking.flow, chosen, booking.queued)
        self.enqueue(booking)

    def schedule(self, booking: Booking) -> None:
        """Queue a chain, or a whole circuit."""
        self.queue.push(booking)
        self.idle = False
        if booking.flow.urgent:
            self._resume = 0

    def on_delivered(self, now: i64, booking: Booking) -> None:
        booking.route_set.on_delivered(now, booking.first_booked)
        booking.on_delivered(now)
        booking.flow.chains -= 1
        self.top_up(now, booking.flow)

    def on_declined(self, now: i64, booking: Booking, hint: i64) -> None:
        """Book again. A node named a start that would do. Without one, the booking may have come too late."""
        route_state, network = booking.route_state, self._context.network
        assert route_state is not None
        had = min(route_state.backoff(now), booking.start - booking.soonest)  # so one outage counts once
        booking.delay = hint - booking.soonest if hint else had + network.late_after
        route_state.on_declined(now, booking.delay)
        if hint:
            booking.declines += 1
            self.booking_end.on_declined(now, booking.job.peer, hint - booking.start)
            if booking.declines <= DECLINES_WITH_HINT and self._place_at(now, booking, route_state, hint):
                self._again, self.idle = append(self._again, booking), False
                return
            route_state.on_booked(now, -1)
            # Several nodes are crowded, so look beyond them all. The oldest look furthest, but without a limit each
            # failure would make a wait a tenth longer. Jitter separates two ends that decline each other in step.
            booking.delay = max(booking.delay, booking.start - booking.soonest)
            beyond = max(booking.declines - DECLINES_WITH_HINT, 0) * int(
                route_state.demand.length + self._context.slot
            )
            booking.delay += hash_wide(0, booking.chain) % (beyond + 1)
            booking.delay += min(now - booking.first_booked, OLDEST * network.base_timeout) // 10
        self.schedule(booking)

    def on_circuit_declined(self, now: i64, booking: Booking, start: i64) -> None:
        """Gaps for circuits are rare, so one takes each start that is named, until all nodes of its route have room."""
        route = booking.route_state
        assert route is not None
        if not start:
            self.on_declined(now, booking, 0)
        elif self._place_at(now, booking, route, start):
            self._again, self.idle = append(self._again, booking), False
        else:
            booking.delay = start - now - route.lead
            self.schedule(booking)

    def put_off(self, now: i64, booking: Booking) -> None:
        """It has been placed, but is not to leave until the site has new plans."""
        assert booking.route_state is not None
        booking.route_state.on_booked(now, -1)
        self._strand(now, booking)

    def hands_to_circuits(self, now: i64, booking: Booking) -> bool:
        """A chain that has been placed is not sent after all, if circuits have since been chosen for its request."""
        chosen = self._route_set_of(booking.flow).serving(now)
        if not isinstance(chosen, CircuitRouteSet):
            return False
        assert booking.route_state is not None
        booking.route_state.on_booked(now, -1)
        self.enqueue(Booking(booking.flow, chosen, booking.queued))
        return True

    def on_links_changed(self, now: i64) -> None:
        """The site has a new planner."""
        planner = self._delays.for_messages
        self.failover.on_delays_changed(planner.router, planner.network.window)
        for booking in self._between_passes:
            self._stranded, self.idle = append(self._stranded, booking), False
        self._between_passes = []
        self.retry_stranded(now)

    def retry_stranded(self, now: i64) -> None:
        self._stranded_until = now
        self._context.runtime.set_timer_by(self, now)

    def on_timer(self, now: i64) -> None:
        """The endpoint asks for the `next` booking after every event, and this was one."""

    def next(self, now: i64) -> Booking | None:
        """The next booking to send, with its route and start filled in."""
        if len(self._again):
            self._again, again = pop(self._again)
            return again
        if not self.queue.size and not len(self._stranded) and now >= self._resume:
            self._head_since, self.idle = NEVER, not len(self.for_circuits) and not self.must_recall
            return None
        if len(self._stranded) and now >= self._stranded_until:
            for stranded in self._stranded:
                self.schedule(stranded)
            self._stranded = vec[Booking]()
        dropped: i64 = 0
        while now >= self._resume and (booking := self._take_next(now)) is not None:
            route = booking.route_state
            if route is not None and booking.start + route.takes < self._latest_opening(booking):
                route.on_booked(now, 1)
                return booking
            if booking.wanted(now):
                self._strand(now, booking)
            elif (dropped := dropped + 1) >= _MOST_DROPPED:
                self._resume = now + self._context.network.base_timeout // 32
        if (due := self._resume if now < self._resume else self.queue.next_release) != NEVER:
            self._context.runtime.set_timer_by(self, due)
        if len(self._stranded):
            self._context.runtime.set_timer_by(self, self._stranded_until)
        return None

    def _take_next(self, now: i64) -> Booking | None:
        """The booking whose turn it is, unless this end has no room. It has a route and a start, if any will do."""
        queue = self.queue
        while True:
            lane = queue.first_lane(now)
            booking = queue.urgent.first if lane is None else lane.first
            if booking is None:
                break
            wanted = booking.wanted(now) and not (self._any_restoring and booking.job.peer in self._restoring)
            route = booking.route_set.choose(now, self.failover.avoid) if wanted else None
            new = booking.first_booked == NEVER
            since = max(booking.queued, i64(0) if lane is None else lane.released)
            if route is None:
                booking.route_state = None
            elif lane is not None and (until := self._held_until(now, lane, booking.job, route)) > now:
                queue.hold(lane, until)
                continue
            elif not self._place(now, booking, route):
                self._head_since = since
                return None
            if lane is None:
                queue.take_urgent()
            elif route is not None:
                queue.take(now, lane, booking, self._charge(now, booking, route))
                lane.on_booked(now, booking)
            else:
                queue.take(now, lane, booking, 0.0)
            if new and route is not None:
                booking.first_booked = now
                self._waited += (now - since - self._waited) // 8
            return booking
        self._head_since = NEVER
        return None

    def _charge(self, now: i64, booking: Booking, route: Route) -> float:
        """The chains that a pair takes, each at the square root of its time here, which evens out long routes' waits.

        It falls steeply for a pair that has waited long, so that none starves.
        """
        flow, job = booking.flow, booking.job
        since = booking.queued if job.delivered or job.pairs > flow.window else stamp_of(job.id)
        allowed = max(job.deadline - stamp_of(job.id), 1)  # a stamp may be ahead of the clock
        left = min(max((1.0 - float(now - since) / float(allowed)) / _STARVING, 0.1), 1.0)
        chains = route.pair_time / float(route.lead + route.takes + 1)
        return sqrt(float(route.demand.length + self._context.slot)) * chains * left * left * left

    def _reach(self, now: i64, job: Job) -> float:
        """Calendars serve in the order of booking, so they are kept short if some requests should pass others."""
        short = now < self._short_until and job.deadline - stamp_of(job.id) > _PATIENT * self._short_deadline
        return _SHORT if short else 1.0

    def _held_until(self, now: i64, lane: Lane, job: Job, route: Route) -> i64:
        """A lane waits while its own chains fill the route, or others' do. The latter may soon be over."""
        chain_time = route.lead + route.takes
        reach = self._reach(now, job)
        ahead = i64(AHEAD * reach * float(chain_time))
        crowding = i64(float(route.backoff(now) - ahead) / sqrt(reach))
        lane.crowding = max(crowding, 0) if now < lane.unit_until else i64(0)
        if lane.peer_crowding:  # the end that books less finds gaps less easily
            crowding = (crowding + lane.peer_crowding) // 2
        paced: i64 = 0
        if crowding > 0:
            most = _QUEUED * float(self._short_deadline) / max(route.least_gap, 1.0) if reach < 1.0 else inf
            paced = min(lane.next_booking(now, crowding, most), now + chain_time)
        return max(i64(route.busy_until) - ahead, paced)

    def _route_set_of(self, flow: Flow) -> RouteSet:
        if flow.route_set is None:
            job = flow.job
            flow.route_set = self.offers.serving(job)
            if flow.route_set.only_sequencer_books and job.peer < self._context.me:
                flow.route_set = self.offers.chain_set(job)
        return flow.route_set

    def _latest_opening(self, booking: Booking) -> i64:
        hurried = booking.route_set.hurried
        return booking.job.deadline - (self._last_hurried_moments if hurried else self._last_moments)

    def _usable_from(self, route_state: Route) -> i64:
        """No chain may start sooner: a restarted end's memories may hold halves that its last incarnation leased."""
        return max(self._context.usable_from, route_state.usable_from)

    def _place(self, now: i64, booking: Booking, route_state: Route) -> bool:
        """Find the booking a start. If our own calendar is full that far, say when to look again."""
        context = self._context
        slot, base_timeout = context.slot, self._base_timeout
        if now < self._identities.available_at():
            self._resume = self._identities.available_at()
            return False
        booking.fit(route_state)
        soonest = now + route_state.lead
        if context.usable_from > soonest + _RESTARTING * base_timeout:
            # The wait after a restart may yet be cut short.
            self._resume = now + backed_off(base_timeout // 4, now - context.boot)
            return False
        booking.urgent = booking.skips_lanes or booking.flow.urgent or booking.first_booked != NEVER
        crowded = route_state is booking.route_state or booking.declines > DECLINES_WITH_HINT
        delay = max(route_state.wait(now), booking.delay if crowded else i64(0))
        wanted = max(soonest + delay, max(self._usable_from(route_state), booking.not_before))
        start = booking.earliest(context, now, route_state, wanted + 1, booking.urgent)
        reach = _SHORT if context.priorities.usual(now) else self._reach(now, booking.job)
        too_far_ahead = start - wanted - i64(_HORIZON * reach * float(base_timeout)) - slot
        if too_far_ahead > 0 and not booking.skips_lanes:
            self._resume = now + min(too_far_ahead, base_timeout // 4)
            return False
        booking.route_state, booking.soonest, booking.start, booking.delay = route_state, soonest, start, 0
        return True

    def _place_at(self, now: i64, booking: Booking, route_state: Route, start: i64) -> bool:
        """Give the booking this very start, if it suits this end and no other route should give a pair sooner."""
        booking.fit(route_state)
        soonest = now + route_state.lead
        possible = (
            max(soonest, self._usable_from(route_state))
            < start
            < self._latest_opening(booking) - route_state.takes
        )
        if not possible or not booking.wanted(now) or now < self._identities.available_at():
            return False
        best = booking.route_set.choose(now, self.failover.avoid)
        if best is None or not booking.route_set.has(route_state, self.failover.avoid):
            return False
        if (
            best is not route_state
            and float(best.wait(now)) + best.price <= float(start - soonest) + route_state.price
        ):
            return False
        if booking.earliest(self._context, now, route_state, start, True) != start:
            return False
        booking.soonest, booking.start, booking.delay = soonest, start, 0
        return True

    def _strand(self, now: i64, booking: Booking) -> None:
        """No route is left for the booking, so it waits until that may have changed."""
        if self._context.me < booking.job.peer:
            route_set = self.offers.stand_in_for(booking.route_set)
            if route_set is not booking.route_set:
                self.enqueue(Booking(booking.flow, route_set, booking.queued))
                return
        if not booking.route_set.fits and booking.route_set.scheduled:
            self._between_passes.append(booking)
            return
        until = now + backed_off(self._base_timeout, now - booking.queued)
        self._stranded_until = min(self._stranded_until, until) if len(self._stranded) else until
        self._stranded, self.idle = append(self._stranded, booking), False
