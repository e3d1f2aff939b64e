"""A TCP connection whose every message is authenticated with the run's key. Nothing on it is secret."""

import hmac
import os
import socket
import struct
from collections.abc import Callable
from contextlib import closing, suppress
from functools import cache
from threading import Thread
from typing import Any, Final, Self

from msgspec import DecodeError, msgpack

Address = tuple[str, int]

_LENGTH: Final = struct.Struct("<Q")
_NONCE: Final = 16
_TAG: Final = 32
_GREETING_TIME: Final = 10.0  # wall seconds that a stranger may keep a thread
_DEAD_AFTER: Final = 20  # wall seconds without a sign of the other machine


class WrongKey(ConnectionError):
    """The other side does not belong to this run."""


class Line:
    """Both sides draw a nonce, and a tag covers both, the direction and the message's number."""

    def __init__(self, connection: socket.socket, key: bytes, calling: bool) -> None:
        self.socket = connection
        self._reader = connection.makefile("rb")
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                connection.setsockopt(socket.IPPROTO_TCP, option, 5)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _DEAD_AFTER // 5)
            mine = os.urandom(_NONCE)
            connection.sendall(mine)
            theirs = self._read(_NONCE)
            self._sending = hmac.new(key, bytes([calling]) + mine + theirs, "sha256")
            self._receiving = hmac.new(key, bytes([not calling]) + theirs + mine, "sha256")
            connection.sendall(self._sending.digest())
            self._expect(self._receiving.digest())
        except OSError:
            self.close()
            raise

    @classmethod
    def call(cls, address: Address, key: bytes, timeout: float | None) -> Self:
        """Without a timeout, answers may take any time, as long as the other machine is still there."""
        line = cls(socket.create_connection(address, timeout or _DEAD_AFTER), key, calling=True)
        line.socket.settimeout(timeout)
        return line

    def ask(self, request: object, kind: Any) -> Any:
        self.send(request)
        return self.receive(kind)

    def send(self, message: object) -> None:
        body = msgpack.encode(message)
        length = _LENGTH.pack(len(body))
        self.socket.sendall(length + _tag(self._sending, length) + body + _tag(self._sending, body))

    def receive(self, kind: Any) -> Any:
        length = self._read(_LENGTH.size)
        self._expect(_tag(self._receiving, length))
        body = self._read(_LENGTH.unpack(length)[0])
        self._expect(_tag(self._receiving, body))
        return _decoder(kind).decode(body)

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def _expect(self, tag: bytes) -> None:
        if not hmac.compare_digest(self._read(_TAG), tag):
            raise WrongKey("it has another key")

    def _read(self, size: int) -> bytes:
        data = self._reader.read(size)
        if len(data) < size:
            raise ConnectionResetError("the connection was closed")
        return data


def ask(address: Address, key: bytes, request: object, kind: Any, timeout: float | None) -> Any:
    with closing(Line.call(address, key, timeout)) as line:
        return line.ask(request, kind)


@cache
def _decoder(kind: Any) -> "msgpack.Decoder[Any]":
    return msgpack.Decoder(kind)


def _tag(running: hmac.HMAC, data: bytes) -> bytes:
    """It covers all that has gone this way, so nothing can be dropped, repeated or reordered."""
    running.update(data)
    return running.digest()


def serve(listener: socket.socket, key: bytes, talk: Callable[[Line], None]) -> None:
    """From now on, each caller that has the key gets a thread, which calls `talk` until the line closes."""

    def attend(connection: socket.socket) -> None:
        with suppress(OSError, DecodeError):
            connection.settimeout(_GREETING_TIME)
            line = Line(connection, key, calling=False)
            try:
                connection.settimeout(None)
                while True:
                    talk(line)
            finally:
                line.close()

    def accept() -> None:
        while listener.fileno() >= 0:
            with suppress(OSError, RuntimeError):  # the latter at the limit of processes
                Thread(target=attend, args=(listener.accept()[0],), daemon=True).start()

    Thread(target=accept, daemon=True).start()
