"""The order in which `sim` gives its nodes their turns changes nothing."""

from rigs.faults.rig import A, B, C, D, network

from swapchain.formats.scenario_model import Ask
from swapchain.sim.simulation import simulate

MESH = ["a r1 1 3", "r1 r2 2 1", "r2 r3 7 2", "r3 b 1", "c r2 4 1", "r1 r4 3", "r4 r3 1 5", "d r4 2"]
CLIENTS = [(Ask(A, B), 6), (Ask(C, D, "measure"), 6), (Ask(B, C), 6)]
FAULTS = [
    'at_ms = 120, do = "kill", nodes = ["r2"], for_ms = 0.5',
    'at_ms = 230, do = "pause", nodes = ["r4"], for_ms = 17',
    'at_ms = 310, do = "partition", nodes = ["b"], for_ms = 9',
]
NEVER_FIRES = 'at_ms = 0, do = "kill", nodes = ["r1"], when = "mid_step", nth = 1000000'


def test_nodes_that_run_far_apart_do_what_they_do_in_step(tmp_path):
    """While a fault waits for its moment, no node runs ahead of the others."""
    traces = []
    for name, faults in (("apart", FAULTS), ("in-step", [*FAULTS, NEVER_FIRES])):
        scenario = network(MESH, "channel.jitter_ms=0.3", "channel.loss=0.01", clients=CLIENTS, faults=faults)
        folder = simulate(scenario, tmp_path / name)
        traces.append([folder.trace(node).read_bytes() for node in range(len(scenario.nodes))])
    assert min(map(len, traces[0])) > 1000
    assert traces[0] == traces[1]
