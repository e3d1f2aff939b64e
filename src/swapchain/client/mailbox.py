"""Fetches a program's messages. The site keeps each until it hears that the program got it, so none is stored here."""

import asyncio
from collections import defaultdict
from functools import partial
from uuid import uuid4

from swapchain.client.connection import ReconnectingConnection
from swapchain.client.receipt import RECEIPT, when_known
from swapchain.client_protocol.messages import Receive, Received, Refusal, Withdraw


class Mailbox:
    def __init__(self, link: ReconnectingConnection) -> None:
        self._link = link
        self._name = uuid4().hex
        self._first_boot = link.boot
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)  # by peer, as are the next
        self._got = defaultdict[str, int](int)  # the last `Receive` whose answer reached the program
        self._boots = defaultdict[str, int](lambda: self._first_boot)  # as the program has been told
        link.on_reconnected = self._say_all_again

    async def take(self, peer: str) -> bytes:
        with self._link.turns:
            await self._locks[peer].acquire()
            try:
                outcome, ref = await self._fetch(peer)
            except BaseException:
                self._finish(peer)
                raise
        boot = self._boots[peer] if ref else self._link.boot
        when_known(RECEIPT.get(), partial(self._settle, peer, ref, boot))
        if isinstance(outcome, Refusal):
            raise outcome
        return outcome

    async def _fetch(self, peer: str) -> tuple[bytes | Refusal, int]:
        """The next message or notice, and the `ref` that the site has lent it under."""
        link = self._link
        while True:
            await link.connected()
            if link.boot != self._boots[peer]:
                return Refusal("message_lost", "the site has restarted, so messages may be missing here"), 0
            told = link.knows_clients and link.boot != self._first_boot
            command = Receive(peer, self._got[peer], self._name, told)
            try:
                return (await link.call(command, Received)).data, command.ref or 0
            except Refusal as refusal:
                if refusal.reason in ("message_lost", "message_in_doubt"):
                    return refusal, command.ref or 0
                if refusal.reason != "disconnected":
                    raise

    def _settle(self, peer: str, ref: int, boot: int, reached: bool) -> None:
        if reached:
            self._got[peer], self._boots[peer] = ref, boot
        self._finish(peer)

    def _finish(self, peer: str) -> None:
        self._locks[peer].release()
        self._say(peer)

    def _say(self, peer: str) -> None:
        if peer in self._link.peers:
            self._link.tell(Withdraw(peer, self._got[peer], self._name))

    def _say_all_again(self) -> None:
        for peer in self._got:
            self._say(peer)
