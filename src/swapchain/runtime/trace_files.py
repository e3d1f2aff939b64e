"""Trace files: buffered for `sim`, and memory-mapped for `run`, where a record must survive SIGKILL."""

import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.files.holes import shed
from swapchain.files.presence import exists
from swapchain.files.space import allocate, extend, succeeds, when_it_works, with_reserve
from swapchain.formats.records import PAGE, RECORD, SEAL, SIZE
from swapchain.formats.trace_ends import end_at, noted_end, place_of, written
from swapchain.formats.trace_sums import (
    SUM_SIZE,
    checked_pages,
    cut_sums,
    summed_length,
    sums_file,
    word_total,
)
from swapchain.hardware.trace import Trace
from swapchain.storage.mapped_cells import MappedCells

_BUFFER: Final = 1 << 14
_WINDOW: Final = 1 << 16
_ZEROS: Final = bytes(_WINDOW)
_SPARE: Final = 1 << 18


class BufferedTrace(Trace):
    def __init__(self, path: Path) -> None:
        super().__init__(vec[i64]([0] * (_BUFFER // 8)))
        self._path = path

    def rotate(self) -> None:
        """If Ctrl-C cuts this short, the next call writes the same records in the same place."""
        shed(self._path)
        with open(self._path, "ab") as file:
            if file.tell() != self.origin:  # what has been deleted becomes a hole, which the audit notices
                file.seek(file.truncate(self.origin))
            file.write(memoryview(self.page)[: self.used])
            end = file.tell()
        self.origin, self.used = end, 0


def trace_window() -> tuple[MappedCells, MappedCells, MappedCells]:
    """Where one `MappedTrace` maps its file, its sums and its end. Nodes that inherit it each have their own."""
    return MappedCells(_WINDOW // 8), MappedCells(_WINDOW // PAGE), MappedCells(1)


def _open(path: Path) -> int:
    return when_it_works(partial(os.open, path, os.O_RDWR | os.O_CREAT, 0o644))


class MappedTrace(Trace):
    """Continues the file after its last whole record.

    No node may act without a record, so it waits for a full or failing disk, and calls `while_waiting` now and then.
    A trace `with_spare_room` first has some thousands of records to go.
    """

    def __init__(
        self, path: Path, window: tuple[MappedCells, MappedCells, MappedCells], with_spare_room: bool = False
    ) -> None:
        super().__init__(window[0].cells, window[1].cells, window[2].cells)
        self._window, self._sums_window = window[0], window[1]
        self.while_waiting: Callable[[], None] = lambda: None
        self._with_spare_room = with_spare_room
        self._path = path
        self._file, self._sums_file = _open(path), _open(sums_file(path))
        self._sums_offset = -1
        end = end_at(self._file, written(self._file))
        # If it has been replaced since the host looked, a blank record shows the audit that.
        self.last_time, length = end.time, end.length + SIZE * (end < noted_end(path))
        self._map_end(window[2])
        self._offset = length - length % _WINDOW - _WINDOW
        self._map_next()
        self.used += length % _WINDOW // 8
        self.sum_at += length % _WINDOW // PAGE
        self.summed = length % PAGE
        if length % PAGE:
            page, damaged = when_it_works(partial(checked_pages, path, self._file, length // PAGE, 1))
            self.total = word_total(page[: length % PAGE]) ^ len(damaged)  # a wrong sum stays wrong

    def _map_end(self, window: MappedCells) -> None:
        """Only if the host has made room for it."""
        path, offset = place_of(self._path)
        start = offset - offset % window.size
        with suppress(OSError), path.open("r+b", buffering=0) as file:
            if os.fstat(file.fileno()).st_size >= start + window.size:
                window.map(file.fileno(), start)
                self.end_at = window.first + (offset - start) // 8

    def rotate(self) -> None:
        self._map_next()
        # One write fills the kernel's cache for a third of what a fault for each page would cost.
        succeeds(partial(_write_zeros, self._file, self._offset))

    def _map_next(self) -> None:
        if shed(self._path):
            os.close(self._file)
            self._file = _open(self._path)
        self._offset += _WINDOW
        if self._with_spare_room:
            allocate(self._file, self._offset + _SPARE)
        # With its blocks allocated, a full disk shows here and never as a SIGBUS at a later record.
        # One record more leaves room for the seal.
        when_it_works(partial(extend, self._file, self._offset + _WINDOW + SIZE), self.while_waiting)
        when_it_works(partial(self._window.map, self._file, self._offset), self.while_waiting)
        self.used, self.end = self._window.first, self._window.first + _WINDOW // 8
        self.origin = self._offset - 8 * self._window.first
        self._map_sums()

    def _map_sums(self) -> None:
        window, start = self._sums_window, self._offset // PAGE * SUM_SIZE
        offset = start - start % window.size
        if offset != self._sums_offset:
            if shed(sums_file(self._path)):
                os.close(self._sums_file)
                self._sums_file = _open(sums_file(self._path))
            when_it_works(partial(_make_room, self._sums_file, offset, window.size), self.while_waiting)
            when_it_works(partial(window.map, self._sums_file, offset), self.while_waiting)
            self._sums_offset = offset
        if self._with_spare_room and (start + _SPARE // PAGE * SUM_SIZE) >= offset + window.size:
            allocate(self._sums_file, offset + 2 * window.size)
        self.sum_at = window.first + (start - offset) // SUM_SIZE


def _make_room(file: int, offset: int, size: int) -> None:
    """As `extend`, but what precedes the offset may stay a hole."""
    if os.fstat(file).st_size < offset + size:
        os.posix_fallocate(file, offset, size)


def _write_zeros(file: int, offset: int) -> None:
    os.pwrite(file, _ZEROS, offset)


def seal(path: Path, time: int, lost: bool = False, earlier_shard: int = -1, goes_on: bool = False) -> None:
    """Mark the trace of a stopped node as complete or, with `lost`, as perhaps lacking its last records.

    So it is marked, too, if it has been deleted or cut short. A trace that `goes_on` keeps its unused room.
    """
    shed(path)
    shed(sums_file(path))
    if has_lost_records(path):
        lost = True
        with_reserve(partial(path.parent.mkdir, exist_ok=True))
        cut_sums(path, trace_length(path))
    file = with_reserve(partial(os.open, path, os.O_RDWR | os.O_CREAT, 0o644))
    try:
        length = written(file)
        with_reserve(partial(extend, file, length + SIZE))
        record = RECORD.pack(time, 0, earlier_shard + 1, 0, 0, 0, int(lost), SEAL)
        with_reserve(partial(os.pwrite, file, record, length))
        if lost or not goes_on:
            os.ftruncate(file, length + SIZE)
    finally:
        os.close(file)


def has_lost_records(path: Path) -> bool:
    """For a node that is not running. An engine makes every node's trace before any starts."""
    return not exists(path) or trace_length(path) < summed_length(path)


def trace_length(path: Path) -> int:
    """In bytes, for a node that is not running."""
    if not exists(path):
        return 0
    with path.open("rb") as file:
        return written(file.fileno())


def is_sealed(path: Path, since: int) -> bool:
    """Whether the trace ends with a seal of this time or later."""
    if not exists(path):
        return False
    with path.open("rb") as file:
        if not (length := written(file.fileno())):
            return False
        time, *_, kind = RECORD.unpack(os.pread(file.fileno(), SIZE, length - SIZE))
    return bool(kind == SEAL and time >= since)
