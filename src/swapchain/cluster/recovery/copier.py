"""Moves a keeper's files: it puts a generation's checkpoint in place, and then copies each new one."""

from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Final, NamedTuple

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Extent, GetParcel, Parcel, Plan, Read, Report, Saved
from swapchain.cluster.recovery.parcels import Packer
from swapchain.cluster.recovery.peers import Peers, Unavailable
from swapchain.cluster.recovery.voter import Voter
from swapchain.failures import describe
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder

COPIES: Final = 3  # of each parcel, on as many machines
_TRIES: Final = 20  # to pack, before a lost file is reported: a host that finishes deletes its checkpoint


class Progress(NamedTuple):
    """A generation whose files are in place. The rest is as in a `Report`."""

    generation: int = 0
    saved: int = 0
    copied: int = 0
    rounds: int = 0


class Copier:
    """Its steps take a while, and are for one thread. They raise `Unavailable` if another machine fails them."""

    def __init__(self, folder: RunFolder, rank: int, copies: Copies, voter: Voter, peers: Peers) -> None:
        self.progress = Progress()
        self._folder = folder
        self._rank = rank
        self._copies = copies
        self._voter = voter
        self._peers = peers
        self._packer = Packer(folder, copies.path)
        self._attempts = count()
        self._failures: Counter[tuple[int, int]] = Counter()  # to pack, by generation and time
        self._pruned: Saved | None = None
        self._rounds = 0  # of the live audit, that the kept checkpoint is known to have

    def install(self, plan: Plan) -> None:
        """Once all its members have accepted it, and no earlier host is left."""
        generation, copies, start = plan.generation, self._copies, plan.start
        mine = frozenset(node for node, rank in enumerate(generation.placement) if rank == self._rank)
        copies.keep_only(lambda saved: saved == start)
        # A share of the audit stays on its machine, or else goes to one that has a copy.
        shares = {o for o, ranks in plan.holders.items() if self._rank == (o if o in ranks else ranks[0])}
        # Those who take from one parcel share out its holders, and turn to another if one fails them.
        turn = self._rank + next(self._attempts)
        holders = {origin: ranks[turn % len(ranks)] for origin, ranks in plan.holders.items()}

        def get(origin: int) -> Parcel:
            assert start is not None
            request = GetParcel(start, origin)
            return copies.held.get((start, origin)) or self._peers.ask(holders[origin], request, Parcel)

        def read(parcel: Parcel, extents: list[Extent]) -> Iterator[bytes]:
            if (parcel.saved, parcel.rank) in copies.held:
                return copies.read(extents)
            return self._read(generation.number, holders[parcel.rank], parcel, extents)

        with ThreadPoolExecutor(8) as pool:
            self._packer.unpack(generation.number, list(pool.map(get, holders)), mine, shares, read)
        if start and (own := copies.held.get((start, self._rank))):
            self._packer.carry_on(own, mine)
        if start:
            Checkpoints(self._folder).keep(start.time)
        self._pruned, self._rounds = start, 0
        self.progress = Progress(generation.number, generation.time, generation.time)

    def is_behind(self) -> bool:
        """Whether the host has made a checkpoint that does not count yet."""
        return self._packer.newest(self._rank) > self._voter.votes.age()[2]

    def step(self, plan: Plan, reports: dict[int, Report]) -> None:
        """`reports` are those of the members that have accepted the plan."""
        number, saved, copied, _ = self.progress
        ranks, copies = plan.generation.ranks, self._copies
        if (time := self._packer.newest(self._rank)) > saved:
            try:
                parcel = self._packer.pack(Saved(number, time, tuple(ranks)), self._rank)
                copies.add(parcel)
            except FileNotFoundError as error:
                self._failures[number, time] += 1
                if self._failures[number, time] == _TRIES:
                    log(f"No checkpoint counts from {time / 1000:.0f} ms on: {describe(error)}")
            else:
                self.progress = Progress(number, time, copied, parcel.rounds)
            return
        if len(reports) < len(ranks):
            return
        name, place = Saved(number, saved, tuple(ranks)), ranks.index(self._rank)
        if copied < saved:
            origins = [ranks[place - step] for step in range(1, min(COPIES, len(ranks)))]
            ready = [o for o in origins if (name, o) not in copies.held and reports[o].saved == saved]
            with ThreadPoolExecutor(COPIES) as pool:
                for parcel in list(pool.map(partial(self._pull, name), ready)):
                    copies.add(parcel)
            if all((name, origin) in copies.held for origin in origins):
                self.progress = self.progress._replace(copied=saved)
        kept = self._voter.votes.kept
        if saved > (kept.time if kept else 0) and all(r.saved == r.copied == saved for r in reports.values()):
            self._voter.keep(name)
            self._rounds = min(report.rounds for report in reports.values())
            return
        if kept and kept != self._pruned and all(r.kept >= kept.time for r in reports.values()):
            copies.keep_only(lambda other: other >= kept)
            self._packer.let_go(self._rounds)
            with suppress(FileNotFoundError):
                Checkpoints(self._folder).keep(kept.time)
            self._pruned = kept

    def _pull(self, saved: Saved, origin: int) -> Parcel:
        parcel: Parcel = self._peers.ask(origin, GetParcel(saved, origin), Parcel)
        self._copies.fetch(parcel, partial(self._read, saved.generation, origin, parcel))
        return parcel

    def _read(self, number: int, holder: int, parcel: Parcel, extents: list[Extent]) -> Iterator[bytes]:
        with self._peers.call(holder) as line:
            line.send(Read(parcel.saved, parcel.rank, extents))
            for _ in extents:
                if self._voter.votes.promised != number:
                    raise Unavailable
                yield line.receive(bytes)
