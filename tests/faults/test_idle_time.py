"""`sim` goes straight to the next event, however distant."""

import pytest
from rigs.faults.rig import SURE, audited, line, network, one

from swapchain.audit.check import audit
from swapchain.sim.simulation import simulate

HOURS = 3 * 3_600_000


@pytest.mark.parametrize(
    ("requests", "faults"),
    [
        (one(HOURS), []),
        (one(), [f'at_ms = 100, do = "kill", nodes = ["r1"], for_ms = {HOURS}']),
        (
            one(deadline_ms=HOURS),
            [
                'at_ms = 3, do = "pause", nodes = ["a", "r1", "b"]',
                f'at_ms = 4, do = "pause", nodes = ["a"], for_ms = {HOURS}',
            ],
        ),
    ],
    ids=["request", "restart", "all paused"],
)
def test_idle_hours_take_a_few_steps(tmp_path, requests, faults):
    steps = []
    scenario = network(line(1), *SURE, requests=requests, faults=faults)
    summary = audit(simulate(scenario, tmp_path / "out", lambda time, delivered: steps.append(time)))
    assert steps[-1] >= HOURS * 1000 and len(steps) < 100
    assert summary.findings == {}


def test_the_drain_waits_for_a_route_that_is_far_longer_than_any_link(tmp_path):
    """The request's deadline comes while it is still on its way to the other site."""
    scenario = network(
        line(300, delay=20),
        *SURE,
        "hardware.link_fidelity=1",
        requests=one(kind="measure", min_fidelity=0.25, deadline_ms=19_000),
    )
    summary = audited(scenario, tmp_path).summary
    assert summary.accepted == 1


def test_faults_that_a_request_could_outlast_are_waited_for_one_after_another(tmp_path):
    kill = 'do = "kill", nodes = ["r1"], for_ms = 1e9'
    faults = [f"at_ms = 100, {kill}", *[f'at_ms = 200, when = "mid_step", {kill}'] * 2]
    scenario = network(line(1), *SURE, requests=one(deadline_ms=1e9), faults=faults)
    assert simulate(scenario, tmp_path / "out").facts().end > 3e12


@pytest.mark.parametrize("moment", ["", 'when = "mid_step", '], ids=["on time", "at a moment"])
def test_faults_that_overlap_do_not_add_up_to_a_wait_for_a_lasting_one(tmp_path, moment):
    day = 24 * 3_600_000
    brief = [f'at_ms = {100 + n}, do = "kill", nodes = ["r1"], for_ms = {day - 1000}' for n in range(4)]
    brief[1:] = [moment + fault for fault in brief[1:]]
    lasting = f'at_ms = 100, do = "kill", nodes = ["r1"], for_ms = {3 * day}'
    scenario = network(line(1), *SURE, requests=one(), faults=[lasting, *brief])
    assert day - 1000 < simulate(scenario, tmp_path / "out").facts().end / 1000 < 2 * day
