"""A disk gives back the same writes, whether they are packed or not, and whatever format it had."""

import sqlite3
from contextlib import closing
from random import Random

import pytest
from msgspec import msgpack

from swapchain.formats.entries import SUMMARIES, Epoch, Frame, Summary, Void
from swapchain.storage import packing
from swapchain.storage.index import Index
from swapchain.storage.store import NumberedWrite, Store, fold

COUNT = 300


@pytest.fixture(autouse=True)
def small_packs(monkeypatch):
    monkeypatch.setattr("swapchain.storage.store.PACK_SIZE", 4000)


def drawn(start=0):
    """Writes that began at 10, 20 and so on after `start`, with cuts, empty frames and summaries."""
    chance, lengths, writes = Random(start), {}, []
    for number in range(1, COUNT + 1):
        frames = []
        for key in sorted(chance.sample([(peer, stream) for peer in (1, 2, 300) for stream in (0, 1)], 3)):
            first = max(lengths.get(key, 0) - (chance.random() < 0.1) * 3, 0)
            entries = [
                chance.choice([Void(number, start), Epoch(number)]) for _ in range(chance.choice([0, 1, 20]))
            ]
            frames.append(Frame(*key, first, entries))
            lengths[key] = first + len(entries)
        frames += [Frame(300, SUMMARIES, 0, [Summary(position=number)])] * (number % 50 == 7)
        writes.append((start + 10 * number, msgpack.encode(frames)))
    return writes


def held(store):
    return store.writes(0, 1 << 30)


@pytest.fixture
def store(tmp_path):
    with closing(Store(tmp_path / "0.db", durable=False)) as store:
        for number, write in enumerate(drawn(), 1):
            store.take_in([NumberedWrite(0, number, *write)])
        assert 0 < store.last_packed() < COUNT
        yield store


def test_the_writes_come_back_from_any_number_on(store):
    writes = drawn()
    for count in range(0, COUNT + 2, 7):
        assert store.writes(count, 1 << 30) == writes[count:]
        assert store.time_of(count) == (10 * count if 0 < count <= COUNT else -1)
    assert Index().summary(store, 300) == Summary(position=257)
    assert Index().summary(store, 1) is None


def test_reading_on_in_steps_gives_every_entry_once(store):
    count, frames = 0, []
    for until in range(0, 10 * COUNT + 400, 395):
        for (count, _), runs in store.runs_after(count, until):  # noqa: B007, B020
            frames += [Frame(run.peer, run.stream, run.first, run.decoded()) for run in runs]
        assert count == min(until // 10, COUNT)
    assert fold(frames) == fold(store.frames())


def test_one_stream_is_read_without_the_other_ledgers_or_its_own_past(store, monkeypatch):
    opened, runs_in = [], packing.runs_in
    monkeypatch.setattr(packing, "runs_in", lambda peer, part: opened.append(peer) or runs_in(peer, part))
    stream = fold(store.frames())[2][1]
    assert Index().read(store, 2, 1, len(stream) - 200, len(stream)) == stream[-200:]
    assert set(opened) == {2} and len(opened) < 10


@pytest.mark.parametrize("count", [0, 1, 100, COUNT - 1, COUNT])
def test_a_disk_is_cut_anywhere_and_goes_on(store, count):
    store.roll_back(10 * count + 5, now=5000)
    assert held(store) == drawn()[:count]
    store.overwrite(count, [(6000, msgpack.encode([Frame(9, 0, 0, [Epoch(1)])]))])
    assert Index().outlines(store) == {
        (peer, number): (len(stream), {at: e.boot for at, e in enumerate(stream) if isinstance(e, Epoch)})
        for peer, streams in fold(store.frames()).items()
        for number, stream in enumerate(streams)
        if any((frame.peer, frame.stream) == (peer, number) for frame in store.frames())
    }


def test_going_back_undoes_later_wipes(store, tmp_path):
    store.roll_back(-1, now=5000)
    store.overwrite(0, drawn(5000))
    store.roll_back(-1, now=9000)
    store.go_back(6000)
    assert held(store) == drawn(5000)[:100]
    assert [file.name for file in tmp_path.glob("*until*")] == ["0.until-5000"]
    store.go_back(2000)
    assert held(store) == drawn()[:200]
    assert not list(tmp_path.glob("*until*"))


def test_a_long_disk_of_format_1_and_what_it_set_aside_open_whole(tmp_path):
    writes = [write for start in range(0, 20_000, 4000) for write in drawn(start)]
    with closing(sqlite3.connect(path := tmp_path / "0.db")) as db, db:
        db.executescript(
            "CREATE TABLE writes (time INTEGER NOT NULL, frames BLOB NOT NULL); PRAGMA user_version = 1"
        )
        db.executemany("INSERT INTO writes VALUES (?, ?)", writes)
    (tmp_path / "0.until-5").write_bytes(msgpack.encode([(2, writes[1][1]), (4, writes[2][1])]))
    for read_only in (True, False, True):
        with closing(Store(path, read_only=read_only)) as store:
            assert held(store) == writes
            assert [count for (count, _), _ in store.runs_after(1000)][-1] == len(writes)
    with closing(Store(path)) as store:
        store.roll_back(3, now=30_000)
        assert held(store) == [(2, writes[1][1])]
