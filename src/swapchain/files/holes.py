"""Gives the start of a growing file back to the file system, without moving any offset.

Where no hole can be punched, as on ramfs or NFS 3, the rest of the file is copied into a new sparse one. Only its
writer may do that, so a mark beside the file asks it to.
"""

import ctypes
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from shutil import copyfileobj
from typing import Final

from swapchain.files.durable import write_durably
from swapchain.files.space import succeeds

_NO_HOLES: Final = (errno.EOPNOTSUPP, errno.EINVAL, errno.ENODEV, errno.ENOSYS)
_PUNCH_HOLE: Final = 3  # with FALLOC_FL_KEEP_SIZE
_AT_ONCE: Final = 16


def free_start(path: Path, length: int) -> None:
    """The first `length` bytes, a whole number of pages, become zeros: now, or at the writer's next `shed`."""
    try:
        _punch(path, length)
    except OSError as error:
        if error.errno not in _NO_HOLES:
            raise
        write_durably(Path(f"{path}.free"), b"%d" % length)


def free_starts(lengths: dict[Path, int]) -> None:
    """Several at once, since most of the time goes on waiting for the disk."""
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        list(pool.map(free_start, lengths, lengths.values()))


def _punch(path: Path, length: int) -> None:
    """`mmap.madvise` could do it too, but would keep all other threads waiting."""
    fallocate = getattr(ctypes.CDLL(None, use_errno=True), "fallocate", None)  # only Linux has it
    with path.open("r+b") as file:
        if not fallocate or fallocate(file.fileno(), _PUNCH_HOLE, ctypes.c_int64(0), ctypes.c_int64(length)):
            number = ctypes.get_errno() if fallocate else errno.ENOSYS
            raise OSError(number, os.strerror(number), str(path))


def shed(path: Path) -> bool:
    """For the file's writer, or for anyone once it has none. True if the file is now a new one."""
    mark = f"{path}.free"
    if not os.access(mark, os.F_OK):
        return False
    length, draft = int(Path(mark).read_bytes()), Path(f"{path}.new")

    def copy() -> None:
        with path.open("rb") as old, draft.open("wb") as new:
            new.truncate(new.seek(old.seek(length)))
            copyfileobj(old, new)
            new.flush()
            os.fsync(new.fileno())
        draft.replace(path)

    try:
        return succeeds(copy)
    finally:
        draft.unlink(missing_ok=True)
        os.unlink(mark)
