"""What the disks rely on SQLite and the file system for."""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from itertools import count
from random import Random

import pytest

from swapchain.audit.disks import read_disk
from swapchain.audit.traces import TraceState
from swapchain.files.held_folder import held
from swapchain.formats.entries import Epoch, Frame, Void
from swapchain.formats.folder import FaultEvent, RunFolder
from swapchain.storage.database import connect
from swapchain.storage.index import Index
from swapchain.storage.store import Store

FRAMES = [Frame(1, 0, 0, [Epoch(7)])]


@pytest.fixture
def crashed(tmp_path):
    """A disk as a kill leaves it, with its one write still in the log."""
    (tmp_path / "live").mkdir()
    with closing(Store(tmp_path / "live" / "0.db")) as store:
        store.append(1, FRAMES)
        return shutil.copytree(tmp_path / "live", tmp_path / "what? #1 100%") / "0.db"


def test_what_a_killed_writer_left_is_synced_before_it_is_read(crashed, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.readlink(f"/proc/self/fd/{file}")))
    with closing(Store(crashed)) as store:
        assert synced == [f"{crashed}-wal"]
        assert list(store.frames()) == FRAMES


def test_the_auditor_does_not_move_the_log_without_syncing(crashed, monkeypatch):
    statements, connect = [], sqlite3.connect

    def overheard(*arguments, **options):
        db = connect(*arguments, **options)
        db.set_trace_callback(statements.append)
        return db

    monkeypatch.setattr(sqlite3, "connect", overheard)
    assert len(list(read_disk(crashed, TraceState(0)))) == 1
    assert [s for s in statements if "synchronous" in s] == ["PRAGMA synchronous = FULL"]


def test_a_disk_in_a_read_only_folder_is_read_without_making_files(crashed, monkeypatch):
    Store(crashed).close()
    monkeypatch.setattr(os, "access", lambda *_: False)  # permissions mean nothing to root
    with closing(Store(crashed)) as store:
        assert list(store.frames()) == FRAMES
        assert list(crashed.parent.iterdir()) == [crashed]


def test_a_read_only_store_leaves_the_log_and_the_file_alone(crashed):
    files = [crashed, crashed.with_name("0.db-wal")]
    before = [file.read_bytes() for file in files]
    with closing(Store(crashed, read_only=True)) as store:
        assert list(store.frames()) == FRAMES
    assert [file.read_bytes() for file in files] == before


def test_a_read_only_store_takes_a_file_with_no_table_for_an_empty_disk(tmp_path):
    (path := tmp_path / "0.db").touch()
    with closing(Store(path, read_only=True)) as store:
        assert list(store.frames()) == []
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"")


@pytest.mark.parametrize("pack_size", [1, 20_000, 1 << 30])
@pytest.mark.parametrize("seed", range(3))
def test_the_index_gives_any_part_of_a_stream_through_cuts(tmp_path, monkeypatch, seed, pack_size):
    monkeypatch.setattr("swapchain.storage.store.PACK_SIZE", pack_size)
    chance, index, boots = Random(seed), Index(), count(1)
    streams = {(peer, number): [] for peer in (1, 2) for number in (0, 1)}
    with closing(Store(tmp_path / "0.db", durable=False)) as store:
        for time in range(150):
            frames = []
            for key in chance.sample(list(streams), 2):
                first = len(streams[key]) if chance.random() < 0.9 else chance.randint(0, len(streams[key]))
                entries = [Void(next(boots), 0) for _ in range(chance.choice([0, 1, 30, 400, 1500]))]
                entries += [Epoch(next(boots))] * chance.randint(0, 1)
                frames.append(Frame(*key, first, entries))
                streams[key][first:] = entries
            store.append(time, frames)
            first, end = sorted(chance.randint(0, len(streams[key])) for _ in "ab")
            middle = (first + end) // 2
            parts = [index.read(store, *key, *span) for span in ((first, middle), (middle, end))]
            assert parts == [streams[key][first:middle], streams[key][middle:end]]
        assert index.outlines(store) == {
            key: (len(entries), {at: e.boot for at, e in enumerate(entries) if isinstance(e, Epoch)})
            for key, entries in streams.items()
        }


def test_a_fault_log_goes_on_after_an_unfinished_line(tmp_path):
    (tmp_path / "faults").mkdir()
    folder, events = RunFolder(tmp_path), [FaultEvent(time, 0, "kill", False) for time in (1, 2)]
    folder.log_faults(events[:1])
    with folder.fault_log(0).open("ab") as log:
        log.write(b'{"time":')
    assert folder.faults() == events[:1]
    folder.log_faults(events[1:])
    assert folder.faults() == events


_OPEN_AT_ONCE = """
import ctypes, pathlib, sys, time
from concurrent.futures import ThreadPoolExecutor
from swapchain.storage.database import connect

def load_slowly(name, load=ctypes.CDLL):
    loads.append(name)
    time.sleep(0.1)  # so that the other threads catch up
    return load(name)

loads, ctypes.CDLL = [], load_slowly
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda n: connect(pathlib.Path(sys.argv[1], str(n))).execute("CREATE TABLE t (a)"), range(8)))
assert len(loads) == 1
"""


def test_threads_that_open_long_paths_at_once_register_one_file_interface(tmp_path):
    """SQLite would go on using a second one after Python had freed it."""
    (folder := tmp_path.joinpath(*["x" * 200] * 3)).mkdir(parents=True)
    subprocess.run([sys.executable, "-c", _OPEN_AT_ONCE, folder], check=True, timeout=240)


@pytest.mark.parametrize("remove", [shutil.rmtree, lambda path: path.rename(path.with_name("moved"))])
def test_a_database_makes_no_file_in_a_new_folder_of_its_folders_name(tmp_path, remove):
    """SQLite opens the files beside a database by name, and only when it first needs them."""
    (folder := tmp_path / "out").mkdir()
    with held(folder) as path, closing(connect(path / "3.db")) as database:
        database.execute("PRAGMA journal_mode = WAL")
        remove(folder)
        folder.mkdir()
        (folder / "3.db").touch()
        with suppress(sqlite3.OperationalError):  # it has nowhere to write
            database.execute("CREATE TABLE t (a)")
        assert list(folder.iterdir()) == [folder / "3.db"]


@pytest.mark.xfail(
    reason="SQLite expands links unless its functions can be reached", strict=True, raises=AssertionError
)
def test_nor_does_it_in_a_python_that_hides_sqlites_functions(tmp_path, monkeypatch):
    monkeypatch.setattr("swapchain.storage.database._register_vfs", lambda: None)
    test_a_database_makes_no_file_in_a_new_folder_of_its_folders_name(tmp_path, shutil.rmtree)
