"""Bounds the connections that have not yet shown the key, so that they cannot use up a process's descriptors."""

import resource
import socket
from collections.abc import Callable
from contextlib import suppress
from threading import Condition, Thread
from typing import Final, TypeVar

_T = TypeVar("_T")

_SHARE: Final = 16  # of the descriptors; a stranger takes two
_MOST: Final = 512  # each also takes a thread


def most_strangers() -> int:
    return max(1, min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _SHARE, _MOST))


class Strangers:
    """The oldest makes room for a new one, so silent ones lock nobody out."""

    def __init__(self) -> None:
        self._most = most_strangers()
        self._copies: list[socket.socket] = []  # since a handshake takes its socket over
        self._changed = Condition()

    def admit(
        self, connection: socket.socket, greet: Callable[[socket.socket], _T | None], serve: Callable[[_T], None]
    ) -> None:  # fmt: skip
        """In a new thread, `greet` the connection, and then `serve` whatever that returns."""

        def work() -> None:
            try:
                with connection:
                    known = greet(connection)
            except OSError:
                return
            finally:
                self._forget(copy)
            if known is not None:
                serve(known)

        with self._changed:
            while len(self._copies) >= self._most:
                with suppress(OSError):
                    self._copies[0].shutdown(socket.SHUT_RDWR)
                self._changed.wait()
            try:
                self._copies.append(copy := connection.dup())
            except OSError:
                return connection.close()
        try:
            Thread(target=work, daemon=True).start()
        except RuntimeError:  # at the limit of processes
            connection.close()
            self._forget(copy)

    def _forget(self, copy: socket.socket) -> None:
        with self._changed:
            self._copies.remove(copy)
            copy.close()
            self._changed.notify()
