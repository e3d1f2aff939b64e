"""An estimate of what the planner's timetables and circuits would deliver if they packed perfectly: a linear programme.

Each plan of each demand class has one variable: the share of that demand which it serves. No node may give more
memory time or emitter time than it has. Every chain counts for what it books, so a request takes its pairs' time over
their chance. A circuit counts at its estimated rate. So this is no bound: a run gets back the time of aborted chains,
and a circuit can beat its estimate.

A run plans again as it learns the nodes' prices. So does this, at the shadow prices, until it gains no more or
its time is up.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import takewhile
from math import exp, inf
from time import process_time
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog
from scipy.sparse import csr_array, diags_array, vstack
from scipy.special import betainc

from swapchain.errors import RunFailed
from swapchain.formats.scenario_model import Ask, Scenario
from swapchain.planning.capacity.demand import DemandClass, open_at_once
from swapchain.planning.circuits.plan import CircuitPlan, is_prescribed
from swapchain.planning.circuits.pooling import claims_to_swap, pools_in_a_crowd
from swapchain.planning.circuits.route import MOST_PAIRS
from swapchain.planning.circuits.soonest import USUAL
from swapchain.planning.emitters import emitter_gaps
from swapchain.planning.network import Network
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.planner import Planner
from swapchain.planning.prices import Prices
from swapchain.planning.timetables.expected import timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.stays import booked_time, emitter_gap

Vector = NDArray[np.float64]

_MOST_ROUNDS: Final = 12
_SECONDS: Final = 10.0  # of CPU time, after which no route is planned again
_OUT_OF_TIME: Final = 1  # the solver's status
_SETTLED: Final = 1.002  # a round that raises the rate by less than this factor is the last
_DEAREST: Final = 30.0  # the surcharge of the worst bottleneck
_HOPELESS: Final = (
    1e9  # times all that a node has; a dearer plan delivers nothing, and would upset the solver
)


class TooSlow(Exception):
    """The solver's time was up before it had an answer."""


@dataclass(frozen=True)
class Ceiling:
    rate: float  # requests per simulated second
    unlimited: float  # the rate that the same clients and arrivals would reach if memories were free
    use: Vector  # for each node, the share of its memory time that is taken
    worth: Vector  # for each node, the requests per second that one more memory would add
    served: float  # the clients and arrivals that could all have a request in time
    emitter_use: Vector  # as `use`, but empty if no node has fewer emitters than memories
    settled: bool  # if not, the time was up while new plans were still raising the rate


def ceiling(
    planner: Planner, demand_classes: list[DemandClass], seconds: float = _SECONDS, solver_s: float = inf
) -> Ceiling:
    """`demand_classes` must not be empty, and each must have plans. `solver_s` is the time for each programme."""
    time_up, settled = process_time() + seconds, True
    only_circuits = planner.network.greedy or is_prescribed(planner.network)
    plans = [
        [] if only_circuits and each.offer.circuits else list(each.offer.plans) for each in demand_classes
    ]
    found = _Programme(planner, demand_classes, plans, solver_s)
    for _ in range(_MOST_ROUNDS):
        if found.worth.max() <= 0:
            break
        if process_time() >= time_up:
            settled = False
            break
        prices = _prices(planner.network, found.worth)
        for known in takewhile(lambda _: process_time() < time_up, filter(None, plans)):
            best = min(known, key=lambda plan: plan.cost_at(prices) / max(plan.chance, 1e-300))
            known_tables = {plan.encoded_table for plan in known}
            known += [
                plan
                for plan in planner.timetables.replan(best, prices, frozenset())
                if plan.encoded_table not in known_tables
            ]
        try:
            last, found = found, _Programme(planner, demand_classes, plans, solver_s)
        except TooSlow:
            settled = False
            break
        if found.rate < _SETTLED * last.rate and process_time() < time_up:
            break
    return Ceiling(
        found.rate, found.unlimited, found.use, found.worth, found.served(), found.emitter_use, settled
    )


def _patience_ms(scenario: Scenario, ask: Ask) -> float:
    """A client counts as starved if it has no request within its deadline, or within the measured time."""
    return max(min(ask.deadline_ms, scenario.duration_ms - scenario.warmup_ms), 0.001)


def _tries(scenario: Scenario, ask: Ask) -> float:
    """Of a closed-loop client whose requests all take until their deadlines."""
    return max((scenario.duration_ms - scenario.warmup_ms) / ask.deadline_ms, 1)


def _prices(network: Network, worth: Vector) -> Prices:
    shadow, prices = worth * network.memories, Prices(network.is_endpoint)
    shadow *= _DEAREST / shadow.max()
    prices.surcharges.update({int(node): float(shadow[node]) for node in np.flatnonzero(shadow > 0)})
    return prices


class _Programme:
    """It is solved at once for the most requests a second."""

    def __init__(
        self, planner: Planner, demand_classes: list[DemandClass], plans: list[list[Plan]], solver_s: float
    ) -> None:
        self._network, self._demand_classes, self._solver_s = planner.network, demand_classes, solver_s
        self._load, self._owner = _matrices(planner, demand_classes, plans)
        most = np.array([_most_asked(planner, *each) for each in zip(demand_classes, plans, strict=True)])
        memories = np.array(planner.network.memories, float)
        self.rate, use, prices = self._solve(most, most)
        self.use, self.emitter_use = use[: len(memories)], use[len(memories) :]
        self.unlimited, self.worth = float(most.sum()), prices[: len(memories)] / memories

    def served(self) -> float:
        network, demands = self._network, self._demand_classes
        needed = np.array([_least_needed(network.scenario, demand) for demand in demands])
        return self._solve(needed, np.array([_served_alone(network, each) for each in demands]))[0]

    def _solve(self, rates: Vector, values: Vector) -> tuple[float, Vector, Vector]:
        """A demand class has its value if it gets its whole rate. Returns the total, and each node's use and price."""
        nodes, shares = self._load.shape[0], self._load @ diags_array(np.asarray(rates @ self._owner, float))
        rows: Any = vstack(
            [shares.minimum(_HOPELESS), self._owner]
        )  # SciPy's type stubs know of no sparse input
        gains = np.asarray(values @ self._owner, float)
        solved = linprog(
            -gains,
            rows,
            np.ones(rows.shape[0]),
            method="highs-ipm",
            options={"time_limit": self._solver_s},
        )
        if solved.status == _OUT_OF_TIME:
            raise TooSlow
        if solved.x is None or solved.fun is None:
            raise RunFailed(f"the capacity ceiling could not be solved: {solved.message}")
        return (
            abs(solved.fun),
            np.asarray(shares @ solved.x),
            -np.asarray(solved["ineqlin"].marginals)[:nodes],
        )


def _matrices(
    planner: Planner, demand_classes: list[DemandClass], plans: list[list[Plan]]
) -> tuple["csr_array[np.float64]", "csr_array[np.float64]"]:
    """For each plan: the share of each node that one request a second takes, and the demand class that it serves.

    If any node has few emitters, the nodes' rows are followed by as many for their emitters.
    """
    memories = planner.network.memories
    memories = memories + [1] * (len(memories) * planner.network.few_emitters)
    shares, nodes, columns, owners = [], [], [], list[int]()
    for number, demand in enumerate(demand_classes):
        for times in _memory_times(planner.network, demand, plans[number]):
            for node, time in times.items():
                shares.append(min(demand.ask.pairs * time / 1e6 / memories[node], 1e30))
                nodes.append(node)
                columns.append(len(owners))
            owners.append(number)
    count = len(owners)
    return (
        csr_array((shares, (nodes, columns)), shape=(len(memories), count)),
        csr_array((np.ones(count), (owners, np.arange(count))), shape=(len(demand_classes), count)),
    )


def _memory_times(network: Network, demand: DemandClass, plans: list[Plan]) -> Iterator[dict[int, float]]:
    """For each way to serve the demand, the time that one pair takes of each row of the programme."""
    emitters = network.emitters
    for plan in plans:
        times = dict(zip(plan.table.nodes, plan.booked_times(), strict=True))
        for place, node in enumerate(plan.table.nodes):
            if emitters[node]:
                times[node] = booked_time(network, plan.table, place)
                times[len(emitters) + node] = emitter_gap(network, plan.table, place)
        yield {row: time / max(plan.chance, 1e-300) for row, time in times.items()}
    for route in demand.offer.circuits:
        circuit = route.plan(demand.ask.pairs * open_at_once(network, demand.clients, demand.rate_per_s))
        times, gaps = {}, emitter_gaps(network, route.timing.hops, route.timing.used)
        for place, node in enumerate(route.nodes):
            times[node] = _circuit_time(network, circuit, place, len(demand.offer.circuits) > 1)
            if emitters[node]:
                times[len(emitters) + node] = gaps[place]
        yield times


def _circuit_time(network: Network, circuit: CircuitPlan, place: int, beside_others: bool) -> float:
    """At a switch, a pooled half can be joined to that of any other link, and so may not wait at all.

    With few emitters, a circuit's memories stand idle for part of the time. So do those of its ends, which
    a circuit on another route between the same sites can then use.
    """
    timing, alone = circuit.size.timing, circuit.table.memories(place) / circuit.rate
    times = [cycle * timing.used[half // 2] for half, cycle in enumerate(timing.cycles)]
    unwaiting = sum(times[max(2 * place - 1, 0) : 2 * place + 1])
    shares_end = beside_others and place in (0, len(timing.hops))
    if shares_end or any(network.emitters[node] for node in timing.nodes):
        return min(alone, unwaiting)
    pooled = timing.claim_delay or (
        timing.switchable and pools_in_a_crowd(network, timing.nodes, timing.grade)
    )
    if pooled and claims_to_swap(network, timing.nodes):
        return min(alone, max(unwaiting, alone / (len(network.spans[timing.nodes[1]]) - 1)))
    return alone


def _least_needed(scenario: Scenario, demand: DemandClass) -> float:
    """Requests per second."""
    ask = demand.ask
    per_ms = demand.clients / _patience_ms(scenario, ask)
    return demand.rate_per_s + 1000 * (per_ms + demand.arrivals / (scenario.duration_ms + ask.deadline_ms))


def _served_alone(network: Network, demand: DemandClass) -> float:
    """The clients and arrivals that would have a request in time if each had the routes to itself."""
    ask, offer = demand.ask, demand.offer
    misses = (_circuits_miss if offer.circuits else _chains_miss)(network, ask, offer)
    tries = _tries(network.scenario, ask)
    return float(demand.clients * (1 - misses**tries) + (demand.weight - demand.clients) * (1 - misses))


def _chains_miss(network: Network, ask: Ask, offer: PlanSet) -> float:
    """The chance that timetables give a lone request too few pairs in time."""
    left = max(1000 * ask.deadline_ms - min(offer.times(ask.src, USUAL)), 0.0)
    none = min((1 - plan.chance) ** (ask.pairs * (1 + left // max(plan.lead, 1))) for plan in offer.plans)
    if ask.pairs == 1:
        return float(none)
    chance = max(*(plan.chance for plan in offer.plans), 1e-300)
    chains = sum(timetable_rate(network, plan) for plan in offer.plans) * left // chance  # at a steady pace
    return float(none + (1 - none) * _too_few(ask.pairs - 1, chains, chance))


def _circuits_miss(network: Network, ask: Ask, offer: PlanSet) -> float:
    """The same for circuits.

    Lucky tries do not free an end's memories any sooner. So a request for more pairs than an end can hold
    also waits for each whole turn of those memories.
    """
    timing, soonest = offer.circuits[0].timing, min(offer.times(ask.src, USUAL))
    plans = [route.plan(MOST_PAIRS) for route in offer.circuits]
    rate = sum(plan.rate for plan in plans)
    left = max(1000 * ask.deadline_ms - soonest, 0.0)
    none = exp(-rate * (left + max(hop.period for hop in timing.hops)))
    narrowest = [min(plan.table.links, key=lambda link: link.width / link.period) for plan in plans]
    at_once = 1 + min(network.memories[node] for node in offer.nodes()) // 2  # its links load side by side

    def too_few(pairs: int, time: float) -> float:
        tries = sum(link.width * (time // link.period) for link in narrowest)
        return _too_few(pairs - at_once, tries, min(rate * time / max(tries, 1), 1.0))

    late = too_few(ask.pairs, left)
    for node, kept in (timing.nodes[0], timing.kept[0]), (timing.nodes[-1], timing.kept[-1]):
        turns, rest = divmod(ask.pairs - 1, network.memories[node])
        if turns:
            time = left - turns * kept
            late = max(late, too_few(rest + 1, time) if time >= 0 else 1.0)
    return none + (1 - none) * late


def _too_few(wanted: int, tries: float, chance: float) -> float:
    """The chance that fewer than `wanted` of the tries work."""
    if wanted <= 0:
        return 0.0
    return 1.0 if tries < wanted else 1 - float(betainc(wanted, tries - wanted + 1, chance))


def _most_asked(planner: Planner, demand: DemandClass, plans: list[Plan]) -> float:
    """Requests per second. A client waits at least for its request's write, one chain, and the verdict."""
    network, ask = planner.network, demand.ask
    chain = min(
        [plan.lead + plan.table.opens for plan in plans] + [r.timing.opens for r in demand.offer.circuits]
    )
    writes = network.disks[ask.src] + network.disks[ask.dst]
    jitter = network.jitter * sum(planner.router.message_hops(ask.src, ask.dst, frozenset()))
    quickest = chain + sum(planner.router.round_trip(ask.src, ask.dst, frozenset())) - jitter + writes
    quickest = max(quickest, 1)  # with no delays at all, the memories and the links' ticks set the limit
    traced = demand.arrivals * 1000 / max(network.scenario.duration_ms, 1)
    return demand.clients * 1e6 / quickest + traced + demand.rate_per_s
