"""Answers the question that an end has of a request: by which routes, if any, can it be served?"""

from typing import Final, NamedTuple

from swapchain.formats.entries import CONFIRMED, LEASED, LOW_FIDELITY, MEASURED, NO_ROUTE, TOO_FAR
from swapchain.planning.custom import CustomOrder
from swapchain.planning.draft import Draft
from swapchain.planning.greedy import GreedyDraft
from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.orders import ORDERS, Order
from swapchain.planning.plan import Plan
from swapchain.planning.prices import Prices
from swapchain.planning.refusals import no_route_note, too_far_note, too_noisy_note
from swapchain.planning.routes import Router
from swapchain.planning.timing import Terms, Timing
from swapchain.planning.tries import Hop
from swapchain.scenario.model import MIN_FIDELITY, Ask, micros

_MOST_OFFERS: Final = 200_000
_DEAREST: Final = (
    1.6  # a further route may cost this many times the best one's memory time, for the same utility
)
_CRAMPED: Final = (
    0.5  # a plan that loses this much to failed links and to storage may gain from a lower grade
)


class Need(NamedTuple):
    """The part of a request that decides its routes."""

    measure: bool
    hold: int
    confirmed: bool = False
    min_fidelity: float = MIN_FIDELITY


def need_of(ask: Ask) -> Need:
    """As the site will put it when a built-in client asks. No hold is shorter than a microsecond."""
    return Need(ask.kind == "measure", max(micros(ask.hold_ms), 1), False, ask.min_fidelity)


class Offer:
    """Plans, cheapest first. If there is none: a reason, in words too, and the plan that came nearest."""

    def __init__(
        self, plans: list[Plan], reason: int = 0, note: str = "", nearest: Plan | None = None
    ) -> None:
        self.plans = plans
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
        self._offers: dict[tuple[int, int, Need], Offer] = {}

    def offer(self, src: int, dst: int, need: Need) -> Offer:
        """The plans for a network in which every link works."""
        offer = self._offers.get((src, dst, need))
        if offer is None:
            if len(self._offers) >= _MOST_OFFERS:
                self._offers.clear()
            offer = self._offers[src, dst, need] = self.detour(src, dst, need, frozenset())
        return offer

    def detour(self, src: int, dst: int, need: Need, avoid: Avoid) -> Offer:
        network, router = self.network, self.router
        paths = router.diverse(src, dst, avoid)
        if not paths:
            return Offer([], NO_ROUTE, "every route is broken" if avoid else no_route_note(network, src, dst))
        confirms = (0, 0) if need.measure else router.round_trip(src, dst, avoid)
        best: list[Plan] = []
        grades = self._grades(need, confirms)
        for grade in grades:
            terms = Terms(
                grade, need.hold, confirms, network.margin, need.min_fidelity, grades == [CONFIRMED]
            )
            timings = self._timings(paths, terms)
            plans = self._cheapest(timings)
            if not best or (plans and _DEAREST * plans[0].cost_per_utility < best[0].cost_per_utility):
                best = plans
            if best and best[0].linked * best[0].storage_utility > _CRAMPED:
                break
        if best:
            return Offer(best)
        # The last grade is the easiest. It gets dearer routes, and then does without slack.
        others = [router.tightest(src, dst, terms.confirms, avoid), router.shortest(src, dst, avoid)]
        if not all([timing.clean for timing in timings]):
            others.append(router.cleanest(src, dst, avoid))
        others = [path for path in dict.fromkeys(others) if path and path not in paths]
        timings += self._timings(others, terms)
        plans = self._cheapest(timings)
        if not plans and any([timing.slack >= 0 for timing in timings]):
            timings = self._timings(
                paths + others, Terms(terms.grade, need.hold, confirms, 0, need.min_fidelity, terms.strict)
            )
            plans = self._cheapest(timings)
        return Offer(plans) if plans else self._refusal(timings)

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
            priced = Draft(network, self._order, self._aligned, path, plan.terms, prices).best()
            if priced.fits:  # a plan's own costs are free of prices
                spans = network.along(path)
                hops = [Hop(network, spans[i], hop.rounds, hop.width) for i, hop in enumerate(priced.hops)]
                plans.append(Plan(network, Timing(network, plan.terms, hops, priced.schedule)))
        return plans

    def draft(self, path: Path, terms: Terms) -> Draft:
        if self.network.greedy:
            return GreedyDraft(self.network, self._order, self._aligned, path, terms)
        return Draft(self.network, self._order, self._aligned, path, terms)

    def _grades(self, need: Need, confirms: tuple[int, int]) -> list[int]:
        """What the pairs may be, best first."""
        if need.measure:
            return [MEASURED]
        if need.confirmed or self._commit == "confirmed":
            return [CONFIRMED]
        hopeless = confirms[0] + confirms[1] + need.hold > self.network.lifetime
        return [LEASED] if self._commit == "leased" or hopeless else [CONFIRMED, LEASED]

    def _timings(self, paths: list[Path], terms: Terms) -> list[Timing]:
        return [self.draft(path, terms).best() for path in paths]

    def _cheapest(self, timings: list[Timing]) -> list[Plan]:
        fitting = [timing for timing in timings if timing.fits]
        fitting.sort(key=lambda timing: timing.cost_per_utility())
        dearest = _DEAREST * fitting[0].cost_per_utility() if fitting else 0.0
        return [Plan(self.network, timing) for timing in fitting if timing.cost_per_utility() <= dearest]

    def _refusal(self, timings: list[Timing]) -> Offer:
        nearest = timings[0]
        for timing in timings:
            nearest = timing if timing.beats(nearest) else nearest
        plan = Plan(self.network, nearest)
        if plan.slack >= 0:
            return Offer([], LOW_FIDELITY, too_noisy_note(self.network, plan), plan)
        return Offer([], TOO_FAR, too_far_note(self.network, plan), plan)


def _find_order(network: Network, name: str) -> Order:
    """A researcher's own order is tried out at once, so that a mistake in it stops a run before it starts."""
    if name in ORDERS:
        return ORDERS[name]
    order = CustomOrder(name)
    for span in [span for spans in network.spans for span in spans.values()][:1]:
        for hops in range(2, 13):
            order.schedules([Hop(network, span, 1, 1)] * hops)
    return order.schedules
