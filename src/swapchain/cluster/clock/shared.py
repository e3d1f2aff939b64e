"""Memory that a process shares with all that it forks."""

import ctypes
import os
from typing import Final

from swapchain.storage.mapped_cells import MappedCells

SEMAPHORE: Final = 4  # cells
_MFD_CLOEXEC: Final = 1

_libc = ctypes.CDLL(None, use_errno=True)


def memory_file() -> int:
    """A file with no name and no disk. conda's builds of Python lack `os.memfd_create`."""
    file: int = _libc.memfd_create(b"swapchain", _MFD_CLOEXEC)
    if file < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return file


class SharedCells(MappedCells):
    """So many cells from `first` on are shared, and start as zeros."""

    def __init__(self, count: int) -> None:
        super().__init__(count)
        self.map()

    def view(self) -> memoryview:
        """The shared cells, from `first` on."""
        memory = (ctypes.c_char * self.size).from_address(self.address + 8 * self.first)
        return memoryview(memory).cast("B").cast("q")

    def make_semaphore(self, cell: int) -> None:
        _libc.sem_init(ctypes.c_void_p(self.address + 8 * cell), 1, 0)
