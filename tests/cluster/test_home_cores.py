"""A machine's nodes get their places district by district."""

from swapchain.cluster.placement.cores import home_cores
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario


def test_neighbours_get_places_near_each_other():
    network = Network(load_scenario("continental", []))
    homes = home_cores(network, range(len(network.names)), 32)
    assert sorted(homes) == list(range(len(network.names)))
    assert list(homes.values()) == sorted(homes.values()) and len(set(homes.values())) == 32
    places = {node: place for place, node in enumerate(homes)}
    gaps = sorted(abs(places[node] - places[far]) for node in places for far in network.spans[node])
    assert gaps[len(gaps) // 2] < len(places) // 32
