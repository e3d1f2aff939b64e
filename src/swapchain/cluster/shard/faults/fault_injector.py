"""Carries out faults on this machine's nodes with real signals, and logs them.

No fault is carried out twice, though a shard may start with an old log or none. A fault that waits for a moment is in
the map as fired before a disk is touched. And a rollback is a write, so a site's disk shows whether it has had one.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby
from operator import itemgetter
from time import monotonic

from msgspec.structs import replace

from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.child_messages import Faults
from swapchain.cluster.map import Fired
from swapchain.cluster.shard.children.node_processes import Crash, NodeProcesses
from swapchain.cluster.shard.children.write_log_service import WriteLogService
from swapchain.cluster.shard.faults.fault_log import FaultLog, read_live_faults, write_live_faults
from swapchain.cluster.shard.faults.lost_disks import LostDisks
from swapchain.cluster.shard.faults.real_faults import RealFaults
from swapchain.cluster.shard_context import ShardContext
from swapchain.errors import RunFailed
from swapchain.files.space import announced_full, is_passing
from swapchain.formats.folder import FaultEvent
from swapchain.formats.scenario_model import Fault, micros
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.faults import ActiveFaults, FaultSchedule, disk_kept_until, on_links, span_of

_LINKS = -1  # stands for the nodes of a fault on links, which takes hold and lets go as a whole
_HEAL = 1 << 62  # stands for a heal in the schedule, where it follows the faults of its own time


class FaultInjector:
    def __init__(
        self, context: ShardContext, processes: NodeProcesses, time: Timekeeper, write_log: WriteLogService
    ) -> None:
        network = context.planner.network
        self.fault_set = read_live_faults(context.folder)  # until the nodes start, and from then on the map's
        self.log = FaultLog(context.folder, context.number)
        self.real = RealFaults(context, processes, self.log)
        self.lost_disks = LostDisks(context, processes, time, write_log, self.real)
        self.applied_until = 0
        self.active = False  # between the start of the nodes and their end
        self.faults: dict[int, Fault] = {}
        self.schedule = FaultSchedule((), None if context.config.options.stay_up else network.scenario)
        self._context = context
        self._processes = processes
        self._time = time
        self._write_log = write_log
        self._active = ActiveFaults(network)
        self._held: set[tuple[int, int]] = set()  # a fault, and a node that it holds now
        self._fired: set[tuple[int, int]] = set()
        # For each node, the faults that it carries out itself.
        self._local_faults: dict[int, dict[int, Fault]] = {node: {} for node in context.places}
        self._began = -1  # when this host started its nodes, unless that was the run's very first start
        self.healed = -1  # the last heal that has been carried out
        self._scheduled_heals: set[int] = set()
        # Each is a site, the time that it keeps, and the fault's time.
        self._rollbacks: list[tuple[int, int, int]] = []

    def start_nodes(self, fresh: bool, saved: set[int]) -> None:
        """Faults that held nodes when this folder was last used go on holding them, for as long as they would have."""
        context = self._context
        self._began = -1 if fresh else self._time.now()
        if (known := context.feed.map().faults) != self.fault_set:
            write_live_faults(context.folder, known)
        self.fault_set = known
        self.faults = dict(enumerate(context.config.scenario.faults)) | known.faults
        self.real.end_earlier()
        if 0 < context.shard.served <= (restart := context.feed.map().restart).epoch:
            self.real.note_restart(context.places, restart.time, self._time.origin)
        self._replay_log(self.log.earlier)
        self._replay_map(context.feed.map().fired)
        if context.config.options.stay_up and not fresh:
            self.lost_disks.vouch_for_the_rest(self.faults.values())
        self._activate(list(self.faults))
        from_checkpoint = bool(context.config.resume_at)
        if not from_checkpoint:  # which was saved before the faults of its own time
            self._apply_due()
        self.active = True
        # Endpoints come first, since they have routes to plan.
        nodes = sorted(context.places, key=lambda node: node not in context.clients)
        starting = {node: self._local_faults[node] for node in nodes if self._may_run(node) or node in saved}
        self._processes.start(starting, fresh and not from_checkpoint, saved)
        self._processes.pause([node for node in saved if self._active.paused(node)])

    def first_free(self) -> int:
        """The lowest number for a new fault. The log may name one that has been lost."""
        named = [*self.faults, *(event.fault for event in self.log.earlier)]
        return max(max(named, default=-1) + 1, self.fault_set.used_until)

    def follow_map(self) -> None:
        """Take in the live faults that are new to this shard."""
        map, report, before = self._context.feed.map(), self._context.report, self.fault_set
        if report.fired:
            report.fired = tuple(each for each in report.fired if each not in map.fired)
        if self.active and map.faults is not before:
            self.fault_set = map.faults
            new = {
                number: fault for number, fault in map.faults.faults.items() if number not in before.faults
            }
            if heals := map.faults.heals() - before.heals():
                self._processes.continue_stopped()
            if new or heals:
                self.log.note_live(map.faults)
                self.faults |= new
                self._activate(list(new))
                self._apply_due()

    def healing(self) -> bool:
        return bool(self.schedule.awaited_undos()) or self.real.healing()

    def last_undo(self) -> int:
        """The time of the last one that has come, or that the drain waits for."""
        return self.schedule.last_undo()

    def rolling_back(self) -> bool:
        return bool(self._rollbacks or self.lost_disks.unmended)

    def holds_time(self) -> bool:
        """Without outside clients, time waits for a rollback that a failing disk keeps waiting."""
        return bool(self._rollbacks) and not self._context.config.options.stay_up

    def next_stop(self) -> int:
        """The nodes may go on until just before this time."""
        return self._time.now() if self.holds_time() else self.schedule.next_time()

    def next_heal(self) -> int:
        return min((time for time in self._scheduled_heals if time > self.healed), default=NEVER)

    def seconds_until_due(self) -> float:
        """Of wall time, until a crashed node is to be restarted."""
        return self.real.next_restart() - monotonic()

    def skip_to(self, time: int) -> None:
        """Other machines have gone on without this one."""
        self.real.note_skip(self._time.reached(), time)
        self._processes.skip_to(time)
        self._time.skip_to(time)

    def poll(self) -> None:
        """See to what has happened to the nodes, and to all that is due."""
        self.follow_map()
        for node, report in self._processes.listen():
            if isinstance(report, Crash) and self.lost_disks.doubts(node):
                self.lost_disks.stopped(node)
            elif isinstance(report, Crash):
                self.real.crashed(node, *report)
            elif self._local_faults[node].pop(report.fault, None):
                self._report_if_fired(report.fault, node, report.time)
                self._change(report.fault, False, (node,), report.time)
            else:  # the fault was healed just too late
                self._enforce(node)
        for site in self.lost_disks.poll():
            self._enforce(site)
        self.real.note_stops(self._processes.stopped)
        self._apply_due()
        for node in self.real.take_due():
            self._enforce(node)
        self.log.flush()
        self._roll_back()

    def in_force(self) -> dict[int, Fault]:
        """As they were given, though this shard may carry out only the rest of one."""
        given = dict(enumerate(self._context.config.scenario.faults)) | self.fault_set.faults
        return {number: given[number] for number in sorted({n for n, _ in self._held} | self.armed().keys())}

    def held(self) -> dict[int, list[int]]:
        """By fault, the nodes that it keeps from running."""
        return _by_fault((number, node) for number, node in self._held if node != _LINKS)

    def armed(self) -> dict[int, list[int]]:
        """By fault, the nodes at which it waits for its moment."""
        now = self._time.now()
        return _by_fault(each for each in self._waiting() if span_of(self.faults[each[0]])[0] <= now)

    def paused(self) -> set[int]:
        """Also those whose pause began on another machine, and which have no process yet."""
        active = self._active
        return {node for node in self._context.places if active.paused(node) and not active.dead(node)}

    def taken_hold(self) -> list[int]:
        """The live faults whose time the nodes have reached."""
        return [n for n, fault in self.fault_set.faults.items() if micros(fault.at_ms) <= self.applied_until]

    def _waiting(self) -> set[tuple[int, int]]:
        return {(n, node) for node, its in self._local_faults.items() for n in its if its[n].when}

    def _activate(self, numbers: list[int]) -> None:
        """A heal waits for its time, so that a resumed run repeats it. A cluster that stays up never goes back."""
        heals, at_once = self.fault_set.heals(), self._context.config.options.stay_up
        past = max([self.healed, *(time for time in heals if at_once or time < self._time.now())])
        self._tell({node for n in numbers if span_of(self.faults[n])[0] > past for node in self._plan(n)})
        self._heal(past)
        for time in heals - self._scheduled_heals:
            if time > past:
                self.schedule.add(time, _HEAL, False, ())
        self._scheduled_heals = heals

    def _apply_due(self) -> None:
        reached = self._time.reached()
        if not self._time.is_held():
            while self.schedule.next_time() <= reached:
                time, number, undo, nodes = self.schedule.pop()
                if number == _HEAL:
                    self._heal(time)
                else:
                    self._change(number, undo, nodes, time if nodes == (_LINKS,) else None)
            self.applied_until = reached
        self.log.flush()

    def _replay_log(self, events: list[FaultEvent]) -> None:
        lasting: dict[tuple[int, int], int] = {}
        for event in events:
            if event.fault in self.faults:
                for node in (_LINKS,) if on_links(self.faults[event.fault]) else event.nodes:
                    self._fired.add((event.fault, node))
                    lasting[event.fault, node] = event.time
                    if event.undone:
                        del lasting[event.fault, node]
                    else:
                        self._report_if_fired(event.fault, node, event.time)
        together: dict[tuple[int, int], tuple[int, ...]] = defaultdict(tuple)  # so that one event ends them
        for (number, node), time in lasting.items():
            together[time, number] += (node,)
        for (time, number), nodes in together.items():
            self._hold(time, number, False, nodes)
            self.schedule.fired(time, number, self.faults[number], nodes)
            if self._context.serves and micros(self.faults[number].at_ms) > self.fault_set.healed:
                self._plan_rollbacks(number, nodes, time, time)

    def _report_if_fired(self, number: int, node: int, time: int) -> None:
        if self._context.serves and self.faults[number].when:
            self._context.report.fired += ((number, node, time),)

    def _replay_map(self, fired: Iterable[Fired]) -> None:
        """These have caught their nodes, perhaps on another machine."""
        for number, node, time in fired:
            if node in self._local_faults and (number, node) not in self._fired:
                self._fired.add((number, node))
                start, end = span_of(self.faults[number])
                if start > self.fault_set.healed and time + end - start > self._began:
                    self._change(number, False, (node,), time)

    def _plan(self, number: int) -> set[int]:
        """Schedule what is still to come of a fault. Returns the nodes that must know of it."""
        fault = self.faults[number]
        start, end = span_of(fault)
        targets = (_LINKS,) if on_links(fault) else [n for n in fault.nodes if n in self._local_faults]
        nodes = tuple(node for node in targets if (number, node) not in self._fired)
        if nodes and not (fault.when or on_links(fault)) and start <= self._began < end:
            self.faults[number] = self._rest_of(fault, nodes)
        if nodes and fault.when is None and end > self._began:  # or it came and went while this host was down
            self.schedule.add(start, number, False, nodes)
        if on_links(fault):
            runners = {
                node for link in self._active.links_of(fault) for node in link
            } & self._local_faults.keys()
        else:
            runners = {node for node in nodes if fault.when or node in self._context.clients}
        for node in runners:
            self._local_faults[node][number] = fault
        return runners

    def _rest_of(self, fault: Fault, nodes: tuple[int, ...]) -> Fault:
        """It began before this shard did. It holds its nodes until its time is up, and may have done the rest."""
        start, end = span_of(fault)
        owed = any(self._write_log.last_time(site) < start for site in self._context.clients.keys() & nodes)
        left_ms = None if fault.for_ms is None else (end - self._began) / 1000
        return replace(fault, do=fault.do if owed or fault.do == "pause" else "kill", for_ms=left_ms)

    def _heal(self, time: int) -> None:
        if time <= self.healed:
            return
        self.healed = time
        over = {number for number, fault in self.faults.items() if micros(fault.at_ms) <= time}
        self.schedule.forget(over, time)
        runners = {node for node, local_faults in self._local_faults.items() if over & local_faults.keys()}
        for node in runners:
            its = self._local_faults[node]
            self._local_faults[node] = {n: fault for n, fault in its.items() if n not in over} | {
                n: _ended(its[n], min(time, self._time.now())) for n in over & its.keys() if on_links(its[n])
            }
        self._tell(runners)
        for number in sorted(over):
            if nodes := tuple(sorted(node for n, node in self._held if n == number)):
                self._change(number, True, nodes, None)

    def _tell(self, nodes: set[int]) -> None:
        for node in nodes & self._processes.alive.keys():
            self._processes.tell(node, Faults(self._local_faults[node]))

    def _hold(self, time: int, number: int, undo: bool, nodes: tuple[int, ...]) -> FaultEvent:
        self._held ^= {(number, node) for node in nodes}
        return self._active.change(time, number, self.faults[number], undo, nodes)

    def _change(self, number: int, undo: bool, nodes: tuple[int, ...], time: int | None) -> None:
        """`time` is given if the nodes have done it themselves, and it only remains to be logged."""
        context, processes, fault = self._context, self._processes, self.faults[number]
        event = self._hold(self._time.now() if time is None else time, number, undo, nodes)
        if not on_links(fault):
            killed = [node for node in nodes if self._active.dead(node) and node in processes.alive]
            processes.kill(killed)
            if fault.write_survives and not undo:
                for site in context.clients.keys() & (nodes if fault.when else killed):
                    context.slots.hand_over(context.slots.of[site])
            for node in nodes:
                self._enforce(node)
        if not undo:
            if time is None:  # stamped once it has taken hold, so that no act of a dead node comes later
                event.time = processes.earliest_change(nodes)
            self.schedule.fired(event.time, number, fault, nodes)
        self.log.append(event)
        if not undo:
            self._plan_rollbacks(number, nodes, span_of(fault)[0] if time is None else time, event.time)
            self._roll_back()

    def _plan_rollbacks(self, number: int, nodes: Iterable[int], due: int, time: int) -> None:
        """If the fault was `due` before this shard began, a site that has written since then has had its rollback."""
        if (kept := disk_kept_until(self.faults[number])) is not None:
            for site in self._context.clients.keys() & nodes:
                if due > self._began or self._write_log.last_time(site) < due:
                    self._rollbacks.append((site, kept, max(time, self._began)))

    def _roll_back(self) -> None:
        """On a full or failing disk the rollbacks wait, in order, and their sites stay dead meanwhile."""
        while self._rollbacks and not (self._context.report.fired or announced_full()) and self.log.flush():
            site, kept, time = self._rollbacks[0]
            try:
                if not self._write_log.roll_back(site, kept, time):
                    return
            except (OSError, sqlite3.Error) as error:
                if is_passing(error):
                    return
                raise
            del self._rollbacks[0]
            self._enforce(site)

    def _may_run(self, node: int) -> bool:
        held = self._active.paused(node) or self._active.dead(node) or node in self.real.down
        held |= node in self.lost_disks.unmended
        return not held and all(site != node for site, _, _ in self._rollbacks)

    def _enforce(self, node: int) -> None:
        processes = self._processes
        if node not in processes.alive:
            if self.active and self._may_run(node):
                if (slot := self._context.slots.of.get(node)) is not None:
                    self._context.slots.empty(slot)
                try:
                    processes.start({node: self._local_faults[node]}, False)
                except (RunFailed, OSError) as error:
                    self.real.crashed(node, f"could not be restarted: {error}", True)
        elif self._active.paused(node):
            processes.pause([node])
        else:
            processes.resume(node)


def _by_fault(pairs: Iterable[tuple[int, int]]) -> dict[int, list[int]]:
    return {number: [node for _, node in its] for number, its in groupby(sorted(pairs), itemgetter(0))}


def _ended(fault: Fault, time: int) -> Fault:
    """A healed fault on a link stays known, since a node that is paused has yet to lose what it took."""
    start, end = span_of(fault)
    return replace(fault, for_ms=max(min(end, time) - start, 0) / 1000)
