"""The borders between machines leave no narrow cycle."""

import random
from threading import Event

import networkx as nx
import pytest

from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.decisions.placer import Placer
from swapchain.cluster.map import Report
from swapchain.cluster.placement.borders import Borders, delays_of
from swapchain.cluster.placement.cycles import least_width, width
from swapchain.cluster.placement.partition import Weights, divide, weigh
from swapchain.cluster.placement.shifting import loads_of
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario


def test_a_cycle_around_a_corner_is_narrower_than_any_of_its_links():
    delays = [{(node + 1) % 3: 1000, (node - 1) % 3: 9000} for node in range(3)]
    widths = [least_width(delays, placement) for placement in ([0, 1, 2], [0, 0, 1], [0, 0, 0])]
    assert widths == [2000, 3000, float("inf")]


@pytest.mark.parametrize("seed", range(20))
def test_the_search_finds_what_a_list_of_all_cycles_does(seed):
    draw, graph = random.Random(seed), nx.gnm_random_graph(8, 14, seed).to_directed()
    delays = [{far: 1000 * draw.randint(1, 20) for far in graph[node]} for node in graph]
    placement = [draw.randrange(3) for _ in graph]
    least = min(width(delays, placement, tuple(cycle)) for cycle in nx.simple_cycles(graph))
    assert least_width(delays, placement) == least


def test_cycles_are_wider_than_with_weights_alone_and_stay_so_through_a_move_and_a_loss():
    weights, delays = weigh(network := Network(load_scenario("continental"))), delays_of(network)
    borders, placement = Borders(weights, delays, [1] * 8), []
    plain, even = least_width(delays, divide(weights, [1] * 8)), dict.fromkeys(range(8), 1)
    for shares in (even, even | {1: 0.5}, dict.fromkeys(range(1, 8), 1), even):
        placement, unit = borders.draw(shares, placement), sum(weights.loads) / sum(shares.values())
        assert least_width(delays, placement) > 1.05 * plain
        assert all(load < 1.06 * unit * shares[rank] for rank, load in loads_of(weights, placement).items())


@pytest.mark.parametrize("machines", [2, 3, 7])
def test_a_network_in_pieces_with_equal_delays_is_shared_out(machines):
    links = [{node // 20 * 20 + (node + step) % 20: 5000 for step in (1, -1)} for node in range(60)]
    borders = Borders(Weights([100] * 60, links), links, [1] * machines)
    placement = borders.draw(dict.fromkeys(range(machines), 1), [])
    assert max(map(placement.count, range(machines))) <= 60 / machines + 1


def test_a_leader_does_not_wait_for_a_placement(monkeypatch):
    machines = tuple(Machine("127.0.0.1", port) for port in (1, 2))
    placer, done = Placer(HostConfig("", load_scenario("demo"), RunOptions(), b"", machines)), Event()
    monkeypatch.setattr(Borders, "draw", lambda *_: done.wait() and [0, 1])
    reports = {0: Report(1), 1: Report(1)}
    try:
        with pytest.raises(TimeoutError):
            placer.place(reports, [], {})
    finally:
        done.set()
    placer._thread.shutdown()
    assert placer.place(reports, [], {}) == [0, 1]
