"""This machine's shards in a cluster that never goes back. Each has a process for as long as its epoch lasts."""

import signal
from collections.abc import Callable
from time import monotonic
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Failed, Finished, HostConfig, Running
from swapchain.cluster.control.api import Close
from swapchain.cluster.host.shard_process import Nursery, ShardProcess
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import Map, ServingReport, Shard, ShardEvent, ShardReport
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log

_MOST_FAILURES: Final = 4  # in a row, of shards that never ran, on a sound disk
# In wall seconds.
_AGAIN_AFTER: Final = 1.0
_STUCK_AFTER: Final = 10.0


class _Attempt(Struct):
    shard: Shard
    report: ShardReport
    process: ShardProcess | None = None
    heard_at: float | None = None
    running: bool = False
    told: Close | None = None
    summary: bytes = b""


class ShardTable:
    """For the loop. `life` gives the host's in the council."""

    def __init__(self, config: HostConfig, nursery: Nursery, life: Callable[[], int], started: float) -> None:
        self.closing: Close | None = None  # any thread may set it
        self.has_run = False  # from then on, a shard that fails does not end the host
        self.warnings: list[str] = []
        self._config, self._nursery, self._life, self._started = config, nursery, life, started
        self._attempts: dict[tuple[int, int], _Attempt] = {}  # by number and epoch
        self._begun: dict[int, int] = {}  # each number's last epoch. No shard is started twice
        self._dying: list[tuple[int, ShardProcess]] = []
        self._clock = AwakeClock()
        self._failures, self._again_at = 0, 0.0
        self._failure = ""
        self._learnt = Learnt()  # by any of its shards, up to their last words

    def are_all_in(self, map: Map) -> bool:
        """Unless this map has every process that may still act, the machine must not use its right to serve."""
        return not self._dying and self._attempts.keys() <= self._wanted(map).keys()

    async def match(self, map: Map) -> None:
        """Raises what has made a shard fail, unless another may do better."""
        wanted = self._wanted(map)
        for key in self._attempts.keys() - wanted.keys():
            if not self._attempts[key].summary:
                ended = map.in_force(*key)
                heirs = self._config.name(rank for rank, _ in ended.heirs) if ended else ""
                log(
                    f"Nodes of this machine are handed over to {heirs}."
                    if heirs
                    else "The other machines have gone on without this one, so its nodes are ended."
                )
                self._end(key)
        for number, process in [each for each in self._dying if each[1].is_gone()]:
            self._dying.remove((number, process))
            while not process.events.empty():
                if isinstance(event := process.events.get(), ShardReport):
                    self._learn(event)
        for (number, epoch), shard in wanted.items():
            if self._begun.get(number, 0) < epoch:
                if shard.earlier and number not in self._begun and self.has_run:
                    lost = self._config.name([shard.earlier[-1].rank])
                    log(f"This machine takes over {len(shard.nodes):,} of the nodes of {lost}.")
                self._begun[number] = epoch
                self._attempts[number, epoch] = _Attempt(shard, ShardReport(number, epoch))
        if self._config.rank in map.ailing:
            self._failures = 0
        for attempt in list(self._attempts.values()):
            self._follow(attempt)

    def report(self, report: ServingReport, disk_hangs: bool) -> ServingReport:
        since, attempts = self._clock() - _STUCK_AFTER, self._attempts.values()
        mute = [a for a in attempts if disk_hangs or (a.heard_at and a.heard_at < since and not a.summary)]
        shards = tuple(replace(a.report, stuck=True) if a in mute else a.report for a in attempts)
        learnt = report.learnt.merged(self._learnt)
        return replace(report, shards=shards, over=self.is_auditing(), learnt=learnt)

    def numbers(self) -> list[int]:
        """Of the shards that answer calls. For any thread."""
        return [a.shard.number for a in list(self._attempts.values()) if a.heard_at and not a.summary]

    def has_work(self) -> bool:
        return bool(self._attempts)

    def is_auditing(self) -> bool:
        return any(attempt.report.over for attempt in self._attempts.values())

    def are_running(self, map: Map) -> bool:
        """Whether all of this machine's are."""
        running = {attempt.shard.number for attempt in self._attempts.values() if attempt.running}
        return all(shard.number in running for shard in map.shards if shard.rank == self._config.rank)

    def waiting_for(self) -> str:
        return max((attempt.report.waiting_for for attempt in self._attempts.values()), default="")

    def summary(self) -> bytes:
        """Once all have ended with it."""
        return min((attempt.summary for attempt in self._attempts.values()), default=b"")

    async def close(self) -> None:
        for key in list(self._attempts):
            self._end(key)
        for _, process in self._dying:
            await process.kill()

    def _wanted(self, map: Map) -> dict[tuple[int, int], Shard]:
        ours = (s for s in map.shards if s.rank == self._config.rank and s.life == self._life())
        return {(s.number, s.epoch): s for s in ours if s.state in ("starting", "serving")}

    def _end(self, key: tuple[int, int]) -> None:
        if process := self._attempts.pop(key).process:
            process.signal(signal.SIGKILL)
            self._dying.append((key[0], process))

    def _follow(self, attempt: _Attempt) -> None:
        shard = attempt.shard
        if attempt.process is None:
            if any(number == shard.number for number, _ in self._dying) or monotonic() < self._again_at:
                return
            attempt.process = self._nursery.take()
            self._nursery.begin(
                attempt.process, shard, replace(self._config, elapsed=monotonic() - self._started)
            )
        if attempt.heard_at and attempt.told != (closing := self.closing):
            attempt.told = closing
            attempt.process.tell(closing)
        while (shard.number, shard.epoch) in self._attempts and not attempt.process.events.empty():
            self._take(attempt, attempt.process.events.get())

    def _learn(self, report: ShardReport) -> ShardReport:
        """Returns the rest of it."""
        self._learnt = self._learnt.merged(report.learnt)
        return replace(report, learnt=Learnt())

    def _take(self, attempt: _Attempt, event: ShardEvent | None) -> None:
        if isinstance(event, ShardReport):
            attempt.report, attempt.heard_at = self._learn(event), self._clock()
        elif isinstance(event, Running):
            attempt.running, self._failures = True, 0
            self.warnings += event.warnings
            if self._config.machines[1:]:
                self._nursery.prepare()
        elif isinstance(event, Finished):
            attempt.summary = bytes(event.summary)
        elif isinstance(event, Failed | None) and not attempt.summary:
            self._end((attempt.shard.number, attempt.shard.epoch))
            self._fail(event or Failed("a shard's process was killed", False), attempt.running)

    def _fail(self, failure: Failed, was_running: bool) -> None:
        self._failures += 1
        patient = self.has_run and self._config.options.stay_up and self._failures <= _MOST_FAILURES
        if not patient or (self.closing and not self._attempts):
            raise (BadInput if failure.bad_input else RunFailed)(failure.message)
        self._again_at = monotonic() + _AGAIN_AFTER * (not was_running)
        if failure.message != self._failure or was_running:
            log(f"Nodes of this machine must start again: {failure.message}")
        self._failure = failure.message
