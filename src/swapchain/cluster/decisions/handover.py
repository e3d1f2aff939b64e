"""The leader's decisions on machines that join or leave a cluster that is up.

A *handover* is a takeover that is planned. The map names a shard's heirs while it still serves, so its owner makes them
its holders. Once they are ready and its sites have answered their built-in clients, the shard is ended, and they start
with no wait. One shard moves at a time.

A machine that leaves hands over its shards, stops holding copies, and gives the heirs its traces. A machine that joins,
or is back after leaving, is *owed* a share, and takes it from the busiest. A slow machine hands over its shards too,
but keeps its traces.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.council.rules import View
from swapchain.cluster.decisions.absences import present
from swapchain.cluster.decisions.health import Reports
from swapchain.cluster.decisions.takeover import WORTH_SPLITTING, Terms, inherit
from swapchain.cluster.map import Map, ServingReport, Shard

_MOST_DONORS: Final = 4  # so that a large cluster does not restart every shard for a few nodes of each


def hand_over(map: Map, view: View[ServingReport], terms: Terms) -> Map:
    reports = present(view)
    if view.rank not in reports or map.stopping or any(its.closing or its.over for its in reports.values()):
        return map
    voters = reports[view.rank].voters
    map = _with_keepers(_with_leavers(_with_roster(map, reports, voters), reports, voters), reports)
    staying = map.staying()
    shards = (s if all(rank in staying for rank, _ in s.heirs) else replace(s, heirs=()) for s in map.shards)
    map = replace(map, shards=tuple(shards))
    if any(s.state in ("starting", "ending") or (s.state == "away" and s.heirs) for s in map.shards):
        return map
    for shard in (shard for shard in map.shards if shard.heirs):
        prepared = {rank for rank in shard.copies if rank in reports and reports[rank].prepared}
        ready = shard.whole and prepared.issuperset(rank for rank, _ in shard.heirs)
        its = reports[shard.rank].shards if shard.rank in reports else ()
        owing = any(each.number == shard.number and each.owes_answers and not each.stuck for each in its)
        return _with(map, replace(shard, state="ending")) if ready and not owing else map
    giving = {*map.leaving, *(rank for rank, its in map.health.items() if its.is_relieved)}
    for shard in (s for s in map.shards if s.rank in giving and s.is_live):
        heirs = inherit(map, replace(shard, copies=()), list(map.shards), staying, terms)
        return _with(map, replace(shard, heirs=tuple(heirs)))
    calm = all(shard.is_live and shard.rank in staying for shard in map.shards) and map.is_whole()
    for taker in (rank for rank in map.owed if calm and rank in staying and not map.health_of(rank).slow):
        if shard_for_it := _next_part(map, taker, reports, terms):
            return _with(map, shard_for_it)
        map = replace(map, owed=tuple(rank for rank in map.owed if rank != taker))
    return map


def _with(map: Map, shard: Shard) -> Map:
    return replace(map, shards=tuple(shard if each.number == shard.number else each for each in map.shards))


def _with_roster(map: Map, reports: Reports, voters: Sequence[int]) -> Map:
    """A machine counts as drained only once it has lost its vote, since a start of all might still need it."""
    for machine in (machine for report in reports.values() for machine in report.joining):
        if map.rank_at(machine) is None:
            joined, owed = (*map.joined, machine), (*map.owed, map.machines)
            map = replace(map, machines=map.machines + 1, joined=joined, owed=owed)
    for rank in (rank for report in reports.values() for rank in report.draining):
        if rank in (rest := {*map.members} - {*map.draining}) and len(rest) > 2:
            map = replace(map, draining=(*map.draining, rank))
    gone = [r for r in map.draining if r not in (*map.lives, *voters) and not map.needs(r, for_traces=False)]
    draining = tuple(rank for rank in map.draining if rank not in gone)
    return replace(map, draining=draining, drained=(*map.drained, *gone))


def _with_leavers(map: Map, reports: Reports, voters: Sequence[int]) -> Map:
    """Machines are drained in turn, so that the council keeps its quorum. One that comes back leaves again."""
    signalled = {rank for rank, report in reports.items() if report.leaving}
    signalled |= {*map.leaving} & {*map.left} & map.lives.keys()  # which a new leader may not have heard yet
    in_turn = sorted(map.draining, key=lambda rank: rank in map.lives)[:1]
    leaving = {*signalled, *in_turn, *map.lives.keys() & map.drained}
    if not map.can_do_without(leaving, voters):
        return replace(map, leaving=())
    owed = {*map.owed, *signalled} - {*map.draining, *map.drained}
    return replace(map, leaving=tuple(sorted(leaving)), owed=tuple(sorted(owed)))


def _with_keepers(map: Map, reports: Reports) -> Map:
    keepers = {
        n: rank for n, rank in map.next_keepers().items() if rank in reports and n in reports[rank].kept
    }
    for shard in map.shards if keepers else ():
        earlier = tuple(
            replace(each, kept_by=keepers.get(each.number, each.kept_by)) for each in shard.earlier
        )
        map = _with(map, replace(shard, earlier=earlier))
    return map


def _next_part(map: Map, taker: int, reports: Reports, terms: Terms) -> Shard | None:
    """A shard of the busiest machine, with its heirs. None once the taker has about its share."""
    given, loads = set(terms.cores) != {1.0}, Counter[int]()
    cores = {r: reports[r].cores if r in reports and not given else terms.cores_of(r) for r in map.staying()}
    for shard in map.shards:
        loads[shard.rank] += terms.load(shard.nodes)
    even = loads.total() / sum(cores.values())  # for each core
    share, donor = even * cores[taker], max(sorted(cores), key=lambda rank: loads[rank] / cores[rank])
    least = max(share / _MOST_DONORS, min(share, WORTH_SPLITTING * loads.total() / len(map.placement())))
    level = (loads[donor] * cores[taker] - loads[taker] * cores[donor]) / (cores[donor] + cores[taker])
    if share - loads[taker] < least / 2:
        return None
    excess = loads[donor] - even * cores[donor]
    wanted = min(max(excess, least), share - loads[taker], level)
    offered = sorted((terms.load(s.nodes), s.number, s) for s in map.shards if s.rank == donor)
    # Shards are never joined, so one is split only if none will do whole.
    if whole := [(abs(load - excess), -number, s) for load, number, s in offered if load < 1.5 * level]:
        shard = min(whole)[2]
        return replace(shard, heirs=((taker, shard.nodes),))
    for load, _, shard in offered:
        if len(shard.nodes) > 1:
            heirs = tuple(zip((taker, donor), terms.split(shard.nodes, wanted / load), strict=True))
            return replace(shard, heirs=heirs)
    return None
