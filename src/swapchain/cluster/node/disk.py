"""An endpoint's real disk. It hands each write to the machine's write log, and the node goes on while that syncs."""

from collections import deque
from pathlib import Path
from time import sleep
from typing import Final

from msgspec import msgpack
from mypy_extensions import i64

from swapchain.cluster.writes.slots import Slots
from swapchain.files.space import when_there_is_room
from swapchain.formats.entries import Entry, Summary
from swapchain.protocol.interfaces import Outlines
from swapchain.runtime.node_runtime import Disk
from swapchain.storage.index import Index
from swapchain.storage.store import NumberedWrite, Store
from swapchain.storage.write_log import LogReader

_encode: Final = msgpack.Encoder().encode


class RealDisk(Disk):
    """It only reads the site's own file, and remembers the writes that have not been moved there yet.

    If it `hides_errors`, a write that fails is only slow. That keeps the results of a `run` those of `sim`.
    """

    def __init__(self, path: Path, site: int, slots: Slots, hides_errors: bool = False) -> None:
        self._hides_errors = hides_errors
        self._path = path
        self._site = site
        self._slots = slots
        self._slot: i64 = slots.of[site]
        self._index = Index()
        self._unmoved: deque[NumberedWrite] = deque()
        self._moved: i64 = 0
        while not slots.durable(self._slot):  # the previous incarnation's last write
            slots.wake_appender()
            sleep(0.001)
        logged = LogReader(path.parent, slots.unmoved_laps(), site).read_site(site)
        self._store = when_there_is_room(self.open)
        self.count, following = self._store.following(logged)
        self._unmoved.extend(following)

    def open(self) -> Store:
        """A connection that sees every write so far, for any one thread."""
        return Store(self._path, logged=self._unmoved)

    def write(self, time: int, frames: bytes) -> None:
        self.count += 1
        write = self._site, self.count, time, frames
        self._slots.hand_over(self._slot, time, _encode(write))
        self._unmoved.append(write)
        moved = self._slots.moved(self._slot)
        if moved != self._moved:
            self._moved = moved
            while self._unmoved and self._unmoved[0][1] <= moved:
                self._unmoved.popleft()

    def done(self) -> bool:
        return self._slots.durable(self._slot)

    def wait(self) -> None:
        """Until the last write is done, however slow the disk is. A failing disk is not waited for."""
        self._slots.wait(self._slot, self._hides_errors)

    def error(self) -> int:
        """A site that has nothing to write knows it too, from the others that share the log."""
        return 0 if self._hides_errors else int(self._slots.error())

    def failing(self) -> bool:
        return not self._slots.durable(self._slot) and self.error() != 0

    def outlines(self) -> Outlines:
        return self._index.outlines(self._store)

    def summary(self, peer: int) -> Summary | None:
        return self._index.summary(self._store, peer)

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        return self._index.read(self._store, peer, stream, first, end)
