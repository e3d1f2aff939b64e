"""Machines that no link ties together."""

from types import SimpleNamespace

import pytest
from cluster.rig import until
from cluster.test_machines import Fleet
from cluster.test_membership import site  # noqa: F401

from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.heartbeat import HostState


def test_a_machine_with_an_idle_part_does_not_run_away_from_a_slow_one(rig):
    (rig.path / "nodes.csv").write_text(
        "name,role\n" + "".join(f"{p}{n},endpoint\n" for p in "ab" for n in "01")
    )
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na0,a1,1,1\nb0,b1,1,1\n")
    (rig.path / "parts.toml").write_text('network = { nodes = "nodes.csv", links = "links.csv" }\n')
    rig.run_first(_SLOW)
    fleet = Fleet(rig, 2)
    for rank in range(2):
        fleet.start(rank, "parts.toml", "--up", "--wait", "240", "--speed", "auto")
    status = rig.wait_for(lambda s: set(s["machines"].values()) == {"running"}, "all run", fleet.folder(0))
    assert (
        status["nodes"]["a0"]["machine"]
        == status["nodes"]["a1"]["machine"]
        != status["nodes"]["b0"]["machine"]
    )
    control = ControlClient(fleet.folder(0))

    def times():
        found = control.fetch_statuses(False)
        return len(found) == 2 and found[0].now > 3e6 and (found[0].now, found[1].now)

    slow, idle = until(times, "the slow one has got somewhere")
    assert idle < 10 * slow  # it would be 40 times as far


_SLOW = """
import os
from swapchain.cluster.clock.timekeeper import Timekeeper

if os.environ.get("SLURM_PROCID") == "0":
    Timekeeper.step = lambda self, stop, speed, step=Timekeeper.step: step(self, stop, min(speed or 0.5, 0.5))
"""


@pytest.mark.parametrize("phase", ["gathering", "starting", "ready", "running"])
def test_a_host_that_waits_to_join_silences_no_site_of_another_machine(site, phase):  # noqa: F811
    """It gives no grant, which from a running host means that it has gone on without this one."""
    site.wait(2, (1,))
    site.beats[2] = SimpleNamespace(sent=site.now, grant=0, reached=0, state=HostState(phase))
    site.wait(0.1, (1,))
    assert site.right.allows(0, [1]) == (phase != "running") and not site.right.allows(0, [2])


def test_a_site_does_not_wait_for_the_time_of_a_machine_that_it_has_no_link_to(site):  # noqa: F811
    site.grants.untied = {2}
    site.wait(2, (1,))
    site.wait(0.1, (1, 2), acted=500)
    assert site.right.allows(0, [1])
