"""A shard's main loop: its part of a run, from joining the others to the audit."""

import resource
import sqlite3
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import RLock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec import Raw

from swapchain.checkpoints.folder import is_finished
from swapchain.cluster.admission import occupy
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import (
    Finished,
    HostConfig,
    HostEvent,
    Running,
    Starting,
)
from swapchain.cluster.control.census import PHASES
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.map import ShardReport
from swapchain.cluster.shard.audit_coordinator import AuditCoordinator
from swapchain.cluster.shard.audit_wait import AuditWait
from swapchain.cluster.shard.checkpointer import Address, Checkpointer
from swapchain.cluster.shard.children.bridge_service import BridgeService
from swapchain.cluster.shard.children.closing_traces import close_traces
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.children.start import prepare_children, run_child
from swapchain.cluster.shard.children.write_log_service import WriteLogService
from swapchain.cluster.shard.control_server import ControlServer
from swapchain.cluster.shard.faults.fault_injector import FaultInjector
from swapchain.cluster.shard.faults.live_faults import LiveFaults
from swapchain.cluster.shard.join import Joining, RunIsOver
from swapchain.cluster.shard.learner import Learner
from swapchain.cluster.shard.reopening import close_late, recover_folder
from swapchain.cluster.shard.resume import go_back
from swapchain.cluster.shard.run_control import RunController
from swapchain.cluster.shard.space_monitor import SpaceMonitor
from swapchain.cluster.shard.stuck import StuckWatch
from swapchain.cluster.shard.trace_sync import keep_syncing
from swapchain.cluster.shard_context import ShardContext
from swapchain.errors import RunFailed
from swapchain.files.presence import exists
from swapchain.files.space import announced_full, with_reserve
from swapchain.formats.folder import EngineFacts, new_run_id
from swapchain.formats.scenario_model import micros
from swapchain.protocol.interfaces import NEVER
from swapchain.storage.store import Store

_TICK: Final = 0.1  # wall seconds
_SAMPLE_MEMORY_EVERY: Final = 30.0  # wall seconds
_RECONCILING: Final = 12  # base timeouts, in which the farthest sites reconcile after a takeover or restart


class ShardMain(ABC):
    """What all the kinds in `kinds.py` do. Make it in the main thread, before any other thread."""

    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        self._started = monotonic() - config.elapsed
        self._config = config
        self._announce = announce
        announce(Starting())
        self._context = context = ShardContext(occupy(config), config)
        self._resumed = None if config.resume_at is None else go_back(context, config.resume_at)
        self._space = SpaceMonitor(context.folder.path, config.options.stay_up)
        scenario = config.scenario
        window_ends = micros(scenario.duration_ms) if scenario.demand or scenario.arrivals else NEVER
        edges, base_timeout = (micros(scenario.warmup_ms), window_ends), context.planner.network.base_timeout
        self._time = time = Timekeeper(
            context.folder.path, context.bounds, base_timeout, edges, config.options.stay_up
        )
        time.carry_on(config.past.opened, config.resume_at or 0)
        self._fork_server = ForkServer(partial(run_child, context), prepare_children)
        context.open_inboxes()
        self._bridge = BridgeService(context, self._fork_server)
        self._lock = RLock()  # for the node processes, the fault injector and the run controller
        self._processes = NodeProcesses(context, self._fork_server, time)
        self._write_log = WriteLogService(context, self._fork_server)
        self._injector = FaultInjector(context, self._processes, time, self._write_log)
        self._learner = Learner(context, self._processes, self._injector.real)
        self._write_log.on_loss = self._learner.note_loss
        self._injector.lost_disks.on_loss = partial(self._learner.note_loss, evident=True)
        self._live_faults = LiveFaults(context)
        self._membership = Membership(context.shard, context.feed, time, context.group)
        self._controller = RunController(
            context, self._processes, self._injector, time, self._membership, self._bridge
        )
        self._checkpointer = Checkpointer(
            context, self._lock, self._membership.state, time, self._processes, self._injector, self._bridge,
            self._troubles,
        )  # fmt: skip
        self._audit_coordinator = AuditCoordinator(
            context, self._fork_server, self._membership, self._started, self._checkpointer.hurry
        )
        self._control_server = ControlServer(
            context, self._lock, self._processes, self._injector, self._controller, self._membership, time,
            self._audit_coordinator, self._bridge, self._checkpointer, self._learner, self._live_faults,
        )  # fmt: skip
        self.close, self.interrupt = self._control_server.close, self._checkpointer.interrupt
        self._addresses: list[Address] = []  # of all shards, for checkpoints
        self._facts = EngineFacts(len(context.places), 0.0, 0)

    def run(self) -> None:
        try:
            self._space.start(self._membership.state)
            self._open()
            if (fresh := self._join()) is not None:
                self._start(fresh)
                self._watch()
            summary = self._audit(has_run=fresh is not None)
            if is_finished(self._context.folder):  # which an error in closing may have prevented
                self._checkpointer.files.remove()
            self._control_server.wait_for_clients()
            self._announce(Finished(Raw(summary)))
        finally:
            with self._lock:
                self._injector.active = False
                self._fork_server.close()

    @abstractmethod
    def _open(self) -> None:
        """Begin to take signals and to answer calls."""

    def _enter_faults(self, joining: Joining) -> None:
        """Put the live faults that its folder has into the map."""
        self._live_faults.enter(self._injector.fault_set, joining.pause)

    def _await_faults(self, joining: Joining) -> None:  # noqa: B027
        """Wait until the map has those that only other shards knew of."""

    def _await_the_others(self) -> None:
        """Once its nodes are ready, wait until they may run."""
        self._poll_until(lambda: self._membership.least.phase >= PHASES.index("ready"))

    def _recoveries(self) -> int:
        """How often the run has gone back to a checkpoint."""
        return self._checkpointer.files.resumes()

    def _join(self) -> bool | None:
        """Whether the nodes start afresh or from a checkpoint, and not as after a crash. None if it is too late."""
        context, state, time, log = self._context, self._membership.state, self._time, self._write_log
        injector, joining = self._injector, Joining(context, self._membership)
        context.folder.set_run_id(context.feed.map().history or context.folder.run_id() or new_run_id())
        goes_back = self._resumed is not None
        log.recover(check=not goes_back)
        found = log.gather(joining.pause)
        outdated, last_end = time.origin == 0 or found.was_old, time.origin - 1
        if not goes_back:
            logged = [injector.fault_set.healed, *(event.time for event in injector.log.earlier)]
            outdated |= injector.lost_disks.resume_clock(logged)
            time.origin = max(time.origin, found.mark, self._live_faults.known().healed + 1)
        joining.await_peers()
        if self._membership.most.auditing:
            if outdated or goes_back:
                raise RunIsOver
            self._facts.end, state.phase = close_late(context, time, last_end), "auditing"
            return None
        self._enter_faults(joining)
        origin = (
            (self._config.resume_at or 0) if goes_back else max(time.origin, self._membership.most.unused)
        )
        log.report_start(origin)
        time.reserve = log.reserve
        time.start_at(origin)
        state.faults, state.origin, state.hurry_to = self._live_faults.known().count(), origin, origin
        state.phase = "starting"
        self._membership.send_now()
        self._await_faults(joining)
        if goes_back or not origin:
            return True
        if inherited := recover_folder(context, time, last_end, outdated):
            injector.real.note_inherited(inherited, context.shard.earlier[-1].reached or origin)
        if inherited or context.follows_a_restart:
            state.hurry_to += _RECONCILING * context.planner.network.base_timeout
        injector.lost_disks.note_earlier()
        Thread(target=self._audit_coordinator.learn_checkpoint, daemon=True).start()
        return False

    def _start(self, fresh: bool) -> None:
        context, processes, membership = self._context, self._processes, self._membership
        for manifest in self._resumed.earlier if self._resumed else ():
            processes.carry_on(manifest.counters)
        with self._write_log.starting(), self._lock:
            self._injector.start_nodes(fresh, self._resumed.saved if self._resumed else set())
        starting = set(processes.booting)
        while starting and not membership.state.interrupted:
            self._poll(_TICK)
            starting &= processes.booting & (processes.present | processes.loading - processes.stopped)
        errors = self._injector.real.errors
        if errors and len(errors) == len(context.places):
            raise RunFailed(f"no node could start; {next(iter(errors.values()))}")
        if errors and self._resumed:
            raise RunFailed(f"the checkpoint could not be loaded; {next(iter(errors.values()))}")
        membership.state.phase = "ready"
        membership.send_now()
        self._await_the_others()
        self._bridge.start()
        self._begin_to_run()
        warnings = [*self._injector.lost_disks.warnings, *self._context.report.learnt.unseen_losses()]
        self._announce(Running(context.folder.run_id(), warnings, self._config.scenario.seals or ()))

    def _begin_to_run(self) -> None:
        self._membership.state.phase = "running"
        past = self._config.past
        self._facts.startup_wall_s = past.startup_wall_s = past.startup_wall_s or monotonic() - self._started
        self._facts.setbacks = past.setbacks
        self._checkpointer.start(self._addresses)
        AuditWait(self._context, self._time, self._membership).start()

    def _poll_until(self, condition: Callable[[], bool]) -> None:
        """Or until the run is stopped."""
        while not (self._membership.state.interrupted or condition()):
            self._poll(0.002)

    def _poll(self, seconds: float) -> None:
        """Wait that long at most, and see to the nodes' reports and to the faults that are due."""
        self._processes.wait(max(min(seconds, self._injector.seconds_until_due()), 0.0))
        self._space.check(self._membership.state)
        self._write_log.check(self._membership.state, self._config.options.stay_up)
        with self._lock:
            self._see_to_the_nodes()

    def _see_to_the_nodes(self) -> None:
        self._injector.poll()

    def _watch(self) -> None:
        Thread(target=self._sample_memory, daemon=True).start()
        traces = [self._context.folder.trace(node) for node in self._context.places]
        Thread(target=keep_syncing, args=(traces,), daemon=True).start()
        seconds = 0.0
        # A run that has no outside clients loses only wall time by waiting.
        with StuckWatch(self._context.report if self._config.options.stay_up else ShardReport(0, 0)) as watch:
            while not self._membership.state.interrupted and not self._controller.over:
                watch.turned(
                    self._time.still_for if len(self._context.hosts) > 1 else 0.0, self._write_log.hangs
                )
                self._poll(seconds)
                self._checkpointer.check()
                with self._lock:
                    seconds = self._controller.step()
                    self._audit_coordinator.advance_live_audit(self._time.reached())

    def _audit(self, has_run: bool) -> bytes:
        """Stops the nodes. Returns the summary, or why there is none."""
        Thread(target=self._continue_the_audit, daemon=True).start()
        try:
            if has_run:
                self._close()
            self._complete_the_facts()
            self._audit_coordinator.publish_input(self._facts, traces_closed=has_run)
        except (OSError, sqlite3.Error) as error:  # such as a full disk whose reserve is used up
            self._audit_coordinator.give_up(error)
        return self._audit_coordinator.summary()

    def _complete_the_facts(self) -> None:
        self._learner.close(self._facts)

    def _continue_the_audit(self) -> None:
        """Once the main loop is over, nothing else would continue a process that somebody has stopped."""
        while True:
            sleep(1)
            if not self._processes.alive:
                self._fork_server.continue_all()

    def _sample_memory(self) -> None:
        while True:
            sleep(_SAMPLE_MEMORY_EVERY)
            memory_mb = self._processes.memory_mb()  # first, since the run may end meanwhile
            self._facts.peak_memory_mb = max(self._facts.peak_memory_mb, memory_mb)

    def _troubles(self) -> EngineFacts:
        """The refusals and the errors so far, with those from before a checkpoint."""
        processes, facts = self._processes, EngineFacts(0, 0.0, 0)
        facts.node_errors = list(self._injector.real.errors.values())
        facts.node_errors += [*self._write_log.errors(), *self._bridge.errors]
        facts.first_policy_error = self._context.planner.mistakes.first or processes.first_mistake
        for before in filter(None, [each.facts for each in self._resumed.earlier] if self._resumed else []):
            facts.refusal_notes |= before.refusal_notes
            facts.node_errors += before.node_errors
            facts.first_policy_error = before.first_policy_error or facts.first_policy_error
        facts.refusal_notes |= processes.refusal_notes
        return facts

    def _close_disks(self) -> None:
        """Closing a ledger moves SQLite's log into its file. That takes room, and can be done without."""
        self._write_log.stop()
        disks = () if announced_full() else self._context.disks().values()
        unclosed = [disk for disk in disks if exists(Path(f"{disk}-wal")) or not exists(disk)]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda disk: with_reserve(partial(Store, disk)).close(), unclosed))

    def _close(self) -> None:
        processes, facts = self._processes, self._facts
        facts.interrupted = self._membership.state.interrupted
        self._membership.state.phase = "auditing"
        self._membership.send_now()
        self._checkpointer.close()
        with ThreadPoolExecutor(1) as pool:
            with self._lock:
                self._injector.active = False
                processes.pause(list(processes.alive))  # sampling their memory takes a while
                facts.end = self._time.stop()
                facts.peak_memory_mb = max(facts.peak_memory_mb, processes.memory_mb())
                self._audit_coordinator.prepare()
                stops = {node: processes.earliest_change([node]) for node in processes.alive}
                processes.kill([node for node in stops if node in self._context.clients], at_the_end=True)
                disks_closed = pool.submit(self._close_disks)  # which mostly waits for syncs
                processes.kill(list(processes.alive), at_the_end=True)
            close_traces(self._context, self._fork_server, stops, facts.end)
            disks_closed.result()
        usage = resource.getrusage(resource.RUSAGE_SELF)
        troubles = self._troubles()
        facts.speed, facts.node_crashes = self._time.measured_speed(), self._injector.real.crashes
        facts.refusal_notes, facts.node_errors = troubles.refusal_notes, troubles.node_errors
        facts.first_policy_error = troubles.first_policy_error
        facts.recoveries = self._recoveries()
        facts.load_stopped = self._controller.load_stopped
        if (ending := self._controller.ending) and not self._config.options.stay_up:
            facts.drain = ending.drain.counts
        facts.cpu_s = self._fork_server.cpu_s + usage.ru_utime + usage.ru_stime
        facts.wall_s = monotonic() - self._started
