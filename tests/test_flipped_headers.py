"""No flipped bit in a header or a small record stops a start, or is believed."""

import sqlite3
from contextlib import closing

import pytest
from msgspec import msgpack
from rigs.filled_disks import content, fill

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.copies.messages import Stamp
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.given_disks import note_run, take_their_run
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.storage import write_log
from swapchain.storage.store import NumberedWrite, Store

FORMAT_AT = 63  # the lowest byte of SQLite's `user_version`


@pytest.fixture
def folder(tmp_path):
    folder = RunFolder.create(tmp_path / "run", load_scenario("demo"), "run")
    folder.set_run_id("0123456789abcdef")
    folder.disks.mkdir(exist_ok=True)
    return folder


def flips(file, bits=None):
    sound = file.read_bytes()
    for bit in bits or range(8 * len(sound)):
        damaged = bytearray(sound)
        damaged[bit // 8] ^= 1 << bit % 8
        file.write_bytes(damaged)
        yield bit


@pytest.mark.parametrize("version", [2, 3])
def test_a_ledger_keeps_a_true_beginning_and_can_be_written(folder, version):
    fill(disk := folder.disk(0), end=2)
    whole = content(disk)
    with closing(sqlite3.connect(disk)) as db:
        db.execute(f"PRAGMA user_version = {version}")
    of_each_byte = [8 * byte + byte % 8 for byte in range(108)] * (version == 3)
    for bit in flips(disk, [*range(8 * FORMAT_AT, 8 * FORMAT_AT + 8), *of_each_byte]):
        intact, left = write_log.mend(disk, []), content(disk)
        assert left == (whole if intact else whole[: len(left)]), bit
        fill(disk, len(left), 3)
        with closing(Store(disk)) as store:
            store.check()


def test_a_log_loses_no_more_than_that_lap(folder):
    writes = [NumberedWrite(0, number, number, b"\x90", number - 1) for number in (1, 2)]
    for lap, write in enumerate(writes, 1):
        with closing(write_log.LapWriter(folder.disks, lap)) as writer:
            writer.append([msgpack.encode(write)])
    for bit in flips(write_log.lap_file(folder.disks, 1), range(8 * 48)):
        assert write_log.LogReader(folder.disks).read_site(0) in (writes, writes[1:]), bit


def test_the_note_of_the_run_does_not_make_the_disks_foreign(folder):
    note_run(folder, folder.scenario())
    for _ in flips(folder.disks / "run"):
        take_their_run(folder, alone=False)


def test_a_stamp_gives_no_other_epoch(folder):
    (own := OwnCopy(folder.path)).set_stamp(stamp := Stamp((7, 8), 1, 2, 300))
    assert {own.stamp() for _ in flips(folder.disks / "stamp")} <= {stamp, Stamp()}


def test_the_clocks_mark_gives_no_other_time(folder):
    HighWaterMark(folder.path).write(1234)
    assert {HighWaterMark(folder.path).time for _ in flips(folder.path / "mark.json")} <= {1234, 0}
