"""An endpoint's disk: all its ledgers in one SQLite file, as an append-only table of frames."""

import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from swapchain.errors import BadInput
from swapchain.formats.entries import Entry, Frame
from swapchain.storage.database import connect
from swapchain.storage.files import sync, write_durably

FORMAT = 1


class _PackedFrame(msgspec.Struct, array_like=True, gc=False):
    peer: int
    stream: int
    first: int
    entries: msgspec.Raw


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Frame]).decode
_decode_packed = msgspec.msgpack.Decoder(list[_PackedFrame]).decode
_decode_entries = msgspec.msgpack.Decoder(list[Entry]).decode

Write = tuple[int, bytes]  # its time, and its frames as they are stored
Streams = tuple[list[Entry], list[Entry]]


def fold(frames: Iterable[Frame]) -> dict[int, Streams]:
    """For each peer, the two streams that these frames leave behind."""
    ledgers: dict[int, Streams] = {}
    for frame in frames:
        ledgers.setdefault(frame.peer, ([], []))[frame.stream][frame.first :] = frame.entries
    return ledgers


def up_to(size: int, rows: sqlite3.Cursor) -> list[Write]:
    """A query's first writes, until they add up to `size` bytes. A write of restored entries can be megabytes."""
    writes: list[Write] = []
    with closing(rows):
        while size > 0 and (write := rows.fetchone()):
            writes.append(write)
            size -= len(write[1])
    return writes


class Store:
    """One connection to a disk, for one thread at a time. Opening a missing file gives an empty disk.

    Only `sim`'s own disks may do without `durable`. The last connection moves the log into the file as it closes,
    unless it is `read_only`.
    """

    def __init__(self, path: Path, durable: bool = True, read_only: bool = False) -> None:
        self._path = path
        log = path.with_name(f"{path.name}-wal")
        if durable and not read_only:
            # A writer that was killed before its sync leaves a commit that can be read, but is not on the disk.
            with suppress(FileNotFoundError):
                sync(log)
        # To read a file in WAL mode, SQLite makes files beside it, unless it is told that nothing can change.
        frozen = (read_only or not os.access(path.parent, os.W_OK)) and not log.exists()
        self._db = connect(path, immutable=int(frozen), mode="ro" if read_only else "rwc")
        try:
            self._prepare(durable, read_only)
        except sqlite3.Error:  # on a full disk, the caller tries again and again
            self._db.close()
            raise

    def _prepare(self, durable: bool, read_only: bool) -> None:
        found = self._db.execute("PRAGMA user_version").fetchone()[0]
        if found > FORMAT:
            raise BadInput(
                f"{self._path}: has ledger format {found}, newer than this swapchain's {FORMAT}; upgrade"
            )
        self._db.execute(f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}")
        if not found:
            if read_only:  # its writer has not made the table yet
                self._db.close()
                self._db = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
            self._db.executescript(
                f"""PRAGMA journal_mode = WAL;
                BEGIN;
                CREATE TABLE writes (time INTEGER NOT NULL, frames BLOB NOT NULL);
                PRAGMA user_version = {FORMAT};
                COMMIT;"""
            )

    def append(self, time: int, frames: list[Frame]) -> None:
        """Write the frames, all or none. They are durable when this returns."""
        self._db.execute("INSERT INTO writes VALUES (?, ?)", (time, _encode(frames)))

    def extend(self, writes: Iterable[tuple[int, list[Frame]]]) -> None:
        """Many appends in one transaction."""
        with self._db:
            self._db.execute("BEGIN")
            for time, frames in writes:
                self.append(time, frames)

    def frames(self) -> Iterator[Frame]:
        for _, frames in self.frames_after(0):
            yield from frames

    def frames_after(self, count: int) -> Iterator[tuple[int, list[Frame]]]:
        """The number and the frames of each write after the first so many."""
        query = "SELECT rowid, frames FROM writes WHERE rowid > ? ORDER BY rowid"
        for number, blob in self._db.execute(query, (count,)):
            yield number, _decode(blob)

    def entries(self, peer: int, stream: int, first_write: int, last_write: int) -> list[Entry]:
        """All that these writes hold of one stream. Other streams' entries are not decoded."""
        query = "SELECT frames FROM writes WHERE rowid BETWEEN ? AND ? ORDER BY rowid"
        entries: list[Entry] = []
        for (blob,) in self._db.execute(query, (first_write, last_write)):
            for frame in _decode_packed(blob):
                if frame.peer == peer and frame.stream == stream:
                    entries += _decode_entries(frame.entries)
        return entries

    def last(self) -> tuple[int, int]:
        """The number of writes, and the time of the last."""
        query = "SELECT rowid, time FROM writes ORDER BY rowid DESC LIMIT 1"
        return self._db.execute(query).fetchone() or (0, -1)

    def writes(self, after: int, size: int) -> list[Write]:
        """For a mirror: the writes that follow the first so many, until they add up to `size` bytes."""
        query = "SELECT time, frames FROM writes WHERE rowid > ? ORDER BY rowid"
        return up_to(size, self._db.execute(query, (after,)))

    def overwrite(self, after: int, writes: list[Write]) -> None:
        """Keep the first so many writes, and put these in place of the rest, all or none."""
        with self._db:
            self._db.execute("BEGIN")
            self._db.execute("DELETE FROM writes WHERE rowid > ?", (after,))
            self._db.executemany("INSERT INTO writes VALUES (?, ?)", writes)

    def roll_back(self, time: int, now: int) -> None:
        """The `rollback` and `wipe` faults: make the disk what it was at `time`, in microseconds.

        What it held until `now` is set aside, since a later fault may roll it back to before this one.
        """
        pattern = f"{self._path.stem}.until-*[0-9]"
        if not (aside := self._path.with_suffix(f".until-{now}")).exists():
            write_durably(aside, _encode(self._db.execute("SELECT * FROM writes ORDER BY rowid").fetchall()))
        faults = [int(file.name.rpartition("-")[2]) for file in self._path.parent.glob(pattern)]
        first = min((at for at in faults if at > time), default=now)
        writes = msgspec.msgpack.decode(self._path.with_suffix(f".until-{first}").read_bytes())
        self.overwrite(0, [write for write in writes if write[0] <= time])

    def close(self) -> None:
        self._db.close()
