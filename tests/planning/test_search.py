"""The searches keep their arrays from one question to the next, which must not change an answer."""

import random
from itertools import pairwise

import networkx as nx
import pytest

from swapchain.planning.search import Graph, Steering, Tree


@pytest.mark.parametrize("seed", range(5))
def test_each_of_many_steered_searches_finds_a_lightest_path(seed):
    chance, nodes, sites = random.Random(seed), 40, range(5)
    links = nx.gnm_random_graph(nodes, 70, seed)
    nx.set_edge_attributes(links, {link: float(chance.randint(1, 4)) for link in links.edges}, "weight")
    near = [[(far, link["weight"]) for far, link in links[node].items()] for node in range(nodes)]
    graph, steering = Graph(near, [node in sites for node in range(nodes)]), Steering(nodes)
    trees = [Tree(graph, site) for site in sites]
    for _ in range(60):
        src, dst = chance.sample(sites, 2)
        avoid = frozenset(chance.sample(list(links.edges), 8))
        tolls = {relay: float(chance.randint(1, 5)) for relay in chance.sample(range(5, nodes), 8)}
        allowed = nx.restricted_view(links, set(sites) - {src, dst}, avoid)

        def weight(a, b, _=None, tolls=tolls):
            return links[a][b]["weight"] + tolls.get(b, 0.0)

        path = steering.steer(trees[src], graph, dst, tolls, avoid)
        if nx.has_path(allowed, src, dst):
            assert (path[0], path[-1]) == (src, dst) and nx.is_path(allowed, path)
            assert sum(weight(*link) for link in pairwise(path)) == nx.dijkstra_path_length(
                allowed, src, dst, weight
            )
        else:
            assert path == ()
