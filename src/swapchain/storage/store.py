"""An endpoint's disk: all its ledgers in one SQLite file, as a sequence of writes that are numbered from 1.

The latest writes are in `batches`, as they came. Once there are enough, they become a pack (see `packing.py`): a row
of `packs`, and a row of `parts` for each ledger. Format 1 had a row of `writes` for each write, and format 2
had no sums in its batches. The file's `application_id` is its site's number plus one, or 0 if that is not known.
The view `run` gives the CRC-32 of its run's identity, if that was known when the file was made.
"""

import os
import sqlite3
import zlib
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import accumulate, islice, pairwise, takewhile
from pathlib import Path
from typing import Any, Final, NamedTuple

from msgspec import Raw, Struct, msgpack

from swapchain.errors import BadInput
from swapchain.files.durable import sync
from swapchain.files.presence import exists, matching
from swapchain.files.space import with_reserve
from swapchain.formats.entries import ID_NODES, SUMMARIES, Entry, Frame
from swapchain.formats.folder import RunFolder
from swapchain.storage import packing
from swapchain.storage.database import connect
from swapchain.storage.packing import Outlines, Run, Write
from swapchain.storage.soundness import Lengths, check_pack, check_runs, decode_batch, encode_batch, expect

FORMAT: Final = 3
_PAGE: Final = 4096  # bytes, as SQLite has it by default
_LAST_LIKELY: Final = 4  # a later format is damage: one flipped bit of 1, 2 or 3 gives 5 or more
PACK_SIZE = 256 << 10  # bytes of writes. A restart goes through all that are not packed
_OLD_ROWS: Final = 1024  # of format 1, that are read at a time
_ANY_TIME: Final = 1 << 62

# A row's key is the number of its last write. A part's is its pack's times ID_NODES, plus its peer.
_TABLES: Final = (
    "CREATE TABLE batches (last INTEGER PRIMARY KEY, time INTEGER NOT NULL, writes BLOB NOT NULL)",
    "CREATE TABLE packs (last INTEGER PRIMARY KEY, time INTEGER NOT NULL, times BLOB NOT NULL, outlines BLOB NOT NULL)",
    "CREATE TABLE parts (key INTEGER PRIMARY KEY, peer, lowest0, lowest1, lowest2, part BLOB NOT NULL)",
    "CREATE INDEX ledgers ON parts (peer, key, lowest0, lowest1, lowest2)",
)

Position = tuple[int, int]  # a number of writes, and the time of the last
NO_WRITE: Final = 0, -1
Streams = tuple[list[Entry], list[Entry]]


class NumberedWrite(NamedTuple):
    """A write in the write log. No time is used twice, so `number` and `after` name the one disk that it continues."""

    site: int
    number: int
    time: int
    frames: bytes
    after: int | None = None  # the time of the write before it. A log of format 1 does not say

    @property
    def before(self) -> Position:
        return NO_WRITE if self.after is None else (self.number - 1, self.after)

    @staticmethod
    def none(site: int) -> "NumberedWrite":
        """Stands for the last write of an empty disk."""
        return NumberedWrite(site, *NO_WRITE, b"")


_encode: Final = msgpack.Encoder().encode
_decode_writes: Final = msgpack.Decoder(list[Write]).decode
_decode_frames: Final = msgpack.Decoder(list[tuple[int, int, int, Raw]]).decode
_decode_entries: Final = msgpack.Decoder(list[Entry]).decode
_decode_outlines: Final = msgpack.Decoder(Outlines).decode


def fold(frames: Iterable[Frame]) -> dict[int, Streams]:
    """For each peer, the two streams that these frames leave behind."""
    ledgers: dict[int, Streams] = {}
    for frame in frames:
        ledgers.setdefault(frame.peer, ([], []))[frame.stream][frame.first :] = frame.entries
    return ledgers


def _following(count: int, time: int, logged: Iterable[NumberedWrite]) -> Iterator[NumberedWrite]:
    """Those that carry on after so many writes, of which the last had this time.

    The others are repeats, or belong to another disk. Whoever moves writes finds those with `Store.holds`.
    """
    for write in logged:
        if write.number == count + 1 and (write.time >= time if write.after is None else write.after == time):
            count, time = write.number, write.time
            yield write


def last_shared(least: int, most: int, ours: Callable[[int], int], theirs: Callable[[int], int]) -> int:
    """How many writes two disks have in common, within those bounds. The functions give the time of each write."""
    if most <= least or ours(most) == theirs(most):
        return most
    return least + bisect_right(range(least + 1, most), False, key=lambda count: ours(count) != theirs(count))


def _runs_of(writes: list[Write]) -> list[Run]:
    return [run for part in packing.by_ledger(writes) for run in part.runs()]


class Packs(Struct, array_like=True):
    """A disk's packs after the first so many writes, as they are stored, to be copied to another."""

    after: int
    rows: list[tuple[int, int, bytes, bytes]]  # each starts with its last write's number and time
    parts: list[tuple[Any, ...]]


def _needs_rollback(error: sqlite3.Error) -> bool:
    return getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_READONLY_ROLLBACK


class Store:
    """One connection to a disk, for one thread at a time. Opening a missing file gives an empty disk.

    Only `sim`'s own disks may do without `durable`. The last connection moves the log into the file as it closes,
    unless it is `read_only`. `logged` are the site's writes in the write log, which are read as part of the disk.
    They are gone through anew for each read, so their owner may add to them, and drop those that the file holds.

    A reader says if the file is `live`, so that a writer may open it at any moment. One that reads the file `alone`
    leaves out SQLite's own log.
    """

    def __init__(
        self,
        path: Path,
        durable: bool = True,
        read_only: bool = False,
        logged: Iterable[NumberedWrite] = (),
        live: bool = False,
        alone: bool = False,
    ) -> None:
        self._path = path
        self._logged = logged
        log = path.with_name(f"{path.name}-wal")
        if durable and not read_only:
            # A writer that was killed before its sync leaves a commit that can be read, but is not on the disk.
            with suppress(FileNotFoundError):
                sync(log)
        # To read a file in WAL mode, SQLite makes files beside it, unless it is told that nothing can change.
        at_rest = (read_only and not live) or not os.access(path.parent, os.W_OK)
        frozen = alone or (at_rest and not exists(log))
        self._db = connect(path, immutable=int(frozen), mode="ro" if read_only else "rwc")
        try:
            self._prepare(durable, read_only or frozen)
        except sqlite3.Error:  # on a full disk, the caller tries again and again
            self._db.close()
            raise

    def _prepare(self, durable: bool, read_only: bool) -> None:
        try:
            found = self._format = self._stored_format()
        except sqlite3.OperationalError as error:
            # Its maker was killed over the first page. Only a writer may roll that back, which leaves an empty file.
            if not (_needs_rollback(error) and self._path.stat().st_size <= _PAGE):
                raise
            found = self._format = 0
            self._read_as_empty()
        expect(0 <= found <= _LAST_LIKELY, f"it has no ledger format, but {found}")
        if not found and self._db.execute("SELECT 1 FROM sqlite_master").fetchall():
            found = self._format = self._stored_format()  # its writer may just have made them
            expect(found > 0, "it has tables, but no ledger format")
        if found > FORMAT:
            raise BadInput(
                f"{self._path}: has ledger format {found}, newer than this swapchain's {FORMAT}; upgrade"
            )
        self._db.execute(f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}")
        # A site keeps its file open for hours, so it would keep all that these let it.
        self._db.executescript("PRAGMA cache_size = 64; PRAGMA wal_autocheckpoint = 128")
        if found == FORMAT or (found and read_only):
            return
        if read_only:  # its writer has not made the tables yet
            self._read_as_empty()
        self._db.execute("PRAGMA journal_mode = WAL")
        with self._transaction("IMMEDIATE"):
            found, self._format = self._stored_format(), FORMAT  # another process may have come first
            for statement in _TABLES if found < 2 else ():
                self._db.execute(statement)
            self._db.execute(f"PRAGMA user_version = {FORMAT}")
            self._db.execute(f"PRAGMA application_id = {self._named_owner()}")
            if found < FORMAT and (run := self._folders_run()):
                self._db.execute(f"CREATE VIEW IF NOT EXISTS run AS SELECT {run}")
            while found == 1 and (writes := self._old_writes(self.last()[0])):
                self._add(writes)
            if found == 1:
                self._db.execute("DROP TABLE writes")

    def _read_as_empty(self) -> None:
        self._db.close()
        self._db = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)

    def _named_owner(self) -> int:
        """The `application_id` that the file's name stands for. Drafts and copies also begin with the site's number."""
        number = self._path.name.partition(".")[0]
        return int(number) + 1 if number.isdecimal() else 0

    def _folders_run(self) -> int:
        """What the view `run` holds in a file that is made here, or 0."""
        with suppress(BadInput):
            return zlib.crc32(RunFolder(self._path.parent.parent).run_id().encode())
        return 0

    def was_made_in_another_run(self) -> bool:
        """That alone proves nothing. Earlier releases let a new run have all the disks of an old one."""
        return self.run() not in (0, self._folders_run())

    def run(self) -> int:
        named = self._db.execute("SELECT 1 FROM sqlite_master WHERE name = 'run'").fetchone()
        return int(self._db.execute("SELECT * FROM run").fetchone()[0]) if named else 0

    def _stored_format(self) -> int:
        return int(self._db.execute("PRAGMA user_version").fetchone()[0])

    def close(self) -> None:
        self._db.close()

    # Reading

    def last(self) -> Position:
        """The number of writes in the file, and the time of the last."""
        newest = "SELECT * FROM (SELECT rowid, time FROM {} ORDER BY rowid DESC LIMIT 1)"
        tables = ("writes",) if self._format == 1 else ("batches", "packs")
        return max(self._db.execute(" UNION ALL ".join(map(newest.format, tables))), default=NO_WRITE)

    def following(self, logged: list[NumberedWrite]) -> tuple[int, list[NumberedWrite]]:
        """The number of writes with those of the write log that follow on from the file's, and those."""
        count, time = self.last()
        writes = list(_following(count, time, logged))
        return count + len(writes), writes

    def last_write(self, site: int) -> NumberedWrite:
        """Of the file and the write log."""
        if not (count := self.following(list(self._logged))[0]):
            return NumberedWrite.none(site)
        return NumberedWrite(site, *next(self.rows(count - 1)), self.time_of(count - 1))

    def holds(self, position: Position) -> bool:
        """Whether the disk has the write of this number and time, and so all that came before it."""
        return position == self.last() or self.time_of(position[0]) == position[1]

    def check(self) -> None:
        """Go through the whole file. If it is not sound, this raises an error that `is_damage`."""
        for _ in self.sound_parts():
            pass

    def sound_parts(self) -> Generator[Packs | list[Write], None, None]:
        """Each pack and then each batch, as far as the first damage."""
        count, lengths = 0, Lengths()
        with self._transaction():
            (owner,), named = self._db.execute("PRAGMA application_id").fetchone(), self._named_owner()
            expect(not (owner and named) or owner == named, f"it is the file of node {owner - 1}")
            tables = {sql for (sql,) in self._db.execute("SELECT sql FROM sqlite_master")}
            expect(self._format == 1 or tables >= {*_TABLES}, "its tables are not those of a ledger")
            while self._format == 1 and (writes := self._old_writes(count)):
                check_runs(lengths, _runs_of(writes))
                count += len(writes)
                yield writes
            for row in self._db.execute("SELECT * FROM packs ORDER BY last") if self._format > 1 else ():
                parts = self._parts(count, row[0])
                check_pack(lengths, count, row, parts)
                yield Packs(count, [row], parts)
                count = row[0]
            for row in self._db.execute("SELECT * FROM batches ORDER BY last") if self._format > 1 else ():
                writes = decode_batch(*row)
                expect((count := count + len(writes)) == row[0], f"writes before {row[0]} are missing")
                check_runs(lengths, _runs_of(writes))
                yield writes
            (found,) = self._db.execute("PRAGMA integrity_check(1)").fetchone()
            expect(found == "ok", " ".join(found.split()))

    def time_of(self, count: int) -> int:
        """When the last of so many writes began, or -1 if the disk has fewer."""
        last, times, _ = self._pack_after(count - 1)
        if last - len(times) < count <= last:  # so the pack need not be opened
            return times[count - 1 - last]
        return next((time for _, time, _ in self.rows(count - 1)), -1) if count else -1

    def writes(self, after: int, size: int) -> list[Write]:
        """The writes that follow the first so many, until they add up to `size` bytes. One can be megabytes."""
        writes: list[Write] = []
        for _, time, frames in self.rows(after):
            writes.append((time, frames))
            size -= len(frames)
            if size <= 0:
                break
        return writes

    def frames(self) -> Iterator[Frame]:
        for _, frames in self.frames_after(0):
            yield from frames

    def frames_after(self, count: int) -> Iterator[tuple[int, list[Frame]]]:
        """The number of each write after the first so many, and its frames of the two streams."""
        for number, _, write in self.rows(count):
            frames = [frame for frame in _decode_frames(write) if frame[1] != SUMMARIES]
            yield number, [Frame(*frame[:3], _decode_entries(frame[3])) for frame in frames]

    def runs_after(
        self, count: int, until: int = _ANY_TIME, summaries: bool = False
    ) -> Iterator[tuple[Position, list[Run]]]:
        """What the writes after the first so many hold, as far as they began by `until`.

        Many writes come at a time, with the number and the time of the last.
        """
        while True:
            with self._transaction():
                last, times, parts = self._pack_after(count)
            if times and last - len(times) == count and times[-1] <= until:
                count, time, runs = last, times[-1], [run for part in parts for run in packing.runs_in(*part)]
            elif writes := list(takewhile(lambda write: write[0] <= until, self.next_writes(count))):
                count, time, runs = count + len(writes), writes[-1][0], _runs_of(writes)
            else:
                return
            yield (count, time), [run for run in runs if summaries or run.stream != SUMMARIES]

    def last_packed(self) -> int:
        """How many writes are in packs."""
        return int(self._db.execute("SELECT coalesce(max(last), 0) FROM packs").fetchone()[0])

    def packed(self) -> tuple[int, Outlines]:
        """That number, and the streams that those leave behind."""
        query = "SELECT last, outlines FROM packs ORDER BY last DESC LIMIT 1"
        row = self._db.execute(query).fetchone()
        return (row[0], _decode_outlines(zlib.decompress(row[1]))) if row else (0, {})

    def packs_after(self, count: int, time: int, until: int) -> Packs:
        """Those that end by `until`. They are from the first on, unless one ends with this number and time."""
        with self._transaction():
            same = self._db.execute(
                "SELECT 1 FROM packs WHERE last = ? AND time = ?", (count, time)
            ).fetchone()
            after, query = (
                count if same else 0,
                "SELECT * FROM packs WHERE last > ? AND time <= ? ORDER BY last",
            )
            rows = self._db.execute(query, (after, until)).fetchall()
            return Packs(after, rows, self._parts(after, rows[-1][0] if rows else after))

    def packs_between(self, after: int, last: int, size: int) -> Packs | None:
        """About `size` bytes of those that lie between these two writes, checked. None unless one begins there."""
        packs, count = Packs(after, [], []), after
        query = "SELECT * FROM packs WHERE last BETWEEN ? AND ? ORDER BY last"
        with self._transaction(), closing(self._db.execute(query, (after, last))) as rows:
            lengths = Lengths()
            if after:
                if (before := rows.fetchone()) is None or before[0] != after:
                    return None
                lengths = {key: its[0] for key, its in _decode_outlines(zlib.decompress(before[3])).items()}
            while size > 0 and (row := rows.fetchone()):
                check_pack(lengths, count, row, parts := self._parts(count, row[0]))
                packs.rows.append(row)
                packs.parts += parts
                count, size = row[0], size - sum(len(part[-1]) for part in parts)
        return packs if packs.rows else None

    def _parts(self, after: int, last: int) -> list[tuple[Any, ...]]:
        """Of the packs between these two writes."""
        query = "SELECT * FROM parts WHERE key >= ? AND key < ? ORDER BY key"
        return self._db.execute(query, ((after + 1) * ID_NODES, (last + 1) * ID_NODES)).fetchall()

    def packed_runs(self, packed: int, peer: int, stream: int, first: int, end: int) -> list[Run]:
        """Of so many packed writes, the runs that decide what a stream holds from `first` until before `end`."""
        newest = f"SELECT key FROM parts WHERE peer = :peer AND key <= :last AND lowest{stream} {{}} ORDER BY key DESC"
        query = f"""SELECT part FROM parts WHERE peer = :peer AND lowest{stream} IS NOT NULL AND key
            BETWEEN ({newest.format("<= :first")}) AND ({newest.format("< :end")}) ORDER BY key"""
        values = {"peer": peer, "last": packed * ID_NODES + peer, "first": first, "end": end}
        parts = self._db.execute(query, values).fetchall() if packed else []
        return [run for (part,) in parts for run in packing.runs_in(peer, part) if run.stream == stream]

    def rows(self, after: int) -> Iterator[tuple[int, int, bytes]]:
        """The number, the time and the frames of each write after the first so many."""
        while writes := self.next_writes(after):
            yield from ((number, *write) for number, write in enumerate(writes, after + 1))
            after += len(writes)

    def next_writes(self, after: int) -> list[Write]:
        """Some of those that follow the first so many, if there are any."""
        logged = list(self._logged)  # before the file is read: a write may move there at any moment
        with self._transaction():
            stored = self._stored_writes(after)
            return stored or [write[2:4] for write in self.following(logged)[1] if write.number > after]

    def _stored_writes(self, after: int) -> list[Write]:
        if self._format == 1:
            return self._old_writes(after)
        last, times, parts = self._pack_after(after)
        writes = packing.by_write(times, parts) if times else self._batches_after(after)
        return writes[after - (last if times else self.last()[0]) :]

    def _old_writes(self, after: int) -> list[Write]:
        query = "SELECT time, frames FROM writes WHERE rowid > ? ORDER BY rowid LIMIT ?"
        return self._db.execute(query, (after, _OLD_ROWS)).fetchall()

    def _batches_after(self, after: int) -> list[Write]:
        batches = self._db.execute("SELECT * FROM batches WHERE last > ? ORDER BY last", (after,))
        return [write for row in batches for write in decode_batch(*row)]

    def _pack_after(self, after: int) -> tuple[int, list[int], list[tuple[int, bytes]]]:
        """The pack that holds the next write, if any: its last write, its writes' times, and each peer's part."""
        query = "SELECT last, times FROM packs WHERE last > ? ORDER BY last LIMIT 1"
        if self._format == 1 or (row := self._db.execute(query, (after,)).fetchone()) is None:
            return 0, [], []
        query = "SELECT peer, part FROM parts WHERE key >= ? AND key < ? ORDER BY key"
        parts = self._db.execute(query, (row[0] * ID_NODES, (row[0] + 1) * ID_NODES)).fetchall()
        return row[0], list(accumulate(msgpack.decode(zlib.decompress(row[1])))), parts

    # Writing. Each change is made all or none, and is durable when it returns.

    def append(self, time: int, frames: list[Frame]) -> None:
        self.overwrite(self.last()[0], [(time, _encode(frames))])

    def take_in(self, logged: list[NumberedWrite], pack: bool = True) -> int:
        """Add those that follow on. Returns the number of writes. A caller in a hurry may leave packing to the next."""
        with self._transaction("IMMEDIATE"):
            count, writes = self.following(logged)
            self._add([write[2:4] for write in writes], pack)
        return count

    def overwrite(self, after: int, writes: list[Write]) -> None:
        """Keep the first so many writes, and put these in place of the rest."""
        with self._transaction("IMMEDIATE"):
            if after < self.last()[0]:
                last, times, _ = self._pack_after(after)
                start = last - len(times) if times else self.last_packed()
                writes = self._stored_writes(start)[: after - start] + writes
                self._db.execute("DELETE FROM batches")
                self._db.execute("DELETE FROM packs WHERE last > ?", (start,))
                self._db.execute("DELETE FROM parts WHERE key >= ?", ((start + 1) * ID_NODES,))
            self._add(writes)

    def put_packs(self, packs: Packs) -> None:
        """In place of all that follows their start. It takes two changes."""
        self.overwrite(packs.after, [])
        with self._transaction("IMMEDIATE"):
            self._db.executemany("INSERT INTO packs VALUES (?, ?, ?, ?)", packs.rows)
            self._db.executemany("INSERT INTO parts VALUES (?, ?, ?, ?, ?, ?)", packs.parts)

    def _add(self, writes: list[Write], pack: bool = True) -> None:
        if not writes:
            return
        last, time = self.last()[0] + len(writes), writes[-1][0]
        batch = encode_batch(last, writes)
        (unpacked,) = self._db.execute("SELECT total(length(writes)) FROM batches").fetchone()
        if not pack or unpacked + len(batch) < PACK_SIZE:
            self._db.execute("INSERT INTO batches VALUES (?, ?, ?)", (last, time, batch))
            return
        writes, outlines = self._batches_after(0) + writes, self.packed()[1]
        self._db.execute("DELETE FROM batches")
        for part in sorted(packing.by_ledger(writes), key=lambda part: part.peer):
            for run in part.runs():
                packing.extend(outlines, run)
            row = last * ID_NODES + part.peer, part.peer, *part.lowest(), part.compressed()
            self._db.execute("INSERT INTO parts VALUES (?, ?, ?, ?, ?, ?)", row)
        steps = [later - earlier for earlier, later in pairwise([0, *(write[0] for write in writes)])]
        blobs = (zlib.compress(_encode(each), 1) for each in (steps, outlines))
        self._db.execute("INSERT INTO packs VALUES (?, ?, ?, ?)", (last, time, *blobs))

    @contextmanager
    def _transaction(self, kind: str = "") -> Iterator[None]:
        with self._db:
            self._db.execute(f"BEGIN {kind}")
            yield

    # Going back in time

    def roll_back(self, time: int, now: int) -> None:
        """The `rollback` and `wipe` faults: make the disk what it was at `time`, in microseconds.

        What it held until `now` is set aside, since a later fault may roll it back to before this one.
        """
        self._restore(time, self._put_aside(time, now))

    def roll_back_by_a_write(self, time: int, now: int) -> None:
        """The same for a disk that has copies: one write of time `now` follows the last that stays.

        It has the frames of any writes that come back from before an earlier rollback, and otherwise none.
        """
        aside = self._path.with_suffix(f".until-{self._put_aside(time, now)}")
        with closing(Store(aside, read_only=True, alone=True)) as earlier:
            if time >= 0:
                earlier.check()
            kept = earlier.count_by(time)
            shared = last_shared(0, kept, self.time_of, earlier.time_of)
            rows = islice(earlier.rows(shared), kept - shared)
            frames = [frame for _, _, write in rows for frame in _decode_frames(write)]
        self.overwrite(shared, [(now, _encode(frames))])

    def _put_aside(self, time: int, now: int) -> int:
        """Returns when the file was set aside that has the disk as it was at `time`."""
        if not exists(aside := self._path.with_suffix(f".until-{now}")):
            with_reserve(lambda: self.copy_to(aside))
        return min((at for at in self._set_aside() if at > time), default=now)

    def go_back(self, time: int) -> None:
        """Make the disk what it was at `time`, and forget all that has happened to it since."""
        later = sorted(at for at in self._set_aside() if at > time)
        self._restore(time, later[0] if later else None)
        for at in reversed(later):  # the earliest last, so that this can be interrupted and done again
            self._path.with_suffix(f".until-{at}").unlink()

    def _set_aside(self) -> list[int]:
        files = matching(self._path.parent, f"{self._path.stem}.until-*[0-9]")
        return [int(file.name.rpartition("-")[2]) for file in files]

    def copy_to(self, path: Path) -> None:
        draft = path.with_name(f"{path.name}.new")
        draft.unlink(missing_ok=True)
        with closing(connect(draft)) as copy:
            copy.execute("PRAGMA journal_mode = OFF")
            self._db.backup(copy)
        draft.replace(path)
        sync(path.parent)

    def _restore(self, time: int, set_aside_at: int | None) -> None:
        if set_aside_at is not None and time >= 0:
            aside = self._path.with_suffix(f".until-{set_aside_at}")
            with aside.open("rb") as file:
                if file.read(6) != b"SQLite":  # format 1 set aside a list of writes
                    return self.overwrite(0, [w for w in _decode_writes(aside.read_bytes()) if w[0] <= time])
            with closing(Store(aside, read_only=True, alone=True)) as earlier:
                earlier.check()
            with closing(connect(aside, immutable=1, mode="ro")) as copy:
                copy.backup(self._db)
            self._db.execute(f"PRAGMA user_version = {FORMAT}")
        self.overwrite(self.count_by(time), [])

    def count_by(self, time: int) -> int:
        """How many writes began by then."""
        query = "SELECT coalesce(max(last), 0) FROM packs WHERE time <= ?"
        packed: int = self._db.execute(query, (time,)).fetchone()[0]
        return packed + bisect_right(self._stored_writes(packed), time, key=lambda write: write[0])
