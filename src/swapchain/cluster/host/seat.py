"""A host's place in the council. It gives the `Founder` its clocks and files, and runs the council's `Member`."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import json

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig
from swapchain.cluster.council.member import Member, now
from swapchain.cluster.council.store import admit
from swapchain.cluster.decisions.absences import SILENCE_IN_A_STOP
from swapchain.cluster.decisions.decide import FOLLOWING, rules
from swapchain.cluster.decisions.placer import Placer
from swapchain.cluster.founding.core import CONVERTED, Founder
from swapchain.cluster.founding.doubts import Doubts
from swapchain.cluster.host.background_write import BackgroundWrite
from swapchain.cluster.host.folders import Folders
from swapchain.cluster.host.inventory import unused_folders
from swapchain.cluster.host.joined import Joined
from swapchain.cluster.host.roll_call import RollCall
from swapchain.cluster.map import Map, Report
from swapchain.cluster.net.tls import derive
from swapchain.cluster.tolerance import Stake, stake_of
from swapchain.files.space import succeeds


class Seat:
    """While the host `is_stuck`, its member is silent, so that the others go on as if the machine were paused."""

    def __init__(
        self, config: HostConfig, folders: Folders, roll: RollCall, is_stuck: Callable[[], bool]
    ) -> None:
        self.member: Member[Map, Map, Report] | None = None
        self._joined = Joined(config)
        self._doubts = Doubts(config, roll, self._joined.found, unused_folders(config))
        self.founder = Founder(config, roll, self._doubts)
        self._storing, self._noting, self._is_stuck = BackgroundWrite(), BackgroundWrite(), is_stuck
        self._config, self._folders, self._roll = config, folders, roll
        self._task: asyncio.Task[None] | None = None
        self._clock = AwakeClock()

    @property
    def right_until(self) -> int:
        """In `uptime`, with the last map that was returned."""
        return int(max(self.founder.right_until, 0) * 1e9)

    @property
    def remedy(self) -> str:
        """For a host that gives up waiting."""
        if not self._doubts.follows_note:
            return ""
        return f"{self._joined.path} says which machines had joined. A new run needs a new --key and --out"

    def stake(self) -> Stake | None:
        """For any thread."""
        member = self.member
        return stake_of(member.council, member.council.reporter.body, now()) if member else None

    def has_a_right(self) -> bool:
        return self.member is not None and now() < self.member.right_until

    def divert(self, call: socket.socket) -> bool:
        return self.member is not None and self.member.divert(call)

    async def exchange(self, report: Report, placer: Placer) -> Map:
        """Returns the map to act on, as `Founder.follow` does."""
        founder, folders = self.founder, self._folders
        if founder.choose(self._clock()):
            await self._join(report, placer)
        if self._task and self._task.done():
            self._task.result()
        if (member := self.member) is None:
            return Map()
        member.report(report)
        member.count_in(len(self._config.machines))
        if map := founder.confirmed(member.council, now(), self._clock()):
            if self._joined.is_news(map):
                self._noting.start(partial(self._joined.keep, map, self._roll.own.identity["scenario"]))
            if map != folders.known:
                await self._store(map)
        slack_s = SILENCE_IN_A_STOP if report.stopping and self._config.rewinds else 0.0
        return founder.follow(member.council, folders.known, folders.logged, now(), self._clock(), slack_s)

    async def await_news(self, report: Report, seconds: float) -> None:
        """At most so long. The report goes out meanwhile."""
        if self.member:
            self.member.report(report)
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await (self.member.changed() if self.member else asyncio.sleep(seconds))

    async def _store(self, map: Map) -> None:
        """Outside clients must not wait for that. The council's own files have all that it has decided."""
        if self._config.rewinds:
            await asyncio.to_thread(self._folders.store, map)
        else:
            self._storing.start(partial(succeeds, partial(self._folders.store, map)))

    async def stored(self) -> None:
        await self._storing.finished()

    async def leave(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _join(self, report: Report, placer: Placer) -> None:
        config, name = self._config, self.founder.first.council
        await self.leave()
        # With a key of its own, it meets no host of another council, and none that was given another command.
        key = derive(config.key, f"{name} {json.encode(self._roll.own.identity).decode()}")
        if name == CONVERTED and self._folders.inventory.old:
            admit(FOLLOWING, self._folders.council(name), len(config.machines))
        self.member = Member(
            rules(lambda: self.founder.first, placer.place, placer.terms), config.rank, len(config.machines),
            self._folders.council(name), key, self._roll.addresses.__getitem__, report, bequest=config.bequest,
            is_stuck=self._is_stuck,
        )  # fmt: skip
        config.bequest = None  # this member's saves outdate it
        self._task = asyncio.create_task(self.member.run())
