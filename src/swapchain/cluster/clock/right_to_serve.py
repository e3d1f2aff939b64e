"""Whether a site may answer its clients, given that other machines may have gone on without this one.

In each heartbeat a host promises to wait so much longer for the receiver. That is a *grant*, which the receiver
times by its own clock. After a grant has run out, the next one counts only from the sender's simulated time on.
`models/away.pml` is the model.
"""

from collections.abc import Iterable
from time import CLOCK_BOOTTIME, clock_gettime_ns
from typing import Final

from swapchain.cluster.clock.shared import SharedCells

_NOT_BEFORE: Final = 0  # simulated time
_UNTIL: Final = (
    1  # for each rank, when its grant runs out. This machine's own stands for all that it waits for
)


def uptime() -> int:
    """Wall nanoseconds, on a clock that also counts while the machine is suspended."""
    return clock_gettime_ns(CLOCK_BOOTTIME)


class RightToServe:
    """Make it before forking. The host writes it, and the sites read it."""

    def __init__(self, rank: int, placement: list[int], machines: int) -> None:
        self._shared = SharedCells(_UNTIL + machines)
        self._cells = self._shared.view()
        self._rank = rank
        self._placement = placement
        self._alone = machines == 1

    def allows(self, now: int, peers: Iterable[int]) -> bool:
        """Ask after a command has been read. `peers` are the far ends of the site's open pairs."""
        if self._alone:
            return True
        ranks = {self._rank, *(self._placement[peer] for peer in peers)}
        return min(self.until(rank) for rank in ranks) > uptime() and now >= self.not_before()

    def not_before(self) -> int:
        return self._cells[_NOT_BEFORE]

    def until(self, rank: int) -> int:
        return self._cells[_UNTIL + rank]

    def catch_up(self, time: int) -> None:
        self._cells[_NOT_BEFORE] = max(time, self.not_before())

    def set_until(self, rank: int, until: int) -> None:
        self._cells[_UNTIL + rank] = until
