"""What it takes to plan a route of thousands of hops."""

import tracemalloc

from rigs.planning.lines import MEASURE, line, purifying

from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.purification.search import SchemeSearch
from swapchain.planning.routes.router import Router
from swapchain.protocol.interfaces import NEVER


def test_the_search_for_possible_routes_takes_memory_in_step_with_their_length():
    hops = 5000
    router = Router(Network(line([(1, 1)] * hops)))
    tracemalloc.start()
    try:
        found = router.possible(0, hops, (NEVER, NEVER), frozenset())
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert found == [tuple(range(hops + 1))] and peak < 4000 * hops


def test_a_long_route_of_short_links_has_only_its_schemes_with_few_rounds():
    hops = 1024
    network = Network(purifying(hops, 0.999, 0.9, fade_ms=10**6, coherence_ms=10**9))
    path = tuple(range(hops + 1))
    requirements = Planner(network)._reach.requirements(0, hops, MEASURE, frozenset(), 0)
    found = SchemeSearch(network, requirements, {})._on(path)
    assert 1 < len(found) < 200 and any(scheme.rounds[0] for scheme in found)
