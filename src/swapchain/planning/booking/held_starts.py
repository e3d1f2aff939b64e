"""A node that declines a booking names another start, and holds it for as long as the booking needs to come back.

Otherwise all who were declined would be sent to the same gap, and all but one be declined again.
"""

from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64, mypyc_attr

from swapchain.planning.booking.calendar import Calendar, MemoryDemand


@mypyc_attr(acyclic=True)
class _HeldStart:
    def __init__(self, request: i64, demand: MemoryDemand, start: i64, until: i64) -> None:
        self.request: Final = request
        self.demand: Final = demand
        self.start: Final = start
        self.until: Final = until


@final
class HeldStarts:
    def __init__(self, calendar: Calendar) -> None:
        self._calendar: Final = calendar
        self._held = vec[_HeldStart]()

    def hold(self, request: i64, demand: MemoryDemand, start: i64, until: i64) -> None:
        self._calendar.book(demand, start)
        self._held = append(self._held, _HeldStart(request, demand, start, until))

    def release(self, now: i64, request: i64, start: i64) -> None:
        """A booking has come. Free what was held for it, and whatever was held in vain."""
        for at in range(len(self._held) - 1, -1, -1):
            held = self._held[at]
            if held.until < now or (held.request == request and held.start == start):
                self._calendar.book(held.demand, held.start, -1)
                self._held[at] = self._held[len(self._held) - 1]
                self._held, _ = pop(self._held)
