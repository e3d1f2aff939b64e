"""Decides which request gets the next chain from this end, by which route, and when it starts.

Requests wait here, in a fair queue, and not in the calendars, which are filled only a little way ahead. So an urgent
chain finds room soon, a failed one is retried first, and time that an abort gives back is used again.
"""

from collections.abc import Callable
from math import inf, sqrt
from typing import Final

from librt.vecs import append, pop, vec
from msgspec.structs import replace

from swapchain.formats.entries import CONFIRMED, Request
from swapchain.hardware.rng import hash_wide
from swapchain.planning.deadlines import alternatives, graded_for, is_ample, too_soon
from swapchain.planning.need import Need
from swapchain.planning.plan_set import NO_CIRCUITS
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities, is_made_by, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.job import Job
from swapchain.protocol.priority_mix import MIXED_FOR, priority_of
from swapchain.protocol.routing.failover import Failover
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.booking_end import BookingEnd
from swapchain.protocol.scheduling.circuit_routes import CircuitRouteSet
from swapchain.protocol.scheduling.fair_queue import FairQueue
from swapchain.protocol.scheduling.flow import Booking, Flow
from swapchain.protocol.scheduling.lane import Lane
from swapchain.protocol.scheduling.own_queue import OwnQueue, QueueRule
from swapchain.protocol.scheduling.recent_terms import RecentTerms, packed_terms
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.stand_ins import StandIns

AHEAD: Final = 0.25  # of a chain's own time: how far ahead a lane may book its route freely
_HORIZON: Final = 1.0  # base timeouts for which an end fills its own calendar
_SHORT: Final = 0.25  # times those two, while requests with short deadlines are about. That costs some rate
_QUEUED: Final = (
    0.25  # of such a deadline: the longest that one lane's chains may then fill the calendars for
)
_ABOUT: Final = 40  # base timeouts after the last one
_PATIENT: Final = 4  # that is only for requests with so many times as long
_PRESSED: Final = 8  # a request is pressed for time if it has less than so many pairs take in a quiet network
_STARVING: Final = 0.75  # a pair has waited long once less than this share of its request's time is left
_RESTARTING: Final = 2  # base timeouts for which a restarted end books ahead
OLDEST: Final = 60  # base timeouts; a request's age counts up to this
DECLINES_WITH_HINT: Final = 2  # in a row, after which a booking still takes the start that was named


class ChainScheduler(Timer):
    def __init__(
        self,
        context: NodeContext,
        delays: KnownDelays,
        failover: Failover,
        identities: Identities,
        open_requests: Callable[[int], int],
    ) -> None:
        super().__init__()
        self.for_circuits: list[
            Booking
        ] = []  # pairs that circuits are to make, until the endpoint queues them
        self.must_recall = False  # the endpoint is to give up the chains that `recalls` names
        self.failover: Final = failover
        self.prices: Final = HeardPrices(context, delays.nominal.own_route)
        self.booking_end: Final = BookingEnd(context.me, context.network.base_timeout)
        self._context: Final = context
        self._planner: Final = delays.nominal  # no fault changes what a request is offered
        self._delays: Final = delays
        self._open_requests: Final = open_requests  # with a peer
        self._identities: Final = identities
        self._route_sets: dict[tuple[int, Need], RouteSet] = {}
        self._recent = IdentityMap[RecentTerms]()  # by peer
        self._stand_ins: Final = StandIns(context, delays, self.prices)
        own = delays.nominal.own_queue
        self.queue: Final = (
            FairQueue() if own is None else OwnQueue(QueueRule(context, own), context.network.base_timeout)
        )
        self._stranded = vec[Booking]()  # no route is left for these
        self._between_passes: list[Booking] = []  # nor for these, until the links change
        self._again = vec[Booking]()  # declined, and now placed where a relay holds a start for them
        self._waited = 0  # by recent first bookings
        self._head_since = NEVER  # since when the booking has waited that this end has no room for
        self._resume = 0
        self._short_until = 0
        self._short_deadline = 0
        self._stranded_until = 0
        self._restoring: set[int] = set()

    def on_peer_stage(self, now: int, peer: int, restoring: bool) -> None:
        """A peer that is restoring its ledger cannot lease, so nothing is booked with it."""
        if restoring:
            self._restoring.add(peer)
        elif peer in self._restoring:
            self._restoring.remove(peer)
            self._stranded_until = now

    def site_backlog(self, now: int) -> int:
        """About how long a new request would wait for room at this site."""
        return 0 if self._head_since == NEVER else max(self._waited, now - self._head_since)

    def backlog(self, now: int, peer: int) -> int:
        """The same, or for room on the way to a peer."""
        return max(self.site_backlog(now), self.queue.lane(peer).backlog(now))

    def route_set(self, peer: int, request: Request) -> RouteSet:
        """The set that is to serve a request, with the delays that the links have now."""
        route_set = self._offered_set(peer, request)
        if self._delays.planner is self._planner or route_set.by_circuit:
            return route_set
        return self._stand_ins.serving(route_set, self.failover.avoid)

    def _offered_set(self, peer: int, request: Request) -> RouteSet:
        """Circuits or timetables, whichever suit the request beside the others that are open between the two sites."""
        chains = self._chain_set(peer, request)
        if chains.scheduled and chains.offer.choice is not None:
            return self._chosen_for_stage(chains, request)
        if chains.offer.circuits_from == NO_CIRCUITS:
            return chains
        pairs = request.pairs + self._open_requests(peer)
        if pairs < chains.offer.circuits_from:
            return chains
        me, allowed = self._context.me, request.deadline - stamp_of(request.id)
        offer = self._planner.offer(me, peer, chains.need, pairs)
        if not is_ample(self._context.network, offer, self._asker(peer, request), allowed):
            offer = self._planner.offer(me, peer, chains.need)
        if offer.circuits and chains.circuits is None:
            alone = all(key[0] == peer for key in self._route_sets)
            chains.circuits = CircuitRouteSet(self._context, self._delays, self.prices, chains, offer, alone)
        return chains.circuits if offer.circuits and chains.circuits is not None else chains

    def _chosen_for_stage(self, chains: RouteSet, request: Request) -> RouteSet:
        """Circuits may win at the edges of a pass, and timetables in its middle."""
        planner, peer, allowed = self._delays.for_offers, chains.peer, request.deadline - stamp_of(request.id)
        offer = planner.offer(self._context.me, peer, chains.need, request.pairs + self._open_requests(peer))
        if not (
            offer.plans
            and offer.circuits
            and is_ample(planner.network, offer, self._asker(peer, request), allowed)
        ):
            return chains
        if chains.circuits is None:
            alone = all(key[0] == peer for key in self._route_sets)
            chains.circuits = CircuitRouteSet(self._context, self._delays, self.prices, chains, offer, alone)
            chains.circuits.offer, chains.circuits.fits = (
                chains.offer,
                False,
            )  # so it plans anew before its first use
        chains.circuits.first(self.failover.avoid)
        return chains.circuits

    def choose_again(self, flow: Flow) -> None:
        """Between circuits and timetables, for a request's further pairs, unless all must be purified."""
        scheduled = flow.route_set is not None and flow.route_set.scheduled
        if scheduled and self._chain_set(flow.job.peer, flow.job.request).offer.plans:
            flow.route_set = None
            self._route_set_of(flow)

    def _asker(self, peer: int, request: Request) -> int:
        return peer if is_made_by(request.id, peer, len(self._context.network.names)) else self._context.me

    def _chain_set(self, peer: int, request: Request) -> RouteSet:
        """Either end may plan a request, so both work out its grade from the site where it was submitted."""
        me, planner, recent = self._context.me, self._planner, self._recent.get(peer)
        allowed: int = request.deadline - stamp_of(request.id)
        src, dst = (peer, me) if self._asker(peer, request) == peer else (me, peer)
        terms = packed_terms(request.hold, request.measure, request.confirmed, src == me)
        route_set = None if recent is None else recent.find(terms, request.min_fidelity, allowed)
        if route_set is not None:
            return route_set
        need = graded_for(planner, src, dst, _need_of(request), allowed)
        route_set = self._set_for(peer, need)
        usual = need == planner.graded(src, dst, _need_of(request))
        if usual and is_ample(planner.network, planner.offer(src, dst, need), src, allowed):
            if peer not in self._recent:
                self._recent[peer] = RecentTerms()
            self._recent[peer].add(terms, request.min_fidelity, allowed, route_set)
        return route_set

    def _set_for(self, peer: int, need: Need) -> RouteSet:
        route_set = self._route_sets.get((peer, need))
        if route_set is None:
            if len(self._route_sets) >= self._planner.most_offers:
                for old in self._route_sets.values():
                    old.circuits = None  # they refer to each other
                self._route_sets.clear()
                self._stand_ins.clear()
                self._recent = IdentityMap[RecentTerms]()
            offer = self._planner.offer(self._context.me, peer, need, 0)
            route_set = self._route_sets[peer, need] = RouteSet(
                self._context, self._delays, self.prices, peer, need, offer
            )
        return route_set

    def best_hold(self, peer: int, request: Request, holds: tuple[int, ...]) -> int:
        """The first of these falling holds that fits. But a shorter one is better than `leased` or purified pairs."""
        ranked: list[tuple[bool, bool, int]] = []
        for hold in holds:
            offer = self.route_set(peer, replace(request, hold=hold)).offer
            if offer.serves():
                ranked.append((offer.grade() == CONFIRMED, not offer.purifies(), hold))
                if ranked[-1][0] and ranked[-1][1]:
                    break
        return max(ranked)[2] if ranked else holds[-1]

    def too_soon(self, now: int, peer: int, route_set: RouteSet, request: Request) -> str:
        """Why not even an idle network could give a pair in the time that the request allows, or nothing."""
        allowed = request.deadline - min(now, stamp_of(request.id))
        if is_ample(self._context.network, route_set.offer, self._context.me, allowed):
            return ""
        return too_soon(self._planner, self._context.me, peer, _need_of(request), route_set.offer, allowed)

    def alternatives(self, peer: int, request: Request, reason: int) -> str:
        allowed = request.deadline - stamp_of(request.id)
        return alternatives(self._planner, self._context.me, peer, _need_of(request), allowed, reason)

    def top_up(self, now: int, flow: Flow) -> None:
        """Queue as many chains as the request may have: never more than the pairs still owed."""
        job = flow.job
        while job.wants_pairs() and flow.chains < job.pairs - job.delivered:
            route_set = self._route_set_of(flow).serving(now)
            if route_set.reason or (flow.chains and flow.chains >= self.queue.most_chains(route_set)):
                return
            route = route_set.usual_route()
            if not flow.window:
                waits = _PRESSED * route.pair_time + 2 * (self.backlog(now, job.peer) + route.wait(now))
                self.queue.open(flow, route_set.most_chains(), job.deadline - now < waits)
                self.queue.lane(job.peer).pair_time = route.pair_time
                if flow.urgent:
                    self.note_deadline(now, job)
            flow.chains += 1
            self.enqueue(Booking(flow, route_set, now))

    def is_pressed(self, job: Job) -> bool:
        """For time, to judge by the latest request that this end has booked with the same peer."""
        return job.deadline - stamp_of(job.id) < _PRESSED * self.queue.lane(job.peer).pair_time

    def note_deadline(self, now: int, job: Job) -> None:
        """Of a request that is urgent here, or that the peer books: this end's chains would be in its way too."""
        lane, allowed = self.queue.lane(job.peer), job.deadline - stamp_of(job.id)
        if not lane.chains or not self.is_pressed(job):
            return
        if now >= self._short_until or 2 * allowed < self._short_deadline:
            self.must_recall = True
        self._short_until = now + _ABOUT * self._context.network.base_timeout
        self._short_deadline = allowed

    def on_mixed(self, now: int, peer: int, usual: int) -> None:
        """A node that has declined a booking has chains of several priorities."""
        lane = self.queue.lane(peer)
        lane.unit, lane.unit_until = priority_of(usual), now + MIXED_FOR * self._context.network.base_timeout

    def on_ended(self, now: int, flow: Flow) -> None:
        if flow.window and flow.route_set is not None:
            route = flow.route_set.usual_route()
            if self.queue.close(now, flow, route.lead + route.takes):
                self._forget_crowding(flow.job.peer)  # the lane has been in its own way

    def recalls(self, now: int, booking: Booking) -> bool:
        """Whether a chain would keep an urgent one waiting that was booked now."""
        assert booking.route_state is not None
        return booking.start > now + booking.route_state.lead and self._reach(now, booking.job) < 1

    def on_recalled(self, now: int, booking: Booking) -> None:
        """It has been given up before its start, and waits in its lane again with the turn that it had."""
        assert booking.route_state is not None
        booking.route_state.on_booked(now, -1)
        booking.first_booked, booking.declines = NEVER, 0
        self._forget_crowding(booking.job.peer)
        self.schedule(booking)

    def _forget_crowding(self, peer: int) -> None:
        for route_set in self._route_sets.values():
            if route_set.peer == peer:
                route_set.forget_crowding()

    def adopt(self, now: int, flow: Flow) -> Booking:
        """A booking for a chain that an earlier incarnation of this end booked, and that still awaits its verdict."""
        booking = Booking(flow, self._route_set_of(flow), now)
        booking.first_booked = now
        flow.chains += 1
        return booking

    def enqueue(self, booking: Booking) -> None:
        if booking.route_set.by_circuit:
            self.for_circuits.append(booking)
        else:
            self.schedule(booking)

    def on_failed(self, now: int, booking: Booking) -> None:
        """A chain has made no pair. If it only stood in for circuits, they may be back."""
        chosen = booking.flow.route_set
        if (
            chosen is not None
            and chosen.by_circuit
            and not chosen.scheduled
            and chosen.serving(now) is chosen
        ):
            booking = Booking(booking.flow, chosen, booking.queued)
        self.enqueue(booking)

    def schedule(self, booking: Booking) -> None:
        """Queue a chain, or a whole circuit."""
        self.queue.push(booking)
        if booking.flow.urgent:
            self._resume = 0

    def on_delivered(self, now: int, booking: Booking) -> None:
        booking.route_set.on_delivered(now, booking.first_booked)
        booking.on_delivered(now)
        booking.flow.chains -= 1
        self.top_up(now, booking.flow)

    def on_declined(self, now: int, booking: Booking, hint: int) -> None:
        """Book again. A node named a start that would do. Without one, the booking may have come too late."""
        route_state, network = booking.route_state, self._context.network
        assert route_state is not None
        if hint and booking.route_set.by_circuit:
            self._move_circuit(now, booking, route_state, hint)
            return
        had = min(route_state.backoff(now), booking.start - booking.soonest)  # so one outage counts once
        booking.delay = hint - booking.soonest if hint else had + network.late_after
        route_state.on_declined(now, booking.delay)
        if hint:
            booking.declines += 1
            self.booking_end.on_declined(now, booking.job.peer, hint - booking.start)
            if booking.declines <= DECLINES_WITH_HINT and self._place_at(now, booking, route_state, hint):
                self._again = append(self._again, booking)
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

    def route_sets(self) -> list[RouteSet]:
        return list(self._route_sets.values())

    def put_off(self, now: int, booking: Booking) -> None:
        """It has been placed, but is not to leave until the site has new plans."""
        assert booking.route_state is not None
        booking.route_state.on_booked(now, -1)
        self._strand(now, booking)

    def hands_to_circuits(self, now: int, booking: Booking) -> bool:
        """A chain that has been placed is not sent after all, if circuits have since been chosen for its request."""
        chosen = self._route_set_of(booking.flow).serving(now)
        if chosen.by_circuit:
            assert booking.route_state is not None
            booking.route_state.on_booked(now, -1)
            self.for_circuits.append(Booking(booking.flow, chosen, booking.queued))
        return chosen.by_circuit

    def on_links_changed(self, now: int) -> None:
        """The site has a new planner."""
        planner = self._delays.for_messages
        self.failover.on_delays_changed(planner.router, planner.network.window)
        for booking in self._between_passes:
            self._stranded = append(self._stranded, booking)
        self._between_passes = []
        self.retry_stranded(now)

    def retry_stranded(self, now: int) -> None:
        self._stranded_until = now
        self._context.runtime.set_timer_by(self, now)

    def on_timer(self, now: int) -> None:
        """The endpoint asks for the `next` booking after every event, and this was one."""

    def next(self, now: int) -> Booking | None:
        """The next booking to send, with its route and start filled in."""
        if len(self._again):
            self._again, again = pop(self._again)
            return again
        if len(self._stranded) and now >= self._stranded_until:
            for stranded in self._stranded:
                self.schedule(stranded)
            self._stranded = vec[Booking]()
        while now >= self._resume and (booking := self._take_next(now)) is not None:
            route = booking.route_state
            if route is not None and booking.start + route.takes < self._latest_opening(booking):
                route.on_booked(now, 1)
                return booking
            if booking.wanted(now):
                self._strand(now, booking)
        if (due := self._resume if now < self._resume else self.queue.next_release()) != NEVER:
            self._context.runtime.set_timer_by(self, due)
        if len(self._stranded):
            self._context.runtime.set_timer_by(self, self._stranded_until)
        return None

    def _take_next(self, now: int) -> Booking | None:
        """The booking whose turn it is, unless this end has no room. It has a route and a start, if any will do."""
        queue = self.queue
        while (lane := queue.first_lane(now)) is not None or len(queue.urgent.heap):
            booking = queue.urgent.heap[0] if lane is None else lane.heap[0]
            wanted = booking.wanted(now) and not (self._restoring and booking.job.peer in self._restoring)
            route = booking.route_set.choose(now, self.failover.avoid) if wanted else None
            new, since = (
                booking.first_booked == NEVER,
                max(booking.queued, 0 if lane is None else lane.released),
            )
            if route is None:
                booking.route_state = None
            elif lane is not None and (until := self._held_until(now, lane, route)) > now:
                queue.hold(lane, until)
                continue
            elif not self._place(now, booking, route):
                self._head_since = since
                return None
            if lane is None:
                queue.urgent.pop()
            elif route is not None:
                queue.take(now, lane, self._charge(now, booking, route))
                lane.on_booked(now, booking)
            else:
                queue.take(now, lane, 0.0)
            if new and route is not None:
                booking.first_booked = now
                self._waited += (now - since - self._waited) // 8
            return booking
        self._head_since = NEVER
        return None

    def _charge(self, now: int, booking: Booking, route: Route) -> float:
        """The chains that a pair takes, each at the square root of its time here, which evens out long routes' waits.

        It falls steeply for a pair that has waited long, so that none starves.
        """
        flow, job = booking.flow, booking.job
        since = booking.queued if job.delivered or job.pairs > flow.window else stamp_of(job.id)
        allowed = max(job.deadline - stamp_of(job.id), 1)  # a stamp may be ahead of the clock
        left = min(max((1 - (now - since) / allowed) / _STARVING, 0.1), 1.0)
        chains = route.pair_time / (route.lead + route.takes + 1)
        return sqrt(route.demand.length + self._context.slot) * chains * left * left * left

    def _reach(self, now: int, job: Job) -> float:
        """Calendars serve in the order of booking, so they are kept short if some requests should pass others."""
        short = now < self._short_until and job.deadline - stamp_of(job.id) > _PATIENT * self._short_deadline
        return _SHORT if short else 1.0

    def _held_until(self, now: int, lane: Lane, route: Route) -> int:
        """A lane waits while its own chains fill the route, or others' do. The latter may soon be over."""
        chain_time = route.lead + route.takes
        reach = self._reach(now, lane.heap[0].job)
        ahead = int(AHEAD * reach * chain_time)
        crowding = int((route.backoff(now) - ahead) / sqrt(reach))
        lane.crowding = max(crowding, 0) if now < lane.unit_until else 0
        if lane.peer_crowding:  # the end that books less finds gaps less easily
            crowding = (crowding + lane.peer_crowding) // 2
        most = _QUEUED * self._short_deadline / max(route.least_gap, 1.0) if reach < 1 else inf
        paced = min(lane.next_booking(now, crowding, most), now + chain_time) if crowding > 0 else 0
        return max(int(route.busy_until) - ahead, paced)

    def _move_circuit(self, now: int, booking: Booking, route: Route, start: int) -> None:
        """Gaps for circuits are rare, so one takes each start that is named, until all nodes of its route have room."""
        if self._place_at(now, booking, route, start):
            self._again = append(self._again, booking)
        else:
            booking.delay = start - now - route.lead
            self.schedule(booking)

    def _route_set_of(self, flow: Flow) -> RouteSet:
        if flow.route_set is None:
            job = flow.job
            flow.route_set = self.route_set(job.peer, job.request)
            if flow.route_set.by_circuit and job.peer < self._context.me:  # only the sequencer books circuits
                flow.route_set = self._chain_set(job.peer, job.request)
        return flow.route_set

    def _latest_opening(self, booking: Booking) -> int:
        """A plan for a close deadline has left what margin it could."""
        network = self._context.network
        return booking.job.deadline - network.last_moments(
            0 if booking.route_set.need.within else network.margin
        )

    def _usable_from(self, route_state: Route) -> int:
        """No chain may start sooner: a restarted end's memories may hold halves that its last incarnation leased."""
        return max(self._context.usable_from, route_state.usable_from)

    def _place(self, now: int, booking: Booking, route_state: Route) -> bool:
        """Find the booking a start. If our own calendar is full that far, say when to look again."""
        context = self._context
        slot, base_timeout = context.slot, context.network.base_timeout
        if now < self._identities.available_at():
            self._resume = self._identities.available_at()
            return False
        booking.fit(route_state)
        soonest = now + route_state.lead
        if context.usable_from > soonest + _RESTARTING * base_timeout:
            # The wait after a restart may yet be cut short.
            self._resume = now + base_timeout // 4
            return False
        circuit = booking.route_set.by_circuit
        booking.urgent = circuit or booking.flow.urgent or booking.first_booked != NEVER
        crowded = route_state is booking.route_state or booking.declines > DECLINES_WITH_HINT
        delay = max(route_state.wait(now), booking.delay if crowded else 0)
        wanted = max(soonest + delay, max(self._usable_from(route_state), booking.not_before))
        start = context.earliest(now, route_state.demand, wanted + 1, booking.urgent, circuit)
        reach = _SHORT if context.priorities.usual(now) else self._reach(now, booking.job)
        too_far_ahead = start - wanted - int(_HORIZON * reach * base_timeout) - slot
        if too_far_ahead > 0 and not circuit:  # the queue must not wait for a gap as large as a circuit
            self._resume = now + min(too_far_ahead, base_timeout // 4)
            return False
        booking.route_state, booking.soonest, booking.start, booking.delay = route_state, soonest, start, 0
        return True

    def _place_at(self, now: int, booking: Booking, route_state: Route, start: int) -> bool:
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
        if best is not route_state and best.wait(now) + best.price <= start - soonest + route_state.price:
            return False
        if (
            self._context.earliest(now, route_state.demand, start, True, booking.route_set.by_circuit)
            != start
        ):
            return False
        booking.soonest, booking.start, booking.delay = soonest, start, 0
        return True

    def _strand(self, now: int, booking: Booking) -> None:
        if not booking.route_set.by_circuit and self._context.me < booking.job.peer:
            route_set = self._stand_ins.serving(booking.route_set, self.failover.avoid)
            if route_set.by_circuit:
                self.for_circuits.append(Booking(booking.flow, route_set, booking.queued))
                return
        if not booking.route_set.fits and booking.route_set.scheduled:
            self._between_passes.append(booking)
            return
        if not len(self._stranded):
            self._stranded_until = now + self._context.network.base_timeout
        self._stranded = append(self._stranded, booking)


def _need_of(request: Request) -> Need:
    return Need(request.measure, max(request.hold, 1), request.confirmed, request.min_fidelity, False, 0, -1)
