"""One party of an application at its site: its pairs and messages, which arrive whatever it is waiting for.

The party's own thread runs its event loop, and only during `run`. So in lockstep no time passes while its code runs.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from itertools import count
from math import pi
from pathlib import Path
from random import Random
from typing import Final, NamedTuple, TypeVar

from msgspec import msgpack

from swapchain.client import Accepted, Delivered, Ended, Opened, Qubit, Refusal, aio
from swapchain.client.routes import is_remote
from swapchain.client_protocol.messages import LONGEST_MESSAGE, GateName
from swapchain.formats.folder import RunFolder

T = TypeVar("T")

# The axes of NetQASM's three rotations before a measurement, by its number for them.
AXES: Final[tuple[tuple[GateName, ...], ...]] = (("rx", "ry", "rx"), ("ry", "rz", "ry"), ("rz", "rx", "rz"))
# Likewise the bases Z, X, Y, Z + X and Z - X, as angles about the first axes, and the sets of them to draw from.
_BASES: Final = [[0, 0, 0], [0, 24, 0], [8, 0, 0], [0, 28, 0], [0, 4, 0]]
_RANDOM_BASES: Final = {1: (0, 1), 2: (0, 1, 2), 3: (3, 4)}
_HELLO: Final = -2  # these two stand in place of a socket's number
_GOODBYE: Final = -1


class Half(NamedTuple):
    """Of a delivered pair. It is a bit if it was measured on arrival."""

    qubit: Qubit | int
    peer: str  # the party
    incoming: bool
    socket: int
    position: int
    took_ms: float
    basis: int = 0


class Party:
    """`sites` has each party's."""

    def __init__(self, name: str, sites: dict[str, str]) -> None:
        self.name = name
        self.halves: deque[Half] = deque()
        self.messages: dict[tuple[str, int], deque[str]] = defaultdict(deque)  # by party and socket
        self.finished: set[str] = set()  # the other parties that have
        self.requests: dict[str, Accepted] = {}  # those that are open
        self._sites = sites
        self._peers = {site: party for party, site in sites.items() if party != name}
        self._loop = asyncio.new_event_loop()
        self._stack = AsyncExitStack()
        self._tasks: list[asyncio.Task[None]] = []
        self._news = asyncio.Event()
        self._numbers = count()

    def attach(self, folder: Path, app: str) -> None:
        connecting = aio.connect(folder, self._sites[self.name], app, lockstep=True)
        self.site = self.run(self._stack.enter_async_context(connecting))
        # A team is not told the scenario's, from which the other teams' bits follow.
        self._seed = 0 if is_remote(folder) else RunFolder(folder).scenario().seed
        self._tasks = [
            self._loop.create_task(each) for each in (self._take_pairs(), *map(self._read, self._peers))
        ]

    async def meet(self) -> None:
        """Wait until all are attached, since a pair does not wait for its taker."""
        for party in self._peers.values():
            await self.send(party, _HELLO, "")
        await self._until(lambda: all(self.messages[party, _HELLO] for party in self._peers.values()))

    def leave(self) -> None:
        for party in self._peers.values():
            self.run(self.send(party, _GOODBYE, ""))
        for task in self._tasks:
            task.cancel()
        self._loop.run_until_complete(self._stack.aclose())
        self._loop.run_until_complete(self._loop.shutdown_asyncgens())
        self._loop.close()

    def run(self, work: Awaitable[T]) -> T:
        """It also raises what has gone wrong with an arriving pair or message."""
        task = asyncio.ensure_future(work, loop=self._loop)
        self._loop.run_until_complete(asyncio.wait([task, *self._tasks], return_when=asyncio.FIRST_COMPLETED))
        for other in self._tasks:
            if other.done():
                other.result()
        return task.result()

    def wait(self, condition: Callable[[], object], within_ms: float | None = None) -> None:
        if not condition():
            self.run(self._until(condition, within_ms))

    async def _until(self, condition: Callable[[], object], within_ms: float | None = None) -> None:
        timers = [] if within_ms is None else [asyncio.create_task(self.site.sleep(within_ms))]
        for timer in timers:
            timer.add_done_callback(lambda _: self._news.set())
        while not (condition() or any(timer.done() for timer in timers)):
            self._news.clear()
            await self._news.wait()
        for timer in timers:
            timer.cancel()

    def site_of(self, party: str) -> str:
        if party not in self._sites:
            raise ValueError(f"the application has no party {party!r}")
        return self._sites[party]

    async def ask(self, party: str, pairs: int, terms: list[list[int]], deadline_ms: float) -> None:
        """`terms` are for this end and the far one, and travel in the key.

        Each is a socket's number and, if the half is to be measured, its axes, three angles and set of random bases.
        """
        key = " ".join([f"{next(self._numbers):x}", *(",".join(map(str, each)) for each in terms)])
        while True:
            try:
                await self.site.submit(
                    self.site_of(party), key, kind="qubit", pairs=pairs, deadline_ms=deadline_ms
                )
                return
            except Refusal as refusal:
                if refusal.reason != "overloaded" or refusal.retry_ms is None:
                    raise
                await self.site.sleep(refusal.retry_ms)

    async def send(self, party: str, socket: int, text: str) -> None:
        """In parts, of which only the last is shorter than the longest."""
        data = msgpack.encode((socket, text))
        for start in range(0, len(data) + 1, LONGEST_MESSAGE):
            await self.site.send(self.site_of(party), data[start : start + LONGEST_MESSAGE])

    async def rotate(self, qubit: Qubit, axes: int, angles: list[int], halvings: int = 4) -> None:
        """The angles are in units of pi, halved so often."""
        for gate, angle in zip(AXES[axes], angles, strict=True):
            if angle:
                await self.site.apply(gate, qubit, angle=angle * pi / 2**halvings)

    async def _read(self, site: str) -> None:
        party, data = self._peers[site], b""
        while True:
            data += (part := await self.site.receive(site))
            if len(part) < LONGEST_MESSAGE:
                (socket, text), data = msgpack.decode(data), b""
                if socket == _GOODBYE:
                    self.finished.add(party)
                self.messages[party, socket].append(text)
                self._news.set()

    async def _take_pairs(self) -> None:
        taken: dict[str, Half] = {}
        began_ms: dict[str, float] = {}
        async for event in self.site.events():
            if isinstance(event, Accepted):
                self.requests[event.request] = event
                began_ms[event.request] = await self.site.sleep(0)
            elif isinstance(event, Opened):
                taken[event.pair] = await self._take(event, event.at_ms - began_ms[event.request])
            elif isinstance(event, Delivered):
                if event.pair not in taken:
                    raise Refusal("qubit_lost", "a pair opened while the connection to the site was broken")
                self.halves.append(taken.pop(event.pair)._replace(position=event.position))
            elif isinstance(event, Ended):
                if event.outcome != "delivered":
                    raise Refusal(
                        event.outcome, f"a request with {event.peer} got only {event.delivered} pairs"
                    )
                del self.requests[event.request], began_ms[event.request]
            elif (void := taken.pop(event.pair, None)) and isinstance(void.qubit, Qubit):
                await self.site.measure(void.qubit)
            self._news.set()

    async def _take(self, pair: Opened, took_ms: float) -> Half:
        request, qubit = self.requests[pair.request], await self.site.take(pair)
        socket, *measuring = map(int, request.key.split()[1 + request.incoming].split(","))
        half = Half(qubit, self._peers[pair.peer], request.incoming, socket, 0, took_ms)
        if not measuring:
            return half
        axes, *angles, choices = measuring
        if choices:
            # By pair, or each application on one cluster would draw the same bases.
            random = Random(f"{self._seed}/basis/{self._sites[self.name]}/{pair.peer}/{pair.pair}")
            axes, angles = 0, _BASES[random.choice(_RANDOM_BASES[choices])]
        await self.rotate(qubit, axes, angles)
        basis = _BASES.index(angles) if not axes and angles in _BASES else 0
        return half._replace(qubit=await self.site.measure(qubit), basis=basis)
