"""A route's nesting tree, with a formula for what its links, swaps and rounds of purification do to a pair."""

from itertools import accumulate
from typing import Final

from swapchain.noise import PairState, purified
from swapchain.planning.circuits.nesting import Nest
from swapchain.planning.network import Network, Path
from swapchain.planning.timetables.timing import Requirements
from swapchain.planning.tries import Hop, circuit_hops


def _hop(network: Network, hop: Hop) -> Hop:
    """Ticks are further apart than the clocks can differ, which `SchemeRehearsal` counts on."""
    return Hop(network, hop.span, 1, 1, max(hop.period, hop.span.on_tick(2 * network.clock_error + 1)))


class TreeSegment:
    """One of a nesting tree. Its `parts` are two earlier ones, or none."""

    def __init__(self, low: int, high: int, parts: list[int], level: int, out: int, back: int) -> None:
        self.low: Final = low
        self.high: Final = high
        self.parts: Final = parts
        self.level: Final = level
        self.out: Final = out  # a message's delay along it
        self.back: Final = back
        self.parent = -1


class Tree:
    """A route with a nesting tree that joins two segments at a time. The whole route is its last segment."""

    def __init__(self, network: Network, path: Path, requirements: Requirements, nest: Nest) -> None:
        self.network: Final = network
        self.path: Final = path
        self.requirements: Final = requirements
        self.nest: Final = nest
        self.hops: Final = [_hop(network, hop) for hop in circuit_hops(network, path)]
        self.noise: Final = [network.noise[node] for node in path]
        self.lifetimes: Final = [network.lifetimes[node] for node in path]
        self.longest_lifetime: Final = max(self.lifetimes)
        ends = self.noise[0], self.noise[-1]
        self.fastest_decay: Final = min([min(noise.t1, noise.t2) for noise in ends])  # that either end has
        self.segments: Final[list[TreeSegment]] = []
        self._out: Final = [0, *accumulate([hop.forward for hop in self.hops])]
        self._back: Final = [0, *accumulate([hop.backward for hop in self.hops])]
        self._add(nest)

    def _add(self, nest: Nest) -> int:
        parts, low, high = [self._add(part) for part in nest.parts], nest.low, nest.high
        level = max([self.segments[part].level + 1 for part in parts], default=0)
        for part in parts:
            self.segments[part].parent = len(self.segments)
        out, back = self._out[high] - self._out[low], self._back[high] - self._back[low]
        self.segments.append(TreeSegment(low, high, parts, level, out, back))
        return len(self.segments) - 1

    def to_ends(self) -> list[tuple[int, int]]:
        """A message's delay from each node to the first, and to the last."""
        return [(self._back[at], self._out[-1] - self._out[at]) for at in range(len(self.path))]

    def stored(self, segment: TreeSegment, state: PairState, left: float, right: float) -> PairState:
        return state.times(self.noise[segment.low].storage(left)).times(
            self.noise[segment.high].storage(right)
        )

    def made(
        self, segment: TreeSegment, states: list[PairState], wait: float, measured: bool = False
    ) -> PairState:
        """Once both its nodes know of it. `states` are those of the earlier segments.

        If it is `measured`, the route's ends no longer store the halves of its parts.
        """
        if not segment.parts:
            hop = self.hops[segment.low]
            return self.stored(segment, hop.span.state, hop.left, hop.right)
        left, right = segment.parts
        relay = self.noise[self.segments[left].high]
        wait += self.swap_time(segment)
        state = states[left].times(states[right]).times(relay.swap).times(relay.storage(2 * wait))
        at_low = 0.0 if measured and segment.low == 0 else wait + self.segments[left].back
        at_high = 0.0 if measured and segment.high == len(self.hops) else wait + self.segments[right].out
        return self.stored(segment, state, at_low, at_high)

    def before_round(self, segment: TreeSegment, state: PairState, wait: float) -> PairState:
        """When its two nodes make the step. The left one leads."""
        return self.stored(segment, state, wait, wait + segment.out)

    def after_round(
        self, segment: TreeSegment, state: PairState, wait: float, rotation: int
    ) -> tuple[PairState, float]:
        return self.step(segment, self.before_round(segment, state, wait), rotation)

    def step(self, segment: TreeSegment, state: PairState, rotation: int) -> tuple[PairState, float]:
        """The kept pair once the left node has its answer, and the chance that the step works."""
        state, chance = purified(state, state, self.noise[segment.low], self.noise[segment.high], rotation)
        return self.stored(segment, state, segment.out + segment.back, 0), chance

    def swap_time(self, segment: TreeSegment) -> int:
        """Of the relay that joins its parts."""
        return self.hops[self.segments[segment.parts[0]].high].swap_time

    def lag(self, segment: TreeSegment) -> int:
        """How much later than the left node the right one can hear that it is made."""
        left, right = [self.segments[part] for part in segment.parts] or [segment, segment]
        return max(right.out - left.back, 0)

    def time_to_make(self, segment: TreeSegment, times: list[int]) -> int:
        if not segment.parts:
            return max(self.hops[segment.low].left, self.hops[segment.low].right)
        left, right = segment.parts
        swapped = max(times[left], times[right]) + self.swap_time(segment)
        return swapped + max(self.segments[left].back, self.segments[right].out)
