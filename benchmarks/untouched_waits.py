"""The waits of the requests that touch no lost machine: `python benchmarks/untouched_waits.py DIR RANK...`.

DIR holds every `host-RANK` of a run, and the ranks are the machines that failed. A request touches a machine if the
quickest route between its sites has a node there. Waits are in simulated time, of the requests made in the window.
The same sites' waits under `sim`, where no machine fails, are given beside them.
"""

import json
import sys
from functools import cache
from pathlib import Path
from shutil import copytree
from tempfile import TemporaryDirectory

import msgspec
import networkx
import numpy as np

from swapchain.audit.check import audit_tables
from swapchain.audit.rows import NONE, OUTCOMES
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Scenario
from swapchain.sim.simulation import simulate


def link(source, target):
    Path(target).unlink(missing_ok=True)
    Path(target).symlink_to(Path(source).absolute())


def touching(scenario, lost):
    """For each two sites, whether their quickest route passes one of these nodes."""
    graph = networkx.Graph()
    graph.add_weighted_edges_from((k.a, k.b, k.delay_ab_ms + k.delay_ba_ms) for k in scenario.links)
    sites = {number for number, node in enumerate(scenario.nodes) if node.endpoint}
    touches = np.ones((len(scenario.nodes),) * 2, bool)
    for site in sites:
        routes = networkx.single_source_dijkstra_path(
            graph,
            site,
            weight=lambda a, _, edge, site=site: None if a != site and a in sites else edge["weight"],
        )
        for peer in sites & routes.keys():
            touches[site, peer] = not lost.isdisjoint(routes[peer])
    return touches


def describe(path, ranks):
    # A machine that took part in the audit has the whole run's facts and faults, so its files come last.
    hosts = sorted(path.glob("host-*"), key=lambda host: (host / "summary.json").exists())
    placement = json.loads((hosts[-1] / "placement.json").read_text())
    with TemporaryDirectory() as merged:
        for host in hosts:
            copytree(host, merged, copy_function=link, dirs_exist_ok=True)
        scenario, tables = RunFolder(Path(merged)).scenario(), audit_tables(RunFolder(Path(merged)))
    touches = touching(scenario, {node for node, rank in enumerate(placement) if rank in ranks})
    return f"{figures(tables, touches)}; under sim {figures(undisturbed(msgspec.json.encode(scenario)), touches)}"


@cache
def undisturbed(scenario):
    with TemporaryDirectory() as folder:
        return audit_tables(simulate(msgspec.json.decode(scenario, type=Scenario), Path(folder) / "run"))


def figures(tables, touches):
    requests, (start, end) = tables.requests, tables.summary.window_ms
    requests = requests[(requests["submitted"] >= 1000 * start) & (requests["submitted"] < 1000 * end)]
    requests = requests[~touches[requests["src"], requests["dst"]]]
    waits = requests["wait"][(requests["accepted"] != NONE) & (requests["wait"] != NONE)] / 1000
    undelivered = int((requests["outcome"] != OUTCOMES.index("delivered")).sum())
    median, p99 = np.percentile(waits, (50, 99))
    counts = f"{len(requests):,} untouched requests, {undelivered:,} not delivered"
    return f"{counts}, median {median:.0f} ms, p99 {p99:.0f} ms"


if __name__ == "__main__":
    print(describe(Path(sys.argv[1]), set(map(int, sys.argv[2:]))))
