"""Takes backups and snapshots of live clusters, and puts them back."""

import shutil
import signal

from rigs.cluster.fleet import Fleet
from rigs.cluster.takeovers import all_run

# A block-level snapshot keeps every inode and time stamp, and so looks like a folder after a power cut.
NO_COPY_IS_NOTICED = """
from swapchain.files import backup_signs

backup_signs.birth, backup_signs.is_backdated = lambda path: None, lambda path: False
from swapchain.cluster.clock import high_water_mark

high_water_mark.boot_id = lambda: __import__("secrets").token_hex(4)
"""


def start(rig, machines, *words):
    """Returns a folder for commands and clients."""
    if machines == 1:
        rig.do("up", "--out", rig.out, "--speed", 0.5, *words)
        return rig.out
    fleet = Fleet(rig, machines)
    for rank in range(machines):
        fleet.start(rank, "--up", "--wait", 240, "--speed", 0.5, *words)
    all_run(fleet)
    return fleet.folder(0)


def stop(rig, folder, status=0):
    rig.do("down", folder, status=status)
    rig.expect_no_processes()
    summary = rig.summary(folder)
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["accepted"] == summary["delivered"] + summary["expired"] + summary["failed"]
    return summary


def snapshot(rig, name):
    rig.signal_all(signal.SIGSTOP)
    copy = shutil.copytree(rig.out, rig.path / name)
    rig.signal_all(signal.SIGCONT)
    return copy


def put_back(backup, folder):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
