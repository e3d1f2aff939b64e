"""An endpoint's real disk. A thread does the writing, so that the node goes on while the disk syncs."""

import os
import sqlite3
import traceback
from collections.abc import Callable
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from time import monotonic, sleep
from typing import Final

from swapchain.engines.station import Disk
from swapchain.formats.entries import Entry, Frame
from swapchain.protocol.ports import Outlines
from swapchain.storage.index import Index
from swapchain.storage.store import Store

_RETRY: Final = 0.05  # wall seconds


class RealDisk(Disk):
    """`mirror` is called in the thread after each write, which counts as done only when that returns.

    For `patience` wall seconds, the node waits for a write rather than let it take longer than `disk_ms`, or
    than `allowed` simulated microseconds if that is more.
    """

    def __init__(
        self, path: Path, mirror: Callable[[int, list[Frame]], None] | None, patience: float, allowed: int = 0
    ) -> None:
        self._path = path
        self._store = Store(path)  # the thread's alone
        self._reading: Store | None = None  # the node's, from its first read on
        self._index = Index()
        self._mirror = mirror
        self._patience = patience
        self._allowed = allowed
        self._awaited_from = 0
        self._awaited_until = 0.0
        self._writes: SimpleQueue[tuple[int, list[Frame]]] = SimpleQueue()
        self._done = True
        self._failing = False
        Thread(target=self._work, daemon=True).start()

    def write(self, time: int, frames: list[Frame]) -> None:
        self._done, self._awaited_until = False, monotonic() + self._patience
        self._awaited_from = time + self._allowed
        self._writes.put((time, frames))

    def done(self) -> bool:
        return self._done

    def awaited(self, now: int) -> bool:
        return now >= self._awaited_from and monotonic() < self._awaited_until

    def failing(self) -> bool:
        return self._failing

    def outlines(self) -> Outlines:
        return self._index.outlines(self._reader())

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        return self._index.read(self._reader(), peer, stream, first, end)

    def _reader(self) -> Store:
        if self._reading is None:
            self._reading = Store(self._path)
        return self._reading

    def _work(self) -> None:
        try:
            while True:
                time, frames = self._writes.get()
                self._append(time, frames)
                if self._mirror is not None:
                    self._mirror(time, frames)
                self._done = True
        except Exception:  # a node whose writes never end would look merely slow
            traceback.print_exc()
            os._exit(1)

    def _append(self, time: int, frames: list[Frame]) -> None:
        while True:
            try:
                self._store.append(time, frames)
            except sqlite3.OperationalError:
                self._failing = True
                sleep(_RETRY)
            else:
                self._failing = False
                return
