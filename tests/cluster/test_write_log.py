"""The write log, one step at a time, with a crash or an error at each kind of point."""

import errno
import fcntl
import os
import random
import shutil
import sqlite3
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from msgspec import msgpack

from swapchain.audit.disks import read_disk
from swapchain.audit.traces import TraceState
from swapchain.cluster.node.disk import RealDisk
from swapchain.cluster.writes import mover
from swapchain.cluster.writes.appender import Appender
from swapchain.cluster.writes.mover import move_lap
from swapchain.cluster.writes.slots import UNUSABLE, Slots
from swapchain.cluster.writes.unmoved import UnmovedWrites, encode_write
from swapchain.errors import BadInput
from swapchain.formats.entries import Epoch, Frame, Notes
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.soundness import Damaged
from swapchain.storage.store import NumberedWrite, Store
from swapchain.storage.write_log import BLOCK

A, B, PEER = 3, 5, 9
LAP = 4 * BLOCK  # so a lap has four small batches


class Machine:
    """Two sites. A write adds entries that name its time, so a disk reads as a list of times."""

    def __init__(self, path):
        self.folder = RunFolder(path)
        self.folder.disks.mkdir()
        write_log.create(self.folder.disks, LAP)
        self.slots = Slots([A, B])
        self.time = 0
        self.disks, self.lengths = {}, {}
        self.restart_appender()
        self.restart(A)
        self.restart(B)

    def restart_appender(self):
        self.appender = Appender(self.folder.disks, self.slots, LAP)

    def restart(self, site):
        disk = self.disks[site] = RealDisk(self.folder.disk(site), site, self.slots)
        self.lengths[site] = disk.outlines().get((PEER, 0), (0,))[0]

    def hand_over(self, site, entries=1):
        self.time += 1
        self.disks[site].write(
            self.time, msgpack.encode([Frame(PEER, 0, self.lengths[site], [Epoch(self.time)] * entries)])
        )
        self.lengths[site] += entries

    def settle(self):
        while not all(disk.done() for disk in self.disks.values()):
            if not self.appender.step():
                assert self.move()

    def write(self, site, count=1):
        for _ in range(count):
            self.hand_over(site)
            self.settle()

    def move(self):
        return move_lap(self.folder, self.slots)

    def roll_back(self, site, time):
        self.time += 1
        slot = self.slots.of[site]
        self.slots.set_moved(slot, 0)
        write_log.roll_back(self.folder.disk(site), site, self.slots.last_time(slot), time, self.time)

    def mend(self, site):
        slot, disks = self.slots.of[site], self.folder.disks
        self.slots.set_moved(slot, 0)
        whole = write_log.mend(self.folder.disk(site), write_log.LogReader(disks).read_site(site))
        write_log.cut(disks, site, self.slots.last_time(slot))
        return whole

    def log(self, lap):
        return write_log.lap_file(self.folder.disks, lap)

    def seen(self, site):
        length = self.lengths[site]
        return [entry.boot for entry in self.disks[site].read(PEER, 0, 0, length)] if length else []

    def audited(self, site):
        batches = read_disk(self.folder.disk(site), TraceState(site))
        return [boot for rows in batches for boot in rows["time"].tolist()]

    def in_file(self, site):
        with closing(Store(self.folder.disk(site))) as store:
            return [entry.boot for frame in store.frames() for entry in frame.entries]

    def assert_holds(self, site, times):
        """For the audit, for a restarted site, and for a cluster that resumes. It ends the log."""
        assert self.audited(site) == times
        self.restart(site)
        assert self.seen(site) == times
        write_log.remove(self.folder.disks, self.folder.disk)
        assert self.in_file(site) == times
        assert not list(self.folder.disks.glob("log-*"))


@pytest.fixture(params=["alone", "with a crew"])
def machine(tmp_path, request, monkeypatch):
    if request.param != "alone":
        monkeypatch.setattr(mover, "crew_size", lambda sites: 2)
    return Machine(tmp_path)


def overwrite(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def test_no_write_is_done_before_its_sync_and_one_sync_serves_all(machine, monkeypatch):
    at_syncs = []

    def sync(file):
        at_syncs.append([(machine.audited(site), machine.disks[site].done()) for site in (A, B)])

    monkeypatch.setattr(os, "fdatasync", sync)
    machine.hand_over(A)
    machine.hand_over(B)
    machine.appender.step()
    assert at_syncs == [[([1], False), ([2], False)]]
    assert machine.disks[A].done() and machine.disks[B].done()


def test_a_failed_sync_is_not_tried_again_and_its_writes_are_written_anew(machine, monkeypatch):
    def lose_the_batch(file):
        os.pwrite(file, bytes(BLOCK), BLOCK)
        monkeypatch.undo()  # as on Linux, the next sync reports success
        raise OSError(errno.EIO, "lost")

    machine.write(A)
    monkeypatch.setattr(os, "fdatasync", lose_the_batch)
    machine.hand_over(A)
    machine.appender.step()
    machine.disks[A].wait()
    assert machine.disks[A].failing() and not machine.disks[A].done()
    assert not machine.disks[B].failing()
    machine.write(B)
    assert not machine.disks[A].failing()
    machine.write(A)
    machine.assert_holds(A, [1, 2, 4])


def test_an_appender_that_dies_after_writing_leaves_no_write_twice(machine, monkeypatch):
    def die(file):
        raise SystemExit

    machine.write(A)
    machine.hand_over(A)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "fdatasync", die)
        machine.appender.step()
    assert not machine.disks[A].done()
    machine.restart_appender()
    machine.settle()
    machine.write(A)
    machine.assert_holds(A, [1, 2, 3])


@pytest.mark.parametrize("sectors", range(1, 15))
def test_a_torn_batch_is_left_out_whole(machine, sectors):
    """Each bit of `sectors` says whether one of the batch's four reached the disk. An older lap lies under it."""
    machine.write(A, 10)
    before = machine.log(1).read_bytes()
    machine.hand_over(A, 600)
    machine.settle()
    for sector in range(4):
        if not sectors >> sector & 1:
            offset = 2 * BLOCK + 512 * sector
            overwrite(machine.log(1), offset, before[offset : offset + 512])
    machine.assert_holds(A, list(range(1, 11)))


@pytest.mark.parametrize("byte", range(0, 48, 3))
def test_a_batch_with_one_wrong_byte_is_left_out(machine, byte):
    machine.write(A, 2)
    overwrite(machine.log(1), BLOCK + byte, bytes([machine.log(1).read_bytes()[BLOCK + byte] ^ 0x55]))
    is_unused = 8 <= byte < 12 or 16 <= byte < 20  # the format, and the upper half of the lap's number
    machine.assert_holds(A, [1, 2] if is_unused else [1])


def test_what_is_left_of_an_earlier_lap_is_not_read(machine):
    machine.write(A, 9)  # the third lap has one batch, and three of the first lie behind it
    assert [write[1] for write in write_log.LogReader(machine.folder.disks).read_site(A)] == [5, 6, 7, 8, 9]


def test_a_new_lap_whose_first_block_never_arrived_leaves_the_old_one(machine):
    machine.write(A, 8)
    before = machine.log(1).read_bytes()
    machine.hand_over(A, 2000)
    machine.settle()
    overwrite(machine.log(1), 0, before[:BLOCK])
    machine.assert_holds(A, list(range(1, 9)))


def test_what_stands_for_an_empty_disk_is_no_write(machine):
    with closing(write_log.LapWriter(machine.folder.disks, 1)) as lap:
        lap.append([msgpack.encode(NumberedWrite.none(A))])
    log = write_log.LogReader(machine.folder.disks)
    assert (dict(log.read()), log.read_site(A)) == ({}, [])


def test_a_lap_is_overwritten_only_once_it_has_been_moved(machine):
    machine.write(A, 8)
    machine.hand_over(A)
    assert not machine.appender.step() and machine.in_file(A) == []
    assert not machine.disks[A].done() and not machine.disks[A].failing()
    machine.move()
    assert machine.in_file(A) == [1, 2, 3, 4]
    machine.assert_holds(B, [])
    assert machine.in_file(A) == list(range(1, 9))


def test_a_move_that_fails_half_way_is_made_again(machine, monkeypatch):
    def only_the_first(disk, writes, move=write_log.move):
        if disk != machine.folder.disk(A):
            raise sqlite3.OperationalError("database or disk is full")
        return move(disk, writes)

    for site in (A, B) * 4:
        machine.write(site)
    machine.hand_over(B)
    with monkeypatch.context() as patch:
        patch.setattr(write_log, "move", only_the_first)
        assert not machine.move()
    assert not machine.appender.step() and machine.disks[B].failing()
    assert (machine.in_file(A), machine.in_file(B)) == ([1, 3], [])
    machine.settle()
    machine.assert_holds(B, [2, 4, 6, 8, 9])
    assert machine.in_file(A) == [1, 3, 5, 7]


@pytest.mark.parametrize("writes", [2, 6, 10])
@pytest.mark.parametrize("kept", [-1, 1])
@pytest.mark.parametrize("later", [0, 1, 9])
def test_no_write_comes_back_after_a_wipe_or_a_rollback(machine, writes, kept, later):
    machine.write(A, writes)
    machine.hand_over(A)  # and the site dies
    machine.roll_back(A, kept)
    machine.settle()
    machine.restart(A)
    first = machine.time + 1
    machine.write(A, later)
    machine.assert_holds(A, [1] * (kept == 1) + list(range(first, first + later)))


def test_a_rollback_to_before_a_wipe_has_the_writes_that_were_only_in_the_log(machine):
    machine.write(A, 3)
    machine.roll_back(A, -1)
    machine.roll_back(A, 2)
    machine.assert_holds(A, [1, 2])


def test_the_mover_holds_the_lock_that_a_rollback_takes(machine, monkeypatch):
    def move(disk, writes):
        with machine.log(0).open() as file, pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return len(writes)

    machine.write(A, 5)
    monkeypatch.setattr(write_log, "move", move)
    assert machine.move() and machine.slots.moved(machine.slots.of[A]) == 4


def test_a_copys_lock_also_holds_the_logs_of_inherited_shards(machine):
    (disks := machine.folder.path / "shards/4/disks").mkdir(parents=True)
    with machine.log(0).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with write_log.lock(disks, meanwhile=file.close):
            assert file.closed


def test_a_site_does_not_start_on_a_deleted_file_until_that_is_mended(machine):
    machine.write(A, 10)
    for file in machine.folder.disks.glob(f"{A}.db*"):
        file.unlink()
    with pytest.raises(Damaged):
        machine.restart(A)
    assert machine.slots.doubts() == {A: UNUSABLE}
    assert not machine.mend(A)
    machine.restart(A)
    machine.write(A, 4)
    machine.assert_holds(A, [11, 12, 13, 14])


def test_a_lap_stays_while_its_writes_do_not_continue_the_file(machine):
    machine.write(A, 12)
    for file in machine.folder.disks.glob(f"{A}.db*"):
        file.unlink()
    unmoved = machine.slots.unmoved_laps()
    assert not machine.move()
    assert (machine.slots.doubts(), machine.slots.unmoved_laps()) == ({A: UNUSABLE}, unmoved)
    machine.mend(A)
    assert machine.move()


def test_an_older_file_is_not_continued_by_the_writes_of_a_later_disk(machine, tmp_path):
    machine.write(A, 2)
    machine.roll_back(A, 2)  # which moves both
    with closing(sqlite3.connect(machine.folder.disk(A))) as file:
        file.execute("VACUUM INTO ?", (str(tmp_path / "backup"),))
    machine.roll_back(A, -1)
    machine.restart(A)
    machine.write(A, 4)
    for file in machine.folder.disks.glob(f"{A}.db*"):
        file.unlink()
    shutil.copy(tmp_path / "backup", machine.folder.disk(A))
    assert write_log.remove(machine.folder.disks, machine.folder.disk) == {A}
    assert machine.in_file(A) == [1, 2]
    assert len(list(tmp_path.glob("damaged/*/log-[01]"))) == 2


def test_a_lap_that_is_deleted_while_it_is_written_is_put_back(machine):
    machine.write(A)
    for lap in (0, 1):
        machine.log(lap).unlink()
    machine.write(B)
    assert (machine.audited(A), machine.audited(B)) == ([1], [2])
    machine.write(A, 9)
    machine.assert_holds(A, [1, *range(3, 12)])


def test_no_write_is_done_once_the_site_s_file_has_been_deleted(machine):
    machine.hand_over(A)
    machine.folder.disk(A).unlink()
    machine.appender.step()
    with pytest.raises(Damaged):
        machine.disks[A].done()
    assert machine.slots.doubts() == {A: UNUSABLE}


@pytest.mark.parametrize("size", [0, 255, 256, 65_535, 65_536])
@pytest.mark.parametrize("after", [-1, 200, 2**40])
def test_a_site_encodes_its_write_as_the_log_reads_it(size, after):
    write = NumberedWrite(300, 70_000, after + 1, bytes(size), after)
    assert encode_write(*write) == msgpack.encode(write)


@pytest.mark.parametrize("seed", range(5))
def test_a_site_remembers_every_write_that_is_not_moved_and_few_others(seed):
    rng, unmoved, moved = random.Random(seed), UnmovedWrites(), 0
    writes = [
        NumberedWrite(A, n, n, rng.randbytes(rng.choice((300, 300, 40_000))), n - 1) for n in range(1, 400)
    ]
    unmoved.start_with(writes[:3])
    for write in writes[3:]:
        unmoved.add(write.number, encode_write(*write))
        if rng.random() < 0.05:
            unmoved.drop(moved := rng.randint(moved, write.number))
        if rng.random() < 0.05:
            found = list(unmoved)
            assert found == writes[write.number - len(found) : write.number]
            assert 0 <= len(found) - (write.number - moved) < 50


def test_a_write_may_be_longer_than_a_slot_and_a_lap(machine):
    machine.write(A)
    for entries in (700_000, 30_000):
        machine.hand_over(A, entries)
        machine.write(B)
    machine.write(A)
    with closing(machine.disks[A].open()) as store:
        assert [(time, len(msgpack.decode(frames)[0][3])) for time, frames in store.writes(0, 1 << 30)] == [
            (1, 1), (2, 700_000), (4, 30_000), (6, 1),
        ]  # fmt: skip
    assert machine.audited(A) == [1] + [2] * 700_000 + [4] * 30_000 + [6]


def test_a_site_that_dies_while_it_fills_its_slot_has_written_nothing(machine, monkeypatch):
    def die(file, content, offset, write=os.pwrite):
        write(file, content[:1000], offset)
        raise SystemExit

    machine.write(A)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "pwrite", die)
        machine.hand_over(A, 30_000)
    machine.write(B)
    machine.restart(A)
    machine.write(A)
    machine.assert_holds(A, [1, 4])
    assert machine.in_file(B) == [3]


def test_the_log_stays_the_same_size_and_sites_learn_what_has_moved(machine):
    machine.write(A, 50)
    assert [machine.log(lap).stat().st_size for lap in (0, 1)] == [LAP, LAP]
    assert machine.slots.moved(machine.slots.of[A]) == len(machine.in_file(A)) == 44
    assert machine.seen(A) == list(range(1, 51))


def test_a_log_of_a_newer_format_is_refused(machine):
    machine.write(A)
    overwrite(machine.log(1), 8, struct.pack("<I", write_log.FORMAT + 1))
    overwrite(machine.log(1), 32, b"sum!")  # without another checksum, it is a flipped bit
    with pytest.raises(BadInput, match=f"write log format {write_log.FORMAT + 1}"):
        write_log.remove(machine.folder.disks, machine.folder.disk)
    assert machine.log(1).exists()


@pytest.mark.parametrize("seed", range(8))
def test_any_mix_of_writes_restarts_and_rollbacks(machine, seed):
    dice, times = random.Random(seed), {A: [], B: []}
    for _ in range(120):
        site, roll = dice.choice((A, B)), dice.random()
        if roll < 0.7:
            machine.write(site)
            times[site].append(machine.time)
        elif roll < 0.8:
            machine.restart_appender()
        else:
            if roll > 0.95:
                machine.roll_back(site, -1)
                times[site] = []
            machine.restart(site)
        assert machine.seen(site) == machine.audited(site) == times[site]
    machine.assert_holds(A, times[A])


def test_notes_are_durable_at_once_and_after_the_write_under_way(machine):
    disk, notes = machine.disks[A], Notes(shown=((1, 2, 3, 4),))
    disk.holds_back = True
    machine.hand_over(A)
    with ThreadPoolExecutor() as pool:
        error = pool.submit(disk.write_at_once, machine.time, notes.added_to())
        while not error.done():
            machine.appender.step()
    assert error.result() == 0 and disk.done()
    machine.assert_holds(A, [1])
    assert machine.disks[A].notes() == notes


def test_a_write_waits_behind_notes_that_have_failed(machine, monkeypatch):
    def fail(file):
        raise OSError(errno.ENOSPC, "full")

    disk, notes = machine.disks[A], Notes(shown=((1, 2, 3, 4),))
    with monkeypatch.context() as patch, ThreadPoolExecutor() as pool:
        patch.setattr(os, "fdatasync", fail)
        error = pool.submit(disk.write_at_once, machine.time, notes.added_to())
        while not machine.slots.error():
            machine.appender.step()
    assert error.result() == errno.ENOSPC
    machine.hand_over(A)
    assert not disk.done() and disk.failing()
    machine.settle()
    machine.assert_holds(A, [1])
    assert machine.disks[A].notes() == notes


def test_a_file_that_was_in_use_is_not_gone_through_but_its_damage_is_never_believed(tmp_path):
    (machine := Machine(tmp_path)).write(A, 20)
    with closing(sqlite3.connect(path := machine.folder.disk(A))) as db, db:
        last, *fields = db.execute("SELECT * FROM batches ORDER BY last").fetchone()
        db.execute("DELETE FROM batches WHERE last = ?", (last,))
        fields = [each[:-1] + bytes([each[-1] ^ 1]) if isinstance(each, bytes) else each for each in fields]
        db.execute(f"INSERT INTO batches VALUES (?{', ?' * len(fields)})", (last, *fields))
    disk = RealDisk(path, A, machine.slots, was_in_use=True)
    assert not machine.slots.doubts()
    with pytest.raises(Damaged):
        disk.read(PEER, 0, 0, 20)
    assert machine.slots.doubts() == {A: UNUSABLE}
    with pytest.raises(Damaged):
        RealDisk(path, A, machine.slots)
