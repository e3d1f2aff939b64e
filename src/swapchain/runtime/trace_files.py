"""Trace files: buffered for `sim`, and memory-mapped for `run`, where a record must survive SIGKILL."""

import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.files.holes import shed
from swapchain.files.space import allocate, extend, succeeds, when_it_works, with_reserve
from swapchain.formats.records import RECORD, SEAL, SIZE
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
        shed(self._path)
        with open(self._path, "ab") as file:
            file.write(memoryview(self.page)[: self.used])
        self.used = 0


def trace_window() -> MappedCells:
    """Where one `MappedTrace` maps its file. Nodes that inherit it each have their own, at less cost."""
    return MappedCells(_WINDOW // 8)


class MappedTrace(Trace):
    """Continues the file after its last whole record.

    No node may act without a record, so it waits for a full or failing disk, and calls `while_waiting` now and then.
    A trace `with_spare_room` first has some thousands of records to go.
    """

    def __init__(self, path: Path, window: MappedCells, with_spare_room: bool = False) -> None:
        super().__init__(window.cells)
        self._window = window
        self.while_waiting: Callable[[], None] = lambda: None
        self._with_spare_room = with_spare_room
        self._path = path
        self._file: int = self._open()
        length = _length(self._file)
        self._offset = length - length % _WINDOW - _WINDOW
        self._map_next()
        self.used += length % _WINDOW // 8

    def length(self) -> int:
        """In bytes."""
        return self._offset + 8 * (int(self.used) - self._window.first)

    def _open(self) -> int:
        return when_it_works(partial(os.open, self._path, os.O_RDWR | os.O_CREAT, 0o644))

    def rotate(self) -> None:
        self._map_next()
        # One write fills the kernel's cache for a third of what a fault for each page would cost.
        succeeds(partial(_write_zeros, self._file, self._offset))

    def _map_next(self) -> None:
        if shed(self._path):
            os.close(self._file)
            self._file = self._open()
        self._offset += _WINDOW
        if self._with_spare_room:
            allocate(self._file, self._offset + _SPARE)
        # With its blocks allocated, a full disk shows here and never as a SIGBUS at a later record.
        # One record more leaves room for the seal.
        when_it_works(partial(extend, self._file, self._offset + _WINDOW + SIZE), self.while_waiting)
        when_it_works(partial(self._window.map, self._file, self._offset), self.while_waiting)
        self.used, self.end = self._window.first, self._window.first + _WINDOW // 8


def _write_zeros(file: int, offset: int) -> None:
    os.pwrite(file, _ZEROS, offset)


def seal(path: Path, time: int, lost: bool = False) -> None:
    """Mark the trace of a stopped node as complete or, with `lost`, as perhaps lacking its last records."""
    shed(path)
    file = with_reserve(partial(os.open, path, os.O_RDWR | os.O_CREAT, 0o644))
    try:
        length = _length(file)
        with_reserve(partial(extend, file, length + SIZE))
        with_reserve(partial(os.pwrite, file, RECORD.pack(time, 0, 0, 0, 0, 0, int(lost), SEAL), length))
        os.ftruncate(file, length + SIZE)
    finally:
        os.close(file)


def trace_length(path: Path) -> int:
    """In bytes, for a node that is not running."""
    if not path.exists():
        return 0
    with path.open("rb") as file:
        return _length(file.fileno())


def is_sealed(path: Path, since: int) -> bool:
    """Whether the trace ends with a seal of this time or later."""
    if not path.exists():
        return False
    with path.open("rb") as file:
        if not (length := _length(file.fileno())):
            return False
        time, *_, kind = RECORD.unpack(os.pread(file.fileno(), SIZE, length - SIZE))
    return bool(kind == SEAL and time >= since)


def _length(file: int) -> int:
    """Bytes up to the end of the last whole record; a mapped trace has unused room after that."""
    end = os.fstat(file).st_size // SIZE * SIZE
    while end:
        start = max(0, end - _WINDOW)
        kinds = os.pread(file, end - start, start)[SIZE - 1 :: SIZE].rstrip(b"\0")
        if kinds:
            return start + len(kinds) * SIZE
        end = start
    return 0
