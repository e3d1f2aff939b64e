"""The ways to purify along one route, with a formula's rough idea of what each gives.

A *scheme* says how many rounds each segment of a nesting tree gets, and the rotation of each. A round spends one
segment on another that has had as many rounds, so n rounds take 2^n segments and more, and n + 1 memories at each of
the two nodes.
Link i has the halves 2i, at its left node, and 2i + 1.
"""

from math import ceil, comb, exp, fsum
from typing import Final, TypeVar

from swapchain.formats.entries import MEASURED
from swapchain.noise import PairState, best_rotation, fidelity_of
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.emitters import emitter_gaps
from swapchain.planning.purification.rotations import Rotations, rotations_for
from swapchain.planning.purification.tree import Tree

_T = TypeVar("_T")

MARGIN: Final = 0.1  # of each lifetime and of a pair's age, since ticks and clocks fall otherwise in a run
_MOST_ROUNDS: Final = 6  # of all levels together, which take 64 link pairs on each link, and more
_MOST_WORK: Final = 1_000_000  # segments of all the schemes that are tried on one route
_WAIT: Final = (
    1.5  # each half waits for a partner for so many of the gaps between its like, if no memory ever waited
)
_HEADROOM: Final = 2.0  # times the memories that a half would need if it never waited
_MOST_MEMORIES: Final = 1024  # for one half, as in any circuit


class Scheme:
    """`rotations` and `rounds` are by segment. Times are microseconds."""

    def __init__(self, tree: Tree, rotations: Rotations, latency: int) -> None:
        rounds = [len(each) for each in rotations]
        self.tree: Final = tree
        self.rotations: Final = rotations
        self.rounds: Final = rounds
        self.latency: Final = (
            latency  # from the first load until both ends know of the last step, if nothing waits
        )
        self.fewest: Final = _fewest_memories(tree, rounds)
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
        return _fits(self.tree, [times * each for each in self.fewest])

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
                for rotation in self.rotations[i]:
                    state = tree.after_round(segment, state, 0.0, rotation)[0]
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

    def waits(self) -> list[list[float]]:
        """Each segment's, before each of its rounds and after the last. Nothing waits until there is a `gap`."""
        return [
            [_WAIT * self.gap / count for count in counts] or [0.0] * (self.rounds[i] + 1)
            for i, counts in enumerate(self._counts)
        ]

    def timing(self, memories: list[int], opens: int = 0, cutoff: int = FOREVER) -> CircuitTiming:
        tree = self.tree
        timing = CircuitTiming(tree.network, tree.requirements, tree.hops, tree.nest)
        # A table lists the segments that have any rounds, shorter ones first.
        purified = sorted(
            [(each.high - each.low, each.low, i) for i, each in enumerate(tree.segments) if self.rounds[i]]
        )
        stages = tuple([(low, low + links, self.rounds[i]) for links, low, i in purified])
        timing.purify(stages, self.used, self.latency, opens, cutoff, memories)
        timing.rotations = tuple([self.rotations[i] for _, _, i in purified])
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
        tree, states, waits = self.tree, list[PairState](), self.waits()
        for i, segment in enumerate(tree.segments):
            state = tree.made(segment, states, waits[i][0])
            self.chances[i] = []
            for done, rotation in enumerate(self.rotations[i]):
                state, chance = tree.after_round(segment, state, waits[i][done], rotation)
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


def _fewest_memories(tree: Tree, rounds: list[int]) -> list[int]:
    """For each half."""
    fewest = [1] * (2 * len(tree.hops))
    for i, segment in enumerate(tree.segments):
        fewest[2 * segment.low] += rounds[i]
        fewest[2 * segment.high - 1] += rounds[i]
    return fewest


def _fits(tree: Tree, memories: list[int]) -> bool:
    return all(
        [sum(_at(memories, place)) <= tree.network.memories[node] for place, node in enumerate(tree.path)]
    )


def _with_rotations(tree: Tree, rounds: list[int], latency: int) -> list[Scheme]:
    """Storage can change which error is the commonest, and a short cut-off takes that change back. So there is one
    scheme for segments that never wait, and another if the usual waits call for other rotations.
    """
    if not any(rounds) or not _fits(tree, _fewest_memories(tree, rounds)):
        return []
    scheme = Scheme(tree, rotations_for(tree, [[0.0] * (each + 1) for each in rounds]), latency)
    rotations = rotations_for(tree, scheme.waits())
    return [scheme] if rotations == scheme.rotations else [Scheme(tree, rotations, latency), scheme]


class _Work:
    def __init__(self) -> None:
        self.left = _MOST_WORK


def schemes(tree: Tree, between: bool) -> list[Scheme]:
    """All that fit the memories. Without `between`, only links and the whole route are purified.

    Where hundreds of short links leave too many, it has only those with fewer rounds.
    """
    count = len(tree.segments)
    times = [0] * count
    for i, segment in enumerate(tree.segments):
        times[i] = tree.time_to_make(segment, times)
        if _fades(tree, i, 0, times[i]):  # and rounds would only take longer
            return []
    states, work, most = [PairState(1.0, 1.0, 1.0)] * count, _Work(), _MOST_ROUNDS
    found = _from_level(tree, 0, between, [0] * count, states, times, most, work)
    if work.left >= 0:
        return found
    while most and 4 * count * comb(tree.segments[-1].level + 1 + most, most) > _MOST_WORK:
        most -= 1
    return _from_level(tree, 0, between, [0] * count, states, times, most, _Work())


def _from_level(
    tree: Tree,
    level: int,
    between: bool,
    rounds: list[int],
    states: list[PairState],
    times: list[int],
    most: int,
    work: _Work,
) -> list[Scheme]:
    """A level's worst segment gets any rounds that gain something, and the others what makes them as good."""
    top = tree.segments[-1].level
    if level > top:
        work.left -= len(rounds)
        return _with_rotations(tree, rounds, times[-1])
    here = [i for i, segment in enumerate(tree.segments) if segment.level == level]
    ladders = [[tree.made(tree.segments[i], states, 0.0)] for i in here]
    found, reached = list[Scheme](), -1.0
    for extra in range(most + 1 if between or level in (0, top) else 1):
        for at, i in enumerate(here if extra else []):
            state = tree.before_round(tree.segments[i], ladders[at][-1], 0.0)
            ladders[at].append(tree.step(tree.segments[i], state, best_rotation(state, state))[0])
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
        work.left -= len(here)
        if work.left < 0 or any([_fades(tree, i, rounds[i], times[i]) for i in here]):
            break
        found += _from_level(tree, level + 1, between, rounds, states, times, most - extra, work)
    return found


def _fades(tree: Tree, i: int, rounds: int, time: int) -> bool:
    """Whether a segment that takes so long is too late for any node. A `measure` pair's ends wait for no swap."""
    segment = tree.segments[i]
    waits = tree.requirements.grade != MEASURED or segment.parent >= 0 or rounds > 0
    return waits and time > tree.longest_lifetime
