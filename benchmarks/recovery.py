"""How fast `continental` recovers, in `sim`. Arguments are overrides, as for --set.

Each fault strikes at 2 s, and is compared with a run that has the same seed and no fault.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.entries import DELIVERED
from swapchain.formats.scenario_model import Fault, micros
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

STRIKES, HEALS, ENDS = 2000, 3000, 4500  # ms


def run(scenario):
    """The audit's tables, and the busiest relay with the chains that it swapped in the second before the fault."""
    with TemporaryDirectory() as path:
        folder = simulate(scenario, Path(path))
        tables = audit_tables(folder, workers=2)
        assert tables.summary.exit_status == 0, (tables.summary.findings, tables.summary.unchecked)
        swaps = [swapped(folder, node) for node in range(len(scenario.nodes))]
    busiest = max(range(len(swaps)), key=lambda node: len(swaps[node]))
    return tables, busiest, swaps[busiest]


def swapped(folder, node):
    trace = np.fromfile(folder.trace(node), RECORD)
    return trace["id"][(trace["kind"] == records.SWAP) & within(trace["time"], STRIKES - 1000, STRIKES)]


def within(times, start_ms, stop_ms):
    return (times >= start_ms * 1000) & (times < stop_ms * 1000)


def ledgers(pairs):
    return pairs["ends"][:, 0].astype(int) << 16 | pairs["ends"][:, 1]


def first_delivery_ms(tables, ledger):
    """From the fault until a pair that was begun after it is on both disks."""
    pairs = tables.pairs[(ledgers(tables.pairs) == ledger) & (tables.pairs["position"] >= 0)]
    times = pairs["delivered"][pairs["loaded"].min(axis=1) >= STRIKES * 1000]
    return times.min() / 1000 - STRIKES if len(times) else np.inf


def pairs_of(tables, chosen, start_ms, stop_ms):
    return (
        np.isin(ledgers(tables.pairs), chosen) & within(tables.pairs["delivered"], start_ms, stop_ms)
    ).sum()


def wait_p99_ms(tables):
    requests = tables.requests
    chosen = (requests["accepted"] >= 0) & within(requests["submitted"], STRIKES - 300, STRIKES + 1000)
    return np.percentile(requests["wait"][chosen], 99) / 1000


def delivered(tables, start_ms, stop_ms):
    requests = tables.requests
    return ((requests["outcome"] == DELIVERED) & within(requests["ended"], start_ms, stop_ms)).sum()


def has_other_route(planner, relay, ledger):
    """For every kind of request that the two sites make of each other."""
    avoid = frozenset((near, relay) for near in planner.network.spans[relay])
    asks = [
        row.ask
        for row in planner.network.scenario.demand
        if {row.ask.src, row.ask.dst} == set(divmod(ledger, 1 << 16))
    ]
    return all(
        planner.detour(a.src, a.dst, Need(a.kind == "measure", micros(a.hold_ms)), avoid).plans for a in asks
    )


def report_death(scenario, calm, stormy, relay, chains):
    used = np.unique(ledgers(calm.pairs[np.isin(calm.pairs["chain"], chains)]))
    planner = Planner(Network(scenario))
    print(f"The busiest relay dies for good. {len(used)} pairs of sites had used it,", end=" ")
    used = [ledger for ledger in used if has_other_route(planner, relay, ledger)]
    print(f"and {len(used)} have another route.")
    for name, tables in (("no fault", calm), ("fault", stormy)):
        gaps = np.array([first_delivery_ms(tables, ledger) for ledger in used])
        served = gaps[np.isfinite(gaps)]
        print(
            f"  {name:9} next delivery: median {np.median(served):.0f} ms, worst {served.max():.0f} ms, "
            f"{(gaps <= 300).sum()} within 300 ms, {len(gaps) - len(served)} never; "
            f"p99 wait {wait_p99_ms(tables):.0f} ms; refused {tables.summary.reasons}"
        )
    rates = [
        [pairs_of(tables, used, at, at + 100) for at in range(STRIKES, STRIKES + 800, 100)]
        for tables in (calm, stormy)
    ]
    print("  their pairs in each 100 ms:", *(f"{count / np.mean(rates[0]):.0%}" for count in rates[1]))


def report_healing(name, calm, stormy):
    starts = range(HEALS - 200, HEALS + 1200, 200)
    shares = [delivered(stormy, at, at + 200) / delivered(calm, at, at + 200) for at in starts]
    print(
        f"{name}: throughput {shares[0]:.0%}, then in each 200 ms after healing",
        *map("{:.0%}".format, shares[1:]),
    )


def outages(scenario):
    nodes = scenario.nodes
    relays = [number for number, node in enumerate(nodes) if not node.endpoint]
    sites = [number for number, node in enumerate(nodes) if node.endpoint]
    middle = np.median([node.x_km for node in nodes])
    west = [number for number, node in enumerate(nodes) if node.x_km < middle]
    return {
        name: Fault(STRIKES, action, tuple(targets), for_ms=HEALS - STRIKES)
        for name, action, targets in (
            ("A partition across the middle", "partition", west),
            ("One relay in five killed", "kill", relays[::5]),
            ("One site in five killed", "kill", sites[::5]),
            ("Every node killed", "kill", range(len(nodes))),
        )
    }


def main():
    scenario = load_scenario("continental", [f"duration_ms={ENDS}", "warmup_ms=1000", *sys.argv[1:]])
    faults = outages(scenario)
    with ProcessPoolExecutor(5) as pool:
        calm_run = pool.submit(run, scenario)
        healing = {
            name: pool.submit(run, replace(scenario, faults=(fault,))) for name, fault in faults.items()
        }
        calm, busiest, chains = calm_run.result()
        death = pool.submit(run, replace(scenario, faults=(Fault(STRIKES, "kill", (busiest,)),)))
        report_death(scenario, calm, death.result()[0], busiest, chains)
        for name, future in healing.items():
            report_healing(name, calm, future.result()[0])


if __name__ == "__main__":
    main()
