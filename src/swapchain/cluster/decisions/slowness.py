"""Finds the machines that are far slower than the others. Since time is shared, one of them holds up every site.

A slow machine is relieved: the owners replace it as a holder, and `handover.py` moves its nodes. Four rules keep that
from doing harm, and `models/slowness.pml` shows that each is needed:

1. A machine is slow only compared with most of those that work. So nothing moves if all are slow or busy.
2. A machine that became quick as soon as it was relieved may have been slow because of its load. It goes on counting
   as slow in that comparison, and inherits last. So a load that is too much for any machine moves only a few times.
3. A machine gets nodes back after its first slowdown only. After another it is a spare.
4. Slowness costs only time, so it never costs a copy. A slow machine stays in service unless three others are fit,
   and those are not all in one of several zones.
"""

from collections.abc import Mapping
from math import inf
from statistics import median_high
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.copies.owner import HOLDERS
from swapchain.cluster.health import Health, Lag, Slowness
from swapchain.cluster.lag_record import NEGLIGIBLE, SLOW, LagReport
from swapchain.cluster.map import Map, ServingReport

_RECOVERED: Final = 2  # times the others' lags, within which a slow machine must stay during its probation
_ENDLESS: Final = Lag(inf, inf)

Lags = Mapping[int, LagReport]  # by rank


def with_slowness(map: Map, reports: Mapping[int, ServingReport], takes_over: bool) -> Map:
    if not takes_over:  # then nobody is measured, and no probation could end
        return replace(map, health={r: replace(h, slow=False, needed=False) for r, h in map.health.items()})
    lags = {rank: report.lag for rank, report in reports.items() if report.lag and rank in map.members}
    ends = any(report.stopping or report.closing or report.over for report in reports.values())
    for rank, lag in lags.items():
        was = map.health_of(rank)
        if was.slow and was.slowness:
            map = _on_probation(map, rank, was.slowness, lags)
        elif lag.forgiven and was.slowdowns:
            map = _with(map, rank, replace(was, slowdowns=0, slowness=None))
        elif not ends and (found := _slowness(map, rank, lags)):
            map = _with(map, rank, replace(was, slow=True, slowdowns=was.slowdowns + 1, slowness=found))
    quick = [rank for rank in map.staying() if not map.health_of(rank).slow]
    zones = {map.zones[rank] for rank in quick if rank in map.zones}  # any other machine may be in those too
    in_one_zone = len(zones) < 2 <= len({*map.zones.values()})
    too_few = len(quick) < 1 + HOLDERS or in_one_zone
    return replace(
        map, health={r: replace(its, needed=its.slow and too_few) for r, its in map.health.items()}
    )


def _with(map: Map, rank: int, health: Health) -> Map:
    return replace(map, health=map.health | {rank: health})


def _slowness(map: Map, rank: int, lags: Lags) -> Slowness | None:
    own = lags[rank].least
    # The first test spares the leader the rest for nearly every machine.
    if not own.exceeds(NEGLIGIBLE, SLOW) or _is_catching_up(map, rank):
        return None
    suspects = {other for other, its in map.health.items() if _may_be_slow(its)}
    compared = {rank, *_working(map), *suspects} & map.lives.keys()
    usual = _middle([lags[r].usual if r in lags and r not in suspects else _ENDLESS for r in compared])
    return Slowness(own, usual, _nodes_of(map, rank)) if own.exceeds(usual, SLOW) else None


def _on_probation(map: Map, rank: int, found: Slowness, lags: Lags) -> Map:
    """The machine is compared with the others as they are now, since all may have become slower meanwhile."""
    health, own = map.health_of(rank), lags[rank]
    others = [lags[other] for other in _working(map) & lags.keys() if not map.health_of(other).slow]
    if not others:
        return map
    median, high = _middle([its.median for its in others]), _middle([its.high for its in others])
    if own.waited and not (own.median.exceeds(median, _RECOVERED) or own.high.exceeds(high, _RECOVERED)):
        if health.slowdowns == 1 and _nodes_of(map, rank) < found.nodes:
            map = replace(map, owed=tuple(sorted({*map.owed, rank})))
        return _with(map, rank, replace(health, slow=False))
    if own.idle and own.least.exceeds(_middle([its.usual for its in others]), SLOW):
        return _with(map, rank, replace(health, slowness=replace(found, even_idle=True)))
    return map


def _middle(lags: list[Lag]) -> Lag:
    """The least waits that most of these do not exceed."""
    return Lag(*(median_high(waits) for waits in zip(*lags, strict=True)))


def _working(map: Map) -> set[int]:
    """An idle machine is no measure for a busy one."""
    return {rank for shard in map.shards for rank in (shard.rank, *shard.copies)}


def _nodes_of(map: Map, rank: int) -> int:
    return sum(len(shard.nodes) for shard in map.shards if shard.rank == rank)


def _is_catching_up(map: Map, rank: int) -> bool:
    """A machine that starts nodes or fetches copies has more to do than the others, for a while."""
    return not map.is_whole(rank) or any(s.rank == rank and s.state == "starting" for s in map.shards)


def _may_be_slow(health: Health) -> bool:
    return health.slow or (health.slowness is not None and not health.slowness.even_idle)
