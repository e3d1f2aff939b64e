"""A site's memory does not grow with the number of different terms that its clients have asked for."""

import gc
from collections import Counter

import pytest
from rigs.faults.rig import SURE, A, B, line, network

from swapchain.formats.entries import ID_NODES, Request
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.runtime.workload import Workload
from swapchain.sim.disk import SimDisk
from swapchain.sim.scheduler import SimRuntime, SimScheduler


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_plans_for_old_terms_are_freed_without_the_garbage_collector(tmp_path, scheduler):
    planner = Planner(Network(network(line(0), *SURE, f"protocol.scheduler={scheduler}")))
    trace = BufferedTrace(tmp_path / "trace")
    runtime = SimRuntime(SimScheduler(planner), planner, A, 0, trace)
    runtime.make_endpoint(
        SimDisk(tmp_path / "a.db"), SiteApplications(A, trace, Workload([], memoryview(b""), 0))
    )
    gc.collect()
    gc.disable()
    try:
        before = Counter(type(each).__name__ for each in gc.get_objects())
        for hold in range(1000, 2600):
            runtime.node.scheduler.offers.route_set(B, Request(ID_NODES, "k", 0, False, 1, 10**7, hold))
        kept = Counter(type(each).__name__ for each in gc.get_objects()) - before
    finally:
        gc.enable()
    assert 0 < kept["ChainRouteSet"] < 600
    assert max(kept[name] for name in ("PlanSet", "Plan", "CircuitRoute", "CircuitRouteSet")) < 1500


def test_the_pairs_that_a_gateway_remembers_do_not_keep_their_requests(lab):
    client, jobs = lab.connect("aspen"), []
    for count in range(1, 201):
        client.call("submit", peer="beech", key=str(count))
        client.nth("ended", count)
        if count % 100 == 0:
            lab.wait(5000)
            gc.collect()
            jobs.append(sum(type(each).__name__ == "Job" for each in gc.get_objects()))
    assert client.nth("opened", 200) and jobs[1] - jobs[0] < 20
