"""Forecasts how long a ledger's open pairs keep each other waiting, from how fast they have lately come."""

from typing import Final

from swapchain.protocol.scheduling.route import Route

FREE_PAIRS: Final = 8  # about so many can be under way on a crowded route before they slow each other
_SHORTEST_MEMORY: Final = 16  # pairs; between these two, it is as many as are open
_LONGEST_MEMORY: Final = 256
_STALE_AFTER: Final = 20  # base timeouts with no open request


class Forecast:
    """By Little's law: the pairs of the open requests, times the gap between delivered pairs."""

    def __init__(self, base_timeout: int) -> None:
        self.requests = 0  # open, from either end
        self._pairs = 0  # that they asked for. They share the route, so each counts whole until it ends
        self._stale_after = _STALE_AFTER * base_timeout
        self._noted = 0
        # Sums over the recent past:
        self._delivered = 0.0
        self._busy = 0.0  # time with an open request
        self._load = 0.0  # open pairs times time

    def on_request(self, now: int, pairs: int) -> None:
        self._note(now)
        self.requests += 1
        self._pairs += pairs

    def on_pair(self, now: int) -> None:
        self._note(now)
        kept = 1.0 - 1.0 / min(max(self._pairs, _SHORTEST_MEMORY), _LONGEST_MEMORY)
        self._delivered = (self._delivered + 1.0) * kept
        self._busy *= kept
        self._load *= kept

    def on_ended(self, now: int, pairs: int) -> None:
        self._note(now)
        self.requests -= 1
        self._pairs -= pairs

    def reset(self) -> None:
        self._delivered = self._busy = self._load = 0.0

    def is_measured(self) -> bool:
        return self._delivered > FREE_PAIRS

    def delay_per_pair(self, now: int, more: int, route: Route, quiet: float) -> float:
        """Beyond the `quiet` time, with so many `more` pairs open. Until a few have come, none is taken to overlap."""
        self._note(now)
        load = float(self._pairs + more)
        if not load:
            return 0.0
        if self._delivered <= min(more // FREE_PAIRS, 4) or self._busy == 0.0:
            duration = max(route.pair_time, self._busy / FREE_PAIRS) * load
        else:
            usual, free = self._load / self._busy, float(FREE_PAIRS)
            duration = (
                self._load
                / max(self._delivered, 1.0)
                * max((load + free) / (usual + free), (load - free) / usual)
            )
        return max(duration - quiet, 0.0) / load

    def _note(self, now: int) -> None:
        passed, self._noted = now - self._noted, now
        if self.requests:
            self._busy += passed
            self._load += float(passed) * self._pairs
        elif passed > self._stale_after:
            self.reset()
