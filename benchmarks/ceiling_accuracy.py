"""Sets the figures of `swapchain plan` for a whole network beside what `sim` gives, on drawn networks.

usage: python benchmarks/ceiling_accuracy.py [--networks 100] [--first 0] [--jobs N] [--each]

The networks are those of drawn_networks.py, with a drawn scheduler. Every other one has deadlines of a few round trips.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from random import Random

import numpy as np
import polars as pl
from drawn_networks import SCHEDULERS, drawn
from msgspec.structs import replace

import swapchain


def case(seed):
    rng = Random(f"deadlines {seed}")
    scenario = drawn(seed, rng.choice(SCHEDULERS))
    if seed % 2:
        ms = scenario.links[0].delay_ab_ms * rng.uniform(30, 150) * scenario.demand[0].ask.pairs ** 0.5
        rows = [replace(row, ask=replace(row.ask, deadline_ms=ms)) for row in scenario.demand]
        scenario = replace(scenario, demand=tuple(rows))
    return scenario


def served_share(scenario, run):
    """As `plan` counts: a client is wholly served if it gets one request for each span of its deadline."""
    start, end = scenario.warmup_ms, scenario.duration_ms
    delivered = run.requests.filter(pl.col("ended_ms").is_between(start, end), outcome="delivered")
    due = max((end - start) / scenario.demand[0].ask.deadline_ms, 1)
    shares = (delivered.group_by("src", "client").len()["len"] / due).clip(upper_bound=1)
    return shares.sum() / sum(row.clients for row in scenario.demand)


def trial(seed):
    scenario = case(seed)
    plan, run = swapchain.plan(scenario), swapchain.simulate(scenario)
    return plan.ceiling_per_s, run.summary.delivered_per_sim_s, plan.served_share, served_share(scenario, run)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--networks", type=int, default=100)
    parser.add_argument("--first", type=int, default=0, help="the first network's seed")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--each", action="store_true", help="print a line for each network")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.networks)
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        found = np.array(list(pool.map(trial, seeds)))
    if options.each:
        for seed, row in zip(seeds, found, strict=True):
            print("network {}: ceiling {:.1f}, run {:.1f}; share {:.2f}, run {:.2f}".format(seed, *row))
    ceiling, rate, share, served = found[found[:, 0] > 0].T
    points = [0, 5, 50, 95, 100]
    print(f"{len(rate)} of {len(seeds)} have routes. Least, p5, median, p95 and most:")
    print("A run's rate over the ceiling:", np.percentile(rate / ceiling, points).round(2))
    print("A run's share less the plan's:", np.percentile(served - share, points).round(2))


if __name__ == "__main__":
    main()
