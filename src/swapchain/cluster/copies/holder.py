"""A host's copies of other machines' writes: it syncs the owners' batches, and answers heirs and newcomers."""

from functools import partial
from pathlib import Path
from threading import local
from time import sleep
from typing import Final

from msgspec import Raw, msgpack

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.copies.choice import age
from swapchain.cluster.copies.keeper import Keeper
from swapchain.cluster.copies.messages import Ack, Attach, Batch, Gathered, GetTips, GetWrites, Piece, Tip
from swapchain.cluster.copies.own_copy import OwnCopy, own_folders
from swapchain.cluster.copies.sources import read_file
from swapchain.cluster.map import Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.storage.store import NO_WRITE, NumberedWrite

REQUESTS: Final = Attach, GetTips, Gathered, GetWrites
_LOOKS: Final = 200  # at the map, for an epoch that the caller has heard of first
_LOOK_S: Final = 0.005

_decode: Final = msgpack.Decoder(Batch[NumberedWrite]).decode


class Holder:
    def __init__(self, rank: int, home: Path, feed: MapFeed, addresses: AddressBook, key: bytes) -> None:
        self.keeper = Keeper(rank, home, feed, addresses, key)
        self._rank, self._home, self._feed = rank, home, feed
        self._caller = local()

    def answer(self, connection: RpcConnection, request: object) -> None:
        """Each caller has a thread of its own. A refusal ends the connection."""
        if isinstance(request, GetWrites):
            return connection.send(self._read(request))
        assert isinstance(request, Attach | GetTips | Gathered)
        shard = self._await_epoch(request.number, request.epoch)
        if isinstance(request, Gathered):
            with self.keeper.lock:
                self.keeper.holdings.own(shard)
        connection.send(self._tips(shard, request.sites) if isinstance(request, GetTips) else None)
        while isinstance(request, Attach):
            messages = [connection.receive(Raw)]
            while connection.has_message():
                messages.append(connection.receive(Raw))
            connection.send(self._accept(request, shard, messages))

    def _await_epoch(self, number: int, epoch: int) -> Shard:
        for _ in range(_LOOKS):
            if self.keeper.loaded and (shard := self._feed.map().in_force(number, epoch)):
                return shard
            sleep(_LOOK_S)
        raise ConnectionRefusedError

    def _accept(self, sender: Attach, shard: Shard, messages: list[Raw]) -> Ack:
        keeper, batches = self.keeper, [_decode(message) for message in messages]
        with keeper.lock:
            if not all(keeper.holdings.admits(self._feed.map(), sender, batch.number) for batch in batches):
                raise ConnectionRefusedError
            keeper.append([bytes(m) for m, b in zip(messages, batches, strict=True) if b.writes or b.stamp])
            for batch in batches:
                keeper.holdings.take(batch)
            return Ack(batches[-1].number, keeper.holdings.is_whole(shard))

    def _tips(self, shard: Shard, sites: set[int]) -> dict[int, Tip]:
        holdings, map = self.keeper.holdings, self._feed.map()
        with self.keeper.lock:  # so that a batch which was admitted before the fence is among them
            copies = filter(None, (holdings.copies.get(node) for node in shard.nodes))
            tips = [holdings.tip(copy.stamp, copy.writes[-1], copy.put_back) for copy in copies]
        for own in (OwnCopy(folder) for folder in own_folders(shard, self._rank, self._home)):
            stamp, put_back = own.stamp(), own.is_put_back()
            tips += [holdings.tip(stamp, write, put_back) for write in own.last_writes(shard.nodes, sites)]
        return {tip.write.site: tip for tip in sorted(tips, key=age) if map.lineage.has(tip.stamp.tip)}

    def _read(self, request: GetWrites) -> Piece:
        """The writes are looked for in the order in which they move."""
        keeper, site, map = self.keeper, request.site, self._feed.map()
        if not (map.shards and keeper.loaded):
            raise ConnectionRefusedError
        loose = keeper.unmoved(site) + keeper.held.loose(site)
        best = read_file(keeper.held.file(site), request, loose, partial(keeper.suspect, site))
        opened: dict[str, OwnCopy] = vars(self._caller)  # so that each write log is gone through once
        for folder in own_folders(map.shard_of(site), self._rank, self._home):
            if best.base != NO_WRITE:
                piece = opened.setdefault(str(folder), OwnCopy(folder)).read(request)
                best = min(best, piece, key=lambda each: each.base)
        return best
