"""The scheduler's figures, in `sim`, with every run audited. Arguments are further scenarios to run once each."""

import os
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Arrival, micros
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

SEEDS = (1, 2, 3)
OVERLOAD_PER_S = 18_000  # ten times what crowd300's network delivers


def audited(scenario, progress=None):
    with TemporaryDirectory() as path:
        tables = audit_tables(simulate(scenario, Path(path), progress), workers=2)
    assert tables.summary.exit_status == 0, (tables.summary.findings, tables.summary.unchecked)
    return tables


def closed_loop(name, seed):
    s = audited(load_scenario(name, [f"seed={seed}"])).summary
    return (
        f"{name}, seed {seed}: {s.delivered_per_sim_s:,.0f} per simulated s, p99 wait {s.wait_ms.p99:,.0f} ms, "
        f"{s.delivered / s.submitted:.3%} delivered, {s.starved_clients} starved, "
        f"slowest {s.slowest_client_per_sim_s:.2f}, "
        f"{s.pairs_confirmed / (s.pairs_confirmed + s.pairs_leased):.0%} confirmed, "
        f"{s.messages_per_request:.0f} message-hops a request"
    )


def idle():
    """One request at a time. A crossing is the mean of its route's two directions."""
    scenario = load_scenario("continental")
    asks = [row.ask for row in random.Random(1).sample(scenario.demand, 300)]
    arrivals = tuple(Arrival(ask, 1000.0 * n) for n, ask in enumerate(asks))
    requests = audited(
        replace(scenario, demand=(), arrivals=arrivals, duration_ms=1000.0 * len(asks))
    ).requests
    requests.sort(order="submitted")
    planner = Planner(network := Network(scenario))
    crossings = []
    for ask, request in zip(asks, requests, strict=True):
        path = (
            planner.offer(ask.src, ask.dst, Need(ask.kind == "measure", micros(ask.hold_ms)))
            .plans[0]
            .table.nodes
        )
        crossings.append(request["wait"] * 2 / (network.crossing(path) + network.crossing(path[::-1])))
    return f"idle continental: the median request takes {median(crossings):.2f} crossings, disks and heralds included"


def overload():
    scenario, draw, megabytes = load_scenario("crowd300"), random.Random(1), {}
    rows = draw.choices(scenario.demand, [row.clients for row in scenario.demand], k=30 * OVERLOAD_PER_S)
    times = sorted(draw.uniform(0, 30_000) for _ in rows)
    arrivals = tuple(Arrival(row.ask, time) for row, time in zip(rows, times, strict=True))

    def note_memory(time, delivered):
        pages = int(Path("/proc/self/statm").read_text().split()[1])
        megabytes.setdefault(time // 10**6, pages * os.sysconf("SC_PAGE_SIZE") // 2**20)

    s = audited(replace(scenario, demand=(), arrivals=arrivals, duration_ms=30_000), note_memory).summary
    return (
        f"crowd300 offered {OVERLOAD_PER_S:,} a second: {s.delivered_per_sim_s:,.0f} per simulated s, {s.refused:,} "
        f"refused, {s.expired:,} expired, {s.unsettled} unanswered; MB at 10, 20 and 29 s: "
        f"{[megabytes[second] for second in (10, 20, 29)]}"
    )


if __name__ == "__main__":
    runs = [(name, seed) for name in ("continental", "crowd300", "skew12") for seed in SEEDS]
    with ProcessPoolExecutor(max_tasks_per_child=1) as pool:
        jobs = [pool.submit(closed_loop, *run) for run in runs + [(name, 1) for name in sys.argv[1:]]]
        for job in [*jobs, pool.submit(idle), pool.submit(overload)]:
            print(job.result(), flush=True)
