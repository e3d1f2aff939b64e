"""Small scenarios, written as briefly as a test needs, and audited runs of them."""

from dataclasses import dataclass

import numpy as np

from swapchain.audit.check import Tables, audit_tables
from swapchain.audit.rows import RECORD
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Link, Node, Protocol, Scenario
from swapchain.scenario.load import with_overrides
from swapchain.sim.simulation import simulate

A, B, C, D = range(4)  # the sites, where a network has so many
SURE = ("hardware.link_success=1", "hardware.swap_success=1", "hardware.clock_error_ms=0")
REPAIRED = "protocol.link_repair=true"
UNREPAIRED = "protocol.link_repair=false"  # so that every loss reaches the chains and the ledgers


def network(links, *settings, clients=(), requests=(), faults=()):
    """Links are "a r1 2" or "a r1 2 5", with delays. Names that start with r are relays.

    Clients are (ask, how many) and requests (ask, at_ms). Faults are the insides of TOML tables.
    """
    rows = [link.split() for link in links]
    names = sorted({name for row in rows for name in row[:2]})
    scenario = Scenario(
        tuple(Node(name, name[0] != "r", 16 if name[0] == "r" else 32) for name in names),
        tuple(Link(*map(names.index, row[:2]), float(row[2]), float(row[-1]), 0.9, 0.99) for row in rows),
        duration_ms=500,
        protocol=Protocol(commit="auto"),  # so that routes too long for a confirm are tried too
        demand=tuple(Demand(*row) for row in clients),
        arrivals=tuple(Arrival(*row) for row in requests),
    )
    return with_overrides(
        scenario, [*settings, f"fault=[{', '.join('{' + fault + '}' for fault in faults)}]"]
    )


def line(relays, delay=2):
    names = ["a", *(f"r{n}" for n in range(1, relays + 1)), "b"]
    return [f"{names[i]} {names[i + 1]} {delay}" for i in range(relays + 1)]


def one(at_ms=0, **wishes):
    return [(Ask(A, B, **wishes), at_ms)]


@dataclass
class Run:
    folder: RunFolder
    tables: Tables

    @property
    def summary(self):
        return self.tables.summary

    def records(self, name, kind=None):
        names = [node.name for node in self.folder.scenario().nodes]
        trace = np.fromfile(self.folder.trace(names.index(name)), RECORD)
        return trace if kind is None else trace[trace["kind"] == kind]


def audited(scenario, path, simulate=simulate):
    """Runs a scenario, which must keep every promise and settle every request."""
    folder = simulate(scenario, path / f"run-{len(list(path.iterdir()))}")
    run = Run(folder, audit_tables(folder, workers=1))
    assert (run.summary.findings, run.summary.unchecked, run.summary.unsettled) == ({}, [], 0), (
        run.summary.findings
    )
    return run
