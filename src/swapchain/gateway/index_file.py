"""The SQLite file behind a site's request index, `traces/N.history`. It is made when it is first written.

It is only a view of the ledgers. A power cut may take its last changes, and a file that is damaged is thrown away.
SQLite does not notice pages of different ages, or changed bytes in a row. So each write also keeps a sum over all the
rows and the file's owner, which is worked out afresh when the file is opened or something else has written to it.
Simulated time waits for that, so a large file is spared it at a restart if `N.history-seal` shows that it is untouched.
"""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from itertools import repeat
from pathlib import Path
from typing import Any, Final
from zlib import crc32

from msgspec import Struct, msgpack

from swapchain.files.durable import boot_id
from swapchain.files.presence import exists
from swapchain.files.space import is_no_room
from swapchain.formats.entries import Summary
from swapchain.storage.database import connect

FORMAT: Final = 3
_LARGE: Final = 4 << 20  # bytes
_COLUMNS: Final = {
    "ended": ("peer", "app", "incoming", "key", "id", "status"),
    "verdicts": ("peer", "app", "cursor", "request", "line"),
    "marks": ("peer", "mark"),
}
# With the file to itself, SQLite maps nothing, so a full disk can only show as an error.
_SETUP: Final = f"""PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    PRAGMA temp_store = MEMORY; PRAGMA recursive_triggers = ON; BEGIN;
    CREATE TABLE IF NOT EXISTS ended (peer, app, incoming, key, id, status, PRIMARY KEY (peer, id));
    CREATE INDEX IF NOT EXISTS keys ON ended (peer, app, incoming, key);
    CREATE TABLE IF NOT EXISTS verdicts (peer, app, cursor, request, line, PRIMARY KEY (peer, app, cursor))
        WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS marks (peer PRIMARY KEY, mark);
    CREATE TABLE IF NOT EXISTS total AS SELECT 0 AS checksum;
    PRAGMA user_version = {FORMAT}; COMMIT;"""

_pack: Final = msgpack.Encoder().encode

Row = tuple[str | int | bytes | None, ...]  # with the types that SQLite gives back, so no `bool`


class Mark(Struct):
    summary: Summary
    cursors: dict[str, int]  # of each unfinished request's latest event
    skipped: int = 0  # positions, at restores


class IndexFile:
    """`owner` names the run and the site."""

    def __init__(self, path: Path, keep: bool, owner: str) -> None:
        self._path = path
        self._files = os.fspath(path), f"{path}-wal"
        self._seed = crc32(owner.encode())
        self._db: sqlite3.Connection | None = None
        self._seal = path.with_name(f"{path.name}-seal")
        self._sealed: list[object] = []  # the files' state after this site's last change
        self._total: object = None  # and their sum then
        self._boot = boot_id()
        try:
            if keep and exists(path):
                self._reopen()
                return
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # SQLite's message may quote the damage
            if is_no_room(error):
                self.close()
                raise
        self.close()
        self._remove()
        self._total = None

    def read(self, query: str, *values: object) -> list[Any]:
        try:
            self._check_if_touched()
            return self._db.execute(query, values).fetchall() if self._db else []
        except sqlite3.DatabaseError as error:
            self._mind_damage(error)
            raise

    def write(self, peer: str, anew: bool, ended: list[Row], verdicts: list[Row], mark: bytes | None) -> bool:
        """Adds to a peer's rows, or begins them `anew`. All or none. False if the disk does not take them."""
        marks: list[Row] = [(peer, mark)]
        added = sum(map(crc32, map(_pack, [*ended, *verdicts, *marks]), repeat(self._seed)))
        try:
            self._check_if_touched()
            with self._own_change(), self._db or self._open() as db:
                db.execute("BEGIN")
                for table in ("ended", "verdicts") if anew else ():
                    db.execute(f"DELETE FROM {table} WHERE peer = ?", (peer,))
                db.executemany("INSERT INTO ended VALUES (?, ?, ?, ?, ?, ?)", ended)
                db.executemany("INSERT INTO verdicts VALUES (?, ?, ?, ?, ?)", verdicts)
                db.executemany("REPLACE INTO marks VALUES (?, ?)", marks)
                db.execute("UPDATE total SET checksum = checksum + ?", (added,))
                total = _total(db)
        except sqlite3.OperationalError:
            return False
        except sqlite3.DatabaseError as error:
            self._mind_damage(error)
            raise
        self._total = total
        return True

    def close(self) -> None:
        if self._db:
            with self._own_change() if self._sealed == self._state() else nullcontext():
                self._db.close()
            self._db = None

    def _reopen(self) -> None:
        untouched = False
        with suppress(OSError, UnicodeDecodeError):
            untouched = self._path.stat().st_size >= _LARGE and self._seal.read_text() == repr(self._state())
        self._total = _total(self._open())
        if untouched:
            self._renew_seal()
        self._check_if_touched()

    def _check_if_touched(self) -> None:
        if self._db and self._sealed != self._state():
            self._db.execute("PRAGMA shrink_memory")  # what it has kept may hide the change
            if not _is_whole(self._db) or self._total not in (None, _total(self._db)):
                raise sqlite3.DatabaseError(f"{self._path}: is not as its site wrote it")
            self._renew_seal()

    def _state(self) -> list[object]:
        """Any write changes it, and so does a power cut."""
        state: list[object] = [self._boot, self._seed]
        for file in self._files:
            try:
                found = os.stat(file)
            except OSError:
                continue
            state += found.st_ino, found.st_size, found.st_ctime_ns
        return state

    @contextmanager
    def _own_change(self) -> Iterator[None]:
        try:
            yield
        finally:
            self._renew_seal()

    def _renew_seal(self) -> None:
        self._sealed = self._state()
        with suppress(OSError):  # an old seal fits no longer
            if self._path.stat().st_size >= _LARGE:
                self._seal.write_text(repr(self._sealed))

    def _open(self) -> sqlite3.Connection:
        db = connect(self._path)
        try:
            db.execute("PRAGMA locking_mode = EXCLUSIVE")
            found = db.execute("PRAGMA user_version").fetchone()[0]
            if found not in (0, FORMAT):
                raise sqlite3.DatabaseError(f"{self._path}: has format {found}")
            db.executescript(_SETUP)
            db.create_function("digest", -1, lambda *row: crc32(_pack(row), self._seed))
            for table in _COLUMNS:
                db.execute(
                    f"CREATE TEMP TRIGGER {table}_deleted AFTER DELETE ON {table} "
                    f"BEGIN UPDATE total SET checksum = checksum - {_digest(table, 'old')}; END"
                )
        except BaseException:
            db.close()
            raise
        self._db = db
        return db

    def _mind_damage(self, error: sqlite3.DatabaseError) -> None:
        """The site then fails, and its next incarnation builds the index anew."""
        if not isinstance(error, sqlite3.OperationalError):
            self._remove()

    def _remove(self) -> None:
        for file in self._files:
            Path(file).unlink(missing_ok=True)


def _digest(table: str, row: str) -> str:
    return f"digest({', '.join(f'{row}.{column}' for column in _COLUMNS[table])})"


def _total(db: sqlite3.Connection) -> object:
    return db.execute("SELECT max(checksum) FROM total").fetchone()[0]


def _is_whole(db: sqlite3.Connection) -> bool:
    """The first check compares SQLite's indexes with the rows, and the second the rows with what was written."""
    sums = " + ".join(f"(SELECT coalesce(sum({_digest(each, each)}), 0) FROM {each})" for each in _COLUMNS)
    if db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
        return False
    return db.execute(f"SELECT checksum = {sums} FROM total").fetchall() == [(1,)]
