"""Forecasts how long a new request would take, from one measure: how long its ledger's pairs have lately taken."""

import os
from typing import Final

from swapchain.protocol.scheduling.waiting_list import Applicant

_SHORTEST_MEMORY: Final = 16  # pairs; between these two, it is as many as are owed
_LONGEST_MEMORY: Final = 256
_RIVALS: Final = float(os.environ.get('RIV', 8.0))  # requests of other ledgers that are taken to share the route
_AT_ONCE: Final = 16  # pairs of a large request that a small one has to wait for


class Forecast:
    """By Little's law, a pair's delay is the time that pairs have spent under way, over the pairs delivered.

    Only as many count as under way as fill the route. So the delay is what others cause, and says nothing of how many
    more this ledger wanted.
    """

    def __init__(self) -> None:
        self.requests = 0  # open, from either end
        self.owed = 0  # pairs
        self.window = _AT_ONCE  # pairs that fill the route
        self.last_pair = 0
        self.idle_since = 0
        self._asked = 0  # by the open requests. They share the route, so each counts whole until it ends
        self._noted = 0
        # Sums over the recent past:
        self._delivered = 0.0
        self._under_way = 0.0  # pairs times time
        self._company = 0.0  # the same, times the open requests

    def on_request(self, now: int, pairs: int) -> None:
        self._note(now)
        self.requests += 1
        self.owed += pairs
        self._asked += pairs

    def on_pair(self, now: int) -> None:
        self._note(now)
        kept = 1.0 - 1.0 / min(max(self.owed, _SHORTEST_MEMORY), _LONGEST_MEMORY)
        self._delivered = (self._delivered + 1.0) * kept
        self._under_way *= kept
        self._company *= kept
        self.owed -= 1
        self.last_pair = now

    def on_ended(self, now: int, pairs: int, delivered: int) -> None:
        self._note(now)
        self.requests -= 1
        self.owed -= pairs - delivered
        self._asked -= pairs
        self.idle_since = now

    def forget(self) -> None:
        self._delivered = self._under_way = self._company = 0.0

    def measured(self) -> bool:
        return self._delivered > 0.0

    def delay(self, now: int, quiet: float) -> float:
        """How long a pair takes, where it would take `quiet` in a quiet network."""
        self._note(now)
        if self._delivered == 0.0:
            return max(quiet, self._under_way / max(min(self._asked, self.window), 1))
        return self._under_way / self._delivered

    def duration(self, applicant: Applicant, delay: float) -> float:
        """The longer of two: if this ledger fills the route, and if all that share the route grow as it does."""
        pairs, window = applicant.pairs, float(applicant.window)
        work = min(self._asked, self.requests * max(pairs, _AT_ONCE)) + pairs
        if self._delivered == 0.0 or self._under_way == 0.0:
            return delay * work
        growth = (self.requests + 1 + _RIVALS) / (self._company / self._under_way + _RIVALS)
        return delay * max(work / window, max(pairs / window, 1.0) * growth)

    def _note(self, now: int) -> None:
        under_way = float(now - self._noted) * min(self._asked, self.window)
        self._noted = now
        self._under_way += under_way
        self._company += under_way * self.requests
