"""Where a node serves chains too, it keeps some of its memories from circuits.

Circuits last long and are booked far ahead. Left alone they would fill a node, and every chain would wait for them.
"""

from typing import Final, final

from mypy_extensions import i64

from swapchain.planning.booking.calendar import Calendar, MemoryDemand
from swapchain.protocol.interfaces import Timer

_ROOM: Final = 0.5  # a circuit is taken only where the others have at most this share
_REMEMBERED: Final = 20  # base timeouts for which a chain's booking shows that the node serves chains


@final
class CircuitCalendar:
    """Enters circuits in the node's calendar, and in a second one that holds only them."""

    def __init__(self, calendar: Calendar, memories: int, slot: i64, base_timeout: i64) -> None:
        self.last_chain: i64 = -1 << 60
        self.watcher: Timer | None = None  # wants to know of each chain, while circuits use unbooked memories
        self._calendar: Final = calendar
        self._memories: Final = memories
        self._slot: Final = slot
        self._remembered: Final = _REMEMBERED * base_timeout
        self._circuits: Calendar | None = None  # made on first use

    def earliest(self, now: i64, demand: MemoryDemand, soonest: i64, urgent: bool) -> i64:
        start: i64 = self._calendar.earliest(now, demand, soonest, urgent)
        circuits = self._own_calendar()
        one_more = demand.one_throughout(self._slot)
        while (later := circuits.earliest(now, one_more, start, False)) != start:
            if not self.serves_chains(now):
                break
            start = self._calendar.earliest(now, demand, later, urgent)
        return start

    def serves_chains(self, now: i64) -> bool:
        return now <= self.last_chain + self._remembered

    def book(self, demand: MemoryDemand, start: i64, sign: i64 = 1) -> None:
        self._calendar.book(demand, start, sign)
        self._own_calendar().book(demand, start, sign)

    def _own_calendar(self) -> Calendar:
        if self._circuits is None:
            self._circuits = Calendar(int(_ROOM * self._memories) + 1, self._slot, False)
        return self._circuits
