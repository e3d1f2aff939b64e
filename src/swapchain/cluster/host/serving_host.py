"""The host of a cluster that never goes back: one that is `up`, or a `run` without checkpoints.

Its end needs no council, so `down` also stops machines that have no quorum. The shards audit whoever is there, and
their hosts tell the others of the summary.
"""

import asyncio
import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Final

from msgspec import Raw, json
from msgspec.structs import replace

from swapchain.cluster.config import Drained, Finished, HostConfig, HostEvent, Running
from swapchain.cluster.control.api import STUCK, Close, HostStatus
from swapchain.cluster.decisions.absences import OTHERS_WITHIN
from swapchain.cluster.host.disk_watch import DiskWatch
from swapchain.cluster.host.loop import MachineHost
from swapchain.cluster.host.old_tokens import OldTokens
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.host.shard_table import ShardTable
from swapchain.cluster.host.wire_watch import Life, WireWatch
from swapchain.cluster.map import Ending, Map, ServingReport
from swapchain.cluster.roster import members
from swapchain.cluster.run_dir import ClusterInfo, write_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.files.presence import matching
from swapchain.files.space import log, succeeds
from swapchain.formats.folder import RunFolder

# In wall seconds from a signal, at most.
_HANDS_OVER_FOR: Final = 60.0
_LAST_WORD_BY: Final = 75.0  # for the council to note that nobody need wait for this machine


class ServingHost(MachineHost):
    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        super().__init__(config, announce)
        self._shards = ShardTable(config, self._nursery, self._life, self._started)
        self._old_tokens = OldTokens()
        self._wires = WireWatch(self._roll)
        self._disk = DiskWatch(self._folders.own.path)
        if config.machines[1:]:
            self._disk.start()
        self._roll.own = replace(self._roll.own, first_format=self._folders.own.header().oldest)
        self._noted_format: int | None = None  # the first, once the folder has been taken up
        self._announced = self._leaving = self._has_left = False
        self._noted_machines = config.machines
        self._failing_since: float | None = None  # to run its shards, though it is in touch

    def _report_on(self, map: Map) -> ServingReport:
        hangs = bool(self._config.machines[1:]) and self._disk.hangs()
        ailing = hangs or self._disk.fails or any(service.failing for service in self._services)
        mended = self._config.rank in map.cut_off and not map.lives.keys() - {*map.ailing} & {
            *self._roll.missing()
        }
        report = ServingReport(
            *self._offer, generation=map.generation, stopping=bool(self._signal), misses=self._wires.missed()
        )
        report = replace(
            report, leaving=self._leaving, closing=bool(self._shards.closing), voters=self._voters()
        )
        if any(rank == self._config.rank for shard in map.shards for rank, _ in shard.heirs):
            report = replace(report, prepared=not self._nursery.prepare().events.empty())
        self._old_tokens.hear(self._roll.there(), len(members(self._config.machines)), self._voters())
        report = self._old_tokens.report(report, map)
        for service in self._services:
            report = service.report(report)
        return self._shards.report(
            replace(report, ailing=ailing, mended=mended, overdue=self._is_overdue(map)), hangs
        )

    def _voters(self) -> tuple[int, ...]:
        return self._seat.member.voters if self._seat.member else ()

    def _is_overdue(self, map: Map) -> bool:
        options, own = self._config.options, [s for s in map.shards if s.rank == self._config.rank]
        if any(shard.unwanted or (shard.rank in map.ailing and not shard.is_live) for shard in own):
            self._failing_since = self._failing_since or self._clock()
        elif all(shard.is_live for shard in own):
            self._failing_since = None
        failing_s = self._clock() - self._failing_since if self._failing_since else 0.0
        return options.takes_over(len(map.members)) and failing_s > (options.take_over_after or 0)

    async def _match(self, map: Map) -> Greeting | None:
        shards, roll, rank = self._shards, self._roll, self._config.rank
        if map.history and self._noted_format != (first := roll.own.first_format):
            await asyncio.to_thread(succeeds, partial(self._take_up_folder, map, first))
        await self._follow_roster(map)
        self._wires.follow(self._lives_to_call(map))
        if rank in map.cut_off and rank not in self._feed.map().cut_off:
            roll.reached.clear()
        roll.calling = not roll.own.in_touch
        roll.reached.intersection_update(map.lives if roll.own.in_touch and map.lives else roll.reached)
        self._feed.publish(map, self._seat.right_until if shards.are_all_in(map) else 0)
        if not self._has_left:
            await shards.match(map)
        if summary := shards.summary():
            finished = not (self._config.options.stay_up or json.decode(summary, type=Ending).interrupted)
            ended = replace(map, shards=(), summary=summary, audited_by=list(range(map.machines)))
            return replace(roll.own, known=replace(ended, phase="finished" if finished else "stopped"))
        if (result := roll.result(self._life())) and not shards.is_auditing():
            return result
        self._check(stays=not self._signal or await self._stays_for_the_stop(map))
        if shards.closing and not (shards.has_work() or (roll.own.in_touch and _has_work(map))):
            raise RunFailed("this machine has no nodes that run, and has stopped without a summary")
        self._await_start(map)
        return None

    def _lives_to_call(self, map: Map) -> set[Life]:
        """None without a leader, since the map may then still name machines that are lost."""
        config, member = self._config, self._seat.member
        if not (config.options.stay_up and map.members[2:] and member and member.leader is not None):
            return set()
        return {(rank, life) for rank, life in map.lives.items() if rank not in (config.rank, *map.drained)}

    async def _follow_roster(self, map: Map) -> None:
        """Commands find the machines through this host's folder."""
        config = self._config
        self._roll.follow(map)
        if config.machines != self._noted_machines:
            info = ClusterInfo(config.machines, config.options, config.rank)
            if await asyncio.to_thread(
                succeeds, partial(write_cluster_info, self._folders.own.path, info, config.key)
            ):
                self._noted_machines = info.machines
        if config.rank in {*map.draining, *map.drained} & {*map.leaving} and not map.needs(config.rank):
            raise Drained("this machine has been drained")

    def _take_up_folder(self, map: Map, first_format: int) -> None:
        (own := self._folders.own).set_run_id(map.history)
        own.raise_format()  # an older swapchain would overlook the map
        for path in (own.path, *matching(own.path, "shards/*/")):
            with suppress(BadInput):  # a shard that still needs its header will name it
                RunFolder(path).note_first_format(first_format)
        if not any(s.number == s.rank == self._config.rank for s in map.shards):  # that one would do this
            (own.path / "summary.json").unlink(missing_ok=True)
        self._noted_format = first_format

    async def _stays_for_the_stop(self, map: Map) -> bool:
        """One machine's signal is its own. Only Ctrl-C to a `run`, or a signal to all, stops the others."""
        shards, waited = self._shards, monotonic() - self._signalled_at
        stops_all = self._signal == signal.SIGINT and not self._config.options.stay_up
        if shards.has_run and (map.stopping or stops_all or map.machines == 1 or shards.is_auditing()):
            shards.closing = Close(at_once=True)
            return True
        if not shards.has_run or waited <= OTHERS_WITHIN:
            return shards.has_run
        rank, roll = self._config.rank, self._roll
        may_be_heard = roll.own.in_touch or 2 * len(roll.there()) > len(map.members)
        self._leaving = self._config.options.takes_over(len(map.members))
        hands_over = self._leaving and map.needs(rank) and map.can_do_without([rank], self._voters())
        if hands_over and may_be_heard and waited < _HANDS_OVER_FOR:
            return True
        self._has_left = True
        await shards.close()
        noted = rank in map.left and all(shard.state == "away" for shard in map.shards if shard.rank == rank)
        return not noted and may_be_heard and waited < _LAST_WORD_BY

    def _await_start(self, map: Map) -> None:
        """The operator must not go on to the next machine before the copies are whole. Later, a host waits for ever."""
        config, shards, roll = self._config, self._shards, self._roll
        if not shards.has_run:
            shards.has_run = bool(map.shards) and shards.are_running(map)
            if roll.own.in_touch and shards.has_work() and not shards.waiting_for():
                self._going_at = self._clock()
            if not shards.has_run:
                self._wait_or_give_up(shards.waiting_for() and f"it still needs {shards.waiting_for()}")
        elif not self._announced and (
            self._has_all(map, None) or self._clock() > self._going_at + config.join_timeout
        ):
            self._announced = True
            for warning in self._old_tokens.warnings(bool(config.listen)):
                shards.warnings.append(warning)
                log(warning)
            self._announce(Running(map.history, shards.warnings, config.scenario.seals or ()))
        names = config.name(roll.missing(), "or" if map.shards else "and")
        self._waiting_for = (
            "" if roll.own.in_touch else f"a majority, which needs {names}" if map.shards and names else names
        )
        if not roll.own.in_touch and (dispute := roll.dispute()):
            self._waiting_for = f"another folder, since {dispute}"

    def _has_all(self, map: Map, holder: int | None) -> bool:
        """Whether that holder's copies are whole, and this machine awaits no more nodes."""
        is_owed = self._config.rank in map.owed and map.lives.keys() >= {*map.ranks}
        return map.is_whole(holder) and not is_owed

    def _farewell(self) -> str:
        told = "this machine was told to stop, and the others go on; the same command joins them again"
        return told if self._feed.map().shards and self._config.machines[1:] else super()._farewell()

    def _status(self) -> HostStatus:
        status, map = super()._status(), self._feed.map()
        status.epoch, status.disk_full = map.generation, self._disk.full
        status.absent = [rank for rank in range(map.machines) if rank not in map.lives]
        if map.shards and self._config.rank not in map.ranks:
            status.phase, status.spare = "running", True
            status.stuck = self._config.rank in {*map.ailing} - {*map.cut_off} and not status.disk_full
        elif self._failing_since and self._config.rank not in map.cut_off and not status.disk_full:
            status.stuck, status.waiting_for = True, status.waiting_for or STUCK
        if map.shards and not self._has_all(map, self._config.rank):
            status.filling = True
        return status

    async def _conclude(self, result: Greeting) -> Finished:
        if json.decode(summary := result.known.summary, type=Ending).bad_input is not None:
            return Finished(Raw(summary), self._config.rank)  # it only says why there is none
        known = replace(result.known, shards=self._feed.map().shards)
        return await super()._conclude(replace(result, known=known))

    def _numbers(self) -> list[int]:
        return self._shards.numbers()

    def _close(self, request: Close) -> None:
        if request.at_once or not self._shards.closing:
            self._shards.closing = request

    async def _end_shards(self) -> None:
        if self._config.machines[1:]:
            self._disk.exit_if_it_hangs()
        await self._shards.close()


def _has_work(map: Map) -> bool:
    return any(shard.state != "away" for shard in map.shards)
