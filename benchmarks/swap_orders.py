"""Makes the figures and tables of docs/orders.md, from audited `sim` runs and from the planner alone.

usage: python benchmarks/swap_orders.py [--seeds 4] [--jobs N] [--docs docs]
"""

import argparse
import re
from concurrent.futures import ProcessPoolExecutor
from itertools import count, product
from multiprocessing import get_context
from operator import truediv
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import numpy as np
import polars as pl
from matplotlib.figure import Figure

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Arrival, Ask, Hardware, Link, Node, Protocol, Scenario
from swapchain.networks import shapes
from swapchain.networks.graphs import from_networkx
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import with_overrides
from swapchain.sim.simulation import simulate
from swapchain.sweep.table import intervals

COLOURS = {"auto": "#0072b2", "parallel": "#e69f00", "nested": "#009e73", "sequential": "#d55e00"}
# A line has only two sites, so its circuit needs no booking.
KINDS = {"circuit": ("greedy", "o-"), "timetable": ("calendar", "x:")}
VARIANTS = [f"{order}, {kind}" for kind in KINDS for order in COLOURS]

USUAL = {"hops": 8, "success": 0.5, "swap": 0.7, "skew": 1}
SWEEPS = {
    "hops": (2, 4, 8, 12),
    "success": (0.05, 0.15, 0.5, 0.9),
    "swap": (0.5, 0.7, 0.9, 0.98),
    "skew": (1, 4, 16),
}
TITLES = {
    "hops": "Hops",
    "success": "Link success",
    "swap": "Swap success",
    "skew": "Skew: slow direction / fast direction",
    "rate": "Pairs per simulated second",
    "fidelity": "Fidelity",
    "share": "Share of 1 to 20 ms paths that fit",
    "reach": "Reach, hops",
}
MESHES = {
    "default": [],
    "swap success 0.5": ["hardware.swap_success=0.5"],
    "link success 0.2": ["hardware.link_success=0.2"],
}
SCHEDULERS = ("calendar", "auto", "greedy")
PATHS = 100  # random ones for each seed and length
LEAST_RATE = 10  # pairs a second, for a length to be within reach
WARMUP_MS, DURATION_MS = 100, 1100


def line(variant, delays, success=0.9, swap=0.98, seed=1):
    """One request keeps it busy."""
    last, (order, kind) = len(delays), variant.split(", ")
    return Scenario(
        tuple(Node(f"n{i:02}", i in (0, last), 32 if i in (0, last) else 16) for i in range(last + 1)),
        tuple(Link(i, i + 1, *both, success, 0.99) for i, both in enumerate(delays)),
        seed=seed,
        duration_ms=DURATION_MS,
        hardware=Hardware(swap_success=swap),
        protocol=Protocol(order, "leased", KINDS[kind][0]),
        arrivals=(Arrival(Ask(0, last, pairs=1_000_000, deadline_ms=DURATION_MS + 50), 0),),
    )


def drawn_line(variant, seed, hops, success, swap, skew):
    """Each link's round trip is uniform on 2 to 4 ms, and `skew` times as long one way as the other."""
    rng = Random(seed)
    trips = [rng.uniform(2, 4) for _ in range(hops)]
    return line(
        variant, [(trip * skew / (skew + 1), trip / (skew + 1)) for trip in trips], success, swap, seed
    )


def planned_rate(scenario):
    network = Network(scenario)
    offer = Planner(network).offer(0, len(scenario.links), Need(False, 1000))
    if offer.circuits:
        return 1e6 * offer.circuits[0].usual.rate
    if not offer.plans:
        return 0
    plan = offer.plans[0]
    return 1e6 * plan.chance * min(map(truediv, network.memories, plan.booked_times()))


def audited(scenario):
    with TemporaryDirectory() as folder:
        tables = audit_tables(simulate(scenario, Path(folder)), workers=1)
    summary = tables.summary
    if summary.exit_status:
        raise SystemExit(f"{scenario.protocol} failed its audit: {summary.findings} {summary.unchecked}")
    return tables


def on_a_line(variant, seed, point):
    pairs = audited(drawn_line(variant, seed, **dict(point))).pairs
    opened_ms = pairs["opened"].max(axis=1) / 1000
    counted = (opened_ms >= WARMUP_MS) & (opened_ms < DURATION_MS) & ~pairs["void"]
    return {
        "rate": 1000 * int(counted.sum()) / (DURATION_MS - WARMUP_MS),
        "fidelity": float(np.nanmean(pairs["fidelity"])) if len(pairs) else None,
    }


def on_a_mesh(scheduler, seed, point):
    mesh = from_networkx(shapes.continental(0.1, seed), clients=500, lopsided=10, seed=seed)
    settings = [
        f"protocol.scheduler={scheduler}",
        "duration_ms=2500",
        "warmup_ms=500",
        "load.deadline_ms=2500",
    ]
    summary = audited(with_overrides(mesh, settings + MESHES[dict(point)["hardware"]])).summary
    return {"rate": summary.delivered_per_sim_s, "starved": summary.starved_clients}


def share_that_fits(variant, seed, point):
    hops = dict(point)["hops"]
    rng = Random(f"{seed} {hops}")
    paths = ([(rng.uniform(1, 20), rng.uniform(1, 20)) for _ in range(hops)] for _ in range(PATHS))
    return {"share": sum(planned_rate(line(variant, delays)) > 0 for delays in paths) / PATHS}


def reach(variant, seed, point):
    rates = (planned_rate(drawn_line(variant, seed, **dict(point) | {"hops": hops})) for hops in count(1))
    return {"reach": next(hops for hops, rate in enumerate(rates) if rate < LEAST_RATE)}


def measure(pool, trial, variants, axes, seeds):
    """A point that lies on several axes is tried once."""
    rows = [(v, axis, x, s) for axis, xs in axes.items() for v, x, s in product(variants, xs, seeds)]
    cases = [(variant, seed, tuple((USUAL | {axis: x}).items())) for variant, axis, x, seed in rows]
    results = {case: pool.submit(trial, *case) for case in dict.fromkeys(cases)}
    settings = pl.DataFrame(rows, ["variant", "axis", "x", "seed"], orient="row", infer_schema_length=None)
    return settings.hstack(pl.DataFrame([results[case].result() for case in cases], infer_schema_length=None))


def panel(axes, table, axis, figure, seeds):
    """A point is drawn only if every seed has one, so that no variant is judged on the easy lines."""
    means = intervals(table, figure).filter(axis=axis, n=seeds)
    for variant in VARIANTS:
        rows, (order, kind) = means.filter(variant=variant), variant.split(", ")
        rows = rows.filter(pl.col("mean") > 0) if figure == "rate" else rows
        axes.errorbar(
            rows["x"], rows["mean"], rows["high"] - rows["mean"],
            fmt=KINDS[kind][1], color=COLOURS[order], label=variant, ms=4, elinewidth=0.5,
        )  # fmt: skip
    if axis in ("success", "skew"):
        axes.set_xscale("log")
        axes.set_xticks(SWEEPS[axis], map(str, SWEEPS[axis]))
        axes.set_xticks([], minor=True)
    if figure == "rate":
        axes.set(yscale="log", ylim=(0.5, 5000))
    elif figure != "fidelity":
        axes.set_ylim(bottom=0)
    axes.set(xlabel=TITLES[axis], ylabel=TITLES[figure])
    axes.grid(alpha=0.25)


def draw(file, lines, shares, reaches, seeds):
    page = Figure(figsize=(13, 9.3), layout="constrained")
    for column, axis in zip(page.subplots(3, len(SWEEPS)).T, SWEEPS, strict=True):
        panel(column[0], lines, axis, "rate", seeds)
        panel(column[1], lines, axis, "fidelity", seeds)
        table, figure = (shares, "share") if axis == "hops" else (reaches, "reach")
        panel(column[2], table, axis, figure, seeds)
    page.legend(*page.axes[0].get_legend_handles_labels(), loc="outside upper center", ncols=4, frameon=False)
    page.savefig(file, dpi=80)


def markdown(header, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])


def cell(means, digits=0, scale=1, **where):
    row = means.filter(**where).row(0, named=True)
    return f"{scale * row['mean']:,.{digits}f} ± {scale * (row['high'] - row['mean']):,.{digits}f}"


def swap_table(table):
    means, chances = intervals(table, "rate"), SWEEPS["swap"]
    rows = [[v, *(cell(means, variant=v, axis="swap", x=x) for x in chances)] for v in VARIANTS]
    return markdown(["Pairs a second at swap success", *map(str, chances)], rows)


def reach_table(table):
    means, lengths = intervals(table, "share"), range(2, 7)
    rows = [[v, *(cell(means, 0, 100, variant=v, x=x) for x in lengths)] for v in VARIANTS]
    return markdown(["% of paths", *(f"{hops} hops" for hops in lengths)], rows)


def mesh_table(table):
    means = [intervals(table, figure) for figure in ("rate", "starved")]
    rows = [[x, v, *(cell(m, variant=v, x=x) for m in means)] for x, v in product(MESHES, SCHEDULERS)]
    return markdown(["Hardware", "Scheduler", "Delivered per s", "Clients with no pair in 2 s"], rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--docs", type=Path, default=Path(__file__).parents[1] / "docs")
    options = parser.parse_args()
    seeds, folder = range(1, options.seeds + 1), options.docs / "orders"
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        lines = measure(pool, on_a_line, VARIANTS, SWEEPS, seeds)
        shares = measure(pool, share_that_fits, VARIANTS, {"hops": range(2, 7)}, seeds)
        reaches = measure(pool, reach, VARIANTS, {a: xs for a, xs in SWEEPS.items() if a != "hops"}, seeds)
        meshes = measure(pool, on_a_mesh, SCHEDULERS, {"hardware": MESHES}, seeds)

    draw(folder / "orders.png", lines, shares, reaches, len(seeds))
    page = options.docs / "orders.md"
    text = page.read_text(encoding="utf-8")
    for name, table in (
        ("swaps", swap_table(lines)),
        ("reach", reach_table(shares)),
        ("mesh", mesh_table(meshes)),
    ):
        text = re.sub(rf"(?s)(<!-- {name} -->\n).*?(<!-- end -->)", rf"\g<1>{table}\n\g<2>", text)
    page.write_text(text, encoding="utf-8")


if __name__ == "__main__":
    main()
