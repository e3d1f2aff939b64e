"""Moves a host's files: it puts a generation's checkpoint in place, and then copies each new one."""

from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Final

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.choosing import choose
from swapchain.cluster.map import Map, Saved
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Extent, Parcel
from swapchain.cluster.recovery.parcels import Packer
from swapchain.cluster.recovery.transfer import Transfer, Unavailable
from swapchain.failures import describe
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder

COPIES: Final = 3  # of each parcel, on as many machines
_TRIES: Final = 20  # to pack, before a lost file is reported: a shard that finishes deletes its checkpoint


class Copier:
    """Its steps take a while, and come one at a time. They raise `Unavailable` if another machine fails them."""

    def __init__(self, folder: RunFolder, rank: int, copies: Copies, transfer: Transfer) -> None:
        self.transfer = transfer
        self.saved = 0  # the time of its last own parcel
        self.copied = (
            0,
            0,
        )  # the last for which it also has those that it is to hold, and its own one's rounds
        self._folder = folder
        self._rank = rank
        self._copies = copies
        self._packer = Packer(folder, copies.path)
        self._attempts = count()
        self._failures: Counter[tuple[int, int]] = Counter()  # to pack, by generation and time
        self._pruned: Saved | None = None
        self._origins: list[int] = []  # whose parcels it holds in this generation

    def install(self, map: Map) -> None:
        """Once no earlier shard is left."""
        copies, start, holders = self._copies, map.kept, map.rewinding.holders
        mine = frozenset(node for node, rank in enumerate(map.placement()) if rank == self._rank)
        copies.keep_only(lambda saved: saved == start)
        # A share of the audit stays on its machine, or else goes to one that has a copy.
        shares = {o for o, ranks in holders.items() if self._rank == (o if o in ranks else ranks[0])}
        here = {o: parcel for (_, o), parcel in copies.held.items() if copies.is_whole(parcel)}
        # Those who take from one parcel share out its holders, and turn to another if one fails them.
        turn = self._rank + next(self._attempts)
        asked = {origin: ranks[turn % len(ranks)] for origin, ranks in holders.items()}

        def get(origin: int) -> Parcel:
            assert start is not None
            if parcel := here.get(origin) or self.transfer.get(asked[origin], start, origin):
                return parcel
            raise Unavailable

        def read(parcel: Parcel, extents: list[Extent]) -> Iterator[bytes]:
            if parcel.rank in here:
                return copies.read(extents)
            return self.transfer.read(asked[parcel.rank], parcel, extents)

        with ThreadPoolExecutor(8) as pool:
            self._packer.unpack(map.generation, list(pool.map(get, holders)), mine, shares, read)
        if own := here.get(self._rank):
            self._packer.carry_on(own, mine)
        if start:
            Checkpoints(self._folder).keep(start.time)
        self._origins = [o for o in map.ranks if self._rank in choose(map, COPIES, map.ranks, [o])]
        self._pruned, self.saved, self.copied = start, map.time, (map.time, 0)

    def is_behind(self, kept: int) -> bool:
        """Whether the shard has made a later checkpoint than this."""
        return self._packer.newest(self._rank) > kept

    def step(self, map: Map, kept: Saved | None, rounds: int) -> bool:
        """Returns whether it got any further. The `kept` checkpoint has so many `rounds` of the live audit."""
        ranks = tuple(map.ranks)
        if kept and kept != self._pruned:
            self._prune(kept, rounds)
            return True
        if (time := self._packer.newest(self._rank)) > self.saved:
            return self._pack(Saved(map.generation, time, ranks))
        return self.copied[0] < self.saved and self._copy(Saved(map.generation, self.saved, ranks))

    def _pack(self, saved: Saved) -> bool:
        try:
            self._copies.add(self._packer.pack(saved, self._rank))
        except FileNotFoundError as error:
            self._failures[saved.generation, saved.time] += 1
            if self._failures[saved.generation, saved.time] == _TRIES:
                log(f"No checkpoint counts from {saved.time / 1000:.0f} ms on: {describe(error)}")
            return False
        self.saved = saved.time
        return True

    def _copy(self, saved: Saved) -> bool:
        """Fetches the parcels that this machine is to hold, as far as their machines have packed them."""
        copies = self._copies
        lacking = [origin for origin in self._origins if (saved, origin) not in copies.held]
        with ThreadPoolExecutor(COPIES) as pool:
            parcels = list(pool.map(partial(self._pull, saved), lacking))
        for parcel in filter(None, parcels):
            copies.add(parcel)
        if all(parcels):
            self.copied = saved.time, copies.held[saved, self._rank].rounds
        return all(parcels)

    def _pull(self, saved: Saved, origin: int) -> Parcel | None:
        if parcel := self.transfer.get(origin, saved, origin):
            self._copies.fetch(parcel, partial(self.transfer.read, origin, parcel))
        return parcel

    def _prune(self, kept: Saved, rounds: int) -> None:
        self._copies.keep_only(lambda other: other >= kept)
        self._packer.let_go(rounds)
        with suppress(FileNotFoundError):
            Checkpoints(self._folder).keep(kept.time)
        self._pruned = kept
