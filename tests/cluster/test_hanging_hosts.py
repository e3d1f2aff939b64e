"""One machine whose disk or whose host's loop hangs holds the others up only for a while."""

from rigs.cluster.fleet import Fleet
from rigs.cluster.joining import LIGHT, join, light_demand  # noqa: F401
from rigs.cluster.recovery import Run
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, all_run

from swapchain.cluster.host.folders import read_map

# These act on the third machine, once the file `hangs` exists.
SYNCS_HANG = """
import os, threading

def hanging(usual):
    def sync(file):
        if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("hangs"):
            threading.Event().wait()
        usual(file)
    return sync

os.fsync, os.fdatasync = hanging(os.fsync), hanging(os.fdatasync)
"""
FROM_A_JOIN_ON = """
from swapchain.cluster.host import serving_host

def write_cluster_info(folder, info, key, usual=serving_host.write_cluster_info):
    if info.rank == 2:
        open("hangs", "w").close()
    usual(folder, info, key)

serving_host.write_cluster_info = write_cluster_info
"""
LOOP_HANGS = """
import asyncio, os
from swapchain.cluster.host.serving_host import ServingHost

async def match(self, map, usual=ServingHost._match):
    while self._config.rank == 2 and os.path.exists("hangs"):
        await asyncio.sleep(0.1)
    return await usual(self, map)

ServingHost._match = match
"""


def up(rig, count, patch):
    rig.run_first(patch)
    fleet = Fleet(rig, count)
    for rank in range(count):
        fleet.start(rank, *UP, *LIGHT)
    all_run(fleet)
    return fleet


def test_a_disk_that_begins_to_hang_as_a_machine_joins_is_reported_and_done_without(rig):
    fleet = up(rig, 3, SYNCS_HANG + FROM_A_JOIN_ON)
    join(rig, 3)
    until(lambda: read_map(fleet.folder(0)).health_of(2).bad_disk, "its host has said so")
    all_run(fleet, 0, but=[2])
    rig.deliver(5, fleet.folder(0))


def test_a_host_whose_loop_hangs_falls_silent_and_is_a_spare_when_it_goes_on(rig):
    fleet = up(rig, 3, LOOP_HANGS)
    (rig.path / "hangs").touch()
    until(lambda: 2 not in read_map(fleet.folder(0)).ranks, "it is taken over")
    (rig.path / "hangs").unlink()
    assert all(node["machine"] != 2 for node in all_run(fleet).values())


def test_a_run_finishes_without_a_machine_whose_disk_hangs(rig, sim):
    rig.run_first(SYNCS_HANG)
    (run := Run(rig, 3)).begin()
    run.passes(0, 300)
    (rig.path / "hangs").touch()
    assert run.finishes_as(sim, 0, 1)["recoveries"] >= 1
    run.hosts[2].terminate()
    assert "its disk hangs" in rig.finish(run.hosts[2], 3)
