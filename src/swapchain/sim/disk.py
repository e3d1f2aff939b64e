"""An endpoint's disk under `sim`. A crash may lose the write that was under way."""

import errno
from contextlib import closing
from pathlib import Path
from typing import Final

from librt.strings import BytesWriter, read_i64_le, write_i64_le

from swapchain.formats.entries import Entry, Notes, Summary
from swapchain.protocol.interfaces import Outlines
from swapchain.runtime.node_runtime import Disk
from swapchain.storage.index import Index
from swapchain.storage.packing import Write
from swapchain.storage.store import Store

_LOT: Final = 5 << 16  # bytes that go into the file together. They are enough for a pack
# All districts wait for the one that has most to save. So they save together, once they have so many lots on average.
LOTS_AT_ONCE: Final = 6


class SimDisk(Disk):
    def __init__(self, path: Path) -> None:
        self.full = False  # while it is, no write becomes durable
        self._failed = False  # as with a real disk, only a write finds that out
        self._path = path
        self._index = Index()
        self._time = 0
        self._under_way: bytes | None = None
        self._durable = BytesWriter()  # the time, length and frames of each write that is not in the file yet
        self._lots: list[bytes] = []  # earlier contents of that
        self._lot_after = -1  # the writes before the first lot, once that may be in the file despite a Ctrl-C

    def write(self, time: int, frames: bytes) -> None:
        self._time, self._under_way = time, frames

    def write_at_once(self, time: int, frames: bytes | None) -> int:
        if self.done() and frames is not None:
            self.write(time, frames)
            self.done()
        return self.error()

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
        if len(self._durable) >= _LOT:
            self._close_lot()
        return True

    def outlines(self) -> Outlines:
        with closing(self._open()) as store:
            return self._index.outlines(store)

    def summary(self, peer: int) -> Summary | None:
        with closing(self._open()) as store:
            return self._index.summary(store, peer)

    def notes(self) -> Notes:
        with closing(self._open()) as store:
            return self._index.notes(store)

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

    def unsaved_lots(self) -> int:
        return len(self._lots)

    def save_lots(self) -> None:
        """For the end of a step. It takes milliseconds, for which every district would wait in the middle of one."""
        if self._lots:
            self._with_lots().close()

    def _close_lot(self) -> None:
        if len(self._durable) > 0:
            self._lots.append(self._durable.getvalue())
            self._durable.truncate(0)

    def _open(self) -> Store:
        self._close_lot()
        return self._with_lots()

    def _with_lots(self) -> Store:
        store = Store(self._path, durable=False)
        while self._lots:
            writes: list[Write] = []
            lot, at = self._lots[0], 0
            while at < len(lot):
                end = at + 16 + int(read_i64_le(lot, at + 8))
                writes.append((read_i64_le(lot, at), lot[at + 16 : end]))
                at = end
            if self._lot_after < 0:
                self._lot_after = store.last()[0]
            store.overwrite(self._lot_after, writes)
            del self._lots[0]
            self._lot_after = -1
        return store
