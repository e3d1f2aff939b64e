"""Finds a site, and opens a connection on which it has proved who it is."""

import asyncio
from collections.abc import Callable
from contextlib import ExitStack, suppress
from hmac import compare_digest
from typing import Final, NamedTuple

import msgspec

from swapchain.client.cursor import Cursor
from swapchain.client.inbox import Inbox
from swapchain.client.routes import Route, UnknownSite
from swapchain.client_protocol.address import Address
from swapchain.client_protocol.messages import Answer, Event, Hello, Refusal, Refused, Welcome

_HEAD_START_S: Final = 1.0  # of each address over the next, which is less direct
_SHORTCUT_S: Final = 0.5  # for the site's own host to answer, once another has
_ALONE_S: Final = 5.0  # at least, for a try of an address
_ROOM_S: Final = 2.0  # for a full site to be rid of the tries that piled up while it was silent
_LONGEST_TURN_S: Final = 2 * _HEAD_START_S  # for the rest of a longer one, this program was away

encode_lines: Final = msgspec.json.Encoder(enc_hook=lambda scalar: scalar.item()).encode_lines  # NumPy's
decode: Final[Callable[[bytes], Answer | Event]] = msgspec.json.Decoder(Answer | Event).decode


class Link(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    address: Address
    welcome: Welcome


class Dialler:
    def __init__(self, route: Route, app: str, inbox: Inbox, lockstep: bool = False) -> None:
        self.unproved = ""  # the latest refusal that may not have been the site's
        self._route, self._app = route, app
        self._inbox = inbox
        self._lockstep = lockstep
        self._again = False
        self._full: Refusal | None = None  # what the site has said to a first connection

    async def dial(self, within_s: float, wanted: Callable[[], bool] = lambda: True) -> Link | None:
        """None if the time is up, or it is no longer `wanted`.

        A try that is silent holds up no other. It may be dead, so its address is tried again, ever more rarely.
        """
        clock = asyncio.get_running_loop().time
        began, self.unproved = clock(), ""
        give_up_at, turned_at = began + within_s, began
        tries: dict[asyncio.Task[Link | None], tuple[Address, float]] = {}  # and until when each stands alone
        failed: list[Address] = []  # in this round
        try:
            while True:
                found = self._route.addresses(self._inbox.run)
                busy = [address for address, until in tries.values() if clock() < until]
                if address := next((a for a in found if a not in (*failed, *busy)), None):
                    until = clock() + max(_ALONE_S, clock() - began)
                    tries[asyncio.create_task(self._try(address))] = address, until
                    await asyncio.wait(tries, timeout=_HEAD_START_S, return_when=asyncio.FIRST_COMPLETED)
                else:
                    failed.clear()
                    await asyncio.sleep(self._route.pause_s)
                if not wanted():
                    return None
                for done in [each for each in tries if each.done()]:
                    failed.append(tries.pop(done)[0])
                    if link := done.result():
                        self._again, self._full = True, None
                        return await self._shorten(link, [*failed, *(each for each, _ in tries.values())])
                before, turned_at = turned_at, clock()
                give_up_at += max(0, turned_at - before - _LONGEST_TURN_S)
                if self._full:
                    give_up_at = min(give_up_at, turned_at + _ROOM_S)
                if not address and turned_at >= give_up_at:
                    if self._full:
                        raise self._full
                    return None
        finally:
            for each in tries:
                if not each.cancel() and not each.exception() and (spare := each.result()):
                    spare.writer.transport.abort()

    async def _shorten(self, link: Link, tried: list[Address]) -> Link:
        """Any other host than the site's own passes each line through a third process, on another machine."""
        self._route.learn(link.welcome.hosts or [])
        best = next(iter(self._route.addresses(self._inbox.run))) if link.welcome.hosts else link.address
        if best in tried:
            return link
        with ExitStack() as unless_kept:
            unless_kept.callback(link.writer.transport.abort)
            with suppress(TimeoutError):
                async with asyncio.timeout(_SHORTCUT_S):
                    if direct := await self._try(best):
                        return direct
            unless_kept.pop_all()
        return link

    async def _try(self, address: Address) -> Link | None:
        """While a site is down, another program can get its port. That is like no answer: the site will move."""
        failures = (
            OSError,
            EOFError,
            asyncio.LimitOverrunError,
            msgspec.DecodeError,
            UnicodeError,
            RecursionError,
        )
        with suppress(*failures), ExitStack() as unless_welcome:
            reader, writer = await self._route.open(address)
            unless_welcome.callback(writer.transport.abort)
            writer.write(encode_lines([self._route.greeting(self._hello(address))]))
            answer = decode(await reader.readuntil())
            if not isinstance(answer, Welcome | Refused):
                return None
            proved = isinstance(answer.proof, str) and compare_digest(
                answer.proof.encode(), address.proof.encode()
            )
            if isinstance(answer, Refused):
                refusal = Refusal(answer.reason, answer.message, answer.retry_ms)
                if proved and answer.reason == "unknown_site":
                    raise UnknownSite(f"{self._route.cluster}: {answer.message}")
                if proved and answer.reason != "too_many_clients":
                    raise refusal
                if proved and not self._again:  # or the site may still count this client's last connection
                    self._full = refusal
                self.unproved = answer.reason[:40]
            elif proved and answer.site == self._route.site:
                self._check_run(answer.run)
                unless_welcome.pop_all()
                return Link(reader, writer, address, answer)
        return None

    def _hello(self, address: Address) -> Hello:
        cursors = self._inbox.cursors
        after = {peer: int(each) if isinstance(each, Cursor) else each for peer, each in cursors.items()}
        named = {
            peer: c.history or (c.run and c.subject) for peer, c in cursors.items() if isinstance(c, Cursor)
        }
        last = {peer: name for peer, name in named.items() if name}
        return Hello(
            address.token,
            self._app,
            after,
            last=last,
            lockstep=self._lockstep,
            history=self._inbox.wants_history,
        )

    def _check_run(self, run: str) -> None:
        runs = {each.run for each in self._inbox.cursors.values() if isinstance(each, Cursor)}
        if others := {self._inbox.run, *runs} - {"", run}:
            message = f"{self._route.cluster} has the run {run}, but this client's history is of the run {min(others)}"
            raise Refusal("history_lost", message)
