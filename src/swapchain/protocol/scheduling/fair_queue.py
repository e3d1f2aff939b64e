"""The order in which a site books its chains: weighted fair queueing of memory time, on two levels.

Each peer has a *lane*. The lanes share the site by the summed priorities of their requests, and a lane's requests
share it by their own. A lane whose route is crowded is held back, and keeps nobody else waiting.

On each level, a *turn* is the memory time had so far, over the weight. The least turn is next.
"""

from typing import Final

from swapchain.planning.heap import Heap
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, Runtime
from swapchain.protocol.scheduling.flow import Booking, Flow
from swapchain.protocol.scheduling.lane import Bookings, Lane
from swapchain.protocol.scheduling.ready_pairs import ReadyPairs
from swapchain.protocol.scheduling.route_set import RouteSet

_URGENT_SHARE: Final = 4  # urgent pairs fill a quarter of a route at most


class FairQueue:
    def __init__(self, base_timeout: int) -> None:
        self._base_timeout: Final = base_timeout
        self.urgent: Final = Bookings()  # before all lanes, with circuits and retries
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

    def ready_pairs(self, runtime: Runtime) -> ReadyPairs:
        """A new queue for a circuit's pairs, with the same rule."""
        return ReadyPairs()

    def most_chains(self, route_set: RouteSet) -> int:
        """That one request may have in the queue and under way."""
        return route_set.most_chains()

    def open(self, flow: Flow, window: int, pressed: bool) -> None:
        """A request that is `pressed` for time is urgent, unless too many are."""
        job = flow.job
        lane = self.lane(job.peer)
        flow.window = min(job.pairs, window)
        lane.count(flow)
        lane.chains += flow.window
        lane.filled = lane.filled or lane.chains >= window
        self._reweigh(lane)
        if pressed and self._urgent_pairs + job.pairs <= max(window // _URGENT_SHARE, 2):
            flow.urgent = True
            self._urgent_pairs += job.pairs

    def on_kept_out(self, lane: Lane, weight: float) -> None:
        if weight != lane.kept_out:
            lane.kept_out = weight
            self._reweigh(lane)

    def close(self, now: int, flow: Flow, away: int) -> bool:
        """Returns whether it was the last of requests that filled their routes."""
        lane = self.lane(flow.job.peer)
        lane.on_ended(now, flow, away)
        if flow.urgent:
            self._urgent_pairs -= flow.job.pairs
        lane.chains -= flow.window
        drained = lane.filled and not lane.chains
        lane.filled = lane.filled and not drained
        return drained

    def push(self, booking: Booking) -> None:
        flow = booking.flow
        if booking.first_booked != NEVER or booking.skips_lanes:
            self.urgent.push(booking)
            return
        lane = self.lane(flow.job.peer)
        booking.take_turn(lane.clock)
        if flow.urgent:
            self.urgent.push(booking)
            return
        lane.push(booking)
        if len(lane.heap) == 1:
            self._make_ready(lane)

    def is_empty(self) -> bool:
        return not (len(self.urgent.heap) or self._ready.size or self._held.size)

    def first_lane(self, now: int) -> Lane | None:
        """The lane whose turn it is, unless an urgent booking goes first."""
        if len(self.urgent.heap):
            return None
        while self._held.size and (lane := self._lanes[self._held.first()]).released <= now:
            self._held.pop()
            self._make_ready(lane)
        return self._choose(now) if self._ready.size else None

    def take(self, now: int, lane: Lane, cost: float) -> None:
        """Remove the first lane's first booking, and charge the lane for it."""
        self._ready.pop()
        self._clock, lane.ready = lane.turn, False
        booking = lane.heap[0]
        flow, job = booking.flow, booking.job
        if lane.requests:
            lane.charged_at = lane.weight + lane.kept_out
            lane.turn += cost / (lane.weight * lane.clients_for_each_request(now) + lane.kept_out)
        if booking.turn == flow.turn < lane.clock.front and flow.chains + job.delivered >= job.pairs:
            lane.discount(flow)  # it has not had to wait, so the others in its lane must not get its share
        if cost:
            booking.on_served()
        lane.pop()
        if len(lane.heap):
            if now >= lane.review_at:
                lane.promote_overdue(now, self._base_timeout)
            self._make_ready(lane)

    def hold(self, lane: Lane, until: int) -> None:
        """Hold the first lane back."""
        self._ready.pop()
        lane.released, lane.ready = until, False
        self._held.push(float(until), lane.peer)

    def next_release(self) -> int:
        return self._lanes[self._held.first()].released if self._held.size else NEVER

    def _choose(self, now: int) -> Lane:
        """Among the lanes that are ready."""
        return self._lanes[self._ready.first()]

    def _reweigh(self, lane: Lane) -> None:
        """A heavy request must not wait while its lane pays for a light one's pair at the light one's rate."""
        weight = lane.weight + lane.kept_out
        if weight > 2 * lane.charged_at and lane.turn > self._clock:
            lane.turn = self._clock + (lane.turn - self._clock) * lane.charged_at / weight
            lane.charged_at = weight
            if lane.ready:
                self._ready.lower(lane.turn, lane.peer)

    def _make_ready(self, lane: Lane) -> None:
        lane.turn, lane.ready = max(lane.turn, self._clock), True
        self._ready.push(lane.turn, lane.peer)
