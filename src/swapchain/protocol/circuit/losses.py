"""The exact noise of a segment, for circuits that may purify.

Purification needs all three eigenvalues of a pair. They travel as logarithms in whole numbers, which add up to the
same in any order, so that both ends of a pair still find the same terms.
"""

from math import ceil, exp, log
from typing import Final

from mypy_extensions import i64

from swapchain.noise import NodeNoise, PairState, RouteNoise
from swapchain.protocol.circuit_messages import Losses

_UNIT: Final = float(1 << 38)  # so that all roundings of a pair stay within the planner's margin
_MOST: Final = 1e4  # of one logarithm, so that no sum overflows
_LEAST_EIGENVALUE: Final = 1e-300
_SLOWEST: Final = 1e14  # a time constant, so that any storage fits in a lease
_LONGEST: Final = float(1 << 50)


def losses_of(state: PairState) -> Losses:
    return Losses(_of_eigenvalue(state.x), _of_eigenvalue(state.y), _of_eigenvalue(state.z))


def state_of(losses: Losses) -> PairState:
    return PairState(_eigenvalue(losses.x), _eigenvalue(losses.y), _eigenvalue(losses.z))


def storage_losses(noise: NodeNoise, time: i64) -> Losses:
    across = _whole(float(time) / noise.t2)
    return Losses(across, across, _whole(float(time) / noise.t1))


class EndNoise:
    """Turns losses into the one number that a pair's `Terms` have. From then on, both halves count as depolarising
    as fast as either decays in any basis. That is exact if the ends are alike and T1 is T2, and otherwise low.
    """

    def __init__(self, nodes: list[NodeNoise]) -> None:
        first, last = nodes[0], nodes[-1]
        self._first: Final = first
        self._last: Final = last
        self._time: Final = min(min(min(first.t1, first.t2), min(last.t1, last.t2)), _SLOWEST)
        self.route: Final = RouteNoise(
            PairState(1.0, 1.0, 1.0), [NodeNoise(self._time, self._time)] * len(nodes)
        )

    def stored(self, losses: Losses, at_first: i64, at_last: i64) -> int:
        """The storage that takes a perfect pair down to this one, once the two ends have kept it for so long."""
        total = losses.plus(storage_losses(self._first, at_first)).plus(storage_losses(self._last, at_last))
        least = min(min(total.x, total.y), total.z)
        rest = state_of(total.minus(Losses(least, least, least))).werner()
        return ceil(min(self._time * (float(least) / _UNIT - log(rest)), _LONGEST))


def _whole(logarithm: float) -> i64:
    return i64(ceil(max(min(logarithm, _MOST), -_MOST) * _UNIT))


def _of_eigenvalue(eigenvalue: float) -> i64:
    return _whole(-log(max(eigenvalue, _LEAST_EIGENVALUE)))


def _eigenvalue(loss: i64) -> float:
    return exp(min(float(-loss) / _UNIT, 0.0))
