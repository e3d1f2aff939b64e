"""A damaged file never gives a wrong entry, and what is sound of it is kept."""

import shutil
from contextlib import closing
from random import Random

import pytest

from swapchain.formats.entries import Frame, Void
from swapchain.storage import write_log
from swapchain.storage.index import Index
from swapchain.storage.soundness import Damaged
from swapchain.storage.store import Store


def fill(path, first=0, end=60):
    with closing(Store(path, durable=False)) as store:
        for time in range(first, end):
            entries = [Void(Random(40 * time + at).getrandbits(60), 0) for at in range(40)]
            store.append(time, [Frame(1 + time % 2, 0, time // 2 * 40, entries)])


def content(path):
    with closing(Store(path)) as store:
        return store.writes(0, 1 << 30)


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.setattr("swapchain.storage.store.PACK_SIZE", 8000)
    (tmp_path / "disks").mkdir()
    fill(path := tmp_path / "disks" / "0.db")
    return path


@pytest.mark.parametrize("seed", range(4))
def test_a_flipped_bit_leaves_a_true_beginning(disk, seed):
    whole, sound, chance, noticed = content(disk), disk.read_bytes(), Random(seed), 0
    for _ in range(25):
        damaged = bytearray(sound)
        damaged[chance.randrange(100, len(sound))] ^= 1 << chance.randrange(8)
        disk.write_bytes(damaged)
        intact = write_log.mend(disk, [])
        left = content(disk)
        assert left == (whole if intact else whole[: len(left)])
        noticed += not intact
    assert noticed and len(list(disk.parent.parent.glob("damaged/*/0.db"))) == noticed


def test_a_flipped_bit_in_the_newest_write_costs_only_that(disk):
    whole, damaged = content(disk), bytearray(disk.read_bytes())
    damaged[damaged.index(whole[-1][1][-30:]) + 20] ^= 1
    disk.write_bytes(damaged)
    assert not write_log.mend(disk, [])
    assert content(disk) == whole[:-1]


def test_an_older_file_under_a_later_one_s_sqlite_log_keeps_what_it_held(disk, tmp_path):
    older, whole = disk.read_bytes(), content(disk)
    fill(disk, 60, 200)
    with closing(Store(disk)):
        fill(disk, 200, 201)
        shutil.copy(f"{disk}-wal", tmp_path / "wal")
    disk.write_bytes(older)
    shutil.copy(tmp_path / "wal", f"{disk}-wal")
    assert not write_log.mend(disk, [])
    assert content(disk)[:60] == whole


def test_a_gap_or_a_short_read_is_an_error(disk):
    with closing(Store(disk)) as store:
        with pytest.raises(Damaged):
            Index().read(store, 1, 0, 1190, 1210)
        store.append(60, [Frame(1, 0, 1205, [Void(1, 0)] * 10)])
        with pytest.raises(Damaged):
            Index().read(store, 1, 0, 1190, 1210)
    assert not write_log.mend(disk, [])
    assert len(content(disk)) == 60


def test_a_reader_of_a_live_file_sees_a_writer_that_comes_later(disk):
    with closing(Store(disk, read_only=True, live=True)) as reader:
        assert reader.last()[0] == 60
        fill(disk, 60, 120)
        assert reader.last()[0] == 120
        reader.check()
