"""Making link pairs: this node's side of the tries on one link of a train."""

from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.formats import records
from swapchain.noise import weighed
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import Timer
from swapchain.protocol.messages import Herald, Lease
from swapchain.protocol.node_plan import LinkPlan
from swapchain.protocol.trains import chain_of, count_of, first_cars


class LinkListener(Timer):
    """The role that a `LinkSide` reports to."""

    def __init__(self, context: NodeContext, train: i64, start: i64) -> None:
        super().__init__()
        self.context: Final = context
        self.train: Final = train
        self.start: Final = start

    def on_linked(self, now: int, cars: i64) -> None:
        """A side has heralded halves for these."""
        raise NotImplementedError

    def lease_tries(self, now: int, cars: i64) -> i64:
        """An end has loaded a round for these. Returns those whose leases ride the herald."""
        raise NotImplementedError

    def on_round_failed(self, cars: i64) -> None:
        """None of the tries that an end has just loaded for these made a link pair."""
        raise NotImplementedError

    def run_late(self, since: i64, until: i64, link_plan: LinkPlan, cars: i64) -> bool:
        """Make room for a late round, if the train has time for one."""
        raise NotImplementedError

    def fail(self, now: int, cause: int, cars: i64, knows: int = -1) -> None:
        """Give up those that have not contributed, and tell the neighbours, except one that `knows`."""
        raise NotImplementedError


@mypyc_attr(acyclic=True)
class Half:
    """What one chain has on one side. Those of a train are a linked list."""

    def __init__(self, train: i64, car: i64, length: i64) -> None:
        self.chain: Final = chain_of(train, car)
        self.bit: Final = i64(1) << car
        self.tries: i64 = -1  # the memories being tried, as a batch of the memory pool's
        self.memory: i64 = -1  # the heralded half, until it is consumed
        self.attempt: i64 = -1
        self.loaded: i64 = 0
        self.lease: Lease | None = None  # what has come in by this side
        # What a relay's swap adds to that lease:
        self.outcome: i64 = 0
        self.stored: i64 = 0
        self.next: Final[Half | None] = Half(train, car + 1, length) if car + 1 < length else None


class LinkSide(Timer):
    """For each chain, both sides of a link pick the first try that both loaded and that worked."""

    def __init__(self, link_plan: LinkPlan, train: i64, length: i64) -> None:
        super().__init__()
        self.link_plan: Final = link_plan
        self.first: Final = Half(train, 0, length)
        self.trying = first_cars(length)  # these have no link pair yet
        self.held: i64 = 0  # these have a heralded half in a memory
        self.leased: i64 = 0  # for these, a lease has come in
        self.passed: i64 = 0  # and a relay has passed it on
        self._owner: LinkListener | None = None
        self._round: i64 = 0
        self._heard_round: i64 = -1
        self._heard_cars: i64 = 0
        self._heard_count: i64 = 0
        self._heard_lease: i64 = 0
        self._late_until: i64 = 0  # its late rounds are in the calendar until then
        self._waiting = False
        self._has_loaded = False

    def begin(self, owner: LinkListener) -> None:
        self._owner = owner
        owner.context.runtime.set_timer(self, owner.start + self.link_plan.load)

    def on_timer(self, now: int) -> None:
        owner, link_plan = self._owner, self.link_plan
        assert owner is not None
        if self._waiting:
            owner.context.monitors[link_plan.port.neighbour].suspect(now)
            owner.fail(now, records.NO_HERALD, self.trying)
        elif now != owner.start + link_plan.load + self._round * link_plan.period:
            owner.fail(now, records.TOO_LATE, self.trying)
        else:
            self._load(now, owner)

    def receive(self, now: i64, herald: Herald) -> None:
        """A herald leaves at its round's load, so it shows how long the link takes."""
        owner, link_plan = self._owner, self.link_plan
        if owner is None:
            return
        delay, port = now - owner.start - link_plan.load - herald.round * link_plan.period, link_plan.port
        if not port.quickest <= delay <= port.slowest:
            owner.context.monitors[port.neighbour].on_odd_delay(now, delay)
        if herald.round > self._heard_round:
            self._heard_round, self._heard_cars, self._heard_count = herald.round, herald.cars, herald.count
            self._heard_lease = herald.leased
            self._resolve(now, owner)

    def on_named(self, now: int, half: Half, attempt: i64) -> None:
        """A commit names the try that the other side kept, which says all of that chain that its herald would have."""
        owner = self._owner
        due = self._waiting and attempt // self.link_plan.width == self._round
        if owner is not None and due and self.trying & half.bit:
            if self._choose(owner, half, attempt + 1):
                self._stop_trying(owner, half.bit)
                owner.on_linked(now, half.bit)
            else:
                owner.on_round_failed(half.bit)

    def on_leases(self, first: Lease) -> None:
        lease: Lease | None = first
        while lease is not None:
            half: Half | None = self.first
            while half is not None:
                if half.bit == lease.bit:
                    half.lease = lease
                    self.leased |= half.bit
                half = half.next
            lease = lease.next

    def fresh(self, now: i64, half: Half) -> bool:
        """Whether the half cannot have faded yet."""
        return now < half.loaded + self.link_plan.lifetime

    def take(self, half: Half) -> i64:
        """Hand over the half, to be consumed."""
        memory, half.memory = half.memory, -1
        self.held &= ~half.bit
        return memory

    def drop(self, cars: i64) -> None:
        owner, cars = self._owner, cars & (self.trying | self.held)
        if owner is None or not cars:
            return
        self._stop_trying(owner, cars)
        half: Half | None = self.first
        while half is not None:
            if half.bit & cars:
                self._choose(owner, half, 0)
                if half.memory >= 0:
                    owner.context.pool.release(self.take(half), half.chain)
            half = half.next

    def close(self) -> None:
        """All its chains have been dropped. A side and its owner refer to each other."""
        self._owner = None

    def _stop_trying(self, owner: LinkListener, cars: i64) -> None:
        self.trying &= ~cars
        if not self.trying:
            self._waiting = False
            owner.context.runtime.cancel(self)

    def _load(self, now: i64, owner: LinkListener) -> None:
        context, link_plan, cars = owner.context, self.link_plan, self.trying
        count = self._load_in_turn(now, context)
        self._waiting, self._has_loaded = True, count > 0
        leased = owner.lease_tries(now, cars) if link_plan.may_ride else i64(0)
        herald = Herald(owner.train, self._round, cars, count, leased)
        link_plan.port.send(herald, leased != 0 and link_plan.decisive)
        context.runtime.set_timer(self, now + link_plan.timeout)
        self._resolve(now, owner)  # on a very short link, clock error can bring the herald before the load

    def _load_in_turn(self, now: i64, context: NodeContext) -> i64:
        """Each chain gets a try before any gets another, so their number tells the other side which were made."""
        link_plan = self.link_plan
        count: i64 = 0
        for turn in range(link_plan.width if self._round else link_plan.first_width):
            attempt = self._round * link_plan.width + turn
            half: Half | None = self.first
            while half is not None:
                if half.bit & self.trying:
                    if not context.pool.has_room():
                        return count
                    if turn >= link_plan.firm and not context.calendar.try_book(now, now + link_plan.herald):
                        return count
                    half.tries = context.pool.load(half.chain, link_plan.quantum_link, attempt, half.tries)
                    half.loaded, count = now, count + 1
                half = half.next
        return count

    def _resolve(self, now: int, owner: LinkListener) -> None:
        if not self._waiting or self._heard_round != self._round:
            return
        link_plan = self.link_plan
        self._waiting = False
        shortage = link_plan.shortage
        wasted = shortage is not None and shortage.wastes(now, self._has_loaded, self._heard_count > 0)
        owner.context.runtime.cancel(self)
        linked = self._choose_all(owner)
        self._round += 1
        self.trying &= ~linked
        if self.trying and link_plan.may_ride:
            owner.on_round_failed(self.trying)
        if linked:
            owner.on_linked(now, linked)
        if not self.trying:
            return
        if self._round >= link_plan.rounds + link_plan.late:
            owner.fail(now, records.LINK_FAILED, self.trying, link_plan.port.neighbour)
        elif not wasted and (self._round < link_plan.rounds or self._run_late(now, owner)):
            owner.context.runtime.set_timer(
                self, owner.start + link_plan.load + self._round * link_plan.period
            )
        else:
            owner.fail(now, records.LINK_FAILED, self.trying)

    def _run_late(self, now: i64, owner: LinkListener) -> bool:
        """Rounds can share a slot of the calendar, and must count only once there."""
        since, slot = max(now, self._late_until), i64(owner.context.slot)
        until = now + self.link_plan.period
        self._late_until = until - until % slot + slot
        return owner.run_late(since, until, self.link_plan, self.trying)

    def _choose_all(self, owner: LinkListener) -> i64:
        """Returns the chains that now have a link pair."""
        link_plan, theirs = self.link_plan, count_of(self._heard_cars)
        linked: i64 = 0
        left = self._heard_count + theirs - 1
        half: Half | None = self.first
        while half is not None:
            shared = self._round * link_plan.width
            if half.bit & self._heard_cars:
                shared, left = shared + left // theirs, left - 1
            if half.bit & self.trying and self._choose(owner, half, shared):
                linked |= half.bit
                if half.bit & self._heard_lease:
                    stored = weighed(owner.start - half.loaded, link_plan.far_weight)
                    half.lease = Lease(owner.train, half.bit, half.attempt, 0, stored, half.attempt, None)
                    self.leased |= half.bit
            half = half.next
        return linked

    def _choose(self, owner: LinkListener, half: Half, shared: i64) -> bool:
        """Keep the first try that worked among those numbered below `shared`, if any, and release the others."""
        pool = owner.context.pool
        while half.tries >= 0:  # from the last try back to the first
            memory = half.tries
            half.tries, attempt = pool.loaded_before(memory), pool.device.attempt(memory)
            if attempt < shared and pool.device.succeeded(memory):
                memory, half.memory, half.attempt = half.memory, memory, attempt
                self.held |= half.bit
            if memory >= 0:
                pool.release(memory, half.chain)
        return half.memory >= 0
