"""What a write does when the run folder's file system is full or failing.

A node waits until the write works. A host cannot wait, so it tries again later, and it keeps a reserve: an allocated
file, of which it frees a part whenever one of its own small writes finds no room. Whichever process meets an I/O
error notes it here, where all of the host's processes see it for as long as it keeps coming.
"""

import errno
import fcntl
import mmap
import os
import sqlite3
import struct
import time
from array import array
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Final, TypeVar

from swapchain.files.held_folder import with_names

_RESERVE: Final = 2 << 20  # bytes
ENOUGH: Final = 512 << 10  # with less than this free besides the reserve, a disk counts as full
_FIRST_PART: Final = 16 << 10
_RETRY: Final = 0.05  # wall seconds
NO_ROOM: Final = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_SQLITE_NO_ROOM: Final = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)
_FAILING: Final = (
    errno.EIO,
    errno.EROFS,
    errno.ESTALE,
    errno.ETIMEDOUT,
    errno.ENODEV,
    errno.ENXIO,
    errno.EBADMSG,
    errno.ENOTCONN,
    117,  # EUCLEAN and EREMOTEIO, which only Linux names
    121,
)
_SQLITE_FAILING: Final = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_PROTOCOL)
_NOTE_LASTS: Final = 0.3  # wall seconds, which are several tries
_MOST_UNLOGGED: Final = 1 << 16  # bytes
_MAPPED: Final = 64 << 10  # bytes, more than SQLite maps beside a file
_FS_IOC_GETFLAGS: Final = 0x80086601
_FS_IOC_SETFLAGS: Final = 0x40086602
_FS_NOCOW_FL: Final = 0x00800000

_T = TypeVar("_T")

# Both belong to a host, and the processes that it forks inherit them.
_reserve: Path | None = None
_flags: Final = mmap.mmap(-1, 2)
_FULL: Final = 0  # set by the host
_WAITING: Final = 1  # set by any node that waits for room, and cleared by the host
_NOTE: Final = struct.Struct("dq")  # when an I/O error was last met, and its number
_note: Final = mmap.mmap(-1, _NOTE.size)
_unlogged: Final = bytearray()
_no_room_at = 0.0  # when this process last found none


def is_no_room(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in NO_ROOM
    code = getattr(error, "sqlite_errorcode", None)
    # SQLite does not say why it could not make a file, which on XFS takes room too.
    return code in _SQLITE_NO_ROOM or (code == sqlite3.SQLITE_CANTOPEN and announced_full())


def is_passing(error: BaseException) -> bool:
    """Whether it comes from a full or failing disk, so that the same call may work later. An I/O error is noted."""
    global _no_room_at
    if is_no_room(error):
        _no_room_at = time.monotonic()
        return True
    if isinstance(error, OSError):
        number = error.errno if error.errno in _FAILING else None
    else:
        number = errno.EIO if getattr(error, "sqlite_errorcode", 0) & 0xFF in _SQLITE_FAILING else None
    if number:
        _NOTE.pack_into(_note, 0, time.monotonic(), number)
    return bool(number)


def io_error() -> int:
    """The number of the I/O error that some process of this host is meeting, or 0."""
    when, number = _NOTE.unpack_from(_note)
    return int(number) if time.monotonic() < when + _NOTE_LASTS else 0


def is_failing() -> bool:
    """Whether a write that waits does so for an I/O error, however long ago that was met, and not for room."""
    when, number = _NOTE.unpack_from(_note)
    return not announced_full() and number != 0 and (when > _no_room_at or io_error() != 0)


def in_trouble() -> bool:
    """Whether the disk is full or failing."""
    return announced_full() or io_error() != 0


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
    """`extend`, if the disk takes that."""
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


def try_to_map(folder: Path) -> None:
    """Before SQLite opens a file here. Fails if there is no room for what that would map.

    SQLite allocates only one block of each page. With smaller blocks, a full disk would then show as a SIGBUS.
    """
    if os.statvfs(folder).f_frsize < mmap.PAGESIZE:
        with TemporaryFile(dir=f"{folder}/.") as probe:
            extend(probe.fileno(), _MAPPED)


class Probe:
    """Finds out whether a folder takes writes, by overwriting one byte of a file that has no name."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._file: IO[bytes] | None = None

    def error(self) -> int:
        """Its number, or 0."""
        try:
            self._file = self._file or TemporaryFile(dir=f"{self._folder}/.")  # noqa: SIM115
            os.pwrite(self._file.fileno(), b"\0", 0)
        except OSError as error:
            return error_number(error) if is_passing(error) else 0
        return 0


def when_it_works(write: Callable[[], _T], meanwhile: Callable[[], None] = lambda: None) -> _T:
    """For a node: try the write until it succeeds."""
    while True:
        try:
            return write()
        except (OSError, sqlite3.Error) as error:
            if not is_passing(error):
                raise
            if is_no_room(error):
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
        with _reserve.open("r+b") as reserve, TemporaryFile(dir=f"{folder}/.") as spare:
            extend(reserve.fileno(), _RESERVE)
            extend(spare.fileno(), ENOUGH)

    waiting, _flags[_WAITING] = _flags[_WAITING], False
    return (succeeds(probe) or io_error() != 0) and not waiting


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
    """Write a line to standard error, which for a host is `host.log`. What cannot be written goes with the next."""
    if len(_unlogged) < _MOST_UNLOGGED:
        _unlogged.extend(
            f"{time.strftime('%F %T')} {with_names(message)}\n".encode(errors="backslashreplace")
        )
    rest = bytes(_unlogged)
    del _unlogged[: len(rest)]
    try:
        while rest:
            rest = rest[with_reserve(partial(os.write, 2, rest)) :]
    except OSError:
        _unlogged[:0] = rest[: _MOST_UNLOGGED // 2]


def announce_full(full: bool) -> None:
    """For a host: tell its nodes what it has found."""
    _flags[_FULL] = full


def announced_full() -> bool:
    return bool(_flags[_FULL])


def succeeds(write: Callable[[], object]) -> bool:
    """False if the disk is full or failing."""
    try:
        write()
    except (OSError, sqlite3.Error) as error:
        if not is_passing(error):
            raise
        return False
    return True


def _free(part: int) -> bool:
    with suppress(OSError):
        if _reserve is not None and (size := _reserve.stat().st_size):
            os.truncate(_reserve, max(size - part, 0))
            return True
    return False
