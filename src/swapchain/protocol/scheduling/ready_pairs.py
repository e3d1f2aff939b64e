"""The pairs for which a circuit may lease a half, with the least turn first."""

from typing import Final

from mypy_extensions import i64

from swapchain.planning.heap import Heap
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.scheduling.flow import Booking


class ReadyPairs:
    def __init__(self) -> None:
        self.size: i64 = 0
        self._bookings: Final = IdentityMap[Booking]()  # by their numbers
        self._turns: Final = Heap()  # of those
        self._count: i64 = 0

    def all(self) -> list[Booking]:
        """In the order in which they came."""
        return self._bookings.values()

    def push(self, booking: Booking) -> None:
        self._turns.push(booking.turn, self._add(booking))

    def first(self) -> Booking | None:
        while self.size:
            booking = self._bookings[self._turns.first()]
            if booking.job.wants_pairs():
                return booking
            self.take()
        return None

    def take(self) -> None:
        self._remove(self._turns.pop())

    def prune(self) -> None:
        """Forget the pairs of requests that are cancelled or over."""
        if self.size and not all([booking.job.wants_pairs() for booking in self._bookings.unordered()]):
            for booking in [self._remove(self._turns.pop()) for _ in range(self.size)]:
                if booking.job.wants_pairs():
                    self.push(booking)

    def _add(self, booking: Booking) -> i64:
        """Returns its number."""
        self.size += 1
        self._count += 1
        self._bookings[self._count] = booking
        return self._count

    def _remove(self, number: i64) -> Booking:
        booking = self._bookings[number]
        del self._bookings[number]
        self.size -= 1
        return booking
