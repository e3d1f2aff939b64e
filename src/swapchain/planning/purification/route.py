"""Rehearses a scheme, and makes a route of circuits of it.

The formula only ranks the schemes. A rehearsal decides, and a scheme works if some of its pairs are good enough, since
the ends drop the others. journal/purification.md has the measurements.
"""

from math import ceil, fsum
from typing import Final

from swapchain.planning.circuits.plan import CircuitPlan, CircuitSize
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.soonest import UNLUCKY, by_circuit
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.estimate import Estimate
from swapchain.planning.purification.first_pair import FirstPair
from swapchain.planning.purification.rehearsal import SchemeRehearsal
from swapchain.planning.purification.schemes import MARGIN, Scheme

PAIRS: Final = 64  # after which a planner's rehearsal ends
_EVENTS: Final = 10_000  # or after so many for each link
_EVENTS_A_LINK_PAIR: Final = 10  # or so many for each that they should take. About 5 are needed
FEWEST: Final = 8  # pairs, without which a rehearsal shows nothing
_ROUNDING: Final = (
    1e-9  # of fidelity. The ends round a pair's down, and then ask for a little more than its least
)
_WIDEST: Final = 16  # memories of an average half in a rehearsal. A wider circuit counts as several such
_GOOD: Final = 0.125  # of its pairs, or half of the fewest. A scheme works if more are good enough
ENOUGH: Final = 0.9  # of a scheme's pairs. If so many are good, no slower scheme is tried
_STUCK: Final = 1.5  # times the greatest age in a rehearsal. An older segment waits for a lost message
_FIRST_PAIRS: Final = 2  # times its wait for a first pair, for which a circuit must be able to last
_AMPLE: Final = (
    8  # times the mean wait for a pair. A request with so much time to spare needs no rehearsal of its first
)
_LONGER: Final = 8  # times, for `estimate`


class Trial:
    """What a rehearsal of a scheme gave on memories with these `lifetimes`.

    A pair is good only if the real memories would have lasted for it too. `reaches` is a fidelity that enough of the
    pairs pass, and `worst` one that all do.
    """

    def __init__(
        self, scheme: Scheme, memories: list[int], lifetimes: list[int], hasty: bool, pairs: int = PAIRS,
        margin: float = MARGIN,
    ) -> None:  # fmt: skip
        tree = scheme.tree
        copies = ceil(sum(memories) / len(memories) / _WIDEST)
        narrow = [max(each // copies, scheme.fewest[half]) for half, each in enumerate(memories)]
        rehearsal = SchemeRehearsal(scheme, narrow, lifetimes, hasty, 0, margin)
        events = int(min(_EVENTS_A_LINK_PAIR * PAIRS * fsum(scheme.used), _EVENTS * len(tree.hops)))
        events *= ceil(pairs / PAIRS)
        rehearsal.play(1, events // FEWEST)
        rehearsal.play(pairs if rehearsal.times else 0, events)
        times, least = rehearsal.times or [0], tree.requirements.min_fidelity
        real = [(lowest - _ROUNDING) * rehearsal.real[i] for i, lowest in enumerate(rehearsal.lowest)]
        good = [rehearsal.fidelities[i] for i, lowest in enumerate(real) if lowest > least]
        self.scheme: Final = scheme
        self.memories: Final = memories
        self.narrow: Final = narrow
        self.copies: Final = copies
        self.imagined: Final = lifetimes
        self.lifetimes: Final = [min(each, tree.lifetimes[place]) for place, each in enumerate(lifetimes)]
        self.hasty: Final = hasty
        self.events: Final = rehearsal.events
        self.share: Final = len(good) / len(times)
        self.rate: Final = copies * len(good) / max(max(times) - scheme.latency, 1)
        self.fidelity: Final = fsum(good) / max(len(good), 1)
        self.best: Final[float] = max(real, default=0.0)
        self.pairs: Final = len(real)
        self.first_pair: Final = min(times)
        self.cutoff: Final = int(_STUCK * rehearsal.oldest)
        lasts = len(times) >= FEWEST and self._lasts(copies * len(times) / max(max(times), 1))
        self.reaches: Final[float] = (
            sorted(real)[-max(int(_GOOD * len(times)), FEWEST // 2) - 1] if lasts else 0.0
        )
        self.worst: Final[float] = min(real) if lasts else 0.0
        self.works: Final = self.reaches > max(least, 0.0)
        gap = int(min(1 / max(self.rate, 1e-300), float(FOREVER)))
        self.first: Final = FirstPair(scheme, memories, narrow, self.lifetimes, gap, events // FEWEST)
        self._leanest: Trial | None = None

    def leanest(self) -> "Trial":
        """The same scheme with the fewest memories."""
        if self._leanest is None:
            self._leanest = Trial(self.scheme, self.scheme.fewest, self.imagined, self.hasty)
        return self._leanest

    def size(self, rate: float, cutoff: int, copies: int) -> CircuitSize:
        """With so many of its `copies`. `rate` is that of them all."""
        memories = self.memories
        if copies < self.copies:
            memories = [min(copies * each, self.memories[half]) for half, each in enumerate(self.narrow)]
        timing = self.scheme.timing(memories, self.first_pair, cutoff)
        timing.hasty, timing.lifetimes = self.hasty, tuple(self.lifetimes)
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

    def soonest(self, asker: int, luck: int) -> int:
        return self.trial.first.time(asker, luck)

    def has_time(self, asker: int, allowed: int) -> bool:
        spare = allowed - by_circuit(self.timing, asker, UNLUCKY)
        return spare > _AMPLE * self.usual.first_pair or super().has_time(asker, allowed)

    def enough(self, asker: int) -> float:
        return float(self.soonest(asker, UNLUCKY))

    def estimate(self) -> Estimate:
        """A run keeps no margin, and near the highest fidelity that decides most of its pairs."""
        planned = self.trial
        trial = Trial(
            self.scheme, self.usual.memories, planned.lifetimes, planned.hasty, _LONGER * PAIRS, 0.0
        )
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
