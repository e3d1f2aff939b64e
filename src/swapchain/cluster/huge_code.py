"""Moves the interpreter's and the compiled modules' machine code into huge pages, which forked nodes then share.

Every turn starts with a cold TLB and runs through a hundred pages of code, and under a hypervisor each miss is dear.
"""

import ctypes
import mmap
from itertools import groupby
from pathlib import Path
from typing import Final

_HUGE: Final = 2 << 20
_MREMAP_TO_FIXED: Final = 3

_libc = ctypes.CDLL(None)
_libc.mremap.argtypes = (*[ctypes.c_size_t] * 3, ctypes.c_int, ctypes.c_size_t)
_libc.mprotect.argtypes = (ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int)
_kept: list[mmap.mmap] = []


def move_code_to_huge_pages() -> None:
    """Where the system has no huge page to give, or forbids this, the code runs just as before."""
    areas = [line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines()]
    for (name, writable), group in groupby(areas, lambda area: (area[5:], "w" in area[1])):
        parts = [(*(int(edge, 16) for edge in area[0].split("-")), area[1]) for area in group]
        if name and not writable and any("x" in part[2] for part in parts) and ("python" in name[0].rpartition("/")[2]):
            for start in range(parts[0][0] + -parts[0][0] % _HUGE, parts[-1][1] - _HUGE + 1, _HUGE):
                _move(start, [(max(a, start), min(b, start + _HUGE)) for a, b, access in parts if "r" in access])


def _move(start: int, readable: list[tuple[int, int]]) -> None:
    room = mmap.mmap(-1, 2 * _HUGE, mmap.MAP_PRIVATE)
    _kept.append(room)
    room.madvise(mmap.MADV_HUGEPAGE)
    copy = ctypes.addressof(ctypes.c_char.from_buffer(room))
    copy += -copy % _HUGE
    for first, end in readable:
        if first < end:
            ctypes.memmove(copy + first - start, first, end - first)
    if not _libc.mprotect(copy, _HUGE, mmap.PROT_READ | mmap.PROT_EXEC):
        _libc.mremap(copy, _HUGE, _HUGE, _MREMAP_TO_FIXED, start)
