"""This machine's shards, in turn: each has its files put in place, runs, and has its checkpoints copied."""

import asyncio
import signal
from collections.abc import Callable
from pathlib import Path
from time import monotonic
from typing import Final

from msgspec import Struct, json
from msgspec.structs import replace

from swapchain.cluster.config import Beat, Failed, Finished, HostConfig, HostEvent, Move, Running
from swapchain.cluster.control.api import Close
from swapchain.cluster.host.shard_process import Nursery, ShardProcess
from swapchain.cluster.host.timeline import Timeline
from swapchain.cluster.map import Ending, Map, RewindingReport, Shard, ShardEvent, ShardReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.recovery.transfer import Unavailable
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log

_MOST_FAILURES: Final = 4  # with no checkpoint in between
# In wall seconds.
_LOOK_EVERY: Final = 0.05  # for a new checkpoint
_STALLED_AFTER: Final = 2.0
_LAST_COPY: Final = 20.0  # for the checkpoint of a run that was stopped


class _Attempt(Struct):
    """One shard of the map, as far as it has got."""

    shard: Shard
    process: ShardProcess
    kept: int
    report: ShardReport | None = None
    told: Close | None = None
    running: bool = False
    ending: bool = False
    failed: bool = False
    copying_fails: bool = False
    move: Move | None = None  # that it asks for
    summary: bytes = b""
    finished_at: float = 0.0


class LocalShard:
    """For the loop. `started` is when the command was."""

    def __init__(
        self,
        config: HostConfig,
        nursery: Nursery,
        copier: Copier,
        announce: Callable[[HostEvent], None],
        started: float,
    ) -> None:
        self._config, self._copier, self._announce, self._started = config, copier, announce, started
        self.closing: Close | None = None  # any thread may set it
        self._map = Map()
        self._attempt: _Attempt | None = None
        self._epoch = 0  # of the last attempt. No shard is started twice
        self._files: asyncio.Task[None]
        self._nursery = nursery
        self._timeline = Timeline()
        self._failures = 0

    async def match(self, map: Map, feed: MapFeed) -> None:
        """Raises what has made the shard fail, unless another may do better."""
        here = (shard for shard in map.shards if shard.rank == self._config.rank and map.phase == "running")
        wanted = next(here, None)
        if self._attempt and self._attempt.shard != wanted:
            await self.close()
        self._map = map
        feed.publish(map)  # no shard sees a later generation
        if self._attempt:
            self._follow(self._attempt)
        elif wanted and wanted.epoch != self._epoch:
            self._begin(wanted)

    def report(self, report: RewindingReport) -> RewindingReport:
        """With what there is to say of the map's shard."""
        report = replace(report, learnt=self._timeline.learnt())
        if (attempt := self._attempt) is None:
            return replace(report, failed=report.generation == self._epoch)
        copied, rounds = self._copier.copied if attempt.running else (0, 0)
        # The last checkpoint of a run that is stopped must count before its summary does.
        early = monotonic() < attempt.finished_at + _LAST_COPY and self._copier.is_behind(self._map.time)
        summary, failed = b"" if early else attempt.summary, attempt.failed
        return replace(
            report,
            shards=(attempt.report,) if attempt.report else (),
            failed=failed,
            copied=copied,
            rounds=rounds,
            move=attempt.move,
            summary=summary,
        )

    def numbers(self) -> list[int]:
        """Of the shard, if it answers calls. For any thread."""
        attempt = self._attempt
        return [attempt.shard.number] if attempt and attempt.report else []

    def has_work(self) -> bool:
        return self._attempt is not None

    def gets_on(self) -> bool:
        moving = monotonic() < self._timeline.advanced_at() + _STALLED_AFTER
        return self._attempt is not None and moving and not self._attempt.copying_fails

    def is_ending(self, order: bool) -> bool:
        """Whether it is on its way to a summary. With `order`, one that runs is told to stop at a last checkpoint."""
        if (attempt := self._attempt) is None or not attempt.running:
            return False
        if order and not attempt.ending:
            attempt.ending = True
            attempt.process.signal(signal.SIGINT)
        return attempt.ending

    async def close(self) -> None:
        """Once this returns, nothing touches the shard's files."""
        attempt, self._attempt = self._attempt, None
        if attempt:
            await attempt.process.kill()
            await self._files

    def _begin(self, shard: Shard) -> None:
        config, map = self._config, self._map
        if map.time < (config.resume_at or 0):
            raise BadInput(f"the first machine cannot see the checkpoint in {Path(config.folder).parent}")
        if shard.epoch > 1 and shard.rank == map.ranks[0]:
            if map.rewinding.moved:
                slow, share = config.name(map.rewinding.moved[:1]), map.rewinding.moved[1]
                log(f"{share:.0%} of the work is moved away from {slow}, which holds the others up.")
            absent = config.name(rank for rank in range(map.machines) if rank not in map.ranks)
            log(f"Going on from {map.time / 1000:,.0f} ms{f', without {absent}' if absent else ''}.")
        self._attempt, self._epoch = _Attempt(shard, self._nursery.take(), map.time), shard.epoch
        self._files = asyncio.create_task(self._move_files(self._attempt, map))

    async def _move_files(self, attempt: _Attempt, map: Map) -> None:
        copier, config, begun = self._copier, replace(self._config, resume_at=map.time), False
        copier.transfer.wanted = lambda: self._attempt is attempt
        while self._attempt is attempt:
            try:
                if not begun:
                    await asyncio.to_thread(copier.install, map)
                    past, begun = self._timeline.before(map), True
                    config = replace(config, past=past, elapsed=monotonic() - self._started)
                    self._nursery.begin(attempt.process, attempt.shard, config)
                elif not await asyncio.to_thread(
                    copier.step, map, self._map.kept, self._map.rewinding.rounds
                ):
                    await asyncio.sleep(_LOOK_EVERY)
                attempt.copying_fails = False
            except Unavailable:
                attempt.copying_fails = True
                await asyncio.sleep(_LOOK_EVERY)

    def _follow(self, attempt: _Attempt) -> None:
        if self._files.done():
            self._files.result()
        while not attempt.process.events.empty():
            self._take(attempt, attempt.process.events.get())
        if attempt.report and attempt.told != (closing := self.closing):
            attempt.told = closing
            attempt.process.tell(closing)
        if attempt.running and self._map.time > attempt.kept:
            attempt.kept, self._failures = self._map.time, 0
            self._timeline.forget(attempt.kept)

    def _take(self, attempt: _Attempt, event: ShardEvent | None) -> None:
        if isinstance(event, Running):
            attempt.running = True
            self._announce(event)
            self._nursery.prepare()
        elif isinstance(event, ShardReport):
            attempt.report = ShardReport(event.number, event.epoch, faults=event.faults)
            attempt.ending |= event.over
        elif isinstance(event, Beat):
            attempt.move = event.move
            self._timeline.take(attempt.shard.epoch, event)
        elif isinstance(event, Finished):
            if json.decode(event.summary, type=Ending).bad_input is not None:
                raise RunFailed(json.decode(event.summary, type=Failed).message)
            attempt.summary, attempt.finished_at = bytes(event.summary), monotonic()
        elif isinstance(event, Failed) and not event.lost:
            raise (BadInput if event.bad_input else RunFailed)(event.message)
        elif isinstance(event, Failed | None) and not attempt.summary and not attempt.failed:
            why = event.message if event else "this machine's shard was killed"
            attempt.failed, self._failures = True, self._failures + 1
            if self._failures > _MOST_FAILURES:
                raise RunFailed(f"the run gets no further: {why}")
            log(f"Going back to the last checkpoint, because {why}.")
