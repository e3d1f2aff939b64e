"""A socket of a client or a proxy, with or without TLS.

asyncio's own streams do TLS in Python and wake a task for each packet, which costs more than the site's work on it.
Here OpenSSL reads and writes the socket itself, and a packet is passed on in the callback that finds it.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import Final

from swapchain.client_protocol.poller import unwatch, watch

_AT_ONCE: Final = 1 << 16  # bytes. That is over one record, so OpenSSL keeps none that the loop cannot see
_NOT_YET: Final = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError


class Stream:
    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock = sock
        self._loop = asyncio.get_running_loop()
        self._recv, self._send = sock.recv, sock.send
        self._unread, self._unsent = b"", bytearray()

    async def shake_hands(self) -> None:
        assert isinstance(self.sock, ssl.SSLSocket)
        while True:
            try:
                return self.sock.do_handshake()
            except _NOT_YET as blocked:
                await self._ready(to_write=isinstance(blocked, ssl.SSLWantWriteError))

    async def read_line(self, longest: int) -> bytes:
        while b"\n" not in self._unread[: longest + 1]:
            if len(self._unread) > longest:
                raise ConnectionAbortedError("the line is too long")
            await self._ready(to_write=False)
            self._unread += self.read()
        line, _, self._unread = self._unread.partition(b"\n")
        return line

    def write(self, data: bytes) -> bool:
        """Whether all has been sent. The rest waits for `drain`."""
        unsent = self._unsent
        unsent += data
        try:
            while unsent:
                del unsent[: self._send(unsent)]
        except _NOT_YET:
            return False
        return True

    async def drain(self) -> None:
        while not self.write(b""):
            await self._ready(to_write=True)

    async def pass_on(self, take: Callable[[bytes], bool]) -> None:
        """Gives `take` whatever comes, until that returns false. The connection's end raises `EOFError`."""
        unread, self._unread = self._unread, b""
        if unread and not take(unread):
            return
        stopped: asyncio.Future[None] = self._loop.create_future()

        def on_input() -> None:
            try:
                if not stopped.done() and (data := self.read()) and not take(data):
                    stopped.set_result(None)
            except Exception as error:
                stopped.set_exception(error)

        watch(self._loop, descriptor := self.sock.fileno(), on_input)
        try:
            await stopped
        finally:
            unwatch(self._loop, descriptor)

    def read(self) -> bytes:
        """What has come, if anything. The connection's end raises `EOFError`."""
        try:
            if data := self._recv(_AT_ONCE):
                return data
        except _NOT_YET:
            return b""
        raise EOFError

    async def _ready(self, to_write: bool) -> None:
        loop, ready = self._loop, asyncio.Event()
        (loop.add_writer if to_write else loop.add_reader)(self.sock, ready.set)
        try:
            await ready.wait()
        finally:
            (loop.remove_writer if to_write else loop.remove_reader)(self.sock)
