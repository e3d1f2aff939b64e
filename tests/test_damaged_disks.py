"""A damaged file never gives a wrong entry, and what is sound of it is kept."""

import os
import shutil
import subprocess
import sys
from contextlib import closing
from itertools import count
from random import Random

import pytest
from rigs.filled_disks import content, fill
from rigs.killing import is_killed_at

from swapchain.formats.entries import Frame, Void
from swapchain.storage import write_log
from swapchain.storage.index import Index
from swapchain.storage.soundness import Damaged
from swapchain.storage.store import Store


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


def test_a_kill_at_any_step_of_a_mending_costs_no_sound_write(disk):
    whole, damaged = content(disk), bytearray(disk.read_bytes())
    damaged[damaged.index(whole[-1][1][-30:]) + 20] ^= 1
    for step in count(1):
        disk.write_bytes(damaged)
        killed = is_killed_at(step, lambda: write_log.mend(disk, []))
        write_log.mend(disk, [])
        assert content(disk) == whole[:-1]
        if not killed:
            break
    assert step > 10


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


FAILING_READS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int file) {
    static int failed;
    char link[32], name[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, name, sizeof name - 1) > 0 && !strcmp(name, getenv("FILE"))
        && failed++ < atoi(getenv("TIMES")) && (errno = EIO);
}
ssize_t pread64(int file, void *to, size_t size, off64_t at) {
    return at >= 8192 && fails(file) ? -1 : syscall(SYS_pread64, file, to, size, at);
}
ssize_t read(int file, void *to, size_t size) { return fails(file) ? -1 : syscall(SYS_read, file, to, size); }
ssize_t sendfile64(int to, int file, off64_t *at, size_t size) {
    return fails(file) ? -1 : syscall(SYS_sendfile, to, file, at, size);
}
"""
MEND = "import os, pathlib, swapchain.storage.write_log as log; print(log.mend(pathlib.Path(os.environ['FILE']), []))"


@pytest.mark.needs("gcc")
@pytest.mark.parametrize(("times", "outcome"), [(1, "True"), (1000, "Input/output error")])
def test_a_file_that_cannot_be_read_just_now_is_not_taken_for_damaged(disk, tmp_path, times, outcome):
    """SQLite has the same word for both. The file's first pages can be read, as if they were in the cache."""
    whole, shim = content(disk), tmp_path / "shim.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=FAILING_READS, text=True, check=True
    )
    failing = os.environ | {"LD_PRELOAD": str(shim), "FILE": str(disk), "TIMES": str(times)}
    done = subprocess.run([sys.executable, "-c", MEND], env=failing, text=True, capture_output=True)
    assert content(disk) == whole and not (tmp_path / "damaged").exists()
    assert outcome in done.stdout + done.stderr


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
