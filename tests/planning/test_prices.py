"""Plans that follow the nodes' prices, and the prices that a run learns."""

from itertools import pairwise

import numpy as np
import pytest
from rigs.planning.lines import KEEP, MEASURE, run

from swapchain.formats.scenario_model import Ask, Demand, Link, Node, Protocol, Scenario
from swapchain.planning.capacity.ceiling import ceiling
from swapchain.planning.capacity.demand import demand_classes
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.prices import Prices
from swapchain.scenario.load import load_scenario

NOTHING = frozenset()


def parallel_routes(delays, relay_memories=16, site_memories=32, relays=1, **settings):
    """Sites 0 and 1, and for each pair of delays a route of such links. Its relays have the next numbers."""
    nodes, links = [Node("a", True, site_memories), Node("b", True, site_memories)], []
    for delay in delays:
        numbers = range(len(nodes), len(nodes) + relays)
        nodes += [Node(f"r{number}", False, relay_memories) for number in numbers]
        links += [Link(a, b, *delay, 0.9, 0.99) for a, b in pairwise((0, *numbers, 1))]
    return Scenario(tuple(nodes), tuple(links), **settings)


def best_at(planner, surcharges, need=KEEP):
    prices = Prices(planner.network.is_endpoint)
    prices.surcharges.update(surcharges)
    plans = planner.timetables.replan(planner.offer(0, 1, need).plans[0], prices, NOTHING)
    return min(plans, key=lambda plan: plan.cost_per_utility_at(prices))


def test_a_dear_relay_is_passed_by_a_route_that_no_first_plan_has():
    planner = Planner(Network(parallel_routes([(2, 2), (5, 5)])))
    assert [plan.table.nodes for plan in planner.offer(0, 1, KEEP).plans] == [(0, 2, 1)]
    assert best_at(planner, {2: 20.0}).table.nodes == (0, 3, 1)
    assert best_at(planner, {}).table.nodes == (0, 2, 1)  # and the last search has left nothing behind


@pytest.mark.parametrize(("dear", "relay"), [(0, 2), (1, 7)])
def test_a_dear_end_gets_the_route_that_is_quick_away_from_it(dear, relay):
    planner = Planner(
        Network(parallel_routes([(1, 6), (6, 1), (3, 3)], relays=5, protocol=Protocol(commit="leased")))
    )
    assert planner.offer(0, 1, KEEP).plans[0].table.nodes[1] == 12
    assert best_at(planner, {dear: 20.0}).table.nodes[1] == relay


@pytest.mark.parametrize("need", [KEEP, MEASURE, Need(False, 1000, min_fidelity=0.85)])
def test_a_new_plan_keeps_the_grade_and_the_minimum(need):
    scenario, rng = load_scenario("continental"), np.random.default_rng(1)
    planner = Planner(network := Network(scenario))
    prices = Prices(network.is_endpoint)
    prices.surcharges.update(enumerate(rng.exponential(3, len(scenario.nodes)).tolist()))
    moved = 0
    for row in scenario.demand[::30]:
        for first in planner.offer(row.ask.src, row.ask.dst, need).plans[:1]:
            for plan in planner.timetables.replan(first, prices, NOTHING):
                assert plan.table.grade == first.table.grade
                assert plan.slack >= first.requirements.slack and plan.fidelity > need.min_fidelity
                moved += plan.table.nodes != first.table.nodes
    assert moved >= 3


def crowded(clients):
    demand = (Demand(Ask(0, 1, "measure"), clients),)
    return parallel_routes([(2, 2), (5, 5)], 4, 64, demand=demand, duration_ms=3000, warmup_ms=1500)


@pytest.mark.parametrize(("clients", "spills"), [(1, False), (60, True)])
def test_a_run_takes_the_slow_route_only_once_the_quick_one_is_full(clients, spills, tmp_path):
    scenario = crowded(clients)
    assert len(Planner(Network(scenario)).offer(0, 1, MEASURE).plans) == 1
    assert (run(scenario, tmp_path).busy[3] > 0) == spills


def test_the_ceiling_counts_the_routes_that_prices_lead_to():
    planner = Planner(Network(crowded(1000)))
    assert ceiling(planner, demand_classes(planner)).use[2:] == pytest.approx([1, 1])


def test_an_end_that_has_crowded_a_relay_comes_back_to_it(tmp_path):
    rush, steady = Demand(Ask(0, 1, "measure"), 60, stop_ms=1000), Demand(Ask(0, 1, "measure"), 1)
    waits = []
    for name, demand in (("calm", (steady,)), ("rush", (steady, rush))):
        scenario = parallel_routes([(2, 2), (5, 5)], 4, 64, demand=demand, duration_ms=10_000)
        requests = run(scenario, tmp_path / name).requests
        waits.append(np.median(requests["wait"][requests["submitted"] > 9_000_000]))
    assert waits[1] < 1.1 * waits[0]


def rate(delays, memories, clients, folder):
    demand = (Demand(Ask(0, 1, "measure"), clients),)
    scenario = parallel_routes(delays, memories, 256, demand=demand, duration_ms=4000, warmup_ms=1000)
    return run(scenario, folder).summary.delivered_per_sim_s


def test_a_route_set_that_fills_two_relays_keeps_using_both(tmp_path):
    """Were it to follow the prices that it causes, it would crowd one while the other's price is still high."""
    one, two = (rate([(2, 2)] * routes, 4, 200, tmp_path / str(routes)) for routes in (1, 2))
    assert two > 1.8 * one


@pytest.mark.parametrize(("memories", "clients"), [(8, 16), (8, 32), (16, 24)])
def test_a_slow_route_on_offer_costs_nothing_while_the_quick_one_has_room(memories, clients, tmp_path):
    alone = rate([(2, 2)], memories, clients, tmp_path / "alone")
    assert rate([(2, 2), (5, 5)], memories, clients, tmp_path / "both") > 0.95 * alone
