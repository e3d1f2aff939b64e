"""Keeps a site's plans and bookings in step with `network.schedule`.

The site plans for a window that runs from the present stage to the last one that any of its bookings reaches. A booking
leaves only if no link will be slower or noisier than planned before its last pair has opened. So no node has to be told
of a change, and a pair's terms hold even if the site that booked it has died.
"""

from collections.abc import Callable
from typing import Final

from mypy_extensions import i64

from swapchain.formats.scenario_model import Link
from swapchain.planning.need import Need
from swapchain.planning.passes import Passes
from swapchain.planning.schedule import END
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import Timer
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.scheduling.applicant import Applicant
from swapchain.protocol.scheduling.chain_routes import RouteState
from swapchain.protocol.scheduling.flow import Booking, Flow
from swapchain.protocol.scheduling.forecast import Forecast
from swapchain.protocol.scheduling.pair_queue import CircuitBooking
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.scheduler import ChainScheduler

_PROMISED: Final = 0.65  # of the pairs that a pass should give: the most that may wait for it
_RISE: Final = 4  # a pass begins where the rate grows by this factor
_FIRST_PAIRS: Final = 4  # times its wait for a first pair, to which a circuit may be cut


class PassKeeper(Timer):
    """`on_pass` is told the time and the peer when a pass begins."""

    def __init__(
        self, context: NodeContext, delays: KnownDelays, scheduler: ChainScheduler,
        open_flows: Callable[[], list[Flow]], on_pass: Callable[[int, int], None],
    ) -> None:  # fmt: skip
        super().__init__()
        network, now = context.network, context.runtime.clock()
        self._context: Final = context
        self._schedule: Final = network.schedule
        self._delays: Final = delays
        self._scheduler: Final = scheduler
        self._open_flows: Final = open_flows
        self._on_pass: Final = on_pass
        self._passes: Final[dict[tuple[int, Need, int], Passes]] = {}
        all_delays = sum([span.out for spans in network.at_its_slowest().spans for span in spans.values()])
        self._flight: Final = min(all_delays, network.base_timeout)  # allowed for a message that leaves now
        self._booked_until = 0
        self._stage = self._schedule.stage(now)
        self.on_timer(now)

    def on_timer(self, now: i64) -> None:
        schedule, scheduler, before = self._schedule, self._scheduler, self._stage
        first, soon = schedule.stage(now), schedule.stage(now + self._flight)
        self._stage = first
        self._delays.follow((first, max(soon, schedule.stage(self._booked_until))), (first, soon))
        for flow in self._open_flows() if first != before else []:
            scheduler.choose_again(flow)
        scheduler.on_links_changed(now)
        for route_set in scheduler.offers.chain_sets():
            circuits = route_set.circuits
            if circuits is not None and not circuits.fits:
                circuits.first(scheduler.failover.avoid)  # or it would never be asked again
            if first != before and route_set.scheduled:
                passes = self._passes_of(circuits or route_set)
                if passes.rate(first) > _RISE * passes.rate(before):
                    self._on_pass(now, route_set.peer)
        if schedule.end(first) != END:
            self._context.runtime.set_timer(self, min(schedule.end(first), schedule.end(soon) - self._flight))

    def refusal(self, now: int, route_set: RouteSet, request: Applicant) -> tuple[int, int, str]:
        """As in `Passes`."""
        allowed = request.deadline - min(now, stamp_of(request.id))
        return self._passes_of(route_set).refusal(now, allowed, request.deadline)

    def has_room(self, now: int, route_set: RouteSet, applicant: Applicant, forecast: Forecast) -> bool:
        """Whether a request can wait for a coming pass. How earlier requests fared says nothing of that."""
        if not route_set.scheduled or forecast.requests >= applicant.most_open:
            return False
        passes = self._passes_of(route_set)
        between_passes = passes.rate(self._stage) * float(applicant.deadline - now) < 1
        return between_passes and passes.gives(
            float(forecast.pairs + applicant.pairs) / _PROMISED, now, applicant.deadline
        )

    def lets_go(self, now: int, booking: Booking) -> bool:
        """Whether a booking's plan holds for long enough. If not, it is queued again, for a plan that does."""
        if isinstance(booking, CircuitBooking):
            needed = self._fit_circuit(now, booking)
        elif booking.route_set.scheduled and self._scheduler.hands_to_circuits(now, booking):
            return False
        else:
            route, network = booking.route_state, self._context.network
            assert isinstance(route, RouteState)
            table = route.plan.table
            needed = booking.start + table.opens + min(table.delay, network.longest_tail)
            if self._holds_until(now, route.network.links_along(route.nodes), booking, needed) >= needed:
                needed = 0
        if needed:
            self._scheduler.put_off(now, booking)
            if needed + self._slack() > self._booked_until:
                self._booked_until = needed + self._slack()
                self.on_timer(now)
        return not needed

    def _fit_circuit(self, now: int, booking: CircuitBooking) -> int:
        """Cut it to the time that its plan suits. Returns 0, or else until when a plan has to hold."""
        plan, schedule, start = booking.plan, self._schedule, booking.start
        assert plan is not None
        table, timing = plan.table, plan.size.timing
        network, end = timing.network, start + table.length
        links = network.links_along(table.nodes)
        round_trip = network.crossing(table.nodes) + network.crossing(table.nodes[::-1])
        tail = max([link.start for link in table.links]) + table.drain + 2 * round_trip
        first_pair = plan.first_pair if table.stages else min(plan.first_pair, timing.lifetime)
        soonest_end = start + min(
            max([_FIRST_PAIRS * first_pair, *[link.period for link in table.links]]), table.length
        )
        # Its successor is booked a little before its end, and that should be with the next stage's plan.
        unlike = schedule.unlike_from(links, schedule.end(self._stage), end) + table.lead + network.late_after
        end = min(end, max(unlike, soonest_end))
        end = min(end, self._holds_until(now, links, booking, end + tail) - tail)
        if end < soonest_end:
            return soonest_end + tail
        if end < start + table.length or schedule.unlike_from(links, start, end) != END:
            booking.plan = plan.cut_to(end - start)
        return 0

    def _holds_until(self, now: int, planned: list[Link], booking: Booking, until: int) -> int:
        """The ends' own messages may take other links than the pairs."""
        planner, avoid, schedule = self._delays.planner, self._scheduler.failover.avoid, self._schedule
        me, peer, until = self._context.me, booking.job.peer, until + self._slack()
        worse = schedule.worse_from(planned, now, until, True)
        for path in (planner.router.fastest(me, peer, avoid), planner.router.way_home(me, peer, avoid)):
            worse = min(worse, schedule.worse_from(planner.network.links_along(path), now, until, False))
        return worse - self._slack() - 1

    def _slack(self) -> int:
        return 2 * self._context.network.clock_error + self._context.network.margin

    def _passes_of(self, route_set: RouteSet) -> Passes:
        planner, me, peer = self._delays.nominal, self._context.me, route_set.peer
        key = peer, route_set.need, route_set.pairs_planned
        if key not in self._passes:
            if len(self._passes) >= planner.most_offers:
                self._passes.clear()
            self._passes[key] = Passes(planner, me, peer, route_set.need, key[2])
        return self._passes[key]
