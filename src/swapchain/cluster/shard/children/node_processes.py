"""A host's nodes: starts, signals and watches their processes, and adds up their counters.

A node is *present* while it has a process that is not stopped. That changes only in `_became_present` and
`_became_absent`, whether a fault was injected or real.
"""

import os
import selectors
import signal
from collections import Counter
from collections.abc import Container, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from time import clock_gettime
from typing import Final, NamedTuple

from swapchain.cluster import counter_layout
from swapchain.cluster.clock import _dispatch
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.child_messages import (
    Backlog,
    Command,
    Crashed,
    Dying,
    Mistake,
    Ready,
    Refusals,
    Save,
    Saved,
    SharePages,
    StartNode,
    StopAsking,
)
from swapchain.cluster.control.fork_server import Child, ForkServer
from swapchain.cluster.shard.children.backlogs import Backlogs
from swapchain.cluster.shard.children.older_traces import mark_if_lost, watch_traces
from swapchain.cluster.shard_context import ShardContext
from swapchain.cores import usable_cores
from swapchain.formats.scenario_model import Fault
from swapchain.own_process import pss_kb

_MOST_SAMPLED: Final = 40
_SAVING_A_CORE: Final = 4  # nodes


class Crash(NamedTuple):
    """A death that no fault caused."""

    cause: str  # follows the node's name
    is_error: bool  # the node failed by itself, and was not ended by a signal


class NodeProcesses:
    def __init__(self, context: ShardContext, fork_server: ForkServer, time: Timekeeper) -> None:
        self.alive: dict[int, Child] = {}
        self.present: set[int] = set()
        self.stopped: set[int] = set()  # by a signal from outside
        self.booting: set[int] = set()
        self.loading: set[int] = set()  # those of them that come from a checkpoint
        self.refusal_notes: dict[str, str] = {}
        self.first_mistake: str | None = None
        self.saved: dict[int, Saved | None] = {}  # the answers to the last `save`
        self._saving = 0  # its time
        self._to_save: list[int] = []  # those that it has yet to ask, from the last
        self._context = context
        self._fork_server = fork_server
        self._time = time
        self._bounds = context.bounds
        self._held: set[int] = set()  # stopped by `pause`
        self._died: dict[int, int] = {}  # when, for those that have said so
        self._unsent: dict[int, dict[type, Command]] = {}  # to a stopped node: the last command of each kind
        self._backlogs = Backlogs(context)
        self._selector = selectors.DefaultSelector()
        self._selector.register(fork_server, selectors.EVENT_READ)
        self._selector.register(self._bounds.alert, selectors.EVENT_READ)
        self._past: Counter[int] = Counter()  # the counts of incarnations that have ended
        self._has_started = False
        self._asking = True
        self._ask_settled = 0

    @property
    def paused(self) -> set[int]:
        return self._held | self.stopped

    def start(self, faults: dict[int, dict[int, Fault]], fresh: bool, saved: Container[int] = ()) -> None:
        """Start each of these nodes, with the faults that it must carry out. The `saved` ones are loaded."""
        context = self._context
        commands = [
            StartNode(node, 0 if fresh else self.earliest_change([node]), its, self._asking, node in saved)
            for node, its in faults.items()
        ]
        if self._has_started:
            for command in commands:
                mark_if_lost(context, command.node, command.boot)
        else:
            watch_traces(context)
            self._has_started = True
        for node in faults:
            context.slot(node)[counter_layout.ASK_SETTLED] = self._ask_settled
        children = self._fork_server.spawn_all(
            [(command, context.inboxes_for(command.node)) for command in commands]
        )
        for command, child in zip(commands, children, strict=True):
            self.alive[command.node] = child
            self._died.pop(command.node, None)
            self._selector.register(child.pipe, selectors.EVENT_READ, command.node)
            self.booting.add(command.node)
            if command.saved:
                self.loading.add(command.node)
            self._became_present(command.node, command.boot)

    def tell(self, node: int, command: Command) -> None:
        if node not in self.present:
            self._unsent.setdefault(node, {})[type(command)] = command
        else:
            self._send(node, command)

    def save(self, time: int) -> None:
        """Begin what `save_more` does. Sites go first, since they take longest."""
        self._saving, self.saved = time, {}
        self._to_save = sorted(self.alive, key=self._context.clients.__contains__)

    def save_more(self) -> bool:
        """Returns whether all have answered. All at once would starve the host, which would then count as lost.

        A paused node runs for as long as it takes, but stays absent, and so handles no event.
        """
        room = _SAVING_A_CORE * usable_cores() - sum(its is None for its in self.saved.values())
        for _ in range(min(room, len(self._to_save))):
            self.saved[node := self._to_save.pop()] = None
            self._send_backlog(node)
            self._send(node, Save(self._saving))
            if node in self._held:
                self._signal(node, signal.SIGCONT)
        return not self._to_save and all(self.saved.values())

    def carry_on(self, counts: dict[int, int]) -> None:
        """Add those of a checkpoint."""
        self._past.update(counts)

    def _send(self, node: int, command: Command) -> None:
        """It never waits, since the node may be stopped, or asleep until it is woken.

        A node that is woken at once runs on the core that it is tied to, and one core may have half of all nodes.
        So for long work it queues, and any core may take it.
        """
        self._context.slot(node)[counter_layout.COMMANDS] += 1
        self.alive[node].pipe.post(command)
        self._pump(node)
        if isinstance(command, Save | SharePages) and node in self.present:
            _dispatch.queue(self._context.places[node], 0)
        else:
            self._bounds.wake(self._context.places[node])

    def _pump(self, node: int) -> None:
        pipe = self.alive[node].pipe
        self._selector.modify(pipe, selectors.EVENT_READ | selectors.EVENT_WRITE * pipe.pump(), node)

    def _send_backlog(self, node: int) -> None:
        if batches := self._backlogs.take(node):
            self._send(node, Backlog(batches))

    def kill(self, nodes: list[int], at_the_end: bool = False) -> list[int]:
        """They are dead when this returns their exit codes. `at_the_end`, the caller sees to their traces."""
        for node in nodes:
            self._signal(node, signal.SIGKILL)
        codes = [self._reap(node) for node in nodes]
        for node in () if at_the_end else nodes:
            mark_if_lost(self._context, node, self.earliest_change([node]))
        self._became_absent(nodes)
        return codes

    def pause(self, nodes: list[int]) -> None:
        """One that is loading is absent at once, but stopped only later: a kill must find its write under way."""
        self._held.update(nodes)
        for node in set(nodes) - self.loading:
            self._signal(node, signal.SIGSTOP)
        self._became_absent(nodes)

    def resume(self, node: int) -> None:
        """Undo `pause`, if there was one."""
        if node in self._held:
            self._held.remove(node)
            if node not in self.stopped:
                self._became_present(node, self.earliest_change([node]))
                self._signal(node, signal.SIGCONT)

    def continue_stopped(self) -> None:
        for node in self.stopped:
            self._signal(node, signal.SIGCONT)  # `listen` hears of it as of anybody else's

    def earliest_change(self, nodes: Iterable[int]) -> int:
        """The time at which a death, a pause or a start of these nodes counts, if it is done now."""
        return max([self._time.now(), *(self.stopped_at(node) for node in nodes)])

    def stopped_at(self, node: int) -> int:
        """An absent node has done nothing at this time or later, and its disk has no write of such a time."""
        slots, acted = (
            self._context.slots,
            self._died.get(node, self._bounds.progress(self._context.places[node])),
        )
        return max(acted, slots.last_time(slots.of[node]) if node in slots.of else -1) + 1

    def skip_to(self, time: int) -> None:
        """All go on from this time, as after a pause."""
        for node in self.present:
            self._bounds.join(self._context.places[node], time)

    def drain(self, stop_asking: bool) -> None:
        """From now on, `unsettled` is kept up to date. At first it has only the sites whose clients are."""
        self._asking = not stop_asking
        for site in self._context.clients.keys() & self.alive if stop_asking else ():
            self.tell(site, StopAsking())
        self._ask(counter_layout.OF_CLIENTS)

    def ask_all(self) -> None:
        """From its next turn on, each node answers for all that it holds."""
        self._ask(counter_layout.OF_NODE)

    def _ask(self, about: int) -> None:
        self._ask_settled = about
        for node in self._asked().intersection(self.alive):
            self._context.slot(node)[counter_layout.ASK_SETTLED] = about
            if node in self.present:
                self._bounds.wake(self._context.places[node])

    def _asked(self) -> set[int]:
        context = self._context
        return set(context.places if self._ask_settled == counter_layout.OF_NODE else context.clients)

    def wait(self, seconds: float) -> None:
        """Until there is something to `listen` to, or the nodes have reached their limit. It needs no lock."""
        self._selector.select(seconds)

    def listen(self) -> list[tuple[int, Dying | Crash]]:
        """Take the nodes' reports, notice stops and continues, and return the deaths that `kill` did not cause."""
        deaths: list[tuple[int, Dying | Crash]] = []
        saving = {
            node for node in self._held if not self.saved.get(node, True)
        }  # they read their own inboxes
        self._backlogs.collect(self.present | saving, self.alive)
        for key, ready in self._selector.select(0):
            if key.fd == self._bounds.alert:
                os.eventfd_read(key.fd)
                continue
            if key.data is None:
                self._notice_signals()
                continue
            node: int = key.data
            if ready & selectors.EVENT_WRITE:
                self._pump(node)
            if not ready & selectors.EVENT_READ:
                continue
            report = self.alive[node].pipe.receive()
            if isinstance(report, Ready):
                self.booting.discard(node)
                if node in self.loading and node in self._held:
                    self._signal(node, signal.SIGSTOP)
                self.loading.discard(node)
            elif isinstance(report, Saved):
                if report.time == self._saving:
                    self.saved[node] = report
                    if node in self._held:
                        self._signal(node, signal.SIGSTOP)
            elif isinstance(report, Refusals):
                self.refusal_notes |= report.notes
            elif isinstance(report, Mistake):
                self.first_mistake = self.first_mistake or report.text
            else:
                if isinstance(report, Dying):  # nobody may go on until it is known when the node is back
                    self._time.hold_at(report.time)
                    self._died[node] = report.time
                (code,) = self.kill([node])
                if code == -signal.SIGPROF:  # the last resort against a policy that does not return
                    self._context.planner.mistakes.give_up()
                deaths.append((node, report if isinstance(report, Dying) else _crash(report, code)))
        return deaths

    def column(self, cell: int) -> list[int]:
        """One counter of every node, in the order of their slots."""
        return self._context.cells[cell :: counter_layout.SLOT].tolist()

    def total(self, cell: int) -> int:
        return self._past[cell] + sum(self.column(cell))

    def unsettled(self) -> list[int]:
        settled, places = self.column(counter_layout.SETTLED), self._context.places
        return sorted(n for n in self._asked() & self.present if settled[places[n]] != self._ask_settled)

    def answers_due(self) -> bool:
        """Whether some of the `unsettled` have yet to say so."""
        settled, places = self.column(counter_layout.SETTLED), self._context.places
        return any(abs(settled[places[n]]) != self._ask_settled for n in self._asked() & self.present)

    def awake(self) -> list[int]:
        awake = set(self._bounds.awake())
        return [node for node, place in self._context.places.items() if place in awake]

    def cpu_s(self) -> dict[int, float]:
        """So far, by process. For any thread."""
        used = {}
        for child in list(self.alive.values()):
            with suppress(OSError):  # it has been reaped meanwhile
                used[child.pid] = clock_gettime(~child.pid << 3 | 2)  # as `clock_getcpuclockid` names it
        return used

    def memory_mb(self) -> float:
        """The proportional set sizes of the host and its children, which count a shared page once.

        Reading one takes milliseconds, so a sample stands for many relays, and another for many sites.
        Each is spread evenly from the quietest to the busiest.
        """
        context, alive, messages = self._context, self.alive.copy(), self.column(counter_layout.MESSAGES)
        nodes = sorted(alive, key=lambda node: messages[context.places[node]])
        sites = [alive[node].pid for node in nodes if node in context.clients]
        relays = [alive[node].pid for node in nodes if node not in context.clients]
        others = list({os.getpid(), *self._fork_server.pids()}.difference(sites, relays))
        with ThreadPoolExecutor(8) as pool:
            total = float(sum(pool.map(pss_kb, others)))
            for pids in filter(None, (sites, relays)):
                count = min(len(pids), _MOST_SAMPLED)
                sample = [pids[(2 * number + 1) * len(pids) // (2 * count)] for number in range(count)]
                total += sum(pool.map(pss_kb, sample)) * len(pids) / count
        return total / 1024

    def _became_present(self, node: int, time: int) -> None:
        """It has been started or continued. After an outside SIGCONT it has already run for a moment."""
        self.present.add(node)
        for command in self._unsent.pop(node, {}).values():
            self._send(node, command)
        self._send_backlog(node)
        self._bounds.join(self._context.places[node], time)

    def _became_absent(self, nodes: list[int]) -> None:
        """They are dead, or have been sent SIGSTOP. Some may have been absent already."""
        gone = self.present.intersection(nodes)
        self.present -= gone
        if gone:
            self._bounds.leave([self._context.places[node] for node in gone])

    def _notice_signals(self) -> None:
        """A report of a signal may be stale, so each process that it names is looked at."""
        nodes = {child.pid: node for node, child in self.alive.items()}
        for pid in self._fork_server.changes():
            node, stopped = nodes.get(pid), _is_stopped(pid)
            if node is None:
                if stopped:  # no fault stops the processes that serve the nodes
                    os.kill(pid, signal.SIGCONT)
            elif stopped:
                if node in self.present:
                    self.stopped.add(node)
                    self._became_absent([node])
                else:  # it ran while it was absent, as for a checkpoint, and may have been about to wake another
                    self._bounds.leave([self._context.places[node]])
            else:
                self.stopped.discard(node)
                if node in self._held:
                    if self.saved.get(node, True) and node not in self.loading:
                        self._signal(node, signal.SIGSTOP)
                elif node not in self.present:
                    self._became_present(node, self.earliest_change([node]))

    def _signal(self, node: int, number: int) -> None:
        os.kill(self.alive[node].pid, number)

    def _reap(self, node: int) -> int:
        child, slot = self.alive.pop(node), self._context.slot(node)
        self._selector.unregister(child.pipe)
        _dispatch.forget(self._context.places[node])
        code = self._fork_server.reap(child)
        for cell in range(counter_layout.TRACE_TIME):
            self._past[cell] += slot[cell]
            slot[cell] = 0
        for nodes in (self._held, self.stopped, self.booting, self.loading):
            nodes.discard(node)
        self._unsent.pop(node, None)
        self.saved.pop(node, None)
        if node in self._to_save:
            self._to_save.remove(node)
        return code


def _crash(report: object, code: int) -> Crash:
    if isinstance(report, Crashed):
        return Crash(f"crashed:\n{report.message}", True)
    if code < 0:
        return Crash(f"was ended by signal {-code} ({signal.strsignal(-code)})", False)
    return Crash(f"ended with status {code}", True)


def _is_stopped(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[0] == b"T"
    except OSError:
        return False  # it has been reaped meanwhile
