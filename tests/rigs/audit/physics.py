"""Lines of nodes and bare devices, for comparing the hardware with closed forms."""

from math import sqrt

import numpy as np
import pytest

from swapchain.audit.check import audit_tables
from swapchain.formats.entries import BASES
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Scenario
from swapchain.hardware.device import Device
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.sim.simulation import simulate

X, Y, Z = (BASES[name] for name in "XYZ")


def line(hops, success=0.9, fidelity=0.99, kind="measure", duration_ms=0, **hardware):
    """Two endpoints, numbered 0 and `hops`, with relays between them."""
    nodes = tuple(Node(f"n{i}", i in (0, hops), 16) for i in range(hops + 1))
    links = tuple(Link(i, i + 1, 1, 1.5, success, fidelity) for i in range(hops))
    demand = (Demand(Ask(0, hops, kind, pairs=10), 4),)
    return Scenario(nodes, links, duration_ms=duration_ms, hardware=Hardware(**hardware), demand=demand)


def devices(scenario, folder):
    return [
        Device(scenario, me, [k for k in scenario.links if me in (k.a, k.b)], BufferedTrace(folder / str(me)))
        for me in range(len(scenario.nodes))
    ]


def near_chance(samples, chance):
    """Within four standard errors."""
    return np.mean(samples) == pytest.approx(chance, abs=4 * sqrt(chance * (1 - chance) / len(samples)))


def delivered_pairs(scenario, folder):
    run = simulate(scenario, folder)
    tables = audit_tables(run)
    assert tables.summary.exit_status == 0
    return run, tables.pairs[tables.pairs["position"] >= 0]
