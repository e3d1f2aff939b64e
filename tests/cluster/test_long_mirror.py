"""A mirror's server may need any time to go through its file. It is waited for while it works, and no longer."""

import shutil
import signal
from hashlib import sha256
from threading import Event

import pytest
from cluster.rig import until
from cluster.test_damaged_mirror import KEY, disk_with, serve
from cluster.test_machines import deliver_five, pairs_of
from cluster.test_takeover import all_run, bring_up

from swapchain.cluster.mirror import restore, server


@pytest.fixture
def long_mirror(tmp_path, monkeypatch):
    """Each pass through the file first calls `delay`."""

    def make(delay, usual=server._checked_positions):
        monkeypatch.setattr(restore, "_LOOK_EVERY", 0.02)
        monkeypatch.setattr(server, "_checked_positions", lambda db: (delay(), usual(db))[1])
        server.hand_in(file := tmp_path / "mirrors.db", {0: disk_with(tmp_path / "old.db", [7, 8])})
        return {1: serve(file)[1]}

    return make


def test_a_server_that_works_is_waited_for(long_mirror, tmp_path):
    signs = []

    def work():
        signs.clear()
        while len(signs) < 2 * restore._MOST_IDLE_LOOKS and not over.is_set():
            sha256(bytes(1 << 20))  # which lets the other threads run

    over, disks = Event(), {0: tmp_path / "0.db"}
    try:
        assert restore.Mirrors(0, disks, long_mirror(work), KEY, lambda: signs.append(1)).restore() == {0}
    finally:
        over.set()
    assert restore.last_times(disks) == {0: 8}


def test_one_that_hangs_is_not(long_mirror, tmp_path):
    over = Event()
    try:
        with pytest.raises(TimeoutError):
            restore.Mirrors(0, {0: tmp_path / "0.db"}, long_mirror(over.wait), KEY)
    finally:
        over.set()


# A fetch lasts until the host that waits for it has told its watch, several times, that it is not stuck.
LONG_FETCH = """
import hashlib, os, traceback
from swapchain.cluster.host.stuck import StuckWatch
from swapchain.cluster.mirror.server import MirrorServer

def turned(self, in_vain, usual=StuckWatch.turned):
    if not in_vain and any(frame.name == "restore_lost_file" for frame in traceback.extract_stack()):
        with open("turns", "a") as file:
            file.write(".")
    usual(self, in_vain)

def turns():
    return os.path.getsize("turns") if os.path.exists("turns") else 0

def fetch(self, request, usual=MirrorServer._fetch):
    wanted = turns() + 3 * (os.path.exists("long") and not request.row)
    while turns() < wanted:
        hashlib.sha256(bytes(1 << 20))
    return usual(self, request)

StuckWatch.turned, MirrorServer._fetch = turned, fetch
"""


def test_a_host_that_awaits_a_lost_file_from_a_long_mirror_does_not_count_as_stuck(rig):
    rig.run_first(LONG_FETCH)
    fleet, nodes, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.do("down", fleet.folder(rank))  # or the write log, which is put back, could mend the files by itself
    rig.expect_no_processes()
    fleet, nodes, *_ = bring_up(rig, 3, "--take-over-after", "1000")
    (rig.path / "long").touch()
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    shutil.rmtree(fleet.folder(rank) / "disks")
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(rank))
    until(lambda: all(all_run(fleet)[s]["pid"] != nodes[s]["pid"] for s in (a, b)), "both have started again")
    assert pairs_of(fleet, rank, b, a) == told
    assert (rig.path / "turns").stat().st_size >= 3
