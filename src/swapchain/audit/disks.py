"""Reads an endpoint's disk, for the audit of its ledgers."""

import sqlite3
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from functools import cache, lru_cache
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Raw, Struct

from swapchain.audit.traces import TraceState
from swapchain.formats.entries import ID_NODES, Entry, Frame
from swapchain.storage.store import Store, Streams, fold
from swapchain.storage.write_log import LogReader

_BATCH: Final = 10_000  # writes
_LENGTH: Final = 4  # bytes


class _Piece(Struct, array_like=True, gc=False):
    """A `Frame` on one node's disk, with its entries left encoded."""

    node: int
    peer: int
    stream: int
    first: int
    entries: Raw


_encode: Final = msgspec.msgpack.Encoder().encode
_decode: Final = msgspec.msgpack.Decoder(_Piece).decode
_decode_entries: Final = msgspec.msgpack.Decoder(list[Entry]).decode


def encode_frame(node: int, frame: Frame) -> bytes:
    data = _encode(_Piece(node, frame.peer, frame.stream, frame.first, Raw(_encode(frame.entries))))
    return len(data).to_bytes(_LENGTH) + data


class Copies:
    """What `encode_frame` made of some ledgers' disks."""

    def __init__(self, data: bytes) -> None:
        self._pieces: dict[tuple[int, int], list[_Piece]] = defaultdict(list)
        rest = memoryview(data)
        while rest:
            end = _LENGTH + int.from_bytes(rest[:_LENGTH])
            piece, rest = _decode(rest[_LENGTH:end]), rest[end:]
            self._pieces[piece.node, piece.peer].append(piece)

    def keys(self) -> set[int]:
        return {min(ends) * ID_NODES + max(ends) for ends in self._pieces}

    def streams(self, ends: tuple[TraceState, TraceState]) -> tuple[Streams, Streams]:
        """What each end's disk holds of their ledger. That is mostly the same, and is then decoded once."""
        decode = cache(_decode_entries)

        def held(end: TraceState, peer: int) -> Streams:
            pieces = self._pieces[end.node, peer] if end.disk else []
            frames = (Frame(peer, p.stream, p.first, decode(bytes(p.entries))) for p in pieces)
            return fold(frames).get(peer, ([], []))

        return held(ends[0], ends[1].node), held(ends[1], ends[0].node)


def read_disk(path: Path, trace_state: TraceState) -> Iterator[list[Frame]]:
    """The disk in batches, so that its size does not matter. The trace state notes if it is gone or damaged."""
    trace_state.disk = path.exists()
    if not trace_state.disk:
        return
    logged = _write_log(path.parent).read_site(trace_state.node)
    try:
        with closing(Store(path, read_only=True, logged=logged)) as store:
            streams: dict[int, list[Frame]] = defaultdict(list)
            for number, frames in store.frames_after(0):
                for frame in frames:  # those that follow on from each other are joined
                    earlier = streams[2 * frame.peer + frame.stream]
                    if earlier and (last := earlier[-1]).first + len(last.entries) == frame.first:
                        last.entries += frame.entries
                    else:
                        earlier.append(frame)
                if number % _BATCH == 0:
                    yield [frame for key in list(streams) for frame in streams.pop(key)]
            yield [frame for joined in streams.values() for frame in joined]
    except (sqlite3.DatabaseError, msgspec.DecodeError):
        trace_state.disk = False


@lru_cache(1)  # so that the log is gone through once, and not for each site
def _write_log(disks: Path) -> LogReader:
    return LogReader(disks)
