"""The clock's high-water mark. It is on the disk before any node gets there, so no time is ever used twice."""

import os
import struct
from pathlib import Path
from typing import Final

from msgspec import Struct, json

from swapchain.files.durable import boot_id, sync
from swapchain.files.space import with_reserve

_SIZE: Final = 256  # one write within one sector, in place: it needs no free space and is never torn
_COPY: Final = struct.Struct("32xdd16x")  # the mark, and the one before it


class _Stored(Struct):
    limit: int = 0  # microseconds
    boot_id: str = ""  # the machine's, when this was written


class HighWaterMark:
    def __init__(self, folder: Path) -> None:
        self._file, self._copy = folder / "mark.json", folder / "clock"
        text = _read(self._file)
        stored = json.decode(text, type=_Stored) if text else _Stored()
        self.time = stored.limit
        # The copy is never synced. If it is as new as the mark, so are the traces.
        copy = _read(self._copy)
        self.cache_survived = (
            stored.boot_id == boot_id() and len(copy) == _COPY.size and self.time in _COPY.unpack(copy)
        )

    def write(self, time: int) -> None:
        _overwrite(
            self._copy, _COPY.pack(time, self.time), 0
        )  # both, in case a kill comes before the next line
        _overwrite(self._file, json.encode(_Stored(time, boot_id())).ljust(_SIZE), os.O_SYNC)
        if not self.time:  # the file is new
            sync(self._file.parent)
        self.time = time


def _read(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _overwrite(path: Path, content: bytes, flags: int) -> None:
    file = os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o644)
    try:
        with_reserve(
            lambda: os.pwrite(file, content, 0)
        )  # a copy-on-write file system needs room even for this
    finally:
        os.close(file)
