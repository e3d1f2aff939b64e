"""Sites in one process share a planner, so its answers must not depend on what it was asked before."""

from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, line

from swapchain.explore.random_networks import draw_ask, draw_network
from swapchain.formats.scenario_model import Link, Node, Protocol, micros
from swapchain.planning.deadlines import offer_for
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner


def tables(routes):
    return [route.plan(pairs).encoded_table for route in routes for pairs in (1, 64)]


def answer(planner, src, dst, need, allowed, pairs, size):
    """All that a site reads of it. Afterwards, the site's relay asks for pooled circuits."""
    offer = offer_for(planner, src, dst, need, allowed, pairs, size)
    timetables, circuits = [plan.encoded_table for plan in offer.plans], tables(offer.circuits)
    fewest = planner.offer(src, dst, need, 0).fewest_for_circuits(size)
    return offer.reason, timetables, circuits, fewest, tables([route.pooled() for route in offer.circuits])


def assert_order_does_not_matter(scenario, questions, rng):
    answers = []
    for order in (questions, questions[::-1], rng.sample(questions, len(questions))):
        planner = Planner(Network(scenario))
        answers.append({question: answer(planner, *question) for question in order})
    assert [each for each in questions if not answers[0][each] == answers[1][each] == answers[2][each]] == []


@pytest.mark.parametrize("seed", range(12))
def test_shuffled_questions_get_the_same_answers(seed):
    rng = Random(f"questions {seed}")
    scenario = draw_network(rng)
    scenario = replace(scenario, protocol=replace(scenario.protocol, scheduler="auto"))
    questions = [
        (*ends, need_of(ask), micros(allowed), requests * size, size)
        for ask in (draw_ask(rng, scenario), draw_ask(rng, scenario))
        for ends in permutations((ask.src, ask.dst))
        for allowed in (ask.deadline_ms, 1e6)
        for requests, size in ((1, 1), (3, 1), (12, 1), (64, 1), (500, 1), (1, 3), (2, 20), (40, 20))
    ]
    assert_order_does_not_matter(scenario, questions, rng)


@pytest.mark.parametrize("seed", range(8))
def test_batches_do_not_sway_the_choice_for_single_pairs(seed):
    """A large network trusts its formulas, which a rehearsal for batches would correct."""
    rng = Random(f"batches {seed}")
    delays = [(rng.uniform(1, 8), rng.uniform(1, 8)) for _ in range(rng.randint(2, 4))]
    scenario = line(delays, swap_success=0.8, fade_ms=100, protocol={"order": "parallel"})
    idle = tuple(Node(f"idle{at}", True, 4) for at in range(6))
    scenario = replace(scenario, nodes=(*scenario.nodes, *idle), demand=())
    questions = [(0, len(delays), KEEP, 10**7, pairs, size) for size in (20, 1) for pairs in (20, 40, 64)]
    assert_order_does_not_matter(scenario, questions, rng)


def test_a_relay_that_asks_in_vain_for_pooling_changes_no_shared_plan():
    """Its memories leave no time for claims."""
    scenario = line([(1, 1)] * 2, fade_ms=7, fade_spread_ms=0, clock_error_ms=0)
    scenario = replace(
        scenario, nodes=(*scenario.nodes, Node("third", True, 4)), links=(*scenario.links, Link(1, 3, 1, 1, 0.9, 0.99)),
        protocol=Protocol(scheduler="greedy"),
    )  # fmt: skip
    (route,) = Planner(Network(scenario)).offer(0, 2, KEEP).circuits
    before, pooled = tables([route]), route.pooled().plan(1).table
    assert route.plan(1).table.switchable and not pooled.switchable and pooled.pooling is None
    assert tables([route]) == before


def test_planners_for_the_same_links_are_alike_though_other_sites_have_emptied_the_cache():
    nominal = Planner(Network(line([(1, 1)] * 2)))
    first, *others = [nominal.slowed(((0, 1, extra),)) for extra in range(1, 10)]
    again = nominal.slowed(((0, 1, 1),))
    assert again is not first and again.is_like(first)
    assert not any(first.is_like(other) for other in (nominal, *others))
