"""The messages that a program has asked its site for. A `receive` that is given up leaves its message for the next."""

import asyncio
from collections import Counter, defaultdict, deque

from swapchain.client.connection import ReconnectingConnection
from swapchain.client_protocol.messages import Receive, Received, Refusal


class Mailbox:
    def __init__(self, link: ReconnectingConnection) -> None:
        self._link = link
        self._arrived: dict[str, deque[bytes | Exception]] = defaultdict(deque)  # by peer, as are the next
        self._asking: dict[str, asyncio.Task[None]] = {}
        self._takers = Counter[str]()
        self._breaks_told: dict[str, int] = {}

    async def take(self, peer: str) -> bytes:
        while not self._arrived[peer]:
            if peer not in self._asking:
                self._asking[peer] = asyncio.create_task(self._fetch(peer))
            self._takers[peer] += 1
            try:
                with self._link.turns.waiting():
                    await asyncio.shield(self._asking[peer])
            finally:
                self._takers[peer] -= 1
                if peer in self._asking and not self._takers[peer]:
                    self._link.withdraw(peer)
        if isinstance(first := self._arrived[peer].popleft(), Exception):
            raise first
        return first

    def put_back(self, peer: str, data: bytes) -> None:
        self._arrived[peer].appendleft(data)

    async def _fetch(self, peer: str) -> None:
        try:
            self._arrived[peer].append(await self._next(peer))
        except Exception as error:
            if not (isinstance(error, Refusal) and error.reason == "withdrawn"):
                self._arrived[peer].append(error)
        finally:
            del self._asking[peer]

    async def _next(self, peer: str) -> bytes:
        link = self._link
        try:
            if self._breaks_told.get(peer, 0) == link.breaks:
                return (await link.call_unseen(Receive(peer), Received)).data
        except Refusal as refusal:
            if refusal.reason != "disconnected":
                raise
        self._breaks_told[peer] = link.breaks
        raise Refusal("message_lost", "the connection to the site broke, so messages may be missing here")
