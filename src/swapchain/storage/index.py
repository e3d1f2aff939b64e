"""Reads any part of a stream from a `Store`, without holding the rest in memory.

The file has no index, so that a write costs one row. This one is made by going through the file when it is first
read, and has one small record for every thousand entries or so.
"""

from bisect import bisect_right
from dataclasses import dataclass, field
from typing import Final

from swapchain.formats.entries import Entry, Epoch, Frame
from swapchain.storage.store import Store

_EXTENT: Final = 1024  # entries, after which the next frame starts a new extent
_CACHED: Final = 4  # extents


@dataclass
class _Extent:
    """Frames of one stream that follow on from each other. The next extent may overwrite their end."""

    first: int  # entry
    first_write: int
    last_write: int


@dataclass
class _Stream:
    length: int = 0
    epochs: dict[int, int] = field(default_factory=dict)
    extents: list[_Extent] = field(default_factory=list)

    def add(self, write: int, frame: Frame) -> None:
        cut = frame.first < self.length
        if cut:
            self.epochs = {place: boot for place, boot in self.epochs.items() if place < frame.first}
            self.extents = [extent for extent in self.extents if extent.first < frame.first]
        if cut or not self.extents or frame.first - self.extents[-1].first >= _EXTENT:
            self.extents.append(_Extent(frame.first, write, write))
        self.extents[-1].last_write = write
        self.length = frame.first + len(frame.entries)
        for place, entry in enumerate(frame.entries, frame.first):
            if type(entry) is Epoch:
                self.epochs[place] = entry.boot


class Index:
    """It follows a store that grows. One that has been rolled back needs a new index."""

    def __init__(self) -> None:
        self._writes = 0  # that have been gone through
        self._streams: dict[tuple[int, int], _Stream] = {}
        self._cache: dict[tuple[int, int, int, int], list[Entry]] = {}  # least recently used first

    def outlines(self, store: Store) -> dict[tuple[int, int], tuple[int, dict[int, int]]]:
        """By peer and stream: its length, and the place and boot time of each `Epoch`."""
        self._catch_up(store)
        return {key: (stream.length, stream.epochs.copy()) for key, stream in self._streams.items()}

    def read(self, store: Store, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        self._catch_up(store)
        extents = self._streams[peer, stream].extents
        entries: list[Entry] = []
        for extent in extents[bisect_right(extents, first, key=lambda extent: extent.first) - 1 :]:
            if extent.first >= end:
                break
            start = max(first, extent.first)
            whole = self._load(store, peer, stream, extent)
            entries[start - first :] = whole[start - extent.first : end - extent.first]
        return entries

    def _catch_up(self, store: Store) -> None:
        for write, frames in store.frames_after(self._writes):
            for frame in frames:
                key = frame.peer, frame.stream
                if key not in self._streams:
                    self._streams[key] = _Stream()
                self._streams[key].add(write, frame)
            self._writes = write

    def _load(self, store: Store, peer: int, stream: int, extent: _Extent) -> list[Entry]:
        key = peer, stream, extent.first_write, extent.last_write
        entries = self._cache[key] = self._cache.pop(key, []) or store.entries(*key)
        if len(self._cache) > _CACHED:
            del self._cache[next(iter(self._cache))]
        return entries
