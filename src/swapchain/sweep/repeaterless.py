"""The most secret key that two sites could get through their fibre with no repeater, to set beside a run's own.

That is -log2(1 - transmission) bits for each mode that is sent (Pirandola, Laurenza, Ottaviani and Banchi, 2017).
"""

from itertools import pairwise
from math import log, log1p
from typing import Final

from swapchain.formats.link_timeline import at_its_best
from swapchain.formats.scenario_model import Link, Scenario
from swapchain.scenario.optics import cells_of

KEY_RATE: Final = "secret_bits_per_sim_s"
KEY_PER_MODE: Final = "secret_bits_per_mode"
# For each figure, the one that has its bound.
BOUNDS: Final = {KEY_RATE: "repeaterless_bits_per_sim_s", KEY_PER_MODE: "repeaterless_bits_per_mode"}


def beside_the_bound(scenario: Scenario, key_rate: float | None) -> dict[str, float | None]:
    """The figures to add. There are none unless all the load is between two sites whose fibre loses photons."""
    asks = [row.ask for row in scenario.demand] + [row.ask for row in scenario.arrivals]
    ends = {frozenset((ask.src, ask.dst)) for ask in asks}
    if len(ends) != 1 or not any(_loss_db(scenario, link) for link in scenario.links):
        return {}
    route = _clearest_route(scenario, *sorted(*ends))
    transmission = 10 ** (-sum(_loss_db(scenario, link) for link in route) / 10)
    if transmission == 1:
        return {}
    per_mode = -log1p(-transmission) / log(2)
    modes = max(_modes_per_s(scenario, link, *ends) for link in route)
    return {
        KEY_PER_MODE: None if key_rate is None else key_rate / modes,
        BOUNDS[KEY_PER_MODE]: per_mode,
        BOUNDS[KEY_RATE]: per_mode * modes,
    }


def _loss_db(scenario: Scenario, link: Link) -> float:
    return (link.km or 0) * cells_of(link, scenario.hardware)["attenuation_db_per_km"]


def _clearest_route(scenario: Scenario, src: int, dst: int) -> list[Link]:
    """The links of the route that loses least, or none if there is no route."""
    import networkx as nx

    graph: nx.Graph[int] = nx.Graph()
    graph.add_nodes_from((src, dst))
    for link in scenario.links:
        usable = all(scenario.nodes[end].carries or end in (src, dst) for end in (link.a, link.b))
        if usable and at_its_best(link).success:
            graph.add_edge(link.a, link.b, weight=_loss_db(scenario, link), link=link)
    if not nx.has_path(graph, src, dst):
        return []
    return [graph.edges[ends]["link"] for ends in pairwise(nx.dijkstra_path(graph, src, dst))]


def _modes_per_s(scenario: Scenario, link: Link, sites: frozenset[int]) -> float:
    """If every memory that the link can use tries as often as it can. A relay has half of its own for each side."""
    hardware, at_once = scenario.hardware, []
    for end in (link.a, link.b):
        node = scenario.nodes[end]
        tries = min(node.memories, hardware.at(node).emitters or node.memories)
        at_once.append(tries if end in sites else tries / 2)
    return min(at_once) * cells_of(link, hardware)["modes"] * 1e6 / at_its_best(link).least_period(hardware)
