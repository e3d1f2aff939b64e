"""The routes on which circuits serve one kind of request to one peer, and when their next turn is due.

After a turn, the next is due later by a multiple of the memory time that a pair took. So crowded nodes make cheap pairs
often, and dear ones in larger and more efficient batches. journal/circuits-take-turns.md has the measurements.
"""

from typing import Final

from swapchain.knobs import K
from swapchain.planning.circuits.plan import CircuitPlan, is_prescribed
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.planner import Planner, PlanSet
from swapchain.planning.prices import Prices
from swapchain.planning.routes.router import Avoid, touches
from swapchain.protocol.calendar import MemoryDemand
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.circuit_turn import CircuitTurn
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.route_set import EXTRA_ROUTES, PRICE, REPRICE, RouteSet

_MANY: Final = 1024  # pairs, for which a route's largest circuit is planned
_SPACING: Final = K("A", 20.0)  # from one turn until the next is due, over the memory time of a pair
_EXP: Final = K("E", 1.0)
_PE: Final = K("PE", 1.0)
_OWN_PRICES: Final = K("OWN", 1 / 16)  # a set that fills its routes causes their prices itself, and heeds this share of them
_BARREN: Final = 12.0  # pairs that were due, of which none came. Chance explains that once in 160,000 times
_REST: Final = 8  # circuits that fail a site are given up for so many times as long as they cost it
_FIRST_REPLAN: Final = 2  # circuits before another route is looked for; then twice as many
_SLOWNESS: Final = 0.25  # so much of the time that a route needs for a circuit's pairs counts as waiting
_FULL: Final = 16.0  # the surcharge that a set puts on the relays that it fills itself


class CircuitRouteState(Route):
    def __init__(self, context: NodeContext, route: CircuitRoute) -> None:
        network, least = context.network, route.plan(1)
        nodes = route.nodes if route.nodes[0] == context.me else route.nodes[::-1]
        super().__init__(network, nodes, MemoryDemand(context.slot, []), least.table.lead)
        self.circuits: Final = route
        self.takes = network.crossing(route.nodes) + least.table.hold
        self.pair_time = float(self.lead + max(least.first_pair, self.takes))
        self.least_gap = 1 / max(route.plan(_MANY).rate, 1e-15)
        self.pair_cost = route.usual.cost_per_pair
        self.round_trip: Final = network.crossing(nodes) + network.crossing(nodes[::-1])
        self.rests_until = 0  # its circuits gave nothing

    def meets(self, other: Route) -> bool:
        return self.nodes == other.nodes or not set(self.nodes[1:-1]).isdisjoint(other.nodes)


class CircuitRouteSet(RouteSet):
    """`chains` is the set of timetables for the same requests."""

    def __init__(
        self,
        context: NodeContext,
        planner: Planner,
        prices: HeardPrices,
        chains: RouteSet,
        offer: PlanSet,
    ) -> None:
        super().__init__(context, planner, prices, chains.peer, chains.need, offer)
        self.by_circuit = True
        self.crowded = False  # its last turn had to wait for room
        self.lasting = False  # its last circuit ran to its end
        self.served = 0  # when its last turn ended
        self.rest = 0.0  # from then until the next is due
        self.pause = 0.0
        self._spreads = False  # over several routes, since its last turn had room and left pairs wanted
        self._blocked = 0
        self._chains: Final = chains
        self._known: Final = self._states(offer.circuits)
        self._circuits = self._known
        self._checked: Avoid | None = None
        self._missing = 0.0  # pairs that circuits should have made since the last one came
        self._missing_time = 0
        self._last_pairs = 1.0  # that the last circuit was good for
        self._held_up = 0  # circuits since the last look for a cheaper route
        self._filled = 0  # and those that had their routes to themselves
        self._look_after = _FIRST_REPLAN

    def serving(self, now: int) -> RouteSet:
        """Timetables take over while all circuits rest, unless the scenario asks for circuits."""
        network, routes = self._context.network, self._circuits or self._known
        resting = all([now < route.rests_until for route in routes])
        return self._chains if resting and not network.greedy and not is_prescribed(network) else self

    def on_delivered(self, now: int, first_booked: int) -> None:
        self._missing, self._missing_time = 0.0, 0

    def on_held_up(self, now: int) -> None:
        """A node has no room for a circuit."""
        self.crowded, self._spreads = True, False

    def on_turn(
        self, now: int, route: CircuitRouteState, plan: CircuitPlan, turn: CircuitTurn, priority: float, wanted: int
    ) -> None:  # fmt: skip
        ran, over = turn.ran(now), turn.ends(now) <= now
        waited = turn.waited(now) > 2 * route.round_trip
        self._held_up += int(waited)
        if over or (turn.made and not wanted):
            cost = plan.cost(max(turn.made, 1))
            self.served, self.rest = now, _SPACING * cost * (cost / 1e5) ** (_EXP - 1) / priority
            idle = Prices(self._context.network.is_endpoint)
            base = route.circuits.cost_at(idle)
            self.pause = cost * (cost / 1e5) ** (_PE - 1) * 0.25 * (route.circuits.cost_at(self._prices) - base) / base / priority
            self.crowded, self._spreads = waited or turn.held_up, not waited and not turn.held_up and wanted > 0
            self._filled += int(self._spreads)
            self.lasting = self.lasting and wanted > 0
        if wanted and not turn.made:
            self._missing += min(plan.least.rate * max(ran - plan.first_pair, 0), _BARREN / 3)  # one turn proves nothing
            self._missing_time += ran
            if self._missing > _BARREN:
                route.rests_until = now + _REST * self._missing_time
                self._missing, self._missing_time = 0.0, 0
        if self._held_up + self._filled >= self._look_after and self._checked is not None:
            self._add_cheapest(self._own_prices() if self._filled > self._held_up else self._prices, self._checked)
            self._held_up, self._filled, self._look_after = 0, 0, 2 * self._look_after

    def note_open(self, circuits: list[tuple[Route, CircuitPlan, int]]) -> int:
        """Takes the route, plan and end of each open circuit. Returns when the next booking could leave.

        Circuits run side by side only if the set spreads, on routes that share no relay, and if both sites have room.
        """
        for _, plan, _ in circuits[-1:]:
            self._last_pairs, self._reprice_at = plan.rate * plan.table.length * self._spreads, 0
        room_from, soonest = self._room_at_sites(circuits), NEVER
        for route in self._circuits:
            ends = [room_from] + [
                end for other, _, end in circuits if not self._spreads or route.meets(other)
            ]
            route.busy_until = float(max(ends) - route.lead)
            soonest = min(soonest, max(int(route.busy_until), route.rests_until if circuits else 0))
        return soonest

    def first(self, avoid: Avoid) -> Route | None:
        routes = self._usable(avoid)
        return routes[0] if routes else None

    def usual_route(self) -> Route:
        return self._known[0]

    def has(self, route: Route, avoid: Avoid) -> bool:
        return route in self._usable(avoid)

    def most_chains(self) -> int:
        """Enough pairs to lease every half at this end, and to cover those that await their verdicts."""
        network, routes = self._context.network, self._known
        settling = 3 * routes[0].takes + 2 * (network.commit_gap + network.disk)
        rate = sum(
            [1 / route.least_gap for route in routes if route is routes[0] or not route.meets(routes[0])]
        )
        return min(network.memories[self._context.me] + 1 + int(2 * settling * rate), _MANY)

    def choose(self, now: int, avoid: Avoid) -> Route | None:
        if self._usable(avoid) and now >= self._reprice_at:
            self._reprice_at = now + REPRICE * self._context.network.base_timeout
            self._price_circuits()
        best: Route | None = None
        least = 0.0
        for route in self._circuits:
            delay = route.delay(now) + max(route.rests_until - now, 0)
            if best is None or delay < least:
                best, least = route, delay
        return best

    def _room_at_sites(self, circuits: list[tuple[Route, CircuitPlan, int]]) -> int:
        """When so many of these circuits have ended that both sites have memories for one more like them."""
        memories, first, last = self._context.network.memories, 0.0, 0.0
        for _, plan, end in sorted(circuits, key=lambda circuit: -circuit[2]):
            here, there = plan.table.least[0], plan.table.least[-1]
            first, last = first + here, last + there
            if first + here > memories[self._context.me] or last + there > memories[self.peer]:
                return end
        return 0

    def _price_circuits(self) -> None:
        for route in self._circuits:
            route.price = PRICE * route.circuits.cost_at(self._prices) * (_OWN_PRICES if self._spreads else 1.0)
            route.price += _SLOWNESS * self._last_pairs * route.least_gap

    def _own_prices(self) -> Prices:
        prices = Prices(self._context.network.is_endpoint)
        prices.surcharges.update({relay: _FULL for route in self._known for relay in route.nodes[1:-1]})
        return prices

    def _add_cheapest(self, prices: Prices, avoid: Avoid) -> None:
        known = self._known
        costs = [route.circuits.cost_at(prices) for route in known]
        best = known[costs.index(min(costs))].circuits
        found = self._planner.cheaper_circuit(best, [route.nodes for route in known], prices, avoid)
        if found is not None:
            added = costs[len(self.offer.circuits) :]
            if len(added) >= EXTRA_ROUTES:
                del known[len(self.offer.circuits) + added.index(max(added))]
            known.append(CircuitRouteState(self._context, found))
            self._checked = None
            self._usable(avoid)

    def _usable(self, avoid: Avoid) -> list[CircuitRouteState]:
        """The known routes that are intact or, if none is, routes round the damage."""
        if avoid is not self._checked:
            self._checked, self._reprice_at = avoid, 0
            intact = [route for route in self._known if not touches(route.nodes, avoid)]
            self._circuits = intact or self._states(
                self._planner.detour(self._context.me, self.peer, self.need, avoid, True).circuits
            )
        return self._circuits

    def _states(self, routes: list[CircuitRoute]) -> list[CircuitRouteState]:
        return [CircuitRouteState(self._context, route) for route in routes]
