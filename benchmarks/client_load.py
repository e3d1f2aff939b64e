"""The programs of `real_clients.py`, and the check of what they were told.

A program is an application with the asyncio client at both ends of one route. Its near end keeps some requests of one
pair open, and follows each. Its far end reads `events`. Both measure every pair that opens.
"""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack
from itertools import count
from time import monotonic, process_time
from typing import NamedTuple

from swapchain.client import Delivered, Ended, Opened, Refusal, Void, aio

PATIENCE_S = 300


class Route(NamedTuple):
    number: int
    near: str
    far: str
    kind: str

    @property
    def app(self):
        return f"p{self.number}"


class End:
    """One connection, with a record of what it has heard."""

    def __init__(self, site, counts):
        self.site, self._counts = site, counts
        self.verdicts, self.bits, self.ended = [], {}, 0

    async def use(self, pair):
        try:
            self.bits[pair.pair] = await self.site.measure(pair)
        except Refusal as refusal:
            self._counts["use", refusal.reason] += 1

    def note(self, event):
        kind = type(event)
        if kind is Delivered:
            self.verdicts.append((int(event.cursor), event.request, "delivered", event.pair, event.position))
            if event.basis == "Z":
                self.bits[event.pair] = event.bit
        elif kind is Void:
            self.verdicts.append((int(event.cursor), event.request, "void", event.pair, 0))
        elif kind is Ended:
            self.verdicts.append((int(event.cursor), event.request, "ended", event.outcome, event.delivered))
            self.ended += 1


class Program:
    def __init__(self, route, near, far, load):
        self.route, self.near, self.far, self._load = route, near, far, load
        self.accepted, self._keys = set(), count()

    async def ask(self):
        """A refused request is sent again under its key, and its wait runs from the first try."""
        near, load, route = self.near, self._load, self.route
        terms = {"kind": route.kind, "hold_ms": 1, "deadline_ms": 10_000, "confirmed": False}
        key, began = str(next(self._keys)), monotonic()
        while not load.is_over:
            sent = monotonic()
            try:
                request = await near.site.submit(route.far, key, **terms)
            except Refusal as refusal:
                load.counts["submit", refusal.reason] += 1
                await asyncio.sleep(1)
                continue
            answered = monotonic()
            load.counts["wrong", "answer"] += (request.key, request.peer) != (key, route.far)
            self.accepted.add(request.request)
            async for event in near.site.follow(request):
                if type(event) is Opened:
                    await near.use(event)
                else:
                    near.note(event)
            ended = monotonic()
            load.waits.append((ended, answered - sent, ended - began, route.number))
            key, began = str(next(self._keys)), ended

    async def answer(self, tasks):
        async for event in self.far.site.events():
            if type(event) is Opened:
                tasks.create_task(self.far.use(event))
            else:
                self.far.note(event)

    def check(self, counts):
        """Both ends heard each verdict once, and the same at each cursor. Every accepted request has one outcome."""
        near, far = (_numbered(end.verdicts) for end in (self.near, self.far))
        ends = [each for each in near if each[2] == "ended"]
        pairs = [each for each in near if each[2] == "delivered"]
        counted = Counter(request for _, request, *_ in pairs)
        positions = [position for *_, position in pairs]
        counts["wrong", "ends differ"] += sorted(near) != far
        counts["wrong", "cursors"] += [each[0] for each in far] != list(range(1, len(far) + 1))
        counts["wrong", "positions"] += positions != sorted(set(positions))
        counts["wrong", "outcomes"] += sorted(each[1] for each in ends) != sorted(self.accepted)
        counts["wrong", "pairs"] += sum(
            not counted[request] == told == (outcome == "delivered") for _, request, _, outcome, told in ends
        )
        counts["checked", "requests"] += len(ends)
        for *_, pair, _ in pairs:
            if pair in self.near.bits and pair in self.far.bits:
                counts["bits", "equal" if self.near.bits[pair] == self.far.bits[pair] else "unequal"] += 1


def _numbered(verdicts):
    """By cursor. After a crash, the client itself voids a pair that its site forgot, under the cursor before."""
    numbered = {}
    for each in verdicts:
        if each[2] != "void" or each[0] not in numbered:
            numbered.setdefault(each[0], []).append(each)
    settled = [[each for each in its if each[2] != "void"] or its[:1] for its in numbered.values()]
    return sorted(each for its in settled for each in its if each[0])


class Load:
    """The programs of one process. It takes each step when the benchmark says so, through `pipe`."""

    def __init__(self):
        self.is_over, self.counts = False, Counter()
        self.waits = []  # of each request: when it ended, the wall seconds to its answer and its end, and its route

    async def run(self, ways, token, routes, requests, pipe):
        async def step():
            pipe.send(process_time())
            await asyncio.to_thread(pipe.recv)

        async def attach(name, app):
            connecting = aio.connect(ways, name, app, token=token, reconnect_s=PATIENCE_S)
            return End(await stack.enter_async_context(connecting), self.counts)

        async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            programs = [
                Program(each, await attach(each.near, each.app), await attach(each.far, each.app), self)
                for each in routes
            ]
            answering = [tasks.create_task(each.answer(tasks)) for each in programs]
            await step()
            asking = [tasks.create_task(each.ask()) for each in programs for _ in range(requests)]
            await step()
            self.is_over = True
            async with asyncio.timeout(PATIENCE_S):
                await asyncio.wait(asking)
                while any(each.far.ended < each.near.ended for each in programs):
                    await asyncio.sleep(0.1)
            for task in answering:
                task.cancel()
        for program in programs:
            program.check(self.counts)
        pipe.send((self.waits, self.counts))


def work(*arguments):
    asyncio.run(Load().run(*arguments))
