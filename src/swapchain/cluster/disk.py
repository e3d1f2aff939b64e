"""An endpoint's real disk. A thread does the writing, so that the node goes on while the disk syncs."""

import os
import sqlite3
import traceback
from collections.abc import Callable
from pathlib import Path
from queue import SimpleQueue
from threading import Event, Thread
from time import sleep
from typing import Final

from msgspec.msgpack import decode

from swapchain.engines.station import Disk
from swapchain.formats.entries import Entry, Frame
from swapchain.protocol.ports import Outlines
from swapchain.storage.index import Index
from swapchain.storage.space import when_there_is_room
from swapchain.storage.store import Store

_RETRY: Final = 0.05  # wall seconds
_MIRROR_PATIENCE: Final = 1.0  # wall seconds


class RealDisk(Disk):
    """`mirror` is called in the thread after each write, which counts as done only when that returns."""

    def __init__(self, path: Path, mirror: Callable[[int, list[Frame]], None] | None) -> None:
        self._path = path
        self._store = when_there_is_room(lambda: Store(path))  # the thread's alone
        self._reading: Store | None = None  # the node's, from its first read on
        self._index = Index()
        self._mirror = mirror
        self._tried = Event()  # the last write is on this machine's disk, or has failed
        self._done = Event()
        self._mirror_is_late = False
        self._writes: SimpleQueue[tuple[int, list[Frame]]] = SimpleQueue()
        self._failing = False
        Thread(target=self._work, daemon=True).start()

    def write(self, time: int, frames: bytes) -> None:
        self._tried.clear()
        self._done.clear()
        self._mirror_is_late = False
        self._writes.put((time, decode(frames, type=list[Frame])))

    def done(self) -> bool:
        return self._done.is_set()

    def wait(self) -> None:
        """Until the last write is done, however slow the disk is. A failing disk or a lost mirror is not waited for."""
        self._tried.wait()
        if not self._failing and not self._mirror_is_late:
            self._mirror_is_late = not self._done.wait(_MIRROR_PATIENCE)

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
                self._done.set()
        except Exception:  # a node whose writes never end would look merely slow
            traceback.print_exc()
            os._exit(1)

    def _append(self, time: int, frames: list[Frame]) -> None:
        while True:
            try:
                self._store.append(time, frames)
            except sqlite3.OperationalError:
                self._failing = True
                self._tried.set()
                sleep(_RETRY)
            else:
                self._failing = False
                self._tried.set()
                return
