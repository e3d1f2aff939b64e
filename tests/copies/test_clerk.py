"""A holder's long laps, which its clerk moves. The test takes the place of the keeper's thread."""

import os
import signal
import sys
from contextlib import closing
from subprocess import PIPE, Popen, call
from threading import Thread

import pytest
from msgspec import msgpack
from rigs.cluster.rig import until

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.copies import clerk
from swapchain.cluster.copies.held import Held
from swapchain.cluster.copies.keeper import Keeper
from swapchain.cluster.copies.messages import Batch, Stamp
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.files.held_folder import held
from swapchain.formats.entries import Epoch, Frame
from swapchain.storage.store import NumberedWrite, Store

SITES, LONG = tuple(range(16)), 80  # writes of each in a lap


class Copies:
    def __init__(self, home, monkeypatch):
        monkeypatch.setattr(Keeper, "_work", lambda keeper: None)
        self.home, self.feed, self.time = home, MapFeed(), 0
        shard = Shard(0, 0, SITES, 0, copies=(0, 1))
        self.feed.publish(Map(machines=2, lives={1: 1}, shards=(shard,)))
        self.keeper = Keeper(1, home, self.feed, AddressBook([("127.0.0.1", 0)] * 2), bytes(32))
        self.keeper._step(self.feed.map())
        self.times, self.filled_itself = [], set()
        self._take(Batch(1, [NumberedWrite.none(site) for site in SITES], Stamp(), SITES))

        def fill(site, *arguments, usual=self.keeper._fill):
            self.filled_itself.add(site)
            return usual(site, *arguments)

        self.keeper._fill = fill

    def _take(self, batch):
        self.keeper.append([msgpack.encode(batch)])
        self.keeper.holdings.take(batch)

    def write(self, count):
        writes, times = [], self.times
        for _ in range(count):
            self.time += 1
            frames = msgpack.encode([Frame(99, 0, len(times), [Epoch(self.time)])])
            after = times[-1] if times else -1
            writes += [NumberedWrite(site, len(times) + 1, self.time, frames, after) for site in SITES]
            times.append(self.time)
        self._take(Batch(self.time, writes))

    def lap(self, count=LONG):
        self.write(count)
        self.filled_itself.clear()
        self.keeper._turn()

    def assert_all_but_the_tip_is_filed(self, sites=SITES):
        saved = Held(self.home).load()
        for site in sites:
            with closing(Store(self.keeper.held.file(site))) as store:
                store.check()
                assert [entry.boot for frame in store.frames() for entry in frame.entries] == self.times[:-1]
            assert [write.time for write in saved[site].writes] == self.times[-1:]
            assert self.keeper.unmoved(site) == saved[site].writes

    @property
    def process(self):
        return self.keeper._clerk._process


@pytest.fixture
def copies(tmp_path, monkeypatch):
    with held(tmp_path) as home:
        yield (copies := Copies(home, monkeypatch))
        copies.keeper._clerk.close()


def test_the_keeper_moves_short_laps_and_its_clerk_long_ones(copies):
    copies.lap(3)
    assert (copies.process, copies.filled_itself) == (None, {*SITES})
    for count in LONG, LONG, 3, LONG:
        copies.lap(count)
        assert bool(copies.filled_itself) == (count != LONG)
        copies.assert_all_but_the_tip_is_filed()
    assert not copies.keeper.holdings.gaps


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_clerk_may_be_killed_or_stopped_between_laps(copies, number):
    copies.lap()
    copies.process.send_signal(number)
    copies.lap()
    copies.assert_all_but_the_tip_is_filed()
    copies.lap()
    assert not copies.filled_itself
    copies.assert_all_but_the_tip_is_filed()


def test_no_write_is_lost_if_the_clerk_is_killed_while_a_child_writes(copies):
    def kill():
        until(lambda: files[0].stat().st_mtime_ns != before, "the first file has been written")
        process.kill()
        busy.close()

    copies.lap()
    files, process = [copies.keeper.held.file(site) for site in SITES], copies.process
    before, busy = files[0].stat().st_mtime_ns, Store(files[-1])
    busy._db.execute("BEGIN IMMEDIATE")  # so that the clerk cannot finish first
    (killer := Thread(target=kill)).start()
    copies.lap()
    killer.join()
    assert SITES[-1] in copies.filled_itself and process.wait() == -signal.SIGKILL
    copies.assert_all_but_the_tip_is_filed()


def test_the_keeper_does_without_a_clerk_that_cannot_start(copies, monkeypatch):
    monkeypatch.setattr(clerk.sys, "executable", os.devnull)
    copies.lap()
    copies.assert_all_but_the_tip_is_filed()


@pytest.mark.parametrize("harm", ["changed", "deleted", "suspected"])
def test_the_clerk_builds_on_no_file_that_must_be_checked(copies, harm):
    copies.lap()
    file = copies.keeper.held.file(5)
    {
        "changed": lambda: os.utime(file, (1, 1)),
        "deleted": file.unlink,
        "suspected": lambda: copies.keeper.suspect(5),
    }[harm]()
    copies.lap()
    assert copies.filled_itself == copies.keeper.holdings.gaps.keys() == {5}
    copies.assert_all_but_the_tip_is_filed({*SITES} - {5} if harm == "deleted" else SITES)
    assert len(copies.keeper.held.loose(5)) == (LONG + 1 if harm == "deleted" else 0)


def test_a_write_that_a_later_epoch_has_replaced_is_not_filed(copies):
    copies.lap(3)
    frames = msgpack.encode([Frame(99, 0, 3, [Epoch(-1)])])
    copies.time += 1
    copies._take(Batch(4, [NumberedWrite(site, 4, copies.time, frames, 3) for site in SITES]))
    copies.write(1)
    copies.keeper._step(copies.feed.map())
    copies.lap()
    assert not copies.filled_itself
    copies.assert_all_but_the_tip_is_filed()


HOST = """
import os, sys, threading
from pathlib import Path
from swapchain.cluster.copies.clerk import Clerk

threading.Thread(target=Clerk(Path()).move, args=([],), daemon=True).start()
sys.stdin.readline()
os.execv(sys.executable, [sys.executable, "-c", "input()"])
"""
NEVER_LOADS = """
import sys, time

if "swapchain.cluster.copies.clerk" in sys.orig_argv:
    sys.stdin.readline()
    open("has-a-task", "w").close()
    time.sleep(1000)
"""


@pytest.mark.parametrize("restarts", [False, True])
def test_a_clerk_that_is_still_loading_ends_with_its_host(rig, restarts):
    rig.run_first(NEVER_LOADS)
    with Popen([sys.executable, "-c", HOST], stdin=PIPE, env=rig.environment, cwd=rig.path) as host:
        until((rig.path / "has-a-task").exists, "the clerk has been given a task")
        if restarts:
            os.write(host.stdin.fileno(), b"\n")
        else:
            host.kill()
        until(lambda: {*rig.processes()} <= {host.pid}, "the clerk has ended")
        host.kill()


def test_a_child_ends_whose_parent_has_ended_before_it_could_ask_for_that():
    code = f"from swapchain.own_process import end_with_parent; end_with_parent({os.getpid()})"
    assert call([sys.executable, "-c", code]) == 0
    assert call([sys.executable, "-c", code.replace(str(os.getpid()), "-1")]) == -signal.SIGKILL
