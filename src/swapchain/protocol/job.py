"""A request, as one end knows it."""

from typing import TYPE_CHECKING, Final

from msgspec import msgpack
from mypy_extensions import mypyc_attr

from swapchain.formats.entries import OPEN, Request

if TYPE_CHECKING:
    from swapchain.protocol.booker import Booking
    from swapchain.protocol.flow import Flow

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
        self.bases: str | None = request.bases if request.measure else None
        self.index = index  # its place in its stream
        self._data = data
        # As far as this end's copy of the ledger goes:
        self.delivered = 0
        self.outcome = OPEN
        self.reason = 0
        self.cancel_reason = 0
        # At the end that plans: its routes, and its chains that are queued, or booked and not yet settled.
        self.flow: Flow | None = None
        self.chains = 0
        self._booked: Booking | None = None  # the first of a linked list
        # At the sequencer: leases sent whose pairs may yet need a verdict.
        self.leases = 0
        # As far as the applications have been told:
        self.told_pairs = 0
        self.told_accepted = False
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
