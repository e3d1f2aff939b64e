"""Offers circuits that purify, and remembers each search for their schemes."""

from typing import Final

from swapchain.formats.entries import LOW_FIDELITY
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.need import Need
from swapchain.planning.network import Avoid, ExtraDelays, Path
from swapchain.planning.offers.reach import Reach
from swapchain.planning.plan_set import PlanSet, only_circuits
from swapchain.planning.purification.earlier import EarlierSearches
from swapchain.planning.purification.route import PurifiedRoute, Trial
from swapchain.planning.purification.search import Known, SchemeSearch, may_purify
from swapchain.planning.purification.shortfall import Shortfall
from swapchain.planning.routes.router import touches
from swapchain.planning.schedule import Window
from swapchain.planning.timetables.timing import Requirements

_MOST_TRIALS: Final = 1000
_SHORT_HOLD: Final = 1000  # the shortest that a site chooses by itself

# Routes, their need, and the delays and hops of the sites' messages.
_Question = tuple[tuple[Path, ...], Need, tuple[int, int], tuple[int, int]]
# Two sites, their need, the delays and hops of their messages, and the slower links and stages of a scheme's route.
_Retiming = tuple[int, int, Need, tuple[int, int], tuple[int, int], ExtraDelays, Window]


class Offers:
    """What a search asks of the planner: its answers to other needs, and to the other end."""

    def offer(self, src: int, dst: int, need: Need, pairs: int = 1) -> PlanSet:
        raise NotImplementedError

    def detour(
        self, src: int, dst: int, need: Need, avoid: Avoid, by_circuit: bool = False,
        earlier: EarlierSearches | None = None,
    ) -> PlanSet:  # fmt: skip
        raise NotImplementedError


class PurifiedOffers:
    def __init__(self, planner: Offers, reach: Reach, nominal: "PurifiedOffers | None") -> None:
        self._planner: Final = planner
        self._reach: Final = reach
        self._network: Final = reach.network
        self._nominal: Final = nominal
        # Loss looks like ever new damage, most of which leaves the same routes to rehearse.
        self._trials: dict[tuple[_Question, int, float], Trial | Shortfall] = {}
        self._soonest_trials: dict[_Question, Trial | None] = {}
        self._known: Known = {} if nominal is None else nominal._known  # noqa: SLF001
        self._retimings: dict[_Retiming, Trial | None] = {} if nominal is None else nominal._retimings  # noqa: SLF001

    def offer(
        self, offer: PlanSet, timetables: PlanSet, need: Need, avoid: Avoid, earlier: EarlierSearches | None = None
    ) -> PlanSet:  # fmt: skip
        """The offer or, in place of a refusal for its fidelity, circuits that purify."""
        nearest = timetables.plans[0] if timetables.plans else timetables.nearest
        if offer.reason != LOW_FIDELITY or nearest is None or not may_purify(self._network):
            return offer
        paths = [nearest.table.nodes]
        src, dst = paths[0][0], paths[0][-1]
        if src > dst and not avoid:
            theirs = (
                self._planner.offer(dst, src, need)
                if earlier is None
                else self._planner.detour(dst, src, need, avoid, True, earlier)
            )
            return theirs if theirs.reason == LOW_FIDELITY or theirs.purifies() else offer
        earlier, requirements = (
            earlier or EarlierSearches(),
            self._reach.requirements(src, dst, need, avoid, 0),
        )
        search = SchemeSearch(self._network, requirements, self._known)
        if (
            retimed := self.retimed(src, dst, need, avoid) or earlier.retimed(self._network, search)
        ) is not None:
            return only_circuits([PurifiedRoute(retimed)], nearest)
        if earlier.failed_on(self._network):
            return offer
        if self._reach.own_route is None:
            paths += [
                self._reach.router.cleanest(src, dst, avoid),
                self._reach.router.shortest(src, dst, avoid),
            ]
        paths = [path for path in dict.fromkeys(paths) if path]
        possible = self._reach.possible(src, dst, requirements, avoid)
        trial = self._trial(paths, possible, need, requirements, nearest.fidelity)
        if isinstance(trial, Shortfall):
            offer.shortfall = trial
            earlier.on_failed(self._network)
            return offer
        earlier.on_found(trial)
        return only_circuits([PurifiedRoute(trial)], nearest)

    def soonest_trial(self, src: int, dst: int, need: Need, avoid: Avoid) -> Trial | None:
        """One search serves all deadlines. It starts from the scheme that a request with ample time would get."""
        ample = Need(need.measure, need.hold, need.confirmed, need.min_fidelity, need.leased, 0, -1)
        need = Need(
            need.measure, need.hold, need.confirmed, need.min_fidelity, need.leased, FOREVER, need.asker
        )
        requirements = self._reach.requirements(src, dst, need, avoid, 0)
        paths = self._reach.possible(src, dst, requirements, avoid)
        key = tuple(paths), need, requirements.messages, requirements.message_hops
        if key not in self._soonest_trials:
            if len(self._soonest_trials) >= _MOST_TRIALS:
                self._soonest_trials.clear()
            search = SchemeSearch(self._network, requirements, self._known)
            usual = self._planner.offer(src, dst, ample).circuits
            first = search.again(usual[0].trial) if usual and isinstance(usual[0], PurifiedRoute) else None
            first = first if first is not None and first.scheme.tree.path in paths else None
            self._soonest_trials[key] = search.soonest(paths, need.asker, first)
        return self._soonest_trials[key]

    def retimed(self, src: int, dst: int, need: Need, avoid: Avoid) -> Trial | None:
        """The map's own scheme, if it still serves on the slower links. A search would stop the site for seconds.

        It never starts from that of other delays, so that no answer depends on what was asked before.
        """
        usual = [] if self._nominal is None else self._nominal._planner.offer(src, dst, need, 0).circuits  # noqa: SLF001
        route = usual[0] if usual else None
        if not isinstance(route, PurifiedRoute) or route.nodes[0] != src or touches(route.nodes, avoid):
            return None
        old, new = route.timing.requirements, self._reach.requirements(src, dst, need, avoid, 0)
        new.within, slowed = old.within, self._network.slowed_along(route.nodes)
        as_mapped = not slowed and self._network.links_along(route.nodes) == route.timing.network.links_along(
            route.nodes
        )
        if as_mapped and new.messages == old.messages and new.message_hops == old.message_hops:
            return route.trial
        key = src, dst, need, new.messages, new.message_hops, slowed, self._network.window_along(route.nodes)
        if key not in self._retimings:
            if len(self._retimings) >= _MOST_TRIALS:
                self._retimings.clear()
            self._retimings[key] = SchemeSearch(self._network, new, self._known).retimed(route.trial)
        return self._retimings[key]

    def _trial(
        self, likely: list[Path], possible: list[Path], need: Need, requirements: Requirements, unpurified: float
    ) -> Trial | Shortfall:  # fmt: skip
        """A site plans for two grades and three holds before it refuses, so the easiest of those answers for all."""
        question = tuple(likely + possible), need, requirements.messages, requirements.message_hops
        key = question, len(likely), unpurified
        if key in self._trials:
            return self._trials[key]
        network, paths, trial = self._network, list(dict.fromkeys(likely + possible)), None
        easiest = Need(
            need.measure, min(need.hold, _SHORT_HOLD), False, need.min_fidelity, not need.measure, 0, -1
        )
        src, dst = sorted([likely[0][0], likely[0][-1]])
        easier = (
            None
            if need == easiest or self._nominal is not None
            else self._planner.offer(src, dst, easiest).shortfall
        )
        search = SchemeSearch(network, requirements, self._known)
        if easier is None:
            trial = search.best(likely, paths)
        if len(self._trials) >= _MOST_TRIALS:
            self._trials.clear()
        self._trials[key] = trial or Shortfall(
            network, requirements, paths, unpurified, self._known, easier, search.paid
        )
        return self._trials[key]
