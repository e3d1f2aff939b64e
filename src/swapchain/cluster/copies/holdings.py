"""A holder's rules: which batches it takes, for which tips it vouches, what it must fetch, and what it may drop."""

from msgspec import Struct

from swapchain.cluster.copies.messages import Attach, Batch, Stamp, Tip
from swapchain.cluster.copies.owner import HOLDERS
from swapchain.cluster.map import Map, Shard
from swapchain.storage.store import NO_WRITE, NumberedWrite, Position


class Copy(Struct, array_like=True):
    stamp: Stamp
    writes: list[NumberedWrite]  # until they are moved to a file. The last is the tip, and stays
    put_back: bool = False  # as in `Tip`


class Holdings:
    """The `copies`, by node, are those that the machine's disk has."""

    def __init__(self, rank: int, copies: dict[int, Copy]) -> None:
        self.copies = copies
        self.gaps: dict[int, Position] = {}  # by site, the write up to which its file must be filled
        self._rank = rank
        self._vouched: dict[int, int] = {}  # by node, the last epoch that has sent it a tip in this life
        self._batches: dict[tuple[int, int], int] = {}  # the last of each shard and epoch
        for node in copies:
            self.doubt(node)

    def admits(self, map: Map, sender: Attach, batch: int) -> bool:
        """The map is the fence. A batch may also be late, from a connection that its owner has given up."""
        key = sender.number, sender.epoch
        if not map.in_force(*key) or batch <= self._batches.get(key, 0):
            return False
        self._batches[key] = batch
        return True

    def take(self, batch: Batch[NumberedWrite]) -> None:
        """Once it is synced."""
        copies, stamp = self.copies, batch.stamp
        for write in batch.writes:
            if copy := copies.get(write.site):
                last = copy.writes[-1][1:3]
                copy.writes.append(write)
                if last != write.before and last != write[1:3]:
                    self.doubt(write.site)
            elif stamp:
                copies[write.site] = Copy(stamp, [write])
                self.doubt(write.site)
        for node in copies.keys() & batch.nodes:
            assert stamp is not None
            copies[node].stamp, copies[node].put_back, self._vouched[node] = stamp, False, stamp.epoch

    def doubt(self, site: int) -> None:
        """Its file may lack anything before the tip.

        The tip itself stays out of the file until another write follows it. It may be a wipe that is never confirmed.
        """
        self.gaps[site] = self.copies[site].writes[-1].before
        self.filled(site, NO_WRITE)

    def filled(self, site: int, until: Position) -> None:
        if self.gaps.get(site) == until:
            del self.gaps[site]

    def is_whole(self, shard: Shard) -> bool:
        return not self.gaps or self.gaps.keys().isdisjoint(shard.nodes)

    def enough_for_an_heir(self, map: Map) -> tuple[int, ...]:
        """The numbers of the shards that could go on from this machine's copy alone. For any thread."""
        return tuple(s.number for s in map.shards if self._rank in s.copies and self._vouches_for_all_of(s))

    def _vouches_for_all_of(self, shard: Shard) -> bool:
        if shard.rank == self._rank and all(self._vouched.get(node) == shard.epoch for node in shard.nodes):
            return True
        copies = [self.copies.get(node) for node in shard.nodes]
        vouched = all(copy and self.tip(copy.stamp, copy.writes[-1]).vouched for copy in copies)
        return vouched and self.is_whole(shard)

    def does_its_part(self, map: Map) -> bool:
        """Whether the machine can take copies, has those that it is listed for, and has listed enough for its shards.

        The map's `whole` may be from before this host's start, and says nothing of a list's length.
        """
        rank, usable = self._rank, map.fit() - {*map.left, *map.leaving}

        def is_covered(shard: Shard) -> bool:
            if shard.rank == rank:
                return len(shard.copies) >= min(1 + HOLDERS, len(usable))
            vouched = all(self._vouched.get(node) == shard.epoch for node in shard.nodes)
            return rank not in shard.copies or (vouched and self.is_whole(shard))

        return rank in usable and all(is_covered(shard) for shard in map.shards if shard.is_live)

    def own(self, shard: Shard) -> None:
        """The machine's copy is now the folder of this shard."""
        self._vouched |= dict.fromkeys(shard.nodes, shard.epoch)

    def tip(self, stamp: Stamp, write: NumberedWrite, put_back: bool = False, partial: bool = False) -> Tip:
        vouched = self._vouched.get(write.site) == stamp.epoch
        return Tip(stamp, write, vouched, put_back and not vouched, partial)

    def may_drop(self, shard: Shard, node: int, stamp: Stamp) -> bool:
        """Whether a copy with that stamp is needless, by a map that may be older than it."""
        if shard.epoch < stamp.epoch or shard.version <= stamp.version:
            return False
        if stamp.epoch < (latest := self._vouched.get(node, 0)):  # the machine has a later one
            return node not in self.gaps or self.copies[node].stamp.epoch < latest
        return self._rank not in (*shard.copies, *shard.former)

    def drop(self, node: int) -> Copy:
        self.gaps.pop(node, None)
        return self.copies.pop(node)


def beyond(writes: list[NumberedWrite], moved: Position) -> list[NumberedWrite]:
    """Those that may still be needed, once the file ends with that write."""
    number, time = moved
    return [write for write in writes if write.time >= time and (write.time > time or write.number > number)]
