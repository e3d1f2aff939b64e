"""The searches, against NetworkX and against trying every path."""

from itertools import pairwise, permutations
from random import Random

import networkx as nx
import pytest
from rigs.planning.lines import KEEP, MEASURE

from swapchain.formats.entries import CONFIRMED, LOW_FIDELITY, NO_ROUTE
from swapchain.formats.scenario_model import Link, Node, Scenario
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.routes.router import Router
from swapchain.scenario.load import load_scenario

SITES = range(4)
NOTHING = frozenset()


def mesh(seed):
    rng, graph = Random(seed), nx.connected_watts_strogatz_graph(12, 4, 0.4, seed=seed)
    nodes = tuple(Node(f"n{i}", i in SITES, 16) for i in graph)
    links = tuple(Link(a, b, rng.randint(1, 20), rng.randint(1, 20), 0.9, 0.99) for a, b in graph.edges)
    return Network(Scenario(nodes, links)), graph


def every_path(graph, src, dst):
    passable = graph.subgraph(node for node in graph if node in (src, dst) or node not in SITES)
    return [tuple(path) for path in nx.all_simple_paths(nx.Graph(passable), src, dst)]


@pytest.mark.parametrize("seed", range(8))
def test_searches_find_the_best_of_all_paths(seed):
    network, graph = mesh(seed)
    router = Router(network)

    def held(path, confirms):
        return max(network.crossing(path) + confirms[1], network.crossing(path[::-1]) + confirms[0])

    for src, dst in permutations(SITES, 2):
        paths = every_path(graph, src, dst)
        assert (dst in router.reachable(src)) == bool(paths)
        if not paths:
            assert router.fastest(src, dst) == router.tightest(src, dst, (0, 0), NOTHING) == ()
            continue
        quickest = min(map(network.crossing, paths)), min(network.crossing(p[::-1]) for p in paths)
        assert router.round_trip(src, dst, NOTHING) == quickest
        assert set(router.diverse(src, dst, NOTHING)) <= set(paths)
        trips = {path: network.crossing(path) + network.crossing(path[::-1]) for path in paths}
        assert trips[router.shortest(src, dst, NOTHING)] == min(trips.values())
        for confirms in ((0, 0), quickest):
            found = router.tightest(src, dst, confirms, NOTHING)
            assert held(found, confirms) == min(held(path, confirms) for path in paths)


@pytest.mark.parametrize("seed", range(8))
def test_a_detour_exists_exactly_when_a_path_avoids_the_broken_link(seed):
    network, graph = mesh(seed)
    router = Router(network)
    for src, dst in permutations(SITES, 2):
        for broken in pairwise(router.fastest(src, dst)):
            avoid = frozenset([broken])
            whole = {p for p in every_path(graph, src, dst) if not {broken, broken[::-1]} & set(pairwise(p))}
            found = {router.fastest(src, dst, avoid), router.tightest(src, dst, (0, 0), avoid)}
            assert found | set(router.diverse(src, dst, avoid)) <= (whole or {()})


def test_an_offer_does_not_depend_on_earlier_questions():
    network = mesh(1)[0]
    used = Planner(network)
    for src, dst in permutations(SITES, 2):
        fresh = Planner(network).offer(src, dst, MEASURE)
        assert [plan.encoded_table for plan in used.offer(src, dst, MEASURE).plans] == [
            p.encoded_table for p in fresh.plans
        ]


def two_ways(upper=None, lower=None, memories=16):
    """Sites 0 and 1, joined by relay 2 over quick links, and by relay 3 over slow ones."""
    nodes = (Node("a", True, 32), Node("b", True, 32), Node("r2", False, memories), Node("r3", False, 16))
    good = {"success": 0.9, "fidelity": 0.99}
    links = [Link(site, 2, 2, 2, **good | (upper or {})) for site in (0, 1)]
    links += [Link(site, 3, 6, 6, **good | (lower or {})) for site in (0, 1)]
    return Planner(Network(Scenario(nodes, tuple(links))))


@pytest.mark.parametrize(
    ("planner", "need", "relay"),
    [
        (two_ways(), KEEP, 2),
        (two_ways(upper={"success": 0.02}), KEEP, 3),
        (two_ways(memories=1), KEEP, 3),
        (two_ways(upper={"fidelity": 0.9}), KEEP, 2),
        (two_ways(upper={"fidelity": 0.9}), Need(False, 1000, False, 0.9), 3),
    ],
)
def test_the_route_suits_the_hardware_and_the_request(planner, need, relay):
    assert planner.offer(0, 1, need).plans[0].table.nodes == (0, relay, 1)


def test_refusals_say_why():
    assert two_ways({"success": 0}, {"success": 0}).offer(0, 1, KEEP).reason == NO_ROUTE
    refused = two_ways().offer(0, 1, Need(False, 1000, False, 0.99))
    assert refused.reason == LOW_FIDELITY
    assert (
        f"{refused.nearest.fidelity - 0.00005:.4f}, and min_fidelity asks for more than 0.9900"
        in refused.note
    )


@pytest.mark.parametrize(
    ("middle", "ends", "cause"),
    [
        (Node("m", True, 32), (0, 1), ": sites carry no transit, and m is a site on the way"),
        (Node("m", False, 1), (0, 1), ": a relay needs two memories, and m has one"),
        (Node("m", False, 16), (0,), ""),
    ],
)
def test_no_route_names_its_cause(middle, ends, cause):
    nodes = (Node("a", True, 32), Node("b", True, 32), middle)
    planner = Planner(Network(Scenario(nodes, tuple(Link(end, 2, 1, 1, 0.9, 0.99) for end in ends))))
    assert planner.offer(0, 1, KEEP).note == f"there is no route between a and b{cause}"


def test_continental_is_served_at_every_length_and_mostly_confirmed():
    scenario = load_scenario("continental")
    planner = Planner(Network(scenario))
    tables = [
        planner.offer(row.ask.src, row.ask.dst, KEEP).plans[0].table
        for row in scenario.demand
        for _ in range(row.clients * (row.ask.kind == "keep"))
    ]
    assert {len(table.tries) for table in tables} >= set(range(2, 13))
    assert sum(table.grade == CONFIRMED for table in tables) > len(tables) / 2
