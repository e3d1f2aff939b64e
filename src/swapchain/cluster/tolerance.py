"""What a cluster can lose just now, with the disks, and still go on with all that it has confirmed.

The cluster depends on several groups of machines, and each group can spare some of its members. The voters must keep
their majority. Of the machines that have a shard's writes, or a part of a checkpoint, one must be left.

The map says who should be in each group, but it lags behind the machines. So a machine counts only for what its own
host has just said, in its `Stake`.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from typing import TYPE_CHECKING, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from swapchain.cluster.choosing import ZONES_FOR_A_MAJORITY, left_out
from swapchain.cluster.council.records import Standing
from swapchain.cluster.map import Map, Report, RewindingReport, Saved, ServingReport

if TYPE_CHECKING:  # every command and shard loads this module, and needs no council
    from swapchain.cluster.council.core import Council


class Tolerance(Struct, frozen=True):
    """Each figure stands by itself: the cluster can lose the one or the other, but not both at once."""

    machines: int = 0  # any so many
    lines: int = 0  # any so many that follow one another in the hosts file
    zones: tuple[str, ...] = ()  # any one of these
    shortfalls: tuple[str, ...] = ()  # what it cannot lose, although its zones would allow that


class Decided(Struct, frozen=True):
    index: int  # of the last entry of the council's log that it is by
    map: Map  # with only what is needed here
    councils: Sequence[
        Sequence[int]
    ]  # while the voters change there are several, and each needs its majority


class Stake(Struct):
    """What one host has that the others may need."""

    life: int
    votes: bool = False  # it is sure, so its vote counts in full
    is_sound: bool = True  # its disk works, and it has not been told to stop
    misses: tuple[int, ...] = ()  # as in `Report`
    ledgers: tuple[int, ...] = ()  # the shards of which it has a whole copy that is enough for an heir
    parcels: tuple[tuple[Saved, int], ...] = ()  # as `RewindingReport.holds`
    decided: Decided | None = None  # if it has a right to serve


class _Group(NamedTuple):
    there: Collection[int]  # its members that have not been lost already
    needed: int
    zones_needed: int  # in a cluster with fewer, no choice of machines lets it bear the loss of each
    otherwise: str  # what happens if fewer are left

    @property
    def spare(self) -> int:
        return len(self.there) - self.needed


def stake_of(council: "Council[Map, Map, Report]", report: Report, now: float) -> Stake:
    """But for its `ledgers`. For any thread."""
    has_right, replica = now < council.reporter.right_until, council.replica
    applied, latest = replica.log.applied, replica.log.seats()
    votes = replica.standing is Standing.SURE and latest.lives.get(replica.rank) == replica.name
    is_sound = not (report.stopping or (isinstance(report, ServingReport) and report.ailing))
    stake = Stake(replica.life, votes, is_sound, report.misses)
    if isinstance(report, RewindingReport):
        stake.parcels = report.holds
    if has_right:
        councils = {
            voters for seats in (applied.seats, latest) for voters in (seats.voters, seats.former) if voters
        }
        stake.decided = Decided(applied.index, _outline(applied.state), sorted(councils))
    return stake


def _outline(map: Map) -> Map:
    return Map(
        machines=map.machines, phase=map.phase, lives=map.lives, left=map.left, zones=map.zones, rewinds=map.rewinds,
        kept=map.kept, draining=map.draining, drained=map.drained, health=map.health,
        shards=tuple(replace(shard, nodes=(), starts=(), earlier=(), heirs=()) for shard in map.shards),
    )  # fmt: skip


def tolerance(stakes: Mapping[int, Stake]) -> Tolerance:
    """The `stakes` are of the hosts that answer, by rank. If none has a leader, the cluster can lose nothing more."""
    told = (stake.decided for stake in stakes.values() if stake.decided)
    decided = max(told, key=lambda its: its.index, default=None)
    if decided is None or (map := decided.map).phase != "running":
        return Tolerance()
    able = _able(map, stakes)
    groups = [*_groups(map, decided.councils, able)]
    # A run goes on without a whole zone, but otherwise only with most of the machines that it has.
    most = [_Group(able.keys(), len(map.lives) // 2 + 1, 0, "")] if map.rewinds else []
    machines = max(min(group.spare for group in groups + most), 0)
    lines = min(_lines_to_spare(map, group) for group in groups + most)
    zones, shortfalls = sorted({*map.zones.values()}), []
    fatal = {
        zone for zone in zones if map.rewinds and not are_enough_for_a_run(map, _outside(map, zone, able))
    }
    for group in groups:
        counts = Counter(map.zones.get(rank) for rank in group.there)
        for zone in zones:
            if counts[zone] + counts[None] > group.spare:  # a machine that names no zone may be in any
                fatal.add(zone)
            if counts[zone] > group.spare and len(zones) >= group.zones_needed:
                shortfalls.append(f"if zone {zone} were lost now, {group.otherwise}")
    left = {map.zones.get(rank) for rank in able}
    safe = tuple(zone for zone in zones if zone in left and zone not in fatal)
    return Tolerance(machines, lines, safe, tuple(dict.fromkeys(shortfalls)))


def are_enough_for_a_run(map: Map, ranks: Set[int]) -> bool:
    """It waits out the loss of half of its machines at once, unless they all name one zone of several."""
    lost_zones, zones = {map.zones.get(rank) for rank in map.lives.keys() - ranks}, {*map.zones.values()}
    if len(lost_zones) == 1 and lost_zones <= zones and len(zones) >= ZONES_FOR_A_MAJORITY:
        return True
    return 2 * len(ranks) > map.machines or 2 * len(map.lives.keys() & ranks) > len(map.lives)


def _outside(map: Map, zone: str, ranks: Collection[int]) -> set[int]:
    return {rank for rank in ranks if map.zones.get(rank, zone) != zone}


def _able(map: Map, stakes: Mapping[int, Stake]) -> dict[int, Stake]:
    """Of the machines that can be relied on, and all reach each other. A slow one still votes, and gives its copies."""
    able = {
        rank: stake
        for rank, stake in stakes.items()
        if stake.is_sound
        and map.lives.get(rank) == stake.life
        and replace(map.health_of(rank), slow=False).is_fit
    }
    apart = left_out({rank: stake.misses for rank, stake in able.items()}, {*map.ranks})
    return {rank: stake for rank, stake in able.items() if rank not in apart}


def _groups(map: Map, councils: Sequence[Sequence[int]], able: Mapping[int, Stake]) -> Iterator[_Group]:
    for voters in councils:
        sure = [rank for rank in voters if rank in able and able[rank].votes]
        yield _Group(sure, len(voters) // 2 + 1, ZONES_FOR_A_MAJORITY, "no majority would be left")
    if map.rewinds:
        for origin in map.kept.ranks if map.kept else ():
            holders = [rank for rank, stake in able.items() if (map.kept, origin) in stake.parcels]
            yield _Group(holders, 1, 2, "part of the last checkpoint would be lost")
        return
    heirs = map.staying() & able.keys()
    yield _Group(heirs, 2, ZONES_FOR_A_MAJORITY, "no two machines would be left to hold each write")
    for shard in map.shards:
        listed = (rank for rank in shard.copies if rank in able and (shard.whole or rank == shard.rank))
        holders = [rank for rank in listed if shard.number in able[rank].ledgers]
        yield _Group(holders, 1, 2, "some ledgers might have no whole copy left")


def _lines_to_spare(map: Map, group: _Group) -> int:
    """One less than the shortest run of lines that has more of its members than it can spare."""
    if group.spare < 0:
        return 0
    lines = [line for line, rank in enumerate(map.members) if rank in group.there]
    return min(last - first for first, last in zip(lines, lines[group.spare :], strict=False))
