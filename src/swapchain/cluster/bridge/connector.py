"""Makes a bridge's TLS connections, in threads of their own. Of two machines, the one of lower rank calls the other."""

import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from queue import SimpleQueue
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.bridge.state import TICK
from swapchain.cluster.net import tls
from swapchain.cluster.net.strangers import Strangers

GREETING: Final = b"L"  # a bridge's first byte, by which the host tells it from callers that start with TLS

_RANK: Final = struct.Struct("<i")
# In wall seconds.
_CONNECT_WITHIN: Final = 1.0
_GREET_WITHIN: Final = 10.0


class Connector:
    """It puts each connection in `made` with the other's rank, and then calls `notify`."""

    def __init__(self, rank: int, hosts: AddressBook, key: bytes, notify: Callable[[], None]) -> None:
        self.made: SimpleQueue[tuple[int, ssl.SSLSocket]] = SimpleQueue()
        self.rank = rank
        self._hosts = hosts
        self._key = key
        self._notify = notify

    def listen(self, calls: socket.socket) -> None:
        Thread(target=self._take_calls, args=(calls,), daemon=True).start()

    def connect(self, rank: int) -> None:
        """There is no connection to that machine."""
        if rank > self.rank:
            Thread(target=self._call, args=(rank,), daemon=True).start()

    def _take_calls(self, calls: socket.socket) -> None:
        strangers, greet = Strangers(), partial(self._greet, server=True)
        while True:
            for file in socket.recv_fds(calls, 1, 1)[1]:
                strangers.admit(socket.socket(fileno=file), greet, self._hand_over)

    def _call(self, rank: int) -> None:
        while True:
            with suppress(OSError), socket.create_connection(self._hosts[rank], _CONNECT_WITHIN) as plain:
                plain.sendall(GREETING)
                if (made := self._greet(plain, False)) is not None:
                    return self._hand_over(made)
            sleep(TICK)

    def _greet(self, plain: socket.socket, server: bool) -> tuple[int, ssl.SSLSocket] | None:
        with suppress(OSError, struct.error), ExitStack() as on_failure:
            plain.settimeout(_GREET_WITHIN)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection = on_failure.enter_context(tls.wrap(plain, self._key, server))
            connection.sendall(_RANK.pack(self.rank))
            (rank,) = _RANK.unpack(connection.recv(_RANK.size))
            connection.setblocking(False)
            on_failure.pop_all()
            return rank, connection
        return None

    def _hand_over(self, made: tuple[int, ssl.SSLSocket]) -> None:
        self.made.put(made)
        self._notify()
