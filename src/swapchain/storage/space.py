"""What a write does when the run folder's file system is full.

A node waits for room. A host cannot wait, so it keeps a reserve: an allocated file, of which it frees a part
whenever one of its own small writes finds no room.
"""

import errno
import mmap
import os
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from time import sleep
from typing import Final, TypeVar

RESERVE_FILE: Final = "reserve"
_RESERVE: Final = 2 << 20  # bytes
_FIRST_PART: Final = 16 << 10
_RETRY: Final = 0.05  # wall seconds
_NO_ROOM: Final = (errno.ENOSPC, errno.EDQUOT)
_SQLITE_NO_ROOM: Final = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)

_T = TypeVar("_T")

# Both belong to a host, and the processes that it forks inherit them.
_reserve: Path | None = None
_full: Final = mmap.mmap(-1, 1)


def is_no_room(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in _NO_ROOM
    return getattr(error, "sqlite_errorcode", None) in _SQLITE_NO_ROOM


def allocate(file: int, size: int) -> bool:
    """Make the file at least this long, with blocks of its own. Returns whether there was room."""
    length = os.fstat(file).st_size
    try:
        if length < size:
            os.posix_fallocate(file, length, size - length)
    except OSError as error:
        if not is_no_room(error):
            raise
        return False
    return True


def when_there_is_room(write: Callable[[], _T]) -> _T:
    """For a node: try the write until it succeeds."""
    while True:
        try:
            return write()
        except (OSError, sqlite3.Error) as error:
            if not is_no_room(error):
                raise
        sleep(_RETRY)


def keep_reserve(folder: Path) -> None:
    """From now on, `with_reserve` draws on this folder's reserve, in this process and in its later children."""
    global _reserve
    _reserve = folder / RESERVE_FILE
    _reserve.touch()


def refill_reserve() -> bool:
    """Returns whether the reserve is whole."""
    assert _reserve is not None
    with _reserve.open("ab") as file:
        return allocate(file.fileno(), _RESERVE)


def with_reserve(write: Callable[[], _T]) -> _T:
    """Try the write with more and more of the reserve freed. It must be safe to repeat after it has failed."""
    part = _FIRST_PART
    while True:
        try:
            return write()
        except (OSError, sqlite3.Error) as error:
            if not (is_no_room(error) and _free(part)):
                raise
        part *= 2


def _free(part: int) -> bool:
    with suppress(OSError):
        if _reserve is not None and (size := _reserve.stat().st_size):
            os.truncate(_reserve, max(size - part, 0))
            return True
    return False


def announce_full(full: bool) -> None:
    """For a host: tell its nodes what it has found."""
    _full[0] = full


def announced_full() -> bool:
    return bool(_full[0])
