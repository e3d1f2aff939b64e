"""Making link pairs again and again: this node's side of one link of a circuit.

The side reserves a memory for each slot on which it tries. The hardware knows which tries would work, so the side
sleeps through the ticks at which none does. A try that the other side has not heralded in time made no link pair.

A tick comes after all else that happens at its instant. So a memory that a herald frees exactly at a tick tries at
that tick, as it would have if its try had failed.
"""

from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64, mypyc_attr

from swapchain.planning.tries import MOST_TRIES
from swapchain.protocol.circuit.plan import SidePlan
from swapchain.protocol.circuit_messages import CircuitHerald, SegmentLost
from swapchain.protocol.context import NodeContext
from swapchain.protocol.emitters import EmitterUser
from swapchain.protocol.interfaces import NEVER, TRYING, Timer

TRY_BITS: Final = 16


class SideListener(Timer):
    """The role that a `CircuitSide` reports to."""

    def __init__(self, context: NodeContext, circuit: i64) -> None:
        super().__init__()
        self.context: Final = context
        self.circuit: Final = circuit

    def on_linked(self, now: i64, side: "CircuitSide", link_try: "Try") -> None:
        """A half is heralded. It counts against the side's quota until `on_freed`."""
        raise NotImplementedError

    def is_ahead(self, side: "CircuitSide") -> bool:
        """Whether the side can wait for an emitter, since its halves wait for another link's."""
        return False

    def decide(self, now: i64) -> None:
        """Act on whatever has changed."""
        raise NotImplementedError


@final
@mypyc_attr(acyclic=True, free_list_len=1)
class Try:
    """A memory that has been loaded."""

    def __init__(self, loaded: i64, named: i64, attempt: i64, memory: i64) -> None:
        self.loaded: Final = loaded
        self.named: Final = named  # its tick's first try, which is what a herald names
        self.attempt: Final = attempt
        self.memory: Final = memory


class CircuitSide(Timer):
    """Its ticks are a period apart, from `start` until before `end`."""

    def __init__(self, owner: SideListener, plan: SidePlan, start: i64, end: i64) -> None:
        super().__init__()
        # A node's memory is cold at every event, so the side copies what each event needs of its plan.
        self.port: Final = plan.port
        self.far: Final = plan.far
        self._period: Final = plan.period
        self._width: Final = plan.width
        self._most_loaded: Final = plan.most_loaded
        self._try_time: Final = plan.try_time
        self._silence: Final = plan.silence
        self._instant: Final = plan.instant
        self._least_patience: Final = plan.least_patience
        self._quantum_link: Final = plan.quantum_link
        self.plan: Final = plan
        self.quota: i64 = 0  # memories, whether they try or hold a half
        self.borrowed: i64 = 0  # from the other side's quota; negative if lent
        self.held: i64 = 0
        self.linked: i64 = 0  # all the halves that it has made, of which a `measure` end holds none
        self.paused = False
        self.owner: SideListener | None = owner
        self._context: Final = owner.context
        self.circuit: Final = owner.circuit
        self.start = start
        self.end = end
        self._ticks: Final = (end - start) // plan.period + 1
        self._first: i64 = 0  # the number of the first of `_tries`
        self._tries = owner.context.pool.device.tries(
            owner.circuit, plan.quantum_link, start, plan.period, plan.width
        )
        self._reserved: i64 = 0  # memories
        self._batch: i64 = -1  # the same, as a batch of the memory pool's
        # The tries without a herald, oldest first. Clock error can delay a herald past the next tick.
        self._awaiting = vec[Try](capacity=4)
        # On a short link, clock error brings heralds before their loads. These are their counts, by their first tries.
        self._foretold: dict[int, int] | None = None
        self._early_first: i64 = 0  # the tries whose herald has come while they are still under way
        self._early_count: i64 = 0
        self._early_until: i64 = NEVER
        self._given_up_first: i64 = 0  # the last tries that had no herald
        self._given_up_end: i64 = 0
        self._suspect_from: i64 = start + plan.silence
        self._emitter_user: EmitterUser | None = None
        if (
            plan.emitter_terms is not None
        ):  # a link's own tries have the same identity as its claimer's other links'
            name = owner.circuit if owner.circuit >= 0 else plan.quantum_link.name
            self._emitter_user = EmitterUser(plan.emitter_terms, name, start - plan.start, start)
        self._tick = self._tick_of_next_try()

    def holder(self, attempt: i64) -> i64:
        """The identity under which a try is loaded."""
        return self.circuit

    def number(self, holder: i64, attempt: i64) -> i64:
        """Of the try that a message names."""
        return attempt

    def begin(self, start: i64, first: i64) -> None:
        """Go on for as many ticks again, with the tries from this number on."""
        self.start, self._first = start, first
        device = self._context.pool.device
        self._tries = device.tries(self.holder(first), self._quantum_link, start, self._period, self._width)
        self._tick = self._tick_of_next_try()

    def tell_lost(self, attempt: i64) -> None:
        self.port.send(SegmentLost(self.holder(attempt), attempt & MOST_TRIES))

    def on_no_herald(self, first: i64, end: i64) -> None:
        """These tries have been given up. A circuit says so when the other side next names one."""

    def on_herald(self, now: i64, herald: CircuitHerald) -> None:
        first, count = self.number(herald.circuit, herald.attempt), herald.count
        self._suspect_from = now + self._silence
        if not self._resolve(now, first, count):
            self._foretell(first, count)
        if self._given_up_first == first:
            # It is late, and the other side may take these for link pairs.
            for attempt in range(first, min(self._given_up_end, first + count)):
                self.tell_lost(attempt)
            self._given_up_first = self._given_up_end = 0

    def on_named(self, now: i64, attempt: i64) -> None:
        """A message about a try shows that the other side loaded it, as its herald would have."""
        for link_try in self._awaiting:
            if link_try.attempt == attempt:
                self._link(now, link_try.named, attempt + 1)
                self.refill(now)
                return

    def on_abandoned(self, now: i64, attempt: i64) -> None:
        """The other side has given a try up. Unlike any other message, that does not show the try to be over."""
        for link_try in self._awaiting:
            if link_try.attempt == attempt and now < link_try.loaded + self._try_time:
                self._empty(link_try)
                self.refill(now)
                return

    def on_freed(self, now: i64) -> None:
        self.held -= 1
        self.refill(now)

    def refill(self, now: i64) -> None:
        """Reserve or give back memories to suit the quota, and wait for the next tick at which something happens."""
        if self.owner is None:
            return
        context = self._context
        if now < self.start - 1:
            context.runtime.set_timer(self, self.start - 1)
            return
        tick = self.next_tick(context.runtime.soonest_try())
        wanted: i64 = 0
        if now < self.end and tick != NEVER and not self.paused:  # tries that will fail take memories too
            wanted = self._room()
        while self._reserved > wanted:
            context.pool.unreserve(self._take_reserved())
        while self._reserved < wanted and context.pool.has_room():
            self._batch = context.pool.reserve(self._batch)
            self._reserved += 1
        self._ask_for_emitters(now)
        due = self._early_until
        if self._reserved:
            due = min(due, min(tick, self.end))
        if self._reserved < wanted:
            due = min(due, now + self.plan.retry)
        if len(self._awaiting):
            due = min(due, self._awaiting[0].loaded + self._patience())
        if due == NEVER:
            context.runtime.cancel(self)
        elif due == self._early_until:  # the results of one instant all come before its ticks
            context.runtime.set_timer(self, due)
        elif due != self.due:
            context.runtime.set_late_timer(self, due, TRYING)

    def on_timer(self, now: i64) -> None:
        if now >= self._early_until and (owner := self.owner) is not None:
            self._early_until = NEVER
            self._resolve(now, self._early_first, self._early_count)
            owner.decide(now)
            self.refill(now)
            return
        while len(self._awaiting) and now >= self._awaiting[0].loaded + self._patience():
            oldest = self._awaiting[0]
            self._given_up_first = oldest.attempt
            self._given_up_end = oldest.attempt + self._release(oldest.named)
            self.on_no_herald(self._given_up_first, self._given_up_end)
            if now >= self._suspect_from:
                self._suspect_from = now + self._silence
                self._context.monitors[self.port.neighbour].suspect(now)
        if self.next_tick(self._context.runtime.soonest_try()) == now < self.end:
            self._load(now)
        self.refill(now)

    def abandon(self) -> None:
        """Give up the tries that await a herald."""
        for link_try in self._awaiting:
            self.tell_lost(link_try.attempt)
        while len(self._awaiting):
            self._release(self._awaiting[0].named)

    def stop(self) -> None:
        self.abandon()
        self.owner = None
        self._context.runtime.cancel(self)
        while self._reserved:
            self._context.pool.unreserve(self._take_reserved())
        self._ask_for_emitters(self._context.runtime.clock())

    def _room(self) -> i64:
        """For how many more tries its quota has memories."""
        free = min(self._most_loaded, self.quota + self.borrowed - self.held) - len(self._awaiting)
        return max(min(free, self._width), i64(0))

    def _ask_for_emitters(self, now: i64) -> None:
        """A try that awaits its herald counts too, since the node does not know yet that it has worked."""
        if (user := self._emitter_user) is not None and (emitters := self._context.emitters) is not None:
            user.set_ready(self._context.runtime.soonest_try(), self._reserved > 0)
            ahead = self.owner is not None and self.owner.is_ahead(self)
            emitters.ask(now, user, min(self._reserved + len(self._awaiting), self._width), ahead)

    def _patience(self) -> i64:
        """How long a try waits for its herald: until the first tick by which the link's messages have been coming.

        That goes by the two clocks as they are, and not by their worst error. So at most one side of a link misses a
        tick for a herald that never comes. If both did, they could try at alternate ticks for ever.
        """
        patience = max(self.port.slowest + self._instant, self._least_patience)
        return patience + -patience % self._period

    def next_tick(self, now: i64) -> i64:
        """The first tick, from now on, with a try that would work and has not been made."""
        while self._tick < min(now, self.end):
            self._advance()
        return self._tick

    def _advance(self) -> None:
        self._tries.advance()
        self._tick = self._tick_of_next_try()

    def _tick_of_next_try(self) -> i64:
        if self._tries.attempt >= MOST_TRIES:
            return NEVER
        # Any tick beyond the end is as good as another, and one far beyond could overflow.
        ticks = min(self._tries.index // self._width, self._ticks)
        return self.start + ticks * self._period

    def _take_reserved(self) -> i64:
        memory = self._batch
        self._batch = self._context.pool.loaded_before(memory)
        self._reserved -= 1
        return memory

    def _load(self, now: i64) -> None:
        tries, pool = self._tries, self._context.pool
        first, slots, holder = self._first + tries.attempt, self._reserved, self.holder(self._first)
        if (
            self.end == NEVER
        ):  # tries that go unanswered could otherwise keep memories beyond the quota for ever
            slots = min(slots, self._room())
        if (user := self._emitter_user) is not None and (emitters := self._context.emitters) is not None:
            user.set_ready(now, slots > 0)
            user.catch_up(now + 1)
            slots = min(slots, emitters.ready_for(now, user))
        count: i64 = 0
        while self._tick == now:
            if tries.index % self._width < slots and not self.paused:
                memory = self._take_reserved()
                pool.load_reserved(memory, holder, self._quantum_link, tries.attempt)
                self._awaiting = append(self._awaiting, Try(now, first, self._first + tries.attempt, memory))
                count += 1
            self._advance()
        if count:
            self.port.send(CircuitHerald(holder, first - self._first, count, now))
            if self._foretold is not None and first in self._foretold and (owner := self.owner) is not None:
                self._resolve(now, first, self._foretold.pop(first))
                owner.decide(now)

    def _foretell(self, first: i64, count: i64) -> None:
        """Keep a herald if this side's tick is still to come, and forget those whose ticks have passed."""
        if self.owner is not None:
            self.next_tick(self._context.runtime.soonest_try())
            upcoming = self._first + self._tries.attempt
            if self._foretold is not None:
                for passed in [each for each in self._foretold if each < upcoming]:
                    del self._foretold[passed]
            if first >= upcoming:
                self._foretold = self._foretold or {}
                self._foretold[first] = count

    def _resolve(self, now: i64, first: i64, count: i64) -> bool:
        """The other side loaded so many of the tries of this tick. Returns whether this side awaited any of them."""
        if (oldest := self._oldest_of(first)) is None:
            return False
        if now < (over := oldest.loaded + self._try_time):
            self._early_first, self._early_count, self._early_until = first, count, over
        else:
            self._link(now, first, first + count)
            self._release(first)
        self.refill(now)
        return True

    def _oldest_of(self, named: i64) -> Try | None:
        for link_try in self._awaiting:
            if link_try.named == named:
                return link_try
        return None

    def _link(self, now: i64, named: i64, end: i64) -> None:
        while (
            (link_try := self._oldest_of(named)) is not None
            and link_try.attempt < end
            and self.owner is not None
        ):
            self._stop_awaiting(link_try)
            self.held += 1
            self.linked += 1
            self.owner.on_linked(now, self, link_try)

    def _release(self, named: i64) -> i64:
        """Returns how many tries of a tick were left. Their memories stay reserved, and can try at the very next."""
        before = len(self._awaiting)
        for at in range(before - 1, -1, -1):
            link_try = self._awaiting[at]
            if link_try.named == named:
                self._empty(link_try)
        return before - len(self._awaiting)

    def _empty(self, link_try: Try) -> None:
        self._stop_awaiting(link_try)
        self._context.pool.empty(link_try.memory, self.holder(link_try.named), self._batch)
        self._batch = link_try.memory
        self._reserved += 1

    def _stop_awaiting(self, link_try: Try) -> None:
        """The others keep their order."""
        awaiting = self._awaiting
        found = False
        for at in range(len(awaiting) - 1):
            if found := found or awaiting[at] is link_try:
                awaiting[at] = awaiting[at + 1]
        self._awaiting, _ = pop(awaiting)
