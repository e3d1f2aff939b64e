"""Says when it pays to give the machines new shares, from how long each has waited for the others.

Shared machines change speed from second to second, and a placement that is fitted to such noise is worse than the one
that it replaces. And a move stops the run for longer than most slow spells cost. So a machine must have stood out
in each of five stretches: short ones if it is far behind, and otherwise long ones.
"""

from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from operator import gt, sub
from statistics import fmean, median, median_low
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
_STRETCHES: Final = 5
_SHORT, _LONG = 4, 50  # periods in a stretch. Each move of late doubles them
_FAR_BEHIND: Final = 0.6  # of its share, it manages less than this in the time that the others need
_CLEAR: Final = 4.0  # times their mean change
_LEAST_GAIN: Final = 0.08  # of the time, since a placement is itself only right to a few percent


class Balance:
    """`nodes` is how many each rank has. A move costs `cost` wall seconds, and `moves` were made lately."""

    def __init__(self, nodes: dict[int, int], cost: float, moves: int) -> None:
        self._nodes = nodes if sum(nodes.values()) >= _LEAST_NODES * len(nodes) > _LEAST_NODES else {}
        self._cost = cost
        self._short, self._long = _SHORT << moves, _LONG << moves
        self._before = dict.fromkeys(nodes, Tally())
        self._given: deque[dict[int, float]] = deque(maxlen=_STRETCHES * _SHORT)
        self._periods: deque[Needs] = deque(maxlen=_STRETCHES * self._long)

    def weigh(self, tallies: dict[int, Tally], left: float) -> dict[int, float]:
        """The factors for the machines' shares, if a move pays with so many wall seconds `left`."""
        then = self._before
        if not self._nodes or any(tallies.get(r, then[r]).all < then[r].all + _PERIOD for r in then):
            return {}
        since = {rank: Tally(*map(sub, tallies[rank], then[rank])) for rank in self._nodes}
        self._periods.append([max((its.working / its.all) ** _POWER, _LEAST_NEED) for its in since.values()])
        self._given.append({rank: its.given / (its.working or its.all) for rank, its in since.items()})
        self._before, periods = tallies, list(self._periods)
        for count, extras_of in (self._short, _far_behind), (self._long, _beyond_noise):
            if len(lately := periods[-_STRETCHES * count :]) < _STRETCHES * count:
                break
            stretches = [
                list(map(fmean, zip(*lately[first : first + count], strict=True)))
                for first in range(0, len(lately), count)
            ]
            usual = [median_low(needs) for needs in stretches]
            extras = extras_of([list(map(sub, its, usual)) for its in zip(*stretches, strict=True)], usual)
            gain = _gain(factors := self._factors(median(usual), extras), lately)
            if gain >= _LEAST_GAIN and gain * left / 2 >= self._cost:
                return dict(zip(self._nodes, factors, strict=True))
        return {}

    def is_crowded(self, rank: int) -> bool:
        """Whether its nodes have lately had little of the time that they wanted, and far less than others."""
        own = median(given[rank] for given in self._given)
        return own < min(_CROWDED, _FAR_LESS * median(median(given.values()) for given in self._given))

    def _factors(self, usual: float, extras: list[float]) -> list[float]:
        factors = [1 / max(usual + extra, _LEAST_NEED) for extra in extras]
        mean = fmean(factors, list(self._nodes.values()))
        return [factor / mean for factor in factors]


def _far_behind(machines: list[list[float]], usual: list[float]) -> list[float]:
    """Each of the `machines` has needed so much more than `usual` in each stretch. Returns what is to be evened out."""
    least = [need / _FAR_BEHIND - need for need in usual]
    return [median(its) * all(map(gt, its, least)) for its in machines]


def _beyond_noise(machines: list[list[float]], usual: list[float]) -> list[float]:
    """The same, for what stands out from how much the machines wander between two stretches."""
    noise = _CLEAR * fmean(abs(a - b) for its in machines for a, b in pairwise(its))
    return [median(its) * (abs(median(its)) > noise) for its in machines]


def _gain(factors: list[float], periods: list[Needs]) -> float:
    """The part of that time which these would have saved."""
    return fmean(
        1 - max(need * factor for need, factor in zip(needs, factors, strict=True)) / max(needs)
        if max(needs) > _SATURATED
        else 0.0
        for needs in periods
    )
