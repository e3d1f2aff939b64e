"""One end's view of one append-only stream of a ledger. Only the recent part stays in memory."""

from collections.abc import Iterator
from typing import Final

from swapchain.formats.entries import Entry, Era, Frame
from swapchain.protocol.ledger_messages import Outline
from swapchain.protocol.ports import Outlines, World

_MOST_EARLY: Final = 256
_PER_READ: Final = 4096  # entries


def outlives(stream: Outline, copy: Outline) -> bool:
    """Whether a stream has an era that its copy must once have held, and that is later than any it holds now.

    An author appends nothing after its `Era` until that is on both disks.
    """
    length, eras = stream.length, stream.eras
    agreed = [boot for place, boot in eras.items() if place + 1 < length and place + 1 not in eras]
    return max(agreed, default=0) > max(copy.eras.values(), default=0)


class Stream:
    def __init__(self, world: World, peer: int, number: int, on_disk: Outlines) -> None:
        length, eras = on_disk.get((peer, number), (0, {}))
        self.peer = peer
        self.number = number
        self.base = length  # entries before this one are on the disk only
        self.length = length
        self.durable = length
        self.told = 0  # entries that the applications have heard of
        self.eras = eras
        self._world = world
        self._entries: list[Entry] = []
        self._written = self.length  # handed to the disk
        self._cut = False
        self._early: dict[int, list[Entry]] = {}

    def at(self, index: int) -> Entry:
        return self._entries[index - self.base]

    def between(self, first: int, end: int) -> list[Entry]:
        if first >= end:
            return []
        if first >= self.base:
            return self._entries[first - self.base : end - self.base]
        old = self._world.read(self.peer, self.number, first, min(end, self.base))
        return old + self.between(self.base, end)

    def scan(self, end: int) -> Iterator[Entry]:
        """The entries before `end`, of which only a few are in memory at a time."""
        for first in range(0, end, _PER_READ):
            yield from self.between(first, min(first + _PER_READ, end))

    def outline(self) -> Outline:
        return Outline(self.length, self.eras.copy())

    def append(self, entry: Entry) -> None:
        if isinstance(entry, Era):
            self.eras[self.length] = entry.boot
        self._entries.append(entry)
        self.length += 1

    def accept(self, first: int, entries: list[Entry]) -> None:
        """Take in entries from the other end. Those that have overtaken others wait for them."""
        if first > self.length:
            if entries and len(self._early) < _MOST_EARLY:
                self._early[first] = entries
            return
        for index in range(self.length - first, len(entries)):
            self.append(entries[index])
        while self._early:
            first = min(self._early)
            if first > self.length:
                break
            for entry in self._early.pop(first)[self.length - first :]:
                self.append(entry)

    def forget_early(self) -> None:
        self._early.clear()

    def align(self, other: Outline) -> None:
        """Cut off any branch that the other end's version has left behind.

        Each life of the author starts with an `Era`, so two branches part at one.
        """
        shared, eras = min(other.length, self.length), other.eras
        forks = [i for i in self.eras | eras if i < shared and self.eras.get(i) != eras.get(i)]
        if forks:
            self.length = self.durable = self._written = min(forks)
            self.base = min(self.base, self.length)
            del self._entries[self.length - self.base :]
            self.eras = {index: boot for index, boot in self.eras.items() if index < self.length}
            self._cut = True

    def unwritten(self) -> bool:
        return self._written < self.length or self._cut

    def frame(self) -> Frame:
        """What has not been handed to the disk yet."""
        first, self._written, self._cut = self._written, self.length, False
        return Frame(self.peer, self.number, first, self.between(first, self.length))

    def trim(self, needed_from: int) -> None:
        spare = min(needed_from, self.durable) - self.base
        if spare >= 16:
            del self._entries[:spare]
            self.base += spare
