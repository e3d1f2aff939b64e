"""The ways to purify along one route, with a formula's rough idea of what each gives.

A *scheme* says how many rounds each segment of a nesting tree gets. A round spends one segment on another that has
had as many rounds, so n rounds take 2^n segments and more, and n + 1 memories at each of the two nodes.
Link i has the halves 2i, at its left node, and 2i + 1.
"""

from itertools import accumulate
from math import ceil, exp, fsum
from typing import Final, TypeVar

from swapchain.formats.entries import MEASURED
from swapchain.noise import PairState, fidelity_of, purified
from swapchain.planning.circuits.nesting import Nest
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.emitters import emitter_gaps
from swapchain.planning.network import Network, Path
from swapchain.planning.timetables.timing import Requirements
from swapchain.planning.tries import Hop, circuit_hops

_T = TypeVar("_T")

MARGIN: Final = 0.1  # of each lifetime and of a pair's age, since ticks and clocks fall otherwise in a run
_MOST_ROUNDS: Final = 6  # of all levels together, which take 64 link pairs on each link, and more
_WAIT: Final = (
    1.5  # each half waits for a partner for so many of the gaps between its like, if no memory ever waited
)
_HEADROOM: Final = 2.0  # times the memories that a half would need if it never waited
_MOST_MEMORIES: Final = 1024  # for one half, as in any circuit


def _hop(network: Network, hop: Hop) -> Hop:
    """A side remembers only one herald that comes before its own load. With quicker ticks, the side whose clock is
    ahead would keep halves that the other has given up. A swap shows that at once, but a wait for a partner does not.

    A try that the other side did not make keeps its memory until the herald is overdue. If that were at the very next
    tick, the two sides could try at alternate ticks for ever.
    """
    span = hop.span
    period = max(hop.period, span.on_tick(2 * network.clock_error + 1))
    period += span.tick if period == max(hop.left, hop.right) else 0
    return Hop(network, span, 1, 1, period)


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

    def after_round(self, segment: TreeSegment, state: PairState, wait: float) -> tuple[PairState, float]:
        state = self.stored(segment, state, wait, wait + segment.out)
        state, chance = purified(state, state, self.noise[segment.low], self.noise[segment.high])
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


class Scheme:
    """`rounds` are by segment. Times are microseconds."""

    def __init__(self, tree: Tree, rounds: list[int], latency: int) -> None:
        self.tree: Final = tree
        self.rounds: Final = rounds
        self.latency: Final = (
            latency  # from the first load until both ends know of the last step, if nothing waits
        )
        self.fewest: Final = [1] * (2 * len(tree.hops))  # memories, for each half
        for i, segment in enumerate(tree.segments):
            self.fewest[2 * segment.low] += rounds[i]
            self.fewest[2 * segment.high - 1] += rounds[i]
        self.used: Final = [1.0] * len(tree.hops)  # of each link's pairs, for one pair between the ends
        self.chances: Final[list[list[float]]] = [[] for _ in rounds]  # that each round works
        self._counts: Final[list[list[float]]] = [
            [] for _ in rounds
        ]  # for one pair: before each round, and after all
        self._times: Final = [0.0] * len(self.fewest)  # the memory time that one pair takes of each half
        self.gap = 0.0  # between two pairs
        self.hope: Final = self._state().fidelity()  # if nothing waits
        self._count()
        self.gap = max([fsum(_at(self._times, place)) / self._size(place) for place in range(len(tree.path))])
        self.gap = max(self.gap, max(emitter_gaps(tree.network, tree.hops, self.used)))
        self.state: Final = self._state()
        self._at_best = -1.0

    def fits(self, times: int = 1) -> bool:
        """Whether the nodes have so many times the fewest memories."""
        places = range(len(self.tree.path))
        return all([times * sum(_at(self.fewest, place)) <= self._size(place) for place in places])

    def at_best(self) -> float:
        """No rehearsal finds a higher `min_fidelity` to work: nothing waits, but the ends keep and hold the pair."""
        if self._at_best < 0:
            tree, states = self.tree, list[PairState]()
            measured = tree.requirements.grade == MEASURED
            for i, segment in enumerate(tree.segments):
                state = tree.made(segment, states, 0.0, measured and not self.purified_from(i))
                if self.rounds[i]:  # the left node begins without waiting until the right one knows
                    early = min(tree.lag(segment), 100 * tree.noise[segment.high].t2)
                    state = tree.stored(segment, state, 0, -early)
                for _ in range(self.rounds[i]):
                    state = tree.after_round(segment, state, 0.0)[0]
                states.append(state)
            kept = 0 if measured else max(tree.requirements.confirms) + tree.requirements.hold
            rest = MARGIN * (self.latency + kept) + kept
            self._at_best = fidelity_of(states[-1].werner() * exp(-2 * rest / tree.fastest_decay))
        return self._at_best

    def purified_from(self, at: int) -> bool:
        """Whether this segment has rounds, or a longer one of which it is a part. -1 is none."""
        while at >= 0 and not self.rounds[at]:
            at = self.tree.segments[at].parent
        return at >= 0

    def stages(self) -> tuple[tuple[int, int, int], ...]:
        """The two places and the rounds of each segment that has any, shorter ones first."""
        found = [
            (each.low, each.high, self.rounds[i])
            for i, each in enumerate(self.tree.segments)
            if self.rounds[i]
        ]
        return tuple(sorted(found, key=lambda stage: (stage[1] - stage[0], stage[0])))

    def timing(self, memories: list[int], opens: int = 0, cutoff: int = FOREVER) -> CircuitTiming:
        tree = self.tree
        timing = CircuitTiming(tree.network, tree.requirements, tree.hops, tree.nest)
        timing.purify(self.stages(), self.used, self.latency, opens, cutoff, memories)
        return timing

    def memories(self) -> list[int]:
        """For each half. More than the slowest node can keep busy would only make segments wait, and decay."""
        memories: list[int] = []
        for place in range(len(self.tree.path)):
            fewest = _at(self.fewest, place)
            more = [ceil(_HEADROOM * time / self.gap) for time in _at(self._times, place)]
            if (spare := self._size(place) - sum(fewest)) < sum(more):
                first = round(spare * more[0] / sum(more))
                more = [first, spare - first]
            memories += [min(least + more[i], _MOST_MEMORIES) for i, least in enumerate(fewest)]
        return memories

    def _size(self, place: int) -> int:
        return self.tree.network.memories[self.tree.path[place]]

    def _state(self) -> PairState:
        """Nothing waits until there is a `gap`."""
        tree, states = self.tree, list[PairState]()
        for i, segment in enumerate(tree.segments):
            waits = [_WAIT * self.gap / count for count in self._counts[i]] or [0.0] * (self.rounds[i] + 1)
            state = tree.made(segment, states, waits[0])
            self.chances[i] = []
            for done in range(self.rounds[i]):
                state, chance = tree.after_round(segment, state, waits[done])
                self.chances[i].append(chance)
            states.append(state)
        return states[-1]

    def _count(self) -> None:
        tree, times = self.tree, self._times
        wanted = [1.0] * len(self.rounds)
        for i in range(len(self.rounds) - 1, -1, -1):
            segment, counts = tree.segments[i], [wanted[i]]
            for chance in self.chances[i][::-1]:
                counts.insert(0, 2 * counts[0] / max(chance, 1e-3))
            self._counts[i] = counts
            if segment.parts:
                left, right = segment.parts
                swaps = counts[0] / max(tree.noise[tree.segments[left].high].swap_success, 1e-12)
                wanted[left] = wanted[right] = swaps
                making = swaps * max(tree.segments[left].back, tree.segments[right].out)
            else:
                hop = tree.hops[segment.low]
                self.used[segment.low] = counts[0]
                making = counts[0] * hop.period / max(hop.chance, 1e-15)
            for half in (2 * segment.low, 2 * segment.high - 1):
                times[half] += making + fsum(counts[:-1]) * (segment.out + segment.back) / 2
        if tree.requirements.grade != MEASURED:
            for half in (0, -1):
                times[half] += tree.segments[-1].out + tree.segments[-1].back + tree.requirements.hold


def _at(by_half: list[_T], place: int) -> list[_T]:
    return by_half[max(2 * place - 1, 0) : 2 * place + 1]


def schemes(tree: Tree, between: bool) -> list[Scheme]:
    """All that fit the memories. Without `between`, only links and the whole route are purified."""
    count = len(tree.segments)
    found = _from_level(
        tree, 0, between, [0] * count, [PairState(1.0, 1.0, 1.0)] * count, [0] * count, _MOST_ROUNDS
    )
    return [scheme for scheme in found if any(scheme.rounds) and scheme.fits()]


def _from_level(
    tree: Tree,
    level: int,
    between: bool,
    rounds: list[int],
    states: list[PairState],
    times: list[int],
    most: int,
) -> list[Scheme]:
    """A level's worst segment gets any rounds that gain something, and the others what makes them as good."""
    top = tree.segments[-1].level
    if level > top:
        return [Scheme(tree, rounds, times[-1])]
    here = [i for i, segment in enumerate(tree.segments) if segment.level == level]
    ladders = [[tree.made(tree.segments[i], states, 0.0)] for i in here]
    found, reached = list[Scheme](), -1.0
    for extra in range(most + 1 if between or level in (0, top) else 1):
        for at, i in enumerate(here if extra else []):
            ladders[at].append(tree.after_round(tree.segments[i], ladders[at][-1], 0.0)[0])
        fidelities = [[state.fidelity() for state in ladder] for ladder in ladders]
        aim = min([max(ladder) for ladder in fidelities])
        if aim <= reached:
            continue
        reached, rounds, states, times = aim, rounds.copy(), states.copy(), times.copy()
        for at, i in enumerate(here):
            segment = tree.segments[i]
            rounds[i] = [fidelity >= aim for fidelity in fidelities[at]].index(True)
            states[i] = ladders[at][rounds[i]]
            times[i] = tree.time_to_make(segment, times) + rounds[i] * (segment.out + segment.back)
        if any([_fades(tree, i, rounds[i], times[i]) for i in here]):
            break
        found += _from_level(tree, level + 1, between, rounds, states, times, most - extra)
    return found


def _fades(tree: Tree, i: int, rounds: int, time: int) -> bool:
    """Whether a segment that takes so long is too late for any node. A `measure` pair's ends wait for no swap."""
    segment = tree.segments[i]
    waits = tree.requirements.grade != MEASURED or segment.parent >= 0 or rounds > 0
    return waits and time > max(tree.lifetimes)
