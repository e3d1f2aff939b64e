"""Sites that also relay."""

from itertools import combinations

import pytest
from msgspec.structs import replace

import swapchain
from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Ask, Demand, Fault, Link, Node, Protocol, Scenario
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate
from swapchain.planning.planner import Planner
from swapchain.scenario.load import with_overrides
from swapchain.scenario.write import write_scenario

SCHEDULERS = ["calendar", "greedy"]


def ring(size, scheduler="auto", **more):
    """Every node is a site and a relay, and every two ask for pairs."""
    nodes = tuple(Node(f"n{at}", True, 16, transit=True) for at in range(size))
    links = tuple(Link(*sorted((at, (at + 1) % size)), 1, 1.5, 0.9, 0.99) for at in range(size))
    demand = tuple(Demand(Ask(a, b), 1) for a, b in combinations(range(size), 2))
    return Scenario(
        nodes, links, duration_ms=300, protocol=Protocol(scheduler=scheduler), demand=demand, **more
    )


def delivered(scenario):
    run = swapchain.simulate(scenario)
    assert run.summary.held
    return run.pairs.filter(status="delivered")


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_every_two_sites_get_pairs_through_the_others(scheduler):
    served = delivered(ring(5, scheduler)).group_by("a", "b").len()
    assert len(served) == 10 and served["len"].min() >= 3


@pytest.mark.parametrize("scheduler", SCHEDULERS)
@pytest.mark.parametrize("when", [None, "after_swap"])
def test_routes_go_round_a_dead_site_and_it_serves_again(scheduler, when):
    scenario = ring(5, scheduler, faults=(Fault(40, "kill", (1,), for_ms=400, when=when),))
    pairs = delivered(replace(scenario, duration_ms=900))
    assert 3 in pairs.filter(a="n0", b="n2")["hops"]
    assert pairs.filter(a="n1")["delivered_ms"].max() > 700


def test_the_estimate_takes_a_site_on_the_way_for_a_relay():
    def rate(scenario):
        network = Network(scenario)
        return estimate(network, Planner(network).offer(0, 2, Need(False, 1000))).rate

    scenario = ring(5, "calendar")
    relays = [replace(node, endpoint=at in (0, 2)) for at, node in enumerate(scenario.nodes)]
    assert rate(scenario) == pytest.approx(rate(replace(scenario, nodes=tuple(relays))), rel=0.3)


def test_the_role_is_written_and_read(tmp_path):
    assert [node.role for node in swapchain.load(write_scenario(ring(3), tmp_path)).nodes] == ["both"] * 3


def test_it_needs_two_memories():
    scenario = ring(3)
    with pytest.raises(BadInput, match="has the role both, and so needs two memories"):
        with_overrides(replace(scenario, nodes=(replace(scenario.nodes[0], memories=1), *scenario.nodes[1:])))
