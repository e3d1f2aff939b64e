"""Finds a scheme that reaches a fidelity.

The formula ranks the schemes of the likeliest routes, and a few are rehearsed. If none works, the request is not yet
refused. All routes' schemes are then rehearsed, the most promising first, also with fewer memories and with cut-offs,
since many memories or lasting ones can leave segments waiting for longer.

A site stands still while it plans, so the rehearsals have a budget. It counts their events, also of those that are
remembered, so that no answer depends on the machine or on what was asked before.
"""

from collections.abc import Callable
from math import inf
from typing import Final, NamedTuple

from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.plan import is_prescribed
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.network import Network, Path
from swapchain.planning.orders import ORDERS
from swapchain.planning.purification.route import ENOUGH, PAIRS, Trial
from swapchain.planning.purification.schemes import Scheme, Tree, schemes
from swapchain.planning.timetables.timing import Requirements

_QUICKEST: Final = 4  # schemes that are rehearsed for their rates
_CLEANEST: Final = 2  # and for their fidelities
_SIZES: Final = (1, 2, 4)  # times the fewest memories
_GAIN: Final = 0.01  # of what the best so far lacks of 1. A scheme that could gain no more is left out
_BUDGET: Final = 500_000  # events
_SETTING_UP: Final = 200  # a rehearsal counts as so many events more
_MOST_KNOWN: Final = 8192  # rehearsals that are remembered


class Outcome(NamedTuple):
    """What a rehearsal shows whatever the `min_fidelity` and the deadline."""

    reaches: float
    best: float
    next_cutoff: int
    events: int


Known = dict[tuple[int, ...], Outcome]


class _Setup(NamedTuple):
    scheme: Scheme
    memories: list[int]
    cutoff: int
    hasty: bool

    def rehearsed(self, pairs: int) -> Trial:
        return Trial(self.scheme, self.memories, self.cutoff, self.hasty, pairs)

    def key(self, pairs: int) -> tuple[int, ...]:
        """All that its outcome depends on."""
        tree, terms = self.scheme.tree, self.scheme.tree.requirements
        first = [
            terms.grade,
            terms.hold,
            terms.confirms[0],
            terms.confirms[1],
            self.cutoff,
            int(self.hasty),
            pairs,
        ]
        return tuple(first + list(tree.path) + self.scheme.rounds + self.memories)


class _Look(NamedTuple):
    """One pass through the schemes. The cheap ones come first, so that the budget goes to schemes that come close."""

    pairs: int  # after which a rehearsal ends, unless it seems to work
    every_cutoff: bool  # or only where some pair was good enough without


_LOOKS: Final = (_Look(8, False), _Look(8, True), _Look(PAIRS, False))


def may_purify(network: Network) -> bool:
    """Only circuits can."""
    return bool(network.scenario.protocol.purify == "auto") and has_circuits(network)


def has_circuits(network: Network) -> bool:
    """A researcher's own order makes timetables."""
    protocol = network.scenario.protocol
    return protocol.scheduler != "calendar" and (
        network.greedy or protocol.order in ORDERS or is_prescribed(network)
    )


def _expected(scheme: Scheme) -> float:
    return scheme.state.fidelity()


def _front(by_gap: list[Scheme], fidelity: Callable[[Scheme], float]) -> list[Scheme]:
    """Each is slower and better than the last."""
    front: list[Scheme] = []
    for scheme in by_gap:
        if not front or fidelity(scheme) > fidelity(front[-1]):
            front.append(scheme)
    return front


def _promise(scheme: Scheme) -> float:
    """The formula's fidelity, less what the hold and the margin take."""
    return _expected(scheme) + scheme.at_best() - scheme.hope


def _gap(scheme: Scheme) -> float:
    return scheme.gap


def _sizes(scheme: Scheme) -> list[list[int]]:
    """The memories to try it with."""
    multiples = [[times * each for each in scheme.fewest] for times in _SIZES if scheme.fits(times)]
    return [scheme.memories(), *multiples]


class SchemeSearch:
    """After `any` has failed, `reaches` is the highest `min_fidelity` for which it would not."""

    def __init__(self, network: Network, requirements: Requirements, known: Known) -> None:
        self.reaches = 0.0
        self._network: Final = network
        self._requirements: Final = requirements
        self._known: Final = known
        self._spent = 0
        self._paid: Final[Known] = {}
        self._schemes: Final[dict[Path, list[Scheme]]] = {}
        self._trials: Final[dict[tuple[int, ...], Trial]] = {}

    def at_best(self, paths: list[Path]) -> float:
        """No scheme can work for a higher `min_fidelity`."""
        return max([scheme.at_best() for path in paths for scheme in self._on(path)], default=0.0)

    def quickest(self, paths: list[Path]) -> Trial | None:
        """Of the few that the formula favours."""
        least = self._requirements.min_fidelity
        front = _front(sorted([each for path in paths for each in self._on(path)], key=_gap), _expected)
        hopeful = [scheme for scheme in front if scheme.hope > least]
        likely = len([scheme for scheme in hopeful if scheme.state.fidelity() <= least])
        working: list[Trial] = []
        for scheme in dict.fromkeys(hopeful[max(likely - 1, 0) :][:_QUICKEST] + front[-_CLEANEST:]):
            setup = _Setup(scheme, scheme.memories(), FOREVER, False)
            if scheme.at_best() > least and (trial := self._working(setup)) is not None:
                working.append(trial)
                if trial.share >= ENOUGH:
                    break
        return max(working, key=lambda trial: trial.rate) if working else None

    def any(self, paths: list[Path], unpurified: float) -> Trial | None:
        """The first that works. The rehearsals come in the same order for every fidelity above `unpurified`."""
        self.reaches = min(unpurified, self._requirements.min_fidelity)
        for scheme, look in self._in_order(paths, _gap):
            if (setup := self._tuned(scheme, _sizes(scheme), look, False)) is not None:
                patient = _Setup(scheme, setup.memories, setup.cutoff, False)  # wastes fewer halves
                return self._working(patient) or self._working(setup)
        return None

    def soonest(
        self, paths: list[Path], time: Callable[[Scheme, list[int]], float], best: Trial | None
    ) -> Trial | None:
        """The one that works and takes the least time with its memories, if that is not `best`."""
        least = inf if best is None else time(best.scheme, best.memories)
        timed: dict[Scheme, list[tuple[float, list[int]]]] = {}
        for scheme, look in self._in_order(paths, lambda scheme: time(scheme, scheme.memories())):
            if scheme not in timed:
                timed[scheme] = sorted([(time(scheme, each), each) for each in _sizes(scheme)])
            quicker = [memories for takes, memories in timed[scheme] if takes < least]
            if (setup := self._tuned(scheme, quicker, look, True)) is not None:
                best, least = self._working(setup), time(scheme, setup.memories)
        return best

    def again(self, trial: Trial) -> Trial:
        """One of another search, for this one's deadline."""
        scheme = Scheme(self._tree(trial.scheme.tree.path), trial.scheme.rounds, trial.scheme.latency)
        return Trial(scheme, trial.memories, trial.limit, trial.hasty)

    def _in_order(self, paths: list[Path], time: Callable[[Scheme], float]) -> list[tuple[Scheme, _Look]]:
        """First those that no quicker one on their route beats, if nothing waits or as the formula has it.

        Those may all fail in a rehearsal, so the others get what is left of the budget.
        """
        found: list[Scheme] = []
        for path in paths:
            by_time = sorted(self._on(path), key=time)
            found += dict.fromkeys(_front(by_time, _expected) + _front(by_time, Scheme.at_best))
        beaten = [scheme for path in paths for scheme in self._on(path) if scheme not in found]
        groups = [sorted(group, key=_promise, reverse=True) for group in (found, beaten)]
        return [(scheme, look) for group in groups for look in _LOOKS for scheme in group]

    def _tuned(self, scheme: Scheme, sizes: list[list[int]], look: _Look, must_work: bool) -> _Setup | None:
        """One that works. It is hasty, as it would be if the memories faded sooner, which spares a pair a crossing."""
        for at, memories in enumerate(sizes):
            cutoff = FOREVER if memories not in sizes[:at] else 0
            while cutoff and self._spent < _BUDGET and scheme.at_best() > (aim := self._aim(must_work)):
                setup = _Setup(scheme, memories, cutoff, True)
                outcome = self._counted(setup, look.pairs)
                if look.pairs == PAIRS or outcome.reaches > aim:
                    reaches = self._counted(setup, PAIRS).reaches
                    self.reaches = max(self.reaches, reaches)
                    if reaches > self._requirements.min_fidelity:
                        return setup
                shorter = look.every_cutoff or outcome.best > aim
                cutoff = outcome.next_cutoff if shorter and not is_prescribed(self._network) else 0
        return None

    def _aim(self, must_work: bool) -> float:
        return self._requirements.min_fidelity if must_work else self.reaches + _GAIN * (1 - self.reaches)

    def _working(self, setup: _Setup) -> Trial | None:
        if self._outcome(setup, PAIRS).reaches <= self._requirements.min_fidelity:
            return None
        return self._trials.get(setup.key(PAIRS)) or setup.rehearsed(PAIRS)

    def _counted(self, setup: _Setup, pairs: int) -> Outcome:
        key = setup.key(pairs)
        if key not in self._paid:
            self._paid[key] = self._outcome(setup, pairs)
            self._spent += self._paid[key].events + _SETTING_UP
        return self._paid[key]

    def _outcome(self, setup: _Setup, pairs: int) -> Outcome:
        key, known = setup.key(pairs), self._known
        if key not in known:
            if len(known) >= _MOST_KNOWN:
                known.clear()
            trial = self._trials[key] = setup.rehearsed(pairs)
            known[key] = Outcome(trial.reaches, trial.best, trial.next_cutoff(), trial.events)
        return known[key]

    def _on(self, path: Path) -> list[Scheme]:
        """A relay whose own policy waits for a longer segment could wait for ever."""
        if path not in self._schemes:
            self._schemes[path] = schemes(self._tree(path), not self._network.scenario.protocol.policy)
        return self._schemes[path]

    def _tree(self, path: Path) -> Tree:
        return Tree(self._network, path, self._requirements, nesting.doubling(list(range(len(path))))[0])
