"""One-sided pairs per relay crash on `continental`, by cause, in `sim`.

python benchmarks/relay_crashes.py [SEED,...] [KEY=VALUE ...]
"""

import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from second_route import CRASHES, with_crashes

from swapchain.audit.check import audit_tables
from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.entries import GRADES
from swapchain.formats.scenario_model import micros
from swapchain.planning.network import Network
from swapchain.planning.routes.router import Router
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate


def records_of(folder, nodes, chains):
    """By chain and kind, each node's last record."""
    found = defaultdict(dict)
    for node in range(nodes):
        trace = np.fromfile(folder.trace(node), RECORD)
        for row in trace[np.isin(trace["id"], chains)]:
            found[row["id"], row["kind"]][node] = row
    return found


def cause(pair, found, outages, network, router):
    chain, expiry = pair["chain"], pair["expiry"]
    missed = int(pair["ends"][pair["opened"].argmin()])
    planned = GRADES[found[chain, records.LEASE][missed]["flags"]]
    if missed in found[chain, records.COMMIT]:
        late = found[chain, records.COMMIT][missed]["time"] >= expiry - 2 * network.clock_error
        return f"{planned}: the commit came, {'too late' if late else 'and no confirm'}"
    down = {
        relay for relay, (start, stop) in outages.items() if start < expiry and pair["loaded"].min() < stop
    }
    died = down & found[chain, records.SWAP].keys()
    avoid = frozenset((near, relay) for relay in died for near in network.spans[relay])
    arrivals = [
        decided["time"] + network.crossing(path)
        for commit_point, decided in found[chain, records.DECIDE].items()
        if (path := router.fastest(commit_point, missed, avoid))
    ]
    if not died:
        return f"{planned}: no commit, although no relay of the chain died"
    if not arrivals:
        return f"{planned}: no commit, and no route goes round the dead relay"
    if min(arrivals) >= expiry - network.clock_error:
        return f"{planned}: no commit, and every route round the dead relay was too slow"
    return f"{planned}: no commit, although a route round the dead relay was in time"


def measure(seed, overrides):
    scenario = load_scenario(
        "continental", ["duration_ms=3000", "warmup_ms=1000", f"seed={seed}", *overrides]
    )
    scenario = with_crashes(scenario)
    outages = {f.nodes[0]: (micros(f.at_ms), micros(f.at_ms + f.for_ms)) for f in scenario.faults}
    with TemporaryDirectory() as path:
        folder = simulate(scenario, Path(path))
        tables = audit_tables(folder, workers=1)
        assert tables.summary.exit_status == 0, (tables.summary.findings, tables.summary.unchecked)
        pairs = tables.pairs[tables.pairs["one_sided"]]
        found = records_of(folder, len(scenario.nodes), pairs["chain"])
    network = Network(scenario)
    router = Router(network)
    return tables.summary, Counter(cause(pair, found, outages, network, router) for pair in pairs)


def main(seeds="1,2,3", *overrides):
    with ProcessPoolExecutor() as pool:
        runs = {seed: pool.submit(measure, seed, overrides) for seed in seeds.split(",")}
        for seed, run in runs.items():
            s, causes = run.result()
            print(
                f"seed {seed}: {s.pairs_one_sided / CRASHES:.2f} one-sided pairs per crash, "
                f"{s.delivered_per_sim_s:,.0f} requests a simulated second"
            )
            for name, count in sorted(causes.items()):
                print(f"  {count:4} {name}")


if __name__ == "__main__":
    main(*sys.argv[1:])
