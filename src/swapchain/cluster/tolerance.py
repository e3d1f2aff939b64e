"""What a cluster can lose just now, with the disks, and still go on with all that it has confirmed.

The cluster depends on several groups of machines, and each group can spare some of its members. The voters must keep
their majority. Of the machines that have a shard's writes, or a part of a checkpoint, one must be left.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence, Set
from typing import NamedTuple

from msgspec import Struct

from swapchain.cluster.choosing import ZONES_FOR_A_MAJORITY, choose
from swapchain.cluster.copies.owner import HOLDERS
from swapchain.cluster.map import Map


class Tolerance(Struct, frozen=True):
    """Each figure stands by itself: the cluster can lose the one or the other, but not both at once."""

    machines: int = 0  # any so many
    lines: int = 0  # any so many that follow one another in the hosts file
    zones: tuple[str, ...] = ()  # any one of these
    shortfalls: tuple[str, ...] = ()  # what it cannot lose, although its zones would allow that


class _Group(NamedTuple):
    there: Collection[int]  # its members that have not been lost already
    needed: int
    zones_needed: int  # in a cluster with fewer, no choice of machines lets it bear the loss of each
    otherwise: str  # what happens if fewer are left

    @property
    def spare(self) -> int:
        return len(self.there) - self.needed


def tolerance(map: Map, councils: Sequence[Sequence[int]]) -> Tolerance:
    """While the voters change there are two `councils`, and each needs its majority."""
    groups = [*_groups(map, councils)]
    # A run goes on without a whole zone, but otherwise only with most of the machines that it has.
    most = [_Group(map.lives.keys(), len(map.lives) // 2 + 1, 0, "")] if map.rewinds else []
    machines = max(min(group.spare for group in groups + most), 0)
    lines = min(_lines_to_spare(map, group) for group in groups + most)
    zones, shortfalls = sorted({*map.zones.values()}), []
    fatal = {zone for zone in zones if map.rewinds and not are_enough_for_a_run(map, _outside(map, zone))}
    for group in groups:
        counts = Counter(map.zones.get(rank) for rank in group.there)
        for zone in zones:
            if counts[zone] + counts[None] > group.spare:  # a machine that names no zone may be in any
                fatal.add(zone)
            if counts[zone] > group.spare and len(zones) >= group.zones_needed:
                shortfalls.append(f"if zone {zone} were lost now, {group.otherwise}")
    left = {map.zones.get(rank) for rank in map.lives}
    safe = tuple(zone for zone in zones if zone in left and zone not in fatal)
    return Tolerance(machines, lines, safe, tuple(dict.fromkeys(shortfalls)))


def are_enough_for_a_run(map: Map, ranks: Set[int]) -> bool:
    """It waits out the loss of half of its machines at once, unless they all name one zone of several."""
    lost_zones, zones = {map.zones.get(rank) for rank in map.lives.keys() - ranks}, {*map.zones.values()}
    if len(lost_zones) == 1 and lost_zones <= zones and len(zones) >= ZONES_FOR_A_MAJORITY:
        return True
    return 2 * len(ranks) > map.machines or 2 * len(map.lives.keys() & ranks) > len(map.lives)


def _outside(map: Map, zone: str) -> set[int]:
    return {rank for rank in map.lives if map.zones.get(rank, zone) != zone}


def _groups(map: Map, councils: Sequence[Sequence[int]]) -> Iterator[_Group]:
    there = map.lives.keys()
    for voters in councils:
        yield _Group(there & voters, len(voters) // 2 + 1, ZONES_FOR_A_MAJORITY, "no majority would be left")
    if map.rewinds:
        for holders in _holders_of_checkpoint(map):
            yield _Group(there & holders, 1, 2, "part of the last checkpoint would be lost")
        return
    yield _Group(map.fit(), 2, ZONES_FOR_A_MAJORITY, "no two machines would be left to hold each write")
    for shard in map.shards:
        whole = shard.copies if shard.whole else (shard.rank,)
        yield _Group(there & whole, 1, 2, "some ledgers might have no whole copy left")


def _holders_of_checkpoint(map: Map) -> list[list[int]]:
    """Of each of its parts. A run that has gone back makes no new copies until its next checkpoint."""
    if map.kept and map.kept.generation < map.generation:
        return [*map.rewinding.holders.values()]
    return [[rank, *choose(map, 1 + HOLDERS, map.ranks, [rank])] for rank in map.ranks]


def _lines_to_spare(map: Map, group: _Group) -> int:
    """One less than the shortest run of lines that has more of its members than it can spare."""
    if group.spare < 0:
        return 0
    lines = [line for line, rank in enumerate(map.members) if rank in group.there]
    return min(last - first for first, last in zip(lines, lines[group.spare :], strict=False))
