"""Audited traces are given back on file systems that punch no holes, and under NFS's rule for locks."""

import errno
import fcntl
import os

import pytest
from rigs.cluster.rig import FOREVER, assert_clean, is_dropped, until
from rigs.cluster.small_disk import SmallDiskRig

from swapchain.audit import live
from swapchain.audit.check import audit
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate


@pytest.fixture
def ramfs(tmp_path):
    rig = SmallDiskRig(tmp_path, kind="ramfs")
    yield rig
    rig.dismantle()


@pytest.fixture
def folder(tmp_path):
    return simulate(load_scenario(None, ["duration_ms=3000"]), tmp_path / "run")


def blocks(folder):
    return sum(trace.stat().st_blocks for trace in folder.path.glob("traces/*"))


def assert_dropped(folder):
    before, whole = blocks(folder), audit(folder)
    live.advance(folder, 2_900_000)
    after = audit(folder)
    assert blocks(folder) < before / 4
    assert (after.exit_status, after.delivered, after.wait_ms) == (0, whole.delivered, whole.wait_ms)


@pytest.mark.needs("unshare", "nsenter")
def test_a_live_cluster_drops_traces_on_ramfs(ramfs):
    ramfs.do("up", "--out", ramfs.out, "--speed", "auto", "--drop-traces", *FOREVER)
    trace = ramfs.seen(ramfs.out / "traces" / "2.trace")
    until(lambda: is_dropped(trace), "its start is gone")
    until(lambda: 0 < 512 * (status := trace.stat()).st_blocks < status.st_size - 65536, "it has a hole")
    ramfs.do("down", ramfs.out)
    assert_clean(ramfs.summary())


def test_traces_are_dropped_where_no_hole_can_be_punched(folder, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EOPNOTSUPP, os.strerror(errno.EOPNOTSUPP))

    monkeypatch.setattr("swapchain.files.holes._punch", refuse)
    assert_dropped(folder)


def test_traces_are_dropped_where_an_exclusive_lock_needs_a_writable_file(folder, monkeypatch):
    def flock(file, operation, real=fcntl.flock):
        if operation & fcntl.LOCK_EX and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
            raise OSError(errno.EBADF, os.strerror(errno.EBADF))
        real(file, operation)

    monkeypatch.setattr(fcntl, "flock", flock)
    assert_dropped(folder)
