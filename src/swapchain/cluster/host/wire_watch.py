"""Finds the machines that the leader hears, but that this one cannot call.

A client on any machine may need any other. Shards notice a broken wire only where they happen to use it.
"""

import asyncio
from collections.abc import Callable
from typing import Final

from swapchain.cluster.host.roll_call import RollCall

_FAILED_CALLS: Final = 3  # in a row
# In wall seconds.
_EACH_CALL: Final = 1.0  # on average, among any number of machines
_RETRY_AFTER: Final = 2.0  # so that the leader has lost a dead machine long before the last try

Life = tuple[int, int]  # with its rank first


class WireWatch:
    """For the loop. A failure counts only while the host `has_a_right` to serve, or else it may itself be cut off.

    On busy machines that comes and goes, so the failures so far are not forgotten with it.
    """

    def __init__(self, roll: RollCall, has_a_right: Callable[[], bool]) -> None:
        self._roll, self._has_a_right = roll, has_a_right
        self._calls: dict[Life, asyncio.Task[None]] = {}
        self._failures: dict[Life, int] = {}

    def follow(self, lives: set[Life]) -> None:
        """It forgets any others."""
        for life in self._calls.keys() - lives:
            self._calls.pop(life).cancel()
            del self._failures[life]
        for life in lives - self._calls.keys():
            self._calls[life], self._failures[life] = asyncio.create_task(self._keep_calling(life)), 0

    def missed(self) -> tuple[int, ...]:
        return tuple(sorted(rank for (rank, _), count in self._failures.items() if count >= _FAILED_CALLS))

    async def _keep_calling(self, life: Life) -> None:
        failures = 0
        while self._calls.get(life) is asyncio.current_task():
            self._failures[life] = failures
            wait_s = _RETRY_AFTER if failures else _EACH_CALL * len(self._calls)
            await asyncio.sleep(wait_s * self._roll.own.known.patience)
            failures = 0 if await self._roll.reaches(life[0]) else failures + self._has_a_right()
