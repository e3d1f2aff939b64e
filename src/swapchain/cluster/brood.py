"""A host's nodes: starts, signals and watches their processes, and adds up their counters.

A node is *present* while it has a process that is not stopped. That changes only in `_became_present` and
`_became_absent`, whether a fault was injected or real.
"""

import os
import selectors
import signal
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from swapchain.cluster import board
from swapchain.cluster.nursery import Child, Nursery
from swapchain.cluster.orders import Crashed, Dying, Gone, Live, Order, Ready, Refusals, Resumed, StopAsking
from swapchain.cluster.premises import Premises
from swapchain.protocol.ports import NEVER
from swapchain.scenario.model import Fault


class Crash(NamedTuple):
    """A death that no fault caused."""

    cause: str  # follows the node's name
    is_error: bool  # the node failed by itself, and was not ended by a signal


class Brood:
    def __init__(self, premises: Premises, nursery: Nursery, now: Callable[[], int]) -> None:
        self.alive: dict[int, Child] = {}
        self.present: set[int] = set()
        self.stopped: set[int] = set()  # by a signal from outside
        self.booting: set[int] = set()
        self.refusal_notes: dict[str, str] = {}
        self._premises = premises
        self._nursery = nursery
        self._now = now
        self._held: set[int] = set()  # stopped by `pause`
        self._unsent: dict[int, list[Order]] = {}  # a stopped node would let its channel fill up
        self._selector = selectors.DefaultSelector()
        self._selector.register(nursery, selectors.EVENT_READ)
        self._past: Counter[int] = Counter()  # the counts of lives that are over
        self._asking = True
        self._draining = False

    @property
    def paused(self) -> set[int]:
        return self._held | self.stopped

    def start(self, node: int, faults: dict[int, Fault], fresh: bool) -> None:
        self._premises.slot(node)[board.ASK_SETTLED] = self._draining
        child = self.alive[node] = self._nursery.spawn(Live(node, fresh, faults, self._asking))
        self._selector.register(child.channel, selectors.EVENT_READ, node)
        self.booting.add(node)
        self._became_present(node, continued=False)

    def tell(self, node: int, order: Order) -> None:
        if node not in self.present:
            self._unsent.setdefault(node, []).append(order)
            return
        self._premises.slot(node)[board.ORDERS] += 1
        with suppress(ConnectionError):  # it has just died, as `listen` will find
            self.alive[node].channel.send(order)

    def kill(self, nodes: list[int]) -> list[int]:
        """They are dead when this returns their exit codes."""
        for node in nodes:
            self._signal(node, signal.SIGKILL)
        codes = [self._bury(node) for node in nodes]
        self._became_absent(nodes)
        return codes

    def pause(self, nodes: list[int]) -> None:
        self._held.update(nodes)
        for node in nodes:
            self._signal(node, signal.SIGSTOP)
        self._became_absent(nodes)

    def resume(self, node: int) -> None:
        """Undo `pause`, if there was one."""
        if node in self._held:
            self._held.remove(node)
            if node not in self.stopped:
                self._became_present(node, continued=True)
                self._signal(node, signal.SIGCONT)

    def continue_stopped(self) -> None:
        for node in self.stopped:
            self._signal(node, signal.SIGCONT)  # `listen` hears of it as of anybody else's

    def stop_asking(self) -> None:
        self._asking = False
        for node in self.alive.keys() & self._premises.clients.keys():
            self.tell(node, StopAsking())

    def wait(self, seconds: float) -> None:
        """Until there is something to `listen` to. Unlike the other methods, this needs no lock."""
        self._selector.select(seconds)

    def listen(self) -> list[tuple[int, Dying | Crash]]:
        """Take the nodes' reports, notice stops and continues, and return the deaths that `kill` did not cause."""
        deaths: list[tuple[int, Dying | Crash]] = []
        for key, _ in self._selector.select(0):
            if key.data is None:
                self._notice_signals()
                continue
            node: int = key.data
            report = self.alive[node].channel.receive()
            if isinstance(report, Ready):
                self.booting.discard(node)
            elif isinstance(report, Refusals):
                self.refusal_notes |= report.notes
            else:
                (code,) = self.kill([node])
                deaths.append((node, report if isinstance(report, Dying) else _crash(report, code)))
        return deaths

    def column(self, cell: int) -> list[int]:
        """One counter of every node, in the order of their slots."""
        return self._premises.cells[cell :: board.SLOT].tolist()

    def total(self, cell: int) -> int:
        return self._past[cell] + sum(self.column(cell))

    def quiet(self) -> tuple[int, int]:
        """Since when all working nodes have had nothing to do, or NEVER; and until when all have reported."""
        if not self._draining:
            self._draining = True
            for node in self.alive:
                self._premises.slot(node)[board.ASK_SETTLED] = 1
        places = [self._premises.places[node] for node in self.present]
        reported, since = self.column(board.REPORTED), self.column(board.SETTLED_SINCE)
        return (
            max((since[place] or NEVER for place in places), default=0),
            min((reported[place] for place in places), default=NEVER),
        )

    def memory_mb(self) -> float:
        """The proportional set sizes of the host and its children, which count a shared page once."""
        pids = [os.getpid(), *self._nursery.pids()]
        with ThreadPoolExecutor(8) as pool:
            return sum(pool.map(_pss_kb, pids)) / 1024

    def _became_present(self, node: int, continued: bool) -> None:
        """It has been started or continued. After an outside SIGCONT it has already run for a moment."""
        self.present.add(node)
        if continued:
            self.tell(node, Resumed(self._now()))
        for order in self._unsent.pop(node, ()):
            self.tell(node, order)

    def _became_absent(self, nodes: list[int]) -> None:
        """They are dead, or have been sent SIGSTOP. Some may have been absent already."""
        gone = self.present.intersection(nodes)
        self.present -= gone
        for node in gone:
            self._premises.slot(node)[board.LAG] = 0  # or its last report would hold the pace down
            for neighbour in self._premises.planner.network.spans[node].keys() & self.present:
                self.tell(neighbour, Gone(node))

    def _notice_signals(self) -> None:
        """News of a signal may be stale, so each process that it names is looked at."""
        nodes = {child.pid: node for node, child in self.alive.items()}
        for pid in self._nursery.changes():
            node, stopped = nodes.get(pid), _is_stopped(pid)
            if node is None:
                if stopped:  # no fault stops the processes that serve the nodes
                    os.kill(pid, signal.SIGCONT)
            elif stopped:
                if node in self.present:
                    self.stopped.add(node)
                    self._became_absent([node])
            else:
                self.stopped.discard(node)
                if node in self._held:
                    self._signal(node, signal.SIGSTOP)
                elif node not in self.present:
                    self._became_present(node, continued=True)

    def _signal(self, node: int, number: int) -> None:
        os.kill(self.alive[node].pid, number)

    def _bury(self, node: int) -> int:
        child, slot = self.alive.pop(node), self._premises.slot(node)
        self._selector.unregister(child.channel)
        code = self._nursery.reap(child)
        for cell in range(board.SLOT):
            self._past[cell] += slot[cell]
            slot[cell] = 0
        for nodes in (self._held, self.stopped, self.booting):
            nodes.discard(node)
        self._unsent.pop(node, None)
        return code


def _crash(report: object, code: int) -> Crash:
    if isinstance(report, Crashed):
        return Crash(f"crashed:\n{report.words}", True)
    if code < 0:
        return Crash(f"was ended by signal {-code} ({signal.strsignal(-code)})", False)
    return Crash(f"ended with status {code}", True)


def _is_stopped(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[0] == b"T"
    except OSError:
        return False  # it has been reaped meanwhile


def _pss_kb(pid: int) -> int:
    try:
        return int(Path(f"/proc/{pid}/smaps_rollup").read_text().partition("Pss:")[2].split()[0])
    except (OSError, IndexError):
        return 0  # it has died meanwhile
