"""Rehearses a scheme, and makes a route of circuits of it.

The formula only ranks the schemes. A rehearsal decides, and a scheme works if some of its pairs are good enough, since
the ends drop the others. journal/purification.md has the measurements.
"""

from math import ceil, fsum
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.planning.circuits.plan import CircuitPlan, CircuitSize
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.estimate import Estimate
from swapchain.planning.purification.rehearsal import SchemeRehearsal
from swapchain.planning.purification.schemes import MARGIN, Scheme

PAIRS: Final = 64  # after which a planner's rehearsal ends
_EVENTS: Final = 10_000  # or after so many for each link
_EVENTS_A_LINK_PAIR: Final = 10  # or so many for each that they should take. About 5 are needed
_FEWEST: Final = 8  # pairs, without which a rehearsal shows nothing
_WIDEST: Final = 16  # memories of an average half in a rehearsal. A wider circuit counts as several such
_GOOD: Final = 0.25  # of its pairs, or half of the fewest. A scheme works if more are good enough
_SHORTEST: Final = 0.33  # of its latency, for a cut-off, which does not limit the last crossings
ENOUGH: Final = 0.9  # of a scheme's pairs. If so many are good, no slower scheme is tried
_STUCK: Final = 1.5  # times the greatest age in a rehearsal. An older segment waits for a lost message
_FIRST_PAIRS: Final = 2  # times its wait for a first pair, for which a circuit must be able to last
_LONGER: Final = 8  # times, for `estimate`


class Trial:
    """What a rehearsal of a scheme gave, with these memories, if segments were discarded at the age of `limit`."""

    def __init__(
        self, scheme: Scheme, memories: list[int], limit: int, hasty: bool, pairs: int = PAIRS
    ) -> None:
        tree, network = scheme.tree, scheme.tree.network
        cutoff, copies = network.scenario.protocol.cutoff_ms, ceil(sum(memories) / len(memories) / _WIDEST)
        narrow = [max(each // copies, scheme.fewest[half]) for half, each in enumerate(memories)]
        rehearsal = SchemeRehearsal(scheme, narrow, limit if cutoff is None else micros(cutoff), hasty)
        events = int(min(_EVENTS_A_LINK_PAIR * PAIRS * fsum(scheme.used), _EVENTS * len(tree.hops)))
        events *= ceil(pairs / PAIRS)
        rehearsal.play(1, events // _FEWEST)
        rehearsal.play(pairs if rehearsal.times else 0, events)
        times, least = rehearsal.times or [0], tree.requirements.min_fidelity
        good = [rehearsal.fidelities[i] for i, lowest in enumerate(rehearsal.lowest) if lowest > least]
        self.scheme: Final = scheme
        self.memories: Final = memories
        self.narrow: Final = narrow
        self.copies: Final = copies
        self.limit: Final = limit
        self.hasty: Final = hasty
        self.events: Final = rehearsal.events
        self.share: Final = len(good) / len(times)
        self.rate: Final = copies * len(good) / max(max(times) - scheme.latency, 1)
        self.fidelity: Final = fsum(good) / max(len(good), 1)
        self.best: Final[float] = max(rehearsal.lowest, default=0.0)
        self.first_pair: Final = min(times)
        self.cutoff: Final = int(
            min(_STUCK * rehearsal.oldest, (1 + MARGIN) * limit + 4 * network.clock_error)
        )
        self._age: Final = min(rehearsal.age, limit) if len(times) >= _FEWEST else 0
        self.reaches: Final[float] = (
            sorted(rehearsal.lowest)[-max(int(_GOOD * len(times)), _FEWEST // 2) - 1]
            if len(times) >= _FEWEST and self._lasts(copies * len(times) / max(max(times), 1))
            else 0.0
        )
        self.works: Final = self.reaches > max(least, 0.0)
        self._leanest: Trial | None = None

    def leanest(self) -> "Trial":
        """The same scheme with the fewest memories."""
        if self._leanest is None:
            self._leanest = Trial(self.scheme, self.scheme.fewest, self.limit, self.hasty)
        return self._leanest

    def next_cutoff(self) -> int:
        """The longest of the scheme's own series that would discard more. 0 if there is none, or pairs are too rare."""
        cutoff, following = 0, int(_SHORTEST * self.scheme.latency) + 1
        while following < self._age:
            cutoff, following = following, following + following // 2 + 1
        return cutoff

    def size(self, rate: float, cutoff: int, copies: int) -> CircuitSize:
        """With so many of its `copies`. `rate` is that of them all."""
        memories = self.memories
        if copies < self.copies:
            memories = [min(copies * each, self.memories[half]) for half, each in enumerate(self.narrow)]
        timing = self.scheme.timing(memories, self.first_pair, cutoff)
        timing.hasty = self.hasty
        rate *= min(copies / self.copies, 1.0)
        return CircuitSize(timing, memories, rate / CircuitSize(timing, memories).rate)

    def _lasts(self, rate: float) -> bool:
        """Calendars and the numbers of tries limit a circuit's length, and its end loses all that is half purified."""
        size, tree = self.size(rate, self.cutoff, self.copies), self.scheme.tree
        length: int = CircuitPlan(tree.path, size, size, 1, books=not tree.network.greedy).table.length
        return length >= _FIRST_PAIRS * size.first_pair


class PurifiedRoute(CircuitRoute):
    """Its smallest size has one memory more than each half has rounds, if that keeps the fidelity."""

    def __init__(self, trial: Trial) -> None:
        scheme, tree = trial.scheme, trial.scheme.tree
        super().__init__(tree.network, tree.path, tree.requirements)
        lean = trial.leanest()
        self.scheme: Final = scheme
        self.trial: Final = trial
        lean = lean if lean.share >= ENOUGH * trial.share and lean.works else trial
        cutoff = max(trial.cutoff, lean.cutoff)
        self.usual = trial.size(trial.rate, cutoff, trial.copies)
        self._lean: Final = lean.size(lean.rate, cutoff, lean.copies)
        self.timing, self.fidelity = self.usual.timing, trial.fidelity
        self.works = self._rehearsed = True

    def estimate(self) -> Estimate:
        trial = Trial(self.scheme, self.usual.memories, self.trial.limit, self.trial.hasty, _LONGER * PAIRS)
        return Estimate(trial.rate, trial.fidelity)

    def _size_for(self, pairs: int, fair: float) -> CircuitSize:
        """Where nodes have many memories, it takes only those that make the pairs in the time of a first one."""
        trial = self.trial
        if fair < 1:
            return self._lean
        copies = ceil(trial.copies * pairs / max(trial.rate * trial.first_pair, 1e-9))
        return (
            self.usual
            if copies >= trial.copies
            else trial.size(trial.rate, self.timing.stages_cutoff, copies)
        )
