import networkx as nx
import numpy as np

from swapchain.audit.checks.min_delays import MinDelays, delays_near
from swapchain.audit.context import RunContext
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import micros
from swapchain.scenario.load import load_scenario


def test_a_search_that_stops_early_gives_the_same_delays(tmp_path):
    scenario = load_scenario("continental", [])
    context = RunContext(RunFolder.create(tmp_path / "run", scenario, "sim"))
    end = int(np.flatnonzero(context.endpoint)[0])
    inward = nx.DiGraph()
    for link in scenario.links:
        for sender, receiver, ms in ((link.a, link.b, link.delay_ab_ms), (link.b, link.a, link.delay_ba_ms)):
            if receiver == end or not context.endpoint[receiver]:
                inward.add_edge(receiver, sender, weight=micros(ms))
    truth = nx.single_source_dijkstra_path_length(inward, end)
    nodes = np.array(list(truth))  # nearest first

    near = delays_near(context, end, [next(node for node in nodes[20:] if context.endpoint[node])])
    assert 20 < len(near) < len(nodes) / 2
    min_delays = MinDelays(context, near)
    assert min_delays.delays(nodes, np.full(len(nodes), end)).tolist() == list(truth.values())
