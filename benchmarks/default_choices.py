"""Checks the planner's choices on drawn chains, stars and meshes, by simulating the alternatives.

usage: python benchmarks/default_choices.py [--networks 100] [--first 0] [--key] [--jobs N] [--each]

Two things should hold on every network, each within a tenth of the rate:
- No scheduler, order or cut-off that a user could force beats the default.
- No better link, memory or swap, and no lower `min_fidelity`, lowers the default's rate.

The rate is in pairs a second or, with --key, in secret bits. Each alternative first gets a short run. One that seems
to break a rule is run again, for longer and with other draws, and only that run counts. Where several
pairs of sites compete, a rule is broken only if both their total rate and the geometric mean of their rates show it.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations
from math import exp, log
from multiprocessing import get_context
from pathlib import Path
from random import Random
from statistics import fmean, geometric_mean
from tempfile import TemporaryDirectory
from typing import NamedTuple

import networkx as nx
import numpy as np
from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Protocol, Scenario
from swapchain.noise import fidelity_of, werner_of
from swapchain.sim.simulation import simulate

TOLERANCE = 0.9
SUSPECT = 0.93  # after a short run
PAIRS = 500  # in a short run
LONGER = 4  # times, for the second run
FEWEST_PAIRS = 100  # in a short run of the best setting. A slower network cannot be measured
MOST_LINK_PAIRS = 150_000  # that the links could make in a short run
SHAPES = ("chain", "long chain", "star", "mesh")


class Rates(NamedTuple):
    total: float
    even: float  # the total, times the geometric mean of what each two sites get over the arithmetic one


class Finding(NamedTuple):
    """The worst case of one rule. A `share` of 1 or more means that nothing is lost."""

    share: float
    against: str


class Verdict(NamedTuple):
    seed: int
    shape: str
    rate: float
    forced: Finding
    improved: Finding


def _graph(shape, rng):
    """The map, whose nodes are numbered from 0, and its sites."""
    if shape == "star":
        graph = nx.star_graph(rng.randint(3, 6))
        return graph, list(graph)[1:]
    if shape == "mesh":
        graph = nx.convert_node_labels_to_integers(nx.grid_2d_graph(2, rng.randint(2, 3)))
        relays = rng.sample(list(graph), rng.randint(2, 4))
        sites = list(range(len(graph), len(graph) + len(relays)))
        graph.add_edges_from(zip(sites, relays, strict=True))
        return graph, sites
    hops = rng.randint(2, 5) if shape == "chain" else rng.randint(6, 10)
    return nx.path_graph(hops + 1), [0, hops]


def drawn(seed):
    rng, shape = Random(f"choices {seed}"), SHAPES[seed % len(SHAPES)]

    def between(low, high):
        return exp(rng.uniform(log(low), log(high)))

    graph, sites = _graph(shape, rng)
    peers = list(combinations(sites, 2))
    peers = rng.sample(peers, rng.randint(1, min(len(peers), 6)))
    hops = max(nx.shortest_path_length(graph, *two) for two in peers)
    delay, success = between(0.1, 2), min(between(0.1, 1.2), 0.95)
    at_relay, at_site = rng.choice([2, 2, 4, 8, 16]), rng.choice([1, 2, 4, 16])
    uneven, fidelity = rng.choice([1, 1, 1.5]), 1 - between(0.002, 0.03) * min(4 / hops, 1)
    links = [
        Link(a, b, *[round(delay * uneven ** rng.uniform(-1, 1), 3)] * 2,
             min(success * uneven ** rng.uniform(-1, 1), 1), fidelity)
        for a, b in graph.edges
    ]  # fmt: skip
    # Halves wait for about this long in all. That costs a pair up to a third of its Werner value.
    stored = 2 * hops * delay * (2 + 1 / success)
    coherence = stored * between(3, 40)
    hardware = Hardware(
        fade_ms=coherence * rng.choice([0.5, 100]),
        fade_spread_ms=0,
        swap_success=rng.choice([0.5, 0.7, 0.9, 1]),
        clock_error_ms=rng.choice([0, delay / 20]),
        disk_ms=rng.choice([0, delay / 2]),
        attempt_ms=rng.choice([0, round(1.004 * delay, 3)]) if uneven == 1 else 0,
        link_noise=rng.choice(["depolarising", "dephasing"]),
        **{rng.choice(["coherence_ms", "t2_ms"]): coherence},
    )
    werner = werner_of(fidelity) ** hops * exp(-stored / coherence * between(0.7, 4))
    least = rng.choice([0.5, max(fidelity_of(werner), 0.5), max(fidelity_of(werner), 0.5)])
    ask = partial(
        Ask, kind=rng.choice(["keep", "measure"]), pairs=rng.choice([1, 10, 100]), deadline_ms=1e7,
        hold_ms=delay / 10, min_fidelity=round(least, 4),
    )  # fmt: skip
    clients = rng.choice([1, 4, 16])
    return Scenario(
        tuple(Node(f"n{i:02}", i in sites, at_site if i in sites else at_relay) for i in sorted(graph)),
        tuple(links), seed=seed, hardware=hardware, protocol=Protocol(purify="never"),
        demand=tuple(Demand(ask(*two), clients) for two in peers),
    )  # fmt: skip


def forced(scenario):
    """Settings that a user could choose in place of the default."""
    settings = [{"scheduler": "calendar"}, {"scheduler": "greedy"}]
    settings += [{"order": order} for order in ("parallel", "nested", "sequential")]
    link = scenario.links[0]
    for waits in (3, 10, 30, 100):
        cutoff_ms = round(waits * link.delay_ab_ms / link.success**0.5, 3)
        settings += [{"cutoff_ms": cutoff_ms}, {"cutoff_ms": cutoff_ms, "order": "parallel"}]
    return {
        " ".join(f"{key}={value}" for key, value in setting.items()): replace(
            scenario, protocol=replace(scenario.protocol, **setting)
        )
        for setting in settings
    }


def improved(scenario):
    """The same network with one thing better."""
    hardware, links = scenario.hardware, scenario.links

    def with_hardware(**values):
        return replace(scenario, hardware=replace(hardware, **values))

    def with_minimum(least):
        rows = [replace(row, ask=replace(row.ask, min_fidelity=least)) for row in scenario.demand]
        return replace(scenario, demand=tuple(rows))

    least = scenario.demand[0].ask.min_fidelity
    lasting = (
        {"t2_ms": 1.3 * hardware.t2_ms} if hardware.t2_ms else {"coherence_ms": 1.3 * hardware.coherence_ms}
    )
    found = {
        "likelier links": replace(
            scenario, links=tuple(replace(link, success=min(1.1 * link.success, 1)) for link in links)
        ),
        "cleaner links": replace(
            scenario, links=tuple(replace(link, fidelity=1 - 0.7 * (1 - link.fidelity)) for link in links)
        ),
        "longer coherence": with_hardware(**lasting),
        "more memories": replace(
            scenario, nodes=tuple(replace(node, memories=node.memories + 2) for node in scenario.nodes)
        ),
        "likelier swaps": with_hardware(swap_success=min(1.05 * hardware.swap_success, 1)),
        "a little lower minimum": with_minimum(max(least - 0.02, 0.5)),
        "a much lower minimum": with_minimum(max(least - 0.08, 0.5)),
    }
    return {name: better for name, better in found.items() if better != scenario}


def rates(scenario, duration_ms, seed=0, key=False):
    run = replace(scenario, duration_ms=duration_ms, warmup_ms=duration_ms / 10, seed=scenario.seed + seed)
    with TemporaryDirectory() as folder:
        tables = audit_tables(simulate(run, Path(folder)), workers=1)
    summary = tables.summary
    if summary.exit_status:
        raise SystemExit(f"network {scenario.seed} failed its audit: {summary.findings} {summary.unchecked}")
    total = (summary.secret_bits_per_sim_s or 0.0) if key else summary.pairs_per_sim_s
    counts = Counter(tuple(sorted(ends)) for ends in tables.pairs["ends"][~tables.pairs["void"]].tolist())
    each = [counts[row.ask.src, row.ask.dst] + 1 for row in scenario.demand]
    return Rates(total, total * geometric_mean(each) / fmean(each))


def share_of(own, other):
    """A setting that gains only by starving some sites is no better."""
    return max(own.total / other.total, own.even / other.even) if other.total else 1.0


def duration_for(scenario):
    """Long enough for `PAIRS` under the default or swap-asap, or None if that would take too long to simulate."""
    memories = min(node.memories for node in scenario.nodes if not node.endpoint) / 2
    longest = MOST_LINK_PAIRS / sum(memories * link.success / link.delay_ab_ms for link in scenario.links)
    shortest = 100 * sum(link.delay_ab_ms for link in scenario.links)
    settings = scenario, forced(scenario)["order=parallel"]
    per_ms = max(rates(each, max(longest / 10, shortest)).total for each in settings) / 1000
    return max(min(PAIRS / per_ms, longest), shortest) if per_ms * longest >= FEWEST_PAIRS else None


def trial(seed, key=False):
    """A `Verdict`, or None for a network that gives too little to measure."""
    scenario = drawn(seed)
    if key:
        scenario = replace(scenario, protocol=replace(scenario.protocol, objective="secret_key"))
    if (duration_ms := duration_for(scenario)) is None:
        return None
    short = partial(rates, duration_ms=duration_ms, key=key)
    long = partial(rates, duration_ms=LONGER * duration_ms, seed=1 << 20, key=key)
    default = long(scenario)

    def worst(others, share):
        shares = sorted((share(short(other)), name) for name, other in others.items())
        again = [Finding(share(long(others[name])), name) for found, name in shares[:2] if found < SUSPECT]
        return min(again, default=Finding(*shares[0]))

    by_force = worst(forced(scenario), lambda other: share_of(default, other))
    by_improving = worst(improved(scenario), lambda other: share_of(other, default))
    return Verdict(seed, SHAPES[seed % len(SHAPES)], default.total, by_force, by_improving)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--networks", type=int, default=100)
    parser.add_argument("--first", type=int, default=0, help="the first network's seed")
    parser.add_argument("--key", action="store_true", help="plan for secret key, and compare that")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--each", action="store_true", help="list the networks that pass too")
    options = parser.parse_args()
    seeds, verdicts = range(options.first, options.first + options.networks), []
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        for verdict in filter(None, pool.map(partial(trial, key=options.key), seeds)):
            verdicts.append(verdict)
            if options.each or min(verdict.forced.share, verdict.improved.share) < TOLERANCE:
                print(
                    f"{verdict.shape} {verdict.seed}: {verdict.rate:,.1f} a second, "
                    f"{verdict.forced.share:.2f} of {verdict.forced.against}; "
                    f"{verdict.improved.share:.2f} with {verdict.improved.against}",
                    flush=True,
                )
    print(f"{len(seeds) - len(verdicts)} of {len(seeds)} networks gave too few pairs to measure.")
    for rule in ("forced", "improved"):
        shares = [getattr(verdict, rule).share for verdict in verdicts]
        least, tenth, median = np.percentile(shares, [0, 10, 50])
        passed = sum(share >= TOLERANCE for share in shares)
        print(
            f"Against {rule} settings, {passed} of {len(shares)} pass: "
            f"least share {least:.2f}, p10 {tenth:.2f}, median {median:.2f}"
        )


if __name__ == "__main__":
    main()
