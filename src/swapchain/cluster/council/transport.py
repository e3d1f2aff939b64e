"""Carries messages between hosts on an asyncio loop, over TLS from the run's key. It may drop any of them.

A host calls another when it first has something to send, and both then use that connection. One that has been silent
for a while is closed, so a host keeps only those in use, and a dead one does not wait for TCP's own timeouts.
"""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any, Final

from swapchain.cluster.net import tls
from swapchain.cluster.net.rpc import Address
from swapchain.cluster.net.strangers import most_strangers

_GREETING: Final = b"C"  # comes before the handshake, so that other calls can share the port
_NUMBER: Final = struct.Struct("<I")  # each side's rank at first, and then each message's length
_PING: Final = b"?"
_PONG: Final = b"!"
_CALL_S: Final = 1.0  # wall seconds, after which a new call is quicker than TCP's next try
_HANDSHAKE_S: Final = 10.0
_SILENT_S: Final = 3.0
_PING_S: Final = 1.0
_REDIAL_S: Final = 0.05
_BACKLOG: Final = 1 << 20  # bytes that wait to be sent, beyond which messages are dropped
_PIECE: Final = 1 << 16  # bytes


class Transport:
    """Make it on the loop. `receive` gets each message's bytes, and returns False if it cannot read them."""

    def __init__(
        self, rank: int, key: bytes, address: Callable[[int], Address], receive: Callable[[bytes], bool]
    ) -> None:
        self.refused: dict[int, str] = {}  # by rank, why the last connection was of no use
        self.stretch = 1  # the factor for its timeouts
        self._rank, self._key, self._address, self._receive = rank, key, address, receive
        self._loop = asyncio.get_running_loop()
        self._writers: dict[int, asyncio.StreamWriter] = {}
        self._calling: dict[int, list[bytes]] = {}  # with the latest messages, which wait for the call
        self._tasks: set[asyncio.Task[None]] = set()
        self._strangers: dict[
            socket.socket, asyncio.Task[None]
        ] = {}  # callers yet to show the key, oldest first
        self._ping_at = 0.0
        self._closed = False

    def send(self, rank: int, messages: list[bytes]) -> None:
        if writer := self._writers.get(rank):
            _write(writer, messages)
        else:
            if rank not in self._calling:
                self._start(self._call(rank))
            self._calling[rank] = messages

    def keep_open(self, ranks: Iterable[int]) -> None:
        """Call it often. A message to one of these then needs no handshake first."""
        if self._loop.time() >= self._ping_at:
            self._ping_at = self._loop.time() + _PING_S
            for rank in set(ranks) - {self._rank}:
                self.send(rank, [_PING])

    def divert(self, connection: socket.socket) -> bool:
        """For `rpc.serve`, from any thread: if the call is from another host's council, take it and return True."""
        if connection.recv(1, socket.MSG_PEEK) != _GREETING:
            return False
        connection.recv(1)
        own = connection.dup()
        try:
            self._loop.call_soon_threadsafe(self._admit, own)
        except RuntimeError:  # the loop has ended
            own.close()
        return True

    async def close(self) -> None:
        self._closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def _admit(self, connection: socket.socket) -> None:
        if self._closed:
            return connection.close()
        if len(self._strangers) >= most_strangers():
            self._strangers.pop(next(iter(self._strangers))).cancel()
        task = self._strangers[connection] = self._start(self._accept(connection))
        task.add_done_callback(lambda _: connection.close())

    async def _accept(self, connection: socket.socket) -> None:
        reader = asyncio.StreamReader()
        protocol = asyncio.StreamReaderProtocol(reader)
        with suppress(OSError, EOFError):
            try:
                transport, _ = await self._loop.connect_accepted_socket(
                    lambda: protocol,
                    connection,
                    ssl=tls.context(self._key, True),
                    ssl_handshake_timeout=_HANDSHAKE_S * self.stretch,
                )
            finally:
                self._strangers.pop(connection, None)
            await self._converse(reader, asyncio.StreamWriter(transport, protocol, reader, self._loop))

    async def _call(self, rank: int) -> None:
        try:
            with suppress(OSError, EOFError):
                async with asyncio.timeout(_CALL_S * self.stretch):
                    reader, writer = await asyncio.open_connection(
                        *self._address(rank), family=socket.AF_INET
                    )
                try:
                    writer.write(_GREETING)
                    context = tls.context(self._key, False)
                    await writer.start_tls(context, ssl_handshake_timeout=_SILENT_S * self.stretch)
                    await self._converse(reader, writer, rank)
                except ssl.SSLCertVerificationError:
                    self.refused[rank] = "it has another key"
                finally:
                    writer.transport.abort()
            await asyncio.sleep(_REDIAL_S)
        finally:
            del self._calling[rank]

    async def _converse(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, called: int | None = None
    ) -> None:
        rank, unread = None, bytearray()
        try:
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            writer.write(_NUMBER.pack(self._rank))
            (rank,) = _NUMBER.unpack(await self._read(reader, unread, _NUMBER.size))
            if called not in (None, rank):
                self.refused[called] = f"the host at its address has rank {rank}"
                return
            self.refused.pop(rank, None)
            self._writers[rank] = writer
            preferred = (called is None) == (
                rank < self._rank
            )  # if both have called, the lower rank's call stays
            if called is not None:
                self.send(rank, self._calling[rank])
            while True:
                (size,) = _NUMBER.unpack(await self._read(reader, unread, _NUMBER.size))
                message = await self._read(reader, unread, size)
                if preferred or rank not in self._writers:
                    self._writers[rank] = writer
                if message == _PING:
                    _write(writer, [_PONG])
                elif message != _PONG and not self._receive(message):
                    self.refused[rank] = "it has another version of swapchain"
                    return
        finally:
            if rank is not None and self._writers.get(rank) is writer:
                del self._writers[rank]
            writer.transport.abort()

    async def _read(self, reader: asyncio.StreamReader, unread: bytearray, size: int) -> bytes:
        """A long message may take any time, as long as it keeps coming. What follows it is left in `unread`."""
        while len(unread) < size:
            async with asyncio.timeout(_SILENT_S * self.stretch):
                if not (piece := await reader.read(_PIECE)):
                    raise EOFError
            unread += piece
        message, unread[:size] = bytes(unread[:size]), b""
        return message


def _write(writer: asyncio.StreamWriter, messages: list[bytes]) -> None:
    if not writer.is_closing() and writer.transport.get_write_buffer_size() < _BACKLOG:
        writer.write(b"".join(_NUMBER.pack(len(message)) + message for message in messages))
