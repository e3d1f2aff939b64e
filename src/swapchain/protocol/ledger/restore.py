"""Takes back in bulk what a restarted end lacks of a ledger.

The end that lacks entries asks for them, many chunks at a time, and the other end only answers. So the asking end
knows what is missing, asks again for just that when it is overdue, and never asks for more than it has room for.
"""

from typing import Final

from swapchain.formats.entries import Entry
from swapchain.protocol.ledger.repair_messages import Chunk, FetchEntries
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.packed_entry import pack

CHUNK: Final = 256  # entries; with the longest keys, a chunk is under 45,000 bytes
# In chunks:
_ROOM: Final = 256  # asked for and not yet on the disk, among all the streams that an endpoint is restoring
_MOST: Final = 64  # of one stream, on their way at once
_LEAST: Final = 4


class Download:
    """Brings one stream up to `target` entries. `running` holds all of this endpoint's that are not complete."""

    def __init__(self, stream: Stream, target: int, running: set["Download"]) -> None:
        self.stream = stream
        self._target = target
        self._running = running
        self._next = stream.length  # the first entry that has never been asked for
        self._asked: dict[int, FetchEntries] = {}  # by first entry, oldest first
        self._lost: dict[int, FetchEntries] = {}
        self._early: dict[int, list[Entry]] = {}
        self._window = _MOST // 2
        self._answered = -1  # the latest time at which a fetch was sent that has been answered
        if not self.complete():
            running.add(self)

    def complete(self) -> bool:
        return self.stream.length >= self._target

    def close(self) -> None:
        self._running.discard(self)

    def oldest(self) -> FetchEntries | None:
        return None if self.complete() else next(iter(self._asked.values()), None)

    def on_chunk(self, chunk: Chunk) -> None:
        first: int = chunk.fetch.first
        if (self._asked.pop(first, None) or self._lost.pop(first, None)) is None:
            return
        self._answered = max(self._answered, chunk.fetch.asked)
        self._window = min(self._window + 1, _MOST)
        self._early[first] = chunk.entries
        while self._early and min(self._early) <= self.stream.length:
            first = min(self._early)
            self.stream.accept(first, [pack(entry) for entry in self._early.pop(first)])
        if self.complete():
            self.close()

    def fetches(self, now: int, timeout: int) -> list[FetchEntries]:
        """What to ask for now: first what is overdue, and then what is new."""
        if self.complete():
            return []
        while (fetch := self.oldest()) is not None and now >= fetch.asked + timeout:
            self._lost[fetch.first] = self._asked.pop(fetch.first)
            # Chance loses few chunks of a burst, and leaves the window wide. A full buffer loses many.
            if fetch.asked <= self._answered:
                self._window = max(self._window - 2, _LEAST)
        room = max(_ROOM // len(self._running), _LEAST)
        limit = min(self._target, self.stream.durable + CHUNK * room)
        fetches: list[FetchEntries] = []
        while len(self._asked) < self._window and (self._lost or self._next < limit):
            if self._lost:
                first = min(self._lost)
                end = self._lost.pop(first).end
            else:
                first, end = self._next, min(self._next + CHUNK, self._target)
                self._next = end
            self._asked[first] = FetchEntries(self.stream.number, first, end, now)
            fetches.append(self._asked[first])
        return fetches
