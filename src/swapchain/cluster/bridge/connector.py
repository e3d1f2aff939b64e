"""Makes a bridge's TLS connections, in threads of their own. Of two shards, the one of lower number calls the other.

Each names itself and its epoch, and is taken only if the other's map has that epoch as live.
"""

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

from swapchain.cluster.bridge.state import TICK
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.net import rpc, tls
from swapchain.cluster.net.strangers import Strangers

GREETING: Final = b"L"  # a bridge's first byte, by which the shard tells it from callers that start with TLS

_NAME: Final = struct.Struct("<ii")
# In wall seconds.
_CONNECT_WITHIN: Final = 1.0
_GREET_WITHIN: Final = 10.0
_ACKNOWLEDGED_WITHIN: Final = 3  # after a long cut, TCP would take as long again to try once more

Name = tuple[int, int]  # a shard's number and epoch


class Connector:
    """It puts each connection in `made` with the other's name, and then calls `notify`."""

    def __init__(
        self, own: Shard, map: Callable[[], Map], address: Callable[[int], rpc.ShardAddress], key: bytes,
        notify: Callable[[], None],
    ) -> None:  # fmt: skip
        self.made: SimpleQueue[tuple[Name, ssl.SSLSocket]] = SimpleQueue()
        self.name: Name = own.number, own.epoch
        self.map = map
        self._address = address
        self._key = key
        self._notify = notify

    def listen(self, calls: socket.socket) -> None:
        Thread(target=self._take_calls, args=(calls,), daemon=True).start()

    def connect(self, name: Name) -> None:
        """There is no connection to that shard."""
        if name > self.name:
            Thread(target=self._call, args=(name,), daemon=True).start()

    def is_live(self, name: Name) -> bool:
        return any(shard.is_live and (shard.number, shard.epoch) == name for shard in self.map().shards)

    def _take_calls(self, calls: socket.socket) -> None:
        strangers, greet = Strangers(), partial(self._greet, wanted=None)
        while True:
            for file in socket.recv_fds(calls, 1, 1)[1]:
                strangers.admit(socket.socket(fileno=file), greet, self._hand_over)

    def _call(self, name: Name) -> None:
        while self.is_live(name) or not self.is_live(self.name):
            with suppress(OSError), rpc.connect(self._address(name[0]), _CONNECT_WITHIN) as plain:
                plain.sendall(GREETING)
                if (made := self._greet(plain, name)) is not None:
                    return self._hand_over(made)
            sleep(TICK)

    def _greet(self, plain: socket.socket, wanted: Name | None) -> tuple[Name, ssl.SSLSocket] | None:
        """The caller names both ends, and the other answers only if it agrees."""
        with suppress(OSError, struct.error, ValueError), ExitStack() as on_failure:
            plain.settimeout(_GREET_WITHIN)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * _ACKNOWLEDGED_WITHIN)
            connection = on_failure.enter_context(tls.wrap(plain, self._key, wanted is None))
            if wanted is None:
                wanted, called = _NAME.iter_unpack(connection.recv(2 * _NAME.size))
                if called != self.name or not self.is_live(wanted):
                    return None
                connection.sendall(GREETING)
            else:
                connection.sendall(_NAME.pack(*self.name) + _NAME.pack(*wanted))
                if not connection.recv(1):
                    return None
            connection.setblocking(False)
            on_failure.pop_all()
            return wanted, connection
        return None

    def _hand_over(self, made: tuple[Name, ssl.SSLSocket]) -> None:
        self.made.put(made)
        self._notify()
