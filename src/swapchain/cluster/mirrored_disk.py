"""An endpoint's disk on one of several machines. A thread copies a write to the mirror while the write log syncs it."""

import os
import traceback
from pathlib import Path
from queue import SimpleQueue
from threading import Event, Thread
from typing import Final

from swapchain.cluster.disk import RealDisk
from swapchain.cluster.line import Address
from swapchain.cluster.mirror import Mirror
from swapchain.cluster.writes.slots import Slots
from swapchain.storage.store import peers_in

_PATIENCE: Final = 1.0  # wall seconds


class MirroredDisk(RealDisk):
    """A write with entries of a ledger whose other end is on this machine too is done only when the mirror has it."""

    def __init__(self, path: Path, site: int, slots: Slots, vaults: list[Address], key: bytes) -> None:
        super().__init__(path, site, slots)
        self._mirror = Mirror(self.open(), site, vaults, key)
        self._requests: SimpleQueue[None] = SimpleQueue()
        self._mirrored = Event()
        self._mirrored.set()
        self._late = False
        Thread(target=self._work, daemon=True).start()

    def write(self, time: int, frames: bytes) -> None:
        super().write(time, frames)
        if not self._slots.of.keys().isdisjoint(peers_in(frames)):
            self._mirrored.clear()
            self._late = False
            self._requests.put(None)

    def done(self) -> bool:
        return super().done() and self._mirrored.is_set()

    def wait(self) -> None:
        """A lost mirror is waited for only once, and not for long."""
        super().wait()
        if not self.failing() and not self._late:
            self._late = not self._mirrored.wait(_PATIENCE)

    def _work(self) -> None:
        try:
            while True:
                self._requests.get()
                self._mirror.catch_up()
                self._mirrored.set()
        except Exception:  # a node whose writes never end would look merely slow
            traceback.print_exc()
            os._exit(1)
