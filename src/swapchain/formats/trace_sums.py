"""`traces/N.sums`: a checksum for each page of a trace, so that damage is not taken for what a node did.

The engine adds them once the node has stopped. A page has its CRC-32, and the number of its bytes that this covers.
That number is 0 where there is no sum.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final
from zlib import crc32

PAGE: Final = 4096  # traces are dropped in whole pages
_SUM: Final = struct.Struct("<II")
_AT_ONCE: Final = 256 * PAGE


def _file(trace: Path) -> Path:
    return trace.with_suffix(".sums")


def _stored(trace: Path, first: int, pages: int) -> list[tuple[int, int]]:
    try:
        with _file(trace).open("rb", buffering=0) as file:
            data = os.pread(file.fileno(), pages * _SUM.size, first * _SUM.size)
    except FileNotFoundError:
        return []
    return list(_SUM.iter_unpack(data[: len(data) - len(data) % _SUM.size]))


def summed_length(trace: Path) -> int:
    """How many bytes the trace had when it was last summed."""
    file = _file(trace)
    last = file.stat().st_size // _SUM.size - 1 if file.exists() else -1
    return sum(last * PAGE + length for _, length in _stored(trace, last, 1)) if last >= 0 else 0


def damaged_pages(trace: Path, first: int, data: bytes) -> list[int]:
    """`data` are the trace's pages from the `first` on. Returns the offsets in it of those that have changed."""
    view, starts = memoryview(data), range(0, len(data), PAGE)
    sums = zip(starts, _stored(trace, first, len(starts)), strict=False)
    return [start for start, (crc, length) in sums if crc32(view[start : start + length]) != crc]


def sound_pages(trace: Path, offset: int, size: int) -> bytes:
    """Whole pages of the trace, with zeros for the damaged ones."""
    with trace.open("rb", buffering=0) as file:
        pages = bytearray(data := os.pread(file.fileno(), size, offset))
    for start in damaged_pages(trace, offset // PAGE, data):
        pages[start : start + PAGE] = bytes(min(PAGE, len(data) - start))
    return bytes(pages)


def add_sums(trace: Path) -> None:
    """For what is new in it. A page that has been damaged keeps its old sum. A full disk leaves the rest without."""
    with suppress(OSError), trace.open("rb", buffering=0) as file:
        page = summed_length(trace) // PAGE
        page += len(damaged_pages(trace, page, os.pread(file.fileno(), PAGE, page * PAGE)))
        page = os.lseek(file.fileno(), page * PAGE, os.SEEK_DATA) // PAGE
        with open(os.open(_file(trace), os.O_WRONLY | os.O_CREAT, 0o644), "wb") as sums:
            sums.seek(page * _SUM.size)
            while view := memoryview(os.pread(file.fileno(), _AT_ONCE, page * PAGE)):
                pages = [view[start : start + PAGE] for start in range(0, len(view), PAGE)]
                sums.write(b"".join([_SUM.pack(crc32(each), len(each)) for each in pages]))
                page += len(pages)


def cut_sums(trace: Path, length: int) -> None:
    """Before the trace is written on from so many bytes. A page that stays in part, and is damaged, keeps its sum."""
    if length < summed_length(trace):
        page = length // PAGE
        if length % PAGE:
            with trace.open("rb", buffering=0) as file:
                page += len(damaged_pages(trace, page, os.pread(file.fileno(), PAGE, page * PAGE)))
        os.truncate(_file(trace), page * _SUM.size)
