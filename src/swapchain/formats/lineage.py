"""Which history a folder or a file is of, told with no need to notice that anything was copied or restored.

Every decision of a cluster's council bears the name of the leader that made it, and each start of a host draws a
new name at random. So two clusters that go on from the same folders differ from their first decision on.
A restore onto several machines counts as a decision too, and gives up every folder that lacks it.
"""

from bisect import bisect_left, bisect_right
from operator import itemgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

Tip = tuple[int, int]  # a name, and the number of the last decision that bears it


class Start(NamedTuple):
    """Of a shard."""

    decisions: int  # the lineage's length
    last_write: int  # the time of its sites' last one before that
    origin: int  # its nodes had acted only at earlier times


class Restore(NamedTuple):
    """Of a backup, or of whatever a start may have gone on from. `gateway/numbering.py` says what it is for."""

    time: int  # the nodes had acted only at earlier times
    wall_time: int  # microseconds since 1970, or more
    at_start: bool = False  # It is a start that could not prove that it continues the last. Cursors jump too.
    # The verdicts that a backup has on one disk only: the sequencer, the follower, and the place of the first.
    unagreed: tuple[tuple[int, int, int], ...] = ()


class Lineage(Struct, frozen=True, array_like=True):
    """The names of all decisions so far. Each tip is the parent of what follows it, and says where that forked."""

    tips: tuple[Tip, ...] = ()
    restored: int = 0  # the number of the last decision that was a restore
    restores: tuple[Restore, ...] = ()  # all that this history has been through, onto any number of machines

    @property
    def tip(self) -> Tip:
        return self.tips[-1] if self.tips else (0, 0)

    @property
    def length(self) -> int:
        return self.tip[1]

    def extended(self, name: int, decisions: int = 1) -> "Lineage":
        earlier = self.tips[:-1] if self.tip[0] == name else self.tips
        return replace(self, tips=(*earlier, (name, self.length + decisions)))

    def after_a_restore(self, name: int) -> "Lineage":
        return replace(self.extended(name), restored=self.length + 1)

    def contradicts(self, tip: Tip) -> bool:
        """Whether the decision of that number bears another name here."""
        name, number = tip
        return (
            0 < number <= self.length
            and self.tips[bisect_left(self.tips, number, key=itemgetter(1))][0] != name
        )

    def has(self, tip: Tip) -> bool:
        return tip[1] <= self.length and not self.contradicts(tip)

    def has_since_restore(self, tip: Tip) -> bool:
        """A copy with an earlier stamp may have writes from after the backup, since a write needs no decision."""
        return self.has(tip) and not 0 < tip[1] < self.restored

    @property
    def last_jump(self) -> int:
        return self.restores[-1].wall_time if self.restores else 0

    def restores_since(self, other: "Lineage") -> list[Restore]:
        """Those of backups, which give up all that came after their times."""
        return [each for each in self.restores if not (each.at_start or each in other.restores)]

    def includes(self, other: "Lineage") -> bool:
        return self.has(other.tip)

    def has_parted_from(self, other: "Lineage") -> bool:
        """Whether each has gone on where the other has never been, or one has been restored without the other."""
        return not (self.has_since_restore(other.tip) or other.has_since_restore(self.tip))


class History(Struct, frozen=True):
    """A site's. Two copies of a running cluster may differ in no decision, but only in what was written after it."""

    lineage: Lineage = Lineage()
    starts: tuple[Start, ...] = ()

    def allows(self, known: Lineage, time: int) -> bool:
        """Whether it can have a write of that time, from a site that knew that lineage."""
        return self.lineage.includes(known) and not self.had_ended(known, time)

    def had_ended(self, known: Lineage, time: int) -> bool:
        """Whether the next start after that lineage went on from before that time, or will since it is a restore's."""
        if start := self.start_after(known):
            return time > start.last_write
        return any(time >= restore.time for restore in self.lineage.restores_since(known))

    def start_after(self, known: Lineage) -> Start | None:
        later = bisect_right(self.starts, known.length, key=itemgetter(0))
        return self.starts[later] if later < len(self.starts) else None
