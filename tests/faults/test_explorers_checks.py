"""The explorer's own checks raise no false alarm, and do not take the planner's word."""

import gc

import pytest
from msgspec.structs import replace
from rigs.faults.exploring import assert_found
from rigs.faults.rig import SURE, line, network
from rigs.planted import Bug, Edit

from swapchain.client_protocol.messages import Submit
from swapchain.explore import random_cases
from swapchain.explore.plain_chain import plain_chance
from swapchain.explore.random_cases import draw_case
from swapchain.explore.simulation import ScriptedSimulation
from swapchain.explore.trial import judge
from swapchain.planning.offers.timetables import TimetableOffers


@pytest.mark.parametrize(
    "seed", [20301493, 20361254, 20435678, 20542795, 20644434, 20647384, 20660327, 20672251]
)
def test_a_request_that_was_lost_with_its_sites_disk_kept_the_route_busy_until_then(seed):
    assert judge(draw_case(seed)).failures == ()


@pytest.mark.parametrize("seed", [20546450, 20592217])
def test_the_clients_own_pauses_do_not_make_a_restore_look_late(seed):
    assert judge(draw_case(seed)).failures == ()


def test_it_finds_a_planner_that_refuses_what_a_plain_chain_would_serve(tmp_path):
    too_wary = Edit(TimetableOffers._cheapest, "if timing.fits]", "if timing.fits and len(timing.hops) != 2]")
    assert_found(Bug("", "", (too_wary,)), tmp_path, "a plain chain would serve it", ["recovery"])


@pytest.mark.parametrize(
    ("setting", "chance"),
    [
        ("hardware.swap_success=0.5", 0.25),
        ("hardware.link_success=0.5", 0.125),
        ("hardware.fade_ms=10", 0),
        ("hardware.link_fidelity=0.7", 0),
        ("hardware.disk_ms=100", 0),
        ("protocol.order=examples.middle_out:order", 0),
    ],
)
def test_the_chance_of_a_plain_chain(setting, chance):
    probe = Submit("b", "k", deadline_ms=60_000, hold_ms=1, min_fidelity=0.5)
    assert plain_chance(network(line(2, 1), *SURE, setting), "a", probe) == pytest.approx(chance)


def test_tight_circuits_keep_their_promises_with_a_disk_as_slow_as_any_other_cases(monkeypatch):
    """The explorer gives them a quicker one, since some such cases last for millions of tries."""
    aim, slower = random_cases._AIMED["tight circuits"], []

    def prepare(rng, base):
        tight = aim.prepare(rng, base)
        slower.append(base.hardware.disk_ms > tight.hardware.disk_ms)
        return replace(tight, hardware=replace(tight.hardware, disk_ms=base.hardware.disk_ms))

    monkeypatch.setitem(random_cases._AIMED, "tight circuits", aim._replace(prepare=prepare))
    monkeypatch.setattr(random_cases, "_KINDS", {"tight circuits": 1})
    assert [judge(draw_case(seed)).failures for seed in range(30)] == [()] * 30 and sum(slower) >= 5


def test_a_case_is_not_charged_for_a_collector_that_no_engine_runs(monkeypatch):
    run, collecting = ScriptedSimulation.run, []
    monkeypatch.setattr(
        ScriptedSimulation, "run", lambda *given: (collecting.append(gc.isenabled()), run(*given))
    )
    assert judge(draw_case(1)).failures == ()
    assert collecting == [False] and gc.isenabled()
