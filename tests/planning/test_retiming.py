"""A site stands still while it searches for a scheme of purification, so slower links must seldom make it search."""

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.faults.rig import audited, line
from rigs.faults.slower_links import EXACT, TIMETABLES, assert_costs_no_more, busy, slowing
from rigs.planning.lines import purifying

from swapchain.formats import records
from swapchain.formats.scenario_model import Link, Node
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.purification.earlier import EarlierSearches
from swapchain.sim.simulation import resume, simulate

MEASURE, KEEP = Need(True, 1000, False, 0.9), Need(False, 2000, True, 0.9)
ON_ROUTE = ((1, 2, 50), (2, 1, 50))


def with_a_spur(**options):
    """Node 5 hangs on the line's middle, so no route between the sites has its link."""
    scenario = purifying(4, 0.95, 0.9, **options)
    nodes, links = (*scenario.nodes, Node("spur", False, 16)), (*scenario.links, Link(2, 5, 1, 1, 0.9, 0.95))
    return Planner(Network(replace(scenario, nodes=nodes, links=links)))


def searches(planner):
    return len(planner.purified._trials) + len(planner.purified._soonest_trials)


def replanned(planner, extra_delays, need, earlier=None):
    return planner.slowed(extra_delays).detour(0, 4, need, frozenset(), True, earlier)


@pytest.mark.parametrize("need", [MEASURE, KEEP, MEASURE._replace(within=200_000, asker=0)])
def test_a_slightly_slower_link_costs_no_search(need):
    planner = with_a_spur()
    usual = planner.offer(0, 4, need).circuits[0]
    before = searches(planner)
    route = replanned(planner, ON_ROUTE, need).circuits[0]
    assert (searches(planner.slowed(ON_ROUTE)), searches(planner)) == (0, before)
    assert route.timing.stages == usual.timing.stages != ()
    assert route.plan(1).table.slowed == ON_ROUTE
    assert route.trial.scheme.latency > usual.trial.scheme.latency


def test_a_link_that_the_route_does_not_use_costs_not_even_a_rehearsal():
    planner, spur = with_a_spur(), ((2, 5, 3000),)
    assert replanned(planner, spur, KEEP).circuits[0].trial is planner.offer(0, 4, KEEP).circuits[0].trial
    retimed = replanned(planner, ON_ROUTE, KEEP).circuits[0].trial
    assert replanned(planner, ON_ROUTE + spur, KEEP).circuits[0].trial is retimed


def test_a_scheme_that_has_become_too_slow_gives_way_to_another_route():
    scenario = purifying(4, 0.95, 0.9)
    links = (*scenario.links, Link(1, 5, 2, 2, 0.9, 0.95), Link(3, 5, 2, 2, 0.9, 0.95))
    planner = Planner(Network(replace(scenario, nodes=(*scenario.nodes, Node("r", False, 16)), links=links)))
    assert planner.offer(0, 4, MEASURE).nodes() == (0, 1, 2, 3, 4)
    assert replanned(planner, ((1, 2, 30_000), (2, 1, 30_000)), MEASURE).nodes() == (0, 1, 5, 3, 4)


def test_no_plan_depends_on_the_delays_before():
    fresh, used, much = with_a_spur(), with_a_spur(), ((1, 2, 9000),)
    for extra in (50, 8000, 20_000):
        replanned(used, ((1, 2, extra),), KEEP)
    first, second = [replanned(each, much, KEEP).circuits[0].plan(1).table for each in (fresh, used)]
    assert first == second


def test_a_retimed_scheme_delivers_as_one_that_was_searched_for(tmp_path):
    scenario = purifying(2, 0.9, 0.88, "keep", pairs=10**6, duration_ms=1500)
    assert_costs_no_more(scenario, {(0, 1): 0.3, (1, 0): 0.3}, tmp_path, rel=0.15)


def test_a_checkpoint_keeps_a_retimed_scheme(tmp_path):
    scenario = slowing(purifying(2, 0.9, 0.88, pairs=20, duration_ms=1000), {(0, 1): 0.3}, 0.6)
    folder = simulate(scenario, tmp_path / "out", stop_at(500_000), None)
    resume(folder)
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)


@pytest.mark.parametrize(("extra", "served"), [(30_000, True), (900_000, False)])
def test_a_slight_change_to_a_much_slower_link_costs_no_search(extra, served):
    planner, earlier = with_a_spur(), EarlierSearches()
    for change, count in ((0, 1), (10, 0), (-10, 0), (-extra // 3, 1)):
        delays = ((1, 2, extra + change),)
        assert replanned(planner, delays, MEASURE, earlier).purifies() == served
        assert searches(planner.slowed(delays)) == count


def test_a_change_that_is_small_beside_the_jitter_costs_no_new_plans(tmp_path):
    scenario = busy(line(1), TIMETABLES, *EXACT, "channel.jitter_ms=2", duration_ms=3000)
    for by_ms, plans_again in ((0.2, False), (0.6, True)):
        loads = audited(slowing(scenario, {(0, 2): by_ms}), tmp_path).records("a", records.LOAD)
        loads = loads[np.lexsort((loads["time"], loads["id"]))]
        between_rounds = np.diff(loads["time"])[np.diff(loads["id"]) == 0]
        assert (between_rounds.max() > 2000 + 2000 + 1) == plans_again
