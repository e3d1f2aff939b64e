"""Whether a site may answer its clients, given that other machines may have gone on without this one.

In each heartbeat a host promises to wait so much longer for the receiver. That is a *grant*, which the receiver
times by its own clock. After a grant has run out, the next one counts only from the sender's simulated time on.
`models/away.pml` is the model.

Two sites' times can differ, by the delay between them or, once a machine is left behind, by more. So a site says
that a lease is over only once the other end can no longer use the pair.
"""

from collections.abc import Iterable
from time import CLOCK_BOOTTIME, clock_gettime_ns
from typing import Final

from swapchain.cluster.clock.shared import SharedCells

_NOT_BEFORE: Final = 0  # simulated time
_HEAD: Final = 1

# A row for each machine.
_UNTIL: Final = 0  # when its grant runs out. This machine's own stands for all that it waits for
_REACHED: Final = 1  # it stamps no use earlier
_OWED_UNTIL: Final = 2  # no grant to it lasts longer
_ROW: Final = 3


def uptime() -> int:
    """Wall nanoseconds, on a clock that also counts while the machine is suspended."""
    return clock_gettime_ns(CLOCK_BOOTTIME)


class RightToServe:
    """Make it before forking. The host writes it, and the sites read it."""

    def __init__(self, rank: int, placement: list[int], machines: int) -> None:
        self._shared = SharedCells(_HEAD + _ROW * machines)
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

    def is_past(self, peer: int, time: int, reached_here: int) -> bool:
        """Whether a site will stamp no use before this time. Even one on this machine may be behind."""
        if (rank := self._placement[peer]) == self._rank:
            return reached_here >= time
        return uptime() > self.owed_until(rank) or self._cells[_HEAD + _ROW * rank + _REACHED] >= time

    def owed_until(self, rank: int) -> int:
        return self._cells[_HEAD + _ROW * rank + _OWED_UNTIL]

    def note_heartbeat(self, rank: int, reached: int, owed_until: int) -> None:
        self._cells[_HEAD + _ROW * rank + _REACHED] = reached
        self._cells[_HEAD + _ROW * rank + _OWED_UNTIL] = owed_until

    def not_before(self) -> int:
        return self._cells[_NOT_BEFORE]

    def until(self, rank: int) -> int:
        return self._cells[_HEAD + _ROW * rank + _UNTIL]

    def catch_up(self, time: int) -> None:
        self._cells[_NOT_BEFORE] = max(time, self.not_before())

    def set_until(self, rank: int, until: int) -> None:
        self._cells[_HEAD + _ROW * rank + _UNTIL] = until
