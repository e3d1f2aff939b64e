"""Where one phase of the audit leaves rows for the next, sorted into buckets."""

import os
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import numpy as np

from swapchain.audit.rows import Rows, pick
from swapchain.files.presence import is_dir, matching

_BUFFER: Final = 8 << 20  # bytes of one table
_PIECE: Final = np.dtype(
    [("table", "S16"), ("bucket", "<u4"), ("writer", "<u4"), ("offset", "<u8"), ("length", "<u8")]
)


class Exchange:
    """Keeps the rows in memory, for an audit in one process."""

    def __init__(self) -> None:
        self._kept: dict[tuple[str, int], list[bytes]] = defaultdict(list)

    def write(self, table: str, bucket: int, source: str, data: bytes) -> None:
        self._kept[table, bucket].append(data)

    def read(self, table: str, bucket: int) -> bytes:
        """All that was written. What came from one source is in order."""
        return b"".join(self._kept[table, bucket])

    def rows(self, table: str, bucket: int, dtype: np.dtype[np.void]) -> Rows:
        return np.frombuffer(self.read(table, bucket), dtype)

    def shelves(self, table: str, bucket: int) -> Iterator[bytes]:
        """What each earlier round has shelved, the newest first."""
        return iter(())


class FileExchange(Exchange):
    """Keeps the rows in files named `TABLE/BUCKET/SOURCE`, which machines may copy to each other."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def write(self, table: str, bucket: int, source: str, data: bytes) -> None:
        folder = f"{self.path}/{table}/{bucket}"
        if not is_dir(folder):
            os.makedirs(folder, exist_ok=True)
        with open(f"{folder}/{source}", "ab") as file:
            file.write(data)

    def read(self, table: str, bucket: int) -> bytes:
        return b"".join(file.read_bytes() for file in matching(self.path / table / str(bucket), "*"))


class Spool(Exchange):
    """Keeps the rows of one machine's processes in one file for each, with an index that they all add to.

    With a file for each bucket too, 32 processes spend longer making and removing files than filling them.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._index = bytearray()  # as far as this process has read it
        path.mkdir(exist_ok=True)
        (path / "index").touch()

    def write(self, table: str, bucket: int, source: str, data: bytes) -> None:
        with open(f"{self._path}/{os.getpid()}", "ab") as file:
            piece = np.array((table, bucket, os.getpid(), file.tell(), len(data)), _PIECE).tobytes()
            file.write(data)
        with open(f"{self._path}/index", "ab") as index:
            index.write(piece)

    def read(self, table: str, bucket: int) -> bytes:
        with open(f"{self._path}/index", "rb") as index:
            index.seek(len(self._index))
            self._index += index.read()
        pieces = np.frombuffer(self._index, _PIECE, len(self._index) // _PIECE.itemsize)
        pieces, parts = pick(pieces, pieces["bucket"] == bucket), []
        for _, _, writer, offset, length in pick(pieces, pieces["table"] == table.encode()).tolist():
            with open(f"{self._path}/{writer}", "rb", buffering=0) as file:
                parts.append(os.pread(file.fileno(), length, offset))
        return b"".join(parts)

    def remove(self) -> None:
        """Most of the time goes on freeing their pages, which several threads can do at once."""
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(Path.unlink, list(self._path.iterdir())))


class Scatter:
    """Gathers one source's rows of one table, and writes them to their buckets in large pieces."""

    def __init__(self, exchange: Exchange, table: str, source: str) -> None:
        self._exchange, self._table, self._source = exchange, table, source
        self._parts: dict[int, list[memoryview]] = defaultdict(list)
        self._size = 0

    def add(self, rows: Rows, buckets: Rows) -> None:
        """The rows are sorted into their buckets at once, while they are still in the processor's cache."""
        data = rows.take(np.argsort(buckets.astype(np.uint16), kind="stable")).view(np.uint8).data
        start = 0
        for bucket, stop in enumerate((np.bincount(buckets).cumsum() * rows.itemsize).tolist()):
            if stop > start:
                self._parts[bucket].append(data[start:stop])
                start = stop
        self._size += rows.nbytes
        if self._size >= _BUFFER:
            self.flush()

    def flush(self) -> None:
        for bucket, parts in self._parts.items():
            self._exchange.write(self._table, bucket, self._source, b"".join(parts))
        self._parts.clear()
        self._size = 0
