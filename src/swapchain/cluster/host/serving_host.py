"""The host of a cluster that never goes back: one that is `up`, or a `run` without checkpoints.

Its end needs no council, so `down` also stops machines that have no quorum. The shards audit whoever is there, and
their hosts tell the others of the summary.
"""

import asyncio
import signal
from collections.abc import Callable
from functools import partial
from time import monotonic
from typing import Final

from msgspec import Raw, json
from msgspec.structs import replace

from swapchain.cluster.config import Finished, HostConfig, HostEvent, Running
from swapchain.cluster.control.api import STUCK, Close, HostStatus
from swapchain.cluster.host.disk_watch import DiskWatch
from swapchain.cluster.host.loop import MachineHost
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.host.shard_table import ShardTable
from swapchain.cluster.map import Ending, Map, Report
from swapchain.cluster.shard.leaving import OTHERS_WITHIN
from swapchain.errors import RunFailed
from swapchain.files.space import succeeds

_LAST_WORD: Final = 0.5  # wall seconds, for the others to hear that they need not wait for this machine


class ServingHost(MachineHost):
    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        super().__init__(config, announce)
        self._shards = ShardTable(config, self._nursery, self._life, self._started)
        self._disk = DiskWatch(self._folders.own.path)
        if config.machines[1:]:
            self._disk.start()
        self._named = self._announced = False
        self._failing_since: float | None = None  # to run its shards, though it is in touch

    def _report_on(self, map: Map) -> Report:
        hangs = bool(self._config.machines[1:]) and self._disk.hangs()
        ailing = hangs or self._disk.fails or any(service.failing for service in self._services)
        mended = self._config.rank in map.cut_off and not map.lives.keys() - {*map.ailing} & {
            *self._roll.missing()
        }
        report = replace(self._report, generation=map.generation, stopping=bool(self._signal))
        return self._shards.report(
            replace(report, ailing=ailing, mended=mended, overdue=self._is_overdue(map)), hangs
        )

    def _is_overdue(self, map: Map) -> bool:
        options, own = self._config.options, [s for s in map.shards if s.rank == self._config.rank]
        if any(shard.unwanted or (shard.rank in map.ailing and not shard.is_live) for shard in own):
            self._failing_since = self._failing_since or self._clock()
        elif all(shard.is_live for shard in own):
            self._failing_since = None
        failing_s = self._clock() - self._failing_since if self._failing_since else 0.0
        return options.takes_over(map.machines) and failing_s > (options.take_over_after or 0)

    async def _match(self, map: Map) -> Greeting | None:
        shards, roll, rank = self._shards, self._roll, self._config.rank
        if map.history and not self._named:
            self._named = await asyncio.to_thread(succeeds, partial(self._take_up_folder, map))
        if rank in map.cut_off and rank not in self._feed.map().cut_off:
            roll.reached.clear()
        roll.calling = not roll.own.in_touch
        roll.reached.intersection_update(map.lives if roll.own.in_touch and map.lives else roll.reached)
        self._feed.publish(map, self._seat.right_until if shards.are_all_in(map) else 0)
        await shards.match(map)
        if summary := shards.summary():
            finished = not (self._config.options.stay_up or json.decode(summary, type=Ending).interrupted)
            ended = replace(map, shards=(), summary=summary, audited_by=list(range(map.machines)))
            return replace(roll.own, known=replace(ended, phase="finished" if finished else "stopped"))
        if (result := roll.result(self._life())) and not shards.is_auditing():
            return result
        self._check(stays=bool(self._signal) and await self._stays_for_the_stop(map))
        if shards.closing and not (shards.has_work() or (roll.own.in_touch and _has_work(map))):
            raise RunFailed("this machine has no nodes that run, and has stopped without a summary")
        self._await_start(map)
        return None

    def _take_up_folder(self, map: Map) -> None:
        self._folders.own.set_run_id(map.history)
        self._folders.own.raise_format()  # an older swapchain would overlook the map
        if not map.shard(self._config.rank):  # that one would do this
            (self._folders.own.path / "summary.json").unlink(missing_ok=True)

    async def _stays_for_the_stop(self, map: Map) -> bool:
        """One machine's signal is its own. Only Ctrl-C to a `run`, or a signal to all, stops the others."""
        shards, waited = self._shards, monotonic() - self._signalled_at
        stops_all = self._signal == signal.SIGINT and not self._config.options.stay_up
        if shards.has_run and (map.stopping or stops_all or map.machines == 1 or shards.is_auditing()):
            shards.closing = Close(at_once=True)
            return True
        if waited > OTHERS_WITHIN:
            await shards.close()
        return shards.has_run and waited < OTHERS_WITHIN + _LAST_WORD

    def _await_start(self, map: Map) -> None:
        """The operator must not go on to the next machine before the copies are whole. Later, a host waits for ever."""
        config, shards, roll = self._config, self._shards, self._roll
        if not shards.has_run:
            shards.has_run = bool(map.shards) and shards.are_running(map)
            if roll.own.in_touch and shards.has_work() and not shards.waiting_for():
                self._going_at = self._clock()
            if not shards.has_run:
                self._wait_or_give_up(shards.waiting_for() and f"it still needs {shards.waiting_for()}")
        elif not self._announced and (map.is_whole() or self._clock() > self._going_at + config.join_timeout):
            self._announced = True
            self._announce(Running(map.history, shards.warnings, config.scenario.seals or ()))
        names = config.name(roll.missing(), "or" if map.shards else "and")
        self._waiting_for = (
            "" if roll.own.in_touch else f"a majority, which needs {names}" if map.shards and names else names
        )
        if not roll.own.in_touch and (dispute := roll.dispute()):
            self._waiting_for = f"another folder, since {dispute}"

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
        if map.shards and not map.is_whole(self._config.rank):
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
