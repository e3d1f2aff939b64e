"""Judges whether a new request to one peer can meet its deadline, from how fast that ledger has lately moved."""

from typing import Final

from swapchain.planning.network import Network
from swapchain.protocol.flow import Lane

_MOST_OPEN: Final = 20_000  # requests in one ledger
_FEW: Final = 8  # so many open requests are always let in, or a ledger could never show that it has sped up


class Admission:
    def __init__(self, network: Network) -> None:
        self._beat = network.beat
        self._open = 0
        self._gap = 0.0  # between delivered pairs, while there are open requests
        self._since = 0

    def on_request(self, now: int) -> None:
        if not self._open:
            self._since = now
        self._open += 1

    def on_pair(self, now: int) -> None:
        self._gap += (now - self._since - self._gap) / 16
        self._since = now

    def on_ended(self) -> None:
        self._open -= 1

    def reset(self, now: int) -> None:
        self._gap, self._since = 0.0, now

    def excess(self, now: int, lane: Lane, time_left: int) -> int:
        """0 if the request should be let in. Otherwise, how long its client should wait before asking again."""
        if time_left <= lane.quickest or self._open >= _MOST_OPEN:
            return 4 * self._beat
        gap = max(max(self._gap, (now - self._since) / 16), lane.least_gap)
        wait = int(self._open * gap) - time_left // 3  # the estimate trails a growing queue
        return 0 if self._open < _FEW or wait <= 0 else max(min(wait, time_left), self._beat)
