"""Notices when the two sites of a lone link give their memories to different chains.

No relay refuses such a link's late rounds, so more chains can wait than there are memories. The sides have theirs back
at different times, and each try that only one side loads then keeps a memory from a chain that the other has loaded.
"""

from typing import Final

from mypy_extensions import i64

_LONG_AGO: Final = -(1 << 61)


class Shortage:
    def __init__(self, period: i64) -> None:
        self._period: Final = period
        self._here: i64 = _LONG_AGO  # when this side last had no memory for a round
        self._there: i64 = _LONG_AGO

    def wastes(self, now: i64, here: bool, there: bool) -> bool:
        """Takes which sides loaded a round. Returns whether one did so in vain, and has lately lacked a memory."""
        if not here:
            self._here = now
        if not there:
            self._there = now
        return here != there and now - min(self._here, self._there) <= self._period
