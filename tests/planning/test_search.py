"""The searches keep their arrays from one question to the next, which must not change an answer."""

import random
from itertools import pairwise

import networkx as nx
import pytest

from swapchain.planning.routes.shortest_paths import AStar, Graph, Tree


@pytest.mark.parametrize("nodes", [40, 300])
@pytest.mark.parametrize("seed", range(5))
def test_each_of_many_steered_searches_finds_a_lightest_path(seed, nodes):
    chance, sites = random.Random(seed), range(5)
    links = nx.gnm_random_graph(nodes, nodes * 7 // 4, seed)
    nx.set_edge_attributes(links, {link: float(chance.randint(1, 4)) for link in links.edges}, "weight")
    near = [[(far, link["weight"]) for far, link in links[node].items()] for node in range(nodes)]
    graph, a_star = Graph(near, [node in sites for node in range(nodes)]), AStar(nodes)
    trees = [Tree(graph, site) for site in sites]
    for _ in range(60):
        src, dst = chance.sample(sites, 2)
        avoid = frozenset(chance.sample(list(links.edges), 8))
        penalties = {relay: float(chance.randint(1, 5)) for relay in chance.sample(range(5, nodes), 8)}
        allowed = nx.restricted_view(links, set(sites) - {src, dst}, avoid)

        def weight(a, b, _=None, penalties=penalties):
            return links[a][b]["weight"] + penalties.get(b, 0.0)

        path = a_star.find_path(trees[src], graph, dst, penalties, avoid)
        if nx.has_path(allowed, src, dst):
            assert (path[0], path[-1]) == (src, dst) and nx.is_path(allowed, path)
            assert sum(weight(*link) for link in pairwise(path)) == nx.dijkstra_path_length(
                allowed, src, dst, weight
            )
        else:
            assert path == ()


def test_a_tree_on_a_hub_holds_only_the_sites_that_it_was_asked_for():
    spokes = range(1, 1000)
    links = [[(site, float(site)) for site in spokes], *([(0, 1.0)] for _ in spokes)]
    tree = Tree(Graph(links, [False, *(True for _ in spokes)]), 1)
    assert [tree.reach(900), tree.reach(7), tree.path(500)] == [901.0, 8.0, (1, 0, 500)]
    assert tree.count == 5 and len(tree.nodes) < 100
