"""Starts, hears and ends the processes of this machine's shards. Its host says which are wanted, and when."""

import signal
from collections.abc import Iterator
from time import monotonic
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Failed, Finished, HostConfig, Link, Running
from swapchain.cluster.control.api import Close
from swapchain.cluster.host.shard_process import ShardProcess
from swapchain.cluster.host.switchboard import Switchboard
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import Shard, ShardEvent, ShardReport
from swapchain.cluster.map_feed import MapFeed

MOST_FAILURES: Final = 4  # in a row, before a host gives up


class Attempt(Struct):
    """One epoch of one shard, as far as it has got."""

    shard: Shard
    report: ShardReport  # its latest, without what it has learnt
    process: ShardProcess | None = None
    heard_at: float | None = None  # when its latest report came, by the supervisor's `clock`
    running: bool = False
    told: Close | None = None
    summary: bytes = b""
    failed: bool = False


class Supervisor:
    """For the host's loop, in the main thread. `started` is when the command was given.

    No epoch of a shard is ever attempted twice, so the leader must give a shard that has failed a new one.
    """

    def __init__(self, config: HostConfig, feed: MapFeed, switchboard: Switchboard, started: float) -> None:
        self.closing: Close | None = None
        self.defers_at_once = False  # a `closing` that would make starting shards give up
        self.attempts: list[Attempt] = []  # it is only ever replaced, so any thread may read it
        self.learnt = Learnt()  # by any of the shards, up to their last words
        self.failures = 0  # since the host last set it back
        self.clock = AwakeClock()
        self._config, self._feed, self._switchboard, self._started = config, feed, switchboard, started
        self._attempted: set[tuple[int, int]] = set()  # numbers and epochs
        self._dying: list[tuple[int, ShardProcess]] = []  # each with its shard's number
        self._spare: ShardProcess | None = None

    def adopt(self, spare: ShardProcess) -> None:
        """One that has begun to load before the host did."""
        self._spare = spare

    def prepare(self) -> ShardProcess:
        """Has a process load its modules for the next shard. It logs to wherever the host does now."""
        if self._spare is None or self._spare.is_gone():
            self._spare = ShardProcess(self._config.held or ())
        return self._spare

    def has_attempted(self, number: int, epoch: int | None = None) -> bool:
        """In that epoch, or else in any."""
        if epoch is None:
            return any(number == its for its, _ in self._attempted)
        return (number, epoch) in self._attempted

    def add(self, shard: Shard) -> Attempt:
        """It has no process until `start`."""
        self._attempted.add((shard.number, shard.epoch))
        self.attempts = [*self.attempts, Attempt(shard, ShardReport(shard.number, shard.epoch))]
        return self.attempts[-1]

    def start(self, attempt: Attempt, config: HostConfig) -> None:
        shard, hosts = attempt.shard, self._switchboard.hosts
        attempt.process, self._spare = self.prepare(), None
        attempt.process.share(self._feed.descriptor, hosts.descriptor)
        self._switchboard.lines[shard.number] = attempt.process.line
        link = Link(shard.number, shard.epoch, attempt.process.calls)
        attempt.process.begin(replace(config, link=link, elapsed=monotonic() - self._started))

    def end(self, attempt: Attempt) -> None:
        """Its processes are `dying` for a moment longer."""
        self.attempts = [each for each in self.attempts if each is not attempt]
        if attempt.process:
            attempt.process.signal(signal.SIGKILL)
            self._dying.append((attempt.shard.number, attempt.process))

    def close(self, request: Close) -> None:
        """`down` has been given, and every shard is to be told. For any thread."""
        if request.at_once or not self.closing:
            self.closing = request

    def dying(self) -> set[int]:
        """The numbers of the shards that were ended, and that may still have a process which acts."""
        return {number for number, _ in self._dying}

    def answering(self) -> list[int]:
        """The numbers of the shards that answer calls. For any thread."""
        return [each.shard.number for each in self.attempts if each.heard_at and not each.summary]

    def poll(self) -> Iterator[tuple[Attempt, ShardEvent]]:
        """What the shards have said, once it is noted in their attempts. A death comes as `Failed`.

        An attempt fails once at most, and not after its summary.
        """
        self._bury()
        closing = None if self.closing and self.closing.at_once and self.defers_at_once else self.closing
        for attempt in self.attempts:
            if (process := attempt.process) is None:
                continue
            if attempt.heard_at and closing and attempt.told != closing:
                attempt.told = closing
                process.tell(closing)
            while any(each is attempt for each in self.attempts) and not process.events.empty():
                event = process.events.get() or Failed("a shard's process was killed", False, lost=True)
                if not (isinstance(event, Failed) and (attempt.summary or attempt.failed)):
                    self._note(attempt, event)
                    yield attempt, event

    async def end_all(self) -> None:
        """Once this returns, no process of any shard touches a file."""
        for attempt in self.attempts:
            self.end(attempt)
        for _, process in self._dying:
            await process.kill()

    async def end_spare(self) -> None:
        if self._spare:
            await self._spare.kill()

    def _bury(self) -> None:
        for number, process in [each for each in self._dying if each[1].is_gone()]:
            self._dying.remove((number, process))
            while not process.events.empty():
                if isinstance(event := process.events.get(), ShardReport):
                    self.learnt = self.learnt.merged(event.learnt)

    def _note(self, attempt: Attempt, event: ShardEvent) -> None:
        if isinstance(event, ShardReport):
            self.learnt = self.learnt.merged(event.learnt)
            attempt.report, attempt.heard_at = replace(event, learnt=Learnt()), self.clock()
        elif isinstance(event, Running):
            attempt.running = True
            if self._config.machines[1:]:  # on one machine, nothing is ever taken over
                self.prepare()
        elif isinstance(event, Finished):
            attempt.summary = bytes(event.summary)
        elif isinstance(event, Failed):
            attempt.failed, self.failures = True, self.failures + 1
