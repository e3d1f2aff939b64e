"""Gives the start of a growing file back to the file system, without moving any offset.

Where no hole can be punched, as on ramfs or NFS 3, the rest of the file is copied into a new sparse one. Only its
writer may do that, so a mark beside the file asks it to.
"""

import errno
import mmap
import os
from pathlib import Path
from shutil import copyfileobj
from typing import Final

from swapchain.files.durable import write_durably
from swapchain.files.space import succeeds

_NO_HOLES: Final = (errno.EOPNOTSUPP, errno.EINVAL, errno.ENODEV, errno.ENOSYS)


def free_start(path: Path, length: int) -> None:
    """The first `length` bytes, a whole number of pages, become zeros: now, or at the writer's next `shed`."""
    try:
        with path.open("r+b") as file, mmap.mmap(file.fileno(), length) as pages:
            pages.madvise(mmap.MADV_REMOVE)
    except OSError as error:
        if error.errno not in _NO_HOLES:
            raise
        write_durably(Path(f"{path}.free"), b"%d" % length)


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
