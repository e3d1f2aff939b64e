"""A site's queue of chains for one peer, with its weight at the site and its pace at the nodes beyond."""

from math import exp, inf
from typing import Final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.planning.booking.pace import ALWAYS_IN_CALENDARS, IN_CALENDARS
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.scheduling.flow import Booking, Flow
from swapchain.protocol.scheduling.turns import TurnClock

_UNDER_OVERLOAD: Final = 3 / 16  # longer calendars give more pairs, and longer waits
_MOST_UNITS: Final = 2.0  # that a lane's mean priority counts for
_OVERDUE: Final = 60  # base timeouts since a request's submission
_SMALL: Final = (
    32  # pairs. A larger request is expected to take long, and would hold the others up for as long.
)
_OVERDUE_TURN: Final = -1e14  # before all others in a lane
_REVIEW: Final = 4  # base timeouts between two looks for overdue requests


class Bookings:
    """A binary heap, with the least turn first, and of equal turns the one that was made first."""

    def __init__(self) -> None:
        self.heap = vec[Booking]()

    def push(self, booking: Booking) -> None:
        at: i64 = len(self.heap)
        heap = self.heap = append(self.heap, booking)
        while at and booking.before(heap[parent := at - 1 >> 1]):
            heap[at], at = heap[parent], parent
        heap[at] = booking

    def pop(self) -> None:
        heap, last = pop(self.heap)
        self.heap = heap
        at: i64 = 0
        while (child := 2 * at + 1) < len(heap):
            if child + 1 < len(heap) and heap[child + 1].before(heap[child]):
                child += 1
            if last.before(heap[child]):
                break
            heap[at], at = heap[child], child
        if len(heap):
            heap[at] = last


class Lane(Bookings):
    def __init__(self, peer: int) -> None:
        super().__init__()
        self.peer: Final = peer
        self.clock: Final = TurnClock()  # of its pairs
        self.turn = 0.0  # among the lanes
        self.pair_time = 0.0  # that a pair of its latest request takes in a quiet network
        self.charged_at = 0.0  # the weight that it had when its turn last moved
        self.ready = False  # It has bookings, and is not held back.
        self.released = 0  # until when it was last held back
        self.requests = 0  # the open ones that count towards its weight
        self.weight = 0.0  # the sum of their priorities
        self.claim = 0.0  # the sum of each one's priority times its window
        self.chains = 0  # the sum of the windows of all its open requests
        self.filled = False  # Its requests have been enough to fill its routes, since it last had none.
        self.kept_out = 0.0  # the priorities of the requests that wait for admission, at either end
        self.unit = 1.0  # the usual priority at a node that has declined it, where priorities differ
        self.unit_until = 0
        self.crowding = 0  # of its route, if priorities differ there
        self.peer_crowding = 0  # the same, if the other end books too
        self.review_at = 0  # when to look for overdue requests again
        self._ended = 0.0  # requests whose clients may be about to ask again
        self._ended_at = 0
        self._away = 1
        self._booked = 0  # when it last booked a new pair
        self._waited = 0  # how long recent pairs waited in it

    def count(self, flow: Flow) -> None:
        flow.counts = True
        self.requests += 1
        self.weight += flow.job.priority
        self.claim += flow.job.priority * flow.window

    def discount(self, flow: Flow) -> None:
        if flow.counts:
            flow.counts = False
            self.requests -= 1
            self.weight = self.weight - flow.job.priority if self.requests else 0.0
            self.claim = self.claim - flow.job.priority * flow.window if self.requests else 0.0

    def on_ended(self, now: int, flow: Flow, away: int) -> None:
        """A client that asks again at once is `away` for about so long."""
        if flow.counts:
            self._ended, self._ended_at, self._away = self._returning(now) + 1, now, away + 1
        self.discount(flow)

    def clients_for_each_request(self, now: int) -> float:
        """Clients that are served often are away more often, and must not lose their share by that."""
        return 1 + self._returning(now) / max(self.requests, 1)

    def on_booked(self, now: int, booking: Booking) -> None:
        self._booked = now
        self._waited += (now - booking.queued - self._waited) // 4

    def promote_overdue(self, now: int, base_timeout: int) -> None:
        """Put the pairs of small requests that have waited long before all others, oldest request first.

        Turns share a lane pair by pair. Where each of hundreds of requests gets a pair every second or two, one for
        a few pairs would take many seconds. No request passes one of a higher priority in this way.
        """
        self.review_at = now + _REVIEW * base_timeout
        submitted_by, highest = now - _OVERDUE * base_timeout, 0.0
        for booking in self.heap:
            highest = max(highest, booking.job.priority)
        promoted = False
        for booking in self.heap:
            job = booking.job
            if stamp_of(job.id) <= submitted_by and job.pairs <= _SMALL and job.priority == highest:
                booking.turn, promoted = _OVERDUE_TURN, True
        if promoted:
            bookings, self.heap = self.heap, vec[Booking]()
            for booking in bookings:
                self.push(booking)

    def backlog(self, now: int) -> int:
        """About how long its new pairs wait, while it is held back."""
        return self._waited if self.released > now else 0

    def next_booking(self, now: int, crowding: int, most: float = inf) -> int:
        """When it may book a new pair, if chains wait so long in the calendars of its route.

        That keeps a number of its chains waiting there which is in proportion to its claim. So the sites that share a
        relay divide it by their priorities, and its calendar stays short. TCP Vegas does the same. The number is
        at `most` so many, whatever the claim.
        """
        own, window = (self.weight / self.requests, self.claim / self.weight) if self.requests else (1.0, 1.0)
        mixed = now < self.unit_until
        # A heavy request that is kept out must not send the whole queue into the calendars, which know no priorities.
        kept_out = min(self.kept_out, self.weight) if mixed else self.kept_out
        claim = self.claim * self.clients_for_each_request(now) + kept_out * window
        share = _UNDER_OVERLOAD if self.kept_out and not mixed else IN_CALENDARS
        # The usual priority lags far behind a heavy request's. Measured by it alone, the lane would never be held back.
        unit = max(self.unit, own / _MOST_UNITS) if mixed else own
        chains = max(share * claim, ALWAYS_IN_CALENDARS * own) / unit
        return self._booked + int(crowding / min(chains, max(most, ALWAYS_IN_CALENDARS)))

    def _returning(self, now: int) -> float:
        return self._ended * exp((self._ended_at - now) / self._away)
