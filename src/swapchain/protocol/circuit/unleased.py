"""The halves at an end of a circuit that are ready and have no lease yet."""

from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.protocol.circuit.end_half import EndHalf

_SLACK: Final = 4  # discarded halves that may stay in the array, beyond one for each of the others


@final
class Unleased:
    """A set that keeps its order. It may have a thousand measured halves, so to discard one only marks it.

    A half is added only once.
    """

    def __init__(self) -> None:
        self.count: i64 = 0
        self._halves = vec[EndHalf]()

    def add(self, half: EndHalf) -> None:
        self._halves, half.unleased = append(self._halves, half), True
        self.count += 1

    def discard(self, half: EndHalf) -> None:
        if half.unleased:
            half.unleased = False
            self.count -= 1
            if not self.count or len(self._halves) > 2 * self.count + _SLACK:
                self._close_gaps()

    def in_order(self) -> list[EndHalf]:
        """A copy, oldest first."""
        return [half for half in self._halves if half.unleased]

    def _close_gaps(self) -> None:
        halves = self._halves
        kept: i64 = 0
        for half in halves:
            if half.unleased:
                halves[kept] = half
                kept += 1
        while len(self._halves) > kept:
            self._halves, _ = pop(self._halves)
