"""For `scheduler = "greedy"`: how many chains an end has under way at once.

With no calendar to say no, the only sign of congestion is that links run out of rounds more often than their
hardware explains. The window grows while they do nearly as well as planned, and shrinks when they do not.
"""

from typing import Final

from swapchain.formats import records
from swapchain.planning.plan import Plan

_GOOD_ENOUGH: Final = 0.9  # of the planned chance that all of a chain's links come up
_GAIN: Final = 2.0


class CongestionWindow:
    def __init__(self, memories: int) -> None:
        self._most = 2.0 * memories  # a chain holds no memory here while its booking or its commit travels
        self._size = 2.0
        self._doubling = True  # until the first sign of congestion
        self._chains: dict[int, tuple[float, float]] = {}  # planned chance, and the size as it left

    def full(self) -> bool:
        return len(self._chains) + 1 > self._size

    def enter(self, chain: int, plan: Plan) -> None:
        self._chains[chain] = plan.linked, self._size

    def leave(self, chain: int, cause: int) -> None:
        """A chain has opened here, with cause 0, or is over. Other ends' chains do not count."""
        if chain not in self._chains:
            return
        chance, size_then = self._chains.pop(chain)
        linked = cause != records.LINK_FAILED
        self._doubling = self._doubling and linked
        step = 1.0 if self._doubling else _GAIN * ((1.0 if linked else 0.0) - _GOOD_ENOUGH * chance)
        least = max(min(size_then / 2, self._size), 1.0)  # chains that fail together halve it only once
        self._size = min(max(self._size + step, least), self._most)
