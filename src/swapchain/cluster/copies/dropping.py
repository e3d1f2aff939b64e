"""Removes the copies that the map no longer wants on this machine, including those of its own earlier shards.

A folder may turn up after the cluster has given its writes up for lost. So a copy is deleted only if another machine
says that it has the same writes, and it is set aside only if every machine that might have them says that it has not.
While one of those is silent, the copy stays where it is.
"""

from collections import defaultdict
from contextlib import AbstractContextManager
from pathlib import Path

from swapchain.cluster.copies.held import Held
from swapchain.cluster.copies.holdings import Holdings
from swapchain.cluster.copies.messages import GetWrites
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.copies.sources import Hosts, keepers
from swapchain.cluster.map import Map, Shard
from swapchain.files.space import log
from swapchain.storage.salvage import keep_aside
from swapchain.storage.store import NO_WRITE, NumberedWrite


def is_elsewhere(tip: NumberedWrite, map: Map, rank: int, hosts: Hosts) -> bool | None:
    """Whether another machine has all the writes before the tip. None if a machine that might have them is silent."""
    request, others = (
        GetWrites(tip.site, tip.before, tip.before[0]),
        keepers(map.shard_of(tip.site), rank)[1:],
    )
    if tip.before == NO_WRITE or any(source(request).base == NO_WRITE for source in hosts.sources(others)):
        return True
    return False if hosts.silent.isdisjoint(others) else None


def drop_needless(
    map: Map, rank: int, held: Held, holdings: Holdings, lock: AbstractContextManager[object], hosts: Hosts
) -> list[int]:
    """Returns the nodes that have left the `holdings`."""
    home, dropped = held.path.parent, []

    def needless_tip(shard: Shard, node: int) -> NumberedWrite | None:
        copy = holdings.copies.get(node)
        return copy.writes[-1] if copy and holdings.may_drop(shard, node, copy.stamp) else None

    for shard in (shard for shard in map.shards if shard.whole):
        with lock:
            tips = [tip for node in shard.nodes if (tip := needless_tip(shard, node))]
        for tip in tips:
            elsewhere = is_elsewhere(tip, map, rank, hosts)
            with lock:  # an owner may have sent it writes again while the others were being asked
                if elsewhere is None or needless_tip(shard, tip.site) != tip:
                    continue
                writes = holdings.drop(tip.site).writes
            dropped.append(tip.site)
            if tip.number:
                held.keep_loose(tip.site, held.lap, writes)
            _remove(held.files(tip.site), home, elsewhere)

    for folder, heirs in _heirs_by_folder(map, rank, home).items():
        if all(shard.whole for shard in heirs) and (own := OwnCopy(folder)).files():
            stamp, nodes = own.stamp(), {node: shard for shard in heirs for node in shard.nodes}
            with lock:
                needless = all(holdings.may_drop(shard, node, stamp) for node, shard in nodes.items())
            if needless:
                answers = {is_elsewhere(tip, map, rank, hosts) for tip in own.last_writes(nodes, nodes)}
                if None not in answers:
                    _remove(own.files(), home, all(answers))  # listed anew, since SQLite makes files to read
    return dropped


def _heirs_by_folder(map: Map, rank: int, home: Path) -> dict[Path, list[Shard]]:
    """For the folder of each earlier shard of this machine, the shards that now have its nodes."""
    heirs = defaultdict[Path, list[Shard]](list)
    for shard in map.shards:
        for earlier in shard.earlier:
            if earlier.rank == rank:
                heirs[earlier.folder(home)].append(shard)
    return heirs


def _remove(files: list[Path], home: Path, elsewhere: bool) -> None:
    if not elsewhere:
        log(f"{keep_aside(files, home)}: has an old copy of ledgers, with writes that no other machine has.")
    for file in files:
        file.unlink(missing_ok=True)
