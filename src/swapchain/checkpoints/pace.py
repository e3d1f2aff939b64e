"""When the next checkpoint is due."""

from math import inf
from time import monotonic
from typing import Final

_USUAL: Final = 20.0  # wall seconds
_MOST_COST: Final = 0.02  # of the wall time


class Pace:
    """`seconds` is the wall time between two. 0 means never. By default it grows where saving is slow."""

    def __init__(self, seconds: float | None, first_cost: float) -> None:
        self._seconds = seconds
        self.due = inf  # on the monotonic clock
        self.took(first_cost)

    def took(self, cost: float) -> None:
        """One has been saved, and has held the run up for so long."""
        usual = max(_USUAL, cost / _MOST_COST)
        self._interval = usual if self._seconds is None else self._seconds or inf
        self._retry = self._interval / 32
        self.due = monotonic() + self._interval

    def failed(self) -> None:
        """Most causes pass at once, but a full disk does not."""
        self.due = monotonic() + self._retry
        self._retry = min(2 * self._retry, self._interval)
