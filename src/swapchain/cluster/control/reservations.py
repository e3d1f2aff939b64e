"""What each machine has reserved, as this one has stored it: `DIR/reservations`."""

import os
import secrets
from collections.abc import Container, Iterable
from pathlib import Path
from threading import Lock
from typing import Final

from msgspec import Struct, json
from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.files.durable import decoding, write_durably
from swapchain.files.space import with_reserve

FORMAT: Final = 1
NO_MIRROR: Final = -1

_LINE: Final = 256  # bytes; within one sector and in place, so it needs no free space and is never torn

# A host's first simulated time, and a count. That time is reserved first, so the next host's epochs are higher.
Epoch = tuple[int, int]
# Where a machine's history may have branched: the count of an epoch, and a random number.
Fork = tuple[int, int]
_MOST_FORKS: Final = 6  # that fit in a line


class Reservation(Struct, frozen=True, array_like=True):
    """All that a machine may have used."""

    epoch: Epoch = (-1, 0)
    limit: int = 0  # it uses only earlier times
    mirror_epoch: Epoch = (-1, 0)
    mirror: int = NO_MIRROR  # the rank that has its confirmed writes
    takeovers: int = 0  # that mirror has the sites that the machine had after so many
    uncertain: bool = False  # so many folders were old at once that a later mirror may have been forgotten
    written: int = 0  # its disks held at least so much: see `WriteLogService.written`
    forks: tuple[Fork, ...] = ()  # its latest

    def forked(self) -> "Reservation":
        """For the first reservation of a host that has started from a folder that was a copy, or empty."""
        return replace(self, forks=(*self.forks, (self.epoch[1], secrets.randbits(16)))[-_MOST_FORKS:])

    def has_parted_from(self, other: "Reservation") -> bool:
        """Whether each has gone on where the other has never been, so that neither is an earlier state of the other.

        The last reservation before a crash may be known to few machines, so a fork's own count proves nothing.
        """
        full = [each.forks[0][0] for each in (self, other) if len(each.forks) == _MOST_FORKS]
        ours, theirs = (
            [
                count
                for count, tag in one.forks
                if (count, tag) not in two.forks and count >= max(full, default=0)
            ]
            for one, two in ((self, other), (other, self))
        )
        return (
            bool(ours or theirs)
            and self.epoch[1] > (ours or theirs)[0]
            and other.epoch[1] > (theirs or ours)[0]
        )


def covering(reservations: Iterable[Reservation]) -> Reservation:
    """One that reserves as much as any of these, which are of one machine."""
    found = [Reservation(), *reservations]
    latest = max(found, key=lambda r: r.mirror_epoch)
    last = max(found, key=lambda r: r.epoch)
    return replace(latest, epoch=last.epoch, forks=last.forks, limit=max(r.limit for r in found))


class Reservations:
    """The file has a line with its format, and then one for each rank."""

    def __init__(self, folder: Path, machines: int) -> None:
        self._path, self._lock = folder / "reservations", Lock()
        self.by_rank = [Reservation()] * machines  # it changes only once the disk has
        if self._path.exists():
            head, *lines = self._path.read_bytes().splitlines() or [b""]
            with decoding(self._path):
                if json.decode(head, type=int) > FORMAT:
                    raise BadInput(
                        f"{self._path}: has a newer format than this swapchain's {FORMAT}; upgrade"
                    )
                self.by_rank = [json.decode(line, type=Reservation) for line in lines]
            if len(lines) < machines:
                raise BadInput(f"{self._path}: is damaged: it lacks the lines of some machines")

    def store(self, changes: dict[int, Reservation]) -> None:
        with self._lock:
            self._write(changes)

    def cover(self, tables: list[list[Reservation]], uncertain: Container[int] = ()) -> None:
        """Take in what other machines have stored."""
        with self._lock:
            covered = map(covering, zip(self.by_rank, *tables, strict=True))
            self._write({rank: replace(r, uncertain=rank in uncertain) for rank, r in enumerate(covered)})

    def _write(self, changes: dict[int, Reservation]) -> None:
        by_rank = [changes.get(rank, stored) for rank, stored in enumerate(self.by_rank)]
        content = b"".join(json.encode(line).ljust(_LINE - 1) + b"\n" for line in (FORMAT, *by_rank))
        if self._path.exists():
            with open(os.open(self._path, os.O_WRONLY | os.O_DSYNC), "wb", buffering=0) as file:
                with_reserve(lambda: os.pwrite(file.fileno(), content, 0))
        else:
            write_durably(self._path, content)
        self.by_rank = by_rank
