"""How a file that was copied or put back differs from the original. A block-level snapshot shows neither sign."""

import ctypes
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final

Birth = tuple[int, int]

_AT_FDCWD: Final = -100
_STATX_BTIME: Final = 0x800
_STATX: Final = struct.Struct("=I28xQ40xqI164x")  # the mask, the inode, and when it was made


def birth(path: Path) -> Birth | None:
    """Of a file that is never changed. No copy of it has the same."""
    with suppress(FileNotFoundError):
        status = path.stat()
        return status.st_ino, status.st_ctime_ns
    return None


def creation(path: Path) -> Birth | None:
    """A `birth` that outlasts a rename, `chmod`, `chown` and any write. None if the system does not say."""
    statx, found = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(_STATX.size)
    if statx is None or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found):
        return None
    mask, inode, seconds, nanoseconds = _STATX.unpack(found.raw)
    return (inode, seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else None


def is_backdated(path: Path) -> bool:
    """A backup program gives a file its old time of writing, but cannot give it its old time of change."""
    status = path.stat()
    return status.st_ctime_ns != status.st_mtime_ns
