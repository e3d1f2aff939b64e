"""One end's view of one append-only stream of a ledger. Only the recent part stays in memory."""

from collections.abc import Iterator
from typing import Final, cast, final

from librt.strings import BytesWriter, read_i64_le, read_u32_le, write_i64_le, write_u32_le
from librt.vecs import vec
from mypy_extensions import i64, u32

from swapchain.formats.entries import EPOCH_TAG, Entry, Epoch, agreed_epochs
from swapchain.protocol.interfaces import Outlines, Runtime
from swapchain.protocol.ledger.repair_messages import Outline
from swapchain.protocol.packed_entry import PackedEntry, pack, write_frame_head

_MOST_EPOCHS: Final = 512  # in an outline
_PER_READ: Final = 4096  # entries
_SMALLEST_RING: Final = 4
_LARGE_RING: Final = 256  # one of this size is given back when it is empty
_HEAD: Final = 20  # bytes before each entry in an update: its request, its chain and its length


def outlives(stream: Outline, copy: Outline) -> bool:
    """Whether a stream has an epoch that its copy must once have held, and that is later than any it holds now."""
    agreed = [stream.epochs[place] for place in agreed_epochs(stream.length, stream.epochs)]
    return max([stream.marked, *agreed]) > max(copy.epochs.values(), default=0)


@final
class Stream:
    def __init__(self, runtime: Runtime, peer: i64, number: i64, on_disk: Outlines) -> None:
        length, epochs = on_disk.get((peer, number), (0, {}))
        self.length: i64 = length
        self.durable: i64 = length
        self.told: i64 = 0  # how many entries the applications have heard of
        self._written: i64 = length  # how many have been handed to the disk
        self._cut = False
        self.base: i64 = length  # The entries before this one are on the disk only.
        self._ring = _empty_ring(_SMALLEST_RING)  # from `base` on, each at its index modulo the size
        self._early: dict[int, PackedEntry] | None = None  # by index, those that have overtaken others
        self.peer: Final = peer
        self.number: Final = number
        self.epochs = epochs
        self.marked: i64 = 0  # as this end's disk has it, if it is the author
        self._runtime: Final = runtime

    def at(self, index: i64) -> PackedEntry:
        entry = self._ring[index & len(self._ring) - 1]
        assert entry is not None
        return entry

    def encoded(self, first: i64, end: i64) -> bytes:
        """Those entries as an update carries them."""
        out = BytesWriter()
        if first < min(end, self.base):
            for entry in self.between(first, min(end, self.base)):
                _write_entry(out, pack(entry))
        for index in range(max(first, self.base), end):
            _write_entry(out, self.at(index))
        return out.getvalue()

    def between(self, first: i64, end: i64) -> list[Entry]:
        stored = min(end, self.base)
        old = self._runtime.read(self.peer, self.number, first, stored) if first < stored else []
        return old + [self.at(index).entry() for index in range(max(first, self.base), min(end, self.length))]

    def scan(self, end: i64, start: i64 = 0) -> Iterator[Entry]:
        """The entries from `start` until before `end`, of which only a few are in memory at a time."""
        for first in range(start, end, _PER_READ):
            yield from self.between(first, min(first + _PER_READ, end))

    def epoch_before(self, end: i64) -> i64:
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

    def accept(self, first: i64, entries: list[PackedEntry]) -> None:
        """Take in entries from the other end."""
        for at in range(len(entries)):
            self._accept_one(first + at, entries[at])

    def accept_encoded(self, index: i64, entries: bytes) -> i64:
        """The same for what the other end has `encoded`. Returns the index after the last."""
        at: i64 = 0
        while at < len(entries):
            end = at + _HEAD + i64(read_u32_le(entries, at + 16))
            request, chain = read_i64_le(entries, at), read_i64_le(entries, at + 8)
            self._accept_one(index, PackedEntry(entries[at + _HEAD : end], request, chain))
            index, at = index + 1, end
        return index

    def _accept_one(self, index: i64, entry: PackedEntry) -> None:
        """One that has overtaken others waits for them."""
        if index > self.length:
            self._early = self._early or {}
            self._early[index] = entry
        elif index >= self.length:
            self.append(entry)
            if self._early is not None:
                while self.length in self._early:
                    self.append(self._early.pop(self.length))
                self._early = self._early or None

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


def _write_entry(out: BytesWriter, entry: PackedEntry) -> None:
    write_i64_le(out, entry.request)
    write_i64_le(out, entry.chain)
    write_u32_le(out, u32(len(entry.data)))
    out.write(entry.data)


def _empty_ring(size: i64) -> vec[PackedEntry | None]:
    return vec[PackedEntry | None]([None] * size)
