"""Reads any part of a stream from a `Store`, at a cost that does not depend on the rest of the disk.

The store finds a ledger's packed parts. The few writes since its last pack are sorted by stream here.
"""

from collections import defaultdict
from typing import Final

from msgspec import msgpack

from swapchain.formats.entries import NOTES_PEER, SUMMARIES, Entry, Notes, Summary
from swapchain.storage import packing
from swapchain.storage.packing import Outlines, Run
from swapchain.storage.soundness import expect
from swapchain.storage.store import Store

_AHEAD: Final = 8192  # entries that are read at once, though fewer were asked for
_CACHED: Final = 8  # streams


class Index:
    """It follows a store that grows. One that has been rolled back needs a new index."""

    def __init__(self) -> None:
        self._packed = self._writes = 0  # how many writes were in packs, and how many have been gone through
        self._outlines: Outlines = {}
        self._recent: dict[tuple[int, int], list[Run]] = defaultdict(list)
        # For a stream that is being read in order: the place and the entries that come next.
        self._ahead: dict[tuple[int, int], tuple[int, list[Entry]]] = {}

    def outlines(self, store: Store) -> Outlines:
        self._catch_up(store)
        return {key: (length, epochs.copy()) for key, (length, epochs) in self._outlines.items()}

    def summary(self, store: Store, peer: int) -> Summary | None:
        entry = self.encoded_summary(store, peer)
        return None if entry is None else msgpack.decode(entry, type=Summary)

    def notes(self, store: Store) -> Notes:
        entry = self.encoded_summary(store, NOTES_PEER)
        return Notes() if entry is None else msgpack.decode(entry, type=Notes)

    def encoded_summary(self, store: Store, peer: int) -> bytes | None:
        self._catch_up(store)
        runs = self._runs(store, peer, SUMMARIES, 0, 1)
        return runs[-1].entries if runs else None

    def read(self, store: Store, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        """All of them: a gap or a short read is damage."""
        self._catch_up(store)
        place, entries = self._ahead.pop((peer, stream), (0, []))
        if not place <= first <= end <= place + len(entries):
            horizon = max(end, first + _AHEAD)
            runs = self._runs(store, peer, stream, first, horizon)
            place, entries = runs[0].first if runs else first, []
            for run in runs:
                expect(place <= run.first <= place + len(entries), f"the ledger with node {peer} has a gap")
                entries[run.first - place :] = run.decoded()
            del entries[horizon - place :]  # a later run may have replaced these
        whole = first >= end or place <= first < end <= place + len(entries)
        expect(whole, f"the ledger with node {peer} lacks entries between {first} and {end}")
        if end < place + len(entries):
            self._ahead[peer, stream] = end, entries[end - place :]
            if len(self._ahead) > _CACHED:
                del self._ahead[next(iter(self._ahead))]
        return entries[first - place : end - place]

    def _runs(self, store: Store, peer: int, stream: int, first: int, end: int) -> list[Run]:
        """From the last that begins by `first`, those that begin before `end`."""
        runs = self._recent.get((peer, stream), [])
        if not any(run.first <= first for run in runs):
            runs = store.packed_runs(self._packed, peer, stream, first, end) + runs
        start = max((at for at, run in enumerate(runs) if run.first <= first), default=0)
        return [run for run in runs[start:] if run.first < end]

    def _catch_up(self, store: Store) -> None:
        if store.last_packed() != self._packed:
            self._packed, self._outlines = store.packed()
            self._writes = self._packed
            self._recent.clear()
            self._ahead.clear()
        for (self._writes, _), runs in store.runs_after(self._writes, summaries=True):  # noqa: B020
            for run in runs:
                self._recent[run.peer, run.stream].append(run)
                packing.extend(self._outlines, run)
                self._ahead.pop((run.peer, run.stream), None)
