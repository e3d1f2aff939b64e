"""When the next checkpoint is due."""

from math import inf
from time import monotonic
from typing import Final

# The usual interval in wall seconds, and the share of the wall time that holding the run up may take.
_ALONE: Final = 20.0, 0.02
_AT_RISK: Final = 24.0, 0.1  # a lost machine costs an interval, and the few seconds that copying takes


class Pace:
    """`seconds` is the wall time between two. 0 means never. By default it grows where saving is slow."""

    def __init__(self, seconds: float | None, first_cost: float, may_be_lost: bool = False) -> None:
        self._seconds = seconds
        self._usual, self._most_cost = _AT_RISK if may_be_lost else _ALONE
        self.due = inf  # on the monotonic clock
        self.took(first_cost)

    def took(self, cost: float) -> None:
        """One has been saved, and has held the run up for so long."""
        usual = max(self._usual, cost / self._most_cost)
        self._interval = usual if self._seconds is None else self._seconds or inf
        self._retry, self._failing = min(self._interval, self._usual) / 32, False
        self.due = monotonic() + self._interval

    def failed(self) -> None:
        """Most causes pass at once, but a full disk does not."""
        self.due = monotonic() + self._retry
        self._retry, self._failing = min(2 * self._retry, self._interval), True

    def hurry(self) -> None:
        """The next is wanted now, whatever it costs, since traces can be dropped only up to a checkpoint."""
        if self._seconds != 0 and not self._failing:
            self.due = min(self.due, monotonic())
