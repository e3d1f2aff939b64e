"""The nameless SQLite file behind a site's request index. No write to it can meet a full disk.

It holds one transaction that never ends, so SQLite writes a page only when its cache overflows. The file is
allocated ahead of those writes, and for as long as that fails, the cache may grow instead.
"""

import os
from pathlib import Path
from typing import Final

from swapchain.files.space import allocate
from swapchain.storage.database import connect

_PAGE: Final = 4096  # bytes
_CACHE: Final = 500  # pages
_ANY_CACHE: Final = 2**30
_CHECK_EVERY: Final = 16  # writes
_AHEAD: Final = 256  # pages; a write adds a page or none, and a few if it splits its trees up to their roots


class IndexFile:
    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
        self._db = connect(path, nolock=1)
        self._db.executescript(
            f"""PRAGMA page_size = {_PAGE}; PRAGMA cache_size = {_CACHE}; PRAGMA journal_mode = OFF;
            PRAGMA synchronous = OFF; PRAGMA temp_store = MEMORY; BEGIN;"""
        )
        path.unlink()
        self.read = self._db.execute
        self._writes = 0
        self._cache = _CACHE

    def write(self, statement: str, values: tuple[object, ...] = ()) -> None:
        self._db.execute(statement, values)
        self._writes += 1
        if not self._writes % _CHECK_EVERY:
            pages = self._db.execute("PRAGMA page_count").fetchone()[0] + _AHEAD
            if pages > _CACHE:
                room = allocate(self._file, (pages // _AHEAD + 1) * _AHEAD * _PAGE)
                self._resize_cache(_CACHE if room else _ANY_CACHE)

    def close(self) -> None:
        self._db.close()
        os.close(self._file)

    def _resize_cache(self, pages: int) -> None:
        if pages != self._cache:
            self._cache = pages
            self._db.execute(f"PRAGMA cache_size = {pages}")
