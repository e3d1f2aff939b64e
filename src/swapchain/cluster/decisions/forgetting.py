"""The leader's decision to drop shards of the past from the map, which would otherwise grow with every handover.

The map lists such a shard so that the audit can fetch its traces, and its machine can delete its ledgers. Once both
have happened, only its results and fault log matter, and the machine that keeps them lists it on its own disk instead.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from swapchain.cluster.map import Earlier, Map, ServingReport


def without_forgettable(map: Map, reports: Mapping[int, ServingReport]) -> Map:
    done = {(rank, number) for rank, report in reports.items() for number in report.forgettable}
    if not done or map.leaving or any(shard.state != "serving" for shard in map.shards):
        return map
    needed = _needed(map)

    def stays(each: Earlier) -> bool:
        ranks = {each.keeper} | ({each.rank} - {*map.drained})
        return each.number in needed or any((rank, each.number) not in done for rank in ranks)

    shards = tuple(replace(shard, earlier=tuple(filter(stays, shard.earlier))) for shard in map.shards)
    return map if shards == map.shards else replace(map, shards=shards)


def _needed(map: Map) -> set[int]:
    """One for each keeper, so that it is still asked for its list, and hands that over when it leaves.

    Also each shard's latest, from which it has started, and its first, which dates the gaps that the audit reports.
    """
    needed = {*{each.keeper: number for number, each in sorted(map.taken_over().items())}.values()}
    for shard in map.shards:
        served = [each for each in shard.earlier if each.served]
        needed.update(each.number for each in (*served[:1], *served[-1:], *shard.earlier[-1:]))
    return needed
