"""A host's place in the council: which one it joins, and what it may take from it."""

import asyncio
import socket
from contextlib import suppress
from functools import partial
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster import roster
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig
from swapchain.cluster.council.member import Member, now
from swapchain.cluster.council.store import admit
from swapchain.cluster.decisions.absences import SILENCE_IN_A_STOP
from swapchain.cluster.decisions.decide import FOLLOWING, rules
from swapchain.cluster.decisions.placer import Placer
from swapchain.cluster.founding.first_map import old_cluster, with_what_is_held
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.host.folders import Folders
from swapchain.cluster.host.joined import Joined
from swapchain.cluster.host.odd_folders import OddFolders
from swapchain.cluster.host.roll_call import PARTED, RollCall
from swapchain.cluster.map import Map, Report
from swapchain.cluster.net.tls import derive
from swapchain.errors import BadInput
from swapchain.files.space import succeeds

_CONVERTED: Final = (
    "converted"  # the first council of folders with reservations, which needs no machine to name it
)
# In wall seconds.
_LISTEN_TO_CONVERT: Final = 10.0
_LISTEN: Final = 2.0  # a host that has just started waits so long for those that it does not hear
_CUT_OFF_AFTER: Final = 4.0  # without a right to serve. A change of leader takes less


class Seat:
    def __init__(self, config: HostConfig, folders: Folders, roll: RollCall) -> None:
        self.member: Member[Map, Map, Report] | None = None
        self.right_until = 0  # in `uptime`, with the last map that was returned
        self.joined = Joined(config, roll)
        self._odd_folders = OddFolders(config)
        self._storing: asyncio.Task[bool] | None = None
        self._config, self._folders, self._roll = config, folders, roll
        self._first = Map()  # which names the member's council
        self._task: asyncio.Task[None] | None = None
        self._clock = AwakeClock()
        self._led_at = float("-inf")

    def divert(self, call: socket.socket) -> bool:
        return self.member is not None and self.member.divert(call)

    async def exchange(self, report: Report, placer: Placer) -> Map:
        """Returns the map, which is blank until it counts this host in.

        A run that goes back acts only on a map that is on this machine's disk, and only while it is in touch.
        """
        self.joined.check()
        if not self._roll.own.in_touch:
            await self._join(report, placer)
        if self._task and self._task.done():
            self._task.result()
        if (member := self.member) is None:
            return Map()
        member.report(report)
        member.count_in(len(self._config.machines))
        if now() < member.right_until and member.state.council:
            if self._roll.own.inventory.is_given_up_by(member.state):
                raise BadInput(f"turned away from the run: its leader {PARTED}")
            self._led_at = self._clock()
            if self.joined.is_news(member.state):
                await asyncio.to_thread(self.joined.keep, member.state)
            if member.state != self._folders.known:
                await self._store(member.state)
        map = self._folders.known if self._config.rewinds or not member.current else member.state
        borne = _CUT_OFF_AFTER * max(map.patience, member.stretch) + SILENCE_IN_A_STOP * (
            report.stopping and self._config.rewinds
        )
        in_touch = self._clock() < self._led_at + borne
        own, known = self._roll.own, self._folders.known
        self._roll.own = replace(
            own, known=replace(known, shards=()) if known.rewinds else known, in_touch=in_touch,
            logged=self._folders.logged, inventory=Inventory() if in_touch else own.inventory,
        )  # fmt: skip
        counted = map.lives.get(self._config.rank) == member.life
        if counted:
            self.right_until = int(max(member.right_until, 0) * 1e9)
        return map if (in_touch and counted if self._config.rewinds else self.right_until) else Map()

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
        elif self._storing is None or self._storing.done():
            self._storing = asyncio.create_task(
                asyncio.to_thread(succeeds, partial(self._folders.store, map))
            )

    async def stored(self) -> None:
        if self._storing:
            await self._storing

    async def leave(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _join(self, report: Report, placer: Placer) -> None:
        """A host that has no leader may also learn of a later council than the one that it has joined."""
        config, before, first = self._config, self._first, self._first_map()
        self._first = first or before
        if first and first.council != before.council:
            await self.leave()
            # With a key of its own, it meets no host of another council, and none that was given another command.
            key = derive(config.key, f"{first.council} {json.encode(self._roll.own.identity).decode()}")
            if first.council == _CONVERTED and self._folders.inventory.old:
                admit(FOLLOWING, self._folders.council(first.council), len(config.machines))
            self.member = Member(
                rules(lambda: self._first, placer.place, placer.terms), config.rank, len(config.machines),
                self._folders.council(first.council), key, self._roll.addresses.__getitem__, report,
            )  # fmt: skip
            self._task = asyncio.create_task(self.member.run())

    def _first_map(self) -> Map | None:
        """That of the council at work, or else the latest that any machine knows, if its council can go on."""
        roll, there = self._roll, self._roll.there()
        latest = max(there, key=lambda one: (one.in_touch, one.known.age(), len(one.known.history)))
        known, fits = latest.known, latest.known.hosts_file == roll.own.identity["hosts file"]
        if latest.in_touch or roll.dispute():
            return known if latest.in_touch and fits and latest.logged else None
        if not self.joined.are_known(self._clock()):
            return None
        if not self._odd_folders.allow_a_start(roll.own, roll.heard.values()):
            return None
        has_files = any(
            one.logged >= known.lineage.length and one.known.council == known.council for one in there
        )
        if fits and has_files and all(known.lineage.includes(one.inventory.lineage) for one in there):
            return known if not roll.missing() or self._clock() > _LISTEN else None
        return self._found(known, f"{there[0].life:016x}", {one.rank: one.inventory for one in there})

    def _found(self, known: Map, name: str, inventories: dict[int, Inventory]) -> Map | None:
        """A new council takes every machine, or as many as an earlier release needed for a start."""
        config = self._config
        old = old_cluster(inventories, len(config.machines))
        converts = old.has_reservations() and not any(its.lineage.length for its in inventories.values())
        waited = self._clock() > min(_LISTEN_TO_CONVERT, config.join_timeout / 2)
        if self._roll.missing() and not (converts and old.knows_enough() and waited):
            return None
        if config.run_id and not (known.history or config.rewinds):
            raise BadInput(
                "no machine has its folder of this run any more; choose another --out for a new one, "
                "or restore a backup on the first machine"
            )
        first = replace(
            known, history=known.history + name[len(known.history) :], council=_CONVERTED if converts else name,
            hosts_file=self._roll.own.identity["hosts file"], rewinds=config.rewinds,
            phase="gathering", lives={}, health={}, rewinding=replace(known.rewinding, records={}),
        )  # fmt: skip
        first = roster.put_into(first, config.machines)
        return first if config.rewinds else with_what_is_held(first, inventories, config.scenario)
