"""The planner, which finds the routes and timetables that can serve a request, or says why there are none."""

from functools import partial
from math import ceil, fsum, log, log1p
from typing import Final, NamedTuple

from swapchain.formats.entries import CONFIRMED, LEASED, LOW_FIDELITY, MEASURED, NO_ROUTE, TOO_FAR
from swapchain.formats.scenario_model import MIN_FIDELITY, Ask, micros
from swapchain.planning.circuits import soonest
from swapchain.planning.circuits.choice import MANY, Choice, keeps_to_cutoff
from swapchain.planning.circuits.plan import is_prescribed
from swapchain.planning.circuits.pooling import asks_to_pool, pools_in_a_crowd
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.soonest import UNLUCKY, USUAL
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.fidelity_bound import FidelityBound
from swapchain.planning.network import Avoid, ExtraDelays, Network, Path
from swapchain.planning.orders import ORDERS, Order
from swapchain.planning.prices import Prices
from swapchain.planning.purification.earlier import EarlierSearches
from swapchain.planning.purification.route import PurifiedRoute, Trial
from swapchain.planning.purification.search import Known, SchemeSearch, has_circuits, may_purify
from swapchain.planning.purification.shortfall import Shortfall
from swapchain.planning.refusals import (
    NoisyCircuits,
    bound_note,
    no_circuit,
    no_route_note,
    too_far_note,
    too_noisy_note,
)
from swapchain.planning.routes.custom_route import CustomRoute
from swapchain.planning.routes.router import Router, touches
from swapchain.planning.timetables.custom_order import CustomOrder
from swapchain.planning.timetables.expected import mean_fidelity, timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.search import TimetableSearch
from swapchain.planning.timetables.timing import Requirements, Timing
from swapchain.planning.tries import Hop, link_chance
from swapchain.plugins.mistakes import Mistakes
from swapchain.plugins.own_code import OwnCode
from swapchain.policies.actions import Policy
from swapchain.policies.custom_admit import CustomAdmit
from swapchain.policies.custom_queue import CustomQueue
from swapchain.policies.custom_switch import CustomSwitch
from swapchain.policies.loading import find_policy

_SPARE_OFFERS: Final = 512  # for outside clients, who may ask for other terms each time
_OFFERS_AN_ASK: Final = 4  # two grades, from either end
_MOST_TRIALS: Final = 1000
_MOST_SLOWED: Final = 4  # planners that are remembered
_SHORT_HOLD: Final = 1000  # the shortest that a site chooses by itself
HOPELESS: Final = 1e-6  # a chance of a pair. It is so small that no error in an estimate can matter
_MISSES: Final = 0.15  # of requests, for a deadline that is called enough
NO_CIRCUITS: Final = 1 << 62
_MOST_ROUTES: Final = 4  # of timetables. Circuits may have the quickest route as well
_DEAREST: Final = 1.6  # a further route may cost so many times the best one, for the same utility


class Need(NamedTuple):
    """The part of a request that decides its routes."""

    measure: bool
    hold: int
    confirmed: bool = False
    min_fidelity: float = MIN_FIDELITY
    leased: bool = False  # once the planner has `graded` a need to keep, either this or `confirmed` is set
    within: int = 0  # the time until the deadline, if the cheapest plans are too slow for that
    asker: int = -1  # with `within`, the site that takes the request


def need_of(ask: Ask) -> Need:
    """As the site will put it when a built-in client asks. No hold is shorter than a microsecond."""
    return Need(ask.kind == "measure", max(micros(ask.hold_ms), 1), False, ask.min_fidelity)


# Two sites, their need, the delays and hops of their messages, and the slower links of a scheme's route.
_Retiming = tuple[int, int, Need, tuple[int, int], tuple[int, int], ExtraDelays]


class PlanSet:
    """Plans, cheapest first. If there is none: a reason, in words too, and the plan that came nearest."""

    def __init__(
        self, plans: list[Plan], reason: int = 0, note: str | NoisyCircuits = "", nearest: Plan | None = None
    ) -> None:
        self.plans = plans
        self.circuits: list[CircuitRoute] = []  # if there are any, they serve in place of the timetables
        self.circuits_from = NO_CIRCUITS  # for fewer pairs than this, the planner offers no circuits
        self.choice: Choice | None = None
        self.by_circuit: PlanSet | None = None  # the offer for more
        self.reason = reason
        self._note: Final = note
        self._bound_note = ""
        self.fidelity_bound: float | None = None  # of a refusal for fidelity: no plan can deliver more
        self.ruled_out: bool | None = None  # by that bound. Otherwise the planner has only found no plan
        self.shortfall: Shortfall | None = None
        self.nearest = nearest
        self.ample: dict[
            int, int
        ] = {}  # by asker: the least time that has been found enough for all its plans
        self.quickest: dict[int, Need] = {}  # by asker: the need that has the quickest plan of all
        self._rough_rate = -1.0

    @property
    def note(self) -> str:
        cause = self._note if isinstance(self._note, str) else self._note.note()
        return cause + self._bound_note + ("" if self.shortfall is None else self.shortfall.words())

    def set_bound(self, bound: float, min_fidelity: float) -> None:
        self.fidelity_bound, self.ruled_out = bound, min_fidelity >= bound
        self._bound_note = bound_note(bound, min_fidelity)

    def serves(self) -> bool:
        """Where circuits have to purify, there is no timetable."""
        return bool(self.plans or self.circuits)

    def purifies(self) -> bool:
        return bool(self.circuits and self.circuits[0].timing.stages)

    def times(self, asker: int, luck: int) -> list[int]:
        """For each of its routes, a request needs more time than this."""
        return [route.soonest(asker, luck) for route in self.circuits] or [
            plan.soonest for plan in self.plans
        ]

    def has_time(self, asker: int, allowed: int) -> bool:
        """Whether a request needs no luck with the jitter or with purification, on any of its routes."""
        if self.circuits:
            return all([route.has_time(asker, allowed) for route in self.circuits])
        return all([allowed > plan.soonest for plan in self.plans])

    def enough(self, asker: int) -> float:
        """A time in which most requests are served on an idle route."""
        if self.circuits:
            return self.circuits[0].enough(asker)
        plan = self.plans[0]
        return float(plan.soonest) * ceil(
            log(_MISSES) / log1p(-min(max(plan.chance, 1e-100), 1 - _MISSES / 2))
        )

    def hopeless(self, network: Network, allowed: int) -> bool:
        """Whether its pairs are too rare for one to come in so much time."""
        likely = bool(self.plans) and self.plans[0].chance >= HOPELESS
        return not likely and allowed * self.rough_rate(network) < HOPELESS

    def nodes(self) -> Path:
        """Of its first route."""
        return self.circuits[0].nodes if self.circuits else self.plans[0].table.nodes

    def grade(self) -> int:
        """That most of its pairs should have."""
        return self.circuits[0].timing.grade if self.circuits else self.plans[0].table.grade

    def fidelity(self, network: Network) -> float:
        """The first route's mean, more quickly and roughly than a rehearsal has it."""
        return self.circuits[0].fidelity if self.circuits else mean_fidelity(network, self.plans[0], 16)

    def rough_rate(self, network: Network) -> float:
        """Pairs a microsecond on the quickest route, from the formulas alone."""
        if self._rough_rate < 0:
            self._rough_rate = max(
                [route.usual.rate * below_floor(network, route.nodes) for route in self.circuits]
                or [timetable_rate(network, plan) for plan in self.plans]
            )
        return self._rough_rate


def below_floor(network: Network, path: Path) -> float:
    """A route is planned as if no try were rarer than a floor. Its worst link is so much slower."""
    return min([span.success / link_chance(span, 1) for span in network.along(path)])


def _grade(need: Need) -> int:
    return MEASURED if need.measure else LEASED if need.leased else CONFIRMED


def _only(circuits: list[CircuitRoute], nearest: Plan | None) -> PlanSet:
    """An offer that has no timetables."""
    offer = PlanSet([], nearest=nearest)
    offer.circuits, offer.circuits_from = circuits, 0
    return offer


def _circuits_from(choice: Choice) -> int:
    return choice.fewest if choice.fewest <= MANY else NO_CIRCUITS


def _in_time(need: Need, luck: int, timing: CircuitTiming) -> bool:
    return soonest.by_circuit(timing, need.asker, luck) < need.within


class Planner:
    def __init__(self, network: Network, nominal: "Planner | None" = None) -> None:
        """One for a slowed network shares the researcher's own functions and its rehearsals with the `nominal` one."""
        protocol = network.scenario.protocol
        self.network = network
        self.router = Router(network)
        self.own_code: OwnCode = OwnCode(network.scenario) if nominal is None else nominal.own_code
        self.mistakes: Mistakes = self.own_code.mistakes
        self._order: Order
        self.policy: Policy
        self.own_route: CustomRoute | None
        if nominal is None:
            self._order = ORDERS.get(protocol.order) or CustomOrder(network, protocol.order, self.own_code)
            self.policy = find_policy(protocol.order, protocol.policy, self.own_code)
            self.own_route = CustomRoute(network, protocol.route, self.own_code) if protocol.route else None
        else:
            self._order, self.own_route = nominal._order, nominal.own_route  # noqa: SLF001
            self.policy = nominal.policy
        self.own_admit = (
            CustomAdmit(network.scenario, self.own_code) if protocol.admit and nominal is None else None
        )
        self.own_queue = (
            CustomQueue(network.scenario, self.own_code) if protocol.queue and nominal is None else None
        )
        self.switch: CustomSwitch | None = None
        if nominal is None and protocol.switch:
            self.switch = CustomSwitch(protocol.switch, self.own_code)
        self._aligned: bool = protocol.order == "auto"
        self._commit: str = protocol.commit
        self._offers: dict[tuple[int, int, Need], PlanSet] = {}
        asks = {row.ask for row in network.scenario.demand} | {row.ask for row in network.scenario.arrivals}
        self.most_offers = _SPARE_OFFERS + _OFFERS_AN_ASK * len(asks)  # that are remembered
        # Loss looks like ever new damage, most of which leaves the same routes to rehearse.
        self._trials: dict[tuple[tuple[Path, ...], Need, tuple[int, int], float], Trial | Shortfall] = {}
        self._soonest_trials: dict[tuple[tuple[Path, ...], Need, tuple[int, int]], Trial | None] = {}
        self._bound: FidelityBound | None = None
        self._nominal: Final = nominal
        self._known: Known = {} if nominal is None else nominal._known  # noqa: SLF001
        self._retimings: dict[_Retiming, Trial | None] = {} if nominal is None else nominal._retimings  # noqa: SLF001
        self._slowed: dict[ExtraDelays, Planner] = {}

    def slowed(self, extra_delays: ExtraDelays) -> "Planner":
        """The planner for the same network with slower links. Under `sim`, many sites ask for the same one."""
        if extra_delays and extra_delays not in self._slowed:
            if len(self._slowed) >= _MOST_SLOWED:
                self._slowed.clear()
            self._slowed[extra_delays] = Planner(self.network.slowed(extra_delays), self)
        return self._slowed.get(extra_delays, self)

    def graded(self, src: int, dst: int, need: Need) -> Need:
        """The need, with its pairs' grade. Neither cost nor damage lowers that: only the lack of any confirmed plan."""
        if need.measure or need.confirmed or need.leased:
            return need
        if self._commit != "leased":
            confirmed = Need(False, need.hold, True, need.min_fidelity, False, 0, -1)
            reason = self.offer(src, dst, confirmed, 0).reason
            if self._commit == "confirmed" or reason not in (TOO_FAR, LOW_FIDELITY):
                return confirmed
        return Need(False, need.hold, False, need.min_fidelity, True, 0, -1)

    def offer(self, src: int, dst: int, need: Need, pairs: int = 1) -> PlanSet:
        """The plans for so many pairs, in a network in which every link works."""
        need = self.graded(src, dst, need)
        offer = self._offers.get((src, dst, need))
        if offer is None:
            if len(self._offers) >= self.most_offers:
                self._offers.clear()
            offer = self.hurried(src, dst, need) if need.within else self._first_offer(src, dst, need)
            if offer.reason == LOW_FIDELITY and offer.fidelity_bound is None:
                self._bound = self._bound or FidelityBound(self.network)
                offer.set_bound(self._bound.between(src, dst, not need.measure), need.min_fidelity)
            self._offers[src, dst, need] = offer
        if pairs < offer.circuits_from:
            return offer
        if offer.choice is not None:
            circuits = self._chosen_circuits(offer, offer.choice, need, pairs)
            if not circuits:
                return offer
            if offer.by_circuit is None:
                offer.by_circuit = self._with_circuits(offer, circuits)
        return offer.by_circuit or offer

    def detour(
        self, src: int, dst: int, need: Need, avoid: Avoid, by_circuit: bool = False,
        earlier: EarlierSearches | None = None,
    ) -> PlanSet:  # fmt: skip
        """Plans round the damage."""
        need = self.graded(src, dst, need)
        offer = self._timetables(src, dst, need, avoid)
        if not by_circuit:
            return offer
        if need.within:
            return self._hurried_circuits(src, dst, need, avoid)
        circuits = self._any_circuits(offer, need, avoid) if offer.plans else offer
        return self._purified(circuits, offer, need, avoid, earlier)

    def _first_offer(self, src: int, dst: int, need: Need) -> PlanSet:
        """The timetables, with what is known at once of circuits."""
        network, offer = self.network, self._timetables(src, dst, need, frozenset())
        protocol = network.scenario.protocol
        if network.greedy and offer.reason == LOW_FIDELITY and offer.nearest is not None:
            if src < dst:
                return self._greedy_offer(offer.nearest, need)
            theirs = self.offer(dst, src, need)  # any timetables in it start at the other end
            return _only(theirs.circuits, offer.nearest) if theirs.plans else theirs
        if not offer.plans or protocol.scheduler == "calendar":
            return self._purified(offer, offer, need, frozenset())
        if not network.greedy and not is_prescribed(network) and not self._pools(offer, need):
            if protocol.order in ORDERS:  # a researcher's own order makes timetables
                offer.choice = Choice(network, offer.plans[0])
                offer.circuits_from = _circuits_from(offer.choice)
            return offer
        if src > dst:  # the sequencer books all circuits between two sites, so it decides for both
            theirs = self.offer(dst, src, need)
            if theirs.reason and theirs.nearest is None:
                return theirs
            circuits = self._with_circuits(offer, theirs.circuits) if theirs.circuits else offer
        else:
            circuits = self._any_circuits(offer, need, frozenset())
        if circuits.circuits:
            offer.circuits_from, offer.by_circuit = 1, circuits
        must = network.greedy or not keeps_to_cutoff(network, offer.plans[0])
        return self._purified(circuits, offer, need, frozenset()) if circuits.reason and must else offer

    def _pools(self, offer: PlanSet, need: Need) -> bool:
        """Whether its circuits may be pooled. A timetable would take the memories, and use none of those pairs."""
        nodes = offer.nodes()
        if not asks_to_pool(self.network, nodes) and not pools_in_a_crowd(self.network, nodes):
            return False
        if nodes[0] > nodes[-1]:
            routes = self.offer(nodes[-1], nodes[0], need).circuits
        else:
            routes = self._circuits(offer, need, frozenset())
        return bool(routes and routes[0].in_a_crowd().timing.claim_delay)

    def _greedy_offer(self, nearest: Plan, need: Need) -> PlanSet:
        """No timetable is clean enough. But only circuits would run, so the answer and its figures must be theirs."""
        offer = self._any_circuits(PlanSet([nearest]), need, frozenset())
        if offer.circuits:
            return _only(offer.circuits, nearest)
        offer.nearest = nearest if offer.reason == LOW_FIDELITY else None
        return self._purified(offer, PlanSet([nearest]), need, frozenset())

    def hurried(self, src: int, dst: int, need: Need) -> PlanSet:
        """Timetables that meet the deadline or, failing that, circuits. Only the asker books such timetables."""
        network, nothing = self.network, frozenset[tuple[int, int]]()
        if src != need.asker:
            theirs = self.offer(dst, src, need)
            return theirs if theirs.circuits else PlanSet([], TOO_FAR)
        if sum(self.router.round_trip(src, dst, nothing)) >= need.within:
            return PlanSet([], TOO_FAR)
        timetables, circuits = self._timetables(src, dst, need, nothing), PlanSet([], TOO_FAR)
        usable = not network.greedy and timetables.serves() and not timetables.hopeless(network, need.within)
        if has_circuits(network) and (not usable or is_prescribed(network)):
            circuits = self._hurried_circuits(min(src, dst), max(src, dst), need, nothing)
        if circuits.serves() and circuits.has_time(src, need.within):
            return circuits
        return timetables if usable and keeps_to_cutoff(network, timetables.plans[0]) else circuits

    def _hurried_circuits(self, src: int, dst: int, need: Need, avoid: Avoid) -> PlanSet:
        """Those that leave no margin, or need luck with the jitter, are a last resort."""
        network, requirements = self.network, self._requirements(src, dst, need, avoid, 0)
        paths, noisy, usually = list[Path](), False, partial(_in_time, need, USUAL)
        for path in self._possible(src, dst, requirements, avoid):
            if soonest.after_agreeing(network, path, requirements, need.asker) < need.within:
                route = CircuitRoute(network, path, requirements, usually)
                paths += [path] if route.works and usually(route.timing) else []
                noisy = noisy or (not route.works and route.timing.slack >= 0)
        for margin, luck in ((network.margin, UNLUCKY), (0, UNLUCKY), (0, USUAL)):
            requirements, timely = (
                self._requirements(src, dst, need, avoid, margin),
                partial(_in_time, need, luck),
            )
            routes = [CircuitRoute(network, path, requirements, timely) for path in paths]
            routes = [route for route in routes if route.works and timely(route.timing)]
            routes = [route for route in routes if not _only([route], None).hopeless(network, need.within)]
            routes.sort(key=lambda route: route.cost_per_utility())
            circuits = self._with_circuits(PlanSet([]), routes).circuits if routes else []
            if circuits:
                return _only(circuits, None)
            if (noisy or routes) and not margin and may_purify(network):
                trial = self._retimed(src, dst, need, avoid)
                if trial is None or trial.first.time(need.asker, USUAL) >= need.within:
                    trial = self._soonest_trial(src, dst, need, avoid)
                if trial is not None and trial.first.time(need.asker, luck) < need.within:
                    return _only([PurifiedRoute(trial)], None)
        return PlanSet([], TOO_FAR)

    def _soonest_trial(self, src: int, dst: int, need: Need, avoid: Avoid) -> Trial | None:
        """One search serves all deadlines. It starts from the scheme that a request with ample time would get."""
        ample = Need(need.measure, need.hold, need.confirmed, need.min_fidelity, need.leased, 0, -1)
        need = Need(
            need.measure, need.hold, need.confirmed, need.min_fidelity, need.leased, FOREVER, need.asker
        )
        requirements = self._requirements(src, dst, need, avoid, 0)
        paths = self._possible(src, dst, requirements, avoid)
        key = tuple(paths), need, requirements.messages
        if key not in self._soonest_trials:
            if len(self._soonest_trials) >= _MOST_TRIALS:
                self._soonest_trials.clear()
            search = SchemeSearch(self.network, requirements, self._known)
            usual = self.offer(src, dst, ample).circuits
            first = search.again(usual[0].trial) if usual and isinstance(usual[0], PurifiedRoute) else None
            first = first if first is not None and first.scheme.tree.path in paths else None
            self._soonest_trials[key] = search.soonest(paths, need.asker, first)
        return self._soonest_trials[key]

    def _purified(
        self, offer: PlanSet, timetables: PlanSet, need: Need, avoid: Avoid, earlier: EarlierSearches | None = None
    ) -> PlanSet:  # fmt: skip
        """The offer or, in place of a refusal for its fidelity, circuits that purify."""
        nearest = timetables.plans[0] if timetables.plans else timetables.nearest
        if offer.reason != LOW_FIDELITY or nearest is None or not may_purify(self.network):
            return offer
        paths = [nearest.table.nodes]
        src, dst = paths[0][0], paths[0][-1]
        if src > dst and not avoid:
            theirs = (
                self.offer(dst, src, need)
                if earlier is None
                else self.detour(dst, src, need, avoid, True, earlier)
            )
            return theirs if theirs.reason == LOW_FIDELITY or theirs.purifies() else offer
        earlier, requirements = earlier or EarlierSearches(), self._requirements(src, dst, need, avoid, 0)
        search = SchemeSearch(self.network, requirements, self._known)
        if (
            retimed := self._retimed(src, dst, need, avoid) or earlier.retimed(self.network, search)
        ) is not None:
            return _only([PurifiedRoute(retimed)], nearest)
        if earlier.failed_on(self.network):
            return offer
        if self.own_route is None:
            paths += [self.router.cleanest(src, dst, avoid), self.router.shortest(src, dst, avoid)]
        paths = [path for path in dict.fromkeys(paths) if path]
        possible = self._possible(src, dst, requirements, avoid)
        trial = self._trial(paths, possible, need, requirements, nearest.fidelity)
        if isinstance(trial, Shortfall):
            offer.shortfall = trial
            earlier.on_failed(self.network)
            return offer
        earlier.on_found(trial)
        return _only([PurifiedRoute(trial)], nearest)

    def _retimed(self, src: int, dst: int, need: Need, avoid: Avoid) -> Trial | None:
        """The map's own scheme, if it still serves on the slower links. A search would stop the site for seconds.

        It never starts from that of other delays, so that no answer depends on what was asked before.
        """
        usual = [] if self._nominal is None else self._nominal.offer(src, dst, need, 0).circuits
        route = usual[0] if usual else None
        if not isinstance(route, PurifiedRoute) or route.nodes[0] != src or touches(route.nodes, avoid):
            return None
        old, new = route.timing.requirements, self._requirements(src, dst, need, avoid, 0)
        new.within, slowed = old.within, self.network.slowed_along(route.nodes)
        if not slowed and new.messages == old.messages and new.message_hops == old.message_hops:
            return route.trial
        key = src, dst, need, new.messages, new.message_hops, slowed
        if key not in self._retimings:
            if len(self._retimings) >= _MOST_TRIALS:
                self._retimings.clear()
            self._retimings[key] = SchemeSearch(self.network, new, self._known).retimed(route.trial)
        return self._retimings[key]

    def _trial(
        self, likely: list[Path], possible: list[Path], need: Need, requirements: Requirements, unpurified: float
    ) -> Trial | Shortfall:  # fmt: skip
        """A site plans for two grades and three holds before it refuses, so the easiest of those answers for all."""
        key = tuple(likely + possible), need, requirements.messages, unpurified
        if key in self._trials:
            return self._trials[key]
        network, paths, trial = self.network, list(dict.fromkeys(likely + possible)), None
        easiest = Need(
            need.measure, min(need.hold, _SHORT_HOLD), False, need.min_fidelity, not need.measure, 0, -1
        )
        src, dst = sorted([likely[0][0], likely[0][-1]])
        easier = (
            None if need == easiest or self._nominal is not None else self.offer(src, dst, easiest).shortfall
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

    def _chosen_circuits(self, offer: PlanSet, choice: Choice, need: Need, pairs: int) -> list[CircuitRoute]:
        src, dst = offer.plans[0].table.nodes[0], offer.plans[0].table.nodes[-1]
        if src > dst:
            theirs = self.offer(dst, src, need, pairs)
            if not theirs.circuits:
                offer.circuits_from = max(offer.circuits_from, theirs.circuits_from)
            return theirs.circuits
        wins = choice.circuit_wins(pairs, lambda: self._circuits(offer, need, frozenset()))
        offer.circuits_from = _circuits_from(choice)  # so that a demand that has lost is not weighed again
        return choice.routes if wins else []

    def _circuits(self, offer: PlanSet, need: Need, avoid: Avoid) -> list[CircuitRoute]:
        """Cheapest first, on the timetables' routes and on the quickest, which leaves segments most time to wait."""
        paths = [plan.table.nodes for plan in offer.plans]
        src, dst = paths[0][0], paths[0][-1]
        if self.own_route is None:
            paths.append(self.router.shortest(src, dst, avoid))
        return self._circuits_on(paths, self._requirements(src, dst, need, avoid, 0))

    def _circuits_on(self, paths: list[Path], requirements: Requirements) -> list[CircuitRoute]:
        routes = [CircuitRoute(self.network, path, requirements) for path in dict.fromkeys(paths) if path]
        routes.sort(key=lambda route: route.cost_per_utility())
        return routes

    def _any_circuits(self, offer: PlanSet, need: Need, avoid: Avoid) -> PlanSet:
        """On the likely routes or, if none of those works, on any other."""
        likely = self._circuits(offer, need, avoid)
        circuits, requirements, nodes = (
            self._with_circuits(offer, likely),
            likely[0].timing.requirements,
            offer.nodes(),
        )
        if circuits.serves():
            return circuits
        tried = [route.nodes for route in likely]
        paths = [
            path for path in self._possible(nodes[0], nodes[-1], requirements, avoid) if path not in tried
        ]
        routes = self._circuits_on(paths, requirements)
        others = self._with_circuits(offer, routes) if routes else circuits
        return others if others.serves() else PlanSet([], *no_circuit(self.network, likely + routes))

    def _requirements(self, src: int, dst: int, need: Need, avoid: Avoid, slack: int) -> Requirements:
        messages = self.router.round_trip(src, dst, avoid)
        hops = self.router.message_hops(src, dst, avoid) if self.network.jitter else (0, 0)
        return Requirements(_grade(need), need.hold, messages, slack, need.min_fidelity, need.within, hops)

    def _possible(self, src: int, dst: int, requirements: Requirements, avoid: Avoid) -> list[Path]:
        """Each end's lease has to cross the route, and the other end's confirm to come back, before the hold."""
        if self.own_route is not None:
            return self.own_route.paths(src, dst, avoid)
        network, first, last = self.network, FOREVER, FOREVER
        if requirements.grade != MEASURED:
            first, last = network.lifetimes[src], network.lifetimes[dst]
        held = requirements.hold + 5 * network.clock_error
        out, back = first - held - requirements.confirms[1], last - held - requirements.confirms[0]
        if requirements.within:  # the booking goes one way, and then a lease the other
            time = requirements.within - held - min(requirements.confirms)
            out, back = min(out, time - requirements.messages[1]), min(back, time - requirements.messages[0])
        return self.router.possible(src, dst, (out, back), avoid)

    def _with_circuits(self, offer: PlanSet, routes: list[CircuitRoute]) -> PlanSet:
        rehearsed: CircuitRoute | None = None  # the first that works
        for route in routes:
            if rehearsed is None:
                route.rehearse()
                rehearsed = route if route.works else None
            else:
                route.trust(rehearsed)
        routes = sorted(routes, key=lambda route: route.cost_per_utility())
        if not routes[0].works:
            return PlanSet([], *no_circuit(self.network, routes))
        circuits, dearest = PlanSet(offer.plans), _DEAREST * routes[0].cost_per_utility()
        circuits.circuits = [
            route for route in routes[: _MOST_ROUTES + 1] if route.cost_per_utility() <= dearest
        ]
        return circuits

    def cheaper_circuit(
        self, best: CircuitRoute, known: list[Path], prices: Prices, avoid: Avoid
    ) -> CircuitRoute | None:
        """One on the route that seems cheapest at these prices, if that is new and does cost less."""
        if best.timing.stages or best.timing.requirements.within:
            return None
        cost = best.cost_at(prices)
        # Each node has about an even part of the cost, as it has of a timetable's.
        scale = len(best.nodes) / fsum([prices.of(node) / self.network.memories[node] for node in best.nodes])
        path = self._cheapest_path(best.nodes, scale, prices, avoid)
        if not path or path in known:
            return None
        route = CircuitRoute(self.network, path, best.timing.requirements)
        route.trust(best)
        return route if route.cost_at(prices) < cost else None

    def _cheapest_path(self, path: Path, scale: float, prices: Prices, avoid: Avoid) -> Path:
        """Between the same sites. `scale` turns a surcharge into a share of a link's cost."""
        if self.own_route is not None:
            return ()
        memories = self.network.memories
        shares = {node: scale * extra / memories[node] for node, extra in prices.surcharges.items()}
        return self.router.cheapest(path[0], path[-1], shares, avoid)

    def _timetables(self, src: int, dst: int, need: Need, avoid: Avoid) -> PlanSet:
        network, router, custom = self.network, self.router, self.own_route
        paths = router.diverse(src, dst, avoid) if custom is None else custom.paths(src, dst, avoid)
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
        requirements = self._requirements(src, dst, need, avoid, network.margin)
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
        tight = self._requirements(src, dst, need, avoid, 0)
        if not plans and (need.within or any([timing.slack >= 0 for timing in timings])):
            timings = self._timings(paths + others, tight)
            plans = self._cheapest(timings)
        if not plans and custom is None:  # a refusal is final, so no route may be left untried
            rest = [path for path in self._possible(src, dst, tight, avoid) if path not in paths + others]
            timings += self._timings(rest, tight)
            fitting = [path for i, path in enumerate(rest) if timings[i - len(rest)].fits]
            plans = self._cheapest(self._timings(fitting, requirements)) or self._cheapest(timings)
        return PlanSet(plans) if plans else self._refusal(timings)

    def replan(self, plan: Plan, prices: Prices, avoid: Avoid) -> list[Plan]:
        """The best timetables at these prices for a plan's route, and for the route that now seems cheapest."""
        network, path = self.network, plan.table.nodes
        # A link holds each of its nodes for about its round trip, which is that share of the route's.
        other = self._cheapest_path(path, plan.round_trip / plan.cost_at(prices), prices, avoid)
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

    def timetable_on(self, path: Path, need: Need, avoid: Avoid) -> Plan | None:
        for slack in (self.network.margin, 0):
            timing = self.search_for(path, self._requirements(path[0], path[-1], need, avoid, slack)).best()
            if timing.fits:
                return Plan(self.network, timing)
        return None

    def circuit_on(self, path: Path, known: CircuitRoute) -> CircuitRoute | None:
        """For the same requests as one that is known. One that purifies, or meets a close deadline, cannot be moved."""
        if known.timing.stages or known.timing.requirements.within:
            return None
        route = CircuitRoute(self.network, path, known.timing.requirements)
        route.trust(known)
        return route if route.works else None

    def search_for(self, path: Path, requirements: Requirements) -> TimetableSearch:
        return TimetableSearch(self.network, self._order, self._aligned, path, requirements)

    def _timings(self, paths: list[Path], requirements: Requirements) -> list[Timing]:
        return [self.search_for(path, requirements).best() for path in paths]

    def _cheapest(self, timings: list[Timing]) -> list[Plan]:
        fitting = [timing for timing in timings if timing.fits]
        fitting.sort(key=lambda timing: timing.cost_per_utility())
        dearest = _DEAREST * fitting[0].cost_per_utility() if fitting else 0.0
        return [
            Plan(self.network, timing)
            for timing in fitting[:_MOST_ROUTES]
            if timing.cost_per_utility() <= dearest
        ]

    def _refusal(self, timings: list[Timing]) -> PlanSet:
        nearest = timings[0]
        for timing in timings:
            nearest = timing if timing.beats(nearest) else nearest
        plan = Plan(self.network, nearest)
        if plan.slack >= 0:
            return PlanSet([], LOW_FIDELITY, too_noisy_note(self.network, plan, nearest.spare_storage), plan)
        return PlanSet([], TOO_FAR, too_far_note(self.network, plan), plan)
