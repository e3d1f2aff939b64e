"""How damage to a site's file is noticed. SQLite has no checksums, so every row of writes carries its own."""

import sqlite3
import zlib
from collections.abc import Iterable
from itertools import accumulate
from typing import Any, Final

from msgspec import DecodeError, msgpack

from swapchain.formats.entries import ID_NODES, SUMMARIES
from swapchain.storage import packing
from swapchain.storage.packing import Outlines, Run, Write

_SUMMED: Final = b"\xc1"  # starts no MessagePack value, and so no row of format 2
# What SQLite says of a file whose bytes are wrong, as opposed to one that cannot be used just now.
_WRONG_BYTES: Final = (
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_CONSTRAINT,
    sqlite3.SQLITE_MISMATCH,
    sqlite3.SQLITE_TOOBIG,
)

_encode: Final = msgpack.Encoder().encode
_decode_writes: Final = msgpack.Decoder(list[Write]).decode

Lengths = dict[tuple[int, int], int]  # by peer and stream


class Damaged(sqlite3.DatabaseError):
    """A site's file does not hold what was written to it."""


def is_damage(error: BaseException) -> bool:
    """Of an error that a `Store` has raised. A wrong byte can also give a value another type."""
    if isinstance(error, sqlite3.DatabaseError):
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        # A read comes back short if SQLite's own log has been deleted or cut while the file was open.
        return code & 0xFF in _WRONG_BYTES or code == sqlite3.SQLITE_IOERR_SHORT_READ
    return isinstance(error, zlib.error | DecodeError | TypeError | LookupError | UnicodeError)


def expect(condition: bool, otherwise: str) -> None:
    if not condition:
        raise Damaged(otherwise)


def with_sum(number: int, body: bytes) -> bytes:
    """`body` is MessagePack, for the row of this number."""
    return _SUMMED + zlib.crc32(body, number & 0xFFFFFFFF).to_bytes(4) + body


def without_sum(number: int, stored: bytes) -> bytes:
    if stored[:1] != _SUMMED:
        return stored
    expect(with_sum(number, body := stored[5:]) == stored, "a row has a wrong sum")
    return body


def encode_batch(last: int, writes: list[Write]) -> bytes:
    return with_sum(last, _encode(writes))


def decode_batch(last: int, time: int, batch: bytes) -> list[Write]:
    writes: list[Write] = _decode_writes(without_sum(last, batch))
    expect(writes[-1][0] == time, f"the batch up to write {last} has a wrong time")
    return writes


def check_runs(lengths: Lengths, runs: Iterable[Run]) -> None:
    """They must leave no gap in any stream. `lengths` are brought up to date."""
    for run in runs:
        if run.stream != SUMMARIES:
            key = run.peer, run.stream
            expect(run.first <= lengths.get(key, 0), f"the ledger with node {run.peer} has a gap")
            lengths[key] = run.first + run.count


def check_pack(lengths: Lengths, after: int, row: tuple[Any, ...], parts: list[tuple[Any, ...]]) -> None:
    """It must follow so many writes, which left streams of these `lengths`."""
    last, time, steps, outlines = row
    times, wrong = list(accumulate(msgpack.decode(zlib.decompress(steps)))), f"the pack up to write {last}"
    expect((after + len(times), times[-1]) == (last, time), f"{wrong} does not follow on")
    for key, peer, *lowest, part in parts:
        runs = packing.runs_in(peer, part)
        firsts = [[run.first for run in runs if run.stream == stream] for stream in range(len(lowest))]
        fits = key == last * ID_NODES + peer and lowest == [min(each, default=None) for each in firsts]
        expect(fits, f"{wrong} has a misplaced part")
        check_runs(lengths, runs)
    stored = msgpack.decode(zlib.decompress(outlines), type=Outlines)
    expect(lengths == {key: length for key, (length, _) in stored.items()}, f"{wrong} lacks a part")
