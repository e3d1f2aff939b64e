"""Runs several hosts, and finds their bridges."""

import shutil

from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import assert_clean, is_worker, open_files


def run_hosts(rig, count, *arguments):
    """Afterwards `rig.out` has all their files."""
    fleet = Fleet(rig, count)
    for host in [fleet.start(rank, *arguments) for rank in range(count)]:
        rig.finish(host)
    for rank in range(count):
        shutil.copytree(fleet.folder(rank), rig.out, dirs_exist_ok=True)
    assert_clean(rig.summary())


def bridge_of(rig, fleet, rank):
    """Of a host's workers that are no nodes, it alone has the bridge's `epoll` and no file of the run's disks."""
    nodes = {node["pid"] for node in rig.status(fleet.folder(rank))["nodes"].values()}
    for pid in rig.processes(SLURM_PROCID=str(rank)):
        files = [str(file) for file in open_files(pid)]
        polls = is_worker(pid) and pid not in nodes and any("eventpoll" in file for file in files)
        if polls and not any("/disks" in file or "mirrors" in file for file in files):
            return pid
