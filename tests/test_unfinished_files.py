"""A process may be killed while it makes a site's file. That is the only moment at which SQLite keeps a journal."""

import sqlite3
import struct
from contextlib import closing

import pytest

from swapchain.storage.salvage import beside, salvage
from swapchain.storage.store import NO_WRITE, Store

# As a real kill left it: the magic, no pages, a nonce, an empty file before, and the sizes of a sector and a page.
JOURNAL = (bytes.fromhex("d9d505f920a163d7") + struct.pack(">5I", 0, 1, 0, 512, 4096)).ljust(512, b"\0")


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "disks").mkdir()
    with closing(sqlite3.connect(disk := tmp_path / "disks/3.db")) as db:
        db.execute("PRAGMA journal_mode = WAL")
    return disk


def test_a_file_whose_maker_was_killed_is_an_empty_disk_and_can_be_written(disk):
    beside(disk, "-journal").write_bytes(JOURNAL)
    assert not salvage(disk)
    with closing(Store(disk, read_only=True, live=True)) as store:
        assert store.last() == NO_WRITE
    Store(disk).close()
    assert not beside(disk, "-journal").exists() and not salvage(disk)


def test_a_finished_file_is_not_read_as_empty_for_a_journal_beside_it(disk):
    Store(disk).close()
    beside(disk, "-journal").write_bytes(JOURNAL)
    with pytest.raises(sqlite3.OperationalError):
        Store(disk, read_only=True, live=True)
