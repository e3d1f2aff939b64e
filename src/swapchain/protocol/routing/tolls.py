"""A relay's toll: what its memory time costs, in priority. It keeps the wait in the relay's calendar near a target.

A lane whose priorities add up to the tolls of its route may fill that route, and one with a tenth of them a tenth of
it. A booking collects the tolls on its way, and the far end reports their sum with its next ledger update.

Only the ratios of priorities may matter, so a toll has no unit of its own. It moves in steps of the lanes' *bids*: the
tolls at which each would book just as much as it does. Their harmonic mean goes by the lanes that would yield first.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.protocol.calendar import Calendar
from swapchain.protocol.messages import Book
from swapchain.protocol.route_place import RoutePlace

PATIENCE: Final = 0.1  # of its time to spare, which a request would have a relay keep it waiting
BID_MEMORY: Final = 8.0  # base timeouts over which a lane averages how much it books
_FULL: Final = 0.6  # a relay that uses so much of its memories takes its routes' crowding to be its own
LONGEST_WAIT: Final = 0.5  # base timeouts: the target, unless a booking asks for less
_SHORTEST: Final = 0.09
_RELAXES: Final = 1.05  # the factor by which the target grows again in each base timeout
_GAIN: Final = 0.04  # bids in a base timeout, for a wait of twice the target
_MOST_EXCESS: Final = 16.0
_DAMPING: Final = 0.5  # bids, for each base timeout of waiting
_HIGHEST: Final = 16.0  # bids
_SLACK: Final = 0.2  # a relay that uses less of its memories lowers its toll quickly
_IDLE: Final = 3  # base timeouts with no chain, after which the toll is gone
_SAMPLED: Final = 3  # the wait is looked up at every fourth booking


class OwnToll:
    def __init__(self, calendar: Calendar, memories: int, base_timeout: int, boot: int) -> None:
        self._toll = 0.0
        self._lasting = 0.0  # the part of it that does not go with the present wait
        self._calendar: Final = calendar
        self._memories: Final = memories
        self._base_timeout: Final[i64] = base_timeout
        self._target = LONGEST_WAIT * base_timeout
        self._reviewed: i64 = boot
        self._booked: i64 = boot  # when the latest booking came
        self._last_start: i64 = boot
        self._used = 0
        self._share = 0.0  # of its memories, that it has lately used
        self._blame = 0.0  # the part of its routes' crowding that it takes to be its own
        self._count = 0.0  # of recent bookings
        self._yields = 0.0  # the inverses of their bids
        # Since the last review:
        self._bookings: i64 = 0
        self._patience: i64 = base_timeout
        self._waits: i64 = 0

    def toll(self, now: i64) -> float:
        return 0.0 if not self._toll or self._is_idle(now) else self._toll

    def on_booking(self, now: i64, place: RoutePlace, book: Book) -> float:
        """Returns the toll."""
        if now >= self._reviewed + self._base_timeout:
            self._review(now)
        if not self._bookings & _SAMPLED:
            soonest = now + i64(place.restart - place.rebooking)
            self._waits += self._calendar.earliest(now, place.demand, soonest, False) - soonest
            self._waits += i64(self._blame * float(book.crowding))
        self._bookings, self._booked = self._bookings + 1, now
        self._last_start = max(self._last_start, book.start)
        self._patience = min(self._patience, book.patience)
        self._yields += 1 / book.bid
        return self._toll

    def _is_idle(self, now: i64) -> bool:
        """Chains that were booked far ahead may have been given up."""
        since = now - _IDLE * self._base_timeout
        if since < self._booked or since >= self._last_start:
            return since >= self._booked
        return now < self._last_start and not self._calendar.booked_share(now, self._last_start)

    def _review(self, now: i64) -> None:
        period, used = float(self._base_timeout), self._calendar.used()
        share = (used - self._used) / float(now - self._reviewed) / self._memories
        if self._bookings and not self._is_idle(now):
            self._share += (share - self._share) / 3
            self._blame = min(self._share / _FULL, 1.0) ** 4
            self._count += float(self._bookings)
            target = min(self._target * _RELAXES, min(float(self._patience), LONGEST_WAIT * period))
            self._target = target = max(target, _SHORTEST * period)
            wait, bid = float(self._waits) / float(self._bookings + _SAMPLED >> 2), self._count / self._yields
            excess = min(wait / target - 1, _MOST_EXCESS)
            if excess < 0:
                excess -= _MOST_EXCESS * max(1 - self._share / _SLACK, 0.0)
            self._lasting = min(
                max(self._lasting + _GAIN * excess * max(bid, self._lasting / 2), 0.0), _HIGHEST * bid
            )
            self._toll = max(self._lasting + _DAMPING * min((wait - target) / period, _HIGHEST) * bid, 0.0)
            self._count, self._yields = self._count * 0.75, self._yields * 0.75
        else:
            self._toll = self._lasting = self._count = self._yields = 0.0
        self._reviewed, self._used, self._bookings, self._waits, self._patience = now, used, 0, 0, 1 << 40
