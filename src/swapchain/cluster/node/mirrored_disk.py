"""An endpoint's disk on one of several machines.

Two sites on one machine have, in effect, one disk, so an entry of their ledger must be on the mirror before it is
agreed. It is agreed once the second site has stored it. So that site's write waits until the mirror has the first
site's, which was sent there at least `disk_ms` earlier. No write waits for its own way to the mirror.

Where others may take the site over, the mirror must be as good as the disk, so there each write does wait for that.
"""

from pathlib import Path

from mypy_extensions import i64

from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.node.disk import RealDisk
from swapchain.cluster.writes.slots import Slots
from swapchain.protocol.interfaces import NEVER
from swapchain.storage.store import peers_in


class FullyMirroredDisk(RealDisk):
    """A write is done once the mirror has it too."""

    def __init__(self, path: Path, site: int, slots: Slots, mirror: MirrorState) -> None:
        super().__init__(path, site, slots)
        self._mirror = mirror
        self._began: i64 = -1
        mirror.wait(self._slot, self._slot, NEVER - 1, True)

    def write(self, time: int, frames: bytes) -> None:
        super().write(time, frames)
        self._began = time

    def done(self) -> bool:
        """In this order: the mirror is said to lack a write only when that is about to be durable."""
        return super().done() and self._mirror.has(self._slot, self._began)

    def wait(self) -> None:
        super().wait()
        if not self.failing():
            self._mirror.wait(self._slot, self._slot, self._began, False)


class MirroredDisk(RealDisk):
    """A write takes at least `duration`, and its entries are sent to no peer before that."""

    def __init__(
        self,
        path: Path,
        site: int,
        slots: Slots,
        mirror: MirrorState,
        duration: int,
        hides_errors: bool = False,
    ) -> None:
        super().__init__(path, site, slots, hides_errors)
        self._mirror = mirror
        self._duration: i64 = duration
        self._peers: list[int] = []  # the slots of the last write's peers
        self._needed: i64 = 0  # their writes that began by then
        mirror.wait(self._slot, self._slot, NEVER - 1, True)  # it takes all that it reads as mirrored

    def write(self, time: int, frames: bytes) -> None:
        super().write(time, frames)
        slot_of = self._slots.of
        self._peers = [slot_of[peer] for peer in peers_in(frames) if peer in slot_of]
        self._needed = time - self._duration

    def done(self) -> bool:
        while self._peers and self._mirror.has(self._peers[-1], self._needed):
            self._peers.pop()
        return not self._peers and super().done()

    def wait(self) -> None:
        """A peer that has been seen to be mirrored is not looked at again: it may be behind us, and write since."""
        super().wait()
        while self._peers and not self.failing():
            if not self._mirror.wait(self._slot, self._peers[-1], self._needed, False):
                return
            self._peers.pop()
