"""The host of a `run` that goes back to a checkpoint when it loses a machine.

It has one shard at a time. It first puts the checkpoint's files in place for that shard, and then copies each new
checkpoint while the shard runs.
"""

import asyncio
import signal
from collections.abc import Callable
from pathlib import Path
from time import monotonic
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.config import Beat, Failed, Finished, HostConfig, HostEvent, Move, Running
from swapchain.cluster.decisions.absences import OTHERS_WITHIN, SILENCE_IN_A_STOP
from swapchain.cluster.founding.greeting import Greeting
from swapchain.cluster.host.disk_watch import DiskWatch
from swapchain.cluster.host.loop import MachineHost
from swapchain.cluster.host.supervisor import MOST_FAILURES, Attempt
from swapchain.cluster.host.timeline import Timeline
from swapchain.cluster.lag_record import LagRecord
from swapchain.cluster.map import Ending, Map, Record, RewindingReport, Shard, ShardEvent, ShardReport
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.recovery.messages import GetParcel, Read
from swapchain.cluster.recovery.transfer import Transfer, Unavailable
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log

# In wall seconds.
_LOOK_EVERY: Final = 0.05  # for a new checkpoint
_STALLED_AFTER: Final = 2.0
_LAST_COPY: Final = 20.0  # for the checkpoint of a run that was stopped
_TRY_DISK_EVERY: Final = 4.0
_DISK_BORNE: Final = 15.0  # once it hangs. A checkpoint can keep a sound disk busy for many seconds
_STUCK_AFTER: Final = 60.0  # without a turn of its loop, which waits while a large shard is ended


class RewindingHost(MachineHost):
    requests = GetParcel, Read

    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        super().__init__(config, announce)
        folders = self._folders
        self._transfer = Transfer(self._switchboard.hosts, config.key, folders.copies)
        self._copier = Copier(folders.own, config.rank, folders.copies[0], self._transfer)
        self._timeline = Timeline()
        self._disk = DiskWatch(folders.own.path, LagRecord(config.rank, monotonic()))
        self._disk.start(_TRY_DISK_EVERY)
        self._disk.exit_if_it_hangs(self._disk_awaited_s)
        self._worked_at = self._finished_at = 0.0
        # The rest is of the latest attempt.
        self._files: asyncio.Task[None] | None = None
        self._kept = 0  # the time of the last checkpoint that it has seen count
        self._move: Move | None = None  # that it asks for
        self._ending = self._copying_fails = False

    @property
    def _attempt(self) -> Attempt | None:
        return next(iter(self._supervisor.attempts), None)

    def _is_stuck(self) -> bool:
        patience = self._folders.known.patience
        return self._disk.hangs(_DISK_BORNE * patience) or self._turn_s() > _STUCK_AFTER * patience

    def _disk_awaited_s(self) -> float:
        """The others have left this machine behind by then, and it could join them again for `--wait` seconds."""
        return _DISK_BORNE * self._folders.known.patience + self._config.join_timeout * (not self._signal)

    def _report_on(self, map: Map) -> RewindingReport:
        rank, attempt = self._config.rank, self._attempt
        if attempt or not map.lives:
            self._worked_at = self._clock()
        stopping = bool(self._signal)
        report = RewindingReport(
            *self._offer,
            generation=map.generation,
            misses=self._roll.missed(),
            stopping=stopping,
            leaving=stopping and monotonic() > self._signalled_at + OTHERS_WITHIN * map.stretch,
            learnt=self._timeline.learnt(),
            rested=self._clock() >= self._worked_at + map.rewinding.records.get(rank, Record()).idle_s,
            failed=attempt.failed if attempt else self._supervisor.has_attempted(rank, map.generation),
        )
        if attempt:
            report = self._with_progress(report, attempt)
        # This comes last, so that it has every parcel that was `copied`.
        return replace(report, holds=self._transfer.holds(check=self._roll.calling))

    def _with_progress(self, report: RewindingReport, attempt: Attempt) -> RewindingReport:
        copied, rounds = self._copier.copied if attempt.running else (0, 0)
        # The last checkpoint of a run that is stopped must count before its summary does.
        early = monotonic() < self._finished_at + _LAST_COPY and self._copier.is_behind(self._feed.map().time)
        # Of the shard's own report, the leader needs only the faults that it was given.
        asked = ShardReport(attempt.shard.number, attempt.shard.epoch, faults=attempt.report.faults)
        summary = b"" if early else attempt.summary
        return replace(
            report, shards=(asked,), copied=copied, rounds=rounds, move=self._move, summary=summary
        )

    async def _match(self, map: Map) -> Greeting | None:
        if result := self._roll.result(self._life()):
            return result
        await self._match_shard(map)
        moving = monotonic() < self._timeline.advanced_at() + _STALLED_AFTER
        self._roll.calling = not (self._attempt and moving) or self._copying_fails
        self._check(stays=not self._signal or self._stays_for_the_stop(map))
        if map.phase == "running":
            self._going_at = self._clock()
            self._waiting_for = "" if self._attempt else "the next checkpoint, to be given work"
        else:
            remedy = "`--resume` goes on from the last checkpoint" if self._folders.known.generation else ""
            self._wait_or_give_up(map.rewinding.lacking, remedy)
        return None

    async def _match_shard(self, map: Map) -> None:
        """Raises what has made the shard fail, unless another may do better."""
        wanted = map.shard(self._config.rank) if map.phase == "running" else None
        if self._attempt and self._attempt.shard != wanted:
            await self._end_shards()
        if map.phase == "running" and not wanted and map.generation == 1 > self._feed.map().generation:
            self._announce(
                Running(map.history, [], self._config.scenario.seals or ())
            )  # it rests from the start
        self._feed.publish(map)  # only now, so that no shard sees a later generation
        if wanted and not self._supervisor.has_attempted(wanted.number, wanted.epoch):
            self._begin(wanted, map)
        if self._files and self._files.done():
            self._files.result()
        for attempt, event in self._supervisor.poll():
            self._hear(attempt, event)
        if self._attempt and self._attempt.running and map.time > self._kept:
            self._kept, self._supervisor.failures = map.time, 0
            self._timeline.forget(map.time)

    def _begin(self, shard: Shard, map: Map) -> None:
        config = self._config
        if map.time < (config.resume_at or 0):
            raise BadInput(f"the first machine cannot see the checkpoint in {Path(config.folder).parent}")
        if shard.epoch > 1 and shard.rank == map.ranks[0]:
            if moved := map.rewinding.moved:
                slow, share = config.name(moved[:1]), moved[1]
                log(f"{share:.0%} of the work is moved away from {slow}, which holds the others up.")
            absent = config.name(rank for rank in range(map.machines) if rank not in map.ranks)
            log(f"Going on from {map.time / 1000:,.0f} ms{f', without {absent}' if absent else ''}.")
        elif shard.rank == map.ranks[0]:
            for rank in (rank for rank, record in map.rewinding.records.items() if record.rests):
                log(f"The run begins without {config.name([rank])}, whose cores are busy with other work.")
        self._kept, self._move, self._ending, self._copying_fails = map.time, None, False, False
        self._supervisor.prepare()  # so that it loads while the files are fetched
        self._files = asyncio.create_task(self._move_files(self._supervisor.add(shard), map))

    async def _move_files(self, attempt: Attempt, first: Map) -> None:
        """For as long as the attempt lasts. It began with the `first` map."""
        copier = self._copier
        self._transfer.wanted = lambda: self._attempt is attempt
        while self._attempt is attempt:
            map = self._feed.map()
            try:
                if attempt.process is None:
                    await asyncio.to_thread(copier.install, first)
                    if self._attempt is attempt:
                        past = self._timeline.before(first)
                        self._supervisor.start(
                            attempt, replace(self._config, resume_at=first.time, past=past)
                        )
                elif not await asyncio.to_thread(copier.step, first, map.kept, map.rewinding.rounds):
                    await asyncio.sleep(_LOOK_EVERY)
                self._copying_fails = False
            except Unavailable:
                self._copying_fails = True
                await asyncio.sleep(_LOOK_EVERY)

    def _hear(self, attempt: Attempt, event: ShardEvent) -> None:
        if isinstance(event, Running):
            self._announce(event)
        elif isinstance(event, ShardReport):
            self._ending |= event.over
        elif isinstance(event, Beat):
            self._move = event.move
            self._timeline.take(attempt.shard.epoch, event)
        elif isinstance(event, Finished):
            if json.decode(event.summary, type=Ending).bad_input is not None:
                raise RunFailed(json.decode(event.summary, type=Failed).message)
            self._finished_at = monotonic()
        elif isinstance(event, Failed):
            if not event.lost:
                raise (BadInput if event.bad_input else RunFailed)(event.message)
            if self._supervisor.failures > MOST_FAILURES:  # with no checkpoint in between
                raise RunFailed(f"the run gets no further: {event.message}")
            log(f"Going back to the last checkpoint, because {event.message}.")

    def _stays_for_the_stop(self, map: Map) -> bool:
        """One machine's SIGTERM is its own, once the council has found that. Ctrl-C stops all.

        A shard that seems to be starting may run already, and a host without one may be needed for a vote.
        """
        if (attempt := self._attempt) and attempt.process and attempt.running:
            if not self._ending and (map.stopping or self._signal == signal.SIGINT):
                self._ending = True
                attempt.process.signal(signal.SIGINT)  # so it stops at a last checkpoint
            if self._ending:
                return True
        soon = monotonic() < self._signalled_at + OTHERS_WITHIN * map.patience + SILENCE_IN_A_STOP
        votes = map.stopping and not attempt
        return map.phase == "running" and (votes or (soon and self._config.rank not in map.leaving))

    def _farewell(self) -> str:
        known = self._folders.known
        if self._config.rank in known.leaving and not known.stopping:
            return "this machine was told to stop, and the others go on; the same command joins them again"
        return "stopped; `--resume` goes on" if known.kept or known.summary else super()._farewell()

    async def _end_shards(self) -> None:
        """Once this returns, nothing touches the shard's files."""
        await super()._end_shards()
        files, self._files = self._files, None
        if files:
            await files

    def _answer_own(self, connection: RpcConnection, request: object) -> None:
        if isinstance(request, GetParcel | Read):
            self._transfer.answer(connection, request)
        else:
            super()._answer_own(connection, request)
