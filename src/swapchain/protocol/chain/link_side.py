"""Making one link pair: this node's side of the tries on one link of a chain."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.noise import weighed
from swapchain.protocol.chain.failed_tries import FailedTries
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import Timer
from swapchain.protocol.messages import Herald
from swapchain.protocol.node_plan import LinkPlan


class LinkListener(Timer):
    """The role that a `LinkSide` reports to."""

    def __init__(self, context: NodeContext, chain: i64, start: i64) -> None:
        super().__init__()
        self.context: Final = context
        self.chain: Final = chain
        self.start: Final = start

    def on_linked(self, now: i64) -> None:
        """A side has a heralded half."""
        raise NotImplementedError

    def lease_tries(self, now: i64, batch: i64) -> bool:
        """An end has loaded a round, as this batch of the memory pool's. Returns whether its lease rides the herald."""
        raise NotImplementedError

    def on_round_failed(self) -> None:
        """None of the tries that an end has just loaded made a link pair."""
        raise NotImplementedError

    def run_late(self, since: i64, until: i64, link_plan: LinkPlan, round: i64) -> bool:
        """Make room for a late round, if the chain has time for one."""
        raise NotImplementedError

    def can_spare_memory(self, side: "LinkSide") -> bool:
        """For a try that the side has not booked."""
        raise NotImplementedError

    def fail(self, now: i64, cause: i64, knows: i64 = -1) -> None:
        """Give up, and tell the neighbours, except one that `knows`. After contributing, do nothing."""
        raise NotImplementedError


@final
class LinkSide(Timer):
    """Both sides of a link pick the first try that both loaded and that worked.

    A node's memory is cold at every event, so a side copies what a herald or a lease needs of its plan, and keeps the
    lease that has come in by it as numbers.
    """

    def __init__(self, link_plan: LinkPlan) -> None:
        super().__init__()
        self.port: Final = link_plan.port
        self.commit_point: Final = link_plan.commit_point
        self.decisive: Final = link_plan.decisive
        self.has_lease = False
        self._heard_lease = False
        self._waiting = False  # for the herald of the round that it has loaded
        self.attempt: i64 = -1
        self.lease_attempt: i64 = 0
        self.lease_correction: i64 = 0
        self.lease_stored: i64 = 0
        self.lease_origin: i64 = 0
        self.memory: i64 = -1  # the heralded half, until it is consumed
        self.loaded: i64 = 0
        self._owner: LinkListener | None = None
        self._trying: i64 = -1  # the memories being tried, as a batch of the memory pool's
        self._failed: Final = FailedTries() if link_plan.rarely_works else None
        self._shortage: Final = link_plan.shortage
        self._first_load: i64 = 0
        self._round: i64 = 0
        self._first_try: i64 = 0  # of this round
        self._tried_at: i64 = 0  # when this round's tries are over
        self._heard_round: i64 = -1
        self._heard_count: i64 = 0
        self._far_weight: Final = link_plan.far_weight
        self._late_until: i64 = 0  # its late rounds are in the calendar until then
        self.link_plan: Final = link_plan

    def begin(self, owner: LinkListener) -> None:
        self._owner, self._first_load = owner, owner.start + self.link_plan.load
        owner.context.runtime.set_timer(self, self._first_load)

    def on_timer(self, now: i64) -> None:
        owner = self._owner
        assert owner is not None
        if self._waiting and self._heard_round == self._round:
            self._resolve(now, owner)
        elif self._waiting:
            owner.context.monitors[self.port.neighbour].suspect(now)
            owner.fail(now, records.NO_HERALD)
        elif now != self._load_time(self._round):
            owner.fail(now, records.TOO_LATE)
        else:
            self._load(now, owner)

    def receive(self, now: i64, herald: Herald) -> None:
        """A herald leaves at its round's load, so it shows how long the link takes."""
        if self._owner is not None:
            delay = now - self._load_time(herald.round)
            if not self.port.quickest <= delay <= self.port.slowest:
                self._owner.context.monitors[self.port.neighbour].on_odd_delay(now, delay)
            self.on_herald(now, herald)

    def on_herald(self, now: i64, herald: Herald) -> None:
        if self._waiting and herald.round > self._heard_round == self._round and self._owner is not None:
            self._tried_at = now  # the other side's clock is ahead, and it knows that this round has failed
            self._resolve(now, self._owner)
        if herald.round > self._heard_round and self._owner is not None:
            self._heard_round, self._heard_count = herald.round, herald.count
            self._heard_lease = herald.leased
            self._resolve(now, self._owner)

    def on_named(self, now: i64, attempt: i64) -> None:
        """A commit names the try that the other side kept, which says all that its herald would have."""
        if self._waiting and (owner := self._owner) is not None:
            width, self._tried_at = self.link_plan.width, now
            self.on_herald(now, Herald(0, attempt // width, attempt % width + 1, False))
            self._resolve(now, owner)

    def keep_lease(self, attempt: i64, correction: i64, stored: i64, origin: i64) -> None:
        """The arguments are as in a `Lease`."""
        self.has_lease, self.lease_attempt, self.lease_correction = True, attempt, correction
        self.lease_stored, self.lease_origin = stored, origin

    def still_needs(self) -> i64:
        """The booked memories that it has yet to take."""
        return self.link_plan.firm if self.memory < 0 and self._trying < 0 else 0

    def take(self) -> i64:
        """Hand over the half, to be consumed."""
        memory, self.memory = self.memory, -1
        return memory

    def drop(self) -> None:
        owner, self._owner = self._owner, None
        if owner is not None:
            owner.context.runtime.cancel(self)
            self._choose(owner, 0)
            self._record_failed(owner)
            if self.memory >= 0:
                owner.context.pool.release(self.take(), owner.chain)

    def _load_time(self, round: i64) -> i64:
        return self._first_load + round * self.link_plan.period if round else self._first_load

    def _load(self, now: i64, owner: LinkListener) -> None:
        context, link_plan = owner.context, self.link_plan
        self._first_try = self._round * link_plan.width
        count: i64 = 0
        width = link_plan.width if self._round else link_plan.first_width
        while count < width and context.pool.has_room():
            if count >= link_plan.firm and not (
                owner.can_spare_memory(self) and context.calendar.try_book(now, now + link_plan.herald)
            ):
                break
            if context.emitters is not None and not context.emitters.take(now, now + link_plan.emitter_time):
                break
            attempt = self._first_try + count
            if link_plan.rarely_works and attempt:
                self._trying = context.pool.try_rarely(
                    owner.chain, link_plan.quantum_link, attempt, self._trying
                )
            else:
                self._trying = context.pool.load(owner.chain, link_plan.quantum_link, attempt, self._trying)
            count += 1
        self.loaded, self._waiting = now, True
        self._tried_at = now + link_plan.try_time
        leased = link_plan.may_ride and count > 0 and owner.lease_tries(now, self._trying)
        self.port.send(Herald(owner.chain, self._round, count, leased), leased and self.decisive)
        context.runtime.set_timer(self, now + link_plan.timeout)
        self._resolve(now, owner)  # on a very short link, clock error can bring the herald before the load

    def _resolve(self, now: i64, owner: LinkListener) -> None:
        if not self._waiting or self._heard_round != self._round:
            return
        if now < self._tried_at:
            owner.context.runtime.set_timer(self, self._tried_at)
            return
        self._waiting = False
        wasted = self._shortage is not None and self._shortage.wastes(
            now, self._trying >= 0, self._heard_count > 0
        )
        owner.context.runtime.cancel(self)
        self._choose(owner, self._first_try + self._heard_count)
        self._round += 1
        if self.memory < 0:
            self._try_again(now, owner, wasted)
            return
        self._record_failed(owner)
        if self._heard_lease:
            self.keep_lease(
                self.attempt, 0, weighed(owner.start - self.loaded, self._far_weight), self.attempt
            )
        owner.on_linked(now)

    def _try_again(self, now: i64, owner: LinkListener, wasted: bool) -> None:
        """After a round that made no link pair: wait for the next round, if there is to be one."""
        link_plan = self.link_plan
        if link_plan.may_ride:
            owner.on_round_failed()
        if self._round >= link_plan.rounds + link_plan.late:
            owner.fail(now, records.LINK_FAILED, self.port.neighbour)
        elif not wasted and (self._round < link_plan.rounds or self._run_late(now, owner)):
            owner.context.runtime.set_timer(self, self._load_time(self._round))
        else:
            owner.fail(now, records.LINK_FAILED)

    def _run_late(self, now: i64, owner: LinkListener) -> bool:
        """Rounds can share a slot of the calendar, and must count only once there."""
        since, slot = max(now, self._late_until), i64(owner.context.slot)
        until = now + self.link_plan.period
        self._late_until = until - until % slot + slot
        return owner.run_late(since, until, self.link_plan, self._round)

    def _choose(self, owner: LinkListener, shared: i64) -> None:
        """Keep the first try that worked among those numbered below `shared`, and release the others."""
        pool = owner.context.pool
        while self._trying >= 0:  # from the last try back to the first
            memory = self._trying
            self._trying, attempt = pool.loaded_before(memory), pool.device.attempt(memory)
            if attempt < shared and pool.device.succeeded(memory):
                memory, self.memory, self.attempt = self.memory, memory, attempt
            if memory < 0:
                continue
            if self._failed is not None and pool.device.is_blank(memory):
                self._failed.add(owner.context.runtime.clock() - self.loaded)
                pool.unreserve(memory)
            else:
                pool.release(memory, owner.chain)

    def _record_failed(self, owner: LinkListener) -> None:
        if self._failed is not None:
            self._failed.record(owner.context.trace, owner.chain, self.port.neighbour)
