"""Where a machine keeps the mirrors of other machines' disks: `DIR/mirrors.db`, served by a process of its own.

Its table has no index, so that a commit only adds to the end of the file, however many sites have written.
"""

import socket
import sqlite3
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from threading import Lock
from typing import Final

from msgspec import Struct

from swapchain.cluster.net.rpc import RpcConnection, serve
from swapchain.errors import BadInput
from swapchain.files.space import log
from swapchain.storage.database import connect
from swapchain.storage.salvage import beside, keep_aside
from swapchain.storage.soundness import is_damage, with_sum, without_sum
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


Request = Attach | Append | GetLastWrites | FetchWrites | KeepCopy


def _open(path: Path) -> sqlite3.Connection:
    db = connect(path)
    if db.execute("PRAGMA user_version").fetchone()[0] > FORMAT:
        raise BadInput(f"{path}: has a newer format than this swapchain's {FORMAT}; upgrade")
    db.executescript(
        f"""PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; BEGIN; PRAGMA user_version = {FORMAT};
        CREATE TABLE IF NOT EXISTS writes (site, place, time, frames); COMMIT;"""
    )
    return db


def _open_anew(path: Path, damage: Exception) -> sqlite3.Connection:
    """The other machines then send their disks again."""
    aside = keep_aside([beside(path, "-shm"), beside(path, "-wal"), path], path.parent)
    log(f"{path}: is damaged ({damage}), and starts again empty. The file is kept in {aside}.")
    return _open(path)


def _row(write: MirroredWrite) -> MirroredWrite:
    site, number, time, frames = write
    return site, number - 1, time, with_sum(site + number + time, frames)


def hand_in(path: Path, disks: dict[int, Path]) -> None:
    """While no server runs: make these sites' disks their mirrors here."""
    with closing(_open(path)) as db, db:
        db.execute("BEGIN")
        for site, disk in disks.items():
            db.execute("DELETE FROM writes WHERE site = ?", (site,))
            with closing(Store(disk)) as store:
                count = 0
                while writes := store.writes(count, _FETCH):
                    rows = [_row((site, number, *write)) for number, write in enumerate(writes, count + 1)]
                    db.executemany("INSERT INTO writes VALUES (?, ?, ?, ?)", rows)
                    count += len(writes)


class MirrorServer:
    """`on_complete` is given the rank of each machine whose mirror here has become complete.

    `on_empty` is called if the file was missing or damaged, so that no mirror here is complete any longer.
    """

    def __init__(
        self,
        path: Path,
        listener: socket.socket,
        key: bytes,
        on_complete: Callable[[int], None] = lambda rank: None,
        on_empty: Callable[[], None] = lambda: None,
    ) -> None:
        self._path = path
        self._on_empty = on_empty
        if not path.exists():
            on_empty()
        try:
            self._db = _open(path)
        except sqlite3.DatabaseError as error:
            if not is_damage(error):
                raise
            self._start_again(error)
        self._on_complete = on_complete
        self._lock = Lock()
        self._attached: dict[RpcConnection, int] = {}
        self._in_use: set[int] = set()  # the sites for which some machine has attached
        self._positions: dict[int, Position] = {}
        self._known = False  # whether the positions are those of the file
        serve(listener, key, self._handle)

    def _handle(self, connection: RpcConnection) -> None:
        request = connection.receive(Request)
        appends = [request] if isinstance(request, Append) else []
        while appends and connection.has_message():
            appends.append(connection.receive(Append))
        with self._lock:
            try:
                if not self._known:
                    query = "SELECT site, max(place) + 1, time FROM writes GROUP BY site"
                    self._positions = {site: (count, time) for site, count, time in self._db.execute(query)}
                    self._known = True
                answer = self._append(connection, appends) if appends else self._answer(connection, request)
            except sqlite3.DatabaseError as error:  # such as a full disk: the caller tries another machine
                self._known = False
                if is_damage(error):
                    self._attached.clear()
                    self._db.close()
                    self._start_again(error)
                raise ConnectionAbortedError from error
        connection.send(answer)

    def _start_again(self, damage: Exception) -> None:
        self._on_empty()
        self._db = _open_anew(self._path, damage)

    def _answer(
        self, connection: RpcConnection, request: Attach | GetLastWrites | FetchWrites | KeepCopy
    ) -> object:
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
            self._db.execute("BEGIN")
            for append in appends:
                for write in append.writes:
                    site, number, time, _ = write
                    if number <= self._positions.get(site, NO_WRITE)[0]:
                        self._db.execute(
                            "DELETE FROM writes WHERE site = ? AND place >= ? - 1", (site, number)
                        )
                    self._db.execute("INSERT INTO writes VALUES (?, ?, ?, ?)", _row(write))
                    self._positions[site] = number, time
        if any(append.complete for append in appends):
            self._on_complete(self._attached[connection])
        return len(appends)

    def _keep_copy(self, writes: list[MirroredWrite]) -> None:
        site, count, time, _ = writes[-1]
        if site not in self._in_use and time > self._positions.get(site, NO_WRITE)[1]:
            with self._db:
                self._db.execute("BEGIN")
                self._db.execute("DELETE FROM writes WHERE site = ?", (site,))
                self._db.executemany("INSERT INTO writes VALUES (?, ?, ?, ?)", map(_row, writes))
            self._positions[site] = count, time

    def _position(self, site: int, most: int) -> Position:
        if (position := self._positions.get(site, NO_WRITE))[0] <= most:
            return position
        query = "SELECT place + 1, time FROM writes WHERE site = ? AND place = ?"
        return self._db.execute(query, (site, most - 1)).fetchone() or NO_WRITE

    def _fetch(self, request: FetchWrites) -> tuple[list[MirroredWrite], int]:
        writes: list[MirroredWrite] = []
        sites, last, size = set(request.sites), request.row, 0
        query = "SELECT site, place + 1, time, frames, rowid FROM writes WHERE rowid > ? ORDER BY rowid"
        with closing(self._db.execute(query, (last,))) as rows:
            for row in rows:
                if row[0] in sites:
                    writes.append((row[0], row[1], row[2], without_sum(sum(row[:3]), row[3])))
                    last, size = row[4], size + len(row[3])
                    if size >= _FETCH:
                        break
        return writes, last
