"""The order in which a site books its chains: weighted fair queueing of memory time, on two levels.

Each peer has a *lane*. The lanes share the site by the summed priorities of their open requests, and a lane's requests
share it by their own. A lane whose route is crowded is held back, and keeps nobody else waiting.

On each level, a *turn* is the memory time had so far, over the weight. The least turn is next.
"""

from typing import Final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.planning.heap import Heap
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.job import Booking, Job
from swapchain.protocol.scheduling.turns import TurnClock

_URGENT_SHARE: Final = 4  # urgent pairs fill a quarter of a route at most
_IN_CALENDARS: Final = 1 / 16  # of a lane's claim: so many of its chains may wait in other nodes' calendars
_ALWAYS_IN_CALENDARS: Final = 2.0  # chains, so that the least claim too can fill a route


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
        self.turn = 0.0  # among the lanes
        self.clock: Final = TurnClock()  # of its pairs
        self.requests = 0  # that weigh
        self.weight = 0.0  # their priorities
        self.claim = 0.0  # the same, each times the chains that it may have at once
        self._booked = 0  # when it last booked a new pair
        self._waited = 0  # by recent ones
        self.released = 0  # until when it was last held back

    def discount(self, job: Job) -> None:
        if job.weighs:
            job.weighs = False
            self.requests -= 1
            self.weight = self.weight - job.priority if self.requests else 0.0
            self.claim = self.claim - job.priority * job.window if self.requests else 0.0

    def on_booked(self, now: int, booking: Booking) -> None:
        self._booked = now
        self._waited += (now - booking.queued - self._waited) // 4

    def backlog(self, now: int) -> int:
        """About how long its new pairs wait, while it is held back."""
        return self._waited if self.released > now else 0

    def next_booking(self, crowding: int) -> int:
        """When it may book a new pair, if chains wait so long in the calendars of its route.

        That keeps a number of its chains waiting there which is in proportion to its claim. So the sites that share a
        relay divide it by their priorities, with no message, and its calendar stays short. TCP Vegas does the same.
        """
        return self._booked + int(crowding / max(_IN_CALENDARS * self.claim, _ALWAYS_IN_CALENDARS))


class FairQueue:
    def __init__(self) -> None:
        self.urgent: Final = Bookings()  # before all lanes, with circuits and all that has had its wait
        self._lanes: Final = IdentityMap[Lane]()
        self._ready: Final = Heap()  # peers, by their lanes' turns
        self._held: Final = Heap()  # peers, by when their lanes are released
        self._clock = 0.0
        self._urgent_pairs = 0

    def lane(self, peer: int) -> Lane:
        lane = self._lanes.get(peer)
        if lane is None:
            lane = self._lanes[peer] = Lane(peer)
        return lane

    def open(self, job: Job, window: int, pressed: bool) -> None:
        """A request that is `pressed` for time is urgent, unless too many are."""
        lane = self.lane(job.peer)
        job.window, job.weighs = min(job.pairs, window), True
        lane.requests += 1
        lane.weight += job.priority
        lane.claim += job.priority * job.window
        if pressed and self._urgent_pairs + job.pairs <= max(window // _URGENT_SHARE, 2):
            job.urgent = True
            self._urgent_pairs += job.pairs

    def close(self, job: Job) -> None:
        self.lane(job.peer).discount(job)
        if job.urgent:
            self._urgent_pairs -= job.pairs

    def push(self, booking: Booking) -> None:
        job = booking.job
        if booking.first_booked != NEVER or booking.route_set.by_circuit:
            self.urgent.push(booking)
            return
        lane = self.lane(job.peer)
        booking.take_turn(lane.clock)
        if job.urgent or job.waited:
            booking.clock = None
            self.urgent.push(booking)
            return
        lane.push(booking)
        if len(lane.heap) == 1:
            self._make_ready(lane)

    def first_lane(self, now: int) -> Lane | None:
        """The lane whose turn it is, unless an urgent booking goes first."""
        if len(self.urgent.heap):
            return None
        while self._held.size and (lane := self._lanes[self._held.first()]).released <= now:
            self._held.pop()
            self._make_ready(lane)
        return self._lanes[self._ready.first()] if self._ready.size else None

    def take(self, lane: Lane, cost: float) -> None:
        """Remove the first lane's first booking, and charge the lane for it."""
        self._ready.pop()
        self._clock = lane.turn
        booking = lane.heap[0]
        job = booking.job
        if lane.requests:
            lane.turn += cost / lane.weight
        if booking.turn == job.turn < lane.clock.front and job.chains + job.delivered >= job.pairs:
            lane.discount(job)  # it has not had to wait, so the others in its lane must not get its share
        if cost:
            booking.on_served()
        lane.pop()
        if len(lane.heap):
            self._make_ready(lane)

    def hold(self, lane: Lane, until: int) -> None:
        """Hold the first lane back."""
        self._ready.pop()
        lane.released = until
        self._held.push(float(until), lane.peer)

    def next_release(self) -> int:
        return self._lanes[self._held.first()].released if self._held.size else NEVER

    def _make_ready(self, lane: Lane) -> None:
        lane.turn = max(lane.turn, self._clock)
        self._ready.push(lane.turn, lane.peer)
