"""The clock's high-water mark. It is on the disk before any node gets there, so no time is ever used twice."""

import os
import struct
from pathlib import Path
from typing import Final

from msgspec import DecodeError, Struct, json

from swapchain.files.backup_signs import Birth, birth, is_backdated
from swapchain.files.durable import boot_id, checked_json, summed_json, sync
from swapchain.files.presence import exists
from swapchain.files.space import with_reserve

_SIZE: Final = 256  # one write within one sector, in place: it needs no free space and is never torn
_COPY: Final = struct.Struct("32xdd16x")  # the mark, and the one before it


class _Stored(Struct):
    limit: int = 0  # microseconds
    boot_id: str = ""  # the machine's, when this was written
    birth: Birth | None = None  # the folder's, which no copy of it has


class HighWaterMark:
    def __init__(self, folder: Path) -> None:
        self._file, self._copy = folder / "mark.json", folder / "clock"
        self._birth = birth(folder / "scenario.json")
        try:
            stored = json.decode(checked_json(_read(self._file)), type=_Stored)
        except (DecodeError, UnicodeDecodeError):  # missing or damaged, and other files have the time
            stored = _Stored()
        self.time = stored.limit
        # A copy may have been made while the cluster was up, so that each of its files ends at another moment.
        self.copied = bool(self.time) and (
            stored.birth not in (None, self._birth) or is_backdated(self._file)
        )
        self.is_of_another_boot = stored.boot_id not in ("", boot_id())
        # `clock` is never synced. If it is as new as the mark, so are the traces.
        copy = _read(self._copy)
        same_cache = stored.boot_id == boot_id() and not self.copied
        self.cache_survived = same_cache and len(copy) == _COPY.size and self.time in _COPY.unpack(copy)

    def write(self, time: int) -> None:
        before = self.time
        _overwrite(self._copy, _COPY.pack(time, before), 0)  # both, in case a kill comes before the mark
        self.time = min(time, before)  # a write that fails may have arrived all the same
        _overwrite(self._file, summed_json(_Stored(time, boot_id(), self._birth)).ljust(_SIZE), os.O_SYNC)
        if not before:  # the file is new
            sync(self._file.parent)
        self.time = time


def _read(path: Path) -> bytes:
    return path.read_bytes() if exists(path) else b""


def _overwrite(path: Path, content: bytes, flags: int) -> None:
    file = os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o644)
    try:
        with_reserve(
            lambda: os.pwrite(file, content, 0)
        )  # a copy-on-write file system needs room even for this
    finally:
        os.close(file)
