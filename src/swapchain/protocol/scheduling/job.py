"""A request as one end knows it, and the chains that this end books for it."""

from typing import Final

from msgspec import msgpack
from mypy_extensions import mypyc_attr

from swapchain.formats.entries import OPEN, Request
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.route_set import RouteSet

_decode: Final = msgpack.Decoder(Request).decode


@mypyc_attr(acyclic=True)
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
        self.turn = 0.0  # of its latest pair, in its lane
        self.waited = False  # for admission, as long as it would have in the site's queue
        self.urgent = False
        self._booked: Booking | None = None  # the first of a linked list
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

    def wants_pairs(self) -> bool:
        """Whether this end may still book a chain, or lease a half, for the request."""
        return self.outcome == OPEN and not self.closing

    def add_booking(self, chain: int, booking: "Booking") -> None:
        """Keep a chain's booking until the chain is settled."""
        booking.chain, booking.next = chain, self._booked
        self._booked = booking

    def take_booking(self, chain: int) -> "Booking | None":
        before: Booking | None = None
        booking = self._booked
        while booking is not None and booking.chain != chain:
            before, booking = booking, booking.next
        if booking is None:
            return None
        if before is None:
            self._booked = booking.next
        else:
            before.next = booking.next
        booking.next = None
        return booking

    def drop_bookings(self) -> None:
        """They refer to the job, so they would never be freed."""
        self._booked = None


@mypyc_attr(acyclic=True)
class Booking:
    """One wanted chain, or one pair of a circuit: first in the queue, then on its way."""

    def __init__(self, job: Job, route_set: RouteSet, queued: int, turn: float = 0.0) -> None:
        self.job = job
        self.route_set: Final = route_set
        self.queued = queued
        self.turn = turn
        self.first_booked = NEVER
        self.urgent = False
        self.delay = 0  # what the last decline asked for
        self.route_state: Route | None = None
        self.soonest = 0  # the start that it would have had in an empty network
        self.start = 0
        self.chain = 0
        self.next: Booking | None = None  # among its job's
        self.declines = 0  # in a row
        self.not_before = 0

    def before(self, other: "Booking") -> bool:
        return self.turn < other.turn or (self.turn == other.turn and self.job.id < other.job.id)

    def wanted(self, now: int) -> bool:
        return self.job.wants_pairs()

    def fit(self, route: Route) -> None:
        """It is about to be placed on this route."""

    def since(self) -> int:
        """When its pair was first waited for."""
        return self.queued if self.job.delivered else stamp_of(self.job.id)
