"""Each node has one socket from which it reads, its *inbox*. Its neighbours and the host, and nobody else, hold it too.

It is a Unix socket that is connected to itself, so it takes nothing from any other socket. A datagram is there when
`send` returns, is never lost, and needs no password.
"""

import socket
from contextlib import suppress
from time import sleep
from typing import Final

from mypy_extensions import i64

from swapchain.cluster import _native
from swapchain.cluster.clock.bounds import Bounds
from swapchain.protocol.interfaces import NEVER

_send: Final = _native.send
_BUFFER: Final = 4 << 20  # bytes, or as many as the system allows


def make_inbox() -> int:
    """The host keeps it open, so a node that restarts has the same one."""
    inbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    inbox.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER)
    inbox.bind("")
    inbox.connect(inbox.getsockname())
    with suppress(BlockingIOError):
        while True:
            inbox.recv(1)  # whatever a stranger sent before it was connected
    return inbox.detach()


def try_send(bounds: Bounds, place: i64, inbox: int, batch: bytes) -> bool:
    """False if the inbox is full, and the caller must try again. The host empties an absent node's."""
    if _send(inbox, batch):
        return True
    await_room(bounds, place)
    return False


def await_room(bounds: Bounds, place: i64) -> None:
    if place == bounds.bridge or bounds.present_from(place) != NEVER:
        bounds.wake(place)
    sleep(0.0002)
