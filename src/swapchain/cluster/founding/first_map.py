"""Makes the first map's shards and faults from the machines' inventories. It does no I/O."""

from collections import defaultdict
from collections.abc import Mapping
from functools import reduce
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.map import FaultSet, Fired, Map, Shard, Unlisted
from swapchain.conversion.records import OldCluster
from swapchain.formats.scenario_model import Scenario, micros
from swapchain.protocol.interfaces import NEVER

_FORGOTTEN: Final = 10_000  # decisions, which is more than a leader makes without starting a shard

Inventories = Mapping[int, Inventory]  # by rank, of the hosts that are there
Home = tuple[int, int]  # a shard's rank and number


def old_cluster(found: Inventories, machines: int) -> OldCluster:
    return OldCluster({rank: its.old for rank, its in found.items() if its.old}, machines)


def with_what_is_held(map: Map, found: Inventories, scenario: Scenario) -> Map:
    """The `map` is the latest that is known, or blank. It keeps its shards unless it is older than some ledger."""
    if not any(its.ends or its.old for its in found.values()) and not map.shards:
        return map
    old, everyone = old_cluster(found, map.machines), set(map.members)
    lineage = max((map.lineage, *(its.lineage for its in found.values())), key=lambda each: each.length)
    if (
        lineage != map.lineage
    ):  # a backup may still have the decisions that followed, and must not seem foreign
        lineage = lineage.extended(lineage.tip[0], _FORGOTTEN)
    is_backup = map.restored and lineage == map.lineage  # whose map and log have every firing
    empty = {rank for rank, its in found.items() if its == Inventory()}
    shards = []
    for shard in (lineage == map.lineage and map.shards) or _shards(
        found, old, everyone, len(scenario.nodes)
    ):
        asked = found.keys() | everyone.intersection(old.keepers(shard.rank))
        unlisted = Unlisted(
            old.first_unused(), old.is_outdated(shard.rank), old.has_lost_both(shard.rank, empty)
        )
        copies, former = tuple(sorted(asked)), tuple(sorted(everyone - asked))
        shards.append(
            replace(shard, state="away", copies=copies, former=former, whole=False, unlisted=unlisted)
        )
    map = replace(
        map,
        lineage=lineage,
        generation=max(map.generation, lineage.length) + 1,  # no decision has raised it by more than one
        shards=tuple(shards),
        stopping=False,
        summary=b"",
        faults=reduce(FaultSet.merged, (its.faults for its in found.values()), map.faults),
        phase="gathering" if found.keys() == everyone else "waiting",
    )
    return replace(map, fired=_fired(map, found, scenario, is_backup))


def _shards(found: Inventories, old: OldCluster, everyone: set[int], nodes: int) -> list[Shard]:
    """A node that no folder has was on a machine that is away or empty."""
    claims = sorted(
        (time, node, (rank, number))
        for rank, its in found.items()
        for number, ends in its.ends.items()
        for node, time in ends.items()
    )
    homes = {node: home for _, node, home in claims}
    bare = sorted(
        everyone - {rank for _, _, (rank, _) in claims}, key=lambda rank: (rank in old.spares(), rank)
    )
    by_home: dict[Home, list[int]] = defaultdict(list)
    for node in range(nodes):
        first = old.placement[node] if len(old.placement) == nodes else 0
        rank = first if not bare or first in {*bare} - old.spares() else bare[0]
        by_home[homes.get(node, (rank, rank))].append(node)
    return [Shard(rank, 0, tuple(its), number) for (rank, number), its in by_home.items()]


def _fired(map: Map, found: Inventories, scenario: Scenario, all_known: bool) -> tuple[Fired, ...]:
    """No fault may catch a node twice. So one that may have done so counts as long over."""
    faults = dict(enumerate(scenario.faults)) | map.faults.faults
    logged = (each for its in found.values() for each in its.fired if each[0] in faults)
    times = {(number, node): time for number, node, time in (*logged, *map.fired)}
    reached = max(
        (time for its in found.values() for ends in its.ends.values() for time in ends.values()), default=0
    )
    for shard in () if all_known else map.shards:
        assert shard.unlisted
        its = Inventory() if shard.unlisted.outdated else found.get(shard.rank, Inventory())
        for number, fault in faults.items():
            began = fault.when and micros(fault.at_ms) <= max(reached, shard.unlisted.mark)
            if began and number not in its.logged.get(shard.number, ()):
                times = {(number, node): -NEVER for node in fault.nodes if node in shard.nodes} | times
    return tuple(sorted((*key, time) for key, time in times.items()))
