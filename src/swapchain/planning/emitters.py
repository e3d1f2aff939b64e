"""A route whose nodes can have only so many tries under way. Link i has the sides 2i and 2i + 1."""

from typing import Final

from swapchain.planning.network import Network, Path
from swapchain.planning.tries import Hop

_TURN_TRIES: Final = 8  # a turn is at least so long, since an emitter loses part of a try as it changes hands
_TURN_PAIRS: Final = (
    4.0  # and lasts for so many link pairs, since the halves that are left at its end may fade
)
_SELDOM: Final = 0.15  # a tick's gain. With less, a link loses little as its emitters change hands


def turn_time(network: Network, path: Path, periods: list[int]) -> int:
    """For how long a circuit keeps its place in the order in which its nodes give out their emitters."""
    tries = [max(float(_TURN_TRIES), _TURN_PAIRS / max(span.success, 1e-12)) for span in network.along(path)]
    return int(min(max([period * tries[i] for i, period in enumerate(periods)]), 1e15))


def emitter_gaps(network: Network, hops: list[Hop], used: list[float]) -> list[float]:
    """For each node, the least time that its emitters need for a pair that has `used` so many of each link's."""
    gaps = [0.0] * (len(hops) + 1)
    for i, hop in enumerate(hops if network.few_emitters else []):
        for place, node in ((i, hop.span.near), (i + 1, hop.span.far)):
            if network.emitters[node]:
                gaps[place] += used[i] * hop.period / max(hop.chance, 1e-15) / network.emitters[node]
    return gaps


class RehearsedEmitters:
    """How each relay of a rehearsed circuit divides its emitters between its sides, as `protocol/emitters.py` does."""

    def __init__(self, network: Network, path: Path, periods: list[int]) -> None:
        self._counts: Final = [0, *[network.emitters[relay] for relay in path[1:-1]], 0]
        self._times: Final = [span.emitter_time() for span in network.along(path)]
        self._turn: Final = turn_time(network, path, periods)
        self._in_use: Final = [0] * (2 * len(periods))  # by side, until it is `_free_at`
        self._free_at: Final = [0] * (2 * len(periods))

    def rival(self, side: int) -> int:
        """The side with which this one shares too few emitters, or -1."""
        return (side + 1 if side % 2 else side - 1) if self._counts[(side + 1) // 2] else -1

    def is_contested(self, link: int, gain: float) -> bool:
        """Whether its failed tries must be played too, since a rival waits for them. A tick has so much `gain`."""
        return gain >= _SELDOM and max(self.rival(2 * link), self.rival(2 * link + 1)) >= 0

    def take(self, now: int, side: int, wanted: int, rival_wants: int, surplus: int) -> int:
        """On how many slots a side that has a rival tries at this tick."""
        count, rival = self._counts[(side + 1) // 2], self.rival(side)
        first = surplus < 0 if surplus else (side // 2 + now // self._turn) % 2 == 0
        share = max(count - max(rival_wants, 0), (count + int(first)) // 2)
        if now < self._free_at[rival]:
            share = min(share, count - self._in_use[rival])
        self._in_use[side], self._free_at[side] = max(min(wanted, share), 0), now + self._times[side // 2]
        return self._in_use[side]
