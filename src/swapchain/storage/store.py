"""An endpoint's disk: all its ledgers in one SQLite file, as an append-only table of frames."""

import os
import sqlite3
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from threading import Lock

import msgspec

from swapchain.errors import BadInput
from swapchain.files.durable import sync, write_durably
from swapchain.formats.entries import Entry, Frame
from swapchain.storage.database import connect

FORMAT = 1


class _PackedFrame(msgspec.Struct, array_like=True, gc=False):
    peer: int
    stream: int
    first: int
    entries: msgspec.Raw


_inserting = Lock()  # or threads would take turns at every row, which is slower
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Frame]).decode
_decode_packed = msgspec.msgpack.Decoder(list[_PackedFrame]).decode
_decode_entries = msgspec.msgpack.Decoder(list[Entry]).decode

Write = tuple[int, bytes]  # its time, and its frames as they are stored
NumberedWrite = tuple[int, int, int, bytes]  # its site, its number there from 1 on, and the same two
Streams = tuple[list[Entry], list[Entry]]


def fold(frames: Iterable[Frame]) -> dict[int, Streams]:
    """For each peer, the two streams that these frames leave behind."""
    ledgers: dict[int, Streams] = {}
    for frame in frames:
        ledgers.setdefault(frame.peer, ([], []))[frame.stream][frame.first :] = frame.entries
    return ledgers


def peers_in(frames: bytes) -> list[int]:
    """Whose ledgers a write adds to."""
    return [frame.peer for frame in _decode_packed(frames)]


def up_to(size: int, rows: Iterable[Write]) -> list[Write]:
    """A query's first writes, until they add up to `size` bytes. A write of restored entries can be megabytes."""
    writes: list[Write] = []
    for write in rows:
        writes.append(write)
        size -= len(write[1])
        if size <= 0:
            break
    return writes


def _following(count: int, time: int, logged: Iterable[NumberedWrite]) -> Iterator[NumberedWrite]:
    """Those that carry on after so many writes, of which the last had this time.

    The others are repeats, or belong to a disk that has been deleted or replaced.
    """
    for write in logged:
        if write[1] == count + 1 and write[2] >= time:
            count, time = write[1:3]
            yield write


class Store:
    """One connection to a disk, for one thread at a time. Opening a missing file gives an empty disk.

    Only `sim`'s own disks may do without `durable`. The last connection moves the log into the file as it closes,
    unless it is `read_only`. `logged` are the site's writes in the write log, which are read as part of the disk.
    Another thread may add to them, and take away those that the file holds.
    """

    def __init__(
        self,
        path: Path,
        durable: bool = True,
        read_only: bool = False,
        logged: Collection[NumberedWrite] = (),
    ) -> None:
        self._path = path
        self._logged = logged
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

    def frames(self) -> Iterator[Frame]:
        for _, frames in self.frames_after(0):
            yield from frames

    def frames_after(self, count: int) -> Iterator[tuple[int, list[Frame]]]:
        """The number and the frames of each write after the first so many."""
        for number, _, blob in self._rows(count):
            yield number, _decode(blob)

    def entries(self, peer: int, stream: int, first_write: int, last_write: int) -> list[Entry]:
        """All that these writes hold of one stream. Other streams' entries are not decoded."""
        entries: list[Entry] = []
        for _, _, blob in islice(self._rows(first_write - 1), last_write - first_write + 1):
            for frame in _decode_packed(blob):
                if frame.peer == peer and frame.stream == stream:
                    entries += _decode_entries(frame.entries)
        return entries

    def last(self) -> tuple[int, int]:
        """The number of writes in the file, and the time of the last."""
        query = "SELECT rowid, time FROM writes ORDER BY rowid DESC LIMIT 1"
        return self._db.execute(query).fetchone() or (0, -1)

    def writes(self, after: int, size: int) -> list[Write]:
        """For a mirror: the writes that follow the first so many, until they add up to `size` bytes."""
        return up_to(size, (row[1:] for row in self._rows(after)))

    def following(self, logged: list[NumberedWrite]) -> tuple[int, list[NumberedWrite]]:
        """The number of writes with those of the write log that follow on from the file's, and those."""
        count, time = self.last()
        writes = list(_following(count, time, logged))
        return count + len(writes), writes

    def take_in(self, logged: list[NumberedWrite]) -> int:
        """Add those that follow on, all or none. Returns the number of writes."""
        with self._db:
            self._db.execute("BEGIN")
            count, writes = self.following(logged)
            with _inserting:
                self._db.executemany("INSERT INTO writes VALUES (?, ?)", [write[2:] for write in writes])
        return count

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

    def _rows(self, after: int) -> Iterator[tuple[int, int, bytes]]:
        """The number, the time and the frames of each write after the first so many."""
        logged = list(self._logged)  # before the file is read: a write may move there at any moment
        count, time = self.last()
        query = "SELECT rowid, time, frames FROM writes WHERE rowid > ? AND rowid <= ? ORDER BY rowid"
        yield from self._db.execute(query, (after, count))
        yield from (write[1:] for write in _following(count, time, logged) if write[1] > after)

    def close(self) -> None:
        self._db.close()
