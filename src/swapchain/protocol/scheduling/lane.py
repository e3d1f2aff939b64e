"""A site's queue of chains for one peer, with its weight at the site and its pace at the nodes beyond."""

from math import exp
from typing import Final, cast, final

from mypy_extensions import i64

from swapchain.planning.booking.pace import ALWAYS_IN_CALENDARS, IN_CALENDARS
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.job import Job
from swapchain.protocol.scheduling.flow import Booking, Bookings, Flow, spaced
from swapchain.protocol.scheduling.turns import TurnClock

PRESSED: Final = 8  # A request is pressed if it has less time than so many pairs take in a quiet network.
_UNDER_OVERLOAD: Final = 3 / 16  # longer calendars give more pairs, and longer waits
_MOST_UNITS: Final = 2.0  # that a lane's mean priority counts for
_OVERDUE: Final = 60  # base timeouts since a request's submission
_SMALL: Final = 32  # pairs. A larger request may take long, and would hold the others up for as long.
_OVERDUE_TURN: Final = -1e14  # before all others in a lane
_REVIEW: Final = 4  # base timeouts between two looks for overdue requests


@final
class Lane(Bookings):
    def __init__(self, peer: i64) -> None:
        super().__init__()
        # Each of the ledger's updates reads the first four.
        self.released: i64 = 0  # until when it was last held back
        self.crowding: i64 = 0  # of its route, if priorities differ there
        self.peer_crowding: i64 = 0  # the same, if the other end books too
        self.kept_out = 0.0  # the priorities of the requests that wait for admission, at either end
        self.peer: Final = peer
        self.clock: Final = TurnClock()  # of its pairs
        self.turn = 0.0  # among the lanes
        self.pair_time = 0.0  # that a pair of its latest request takes in a quiet network
        self.charged_at = 0.0  # the weight that it had when its turn last moved
        self.ready = False  # It has bookings, and is not held back.
        self.filled = False  # Its requests have been enough to fill its routes, since it last had none.
        self.requests: i64 = 0  # the open ones that count towards its weight
        self.weight = 0.0  # the sum of their priorities
        self.claim = 0.0  # the sum of each one's priority times its window
        self.chains: i64 = 0  # the sum of the windows of all its open requests
        self.unit = 1.0  # the usual priority at a node that has declined it, where priorities differ
        self.unit_until: i64 = 0
        self.review_at: i64 = 0  # when to look for overdue requests again
        self._ended = 0.0  # requests whose clients may be about to ask again
        self._ended_at: i64 = 0
        self._away: i64 = 1
        self._booked: i64 = 0  # when it last booked a new pair
        self._waited: i64 = 0  # how long recent pairs waited in it

    def count(self, flow: Flow) -> None:
        flow.counts = True
        self.requests += 1
        self.weight += flow.job.priority
        self.claim += flow.job.priority * float(flow.window)

    def discount(self, flow: Flow) -> None:
        if flow.counts:
            flow.counts = False
            self.requests -= 1
            self.weight = self.weight - flow.job.priority if self.requests else 0.0
            self.claim = self.claim - flow.job.priority * float(flow.window) if self.requests else 0.0

    def on_ended(self, now: i64, flow: Flow, away: i64) -> None:
        """A client that asks again at once is `away` for about so long."""
        if flow.counts:
            self._ended, self._ended_at, self._away = self._returning(now) + 1, now, away + 1
        self.discount(flow)

    def clients_for_each_request(self, now: i64) -> float:
        """Clients that are served often are away more often, and must not lose their share by that."""
        return 1.0 + self._returning(now) / float(max(self.requests, 1))

    def on_booked(self, now: i64, booking: Booking) -> None:
        self._booked = now
        self._waited += (now - booking.queued - self._waited) // 4

    def promote_overdue(self, now: i64, base_timeout: i64) -> None:
        """Put the pairs of small requests that have waited long before all others, oldest request first.

        Turns share a lane pair by pair. Where each of hundreds of requests gets a pair every second or two, one for
        a few pairs would take many seconds. No request passes one of a higher priority in this way.
        """
        bookings = self.all()
        self.review_at = now + spaced(_REVIEW * base_timeout, len(bookings))
        submitted_by, highest = now - _OVERDUE * base_timeout, 0.0
        for booking in bookings:
            highest = max(highest, booking.job.priority)
        promoted = False
        for booking in bookings:
            job = booking.job
            if stamp_of(job.id) <= submitted_by and job.pairs <= _SMALL and job.priority == highest:
                booking.turn, promoted = _OVERDUE_TURN, True
        if promoted:
            self.replace_all([])
            for booking in bookings:
                self.push(booking)

    def presses(self, job: Job) -> bool:
        """Whether a request is pressed for time, to judge by the latest one that this end has booked here."""
        return float(job.deadline - stamp_of(job.id)) < PRESSED * self.pair_time

    def backlog(self, now: i64) -> i64:
        """About how long its new pairs wait, while it is held back."""
        return self._waited if self.released > now else i64(0)

    def next_booking(self, now: i64, crowding: i64, most: float) -> i64:
        """When it may book a new pair, if chains wait so long in the calendars of its route.

        That keeps a number of its chains waiting there which is in proportion to its claim. So the sites that share a
        relay divide it by their priorities, and its calendar stays short. TCP Vegas does the same. The number is
        at `most` so many, whatever the claim.
        """
        own, window = (
            (self.weight / float(self.requests), self.claim / self.weight) if self.requests else (1.0, 1.0)
        )
        mixed = now < self.unit_until
        # A heavy request that is kept out must not send the whole queue into the calendars, which know no priorities.
        kept_out = min(self.kept_out, self.weight) if mixed else self.kept_out
        claim = self.claim * self.clients_for_each_request(now) + kept_out * window
        share = _UNDER_OVERLOAD if self.kept_out and not mixed else IN_CALENDARS
        # The usual priority lags far behind a heavy request's. Measured by it alone, the lane would never be held back.
        unit = max(self.unit, own / _MOST_UNITS) if mixed else own
        chains = max(share * claim, ALWAYS_IN_CALENDARS * own) / unit
        return self._booked + i64(float(crowding) / min(chains, max(most, ALWAYS_IN_CALENDARS)))

    def _returning(self, now: i64) -> float:
        return self._ended * exp(float(self._ended_at - now) / float(self._away))


def lane_of(flow: Flow) -> Lane:
    return cast(Lane, flow.lane)
