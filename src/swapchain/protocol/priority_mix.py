"""What a node knows of the priorities of the chains that book it. Only their ratios may matter.

A priority travels as a *level*, which is its logarithm and always positive. A node tells the ends that it declines what
is usual there, so that all of them measure their claims in one unit.
"""

from math import log2
from typing import Final, final

from mypy_extensions import i64

from swapchain.protocol.interfaces import NEVER

_DOUBLING: Final = 64  # levels
_ONE: Final = 1024  # the level of priority 1
_MEMORY: Final = 8  # base timeouts
MIXED_FOR: Final = 40  # base timeouts


def level_of(priority: float) -> int:
    return _ONE if priority == 1 else _ONE + round(_DOUBLING * log2(priority))


def priority_of(level: int) -> float:
    return float(2.0 ** ((level - _ONE) / _DOUBLING))


@final
class PriorityMix:
    def __init__(self, base_timeout: int) -> None:
        self._base_timeout: i64 = base_timeout
        self._latest: i64 = 0
        self._mixed_until: i64 = -NEVER  # a clock can read less than 0
        self._usual = 0.0
        self._noted: i64 = 0

    def on_booking(self, now: i64, level: i64) -> None:
        """A few very heavy chains must not make all other ends hold back, so the usual level rises slowly."""
        if level != self._latest:
            if now >= self._mixed_until:
                self._usual, self._noted = float(min(self._latest, level)), now
            if self._latest:
                self._mixed_until = now + MIXED_FOR * self._base_timeout
            self._latest = level
        if now < self._mixed_until:
            gain = min(float(now - self._noted) / float(_MEMORY * self._base_timeout), 1.0)
            self._usual += gain * min(float(level) - self._usual, 2.0 * _DOUBLING)
            self._noted = now

    def usual(self, now: i64) -> i64:
        """The usual level, or 0 if all have lately had the same."""
        return i64(self._usual) if now < self._mixed_until else 0
