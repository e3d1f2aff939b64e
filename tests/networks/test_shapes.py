from collections import Counter

import networkx as nx
import pytest

from swapchain.errors import BadInput
from swapchain.networks import shapes
from swapchain.networks.graphs import from_networkx


def test_a_chain_has_its_hops_and_two_sites():
    graph = shapes.chain(12)
    scenario = from_networkx(graph)
    assert nx.shortest_path_length(graph, "west", "east") == len(scenario.links) == 12
    assert [node.name for node in scenario.nodes if node.endpoint] == ["east", "west"]


def test_a_chain_past_twelve_hops_or_of_slow_links_still_gets_demand():
    for graph in (shapes.chain(30), shapes.chain(2, km=5000)):
        assert {row.ask.kind for row in from_networkx(graph).demand} == {"measure"}


def test_a_grid_has_a_site_at_both_ends_of_each_row():
    graph = shapes.grid(3, 5)
    relays = graph.subgraph(name for name, role in graph.nodes(data="role") if role == "relay")
    assert nx.is_isomorphic(relays, nx.grid_2d_graph(3, 5))
    assert sum(node.endpoint for node in from_networkx(graph).nodes) == 6


def test_a_continent_is_connected_and_its_demand_uneven_over_2_to_12_hops():
    graph = shapes.continental(seed=3)
    scenario = from_networkx(graph, clients=5000, seed=3)
    relays = graph.subgraph(node.name for node in scenario.nodes if not node.endpoint)
    assert (len(relays), len(graph), nx.is_connected(relays)) == (800, 920, True)
    by_site, hops = Counter(), set()
    for row in scenario.demand:
        src, dst = scenario.nodes[row.ask.src].name, scenario.nodes[row.ask.dst].name
        by_site[src] += row.clients
        hops.add(nx.shortest_path_length(graph, src, dst))
    assert by_site.total() == 5000
    assert max(by_site.values()) > 10 * min(by_site.values())
    assert hops == set(range(2, 13))


def test_the_seed_decides_the_network():
    first, again, other = (from_networkx(shapes.continental(0.1, seed)) for seed in (1, 1, 2))
    assert first == again
    assert first.links != other.links


def test_a_network_past_the_limit_is_refused_before_it_is_built():
    with pytest.raises(BadInput, match="the limit is 60,000"):
        shapes.continental(100_000)


def test_no_generated_network_gives_up_the_first_promise_unasked():
    assert shapes.generate("continental", scale=0.05).protocol.commit == "confirmed"
