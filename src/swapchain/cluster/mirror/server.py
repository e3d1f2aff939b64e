"""Where a machine keeps the mirrors of other machines' disks: `DIR/mirrors.db`, served by a process of its own.

Its table has no index, so that a commit only adds to the end of the file, however many sites have written.
"""

import socket
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from threading import Lock, get_ident
from time import clock_gettime, pthread_getcpuclockid
from typing import Final

from msgspec import DecodeError, Raw, Struct, msgpack

from swapchain.cluster.mirror.copies import Copies
from swapchain.cluster.net.rpc import RpcConnection, serve
from swapchain.errors import BadInput
from swapchain.files.space import log
from swapchain.storage.database import connect
from swapchain.storage.salvage import beside, keep_aside, plain_copy
from swapchain.storage.soundness import Damaged, expect, is_damage, with_sum, without_sum
from swapchain.storage.store import FORMAT, NO_WRITE, Position, Store

_FETCH: Final = 8 << 20  # bytes

MirroredWrite = tuple[int, int, int, bytes]  # its site, its number there, its time and its frames


class Attach(Struct, tag=True):
    """From now on only this connection may write for the machine.

    `counts` are how many writes each of its sites has. Answered with the mirror's `Position`s, up to those counts.
    """

    rank: int
    counts: dict[int, int]


class Append(Struct, tag=True):
    """Each write takes the place of any with its number or a higher one.

    Those that have come together share a sync, and then one answer, which is how many they were.
    """

    writes: list[MirroredWrite]
    complete: bool = False  # the mirror has caught up


class GetLastWrites(Struct, tag=True):
    """From a machine that starts again. Answered with the time of each site's last write."""

    rank: int
    sites: list[int]


class FetchWrites(Struct, tag=True):
    """Answered with these sites' next writes after this row, and the row of the last."""

    sites: list[int]
    row: int


class KeepCopy(Struct, tag=True):
    """All the writes of one site of a lost machine. Answered with None.

    They take the place of an older mirror, in one commit, unless the site's heir has attached since.
    """

    writes: list[MirroredWrite]


class TrustCopy(Struct, tag=True):
    """The mirror of this lost machine has been brought up to a copy that is not in doubt. Answered with None."""

    rank: int


class GetProgress(Struct, tag=True):
    """Answered at once, with a number that changes for as long as the server is at work on any other request."""


Question = Attach | GetLastWrites | FetchWrites | KeepCopy | TrustCopy
Request = Append | Question | GetProgress


def _open(path: Path) -> sqlite3.Connection:
    db = connect(path)
    if (version := _format_of(db)) > FORMAT:
        raise BadInput(f"{path}: has a newer format than this swapchain's {FORMAT}; upgrade")
    db.executescript(
        f"""PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; BEGIN; PRAGMA user_version = {version or FORMAT};
        CREATE TABLE IF NOT EXISTS writes (site, place, time, frames); COMMIT;"""
    )
    return db


def _format_of(db: sqlite3.Connection) -> int:
    return int(db.execute("PRAGMA user_version").fetchone()[0])


def _begin_writing(db: sqlite3.Connection) -> None:
    """Only this raises the format, so an older swapchain can still use a file after a host that never joined."""
    db.execute("BEGIN")
    if _format_of(db) < FORMAT:
        db.execute(f"PRAGMA user_version = {FORMAT}")


def _open_anew(path: Path, why: str) -> sqlite3.Connection:
    """The other machines then send their disks again."""
    aside = keep_aside([beside(path, "-shm"), beside(path, "-wal"), path], path.parent)
    log(f"{path}: {why}, and starts again empty. What is left of it is kept in {aside}.")
    return _open(path)


def _row(write: MirroredWrite) -> MirroredWrite:
    site, number, time, frames = write
    return site, number - 1, time, with_sum(site + number + time, frames)


def _frames_of(site: int, number: int, time: int, stored: bytes) -> bytes:
    """A row that seems to be from before there were sums must at least be a list."""
    try:
        if (frames := without_sum(site + number + time, stored)) == stored:
            msgpack.decode(frames, type=list[Raw])
    except (DecodeError, TypeError) as error:
        raise Damaged("a row holds no write") from error
    return frames


def _checked_positions(db: sqlite3.Connection) -> dict[int, Position]:
    expect(db.execute("PRAGMA quick_check").fetchone() == ("ok",), "a page is wrong")
    positions: dict[int, Position] = {}
    with closing(db.execute("SELECT site, place + 1, time, frames FROM writes ORDER BY rowid")) as rows:
        for site, number, time, frames in rows:
            _frames_of(site, number, time, frames)
            expect(number == positions.get(site, NO_WRITE)[0] + 1, "a write is missing")
            positions[site] = number, time
    return positions


def _is_damaged(path: Path) -> bool:
    """SQLite also calls a file malformed if a read fails. A plain copy raises that error, so only a copy is judged."""
    try:
        with plain_copy(path) as copy, closing(_open(copy)) as db:
            _checked_positions(db)
            return False
    except sqlite3.DatabaseError as error:
        return is_damage(error)


def drop_if_damaged(path: Path, copies: Copies) -> None:
    """While no server runs."""
    if not path.exists():
        copies.lose_mirrors()
    elif _is_damaged(path):
        copies.lose_mirrors()
        _open_anew(path, "is damaged").close()


def hand_in(path: Path, disks: dict[int, Path]) -> None:
    """While no server runs: make these sites' disks their mirrors here, unless those have a later write."""
    with closing(_open(path)) as db, db:
        _begin_writing(db)
        mirrored = dict(db.execute("SELECT site, max(time) FROM writes GROUP BY site"))
        for site, disk in disks.items():
            with closing(Store(disk)) as store:
                if store.last()[1] < mirrored.get(site, -1):
                    continue
                db.execute("DELETE FROM writes WHERE site = ?", (site,))
                count = 0
                while writes := store.writes(count, _FETCH):
                    rows = [_row((site, number, *write)) for number, write in enumerate(writes, count + 1)]
                    db.executemany("INSERT INTO writes VALUES (?, ?, ?, ?)", rows)
                    count += len(writes)


class MirrorServer:
    """It keeps `copies` informed of which mirrors are whole."""

    def __init__(self, path: Path, listener: socket.socket, key: bytes, copies: Copies) -> None:
        self._path = path
        self._copies = copies
        if not path.exists():
            copies.lose_mirrors()
        try:
            self._db = _open(path)
        except sqlite3.DatabaseError as error:
            if not (is_damage(error) and _is_damaged(path)):
                raise
            self._start_again(f"is damaged ({error})")
        self._inode = self._find_file()
        self._lock = Lock()
        self._cpu_clock = pthread_getcpuclockid(get_ident())  # of the thread that last took the lock
        self._attached: dict[RpcConnection, int] = {}
        self._in_use: set[int] = set()  # the sites for which some machine has attached
        self._positions: dict[int, Position] = {}
        self._known = False  # whether the positions are those of the file
        serve(listener, key, self._handle)

    def _handle(self, connection: RpcConnection) -> None:
        if isinstance(request := connection.receive(Request), GetProgress):
            connection.send(self._progress())
            return
        appends = [request] if isinstance(request, Append) else []
        while appends and connection.has_message():
            appends.append(connection.receive(Append))
        with self._lock:
            self._cpu_clock = pthread_getcpuclockid(get_ident())
            try:
                self._check_file()
                answer = self._append(connection, appends) if appends else self._answer(connection, request)
            except sqlite3.DatabaseError as error:  # such as a full disk: the caller tries another machine
                self._known = False
                if is_damage(error) and _is_damaged(self._path):
                    self._drop_file(f"is damaged ({error})")
                elif is_damage(error):
                    self._db.close()
                    self._db = _open(self._path)
                raise ConnectionAbortedError from error
        connection.send(answer)

    def _progress(self) -> float:
        with suppress(OSError):  # the thread has ended
            return clock_gettime(self._cpu_clock)
        return 0.0

    def _check_file(self) -> None:
        """Somebody may have deleted it, or put an older one in its place. A new server checks every row."""
        if self._find_file() != self._inode:
            self._drop_file("was deleted or replaced")
        if not self._known:
            self._positions = _checked_positions(self._db)
            site, time = self._copies.last_write
            if self._positions.get(site, NO_WRITE)[1] < time:
                log(
                    f"{self._path}: is older than it was, so its mirrors count only once they are filled again."
                )
                self._attached.clear()
                self._copies.lose_mirrors()
            self._known = True

    def _find_file(self) -> int | None:
        with suppress(FileNotFoundError):
            return self._path.stat().st_ino
        return None

    def _drop_file(self, why: str) -> None:
        self._known, self._inode = False, -1  # so that this is done again if it fails
        self._attached.clear()
        self._db.close()
        self._start_again(why)
        self._inode = self._find_file()

    def _start_again(self, why: str) -> None:
        self._copies.lose_mirrors()
        self._db = _open_anew(self._path, why)

    def _answer(self, connection: RpcConnection, request: Question) -> object:
        if isinstance(request, TrustCopy):
            self._copies.trust(request.rank)
            return None
        if isinstance(request, KeepCopy):
            self._keep_copy(request.writes)
            return None
        if isinstance(request, FetchWrites):
            return self._fetch(request)
        self._attached = {other: rank for other, rank in self._attached.items() if rank != request.rank}
        if isinstance(request, Attach):
            self._attached[connection] = request.rank
            self._in_use.update(request.counts)
            return {site: self._position(site, count) for site, count in request.counts.items()}
        return {site: self._positions.get(site, NO_WRITE)[1] for site in request.sites}

    def _append(self, connection: RpcConnection, appends: list[Append]) -> int:
        if connection not in self._attached:  # a delayed write must not undo later ones
            raise ConnectionAbortedError
        with self._db:
            _begin_writing(self._db)
            for append in appends:
                for write in append.writes:
                    site, number, time, _ = write
                    if number <= self._positions.get(site, NO_WRITE)[0]:
                        self._db.execute(
                            "DELETE FROM writes WHERE site = ? AND place >= ? - 1", (site, number)
                        )
                    self._db.execute("INSERT INTO writes VALUES (?, ?, ?, ?)", _row(write))
                    self._positions[site] = number, time
        if writes := [write for append in appends for write in append.writes]:
            self._copies.last_write = writes[-1][0], writes[-1][2]
        if any(append.complete for append in appends):
            self._copies.hold(self._attached[connection])
        return len(appends)

    def _keep_copy(self, writes: list[MirroredWrite]) -> None:
        site, count, time, _ = writes[-1]
        if site not in self._in_use and time > self._positions.get(site, NO_WRITE)[1]:
            with self._db:
                _begin_writing(self._db)
                self._db.execute("DELETE FROM writes WHERE site = ?", (site,))
                self._db.executemany("INSERT INTO writes VALUES (?, ?, ?, ?)", map(_row, writes))
            self._positions[site] = count, time
            self._copies.last_write = site, time

    def _position(self, site: int, most: int) -> Position:
        if (position := self._positions.get(site, NO_WRITE))[0] <= most:
            return position
        query = "SELECT place + 1, time FROM writes WHERE site = ? AND place = ?"
        return self._db.execute(query, (site, most - 1)).fetchone() or NO_WRITE

    def _fetch(self, request: FetchWrites) -> tuple[list[MirroredWrite], int]:
        if not request.row and _checked_positions(self._db) != self._positions:
            self._drop_file("no longer holds what was written to it")
            raise ConnectionAbortedError
        writes: list[MirroredWrite] = []
        sites, last, size = set(request.sites), request.row, 0
        query = "SELECT site, place + 1, time, frames, rowid FROM writes WHERE rowid > ? ORDER BY rowid"
        with closing(self._db.execute(query, (last,))) as rows:
            for row in rows:
                frames = _frames_of(*row[:4])  # of every row, since the damage may be in its site
                if row[0] in sites:
                    writes.append((row[0], row[1], row[2], frames))
                    last, size = row[4], size + len(row[3])
                    if size >= _FETCH:
                        break
        return writes, last
