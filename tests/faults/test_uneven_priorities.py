"""Requests of very different priorities on one route."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, C, audited, line, network

from swapchain.formats.scenario_model import Ask
from swapchain.protocol.priority_mix import PriorityMix, level_of


def test_very_light_requests_that_come_and_go_leave_the_shares_of_the_others_alone(tmp_path):
    draw = Random(1)
    steady = [(Ask(A, B, "measure", pairs=60_000, deadline_ms=4000, priority=p), 0) for p in (0.5, 1.5)]
    light = [
        (Ask(*draw.sample([A, B], 2), pairs=draw.choice([1, 8, 40]), deadline_ms=300, priority=0.001), at)
        for at in range(300, 3500, 25)
    ]
    scenario = network(line(1), "duration_ms=4000", "protocol.scheduler=greedy", requests=steady + light)
    tables = audited(scenario, tmp_path).tables
    low, high = tables.requests["id"][tables.requests["submitted"] < 200_000]
    served = tables.pairs["request"]
    assert abs(np.sum(served == high) / np.sum(served == low) - 3) < 0.1


@pytest.mark.parametrize("scheduler", ["greedy", "auto"])
def test_requests_for_other_circuits_leave_the_shares_alone(tmp_path, scheduler):
    """Pairs of another kind have another queue, and are served there whatever their turns."""
    draw, others = Random(2), []
    steady = [(Ask(A, B, "measure", pairs=60_000, deadline_ms=5000, priority=p), 0) for p in (0.5, 1.5)]
    for at in range(300, 4500, 25):
        kind, priority = draw.choice(["keep", "keep", "measure"]), draw.choice([0.001, 0.5, 1, 30, 1000])
        ask = Ask(*draw.sample([A, B], 2), kind, draw.choice([1, 2, 8, 40]), 2000, draw.choice([2, 5, 10]))
        others.append((replace(ask, priority=priority), at))
    settings = "duration_ms=5000", f"protocol.scheduler={scheduler}", "hardware.swap_success=0.5"
    tables = audited(network(line(1), *settings, requests=steady + others), tmp_path).tables
    low, high = np.sort(tables.requests["id"][tables.requests["asked"] == 60_000])
    served = np.sort(tables.pairs, order="delivered")["request"]
    heavy = served[np.isin(served, [low, high])][200:] == high
    assert len(heavy) > 600
    assert np.abs(np.convolve(heavy, np.ones(200) / 200, "valid") - 0.75).max() < 0.02


def test_a_heavy_request_does_not_wait_for_what_a_light_one_of_its_lane_has_had(tmp_path):
    links = ["a r1 2", "r1 b 2", "a r2 2", "r2 c 2"]
    bulk = Ask(A, C, pairs=60_000, deadline_ms=3000), 0
    light = Ask(A, B, deadline_ms=3000, pairs=3, priority=0.001), 500
    heavy = Ask(A, B, deadline_ms=3000), 700
    scenario = network(links, "duration_ms=3000", requests=[bulk, bulk, bulk, light, heavy])
    nodes = tuple(replace(node, memories=8) if node.name == "a" else node for node in scenario.nodes)
    requests = audited(replace(scenario, nodes=nodes), tmp_path).tables.requests
    assert requests["wait"][requests["asked"] == 1] < 300_000


def test_heavy_requests_that_wait_for_admission_leave_the_shares_alone(tmp_path):
    """The other end books too, so only the lanes' pace keeps the two requests' chains out of the calendars."""
    rows = (A, B, 0.5), (A, B, 1.5), (B, A, 1)
    steady = [(Ask(src, dst, "measure", 60_000, 4000, priority=p), 0) for src, dst, p in rows]
    waiting = [(Ask(A, B, "measure", 4000, 4000, priority=30), 500)] * 2
    settings = "duration_ms=4000", "protocol.scheduler=calendar"
    tables = audited(network(line(1), *settings, requests=steady + waiting), tmp_path).tables
    low, high = np.sort(
        tables.requests["id"][(tables.requests["asked"] == 60_000) & (tables.requests["src"] == A)]
    )
    served = tables.pairs["request"][
        (tables.pairs["delivered"] > 1_000_000) & (tables.pairs["delivered"] < 2_000_000)
    ]
    assert np.sum(served == high) / np.sum(served == low) == pytest.approx(3, rel=0.1)


@pytest.mark.parametrize("scheduler", ["greedy", "auto"])
def test_light_requests_for_another_circuit_leave_the_shares_alone(tmp_path, scheduler):
    """Pairs of another kind have another queue, and are served there whatever their turns."""
    draw = Random(2)
    steady = [(Ask(A, B, "measure", pairs=60_000, deadline_ms=5000, priority=p), 0) for p in (0.5, 1.5)]
    others = [
        (
            Ask(
                A,
                B,
                pairs=draw.choice([1, 8, 40]),
                deadline_ms=2000,
                priority=draw.choice([0.001, 0.001, 0.5]),
            ),
            at,
        )
        for at in range(300, 4500, 40)
    ]
    settings = "duration_ms=5000", f"protocol.scheduler={scheduler}", "hardware.swap_success=0.5"
    tables = audited(network(line(1), *settings, requests=steady + others), tmp_path).tables
    low, high = np.sort(tables.requests["id"][tables.requests["asked"] == 60_000])
    served = np.sort(tables.pairs, order="delivered")["request"]
    heavy = served[np.isin(served, [low, high])][500:] == high
    assert len(heavy) > 1500
    assert np.abs(np.convolve(heavy, np.ones(400) / 400, "valid") - 0.75).max() < 0.02


def test_a_booking_by_a_clock_that_reads_less_than_zero_mixes_no_priorities():
    """The usual level came out negative, and no message could hold it."""
    mix = PriorityMix(1000)
    mix.on_booking(-500, level_of(1))
    assert mix.usual(-500) == 0
