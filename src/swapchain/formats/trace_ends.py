"""`reached`: where each node's trace has ended so far. A trace that falls short of that has lost records.

A node renews its entry with every record, so the entry is right whenever the node dies, and even if it has been
writing to a file that is no longer in the folder. The file lies beside `traces/`, so that it does not come back with
that folder. It is never synced, since a power cut gives every trace a gap anyway.
"""

import mmap
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from swapchain.files.space import extend
from swapchain.formats.records import RECORD, SIZE

FILE: Final = "reached"
_ENTRY: Final = struct.Struct("<qq")
_STRIDE: Final = 64  # a cache line, so that nodes do not slow each other
_AT_ONCE: Final = 1 << 16  # bytes


class End(NamedTuple):
    """In this order, ends only grow: also when a trace is begun anew, and is shorter than the one that was lost."""

    time: int = 0  # of the last record
    length: int = 0  # bytes


def written(file: int) -> int:
    """Bytes up to the end of the last whole record; a mapped trace has unused room after that."""
    end = os.fstat(file).st_size // SIZE * SIZE
    while end:
        start = max(0, end - _AT_ONCE)
        kinds = os.pread(file, end - start, start)[SIZE - 1 :: SIZE].rstrip(b"\0")
        if kinds:
            return start + len(kinds) * SIZE
        end = start
    return 0


def end_at(file: int, length: int) -> End:
    """That of the trace's first so many bytes, or `End()` if they do not end in a record."""
    record = os.pread(file, SIZE, length - SIZE) if length else b""
    return End(RECORD.unpack(record)[0], length) if record[SIZE - 1 :].strip(b"\0") else End()


def end_of(trace: Path, length: int | None = None) -> End:
    """As `end_at`, and by default of the whole trace. A missing one is empty."""
    with suppress(FileNotFoundError), trace.open("rb", buffering=0) as file:
        return end_at(file.fileno(), written(file.fileno()) if length is None else length)
    return End()


def place_of(trace: Path) -> tuple[Path, int]:
    """The file with its entry, and the offset of that."""
    return trace.parent.with_name(FILE), int(trace.stem) * _STRIDE


def note_end(trace: Path, end: End) -> None:
    """This makes the room that the node maps. A disk that takes no write keeps the earlier entry."""
    path, offset = place_of(trace)
    with suppress(OSError), open(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), "wb", buffering=0) as file:
        extend(file.fileno(), offset - offset % mmap.PAGESIZE + mmap.PAGESIZE)
        os.pwrite(file.fileno(), _ENTRY.pack(*end), offset)


def noted_end(trace: Path) -> End:
    """`End()` if nothing is known."""
    path, offset = place_of(trace)
    with suppress(OSError, struct.error), path.open("rb", buffering=0) as file:
        return End(*_ENTRY.unpack(os.pread(file.fileno(), _ENTRY.size, offset)))
    return End()


def falls_short(trace: Path) -> bool:
    """Its node may be writing, so the entry is read first."""
    return noted_end(trace) > end_of(trace)
