"""The mover's children, which are killed, stopped and refused in the middle of a lap."""

import errno
import os
import signal
from contextlib import closing
from multiprocessing import get_context
from pathlib import Path

import pytest
from msgspec import msgpack
from rigs.cluster.rig import until

from swapchain.cluster.writes import crew, lookout, mover
from swapchain.cluster.writes.slots import UNUSABLE, Slots
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.store import NumberedWrite, Store

SITES, WRITES = range(32), 3


class Lap:
    """A finished lap, with a few writes of each site."""

    def __init__(self, path, monkeypatch):
        self.folder, self.slots, self.patch = RunFolder(path), Slots(list(SITES)), monkeypatch.setattr
        self.folder.disks.mkdir()
        self.patch(crew, "usable_cores", lambda: 4)
        with closing(write_log.LapWriter(self.folder.disks, self.slots.begin_lap())) as lap:
            for at in range(WRITES):
                frames = msgpack.encode([Frame(99, 0, at, [Epoch(at)])])
                lap.append(
                    [msgpack.encode(NumberedWrite(site, at + 1, at, frames, at - 1)) for site in SITES]
                )
        self.slots.begin_lap()

    def before_each_move(self, act):
        def move(disk, writes, usual=write_log.move):
            act(int(disk.stem))
            return usual(disk, writes)

        self.patch(write_log, "move", move)

    def move(self, *arguments):
        return mover.move_lap(self.folder, self.slots, *arguments)

    def assert_moved(self, sites=SITES):
        for site in sites:
            with closing(Store(self.folder.disk(site))) as store:
                assert [frame.entries for frame in store.frames()] == [[Epoch(at)] for at in range(WRITES)]
            assert self.slots.moved(site) == WRITES

    def is_locked(self):
        with write_log.lap_file(self.folder.disks, 0).open() as file:
            return not write_log.try_lock(file.fileno())


@pytest.fixture
def lap(tmp_path, monkeypatch):
    return Lap(tmp_path, monkeypatch)


def test_children_move_each_site_once_and_in_equal_shares(lap, tmp_path):
    lap.before_each_move(lambda site: (tmp_path / f"{site}-by-{os.getpid()}").touch())
    assert lap.move()
    lap.assert_moved()
    movers = [int(file.name.rpartition("-")[2]) for file in tmp_path.glob("*-by-*")]
    assert [movers.count(pid) for pid in {*movers}] == [8] * 4 and os.getpid() not in movers


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_child_may_be_killed_or_stopped(lap, number):
    parent = os.getpid()
    lap.before_each_move(
        lambda site: site in (9, 30) and os.getpid() != parent and os.kill(os.getpid(), number)
    )
    assert lap.move()
    lap.assert_moved()


def test_the_mover_does_the_work_of_children_that_cannot_start(lap):
    forks = iter([os.fork])

    def refuse():
        raise OSError(errno.EAGAIN, "no more processes")

    lap.patch(os, "fork", lambda: next(forks, refuse)())
    assert lap.move()
    lap.assert_moved()


def test_a_full_disk_that_a_child_meets_keeps_the_lap(lap, monkeypatch):
    def fill(site):
        if site == 9:
            raise OSError(errno.ENOSPC, "full")

    usual = write_log.move
    lap.before_each_move(fill)
    assert not lap.move()
    assert (lap.slots.mover_error(), lap.slots.unmoved_laps()) == (errno.ENOSPC, range(1, 3))
    monkeypatch.setattr(write_log, "move", usual)
    assert lap.move()
    lap.assert_moved()


def test_a_damaged_file_that_a_child_meets_keeps_the_lap_and_holds_up_no_other_site(lap):
    lap.folder.disk(9).write_bytes(b"rubbish" * 1000)
    assert not lap.move()
    assert (lap.slots.mover_error(), lap.slots.doubts()) == (mover.UNMENDED, {9: UNUSABLE})
    lap.assert_moved({*SITES} - {9})


def test_the_lookout_takes_a_childs_change_for_the_movers_own(lap):
    watcher, checked = lookout.Lookout(lap.folder, lap.slots), []
    assert lap.move(watcher)
    lap.patch(Store, "check", lambda store: checked.append(store))
    for site in SITES:
        lap.slots.set_inode(site, lookout.inode_of(lap.folder.disk(site)))
    os.utime(lap.folder.disk(9), (1, 1))
    for site in SITES:
        watcher.look(site)
    assert len(checked) == 1


@pytest.mark.parametrize("outlives", [False, True], ids=["it ends too", "it has missed that"])
def test_the_log_stays_locked_while_a_child_of_a_killed_mover_may_write(lap, tmp_path, outlives):
    context = get_context("fork")
    arrived, go_on = context.SimpleQueue(), tmp_path / "go-on"

    def wait(site):
        if site == 9:
            arrived.put(os.getpid())
            until(go_on.exists, "the test lets it go on")

    lap.before_each_move(wait)
    if outlives:
        lap.patch(crew, "end_with_parent", lambda parent: None)
    (parent := context.Process(target=lap.move)).start()
    child = Path(f"/proc/{arrived.get()}")
    parent.kill()
    until(lambda: parent.exitcode is not None, "the mover is dead")
    if outlives:
        assert child.exists() and lap.is_locked()
        go_on.touch()
    until(lambda: not lap.is_locked(), "the children have ended")
    go_on.touch()
    assert lap.move()
    lap.assert_moved()
