"""An endpoint's disk under `sim`. A crash may lose the write that was under way."""

from contextlib import closing
from pathlib import Path
from typing import Final

from swapchain.engines.station import Disk
from swapchain.formats.entries import Entry, Frame
from swapchain.protocol.ports import Outlines
from swapchain.storage.index import Index
from swapchain.storage.store import Store

_SAVE_EVERY: Final = 2048  # entries


class SimDisk(Disk):
    def __init__(self, path: Path) -> None:
        self.full = False  # while it is, no write becomes durable
        self._path = path
        self._index = Index()
        self._unsaved = 0  # entries
        self._under_way: list[tuple[int, list[Frame]]] = []
        self._durable: list[tuple[int, list[Frame]]] = []  # and not in the file yet

    def write(self, time: int, frames: list[Frame]) -> None:
        self._under_way = [(time, frames)]
        for frame in frames:
            self._unsaved += len(frame.entries)

    def failing(self) -> bool:
        return self.full

    def done(self) -> bool:
        if self.full:
            return False
        self._durable += self._under_way
        self._under_way = []
        if self._unsaved >= _SAVE_EVERY:
            self.save()
        return True

    def outlines(self) -> Outlines:
        with closing(self._open()) as store:
            return self._index.outlines(store)

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        with closing(self._open()) as store:
            return self._index.read(store, peer, stream, first, end)

    def crash(self, write_survives: bool) -> None:
        if write_survives:
            self.done()
        self._under_way = []

    def roll_back(self, time: int, now: int) -> None:
        with closing(self._open()) as store:
            store.roll_back(time, now)
        self._index = Index()

    def save(self) -> None:
        self._open().close()

    def _open(self) -> Store:
        store = Store(self._path, durable=False)
        store.extend(self._durable)
        self._durable, self._unsaved = [], 0
        return store
