"""The host's main loop: one machine's part of a run, from joining the others to the audit."""

import resource
import signal
import socket
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from pathlib import Path
from threading import Event, RLock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec import Raw

from swapchain.checkpoints.folder import Checkpoints, is_finished
from swapchain.cluster import counter_layout
from swapchain.cluster.admission import occupy, stop_without_folder
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import (
    Finished,
    Handover,
    HostConfig,
    HostEvent,
    Listening,
    Machine,
    Running,
    Starting,
)
from swapchain.cluster.control.child_messages import ForwardClients, KeepMirrors
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.heartbeat import STARTING, Membership
from swapchain.cluster.handover import hand_over, outlasts
from swapchain.cluster.host.ailing import Ailing, watching_the_disk
from swapchain.cluster.host.audit_coordinator import AuditCoordinator
from swapchain.cluster.host.bridge_service import BridgeService
from swapchain.cluster.host.checkpointer import Checkpointer
from swapchain.cluster.host.children import prepare_children, run_child
from swapchain.cluster.host.closing_traces import close_traces
from swapchain.cluster.host.control_server import ControlServer
from swapchain.cluster.host.fault_injector import FaultInjector
from swapchain.cluster.host.grants import Grants
from swapchain.cluster.host.join import Joining, RunIsOver, forget_the_end, identity, recover_folder
from swapchain.cluster.host.leaving import Leaving
from swapchain.cluster.host.lost_copies import LostCopies
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.host.node_processes import NodeProcesses
from swapchain.cluster.host.pulse import Pulse
from swapchain.cluster.host.restoring import Restorer
from swapchain.cluster.host.resume import go_back
from swapchain.cluster.host.run_control import RunController
from swapchain.cluster.host.set_aside import set_aside
from swapchain.cluster.host.space_monitor import SpaceMonitor
from swapchain.cluster.host.stuck import StuckWatch
from swapchain.cluster.host.supervisor import Supervisor
from swapchain.cluster.host.takeover import TakeoverService
from swapchain.cluster.host.trace_sync import keep_syncing
from swapchain.cluster.host.watchdog import watch_for_losses
from swapchain.cluster.host.welcome import refuse_if_unwelcome
from swapchain.cluster.host.write_log_service import WriteLogService
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.restore import last_times
from swapchain.cluster.net.tls import enter_generation
from swapchain.cluster.placement.exchange import keep_placement
from swapchain.cluster.run_dir import ClusterInfo, note_cluster_info, write_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import announced_full, with_reserve
from swapchain.formats.folder import EngineFacts
from swapchain.formats.scenario_model import micros
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.trace_files import trace_length
from swapchain.storage.store import Store

_TICK: Final = 0.1  # wall seconds
_ABSENT_AFTER: Final = 2.0  # wall seconds without a heartbeat
_SAMPLE_MEMORY_EVERY: Final = 30.0  # wall seconds


class Host:
    """Make it in the main thread, before any other thread. That may wait for other hosts, until it is `stopped`."""

    def __init__(
        self,
        config: HostConfig,
        announce: Callable[[HostEvent], None],
        stopped: Callable[[], bool] = lambda: False,
    ) -> None:
        self._started = monotonic() - config.elapsed
        self._config = config
        self._announce = announce
        announce(Starting())
        if config.generation:
            enter_generation(config.generation.number)
        try:
            folder = occupy(config, refuse_if_unwelcome)
            set_aside(folder, config.rank, len(config.machines))
            self._context = context = HostContext(folder, config, stopped)
        except Exception as error:
            if outlasts(config, error):
                hand_over(config)
            raise
        self._shared = len(context.hosts) > 1 and config.options.stay_up  # whether clients' sites are spread
        if self._shared:
            enter_generation(len(context.takeovers.past))
        self._resumed = None if config.resume_at is None else go_back(context, config.resume_at)
        if self._resumed and not config.generation:
            Checkpoints(folder).count_resume()
        self._space = SpaceMonitor(
            context.folder.path,
            config.options.stay_up,
            config.handover is not None,
            config.rank in context.spares,
        )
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
        self._mirrors = Supervisor(self._fork_server, KeepMirrors(), "the mirror server")
        self._write_log = WriteLogService(
            context.folder, context.slots, context.mirror, self._fork_server, context.mirrored
        )
        self._write_log.expect(config.handover.last_times if config.handover else {})
        self._injector = FaultInjector(context, self._processes, time, self._write_log)
        self._membership = Membership(
            config.rank,
            context.hosts,
            config.key,
            identity(config, context.first_placement),
            time,
            config.generation,
            context.takeovers.past,
            config.rank in context.spares,
        )
        self._majority = majority = Majority(
            context.folder.path, config.rank, self._membership, context.mirror, context.takes_over
        )
        self._lost_copies = LostCopies(context, self._membership, majority.stored)
        self._restorer = Restorer(context, self._membership, majority.stored, self._lost_copies)
        self._joining = Joining(context, self._membership, majority, time, self._restorer)
        self._takeover = TakeoverService(
            context, self._lock, self._membership, majority.stored, self._fork_server,
            self._knowledge, self._started,
        )  # fmt: skip
        self._grants = Grants(
            config.rank, context.right_to_serve, self._membership, self._bridge.patience,
            self._takeover.leased_until, context.spares,
        )  # fmt: skip
        self._membership.patience = self._grants.grant_to
        self._controller = RunController(
            context, self._processes, self._injector, time, self._membership, self._bridge, majority, self._grants
        )  # fmt: skip
        self._audit_coordinator = AuditCoordinator(
            context, self._fork_server, self._membership, self._started
        )
        self._checkpointer = Checkpointer(
            context, self._lock, self._membership.state, time, self._processes, self._injector, self._bridge,
            self._troubles,
        )  # fmt: skip
        self._leaving = Leaving(context, self._membership, self._checkpointer.interrupt)
        self._control_server = ControlServer(
            context,
            self._lock,
            self._processes,
            self._injector,
            self._controller,
            majority.stored,
            self._membership,
            time,
            self._audit_coordinator,
            self._bridge,
            self._checkpointer,
            self._takeover,
            self._lost_copies,
        )
        self._pulse = Pulse(
            context, time, self._membership, self._checkpointer, announce, self._started + config.elapsed
        )
        self._facts = EngineFacts(len(context.places), 0.0, 0)

    def _knowledge(self) -> Handover:
        ran = self._membership.state.phase not in STARTING and self._config.rank not in self._context.spares
        unused = self._time.unused() + 1 if ran else None
        return Handover(self._joining.current, [], unused=unused, last_times=self._write_log.seen())

    def interrupt(self) -> None:
        """Stop without draining. For any thread, and for signal handlers."""
        self._leaving.interrupt()

    def keep(self, time: int) -> None:
        """The checkpoint of this time has been copied to other machines."""
        self._checkpointer.kept = time

    def run(self) -> None:
        signal.signal(signal.SIGINT, lambda *_: self._leaving.interrupt())
        signal.signal(signal.SIGTERM, lambda *_: self._leaving.terminate())
        if not self._config.generation:  # whose host watches the folder
            stop_without_folder(self._config, self._announce)
        try:
            with self._watching_the_disk():
                self._open()
            end = self._take_part()
            if self._leaving.alone:
                raise RunFailed(
                    "this machine was told to stop, and the others go on; the same command joins them again"
                )
            Thread(target=self._continue_the_audit, daemon=True).start()
            with self._watching_the_disk():
                try:
                    end()
                except (OSError, sqlite3.Error) as error:  # such as a full disk whose reserve is used up
                    self._audit_coordinator.give_up(error)
                summary = self._audit_coordinator.summary()
            if is_finished(self._context.folder):  # which an error in closing may have prevented
                self._checkpointer.files.remove()
            self._control_server.wait_for_clients()
            self._announce(Finished(Raw(summary)))
        except Exception as error:
            if self._membership.state.phase in STARTING and outlasts(self._config, error):
                self._takeover.try_again()
            raise
        finally:
            with self._lock:
                self._injector.active = False
                self._fork_server.close()

    def _take_part(self) -> Callable[[], None]:
        """Until the audit. Returns what makes this machine ready for that."""
        try:
            with self._watching_the_disk():
                fresh = self._join()
        except RunIsOver:
            if (
                self._config.rank in self._context.spares
                or not self._time.origin
                or (self._context.folder.path / "summary.json").exists()
            ):
                raise
            return self._publish_earlier_input
        if self._shared:
            Supervisor(self._fork_server, ForwardClients(), "the tunnel").start()
        if self._config.rank in self._context.spares:
            self._membership.state.phase = "running"
            self._announce_running()
            return self._audit_coordinator.stand_by
        with self._watching_the_disk():
            self._start(fresh)
        self._watch()
        return self._close

    def _watching_the_disk(self) -> AbstractContextManager[None]:
        return (
            watching_the_disk(self._context.folder.path, self._membership) if self._shared else nullcontext()
        )

    def _publish_earlier_input(self) -> None:
        """The others are auditing already. They get this machine's files as they are, unless those are an old copy."""
        log, self._membership.state.phase = self._write_log, "auditing"
        log.recover()
        log.last_times = last_times(self._context.disks())
        if not self._membership.confirms_current(log.written()):
            raise RunIsOver
        context, time = self._context, self._time
        self._facts.end = time.origin - 1
        ran_here = all(trace_length(context.folder.trace(node)) for node in context.places)
        if ran_here and time.mark.cache_survived and context.folder.facts() is None:
            time.start_at(time.origin)  # it had crashed, and after this the folder counts as closed
            recover_folder(context, time, self._facts.end, outdated=False)
            self._facts.end = time.origin
        self._audit_coordinator.publish_input(self._facts)

    def _open(self) -> None:
        context, config = self._context, self._config
        port = context.hosts[config.rank][1]
        listener = context.bind(socket.SOCK_STREAM, port)
        if len(context.hosts) > 1:
            self._membership.start(context.bind(socket.SOCK_DGRAM, port))
            context.hosts.follow(config.machines, self._membership.present)
        if context.mirrored:
            if self._injector.lost_disks.torn:
                context.copies.doubt(range(len(context.hosts)))
            self._mirrors.start(must_succeed=config.handover is None)
            self._majority.start()
            self._takeover.start()
        if config.generation:
            watch_for_losses(config, self._membership, self._bridge, self._announce)
        machines = config.machines or (Machine(*listener.getsockname()),)
        self._addresses = (
            [context.hosts[rank] for rank in context.ranks] if config.machines else [listener.getsockname()]
        )
        self._put_back_info = note_cluster_info(context.folder.path)
        write_cluster_info(
            context.folder.path,
            ClusterInfo(machines, config.options, config.rank, not config.machines),
            config.key,
        )
        self._space.start(self._membership.state)
        self._control_server.open(listener)
        self._announce(Listening())

    def _join(self) -> bool:
        """Returns whether the nodes start afresh, or from a checkpoint, and not as after a crash."""
        context, membership, time, log = self._context, self._membership, self._time, self._write_log
        joining = self._joining
        try:
            joining.await_peers()
        except (BadInput, RunFailed) as error:
            if isinstance(error, BadInput) or not any(peer.heartbeat for peer in membership.peers.values()):
                self._put_back_info()
            raise
        injector, goes_back = self._injector, self._config.generation is not None or self._resumed is not None
        log.recover(check=not goes_back)
        outdated, last_end = time.origin == 0, time.origin - 1
        if not goes_back:
            injector.doubted.note()
            logged = [injector.fault_set.healed, *(event.time for event in injector.log.earlier)]
            outdated |= injector.lost_disks.resume_clock(logged)
        fresh = self._config.generation is not None or joining.first_unused() == 0
        if self._config.generation:
            self._control_server.learn_faults()
        if membership.peers:
            keep_placement(context.folder.path, context.first_placement)
        if context.mirrored:
            if fresh:
                joining.begin_afresh()
            else:
                lacking = list(context.clients) if injector.lost_disks.torn else log.lacking()
                outdated |= joining.catch_up(self._learn_from, lacking, log.written())
                log.settle(lacking)
            if self._shared:
                self._majority.last_mirrored = lambda: context.copies.last_write
            if self._config.rank in context.spares:
                self._majority.only_renew()
                forget_the_end(context.folder)
                return fresh
            log.last_times = last_times(context.disks())
            log.restore, time.reserve = self._restorer.restore_lost_file, self._majority.reserve
            Thread(target=self._inform_mirror, daemon=True).start()
        time.start_at((self._config.resume_at or 0) if fresh else joining.first_unused())
        membership.state.phase, membership.state.origin = "starting", time.origin
        if not fresh and (inherited := recover_folder(context, time, last_end, outdated)):
            self._injector.real.note_inherited(inherited, context.takeovers.past[-1].time)
        if not fresh:
            injector.lost_disks.note_earlier(self._lost_copies.sites)
        if context.mirrored:
            joining.reserve(time.origin)
        return fresh

    def _learn_from(self, rank: int, timeout: float) -> None:
        self._control_server.exchange_faults(rank, timeout)
        self._audit_coordinator.learn_from(rank, timeout)

    def _inform_mirror(self) -> None:
        while True:
            self._context.mirror.set_present(list(self._membership.heard_within(_ABSENT_AFTER)))
            with self._lock:
                self._membership.state.written = self._write_log.written()
            sleep(_TICK)

    def _start(self, fresh: bool) -> None:
        processes, membership = self._processes, self._membership
        for manifest in self._resumed.earlier if self._resumed else ():
            processes.carry_on(manifest.counters)
        with self._write_log.starting(), self._lock:
            self._injector.start_nodes(fresh, self._resumed)
        starting = set(processes.booting)
        while starting and not membership.state.interrupted:
            self._poll(_TICK)
            starting &= processes.booting & (processes.present | processes.loading - processes.stopped)
        errors = self._injector.real.errors
        if errors and len(errors) == len(self._context.places):
            raise RunFailed(f"no node could start; {next(iter(errors.values()))}")
        if errors and self._resumed:
            raise RunFailed(f"the checkpoint could not be loaded; {next(iter(errors.values()))}")
        membership.state.phase = "ready"
        membership.send_now()
        while not membership.state.interrupted:
            if fresh:
                self._joining.await_all()
            starting_too = (s for s in membership.present().values() if s.phase in ("gathering", "starting"))
            if all(state.held_up for state in starting_too):
                break
            self._poll(0.002)
        self._bridge.start(membership.working)
        if self._shared:
            self._grants.start()
        membership.state.phase = "running"
        past = self._config.past
        self._facts.startup_wall_s = past.startup_wall_s = past.startup_wall_s or monotonic() - self._started
        self._facts.setbacks = past.setbacks
        self._checkpointer.start(self._addresses)
        if self._config.generation:
            self._pulse.start()
        self._announce_running()

    def _announce_running(self) -> None:
        """The sites serve already. But the operator must not go on to the next machine before the mirrors are whole."""

        def announce() -> None:
            warnings = [*self._injector.lost_disks.warnings, *self._lost_copies.warnings()]
            self._announce(Running(self._membership.run_id, warnings))

        if self._shared and self._lost_copies.being_filled():
            Thread(target=self._lost_copies.once_filled, args=(announce,), daemon=True).start()
        else:
            announce()

    def _poll(self, seconds: float) -> None:
        """Wait that long at most, and see to the nodes' reports and to the faults that are due."""
        self._processes.wait(max(min(seconds, self._injector.seconds_until_due()), 0.0))
        self._space.check(self._membership.state)
        self._write_log.check(self._membership.state, self._config.options.stay_up)
        with self._lock:
            self._injector.poll()

    def _watch(self) -> None:
        Thread(target=self._sample_memory, daemon=True).start()
        traces = [self._context.folder.trace(node) for node in self._context.places]
        Thread(target=keep_syncing, args=(traces,), daemon=True).start()
        seconds, ailing = 0.0, Ailing(self._membership)
        # A run that has no outside clients loses only wall time by waiting.
        with StuckWatch(self._membership.working if self._config.options.stay_up else Event()) as watch:
            self._restorer.on_progress = partial(watch.turned, False)
            while not self._membership.state.interrupted and not self._controller.over:
                watch.turned(self._shared and ailing.must_be_silent(self._time.still_for))
                self._poll(seconds)
                self._leaving.check()
                self._checkpointer.check()
                with self._lock:
                    seconds = self._controller.step()
                    self._audit_coordinator.advance_live_audit(self._time.reached())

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
        facts.node_errors = [*self._injector.real.errors.values(), *self._mirrors.errors]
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
        unclosed = [disk for disk in disks if Path(f"{disk}-wal").exists() or not disk.exists()]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda disk: with_reserve(partial(Store, disk)).close(), unclosed))

    def _close(self) -> None:
        processes, facts = self._processes, self._facts
        facts.interrupted, facts.losses = self._membership.state.interrupted, self._lost_copies.losses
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
        # The host's own are those made while the nodes were placed.
        facts.policy_errors = self._context.planner.mistakes.count + processes.total(
            counter_layout.POLICY_ERRORS
        )
        facts.first_policy_error = troubles.first_policy_error
        generation = self._config.generation
        facts.recoveries = generation.recoveries if generation else self._checkpointer.files.resumes()
        facts.load_stopped = self._controller.load_stopped
        if (ending := self._controller.ending) and not self._config.options.stay_up:
            facts.drain = ending.drain.counts
        facts.messages, facts.late_messages = (
            processes.total(counter_layout.MESSAGES),
            processes.total(counter_layout.LATE),
        )
        facts.cpu_s = self._fork_server.cpu_s + usage.ru_utime + usage.ru_stime
        facts.wall_s = monotonic() - self._started
        self._audit_coordinator.publish_input(facts, traces_closed=True)
