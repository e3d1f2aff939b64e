"""Schedules the nodes of one process, in exact virtual time."""

from statistics import median_low
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.hardware.trace import Trace
from swapchain.planning.network import DirectedLink
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Event, LinkMessage
from swapchain.protocol.transport.link_repair import LinkRepair
from swapchain.runtime import _allocator
from swapchain.runtime.crash_points import InjectedCrash
from swapchain.runtime.event_queue import EventQueue
from swapchain.runtime.node_runtime import ClassicalChannel, NodeRuntime

# A horizon is so many typical delays, but at most so many of the shortest, which bounds the steps that it takes.
_TYPICAL_DELAYS: Final = 8
_SHORTEST_DELAYS: Final = 32
_NO_SLOT: Final = -1
_MANY_LINKS: Final = 16  # with more, it costs too much to look for the slowest neighbour again after each


class SimScheduler:
    """Takes the node with the earliest event, and brings it a horizon further.

    A node may run until a message could come from a neighbour, so that neighbour is brought forward first.
    The nodes of one district then take many turns in a row, while the processor's caches still hold them.

    If any delay is 0 there is no horizon, and an instant has rounds, as if the delay were very short. What is sent in
    one round arrives in the next. So nodes that act on like causes act together, and none hears of the other first.
    """

    def __init__(self, planner: Planner, nodes: list[int] | None = None) -> None:
        """By default, this process has all the `nodes`."""
        spans = planner.network.spans
        self.nodes: Final = list(range(len(spans))) if nodes is None else nodes
        self.runtimes: list[SimRuntime | None] = [None] * len(spans)  # None if dead or elsewhere
        self.paused = [False] * len(spans)
        # One that sends with no delay must not run ahead either, or what it sends would miss its round.
        self._lookahead: Final = vec[i64](
            [max(min([span.out and span.back for span in near.values()], default=1), 1) for near in spans]
        )
        delays = [span.back for near in spans for span in near.values()] or [0]
        self._horizon: i64 = min(_TYPICAL_DELAYS * median_low(delays), _SHORTEST_DELAYS * min(delays))
        # For each node, a neighbour and the delay from it, then the next neighbour, and so on.
        self._incoming: Final = vec[vec[i64]](
            [vec[i64]([word for span in near.values() for word in (span.far, span.back)]) for near in spans]
        )
        self._done: Final = vec[i64]([NEVER] * len(spans))  # for each node: it has no event here before this
        for node in self.nodes:
            self._done[node] = 0
        self._next_turn: Final = vec[i64]([NEVER] * len(spans))
        self._turns: Final = EventQueue()  # A turn that an earlier one replaces is cancelled.
        self._turn: Final = Event()  # stands for each of them
        self._slots: Final = vec[i64]([_NO_SLOT] * len(spans))  # of each node's turn there
        self._earliest: i64 = 0  # no node has an event before this
        self._latest: i64 = 0  # and for now none may reach this
        self._running: i64 = 0
        self._next_round: Final[list[tuple[SimRuntime, int, LinkMessage, int]]] = []

    def carry(self, sender: i64, receiver: i64, due: i64, message: LinkMessage, tag: i64) -> None:
        far = self.runtimes[receiver]
        if far is None:
            self.carry_elsewhere(sender, receiver, due, message, tag)
        elif due == self._earliest:
            self._next_round.append((far, sender, message, tag))
        else:
            far.deliver(sender, due, message, tag)
            self.wake(receiver, due)

    def carry_elsewhere(self, sender: i64, receiver: i64, due: i64, message: LinkMessage, tag: i64) -> None:
        """The receiver is dead, or in another process."""

    def adopt(self, runtime: "SimRuntime", paused: bool) -> None:
        """One that has been loaded."""
        runtime.scheduler, self.runtimes[runtime.me], self.paused[runtime.me] = self, runtime, paused
        self.wake(runtime.me, runtime.next_due())

    def earliest(self) -> i64:
        """Nothing that this process knows of is due before then."""
        return self._earliest if self._next_round else self._turns.next_due

    def skip_to(self, time: i64) -> None:
        """No process has anything to do before then."""

    def wake(self, node: i64, due: i64) -> None:
        if due < self._next_turn[node]:
            if self._slots[node] != _NO_SLOT:
                self._turns.cancel(self._slots[node])
            self._next_turn[node] = due
            self._slots[node] = self._turns.add(due, node, self._turn)

    def run(self, until: i64, death: i64 = 0) -> int:
        """Handle every event before this time. Returns early with the number of a node that `InjectedCrash`, else -1.

        If one may die, `death` is the shortest that it can last. There is then no horizon, since the others must not
        pass the time of its restart. Nor is there one while most are idle, because bringing those forward would then
        be most of the work.
        """
        _allocator.allocate_directly(True)
        turns = self._turns
        while True:
            if self._next_round and turns.next_due > self._earliest:
                self._begin_round()
            if (due := turns.next_due) >= until:
                return -1
            if turns.take() is None:
                continue
            node = turns.sender
            self._slots[node] = _NO_SLOT
            if due == self._next_turn[node]:
                horizon = self._horizon if self._is_busy() and not death else i64(0)
                ahead = min(self._lookahead[node], death) if death else self._lookahead[node] + horizon
                self._earliest, self._latest = due, min(due + ahead, until)
                try:
                    self._bring(node, self._latest)
                except InjectedCrash:
                    return self._running

    def _begin_round(self) -> None:
        for far, sender, message, tag in self._next_round:
            far.answered_at = self._earliest
            far.deliver(sender, self._earliest, message, tag)
            self.wake(far.me, self._earliest)
        self._next_round.clear()

    def _bring(self, node: i64, goal: i64) -> None:
        """Have a node handle all its events before the goal, and any later ones that are safe."""
        incoming = self._incoming[node]
        safe = self._latest
        while self._earliest + self._lookahead[node] < self._latest:
            safe, slowest = self._latest, i64(0)
            for at in range(0, len(incoming), 2):
                soonest = max(self._done[incoming[at]], self._earliest) + incoming[at + 1]
                if soonest < safe:
                    safe, slowest = soonest, at
            if safe >= goal:
                break
            self._bring(incoming[slowest], goal - incoming[slowest + 1])
            if len(incoming) > 2 * _MANY_LINKS:
                for at in range(0, len(incoming), 2):
                    if max(self._done[incoming[at]], self._earliest) + incoming[at + 1] < goal:
                        self._bring(incoming[at], goal - incoming[at + 1])
        self._take_turn(node, safe)

    def _take_turn(self, node: i64, safe: i64) -> None:
        """No message can come that is due before `safe`."""
        if self._next_turn[node] < safe:
            self._next_turn[node] = NEVER
            runtime = self.runtimes[node]
            if runtime is not None and not self.paused[node]:
                self._running = node
                runtime.advance(safe - 1)
                self.wake(node, runtime.next_due())
        self._done[node] = max(self._done[node], safe)

    def _is_busy(self) -> bool:
        return 4 * self._turns.count() >= len(self.nodes)


class SimRuntime(NodeRuntime):
    def __init__(self, scheduler: SimScheduler, planner: Planner, me: int, boot: int, trace: Trace) -> None:
        self.scheduler = scheduler
        super().__init__(planner, me, boot, trace)

    def make_channel(self, repair: LinkRepair, span: DirectedLink) -> ClassicalChannel:
        return _SimChannel(self, repair, span)

    def deliver(self, sender: i64, due: i64, message: LinkMessage, tag: i64) -> None:
        self._events.add_tagged(due, sender, message, tag)

    def lose_in_flight(self, neighbour: i64) -> None:
        self._events.cancel_from(neighbour)


class _SimChannel(ClassicalChannel):
    def __init__(self, runtime: SimRuntime, repair: LinkRepair, span: DirectedLink) -> None:
        super().__init__(runtime, repair, span)
        self._sender: Final = runtime

    def carry(self, due: i64, message: LinkMessage, tag: i64) -> None:
        self._sender.scheduler.carry(self._sender.me, self.neighbour, due, message, tag)
