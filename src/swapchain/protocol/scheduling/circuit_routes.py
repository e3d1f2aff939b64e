"""The routes on which circuits serve one kind of request to one peer."""

from typing import Final

from swapchain.planning.circuits.plan import CircuitPlan, CircuitRoute, circuit_stays, is_prescribed
from swapchain.planning.planner import Need, Planner
from swapchain.planning.routes.router import Avoid, touches
from swapchain.protocol.calendar import MemoryDemand
from swapchain.protocol.context import NodeContext
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.route_set import RouteSet

_MANY: Final = 1024  # pairs, for which a route's largest circuit is planned
_BARREN: Final = (
    12.0  # pairs that circuits should have made, of which none came; chance explains 1 in 160,000
)
_REST: Final = 8  # times as long as it took to find that out


class CircuitRouteState(Route):
    def __init__(self, context: NodeContext, route: CircuitRoute) -> None:
        network, least = context.network, route.plan(1)
        nodes = route.nodes if route.nodes[0] == context.me else route.nodes[::-1]
        super().__init__(network, nodes, MemoryDemand(context.slot, []), least.table.lead)
        self.circuits: Final = route
        self.takes = network.crossing(route.nodes) + least.table.hold
        self.pair_time = float(self.lead + max(least.first_pair, self.takes))
        self.least_gap = 1 / max(route.plan(_MANY).rate, 1e-15)
        self.rests_until = 0  # its circuits gave nothing
        self._context: Final = context
        self._plan: CircuitPlan | None = None

    def size_for(self, pairs: int) -> CircuitPlan:
        """Make the next booking one for so many pairs."""
        plan, context = self.circuits.plan(pairs), self._context
        if plan is not self._plan and not context.network.greedy:
            self.demand = MemoryDemand(context.slot, circuit_stays(plan.table, 0))
        self._plan, self.lead = plan, plan.table.lead
        return plan


class CircuitRouteSet(RouteSet):
    def __init__(
        self, context: NodeContext, planner: Planner, prices: HeardPrices, peer: int, need: Need
    ) -> None:
        super().__init__(context, planner, prices, peer, need)
        self.by_circuit = True
        self._first_circuits: Final = self._states(self.offer.circuits)
        self._circuits = self._first_circuits
        self._checked: Avoid | None = None
        self._chains: RouteSet | None = None
        self._missing = 0.0  # pairs that circuits should have made since the last one came
        self._missing_time = 0

    def serving(self, now: int) -> RouteSet:
        """Timetables take over while all circuits rest, unless the scenario asks for circuits."""
        network = self._context.network
        if (
            any([now >= route.rests_until for route in self._circuits or self._first_circuits])
            or network.greedy
            or is_prescribed(network)
        ):
            return self
        if self._chains is None:
            self._chains = RouteSet(self._context, self._planner, self._prices, self._peer, self.need)
        return self._chains

    def on_delivered(self, now: int, first_booked: int) -> None:
        self._missing, self._missing_time = 0.0, 0

    def on_ran(self, now: int, route: Route, plan: CircuitPlan) -> None:
        """A circuit has run for its whole length, and pairs are still wanted."""
        assert isinstance(route, CircuitRouteState)
        self._missing += min(plan.rate * plan.table.length, _BARREN / 3)  # one circuit proves nothing
        self._missing_time += plan.table.lead + plan.table.length + plan.first_pair
        if self._missing > _BARREN:
            route.rests_until = now + _REST * self._missing_time
            self._missing, self._missing_time = 0.0, 0

    def first(self, avoid: Avoid) -> Route | None:
        routes = self._usable(avoid)
        return routes[0] if routes else None

    def usual_route(self) -> Route:
        return self._first_circuits[0]

    def has(self, route: Route, avoid: Avoid) -> bool:
        return route in self._usable(avoid)

    def most_chains(self) -> int:
        """Enough pairs to lease every half at this end, and to cover those that await their verdicts."""
        network, route = self._context.network, self._first_circuits[0]
        settling = 3 * route.takes + 2 * (network.commit_gap + network.disk)
        return min(network.memories[self._context.me] + int(2 * settling / route.least_gap), _MANY)

    def choose(self, now: int, avoid: Avoid) -> Route | None:
        best: Route | None = None
        least = 0.0
        for route in self._usable(avoid):
            delay = route.delay(now) + max(route.rests_until - now, 0)
            if best is None or delay < least:
                best, least = route, delay
        return best

    def _usable(self, avoid: Avoid) -> list[CircuitRouteState]:
        """The usual routes that are intact or, if none is, routes round the damage."""
        if avoid is not self._checked:
            self._checked = avoid
            intact = [route for route in self._first_circuits if not touches(route.nodes, avoid)]
            self._circuits = intact or self._states(
                self._planner.detour(self._context.me, self._peer, self.need, avoid).circuits
            )
        return self._circuits

    def _states(self, routes: list[CircuitRoute]) -> list[CircuitRouteState]:
        states = [CircuitRouteState(self._context, route) for route in routes]
        for state in states:
            state.price = 2 * state.pair_time
        return states
