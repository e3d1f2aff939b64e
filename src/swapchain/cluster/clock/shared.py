"""An array of 64-bit cells that a process shares with all that it forks.

Compiled code reads a `vec` with one machine instruction, but makes an object of every number that it reads from a
`memoryview`. So the shared pages are mapped over the inside of a `vec`, which is then never freed.
"""

import ctypes
import mmap
import os
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

SEMAPHORE: Final = 4  # cells
_MAP_FIXED: Final = 0x10

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
_never_freed: list[object] = []


class SharedCells:
    """So many cells from `first` on are shared, and start as zeros. `address` is that of cell 0."""

    def __init__(self, count: int) -> None:
        size = self._size = -(-8 * count // mmap.PAGESIZE) * mmap.PAGESIZE
        self.cells = vec[i64]([0] * ((size + mmap.PAGESIZE) // 8))
        buffer = (ctypes.c_size_t * 16)()  # a Py_buffer, which starts with the address
        ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(self.cells), buffer, 0)
        _never_freed.append(self.cells)
        self.address: int = buffer[0]
        self.first = -self.address % mmap.PAGESIZE // 8
        flags = mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED
        if (
            _libc.mmap(self.address + 8 * self.first, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0)
            == -1
        ):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    def view(self) -> memoryview:
        """The shared cells, from `first` on."""
        return (
            memoryview((ctypes.c_char * self._size).from_address(self.address + 8 * self.first))
            .cast("B")
            .cast("q")
        )

    def make_semaphore(self, cell: int) -> None:
        _libc.sem_init(ctypes.c_void_p(self.address + 8 * cell), 1, 0)
