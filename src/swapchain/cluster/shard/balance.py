"""Says when it pays to move nodes away from a machine that holds the others up.

Shared machines change speed from second to second, and the run's own copying and auditing slow them unevenly. A move
that answers such noise costs its own time, and leaves a worse placement. So it takes strong and lasting evidence.
"""

from statistics import median
from typing import Final, NamedTuple

Tally = tuple[float, float]  # the wall seconds for which a machine's cores have had work, and out of how many

_LEAST_NODES: Final = 25  # on each machine; with fewer, it is round trips that set the pace
_POWER: Final = 2  # a machine with time to spare takes more and shorter turns, so its need goes by this power
_SATURATED: Final = 0.9
_SLOW: Final = 0.6  # of its share, a slow machine manages less than this in the time that the others need
_LEAST_FACTOR: Final = 0.25
_PERIOD: Final = 4.0  # wall seconds
_PERIODS: Final = 5  # in a row. It doubles with each move that was made lately
_QUIET_PERIODS: Final = 2  # of those, with no round of the live audit
_RETURN: Final = 4  # a move must promise to save so many times its cost


class _Period(NamedTuple):
    factor: float
    quiet: bool


def _factor(busy: dict[int, float], rank: int) -> float:
    """Of its share, what this machine manages. Another that is busier still does not excuse it."""
    others = (share for other, share in busy.items() if other != rank)
    return (median(others) / busy[rank]) ** _POWER if busy[rank] >= _SATURATED else 1.0


class Balance:
    """`nodes` is how many each rank has. A move costs `cost` wall seconds, and `moves` were made lately."""

    def __init__(self, nodes: dict[int, int], cost: float, moves: int) -> None:
        self._ranks = set(nodes) if sum(nodes.values()) >= _LEAST_NODES * len(nodes) > _LEAST_NODES else None
        self._cost = cost
        self._needed = _PERIODS << moves
        self._before = dict.fromkeys(nodes, (0.0, 0.0))
        self._quiet = True
        self._periods: dict[
            int, list[_Period]
        ] = {}  # by rank: the last ones, as far back as it was slow in all

    def weigh(self, tallies: dict[int, Tally], left: float, auditing: bool) -> dict[int, float]:
        """The factors for the machines' shares, if a move pays with so many wall seconds `left`."""
        self._quiet &= not auditing
        then = self._before
        if tallies.keys() != self._ranks or any(now[1] < then[r][1] + _PERIOD for r, now in tallies.items()):
            return {}
        busy = {r: (now[0] - then[r][0]) / (now[1] - then[r][1]) for r, now in tallies.items()}
        periods = {rank: _Period(_factor(busy, rank), self._quiet) for rank in busy}
        self._periods = {r: [*self._periods.get(r, ()), p] for r, p in periods.items() if p.factor < _SLOW}
        self._before, self._quiet = tallies, True
        lasting = [
            (median(period.factor for period in its), rank)
            for rank, its in self._periods.items()
            if len(its) >= self._needed and sum(period.quiet for period in its) >= _QUIET_PERIODS
        ]
        if not lasting:
            return {}
        factor, slow = min(lasting)
        factor = max(factor, _LEAST_FACTOR)
        pays = (1 - factor) * left >= _RETURN * self._cost
        return dict.fromkeys(tallies, 1.0) | {slow: factor} if pays else {}
