"""Machines that no link ties together."""

from rigs.cluster.fleet import Fleet
from rigs.cluster.heirs import origins_of_heirs
from rigs.cluster.rig import until
from rigs.cluster.takeovers import all_run

from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network


def write_parts(rig, parts, more=""):
    (rig.path / "nodes.csv").write_text(
        "name,role\n" + "".join(f"{p}{n},endpoint\n" for p in parts for n in "01")
    )
    links = "".join(f"{p}0,{p}1,1,1\n" for p in parts)
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\n" + links)
    (rig.path / "parts.toml").write_text('network = { nodes = "nodes.csv", links = "links.csv" }\n' + more)


def test_an_idle_machine_that_hurries_after_a_takeover_does_not_go_on_to_a_far_event(rig):
    (rig.path / "demand.csv").write_text("src,dst,clients\nc0,c1,1\n")
    write_parts(rig, "abc", 'duration_ms = 1e9\nload.demand = "demand.csv"\n')
    fleet = Fleet(rig)
    for rank in range(3):
        fleet.start(rank, "parts.toml", "--up", "--wait", "240", "--speed", "0.1", "--take-over-after", "4")
    all_run(fleet)
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])

    def times():
        return [status.now for status in ControlClient(fleet.folder(0)).fetch_statuses(False).values()]

    origin = max(origins_of_heirs(rig))
    reconciled = origin + 12 * Network(RunFolder(fleet.folder(0)).scenario()).base_timeout
    until(lambda: min(times()) > reconciled, "both have hurried")
    assert max(times()) < 1e10


def test_a_machine_with_an_idle_part_does_not_run_away_from_a_slow_one(rig):
    write_parts(rig, "ab")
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
