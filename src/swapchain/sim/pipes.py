"""Pipes in shared memory, from each district of a simulation to each of its neighbours.

A district tells each neighbour something after every few turns of its nodes. Through sockets, it was a quarter slower.
"""

import os
from mmap import PAGESIZE
from typing import Final, final

from librt.strings import BytesWriter, read_i64_le, write_i64_le
from mypy_extensions import i64

from swapchain.cluster._native import fence
from swapchain.files.descriptors import memory_file
from swapchain.planning.network import Network
from swapchain.storage.mapped_cells import MappedCells

# A pipe's cells are two counts of words, each on a cache line of its own, and then a ring of words.
_PUT: Final = 0  # twice the count, plus one while the writer is in the middle of a batch
_TAKEN: Final = 16
_RING: Final = 32
_WORDS: Final = 1 << 12
_SIZE: Final = -(-8 * (_RING + _WORDS) // PAGESIZE) * PAGESIZE


@final
class Pipe:
    """One end of a pipe. One process only writes, and one only reads. A batch is any number of whole words."""

    def __init__(self, file: int, offset: int) -> None:
        mapped = MappedCells(_RING + _WORDS)
        mapped.map(file, offset)
        self._cells: Final = mapped.cells
        self._first: Final[i64] = mapped.first
        self._count: i64 = 0  # of the words that this end has put or taken
        self._room_until: i64 = _WORDS  # as the writer last saw it
        self._batches: Final = BytesWriter()  # that the reader has taken, while the last is not whole

    def put(self, batch: bytes, at: i64) -> i64:
        """Writes the batch from this offset on, as far as there is room. Returns the offset that it has reached."""
        count, ring = self._count, self._first + _RING
        if 8 * (self._room_until - count) < len(batch) - at:
            self._room_until = self._cells[self._first + _TAKEN] + _WORDS
            fence()
        while at < len(batch) and count < self._room_until:
            self._cells[ring + (count & _WORDS - 1)] = read_i64_le(batch, at)
            count, at = count + 1, at + 8
        fence()
        self._count, self._cells[self._first + _PUT] = count, 2 * count + i64(at < len(batch))
        return at

    def has_news(self) -> bool:
        return self._cells[self._first + _PUT] >> 1 > self._count

    def take(self) -> bytes:
        """The batches that have come, end to end. While the last is not whole, all of them wait for it."""
        put, ring = self._cells[self._first + _PUT], self._first + _RING
        fence()
        for count in range(self._count, put >> 1):
            write_i64_le(self._batches, self._cells[ring + (count & _WORDS - 1)])
        fence()
        self._count = self._cells[self._first + _TAKEN] = put >> 1
        if put & 1:
            return b""
        batches = self._batches.getvalue()
        self._batches.truncate(0)
        return batches


class Pipes:
    """Make them before forking. `homes` has each node's district."""

    def __init__(self, network: Network, homes: list[int]) -> None:
        ends = {(homes[span.near], homes[span.far]) for spans in network.spans for span in spans.values()}
        borders = sorted([(near, far) for near, far in ends if near != far])
        self._offsets: Final = {border: number * _SIZE for number, border in enumerate(borders)}
        self._file: Final = memory_file()
        os.ftruncate(self._file, len(borders) * _SIZE)

    def end(self, writer: int, reader: int) -> Pipe:
        """For either of the two districts. It stays mapped until the process ends."""
        return Pipe(self._file, self._offsets[writer, reader])

    def close(self) -> None:
        os.close(self._file)
