"""A site's queue of chains for one peer, with its weight at the site and its pace at the nodes beyond."""

from math import exp
from typing import Final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.protocol.scheduling.job import Booking, Job
from swapchain.protocol.scheduling.lane_pace import LanePace
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.turns import TurnClock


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
        self.charged_at = 0.0  # the weight that it had when its turn last moved
        self.ready = False  # it has bookings, and is not held back
        self.released = 0  # until when it was last held back
        self.requests = 0  # that count
        self.weight = 0.0  # their priorities
        self.chains = 0  # that all its open requests may have at once
        self.filled = False  # they have been enough to fill its routes, since it last had none
        self.kept_out = 0.0  # the priorities of the requests that wait for admission, at either end
        self.route: Route | None = None  # of its latest request
        self.pace: Final = LanePace()
        self._ended = 0.0  # requests whose clients may be about to ask again
        self._ended_at = 0
        self._away = 1
        self._caught_up = 0
        self._waited = 0  # by recent ones

    def count(self, job: Job) -> None:
        self.pace.open(job)
        job.counts = True
        self.requests += 1
        self.weight += job.priority

    def discount(self, job: Job) -> None:
        if job.counts:
            job.counts = False
            self.requests -= 1
            self.weight = self.weight - job.priority if self.requests else 0.0

    def on_ended(self, now: int, job: Job, away: int) -> None:
        """A client that asks again at once is `away` for about so long."""
        if job.counts:
            self._ended, self._ended_at, self._away = self._returning(now) + 1, now, away + 1
        self.pace.close(job)
        self.discount(job)

    def clients_for_each_request(self, now: int) -> float:
        """Clients that are served often are away more often, and must not lose their share by that."""
        return 1 + self._returning(now) / max(self.requests, 1)

    def on_booked(self, now: int, booking: Booking, route: Route) -> None:
        self.pace.on_booked(now, route, self.clients_for_each_request(now) if self.pace.toll else 1.0)
        self._waited += (now - booking.queued - self._waited) // 4

    def catch_up(self, now: int) -> None:
        if self.route is not None and now >= self._caught_up + self.route.pair_time:
            self._caught_up = now
            if any([booking.catches_up(now) for booking in self.heap]):
                bookings, self.heap = self.heap, vec[Booking]()
                for booking in bookings:
                    self.push(booking)

    def backlog(self, now: int) -> int:
        """About how long its new pairs wait, while it is held back."""
        return self._waited if self.released > now else 0

    def _returning(self, now: int) -> float:
        return self._ended * exp((self._ended_at - now) / self._away)
