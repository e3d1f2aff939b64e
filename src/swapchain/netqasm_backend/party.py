"""One party of an application at its site: its pairs and messages, which arrive whatever it is waiting for."""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import cached_property, partial
from itertools import count
from pathlib import Path
from random import Random
from typing import Final, NamedTuple

from swapchain.client import Accepted, Delivered, Ended, Opened, Qubit, Refusal, aio
from swapchain.netqasm_backend.attachment import Attachment
from swapchain.netqasm_backend.bases import Turns, draw_reading
from swapchain.netqasm_backend.company import Company, Half, Letter, Pair

_START_EVERY_MS: Final = 100


class End(NamedTuple):
    """What one end of a call for pairs is to get."""

    socket: int
    bases: list[Turns]  # to draw from. There are none if its halves are kept


class Party:
    def __init__(self, name: str, company: Company, folder: Path, app: str, start_ms: float | None) -> None:
        self.name, self.company, self.desk = name, company, company.desk(name)
        self._news = asyncio.Event()
        self._orders = count()
        self._keys: dict[str, str] = {}  # by request
        self._on_arrival: dict[
            str, list[Turns]
        ] = {}  # by key, the bases of halves that only this end measures
        self._sent, self._heard = Counter[str](), Counter[str]()  # letters, by party
        self._alarms: dict[float, asyncio.Task[float]] = {}  # by time
        readers = [partial(self._read, other) for other in company.names if other != name]
        self._link = Attachment(folder, self.desk.site, app, [self._take_pairs, *readers])
        self.run = self._link.run
        self.desk.wake = partial(self._link.loop.call_soon_threadsafe, self._news.set)
        self.start_ms = self.run(partial(self._meet, start_ms))

    async def _meet(self, start_ms: float | None, site: aio.Site) -> float:
        """All begin at one time, whenever each has attached."""
        at_ms = await site.sleep(0)
        while True:
            at_ms += _START_EVERY_MS - at_ms % _START_EVERY_MS
            start_ms = start_ms or self.company.propose_start(self.name, at_ms)
            await site.sleep_until(start_ms or at_ms)
            if start_ms:
                return start_ms

    def leave(self) -> None:
        self.company.finish(self.name)
        self._link.close()

    def wait(self, has_come: Callable[[], object], is_coming: Callable[[], object], peers: list[str]) -> bool:
        """False if it never can come, since none of the `peers` is left to send it."""

        def all_left() -> bool:
            return all(self.company.desk(peer).finished for peer in peers)

        async def until_over(_: aio.Site) -> None:
            while not (has_come() or ((self.name in self.company.stuck or all_left()) and not is_coming())):
                self._news.clear()
                await self._news.wait()

        if not has_come():
            with self.company.waiting(self.name, lambda: all_left() or is_coming()):
                self._link.run_at_any_time(until_over)
        return bool(has_come())

    def wait_within(self, has_come: Callable[[], object], within_ms: float) -> bool:
        async def until_over(site: aio.Site) -> None:
            until_ms = round(await site.sleep(0) + within_ms, 3)
            while (now_ms := await site.sleep(0)) < until_ms and not has_come():
                # A site cannot take a sleep back, and holds only so many. So an earlier wait's is used again.
                self._alarms = {at: alarm for at, alarm in self._alarms.items() if not alarm.done()}
                if not any(at <= until_ms for at in self._alarms):
                    self._alarms[until_ms] = asyncio.create_task(site.sleep(until_ms - now_ms))
                    self._alarms[until_ms].add_done_callback(self._ring)
                self._news.clear()
                await self._news.wait()

        if not has_come():
            self._link.run_at_any_time(until_over)
        return bool(has_come())

    def _ring(self, alarm: asyncio.Task[float]) -> None:
        alarm.exception()  # the next call fails likewise
        self._news.set()

    def send(self, party: str, socket: int, content: object) -> None:
        desk = self.company.desk(party)
        self._sent[party] += 1
        desk.letters[self.name, socket].append(Letter(self._sent[party], content))
        self._link.run_at_any_time(lambda site: site.send(desk.site, b"%d" % self._sent[party]))

    def has_letter(self, party: str, socket: int) -> bool:
        letters = self.desk.letters[party, socket]
        return bool(letters) and letters[0].number <= self._heard[party]

    async def _read(self, party: str, site: aio.Site) -> None:
        while True:
            try:
                self._heard[party] = int(await site.receive(self.company.desk(party).site))
            except Refusal as refusal:
                if refusal.reason != "message_in_doubt":  # a number may come twice
                    raise
            self._news.set()

    def free(self, qubit: Qubit) -> None:
        """It is gone already if the connection has ended."""

        async def measure(site: aio.Site) -> None:
            if not self._link.out_of_time:
                await site.measure(qubit)

        self._link.run_at_any_time(measure)

    @cached_property
    def _random(self) -> Random:
        """The site tosses its seed, so it follows the scenario's, and differs for each application."""

        async def toss(site: aio.Site) -> bytes:
            return bytes([await site.measure(await site.qubit(), "X") for _ in range(48)])

        return Random(self.run(toss))

    def ask(self, party: str, pairs: int, near: End, far: End, deadline_ms: float) -> None:
        """Pairs that both ends measure are `measure` pairs, in a request for each axis."""
        order, now_ms, there = (
            next(self._orders),
            self.run(lambda site: site.sleep(0)),
            self.company.desk(party),
        )
        prefix, counts = f"{self.company.names.index(self.name)}.{order}", Counter[str]()
        self._on_arrival[prefix] = near.bases
        for _ in range(pairs):
            pair, axis = Pair(order, now_ms), ""
            own, other = (
                Half(pair, self._random.choice(end.bases) if end.bases else None) for end in (near, far)
            )
            if own.basis is not None and other.basis is not None:
                axis, other.flip = draw_reading(own.basis, other.basis, self._random)
            counts[axis] += 1
            self.desk.undelivered[prefix + axis].append(own)
            self.desk.halves[party, near.socket, False].append(own)
            there.undelivered[prefix + axis].append(other)
            there.halves[self.name, far.socket, True].append(other)

        async def submit(site: aio.Site, axis: str) -> None:
            terms: aio.RequestOptions = {"kind": "measure", "bases": axis} if axis else {"kind": "qubit"}
            terms["pairs"], terms["deadline_ms"] = counts[axis], deadline_ms
            if self.company.leased and not axis:
                terms["confirmed"] = False
            while True:
                try:
                    await site.submit(there.site, prefix + axis, **terms)
                    return
                except Refusal as refusal:
                    if refusal.reason != "overloaded" or refusal.retry_ms is None:
                        raise
                    await site.sleep(refusal.retry_ms)

        async def submit_all(site: aio.Site) -> None:
            await asyncio.gather(*(submit(site, axis) for axis in sorted(counts)))

        self.run(submit_all)

    async def _take_pairs(self, site: aio.Site) -> None:
        taken: dict[str, tuple[Qubit | int, Turns | None]] = {}  # by pair
        async for event in site.events():
            if isinstance(event, Accepted):
                self._keys[event.request] = event.key
            elif isinstance(event, Opened):
                self.company.note_sight(event.pair, event.at_ms)
                taken[event.pair] = await self._take(site, event)
            elif isinstance(event, Delivered):
                halves = self.desk.undelivered[self._keys[event.request]]
                if event.bit is not None:
                    self.company.note_sight(event.pair, await site.sleep(0))
                    halves[0].held = event.bit ^ halves[0].flip
                elif event.pair in taken:
                    halves[0].held, halves[0].basis = taken.pop(event.pair)
                else:
                    raise self._link.out_of_time or Refusal(
                        "qubit_lost", "a pair opened while the connection to the site was broken"
                    )
                self.company.settle(halves.popleft().pair, event)
            elif isinstance(event, Ended):
                if event.outcome != "delivered":
                    raise Refusal(
                        event.outcome, f"a request with {event.peer} got only {event.delivered} pairs"
                    )
            elif (void := taken.pop(event.pair, None)) and isinstance(void[0], Qubit):
                await site.measure(void[0])
            if not isinstance(event, Accepted | Opened):
                self._link.cursors[event.peer] = event.cursor
            self._news.set()

    async def _take(self, site: aio.Site, pair: Opened) -> tuple[Qubit | int, Turns | None]:
        qubit = await site.take(pair)
        if not (bases := self._on_arrival.get(self._keys[pair.request])):
            return qubit, None
        await rotate(site, qubit, basis := self._random.choice(bases))
        return await site.measure(qubit), basis


async def rotate(site: aio.Site, qubit: Qubit, basis: Turns) -> None:
    for gate, angle in basis:
        await site.apply(gate, qubit, angle=angle)
