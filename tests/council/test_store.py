"""The council's two files, under damage, power cuts and failing disks."""

import errno
import os
import shutil
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

import pytest
from rigs.council.roll_call import Grant, Roll, roll_call

from swapchain.cluster.council.records import Entry, Seats, Snapshot, Stored
from swapchain.cluster.council.store import FILES, Store, read_state
from swapchain.errors import BadInput

RULES = roll_call(3)


def stored(index, ballast=b""):
    snapshot = Snapshot(index, (1, 7), Seats(7, (0, 1, 2), (), {0: 7}), Roll(changes=index, ballast=ballast))
    return Stored((2, 9), True, snapshot, (Entry((2, 9), change=Grant(1, index)),))


def test_a_folder_with_nothing_applied_has_no_state(tmp_path):
    assert Store(RULES, tmp_path / "missing").found is None
    Store(RULES, tmp_path / "missing").save(stored(0))
    assert read_state(RULES, tmp_path / "missing") is None


def test_a_short_save_replaces_a_long_one(tmp_path):
    store = Store(RULES, tmp_path)
    for save in stored(1, os.urandom(1 << 20)), stored(2):
        store.save(save)
        assert Store(RULES, tmp_path).found == save


@pytest.mark.parametrize("names", [FILES[:1], FILES[1:], FILES])
def test_damage_to_one_file_loses_nothing_and_to_both_leaves_an_empty_folder(tmp_path, names):
    store = Store(RULES, tmp_path)
    store.save(stored(1))
    store.save(stored(2))
    whole = (tmp_path / FILES[0]).read_bytes()
    used = len(whole.rstrip(b"\0"))
    flipped = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in range(used)]
    for content in (*flipped, *(whole[:at] for at in range(used)), bytes(len(whole)), None):
        for name in names:
            (tmp_path / name).unlink()
            if content is not None:
                (tmp_path / name).write_bytes(content)
        assert Store(RULES, tmp_path).found == (None if names == FILES else stored(2))


def tear_a_sync(monkeypatch, number):
    """That call fails, and leaves its file spoilt."""
    calls, sync = [], os.fdatasync

    def tearing(file):
        calls.append(file)
        if len(calls) != number:
            return sync(file)
        os.pwrite(file, b"torn", 40)
        raise OSError(errno.EIO, "torn")

    monkeypatch.setattr(os, "fdatasync", tearing)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("tears", [(1, 1, 1), (1, 2, 1), (2, 1, 1), (2, 2, 1), (2, 1, 2)])
def test_torn_writes_in_a_row_never_lose_a_save(tmp_path, monkeypatch, tears, restarts):
    store, least = Store(RULES, tmp_path), 1
    store.save(stored(1))
    for index, number in enumerate(tears, 2):
        with monkeypatch.context() as patch, pytest.raises(OSError, match="torn"):
            tear_a_sync(patch, number)
            store.save(stored(index))
        again = Store(RULES, tmp_path)
        assert least <= again.found.snapshot.index <= index
        if restarts:
            store, least = again, again.found.snapshot.index


def test_a_save_needs_no_new_room_until_the_state_has_doubled(tmp_path):
    store = Store(RULES, tmp_path)
    store.save(stored(1, bytes(100_000)))
    before = [(tmp_path / name).stat() for name in FILES]
    store.save(stored(2, bytes(200_000)))
    after = [(tmp_path / name).stat() for name in FILES]
    assert [(s.st_ino, s.st_size) for s in after] == [(s.st_ino, s.st_size) for s in before]


def test_a_folder_that_is_deleted_under_its_host_is_made_again(tmp_path):
    store = Store(RULES, tmp_path / "host")
    store.save(stored(1))
    shutil.rmtree(tmp_path / "host")
    store.save(stored(2))
    assert Store(RULES, tmp_path / "host").found == stored(2)


def test_a_sound_file_of_another_version_is_refused_and_not_taken_for_empty(tmp_path):
    Store(RULES, tmp_path).save(stored(1))
    with pytest.raises(BadInput, match="council-a: was written by another version"):
        Store(replace(RULES, state_type=int), tmp_path)


@pytest.mark.parametrize("names", [FILES[:1], FILES])
def test_files_that_cannot_be_read_just_now_are_not_taken_for_an_empty_folder(tmp_path, monkeypatch, names):
    Store(RULES, tmp_path).save(stored(1))
    read = Path.read_bytes

    def failing(path):
        if path.name in names:
            raise OSError(errno.EIO, "Input/output error", str(path))
        return read(path)

    monkeypatch.setattr(Path, "read_bytes", failing)
    with pytest.raises(OSError, match="council-b") if names == FILES else nullcontext():
        assert Store(RULES, tmp_path).found == stored(1)
