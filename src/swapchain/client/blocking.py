"""The client without asyncio: the same `Site`, run on a thread of its own.

The thread reads events while the program is busy, and leaves a notebook's own event loop alone.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import AsyncExitStack, closing, contextmanager
from os import PathLike
from threading import Lock, Thread
from typing import TypeVar, Unpack

from swapchain.client import aio
from swapchain.client_protocol.messages import Accepted, Basis, Event, Opened, Pauli, Request, Status

T = TypeVar("T")


class _Loop:
    """An event loop on a thread of its own. Every call that is handed to it ends, even if it is closed meanwhile."""

    def __init__(self, site: str) -> None:
        self._site = site
        self._loop = asyncio.new_event_loop()
        self._lock = Lock()  # for the next
        self._closed = False
        self._thread = Thread(target=self._loop.run_forever, name=f"swapchain {site}", daemon=True)
        self._thread.start()

    def run(self, work: Callable[[], Awaitable[T]], timeout_s: float | None = None) -> T:
        async def limited() -> T:
            async with asyncio.timeout(timeout_s):
                return await work()

        with self._lock:
            if self._closed:
                raise ConnectionError(f"the connection to {self._site} was closed")
            future = asyncio.run_coroutine_threadsafe(limited(), self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # after Ctrl-C, the work must not go on to take an event

    def close(self) -> None:
        """Once the connection is closed, so that no call has anything left to wait for."""
        with self._lock:
            self._closed = True
        asyncio.run_coroutine_threadsafe(self._finish(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _finish(self) -> None:
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
        await self._loop.shutdown_asyncgens()


class Site:
    """One application at one site. A method that the site turns down raises `Refusal`.

    Any wait longer than `timeout_s` seconds of wall time raises `TimeoutError`. Threads may share a `Site`.
    """

    def __init__(self, loop: _Loop, site: aio.Site, timeout_s: float | None) -> None:
        self.timeout_s = timeout_s
        self._loop = loop
        self._site = site

    @property
    def peers(self) -> list[str]:
        """The names of the other sites."""
        return self._site.peers

    def submit(self, peer: str, key: str | None = None, **options: Unpack[aio.RequestOptions]) -> Status:
        """Ask for pairs, and wait until both sites have accepted. A known key gives its first request."""
        return self._wait(lambda: self._site.submit(peer, key, **options))

    def accept(self, peer: str | None = None, key: str | None = None) -> Accepted:
        """Take the oldest request that another site has made to this one, or wait for one."""
        return self._wait(lambda: self._site.accept(peer, key))

    def ask(self, peer: str, key: str, incoming: bool = False) -> Status:
        """How a request stands. `incoming` means that it was submitted at `peer`."""
        return self._wait(lambda: self._site.ask(peer, key, incoming))

    def cancel(self, request: Request) -> None:
        """The request ends at both sites as failed, unless it ends otherwise first. Either site may cancel."""
        self._wait(lambda: self._site.cancel(request))

    def follow(self, request: Request) -> Iterator[Event]:
        """Take one request's events, up to its `Ended`."""
        return self._iterate(self._site.follow(request))

    def events(self) -> Iterator[Event]:
        """Take the events of all requests, without end."""
        return self._iterate(self._site.events())

    def measure(self, pair: Opened, basis: Basis) -> int:
        """Use a pair. Noise aside, the two sites get equal bits in X and in Z, and opposite bits in Y."""
        return self._wait(lambda: self._site.measure(pair, basis))

    def teleport(self, pair: Opened, basis: Basis, bit: int) -> Pauli:
        """Use a pair to send the state that gives `bit` in `basis`. The receiver needs the gate returned."""
        return self._wait(lambda: self._site.teleport(pair, basis, bit))

    def _iterate(self, events: AsyncIterator[Event]) -> Iterator[Event]:
        while (event := self._wait(lambda: anext(events, None))) is not None:
            yield event

    def _wait(self, work: Callable[[], Awaitable[T]]) -> T:
        return self._loop.run(work, self.timeout_s)


@contextmanager
def connect(
    folder: str | PathLike[str],
    site: str,
    app: str = "default",
    *,
    after: Mapping[str, int] | None = None,
    reconnect_s: float = 60,
    timeout_s: float | None = None,
) -> Iterator[Site]:
    """Attach to a site of the cluster in a run folder. See `swapchain.client.aio.connect`."""
    inner, opening = AsyncExitStack(), aio.connect(folder, site, app, after=after, reconnect_s=reconnect_s)
    with closing(_Loop(site)) as loop:
        try:
            yield Site(loop, loop.run(lambda: inner.enter_async_context(opening), timeout_s), timeout_s)
        finally:
            loop.run(inner.aclose)
