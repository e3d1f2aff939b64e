"""A request as one end knows it, and the chains that this end books for it."""

from typing import Final

from msgspec import msgpack

from swapchain.formats.entries import ID_NODES, OPEN, Request
from swapchain.policies.site_views import SeenRequest
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.turns import TurnClock

_URGENT_TURNS: Final = -1e15  # before all others
_decode: Final = msgpack.Decoder(Request).decode


def seen_request(request: Request, src: str, dst: str, delivered: int) -> SeenRequest:
    """As a researcher's own function sees it."""
    return SeenRequest(
        request.id, request.key, src, dst, "measure" if request.measure else "keep", request.pairs, delivered,
        request.priority, stamp_of(request.id), request.deadline,
    )  # fmt: skip


class Job:
    """`data` is the request, encoded. What every request's handling reads of it is copied into fields."""

    def __init__(self, peer: int, request: Request, data: bytes, mine: bool, index: int) -> None:
        self.peer = peer
        self.id: int = request.id
        self.serial: int = request.serial
        self.pairs: int = request.pairs
        self.deadline: int = request.deadline
        self.planner: int = request.planner
        self.priority: float = request.priority
        self.weight = self.priority  # among its peer's requests. It is more if it stands for others
        self.light = False  # as admission saw it
        self.bases: str | None = request.bases if request.measure else None
        self.index = index  # its place in its stream
        self._data = data
        # As far as this end's copy of the ledger goes:
        self.delivered = 0
        self.outcome = OPEN
        self.reason = 0
        self.cancel_reason = 0
        # At the end that plans: its routes, and its chains that are queued, or booked and not yet settled.
        self.route_set: RouteSet | None = None
        self.chains = 0
        self.window = 0  # the most that it may have at once; 0 until it has a place in the queue
        self.turn = 0.0  # of its latest pair
        self.clock: TurnClock | None = None  # of that pair's queue
        self.counts = False  # in its lane's weight
        self.urgent = False
        self._booked: Booking | None = None  # most requests have one at a time, and need no map
        self._more_booked: IdentityMap[Booking] | None = None
        # At the sequencer: leases sent whose pairs may yet need a verdict.
        self.leases = 0
        # As far as the applications have been told:
        self.told_pairs = 0
        self.told_accepted = False
        self.told_cancel = 0  # its reason
        self.told_outcome = False
        self.mine = mine  # it was submitted here, so it is in this end's stream
        self.durable = False  # on this end's disk
        # It was cancelled, for `cancel_reason`, or is past its deadline. It ends once its pairs have their verdicts.
        self.closing = False

    @property
    def request(self) -> Request:
        request: Request = _decode(self._data)
        return request

    def seen(self, names: list[str], me: int) -> SeenRequest:
        src, dst = (me, self.peer) if self.mine else (self.peer, me)
        return seen_request(self.request, names[src], names[dst], self.delivered)

    def wants_pairs(self) -> bool:
        """Whether this end may still book a chain, or lease a half, for the request."""
        return self.outcome == OPEN and not self.closing

    def add_booking(self, chain: int, booking: "Booking") -> None:
        """Keep a chain's booking until the chain is settled."""
        booking.chain = chain
        if self._booked is None:
            self._booked = booking
            return
        if self._more_booked is None:
            self._more_booked = IdentityMap[Booking]()
        self._more_booked[chain] = booking

    def take_booking(self, chain: int) -> "Booking | None":
        booking = self._booked
        if booking is not None and booking.chain == chain:
            self._booked = None
            return booking
        return None if self._more_booked is None else self._more_booked.pop(chain)

    def drop_bookings(self) -> None:
        """They refer to the job, so they would never be freed."""
        self._booked = self._more_booked = None


class Booking:
    """One wanted chain, or one pair of a circuit: first in the queue, then on its way."""

    def __init__(self, job: Job, route_set: RouteSet, queued: int) -> None:
        self.job = job
        self.route_set: Final = route_set
        self.queued = queued
        self.turn = 0.0
        self.clock: TurnClock | None = None  # by which it has its turn
        self.front = 0.0  # of that clock, when it left the queue
        self.first_booked = NEVER
        self.urgent = False
        self.delay = 0  # what the last decline asked for
        self.route_state: Route | None = None
        self.soonest = 0  # the start that it would have had in an empty network
        self.start = 0
        self.chain = 0
        self.declines = 0  # in a row
        self.not_before = 0

    def take_turn(self, clock: TurnClock) -> None:
        """It joins a queue. If it has been in that one before, it keeps its turn."""
        job = self.job
        if job.urgent:
            self.turn = _URGENT_TURNS + job.deadline
        elif clock is not self.clock:
            start = job.turn if clock is job.clock else clock.first_turn(stamp_of(job.id), job.priority)
            step = self.route_set.usual_route().pair_cost / job.weight
            self.turn = job.turn = clock.next_turn(start, step, job.pairs)
            self.clock = job.clock = clock

    def on_served(self) -> None:
        """It has left its queue as the first."""
        if self.clock is not None:
            self.front = self.clock.serve(self.turn)

    def on_delivered(self, now: int) -> None:
        """A request that could not use its share cannot save it up."""
        job, route = self.job, self.route_set.usual_route()
        if self.clock is not None and self.clock is job.clock:
            job.turn = max(job.turn, self.front)
            self.clock.on_delivered(now, self.front, route.lead + route.takes)
            if job.delivered == job.pairs > 1:
                self.clock.on_completed(now, job.turn, job.priority, route.lead + route.takes)

    def before(self, other: "Booking") -> bool:
        return self.turn < other.turn or (self.turn == other.turn and self.job.id < other.job.id)

    def wanted(self, now: int) -> bool:
        return self.job.wants_pairs()

    def fit(self, route: Route) -> None:
        """It is about to be placed on this route."""

    def since(self) -> int:
        """Orders bookings as identities do: by when their pairs were first waited for."""
        return max(self.queued, 0) * ID_NODES if self.job.delivered else self.job.id
