"""Says when it pays to move nodes away from a machine that holds the others up.

The machines go through simulated time together, so each waits for the busiest. A move stops the run for a while, and
a machine may be slow only for a moment. So it is made once the waiting has lost a good part of what it would cost.
"""

from collections import deque
from typing import Final

Tally = tuple[float, float]  # the wall seconds for which a machine's cores have had work, and out of how many

_LEAST_NODES: Final = 25  # on each machine; with fewer, it is round trips that set the pace
_POWER: Final = 2  # a machine with time to spare takes more and shorter turns, so its need goes by this power
_WITHIN_REACH: Final = 0.1  # no placement makes the machines more equally busy than this
_MOST_FACTOR: Final = 4.0  # by which one move changes a share
_MEMORY: Final = 1024  # readings


class Balance:
    """`nodes` is how many each rank has. A move costs `cost` wall seconds, and `moves` were made lately."""

    def __init__(self, nodes: dict[int, int], cost: float, moves: int) -> None:
        self._nodes = nodes
        self._cost = cost
        self._patience = (0.5 + moves) * cost
        self._readings: deque[dict[int, Tally]] = deque(maxlen=_MEMORY)

    def weigh(self, tallies: dict[int, Tally], left: float) -> dict[int, float]:
        """The factors for the machines' shares, if a move pays with so many wall seconds `left`."""
        if tallies.keys() != self._nodes.keys() or sum(self._nodes.values()) < _LEAST_NODES * len(tallies):
            return {}
        self._readings.appendleft(tallies)
        spans = {int(1.5**power) for power in range(3, 18)}
        verdicts = {span: self._since(span) for span in spans if span < len(self._readings)}
        if (
            not verdicts
            or verdicts[span := max(verdicts, key=lambda one: verdicts[one][0])][0] < self._patience
        ):
            return {}
        _, gain, factors = self._since(span // 2)  # the span may begin before the machine turned slow
        return factors if gain * left >= 2 * self._cost else {}

    def _since(self, span: int) -> tuple[float, float, dict[int, float]]:
        """The wall seconds that a better placement would have saved, their share of the time, and its factors."""
        then, now = self._readings[span], self._readings[0]
        seconds = min(now[rank][1] - then[rank][1] for rank in now)
        if seconds <= 0:
            return 0.0, 0.0, {}
        busy = {r: ((now[r][0] - then[r][0]) / (now[r][1] - then[r][1])) ** _POWER for r in now}
        most = max(*busy.values(), _WITHIN_REACH)
        busy = {rank: max(share, most / _MOST_FACTOR) for rank, share in busy.items()}
        even = sum(self._nodes.values()) / sum(self._nodes[rank] / busy[rank] for rank in busy)
        gain = most - even - _WITHIN_REACH
        return gain * seconds, gain, {rank: even / share for rank, share in busy.items()}
