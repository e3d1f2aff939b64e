"""Finds the quickest scheme that reaches a fidelity, and makes a route of circuits of it.

The formula only ranks the schemes. A rehearsal decides, and a scheme works if most of its pairs are good enough, since
the ends drop the others. journal/purification.md has the measurements.
"""

from math import fsum
from statistics import median_low
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.plan import CircuitPlan, CircuitSize
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network, Path
from swapchain.planning.orders import ORDERS
from swapchain.planning.purification.rehearsal import SchemeRehearsal
from swapchain.planning.purification.schemes import Scheme, Tree, schemes
from swapchain.planning.timetables.timing import Requirements

_PAIRS: Final = 64  # after which a planner's rehearsal ends
_EVENTS: Final = 10_000  # or after so many for each link
_EVENTS_A_LINK_PAIR: Final = 10  # or so many for each that they should take. About 5 are needed
_FEWEST: Final = 8  # pairs, without which a rehearsal shows nothing
_QUICKEST: Final = 4  # schemes that are rehearsed for their rates
_CLEANEST: Final = 2  # and for their fidelities
_ENOUGH: Final = 0.9  # of a scheme's pairs. If so many are good, no slower scheme is tried
_STUCK: Final = 1.5  # times the greatest age in a rehearsal. An older segment waits for a lost message
_FIRST_PAIRS: Final = 2  # times its wait for a first pair, for which a circuit must be able to last
_LONGER: Final = 8  # times, for `estimate`


class Trial:
    """What a rehearsal of a scheme gave, with these memories."""

    def __init__(self, scheme: Scheme, memories: list[int], length: int = 1) -> None:
        tree, cutoff = scheme.tree, scheme.tree.network.scenario.protocol.cutoff_ms
        rehearsal = SchemeRehearsal(scheme, memories, FOREVER if cutoff is None else micros(cutoff))
        events = length * int(min(_EVENTS_A_LINK_PAIR * _PAIRS * fsum(scheme.used), _EVENTS * len(tree.hops)))
        rehearsal.play(1, events // _FEWEST)
        rehearsal.play(length * _PAIRS if rehearsal.times else 0, events)
        times, least = rehearsal.times or [0], tree.requirements.min_fidelity
        good = [rehearsal.fidelities[i] for i, lowest in enumerate(rehearsal.lowest) if lowest > least]
        self.scheme: Final = scheme
        self.memories: Final = memories
        self.share: Final = len(good) / len(times)
        self.rate: Final = len(good) / max(max(times) - scheme.latency, 1)
        self.fidelity: Final = fsum(good) / max(len(good), 1)
        self.first_pair: Final = min(times)
        self.cutoff: Final = int(_STUCK * rehearsal.oldest)
        self.reaches: Final[float] = (
            median_low(rehearsal.lowest)
            if len(times) >= _FEWEST and self._lasts(len(times) / max(max(times), 1))
            else 0.0
        )
        self.works: Final = self.reaches > max(least, 0.0)
        self._leanest: Trial | None = None

    def leanest(self) -> "Trial":
        """The same scheme with the fewest memories."""
        if self._leanest is None:
            self._leanest = Trial(self.scheme, self.scheme.fewest)
        return self._leanest

    def size(self, rate: float, cutoff: int) -> CircuitSize:
        scheme, tree = self.scheme, self.scheme.tree
        timing = CircuitTiming(tree.network, tree.requirements, tree.hops, tree.nest)
        timing.purify(scheme.stages(), scheme.used, scheme.latency, self.first_pair, cutoff)
        return CircuitSize(timing, self.memories, rate / CircuitSize(timing, self.memories).rate)

    def _lasts(self, rate: float) -> bool:
        """Calendars and the numbers of tries limit a circuit's length, and its end loses all that is half purified."""
        size, tree = self.size(rate, self.cutoff), self.scheme.tree
        length: int = CircuitPlan(tree.path, size, size, 1, books=not tree.network.greedy).table.length
        return length >= _FIRST_PAIRS * size.first_pair


class PurifiedRoute(CircuitRoute):
    """It has two sizes. The smaller has one memory more than each half has rounds, if that keeps the fidelity."""

    def __init__(self, trial: Trial) -> None:
        scheme, tree = trial.scheme, trial.scheme.tree
        super().__init__(tree.network, tree.path, tree.requirements)
        lean = trial.leanest()
        self.scheme: Final = scheme
        lean = lean if lean.share >= _ENOUGH * trial.share and lean.works else trial
        cutoff = max(trial.cutoff, lean.cutoff)
        self.usual = trial.size(trial.rate, cutoff)
        self._lean: Final = lean.size(lean.rate, cutoff)
        self.timing, self.fidelity = self.usual.timing, trial.fidelity
        self.works = self._rehearsed = True

    def estimate(self) -> Estimate:
        trial = Trial(self.scheme, self.usual.memories, _LONGER)
        return Estimate(trial.rate, trial.fidelity)

    def _size_for(self, pairs: int, fair: float) -> CircuitSize:
        return self._lean if fair < 1 else self.usual


def may_purify(network: Network) -> bool:
    """Only circuits can, and a researcher's own order makes timetables."""
    protocol = network.scenario.protocol
    has_circuits = (
        network.greedy or protocol.order in ORDERS or protocol.policy or protocol.cutoff_ms is not None
    )
    return protocol.purify == "auto" and protocol.scheduler != "calendar" and bool(has_circuits)


def best_trial(
    network: Network, paths: list[Path], requirements: Requirements, unpurified: float
) -> tuple[Trial | None, float]:
    """The quickest that works, or else the highest `min_fidelity` above `unpurified` for which one would."""
    protocol, found = network.scenario.protocol, list[Scheme]()
    between = not protocol.policy  # a relay whose policy waits for a longer segment could wait for ever
    for path in paths:
        nest = nesting.doubling(list(range(len(path))))[0]
        found += schemes(Tree(network, path, requirements, nest), between)
    front: list[Scheme] = []  # each is slower and better than the last
    for scheme in sorted(found, key=lambda scheme: scheme.gap):
        if not front or scheme.state.fidelity() > front[-1].state.fidelity():
            front.append(scheme)
    hopeful = [scheme for scheme in front if scheme.hope > requirements.min_fidelity]
    likely = len([scheme for scheme in hopeful if scheme.state.fidelity() <= requirements.min_fidelity])
    trials: list[Trial] = []
    for scheme in dict.fromkeys(
        hopeful[max(likely - 1, 0) :][:_QUICKEST]
        + [each for each in front[-_CLEANEST:] if each.hope > unpurified]
    ):
        trials.append(Trial(scheme, scheme.memories()))
        if trials[-1].works and trials[-1].share >= _ENOUGH:
            break
    if working := [trial for trial in trials if trial.works]:
        return max(working, key=lambda trial: trial.rate), 0.0
    return None, max([trial.reaches for trial in trials], default=0.0)
