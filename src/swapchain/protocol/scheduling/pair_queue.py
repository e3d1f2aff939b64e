"""At the sequencer: the pairs of one kind that a peer's requests are owed, and the circuits that are booked for them.

Each such pair has a `Booking`, as it would for a chain. That waits here until a half is leased for it, and comes back
if the half makes no pair. While any waits, a circuit is booked or in the scheduler's queue.
"""

from collections.abc import Callable
from math import fsum
from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import ID_NODES
from swapchain.hardware.rng import hash_wide
from swapchain.planning.booking.route import Route
from swapchain.planning.circuits.plan import CircuitPlan
from swapchain.planning.circuits.soonest import held_back
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.messages import Abort
from swapchain.protocol.scheduling.circuit_pace import LONG_WAIT
from swapchain.protocol.scheduling.circuit_routes import CircuitRouteSet, CircuitRouteState
from swapchain.protocol.scheduling.flow import Booking, spaced
from swapchain.protocol.scheduling.open_circuits import OpenCircuits
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.scheduler import ChainScheduler
from swapchain.protocol.scheduling.turns import TurnClock

_PATIENCE: Final = 0.7  # of the time that a request has left for each pair
_MOVES: Final = 4  # declines, after which a circuit stands aside at one in so many
_OVERDUE: Final = 13  # base timeouts of waiting, which double a circuit's claim under `greedy`
_KEPT_OUT: Final = 3.0  # times the pairs that wait: the most that a booking adds for those kept out
_UNTRIED: Final = 10  # base timeouts or lifetimes, for which a circuit runs that may be one of a crowd
_ASKING_AGAIN: Final = 3  # round trips and writes, from a request's last lease until the next request
_STEADY: Final = 4  # pairs; where so many were wanted at once, more will probably be asked for


@final
class CircuitBooking(Booking):
    """A circuit's place in the scheduler's queue. Its `flow` is the waiting request with the latest deadline."""

    def __init__(self, queue: "PairQueue", first: Booking, now: i64) -> None:
        super().__init__(first.flow, first.route_set, now)
        assert isinstance(first.route_set, CircuitRouteSet)
        self.circuit_set: Final = first.route_set
        self.queue: Final = queue
        self.skips_lanes = True  # The queue must not wait for a gap as large as a circuit.
        self.requests: i64 = 1  # that waited
        self.weight = 1.0  # their priorities
        self.kept_out = 0.0  # and those of the requests that waited for admission
        self.claim = 1.0  # for how many of them it counts under `greedy`
        self._pressed: Final = first.flow.urgent  # it has no time to find out whether the route is crowded
        self.due: i64 = 0  # when it would start if no other booking were in its way
        self.on_time = True
        self.moves: i64 = 0  # to a start that a node has named
        self.turn = first.turn
        self.seniority: i64 = 0
        self.pairs: i64 = 0  # for which it was sized
        self.plan: CircuitPlan | None = None
        self.linger: i64 = 0  # for how long it stays open with no pair wanted
        self.idle: i64 = 0  # for how long it has had no pair to make
        self.review: Callable[[int], None] | None = None  # of its end, while that is open

    def wanted(self, now: i64) -> bool:
        return self.queue.still_wants(now, self)

    def fit(self, route: Route) -> None:
        assert isinstance(route, CircuitRouteState)
        self.pairs = self.queue.peak
        # Circuits that run side by side share memories by weight. Those that take turns get turns as long as that.
        pace, priority = self.circuit_set.pace, self.weight / float(self.requests)
        pairs = self.circuit_set.length_for(self.pairs)
        if self.queue.greedy:  # every circuit runs at once, and one for few clients must not be crowded out
            self.plan = route.size_for(pairs, pace.alone, priority * self.claim, False)
        elif pace.books():  # its turns are rare, so it also has time for those who enter as others end
            wanted = float(self.pairs) * priority + min(
                self.kept_out, _KEPT_OUT * float(self.pairs) * priority
            )
            self.plan = route.size_for(round(wanted), pace.alone, float(self.requests), True)
        else:  # one that purifies gives nothing unless it has its memories
            books = self._pressed or bool(route.circuits.timing.stages)
            self.plan = route.size_for(pairs, pace.alone, pace.weight, books)
            if not books and pace.may_be_crowded():  # only its end can show that, so it must come soon
                timing = route.circuits.timing
                longest = _UNTRIED * max(timing.network.base_timeout, timing.lifetime)
                while pairs > 1 and self.plan.table.length > longest:
                    pairs //= 2
                    self.plan = route.size_for(pairs, pace.alone, pace.weight, books)
        if not self.chain:  # it has not been declined
            self.due = max(max(self.queued, int(route.busy_until)) + route.lead, self.not_before)

    def earliest(self, context: NodeContext, now: i64, route: Route, soonest: i64, urgent: bool) -> i64:
        return context.earliest(now, route.demand, soonest, urgent, True)

    def end(self) -> i64:
        """When its nodes have the memories back."""
        assert self.plan is not None
        return self.start + self.plan.booked_for


@final
class PairQueue(Timer):
    def __init__(self, context: NodeContext, scheduler: ChainScheduler) -> None:
        super().__init__()
        self.greedy: Final = context.network.greedy
        self.peak: i64 = 0  # the most pairs that have lately waited at once
        self._recent_peak: i64 = 0  # since the last circuit was booked
        self._context: Final = context
        self._scheduler: Final = scheduler
        self._unagreed = vec[Booking]()  # the follower may not have their requests yet
        self._ready = scheduler.queue.ready_pairs(context.runtime)  # the others
        self._clock: Final = TurnClock()
        self._queued: CircuitBooking | None = None  # with the scheduler
        self._aside_until: i64 = NEVER  # when it goes back there, if it stands aside
        self._named_start: i64 = 0
        self._open: list[CircuitBooking] = []  # replaced and never changed, since one may close in a review
        self._running: OpenCircuits | None = None  # of those, until they change
        self._prune_at: i64 = 0
        self._changed_at: i64 = 0
        self._streams = (
            False  # the last circuit gave far more pairs than waited at once, and more were wanted
        )
        self._route_set: RouteSet | None = None  # of the latest pair
        self._last_pair: i64 = 0  # when the last circuit that gave one closed

    def add(self, booking: Booking) -> None:
        booking.take_turn(self._clock)
        self._unagreed = append(self._unagreed, booking)
        self._route_set = booking.route_set

    def wanted(self) -> i64:
        return len(self._unagreed) + self.ready()

    def ready(self) -> i64:
        return self._ready.size

    def idle(self) -> bool:
        return not self.wanted() and not self._open and self._queued is None

    def first(self) -> Booking | None:
        """The pair whose turn it is, among those of requests that are on both disks."""
        return self._ready.first()

    def take(self) -> None:
        self._ready.take()

    def review(self, now: i64) -> None:
        """Pairs have been added, or the ledger has moved on."""
        self._changed_at = now
        self._review(now)

    def _review(self, now: i64) -> None:
        if now >= self._prune_at:
            self._prune(now)
        waiting: i64 = 0
        for booking in self._unagreed:
            if booking.job.told_accepted:
                self._ready.push(booking)
            else:
                self._unagreed[waiting] = booking
                waiting += 1
        while len(self._unagreed) > waiting:
            self._unagreed, _ = pop(self._unagreed)
        self._recent_peak = max(self._recent_peak, self.wanted())
        self.peak = max(self.peak, self._recent_peak)
        for circuit in self._open:
            if circuit.review is not None:
                circuit.review(now)
        self._book_next(now)

    def on_timer(self, now: i64) -> None:
        if now >= self._aside_until:
            assert self._queued is not None
            self._aside_until = NEVER
            self._scheduler.on_circuit_declined(now, self._queued, self._named_start)
        elif self._aside_until != NEVER:
            self._context.runtime.set_timer_by(self, self._aside_until)
        self._review(now)

    def still_wants(self, now: i64, circuit: CircuitBooking) -> bool:
        """The scheduler drops a booking that is not wanted."""
        self._prune(now)
        if self._queued is circuit and not self.wanted():
            self._queued = None
        for booking in self._waiting():
            if not circuit.job.wants_pairs() or booking.job.deadline > circuit.job.deadline:
                circuit.flow = booking.flow
        return self._queued is circuit

    def on_booked(self, now: i64, circuit: CircuitBooking) -> None:
        self._queued = self._running = None
        self._open = [*self._open, circuit]
        circuit.linger, circuit.idle = self._linger(circuit), 0
        # A circuit may be declined for its own predecessor, since each node rounds bookings to its slots.
        allowed = 2 * self._context.slot + (circuit.end() - circuit.start) // 8
        pooled = circuit.plan is not None and circuit.plan.table.pooling is not None
        if circuit.on_time and circuit.start > circuit.due + allowed and not pooled:
            circuit.on_time = False
            circuit.circuit_set.pace.on_held_up()
        self._book_next(now)

    def _linger(self, circuit: CircuitBooking) -> int:
        """Unless others may need its memories, it waits for its clients to get their verdicts and ask again."""
        network, route, pace = self._context.network, circuit.route_state, circuit.circuit_set.pace
        if circuit.pairs < _STEADY or route is None:
            return 0
        if pace.books() or pace.may_be_crowded():
            return network.base_timeout // 2
        round_trip = network.crossing(route.nodes) + network.crossing(route.nodes[::-1])
        return max(
            network.base_timeout // 2, _ASKING_AGAIN * (round_trip + network.disk + network.commit_gap)
        )

    def on_closed(self, now: i64, circuit: CircuitBooking, abort: Abort | None, made: i64) -> None:
        self._open = [each for each in self._open if each is not circuit]
        circuit.review = self._running = None
        self._last_pair = now if made else self._last_pair
        self._streams = abort is None and made > 2 * self.peak
        circuit.circuit_set.note_open(self._open_circuits())
        cause, route = 0 if abort is None else abort.cause, circuit.route_state
        plan, pace = circuit.plan, circuit.circuit_set.pace
        assert isinstance(route, CircuitRouteState) and plan is not None
        if made and plan.table.pooling is not None:
            pace.on_pooled_pairs()
        if not made:
            pace.on_barren(now, plan, min(max(now - circuit.start, 0), plan.table.length))
        if abort is not None and cause in (records.DECLINED, records.NO_HERALD) and self._queued is None:
            self._queued, route.full_until = circuit, abort.hint
            self._on_declined(now, circuit, route, abort.hint)
            return
        if cause in (records.POOL, records.STOP_POOLING):
            route.pools = cause == records.POOL
        if abort is not None and cause == records.UNWANTED:
            route.usable_from = max(route.usable_from, abort.hint)
        if circuit.on_time and plan.books:
            pace.on_time()
        if abort is None:
            booked = route.circuits.plan(circuit.pairs, books=True).least
            pace.on_ended(plan, circuit.on_time, made, booked.rate, circuit.idle)
        if abort is None and self.ready() and plan.books and not plan.is_cut:  # or it may have had no memory
            circuit.circuit_set.on_ran(now, route, plan)
            self._hand_over(now, circuit.circuit_set)
        if abort is None or not self.wanted():
            self.peak, self._recent_peak = self._recent_peak, self.wanted()
        self._book_next(now)

    def _on_declined(self, now: i64, circuit: CircuitBooking, route: Route, start: i64) -> None:
        """Two circuits can push each other ever later, if each holds a start at one node that the other needs.

        So one that keeps moving now and then stands aside, until what is held for it has lapsed.
        """
        context, network = self._context, self._context.network
        circuit.moves += int(start > 0)
        if start and circuit.moves > _MOVES and hash_wide(0, circuit.chain) % _MOVES == 0:
            round_trip = network.crossing(route.nodes) + network.crossing(route.nodes[::-1])
            self._aside_until, self._named_start = now + 2 * (round_trip + network.late_after), start
            context.runtime.set_timer_by(self, self._aside_until)
        else:
            self._scheduler.on_circuit_declined(now, circuit, start)

    def _hand_over(self, now: i64, circuits: RouteSet) -> None:
        """Chains make the waiting pairs, if the circuits have been given up."""
        if (route_set := circuits.serving(now)) is not circuits:
            for booking in self._waiting():
                self._scheduler.schedule(Booking(booking.flow, route_set, booking.queued))
            self._unagreed = vec[Booking]()
            self._ready = self._scheduler.queue.ready_pairs(self._context.runtime)
            self._context.runtime.set_timer_by(self._scheduler, now)

    def _book_next(self, now: i64) -> None:
        if self._route_set is not None and not self._route_set.fits:
            self._hand_over(now, self._route_set)
        if not self.wanted():
            return
        due = max(self._prune_at, 2 * now - self._changed_at)  # ever more seldom while nothing changes
        if self._queued is None:
            successor_due = self._successor_due() if self._open else now
            if now >= successor_due:
                successor_due = self._paused_until()
            if now >= successor_due:
                self._queued = self._new_circuit(now)
                self._scheduler.schedule(self._queued)
            else:
                due = min(due, successor_due)
        self._context.runtime.set_timer_by(self, max(due, now + 1))

    def _new_circuit(self, now: i64) -> CircuitBooking:
        """Requests that wait for admission count too, or a slow circuit would get less and so stay slow."""
        first = min(self._waiting(), key=lambda booking: booking.turn)
        circuit, priorities = CircuitBooking(self, first, now), self._priorities()
        circuit.requests, circuit.weight = len(priorities), fsum(priorities)
        circuit.kept_out = self._scheduler.queue.lane(first.job.peer).kept_out
        wanted = circuit.weight + circuit.kept_out
        circuit.circuit_set.on_queued(now, wanted)
        circuit.not_before = 0 if self.ready() else self._agreed_by(now, first)
        circuit.seniority = self._seniority(now)
        overdue = float(now - circuit.seniority // ID_NODES) / float(
            _OVERDUE * self._context.network.base_timeout
        )
        circuit.claim = min(1 + overdue**4, float(circuit.requests) * wanted / circuit.weight)
        return circuit

    def _seniority(self, now: i64) -> i64:
        """That of the oldest request. One that can hardly be served must not hold its nodes until its deadline.

        So after a long wait without a pair, half of the circuits come last. They are drawn, since two queues could
        otherwise give way in step.
        """
        oldest, context = min([booking.since() for booking in self._waiting()]), self._context
        waited = now - max(oldest // ID_NODES, self._last_pair)
        gives_way = waited > LONG_WAIT * context.network.base_timeout and hash_wide(context.me, now) % 2 == 1
        return now * ID_NODES if gives_way else oldest

    def _priorities(self) -> list[float]:
        return list({booking.job.id: booking.job.priority for booking in self._waiting()}.values())

    def _paused_until(self) -> i64:
        """Crowded nodes are shared by memory time, so dear pairs come more seldom.

        No pause puts a deadline at risk, or holds back a request that the last circuit left without any pair.
        """
        waiting = self._waiting()
        route_set = waiting[0].route_set
        if not isinstance(route_set, CircuitRouteSet):
            return 0
        if not route_set.pace.owes:
            return route_set.pace.rests_until
        until = route_set.pace.paid_from + route_set.pace.owes / fsum(self._priorities())
        for booking in waiting:
            job = booking.job
            if not job.delivered and booking.queued <= route_set.pace.paid_from:
                return 0
            until = min(
                until,
                float(booking.queued)
                + _PATIENCE * float(job.deadline - booking.queued) / float(max(job.pairs - job.delivered, 1)),
            )
        return int(until)

    def _agreed_by(self, now: i64, booking: Booking) -> i64:
        """When to start for a request that the follower does not have yet."""
        route = booking.route_set.usual_route
        assert isinstance(route, CircuitRouteState)
        wait = held_back(route.circuits.timing, booking.flow.urgent)
        return now + wait if wait else 0

    def _successor_due(self) -> i64:
        """When to book another circuit. None is needed if the pairs that are on their way are enough."""
        last, running = self._open[-1], self._open_circuits()
        enough = 1.0 if self._streams else max(running.coming, 1.0)
        free = last.circuit_set.note_open(running)
        if float(self.peak) <= enough:
            return NEVER
        # One that has not started may yet be declined.
        return max(free - self._context.network.late_after, last.start)

    def _open_circuits(self) -> OpenCircuits:
        if self._running is None:
            circuits = [
                (each.route_state, each.plan, int(each.end()))
                for each in self._open
                if each.route_state and each.plan
            ]
            self._running = OpenCircuits(self._context.network, circuits)
        return self._running

    def _waiting(self) -> list[Booking]:
        return self._ready.all() + list(self._unagreed)

    def _prune(self, now: i64) -> None:
        """Forget the pairs of requests that are cancelled or over."""
        self._prune_at = now + spaced(self._context.network.base_timeout // 2, self.wanted())
        self._unagreed = vec[Booking]([booking for booking in self._unagreed if booking.job.wants_pairs()])
        self._ready.prune()
