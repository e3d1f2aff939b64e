"""How a network is shared, in audited `sim` runs. Arguments pick the parts: priorities, urgent, fair, crowd."""

import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np
from msgspec.structs import replace
from scheduling import SEEDS, audited
from scipy.optimize import linprog
from scipy.sparse import diags_array, hstack, vstack

from swapchain.formats.entries import DELIVERED
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Link, Node, Scenario
from swapchain.planning.capacity.ceiling import _matrices, _most_asked
from swapchain.planning.capacity.demand import demand_classes
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario, with_overrides

PRIORITIES = (1, 2, 4)
LINE = ["a r1", "r1 r2", "r2 r3", "r3 b"]
# Links of 2 ms, the memories of site a, the two sites of each of three rows, and settings.
BOTTLENECKS = {
    "one route": (LINE, 32, ["ab"] * 3, []),
    "both directions": (LINE, 32, ["ab", "ba", "ab"], []),
    "a site": (["a r1", "r1 b", "a r2", "r2 c", "a r3", "r3 d"], 8, ["ab", "ac", "ad"], []),
    "a relay": ([f"{site} r1" for site in "abcdef"], 32, ["ab", "cd", "ef"], []),
    "poor swaps": (LINE, 32, ["ab"] * 3, ["hardware.swap_success=0.6"]),
}
LOADS = {"bulk": (60_000, 1), "crowd": (1, 200)}  # pairs in a request, and clients in a row


def bottleneck(name, seed):
    links, memories, rows, settings = BOTTLENECKS[name]
    names = sorted({node for link in links for node in link.split()})
    scenario = Scenario(
        tuple(Node(n, n[0] != "r", {"r": 16, "a": memories}.get(n[0], 32)) for n in names),
        tuple(Link(*map(names.index, link.split()), 2, 2, 0.9, 0.99) for link in links),
        seed=seed,
        duration_ms=12_000,
        warmup_ms=3000,
    )
    return with_overrides(scenario, settings), [
        Ask(*map(names.index, row), deadline_ms=12_000) for row in rows
    ]


def pairs_by_row(scenario, tables):
    """A second, in the window."""
    start, stop = (1000 * time for time in tables.summary.window_ms)
    requests, pairs = np.sort(tables.requests, order="id"), tables.pairs
    pairs = pairs[(start <= pairs["delivered"]) & (pairs["delivered"] < stop)]
    rows = np.repeat(range(len(scenario.demand)), [row.clients for row in scenario.demand])
    clients = requests["client"][np.searchsorted(requests["id"], pairs["request"])]
    return np.bincount(rows[clients], minlength=len(scenario.demand)) * 1e6 / (stop - start)


def priorities(name, load, seed):
    (scenario, asks), (pairs, clients) = bottleneck(name, seed), LOADS[load]
    rows = [
        Demand(replace(ask, pairs=pairs, priority=p), clients)
        for ask, p in zip(asks, PRIORITIES, strict=True)
    ]
    scenario = replace(scenario, demand=tuple(rows))
    rates = pairs_by_row(scenario, audited(scenario))
    shares = sum(PRIORITIES) * rates / rates.sum()
    return f"{name}, {load}, seed {seed}: shares {shares.round(2)} of {rates.sum():,.0f} pairs a second"


def urgent(name, load, seed):
    """The first row's sites ask for single pairs, at 2% of the rate that the other two rows get."""
    (scenario, (ask, *others)), (pairs, clients) = bottleneck(name, seed), LOADS[load]
    loaded = replace(scenario, demand=tuple(Demand(replace(other, pairs=pairs), clients) for other in others))
    full = audited(loaded).summary.pairs_per_sim_s

    def run(base, deadline_ms):
        times = np.arange(500, 11_500, 1000 / (0.02 * full)).tolist()
        tables = audited(
            replace(base, arrivals=tuple(Arrival(replace(ask, deadline_ms=deadline_ms), t) for t in times))
        )
        return tables.requests[tables.requests["client"] < 0], tables.summary.pairs_per_sim_s

    deadline_ms = 2 * float(np.percentile(run(scenario, 10_000)[0]["wait"], 95)) / 1000
    requests, rate = run(loaded, deadline_ms)
    met = np.mean(requests["outcome"] == DELIVERED)
    return (
        f"{name}, {load}, seed {seed}: {met:.1%} meet {deadline_ms:.0f} ms, at {rate / full:.0%} of the rate"
    )


def fair_rates(planner, classes):
    """Requests a second, if the least memory time of any client, over its priority, is raised first, and so on."""
    plans = [each.offer.plans for each in classes]
    load, owner = _matrices(planner, classes, plans)
    most = np.array([_most_asked(planner, *each) for each in zip(classes, plans, strict=True)])
    costs = np.array([each.ask.pairs * each.offer.plans[0].cost_per_pair for each in classes])
    weights = np.array([each.clients * each.ask.priority for each in classes]) / costs
    weights, rates, rising = weights / weights.mean(), np.zeros(len(classes)), np.ones(len(classes), bool)
    gains, nodes = np.append(np.zeros(load.shape[1]), -1), load.shape[0]
    while rising.any():
        level = diags_array(weights * rising) @ np.ones((len(classes), 1))
        rows = vstack([hstack([load, np.zeros((nodes, 1))]), hstack([-owner, level])])
        solved = linprog(gains, rows, np.append(np.ones(nodes), -rates * (1 - 1e-6)))
        reached = weights * solved.x[-1]
        sated = rising & (most <= reached)
        stops = sated if sated.any() else rising & (solved.ineqlin.marginals[nodes:] < -1e-9)
        rates[stops], rising = np.minimum(most, reached)[stops], rising & ~stops
    return rates


def fair(name):
    scenario = load_scenario(name)
    planner = Planner(Network(scenario))
    classes = demand_classes(planner)
    ideal, got = fair_rates(planner, classes), dict.fromkeys([each.ask for each in classes], 0.0)
    for row, rate in zip(scenario.demand, pairs_by_row(scenario, audited(scenario)), strict=True):
        got[row.ask] += rate / row.ask.pairs
    ratios = np.repeat(np.array(list(got.values())) / ideal, [each.clients for each in classes])
    return (
        f"{name}: {sum(got.values()):,.0f} requests a second of the programme's {ideal.sum():,.0f}; a client gets "
        f"{np.percentile(ratios, [5, 50, 95]).round(2)} of its fair rate, at the 5th, 50th and 95th percentiles"
    )


def crowd():
    """Ten times the clients of `continental`."""
    scenario = load_scenario("continental", ["duration_ms=30000"])
    scenario = replace(
        scenario, demand=tuple(replace(row, clients=10 * row.clients) for row in scenario.demand)
    )
    tables = audited(scenario)
    rows = np.repeat(range(len(scenario.demand)), [row.clients for row in scenario.demand])
    served = tables.requests[tables.requests["outcome"] == DELIVERED]
    hops = np.full(len(scenario.demand), 99)  # for a row that got nothing
    np.minimum.at(hops, rows[served["client"]], served["hops"])
    start, stop = (1000 * time for time in tables.summary.window_ms)
    served = served[(start <= served["ended"]) & (served["ended"] < stop)]
    starved = np.bincount(served["client"], minlength=len(rows)) == 0
    return "starved, by hops: " + ", ".join(
        f"{n}: {starved[hops[rows] == n].mean():.1%}" for n in np.unique(hops)
    )


if __name__ == "__main__":
    grid = list(product(BOTTLENECKS, LOADS, SEEDS))
    parts = {priorities: grid, urgent: grid, fair: [("crowd300",), ("continental",)], crowd: [()]}
    with ProcessPoolExecutor() as pool:
        chosen = [part for part in parts if part.__name__ in sys.argv[1:] or not sys.argv[1:]]
        for job in [pool.submit(part, *arguments) for part in chosen for arguments in parts[part]]:
            print(job.result(), flush=True)
