"""Stories of a cluster's long life: long ledgers, priorities, floods of cancels, a lost machine and an upgrade."""

import asyncio
import itertools
import json
import random
import shutil
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from witness import progress
from witness.cluster import COMMAND, TIMEOUT_S, RunFailed
from witness.faults import FaultDriver
from witness.network import DISTANT, ISLAND_SITES, SITES
from witness.program import DAY_MS, MANY_PAIRS, PROGRESS_KEY, STANDING_PAIRS, Program
from witness.record import GAUGE_KEY, Message
from witness.signals import Signals

T = TypeVar("T")
GROWTH = 300  # pairs, which are more entries than lie between two summaries of a ledger
SHARED_PAIRS = 1000  # are let pass after a start, since pairs are booked ahead; as many more are counted
GAUGED_PAIRS = 600  # in each basis, for each fidelity
PRIORITIES = [0.001, 0.5, 1, 1, 2, 30, 1000]
NEAR_PRIORITIES = PRIORITIES[1:-1]
BEFORE_S, AFTER_S, ASK_EVERY_S = 10, 20, 0.1  # around the loss of a machine
OF_A_SITE = ["kill", "wipe", "rollback", "SIGKILL"]
OF_ALL = ["down", "blackout", "old indexes", "no indexes"]


class Storyteller:
    def __init__(self, driver: FaultDriver, programs: list[Program]) -> None:
        self.driver, self.programs = driver, programs
        self.cluster, self.recorder = driver.cluster, driver.recorder
        self.rng = random.Random(f"{driver.seed} stories")
        self.island = driver.programs[ISLAND_SITES[0]]

    async def tell(self, name: str) -> None:
        self.recorder.note("story", name=name)
        await STORIES[name](self)

    async def long_ledger(self) -> None:
        """The ledger grows before each restart, and then programs ask about its oldest parts."""
        await self.grow()
        await self.restart("keep indexes", self.island.site)
        for how in self.rng.sample(OF_A_SITE * 2 + OF_ALL, 2 * len(OF_A_SITE) + len(OF_ALL)):
            await self.grow()
            site = self.rng.choice(ISLAND_SITES * 4 + SITES)
            await self.restart(how, site)
            for program in self.programs:
                if program.site == site or (how in OF_ALL and self.rng.random() < 0.3):
                    self._ask_about_the_past(program)

    async def grow(self) -> None:
        command = self._bulk(GROWTH, 1)
        await self._soon(f"{GROWTH} pairs", self.island.finished(await self.island.accepted(command)))

    def _bulk(self, pairs: int, priority: float) -> Message:
        terms = {"kind": "measure", "pairs": pairs, "deadline_ms": DAY_MS, "min_fidelity": 0}
        return self.island.fresh(ISLAND_SITES[1], PROGRESS_KEY, **terms) | (
            {"priority": priority} if priority != 1 else {}
        )

    def _ask_about_the_past(self, program: Program) -> None:
        def old(things: list[Message]) -> list[Message]:
            return things[:3] + self.rng.sample(things, min(len(things), 5))

        program.hang_up(rewind=self.rng.choice([1, self.rng.random()]))
        for command in old(list(program.submitted.values())):
            program.send(command)
            program.send(command | {"pairs": command["pairs"] % 7 + 1})
        for request in old(list(program.requests.values())):
            program.name("ask", request)
            program.name("cancel", request)

    async def priorities(self, others: list[float] = PRIORITIES) -> None:
        """Two endless requests share a route through restarts. From here on, every program draws priorities."""
        for program in self.programs:
            program.priorities = others
        light, heavy = commands = [self._bulk(STANDING_PAIRS, priority) for priority in (0.5, 1.5)]
        for command in commands:
            await self._soon("an acceptance", self.island.accepted(command))
        for how in ["", *self.rng.sample(["kill", "wipe", "blackout"], 3)]:
            if how:
                await self.restart(how, self.rng.choice(ISLAND_SITES))
            await self.island.call(light | {"priority": heavy["priority"]})
            start = await self._delivered(commands, SHARED_PAIRS)
            end = await self._delivered(commands, SHARED_PAIRS)
            pairs = [after - before for before, after in zip(start, end, strict=True)]
            self.recorder.note("shares", after=how, priorities=[c["priority"] for c in commands], pairs=pairs)
        for command in commands:
            await self.island.call({"type": "cancel", "peer": command["peer"], "key": command["key"]})

    async def _delivered(self, commands: list[Message], more: int) -> list[int]:
        """Each request's count of pairs, once they have so many more between them, or all."""

        async def counts() -> list[int]:
            answers = await asyncio.gather(*(self.island.call(dict(command)) for command in commands))
            return [answer["delivered"] for answer in answers]

        async def beyond(total: int) -> list[int]:
            while sum(latest := await counts()) <= total:
                await asyncio.sleep(0.1)
            return latest

        first = latest = await self._soon("an answer", counts())
        while sum(latest) < min(sum(first) + more, sum(command["pairs"] for command in commands)):
            latest = await self._soon("another pair", beyond(sum(latest)))
        return latest

    async def purified(self) -> None:
        """The island's sites ask for pairs that need no purification, some and more, while their nodes are killed."""
        for kind, least in [("measure", 0), ("keep", 0.88), ("measure", 0.94)]:
            terms = {"kind": kind, "deadline_ms": DAY_MS, "min_fidelity": least}
            shares: list[Message] = [{"pairs": GAUGED_PAIRS, "bases": basis} for basis in "XYZ"]
            if kind == "keep":
                shares = [{"pairs": 3 * GAUGED_PAIRS, "hold_ms": 5}]
            commands = [self.island.fresh(ISLAND_SITES[1], GAUGE_KEY, **terms, **share) for share in shares]
            answers = [await self._soon("an answer", self.island.accepted(each)) for each in commands]
            if refusals := [answer for answer in answers if answer["type"] == "refused"]:
                raise RunFailed(f"the story's pairs were refused: {refusals[0]}")
            while any(answer["request"] in self.island.unfinished for answer in answers):
                node = self.rng.choice([*ISLAND_SITES, "reef"])
                await self.driver.lose_disk("kill", node, ["--for-ms", self.rng.choice([1, 20])], self.rng)
                await self._delivered(commands, GAUGED_PAIRS // 3)
                self.recorder.note("progress", since="a node of the island is killed", served=True)

    async def cancel_flood(self) -> None:
        """Two sites ask for far too much, and both cancel it all. One restarts while the answers come."""
        for how in self.rng.sample(OF_A_SITE + OF_ALL[:2], len(OF_A_SITE) + 2):
            site, peer = self.rng.choice([ISLAND_SITES, self.rng.sample(sorted({*SITES} - {DISTANT}), 2)])
            ends = self.driver.programs[site], self.driver.programs[peer]
            waves = [
                asyncio.create_task(self._ask_and_cancel(*self.rng.sample(ends, 2)))
                for _ in range(MANY_PAIRS)
            ]
            for wave in asyncio.as_completed(waves):
                await self._soon("a cancel's answer", wave)
                if sum(each.done() for each in waves) > len(waves) / 3:
                    break
            await self.restart(how, self.rng.choice([site, peer]))
            await self._soon("every cancel's answer", asyncio.gather(*waves))

    async def _ask_and_cancel(self, near: Program, far: Program) -> None:
        kind, priority = self.rng.choice(["keep", "measure"]), self.rng.choice(PRIORITIES)
        terms = {"kind": kind, "pairs": 200, "deadline_ms": 3000, "min_fidelity": 0, "priority": priority}
        command = near.fresh(far.site, "flood", **terms)
        answer = near.call(command)
        await asyncio.sleep(self.rng.uniform(0, 2))
        if answer.done() and self.rng.random() < 0.5:
            await far.call({"type": "cancel", "peer": near.site, "key": command["key"], "incoming": True})
        else:
            await near.call({"type": "cancel", "peer": far.site, "key": command["key"]})

    async def lost_machine(self) -> None:
        """The island's machine is destroyed for good. Meanwhile other sites ask for a pair at a steady rate."""
        programs, placement = self.driver.programs, self.driver.placement
        await self._soon("the cluster", progress.whole(programs, placement))
        lost = placement[self.island.site]
        moved = [site for site in programs if placement[site] == lost]
        couples = list(itertools.permutations(sorted({*SITES} - {DISTANT, *moved}), 2))
        before = await self._waits(couples, BEFORE_S)
        await self._soon("an acceptance", self.island.accepted(self._bulk(GROWTH, 1)))
        self.driver.log("machine-destroyed", lost)
        destroyed = time.monotonic()
        self.cluster.destroy(lost)
        after = asyncio.create_task(self._waits(couples, AFTER_S))
        await self._soon("the moved sites", asyncio.gather(*(programs[site].reconciled() for site in moved)))
        served_s = round(time.monotonic() - destroyed, 2)
        waits = {f"in the {BEFORE_S} s before": before, f"in the {AFTER_S} s after": await after}
        self.recorder.note("takeover", machine=lost, sites=moved, served_s=served_s, waits_s=waits)
        placement |= await self.cluster.placement()
        await self._soon("the cluster", progress.whole(programs, placement))
        self.recorder.note("progress", since="a machine is destroyed", served=True)

    async def _waits(self, couples: list[progress.Couple], seconds: float) -> list[float]:
        """Wall seconds from asking for a pair until it is delivered. No request waits for an earlier one."""

        async def wait(delay: float, site: str, peer: str) -> float:
            await asyncio.sleep(delay)
            asked = time.monotonic()
            await self._soon("a pair", self.driver.programs[site].get_a_pair(peer))
            return round(time.monotonic() - asked, 3)

        delays = (ASK_EVERY_S * number for number in range(round(seconds / ASK_EVERY_S)))
        return await asyncio.gather(*(wait(delay, *self.rng.choice(couples)) for delay in delays))

    async def upgrade(self) -> None:
        """An earlier release stops or is killed with a request open, and this one resumes its folder."""
        await self._soon("an acceptance", self.island.accepted(self._bulk(2 * GROWTH, 1)))
        await self._stop(self.rng.choice(OF_ALL[:2]))
        self.cluster.command = COMMAND
        await self._start()
        await self._soon("the upgraded cluster", progress.whole(self.driver.programs, self.driver.placement))
        for program in self.programs:
            self._ask_about_the_past(program)

    async def restart(self, how: str, site: str) -> None:
        """Returns once every ledger has two copies again."""
        program, whole = self.driver.programs[site], (self.driver.programs, self.driver.placement)
        await self._soon("the cluster", progress.whole(*whole))
        program.stays = True
        await self._soon(site, program.reconciled())
        connection, before = program.connection, program.joined
        if how == "SIGKILL":
            self.driver.log("SIGKILL sites", site)
            self.recorder.note("signal", signal=how, survived=await Signals(self.cluster).kill([site]))
        elif how in OF_A_SITE:
            await self.driver.lose_disk(how, site, ["--for-ms", self.rng.choice([1, 20, 100])], self.rng)
        else:
            await self._stop(how)
            await self._start()
        await self._soon(site, program.reconnected(connection))
        await self._soon(site, program.reconciled())
        program.stays = False
        await self._try_the_old_token(site, before)
        await self._soon("the cluster", progress.whole(*whole))
        self.recorder.note("progress", since="a story's restart", served=True)

    async def _stop(self, how: str) -> None:
        await self.driver.stop(how)
        kept = self.cluster.folder / "indexes"
        for index in self.cluster.out.rglob("*.history*"):
            if how == "keep indexes":
                _copy(index, kept / index.relative_to(self.cluster.out))
            elif how in ("old indexes", "no indexes"):
                index.unlink()
        for index in kept.rglob("*.history*") if how == "old indexes" else ():
            _copy(index, self.cluster.out / index.relative_to(kept))

    async def _start(self) -> None:
        self.recorder.note("up")
        await self.cluster.up()

    async def _try_the_old_token(self, site: str, before: Message) -> None:
        address, reader, writer = await self.driver.programs[site].dial()
        writer.write(json.dumps({"type": "hello", "token": before["token"]}).encode() + b"\n")
        answer = json.loads(await reader.readline())
        writer.close()
        kept = [name for name in ("token", "proof") if address[name] == before[name]]
        self.recorder.note("old token", site=site, kept=kept, answer=answer)

    async def _soon(self, what: str, awaited: Awaitable[T]) -> T:
        try:
            return await asyncio.wait_for(awaited, TIMEOUT_S)
        except TimeoutError:
            self.recorder.note("progress", since=f"a story waits for {what}", served=False)
            await self.cluster.save_statuses()
            raise RunFailed(f"no sign of {what} in {TIMEOUT_S} s") from None


def _copy(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(source, target)


STORIES: dict[str, Callable[[Storyteller], Awaitable[None]]] = {
    "priorities": Storyteller.priorities,
    "near-priorities": lambda teller: teller.priorities(NEAR_PRIORITIES),
    "long-ledger": Storyteller.long_ledger,
    "lost-machine": Storyteller.lost_machine,
    "purified": Storyteller.purified,
    "cancel-flood": Storyteller.cancel_flood,
}
