"""The `sim` engine: exact time, and the same traces for the same seed, in any number of processes."""

import gc
import os
import resource
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from swapchain.audit.room import Forecast
from swapchain.checkpoints.folder import Checkpoints, is_finished, occupied
from swapchain.collector import without_collector
from swapchain.compiled import is_compiled
from swapchain.files.durable import sync
from swapchain.files.held_folder import held
from swapchain.files.space import log
from swapchain.formats.folder import EngineFacts, FaultEvent, RunFolder
from swapchain.formats.scenario_model import Fault, Scenario, micros
from swapchain.formats.trace_sums import add_sums
from swapchain.fresh_process import in_a_fresh_process, needs_a_fresh_process
from swapchain.own_process import pss_kb
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime._allocator import keep_together
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.faults import (
    KILLS,
    ActiveFaults,
    Drain,
    FaultSchedule,
    arm,
    asking_ends,
    disk_kept_until,
    fired_in,
    shortest_death,
)
from swapchain.runtime.trace_files import BufferedTrace, seal
from swapchain.runtime.workload import Workload, clients_by_site, state_cells
from swapchain.sealing import sealed, with_seals
from swapchain.sim.checkpoints import Part, SimCheckpoints
from swapchain.sim.disk import LOTS_AT_ONCE, SimDisk
from swapchain.sim.live_audit import LiveAudit
from swapchain.sim.scheduler import SimRuntime
from swapchain.sim.team import Team, work_together

_NODES_A_DEATH = (
    16  # the collector walks every node, so it waits until this share of them, and so many, have died
)
_SYNCS_AT_ONCE = 8

_T = TypeVar("_T")
Progress = Callable[[int, int], None]  # the time in microseconds, and requests delivered so far


def simulate(
    scenario: Scenario,
    out: Path,
    progress: Progress | None = None,
    checkpoint_s: float | None = 0,
    drop_traces: bool | None = None,
    durable: bool = True,
    jobs: int | None = None,
    cores: int = 0,
) -> RunFolder:
    """Run a scenario until all is settled, into a new run folder. `checkpoint_s` is as `Pace` takes it.

    By default, traces are dropped only once they are large. A folder that is soon deleted need not be `durable`.
    `jobs` and `cores` are as `work_together` takes them.
    """
    if progress is None and needs_a_fresh_process((scenario := with_seals(scenario)).seals or ()):
        options = checkpoint_s, drop_traces, durable, jobs, cores
        return in_a_fresh_process(partial(simulate, scenario, out, None, *options))
    planner = Planner(Network(scenario := sealed(scenario)))
    folder = RunFolder.create(out, scenario, "sim")
    if durable:
        folder.sync_header()
    with _engine(folder) as ours:
        checkpoints = None if checkpoint_s == 0 else SimCheckpoints(planner, ours, checkpoint_s)

        def task(team: Team) -> None:
            simulation = Simulation(planner, ours, checkpoints, team)
            simulation.is_kept = durable
            simulation.run(progress, drop_traces, durable)

        work_together(planner.network, task, jobs, cores)
    return folder


def resume(
    folder: RunFolder,
    progress: Progress | None = None,
    checkpoint_s: float | None = None,
    drop_traces: bool | None = None,
    jobs: int | None = None,
) -> None:
    """Go on from the folder's newest checkpoint or, if it has none, from the start."""
    with _engine(folder) as ours:
        if is_finished(ours):
            Checkpoints(ours).remove()
            return
        planner = Planner(Network(sealed(ours.sealed_scenario())))
        checkpoints = SimCheckpoints(planner, ours, checkpoint_s)
        parts = checkpoints.load()
        checkpoints.files.count_resume()

        def task(team: Team) -> None:
            if parts:
                (simulation := parts[0].simulation).take_over(parts, team)
            else:
                simulation = Simulation(planner, ours, checkpoints, team)
            simulation.run(progress, drop_traces, durable=True)

        work_together(planner.network, task, jobs)


@contextmanager
def _engine(folder: RunFolder) -> Iterator[RunFolder]:
    with occupied(folder), held(folder.path) as path, without_collector():
        keep_together(True)
        try:
            yield RunFolder(path)
        finally:
            keep_together(False)


class Simulation:
    """A scenario's nodes in one process, with the faults that strike them.

    `run` takes it from its start to its end. To act on the nodes on the way, call `run_until` as often as needed, reach
    them through `acting`, and finish with `drain` and `close`. A subclass hears of each node's start and death in
    `on_boot` and `on_kill`.

    Each member of a team has one. All know of every fault, but each has only its own nodes and their counts.
    """

    is_kept = True  # its folder, whose traces then need checksums

    def __init__(
        self,
        planner: Planner,
        folder: RunFolder,
        checkpoints: SimCheckpoints | None = None,
        team: Team | None = None,
    ) -> None:
        self._checkpoints = checkpoints
        self._team = team or Team()
        self._began = time.monotonic()
        self._planner = planner
        self.network = network = planner.network
        self._scenario = scenario = network.scenario
        self.folder = folder
        self.now = 0  # in microseconds
        self._draining: Drain | None = None
        self._facts = EngineFacts(processes=1, speed=0.0, end=0, compiled=is_compiled())
        self._delivered = 0  # by incarnations that are over
        self._restarts = 0
        self._scheduler = self._team.scheduler(planner, 0)
        nodes = self._scheduler.nodes
        self._active_faults = ActiveFaults(network)
        self._clients = clients_by_site(scenario)
        sites = [node for node in nodes if network.is_endpoint[node]]
        self._client_states = {
            site: memoryview(bytearray(8 * state_cells(self._clients[site]))).cast("q") for site in sites
        }
        self._refusal_notes: dict[int, dict[str, str]] = {site: {} for site in sites}
        self._disks = {site: SimDisk(folder.disk(site)) for site in sites}
        self._traces = {node: BufferedTrace(folder.trace(node)) for node in nodes}
        # For each node, the faults that wait for their moments, in any of its incarnations.
        self._armed: dict[int, dict[int, Fault]] = defaultdict(dict)
        self._events: list[FaultEvent] = []
        self._schedule = FaultSchedule(scenario.faults, scenario)
        self._released: set[int] = set()  # the dead nodes that no fault holds any longer
        self._boot_all(nodes, 0)

    def take_over(self, parts: list[Part], team: Team) -> None:
        """This is the first of a checkpoint's parts. It takes this member's nodes from whichever had them."""
        self._team, self._scheduler = team, team.scheduler(self._planner, self.now)
        shares: list[_Share] = [part.simulation.share() for part in parts]
        nodes = self._scheduler.nodes
        self._traces = _picked(nodes, [its.traces for its in shares])
        self._disks = _picked(nodes, [its.disks for its in shares])
        self._client_states = _picked(nodes, [its.client_states for its in shares])
        self._refusal_notes = _picked(nodes, [its.refusal_notes for its in shares])
        for node, runtime in _picked(nodes, [part.runtimes for part in parts]).items():
            self._scheduler.adopt(runtime, self._active_faults.paused(node))
        counted = shares if team.leads else []
        self._delivered = sum(its.delivered for its in counted)
        self._facts.messages = sum(its.facts.messages for its in counted)
        self._facts.late_messages = sum(its.facts.late_messages for its in counted)

    def share(self) -> "_Share":
        return _Share(
            self._traces, self._disks, self._client_states, self._refusal_notes, self._delivered, self._facts
        )

    def run(
        self, progress: Progress | None = None, drop_traces: bool | None = False, durable: bool = False
    ) -> None:
        scenario, facts, checkpoints = self._scenario, self._facts, self._checkpoints
        progress = self._with_forecast(progress, drop_traces) if progress and self._team.leads else None
        progress = progress if drop_traces is False else self._with_live_audit(progress, drop_traces)
        if self.now:  # it has been loaded
            self._began = time.monotonic()
        facts.recoveries = checkpoints.files.resumes() if checkpoints else 0
        facts.startup_wall_s = time.monotonic() - self._began
        try:
            with checkpoints.taking_signals() if checkpoints else nullcontext():
                self.run_until(micros(scenario.warmup_ms), progress)
                self._measure(micros(scenario.duration_ms), progress)
                self.drain(progress)
        except KeyboardInterrupt:
            facts.interrupted = True
        if checkpoints is not None:
            checkpoints.end_copy(wait=facts.interrupted)
        self.close(durable)
        if checkpoints is not None and self._team.leads and not facts.interrupted:
            checkpoints.files.remove()

    def runtime(self, node: int) -> SimRuntime:
        """That of the node's present incarnation. The node must not be dead."""
        runtime = self._scheduler.runtimes[node]
        assert runtime is not None
        return runtime

    def is_running(self, node: int) -> bool:
        """Whether the node is neither dead nor paused."""
        return self._scheduler.runtimes[node] is not None and not self._scheduler.paused[node]

    def disk(self, site: int) -> SimDisk:
        return self._disks[site]

    @contextmanager
    def acting(self, node: int) -> Iterator[SimRuntime]:
        """Lets the caller act on a running node at the present time. Afterwards the node sends what has become due."""
        (runtime := self.runtime(node)).move_to(self.now)
        yield runtime
        runtime.node.flush(runtime.clock())
        self._scheduler.wake(node, runtime.next_due())

    def on_boot(self, node: int) -> None:
        """The node has started, and is yet to take its first turn. The first calls come from `__init__`."""

    def on_kill(self, node: int) -> None:
        """The node is about to die, or the run to close. It may be dead already."""

    def _with_forecast(self, progress: Progress, drop_traces: bool | None) -> Progress:
        forecast = Forecast(self.folder.path, micros(self._scenario.duration_ms), drop_traces is False)

        def step(now: int, delivered: int) -> None:
            if forecast.look(now):
                log(forecast.warning)
            progress(now, delivered)

        return step

    def _with_live_audit(self, progress: Progress | None, drop_traces: bool | None) -> Progress:
        audit = LiveAudit(
            self.folder, len(self.network.names), drop_traces, self._write_out, self._team, self._checkpoints
        )

        def step(now: int, delivered: int) -> None:
            audit.step(now - 2 * self.network.base_timeout)
            if progress:
                progress(now, delivered)

        return step

    def _write_out(self) -> None:
        self._flush()
        if self._team.leads:
            self.folder.fault_log(0).unlink(missing_ok=True)
            self.folder.log_faults(self._events)

    def _measure(self, end: int, progress: Progress | None) -> None:
        """Run to the window's end. The speed is kept up to date, for a checkpoint or a stop on the way."""
        start, opened = self.now, time.monotonic()

        def note(now: int, delivered: int) -> None:
            self._facts.speed = (now - start) / 1e6 / (time.monotonic() - opened)
            if progress:
                progress(now, delivered)

        self.run_until(end, note)

    def drain(self, progress: Progress | None = None) -> None:
        """Runs until the built-in clients have stopped asking and all is settled, or can no longer be."""
        self.run_until(asking_ends(self._scenario), progress)
        drain = self._draining = self._draining or Drain(self.network, self.now)
        while True:
            healing = bool(self._schedule.awaited_undos())
            answered, settled, messages = (False, False, 0) if healing else self._look()
            drain.changed(min(self._schedule.last_undo(), self.now))
            if answered:
                drain.note_answered(self.now, messages)
            if settled or (not healing and self.now > drain.deadline()):
                self._draining, self._facts.drain = None, drain.counts
                return
            self.run_until(
                self._step(self.network.base_timeout, NEVER if healing else drain.deadline()), progress
            )
            self._save_if_due()

    def _look(self) -> tuple[bool, bool, int]:
        """Whether all clients have their answers, whether all is settled, and how many messages have been sent."""
        alive = list(filter(None, self._scheduler.runtimes))
        present = [runtime for runtime in alive if not self._scheduler.paused[runtime.me]]
        own = (
            all(runtime.site.settled() for runtime in present if runtime.site),
            all(runtime.settled() for runtime in present),
            self._facts.messages + sum(runtime.messages for runtime in alive),
        )
        answered, settled, messages = zip(*self._team.share(own), strict=True)
        return all(answered), all(settled), sum(messages)

    def _save_if_due(self) -> None:
        """Only where `run`, if it were called again, would come back to."""
        if (checkpoints := self._checkpoints) is None:
            return
        team, stopping = self._team, checkpoints.stopping
        checkpoints.reap_copy(wait=stopping)
        stopping, due = team.share((stopping, team.leads and checkpoints.due(self.now, stopping)))[0]
        if due:
            checkpoints.save(self, self._scheduler, team, self.now, self._flush)
        if stopping:
            raise KeyboardInterrupt

    def _flush(self) -> dict[int, int]:
        """Returns the number of writes on each disk."""
        for trace in self._traces.values():
            trace.rotate()
        return {site: disk.save() for site, disk in self._disks.items()}

    def run_until(self, end: int, progress: Progress | None = None) -> None:
        """Handles all that is due before `end`, faults too. `now` is then `end`, unless it was later already."""
        while self.now < end:
            while self._schedule.next_time() <= self.now:
                self._apply(*self._schedule.pop()[1:])
            self._boot_all(sorted(self._released), max(self.now, 1))
            self._released.clear()
            length = 2 * self.network.base_timeout * self._team.stride()
            delivered = self._advance(self._before_next_fault(min(end, self._step(length, end))))
            if progress:
                progress(self.now, delivered)
            if self._draining is None:
                self._save_if_due()

    def _advance(self, until: int) -> int:
        """To that time, or to the restart of a node that dies on the way. Returns the requests delivered so far."""
        scheduler, team, logged = self._scheduler, self._team, len(self._events)
        if team.size > 1:
            earliest = max(min(team.share(scheduler.earliest())), self.now)
            until = min(until, earliest + (self._shortest_death() or NEVER))  # others hear of one only then
            scheduler.skip_to(min(earliest, until))
        deaths: list[tuple[int, int, int]] = []
        while (died := scheduler.run(until, self._shortest_death())) >= 0:
            deaths.append((fired_in(self.runtime(died)), died, self.runtime(died).now))
            self._die(*deaths[-1])
            until = self._before_next_fault(until)
        sites = filter(None, map(scheduler.runtimes.__getitem__, self._disks))
        delivered = self._delivered + sum(s.site.delivered_requests for s in sites if s.site)
        news = team.share((deaths, delivered, sum(disk.unsaved_lots() for disk in self._disks.values())))
        if sum(lots for _, _, lots in news) >= LOTS_AT_ONCE * team.size:
            for disk in self._disks.values():
                disk.save_lots()
        for death in [death for its, _, _ in news for death in its if death not in deaths]:
            self._die(*death)
        self._events[logged:] = sorted(self._events[logged:], key=lambda event: (event.time, event.nodes))
        self.now = until
        return sum(delivered for _, delivered, _ in news)

    def _die(self, number: int, node: int, at: int) -> None:
        del self._armed[node][number]
        self._fire(number, (node,), at)

    def _shortest_death(self) -> int:
        waiting = [fault for faults in self._armed.values() for fault in faults.values()]
        return shortest_death(waiting) if waiting else 0

    def _step(self, length: int, limit: int) -> int:
        """The end of the next step of this length or, if nothing is due in it, of all such steps in a row."""
        due, scheduler = self._before_next_fault(limit), self._scheduler
        for runtime in filter(None, scheduler.runtimes):
            if not scheduler.paused[runtime.me]:
                due = min(due, runtime.next_due())
                if due < self.now + 2 * length:
                    break
        return self.now + max((min(self._team.share(due)) - self.now) // length, 1) * length

    def _before_next_fault(self, time: int) -> int:
        return min(time, self._schedule.next_time())

    def _apply(self, number: int, undo: bool, nodes: tuple[int, ...]) -> None:
        fault = self._scenario.faults[number]
        if undo:
            self._enforce(self._active_faults.change(self.now, number, fault, True, nodes))
        elif fault.when is None:
            self._fire(number, nodes, self.now)
        else:
            for node in nodes:
                self._armed[node][number] = fault
                if self._scheduler.runtimes[node] is not None:
                    arm(self.runtime(node), self._armed[node])

    def _fire(self, number: int, nodes: tuple[int, ...], at: int) -> None:
        fault = self._scenario.faults[number]
        self._enforce(self._active_faults.change(at, number, fault, False, nodes))
        kept = disk_kept_until(fault)
        for node in nodes if fault.do in KILLS else ():
            if node in self._disks:
                self._disks[node].crash(fault.write_survives)
                if kept is not None:
                    self._disks[node].roll_back(kept, at)
        self._schedule.fired(at, number, fault, nodes)

    def _enforce(self, event: FaultEvent) -> None:
        """Bring the nodes and links that an event touched into line with the faults that now hold them."""
        self._events.append(event)
        scheduler, active_faults = self._scheduler, self._active_faults
        for node in filter(self._traces.__contains__, event.nodes):
            scheduler.paused[node] = active_faults.paused(node)
            if active_faults.dead(node):
                runtime = scheduler.runtimes[node]
                self._kill(node)
                if runtime is not None:
                    runtime.dismantle()
            elif scheduler.paused[node]:
                continue
            elif scheduler.runtimes[node] is None:
                self._released.add(node)
            elif event.do == "pause":
                self.runtime(node).move_to(self.now)
                scheduler.wake(node, self.now)
        for a, b in event.links:
            for node, neighbour in ((a, b), (b, a)):
                if scheduler.runtimes[node] is not None:
                    self.runtime(node).set_link(neighbour, *active_faults.link(node, neighbour))

    def _boot_all(self, nodes: Sequence[int], boot: int) -> None:
        """A site sends as it starts. So all these are there first, and every other fault of this time is done."""
        for node in nodes:
            self._make_runtime(node, boot)
        for node in nodes:
            self._boot(node, boot)

    def _boot(self, node: int, boot: int) -> None:
        self._restarts += boot > 0
        if boot and self._restarts % max(len(self._traces) // _NODES_A_DEATH, _NODES_A_DEATH) == 0:
            gc.collect()  # what the dead have left
        runtime = self.runtime(node)
        if node in self._disks:
            workload = Workload(self._clients[node], self._client_states[node], runtime.skew)
            runtime.make_endpoint(self._disks[node], SiteApplications(node, runtime.trace, workload))
        arm(runtime, self._armed[node])
        self.on_boot(node)
        self._scheduler.wake(node, runtime.next_due())

    def _make_runtime(self, node: int, boot: int) -> None:
        runtime = self._scheduler.runtimes[node] = SimRuntime(
            self._scheduler, self._planner, node, boot, self._traces[node]
        )
        for neighbour in self.network.spans[node]:
            runtime.set_link(neighbour, *self._active_faults.link(node, neighbour))

    def _kill(self, node: int) -> None:
        self.on_kill(node)
        runtime = self._scheduler.runtimes[node]
        if runtime is None:
            return
        self._scheduler.runtimes[node] = None
        self._facts.messages += runtime.messages
        self._facts.late_messages += runtime.late_messages
        if runtime.site is not None:
            self._delivered += runtime.site.delivered_requests
            self._refusal_notes[node] |= runtime.site.refusal_notes

    def close(self, durable: bool = False) -> None:
        """Ends every node, and leaves a folder that can be audited."""
        facts, team = self._facts, self._team
        usage = resource.getrusage(resource.RUSAGE_SELF)
        facts.peak_memory_mb = (usage.ru_maxrss if team.size == 1 else pss_kb(os.getpid())) / 1024
        facts.end = max(team.share(max([self.now, *(trace.now for trace in self._traces.values())])))
        self._write_out()
        traces = [*map(self.folder.trace, self._traces)]
        for node in self._traces:
            self._kill(node)
            seal(self.folder.trace(node), facts.end)
        with ThreadPoolExecutor(_SYNCS_AT_ONCE) as pool:
            synced = pool.map(sync, traces if durable else ())
            for trace in traces if self.is_kept else ():
                add_sums(trace)
            list(synced)
        facts.policy_errors = self._planner.mistakes.count
        facts.first_policy_error = self._planner.mistakes.first
        facts.cpu_s = usage.ru_utime + usage.ru_stime
        if everyones := team.gather((facts, self._refusal_notes)):
            _add_up([its for its, _ in everyones], [notes for _, notes in everyones])
            facts.wall_s = time.monotonic() - self._began
            if durable:
                self.folder.sync_evidence(with_traces=False)
            self.folder.write_facts(facts)


class _Share(NamedTuple):
    """What one member has and the others do not, beside its nodes."""

    traces: dict[int, BufferedTrace]
    disks: dict[int, SimDisk]
    client_states: dict[int, memoryview]
    refusal_notes: dict[int, dict[str, str]]
    delivered: int
    facts: EngineFacts


def _picked(nodes: list[int], tables: list[dict[int, _T]]) -> dict[int, _T]:
    """Takes these nodes' entries out of whichever table has them."""
    return {node: table.pop(node) for node in nodes for table in tables if node in table}


def _add_up(everyones: list[EngineFacts], notes: list[dict[int, dict[str, str]]]) -> None:
    """Into the first."""
    total, *others = everyones
    total.processes = len(everyones)
    for its in others:
        total.messages += its.messages
        total.late_messages += its.late_messages
        total.policy_errors += its.policy_errors
        total.first_policy_error = total.first_policy_error or its.first_policy_error
        total.cpu_s += its.cpu_s
        total.peak_memory_mb += its.peak_memory_mb
    for _, by_reason in sorted(entry for its in notes for entry in its.items()):
        total.refusal_notes |= by_reason
