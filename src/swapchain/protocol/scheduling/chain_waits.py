"""How long this end's chains have lately waited, for the memory time that they take.

A circuit's pair can cost a hundred times what a short chain does, and it takes most of each relay while it runs. If all
were served in the order of their requests, the short chains would mostly wait for circuits. So while chains have to
wait, a circuit waits in proportion to its cost. With no chain waiting, it does not wait at all.
"""

import os
from typing import Final

_WEIGHT: Final = 1 / 32  # of the latest chain
_STALE_AFTER: Final = 20  # base timeouts
_YIELD: Final = float(os.environ.get("YIELD", "4"))  # a circuit waits so many times longer for the same cost


class ChainWaits:
    def __init__(self, base_timeout: int) -> None:
        self._stale_after: Final = _STALE_AFTER * base_timeout
        self._wait = 0.0
        self._cost = 0.0
        self._noted = 0

    def on_booked(self, now: int, wait: int, cost: float) -> None:
        self._wait += _WEIGHT * (wait - self._wait)
        self._cost += _WEIGHT * (cost - self._cost)
        self._noted = now

    def fair_wait(self, now: int, cost: float) -> float:
        """For a circuit whose pairs each take so much memory time."""
        if not self._cost or now > self._noted + self._stale_after:
            return 0.0
        return _YIELD * cost * self._wait / self._cost
