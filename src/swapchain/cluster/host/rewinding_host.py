"""The host of a `run` that goes back to a checkpoint when it loses a machine. It has one shard at a time."""

import signal
from collections.abc import Callable
from time import monotonic

from msgspec.structs import replace

from swapchain.cluster.config import HostConfig, HostEvent
from swapchain.cluster.control.api import Close
from swapchain.cluster.decisions.absences import OTHERS_WITHIN, SILENCE_IN_A_STOP
from swapchain.cluster.host.local_shard import LocalShard
from swapchain.cluster.host.loop import MachineHost
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.map import Map, Record, RewindingReport
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.recovery.messages import GetParcel, Read
from swapchain.cluster.recovery.transfer import Transfer


class RewindingHost(MachineHost):
    requests = GetParcel, Read

    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        super().__init__(config, announce)
        folders = self._folders
        self._transfer = Transfer(self._switchboard.hosts, config.key, folders.copies)
        copier = Copier(folders.own, config.rank, folders.copies[0], self._transfer)
        self._shard = LocalShard(config, self._nursery, copier, announce, self._started)
        self._worked_at = 0.0

    def _report_on(self, map: Map) -> RewindingReport:
        if self._shard.has_work() or not map.lives:
            self._worked_at = self._clock()
        rested = (
            self._clock() >= self._worked_at + map.rewinding.records.get(self._config.rank, Record()).idle_s
        )
        report = self._shard.report(RewindingReport(*self._offer, generation=map.generation, rested=rested))
        holds = self._transfer.holds(check=self._roll.calling)  # last, so that it has all that was `copied`
        stopping, waited = bool(self._signal), monotonic() - self._signalled_at
        leaving = stopping and waited > OTHERS_WITHIN * map.stretch
        return replace(report, holds=holds, misses=self._roll.missed(), stopping=stopping, leaving=leaving)

    async def _match(self, map: Map) -> Greeting | None:
        if result := self._roll.result(self._life()):
            return result
        await self._shard.match(map, self._feed)
        self._roll.calling = not self._shard.gets_on()
        self._check(stays=not self._signal or self._stays_for_the_stop(map))
        if map.phase == "running":
            self._going_at = self._clock()
            self._waiting_for = "" if self._shard.has_work() else "the next checkpoint, to be given work"
        else:
            begun = bool(self._folders.known.generation)
            self._wait_or_give_up(
                map.rewinding.lacking, "`--resume` goes on from the last checkpoint" * begun
            )
        return None

    def _stays_for_the_stop(self, map: Map) -> bool:
        """One machine's SIGTERM is its own, once the council has found that. Ctrl-C stops all.

        A shard that seems to be starting may run already, and a host without one may be needed for a vote.
        """
        if self._shard.is_ending(order=map.stopping or self._signal == signal.SIGINT):
            return True
        soon = monotonic() < self._signalled_at + OTHERS_WITHIN * map.patience + SILENCE_IN_A_STOP
        votes = map.stopping and not self._shard.has_work()
        return map.phase == "running" and (votes or (soon and self._config.rank not in map.leaving))

    def _farewell(self) -> str:
        known = self._folders.known
        if self._config.rank in known.leaving and not known.stopping:
            return "this machine was told to stop, and the others go on; the same command joins them again"
        return "stopped; `--resume` goes on" if known.kept or known.summary else super()._farewell()

    def _numbers(self) -> list[int]:
        return self._shard.numbers()

    def _close(self, request: Close) -> None:
        self._shard.closing = request

    async def _end_shards(self) -> None:
        await self._shard.close()

    def _answer_own(self, connection: RpcConnection, request: object) -> None:
        if isinstance(request, GetParcel | Read):
            self._transfer.answer(connection, request)
        else:
            super()._answer_own(connection, request)
