"""Regroups a site's writes by ledger, and back.

A write has a frame or two of each of several ledgers. A *pack* holds many writes as one compressed *part* for each
ledger, so one ledger can be read without the others. Entries stay encoded throughout.
"""

import zlib
from typing import Any, Final, get_args

from librt.strings import BytesWriter, read_i8, read_u16_be, read_u32_be
from librt.vecs import append, vec
from msgspec import Raw, defstruct, msgpack
from mypy_extensions import i64

from swapchain.formats.entries import SUMMARIES, Entry, Epoch

Write = tuple[int, bytes]  # its time, and its encoded list of `Frame`
# By peer and stream: its length, and the place and boot time of each `Epoch`.
Outlines = dict[tuple[int, int], tuple[int, dict[int, int]]]

_LEVEL: Final = 1  # 6 saves a tenth of the space, for nearly twice the time
_STREAMS: Final = 3  # a ledger's two, and its summaries


def _only_epochs() -> Any:
    """Like `Entry`, but the fields of all other kinds are skipped."""
    union: Any = Epoch
    for kind in get_args(Entry):
        if kind is not Epoch:
            union |= defstruct(kind.__name__, [], array_like=True, gc=False, tag=kind.__struct_config__.tag)
    return list.__class_getitem__(union)


_encode: Final = msgpack.Encoder().encode
_decode_frames: Final = msgpack.Decoder(list[tuple[int, int, int, Raw]]).decode
_decode_part: Final = msgpack.Decoder(tuple[list[int], list[tuple[int, int, int, bytes]]]).decode
_decode_entries: Final = msgpack.Decoder(list[Entry]).decode
_decode_raw: Final = msgpack.Decoder(list[Raw]).decode
_decode_epochs: Final = msgpack.Decoder(_only_epochs()).decode


class Run:
    """Frames of one stream that follow on from each other. `entries` are their encodings, back to back."""

    def __init__(self, peer: int, stream: int, first: int, count: int, entries: bytes) -> None:
        self.peer = peer
        self.stream = stream
        self.first = first
        self.count = count
        self.entries = entries

    def as_list(self) -> bytes:
        return b"\xdd" + self.count.to_bytes(4, "big") + self.entries

    def decoded(self) -> list[Entry]:
        entries: list[Entry] = _decode_entries(self.as_list())
        return entries


class _GrowingRun:
    def __init__(self, stream: i64, first: i64) -> None:
        self.stream = stream
        self.first = first
        self.end = first
        self.entries = BytesWriter()


class Part:
    """One ledger's frames. Two numbers for each say which write it came from, and how many entries it had."""

    def __init__(self, peer: int) -> None:
        self.peer = peer
        self._marks = vec[i64]()
        self._write: i64 = 0
        self._runs: list[_GrowingRun] = []
        self._latest: list[_GrowingRun | None] = [None] * _STREAMS

    def add(self, write: i64, stream: i64, first: i64, entries: bytes) -> None:
        run, new = self._latest[stream], False
        if run is None or run.end != first:
            run, new = _GrowingRun(stream, first), True
            self._latest[stream] = run
            self._runs.append(run)
        kind = i64(read_i8(entries, 0)) & 0xFF  # the head of a MessagePack array
        head = 1 if kind < 0xA0 else 3 if kind == 0xDC else 5
        count = (
            kind & 15
            if head == 1
            else i64(read_u16_be(entries, 1))
            if head == 3
            else i64(read_u32_be(entries, 1))
        )
        run.entries.write(entries[head:])
        run.end += count
        self._marks = append(append(self._marks, (write - self._write) << 3 | stream << 1 | i64(new)), count)
        self._write = write

    def runs(self) -> list[Run]:
        return [Run(self.peer, r.stream, r.first, r.end - r.first, r.entries.getvalue()) for r in self._runs]

    def compressed(self) -> bytes:
        runs = [(r.stream, r.first, r.end - r.first, r.entries.getvalue()) for r in self._runs]
        return zlib.compress(_encode(([mark for mark in self._marks], runs)), _LEVEL)

    def lowest(self) -> list[int | None]:
        """For each stream, the first place that the part changes."""
        return [
            min([int(run.first) for run in self._runs if run.stream == stream], default=None)
            for stream in range(_STREAMS)
        ]


def by_ledger(writes: list[Write]) -> list[Part]:
    parts: dict[int, Part] = {}
    for number in range(len(writes)):
        frames: list[tuple[int, int, int, Any]] = _decode_frames(writes[number][1])
        for peer, stream, first, entries in frames:
            part = parts.get(peer)
            if part is None:
                part = parts[peer] = Part(peer)
            part.add(number, stream, first, bytes(entries))
    return list(parts.values())


def runs_in(peer: int, compressed: bytes) -> list[Run]:
    runs: list[tuple[int, int, int, bytes]] = _decode_part(zlib.decompress(compressed))[1]
    return [Run(peer, stream, first, count, entries) for stream, first, count, entries in runs]


def by_write(times: list[int], parts: list[tuple[int, bytes]]) -> list[Write]:
    """The writes again, from their times and each peer's part. Their frames are now in the order of the parts."""
    frames: list[list[object]] = [[] for _ in times]
    for peer, compressed in parts:
        marks, stored = _decode_part(zlib.decompress(compressed))
        runs = [
            Run(peer, stream, first, count, entries) for stream, first, count, entries in reversed(stored)
        ]
        firsts, places, write = [0] * _STREAMS, [0] * _STREAMS, 0
        raw: list[list[Any]] = [[] for _ in range(_STREAMS)]
        for at in range(0, len(marks), 2):
            mark: int = marks[at]
            stream, count, write = mark >> 1 & 3, marks[at + 1], write + (mark >> 3)
            if mark & 1:
                run = runs.pop()
                firsts[stream], places[stream], raw[stream] = run.first, 0, _decode_raw(run.as_list())
            place = places[stream]
            frames[write].append((peer, stream, firsts[stream] + place, raw[stream][place : place + count]))
            places[stream] += count
    return [(times[number], _encode(frames[number])) for number in range(len(times))]


def extend(outlines: Outlines, run: Run) -> None:
    if run.stream != SUMMARIES:
        _, earlier = outlines.get((run.peer, run.stream), (0, {}))
        epochs = {place: boot for place, boot in earlier.items() if place < run.first}
        entries: list[Any] = _decode_epochs(run.as_list())
        for at in range(len(entries)):
            if type(entries[at]) is Epoch:
                epochs[run.first + at] = entries[at].boot
        outlines[run.peer, run.stream] = run.first + run.count, epochs
