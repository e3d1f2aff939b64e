"""Counts pairs that reach one end only, on four hops of 1 ms at 1% loss, under `sim`."""

import itertools
import tempfile
from pathlib import Path

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Arrival, Ask, Link, Node, Scenario
from swapchain.scenario.load import with_overrides
from swapchain.sim.simulation import simulate

NODES = (Node("a", True, 32), Node("b", True, 32), *(Node(f"r{n}", False, 16) for n in (1, 2, 3)))
LINKS = tuple(Link(a, b, 1.0, 1.0, 0.9, 0.99) for a, b in itertools.pairwise((0, 2, 3, 4, 1)))
SEEDS = (1, 2, 3)


def count(fade_ms: int, scheduler: str, grade: str, seed: int) -> tuple[int, int]:
    """Delivered and void pairs. With no crash, a pair is void just if it reached one end only."""
    kind, commit = ("measure", "auto") if grade == "measured" else ("keep", grade)
    asks = [Ask(n % 2, 1 - n % 2, kind=kind, pairs=2500, deadline_ms=3e6) for n in range(4)]
    scenario = Scenario(NODES, LINKS, duration_ms=500, arrivals=tuple(Arrival(ask, 0) for ask in asks))
    settings = [
        f"seed={seed}",
        f"hardware.fade_ms={fade_ms}",
        "channel.loss=0.01",
        "protocol.link_repair=false",
    ]
    settings += [f"protocol.scheduler={scheduler}", f"protocol.commit={commit}"]
    with tempfile.TemporaryDirectory() as folder:
        tables = audit_tables(simulate(with_overrides(scenario, settings), Path(folder) / "run"), workers=1)
    assert not tables.summary.findings, tables.summary.findings
    return tables.summary.pairs_delivered, int(tables.pairs["void"].sum())


if __name__ == "__main__":
    for case in itertools.product((1000, 50), ("calendar", "greedy"), ("leased", "confirmed", "measured")):
        delivered, void = map(sum, zip(*(count(*case, seed) for seed in SEEDS), strict=True))
        print(*case, f"{delivered} delivered, {void} one-sided", flush=True)
