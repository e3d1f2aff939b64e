"""What a restarted node waits for, where halves never fade."""

import pytest
from rigs.faults.rig import SURE, A, B, C, audited, line, network

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask

LASTING = ("hardware.fade_ms=1e10", "duration_ms=2000")


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("hold_ms", [1, 150])
def test_a_short_crash_costs_about_one_lease(tmp_path, scheduler, hold_ms):
    def delivered(*faults):
        clients = [(Ask(A, B, hold_ms=hold_ms), 4)]
        scenario = network(
            line(1, 0.1), *LASTING, f"protocol.scheduler={scheduler}", clients=clients, faults=faults
        )
        return audited(scenario, tmp_path).summary.delivered

    usual = delivered()
    for do, nodes in [("kill", ["r1"]), ("kill", ["a"]), ("wipe", ["b"]), ("kill", ["a", "r1", "b"])]:
        assert delivered(f'at_ms=200, do="{do}", nodes={nodes}, for_ms=10') >= 0.8 * usual


def test_a_restarted_end_waits_for_every_peer(tmp_path):
    """For all that a knows, c holds a lease on any of its memories."""
    faults = ['at_ms=50, do="kill", nodes=["a"], for_ms=10', 'at_ms=40, do="pause", nodes=["c"], for_ms=500']
    scenario = network(
        [*line(1), "c r1 2"], *SURE, *LASTING, requests=[(Ask(A, B), 100), (Ask(A, C), 900)], faults=faults
    )
    run = audited(scenario, tmp_path)
    assert run.summary.delivered == 2 and 540_000 < run.records("a", records.LOAD)["time"].min() < 900_000
