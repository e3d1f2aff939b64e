"""How soon a process that has died is started again."""

from math import inf
from time import monotonic
from typing import Final

_FIRST_DELAY: Final = 0.01  # wall seconds
_LONGEST_DELAY: Final = 5.0
_STABLE_AFTER: Final = 10.0  # a process that has lived so long starts from the first delay again


class BackOff:
    """When to restart one process. The delay doubles while it keeps dying."""

    def __init__(self) -> None:
        self.delay = 0.0
        self.until = -inf  # on the monotonic clock

    def died(self) -> None:
        now = monotonic()
        self.delay = _FIRST_DELAY if now > self.until + _STABLE_AFTER else min(2 * self.delay, _LONGEST_DELAY)
        self.until = now + self.delay
