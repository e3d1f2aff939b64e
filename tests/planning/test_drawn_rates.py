"""Rates on the drawn routes of `benchmarks/plan_accuracy.py`: with many memories, and with links that get slower."""

from pathlib import Path
from random import Random
from runpy import run_path

import pytest
from msgspec.structs import replace
from rigs.faults.slower_links import TIMETABLES, busy, late_pairs, slower, slowing

from swapchain.formats.scenario_model import Arrival

BENCHMARK = run_path(str(Path(__file__).parents[2] / "benchmarks/plan_accuracy.py"))


@pytest.mark.parametrize("seed", range(18))
def test_sim_is_within_the_stated_accuracy_of_plan_with_up_to_a_thousand_memories(seed):
    trial = BENCHMARK["trial"](seed, wide=True)
    assert trial["planned_rate"] == pytest.approx(trial["rate"], rel=0.3)


@pytest.mark.parametrize("seed", [77, 94, 101, 115, 136, 196, 318])
def test_and_with_few_emitters_stocks_and_purification(seed):
    trial = BENCHMARK["trial"](seed, emitters=True)
    assert trial["planned_rate"] == pytest.approx(trial["rate"], rel=0.3)


@pytest.mark.parametrize("seed", range(18))
def test_a_tenth_more_delay_in_mid_run_costs_about_what_it_would_from_the_start(seed, tmp_path):
    scenario, draw = BENCHMARK["drawn"](seed), Random(seed)
    # A timetable on poor links takes too long to simulate.
    links = tuple(replace(link, success=max(link.success, 0.3)) for link in scenario.links)
    protocol = replace(scenario.protocol, scheduler=("calendar", "greedy", "auto")[seed % 3], cutoff_ms=None)
    hardware = replace(scenario.hardware, swap_success=max(scenario.hardware.swap_success, 0.9))
    ask = replace(scenario.arrivals[0].ask, min_fidelity=0.5)
    scenario = replace(
        scenario, links=links, protocol=protocol, hardware=hardware, arrivals=(Arrival(ask, 0),)
    )
    delays = {(link.a, link.b): link.delay_ab_ms for link in links}
    delays |= {(link.b, link.a): link.delay_ba_ms for link in links}
    chosen = draw.sample(sorted(delays), draw.choice([1, 2, len(delays)]))
    extras = {ends: round(delays[ends] / 10, 3) for ends in chosen}

    _, estimate = BENCHMARK["expected"](scenario)
    duration_ms = round(max(1.5 / estimate.rate, 300 * (sum(delays.values()) + hardware.disk_ms)))
    wanted = Arrival(replace(ask, deadline_ms=duration_ms), 0)
    scenario = replace(scenario, duration_ms=duration_ms, arrivals=(wanted,))
    from_the_start = late_pairs(slower(scenario, extras), tmp_path)
    assert from_the_start > 300
    assert late_pairs(slowing(scenario, extras), tmp_path) == pytest.approx(from_the_start, rel=0.2)
    back = late_pairs(slowing(scenario, extras, 0.15), tmp_path)
    assert back == pytest.approx(late_pairs(scenario, tmp_path), rel=0.2)


def test_a_microsecond_more_from_the_start_costs_a_full_link_little(tmp_path):
    settings = (
        "hardware.link_success=0.3",
        "hardware.clock_error_ms=0",
        "hardware.disk_ms=0.05",
        "node.*.memories=8",
    )
    scenario = busy(["a b 0.051 0.053"], TIMETABLES, *settings, kind="measure", duration_ms=45)
    rates = [
        late_pairs(slower(scenario, {(0, 1): us / 1000, (1, 0): us / 1000}), tmp_path) for us in range(6)
    ]
    assert min(rates) > 0.8 * max(rates)
