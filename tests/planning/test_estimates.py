"""What the planner expects of a route, against what `sim` gives."""

from pathlib import Path
from runpy import run_path

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, MEASURE, line, offer, run

from swapchain.formats.entries import LOW_FIDELITY, TOO_FAR
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Node
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate
from swapchain.planning.planner import Planner
from swapchain.planning.timetables.expected import timetable_rate
from swapchain.scenario.load import load_scenario
from swapchain.sim import simulation


def busy(scenario, kind="keep"):
    ask = Ask(0, len(scenario.links), kind, 100_000, scenario.duration_ms)
    return replace(scenario, demand=(), arrivals=(Arrival(ask, 0),))


@pytest.mark.parametrize(
    ("order", "scheduler", "success", "kind"),
    [
        ("auto", "greedy", 0.1, "keep"),
        ("parallel", "greedy", 0.05, "measure"),
        ("nested", "greedy", 0.9, "keep"),
        ("sequential", "greedy", 0.3, "keep"),
        ("auto", "calendar", 0.9, "keep"),
        ("nested", "calendar", 0.3, "measure"),
    ],
)
def test_the_rate_and_the_mean_fidelity_are_near(order, scheduler, success, kind, tmp_path):
    protocol = {"order": order, "scheduler": scheduler}
    delays = [(1, 2), (1.5, 1), (1, 1), (2, 1)]
    scenario = line(
        delays, success, 8, duration_ms=2000, protocol=protocol, swap_success=0.8, coherence_ms=300
    )
    expected = estimate(Network(scenario), offer(scenario, KEEP if kind == "keep" else MEASURE))
    pairs = run(busy(scenario, kind), tmp_path).pairs
    assert 1e6 * expected.rate == pytest.approx(len(pairs) / 2, rel=0.3)
    assert expected.fidelity == pytest.approx(np.nanmean(pairs["fidelity"]), abs=0.02)


def test_a_wide_timetable_is_not_judged_by_its_first_rush():
    """A run's rate is in proportion to the memories here, but a thousand give many pairs before it has settled."""

    def rate_a_memory(memories):
        scenario = line([(1, 1)] * 3, 0.5, protocol={"scheduler": "calendar"}, clock_error_ms=0.001)
        scenario = replace(scenario, nodes=tuple(replace(node, memories=memories) for node in scenario.nodes))
        return estimate(Network(scenario), offer(scenario, KEEP)).rate / memories

    assert rate_a_memory(1024) == pytest.approx(rate_a_memory(256), rel=0.1)


@pytest.mark.parametrize("route", [3003, 3043, 3365])
def test_a_site_keeps_its_timetable_at_prices_that_it_causes_itself(route):
    accuracy = run_path(str(Path(__file__).parents[2] / "benchmarks/plan_accuracy.py"))
    scenario = accuracy["drawn"](route)
    scenario = replace(scenario, protocol=replace(scenario.protocol, scheduler="calendar"))
    offered, expected = accuracy["expected"](scenario)
    assert not offered.circuits
    assert 1e6 * expected.rate == pytest.approx(accuracy["delivered"](scenario, expected)["rate"], rel=0.3)


@pytest.mark.parametrize("route", [3046, 3170, 3498])
def test_a_timetable_whose_late_rounds_find_no_memory_is_not_overrated(route):
    """Links of 0.03 to 0.07, and relays with three or four memories."""
    accuracy = run_path(str(Path(__file__).parents[2] / "benchmarks/plan_accuracy.py"))
    scenario = accuracy["drawn"](route)
    scenario = replace(scenario, protocol=replace(scenario.protocol, scheduler="calendar"))
    timetables, expected = accuracy["expected"](scenario)
    rate = accuracy["delivered"](scenario, expected._replace(rate=2 * expected.rate))["rate"]
    assert 1e6 * timetable_rate(Network(scenario), timetables.plans[0]) > 2 * rate  # evenly spaced chains
    assert 1e6 * expected.rate == pytest.approx(rate, rel=0.3)


def little_fidelity_to_spare(**protocol):
    """Less storage is to spare than one tick, and the three links' ticks differ."""
    scenario = line(
        [(0.074, 0.054), (0.062, 0.095), (0.128, 0.12)], 1.0, duration_ms=100, protocol={"order": "nested"} | protocol,
        coherence_ms=50, clock_error_ms=0.005, disk_ms=0.1,
    )  # fmt: skip
    nodes = tuple(Node(node.name, node.endpoint, 1 if node.endpoint else 2) for node in scenario.nodes)
    return replace(scenario, nodes=nodes, demand=(Demand(Ask(0, 3, hold_ms=0.05, min_fidelity=0.95), 1),))


def test_a_circuit_that_gives_no_pair_yields_to_a_timetable_or_is_refused(tmp_path):
    assert run(little_fidelity_to_spare(cutoff_ms=3.5), tmp_path).summary.pairs_delivered > 20
    refusal = offer(little_fidelity_to_spare(cutoff_ms=3.5, scheduler="greedy"), Need(False, 50, False, 0.95))
    assert refusal.reason == LOW_FIDELITY and "best circuit found between" in refusal.note
    assert "gives fidelity 0.94" in refusal.note


def test_a_cut_off_that_nothing_can_keep_to_is_named():
    refusal = offer(line([(1, 1)] * 4, protocol={"order": "nested", "cutoff_ms": 0.5}))
    assert refusal.reason == TOO_FAR and "protocol.cutoff_ms" in refusal.note


def test_the_waits_of_a_sequential_circuit_add_up(tmp_path):
    """Each link starts only when the last has come up, and the first end's half must outlast them all."""
    delays = [(20, 17), (41, 41), (57, 53), (51, 55), (28, 36)]
    scenario = line(delays, 0.1, 3, duration_ms=300_000, protocol={"order": "sequential"}, fade_ms=1000)
    scenario = replace(scenario, demand=(Demand(Ask(0, 5, deadline_ms=300_000, min_fidelity=0), 1),))
    assert run(scenario, tmp_path).summary.pairs_delivered > 5


def test_a_site_whose_circuits_give_nothing_goes_over_to_timetables(tmp_path, monkeypatch):
    scenario = line([(1, 1)] * 3, 0.1, clients=2, duration_ms=3000, swap_success=0.7)
    planner = Planner(Network(scenario))
    planner.policy = lambda view: []  # as if the relays were not what the plan takes them for
    assert planner.offer(0, 3, KEEP).circuits
    monkeypatch.setattr(simulation, "Planner", lambda *_: planner)
    assert run(scenario, tmp_path).summary.pairs_delivered > 20


def test_by_default_nested_beats_sequential_where_swaps_often_fail(tmp_path):
    def rate(order):
        settings = ["hardware.swap_success=0.5", f"protocol.order={order}", "duration_ms=1500"]
        return run(load_scenario("line8", settings), tmp_path / order).summary.delivered_per_sim_s

    assert rate("nested") > max(5 * rate("sequential"), 180)


def test_a_lone_pair_is_leased_early_where_the_far_lease_would_come_too_late(tmp_path):
    """In a sequential circuit the follower's link starts last."""
    scenario = load_scenario("crowd300", ["protocol.scheduler=greedy", "protocol.order=sequential"])
    ask = next(row.ask for row in scenario.demand if {row.ask.src, row.ask.dst} == {6, 11})
    lone = replace(scenario, demand=(Demand(ask, 1),), duration_ms=1500, warmup_ms=0)
    assert run(lone, tmp_path).summary.delivered > 3


@pytest.mark.parametrize("emitters", [1, 2])
def test_late_rounds_need_emitters_too(emitters):
    scenario = line([(1, 1)], 0.05, 8, protocol={"scheduler": "calendar"}, fade_ms=200, emitters=emitters)
    allowed = emitters * 0.05 / 1000  # a try takes 1,000 microseconds
    assert allowed / 2 < estimate(Network(scenario), offer(scenario, MEASURE)).rate <= allowed
