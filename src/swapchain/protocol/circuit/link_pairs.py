"""The pairs that a link makes for itself, while a pooled circuit crosses it and otherwise up to its stock.

One fixed side claims each for a circuit, once, and gives it the number of one of that circuit's tries. From then on
the circuit has it as if it had made it. Either side may drop a half that it has not given to a circuit.

A link's tries come in *batches*, whose identities follow from the clock. So its sides need no message to start, and
a restart repeats no try. These identities are negative, and no other is.
"""

from math import ceil
from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import ID_NODES
from swapchain.planning.circuits.pooling import claimer, link_table, stock_of
from swapchain.planning.circuits.table import Pooling
from swapchain.planning.tries import MOST_TRIES
from swapchain.protocol.circuit.plan import SidePlan
from swapchain.protocol.circuit.side import TRY_BITS, CircuitSide, SideListener, Try
from swapchain.protocol.circuit_messages import CircuitHerald, CircuitMessage, LinkClaim, SegmentLost
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import CLAIMING, NEVER, Timer

_BATCH: Final = 64  # tries that would work
_LIFETIMES: Final = 16  # that a batch lasts at most, so that a live audit sees all of it in one round
_FRESH: Final = 0.75  # of its time in stock, after which a pair's successor is made


@final
class _LinkTries(CircuitSide):
    """A try's number has its batch's above the lowest `TRY_BITS`."""

    def __init__(self, owner: SideListener, plan: SidePlan, ticks: i64) -> None:
        super().__init__(owner, plan, 0, ticks * plan.period - 1)
        self.end = NEVER
        self._length: Final = ticks * plan.period

    def holder(self, attempt: i64) -> i64:
        return self.circuit - (attempt >> TRY_BITS) * self._length * ID_NODES

    def number(self, holder: i64, attempt: i64) -> i64:
        return (self.circuit - holder) // ID_NODES // self._length << TRY_BITS | attempt

    def next_tick(self, now: i64) -> i64:
        if now >= self.start + self._length:
            batch = now // self._length
            self.begin(batch * self._length, batch << TRY_BITS)
        return super().next_tick(now)

    def on_no_herald(self, first: i64, end: i64) -> None:
        """It may have been lost, and the other side would then wait for a claim until its half was too old."""
        for attempt in range(first, end):
            self.tell_lost(attempt)


@final
class LinkPairs(SideListener):
    """This node's side of them. The `switch` is woken when there may be something to claim."""

    def __init__(self, context: NodeContext, neighbour: i64, switch: Timer) -> None:
        network, me = context.network, context.me
        super().__init__(context, -ID_NODES - claimer(network, me, neighbour))
        span, plan = (
            network.spans[me][neighbour],
            SidePlan(context, network, link_table(network, me, neighbour), 0, 1),
        )
        lifetime, chance = network.span_lifetime(span), max(span.success, 1e-12)
        self.plan: Final = plan
        self.claims: Final = claimer(network, me, neighbour) == me
        self.halves: Final[list[Try]] = []  # heralded and not claimed, oldest first
        self.users: Final[list[PooledSide]] = []
        self.quota = 0  # memories, with those of the halves that its users hold
        self.stock: Final = stock_of(network, me, neighbour) if 4 * plan.period < lifetime else 0
        # The memories that it can use while no circuit wants it.
        self.restocking: Final = self.stock and self.stock + min(ceil(1 / chance), int(plan.width))
        self._stock_age = lifetime // 2  # later as the last circuit would have liked it
        self._lifetime: Final = network.lifetimes[me]
        self._switch: Final = switch
        ticks = min(int(_BATCH / chance) // int(plan.width), _LIFETIMES * lifetime // int(plan.period))
        self._tries: Final = _LinkTries(self, plan, max(ticks, 1))

    def join(self, user: "PooledSide") -> None:
        self.users.append(user)
        self._stock_age = user.pooling.stock_age

    def receive(self, now: i64, message: CircuitMessage) -> None:
        if isinstance(message, CircuitHerald):
            self._tries.on_herald(now, message)
        else:
            self._tries.on_abandoned(now, self._tries.number(message.circuit, message.attempt))
            if (half := self.find(now, message.circuit, message.attempt)) is not None:
                self.release(half)
        self.decide(now)

    def find(self, now: i64, batch: int, attempt: i64) -> Try | None:
        """The half that a message names, if it is still there and unclaimed."""
        number = self._tries.number(batch, attempt)
        self._tries.on_named(now, number)
        self.drop_old(now)
        return next((half for half in self.halves if half.attempt == number), None)

    def on_linked(self, now: i64, side: CircuitSide, link_try: Try) -> None:
        self.halves.append(link_try)
        if len(self.halves) > 1 and self.halves[-2].attempt > link_try.attempt:
            self.halves.sort(key=lambda half: int(half.attempt))

    def on_timer(self, now: i64) -> None:
        self.decide(now)

    def is_ahead(self, side: CircuitSide) -> bool:
        return bool(self.halves) or all(
            [user.owner is None or user.owner.is_ahead(user) for user in self.users]
        )

    def on_down(self, now: i64) -> None:
        """The neighbour may have lost its halves."""
        self._keep(0)
        self.decide(now)

    def decide(self, now: i64) -> None:
        context, tries = self.context, self._tries
        claimed = sum([int(user.held) for user in self.users])
        self._keep(self.quota - claimed if self.users else min(self.quota, self.stock))
        due = self.drop_old(now)
        resumes = now if self.users else self._restocks_at(now)
        resumes = max(resumes, context.usable_from)
        tries.quota, tries.held, tries.paused = self.quota, claimed + len(self.halves), now < resumes
        tries.refill(now)
        due = min(due, resumes) if tries.paused else due
        if due == NEVER:
            context.runtime.cancel(self)
        elif due != self.due:
            context.runtime.set_timer(self, due)
        if self.claims and self.halves and self.users and now < self._switch.due:
            context.runtime.set_late_timer(self._switch, now, CLAIMING)

    def drop_old(self, now: i64) -> i64:
        """Those that some circuit could not use, or they would keep it waiting. Returns when the next is too old."""
        longest = min([user.pooling.longest for user in self.users] or [self._stock_age])
        if not self.claims:  # a claim may be on its way
            longest += int(self.plan.herald)
        longest = min(longest, self._lifetime - 1)
        while self.halves and now - int(self.halves[0].loaded) > longest:
            self.discard(self.halves[0])
        return int(self.halves[0].loaded) + longest + 1 if self.halves else NEVER

    def hand_over(self, half: Try, circuit: int, attempt: i64) -> LinkClaim:
        self.halves.remove(half)
        batch = self._tries.holder(half.attempt)
        self.context.trace.record(
            records.CLAIM, batch, circuit, half.memory, self.plan.port.neighbour, attempt
        )
        return LinkClaim(circuit, attempt, batch, half.attempt & MOST_TRIES)

    def discard(self, half: Try) -> None:
        self._tries.tell_lost(half.attempt)
        self.release(half)

    def release(self, half: Try) -> None:
        self.halves.remove(half)
        self.context.pool.release(half.memory, self._tries.holder(half.attempt))

    def _keep(self, most: int) -> None:
        while len(self.halves) > max(most, 0):
            self.discard(self.halves[0])

    def _restocks_at(self, now: i64) -> i64:
        if not self.stock:
            return NEVER
        if self.plan.port.down:
            return now + self.context.monitors[self.plan.port.neighbour].rest(now)
        if len(self.halves) < self.stock:
            return now
        return int(self.halves[-self.stock].loaded) + int(_FRESH * self._stock_age)


@final
class PooledSide(CircuitSide):
    """A pooled circuit's side of a link. Unless it `waits`, it is given a half only for a swap that is made at once."""

    def __init__(
        self, owner: SideListener, plan: SidePlan, link: LinkPairs, pooling: Pooling, waits: bool
    ) -> None:
        super().__init__(owner, plan, 0, 0)
        self.link: Final = link
        self.pooling: Final = pooling
        self.waits: Final = waits
        self.claimed: list[
            int
        ] = []  # the tries that this node has claimed, until they are no longer under way
        self._heard: Final[set[int]] = set()  # the tries whose claims have come
        self._early: Final[dict[int, list[CircuitMessage]]] = {}

    def refill(self, now: i64) -> None:
        if self.owner is not None:
            self.link.decide(now)

    def claim(self, now: i64, half: Try) -> None:
        self.claimed.append(attempt := int(self.linked))
        self.port.send(self.link.hand_over(half, self.circuit, attempt))
        self._take(now, half, attempt)

    def holds_back(self, message: CircuitMessage) -> bool:
        """One that has overtaken its try's claim waits for that. To answer that the try is lost would be final."""
        if self.link.claims or message.attempt in self._heard:
            return False
        self._early.setdefault(message.attempt, []).append(message)
        return True

    def on_claim(self, now: i64, claim: LinkClaim) -> list[CircuitMessage]:
        """Returns the messages that have waited for it."""
        if claim.attempt in self._heard:
            return []
        self._heard.add(claim.attempt)
        half = self.link.find(now, claim.batch, claim.link_attempt)
        if half is not None and self.owner is not None and self._has_room():
            self.link.hand_over(half, self.circuit, claim.attempt)
            self._take(now, half, claim.attempt)
        else:
            if half is not None:
                self.link.release(half)
            self.port.send(SegmentLost(self.circuit, claim.attempt))
        self.link.decide(now)
        return self._early.pop(claim.attempt, [])

    def _has_room(self) -> bool:
        """Halves that wait leave each other circuit a memory, or two could each hold what the other needs."""
        if not self.waits or self.held < self.quota:
            return True
        others = [user for user in self.link.users if user is not self and user.quota]
        kept = sum([max(int(user.held), int(user.waits)) for user in others])
        return self.held < self.link.quota - kept - int(not all([user.waits for user in others]))

    def _take(self, now: i64, half: Try, attempt: i64) -> None:
        assert self.owner is not None
        self.held += 1
        self.linked += 1
        self.owner.on_linked(now, self, Try(half.loaded, attempt, attempt, half.memory))
