"""What a delivered pair is worth to the planner, which follows from `protocol.objective`."""

from math import log2
from typing import Final

from swapchain.noise import RouteNoise
from swapchain.planning.network import Network, Path

_NOISIEST: Final = 0.1  # a Werner value. Worse pairs count like this one
_TIE_BREAK: Final = 0.1  # a pair with no noise is worth so much more than one that is all noise
_NO_KEY: Final = 1e-3  # times its utility, for a pair that gives no key. So a cleaner one is still preferred


def worth(network: Network, path: Path, noise: RouteNoise, werner: float) -> float:
    """Of a pair on this route that has decayed to this Werner value. It decides between rehearsed plans.

    Every pair above `min_fidelity` counts as one, and fidelity only settles a close race, unless the objective is key.
    """
    return utility(network, path, noise, werner) if network.for_key else 1 + _TIE_BREAK * werner


def utility(network: Network, path: Path, noise: RouteNoise, werner: float) -> float:
    """Of the same pair, where routes and timetables are ranked by what they cost."""
    usual: float = max(werner, _NOISIEST) ** network.utility_exponent
    if not network.for_key:
        return usual
    state = noise.decayed_to(werner)
    read = network.noise[path[0]].readout * network.noise[path[-1]].readout
    bits = 1 - _entropy((1 - read * state.x) / 2) - _entropy((1 - read * state.z) / 2)
    return max(bits, _NO_KEY * usual)


def _entropy(chance: float) -> float:
    return -sum([each * log2(each) for each in (chance, 1 - chance) if each > 0])
