"""A simulation can be stepped from outside."""

import swapchain
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.sim.simulation import Simulation, simulate

KILL = {"at_ms": 150, "do": "kill", "nodes": ["r4"], "for_ms": 40}


def test_steps_of_any_length_give_the_traces_of_one_run(tmp_path):
    scenario = swapchain.load("line8", {"duration_ms": 300, "warmup_ms": 0, "fault": [KILL]})
    folder = RunFolder.create(tmp_path / "stepped", scenario, "sim")
    simulation, running = Simulation(Planner(Network(scenario)), folder), []
    for end in (1, 777, 149_999, 160_000, 160_000, 200_001):
        simulation.run_until(end)
        assert simulation.now == end
        running.append(simulation.is_running(simulation.network.names.index("r4")))
    simulation.drain()
    simulation.close()
    assert running == [True, True, True, False, False, True]
    whole = simulate(scenario, tmp_path / "whole")
    for node in range(len(scenario.nodes)):
        assert folder.trace(node).read_bytes() == whole.trace(node).read_bytes()
