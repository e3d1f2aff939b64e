"""Hands a connection's messages on as its packets come, with no task woken in between."""

import asyncio
from collections.abc import Callable
from typing import Final, cast

import msgspec

from swapchain.client.dialler import Link
from swapchain.client_protocol.messages import Answer, Deferred, Event

_decode_lines: Final = msgspec.json.Decoder(Answer | Event | Deferred).decode_lines


class _Receiver(asyncio.Protocol):
    def __init__(self, take: Callable[[Answer | Event | Deferred], None]) -> None:
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._take = take
        self._partial = b""

    def data_received(self, data: bytes) -> None:
        if not self.ended.done():
            lines, _, self._partial = (self._partial + data).rpartition(b"\n")
            try:
                for message in _decode_lines(lines):
                    self._take(message)
            except Exception as error:
                self.ended.set_exception(error)

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.ended.done():
            self.ended.set_result(None)


async def receive(link: Link, take: Callable[[Answer | Event | Deferred], None]) -> None:
    """Until the connection ends, or `take` raises an error. It goes on from where the link's reader has got."""
    receiver, transport = _Receiver(take), cast(asyncio.Transport, link.writer.transport)
    link.reader.feed_eof()
    receiver.data_received(await link.reader.read())
    if transport.is_closing():
        receiver.connection_lost(None)
    else:
        transport.pause_reading()
        transport.set_protocol(receiver)
        transport.resume_reading()  # so it too hears of an end that the reader has heard of
    await receiver.ended
