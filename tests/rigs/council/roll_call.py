"""Small rules for the council's tests. The leader marks hosts away and back, and grants each wish that one reports."""

from msgspec import Struct
from msgspec.structs import replace

from swapchain.cluster.council.rules import Rules
from swapchain.formats.lineage import Lineage


class Roll(Struct, frozen=True):
    away: frozenset[int] = frozenset()
    granted: dict[int, int] = {}  # by rank, its latest wish
    changes: int = 0
    ballast: bytes = b""
    lineage: Lineage = Lineage()  # of the grants
    machines: int = 0  # once some have joined


class Away(Struct, frozen=True, tag=True):
    ranks: frozenset[int]


class Grant(Struct, frozen=True, tag=True):
    rank: int
    wish: int
    ballast: bytes = b""
    life: int = 0  # that wished


class Join(Struct, frozen=True, tag=True):
    machines: int


class Wish(Struct, frozen=True):
    number: int = 0
    ballast: int = 0  # bytes that the state is to hold


def apply(roll, change):
    if isinstance(change, Away):
        return replace(roll, away=change.ranks, changes=roll.changes + 1)
    if isinstance(change, Join):
        return replace(roll, machines=max(roll.machines, change.machines))
    granted, lineage = roll.granted | {change.rank: change.wish}, roll.lineage.extended(change.life)
    return Roll(roll.away, granted, roll.changes + 1, change.ballast, lineage, roll.machines)


def roll_call(hosts):
    def decide(roll, view):
        changes = [
            Grant(rank, heard.body.number, bytes(heard.body.ballast), heard.life)
            for rank, heard in view.reports.items()
            if heard.body.number > roll.granted.get(rank, 0)
        ]
        away = frozenset(
            rank
            for rank in range(max(hosts, roll.machines))
            if view.lapsed(rank) or (rank in roll.away and rank not in view.reports)
        )
        return changes if away == roll.away else [*changes, Away(away)]

    return Rules(Roll, Away | Grant | Join, Wish, Roll(), apply, decide, lineage=lambda roll: roll.lineage)


class RollCall:
    """What the simulator needs of the rules that it drives."""

    def __init__(self, hosts, random):
        self.rules = roll_call(hosts)
        self._wishes = {}

    def started(self, host):
        return Wish(self._wishes.get(host.rank, 0))

    def applied(self, host):
        """After the host's state has changed, or it has become current."""

    def committed(self, before, after):
        """Raises if this step of the state is wrong."""

    def stir(self, host):
        self._wishes[host.rank] = self._wishes.get(host.rank, 0) + 1
        host.council.report(Wish(self._wishes[host.rank]))

    def is_settled(self, state, up, down):
        granted = all(state.granted.get(rank, 0) == self._wishes.get(rank, 0) for rank in up)
        return granted and state.away == down
