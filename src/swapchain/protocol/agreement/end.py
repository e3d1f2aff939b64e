"""One end of a pair, for chains and circuits alike: lease the half, hear the commit, open the pair.

Before it has leased, an end may abort, and that is where cancels, deadlines and outcomes act. A sent lease decides:
the pair opens if the end hears enough before the window closes.

A pair opens with the grade that was planned for it, or not at all: a `confirmed` one only with the other end's confirm.
Each end opens it as soon as it can. It confirms only for a request that is on its disk, so a confirm proves acceptance.

An end asks for what is overdue, for as long as that can help: with a query if it lacks the commit, and otherwise with
its own confirm. An end that has the commit answers until the lease expires, even if it has used the pair.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.protocol.agreement import states
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.job import Job
from swapchain.protocol.peer_messages import Confirm, PeerMessage, Query
from swapchain.protocol.route_place import RoutePlace

_ASKS: Final = 16  # about so many fit in what is left of a window


class PairOwner:
    """What a `PairEnd` needs of its endpoint."""

    def send(self, now: i64, end: "PairEnd", message: PeerMessage, by: i64, copied: bool) -> bool:
        """Send to the other end, by a second route too if `copied`, unless it could not arrive by then."""
        raise NotImplementedError

    def way_back(self, peer: i64) -> i64:
        """The delay of the quickest message from a peer."""
        raise NotImplementedError

    def on_named(self, end: "PairEnd") -> None:
        """A leased half has its pair's identity."""
        raise NotImplementedError

    def await_write(self, end: "PairEnd") -> None:
        """Call `announce` again when more is on the disk."""
        raise NotImplementedError

    def on_open(self, now: i64, end: "PairEnd", job: Job) -> None:
        raise NotImplementedError

    def on_withdrawn(self, end: "PairEnd") -> None:
        raise NotImplementedError

    def on_over(self, now: i64, end: "PairEnd") -> None:
        """A half that has an identity is gone."""
        raise NotImplementedError


class PairEnd(Timer):
    """`holder` is the chain or circuit for which the half was loaded, and `chain` the pair's identity, or 0 as yet."""

    def __init__(
        self, context: NodeContext, place: RoutePlace, holder: i64, start: i64, owner: PairOwner
    ) -> None:
        super().__init__()
        self.state: i64 = states.UNLEASED
        self.context: Final = context
        self.place: Final = place
        self.holder: Final = holder
        self.start: Final = start  # no pair can have opened before then
        self.peer: Final[i64] = place.far_end
        self.chain: i64 = 0
        self.request: i64 = 0
        self.job: Job | None = None  # known once it has been leased and has an identity
        self.memory: i64 = -1  # while the half is in it
        self.attempt: i64 = -1
        self.terms: Terms | None = None  # from the commit on
        self.grade: Final[i64] = place.grade
        self.expiry: i64 = 0  # of its own lease and, from the commit on, of the pair
        self.closes: i64 = 0  # no use from then on
        self.overdue: i64 = NEVER  # from then on, what has not come is probably lost
        self.fidelity = 0.0
        self.basis: i64 = 0
        self.bit: i64 = 0
        self._owner: Final = owner
        self._far_attempt: i64 = 0
        self._longest_gap: i64 = 0  # between two asks, from the first on
        self._held_back = False  # its confirm has waited for the disk
        self._confirmed = False
        # Our own confirm can be in time. If not, a `confirmed` pair would open only here.
        self._confirming = False

    @property
    def leased(self) -> bool:
        """Whether a lease binds it now."""
        return states.WAITING <= self.state <= states.OPEN

    @property
    def opened(self) -> bool:
        return self.state == states.OPEN or self.state == states.SPENT

    @property
    def over(self) -> bool:
        return self.state >= states.SPENT

    @property
    def aborted(self) -> bool:
        return self.state == states.ABORTED

    @property
    def correction(self) -> i64:
        return -1 if self.terms is None else self.terms.correction

    def usable(self, now: i64) -> bool:
        return self.state == states.OPEN and now < self.closes

    def may_be_open_at_peer(self) -> bool:
        """Whether the other end's application may have seen a pair that has not opened here."""
        return self._confirming if self.grade == CONFIRMED else self.grade != MEASURED

    # What a chain or a circuit tells it

    def lease(self, now: i64, expiry: i64) -> None:
        self._move(states.LEASE)
        self._set_expiry(expiry)
        if self.chain:
            self._owner.on_named(self)
        self._review(now)

    def withdraw(self) -> None:
        self._move(states.WITHDRAW)
        self.context.runtime.cancel(self)
        self._owner.on_withdrawn(self)

    def abort(self, now: i64) -> None:
        """It is certain that the half makes no pair."""
        self._end(now, states.ABORT)

    def commit(self, now: i64, terms: Terms, far_attempt: i64, pair: i64, request: i64) -> None:
        """One that comes after the lease has expired only gives the pair its identity, for its verdict."""
        self._move(states.COMMIT)
        self.terms, self._far_attempt = terms, far_attempt
        self._set_expiry(terms.expiry)
        unnamed = not self.chain
        self.chain, self.request = pair, request
        self.record_commit(terms, unnamed)
        if self.over:
            self._owner.on_over(now, self)
            return
        if unnamed:
            self._owner.on_named(self)
        self.announce(now)

    def announce(self, now: i64) -> None:
        """Tell the other end of the commit, if it needs that."""
        terms = self.terms
        assert terms is not None
        if self.job is not None and not self.job.durable:
            self._held_back = True
            self._owner.await_write(self)
        elif terms.grade == CONFIRMED or not self.peer_can_query():
            self._confirming = self._confirm(now, terms, self.grade == CONFIRMED, False)
            self.overdue = self.confirm_due(now) + self.context.network.margin
        self._review(now)

    def on_confirm(self, now: i64, confirm: Confirm) -> None:
        """A confirm for this very half. It stands in for a commit that has not come."""
        if not confirm.from_relay and self.state != states.UNLEASED:
            self._confirmed = True
        if self.terms is not None:
            if confirm.asks:
                self.on_query(now)
            self._review(now)
        elif self.awaits_commit():
            pair, request = self.chain or confirm.pair, self.request or confirm.request
            terms = Terms(confirm.grade, confirm.expiry, confirm.correction, confirm.stored)
            self.commit(now, terms, confirm.far_attempt, pair, request)

    def on_query(self, now: i64) -> None:
        if self.terms is not None and self._may_confirm():
            self._confirm(now, self.terms, True, False)

    def on_used(self, now: i64) -> None:
        """The application has consumed the half."""
        self.memory = -1
        self._end(now, states.USE)

    def on_timer(self, now: i64) -> None:
        self._review(now)

    def awaits_commit(self) -> bool:
        return self.state == states.WAITING or (self.state == states.UNHEARD and not self.chain)

    # What a chain and a circuit do differently

    def peer_can_query(self) -> bool:
        """Whether the other end knows when its commit is due. If not, this end tells it until it answers."""
        raise NotImplementedError

    def confirm_due(self, now: i64) -> i64:
        """The commit has just come. By when the other end's confirm has too, if nothing is lost."""
        raise NotImplementedError

    def record_commit(self, terms: Terms, unnamed: bool) -> None:
        raise NotImplementedError

    def free(self, now: i64) -> None:
        """It is over. Give back whatever was kept for it."""
        raise NotImplementedError

    # The rules

    def _move(self, event: i64) -> None:
        self.state = states.after(self.state, event)

    def _set_expiry(self, expiry: i64) -> None:
        """A measured half has no memory to outlast."""
        self.expiry = expiry
        self.closes = expiry if self.place.grade == MEASURED else expiry - self.context.network.clock_error

    def _review(self, now: i64) -> None:
        """Do what is due, and wait for the next thing that will be."""
        kept_until = self.expiry + self.context.network.clock_error
        if self.leased and now >= kept_until:
            self._end(now, states.EXPIRY)
            return
        if self.state == states.COMMITTED and now < self.closes and self._heard_enough():
            self._open(now)
        due: i64 = NEVER
        # Otherwise there is nothing to free, and nobody waits for it.
        if self.leased and (self.chain != 0 or self.memory >= 0):
            due = kept_until
        self._wait(now, due)

    def _wait(self, now: i64, due: i64) -> None:
        """Sleep until then, but meanwhile ask for what is overdue."""
        if self._misses_something():
            if now >= self.overdue:
                self._ask(now)
            due = min(due, self.overdue)
        if due == NEVER:
            self.context.runtime.cancel(self)
        elif due != self.due:
            self.context.runtime.set_timer(self, due)

    def _heard_enough(self) -> bool:
        return self.grade != CONFIRMED or (self._confirmed and self._confirming)

    def _may_confirm(self) -> bool:
        """An end that will not open must not let the other open."""
        return self._confirming or self.grade != CONFIRMED

    def _misses_something(self) -> bool:
        if self.terms is None:
            return self.state == states.WAITING
        if self._confirmed or not self._may_confirm():
            return False
        return not self.peer_can_query() or (self.state == states.COMMITTED and not self._heard_enough())

    def _ask(self, now: i64) -> None:
        if self.terms is None:
            by = self.closes - self._owner.way_back(self.peer)
            sent = self._owner.send(now, self, Query(self.holder), by, True)
        else:
            sent = self._confirm(now, self.terms, True, True)
        self._longest_gap = self._longest_gap or (self.closes - self.overdue) // _ASKS
        # The other end may open as late as its hold allows, so asks come closer together as the window runs out.
        gap = min(min(now - self.start, self._longest_gap), (self.closes - now) // 4)
        gap = max(gap, i64(max(self.context.network.margin, 1)))
        self.overdue = now + gap if sent else NEVER

    def _confirm(self, now: i64, terms: Terms, copied: bool, asks: bool) -> bool:
        confirm = Confirm(
            self.holder, self._far_attempt, self.attempt, self.chain, self.request, terms.grade, terms.expiry,
            terms.correction, terms.stored, asks, False,
        )  # fmt: skip
        # The terms leave the hold to spare even where the two clocks differ most.
        spare = min(2 * self.context.network.clock_error + 1, self.place.hold)
        if self._held_back and not self._confirming:  # only a lost or late message may shorten the hold
            spare = self.place.hold
        return self._owner.send(now, self, confirm, self.closes - spare, copied)

    def _open(self, now: i64) -> None:
        job, terms, network = self.job, self.terms, self.context.network
        if job is None or terms is None:
            return
        self._move(states.OPENING)
        noise, measured = self.place.noise, terms.grade == MEASURED
        self.fidelity = noise.fidelity(
            float(terms.stored) if measured else noise.kept_until(terms.stored, now, network.clock_error)
        )
        if terms.grade == MEASURED:
            self._end(now, states.USE)
        self._owner.on_open(now, self, job)

    def _end(self, now: i64, event: i64) -> None:
        self._move(event)
        self.free(now)
        self._wait(now, NEVER)
        if self.chain:
            self._owner.on_over(now, self)
