"""Holds the pairs of one pass against the integral of its rate, which runs with each row's values held fixed give.

python benchmarks/passes.py [ROW_MS [KEY=VALUE ...]]

The pass has 20 rows of ROW_MS each, 500 by default, with the links closed for two rows before it and after it.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from math import pi, sin
from multiprocessing import get_context

import swapchain
from swapchain.cores import usable_cores
from swapchain.formats.scenario_model import Ask, Demand, Link, LinkChange, Node, Scenario

ROWS = 20
FIXED_MS = 5000


def row(number, peak, moves):
    """The chance, the fidelity and the delay."""
    height = sin(pi * (number + 0.5) / ROWS)
    return (
        (peak * height**2, 0.96 + 0.03 * height, round(4 - 2 * height, 3))
        if moves
        else (peak * height**2, 0.99, 2)
    )


def run(hops, kind, values, changes, duration_ms, warmup_ms, settings):
    chance, fidelity, delay = values
    nodes = tuple(Node(f"n{i}", i in (0, hops), 16) for i in range(hops + 1))
    links = tuple(Link(i, i + 1, delay, delay, chance, fidelity, changes=changes) for i in range(hops))
    demand = (Demand(Ask(0, hops, kind, 100, 60_000), 8),)
    scenario = Scenario(nodes, links, duration_ms=duration_ms, warmup_ms=warmup_ms, demand=demand)
    summary = swapchain.simulate(scenario, settings, jobs=1).summary
    assert summary.held, summary.findings
    return summary.pairs_per_sim_s


def measure(case):
    hops, kind, peak, moves, row_ms, settings = case
    rows = [row(number, peak, moves) for number in range(ROWS)]
    changes = [LinkChange((2 + i) * row_ms, p, f, d, d) for i, (p, f, d) in enumerate(rows)]
    changes = (LinkChange(0, 0), *changes, LinkChange((ROWS + 2) * row_ms, 0))
    duration_ms = (ROWS + 4) * row_ms
    pairs = run(hops, kind, rows[0], changes, duration_ms, 0, settings) * duration_ms / 1000
    rates = [run(hops, kind, each, (), 500 + FIXED_MS, 500, settings) for each in rows[: ROWS // 2]]
    integral = 2 * sum(rates) * row_ms / 1000
    what = "all values" if moves else "the chance"
    return f"{hops} hops, {kind:7}, peak {peak:4}, {what}: {pairs:7,.0f} of {integral:7,.0f}, {pairs / integral:.3f}"


if __name__ == "__main__":
    given = [float(sys.argv[1]) if sys.argv[1:] else 500], [sys.argv[2:]]
    cases = product((1, 2), ("measure", "keep"), (0.05, 0.8), (False, True), *given)
    with ProcessPoolExecutor(usable_cores(), get_context("spawn")) as pool:
        for line in pool.map(measure, cases):
            print(line, flush=True)
