"""Forecasts how long a new request would take, from how fast its ledger's pairs have lately come."""

from typing import Final, final

from mypy_extensions import i64, mypyc_attr

FREE_PAIRS: Final = 8  # about so many can be under way on a crowded route before they slow each other
_AT_ONCE: Final = 16  # pairs of a large request that a small one has to wait for
_SHORTEST_MEMORY: Final = 16  # pairs; between these two, it is as many as are open
_LONGEST_MEMORY: Final = 256
_STALE_AFTER: Final = 20  # base timeouts with no open request


@final
@mypyc_attr(acyclic=True)
class Forecast:
    """By Little's law: the pairs of the open requests, times the gap between delivered pairs."""

    def __init__(self, base_timeout: i64) -> None:
        self.requests: i64 = 0  # open, from either end
        self.pairs: i64 = 0  # that they asked for. They share the route, so each counts whole until it ends
        self._stale_after = _STALE_AFTER * base_timeout
        self._noted: i64 = 0
        self.last_pair: i64 = 0
        # Sums over the recent past:
        self._delivered = 0.0
        self._busy = 0.0  # time with an open request
        self._load = 0.0  # open pairs times time

    def on_request(self, now: i64, pairs: i64) -> None:
        self._note(now)
        self.requests += 1
        self.pairs += pairs

    def on_pair(self, now: i64) -> None:
        self._note(now)
        kept = 1.0 - 1.0 / float(min(max(self.pairs, _SHORTEST_MEMORY), _LONGEST_MEMORY))
        self._delivered = (self._delivered + 1.0) * kept
        self._busy *= kept
        self._load *= kept
        self.last_pair = now

    def on_ended(self, now: i64, pairs: i64) -> None:
        self._note(now)
        self.requests -= 1
        self.pairs -= pairs

    def reset(self) -> None:
        self._delivered = self._busy = self._load = 0.0

    def on_pass(self, now: i64) -> None:
        """The wait for it is no part of the gap between pairs."""
        self._noted = now

    def gap(self) -> float:
        return self._busy / max(self._delivered, 1.0)

    def duration(self, now: i64, pairs: i64, pair_time: float, free: i64) -> float:
        """`free` pairs can be under way without slowing each other. Until one has come, only one is taken to."""
        self._note(now)
        load = float(min(self.pairs, self.requests * max(pairs, _AT_ONCE)) + pairs)
        if self._delivered == 0.0 or self._busy == 0.0:
            return max(pair_time, self._busy / FREE_PAIRS) * load
        usual = self._load / self._busy
        return self.gap() * usual * (load + float(free)) / (usual + float(free))

    def _note(self, now: i64) -> None:
        passed, self._noted = now - self._noted, now
        if self.requests:
            self._busy += float(passed)
            self._load += float(passed) * float(self.pairs)
        elif passed > self._stale_after:
            self.reset()
