"""Chooses the routes whose timetables are offered for a need."""

from typing import Final

from swapchain.formats.entries import LOW_FIDELITY, NO_ROUTE, TOO_FAR
from swapchain.planning.need import Need
from swapchain.planning.network import Avoid, Path
from swapchain.planning.offers.reach import Reach
from swapchain.planning.orders import Order
from swapchain.planning.plan_set import DEAREST, MOST_ROUTES, PlanSet
from swapchain.planning.prices import Prices
from swapchain.planning.refusals import (
    no_route_note,
    too_far_note,
    too_noisy_note,
)
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.search import TimetableSearch
from swapchain.planning.timetables.timing import Requirements, Timing
from swapchain.planning.tries import Hop


class TimetableOffers:
    def __init__(self, reach: Reach, order: Order) -> None:
        self._reach: Final = reach
        self._network: Final = reach.network
        self._order: Final = order
        self._aligned: Final[bool] = reach.network.scenario.protocol.order == "auto"

    def offer(self, src: int, dst: int, need: Need, avoid: Avoid) -> PlanSet:
        network, router, custom = self._network, self._reach.router, self._reach.own_route
        paths = (
            router.diverse(src, dst, avoid)
            if custom is None
            else custom.paths(src, dst, avoid, network.window)
        )
        if not paths and custom is not None:
            return PlanSet(
                [],
                NO_ROUTE,
                f"protocol.route gave no route from {network.names[src]} to {network.names[dst]}",
            )
        if not paths:
            return PlanSet(
                [], NO_ROUTE, "every route is broken" if avoid else no_route_note(network, src, dst)
            )
        requirements = self._reach.requirements(src, dst, need, avoid, network.margin)
        timings = self._timings(paths, requirements)
        plans = self._cheapest(timings)
        if plans:
            return PlanSet(plans)
        # It gets dearer routes, and then does without slack.
        others = [router.tightest(src, dst, requirements.confirms, avoid), router.shortest(src, dst, avoid)]
        if not all([timing.clean for timing in timings]):
            others.append(router.cleanest(src, dst, avoid))
        others = [path for path in dict.fromkeys(others) if path and path not in paths and custom is None]
        timings += self._timings(others, requirements)
        plans = self._cheapest(timings)
        tight = self._reach.requirements(src, dst, need, avoid, 0)
        if not plans and (need.within or any([timing.slack >= 0 for timing in timings])):
            timings = self._timings(paths + others, tight)
            plans = self._cheapest(timings)
        if not plans and custom is None:  # a refusal is final, so no route may be left untried
            rest = [
                path for path in self._reach.possible(src, dst, tight, avoid) if path not in paths + others
            ]
            timings += self._timings(rest, tight)
            fitting = [path for i, path in enumerate(rest) if timings[i - len(rest)].fits]
            plans = self._cheapest(self._timings(fitting, requirements)) or self._cheapest(timings)
        return PlanSet(plans) if plans else self._refusal(timings)

    def replan(self, plan: Plan, prices: Prices, avoid: Avoid) -> list[Plan]:
        """The best timetables at these prices for a plan's route, and for the route that now seems cheapest."""
        network, path = self._network, plan.table.nodes
        # A link holds each of its nodes for about its round trip, which is that share of the route's.
        other = self._reach.cheapest_path(path, plan.round_trip / plan.cost_at(prices), prices, avoid)
        paths = [path, other] if other and other != path else [path]
        plans: list[Plan] = []
        for path in paths:
            priced = TimetableSearch(
                network, self._order, self._aligned, path, plan.requirements, prices
            ).best()
            if priced.fits:  # a plan's own costs are free of prices
                spans = network.along(path)
                hops = [Hop(network, spans[i], hop.rounds, hop.width) for i, hop in enumerate(priced.hops)]
                plans.append(
                    Plan(network, Timing(network, plan.requirements, priced.noise, hops, priced.schedule))
                )
        return plans

    def on(self, path: Path, need: Need, avoid: Avoid) -> Plan | None:
        for slack in (self._network.margin, 0):
            timing = self.search_for(
                path, self._reach.requirements(path[0], path[-1], need, avoid, slack)
            ).best()
            if timing.fits:
                return Plan(self._network, timing)
        return None

    def search_for(self, path: Path, requirements: Requirements) -> TimetableSearch:
        return TimetableSearch(self._network, self._order, self._aligned, path, requirements)

    def _timings(self, paths: list[Path], requirements: Requirements) -> list[Timing]:
        return [self.search_for(path, requirements).best() for path in paths]

    def _cheapest(self, timings: list[Timing]) -> list[Plan]:
        fitting = [timing for timing in timings if timing.fits]
        fitting.sort(key=lambda timing: timing.cost_per_utility())
        if self._reach.own_route is not None:  # the researcher has chosen these routes, whatever they cost
            return [Plan(self._network, timing) for timing in fitting]
        dearest = DEAREST * fitting[0].cost_per_utility() if fitting else 0.0
        return [
            Plan(self._network, timing)
            for timing in fitting[:MOST_ROUTES]
            if timing.cost_per_utility() <= dearest
        ]

    def _refusal(self, timings: list[Timing]) -> PlanSet:
        nearest = timings[0]
        for timing in timings:
            nearest = timing if timing.beats(nearest) else nearest
        plan = Plan(self._network, nearest)
        if plan.slack >= 0:
            return PlanSet([], LOW_FIDELITY, too_noisy_note(self._network, plan, nearest.spare_storage), plan)
        return PlanSet([], TOO_FAR, too_far_note(self._network, plan), plan)
