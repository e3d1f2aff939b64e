"""The takeovers that this machine has taken up, and its votes on the next one: `DIR/takeovers.json`.

The votes are those of Paxos. `models/ballots.pml` is the model.

`disks/placed` has the first placement and the takeovers again, beside the ledgers whose place they decide. So a
`takeovers.json` or `placement.json` that is missing or old sends no site to a machine without its latest ledger.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from threading import Lock
from typing import Final

from msgspec import Struct, json
from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.formats.folder import RunFolder

FORMAT: Final = 1

Ballot = tuple[int, int]  # a count, and the proposer's rank


class Takeover(Struct, frozen=True, array_like=True):
    """The nodes of the lost machines go to the heirs, which are all the others that are not absent."""

    lost: tuple[int, ...]
    absent: tuple[int, ...]
    time: int  # the lost machines were known to have got so far


class Votes(Struct, frozen=True):
    promised: Ballot = (0, 0)
    accepted: Ballot = (0, 0)
    takeover: Takeover | None = None  # None with an accepted ballot: that one was withdrawn


def latest(found: Iterable[Votes]) -> Votes:
    """The word that counts: that of the highest accepted ballot, or its withdrawal."""
    return max(found, key=lambda votes: (votes.accepted, votes.takeover is None))


class _Stored(Struct):
    format: int = FORMAT
    takeovers: tuple[Takeover, ...] = ()
    votes: Votes = Votes()
    cleared: int = 0  # the folder has no files of the nodes that it lost in so many takeovers


class _Placed(Struct):
    run_id: str
    first: list[int]  # each node's rank
    takeovers: tuple[Takeover, ...]


class Takeovers:
    """Each change is on the disk before anybody hears of it."""

    def __init__(self, folder: Path) -> None:
        self._file, self._lock = folder / "takeovers.json", Lock()
        stored = read_json(self._file, _Stored) if self._file.exists() else _Stored()
        if stored.format > FORMAT:
            raise BadInput(f"{self._file}: has a newer format than this swapchain's {FORMAT}; upgrade")
        self._folder = RunFolder(folder)
        self._placed_file = self._folder.disks / "placed"
        self.placed = self._read_placed()  # None if the ledgers do not say after which takeovers they are
        if self.placed and (taken := self.placed.takeovers)[: len(stored.takeovers)] == stored.takeovers:
            stored = _Stored(
                FORMAT, taken, stored.votes if taken == stored.takeovers else Votes(), len(taken)
            )
        self._stored = stored
        self.past = stored.takeovers  # as this host found them

    def _read_placed(self) -> _Placed | None:
        with suppress(FileNotFoundError, BadInput):
            placed = read_json(self._placed_file, _Placed)
            if placed.run_id == self._folder.run_id():
                return placed
        return None

    def note_placed(self, first: list[int]) -> None:
        """Before any ledger is written in the present placement. It also makes up for a lost `takeovers.json`."""
        if self.placed != (placed := _Placed(self._folder.run_id(), first, self.past)):
            write_durably(self._placed_file, json.encode(placed))
            self.placed = placed
        with self._lock:
            if self.past and not (self._file.exists() and read_json(self._file, _Stored) == self._stored):
                write_durably(self._file, json.encode(self._stored))

    @property
    def votes(self) -> Votes:
        return self._stored.votes

    def uncleared(self) -> tuple[Takeover, ...]:
        return self.past[self._stored.cleared :]

    def note_cleared(self) -> None:
        with self._lock:
            self._store(replace(self._stored, cleared=len(self.past)))

    def promise(self, ballot: Ballot) -> Votes | None:
        """What it has accepted so far, or None if it has promised a ballot as high."""
        with self._lock:
            promised = ballot > self.votes.promised and self._vote(replace(self.votes, promised=ballot))
            return self.votes if promised else None

    def accept(self, ballot: Ballot, takeover: Takeover) -> bool:
        with self._lock:
            return ballot >= self.votes.promised and self._vote(Votes(ballot, ballot, takeover))

    def cover(self, others: Iterable[Votes]) -> None:
        """Take in other machines' votes, in place of any that this one has forgotten."""
        with self._lock:
            found = [self.votes, *others]
            self._vote(replace(latest(found), promised=max(votes.promised for votes in found)))

    def withdraw(self, ballot: Ballot) -> None:
        """Its proposer has found that no ballot up to this one decides anything."""
        self.cover([Votes(ballot, ballot)])

    def take_up(self, takeovers: tuple[Takeover, ...]) -> None:
        """They hold from this machine's next host on."""
        with self._lock:
            self._store(replace(self._stored, takeovers=takeovers, votes=Votes()))

    def _vote(self, votes: Votes) -> bool:
        if undecided := self._stored.takeovers == self.past:
            self._store(replace(self._stored, votes=votes))
        return undecided

    def _store(self, stored: _Stored) -> None:
        if stored != self._stored:
            write_durably(self._file, json.encode(stored))
            self._stored = stored
