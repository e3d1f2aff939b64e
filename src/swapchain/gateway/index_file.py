"""The SQLite file behind a site's request index, `traces/N.history`. It is made when it is first written.

It is only a view of the ledgers. A power cut may take its last changes, and a file that is damaged is thrown away.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final

from swapchain.storage.database import connect

FORMAT: Final = 1
# With the file to itself, SQLite maps nothing, so a full disk can only show as an error.
_SETUP: Final = f"""PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    PRAGMA temp_store = MEMORY; BEGIN;
    CREATE TABLE IF NOT EXISTS ended (peer, app, incoming, key, id, status, PRIMARY KEY (peer, id));
    CREATE INDEX IF NOT EXISTS keys ON ended (peer, app, incoming, key);
    CREATE TABLE IF NOT EXISTS verdicts (peer, app, cursor, request, line, PRIMARY KEY (peer, app, cursor))
        WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS marks (peer PRIMARY KEY, mark);
    PRAGMA user_version = {FORMAT}; COMMIT;"""

Change = tuple[str, Iterable[tuple[object, ...]]]  # a statement, and its rows


class IndexFile:
    def __init__(self, path: Path, keep: bool) -> None:
        self._path = path
        self._db: sqlite3.Connection | None = None
        if keep and path.exists():
            try:
                self._open()
                return
            except sqlite3.OperationalError:  # such as a full disk
                raise
            except sqlite3.DatabaseError:
                pass
        self._remove()

    def read(self, query: str, *values: object) -> list[Any]:
        with self._minding_damage():
            return self._db.execute(query, values).fetchall() if self._db else []

    def write(self, changes: list[Change]) -> bool:
        """All or none. False if the disk does not take them."""
        try:
            with self._minding_damage(), self._db or self._open() as db:
                db.execute("BEGIN")
                for statement, rows in changes:
                    db.executemany(statement, rows)
        except sqlite3.OperationalError:
            return False
        return True

    def close(self) -> None:
        if self._db:
            self._db.close()

    def _open(self) -> sqlite3.Connection:
        db = connect(self._path)
        try:
            db.execute("PRAGMA locking_mode = EXCLUSIVE")
            found = db.execute("PRAGMA user_version").fetchone()[0]
            if found not in (0, FORMAT):
                raise sqlite3.DatabaseError(f"{self._path}: has format {found}")
            db.executescript(_SETUP)
        except sqlite3.Error:
            db.close()
            raise
        self._db = db
        return db

    @contextmanager
    def _minding_damage(self) -> Iterator[None]:
        """The site then fails, and its next incarnation builds the index anew."""
        try:
            yield
        except sqlite3.DatabaseError as error:
            if not isinstance(error, sqlite3.OperationalError):
                self._remove()
            raise

    def _remove(self) -> None:
        for suffix in ("", "-wal"):
            self._path.with_name(self._path.name + suffix).unlink(missing_ok=True)
