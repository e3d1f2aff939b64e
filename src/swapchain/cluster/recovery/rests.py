"""Which slow machine is better left out for a while than given less.

Beside a busy program, a node waits for its core at every turn, however few nodes there are. So less work does not help.
"""

from collections import Counter
from typing import Final

_MANY: Final = 8  # of so many machines, doing without one costs less than finding out whether less would do
_REST: Final = 300.0  # wall seconds. It doubles each time


class Rests:
    """`machines` is how many the hosts file has."""

    def __init__(self, machines: int) -> None:
        self._machines = machines
        self._relieved: set[int] = set()
        self._rests: Counter[int] = Counter()
        self._until: dict[int, float] = {}

    def choose(self, factors: dict[int, float]) -> int | None:
        """The member that should rest, in place of a move by these factors."""
        slowest = min(factors, key=factors.__getitem__)
        in_vain = slowest in self._relieved or len(factors) >= _MANY
        self._relieved.add(slowest)
        leaves_a_majority = 2 * (len(factors) - 1) > self._machines
        return slowest if in_vain and leaves_a_majority else None

    def begin(self, rank: int, now: float) -> None:
        self._until[rank] = now + _REST * 2 ** self._rests[rank]
        self._rests[rank] += 1

    def resting(self, now: float) -> set[int]:
        return {rank for rank, until in self._until.items() if now < until}
