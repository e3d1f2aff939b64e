"""The routes on which circuits serve one kind of request to one peer, and which of them the next one takes."""

from math import fsum, inf
from typing import Final, final

from mypy_extensions import i64

from swapchain.planning.booking.calendar import MemoryDemand, demand_of
from swapchain.planning.booking.route import Route
from swapchain.planning.circuits.choice import MANY
from swapchain.planning.circuits.plan import CircuitPlan, circuit_emitter_stays, circuit_stays, is_prescribed
from swapchain.planning.circuits.route import MOST_PAIRS, CircuitRoute
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.prices import Prices
from swapchain.planning.routes.router import Avoid, Path, touches
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.circuit_pace import REST, CircuitPace
from swapchain.protocol.scheduling.open_circuits import OpenCircuits, meet
from swapchain.protocol.scheduling.route_set import EXTRA_ROUTES, PRICE, REPRICE, RouteSet

_PRICE: Final = 3.0  # in place of `PRICE` where circuits book, and so know their routes' waits
_BARREN: Final = 12.0  # pairs that were due, of which none came. Chance explains that once in 160,000 times
_FIRST_REPLAN: Final = 2  # circuits before another route is looked for; then twice as many
_SLOWNESS: Final = 0.25  # so much of the time that a route needs for a circuit's pairs counts as waiting
_TURN: Final = 256  # pairs, after which another route of a researcher's rule has its turn
_FULL: Final = (
    16.0  # the surcharge that a set puts on the relays that it fills itself, or on a direct link's ends
)


@final
class CircuitRouteState(Route):
    def __init__(self, context: NodeContext, route: CircuitRoute) -> None:
        network, least = route.timing.network, route.plan(1)
        nodes = route.nodes if route.nodes[0] == context.me else route.nodes[::-1]
        super().__init__(network, nodes, MemoryDemand(context.slot, []), least.table.lead)
        self.circuits: Final = route
        self.takes = network.crossing(route.nodes) + least.table.hold
        self.pair_time = float(self.lead + max(least.first_pair, self.takes))
        self.least_gap = 1 / max(route.plan(MOST_PAIRS).rate, 1e-15)
        self.pair_cost = route.usual.cost_per_pair
        self.takes_turns = any([network.memories[relay] < 4 for relay in nodes[1:-1]])
        self.pools = False  # as its relay last asked
        self.rests_until: i64 = 0  # its circuits gave nothing
        self.full_until: i64 = 0  # the booking that is under way has found no room before then
        self.last_booked: i64 = 0
        self._context: Final = context
        self._plan: CircuitPlan | None = None
        self._beside: OpenCircuits | None = None
        self._room_from: i64 = 0  # beside those

    def wait(self, now: i64) -> i64:
        return max(super().wait(now), self.full_until - self.lead - now - 1)

    def on_booked(self, now: i64, chains: i64) -> None:
        self.last_booked = now

    def size_for(self, pairs: i64, alone: bool, weight: float, books: bool) -> CircuitPlan:
        """Make the next booking one for so many pairs."""
        circuits = self.circuits.pooled() if self.pools else self.circuits
        plan, context = circuits.plan(pairs, alone, weight, books), self._context
        if plan is not self._plan:
            emitting = circuit_emitter_stays(context.network, plan.table, 0)
            self.demand = demand_of(context.network, context.me, circuit_stays(plan.table, 0), emitting)
        self._plan, self.lead = plan, plan.table.lead
        return plan

    def room_beside(self, circuits: OpenCircuits) -> i64:
        if circuits is not self._beside:
            self._beside, self._room_from = circuits, circuits.room_from(self.nodes)
        return self._room_from


class CircuitRouteSet(RouteSet):
    """`chains` is the set of timetables for the same requests."""

    def __init__(
        self,
        context: NodeContext,
        delays: KnownDelays,
        prices: HeardPrices,
        chains: RouteSet,
        offer: PlanSet,
        alone: bool,
    ) -> None:
        super().__init__(context, delays, prices, chains.peer, chains.need, offer)
        self.scheduled = self.scheduled or chains.scheduled
        self.only_sequencer_books = True  # It alone knows how many pairs a request is still owed.
        self.books_early = False  # A circuit leases only for a request that is on both disks.
        self.pairs_planned = MANY
        self.pace: Final = CircuitPace(context.network, alone)
        self._burden = 0.0  # of a pair on the cheapest route: its surcharge times its link pairs
        self._chains: Final = chains
        self._known = self._states(offer.circuits)
        self.usual_route = self._known[0]
        self._offered = len(self._known)  # the first so many always stay
        self._most_chains: i64 = 0  # for the known routes; found on first use
        self._circuits = self._known
        self._checked: Avoid | None = None
        self._missing = 0.0  # pairs that circuits should have made since the last one came
        self._missing_time = 0
        self._last_pairs = 1.0  # that the last circuit was good for
        self._wanted: i64 = 0  # pairs at once, when that was booked
        self._look_after = _FIRST_REPLAN
        self._in_demand = False  # pairs are still wanted beyond those of the last circuit

    def serving(self, now: i64) -> RouteSet:
        """Timetables take over while all circuits rest or none fits, unless the scenario asks for circuits."""
        if (
            not self.fits
            and not self._planner.is_like(self._delays.planner)
            and (avoid := self._checked) is not None
        ):
            self._checked = None  # nothing else looks at a set that serves nobody
            self._usable(avoid)
        if self.fits:
            for route in self._circuits or self._known:
                if now >= route.rests_until:
                    return self
        network = self._context.network
        resting = bool(self.offer.plans)  # where circuits purify, no timetable will do
        if resting and self._checked is not None and self.scheduled:  # nor will one between two passes
            resting = self._chains.first(self._checked) is not None
        return self._chains if resting and not network.greedy and not is_prescribed(network) else self

    def is_back(self, now: i64) -> bool:
        return not self.scheduled and self.serving(now) is self

    def on_delivered(self, now: i64, first_booked: i64) -> None:
        self._missing, self._missing_time = 0.0, 0
        self.pace.on_pair(self._burden)

    def on_queued(self, now: i64, weight: float) -> None:
        """A new circuit looks for room."""
        self.pace.on_queued(now, weight)
        self.pace.beside_chains = self._context.circuit_calendar.serves_chains(now)
        for route in self._circuits:
            route.full_until = 0

    def length_for(self, wanted: i64) -> i64:
        """The pairs to size a circuit for. It must not keep the other routes of a rule waiting for long."""
        pairs, self._wanted = wanted * self.pace.boldness, wanted
        return min(pairs, max(wanted, _TURN)) if self._by_own_rule and len(self._circuits) > 1 else pairs

    def on_ran(self, now: i64, route: Route, plan: CircuitPlan) -> None:
        """A circuit has run for its whole length, and pairs are still wanted."""
        assert isinstance(route, CircuitRouteState)
        if plan.table.pooling is not None and self._context.network.scenario.protocol.switch:
            return  # a researcher's switch may mean to give it nothing, and a timetable would hide that
        self._missing += min(plan.least.rate * plan.table.length, _BARREN / 3)  # one circuit proves nothing
        self._missing_time += plan.table.lead + plan.table.length + plan.first_pair
        if self._missing > _BARREN:
            route.rests_until = now + min(REST * self._missing_time, NEVER)
            self._missing, self._missing_time = 0.0, 0

    def note_open(self, circuits: OpenCircuits) -> i64:
        """Returns when the next booking could leave.

        Circuits run side by side only on routes that share no relay, and if both sites have room. Their own route must
        also have had room for them, unless a researcher's own rule has named the routes.
        """
        one_at_a_time = self.pace.room == 1 and not self._by_own_rule
        self._in_demand = circuits.any
        if circuits.any:
            self._last_pairs, self._reprice_at = circuits.last_pairs, 0
        soonest: i64 = NEVER
        for route in self._circuits:
            free = (circuits.all_over if one_at_a_time else route.room_beside(circuits)) - route.lead
            route.busy_until = float(free)
            soonest = min(soonest, max(free, route.rests_until if circuits.any else i64(0)))
        return soonest

    def first(self, avoid: Avoid) -> Route | None:
        routes = self._usable(avoid)
        return routes[0] if routes else None

    def has(self, route: Route, avoid: Avoid) -> bool:
        return route in self._usable(avoid)

    def most_chains(self) -> i64:
        """Enough pairs to lease every half at this end, and to cover those that await their verdicts."""
        if not self._most_chains:
            self._most_chains = self._count_chains()
        return self._most_chains

    def _settling(self) -> i64:
        """From a pair's lease until its client can have the verdict."""
        network = self._context.network
        return 3 * self._known[0].takes + 2 * (network.commit_gap + network.disk)

    def _count_chains(self) -> i64:
        network, routes, settling = self._context.network, self._known, self._settling()
        rate = sum(
            [
                1 / route.least_gap
                for route in routes
                if route is routes[0] or not meet(route.nodes, routes[0].nodes)
            ]
        )
        return network.memories[self._context.me] + 1 + int(float(2 * settling) * rate)

    def choose(self, now: i64, avoid: Avoid) -> Route | None:
        if self._usable(avoid) and now >= self._reprice_at:
            self._reprice_at = now + REPRICE * self._context.network.base_timeout
            self._price_circuits(now, avoid)
        if self._by_own_rule and self._in_demand and self._circuits:
            return self._next_in_turn(now)
        best: Route | None = None
        least = 0.0
        for route in self._circuits:
            delay = route.delay(now) + float(max(route.rests_until - now, 0))
            if best is None or delay < least:
                best, least = route, delay
        return best

    def _next_in_turn(self, now: i64) -> Route:
        """Routes that cannot run side by side are free at the same time, and then take turns."""
        return min(
            self._circuits,
            key=lambda route: (max(route.wait(now), route.rests_until - now), route.last_booked),
        )

    def _price_circuits(self, now: i64, avoid: Avoid) -> None:
        """A bold set causes its routes' prices itself, so it goes by their waits."""
        pace = self.pace
        if (rule := self._prices.rule) is not None:
            named = self._named_by(rule, now, avoid, list(self._circuits))
            self._circuits = [route for route in named if isinstance(route, CircuitRouteState)]
        elif pace.held_up + pace.filled >= self._look_after:
            if pace.filled > pace.held_up:
                for _ in range(max(self._offered + EXTRA_ROUTES - len(self._known), 1)):
                    self._add_cheapest(self._own_prices(), avoid)
            else:
                self._add_cheapest(self._prices, avoid)
            pace.held_up, pace.filled, self._look_after = 0, 0, 2 * self._look_after
        for_key = self._context.network.for_key
        idle, self._burden = Prices(self._context.network.is_endpoint), inf
        for route in self._circuits:
            cost = route.circuits.cost_at(self._prices)
            surcharge = cost - route.circuits.cost_at(idle)
            self._burden = min(self._burden, surcharge * fsum(route.circuits.timing.used))
            route.price = (_PRICE if pace.books() else PRICE) * cost / pace.room
            worth = route.circuits.worth() / self._known[0].circuits.worth() if for_key else 1.0
            route.price += _SLOWNESS * self._last_pairs * route.least_gap / worth

    def _slowed_offer(self) -> PlanSet:
        return self._planner.detour(self._context.me, self.peer, self.need, frozenset(), True, self.searches)

    def _route_on(self, path: Path, avoid: Avoid) -> Route | None:
        route = self._planner.circuit_on(path, self._circuits[0].circuits)
        return None if route is None else CircuitRouteState(self._context, route)

    def _own_prices(self) -> Prices:
        prices = Prices(self._context.network.is_endpoint)
        prices.surcharges.update(
            {node: _FULL for route in self._known for node in route.nodes[1:-1] or route.nodes}
        )
        return prices

    def _add_cheapest(self, prices: Prices, avoid: Avoid) -> None:
        known = self._known
        costs = [route.circuits.cost_at(prices) for route in known]
        best = known[costs.index(min(costs))].circuits
        found = self._planner.cheaper_circuit(best, [route.nodes for route in known], prices, avoid)
        if found is not None and self._adds_worth(found):
            added = costs[self._offered :]
            if len(added) >= EXTRA_ROUTES:
                del known[self._offered + added.index(max(added))]
            known.append(CircuitRouteState(self._context, found))
            self._checked, self._most_chains = None, 0
            self._usable(avoid)

    def _adds_worth(self, new: CircuitRoute) -> bool:
        """Any pair ends a request. So pairs with less key pay only if the clients want enough for all the routes."""
        if not self._context.network.for_key:
            return True
        routes = [route.circuits for route in self._known] + [new]
        rates = [route.plan(MOST_PAIRS).rate for route in routes]
        keys = [rates[at] * route.worth() for at, route in enumerate(routes)]
        wanted = float(self._wanted) / float(max(self._settling(), 1))
        return fsum(keys) * min(wanted / fsum(rates), 1.0) >= fsum(keys[:-1]) * min(
            wanted / fsum(rates[:-1]), 1.0
        )

    def _usable(self, avoid: Avoid) -> list[CircuitRouteState]:
        """The known routes that are intact or, if none is, routes round the damage."""
        if avoid is not self._checked:
            self._checked, self._reprice_at = avoid, 0
            if self.is_outdated([route.nodes for route in [*self._known, *self._circuits]]):
                routes = self._states(self.fresh_offer().circuits)
                self.fits = bool(routes)
                if routes:
                    self._known, self._offered, self.usual_route = routes, len(routes), routes[0]
                    self._most_chains = 0
            intact = [route for route in self._known if self.fits and not touches(route.nodes, avoid)]
            if not intact and avoid:
                intact = self._states(
                    self._planner.detour(self._context.me, self.peer, self.need, avoid, True).circuits
                )
            self._circuits = intact
        return self._circuits

    def _states(self, routes: list[CircuitRoute]) -> list[CircuitRouteState]:
        return [CircuitRouteState(self._context, route) for route in routes]
