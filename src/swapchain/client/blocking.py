"""The client without asyncio: the same `Site`, run on a thread of its own.

The thread reads events while the program is busy, and leaves a notebook's own event loop alone.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import AsyncExitStack, closing, contextmanager
from os import PathLike
from queue import SimpleQueue
from threading import Lock, Thread
from typing import Generic, TypeVar, Unpack

from swapchain.client import aio
from swapchain.client.receipt import RECEIPT, Receipt
from swapchain.client_protocol.messages import (
    Accepted,
    Basis,
    Done,
    Event,
    GateName,
    Opened,
    Pauli,
    Qubit,
    Refusal,
    Request,
    Status,
)

T = TypeVar("T")


class _Call(Generic[T]):
    """Its methods run on the loop's thread."""

    def __init__(
        self,
        work: Callable[[], Awaitable[T]],
        timeout_s: float | None,
        undo: Callable[[T], None] | None,
        instead: Callable[[], None] | None = None,
    ) -> None:
        self._work, self._timeout_s, self._undo, self._instead = work, timeout_s, undo, instead
        self._task: asyncio.Task[T] | None = None
        self.receipt = Receipt()
        # Ctrl-C cannot leave this locked, as it can a `Future`.
        self.ended = SimpleQueue[asyncio.Task[T]]()

    def start(self) -> None:
        self._task = asyncio.create_task(self._limited())
        self._task.add_done_callback(self.ended.put)

    def abandon(self) -> None:
        task = self._task
        if self._instead:
            self._instead()
        if task and not (task.cancel() or task.cancelled() or task.exception()):
            self.receipt.undo()
            if self._undo:
                self._undo(task.result())

    async def _limited(self) -> T:
        self._instead = None
        RECEIPT.set(self.receipt)
        if self._timeout_s is None:
            return await self._work()
        async with asyncio.timeout(self._timeout_s):
            return await self._work()


class _Loop:
    """An event loop on a thread of its own. Every call that is handed to it ends, even if it is closed meanwhile."""

    def __init__(self, site: str) -> None:
        self._site = site
        self._loop = asyncio.new_event_loop()
        self._lock = Lock()  # for the next
        self._closed = False
        self._thread = Thread(target=self._loop.run_forever, name=f"swapchain {site}", daemon=True)
        self._thread.start()

    def run(
        self,
        work: Callable[[], Awaitable[T]],
        timeout_s: float | None = None,
        undo: Callable[[T], None] | None = None,
        instead: Callable[[], None] | None = None,
    ) -> T:
        """After Ctrl-C the work is cancelled or, if it has already ended, its result is given to `undo`.

        If it has not even begun, `instead` is called.
        """
        call = _Call(work, timeout_s, undo, instead)
        try:
            if not self._hand_over(call.start):
                raise ConnectionError(f"the connection to {self._site} was closed")
            result = call.ended.get().result()
            call.receipt.reached = True  # Python looks for no signal from here until the program has it
            return result
        except Refusal:
            call.receipt.reached = True
            raise
        except BaseException:
            call.receipt.reached = False
            self._hand_over(call.abandon)
            raise

    def _hand_over(self, step: Callable[[], None]) -> bool:
        with self._lock:
            if not self._closed:
                self._loop.call_soon_threadsafe(step)
            return not self._closed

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
        return self._wait(lambda: self._site.accept(peer, key), self._put_back)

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

    def measure(self, pair: Opened | Qubit, basis: Basis = "Z", *, keep: bool = False) -> int:
        """Use a pair or a qubit up. Noise aside, a pair's bits are equal in X and in Z, and opposite in Y.

        With `keep`, a qubit stays, in the state of its bit.
        """
        return self._wait(lambda: self._site.measure(pair, basis, keep=keep))

    def teleport(self, pair: Opened, basis: Basis, bit: int) -> Pauli:
        """Use a pair to send the state that gives `bit` in `basis`. The receiver needs the gate returned."""
        return self._wait(lambda: self._site.teleport(pair, basis, bit))

    def take(self, pair: Opened) -> Qubit:
        """Use a pair of a `qubit` request: move this site's half into its processor."""
        return self._wait(lambda: self._site.take(pair))

    def qubit(self) -> Qubit:
        """A new qubit in the state |0>."""
        return self._wait(self._site.qubit)

    def apply(self, gate: GateName, *qubits: Qubit, angle: float | None = None) -> None:
        """`rx`, `ry` and `rz` take an angle in radians. `cnot` and `cz` take two qubits, the control first."""
        self._wait(lambda: self._site.apply(gate, *qubits, angle=angle))

    def apply_all(self, gates: Iterable[aio.GateCall]) -> None:
        """Many gates in one command, such as `[("h", a), ("cnot", a, b), ("rz", b, 0.5)]`."""
        listed = list(gates)
        self._wait(lambda: self._site.apply_all(listed))

    def peek(self, qubit: Qubit) -> tuple[float, float, float]:
        """For debugging: the means of X, Y and Z, given the errors and bits drawn so far. It disturbs nothing."""
        return self._wait(lambda: self._site.peek(qubit))

    def peek_state(self, qubit: Qubit) -> list[complex]:
        """For debugging: the amplitudes of the joint state that the qubit is part of."""
        return self._wait(lambda: self._site.peek_state(qubit))

    def send(self, peer: str, data: bytes) -> None:
        """To this application's program at the peer. It returns at once, and messages arrive in order."""
        message, link = aio.message_to(peer, data), self._site._link  # noqa: SLF001
        self._loop.run(lambda: link.call(message, Done), self.timeout_s, None, lambda: link.post(message))

    def receive(self, peer: str) -> bytes:
        """Take the next message from the peer's program, or wait for one."""
        return self._wait(lambda: self._site.receive(peer))

    def sleep(self, ms: float) -> float:
        """Let so many simulated milliseconds pass. Returns the time on the site's clock."""
        return self._wait(lambda: self._site.sleep(ms))

    def sleep_until(self, ms: float) -> None:
        """Wait for this time on the site's clock. One that has passed is refused as `too_late`."""
        self._wait(lambda: self._site.sleep_until(ms))

    def _iterate(self, events: AsyncIterator[Event]) -> Iterator[Event]:
        """Python looks for Ctrl-C where a loop jumps back, so no jump lies between the taking and the `yield`."""
        while True:
            if (event := self._wait(lambda: anext(events, None), self._put_back)) is None:
                return
            yield event

    def _put_back(self, event: Event | None) -> None:
        if event is not None:
            self._site._link.put_back(event)  # noqa: SLF001

    def _wait(self, work: Callable[[], Awaitable[T]], undo: Callable[[T], None] | None = None) -> T:
        return self._loop.run(work, self.timeout_s, undo)


@contextmanager
def connect(
    folder: str | PathLike[str],
    site: str,
    app: str = "default",
    *,
    after: Mapping[str, int] | None = None,
    reconnect_s: float = 60,
    timeout_s: float | None = None,
    lockstep: bool = False,
    history: bool = True,
    token: str | None = None,
) -> Iterator[Site]:
    """Attach to a site of the cluster in a run folder, or at an address. See `swapchain.client.aio.connect`."""
    inner = AsyncExitStack()
    opening = aio.connect(
        folder,
        site,
        app,
        after=after,
        reconnect_s=reconnect_s,
        lockstep=lockstep,
        history=history,
        token=token,
    )
    with closing(_Loop(site)) as loop:
        try:
            yield Site(loop, loop.run(lambda: inner.enter_async_context(opening), timeout_s), timeout_s)
        finally:
            loop.run(inner.aclose)
