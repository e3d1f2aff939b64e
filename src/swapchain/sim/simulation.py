"""The `sim` engine: one process, exact time, and the same traces for the same seed."""

import gc
import resource
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from pathlib import Path

from swapchain.checkpoints.folder import Checkpoints, is_finished, occupied
from swapchain.collector import without_collector
from swapchain.compiled import is_compiled
from swapchain.files.held_folder import held
from swapchain.formats.folder import EngineFacts, FaultEvent, RunFolder
from swapchain.formats.scenario_model import Fault, Scenario, micros
from swapchain.formats.trace_sums import add_sums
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
from swapchain.sealing import sealed
from swapchain.sim.checkpoints import SimCheckpoints
from swapchain.sim.disk import SimDisk
from swapchain.sim.live_audit import LiveAudit
from swapchain.sim.scheduler import SimRuntime, SimScheduler

_NODES_A_DEATH = (
    16  # the collector walks every node, so it waits until this share of them, and so many, have died
)

Progress = Callable[[int, int], None]  # the time in microseconds, and requests delivered so far


def simulate(
    scenario: Scenario,
    out: Path,
    progress: Progress | None = None,
    checkpoint_s: float | None = 0,
    drop_traces: bool | None = None,
    durable: bool = True,
) -> RunFolder:
    """Run a scenario until all is settled, into a new run folder. `checkpoint_s` is as `Pace` takes it.

    By default, traces are dropped only once they are large. A folder that is soon deleted need not be `durable`.
    """
    planner = Planner(Network(scenario := sealed(scenario)))
    folder = RunFolder.create(out, scenario, "sim")
    if durable:
        folder.sync_header()
    with _engine(folder) as ours:
        checkpoints = None if checkpoint_s == 0 else SimCheckpoints(planner, ours, checkpoint_s)
        Simulation(planner, ours, checkpoints).run(progress, drop_traces, durable)
    return folder


def resume(
    folder: RunFolder,
    progress: Progress | None = None,
    checkpoint_s: float | None = None,
    drop_traces: bool | None = None,
) -> None:
    """Go on from the folder's newest checkpoint or, if it has none, from the start."""
    with _engine(folder) as ours:
        if is_finished(ours):
            Checkpoints(ours).remove()
            return
        planner = Planner(Network(sealed(ours.sealed_scenario())))
        checkpoints = SimCheckpoints(planner, ours, checkpoint_s)
        simulation = checkpoints.load() or Simulation(planner, ours, checkpoints)
        checkpoints.files.count_resume()
        simulation.run(progress, drop_traces, durable=True)


@contextmanager
def _engine(folder: RunFolder) -> Iterator[RunFolder]:
    with occupied(folder), held(folder.path) as path, without_collector():
        keep_together(True)
        try:
            yield RunFolder(path)
        finally:
            keep_together(False)


class Simulation:
    def __init__(
        self, planner: Planner, folder: RunFolder, checkpoints: SimCheckpoints | None = None
    ) -> None:
        self._checkpoints = checkpoints
        self._began = time.monotonic()
        self._planner = planner
        self._network = network = planner.network
        self._scenario = scenario = network.scenario
        self._folder = folder
        self._now = 0
        self._draining: Drain | None = None
        self._facts = EngineFacts(processes=1, speed=0.0, end=0, compiled=is_compiled())
        self._delivered = 0  # by incarnations that are over
        self._restarts = 0
        self._scheduler = SimScheduler(planner)
        self._active_faults = ActiveFaults(network)
        self._clients = clients_by_site(scenario)
        self._client_states = {
            site: memoryview(bytearray(8 * state_cells(c))).cast("q") for site, c in self._clients.items()
        }
        self._disks = {site: SimDisk(folder.disk(site)) for site in network.endpoints}
        self._traces = [BufferedTrace(folder.trace(node)) for node in range(len(scenario.nodes))]
        # For each node, the faults that wait for their moments, in any of its incarnations.
        self._armed: dict[int, dict[int, Fault]] = defaultdict(dict)
        self._events: list[FaultEvent] = []
        self._schedule = FaultSchedule(scenario.faults)
        self._released: set[int] = set()  # the dead nodes that no fault holds any longer
        self._boot_all(range(len(scenario.nodes)), 0)

    def run(self, progress: Progress | None, drop_traces: bool | None = False, durable: bool = False) -> None:
        scenario, facts, checkpoints = self._scenario, self._facts, self._checkpoints
        progress = progress if drop_traces is False else self._with_live_audit(progress, drop_traces)
        if self._now:  # it has been loaded
            self._began = time.monotonic()
        facts.recoveries = checkpoints.files.resumes() if checkpoints else 0
        facts.startup_wall_s = time.monotonic() - self._began
        try:
            with checkpoints.taking_signals() if checkpoints else nullcontext():
                self._run_until(micros(scenario.warmup_ms), progress)
                self._measure(micros(scenario.duration_ms), progress)
                self._drain(progress)
        except KeyboardInterrupt:
            facts.interrupted = True
        self._close(durable)
        if checkpoints is not None:
            checkpoints.close(not facts.interrupted)

    def _with_live_audit(self, progress: Progress | None, drop_traces: bool | None) -> Progress:
        """No round passes the newest checkpoint, so going back to that cuts nothing that has been audited."""
        audit = LiveAudit(self._folder, len(self._traces), drop_traces, self._write_out)

        def step(now: int, delivered: int) -> None:
            until = now - 2 * self._network.base_timeout
            audit.step(self._checkpoints.behind(until) if self._checkpoints else until)
            if progress:
                progress(now, delivered)

        return step

    def _write_out(self) -> None:
        self._flush()
        self._folder.fault_log(0).unlink(missing_ok=True)
        self._folder.log_faults(self._events)

    def _measure(self, end: int, progress: Progress | None) -> None:
        """Run to the window's end. The speed is kept up to date, for a checkpoint or a stop on the way."""
        start, opened = self._now, time.monotonic()

        def note(now: int, delivered: int) -> None:
            self._facts.speed = (now - start) / 1e6 / (time.monotonic() - opened)
            if progress:
                progress(now, delivered)

        self._run_until(end, note)

    def _drain(self, progress: Progress | None) -> None:
        self._run_until(asking_ends(self._scenario), progress)
        drain = self._draining = self._draining or Drain(self._network, self._now)
        while True:
            healing, runtimes = self._schedule.healing(), enumerate(self._scheduler.runtimes)
            alive = {node: runtime for node, runtime in runtimes if runtime is not None}
            present = [runtime for node, runtime in alive.items() if not self._scheduler.paused[node]]
            drain.changed(min(self._schedule.last_undo, self._now))
            if not healing and all(runtime.site.settled() for runtime in present if runtime.site):
                drain.note_answered(self._now, self._facts.messages + sum(r.messages for r in alive.values()))
            if not healing and (self._now > drain.deadline() or all(r.settled() for r in present)):
                self._draining, self._facts.drain = None, drain.counts
                return
            self._run_until(
                self._step(self._network.base_timeout, NEVER if healing else drain.deadline()), progress
            )
            self._save_if_due()

    def _save_if_due(self) -> None:
        """Only where `run`, if it were called again, would come back to."""
        if (checkpoints := self._checkpoints) is None:
            return
        stopping = checkpoints.stopping
        if checkpoints.due(self._now, stopping):
            checkpoints.save(self, self._now, self._flush)
        if stopping:
            raise KeyboardInterrupt

    def _flush(self) -> dict[int, int]:
        """Returns the number of writes on each disk."""
        for trace in self._traces:
            trace.rotate()
        return {site: disk.save() for site, disk in self._disks.items()}

    def _run_until(self, end: int, progress: Progress | None) -> None:
        while self._now < end:
            while self._schedule.next_time() <= self._now:
                self._apply(*self._schedule.pop()[1:])
            self._boot_all(sorted(self._released), max(self._now, 1))
            self._released.clear()
            until = self._before_next_fault(min(end, self._step(2 * self._network.base_timeout, end)))
            while (died := self._scheduler.run(until, self._shortest_death())) >= 0:
                number = fired_in(self._runtime(died))
                del self._armed[died][number]
                self._fire(number, (died,), self._runtime(died).now)
                until = self._before_next_fault(until)  # which may be this node's restart
            self._now = until
            if progress:
                sites = [self._scheduler.runtimes[site] for site in self._network.endpoints]
                progress(
                    until, self._delivered + sum(s.site.delivered_requests for s in sites if s and s.site)
                )
            if self._draining is None:
                self._save_if_due()

    def _shortest_death(self) -> int:
        waiting = [fault for faults in self._armed.values() for fault in faults.values()]
        return shortest_death(waiting) if waiting else 0

    def _step(self, length: int, limit: int) -> int:
        """The end of the next step of this length or, if nothing is due in it, of all such steps in a row."""
        due, scheduler = self._before_next_fault(limit), self._scheduler
        for node, runtime in enumerate(scheduler.runtimes):
            if runtime is not None and not scheduler.paused[node]:
                due = min(due, runtime.next_due())
                if due < self._now + 2 * length:
                    break
        return self._now + max((due - self._now) // length, 1) * length

    def _before_next_fault(self, time: int) -> int:
        return min(time, self._schedule.next_time())

    def _apply(self, number: int, undo: bool, nodes: tuple[int, ...]) -> None:
        fault = self._scenario.faults[number]
        if undo:
            self._enforce(self._active_faults.change(self._now, number, fault, True, nodes))
        elif fault.when is None:
            self._fire(number, nodes, self._now)
        else:
            for node in nodes:
                self._armed[node][number] = fault
                if self._scheduler.runtimes[node] is not None:
                    arm(self._runtime(node), self._armed[node])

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
        for node in event.nodes:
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
                self._runtime(node).move_to(self._now)
                scheduler.wake(node, self._now)
        for a, b in event.links:
            for node, neighbour in ((a, b), (b, a)):
                if scheduler.runtimes[node] is not None:
                    self._runtime(node).set_link(neighbour, *active_faults.link(node, neighbour))

    def _runtime(self, node: int) -> SimRuntime:
        runtime = self._scheduler.runtimes[node]
        assert runtime is not None
        return runtime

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
        runtime = self._runtime(node)
        if node in self._disks:
            workload = Workload(self._clients[node], self._client_states[node], runtime.skew)
            runtime.make_endpoint(self._disks[node], SiteApplications(node, runtime.trace, workload))
        arm(runtime, self._armed[node])
        self._scheduler.wake(node, runtime.next_due())

    def _make_runtime(self, node: int, boot: int) -> None:
        runtime = self._scheduler.runtimes[node] = SimRuntime(
            self._scheduler, self._planner, node, boot, self._traces[node]
        )
        for neighbour in self._network.spans[node]:
            runtime.set_link(neighbour, *self._active_faults.link(node, neighbour))

    def _kill(self, node: int) -> None:
        runtime = self._scheduler.runtimes[node]
        if runtime is None:
            return
        self._scheduler.runtimes[node] = None
        self._facts.messages += runtime.messages
        self._facts.late_messages += runtime.late_messages
        if runtime.site is not None:
            self._delivered += runtime.site.delivered_requests
            self._facts.refusal_notes |= runtime.site.refusal_notes

    def _close(self, durable: bool = False) -> None:
        facts, usage = self._facts, resource.getrusage(resource.RUSAGE_SELF)
        facts.end = max([self._now, *(trace.now for trace in self._traces)])
        self._write_out()
        for node in range(len(self._traces)):
            self._kill(node)
            seal(self._folder.trace(node), facts.end)
            add_sums(self._folder.trace(node))
        facts.policy_errors = self._planner.mistakes.count
        facts.first_policy_error = self._planner.mistakes.first
        facts.wall_s = time.monotonic() - self._began
        facts.cpu_s = usage.ru_utime + usage.ru_stime
        facts.peak_memory_mb = usage.ru_maxrss / 1024
        if durable:
            self._folder.sync_evidence()
        self._folder.write_facts(facts)
