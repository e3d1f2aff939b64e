"""Gives the roll of `cluster/founding` its sockets and its clock.

While all is well, a host calls only those that are away, and any that `WireWatch` asks about.
"""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from typing import Final

from msgspec import DecodeError, msgpack

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.council.member import now
from swapchain.cluster.council.rules import crowd
from swapchain.cluster.founding.greeting import Greeting
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import Map
from swapchain.cluster.net import tls
from swapchain.cluster.net.rpc import LENGTH, Address, RpcConnection

_MOST_CALLS: Final = 32  # at once, so that none times out behind the others' handshakes
_PATIENCE: Final = 8  # timeouts
# In wall seconds.
_TIMEOUT: Final = 2.0
_RETRY_AFTER: Final = 0.2
_EACH_CALL: Final = 0.1  # on average, and longer in a crowd, where each greeting has a larger map
_MISSED_AFTER: Final = 2.5  # by when the leader has lost a machine that is silent to all


class RollCall(Roll):
    """For the loop. While `calling` is set, it keeps `heard` up to date."""

    def __init__(self, config: HostConfig, addresses: AddressBook, own: Greeting) -> None:
        super().__init__(config, own)
        self.addresses = addresses
        self.calling = True
        self._told: dict[int, Greeting] = {}  # the last of its own that each rank has been given
        self._has_called = defaultdict[int, asyncio.Event](asyncio.Event)  # by rank, while it was missing
        self._at_once = asyncio.Semaphore(_MOST_CALLS)

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._calls = [asyncio.create_task(self._keep_calling(rank)) for rank in self._others]
        self.addresses.follow(lambda: {rank: self._config.machines[rank] for rank in self.missing()})

    def follow(self, map: Map) -> None:
        before = len(self._config.machines)
        super().follow(map)
        for rank in range(before, len(self._config.machines)):
            self._calls.append(asyncio.create_task(self._welcome(rank)))

    def answer(self, connection: RpcConnection, theirs: Greeting) -> None:
        """For the server's threads."""

        def take() -> None:
            if self.hear(theirs.rank, theirs):
                self._told[theirs.rank] = own
                if theirs.rank not in self.reached:
                    self._has_called[theirs.rank].set()

        connection.send(own := self.greeting(now()))
        with suppress(RuntimeError):  # the loop has ended
            self._loop.call_soon_threadsafe(take)

    async def tell(self, ranks: Iterable[int]) -> None:
        """Returns once each has this host's present greeting, or has been called in vain."""
        own = self.greeting(now())
        untold = (rank for rank in set(ranks).intersection(self._others) if self._told.get(rank) != own)
        await asyncio.gather(*map(self._call, untold))

    async def reaches(self, rank: int) -> bool:
        await self._call(rank, 2)
        return rank in self.reached

    def missed(self) -> tuple[int, ...]:
        """Those that it has called in vain for a while, as long as it has a reason to care."""
        failing = sorted(self._failing_since.items()) if self.calling else ()
        before = now() - _MISSED_AFTER * self.own.known.patience
        return tuple(rank for rank, since in failing if since < before)

    async def _welcome(self, rank: int) -> None:
        await asyncio.to_thread(self.addresses.look_up, rank, self._config.machines[rank])
        await self._keep_calling(rank)

    async def _keep_calling(self, rank: int) -> None:
        """A host that is busy answers late. To hang up and call again would only give it more to do."""
        while rank in self._others:
            if self.calling or rank not in self.reached:
                self._has_called[rank].clear()
                may_be_lost = rank in self.reached and self.own.known.generation
                await self._call(rank, 1 if may_be_lost else _PATIENCE)
            await self._pause(rank)

    async def _pause(self, rank: int) -> None:
        """A host that starts calls all others, and is called back. So the missing ones need not be called often."""
        seconds = _RETRY_AFTER * crowd(len(self.missing())) ** 2
        if rank in self.reached:
            self._has_called[rank].clear()
            seconds = _RETRY_AFTER + _EACH_CALL * len(self._others) * crowd(len(self._others))
        await asyncio.sleep(_RETRY_AFTER)
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds - _RETRY_AFTER):
                await self._has_called[rank].wait()

    async def _call(self, rank: int, patience: int = 1) -> None:
        try:
            async with self._at_once:
                own = self.greeting(now())
                theirs = await _greet(self.addresses[rank], self._config.key, own, patience)
        except (OSError, EOFError, DecodeError) as error:
            if isinstance(error, ssl.SSLCertVerificationError | DecodeError):
                self.mismatches[rank] = "has another key or version of swapchain"
            return self.end_call(rank, None, now())
        self.end_call(rank, theirs, now())
        if rank in self.reached:
            self._told[rank] = own


async def _greet(address: Address, key: bytes, own: Greeting, patience: int) -> Greeting:
    """A machine that takes the call has `patience` times as long for its answer."""
    async with asyncio.timeout(timeout_s := _TIMEOUT * own.known.stretch) as deadline:
        reader, writer = await asyncio.open_connection(*address)
        try:
            deadline.reschedule(asyncio.get_running_loop().time() + patience * timeout_s)
            await writer.start_tls(tls.context(key, False), server_hostname="")
            writer.write(LENGTH.pack(len(body := msgpack.encode(own))) + body)
            (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
            return msgpack.decode(await reader.readexactly(size), type=Greeting)
        finally:
            writer.transport.abort()
