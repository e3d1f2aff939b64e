"""The host of a cluster that never goes back, and starts a lost shard again from its ledgers.

That is a cluster that is `up`. A `run` without checkpoints is one too, which never takes over and ends by itself.

Its end needs no council, so `down` also stops machines that have no quorum. The shards audit whoever is there, and
their hosts tell the others of the summary.
"""

import asyncio
import signal
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Final

from msgspec import Raw, json
from msgspec.structs import replace

from swapchain.cluster.config import Drained, Failed, Finished, HostConfig, HostEvent, Running
from swapchain.cluster.control.api import STUCK, Close, HostStatus
from swapchain.cluster.decisions.absences import OTHERS_WITHIN
from swapchain.cluster.decisions.review import warnings_of
from swapchain.cluster.founding.greeting import Greeting
from swapchain.cluster.host.background_write import BackgroundWrite
from swapchain.cluster.host.core_watch import watch_cores
from swapchain.cluster.host.disk_watch import DiskWatch
from swapchain.cluster.host.loop import MachineHost
from swapchain.cluster.host.restarter import Restarter
from swapchain.cluster.host.shard_process import ShardProcess
from swapchain.cluster.host.supervisor import MOST_FAILURES, Attempt
from swapchain.cluster.host.wire_watch import Life, WireWatch
from swapchain.cluster.lag_record import LagRecord, LagReport
from swapchain.cluster.map import Ending, Map, Review, ServingReport, Shard, ShardReport
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.restart.messages import GetReadiness, RestartAll
from swapchain.cluster.restart.successor import Restarting, config_for
from swapchain.cluster.run_dir import ClusterInfo, write_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.files.presence import matching
from swapchain.files.space import log, succeeds
from swapchain.formats.folder import RunFolder
from swapchain.own_process import stop_signals

# In wall seconds.
_AGAIN_AFTER: Final = 1.0  # before the next shard, if one has failed in its start
_STUCK_AFTER: Final = 10.0  # without a report from a shard, or a turn of its own loop
_RESTART_ENDS_WITHIN: Final = 60.0  # from a successor's start. Until then, `down` waits for its shards
# In wall seconds from a signal, at most.
_HANDS_OVER_FOR: Final = 60.0
_LAST_WORD_BY: Final = 75.0  # for the council to note that nobody need wait for this machine


class ServingHost(MachineHost):
    requests = GetReadiness, RestartAll

    def __init__(
        self, config: HostConfig, announce: Callable[[HostEvent], None], spare: ShardProcess | None = None
    ) -> None:
        super().__init__(config, announce)
        if spare:
            self._supervisor.adopt(spare)
        # Whether all its shards have once run. From then on, a shard that fails does not end the host.
        self._has_run = False
        self._warnings: list[str] = []
        self._last_failure, self._again_at = "", 0.0
        self._review = Review()  # the last that it has told the operator of
        self._wires = WireWatch(self._roll, lambda: self._seat.has_a_right())
        self._lags = LagRecord(config.rank, monotonic())
        self._disk = DiskWatch(self._folders.own.path, self._lags)
        self._restarter = Restarter(self._roll, self._successor)
        self._restarting_until = monotonic() + _RESTART_ENDS_WITHIN * config.is_successor
        if config.machines[1:]:
            self._disk.start()
            watch_cores(self._lags)
        self._roll.own = replace(self._roll.own, first_format=self._folders.own.header().oldest)
        self._noted_format: int | None = None  # the run's first format, as last written to the folder
        self._announced = self._leaving = self._has_left = False
        self._noted_machines, self._noting = config.machines, BackgroundWrite()
        # Since when it has been unable to run its shards, although it is in touch with the council.
        self._failing_since: float | None = None

    def run(self) -> None:
        try:
            super().run()
        except Restarting as restart:
            restart.config.bequest = self._seat.member.bequest() if self._seat.member else None
            for number in stop_signals():  # a handler's note would not reach the successor
                signal.signal(number, signal.SIG_DFL)
            if self._signal:
                raise RunFailed(self._farewell()) from None
            raise

    def _is_stuck(self) -> bool:
        """If only its disk hangs, it says so itself."""
        return self._turn_s() > _STUCK_AFTER * self._folders.known.patience

    def _successor(self) -> HostConfig:
        return config_for(self._config, self._switchboard.listener.fileno())

    def _answer_own(self, connection: RpcConnection, request: object) -> None:
        if isinstance(request, GetReadiness | RestartAll):
            self._restarter.answer(connection, request)
        else:
            super()._answer_own(connection, request)

    def _report_on(self, map: Map) -> ServingReport:
        rank, supervisor = self._config.rank, self._supervisor
        hangs = bool(self._config.machines[1:]) and self._disk.hangs()
        is_heir = any(rank == heir for shard in map.shards for heir, _ in shard.heirs)
        report = ServingReport(
            *self._offer,
            generation=map.generation,
            misses=self._wires.missed(),
            stopping=bool(self._signal),
            leaving=self._leaving,
            closing=bool(supervisor.closing),
            restart=self._restarter.asked(),
            learnt=supervisor.learnt,
            shards=tuple(self._report_of(attempt, hangs) for attempt in supervisor.attempts),
            folder=self._seat.founder.folder,
            voters=self._voters(),
            prepared=is_heir and not supervisor.prepare().events.empty(),  # it speaks once it has loaded
            ailing=hangs or self._disk.fails or any(service.failing for service in self._services),
            lag=self._lag(map),
            mended=rank in map.cut_off
            and (map.lives.keys() - {*map.ailing}).isdisjoint(self._roll.missing()),
            overdue=self._is_overdue(map),
            over=self._is_auditing(),
        )
        for service in self._services:
            report = service.report(report)
        return report

    def _report_of(self, attempt: Attempt, disk_hangs: bool) -> ShardReport:
        silent = attempt.heard_at and self._supervisor.clock() > attempt.heard_at + _STUCK_AFTER
        is_stuck = disk_hangs or (silent and not attempt.summary)
        return replace(attempt.report, stuck=True) if is_stuck else attempt.report

    def _lag(self, map: Map) -> LagReport | None:
        rank, options = self._config.rank, self._config.options
        if not (options.take_over_after and options.takes_over(len(map.members))):
            return None
        idle = not map.needs(rank, for_traces=False)
        return self._lags.report(map.health, idle, options.take_over_after, monotonic())

    def _is_auditing(self) -> bool:
        return any(attempt.report.over for attempt in self._supervisor.attempts)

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
        supervisor, roll, rank = self._supervisor, self._roll, self._config.rank
        if self._restarter.is_due(map, self._life()):
            log("This host restarts on the package that is now installed.")
            raise Restarting(self._successor())
        if map.history and self._noted_format != (first := roll.own.first_format):
            await asyncio.to_thread(succeeds, partial(self._take_up_folder, map, first))
        self._tell_of_review(map)
        self._follow_roster(map)
        self._wires.follow(self._lives_to_call(map))
        if rank in map.cut_off and rank not in self._feed.map().cut_off:
            roll.reached.clear()
        roll.calling = not roll.own.in_touch
        roll.reached.intersection_update(map.lives if roll.own.in_touch and map.lives else roll.reached)
        wanted = self._wanted(map)
        unwanted = [
            each for each in supervisor.attempts if (each.shard.number, each.shard.epoch) not in wanted
        ]
        # The machine may use its right to serve only while the map has every process that can still act.
        self._feed.publish(map, 0 if unwanted or supervisor.dying() else self._seat.right_until)
        # `down --now` waits for the end of a restart, since shards that have not started leave nothing to audit.
        if self._has_run and all(shard.is_live for shard in map.shards) and map.shards:
            self._restarting_until = 0.0
        supervisor.defers_at_once = monotonic() < self._restarting_until and not self._signal
        if not self._has_left:
            self._end(unwanted, map)
            self._run_shards(wanted.values(), map)
        # The least is empty until every shard has ended with the summary.
        if summary := min((attempt.summary for attempt in supervisor.attempts), default=b""):
            finished = not (self._config.options.stay_up or json.decode(summary, type=Ending).interrupted)
            ended = replace(map, shards=(), summary=summary, audited_by=list(range(map.machines)))
            return replace(roll.own, known=replace(ended, phase="finished" if finished else "stopped"))
        if (result := roll.result(self._life())) and not self._is_auditing():
            return result
        self._check(stays=not self._signal or await self._stays_for_the_stop(map))
        is_coming_back = not self._has_run and monotonic() < self._restarting_until
        is_at_work = supervisor.attempts or map.is_restarting or is_coming_back
        if supervisor.closing and not (is_at_work or (roll.own.in_touch and _has_work(map))):
            raise RunFailed("this machine has no nodes that run, and has stopped without a summary")
        self._await_start(map)
        return None

    def _wanted(self, map: Map) -> dict[tuple[int, int], Shard]:
        """By number and epoch."""
        ours = (s for s in map.shards if s.rank == self._config.rank and s.life == self._life())
        return {(s.number, s.epoch): s for s in ours if s.state in ("starting", "serving")}

    def _end(self, unwanted: list[Attempt], map: Map) -> None:
        for attempt in (each for each in unwanted if not each.summary):
            ended = map.in_force(attempt.shard.number, attempt.shard.epoch)
            if ended and ended.heirs:
                log(
                    f"Nodes of this machine are handed over to {self._config.name(r for r, _ in ended.heirs)}."
                )
            elif not map.restart.ends(attempt.shard):
                log("The other machines have gone on without this one, so its nodes are ended.")
            self._supervisor.end(attempt)

    def _run_shards(self, wanted: Iterable[Shard], map: Map) -> None:
        """Raises what has made a shard fail, unless another may do better."""
        config, supervisor = self._config, self._supervisor
        if config.rank in map.ailing:  # then the disk is at fault, and it may be mended
            supervisor.failures = 0
        for attempt, event in supervisor.poll():
            if isinstance(event, Running):
                supervisor.failures = 0
                self._warnings += event.warnings
            elif isinstance(event, Failed):
                self._fail(attempt, event)
        for shard in (each for each in wanted if not supervisor.has_attempted(each.number, each.epoch)):
            if shard.earlier and self._has_run and not supervisor.has_attempted(shard.number):
                lost = config.name([shard.earlier[-1].rank])
                log(f"This machine takes over {len(shard.nodes):,} of the nodes of {lost}.")
            supervisor.add(shard)
        for attempt in supervisor.attempts if monotonic() >= self._again_at else ():
            if attempt.process is None and attempt.shard.number not in supervisor.dying():
                supervisor.start(attempt, config)

    def _fail(self, attempt: Attempt, failure: Failed) -> None:
        supervisor = self._supervisor
        supervisor.end(attempt)
        was_up = self._has_run or self._config.is_successor
        patient = was_up and self._config.options.stay_up and supervisor.failures <= MOST_FAILURES
        if not patient or (supervisor.closing and not supervisor.attempts):
            raise (BadInput if failure.bad_input else RunFailed)(failure.message)
        self._again_at = monotonic() + (0 if attempt.running else _AGAIN_AFTER)
        if failure.message != self._last_failure or attempt.running:
            log(f"Nodes of this machine must start again: {failure.message}")
        self._last_failure = failure.message

    def _tell_of_review(self, map: Map) -> None:
        if map.lives and map.review != self._review:
            self._review = map.review
            for warning in warnings_of(map, self._life(), bool(self._config.listen), self._has_run):
                self._warnings.append(warning)
                log(warning)

    def _lives_to_call(self, map: Map) -> set[Life]:
        if not ((config := self._config).options.stay_up and map.members[2:]):
            return set()
        return {(rank, life) for rank, life in map.lives.items() if rank not in (config.rank, *map.drained)}

    def _follow_roster(self, map: Map) -> None:
        """Commands find the machines through this host's folder."""
        config = self._config
        self._roll.follow(map)
        if config.machines != self._noted_machines:
            info = ClusterInfo(config.machines, config.options, config.rank)
            self._noting.start(partial(succeeds, partial(self._note_machines, info)))
        if config.rank in {*map.draining, *map.drained} & {*map.leaving} and not map.needs(config.rank):
            raise Drained("this machine has been drained")

    def _note_machines(self, info: ClusterInfo) -> None:
        write_cluster_info(self._folders.own.path, info, self._config.key)
        self._noted_machines = info.machines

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
        waited = monotonic() - self._signalled_at
        stops_all = self._signal == signal.SIGINT and not self._config.options.stay_up
        if self._has_run and (map.stopping or stops_all or map.machines == 1 or self._is_auditing()):
            self._supervisor.close(Close(at_once=True))
            return True
        if not self._has_run or waited <= OTHERS_WITHIN:
            return self._has_run
        rank, roll = self._config.rank, self._roll
        may_be_heard = roll.own.in_touch or 2 * len(roll.there()) > len(map.members)
        self._leaving = self._config.options.takes_over(len(map.members))
        hands_over = self._leaving and map.needs(rank) and map.can_do_without([rank], self._voters())
        if hands_over and may_be_heard and waited < _HANDS_OVER_FOR:
            return True
        self._has_left = True
        await self._supervisor.end_all()
        noted = rank in map.left and all(shard.state == "away" for shard in map.shards if shard.rank == rank)
        return not noted and may_be_heard and waited < _LAST_WORD_BY

    def _await_start(self, map: Map) -> None:
        """The operator must not go on to the next machine before the copies are whole. Later, a host waits for ever."""
        config, attempts, roll = self._config, self._supervisor.attempts, self._roll
        if not self._has_run:
            running = {attempt.shard.number for attempt in attempts if attempt.running}
            ours = {shard.number for shard in map.shards if shard.rank == config.rank}
            self._has_run = bool(map.shards) and ours <= running
            needed = max((attempt.report.waiting_for for attempt in attempts), default="")
            if roll.own.in_touch and attempts and not needed:
                self._going_at = self._clock()
            if not (self._has_run or config.is_successor):
                self._wait_or_give_up(needed and f"it still needs {needed}")
        elif not self._announced and (
            self._has_all(map, None) or self._clock() > self._going_at + config.join_timeout
        ):
            self._announced = True
            self._announce(Running(map.history, self._warnings, config.scenario.seals or ()))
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

    async def _end_shards(self) -> None:
        if self._config.machines[1:]:
            self._disk.exit_if_it_hangs()
        await super()._end_shards()


def _has_work(map: Map) -> bool:
    return any(shard.state != "away" for shard in map.shards)
