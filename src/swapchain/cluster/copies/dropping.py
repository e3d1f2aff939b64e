"""Removes a machine's copies that the map no longer wants, those of its own earlier shards too."""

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


def is_elsewhere(tip: NumberedWrite, map: Map, rank: int, hosts: Hosts) -> bool:
    """Whether another machine has all the writes before it."""
    request = GetWrites(tip.site, tip.before, tip.before[0])
    sources = hosts.sources(keepers(map.shard_of(tip.site), rank)[1:])
    return tip.before == NO_WRITE or any(source(request).base == NO_WRITE for source in sources)


def drop_needless(
    map: Map, rank: int, held: Held, holdings: Holdings, lock: AbstractContextManager[object], hosts: Hosts
) -> list[int]:
    """Returns the nodes that have left the `holdings`."""
    home, heirs, dropped = held.path.parent, defaultdict[Path, list[Shard]](list), {}

    def remove(files: list[Path], tips: list[NumberedWrite]) -> None:
        """A folder may turn up after the cluster has given its writes up for lost."""
        if not all(is_elsewhere(tip, map, rank, hosts) for tip in tips):
            log(
                f"{keep_aside(files, home)}: has an old copy of ledgers, with writes that no other machine has."
            )
        for file in files:
            file.unlink(missing_ok=True)

    for shard in map.shards:
        with lock:
            for node in holdings.copies.keys() & shard.nodes if shard.whole else ():
                if holdings.may_drop(shard, node, holdings.copies[node].stamp):
                    dropped[node] = holdings.drop(node).writes
        for earlier in shard.earlier:
            if earlier.rank == rank:
                heirs[earlier.folder(home)].append(shard)
    for node, writes in dropped.items():
        if writes[-1].number:
            held.keep_loose(node, held.lap, writes)
        remove(held.files(node), writes[-1:])
    for folder, shards in heirs.items():
        if all(shard.whole for shard in shards) and (own := OwnCopy(folder)).files():
            stamp, nodes = own.stamp(), {node: shard for shard in shards for node in shard.nodes}
            with lock:
                needless = all(holdings.may_drop(shard, node, stamp) for node, shard in nodes.items())
            if needless:
                tips = own.last_writes(nodes, nodes)  # first, since SQLite makes files to read
                remove(own.files(), tips)
    return list(dropped)
