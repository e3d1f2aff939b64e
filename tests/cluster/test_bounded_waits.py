"""Nobody waits in wall time for a long stretch of simulated time that nobody has asked for."""

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, two_sites_on_one_machine
from rigs.cluster.rig import FOREVER

from swapchain.formats.folder import RunFolder

RESERVES_AN_HOUR = """
from swapchain.cluster.shard import run_control

run_control._MARK_AHEAD *= 36_000
"""
A_MONTH = 30 * 86_400_000


def test_a_host_that_had_reserved_more_than_the_others_can_simulate_soon_serves_again(rig):
    """As when it was killed just after an idle cluster had got its load."""
    rig.run_first(RESERVES_AN_HOUR)
    nodes = (fleet := Fleet(rig)).up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    rank = nodes[a]["machine"]
    deliver_five(fleet.folder(rank), a, b, "before")
    rig.kill_all(SLURM_PROCID=str(rank))
    fleet.up(rank)
    assert len(deliver_five(fleet.folder(rank), a, b, "after")) == 5
    rig.do("down", fleet.folder(rank), status=None)
    summary = rig.summary(fleet.folder(rank))
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["unsettled"] == 0 and not summary["node_errors"] and not summary["interrupted"]


@pytest.mark.parametrize("fault", [("kill", "n3"), ("pause", "aspen"), ("partition", "aspen")])
def test_down_waits_for_a_short_fault_and_leaves_a_long_one_in_force(rig, fault):
    rig.do("up", "--out", rig.out, "--speed", "0.2", *FOREVER)
    rig.deliver(5)
    rig.do("fault", rig.out, *fault, "--for-ms", A_MONTH)
    rig.do("fault", rig.out, "kill", "n1", "--for-ms", 30_000)
    rig.do("down", rig.out, status=None)
    summary = rig.summary()
    assert not any(summary["violations"].values()), summary["findings"]
    assert not summary["interrupted"]
    events = [(event.fault, event.undone) for event in RunFolder(rig.out).faults()]
    assert events == [(0, False), (1, False), (1, True)]
