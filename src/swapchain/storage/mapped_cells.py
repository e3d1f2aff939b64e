"""An array of 64-bit cells over which memory can be mapped.

Compiled code reads or writes a `vec` with one machine instruction, but makes an object of every number that passes
through a `memoryview`. So the pages are mapped over the inside of a `vec`, which is then never freed.
"""

import ctypes
import mmap
import os
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

_MAP_FIXED: Final = 0x10

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
_never_freed: list[object] = []


def address_of(cells: vec[i64]) -> int:
    """Of cell 0. The cells are then never freed."""
    buffer = (ctypes.c_size_t * 16)()  # a Py_buffer, which starts with the address
    ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(cells), buffer, 0)
    return int(buffer[0])


class MappedCells:
    """So many cells from `first` on, rounded up to `size` bytes, can be mapped. `address` is that of cell 0."""

    def __init__(self, count: int) -> None:
        self.size = -(-8 * count // mmap.PAGESIZE) * mmap.PAGESIZE
        self.cells = vec[i64](memoryview(bytes(self.size + mmap.PAGESIZE)).cast("q"))
        _never_freed.append(self.cells)
        self.address = address_of(self.cells)
        self.first = -self.address % mmap.PAGESIZE // 8

    def map(self, file: int = -1, offset: int = 0) -> None:
        """From now on the cells are this part of a file or, with no file, zeros that forked processes share."""
        flags = mmap.MAP_SHARED | _MAP_FIXED | (mmap.MAP_ANONYMOUS if file < 0 else 0)
        start, access = self.address + 8 * self.first, mmap.PROT_READ | mmap.PROT_WRITE
        if _libc.mmap(start, self.size, access, flags, file, offset) == -1:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
