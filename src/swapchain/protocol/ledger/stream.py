"""One end's view of one append-only stream of a ledger. Only the recent part stays in memory."""

from collections.abc import Iterator
from typing import Final, cast

from librt.strings import BytesWriter
from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats.entries import EPOCH_TAG, Entry, Epoch, agreed_epochs
from swapchain.protocol.interfaces import Outlines, Runtime
from swapchain.protocol.ledger.repair_messages import Outline
from swapchain.protocol.packed_entry import PackedEntry, pack, write_frame_head

_MOST_EPOCHS: Final = 512  # in an outline
_PER_READ: Final = 4096  # entries
_SMALLEST_RING: Final = 4
_LARGE_RING: Final = 256  # one of this size is given back when it is empty


def outlives(stream: Outline, copy: Outline) -> bool:
    """Whether a stream has an epoch that its copy must once have held, and that is later than any it holds now."""
    agreed = [stream.epochs[place] for place in agreed_epochs(stream.length, stream.epochs)]
    return max([stream.marked, *agreed]) > max(copy.epochs.values(), default=0)


class Stream:
    def __init__(self, runtime: Runtime, peer: int, number: int, on_disk: Outlines) -> None:
        length, epochs = on_disk.get((peer, number), (0, {}))
        self.peer = peer
        self.number = number
        self.base: i64 = length  # The entries before this one are on the disk only.
        self.length: i64 = length
        self.durable: i64 = length
        self.told: i64 = 0  # how many entries the applications have heard of
        self._written: i64 = length  # how many have been handed to the disk
        self._ring = _empty_ring(_SMALLEST_RING)  # from `base` on, each at its index modulo the size
        self._cut = False
        self._early: dict[int, list[PackedEntry]] | None = None
        self.epochs = epochs
        self.marked = 0  # as this end's disk has it, if it is the author
        self._runtime = runtime

    def at(self, index: i64) -> PackedEntry:
        entry = self._ring[index & len(self._ring) - 1]
        assert entry is not None
        return entry

    def packed(self, first: int, end: int) -> list[PackedEntry]:
        if first < min(end, self.base):
            return [pack(entry) for entry in self.between(first, end)]
        return [self.at(index) for index in range(first, end)]

    def between(self, first: int, end: int) -> list[Entry]:
        stored = min(end, self.base)
        old = self._runtime.read(self.peer, self.number, first, stored) if first < stored else []
        return old + [self.at(index).entry() for index in range(max(first, self.base), min(end, self.length))]

    def scan(self, end: int, start: int = 0) -> Iterator[Entry]:
        """The entries from `start` until before `end`, of which only a few are in memory at a time."""
        for first in range(start, end, _PER_READ):
            yield from self.between(first, min(first + _PER_READ, end))

    def epoch_before(self, end: int) -> int:
        """The boot time of the last `Epoch` before that place, or 0."""
        return max([boot for place, boot in self.epochs.items() if place < end], default=0)

    def outline(self) -> Outline:
        """It must fit a message, however often the author has restarted."""
        marked = self.marked if self.marked in self.epochs.values() else 0
        if len(self.epochs) <= _MOST_EPOCHS:
            return Outline(self.length, self.epochs.copy(), 0, marked)
        latest = sorted(self.epochs)[-_MOST_EPOCHS:]
        places = sorted(agreed_epochs(self.length, self.epochs))[-1:] + latest  # which `outlives` needs
        return Outline(self.length, {place: self.epochs[place] for place in places}, latest[0], marked)

    def append(self, entry: PackedEntry) -> None:
        if entry.tag == EPOCH_TAG:
            self.epochs[self.length] = cast(Epoch, entry.entry()).boot
        if self.length - self.base == len(self._ring):
            self._grow()
        self._ring[self.length & len(self._ring) - 1] = entry
        self.length += 1

    def accept(self, first: int, entries: list[PackedEntry]) -> None:
        """Take in entries from the other end. Those that have overtaken others wait for them."""
        if first > self.length:
            if entries:
                self._early = self._early or {}
                self._early[first] = entries
            return
        for index in range(self.length - first, len(entries)):
            self.append(entries[index])
        while self._early:
            first = min(self._early)
            if first > self.length:
                return
            for entry in self._early.pop(first)[self.length - first :]:
                self.append(entry)
        self.forget_early()

    def forget_early(self) -> None:
        self._early = None

    def align(self, other: Outline) -> None:
        """Cut off any suffix that diverges from the other end's version.

        Each incarnation of the author starts with an `Epoch`, so two versions diverge at one. If they may
        diverge before all that the outline names, this disk is very old, and nothing of it is kept.
        """
        shared, epochs = min(other.length, self.length), other.epochs
        forks = [i for i in self.epochs | epochs if i < shared and self.epochs.get(i) != epochs.get(i)]
        if other.since:
            in_common = self.epochs.get(other.since) == epochs[other.since]
            forks = [place for place in forks if place >= other.since] if in_common else [0]
        if forks:
            self.length = self.durable = self._written = min(forks)
            self.base = min(self.base, self.length)
            self.epochs = {index: boot for index, boot in self.epochs.items() if index < self.length}
            self._cut = True

    def unwritten(self) -> bool:
        return self._written < self.length or self._cut

    def write_frame(self, out: BytesWriter) -> None:
        """Encode a `Frame` of what has not been handed to the disk yet."""
        first, self._written, self._cut = self._written, self.length, False
        write_frame_head(out, self.peer, self.number, first, self.length - first)
        for index in range(first, self.length):
            out.write(self.at(index).data)

    def trim(self, needed_from: i64) -> None:
        while self.base < min(needed_from, self.durable):
            self._ring[self.base & len(self._ring) - 1] = None
            self.base += 1
        if self.base == self.length and len(self._ring) >= _LARGE_RING:
            self._ring = _empty_ring(_SMALLEST_RING)

    def _grow(self) -> None:
        ring = _empty_ring(2 * len(self._ring))
        for index in range(self.base, self.length):
            ring[index & len(ring) - 1] = self.at(index)
        self._ring = ring


def _empty_ring(size: i64) -> vec[PackedEntry | None]:
    return vec[PackedEntry | None]([None] * size)
