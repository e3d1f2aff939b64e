"""Makes the figures and tables of docs/orders.md, from audited `sim` runs and from the planner alone.

usage: python benchmarks/swap_orders.py [--seeds 8] [--jobs N] [--docs docs]
"""

import argparse
import re
from concurrent.futures import ProcessPoolExecutor
from itertools import count, product
from multiprocessing import get_context
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import numpy as np
import polars as pl
from matplotlib.figure import Figure
from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Ask, Demand, Link, Node, Protocol, Scenario
from swapchain.networks import shapes
from swapchain.networks.graphs import from_networkx
from swapchain.planning.network import Network
from swapchain.planning.planner import Need, Planner
from swapchain.scenario.load import load_scenario, with_overrides
from swapchain.sim.simulation import simulate
from swapchain.sweep.table import intervals

# Each variant's protocol, colour and line.
VARIANTS = {
    "auto": (Protocol("auto", "leased"), "#0072b2", "o-"),
    "parallel": (Protocol("parallel", "leased"), "#e69f00", "s-"),
    "nested": (Protocol("nested", "leased"), "#009e73", "^-"),
    "sequential": (Protocol("sequential", "leased"), "#d55e00", "v-"),
    "auto, confirmed": (Protocol("auto", "confirmed"), "#0072b2", "x--"),
    "greedy": (Protocol("auto", "leased", "greedy"), "#cc79a7", "D-"),
    "greedy, parallel": (Protocol("parallel", "leased", "greedy"), "#555555", ".-"),
    "greedy, confirmed": (Protocol("auto", "confirmed", "greedy"), "#cc79a7", "+--"),
}
ORDERS = ("auto", "parallel", "nested", "sequential")
SCHEDULERS = ("auto", "auto, confirmed", "greedy", "greedy, confirmed", "greedy, parallel")

USUAL = {"hops": 5, "success": 0.9, "skew": 1}
SWEEPS = {"hops": (2, 4, 6, 8, 10, 12), "success": (0.05, 0.1, 0.2, 0.5, 0.9), "skew": (1, 2, 4, 8, 16)}
TITLES = {
    "hops": "Hops",
    "success": "Link success",
    "skew": "Skew: slow direction / fast direction",
    "rate": "Pairs per simulated second",
    "fidelity": "Fidelity",
    "memory": "Memory time per pair, ms",
    "share": "Share of 1 to 20 ms paths that fit",
    "reach": "Reach, hops",
}
NETWORKS = {
    "crowd300": ["duration_ms=4000", "warmup_ms=1000"],
    "mesh": [],
    "mesh, poor links": ["hardware.link_success=0.2"],
}
PATHS = 400  # random ones for each seed and length
LEAST_CHANCE = 0.1  # of one chain, for a length to be within reach


def line(variant, delays, success, seed=1):
    last = len(delays)
    return Scenario(
        tuple(Node(f"n{i:02}", i in (0, last), 32 if i in (0, last) else 16) for i in range(last + 1)),
        tuple(Link(i, i + 1, *both, success, 0.99) for i, both in enumerate(delays)),
        seed=seed,
        duration_ms=2500 if success >= 0.5 else 10_000,
        warmup_ms=500,
        protocol=VARIANTS[variant][0],
        demand=(Demand(Ask(0, last, deadline_ms=1e6), 128), Demand(Ask(last, 0, deadline_ms=1e6), 128)),
    )


def drawn_line(variant, seed, hops, success, skew):
    """Each link's round trip is uniform on 4 to 8 ms, and `skew` times as long one way as the other."""
    rng = Random(seed)
    trips = [rng.uniform(4, 8) for _ in range(hops)]
    return line(variant, [(trip * skew / (skew + 1), trip / (skew + 1)) for trip in trips], success, seed)


def best_chance(scenario):
    plans = Planner(Network(scenario)).offer(0, len(scenario.links), Need(False, 1000)).plans
    return plans[0].chance if plans else 0


def figures_of(scenario):
    with TemporaryDirectory() as folder:
        tables = audit_tables(simulate(scenario, Path(folder)), workers=1)
    summary = tables.summary
    if summary.exit_status:
        raise SystemExit(f"{scenario.protocol} failed its audit: {summary.findings} {summary.unchecked}")
    pairs = summary.pairs_delivered
    return {
        "rate": summary.delivered_per_sim_s if summary.accepted else None,
        "fidelity": float(np.nanmean(tables.pairs["fidelity"])) if pairs else None,
        "memory": float(tables.busy.sum()) / 1000 / pairs if pairs else None,
        "p99": summary.wait_ms.p99,
    }


def on_a_line(variant, axis, x, seed):
    return figures_of(drawn_line(variant, seed, **USUAL | {axis: x}))


def on_a_network(variant, axis, x, seed):
    if axis == "crowd300":
        scenario = load_scenario(axis, [f"seed={seed}"])
    else:
        scenario = from_networkx(shapes.continental(0.1, seed), clients=500, lopsided=10, seed=seed)
    return figures_of(replace(with_overrides(scenario, NETWORKS[axis]), protocol=VARIANTS[variant][0]))


def reach(variant, axis, x, seed):
    if axis == "hops":
        rng = Random(f"{seed} {x}")
        paths = ([(rng.uniform(1, 20), rng.uniform(1, 20)) for _ in range(x)] for _ in range(PATHS))
        return {"share": sum(best_chance(line(variant, delays, 0.9)) > 0 for delays in paths) / PATHS}
    chances = (best_chance(drawn_line(variant, seed, **USUAL | {axis: x, "hops": hops})) for hops in count(1))
    return {"reach": next(hops for hops, chance in enumerate(chances) if chance < LEAST_CHANCE)}


def measure(pool, trial, axes, seeds):
    points = [(v, axis, x, s) for axis, xs in axes.items() for v, x, s in product(VARIANTS, xs, seeds)]
    settings = pl.DataFrame(points, ["variant", "axis", "x", "seed"], orient="row", infer_schema_length=None)
    results = pool.map(trial, *zip(*points, strict=True))
    return settings.hstack(pl.DataFrame(list(results), infer_schema_length=None))


def panel(axes, table, variants, axis, figure, seeds):
    """A point is drawn only if the route fits for every seed, so that no variant is judged on the easy ones."""
    means = intervals(table, figure).filter(axis=axis, n=seeds)
    for variant in variants:
        rows, (_, colour, style) = means.filter(variant=variant), VARIANTS[variant]
        errors = rows["high"] - rows["mean"]
        axes.errorbar(
            rows["x"], rows["mean"], errors, fmt=style, color=colour, label=variant, ms=4, capsize=2
        )
    if axis != "hops":
        axes.set_xscale("log")
        axes.set_xticks(SWEEPS[axis], map(str, SWEEPS[axis]))
        axes.set_xticks([], minor=True)
    if axis == "success" and figure in ("rate", "memory"):
        shown = means.filter(pl.col("variant").is_in(variants))["mean"]
        axes.set(yscale="log", ylim=(shown.min() / 2, shown.max() * 2))
    elif figure != "fidelity":
        axes.set_ylim(bottom=0)
    axes.set(xlabel=TITLES[axis], ylabel=TITLES[figure])
    axes.grid(alpha=0.25)


def draw(file, table, variants, grid, seeds):
    page = Figure(figsize=(11.5, 0.6 + 2.9 * len(grid)), layout="constrained")
    for row, cells in zip(page.subplots(len(grid), 3, squeeze=False), grid, strict=True):
        for axes, (axis, figure) in zip(row, cells, strict=True):
            panel(axes, table, variants, axis, figure, seeds)
    page.legend(*page.axes[0].get_legend_handles_labels(), loc="outside upper center", ncols=8, frameon=False)
    page.savefig(file, dpi=80)


def markdown(header, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])


def cell(means, digits=0, scale=1, **where):
    row = means.filter(**where).row(0, named=True)
    return f"{scale * row['mean']:,.{digits}f} ± {scale * (row['high'] - row['mean']):,.{digits}f}"


def reach_table(table):
    means, lengths = intervals(table, "share"), (2, 3, 4, 5, 6, 8)
    rows = [
        [v, *(cell(means, 1, 100, variant=v, axis="hops", x=x) for x in lengths)]
        for v in (*ORDERS, "auto, confirmed")
    ]
    return markdown(["% of paths", *(f"{hops} hops" for hops in lengths)], rows)


def network_table(table):
    means = [intervals(table, figure) for figure in ("rate", "p99", "memory")]
    rows = [
        [name, v, *(cell(m, variant=v, axis=name) for m in means)] for name, v in product(NETWORKS, VARIANTS)
    ]
    titles = ["Delivered per s", "p99 wait, ms", "Memory time per pair, ms"]
    return markdown(["Network", "Variant", *titles], rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--docs", type=Path, default=Path(__file__).parents[1] / "docs")
    options = parser.parse_args()
    seeds, folder = range(1, options.seeds + 1), options.docs / "orders"
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        lines = measure(pool, on_a_line, SWEEPS, seeds)
        reaches = measure(pool, reach, SWEEPS | {"hops": range(2, 13)}, seeds)
        networks = measure(pool, on_a_network, dict.fromkeys(NETWORKS, (0,)), seeds)

    grid = [[(axis, figure) for axis in SWEEPS] for figure in ("rate", "memory", "fidelity")]
    draw(folder / "orders.png", lines, ORDERS, grid, len(seeds))
    draw(folder / "schedulers.png", lines, SCHEDULERS, grid, len(seeds))
    grid = [[("hops", "share"), ("success", "reach"), ("skew", "reach")]]
    draw(folder / "reach.png", reaches, [*ORDERS, "auto, confirmed", "greedy"], grid, len(seeds))
    page = options.docs / "orders.md"
    text = page.read_text(encoding="utf-8")
    for name, table in (("reach", reach_table(reaches)), ("networks", network_table(networks))):
        text = re.sub(rf"(?s)(<!-- {name} -->\n).*?(<!-- end -->)", rf"\g<1>{table}\n\g<2>", text)
    page.write_text(text, encoding="utf-8")


if __name__ == "__main__":
    main()
