"""Finds the best way to run a route's circuit by rehearsing the candidates against each other.

The formula in `rate.py` is often wrong by a factor of two, and near the least fidelity by more, so it only nominates.
Three races follow each other: of nesting trees, of cut-offs, and of ways to divide the memories. In each round of a
race every candidate is rehearsed for twice as many pairs as before, and those that are clearly behind drop out.
journal/choosing-by-result.md has the measurements.
"""

from math import ceil, inf, sqrt
from typing import Final

from swapchain.noise import werner_of
from swapchain.planning.circuits.plan import (
    CircuitPlan,
    CircuitSize,
    Tuning,
    one_tick_patience,
    outlasts_heralds,
)
from swapchain.planning.circuits.rehearsal import Rehearsal
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.network import Network, Path
from swapchain.planning.worth import worth

# A race may take so many events. A scenario's pairs of sites share the first figure, within the other two.
_ALL_EVENTS: Final = 4_000_000
MOST_EVENTS: Final = 400_000
_LEAST_EVENTS: Final = 20_000
_SURVIVORS: Final = (6, 4, 3, 2, 1)  # the most that are left after each round
_FIRST_PAIRS: Final = 32  # of the first round
_FEWEST_PAIRS: Final = 6  # likewise. To get so many, a round may overrun its events
_OVERRUN: Final = 3  # times
_STEP: Final = 64  # events between two looks at a rehearsal's time
_TIE: Final = (
    0.03  # a gain that counts as none, for each route at a node. A rehearsal has its nodes to itself
)
_SPREADS: Final = 1.5  # standard errors, by which a count of pairs may be off either way
_PRIOR: Final = 4.0  # the formula counts as so many rehearsed pairs
_PATIENCES: Final = (inf, 2.0, 1.4, 1.0, 0.7, 0.5, 0.25, 0.125)
# For key the usual wait is short of what the fidelity allows, so no cut-off at all is far beyond those above.
_PATIENCES_FOR_KEY: Final = (8.0, 5.6, 4.0, 2.8)
_WIDEST: Final = 32  # tries of a link at once. A wider circuit is rehearsed in proportion


def events_for_a_race(network: Network, path: Path, hurried: bool) -> int:
    """It depends on the scenario alone, so that all sites, and `plan`, come to the same result.

    A route whose links change is planned anew for each stage, so the stages share its events. The search for a plan
    that meets a close deadline has many steps, so each of them gets the least.
    """
    stages = len(network.schedule.starts) if network.schedule.along(path) else 1
    events = min(_ALL_EVENTS // network.site_pairs, MOST_EVENTS) // stages
    return _LEAST_EVENTS if hurried else max(events, _LEAST_EVENTS)


class Candidate:
    """A way to run the circuit, with all that its rehearsals have given so far."""

    def __init__(self, size: CircuitSize) -> None:
        self.size: Final = size
        self.pairs = 0
        self.time = 0
        self.werners = 0.0  # of the pairs, added up
        self.rounds = 0
        self.first_round = (0, 0, 0.0)
        self._rehearsed: Final = _narrowed(size)
        self.table: Final = CircuitPlan(size.timing.nodes, self._rehearsed, self._rehearsed, 1).table

    def is_narrowed(self) -> bool:
        return self._rehearsed is not self.size

    def runs_like(self, other: "Candidate") -> bool:
        return bool(self.table == other.table)

    def rehearse(self, events: int, to_fill: int) -> None:
        """Play its next round. All candidates have the same clocks in the same round.

        A long and wide circuit can spend its events while it fills, which shows nothing. It may then have `to_fill`.
        """
        timing = self.size.timing
        rehearsal = Rehearsal(timing.network, self.table, timing.in_turn, self.rounds)
        rehearsal.play((_FIRST_PAIRS + 2 * self.table.links[0].width) << self.rounds, events)
        while rehearsal.now < 2 * timing.opens and events <= (played := rehearsal.events) < to_fill:
            rehearsal.play(FOREVER, played + _STEP)
            if rehearsal.events == played:
                break
        if self.pairs or rehearsal.pairs:
            rehearsal.play(_FEWEST_PAIRS << self.rounds, _OVERRUN * events)
        rehearsal.finish_instant()
        self.pairs += rehearsal.pairs
        full = rehearsal.now - timing.opens + timing.hops[0].period
        self.time += max(full, rehearsal.now // 2 if rehearsal.pairs else 0, 1)
        self.werners += rehearsal.werners
        self.rounds += 1
        if self.rounds == 1:
            self.first_round = rehearsal.pairs, rehearsal.now, rehearsal.werners

    def correction(self) -> float:
        """What its rehearsals gave, over what the formula expected."""
        return (self.pairs + _PRIOR) / (self._rehearsed.rate * self.time + _PRIOR)

    def werner(self) -> float:
        return self.werners / self.pairs if self.pairs else werner_of(self.size.fidelity)

    def likely(self) -> float:
        """The worth of the pairs that it gives in a microsecond."""
        return self._rehearsed.rate * self.correction() * self._worth()

    def as_challenger(self) -> float:
        """The best of many short rehearsals was probably lucky, so this is a standard error less."""
        timing = self.size.timing
        tie = _TIE * timing.network.routes_at_a_node(timing.nodes)
        return self.likely() / (1 + max(1 / sqrt(self.pairs + 1), tie))

    def at_best(self) -> float:
        return (sqrt(self.pairs + 1) + _SPREADS / 2) ** 2 / self.time * self._worth()

    def at_worst(self) -> float:
        return max(sqrt(self.pairs) - _SPREADS / 2, 0.0) ** 2 / self.time * self._worth()

    def _worth(self) -> float:
        timing = self.size.timing
        return worth(timing.network, timing.nodes, timing.noise, self.werner())


def _narrowed(size: CircuitSize) -> CircuitSize:
    memories = size.memories
    width = max([min(memories[half], memories[half + 1]) for half in range(0, len(memories), 2)])
    if width <= _WIDEST:
        return size
    return CircuitSize(size.timing, [ceil(each * _WIDEST / width) for each in memories], 1.0, size.tuning)


def _first_patiences(size: CircuitSize) -> list[float]:
    """The usual cut-off and none. If the usual one lets no segment wait for a tick, the shortest that does as well."""
    one_tick = one_tick_patience(size.timing)
    return [1.0, inf, one_tick] if one_tick > 1 else [1.0, inf]


class Contest:
    """Each race starts from the last one's result. `events` is the most that one of them may take."""

    def __init__(self, trees: list[CircuitSize], events: int) -> None:
        self._round: Final = events // len(_SURVIVORS)
        self._all: Final[list[Candidate]] = []
        self._ranked = self._race(
            [size.tuned(Tuning(patience, True)) for size in trees for patience in _first_patiences(size)]
        )

    def winner(self) -> Candidate:
        return self._ranked[0]

    def try_cutoffs(self) -> None:
        """For the two best trees, since the order of two that are close often depends on the cut-off."""
        trees: list[CircuitSize] = []
        for each in self._ranked:
            if all([each.size.timing is not tree.timing for tree in trees]):
                trees.append(each.size)
        sizes = [
            size.tuned(Tuning(patience, True))
            for size in trees[:2]
            if self._cutoff_matters(size)
            for patience in (*_PATIENCES, *(_PATIENCES_FOR_KEY if size.timing.network.for_key else ()))
        ]
        self._ranked = self._race([self.winner().size, *sizes])

    def try_memories(self, divisions: list[list[int]]) -> None:
        """Each division gives every half its memories. The first is the favourite."""
        best = self.winner().size
        sizes = [
            CircuitSize(best.timing, memories, 1.0, Tuning(best.tuning.patience, lends))
            for memories in divisions
            for lends in (True, False)
        ]
        self._ranked = self._race(sizes)

    def measure(self) -> None:
        """A winner that had no close rival has hardly been rehearsed, and its rate decides against a timetable."""
        while self.winner().rounds < len(_SURVIVORS) - 1:
            self.winner().rehearse(self._round // 2, self._round)

    def _cutoff_matters(self, size: CircuitSize) -> bool:
        """If no segment reaches the usual cut-off, all pairs are clean enough, and a shorter one only loses some."""
        if size.timing.network.for_key:
            return True
        usual, none = [self._candidate(size.tuned(Tuning(patience, True))) for patience in (1.0, inf)]
        return usual.first_round != none.first_round

    def _candidate(self, size: CircuitSize) -> Candidate:
        """No table is rehearsed twice."""
        new = Candidate(size)
        for known in self._all:
            if known.runs_like(new):
                return known
        self._all.append(new)
        return new

    def _race(self, sizes: list[CircuitSize]) -> list[Candidate]:
        """All the candidates, best first. The first size is the favourite, which wins unless another beats it."""
        running = list(dict.fromkeys([self._candidate(size) for size in sizes if outlasts_heralds(size)]))
        favourite, dropped = running[0], list[Candidate]()
        for played, most in enumerate(_SURVIVORS):
            if len(running) == 1:
                break
            for each in running:
                if each.rounds == played:
                    each.rehearse(self._round // len(running), self._round)
            # Two that gave the very same differ only in a cut-off that was never reached.
            running = list({each.first_round: each for each in running[::-1]}.values())[::-1]
            bar = max([each.at_worst() for each in running])
            running.sort(key=lambda each: -(each.likely() if each is favourite else each.as_challenger()))
            ahead = [each for each in running if each.at_best() >= bar][:most]
            dropped = [each for each in running if each not in ahead] + dropped
            running = ahead
        return running + dropped
