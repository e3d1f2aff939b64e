"""How many times longer than usual the hosts wait for each other, because some are starved of processor time.

Each host sees how late its own turns are, and its messages say so. So a machine that dies or is cut off stretches
nothing, and neither does a pause or two. A starved host that the council can do without gets a longer right to serve,
but the others keep theirs short. So the loss of another machine is found as soon as ever.
"""

from collections.abc import Collection
from math import ceil, inf, log2
from typing import Final

MOST_STRETCH: Final = 8
_LATE_TURNS: Final = 3  # that make a habit
_HEARD_FOR: Final = 3  # of the turns of a host that has said what it needs
_REMEMBERED_S: Final = 10.0  # of time in which this host has had its turns


class Stretch:
    def __init__(self, usual_s: float) -> None:
        self.own = 1  # that this host needs
        self.factor = 1  # that it, or any that it has heard lately, needs
        self._usual_s = usual_s  # the longest time between two turns that needs none
        self._turned_at, self._awake_s = inf, 0.0
        # Each need comes with the `_awake_s` at which it is forgotten.
        self._late_turns: list[tuple[int, float]] = []
        self._heard: dict[int, tuple[int, float]] = {}  # by rank

    def turn(self, now: float) -> None:
        gap, self._turned_at = max(now - self._turned_at, 0), now
        self._awake_s += min(gap, self._usual_s)
        if gap > self._usual_s:
            need = min(2 ** ceil(log2(gap / self._usual_s)), MOST_STRETCH)
            self._late_turns.append((need, self._awake_s + _REMEMBERED_S))
        if self._late_turns or self.factor > 1:
            self._weigh()

    def hear(self, rank: int, need: int) -> None:
        """A host's word replaces its last, so the timeouts shrink as soon as it has recovered."""
        self._heard.pop(rank, None)
        if need > 1:
            self._heard[rank] = need, self._awake_s + _HEARD_FOR * need * self._usual_s
            self.factor = max(self.factor, need)

    def for_host(self, rank: int, voters: Collection[int]) -> int:
        """The factor for its dealings with the leader, which this host is. Those need the two, and a quorum.

        The most starved voter is left out if the rest could then still lose another.
        """
        needs = {other: need for other, (need, until) in self._heard.items() if until > self._awake_s}
        spare = max((len(voters) - 1) // 2 - 1, 0)
        needed = sorted(needs.keys() & voters, key=lambda other: (-needs[other], other))[spare:]
        if len(needed) == len(needs):
            return self.factor
        return max(self.own, *(needs.get(other, 1) for other in (rank, *needed)))

    def _weigh(self) -> None:
        self._late_turns = [turn for turn in self._late_turns if turn[1] > self._awake_s]
        self.own = max(sorted(need for need, _ in self._late_turns)[: 1 - _LATE_TURNS], default=1)
        self.factor = max(
            [self.own, *(need for need, until in self._heard.values() if until > self._awake_s)]
        )
