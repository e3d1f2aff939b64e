"""A host's copies of other machines' writes: it syncs the owners' batches, and answers heirs and newcomers."""

from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from threading import Lock, local
from time import sleep
from typing import Final, NamedTuple

from msgspec import Raw, msgpack

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.copies.choice import best_of
from swapchain.cluster.copies.keeper import Keeper
from swapchain.cluster.copies.messages import Ack, Attach, Batch, Gathered, GetTips, GetWrites, Piece, Tip
from swapchain.cluster.copies.own_copy import OwnCopy, own_folders
from swapchain.cluster.copies.sources import read_file
from swapchain.cluster.map import Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.storage.store import NO_WRITE, NumberedWrite
from swapchain.storage.witness import Witness

REQUESTS: Final = Attach, GetTips, Gathered, GetWrites
_LOOKS: Final = 200  # at the map, for an epoch that the caller has heard of first
_LOOK_S: Final = 0.005

_decode: Final = msgpack.Decoder(Batch[NumberedWrite]).decode


class _Arrival(NamedTuple):
    line: "_Line"
    messages: list[Raw]
    batches: list[Batch[NumberedWrite]]  # the same, decoded


@dataclass(eq=False, slots=True)
class _Line:
    """An owner's connection."""

    connection: RpcConnection
    sender: Attach
    shard: Shard
    refused: bool = False  # for good, since an `Ack` also stands for every earlier batch

    def receive(self) -> _Arrival:
        messages = [self.connection.receive(Raw)]
        while self.connection.has_message():
            messages.append(self.connection.receive(Raw))
        return _Arrival(self, messages, [_decode(message) for message in messages])

    def answer(self, ack: Ack | None) -> None:
        self.refused |= ack is None
        if self.refused:
            self.connection.interrupt()
        else:
            with suppress(OSError):  # its own thread meets that too
                self.connection.send(ack)


class Holder:
    def __init__(self, rank: int, home: Path, feed: MapFeed, addresses: AddressBook, key: bytes) -> None:
        self.keeper = Keeper(rank, home, feed, addresses, key)
        self._rank, self._home, self._feed = rank, home, feed
        self._caller = local()
        self._arrived = deque[_Arrival]()
        self._syncing = Lock()
        self._witness: Witness | None = None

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
        if isinstance(request, Attach):
            self._follow(_Line(connection, request, shard))

    def _follow(self, line: _Line) -> None:
        """Whoever finds no sync under way syncs for all owners, and the others read on meanwhile.

        If that one's own line fails in between, what is left waits for anybody's next batch, at worst a ping.
        """
        arrived = self._arrived
        while True:
            arrived.append(line.receive())
            while arrived and self._syncing.acquire(blocking=False):
                try:
                    self._answer_all([arrived.popleft() for _ in range(len(arrived))])
                finally:
                    self._syncing.release()
                if line.connection.has_message():
                    arrived.append(line.receive())

    def _answer_all(self, arrivals: list[_Arrival]) -> None:
        acks: dict[_Line, Ack] = {}
        try:
            acks = self._accept(arrivals)
        finally:
            for line in {arrival.line for arrival in arrivals}:
                line.answer(acks.get(line))

    def _await_epoch(self, number: int, epoch: int) -> Shard:
        for _ in range(_LOOKS):
            if self.keeper.loaded and (shard := self._feed.map().in_force(number, epoch)):
                return shard
            sleep(_LOOK_S)
        raise ConnectionRefusedError

    def _accept(self, arrivals: list[_Arrival]) -> dict[_Line, Ack]:
        keeper, admitted = self.keeper, list[tuple[_Line, Raw, Batch[NumberedWrite]]]()
        with keeper.lock:
            holdings = keeper.holdings
            for line, messages, batches in arrivals:
                for message, batch in zip(messages, batches, strict=True):
                    if not line.refused and holdings.admits(self._feed.map(), line.sender, batch.number):
                        admitted.append((line, message, batch))
                    else:
                        line.refused = True
            keeper.append([bytes(message) for _, message, batch in admitted if batch.writes or batch.stamp])
            for _, _, batch in admitted:
                holdings.take(batch)
                if batch.writes:
                    self._note(batch.writes[-1])
            return {line: Ack(batch.number, holdings.is_whole(line.shard)) for line, _, batch in admitted}

    def _note(self, write: NumberedWrite) -> None:
        if self._witness is None:  # no jump is made while a host stays up
            map = self._feed.map()
            self._witness = Witness(map.history, map.lineage.last_jump, self._rank, of_copies=True)
        self._witness.note(write.site, write.time)

    def _tips(self, shard: Shard, sites: set[int]) -> dict[int, Tip]:
        holdings, map = self.keeper.holdings, self._feed.map()
        with self.keeper.lock:  # so that a batch which was admitted before the fence is among them
            copies = filter(None, (holdings.copies.get(node) for node in shard.nodes))
            tips = [holdings.tip(copy.stamp, copy.writes[-1], copy.put_back) for copy in copies]
        for own in (OwnCopy(folder) for folder in own_folders(shard, self._rank, self._home)):
            # An heir may be at work there, so a file counts only if it was whole both before and after it was read.
            partial_files, stamp, put_back = own.withdrawn(), own.stamp(), own.is_put_back()
            writes = own.last_writes(shard.nodes, sites)
            partial_files |= own.withdrawn()
            tips += [holdings.tip(stamp, write, put_back, write.site in partial_files) for write in writes]
        return best_of(tip for tip in tips if map.lineage.has_since_restore(tip.stamp.tip))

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
