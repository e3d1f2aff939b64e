"""The routes that serve one kind of request to one peer, behind one interface for chains and for circuits.

`ChainRouteSet` books a timetable for each pair. `CircuitRouteSet` books circuits, each of which makes many pairs.
Admission and the queues treat both alike, and all that differs between them is a field or a method here.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.planning.booking.route import Route
from swapchain.planning.need import Need
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.purification.earlier import EarlierSearches
from swapchain.planning.routes.router import Avoid, Path
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.routing.route_rule import RouteRule

REPRICE: Final = 4  # base timeouts between two looks at the nodes' prices
EXTRA_ROUTES: Final = 2  # that a set may find for itself, beyond those that it was offered
PRICE: Final = 30.0  # the waiting that is worth as much as all of one node's memories for the same time
_MOST_NAMED: Final = 64  # routes of a researcher's own rule that a set remembers


def _paths_of(offer: PlanSet) -> list[Path]:
    return [plan.table.nodes for plan in offer.plans] + [route.nodes for route in offer.circuits]


class RouteSet:
    usual_route: Route  # the best one of an undamaged network. A set that has a `reason` has none

    def __init__(
        self, context: NodeContext, delays: KnownDelays, prices: HeardPrices, peer: i64, need: Need, offer: PlanSet
    ) -> None:  # fmt: skip
        # Every request reads the fields up to `_reprice_at`.
        self.reason: i64 = offer.reason  # why no route will do, or 0
        self.fits = True  # Some route works with the delays that the links have now.
        # Whether the scenario's schedule changes a link of the offered routes.
        self.scheduled = any([bool(context.network.schedule.along(path)) for path in _paths_of(offer)])
        self.stands_in = False  # It replaces timetables while a link is too slow for them.
        self.hurried: Final[bool] = need.within != 0  # Its plans are for a close deadline.
        self._by_own_rule: Final = delays.nominal.own_route is not None

        # The next two have the values for chains.
        self.only_sequencer_books = False
        self.books_early = True  # A booking may leave before its request is on a disk, and carry the request.
        self.offer = offer
        self.ample: i64 = NEVER  # the least time that has been found enough for a request of this site
        self._reprice_at: i64 = 0

        self.pairs_planned = 1  # the demand for which the planner is asked how the routes fare over a pass
        self.peer: Final = peer
        self.need: Final = need
        self.searches: Final = EarlierSearches()
        self._context: Final = context
        self._delays: Final = delays
        self._planner = delays.nominal  # the one whose delays its routes allow for
        self._prices: Final = prices
        self._named: dict[Path, Route | None] = {}  # by that rule, with None for a route that does not fit
        self._named_for: Avoid | None = None

    def first(self, avoid: Avoid) -> Route | None:
        """The best route that is not broken."""
        raise NotImplementedError

    def has(self, route: Route, avoid: Avoid) -> bool:
        """Whether the route may still be booked."""
        raise NotImplementedError

    def choose(self, now: i64, avoid: Avoid) -> Route | None:
        """The route that should give a pair soonest, counting what its memory time costs others, and its fidelity."""
        raise NotImplementedError

    def most_chains(self) -> i64:
        """The pairs that one request may have under way: enough to keep the routes busy, as more only delay others."""
        raise NotImplementedError

    def most_waiting(self) -> i64:
        """The same under a researcher's own `queue`, which can choose a request only while it has a pair waiting."""
        return self.most_chains()

    def serving(self, now: i64) -> "RouteSet":
        """The set that is to make the next pair."""
        return self

    def is_back(self, now: i64) -> bool:
        """Whether it takes over a pair that a chain has failed to make in its place."""
        return False

    def needs_stand_in(self, avoid: Avoid) -> bool:
        """Whether circuits that purify should be looked for, to serve its requests while a link is slow."""
        return False

    def on_delivered(self, now: i64, first_booked: i64) -> None:
        """One of its pairs has been delivered."""

    def fresh_offer(self) -> PlanSet:
        """The plans for the latest delays, with the grade of the first offer."""
        return self.offer if self._planner is self._delays.nominal else self._slowed_offer()

    def _slowed_offer(self) -> PlanSet:
        raise NotImplementedError

    def _route_on(self, path: Path, avoid: Avoid) -> Route | None:
        """None if the path does not fit the set's requests."""
        raise NotImplementedError

    def is_outdated(self, paths: list[Path]) -> bool:
        """Goes over to the site's latest delays. Returns whether that matters for a set with these routes."""
        old, new, me = self._planner, self._delays.planner, self._context.me
        if old.is_like(new):
            return False
        self._planner, nothing = new, frozenset[tuple[int, int]]()
        paths += _paths_of(self.offer)
        return (
            not self.fits
            or (old.network.closed != new.network.closed and self.scheduled)
            or any([old.network.links_along(path) != new.network.links_along(path) for path in paths])
            or any([old.network.slowed_along(path) != new.network.slowed_along(path) for path in paths])
            or old.router.round_trip(me, self.peer, nothing) != new.router.round_trip(me, self.peer, nothing)
        )

    def _named_by(self, rule: RouteRule, now: i64, avoid: Avoid, routes: list[Route]) -> list[Route]:
        """The routes that a researcher's own rule wants in place of these. If none of them fits, these stay."""
        if self._named_for is not avoid or len(self._named) > _MOST_NAMED:
            self._named, self._named_for = {route.nodes: route for route in routes}, avoid
        waits = {path: route.wait(now) for path, route in self._named.items() if route is not None}
        paths = rule.paths(now, self.peer, avoid, waits, self._planner.network.window)
        for path in paths:
            if path not in self._named:
                self._named[path] = self._route_on(path, avoid)
        return [route for path in paths if (route := self._named[path]) is not None] or routes
