"""The routes on which timetables serve one kind of request to one peer, and which of them the next chain takes."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED
from swapchain.planning.booking.pace import FILL
from swapchain.planning.booking.route import Route
from swapchain.planning.need import Need
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.planner import Planner
from swapchain.planning.routes.router import Avoid, Path, touches
from swapchain.planning.routes.second_routes import with_second_routes
from swapchain.planning.timetables import table as timetable
from swapchain.planning.timetables.expected import timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.stays import chains_to_fill, least_spacing
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.node_plan import NodePlan, second_route_loop
from swapchain.protocol.route_records import record_route
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices, sketch_of
from swapchain.protocol.scheduling.route_set import EXTRA_ROUTES, PRICE, REPRICE, RouteSet

_NOTHING_BROKEN: Final[Avoid] = frozenset()
_FIRST_REPLAN: Final = 16  # choices of a route before its set is planned again; then twice as many
_RAREST_REPLAN: Final = 256
_DRIFT: Final = 1.2  # a route is planned again only once its cost has moved by this factor
_GAIN: Final = 0.97  # a new timetable must cost less than this share of the one that it replaces
_HEAVY: Final = 0.15  # a route set that alone takes this share of a relay heeds prices by half
_FILLING: Final = 0.3  # of the chains that a route can carry. A route set that books more keeps its timetable
_HEAVY_PRICE: Final = 0.3  # of every node, to a route set that heeds none


@final
class RouteState(Route):
    """A route with its timetable."""

    def __init__(self, context: NodeContext, planner: Planner, plan: Plan) -> None:
        self.node_plan: Final = NodePlan(context, plan.table)
        super().__init__(context.network, plan.table.nodes, self.node_plan.demand, plan.lead)
        self.takes = plan.table.opens + plan.table.hold
        self.pair_time = float(self.lead + self.takes) / max(plan.chance, 1e-9)  # with one chain at a time
        # No route gives pairs faster than its share of a node's memories allows.
        self.least_gap = plan.cost_per_pair / len(plan.table.nodes)
        self.pair_cost = plan.cost_per_pair
        # Each booking reads the fields up to `_recorded`.
        self._encoded_table = plan.encoded_table
        self.table_id: i64 = 0  # the first chain that was booked with this `encoded_table`, if any
        self._avoid: Avoid | None = None  # when its second routes were last checked
        self._gap = -1.0  # between chains that keep the fullest relay busy; found on first use
        self._site_gap = 0.0  # the same for the fuller of its two sites
        self._sites_busy_until = 0.0
        self._load = 0.0
        self._chains: i64 = 0  # booked since it was last asked whether they fill it
        self._since: i64 = 0
        self._sent: i64 = 0  # bookings
        self._recorded: i64 = 0  # of those
        self._tag: i64 = 0  # of its route in the trace
        self.cost = 0.0  # for the utility that it gives, at the nodes' prices
        self._costed: i64 = -NEVER  # how often those had then changed
        self._sketch: Final = sketch_of(self.nodes)
        self.first_cost: Final = plan.cost_per_utility  # the same for a plan that knows nothing of the load
        self.plan: Final = plan
        self.planned_cost = 0.0  # when the planner last looked for a better timetable
        self._rate = -1.0  # the most pairs a microsecond; found on first use
        self.network: Final = planner.network
        self._router: Final = planner.router
        self._second_routes: tuple[Path, ...] = ()
        self._avoided = _NOTHING_BROKEN  # when they were found
        self._context: Final = context

    def encoded_table(self, avoid: Avoid) -> bytes:
        """The timetable to send. Its second routes are found on first use, and again when they are out of date."""
        if avoid is not self._avoid:
            self._check_second_routes(avoid)
        return self._encoded_table

    def _check_second_routes(self, avoid: Avoid) -> None:
        wanted = self._context.network.scenario.protocol.second_route != "never"
        if wanted and (self._avoid is None or self._outdated(avoid)):
            table = with_second_routes(self.network, self._router, self.plan.table, avoid)
            self._encoded_table, self.table_id = timetable.encode(table), 0
            self._second_routes, self._avoided = table.second_routes, avoid
            self.node_plan.second_route_loop = second_route_loop(table, False)
        self._avoid = avoid

    def _outdated(self, avoid: Avoid) -> bool:
        """Whether a second route is broken, or a link that the second routes had to avoid works again."""
        return not avoid >= self._avoided or any([touches(path, avoid) for path in self._second_routes])

    def on_booked(self, now: i64, chains: i64) -> None:
        if self._gap < 0:
            self._find_gaps()
        self._sites_busy_until = max(self._sites_busy_until, float(now)) + float(chains) * self._site_gap
        self.busy_until = max(self.busy_until, float(now)) + float(chains) * self._gap
        self._load += float(chains) * self._gap
        self._chains, self._since = self._chains + chains, self._since if self._chains else now
        if chains > 0:
            self._sent += chains
            if 4 * self._sent >= 5 * self._recorded:
                self._record_bookings()

    def _find_gaps(self) -> None:
        booked, memories, nodes = self.plan.booked_times(), self.network.memories, self.nodes
        self._gap = least_spacing(self.network, nodes, booked)
        self._site_gap = max(booked[0] / memories[nodes[0]], booked[len(nodes) - 1] / memories[nodes[-1]])

    def queue(self, now: i64) -> i64:
        """For how long this end's own bookings keep the route busy, at its relays or at its sites."""
        return max(
            int(max(self.busy_until, self._sites_busy_until)) - now, self.usable_from - self.lead - now, 0
        )

    def _record_bookings(self) -> None:
        if not self._recorded:
            self._tag = record_route(self._context, self.nodes)
        self._context.trace.record(records.BOOKED, self._tag, self._sent - self._recorded, 0, self.nodes[-1])
        self._recorded = self._sent

    def update_cost(self, prices: HeardPrices) -> None:
        if prices.may_differ(self._sketch, self._costed):
            self.cost = self.plan.cost_per_utility_at(prices)
        self._costed = prices.changes

    def take_load(self) -> float:
        """For how long its bookings since the last call would fill its fullest relay."""
        load, self._load = self._load, 0.0
        return load

    def is_filled(self, now: i64) -> bool:
        """By its own bookings since the last call."""
        pairs, self._chains = float(self._chains) * self.plan.chance, 0
        if self._rate < 0:
            self._rate = timetable_rate(self.network, self.plan)
        return bool(pairs > _FILLING * self._rate * float(now - self._since))


@final
class ChainRouteSet(RouteSet):
    def __init__(
        self, context: NodeContext, delays: KnownDelays, prices: HeardPrices, peer: i64, need: Need, offer: PlanSet
    ) -> None:  # fmt: skip
        super().__init__(context, delays, prices, peer, need, offer)
        self._avoid: Avoid | None = None  # the damage for which the present routes were chosen
        self._best: RouteState | None = None  # the first of those that may be booked now
        self._others = vec[RouteState]()
        self._most_chains: i64 = 0
        self._choices: i64 = 0  # of a route, since the set was last planned
        self._patience: i64 = _FIRST_REPLAN
        self._repriced: i64 = 0
        self.circuits: RouteSet | None = None  # for the same requests, once circuits have been chosen for any
        self.usual = [RouteState(context, self._planner, plan) for plan in offer.plans]
        self._plans = offer.plans  # the first ones for the present delays
        self._utility = offer.plans[0].utility if offer.plans else 0.0  # of the first of those
        self._use(self.usual)

    def _use(self, route_states: list[RouteState]) -> None:
        """These may be booked from now on."""
        self._best, self._others = (
            route_states[0] if route_states else None,
            vec[RouteState](route_states[1:]),
        )
        if self.usual:
            self.usual_route = self.usual[0]

    def _count(self) -> i64:
        return i64(self._best is not None) + len(self._others)

    def _route(self, at: i64) -> RouteState:
        assert self._best is not None
        return self._others[at - 1] if at else self._best

    def _in_use(self) -> list[RouteState]:
        return [self._route(at) for at in range(self._count())]

    def _go_round(self, avoid: Avoid) -> None:
        """Use the usual routes that are intact or, if none is, routes round the damage."""
        mended = self._avoid is not None and not avoid >= self._avoid
        self._avoid = avoid
        if self.is_outdated([each.nodes for each in self.usual + self._in_use()]):
            self._plan_again()
        route_states = self._intact(self.usual if self.fits else [], avoid) or (
            [] if mended else self._intact(self._in_use(), avoid)
        )
        if not route_states and self.usual:
            plans = self._planner.detour(self._context.me, self.peer, self.need, avoid).plans
            route_states = [RouteState(self._context, self._planner, plan) for plan in plans]
        for route_state in route_states:
            route_state.price = route_state.plan.cost_per_utility * route_states[0].plan.utility * PRICE
        self._use(route_states)
        self._reprice_at = 0

    def needs_stand_in(self, avoid: Avoid) -> bool:
        """Whether a link has become too slow for all its timetables.

        The plans for a close deadline depend on which end books, so the sequencer may have none to stand in with.
        """
        return bool(self.usual) and not self.hurried and self.first(avoid) is None and not self.fits

    def _slowed_offer(self) -> PlanSet:
        return self._planner.detour(self._context.me, self.peer, self.need, frozenset(), False, self.searches)

    def _plan_again(self) -> None:
        plans = self.fresh_offer().plans
        self.fits = bool(plans)
        self._use([])
        if not plans:
            return
        earlier = {each.nodes: each for each in self.usual}
        self._plans, self._utility, self._most_chains, self._choices = plans, plans[0].utility, 0, 0
        self.usual = [RouteState(self._context, self._planner, plan) for plan in plans]
        for route_state in self.usual:
            if route_state.nodes in earlier:
                route_state.take_over_from(earlier[route_state.nodes])

    def first(self, avoid: Avoid) -> Route | None:
        if avoid is not self._avoid:
            self._go_round(avoid)
        return self._best

    def has(self, route: Route, avoid: Avoid) -> bool:
        if self.first(avoid) is route:
            return True
        for other in self._others:  # noqa: SIM110
            if other is route:
                return True
        return False

    def forget_crowding(self) -> None:
        for route_state in self._in_use():
            route_state.forget_crowding()

    def most_chains(self) -> i64:
        if not self._most_chains:
            network, tables = self._planner.network, [plan.table for plan in self._plans]
            self._most_chains = int(FILL * sum([chains_to_fill(network, table) for table in tables])) + 1
        return self._most_chains

    def most_waiting(self) -> i64:
        """So many chains also fill the calendars."""
        chain_time = self.usual[0].lead + self.usual[0].takes + 1
        return self.most_chains() * (3 + self._context.network.base_timeout // chain_time)

    def choose(self, now: i64, avoid: Avoid) -> Route | None:
        if self.first(avoid) is not None and now >= self._reprice_at and self._prices.steer:
            self._reprice(now, avoid)
        self._choices += 1
        best = self._best
        if best is None:
            return None
        if len(self._others):
            least = best.delay(now)
            for other in self._others:
                if (delay := other.delay(now)) < least:
                    best, least = other, delay
        # A price can be more than any wait, and would keep a route idle that the researcher asked for.
        return self._least_busy(now) if self._by_own_rule and best.queue(now) else best

    def _least_busy(self, now: i64) -> Route:
        return min(self._in_use(), key=lambda route: (route.queue(now), route.delay(now)))

    def _reprice(self, now: i64, avoid: Avoid) -> None:
        """A route set that fills relays by itself causes their prices, and would only run from one to the next.

        So the heavier its own load, the more it goes by its routes' waits.
        """
        self._reprice_at = now + REPRICE * self._context.network.base_timeout
        load = 0.0
        for at in range(self._count()):
            load += self._route(at).take_load()
        if (rule := self._prices.rule) is not None:
            named = self._named_by(rule, now, avoid, list(self._in_use()))
            self._use([route for route in named if isinstance(route, RouteState)])
        heaviness = load / float(max(now - self._repriced, 1)) / _HEAVY
        self._repriced = now
        best = self._route(0)
        for at in range(self._count()):
            route_state = self._route(at)
            route_state.update_cost(self._prices)
            best = route_state if route_state.cost < best.cost else best
        steady = best.planned_cost / _DRIFT < best.cost < best.planned_cost * _DRIFT
        if self._choices >= self._patience and not steady and best in self.usual and rule is None:
            self._replan(now, best, avoid)
        price_weight = 1.0 / (1.0 + heaviness * heaviness)
        for at in range(self._count()):
            route_state = self._route(at)
            cost = (
                price_weight * route_state.cost + (1.0 - price_weight) * _HEAVY_PRICE * route_state.first_cost
            )
            route_state.price = cost * self._utility * PRICE

    def _route_on(self, path: Path, avoid: Avoid) -> Route | None:
        plan = self._planner.timetables.on(path, self.need, avoid)
        return None if plan is None else RouteState(self._context, self._planner, plan)

    def _replan(self, now: i64, best: RouteState, avoid: Avoid) -> None:
        """A timetable that spares the dear nodes gives fewer pairs, which is no use if this set makes them dear."""
        self._choices, self._patience = 0, min(2 * self._patience, _RAREST_REPLAN)
        best.planned_cost = best.cost
        filled = best.is_filled(now)
        for plan in self._planner.timetables.replan(best.plan, self._prices, avoid):
            if not filled or plan.table.nodes != best.nodes:
                self._consider(plan, best.cost)
        self._use(self._intact(self.usual, avoid) or self._in_use())

    def _consider(self, plan: Plan, cheapest: float) -> None:
        """A new plan replaces a dearer one on the same route, or adds a route. The first plans' routes all stay."""
        route_states, cost = self.usual, plan.cost_per_utility_at(self._prices)
        same = [
            route_state for route_state in route_states if route_state.node_plan.nodes == plan.table.nodes
        ]
        if cost >= (_GAIN * same[0].cost if same else _DRIFT * cheapest):
            return
        new = RouteState(self._context, self._planner, plan)
        new.cost = new.planned_cost = cost
        if same:
            new.take_over_from(same[0])
            route_states[route_states.index(same[0])] = new
            return
        added = route_states[len(self._plans) :]
        if len(added) >= EXTRA_ROUTES:
            route_states.remove(max(added, key=lambda route_state: route_state.cost))
        route_states.append(new)

    def _intact(self, route_states: list[RouteState], avoid: Avoid) -> list[RouteState]:
        intact = [
            route_state for route_state in route_states if not touches(route_state.node_plan.nodes, avoid)
        ]
        if not avoid or not intact or intact[0].node_plan.grade != CONFIRMED:
            return intact
        # Confirms go round the damage too, and may then take longer than a timetable has to spare.
        router, me = self._planner.router, self._context.me
        usual, now = router.round_trip(me, self.peer, frozenset()), router.round_trip(me, self.peer, avoid)
        return [
            route_state
            for route_state in intact
            if max(now[0] - usual[0], now[1] - usual[1]) <= route_state.plan.slack
        ]
