"""Where the machines' names lead just now. A replacement may have its machine's name, but another address."""

import mmap
import os
from array import array
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from ipaddress import IPv4Address
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.config import Machine
from swapchain.cluster.hosts_file import resolve
from swapchain.cluster.net.rpc import Address
from swapchain.errors import RunFailed
from swapchain.files.descriptors import memory_file

_LOOK_EVERY: Final = 1.0  # wall seconds
_PORTS: Final = 1 << 16
_SIZE: Final = 1 << 20  # bytes, which leave room for the machines that join


def _packed(address: Address) -> int:
    return int(IPv4Address(address[0])) * _PORTS + address[1]


class AddressBook:
    """By rank. The host keeps it up to date. Give it the `descriptor` of another to read that one."""

    def __init__(self, first: Sequence[Address] | int) -> None:
        self.descriptor = first if isinstance(first, int) else memory_file()
        if not isinstance(first, int):
            os.write(self.descriptor, array("q", [len(first), *map(_packed, first)]))
            os.ftruncate(self.descriptor, _SIZE)
        cells = memoryview(mmap.mmap(self.descriptor, 0)).cast("q")
        self._count, self._cells = cells[:1], cells[1:]

    def __len__(self) -> int:
        return self._count[0]

    def __getitem__(self, rank: int) -> Address:
        address, port = divmod(self._cells[rank], _PORTS)
        return str(IPv4Address(address)), port

    def __iter__(self) -> Iterator[Address]:
        return (self[rank] for rank in range(len(self)))

    def look_up(self, rank: int, machine: Machine) -> None:
        """It may have just joined. One whose name is gone keeps its last address."""
        self._count[0] = max(len(self), rank + 1)
        with suppress(RunFailed):
            self._cells[rank] = _packed(resolve(machine))

    def follow(self, away: Callable[[], dict[int, Machine]]) -> None:
        """From now on, look up the names of the machines that are away."""

        def work() -> None:
            while True:
                sleep(_LOOK_EVERY)
                for rank, machine in away().items():
                    self.look_up(rank, machine)

        Thread(target=work, daemon=True).start()
