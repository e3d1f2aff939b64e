"""A function that asks for one short wait after another is asked less and less often."""

from typing import Final

from mypy_extensions import i64

from swapchain.protocol.interfaces import NEVER

_FREE_WAITS: Final = 4


class Waits:
    """No wait is stretched to more than `longest`."""

    def __init__(self, longest: i64) -> None:
        self._longest: Final = max(longest, i64(1))
        self._asked_for: i64 = NEVER
        self._count: i64 = 0  # in a row that nothing else has ended

    def until(self, now: i64, due: i64) -> i64:
        """When to ask a function again that wants to be asked at `due`."""
        self._count = self._count + 1 if now >= self._asked_for else 0
        self._asked_for = max(due, now + min(1 << min(max(self._count - _FREE_WAITS, 0), 40), self._longest))
        return self._asked_for
