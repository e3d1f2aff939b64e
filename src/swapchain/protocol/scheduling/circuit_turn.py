"""A circuit's turn: it keeps its rank until it has made the pairs that waited when it began to run."""

from typing import Final

from swapchain.knobs import K
from swapchain.planning.circuits.plan import CircuitPlan
from swapchain.protocol.interfaces import NEVER

_SHORTEST: Final = K("QU", 3.0)  # times what the circuit takes to fill
_UNLUCKY: Final = 4.0  # a turn ends after so many times the time that its pairs should take


class CircuitTurn:
    def __init__(self, now: int, plan: CircuitPlan, runs: bool) -> None:
        self.made = 0  # pairs
        self.stopped = now  # since when it has had no room
        self.held_up = False
        self._plan: Final = plan
        self._quota = 0.0  # of pairs
        self._shortest = 0.0
        self._ran = 0  # until `_since`
        self._since = now if runs else NEVER  # while it runs
        self._from: Final = now

    def note(self, now: int, runs: bool) -> None:
        if runs and self._since == NEVER:
            self._since = now
        elif not runs and self._since != NEVER:
            self._ran, self._since, self.stopped, self.held_up = self.ran(now), NEVER, now, True

    def ran(self, now: int) -> int:
        return self._ran + max(now - self._since, 0)

    def waited(self, now: int) -> int:
        return now - self._from - self.ran(now)

    def begun(self) -> bool:
        return self._quota > 0

    def begin(self, pairs: int, priority: float) -> None:
        """Circuits that cannot run side by side share by the lengths of their turns."""
        self._quota = pairs * priority
        self._shortest = _SHORTEST * self._plan.size.timing.opens * priority

    def ends(self, now: int) -> int:
        """Unless more pairs come, or it is held up."""
        if self._since == NEVER or not self.begun():
            return NEVER
        length = self._shortest
        if self.made < self._quota:
            length += _UNLUCKY * (self._plan.least.first_pair + self._quota / self._plan.least.rate)
        return now + max(int(min(length, 1e15)) - self.ran(now), 0)
