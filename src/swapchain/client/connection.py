"""A connection to one site that reconnects by itself, resumes the events and repeats what is safe to."""

import asyncio
from collections.abc import Callable
from contextlib import ExitStack, suppress
from hmac import compare_digest
from itertools import count
from pathlib import Path
from typing import Final, TypeVar

import msgspec

from swapchain.client.inbox import Inbox
from swapchain.client_protocol.address import Address, find_addresses
from swapchain.client_protocol.messages import (
    MOST_UNREAD,
    Answer,
    Ask,
    Command,
    Event,
    Hello,
    Refusal,
    Refused,
    Submit,
    Welcome,
)

_PAUSE_S: Final = 0.05  # between tries to connect
_DETOUR_S: Final = 5.0  # for a welcome by way of another host, which may be paused

_encode_lines: Final = msgspec.json.Encoder(enc_hook=lambda scalar: scalar.item()).encode_lines  # NumPy's
_decode: Final[Callable[[bytes], Answer | Event]] = msgspec.json.Decoder(Answer | Event).decode

T = TypeVar("T")


class ReconnectingConnection:
    def __init__(self, folder: Path, site: str, app: str, inbox: Inbox, reconnect_s: float) -> None:
        self.peers: list[str] = []
        self._folder, self._site, self._app = folder, site, app
        self._inbox = inbox
        self._reconnect_s = reconnect_s
        self._writer: asyncio.StreamWriter | None = None  # while connected
        self._calls: dict[int, Command] = {}  # by ref, until they are answered
        self._answers: dict[int, asyncio.Future[Answer]] = {}
        self._refs = count(1)
        self._arrived: dict[str | None, asyncio.Event] = {}  # by the request that is awaited, or None for any
        self._failure: Exception | None = None
        self._task = asyncio.create_task(self._run())

    async def connected(self) -> None:
        await self.until(lambda: self._writer)

    async def close(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])
        self._fail(ConnectionError(f"the connection to {self._site} was closed"))

    async def until(self, look: Callable[[], T | None], request: str | None = None) -> T:
        """Look again after each message, or each message about one request, until something is found."""
        while (found := look()) is None:
            if self._failure:
                raise self._failure
            await self._arrived.setdefault(request, asyncio.Event()).wait()
        return found

    async def call(self, command: Command, expected: type[T]) -> T:
        if self._failure:
            raise self._failure
        ref = command.ref = next(self._refs)
        line = _encode_lines([command])
        self._calls[ref], self._answers[ref] = command, asyncio.get_running_loop().create_future()
        answered = self._answers[ref]
        if self._writer:
            self._writer.write(line)
        else:
            self._give_up_uses()
        try:
            answer = await answered
        finally:
            self._calls.pop(ref, None)
            del self._answers[ref]
        if isinstance(answer, Refused):
            raise _refusal(answer)
        assert isinstance(answer, expected)
        return answer

    async def _run(self) -> None:
        clock = asyncio.get_running_loop().time
        give_up_at = clock() + self._reconnect_s
        try:
            while True:
                for address, own in find_addresses(self._folder, self._site):
                    left_s = max(give_up_at - clock(), 1)
                    with suppress(OSError, EOFError):
                        await self._run_connection(address, left_s if own else min(left_s, _DETOUR_S))
                    if self._writer:
                        break
                if self._writer:
                    self._writer, give_up_at = None, clock() + self._reconnect_s
                    self._give_up_uses()
                if clock() >= give_up_at:
                    raise ConnectionError(
                        f"{self._site} has not answered for {self._reconnect_s:g} s; "
                        f"see `swapchain status {self._folder}`"
                    )
                await asyncio.sleep(_PAUSE_S)
        except Exception as error:
            self._fail(error)

    async def _run_connection(self, address: Address, timeout_s: float) -> None:
        """One connection, until it breaks."""
        with ExitStack() as cleanup:
            async with asyncio.timeout(timeout_s):
                reader, writer = await asyncio.open_connection(address.host, address.port, limit=MOST_UNREAD)
                cleanup.callback(writer.transport.abort)
                writer.write(_encode_lines([Hello(address.token, self._app, self._inbox.cursors)]))
                self.peers = _welcome(await _first_line(reader), address.proof).peers
            self._writer = writer
            writer.write(_encode_lines(self._calls.values()))
            self._wake(None)
            while True:
                self._take(_decode(await reader.readuntil()))

    def _take(self, message: Answer | Event) -> None:
        if isinstance(message, Event):
            self._inbox.add(message)
            self._wake(None, message.request)
        elif isinstance(message, Refused) and message.ref is None:
            raise _refusal(message)
        elif message.ref is not None:
            self._answer(message.ref, message)

    def _wake(self, *requests: str | None) -> None:
        for request in requests:
            if arrived := self._arrived.pop(request, None):
                arrived.set()

    def _answer(self, ref: int, answer: Answer) -> None:
        if self._calls.pop(ref, None) is not None and not self._answers[ref].done():
            self._answers[ref].set_result(answer)

    def _give_up_uses(self) -> None:
        """A keyed command can be sent again. A use cannot, and its lease would be over anyway."""
        for ref, command in list(self._calls.items()):
            if not isinstance(command, Submit | Ask):
                self._answer(
                    ref, Refused("disconnected", "the connection broke, and the pair's result is lost")
                )

    def _fail(self, error: Exception) -> None:
        self._failure, self._writer = error, None
        self._wake(*self._arrived)
        for answered in self._answers.values():
            if not answered.done():
                answered.set_exception(error)


def _refusal(answer: Refused) -> Refusal:
    return Refusal(answer.reason, answer.message, answer.retry_ms)


async def _first_line(reader: asyncio.StreamReader) -> bytes:
    with suppress(asyncio.LimitOverrunError):
        return await reader.readuntil()
    return b""


def _welcome(line: bytes, proof: str) -> Welcome:
    """While a site is down, another program can get its port. That is like no answer: the site will move."""
    with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        answer = _decode(line)
        if isinstance(answer, Welcome) and compare_digest(answer.proof.encode(), proof.encode()):
            return answer
        if isinstance(answer, Refused) and answer.reason != "bad_token":
            raise _refusal(answer)
    raise ConnectionError("another program has the site's port")
