"""Messages over a TLS connection, between two that know the run's key."""

import ctypes
import select
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import cache
from threading import Lock, Thread
from typing import Any, Final, Self

from msgspec import DecodeError, msgpack

from swapchain.cluster.net import tls
from swapchain.cluster.net.strangers import Strangers

Address = tuple[str, int]
ShardAddress = tuple[str, int, int]  # its host's, and its number

TO_SHARD: Final = struct.Struct("<cI")  # begins a call that the host is to pass on
SHARD_GREETING: Final = b"S"

LENGTH: Final = struct.Struct("<Q")
_HANDSHAKE_TIMEOUT: Final = 10.0  # wall seconds that a stranger may keep a thread
_M_MMAP_THRESHOLD: Final = -3
_LARGE: Final = 1 << 18  # bytes
DEAD_AFTER: Final = 20  # wall seconds without a sign of the other machine


def connect(address: Address | ShardAddress, timeout: float) -> socket.socket:
    with ExitStack() as on_failure:
        connection = on_failure.enter_context(socket.create_connection(address[:2], timeout))
        if len(address) == 3:
            connection.sendall(TO_SHARD.pack(SHARD_GREETING, address[2]))
        on_failure.pop_all()
    return connection


def keep_alive(connection: socket.socket) -> None:
    """It then sends at once, and breaks if the other machine is gone."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, 5)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, DEAD_AFTER // 5)


class WrongKey(ConnectionError):
    """The other side does not belong to this run."""


class RpcConnection:
    """Threads may send while another receives. `timeout` bounds each wait for the other side.

    After one has run out, another begins if `keeps_waiting` says so.
    """

    def __init__(self, connection: socket.socket, key: bytes, calling: bool) -> None:
        self.timeout: float | None = None
        self.keeps_waiting: Callable[[], bool] = lambda: False
        self._lock = Lock()  # OpenSSL takes one call on a connection at a time, so none may block
        self._sending = Lock()
        with connection:  # which the TLS socket takes over
            keep_alive(connection)
            try:
                self.socket = tls.wrap(connection, key, not calling)
            except ssl.SSLCertVerificationError:
                raise WrongKey("it has another key") from None
        self.socket.setblocking(False)

    @classmethod
    def call(cls, address: Address | ShardAddress, key: bytes, timeout: float | None) -> Self:
        """Without a timeout, answers may take any time, as long as the other machine is still there."""
        rpc = cls(connect(address, timeout or DEAD_AFTER), key, calling=True)
        rpc.timeout = timeout
        return rpc

    def ask(self, request: object, kind: Any) -> Any:
        self.send(request)
        return self.receive(kind)

    def send(self, message: object) -> None:
        body = msgpack.encode(message)
        with self._sending:
            self._transfer(self.socket.send, memoryview(LENGTH.pack(len(body)) + body))

    def receive(self, kind: Any) -> Any:
        return _decoder(kind).decode(self._read(LENGTH.unpack(self._read(LENGTH.size))[0]))

    def has_message(self) -> bool:
        """Whether one has begun to come, or the other side has closed."""
        return bool(self.socket.pending()) or self._ready(select.POLLIN, 0)

    def has_room(self) -> bool:
        """Whether a small message could be sent with no wait."""
        return self._ready(select.POLLOUT, 0)

    def interrupt(self) -> None:
        """It wakes whoever waits for the connection. `SSLSocket`'s own method would go on without encryption."""
        with self._lock, suppress(OSError):
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)

    def close(self) -> None:
        with self._lock:
            self.socket.close()

    def _read(self, size: int) -> bytearray:
        data = bytearray(size)
        self._transfer(self.socket.recv_into, memoryview(data))
        return data

    def _transfer(self, call: Callable[[memoryview], int], rest: memoryview) -> None:
        while rest:
            try:
                with self._lock:
                    count = call(rest)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as blocked:
                event = select.POLLIN if isinstance(blocked, ssl.SSLWantReadError) else select.POLLOUT
                if not self._ready(event, self.timeout) and not self.keeps_waiting():
                    raise TimeoutError("timed out") from None
            else:
                if not count:
                    raise ConnectionResetError("the connection was closed")
                rest = rest[count:]

    def _ready(self, event: int, timeout: float | None) -> bool:
        if (file := self.socket.fileno()) < 0:
            raise ConnectionAbortedError("the connection was closed")
        poll = select.poll()
        poll.register(file, event)
        return bool(poll.poll(None if timeout is None else 1000 * timeout))


def ask(
    address: Address | ShardAddress, key: bytes, request: object, kind: Any, timeout: float | None
) -> Any:
    with closing(RpcConnection.call(address, key, timeout)) as rpc:
        return rpc.ask(request, kind)


@cache
def _decoder(kind: Any) -> "msgpack.Decoder[Any]":
    return msgpack.Decoder(kind)


class HandedCalls(socket.socket):
    """Stands for a listener, in a shard whose host hands it its calls."""

    def accept(self) -> tuple[socket.socket, Any]:
        if not (files := socket.recv_fds(self, TO_SHARD.size, 1, socket.MSG_CMSG_CLOEXEC)[1]):
            raise ConnectionAbortedError
        return socket.socket(fileno=files[0]), None


def serve(
    listener: socket.socket, key: bytes, handle: Callable[[RpcConnection], None],
    divert: Callable[[socket.socket], bool] | None = None,
) -> None:  # fmt: skip
    """From now on, each caller that has the key gets a thread, which calls `handle` until the connection closes.

    `divert` sees each connection before the handshake, and returns True if it has taken it.
    """

    def greet(connection: socket.socket) -> RpcConnection | None:
        connection.settimeout(_HANDSHAKE_TIMEOUT)
        return None if divert and divert(connection) else RpcConnection(connection, key, calling=False)

    def serve_caller(rpc: RpcConnection) -> None:
        with suppress(OSError, DecodeError), closing(rpc):
            while True:
                handle(rpc)

    def accept() -> None:
        strangers = Strangers()
        while listener.fileno() >= 0:
            with suppress(OSError):
                strangers.admit(listener.accept()[0], greet, serve_caller)

    _give_back_large_blocks()
    Thread(target=accept, daemon=True).start()


def _give_back_large_blocks() -> None:
    """Otherwise each of glibc's many heaps for threads keeps room for the largest messages that it has held."""
    with suppress(AttributeError):
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, _LARGE)
