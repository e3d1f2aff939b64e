import networkx as nx
import numpy as np

from swapchain.audit.reach import Reach, delays_near
from swapchain.audit.world import World
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.scenario.model import micros


def test_a_search_that_stops_early_gives_the_same_delays(tmp_path):
    scenario = load_scenario("continental", [])
    world = World(RunFolder.create(tmp_path / "run", scenario, "sim"))
    end = int(np.flatnonzero(world.endpoint)[0])
    inward = nx.DiGraph()
    for link in scenario.links:
        for sender, receiver, ms in ((link.a, link.b, link.delay_ab_ms), (link.b, link.a, link.delay_ba_ms)):
            if receiver == end or not world.endpoint[receiver]:
                inward.add_edge(receiver, sender, weight=micros(ms))
    truth = nx.single_source_dijkstra_path_length(inward, end)
    nodes = np.array(list(truth))  # nearest first

    near = delays_near(world, end, [next(node for node in nodes[20:] if world.endpoint[node])])
    assert 20 < len(near) < len(nodes) / 2
    reach = Reach(world, near)
    assert reach.delays(nodes, np.full(len(nodes), end)).tolist() == list(truth.values())
