"""The routes on which circuits serve one kind of request to one peer."""

from typing import Final

from swapchain.planning.circuits.plan import CircuitPlan, CircuitRoute, circuit_stays
from swapchain.planning.planner import Need, Planner
from swapchain.planning.routes.router import Avoid, touches
from swapchain.protocol.calendar import MemoryDemand
from swapchain.protocol.context import NodeContext
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.route_set import RouteSet

_MANY: Final = 1024  # pairs, for which a route's largest circuit is planned


class CircuitRouteState(Route):
    def __init__(self, context: NodeContext, route: CircuitRoute) -> None:
        network, least = context.network, route.plan(1)
        super().__init__(network, route.nodes, MemoryDemand(context.slot, []), least.table.lead)
        self.circuits: Final = route
        self.takes = network.crossing(route.nodes) + least.table.hold
        self.pair_time = float(self.lead + max(least.first_pair, self.takes))
        self.least_gap = 1 / max(route.plan(_MANY).rate, 1e-15)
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
        for route in self._usable(avoid):
            if best is None or route.delay(now) < best.delay(now):
                best = route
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
