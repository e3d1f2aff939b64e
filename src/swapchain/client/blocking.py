"""The client without asyncio: the same `Site`, run on a thread of its own.

The thread reads events while the program is busy, and leaves a notebook's own event loop alone.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Iterator, Mapping
from contextlib import AsyncExitStack, ExitStack, contextmanager
from os import PathLike
from threading import Thread
from typing import TypeVar, Unpack

from swapchain.client import aio
from swapchain.client_protocol.messages import Accepted, Basis, Event, Opened, Pauli, Request, Status

T = TypeVar("T")


class Site:
    """One application at one site. A method that the site turns down raises `Refusal`.

    Any wait longer than `timeout_s` seconds of wall time raises `TimeoutError`. Threads may share a `Site`.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop, site: aio.Site, timeout_s: float | None) -> None:
        self.timeout_s = timeout_s
        self._loop = loop
        self._site = site

    @property
    def peers(self) -> list[str]:
        """The names of the other sites."""
        return self._site.peers

    def submit(self, peer: str, key: str | None = None, **options: Unpack[aio.RequestOptions]) -> Status:
        """Ask for pairs, and wait until both sites have accepted. A known key gives its first request."""
        return self._wait(self._site.submit(peer, key, **options))

    def accept(self, peer: str | None = None, key: str | None = None) -> Accepted:
        """Take the oldest request that another site has made to this one, or wait for one."""
        return self._wait(self._site.accept(peer, key))

    def ask(self, peer: str, key: str, incoming: bool = False) -> Status:
        """How a request stands. `incoming` means that it was submitted at `peer`."""
        return self._wait(self._site.ask(peer, key, incoming))

    def cancel(self, request: Request) -> None:
        """The request ends at both sites as failed, unless it ends otherwise first. Either site may cancel."""
        self._wait(self._site.cancel(request))

    def follow(self, request: Request) -> Iterator[Event]:
        """Take one request's events, up to its `Ended`."""
        return self._iterate(self._site.follow(request))

    def events(self) -> Iterator[Event]:
        """Take the events of all requests, without end."""
        return self._iterate(self._site.events())

    def measure(self, pair: Opened, basis: Basis) -> int:
        """Use a pair. Noise aside, the two sites get equal bits in X and in Z, and opposite bits in Y."""
        return self._wait(self._site.measure(pair, basis))

    def teleport(self, pair: Opened, basis: Basis, bit: int) -> Pauli:
        """Use a pair to send the state that gives `bit` in `basis`. The receiver needs the gate returned."""
        return self._wait(self._site.teleport(pair, basis, bit))

    def _iterate(self, events: AsyncIterator[Event]) -> Iterator[Event]:
        while (event := self._wait(anext(events, None))) is not None:
            yield event

    def _wait(self, work: Awaitable[T]) -> T:
        return _run(self._loop, work, self.timeout_s)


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
    loop, inner = asyncio.new_event_loop(), AsyncExitStack()
    thread = Thread(target=loop.run_forever, name=f"swapchain {site}", daemon=True)
    thread.start()
    with ExitStack() as cleanup:  # runs from the bottom up
        cleanup.callback(loop.close)
        cleanup.callback(thread.join)
        cleanup.callback(loop.call_soon_threadsafe, loop.stop)
        cleanup.callback(lambda: _run(loop, loop.shutdown_asyncgens(), None))
        cleanup.callback(lambda: _run(loop, inner.aclose(), None))
        opening = aio.connect(folder, site, app, after=after, reconnect_s=reconnect_s)
        yield Site(loop, _run(loop, inner.enter_async_context(opening), timeout_s), timeout_s)


def _run(loop: asyncio.AbstractEventLoop, work: Awaitable[T], timeout_s: float | None) -> T:
    async def limited() -> T:
        async with asyncio.timeout(timeout_s):
            return await work

    future = asyncio.run_coroutine_threadsafe(limited(), loop)
    try:
        return future.result()
    finally:
        future.cancel()  # after Ctrl-C, the work must not go on to take an event
