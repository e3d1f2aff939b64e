"""Each node has one socket from which it reads, its *inbox*. Its neighbours, and nobody else, hold the other end.

They are Unix socket pairs: a datagram is there when `send` returns, is never lost, and needs no password.
"""

import os
import socket
from collections.abc import Iterable
from itertools import groupby
from time import sleep
from typing import Final

from mypy_extensions import i64

from swapchain.cluster import _native
from swapchain.cluster.clock.bounds import Bounds
from swapchain.protocol.ports import NEVER

_send: Final = _native.send
_BUFFER: Final = 4 << 20  # bytes, or as many as the system allows


class Inboxes:
    """By place. The fork server keeps them all open, so a node that restarts has the same one."""

    def __init__(self, count: int) -> None:
        self._reading: list[int] = []
        self._writing: list[int] = []
        for _ in range(count):
            reading, writing = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            writing.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER)
            self._reading.append(reading.detach())
            self._writing.append(writing.detach())
        numbered = enumerate(sorted(self._reading + self._writing))
        runs = [list(run) for _, run in groupby(numbered, lambda entry: entry[1] - entry[0])]
        self._ranges = [(run[0][1], run[-1][1] + 1) for run in runs]

    def take(self, own: int, others: Iterable[int]) -> tuple[int, dict[int, int]]:
        """The reading end of one inbox, and the writing ends of these. This process closes all the rest."""
        files = os.dup(self._reading[own]), {other: os.dup(self._writing[other]) for other in set(others)}
        self.close()
        return files

    def close(self) -> None:
        while self._ranges:
            os.closerange(*self._ranges.pop())


def try_send(bounds: Bounds, place: i64, inbox: int, batch: bytes) -> bool:
    """False if the inbox is full, and the caller must try again. What an absent node has no room for is lost."""
    if _send(inbox, batch) or (place != bounds.bridge and bounds.present_from(place) == NEVER):
        return True
    bounds.wake(place)
    sleep(0.0002)
    return False
