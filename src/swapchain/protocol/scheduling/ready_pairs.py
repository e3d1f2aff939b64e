"""The pairs for which a circuit may lease a half, with the least turn first."""

from typing import Final

from swapchain.planning.heap import Heap
from swapchain.protocol.scheduling.flow import Booking


class ReadyPairs:
    def __init__(self) -> None:
        self.bookings: Final[dict[int, Booking]] = {}
        self._turns: Final = Heap()  # of their numbers
        self._count = 0

    def push(self, booking: Booking) -> None:
        self._count += 1
        self._turns.push(float(booking.turn), self._count)
        self.bookings[self._count] = booking

    def first(self) -> Booking | None:
        while self.bookings:
            booking = self.bookings[self._turns.first()]
            if booking.job.wants_pairs():
                return booking
            self.take()
        return None

    def take(self) -> None:
        del self.bookings[self._turns.pop()]

    def prune(self) -> None:
        """Forget the pairs of requests that are cancelled or over."""
        if not all([booking.job.wants_pairs() for booking in self.bookings.values()]):
            for booking in [self.bookings.pop(self._turns.pop()) for _ in range(len(self.bookings))]:
                if booking.job.wants_pairs():
                    self.push(booking)
