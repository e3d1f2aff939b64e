"""The planner's defaults keep the rules of `benchmarks/planner_rules.py`, on networks on which they once broke them."""

from pathlib import Path
from runpy import run_path

import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, MEASURE, line, offer

import swapchain
from swapchain.formats.scenario_model import Link
from swapchain.planning.circuits.contest import MOST_EVENTS, events_for_a_race
from swapchain.planning.deadlines import graded_for, offer_for
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner

ROOT = Path(__file__).parents[2]
BENCHMARK = run_path(str(ROOT / "benchmarks/planner_rules.py"))
SEEDS = {
    "two_routes": (14, 16, 21),
    "key_over_slow_links": (0, 2),
    "unused_links": (0, 2, 3),
    "uneven_star": (0, 3),
    "few_emitters": (0, 2),
    "close_deadline": (0, 6),
    "lost_messages": (0, 1),
    "half_idle_ring": (3,),
}


@pytest.mark.parametrize(("kind", "seed"), [(kind, seed) for kind, seeds in SEEDS.items() for seed in seeds])
def test_the_default_keeps_the_rules(kind, seed):
    own, broken = BENCHMARK["broken_rules"](kind, seed)
    assert own.rate > 0 and not broken


@pytest.mark.xfail(reason="chains book before a circuit beside them", strict=True, raises=AssertionError)
def test_chains_and_circuits_on_one_ring_wait_no_longer_than_either_alone():
    assert not BENCHMARK["broken_rules"]("half_idle_ring", 8)[1]


def physical(hops, success, memories=16, **protocol):
    return line([(0.25, 0.25)] * hops, success, memories, protocol=protocol, clock_error_ms=0, disk_ms=0)


@pytest.mark.parametrize(("hops", "success", "memories"), [(12, 0.78, 16), (4, 0.3, 160)])
def test_clients_that_fill_a_long_or_wide_chain_get_circuits(hops, success, memories):
    assert offer(physical(hops, success, memories), MEASURE, 8 * memories * (hops + 1)).circuits


@pytest.mark.parametrize("hops", [16, 24])
def test_a_long_chain_of_good_links_keeps_swap_asap(hops):
    (route,) = offer(physical(hops, 0.78, scheduler="greedy"), MEASURE).circuits
    assert route.timing.nest.is_flat()


def test_the_chain_beside_a_direct_link_is_found():
    scenario = physical(6, 0.1)
    scenario = replace(scenario, links=(*scenario.links, Link(0, 6, 0.5, 0.5, 0.05, 0.99)))
    assert set(Planner(Network(scenario)).router.diverse(0, 6, frozenset())) == {(0, 6), tuple(range(7))}


def test_the_stages_of_a_pass_share_the_events_of_a_race():
    network = Network(swapchain.load(ROOT / "examples/hardware/satellite_pass.toml"))
    route = Planner(network).router.fastest(*network.endpoints)
    assert events_for_a_race(network, route, False) <= MOST_EVENTS // 10


@pytest.mark.xfail(reason="a leased plan that needs no luck wins", strict=True, raises=AssertionError)
def test_auto_takes_a_confirmed_plan_that_only_just_meets_the_deadline():
    planner = Planner(Network(line([(1, 1)] * 3, disk_ms=0.1)))
    if not offer_for(planner, 0, 3, KEEP._replace(confirmed=True), 11_000).serves():
        pytest.fail("no confirmed plan is accepted")
    assert graded_for(planner, 0, 3, KEEP, 11_000).confirmed
