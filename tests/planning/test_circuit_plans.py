"""The planning of circuits, and the choice between a circuit and a timetable."""

from itertools import product

import pytest
from rigs.planning.lines import KEEP, line, offer, run

from swapchain.formats.entries import TOO_FAR
from swapchain.planning.circuits import nesting
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario

AUTO = {"scheduler": "auto"}


def line8(success, swap_success, **more):
    return line([(1, 1)] * 8, success, swap_success=swap_success, **{"protocol": AUTO} | more)


def test_each_relay_joins_the_two_parts_beside_it():
    trees = {nest.describe(): nest.reaches() for nest in nesting.candidates(list(range(7)))}
    assert trees["6"][1:-1] == ((0, 2), (1, 3), (2, 4), (3, 5), (4, 6))
    assert trees["(3 3)"][1:-1] == ((0, 2), (1, 3), (0, 6), (3, 5), (4, 6))
    assert trees["(2 2 2)"][1:-1] == ((0, 2), (0, 4), (2, 4), (2, 6), (4, 6))


def test_it_nests_only_where_swaps_often_fail():
    assert offer(line8(0.1, 0.98), pairs=64).circuits[0].timing.nest.describe() == "8"
    assert offer(line8(0.1, 0.5)).circuits[0].timing.nest.describe() == "((2 2) (2 2))"


def test_default_hardware_keeps_its_timetables():
    scenario = load_scenario("continental", ["protocol.scheduler=auto"])
    planner = Planner(Network(scenario))
    offers = [planner.offer(row.ask.src, row.ask.dst, need_of(row.ask)) for row in scenario.demand[::20]]
    assert all(each.plans and not each.circuits for each in offers)


def test_both_ends_agree_on_the_route():
    planner = Planner(Network(line([(1, 4), (3, 1), (2, 2), (1, 5), (1, 1)], 0.1, protocol=AUTO)))
    assert planner.offer(5, 0, KEEP).circuits[0].nodes == planner.offer(0, 5, KEEP).circuits[0].nodes


def test_a_route_too_long_for_a_circuit_keeps_its_timetable_or_is_refused():
    """A circuit's end leases only after its herald, which costs one more link's delay."""
    delays = [(11, 11)] * 4
    assert offer(line(delays, swap_success=0.5, protocol=AUTO)).plans
    assert not offer(line(delays, swap_success=0.5, protocol=AUTO)).circuits
    refusal = offer(line(delays, protocol={"scheduler": "greedy"}))
    assert refusal.reason == TOO_FAR
    assert "a circuit between n00 and n04 needs a memory to last 56.8 ms" in refusal.note


@pytest.mark.parametrize(("memories", "success"), list(product((2, 3, 16, 5000), (0.9, 0.01))))
def test_no_circuit_takes_more_memories_than_a_node_has(memories, success):
    delays = [(0.1, 0.2), (5, 1), (1, 1), (0.5, 3), (1, 1)]
    scenario = line(delays, success, memories, swap_success=0.6, protocol={"scheduler": "greedy"})
    for pairs in (1, 7, 100, 10**9):
        table = offer(scenario).circuits[0].plan(pairs).table
        assert all(table.memories(place) <= node.memories for place, node in enumerate(scenario.nodes))
        assert all(min(link.left, link.right, link.width) >= 1 for link in table.links)


@pytest.mark.parametrize(("success", "swap_success", "doubling"), [(0.9, 0.5, 176), (0.1, 0.98, 274)])
def test_it_beats_textbook_doubling_and_the_estimate_is_near(success, swap_success, doubling, tmp_path):
    scenario = line8(success, swap_success, clients=64, duration_ms=1500)
    rate = run(scenario, tmp_path).summary.delivered_per_sim_s
    assert rate > doubling
    assert rate == pytest.approx(offer(scenario, pairs=64).circuits[0].estimate().rate * 1e6, rel=0.25)


def test_a_circuit_serves_its_requests_in_turn(tmp_path):
    summary = run(line8(0.3, 0.75, clients=64, duration_ms=1500), tmp_path).summary
    assert summary.wait_ms.max < 3 * 64_000 / summary.delivered_per_sim_s


def test_a_policy_does_not_take_a_shared_network_for_one_pair_of_sites(tmp_path):
    settings = ["protocol.scheduler=auto", "protocol.policy=swapchain.policies.nested:policy"]
    summary = run(load_scenario("crash8", settings), tmp_path).summary
    assert summary.starved_clients == 0
