"""Carries the client's bytes over a `Stream`, in the place of asyncio's own transports, which cost much more."""

import asyncio
from typing import Any

from swapchain.client_protocol.messages import LONGEST_GREETING
from swapchain.client_protocol.poller import unwatch, watch
from swapchain.client_protocol.stream import Stream


class _Transport:
    """As much of an `asyncio.Transport` as the client uses. Once the other end has closed, so has this."""

    def __init__(self, stream: Stream, protocol: asyncio.Protocol) -> None:
        self._stream, self._descriptor = stream, stream.sock.fileno()
        self._loop = asyncio.get_running_loop()
        self._protocol = protocol
        self._is_closed = self._is_reading = self._awaits_room = False

    def write(self, data: bytes) -> None:
        if self._is_closed:
            return
        try:
            is_sent = self._stream.write(data)
        except OSError:  # the reader finds the end, behind whatever the site has said last
            is_sent = True
        if is_sent and self._awaits_room:
            self._loop.remove_writer(self._descriptor)
        elif not (is_sent or self._awaits_room):
            self._loop.add_writer(self._descriptor, self.write, b"")
        self._awaits_room = not is_sent

    def _on_input(self) -> None:
        try:
            data = self._stream.read()
        except EOFError:
            return self._end(None)
        except OSError as error:
            return self._end(error)
        if data:
            self._protocol.data_received(data)

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            unwatch(self._loop, self._descriptor)

    def resume_reading(self) -> None:
        if not (self._is_reading or self._is_closed):
            self._is_reading = True
            watch(self._loop, self._descriptor, self._on_input)

    def set_protocol(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol

    def get_extra_info(self, name: str, default: object = None) -> object:
        return default

    def is_closing(self) -> bool:
        return self._is_closed

    def abort(self) -> None:
        self._end(None)

    def close(self) -> None:
        self._end(None)

    def _end(self, error: OSError | None) -> None:
        if not self._is_closed:
            self._is_closed = True
            self.pause_reading()
            if self._awaits_room:
                self._loop.remove_writer(self._descriptor)
            self._stream.sock.close()
            if not self._loop.is_closed():
                self._loop.call_soon(self._protocol.connection_lost, error)


def streams_over(stream: Stream) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reader = asyncio.StreamReader(LONGEST_GREETING)
    protocol = asyncio.StreamReaderProtocol(reader)
    transport = _Transport(stream, protocol)
    transport.resume_reading()
    given: Any = transport
    protocol.connection_made(given)
    return reader, asyncio.StreamWriter(given, protocol, reader, asyncio.get_running_loop())
