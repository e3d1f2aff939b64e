"""The map and the right to serve, in memory that every process of a machine can read. Only its host writes there."""

import mmap
import os
from typing import Final
from zlib import crc32

from msgspec import msgpack

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.map import Map
from swapchain.files.descriptors import memory_file

_VERSION, _LENGTH, _SUM, _LEADER, _RIGHT = range(5)
_HEAD: Final = 40  # bytes. The map follows
_decode: Final = msgpack.Decoder(Map).decode


class MapFeed:
    """Give it the `descriptor` of another to read that one."""

    def __init__(self, descriptor: int | None = None) -> None:
        if descriptor is None:
            os.ftruncate(descriptor := memory_file(), _HEAD)
        self.descriptor = descriptor
        self._cells = memoryview(mmap.mmap(descriptor, _HEAD)).cast("q")
        self.right = self._cells[_RIGHT:]  # its one cell has `right_until`
        self._read = 0, Map()

    def version(self) -> int:
        return self._cells[_VERSION]

    def leader(self) -> int:
        """The rank of the host that takes the census."""
        return self._cells[_LEADER]

    def set_leader(self, rank: int) -> None:
        self._cells[_LEADER] = rank

    def right_until(self) -> int:
        """In `uptime`."""
        return self.right[0]

    def map(self) -> Map:
        """While the host is writing, it is the last that this process has read. So a host that dies holds nobody up."""
        while (version := self.version()) != self._read[0]:
            data = os.pread(self.descriptor, self._cells[_LENGTH], _HEAD)
            if crc32(data) == self._cells[_SUM]:
                self._read = version, _decode(data)
            elif self._read[0]:
                break
        return self._read[1]

    def current(self) -> Map:
        """Blank without a right to serve, since the other machines may then have decided anything."""
        has_right, map = self.right_until() > uptime(), self.map()
        return map if has_right or map.machines == 1 else Map()

    def publish(self, map: Map, right_until: int = 0) -> None:
        """The map comes first, since the right may depend on it."""
        cells = self._cells
        if map is not self._read[1]:
            os.pwrite(self.descriptor, data := msgpack.encode(map), _HEAD)
            cells[_LENGTH], cells[_SUM] = len(data), crc32(data)
            cells[_VERSION] += 1
            self._read = cells[_VERSION], map
        cells[_RIGHT] = right_until
