"""What a write does when the run folder's file system is full.

A node waits for room. A host cannot wait, so it keeps a reserve: an allocated file, of which it frees a part
whenever one of its own small writes finds no room.
"""

import errno
import fcntl
import mmap
import os
import sqlite3
import time
from array import array
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from typing import Final, TypeVar

_RESERVE: Final = 2 << 20  # bytes
_ENOUGH: Final = 512 << 10  # with less than this free besides the reserve, a disk counts as full
_FIRST_PART: Final = 16 << 10
_RETRY: Final = 0.05  # wall seconds
NO_ROOM: Final = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_SQLITE_NO_ROOM: Final = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)
_FS_IOC_GETFLAGS: Final = 0x80086601
_FS_IOC_SETFLAGS: Final = 0x40086602
_FS_NOCOW_FL: Final = 0x00800000

_T = TypeVar("_T")

# Both belong to a host, and the processes that it forks inherit them.
_reserve: Path | None = None
_flags: Final = mmap.mmap(-1, 2)
_FULL: Final = 0  # set by the host
_WAITING: Final = 1  # set by any node that waits for room, and cleared by the host


def is_no_room(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in NO_ROOM
    code = getattr(error, "sqlite_errorcode", None)
    # SQLite does not say why it could not make a file, which on XFS takes room too.
    return code in _SQLITE_NO_ROOM or (code == sqlite3.SQLITE_CANTOPEN and announced_full())


def error_number(error: OSError | sqlite3.Error) -> int:
    """What a failed write of either kind comes to."""
    if isinstance(error, OSError) and error.errno:
        return error.errno
    return errno.ENOSPC if is_no_room(error) else errno.EIO


def extend(file: int, size: int) -> None:
    """Make the file at least this long, with blocks of its own. Some file systems want room even to do nothing.

    It must be open for reading and writing, and not for appending: where a file system has no `fallocate`, the C
    library writes a byte into each block.
    """
    length = os.fstat(file).st_size
    if length < size:
        os.posix_fallocate(file, length, size - length)


def allocate(file: int, size: int) -> bool:
    """`extend`, if there is room for that."""
    return succeeds(lambda: extend(file, size))


def overwrite_in_place(folder: Path) -> None:
    """As `chattr +C`: btrfs would otherwise need new room for each write to the folder's future files.

    File systems that do not know the flag refuse it, and most of them overwrite in place anyway.
    """
    file, flags = os.open(folder, os.O_RDONLY), array("i", [0])
    with suppress(OSError):
        fcntl.ioctl(file, _FS_IOC_GETFLAGS, flags)
        flags[0] |= _FS_NOCOW_FL
        fcntl.ioctl(file, _FS_IOC_SETFLAGS, flags)
    os.close(file)


def when_there_is_room(write: Callable[[], _T], meanwhile: Callable[[], None] = lambda: None) -> _T:
    """For a node: try the write until it succeeds."""
    while True:
        try:
            return write()
        except (OSError, sqlite3.Error) as error:
            if not is_no_room(error):
                raise
        _flags[_WAITING] = True
        meanwhile()
        time.sleep(_RETRY)


def keep_reserve(folder: Path) -> None:
    """From now on, `with_reserve` draws on this folder's reserve, in this process and in its later children."""
    global _reserve
    _reserve = folder / "reserve"


def drop_reserve() -> None:
    if _reserve is not None:
        _reserve.unlink(missing_ok=True)


def has_room(folder: Path) -> bool:
    """For a host: refill the reserve, and try to allocate more. Unlike `statvfs`, that also notices a quota."""

    def probe() -> None:
        assert _reserve is not None
        _reserve.touch()
        with _reserve.open("r+b") as reserve, TemporaryFile(dir=folder) as spare:
            extend(reserve.fileno(), _RESERVE)
            extend(spare.fileno(), _ENOUGH)

    waiting, _flags[_WAITING] = _flags[_WAITING], False
    return succeeds(probe) and not waiting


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


def log(message: str) -> None:
    """Write a line to standard error, which for a host is `host.log`. It never fails."""
    rest = f"{time.strftime('%F %T')} {message}\n".encode(errors="backslashreplace")
    with suppress(OSError):
        while rest:
            rest = rest[with_reserve(partial(os.write, 2, rest)) :]


def announce_full(full: bool) -> None:
    """For a host: tell its nodes what it has found."""
    _flags[_FULL] = full


def announced_full() -> bool:
    return bool(_flags[_FULL])


def succeeds(write: Callable[[], None]) -> bool:
    """False if there was no room for it."""
    try:
        write()
    except OSError as error:
        if not is_no_room(error):
            raise
        return False
    return True


def _free(part: int) -> bool:
    with suppress(OSError):
        if _reserve is not None and (size := _reserve.stat().st_size):
            os.truncate(_reserve, max(size - part, 0))
            return True
    return False
