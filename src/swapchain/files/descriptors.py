"""Files that exist only as descriptors, and how many files a process may have open."""

import ctypes
import os
import resource
from typing import Final

_MFD_CLOEXEC: Final = 1

_libc = ctypes.CDLL(None, use_errno=True)


def memory_file() -> int:
    """A file with no name and no disk. conda's builds of Python lack `os.memfd_create`."""
    file: int = _libc.memfd_create(b"swapchain", _MFD_CLOEXEC)
    if file < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return file


def allow_most_files() -> None:
    """The usual limit, 1,024, is there only for programs that use `select`."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
