"""`traces/N.sums`: a checksum for each page of a trace, so that damage is not taken for what a node did.

A page has its sum, and the number of its bytes that this covers. That number is 0 where there is no sum.
Under `run` the node renews its page's sum with every record, so that a kill leaves it right. Such a `RUNNING` sum adds
up the page's 64-bit words. The engine gives the other pages a CRC-32 once the node has stopped.
"""

import os
import struct
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, repeat
from pathlib import Path
from typing import Final
from zlib import crc32

from swapchain.files.presence import exists
from swapchain.formats.records import PAGE, RUNNING, SIZE

SUM_SIZE: Final = 8
_SUM: Final = struct.Struct("<II")
_AT_ONCE: Final = 256  # pages

Totals = Callable[[bytes], list[int]]


def sums_file(trace: Path) -> Path:
    return trace.with_suffix(".sums")


def word_total(records: bytes | memoryview) -> int:
    """As a signed 64-bit number, which wraps round."""
    return (sum(memoryview(records).cast("q")) + (1 << 63)) % (1 << 64) - (1 << 63)


def _stored(trace: Path, first: int, pages: int) -> list[tuple[int, int]]:
    return list(_SUM.iter_unpack(_read_sums(trace, first, pages)))


def _read_sums(trace: Path, first: int, pages: int) -> bytes:
    try:
        with sums_file(trace).open("rb", buffering=0) as file:
            data = os.pread(file.fileno(), pages * SUM_SIZE, first * SUM_SIZE)
    except FileNotFoundError:
        data = b""
    return data.ljust(pages * SUM_SIZE, b"\0")


def _fits(page: bytes | memoryview, checksum: int, length: int, total: int | None = None) -> bool:
    """`total` is the `word_total` of the whole page, if that is known."""
    if length < RUNNING:
        return crc32(page[:length]) == checksum
    if (length := length - RUNNING) > len(page) or length % SIZE:
        return False
    if total is None or length < PAGE:
        total = word_total(page[:length])
    return (total + (total >> 32)) & 0xFFFFFFFF == checksum


def summed_length(trace: Path) -> int:
    """How many bytes the trace had when it was last summed. A node keeps room for more sums after that one."""
    file = sums_file(trace)
    for first in reversed(range(0, file.stat().st_size // SUM_SIZE if exists(file) else 0, _AT_ONCE)):
        sums = _read_sums(trace, first, _AT_ONCE)
        for page in reversed(range(-(-len(sums.rstrip(b"\0")) // SUM_SIZE))):
            if length := _SUM.unpack_from(sums, page * SUM_SIZE)[1]:
                return int((first + page) * PAGE + length % RUNNING)
    return 0


def checked_pages(
    trace: Path, file: int, first: int, pages: int, totals: Totals = lambda _: []
) -> tuple[bytes, list[int]]:
    """So many pages of the open trace from the `first` on, and the offsets among them of those that have changed.

    Its node may be writing. So each sum is read before its page, and one that does not fit is read again.
    A caller may have a quicker way to the `word_total` of each whole page.
    """

    def read(first: int, pages: int) -> tuple[bytes, list[int]]:
        sums = _stored(trace, first, pages)
        view = memoryview(data := os.pread(file, pages * PAGE, first * PAGE))
        starts = zip(range(0, len(data), PAGE), sums, chain(totals(data), repeat(None)), strict=False)
        return data, [at for at, its, total in starts if not _fits(view[at : at + PAGE], *its, total)]

    data, doubted = read(first, pages)
    return data, [start for start in doubted if read(first + start // PAGE, 1)[1]]


def page_totals(data: bytes) -> list[int]:
    """For `checked_pages`. It is far quicker and lets other threads run, but no node loads NumPy."""
    import numpy as np

    words = np.frombuffer(data, "<i8", len(data) // PAGE * PAGE // 8)
    totals: list[int] = words.reshape(-1, PAGE // 8).sum(axis=1).tolist()
    return totals


def sound_pages(trace: Path, offset: int, size: int, totals: Totals = lambda _: []) -> bytes:
    """Whole pages of the trace, with zeros for the damaged ones."""
    with trace.open("rb", buffering=0) as file:
        data, damaged = checked_pages(trace, file.fileno(), offset // PAGE, size // PAGE, totals)
    pages = bytearray(data)
    for start in damaged:
        pages[start : start + PAGE] = bytes(min(PAGE, len(data) - start))
    return bytes(pages)


def is_sound(trace: Path, may_be_dropped: bool) -> bool:
    """Whether a stopped node's trace is as long as it was, and has no blank record and no damaged page.

    If it `may_be_dropped`, the blank pages at its start do not count.
    """
    with trace.open("rb", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for first in range(first_kept(file.fileno()) if may_be_dropped else 0, -(-size // PAGE), _AT_ONCE):
            data, damaged = checked_pages(trace, file.fileno(), first, _AT_ONCE)
            start = (len(data) - len(data.lstrip(b"\0"))) // PAGE * PAGE if may_be_dropped else 0
            if 0 in data[start + SIZE - 1 :: SIZE] or any(offset >= start for offset in damaged):
                return False
            may_be_dropped &= start == len(data)
    return size >= summed_length(trace)


def first_kept(file: int) -> int:
    """The number of the first page that has not been dropped."""
    return os.lseek(file, 0, os.SEEK_DATA) // PAGE


def add_sums(trace: Path) -> None:
    """For the records that have none. A damaged page keeps its old sum. A full disk leaves the rest without."""
    with (
        suppress(OSError),
        trace.open("rb", buffering=0) as file,
        open(os.open(sums_file(trace), os.O_WRONLY | os.O_CREAT, 0o644), "wb") as out,
    ):
        size = os.fstat(file.fileno()).st_size
        for first in range(first_kept(file.fileno()), pages := -(-size // PAGE), _AT_ONCE):
            for page, (checksum, length) in enumerate(
                _stored(trace, first, min(_AT_ONCE, pages - first)), first
            ):
                if length % RUNNING < min(PAGE, size - page * PAGE):
                    data = os.pread(file.fileno(), PAGE, page * PAGE)
                    used = _used(data)
                    if used > length % RUNNING and _fits(data, checksum, length):
                        if out.tell() != page * SUM_SIZE:
                            out.seek(page * SUM_SIZE)
                        out.write(_SUM.pack(crc32(data[:used]), used))


def _used(page: bytes) -> int:
    """Its bytes up to the end of its last record."""
    return len(page[SIZE - 1 :: SIZE].rstrip(b"\0")) * SIZE


def cut_sums(trace: Path, length: int) -> None:
    """Before the trace is written on from so many bytes. A page that stays in part, and is damaged, keeps its sum.

    That is not so if it has only lost its last records, as after a power cut.
    """
    if length < summed_length(trace):
        page = length // PAGE
        if length % PAGE:
            with trace.open("rb", buffering=0) as file:
                data = os.pread(file.fileno(), PAGE, page * PAGE)
            ((checksum, covered),) = _stored(trace, page, 1)
            page += _used(data) >= covered % RUNNING and not _fits(data, checksum, covered)
        os.truncate(sums_file(trace), page * SUM_SIZE)
