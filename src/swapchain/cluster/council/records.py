"""What the log is made of, and what a host keeps on its disk."""

from enum import IntEnum
from typing import Final, Generic

from msgspec import Struct

from swapchain.cluster.council.rules import NO_ERA, C, Era, S

Term = tuple[int, int]  # a number, and the life of the only host that can lead in it
NO_TERM: Final[Term] = (0, 0)


class Standing(IntEnum):
    """How far a host can vouch for its memory."""

    NEW = 0  # its folder was empty, and has been in no life that became sure
    RESTARTED = 1  # its folder may be an old one
    SURE = 2


class Seats(Struct, frozen=True):
    """Who votes. The latest in a host's log holds there, committed or not."""

    history: int  # drawn by the first leader, and 0 before that
    voters: tuple[int, ...]
    former: tuple[int, ...]  # the voters before a change that is under way
    lives: dict[int, int]  # by rank, the names of the voters and of a host that is about to be one
    stretch: int = 1  # no right to serve lasts more than so many times `right_s`
    era: Era = NO_ERA
    longer: dict[int, int] = {}  # by rank, the hosts whose bound is higher than `stretch`

    def stretch_of(self, rank: int) -> int:
        return self.longer.get(rank, self.stretch)


class Entry(Struct, Generic[C], frozen=True):
    """It has either new seats or a change of the state."""

    term: Term
    seats: Seats | None = None
    change: C | None = None


class Snapshot(Struct, Generic[S], frozen=True):
    """What the entries up to `index` come to. They are all committed."""

    index: int
    term: Term
    seats: Seats
    state: S


class Stored(Struct, Generic[S, C], frozen=True):
    term: Term
    admitted: bool  # a host with this folder has been sure
    snapshot: Snapshot[S]
    pending: tuple[Entry[C], ...]  # the entries after the snapshot
