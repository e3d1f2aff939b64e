"""What an old folder says of its cluster: the takeovers, and each machine's reserved time and mirror."""

from collections.abc import Mapping
from typing import Final

from msgspec import Struct, json

from swapchain.errors import BadInput
from swapchain.files.durable import decoding, read_json
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder

_NO_MIRROR: Final = -1
_MOST_FORKS: Final = 6


class Reservation(Struct, frozen=True, array_like=True):
    """A line of `reservations`. A majority had it before its machine acted on it."""

    epoch: tuple[int, int] = (-1, 0)
    limit: int = 0  # the machine used only earlier times
    mirror_epoch: tuple[int, int] = (-1, 0)
    mirror: int = _NO_MIRROR  # the rank that had its confirmed writes
    takeovers: int = 0  # for the sites that it had after so many
    uncertain: bool = False  # a later mirror may have been forgotten
    written: int = 0
    forks: tuple[
        tuple[int, int], ...
    ] = ()  # its last starts from a copy: an epoch's count, and a random number

    def has_parted_from(self, other: "Reservation") -> bool:
        """The last reservation before a crash may be known to few machines, so a fork's own count proves nothing."""
        since = max((each.forks[0][0] for each in (self, other) if len(each.forks) == _MOST_FORKS), default=0)
        ours, theirs = (
            [fork[0] for fork in one.forks if fork not in two.forks and fork[0] >= since]
            for one, two in ((self, other), (other, self))
        )
        return (
            bool(ours or theirs)
            and self.epoch[1] > (ours or theirs)[0]
            and other.epoch[1] > (theirs or ours)[0]
        )


class Takeover(Struct, frozen=True, array_like=True):
    """The nodes of the lost machines went to those that were not absent."""

    lost: tuple[int, ...]
    absent: tuple[int, ...]


class _Takeovers(Struct):
    takeovers: list[Takeover] = []


class OldRecords(Struct):
    """Of one folder. A file that is missing, or that its release did not have, says nothing."""

    rank: int = 0
    placement: list[int] = []  # each node's rank before any takeover
    takeovers: list[Takeover] = []
    reservations: list[Reservation] = []  # by rank
    in_doubt: list[int] = []  # the ranks of whose ledgers it may lack something

    def has_parted_from(self, other: "OldRecords") -> bool:
        ranks = (self.rank, other.rank) if self.reservations and other.reservations else ()
        return any(self.reservations[rank].has_parted_from(other.reservations[rank]) for rank in ranks)


def read_records(folder: RunFolder, machines: int) -> OldRecords:
    """Raises `BadInput` for a damaged file."""
    records, home = OldRecords(), folder.path
    if exists(file := home / "placement.json"):
        records.placement = read_json(file, list[int])
    if exists(file := home / "takeovers.json"):
        records.takeovers = read_json(file, _Takeovers).takeovers
    if exists(file := home / "reservations"):
        with decoding(file):
            lines = file.read_bytes().splitlines()[1:]
            records.reservations = [json.decode(line, type=Reservation) for line in lines]
        if len(lines) < machines:
            raise BadInput(f"{file}: is damaged: it lacks the lines of some machines")
    records.in_doubt = [int(file.name) for file in matching(home, "in-doubt/*") if file.name.isdecimal()]
    return records


class OldCluster:
    """What the records of enough machines say together."""

    def __init__(self, by_rank: Mapping[int, OldRecords], machines: int) -> None:
        self.placement = max((its.placement for its in by_rank.values()), default=[])
        self._by_rank = by_rank
        self._everyone = set(range(machines))
        self._takeovers: list[Takeover] = max(
            (its.takeovers for its in by_rank.values()), key=len, default=[]
        )
        self._tables = [its.reservations for its in by_rank.values() if its.reservations]

    def has_reservations(self) -> bool:
        return bool(self._tables)

    def knows_enough(self) -> bool:
        """Whether it has a folder of every majority, even if one of them is old."""
        return len(self._tables) > (len(self._everyone) + 1) // 2

    def first_unused(self) -> int:
        return max((each.limit for table in self._tables for each in table), default=0)

    def is_outdated(self, rank: int) -> bool:
        """Whether that machine's folder is older than the others know it to be, or than its takeover."""
        own = self._by_rank.get(rank, OldRecords())
        known = own.reservations[rank] if own.reservations else Reservation()
        since = self._takeovers[max(len(own.takeovers), known.takeovers) :]
        is_old = own.reservations and any(table[rank].epoch > known.epoch for table in self._tables)
        return bool(is_old) or any(rank in takeover.lost for takeover in since)

    def keepers(self, owner: int) -> set[int]:
        """The ranks that may have the last writes of the sites in that machine's folder."""
        reserved = self._latest(owner)
        counted = max((each.takeovers for table in self._tables for each in table), default=0)
        moved = reserved.takeovers < max(counted, len(self._takeovers))
        if moved or reserved.uncertain or reserved.mirror == _NO_MIRROR or self.is_outdated(owner):
            return self._everyone - self._needless()
        return {owner, reserved.mirror}

    def has_lost_both(self, owner: int, empty: set[int]) -> bool:
        """Whether neither that machine's folder nor its mirror can be trusted. The ranks in `empty` have no folder."""

        def is_doubted(rank: int) -> bool:
            return (
                rank in empty
                or self.is_outdated(rank)
                or owner in self._by_rank.get(rank, OldRecords()).in_doubt
            )

        return (
            (mirror := self._latest(owner).mirror) != _NO_MIRROR and is_doubted(owner) and is_doubted(mirror)
        )

    def spares(self) -> set[int]:
        """The machines that were lost, and have certainly inherited nothing since."""
        spares: set[int] = set()
        for takeover in self._takeovers:
            spares = spares.intersection(takeover.absent).union(takeover.lost)
        return spares

    def _needless(self) -> set[int]:
        """The spares that hold nobody's mirror, once every heir has one."""
        working = [self._latest(rank) for rank in self._everyone - self.spares()]
        if any(each.uncertain or each.takeovers != len(self._takeovers) for each in working):
            return set()
        return self.spares() - {each.mirror for each in working}

    def _latest(self, rank: int) -> Reservation:
        found = (table[rank] for table in self._tables)
        return max(found, key=lambda each: (each.mirror_epoch, each.epoch), default=Reservation())
