"""Making link pairs again and again: this node's side of one link of a circuit.

The side reserves a memory for each slot on which it tries. The hardware knows which tries would work, so the side
sleeps through the ticks at which none does. A try that the other side has not heralded in time made no link pair.
"""

from typing import Final

from mypy_extensions import mypyc_attr

from swapchain.planning.tries import MOST_TRIES
from swapchain.protocol.circuit.plan import SidePlan
from swapchain.protocol.circuit_messages import CircuitHerald, SegmentLost, SwapResult
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer


class SideListener(Timer):
    """The role that a `CircuitSide` reports to."""

    def __init__(self, context: NodeContext, circuit: int) -> None:
        super().__init__()
        self.context: Final = context
        self.circuit: Final = circuit

    def on_linked(self, now: int, side: "CircuitSide", memory: int, link_pair: SwapResult) -> None:
        """A half is heralded. It counts against the side's quota until `on_freed`."""
        raise NotImplementedError

    def decide(self, now: int) -> None:
        """Act on whatever has changed."""
        raise NotImplementedError


@mypyc_attr(acyclic=True)
class _Loads:
    """The memories of one tick that await a herald."""

    def __init__(self, time: int, first: int) -> None:
        self.time: Final = time
        self.named: Final = first  # the tick's first try, which is what a herald names
        self.first = first  # the try of `memories[0]`
        self.memories: Final[list[int]] = []


class CircuitSide(Timer):
    """Its ticks are a period apart, from `start` until before `end`."""

    def __init__(self, owner: SideListener, plan: SidePlan, start: int, end: int) -> None:
        super().__init__()
        self.plan: Final = plan
        self.quota = 0  # memories, whether they try or hold a half
        self.borrowed = 0  # from the other side's quota; negative if lent
        self.held = 0
        self.linked = 0  # all the halves that it has made, of which a `measure` end holds none
        self.paused = False
        self._owner: SideListener | None = owner
        self._context: Final = owner.context
        self._circuit: Final = owner.circuit
        self._start: Final = start
        self._end: Final = end
        self._tries: Final = owner.context.pool.device.tries(owner.circuit, plan.quantum_link)
        self._reserved: Final[list[int]] = []
        self._newly_reserved = 0  # so many of those were not free before `_reserved_at`
        self._reserved_at = 0
        # Oldest first. Clock error can delay a herald past the next tick.
        self._awaiting: Final[list[_Loads]] = []
        self._loaded = 0  # their memories
        self._heard: CircuitHerald | None = None  # the latest
        self._given_up = (0, 0)  # the range of the last tries that had no herald
        self._suspect_from = start + self._context.network.base_timeout // 2

    def on_herald(self, now: int, herald: CircuitHerald) -> None:
        self._suspect_from = now + self._context.network.base_timeout // 2
        if self._heard is None or herald.attempt > self._heard.attempt:
            self._heard = herald
        self._resolve(now, herald)
        if self._given_up[0] == herald.attempt:
            # It is late, and the other side may take these for link pairs.
            for attempt in range(herald.attempt, min(self._given_up[1], herald.attempt + herald.count)):
                self.plan.port.send(SegmentLost(self._circuit, attempt))
            self._given_up = (0, 0)

    def on_named(self, now: int, attempt: int) -> None:
        """A message about a try shows that the other side loaded it, as its herald would have."""
        for loads in self._awaiting:
            if loads.first <= attempt < loads.first + len(loads.memories):
                self._link(now, loads, attempt + 1)
                self.refill(now)
                return

    def on_freed(self, now: int) -> None:
        self.held -= 1
        self.refill(now)

    def refill(self, now: int) -> None:
        """Reserve or give back memories to suit the quota, and wait for the next tick at which something happens."""
        if self._owner is None:
            return
        context, reserved = self._context, self._reserved
        if now < self._start - 1:
            context.runtime.set_timer(self, self._start - 1)
            return
        tick = self._next_tick(now)
        trying = (
            now < self._end and tick != NEVER and not self.paused
        )  # tries that will fail take memories too
        wanted = min(self.plan.width, self.quota + self.borrowed - self.held) - self._loaded if trying else 0
        if self._reserved_at != now:
            self._reserved_at, self._newly_reserved = now, 0
        while len(reserved) > max(wanted, 0):
            context.pool.unreserve(reserved.pop())
            self._newly_reserved = max(self._newly_reserved - 1, 0)
        while len(reserved) < wanted and context.pool.has_room():
            reserved.append(context.pool.reserve())
            self._newly_reserved += 1
        due = min(tick, self._end) if reserved else NEVER
        if len(reserved) < wanted:
            due = min(due, now + max(self.plan.period // 2, context.network.margin // 2, 1))
        if self._awaiting:
            due = min(due, self._awaiting[0].time + max(self.plan.period, self.plan.herald + 1))
        if due == NEVER:
            context.runtime.cancel(self)
        elif due != self.due:
            context.runtime.set_timer(self, due)

    def on_timer(self, now: int) -> None:
        while self._awaiting and now > self._awaiting[0].time + self.plan.herald:
            loads = self._awaiting[0]
            self._given_up = (loads.first, loads.first + len(loads.memories))
            self._release(loads)
            if now >= self._suspect_from:
                self._suspect_from = now + self._context.network.base_timeout // 2
                self._context.monitors[self.plan.port.neighbour].suspect(now)
        if self._next_tick(now) == now < self._end:
            self._load(now)
        self.refill(now)

    def abandon(self) -> None:
        """Give up the tries that await a herald."""
        while self._awaiting:
            loads = self._awaiting[0]
            for attempt in range(loads.first, loads.first + len(loads.memories)):
                self.plan.port.send(SegmentLost(self._circuit, attempt))
            self._release(loads)

    def stop(self) -> None:
        self.abandon()
        self._owner = None
        self._context.runtime.cancel(self)
        while self._reserved:
            self._context.pool.unreserve(self._reserved.pop())

    def _next_tick(self, now: int) -> int:
        """The first tick, from now on, with a try that would work and has not been made."""
        tries, plan = self._tries, self.plan
        while tries.attempt < MOST_TRIES:
            tick = self._start + int(tries.index) // plan.width * plan.period
            if tick >= min(now, self._end):
                return tick
            tries.advance()
        return NEVER

    def _load(self, now: int) -> None:
        tries, width, pool = self._tries, self.plan.width, self._context.pool
        first, row = tries.attempt, tries.index // width
        slots = len(self._reserved) - (self._newly_reserved if self._reserved_at == now else 0)
        loads = _Loads(now, first)
        while tries.index // width == row and tries.attempt < MOST_TRIES:
            if tries.index % width < slots and not self.paused:
                loads.memories.append(self._reserved.pop())
                pool.load_reserved(loads.memories[-1], self._circuit, self.plan.quantum_link, tries.attempt)
            tries.advance()
        count = len(loads.memories)
        if count:
            self._awaiting.append(loads)
            self._loaded += count
            self.plan.port.send(CircuitHerald(self._circuit, first, count))
            # On a very short link, clock error can bring the herald before the load.
            if self._heard is not None and self._heard.attempt == first and self._owner is not None:
                owner = self._owner
                self._resolve(now, self._heard)
                owner.decide(now)

    def _resolve(self, now: int, herald: CircuitHerald) -> None:
        for loads in self._awaiting:
            if loads.named == herald.attempt:
                self._link(now, loads, herald.attempt + herald.count)
                self._release(loads)
                self.refill(now)
                return

    def _link(self, now: int, loads: _Loads, end: int) -> None:
        while loads.first < end and loads.memories and self._owner is not None:
            loaded, attempt = loads.time, loads.first
            link_pair = SwapResult(self._circuit, attempt, self.plan.far, 0, 0, loaded, loaded, 0, 0, None)
            loads.first += 1
            self._loaded -= 1
            self.held += 1
            self.linked += 1
            memory = loads.memories.pop(0)
            if not loads.memories:
                self._awaiting.remove(loads)
            self._owner.on_linked(now, self, memory, link_pair)

    def _release(self, loads: _Loads) -> None:
        """Their memories stay reserved, and can try at the very next tick."""
        if loads.memories:
            self._awaiting.remove(loads)
        while loads.memories:
            self._loaded -= 1
            self._reserved.append(loads.memories.pop())
            self._context.pool.empty(self._reserved[-1], self._circuit)
