"""The work for each open request does not grow with their number, at a restart or as they expire one by one."""

import subprocess
import sys

import pytest
from rigs.faults.rig import A, B
from rigs.planted import Bug, plant

from swapchain.formats.entries import ID_NODES, Request
from swapchain.protocol.packed_entry import pack
from swapchain.protocol.scheduling.flow import flow_of

_COUNT = """
import cProfile, pathlib, pstats
from rigs.faults.rig import SURE, A, B, line, network
from swapchain.formats.entries import Request
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.packed_entry import pack
from swapchain.sim.simulation import Simulation

faults = ['at_ms = 20, do = "kill", nodes = ["a"], for_ms = 1']
faults += ['at_ms = 50, do = "partition", nodes = ["b"], for_ms = 99']
scenario = network(line(1), *SURE, "protocol.scheduler=calendar", "hardware.relay_memories=2", faults=faults)
planner = Planner(Network(scenario))
for number, requests in enumerate([100, 100, 400]):  # the first has the plans made
    simulation = Simulation(planner, RunFolder.create(pathlib.Path(sys.argv[1], str(number)), scenario, "sim"))
    simulation.run_until(1000, None)
    with simulation.acting(A) as runtime:
        site, now = runtime.node, runtime.clock()
        for key in range(requests):
            request = Request(site.identities.take(now), str(key), 0, True, 3, 60_000 + 10 * key, 0, planner=A)
            site.peer_state(B).submit(now, pack(request), False)
    simulation.run_until(19_000, None)
    for until, left in (59_000, requests), (70_000, 0):
        with cProfile.Profile() as profile:
            simulation.run_until(until, None)
        jobs = simulation.runtime(A).node.peer_state(B).jobs.values()
        assert abs(sum(job.wants_pairs() for job in jobs) - left) < 20
        print(pstats.Stats(profile).total_calls)
"""


@pytest.fixture(scope="module")
def calls(tmp_path_factory):
    """In the source, since compiled code makes none that can be counted."""
    folder = tmp_path_factory.mktemp("calls")
    command = [sys.executable, "-c", f"import sys; sys.path += {sys.path}{_COUNT}", str(folder)]
    counts = [*map(int, subprocess.check_output(command, env=plant(Bug("", "", ()), folder)).split())]
    return {"restart": counts[2::2], "expiry": counts[3::2]}


@pytest.mark.parametrize("phase", ["restart", "expiry"])
def test_four_times_the_requests_take_about_four_times_the_calls(calls, phase):
    few, many = calls[phase]
    assert many < 5 * few


def test_thousands_of_large_requests_share_a_bounded_queue_by_their_priorities(a):
    site, scheduler = a.endpoint, a.endpoint.scheduler
    flows = []
    for number, priority in enumerate([1.0] * 5000 + [10_000.0], 1):
        request = Request(number * ID_NODES, "", 0, True, 1000, 10**9, 0, planner=A, priority=priority)
        flows.append(flow_of(site.peer_state(B).submit(0, pack(request), False)))
        scheduler.top_up(0, flows[-1])
    window = flows[0].chains
    assert window > 50 and flows[-1].chains == window
    assert min(flow.chains for flow in flows) > 0 and sum(flow.chains for flow in flows) < 100_000
