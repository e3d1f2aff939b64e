"""Says when it pays to give the machines new shares, from how long each has waited for the others.

Shared machines change speed from second to second, and a placement that is fitted to such noise is worse than the one
that it replaces. So a machine must stand out from the noise, and the new shares must have paid in three stretches.
A large loss needs only short stretches to be worth a move, and a small one long stretches.
"""

from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from operator import sub
from statistics import fmean, median
from typing import Final

from swapchain.cluster.control.census import Tally

Needs = Sequence[float]  # for each machine, the part of a period that its nodes could not have done without

_LEAST_NODES: Final = 25  # on each machine; with fewer, it is round trips that set the pace
_POWER: Final = 2  # a machine with time to spare takes more and shorter turns, so its need goes by this power
_SATURATED: Final = 0.7  # with no need above this, all wait for the network
_CROWDED: Final = 0.55
_FAR_LESS: Final = 0.75
_LEAST_NEED: Final = 0.05
_PERIOD: Final = 0.9  # wall seconds, at least
_STRETCHES: Final = 2, 3, 5, 8, 12, 20, 30, 50  # periods
_CLEAR: Final = 4.0  # times their mean change
_LEAST_GAIN: Final = 0.08  # of the time, since a placement is itself only right to a few percent
_LASTS: Final = 10.0  # stretches, for which a gain is expected to. Each move of late leaves a third


class Balance:
    """`nodes` is how many each rank has. A move costs `cost` wall seconds, and `moves` were made lately."""

    def __init__(self, nodes: dict[int, int], cost: float, moves: int) -> None:
        self._nodes = nodes if sum(nodes.values()) >= _LEAST_NODES * len(nodes) > _LEAST_NODES else {}
        self._cost = cost
        self._lasts = _LASTS / 3**moves
        self._before = dict.fromkeys(nodes, Tally())
        self._given: deque[dict[int, float]] = deque(maxlen=3 * min(_STRETCHES))
        self._periods: deque[Needs] = deque(maxlen=3 * max(_STRETCHES))

    def weigh(self, tallies: dict[int, Tally], left: float) -> dict[int, float]:
        """The factors for the machines' shares, if a move pays with so many wall seconds `left`."""
        then = self._before
        if not self._nodes or any(tallies.get(r, then[r]).all < then[r].all + _PERIOD for r in then):
            return {}
        since = {rank: Tally(*map(sub, tallies[rank], then[rank])) for rank in self._nodes}
        self._periods.append([max((its.working / its.all) ** _POWER, _LEAST_NEED) for its in since.values()])
        self._given.append({rank: its.given / (its.working or its.all) for rank, its in since.items()})
        self._before, periods = tallies, list(self._periods)
        for count in (count for count in _STRETCHES if 3 * count <= len(periods)):
            stretches = periods[-3 * count : -2 * count], periods[-2 * count : -count], periods[-count:]
            factors = self._factors([list(map(fmean, zip(*stretch, strict=True))) for stretch in stretches])
            gain = min(_gain(factors, stretch) for stretch in stretches)
            if gain >= _LEAST_GAIN and gain * min(self._lasts * count * _PERIOD, left / 2) >= self._cost:
                return dict(zip(self._nodes, factors, strict=True))
        return {}

    def is_crowded(self, rank: int) -> bool:
        """Whether its nodes have lately had little of the time that they wanted, and far less than others."""
        own = median(given[rank] for given in self._given)
        return own < min(_CROWDED, _FAR_LESS * median(median(given.values()) for given in self._given))

    def _factors(self, stretches: list[Needs]) -> list[float]:
        """They even out only what stands out from how much the machines wander between two stretches."""
        usual = [median(needs) for needs in stretches]
        machines = [list(map(sub, its, usual)) for its in zip(*stretches, strict=True)]
        noise = _CLEAR * fmean(abs(a - b) for its in machines for a, b in pairwise(its))
        extras = (median(its) if abs(median(its)) > noise else 0.0 for its in machines)
        factors = [1 / max(median(usual) + extra, _LEAST_NEED) for extra in extras]
        mean = fmean(factors, list(self._nodes.values()))
        return [factor / mean for factor in factors]


def _gain(factors: list[float], periods: list[Needs]) -> float:
    """The part of that time which these would have saved."""
    return fmean(
        1 - max(need * factor for need, factor in zip(needs, factors, strict=True)) / max(needs)
        if max(needs) > _SATURATED
        else 0.0
        for needs in periods
    )
