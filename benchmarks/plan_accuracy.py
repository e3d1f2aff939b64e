"""Sets what `swapchain plan` expects beside what `sim` gives, on drawn routes and hardware.

usage: python benchmarks/plan_accuracy.py [--routes 200] [--first 0] [--wide] [--emitters] [--stock 0]
       [--jobs N] [--each]

One request keeps each route busy for as long as about 400 pairs should take. A route that the default scheduler
refuses is put to the other two. With --wide, its largest node has up to 1,000 memories, and it runs for longer.
With --emitters, half of its nodes have one to three emitters, and some routes have stocks or need purification.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import exp, log
from multiprocessing import get_context
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import numpy as np
import polars as pl
from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Arrival, Ask, Hardware, Link, Node, Protocol, Scenario
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.offers import estimate as estimates
from swapchain.planning.planner import Planner
from swapchain.sim.simulation import simulate

PAIRS = 400
PAIRS_A_MEMORY = 12  # if that is more, since all memories may give one at once
FEWEST_PAIRS = 40
MOST_LINK_PAIRS = 200_000  # that a run's links could make


def drawn(seed):
    rng = Random(f"route {seed}")

    def between(low, high):
        return exp(rng.uniform(log(low), log(high)))

    hops, delay, success = (
        rng.choice([1, 2, 2, 3, 3, 4, 4, 5, 6, 7, 8, 10]),
        between(0.05, 10),
        between(0.02, 1.5),
    )
    relay, site = rng.choice([2, 3, 4, 8, 16, 16]), rng.choice([1, 2, 4, 8, 32, 32])
    fade = delay * (hops + 1) * between(1.5, 60)
    hardware = Hardware(
        fade_ms=fade,
        fade_spread_ms=fade / 50,
        swap_success=rng.choice([0.5, 0.7, 0.9, 0.98, 1]),
        coherence_ms=fade * between(2, 50),
        clock_error_ms=delay * rng.choice([0, 0.02, 0.1]),
        disk_ms=delay * rng.choice([0, 0.5, 2]),
    )
    links = [
        Link(i, i + 1, *(delay * between(0.5, 2) for _ in "ab"), min(success * between(0.7, 1.4), 1), 0.99)
        for i in range(hops)
    ]
    ask = Ask(
        0, hops, rng.choice(["keep", "keep", "measure"]), 1_000_000, hold_ms=delay * rng.choice([0.1, 1]),
        min_fidelity=rng.choice([0, 0.5, 0.5, 0.5, 0.8, 0.9]),
    )  # fmt: skip
    protocol = Protocol(
        order=rng.choice(["auto", "auto", "auto", "nested", "parallel", "sequential"]),
        commit=rng.choice(["auto", "auto", "leased", "confirmed"]),
        cutoff_ms=fade * between(0.1, 1) if rng.random() < 0.1 else None,
    )
    nodes = [Node(f"n{i:02}", i in (0, hops), site if i in (0, hops) else relay) for i in range(hops + 1)]
    return Scenario(
        tuple(nodes),
        tuple(links),
        seed=seed,
        hardware=hardware,
        protocol=protocol,
        arrivals=(Arrival(ask, 0),),
    )


def shortened(scenario, hops):
    return replace(
        scenario,
        nodes=(*scenario.nodes[:hops], replace(scenario.nodes[-1], name=f"n{hops:02}")),
        links=scenario.links[:hops],
        arrivals=(Arrival(replace(scenario.arrivals[0].ask, dst=hops), 0),),
    )


def widened(scenario):
    """With the same proportions, and fewer hops, since a wide route takes long to simulate."""
    rng, scenario = Random(f"width {scenario.seed}"), shortened(scenario, min(len(scenario.links), 4))
    times = rng.choice([100, 300, 1000, 1000]) / max(node.memories for node in scenario.nodes)
    return replace(
        scenario,
        nodes=tuple(replace(node, memories=round(times * node.memories)) for node in scenario.nodes),
        protocol=replace(scenario.protocol, scheduler=rng.choice(["auto", "auto", "greedy"])),
    )


def with_few_emitters(scenario):
    rng = Random(f"e{scenario.seed}")
    hops = min(len(scenario.links), rng.choice([1, 2, 3, 4, 5]))
    scenario = shortened(scenario, hops)
    nodes = tuple(
        replace(node, hardware=(("emitters", rng.choice([1, 1, 2, 3])),)) if rng.random() < 0.5 else node
        for node in scenario.nodes
    )
    ask = scenario.arrivals[0].ask
    if rng.random() < 0.3:
        ask = replace(ask, min_fidelity=0.99**hops + rng.uniform(-0.01, 0.005))
    return replace(
        scenario,
        nodes=nodes,
        arrivals=(Arrival(ask, 0),),
        hardware=replace(scenario.hardware, stock=rng.choice([0, 0, 2])),
        protocol=replace(scenario.protocol, scheduler=rng.choice(["auto", "auto", "greedy"])),
    )


def expected(scenario):
    ask = scenario.arrivals[0].ask
    network = Network(scenario)
    offer = Planner(network).offer(ask.src, ask.dst, need_of(ask), ask.pairs)
    return offer, estimates.estimate(network, offer) if offer.serves() else None


def delivered(scenario, estimate):
    """Pairs a second and their mean fidelity, after the first tenth of the run."""
    delays = sum(link.delay_ab_ms + link.delay_ba_ms for link in scenario.links)
    slowest = sum(1 / link.success for link in scenario.links) * delays / 2 / len(scenario.links) ** 2
    longest = MOST_LINK_PAIRS / len(scenario.links) / min(node.memories for node in scenario.nodes) * slowest
    pairs = max(PAIRS, PAIRS_A_MEMORY * min(node.memories for node in scenario.nodes))
    duration = max(min(pairs / estimate.rate / 1000, longest), 50 * (delays + scenario.hardware.disk_ms))
    if 1000 * duration * estimate.rate < FEWEST_PAIRS:
        return None
    ask = replace(scenario.arrivals[0].ask, deadline_ms=1.05 * duration)
    with TemporaryDirectory() as folder:
        run = simulate(replace(scenario, duration_ms=duration, arrivals=(Arrival(ask, 0),)), Path(folder))
        tables = audit_tables(run, workers=1)
    if tables.summary.exit_status:
        raise SystemExit(f"route {scenario.seed} failed its audit: {tables.summary.findings}")
    agreed = tables.pairs["delivered"] / 1000
    counted = tables.pairs[(agreed >= duration / 10) & (agreed < duration) & ~tables.pairs["void"]]
    fidelity = float(np.nanmean(counted["fidelity"])) if len(counted) else None
    return {"pairs": len(counted), "rate": len(counted) / (0.9 * duration / 1000), "fidelity": fidelity}


def trial(seed, wide=False, stock=0, emitters=False):
    scenario = widened(drawn(seed)) if wide else drawn(seed)
    scenario = replace(scenario, hardware=replace(scenario.hardware, stock=stock))
    scenario = with_few_emitters(scenario) if emitters else scenario
    offer, estimate = expected(scenario)
    if estimate is None:
        # `calendar` keeps to no cut-off, so it would answer another question.
        others = ["greedy"] + ["calendar"] * (scenario.protocol.cutoff_ms is None)
        served = [
            expected(replace(scenario, protocol=replace(scenario.protocol, scheduler=s)))[1] for s in others
        ]
        return {"seed": seed, "by": "wrongly refused" if any(served) else "refused"}
    found = delivered(scenario, estimate)
    if found is None:
        return {"seed": seed, "by": "too slow to measure"}
    by = "circuit" if offer.circuits else "timetable"
    by = "pooled circuit" if offer.circuits and offer.circuits[0].timing.claim_delay else by
    by = "purified circuit" if offer.purifies() else by
    plan = {"planned_rate": 1e6 * estimate.rate, "planned_fidelity": estimate.fidelity}
    return {"seed": seed, "by": by} | plan | found


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--routes", type=int, default=200)
    parser.add_argument("--first", type=int, default=0, help="the first route's seed")
    parser.add_argument("--wide", action="store_true")
    parser.add_argument("--emitters", action="store_true")
    parser.add_argument("--stock", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--each", action="store_true", help="list the routes")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        rows = list(
            pool.map(
                partial(trial, wide=options.wide, stock=options.stock, emitters=options.emitters),
                range(options.first, options.first + options.routes),
            )
        )
    table = pl.DataFrame(rows, infer_schema_length=None).with_columns(
        ratio=pl.col("planned_rate") / pl.col("rate"), off=pl.col("planned_fidelity") - pl.col("fidelity")
    )
    figures = {
        "routes": pl.len(),
        "no pair": (pl.col("pairs") == 0).sum(),
        "rate within 30%": ((pl.col("ratio") - 1).abs() <= 0.3).mean(),
        **{f"plan / sim, p{share}": pl.col("ratio").quantile(share / 100) for share in (5, 50, 95)},
        "fidelity within 0.02": (pl.col("off").abs() <= 0.02).mean(),
        "worst": pl.col("off").abs().max(),
    }
    served = table.drop_nulls("ratio")
    with pl.Config(tbl_rows=-1, tbl_cols=-1, float_precision=3, tbl_width_chars=160):
        if options.each:
            print(served.sort("by", "ratio"))
        both = served.with_columns(by=pl.lit("both"))
        print(pl.concat([table, both]).group_by("by").agg(**figures).sort("by"))


if __name__ == "__main__":
    main()
