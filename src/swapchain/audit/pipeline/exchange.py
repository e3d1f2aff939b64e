"""Where one phase of the audit leaves rows for the next, sorted into buckets."""

import os
from collections import defaultdict
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby, pairwise
from operator import itemgetter
from pathlib import Path
from typing import Final

import numpy as np

from swapchain.audit.pipeline.frames import unframed
from swapchain.audit.rows import Rows, join, stable_order
from swapchain.files.presence import exists, is_dir, matching

# In bytes. A `Scatter` with little room stays in the processor's cache, but each piece costs a read.
_PIECE_SIZE: Final = 16 << 10
_LEAST_ROOM: Final = 1 << 20
_MOST_ROOM: Final = 8 << 20
_WRITE_BUFFER: Final = 1 << 18
_PIECE: Final = np.dtype([("bucket", "<i8"), ("writer", "<i8"), ("offset", "<i8"), ("length", "<i8")])
_NO_PIECES: Final = np.zeros(0, _PIECE)

Pieces = Mapping[int, bytes | memoryview]  # by bucket


class Exchange:
    """Keeps the rows in memory, for an audit in one process."""

    def __init__(self) -> None:
        self._kept: dict[tuple[str, int], list[bytes | memoryview]] = defaultdict(list)

    def write(self, table: str, bucket: int, source: str, data: bytes) -> None:
        self.write_all(table, source, {bucket: data})

    def write_all(self, table: str, source: str, by_bucket: Pieces) -> None:
        for bucket, data in by_bucket.items():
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

    def write_all(self, table: str, source: str, by_bucket: Pieces) -> None:
        for bucket, data in by_bucket.items():
            folder = f"{self.path}/{table}/{bucket}"
            if not is_dir(folder):
                os.makedirs(folder, exist_ok=True)
            with open(f"{folder}/{source}", "ab") as file:
                file.write(data)

    def read(self, table: str, bucket: int) -> bytes:
        files = matching(self.path / table / str(bucket), "*")
        return b"".join(unframed(file.read_bytes()) for file in files)


class Spool(Exchange):
    """Keeps the rows of one machine's processes in one file for each, with an index for each table.

    With a file for each bucket too, 32 processes spend longer making and removing files than filling them.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._indexes: dict[str, Rows] = {}  # as far as this process has read them, in order of bucket
        path.mkdir(exist_ok=True)

    def write_all(self, table: str, source: str, by_bucket: Pieces) -> None:
        pieces = np.zeros(len(by_bucket), _PIECE)
        pieces["bucket"], pieces["writer"] = list(by_bucket), os.getpid()
        pieces["length"] = [*map(len, by_bucket.values())]
        with open(f"{self._path}/{os.getpid()}", "ab", _WRITE_BUFFER) as file:
            pieces["offset"] = file.tell() + pieces["length"].cumsum() - pieces["length"]
            file.writelines(by_bucket.values())
        with open(f"{self._path}/{table}.index", "ab") as index:
            index.write(pieces.tobytes())

    def read(self, table: str, bucket: int) -> bytes:
        index, parts = self._index(table), []
        first, end = index["bucket"].searchsorted([bucket, bucket + 1])
        for writer, pieces in groupby(index[first:end].tolist(), itemgetter(1)):
            with open(f"{self._path}/{writer}", "rb", buffering=0) as file:
                parts += [os.pread(file.fileno(), length, offset) for _, _, offset, length in pieces]
        return b"".join(parts)

    def _index(self, table: str) -> Rows:
        file = self._path / f"{table}.index"
        count = file.stat().st_size // _PIECE.itemsize if exists(file) else 0
        if count > len(index := self._indexes.get(table, _NO_PIECES)):
            index = np.fromfile(file, _PIECE, count)
            index = self._indexes[table] = index.take(stable_order(index["bucket"]))
        return index

    def remove(self) -> None:
        """Most of the time goes on freeing their pages, which several threads can do at once."""
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(Path.unlink, list(self._path.iterdir())))


class Scatter:
    """Gathers one source's rows of one table, and writes them to their buckets in large pieces."""

    def __init__(self, exchange: Exchange, table: str, source: str) -> None:
        self._exchange, self._table, self._source = exchange, table, source
        self._rows: list[Rows] = []
        self._buckets: list[Rows] = []
        self._size = 0
        self._room = _LEAST_ROOM

    def add(self, rows: Rows, buckets: Rows) -> None:
        if len(rows):
            self._rows.append(rows)
            self._buckets.append(buckets.astype(np.uint16))
            self._size += rows.nbytes
            self._room = max(self._room, min(_PIECE_SIZE * int(buckets.max()), _MOST_ROOM))
        if self._size >= self._room:
            self.flush()

    def flush(self) -> None:
        if not self._rows:
            return
        rows, buckets = join(self._rows), np.concatenate(self._buckets)
        self._rows, self._buckets, self._size = [], [], 0
        data = rows.take(np.argsort(buckets, kind="stable")).view(np.uint8).data
        edges = enumerate(pairwise([0, *(np.bincount(buckets).cumsum() * rows.itemsize).tolist()]))
        by_bucket = {bucket: data[start:stop] for bucket, (start, stop) in edges if stop > start}
        self._exchange.write_all(self._table, self._source, by_bucket)
