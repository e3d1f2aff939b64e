"""Lets a crowd of light requests into a ledger at the rate that their priorities are due.

No forecast admits them, and the few places for trials give only a few pairs in a round trip. So each pair of the other
requests earns the crowd a part of a place. Its open requests are also limited, by how the last ones fared.
"""

from math import exp
from typing import Final

from mypy_extensions import i64

from swapchain.protocol.scheduling.forecast import FREE_PAIRS

_MOST_OWED: Final = 8.0  # places, to the crowd or by it
# How a request's end changes the most that may be open. They balance when three in a hundred expire.
_MORE: Final = 0.125
_FEWER: Final = 4.0


class LightPlaces:
    def __init__(self) -> None:
        self._open: Final[set[int]] = set()
        self._most_open = float(FREE_PAIRS)
        self._owed = 0.0
        self._away = 0.0  # the priorities of refused clients that are yet to ask again
        self._away_at: i64 = 0
        self._away_for: i64 = 1

    def has_place(self) -> bool:
        return self._owed >= 1 and len(self._open) < self._most_open

    def on_other_pair(self, now: i64, waiting: float, others: float) -> None:
        """These are the priorities of the light requests that wait, and of all other requests."""
        self._owed = min(self._owed + (waiting + self._returning(now)) / others, _MOST_OWED)

    def on_refused(self, now: i64, priority: float, retry: i64) -> None:
        self._away, self._away_at = self._returning(now) + priority, now
        self._away_for += (retry - self._away_for) // 8 + 1

    def on_admitted(self, request: i64, pairs: i64) -> None:
        self._open.add(request)
        self._owed = max(self._owed - float(pairs), -_MOST_OWED)

    def on_ended(self, request: i64, expired: bool, in_good_time: bool) -> None:
        """Of any request."""
        if not self._open or request not in self._open:
            return
        if expired:
            self._most_open = max(self._most_open - _FEWER, 0.0)
        elif in_good_time and len(self._open) + 1 >= self._most_open:
            self._most_open += _MORE
        self._open.remove(request)

    def _returning(self, now: i64) -> float:
        return self._away * exp(float(self._away_at - now) / float(self._away_for)) if self._away else 0.0
