"""The planner, which finds the routes and timetables that can serve a request, or says why there are none."""

from typing import Final, NamedTuple

from swapchain.formats.entries import CONFIRMED, LEASED, LOW_FIDELITY, MEASURED, NO_ROUTE, TOO_FAR
from swapchain.formats.scenario_model import MIN_FIDELITY, Ask, micros
from swapchain.planning.circuits import CircuitRoute
from swapchain.planning.greedy import GreedySearch
from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.orders import ORDERS, Order
from swapchain.planning.plan import Plan
from swapchain.planning.plugins import CustomOrder
from swapchain.planning.prices import Prices
from swapchain.planning.refusals import no_route_note, too_far_note, too_noisy_note
from swapchain.planning.routes import Router
from swapchain.planning.timetable_search import TimetableSearch
from swapchain.planning.timing import Requirements, Timing
from swapchain.planning.tries import Hop
from swapchain.policies.loading import find_policy

_MOST_OFFERS: Final = 200_000
_DEAREST: Final = 1.6  # a further route may cost so many times the best one, for the same utility
_LOSSY_PLAN: Final = 0.5  # a plan that loses this much to failed links and storage may suit a lower grade


class Need(NamedTuple):
    """The part of a request that decides its routes."""

    measure: bool
    hold: int
    confirmed: bool = False
    min_fidelity: float = MIN_FIDELITY


def need_of(ask: Ask) -> Need:
    """As the site will put it when a built-in client asks. No hold is shorter than a microsecond."""
    return Need(ask.kind == "measure", max(micros(ask.hold_ms), 1), False, ask.min_fidelity)


class PlanSet:
    """Plans, cheapest first. If there is none: a reason, in words too, and the plan that came nearest."""

    def __init__(
        self, plans: list[Plan], reason: int = 0, note: str = "", nearest: Plan | None = None
    ) -> None:
        self.plans = plans
        self.circuits: list[CircuitRoute] = []  # if there are any, they serve in place of the plans
        self.reason = reason
        self.note = note
        self.nearest = nearest


class Planner:
    def __init__(self, network: Network) -> None:
        protocol = network.scenario.protocol
        self.network = network
        self.router = Router(network)
        self._order = _find_order(network, protocol.order)
        self._aligned: bool = protocol.order == "auto"
        self._commit: str = protocol.commit
        self.policy = find_policy(protocol.order, protocol.policy)
        self._offers: dict[tuple[int, int, Need], PlanSet] = {}

    def offer(self, src: int, dst: int, need: Need) -> PlanSet:
        """The plans for a network in which every link works."""
        offer = self._offers.get((src, dst, need))
        if offer is None:
            if len(self._offers) >= _MOST_OFFERS:
                self._offers.clear()
            offer = self._offers[src, dst, need] = self.detour(src, dst, need, frozenset())
        return offer

    def detour(self, src: int, dst: int, need: Need, avoid: Avoid) -> PlanSet:
        offer = self._timetables(src, dst, need, avoid)
        network = self.network
        if network.scenario.protocol.scheduler != "calendar":
            offer.circuits = [
                CircuitRoute(network, plan.table.nodes, plan.requirements)
                for plan in offer.plans
                if network.greedy or plan.chance < 0.3
            ]
        return offer

    def _timetables(self, src: int, dst: int, need: Need, avoid: Avoid) -> PlanSet:
        network, router = self.network, self.router
        paths = router.diverse(src, dst, avoid)
        if not paths:
            return PlanSet(
                [], NO_ROUTE, "every route is broken" if avoid else no_route_note(network, src, dst)
            )
        confirms = (0, 0) if need.measure else router.round_trip(src, dst, avoid)
        best: list[Plan] = []
        grades = self._grades(need, confirms)
        for grade in grades:
            requirements = Requirements(
                grade, need.hold, confirms, network.margin, need.min_fidelity, grades == [CONFIRMED]
            )
            timings = self._timings(paths, requirements)
            plans = self._cheapest(timings)
            if not best or (plans and _DEAREST * plans[0].cost_per_utility < best[0].cost_per_utility):
                best = plans
            if best and best[0].linked * best[0].storage_utility > _LOSSY_PLAN:
                break
        if best:
            return PlanSet(best)
        # The last grade is the easiest. It gets dearer routes, and then does without slack.
        others = [router.tightest(src, dst, requirements.confirms, avoid), router.shortest(src, dst, avoid)]
        if not all([timing.clean for timing in timings]):
            others.append(router.cleanest(src, dst, avoid))
        others = [path for path in dict.fromkeys(others) if path and path not in paths]
        timings += self._timings(others, requirements)
        plans = self._cheapest(timings)
        if not plans and any([timing.slack >= 0 for timing in timings]):
            timings = self._timings(
                paths + others,
                Requirements(
                    requirements.grade, need.hold, confirms, 0, need.min_fidelity, requirements.strict
                ),
            )
            plans = self._cheapest(timings)
        return PlanSet(plans) if plans else self._refusal(timings)

    def replan(self, plan: Plan, prices: Prices, avoid: Avoid) -> list[Plan]:
        """The best timetables at these prices for a plan's route, and for the route that now seems cheapest."""
        network, path = self.network, plan.table.nodes
        # A link holds each of its nodes for about its round trip, which is that share of the route's.
        scale = plan.round_trip / plan.cost_at(prices)
        shares = {node: scale * extra / network.memories[node] for node, extra in prices.surcharges.items()}
        other = self.router.cheapest(path[0], path[-1], shares, avoid)
        paths = [path, other] if other and other != path else [path]
        plans: list[Plan] = []
        for path in paths:
            priced = TimetableSearch(
                network, self._order, self._aligned, path, plan.requirements, prices
            ).best()
            if priced.fits:  # a plan's own costs are free of prices
                spans = network.along(path)
                hops = [Hop(network, spans[i], hop.rounds, hop.width) for i, hop in enumerate(priced.hops)]
                plans.append(Plan(network, Timing(network, plan.requirements, hops, priced.schedule)))
        return plans

    def search_for(self, path: Path, requirements: Requirements) -> TimetableSearch:
        if self.network.greedy:
            return GreedySearch(self.network, self._order, self._aligned, path, requirements)
        return TimetableSearch(self.network, self._order, self._aligned, path, requirements)

    def _grades(self, need: Need, confirms: tuple[int, int]) -> list[int]:
        """What the pairs may be, best first."""
        if need.measure:
            return [MEASURED]
        if need.confirmed or self._commit == "confirmed":
            return [CONFIRMED]
        hopeless = confirms[0] + confirms[1] + need.hold > self.network.lifetime
        return [LEASED] if self._commit == "leased" or hopeless else [CONFIRMED, LEASED]

    def _timings(self, paths: list[Path], requirements: Requirements) -> list[Timing]:
        return [self.search_for(path, requirements).best() for path in paths]

    def _cheapest(self, timings: list[Timing]) -> list[Plan]:
        fitting = [timing for timing in timings if timing.fits]
        fitting.sort(key=lambda timing: timing.cost_per_utility())
        dearest = _DEAREST * fitting[0].cost_per_utility() if fitting else 0.0
        return [Plan(self.network, timing) for timing in fitting if timing.cost_per_utility() <= dearest]

    def _refusal(self, timings: list[Timing]) -> PlanSet:
        nearest = timings[0]
        for timing in timings:
            nearest = timing if timing.beats(nearest) else nearest
        plan = Plan(self.network, nearest)
        if plan.slack >= 0:
            return PlanSet([], LOW_FIDELITY, too_noisy_note(self.network, plan), plan)
        return PlanSet([], TOO_FAR, too_far_note(self.network, plan), plan)


def _find_order(network: Network, name: str) -> Order:
    """A researcher's own order is tried out at once, so that a mistake in it stops a run before it starts."""
    if name in ORDERS:
        return ORDERS[name]
    order = CustomOrder(name)
    for span in [span for spans in network.spans for span in spans.values()][:1]:
        for hops in range(2, 13):
            order.schedules([Hop(network, span, 1, 1)] * hops)
    return order.schedules
