"""The planner, which finds the routes and timetables that can serve a request, or says why there are none."""

from functools import partial
from math import fsum
from typing import Final

from swapchain.formats.entries import LOW_FIDELITY, TOO_FAR
from swapchain.planning.circuits import soonest
from swapchain.planning.circuits.choice import BATCH, Choice, keeps_to_cutoff
from swapchain.planning.circuits.plan import is_prescribed
from swapchain.planning.circuits.pooling import asks_to_pool, pools_in_a_crowd
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.soonest import UNLUCKY, USUAL
from swapchain.planning.circuits.timing import CircuitTiming
from swapchain.planning.fidelity_bound import FidelityBound
from swapchain.planning.need import Need
from swapchain.planning.network import Avoid, ExtraDelays, Network, Path
from swapchain.planning.offers.purified import Offers, PurifiedOffers
from swapchain.planning.offers.reach import Reach
from swapchain.planning.offers.timetables import TimetableOffers
from swapchain.planning.orders import ORDERS, Order
from swapchain.planning.plan_set import DEAREST, MOST_ROUTES, PlanSet, only_circuits
from swapchain.planning.prices import Prices
from swapchain.planning.purification.earlier import EarlierSearches
from swapchain.planning.purification.route import PurifiedRoute
from swapchain.planning.purification.search import has_circuits, may_purify
from swapchain.planning.refusals import (
    no_circuit,
)
from swapchain.planning.routes.custom_route import CustomRoute
from swapchain.planning.routes.router import Router, beside
from swapchain.planning.schedule import NO_WINDOW, Window
from swapchain.planning.timetables.custom_order import CustomOrder
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.timing import Requirements
from swapchain.plugins.mistakes import Mistakes
from swapchain.plugins.own_code import OwnCode
from swapchain.policies.actions import Policy
from swapchain.policies.custom_admit import CustomAdmit
from swapchain.policies.custom_queue import CustomQueue
from swapchain.policies.custom_switch import CustomSwitch
from swapchain.policies.loading import find_policy

_SPARE_OFFERS: Final = 512  # for outside clients, who may ask for other terms each time
_OFFERS_AN_ASK: Final = 4  # two grades, from either end
_MOST_SLOWED: Final = 4  # planners that are remembered


def _in_time(need: Need, luck: int, timing: CircuitTiming) -> bool:
    return soonest.by_circuit(timing, need.asker, luck) < need.within


class Planner(Offers):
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
        self._commit: str = protocol.commit
        self._offers: dict[tuple[int, int, Need], PlanSet] = {}
        asks = {row.ask for row in network.scenario.demand} | {row.ask for row in network.scenario.arrivals}
        self.most_offers = _SPARE_OFFERS + _OFFERS_AN_ASK * len(asks)  # that are remembered
        self._bound: FidelityBound | None = None
        self._reach: Final = Reach(network, self.router, self.own_route)
        self.timetables: Final = TimetableOffers(self._reach, self._order)
        self.purified: PurifiedOffers = PurifiedOffers(
            self, self._reach, None if nominal is None else nominal.purified
        )
        self._slowed: dict[tuple[ExtraDelays, Window], Planner] = {}

    def slowed(self, extra_delays: ExtraDelays, window: Window = NO_WINDOW) -> "Planner":
        """The planner for the same network with slower links, in some stages of its schedule.

        Under `sim`, many sites ask for the same one.
        """
        key = extra_delays, window
        if (extra_delays or window != NO_WINDOW) and key not in self._slowed:
            if len(self._slowed) >= _MOST_SLOWED:
                self._slowed.clear()
            self._slowed[key] = Planner(self.network.during(window).slowed(extra_delays), self)
        return self._slowed.get(key, self)

    def is_like(self, other: "Planner") -> bool:
        """Whether both plan for the same links. Whether they are one object depends on what other sites have asked."""
        mine, theirs = self.network, other.network
        return mine.window == theirs.window and mine.extra_delays == theirs.extra_delays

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

    def offer(self, src: int, dst: int, need: Need, pairs: int = 1, size: int = 1) -> PlanSet:
        """The plans for so many pairs at once, in requests of this `size`, in a network in which every link works."""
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
        if pairs < offer.fewest_for_circuits(size):
            return offer
        if offer.choice is not None:
            circuits = self._chosen_circuits(offer, offer.choice, need, pairs, size)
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
        offer = self.timetables.offer(src, dst, need, avoid)
        if not by_circuit:
            return offer
        if need.within:
            return self._hurried_circuits(src, dst, need, avoid)
        circuits = self._any_circuits(offer, need, avoid) if offer.plans else offer
        return self.purified.offer(circuits, offer, need, avoid, earlier)

    def _first_offer(self, src: int, dst: int, need: Need) -> PlanSet:
        """The timetables, with what is known at once of circuits."""
        network, offer = self.network, self.timetables.offer(src, dst, need, frozenset())
        protocol = network.scenario.protocol
        if network.greedy and offer.reason == LOW_FIDELITY and offer.nearest is not None:
            if src < dst:
                return self._greedy_offer(offer.nearest, need)
            theirs = self.offer(dst, src, need)  # any timetables in it start at the other end
            return only_circuits(theirs.circuits, offer.nearest) if theirs.plans else theirs
        if not offer.plans or protocol.scheduler == "calendar":
            return self.purified.offer(offer, offer, need, frozenset())
        if not network.greedy and not is_prescribed(network) and not self._pools(offer, need):
            if protocol.order in ORDERS:  # a researcher's own order makes timetables
                offer.choice = Choice(network, offer.plans[0])
                offer.circuits_from = offer.choice.fewest(False)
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
        return self.purified.offer(circuits, offer, need, frozenset()) if circuits.reason and must else offer

    def _pools(self, offer: PlanSet, need: Need) -> bool:
        """Whether its circuits may be pooled. A timetable would take the memories, and use none of those pairs."""
        nodes = offer.nodes()
        if not asks_to_pool(self.network, nodes) and not pools_in_a_crowd(
            self.network, nodes, offer.plans[0].table.grade
        ):
            return False
        if nodes[0] > nodes[-1]:
            routes = self.offer(nodes[-1], nodes[0], need).circuits
        else:
            routes = self._circuits(offer, need, frozenset())
        return bool(routes and routes[0].pooled().timing.claim_delay)

    def _greedy_offer(self, nearest: Plan, need: Need) -> PlanSet:
        """No timetable is clean enough. But only circuits would run, so the answer and its figures must be theirs."""
        offer = self._any_circuits(PlanSet([nearest]), need, frozenset())
        if offer.circuits:
            return only_circuits(offer.circuits, nearest)
        offer.nearest = nearest if offer.reason == LOW_FIDELITY else None
        return self.purified.offer(offer, PlanSet([nearest]), need, frozenset())

    def hurried(self, src: int, dst: int, need: Need) -> PlanSet:
        """Timetables that meet the deadline or, failing that, circuits. Only the asker books such timetables."""
        network, nothing = self.network, frozenset[tuple[int, int]]()
        if src != need.asker:
            theirs = self.offer(dst, src, need)
            return theirs if theirs.circuits else PlanSet([], TOO_FAR)
        if sum(self.router.round_trip(src, dst, nothing)) >= need.within:
            return PlanSet([], TOO_FAR)
        timetables, circuits = self.timetables.offer(src, dst, need, nothing), PlanSet([], TOO_FAR)
        usable = not network.greedy and timetables.serves() and not timetables.hopeless(network, need.within)
        if has_circuits(network) and (not usable or is_prescribed(network)):
            circuits = self._hurried_circuits(min(src, dst), max(src, dst), need, nothing)
        if circuits.serves() and circuits.has_time(src, need.within):
            return circuits
        return timetables if usable and keeps_to_cutoff(network, timetables.plans[0]) else circuits

    def _hurried_circuits(self, src: int, dst: int, need: Need, avoid: Avoid) -> PlanSet:
        """Those that leave no margin, or need luck with the jitter, are a last resort."""
        network, requirements = self.network, self._reach.requirements(src, dst, need, avoid, 0)
        paths, noisy, usually = list[Path](), False, partial(_in_time, need, USUAL)
        for path in self._reach.possible(src, dst, requirements, avoid):
            if soonest.after_agreeing(network, path, requirements, need.asker) < need.within:
                route = CircuitRoute(network, path, requirements, usually)
                paths += [path] if route.works and usually(route.timing) else []
                noisy = noisy or (not route.works and route.timing.slack >= 0)
        for margin, luck in ((network.margin, UNLUCKY), (0, UNLUCKY), (0, USUAL)):
            requirements, timely = (
                self._reach.requirements(src, dst, need, avoid, margin),
                partial(_in_time, need, luck),
            )
            routes = [CircuitRoute(network, path, requirements, timely) for path in paths]
            routes = [route for route in routes if route.works and timely(route.timing)]
            routes = [
                route for route in routes if not only_circuits([route], None).hopeless(network, need.within)
            ]
            routes.sort(key=lambda route: route.cost_per_utility())
            circuits = self._with_circuits(PlanSet([]), routes).circuits if routes else []
            if circuits:
                return only_circuits(circuits, None)
            if (noisy or routes) and not margin and may_purify(network):
                trial = self.purified.retimed(src, dst, need, avoid)
                if trial is None or trial.first.time(need.asker, USUAL) >= need.within:
                    trial = self.purified.soonest_trial(src, dst, need, avoid)
                if trial is not None and trial.first.time(need.asker, luck) < need.within:
                    return only_circuits([PurifiedRoute(trial)], None)
        return PlanSet([], TOO_FAR)

    def _chosen_circuits(
        self, offer: PlanSet, choice: Choice, need: Need, pairs: int, size: int
    ) -> list[CircuitRoute]:
        src, dst = offer.plans[0].table.nodes[0], offer.plans[0].table.nodes[-1]
        if src > dst:
            return self.offer(dst, src, need, pairs, size).circuits
        wins = choice.circuit_wins(pairs, size >= BATCH, lambda: self._circuits(offer, need, frozenset()))
        return choice.routes[size >= BATCH] if wins else []

    def _circuits(self, offer: PlanSet, need: Need, avoid: Avoid) -> list[CircuitRoute]:
        """Cheapest first, on the timetables' routes and on the quickest, which leaves segments most time to wait."""
        paths = [plan.table.nodes for plan in offer.plans]
        src, dst = paths[0][0], paths[0][-1]
        if self.own_route is None:
            paths.append(self.router.shortest(src, dst, avoid))
        return self._circuits_on(paths, self._reach.requirements(src, dst, need, avoid, 0))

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
            path
            for path in self._reach.possible(nodes[0], nodes[-1], requirements, avoid)
            if path not in tried
        ]
        routes = self._circuits_on(paths, requirements)
        others = self._with_circuits(offer, routes) if routes else circuits
        return others if others.serves() else PlanSet([], *no_circuit(self.network, likely + routes))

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
        circuits, dearest = PlanSet(offer.plans), DEAREST * routes[0].cost_per_utility()
        if self.own_route is not None:  # the researcher has chosen these routes, whatever they cost
            circuits.circuits = [route for route in routes if route.works]
        else:
            circuits.circuits = [
                route for route in routes[: MOST_ROUTES + 1] if route.cost_per_utility() <= dearest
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
        for path in known:
            avoid = beside(path, avoid)
        path = self._reach.cheapest_path(best.nodes, scale, prices, avoid)
        if not path or path in known:
            return None
        route = CircuitRoute(self.network, path, best.timing.requirements)
        route.trust(best)
        return route if route.cost_at(prices) < cost else None

    def circuit_on(self, path: Path, known: CircuitRoute) -> CircuitRoute | None:
        """For the same requests as one that is known. One that purifies, or meets a close deadline, cannot be moved."""
        if known.timing.stages or known.timing.requirements.within:
            return None
        route = CircuitRoute(self.network, path, known.timing.requirements)
        route.trust(known)
        return route if route.works else None
