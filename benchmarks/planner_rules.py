"""Holds the planner's defaults to a few rules, on drawn networks of the kinds on which they have gone wrong.

usage: python benchmarks/planner_rules.py [KIND...] [--networks 8] [--first 0] [--release PROGRAM]... [--jobs N]

A network's *rivals* are its forced settings, the same network with something worse or missing, and each earlier
release that is named by its `swapchain` program. The rules are:
- The default has nine tenths of every rival's rate, unless that rival starves more clients.
- It starves no more clients than the best rival that has nine tenths of its rate.
- Under a load that does not fill the network, its p99 wait is at most twice that of any rival.
- `plan` is within 30% of a filled route's rate, and counts no starving client as served.

The rate is in pairs a second, or in secret bits if the network is planned for key. `default_choices.py` covers smaller
networks, with more settings.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations, product
from math import exp, log
from multiprocessing import get_context
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

import swapchain
from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import (
    Arrival,
    Ask,
    Channel,
    Demand,
    Hardware,
    Link,
    Node,
    Scenario,
)
from swapchain.network_plan import NetworkPlan
from swapchain.scenario.write import write_scenario
from swapchain.sim.simulation import simulate

TOLERANCE = 0.9
EXACT = {"clock_error_ms": 0, "disk_ms": 0}
PATIENT = {"deadline_ms": 1e6, "hold_ms": 0.001}


class Case(NamedTuple):
    scenario: Scenario
    rivals: dict[str, Scenario]  # besides the two forced schedulers
    fills_one_route: bool = False


class Result(NamedTuple):
    rate: float
    p99_ms: float
    starved: int


class Rng(Random):
    def between(self, low, high):
        return float(f"{exp(self.uniform(log(low), log(high))):.3g}")


def network(links, sites, demand, duration_ms, relays_too=False, **hardware):
    """`links` are (a, b, delay, chance) or have a fidelity too. The sites are the first nodes."""
    kind = Hardware(**hardware)
    nodes = [
        Node(f"n{at:02}", at < sites, kind.endpoint_memories if at < sites else kind.relay_memories, transit=relays_too)
        for at in range(1 + max(max(link[:2]) for link in links))
    ]  # fmt: skip
    links = [Link(a, b, delay, delay, chance, *(more or [0.99])) for a, b, delay, chance, *more in links]
    return Scenario(
        tuple(nodes), tuple(links), duration_ms=duration_ms, warmup_ms=duration_ms / 3, hardware=kind,
        demand=tuple(demand),
    )  # fmt: skip


def route(hops, first_relay, *values):
    """The links from node 0 to node 1."""
    nodes = [0, *range(first_relay, first_relay + hops - 1), 1]
    return [(nodes[at], nodes[at + 1], *values) for at in range(hops)]


def setting(scenario, **protocol):
    return replace(scenario, protocol=replace(scenario.protocol, **protocol))


def closed(scenario, links):
    ends = [link[:2] for link in links]
    return replace(
        scenario, links=tuple(replace(k, success=0) if (k.a, k.b) in ends else k for k in scenario.links)
    )


def physical_chain(rng):
    """Long or wide, with so many clients that only the hardware limits it."""
    hops, memories = rng.choice([(4, 160), (8, 32), (12, 16), (16, 16), (20, 16)])
    chance, clients = rng.choice([0.1, 0.3, 0.78]), 8 * memories * (hops + 1)
    scenario = network(
        route(hops, 2, 0.25, chance), 2, [Demand(Ask(0, 1, "measure", **PATIENT), clients)],
        round(20 * hops / chance**0.5), relay_memories=memories, endpoint_memories=2 * memories, **EXACT,
    )  # fmt: skip
    return Case(scenario, {"swap-asap": setting(scenario, order="parallel", scheduler="greedy")}, True)


def two_routes(rng):
    """One of them may be a direct fibre, or too noisy to give much key."""
    for_key = rng.random() < 0.5
    if for_key:
        first = route(2, 2, 0.25, rng.between(0.05, 0.2))
        second = route(2, 3, 0.25, rng.between(0.3, 0.9), rng.choice([0.915, 0.93, 0.96, 0.985]))
    else:
        first = route(1, 2, 0.5, rng.between(0.003, 0.06))
        second = route(rng.randint(2, 6), 2, 0.25, rng.between(0.07, 0.2))
    demand = [Demand(Ask(0, 1, "measure", **PATIENT), rng.choice([128, 400]))]
    scenario = network(first + second, 2, demand, 1500, **rng.choice([EXACT, {}] if for_key else [EXACT]))
    scenario = setting(scenario, objective="secret_key" if for_key else "pairs")
    return Case(scenario, {"one route": closed(scenario, second), "the other route": closed(scenario, first)})


def key_over_slow_links(rng):
    chance, t2_ms = rng.between(0.004, 0.02), rng.between(2, 6)
    scenario = network(
        route(2, 2, 0.25, chance, 1), 2, [Demand(Ask(0, 1, "measure", **PATIENT), 8)], 100 / chance**2 / t2_ms,
        relay_memories=2, endpoint_memories=1, swap_success=1, t2_ms=t2_ms, fade_ms=1000, **EXACT,
    )  # fmt: skip
    scenario = setting(scenario, objective="secret_key")
    cutoffs = [round(share * t2_ms, 3) for share in (0.4, 0.8)]
    return Case(scenario, {f"cutoff_ms={each}": setting(scenario, cutoff_ms=each) for each in cutoffs})


def unused_links(rng):
    """Most links belong to a spur that nobody asks for, and are lossy or slow."""
    delay, hops = rng.between(0.05, 1), rng.randint(1, 3)
    used = route(hops, 3, delay, rng.choice([0.3, 0.9]))
    values = rng.choice([(delay, rng.between(1e-9, 1e-5)), (rng.between(20, 130), 0.9)])
    spur = [1, *range(hops + 2, 2 * hops + 3), 2]
    demand = [Demand(Ask(0, 1, rng.choice(["keep", "measure"]), hold_ms=delay), rng.choice([1, 16]))]

    def with_spur(*values):
        links = used + [(spur[at], spur[at + 1], *values) for at in range(len(spur) - 1)]
        return network(links, 3, demand, 3000 * delay, fade_ms=1000, clock_error_ms=delay / 10, disk_ms=delay)

    return Case(with_spur(*values), {"a spur like the route": with_spur(*used[0][2:])})


def uneven_star(rng):
    lengths = [rng.between(3, 25), *(rng.between(70, 100) for _ in range(rng.randint(2, 4)))]
    links = [(at, len(lengths), km / 200, 0.9 * 10 ** (-km / 50)) for at, km in enumerate(lengths)]
    demand = [Demand(Ask(*two, "measure"), 16) for two in combinations(range(len(lengths)), 2)]
    return Case(network(links, len(lengths), demand, 6000, fade_ms=1000), {})


def few_emitters(rng):
    links = route(rng.randint(2, 4), 2, 0.05, rng.choice([1, 1, 0.5]))
    demand, emitters = [Demand(Ask(0, 1, "measure", **PATIENT), 128)], rng.choice([1, 1, 2, 3])
    line = partial(network, links, 2, demand, 300, emitters=emitters, swap_success=1, disk_ms=0)
    return Case(line(clock_error_ms=0), {"worse clocks": line(clock_error_ms=0.1)}, True)


def close_deadline(rng):
    hops, delay = rng.randint(1, 3), rng.between(0.5, 2)
    line = network(route(hops, 2, delay, rng.choice([0.3, 0.5, 0.7])), 2, [], 20_200, swap_success=1)
    kind, longest = rng.choice(["keep", "measure"]), round(6 + delay * (hops + 1) * rng.uniform(3.5, 6.5), 2)

    def within(deadline_ms):
        ask = Ask(0, 1, kind, deadline_ms=deadline_ms)
        return replace(line, warmup_ms=0, arrivals=tuple(Arrival(ask, 100.03 * at) for at in range(1, 201)))

    shorter = [round(share * longest, 2) for share in (0.7, 0.8, 0.9)]
    return Case(within(longest), {f"a deadline of {each} ms": within(each) for each in shorter})


def lost_messages(rng):
    """The last link needs many rounds, each with its heralds."""
    delay = rng.choice([0.005, 0.02, 0.1])
    links = [(0, 2, 1, 0.9), (2, 3, 1, 0.9), (3, 1, delay, delay * rng.between(0.1, 0.5))]
    scenario = network(
        links, 2, [Demand(Ask(1, 0), 1)], 12_000, fade_ms=1000, coherence_ms=1e6, clock_error_ms=0,
        relay_memories=4, endpoint_memories=4,
    )  # fmt: skip
    return Case(replace(scenario, channel=Channel(loss=rng.choice([0.003, 0.01, 0.02]))), {})


def half_idle_ring(rng):
    size, rate = rng.randint(4, 5), rng.between(80, 125)
    links = [(at, (at + 1) % size, 1.05, 0.57) for at in range(size)]
    peers = [(1, 2), (1, 3), (0, size - 1), (0, 1)]
    demand = [Demand(Ask(*two), 0, rate_per_s=rate) for two in peers]
    hardware = {"endpoint_memories": 4, "swap_success": rng.choice([0.5, 0.5, 0.7]), "fade_ms": 1000}
    return Case(network(links, size, demand, 6000, True, **hardware), {})


def real_map(rng):
    """Two near sites on a map whose other links are too long for fibre."""
    name, sites = rng.choice([("Geant2012", "AT,SK"), ("Surfnet", "Amsterdam,Delft")])
    with TemporaryDirectory() as folder:
        words = ["import", f"topozoo/{name}", "--sites", sites, "--out", f"{folder}/map"]
        words += ["--set", "hardware.attenuation_db_per_km=0.2"]
        subprocess.run([sys.executable, "-m", "swapchain", *words], check=True, capture_output=True)
        return Case(replace(swapchain.load(f"{folder}/map"), seed=rng.randrange(1000)), {})


KINDS = {
    kind.__name__: kind
    for kind in (
        physical_chain, two_routes, key_over_slow_links, unused_links, uneven_star, few_emitters, close_deadline,
        lost_messages, half_idle_ring, real_map,
    )
}  # fmt: skip


def result(scenario, program=None):
    """None if an earlier release's `program` cannot plan for key."""
    with TemporaryDirectory() as temporary:
        folder = Path(temporary)
        if program is None:
            summary = audit_tables(simulate(scenario, folder), workers=1).summary
            if summary.exit_status:
                raise SystemExit(f"an audit failed: {summary.findings} {summary.unchecked}")
            figures = msgspec.to_builtins(summary)
        else:
            source = write_scenario(scenario, folder / "in")
            keys = folder / "in/scenario.toml"  # 0.5.0 knows no objective
            keys.write_text(keys.read_text().replace('objective = "pairs"\n', ""))
            words = [program, "sim", source, "--jobs", "1", "--out", folder / "out"]
            done = subprocess.run(words, capture_output=True, text=True, check=False)
            if scenario.protocol.objective == "secret_key" and "protocol.objective" in done.stderr:
                return None
            if done.returncode:
                raise SystemExit(f"{program} failed: {done.stderr}")
            figures = json.loads((folder / "out/summary.json").read_text())
    rate = "secret_bits_per_sim_s" if scenario.protocol.objective == "secret_key" else "pairs_per_sim_s"
    # Clients that only fill a route may have no turn in a short run.
    fillers = any(row.ask.deadline_ms == PATIENT["deadline_ms"] for row in scenario.demand)
    return Result(
        figures[rate] or 0.0, figures["wait_ms"]["p99"] or 0.0, 0 if fillers else figures["starved_clients"]
    )


def broken_rules(kind, seed, releases=()):
    """The default's result, and each rule that it breaks, in words."""
    scenario, others, fills_one_route = KINDS[kind](Rng(f"{kind} {seed}"))
    others = others | {each: setting(scenario, scheduler=each) for each in ("calendar", "greedy")}
    own, rivals = result(scenario), {name: result(other) for name, other in others.items()}
    rivals |= {program: found for program in releases if (found := result(scenario, program))}
    has_room, broken = any(row.rate_per_s for row in scenario.demand), []
    for name, rival in rivals.items():
        if own.rate < TOLERANCE * rival.rate and rival.starved <= own.starved:
            broken.append(f"{own.rate / rival.rate:.2f} of the rate with {name}")
        if own.starved > rival.starved and rival.rate >= TOLERANCE * own.rate:
            broken.append(f"{own.starved} clients starve, and {rival.starved} with {name}")
        if has_room and own.p99_ms > 2 * rival.p99_ms:
            broken.append(f"a p99 wait of {own.p99_ms:,.0f} ms, and of {rival.p99_ms:,.0f} with {name}")
    plan = NetworkPlan(replace(scenario, load=replace(scenario.load, kind="measure")))
    if fills_one_route and not 0.7 < own.rate / (planned := plan.between("n00", "n01").pairs_per_s) < 1.3:
        broken.append(f"plan says {planned:,.0f} a second")
    if own.starved and plan.served_share == 1:
        broken.append(f"plan counts {own.starved} starving clients as served")
    return own, broken


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kinds", nargs="*", metavar="KIND", help=", ".join(KINDS))
    parser.add_argument("--networks", type=int, default=8, help="of each kind")
    parser.add_argument("--first", type=int, default=0, help="the first network's seed")
    parser.add_argument("--release", action="append", default=[], metavar="PROGRAM")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--each", action="store_true", help="list the networks that pass too")
    options = parser.parse_args()
    if unknown := set(options.kinds) - set(KINDS):
        parser.error(f"no such kind: {', '.join(sorted(unknown))}")
    seeds = range(options.first, options.first + options.networks)
    cases, failed = list(product(options.kinds or KINDS, seeds)), 0
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        found = pool.map(partial(broken_rules, releases=options.release), *zip(*cases, strict=True))
        for (kind, seed), (own, broken) in zip(cases, found, strict=True):
            failed += bool(broken)
            if broken or options.each:
                print(f"{kind} {seed}: {own.rate:,.2f} a second", *broken, sep="; ", flush=True)
    print(f"{len(cases) - failed} of {len(cases)} networks keep every rule.")


if __name__ == "__main__":
    main()
