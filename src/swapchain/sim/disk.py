"""An endpoint's disk under `sim`. A crash may lose the write that was under way."""

import errno
from contextlib import closing
from pathlib import Path
from typing import Final

from librt.strings import BytesWriter, read_i64_le, write_i64_le

from swapchain.formats.entries import Entry, Summary
from swapchain.protocol.interfaces import Outlines
from swapchain.runtime.node_runtime import Disk
from swapchain.storage.index import Index
from swapchain.storage.packing import Write
from swapchain.storage.store import Store

_SAVE_EVERY: Final = 1 << 17  # bytes


class SimDisk(Disk):
    def __init__(self, path: Path) -> None:
        self.full = False  # while it is, no write becomes durable
        self._failed = False  # as with a real disk, only a write finds that out
        self._path = path
        self._index = Index()
        self._time = 0
        self._under_way: bytes | None = None
        self._durable = BytesWriter()  # the time, length and frames of each write that is not in the file yet

    def write(self, time: int, frames: bytes) -> None:
        self._time, self._under_way = time, frames

    def error(self) -> int:
        return errno.ENOSPC if self._failed else 0

    def done(self) -> bool:
        self._failed = self.full
        if self._failed:
            return False
        frames, self._under_way = self._under_way, None
        if frames is not None:
            write_i64_le(self._durable, self._time)
            write_i64_le(self._durable, len(frames))
            self._durable.write(frames)
        if len(self._durable) >= _SAVE_EVERY:
            self.save()
        return True

    def outlines(self) -> Outlines:
        with closing(self._open()) as store:
            return self._index.outlines(store)

    def summary(self, peer: int) -> Summary | None:
        with closing(self._open()) as store:
            return self._index.summary(store, peer)

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        with closing(self._open()) as store:
            return self._index.read(store, peer, stream, first, end)

    def crash(self, write_survives: bool) -> None:
        if write_survives:
            self.done()
        self._under_way = None

    def roll_back(self, time: int, now: int) -> None:
        with closing(self._open()) as store:
            store.roll_back(time, now)
        self._index = Index()

    def save(self) -> int:
        """Returns the number of writes in the file."""
        with closing(self._open()) as store:
            return store.last()[0]

    def _open(self) -> Store:
        store = Store(self._path, durable=False)
        writes: list[Write] = []
        unsaved, at = self._durable.getvalue(), 0
        while at < len(unsaved):
            end = at + 16 + int(read_i64_le(unsaved, at + 8))
            writes.append((read_i64_le(unsaved, at), unsaved[at + 16 : end]))
            at = end
        if writes:
            store.overwrite(store.last()[0], writes)
        self._durable.truncate(0)
        return store
