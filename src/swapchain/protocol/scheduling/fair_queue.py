"""The order in which a site books its chains: weighted fair queueing of memory time, on two levels.

Each peer has a *lane*. The lanes share the site by the summed priorities of their requests, and a lane's requests
share it by their own. A lane whose route is crowded is held back, and keeps nobody else waiting.

On each level, a *turn* is the memory time had so far, over the weight. The least turn is next.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.planning.heap import Heap
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, Runtime
from swapchain.protocol.scheduling.flow import Booking, Bookings, Flow
from swapchain.protocol.scheduling.lane import Lane, lane_of
from swapchain.protocol.scheduling.ready_pairs import ReadyPairs
from swapchain.protocol.scheduling.route_set import RouteSet

_URGENT_SHARE: Final = 4  # urgent pairs fill a quarter of a route at most
_MOST_QUEUED: Final = 16_384  # chains that a site's requests share
_FILLED: Final = 4  # But a lane's requests may always fill their routes so many times over.


class FairQueue:
    def __init__(self, base_timeout: i64) -> None:
        self.size: i64 = 0  # bookings
        self.urgent: Final = Bookings()  # before all lanes, with circuits and retries
        self._front: Lane | None = None  # the lane that is ready, for as long as no other is
        self._ready: Final = Heap()  # otherwise their peers, by the lanes' turns
        self._held: Final = Heap()  # peers, by when their lanes are released
        self.next_release: i64 = NEVER
        self._clock = 0.0
        self._urgent_pairs: i64 = 0
        self._chains: i64 = 0  # the sum of all open requests' windows
        self._priorities = 0.0  # and of their priorities
        self._base_timeout: Final = base_timeout
        self._lanes: Final = IdentityMap[Lane]()

    def lane(self, peer: i64) -> Lane:
        lane = self._lanes.get(peer)
        if lane is None:
            lane = self._lanes[peer] = Lane(peer)
        return lane

    def ready_pairs(self, runtime: Runtime) -> ReadyPairs:
        """A new queue for a circuit's pairs, with the same rule."""
        return ReadyPairs()

    def most_chains(self, route_set: RouteSet, flow: Flow) -> i64:
        """That one request may have in the queue and under way: enough to fill its routes.

        Among very many requests it has only its share, or their bookings would be millions.
        """
        window, lane = route_set.most_chains(), lane_of(flow)
        if self._chains <= _MOST_QUEUED or not lane.requests:
            return window
        each = max(_MOST_QUEUED / self._priorities, float(_FILLED * window) / lane.weight)
        return i64(min(each * flow.job.priority + 1, float(window)))

    def open(self, flow: Flow, window: i64, pressed: bool) -> None:
        """A request that is `pressed` for time is urgent, unless too many are."""
        job = flow.job
        lane = lane_of(flow)
        flow.window = min(job.pairs, window)
        lane.count(flow)
        lane.chains += flow.window
        self._chains, self._priorities = self._chains + flow.window, self._priorities + job.priority
        lane.filled = lane.filled or lane.chains >= window
        self._reweigh(lane)
        if pressed and self._urgent_pairs + job.pairs <= max(window // _URGENT_SHARE, 2):
            flow.urgent = True
            self._urgent_pairs += job.pairs

    def on_kept_out(self, lane: Lane, weight: float) -> None:
        if weight != lane.kept_out:
            lane.kept_out = weight
            self._reweigh(lane)

    def close(self, now: i64, flow: Flow, away: i64) -> bool:
        """Returns whether it was the last of requests that filled their routes."""
        lane = lane_of(flow)
        lane.on_ended(now, flow, away)
        if flow.urgent:
            self._urgent_pairs -= flow.job.pairs
        lane.chains -= flow.window
        self._chains -= flow.window
        self._priorities = self._priorities - flow.job.priority if self._chains else 0.0
        drained = lane.filled and not lane.chains
        lane.filled = lane.filled and not drained
        return drained

    def push(self, booking: Booking) -> None:
        flow = booking.flow
        self.size += 1
        if booking.first_booked != NEVER or booking.skips_lanes:
            self.urgent.push(booking)
            return
        lane = lane_of(flow)
        booking.take_turn(lane.clock)
        if flow.urgent:
            self.urgent.push(booking)
            return
        empty = lane.first is None
        lane.push(booking)
        if empty:
            self._make_ready(lane)

    def first_lane(self, now: i64) -> Lane | None:
        """The lane whose turn it is, unless an urgent booking goes first."""
        if self.urgent.first is not None:
            return None
        while self.next_release <= now:
            lane = self._lanes[self._held.pop()]
            self._note_release()
            self._make_ready(lane)
        return self._choose(now) if self._front is not None or self._ready.size else None

    def take_urgent(self) -> None:
        self.size -= 1
        self.urgent.pop()

    def take(self, now: i64, lane: Lane, booking: Booking, cost: float) -> None:
        """Remove the first lane's first booking, and charge the lane for it."""
        self.size -= 1
        self._take_ready(lane)
        self._clock = lane.turn
        flow, job = booking.flow, booking.job
        if lane.requests:
            lane.charged_at = lane.weight + lane.kept_out
            lane.turn += cost / (lane.weight * lane.clients_for_each_request(now) + lane.kept_out)
        if booking.turn == flow.turn < lane.clock.front and flow.chains + job.delivered >= job.pairs:
            lane.discount(flow)  # it has not had to wait, so the others in its lane must not get its share
        if cost > 0.0:
            booking.on_served()
        lane.pop()
        if lane.first is not None:
            if now >= lane.review_at:
                lane.promote_overdue(now, self._base_timeout)
            self._make_ready(lane)

    def hold(self, lane: Lane, until: i64) -> None:
        """Hold the first lane back."""
        self._take_ready(lane)
        lane.released = until
        self._held.push(float(until), lane.peer)
        self._note_release()

    def _note_release(self) -> None:
        self.next_release = self._lanes[self._held.first()].released if self._held.size else i64(NEVER)

    def _choose(self, now: i64) -> Lane:
        """Among the lanes that are ready."""
        return self._lanes[self._ready.first()] if self._front is None else self._front

    def _reweigh(self, lane: Lane) -> None:
        """A heavy request must not wait while its lane pays for a light one's pair at the light one's rate."""
        weight = lane.weight + lane.kept_out
        if weight > 2 * lane.charged_at and lane.turn > self._clock:
            lane.turn = self._clock + (lane.turn - self._clock) * lane.charged_at / weight
            lane.charged_at = weight
            if lane.ready:
                self._advance(lane, lane.turn)

    def _make_ready(self, lane: Lane) -> None:
        lane.turn, lane.ready = max(lane.turn, self._clock), True
        if self._front is None and not self._ready.size:
            self._front = lane
            return
        if (front := self._front) is not None:
            self._front = None
            self._ready.push(front.turn, front.peer)
        self._ready.push(lane.turn, lane.peer)

    def _advance(self, lane: Lane, turn: float) -> None:
        """Rank a lane that is ready by an earlier turn."""
        if self._front is None:
            self._ready.lower(turn, lane.peer)

    def _take_ready(self, first: Lane) -> None:
        first.ready = False
        if self._front is None:
            self._ready.pop()
        self._front = None
