"""When the next checkpoint is due."""

from math import inf
from time import monotonic
from typing import Final

_USUAL: Final = 20.0  # wall seconds
_MOST_COST: Final = 0.02  # of the wall time
_MOST_COST_AT_RISK: Final = 0.1  # among several machines, where each one's loss costs up to an interval


class Pace:
    """`seconds` is the wall time between two. 0 means never. By default it grows where saving is slow."""

    def __init__(self, seconds: float | None, first_cost: float, may_be_lost: bool = False) -> None:
        self._seconds = seconds
        self._most_cost = _MOST_COST_AT_RISK if may_be_lost else _MOST_COST
        self.due = inf  # on the monotonic clock
        self.took(first_cost)

    def took(self, cost: float) -> None:
        """One has been saved, and has held the run up for so long."""
        usual = max(_USUAL, cost / self._most_cost)
        self._interval = usual if self._seconds is None else self._seconds or inf
        self._retry = self._interval / 32
        self.due = monotonic() + self._interval

    def failed(self) -> None:
        """Most causes pass at once, but a full disk does not."""
        self.due = monotonic() + self._retry
        self._retry = min(2 * self._retry, self._interval)
