"""Memory that a process shares with all that it forks."""

import ctypes
from typing import Final

from swapchain.storage.mapped_cells import MappedCells

SEMAPHORE: Final = 4  # cells

_libc = ctypes.CDLL(None, use_errno=True)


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
