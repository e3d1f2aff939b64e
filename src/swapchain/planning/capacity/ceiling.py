"""The most that the planner's timetables and circuits could deliver if they packed perfectly: a linear programme.

Each plan of each demand class has one variable: its requests per second. No node may give more memory time than
it has. Every chain counts for what it books, so a request takes its pairs' memory time over their chance.
A circuit counts at its estimated rate.

A run plans again as it learns the nodes' prices. So does this, at the shadow prices, until it gains no more.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog
from scipy.sparse import csr_array, vstack

from swapchain.errors import RunFailed
from swapchain.planning.capacity.demand import DemandClass
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.prices import Prices
from swapchain.planning.timetables.plan import Plan

_MOST_ROUNDS: Final = 12
_SETTLED: Final = 1.002  # a round that raises the rate by less than this factor is the last
_DEAREST: Final = 30.0  # the surcharge of the worst bottleneck
_HOPELESS: Final = 1e9  # node-seconds a request; a dearer plan delivers nothing, and would upset the solver


@dataclass(frozen=True)
class Ceiling:
    rate: float  # requests per simulated second
    unlimited: float  # the rate that the same clients and arrivals would reach if memories were free
    use: NDArray[np.float64]  # for each node, the share of its memory time that is taken
    worth: NDArray[np.float64]  # for each node, the requests per second that one more memory would add


def ceiling(planner: Planner, demand_classes: list[DemandClass]) -> Ceiling:
    """`demand_classes` must not be empty, and each must have plans."""
    plans = [[] if demand.offer.circuits else list(demand.offer.plans) for demand in demand_classes]
    found = _solve(planner, demand_classes, plans)
    for _ in range(_MOST_ROUNDS):
        if found.worth.max() <= 0:
            break
        prices = _prices(planner.network, found.worth)
        for known in filter(None, plans):
            best = min(known, key=lambda plan: plan.cost_at(prices) / max(plan.chance, 1e-300))
            known_tables = {plan.encoded_table for plan in known}
            known += [
                plan
                for plan in planner.replan(best, prices, frozenset())
                if plan.encoded_table not in known_tables
            ]
        last, found = found, _solve(planner, demand_classes, plans)
        if found.rate < _SETTLED * last.rate:
            break
    return found


def _prices(network: Network, worth: NDArray[np.float64]) -> Prices:
    shadow, prices = worth * network.memories, Prices(network.is_endpoint)
    shadow *= _DEAREST / shadow.max()
    prices.surcharges.update({int(node): float(shadow[node]) for node in np.flatnonzero(shadow > 0)})
    return prices


def _solve(planner: Planner, demand_classes: list[DemandClass], plans: list[list[Plan]]) -> Ceiling:
    memories = np.array(planner.network.memories, float)
    load, owner = _matrices(planner, demand_classes, plans)
    most = np.array([_most_asked(planner, *each) for each in zip(demand_classes, plans, strict=True)])
    limits = np.concatenate([np.ones(len(memories)), most])
    rows: Any = vstack([load, owner])  # SciPy's type stubs know of no sparse input
    solved = linprog(-np.ones(load.shape[1]), rows, limits, method="highs")
    if solved.x is None or solved.fun is None:
        raise RunFailed(f"the capacity ceiling could not be solved: {solved.message}")
    prices = -np.asarray(solved["ineqlin"].marginals)[: len(memories)]
    return Ceiling(abs(solved.fun), float(most.sum()), np.asarray(load @ solved.x), prices / memories)


def _matrices(
    planner: Planner, demand_classes: list[DemandClass], plans: list[list[Plan]]
) -> tuple["csr_array[np.float64]", "csr_array[np.float64]"]:
    """For each plan: the share of each node that one request a second takes, and the demand class that it serves."""
    memories = planner.network.memories
    shares, nodes, columns, owners = [], [], [], list[int]()
    for number, demand in enumerate(demand_classes):
        for times in _memory_times(demand, plans[number]):
            for node, time in times.items():
                shares.append(min(demand.ask.pairs * time / 1e6 / memories[node], _HOPELESS))
                nodes.append(node)
                columns.append(len(owners))
            owners.append(number)
    count = len(owners)
    return (
        csr_array((shares, (nodes, columns)), shape=(len(memories), count)),
        csr_array((np.ones(count), (owners, np.arange(count))), shape=(len(demand_classes), count)),
    )


def _memory_times(demand: DemandClass, plans: list[Plan]) -> Iterator[dict[int, float]]:
    """For each way to serve the demand, the memory time that one pair takes at each node."""
    for plan in plans:
        times = zip(plan.table.nodes, plan.booked_times(), strict=True)
        yield {node: time / max(plan.chance, 1e-300) for node, time in times}
    for route in demand.offer.circuits:
        circuit = route.plan(demand.ask.pairs * max(demand.clients, 1))
        yield {node: circuit.table.memories(place) / circuit.rate for place, node in enumerate(route.nodes)}


def _most_asked(planner: Planner, demand: DemandClass, plans: list[Plan]) -> float:
    """Requests per second. A client waits at least for its request's write, one chain, and the verdict."""
    network, ask = planner.network, demand.ask
    chain = min(
        [plan.lead + plan.table.opens for plan in plans] + [r.timing.opens for r in demand.offer.circuits]
    )
    quickest = chain + sum(planner.router.round_trip(ask.src, ask.dst, frozenset())) + 2 * network.disk
    return demand.clients * 1e6 / quickest + demand.arrivals * 1000 / max(network.scenario.duration_ms, 1)
