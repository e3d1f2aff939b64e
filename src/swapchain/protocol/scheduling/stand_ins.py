"""Circuits that purify stand in for a request's timetables, while a link is too slow for those to keep its fidelity."""

from typing import Final

from mypy_extensions import i64

from swapchain.planning.need import Need
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.planner import Planner
from swapchain.planning.routes.router import Avoid
from swapchain.protocol.context import NodeContext
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.circuit_routes import CircuitRouteSet
from swapchain.protocol.scheduling.route_set import RouteSet


def _purified(planner: Planner, me: i64, chains: RouteSet) -> PlanSet:
    """Nothing, if a timetable will do."""
    offer = planner.detour(me, chains.peer, chains.need, frozenset(), True, chains.searches)
    return offer if offer.purifies() and not offer.plans else PlanSet([])


class _StandIn(CircuitRouteSet):
    def __init__(
        self, context: NodeContext, delays: KnownDelays, prices: HeardPrices, chains: RouteSet, offer: PlanSet
    ) -> None:
        super().__init__(context, delays, prices, chains, offer, False)
        self.offer, self.stands_in = chains.offer, True  # no fault changes what a request is offered

    def fresh_offer(self) -> PlanSet:
        return _purified(self._planner, self._context.me, self._chains)

    def serving(self, now: i64) -> RouteSet:
        return self if self.fits else self._chains


class StandIns:
    def __init__(self, context: NodeContext, delays: KnownDelays, prices: HeardPrices) -> None:
        self._context: Final = context
        self._delays: Final = delays
        self._prices: Final = prices
        self._sets: Final[dict[tuple[int, Need], RouteSet]] = {}
        self._in_vain: Final[dict[tuple[int, Need], Planner]] = {}  # the planner that last had none

    def clear(self) -> None:
        self._sets.clear()
        self._in_vain.clear()

    def serving(self, chains: RouteSet, avoid: Avoid) -> RouteSet:
        """The set itself, unless it has timetables that need a stand-in, and there is one."""
        if not chains.needs_stand_in(avoid):
            return chains
        planner, key = self._delays.planner, (chains.peer, chains.need)
        if key not in self._sets and not (key in self._in_vain and self._in_vain[key].is_like(planner)):
            offer = _purified(planner, self._context.me, chains)
            if offer.serves():
                self._sets[key] = _StandIn(self._context, self._delays, self._prices, chains, offer)
            else:
                self._in_vain[key] = planner
        stand_in = self._sets.get(key)
        return chains if stand_in is None or stand_in.first(avoid) is None or not stand_in.fits else stand_in
