"""Whether a site may answer its clients, given that other machines may have gone on without this one.

They do so only once the council has seen this machine's right to serve run out. The shard then never serves again.

Two sites' times can differ, by the delay between them or, while a shard is catching up, by more. So a site says that a
lease is over only once the other end can no longer use the pair.
"""

from collections.abc import Container
from time import CLOCK_BOOTTIME, clock_gettime_ns, sleep
from typing import Final

from swapchain.cluster.clock.shared import SharedCells
from swapchain.protocol.interfaces import NEVER

_NOT_BEFORE: Final = 0  # simulated time
_REACHED: Final = 1  # no other shard stamps a use earlier
_LOOK_S: Final = 0.02
_MOST_LOOKS: Final = 1000  # they are counted, so that a stall does not use them up


def uptime() -> int:
    """Wall nanoseconds, on a clock that also counts while the machine is suspended."""
    return clock_gettime_ns(CLOCK_BOOTTIME)


class RightToServe:
    """Make it before forking. The shard writes it, and its sites read it. `until` is as in `MapFeed.right`."""

    def __init__(self, until: memoryview, here: Container[int], machines: int) -> None:
        self._shared = SharedCells(_REACHED + 1)
        self._cells = self._shared.view()
        self._until = until
        self._here = here
        self._alone = machines == 1
        self._cells[_NOT_BEFORE] = 0 if self._alone else NEVER  # until the shard serves

    def is_held(self) -> bool:
        return self._alone or self._until[0] > uptime()

    def await_held(self) -> bool:
        """For work that cannot be put off. A right also lapses whenever a machine stalls, and is then soon renewed."""
        for _ in range(_MOST_LOOKS):
            if self.is_held():
                return True
            sleep(_LOOK_S)
        return False

    def allows(self, now: int) -> bool:
        """Ask after a command has been read."""
        return self.is_held() and now >= self.not_before()

    def is_past(self, peer: int, time: int, reached_here: int) -> bool:
        """Whether a site will stamp no use before this time. Even one in this shard may be behind."""
        return (reached_here if peer in self._here else self._cells[_REACHED]) >= time

    def note_reached(self, time: int) -> None:
        if self._cells[_REACHED] < time < NEVER:
            self._cells[_REACHED] = time

    def not_before(self) -> int:
        return self._cells[_NOT_BEFORE]

    def hold_until(self, time: int) -> None:
        self._cells[_NOT_BEFORE] = time
