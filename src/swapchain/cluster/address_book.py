"""Where the machines' names lead just now. A replacement may have its machine's name, but another address."""

from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import suppress
from ipaddress import IPv4Address
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.clock.shared import SharedCells
from swapchain.cluster.config import Machine
from swapchain.cluster.hosts_file import resolve
from swapchain.cluster.net.rpc import Address
from swapchain.errors import RunFailed

_LOOK_EVERY: Final = 1.0  # wall seconds


class AddressBook:
    """By rank. Make it before forking: the host keeps it up to date, and its children read it."""

    def __init__(self, first: Sequence[Address]) -> None:
        self._shared = SharedCells(len(first))
        self._cells = self._shared.view()
        self._ports = [port for _, port in first]
        for rank, (address, _) in enumerate(first):
            self._cells[rank] = int(IPv4Address(address))

    def __len__(self) -> int:
        return len(self._ports)

    def __getitem__(self, rank: int) -> Address:
        return str(IPv4Address(self._cells[rank])), self._ports[rank]

    def __iter__(self) -> Iterator[Address]:
        return (self[rank] for rank in range(len(self)))

    def follow(self, machines: Sequence[Machine], present: Callable[[], Container[int]]) -> None:
        """From now on, look up the names of the machines that are away. One that is gone keeps its last address."""

        def work() -> None:
            while True:
                sleep(_LOOK_EVERY)
                for rank, machine in enumerate(machines):
                    if rank not in present():
                        with suppress(RunFailed):
                            self._cells[rank] = int(IPv4Address(resolve(machine)[0]))

        Thread(target=work, daemon=True).start()
