"""Requests of very different priorities on one route."""

from random import Random

import numpy as np
import pytest
from faults.rig import A, B, audited, line, network

from swapchain.formats.scenario_model import Ask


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
