"""Sets the default scheduler beside `calendar` and `greedy`, on drawn networks, loads and hardware.

usage: python benchmarks/drawn_networks.py [--networks 100] [--first 0] [--jobs N]

The default passes on a network if it delivers 90% of the better one's pairs, or starves fewer clients than that one.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import combinations, product
from math import exp, log
from multiprocessing import get_context
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import networkx as nx
import numpy as np

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Protocol, Scenario
from swapchain.sim.simulation import simulate

SCHEDULERS = ("auto", "calendar", "greedy")
LINK_PAIRS = 60_000  # that the relays' memories could make in one run


def relays(rng):
    shape, size = rng.choice(["line", "ring", "grid", "tree", "mesh"]), rng.randint(1, 12)
    if shape == "ring" and size > 2:
        return nx.cycle_graph(size)
    if shape == "grid":
        return nx.convert_node_labels_to_integers(nx.grid_2d_graph(rng.randint(2, 3), rng.randint(2, 4)))
    if shape == "tree":
        return nx.Graph([(node, rng.randrange(node)) for node in range(1, size + 1)])
    if shape == "mesh":
        return nx.connected_watts_strogatz_graph(size + 6, 4, 0.3, seed=rng.randrange(1 << 30))
    return nx.path_graph(min(size, 7))


def drawn(seed, scheduler):
    rng = Random(f"network {seed}")

    def between(low, high):
        return exp(rng.uniform(log(low), log(high)))

    graph, sites = relays(rng), rng.choice([2, 3, 4, 6, 8])
    delay, success = between(0.1, 3), min(between(0.03, 1.5), 0.95)
    at_relay, at_site = rng.choice([2, 4, 8, 16, 16]), rng.choice([2, 8, 32, 32])
    nodes = [Node(f"e{i}", True, at_site) for i in range(sites)]
    nodes += [Node(f"r{i:02}", False, at_relay) for i in graph]
    ends = [(sites + a, sites + b) for a, b in graph.edges]
    for site in range(sites):
        ends += [
            (site, sites + relay) for relay in rng.sample(list(graph), min(rng.choice([1, 1, 2]), len(graph)))
        ]
    links = [
        Link(a, b, *(delay * between(0.5, 2) for _ in "ab"), min(success * between(0.8, 1.25), 1), 0.99)
        for a, b in ends
    ]
    duration = delay * min(max(LINK_PAIRS / (len(graph) * at_relay * success), 1000), 20_000)
    pairs, clients = rng.choice([1, 1, 1, 10, 100]), rng.choice([1, 2, 4, 16])
    peers = list(combinations(range(sites), 2))
    demand = [
        Demand(
            Ask(
                *rng.sample(two, 2), rng.choice(["keep", "keep", "measure"]), pairs, 10 * duration, delay / 2
            ),
            clients,
        )
        for two in rng.sample(peers, rng.randint(1, min(len(peers), 12)))
    ]
    fade = delay * between(15, 200)
    hardware = Hardware(
        fade_ms=fade,
        fade_spread_ms=fade / 50,
        swap_success=rng.choice([0.5, 0.7, 0.9, 0.98]),
        coherence_ms=20 * fade,
        clock_error_ms=delay / 20,
        disk_ms=delay * rng.choice([0.2, 1, 2]),
    )
    return Scenario(
        tuple(nodes), tuple(links), seed=seed, duration_ms=duration, warmup_ms=duration / 5, hardware=hardware,
        protocol=Protocol(commit="auto", scheduler=scheduler), demand=tuple(demand),
    )  # fmt: skip


def trial(case):
    with TemporaryDirectory() as folder:
        summary = audit_tables(simulate(drawn(*case), Path(folder)), workers=1).summary
    if summary.exit_status:
        raise SystemExit(f"{case} failed its audit: {summary.findings} {summary.unchecked}")
    return summary.pairs_per_sim_s, summary.starved_clients


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--networks", type=int, default=100)
    parser.add_argument("--first", type=int, default=0, help="the first network's seed")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.networks)
    cases = list(product(seeds, SCHEDULERS))
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        found = dict(zip(cases, pool.map(trial, cases), strict=True))
    shares, passed = [], 0
    for seed in seeds:
        (rate, starved), (best, its_starved) = (
            found[seed, "auto"],
            max(found[seed, each] for each in SCHEDULERS[1:]),
        )
        shares.append(rate / best if best else 1)
        if shares[-1] >= 0.9 or starved < its_starved:
            passed += 1
        else:
            print(f"network {seed}:", ", ".join(f"{each} {found[seed, each][0]:,.1f}" for each in SCHEDULERS))
    least, tenth, median = np.percentile(shares, [0, 10, 50])
    print(
        f"{passed} of {len(seeds)} pass. Of the better rate: least {least:.2f}, p10 {tenth:.2f}, median {median:.2f}"
    )


if __name__ == "__main__":
    main()
