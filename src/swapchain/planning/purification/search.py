"""Finds a scheme that reaches a fidelity.

Whether a request is served is decided by candidates that owe nothing to when the memories fade: each route's schemes,
each rehearsed on a series of imagined memories. Of a rehearsal's pairs, those count for which the real memories would
have lasted too. A later fade adds to the candidates and to their pairs, and takes none away. Only then are a few
schemes rehearsed on the real memories, in the hope of a better rate.

A site stands still while it plans, so the rehearsals have a budget. It counts their events, also of those that are
remembered, so that no answer depends on the machine or on what was asked before.
"""

from collections.abc import Callable
from typing import Final, NamedTuple

from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.plan import is_prescribed
from swapchain.planning.circuits.soonest import USUAL, by_circuit
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.network import Network, Path
from swapchain.planning.orders import ORDERS
from swapchain.planning.purification.imitation import can_last, imagined_lifetimes, stretched
from swapchain.planning.purification.route import ENOUGH, FEWEST, PAIRS, Trial
from swapchain.planning.purification.schemes import Scheme, schemes
from swapchain.planning.purification.tree import Tree
from swapchain.planning.timetables.timing import Requirements

_QUICKEST: Final = 4  # schemes that are rehearsed for their rates
_CLEANEST: Final = 2  # and for their fidelities
_BUDGET: Final = 500_000  # events
_SETTING_UP: Final = 200  # a rehearsal counts as so many events more
_KEPT_RATE: Final = 2 / 3  # of a scheme's rate. If slower links leave less, another may well be quicker
_MOST_KNOWN: Final = 8192  # rehearsals that are remembered


class Outcome(NamedTuple):
    """What a rehearsal shows whatever the `min_fidelity` and the deadline."""

    reaches: float
    worst: float
    best: float
    pairs: int
    events: int


Known = dict[tuple[int, ...], Outcome]


class _Setup(NamedTuple):
    scheme: Scheme
    memories: list[int]
    lifetimes: list[int]
    hasty: bool

    def rehearsed(self, pairs: int) -> Trial:
        return Trial(self.scheme, self.memories, self.lifetimes, self.hasty, pairs)

    def key(self, pairs: int) -> tuple[int, ...]:
        """All that its outcome depends on."""
        tree, terms = self.scheme.tree, self.scheme.tree.requirements
        first = [terms.grade, terms.hold, terms.confirms[0], terms.confirms[1], int(self.hasty), pairs]
        slowed = tree.network.slowed_along(tree.path)
        first += [
            *tree.network.window_along(tree.path),
            len(slowed),
            *[number for link in slowed for number in link],
        ]
        rotations = [rotation for each in self.scheme.rotations for rotation in each]
        return tuple(
            first + list(tree.path) + self.scheme.rounds + rotations + self.memories + self.lifetimes
        )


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


def _front(by_time: list[Scheme], fidelity: Callable[[Scheme], float]) -> list[Scheme]:
    """Each is slower and better than the last."""
    front: list[Scheme] = []
    for scheme in by_time:
        if not front or fidelity(scheme) > fidelity(front[-1]):
            front.append(scheme)
    return front


def _promise(scheme: Scheme) -> float:
    """The formula's fidelity, less what the hold and the margin take."""
    return _expected(scheme) + scheme.at_best() - scheme.hope


def _gap(scheme: Scheme) -> float:
    return scheme.gap


def _latency(scheme: Scheme) -> int:
    return scheme.latency


def _sizes(scheme: Scheme) -> list[list[int]]:
    """A first pair may come sooner with more memories than a stream of them can keep busy."""
    usual = scheme.memories()
    times = max([times for times in (1, 2, 4) if scheme.fits(times)])
    wide = [times * each for each in scheme.fewest]
    return [usual, wide] if any([each > usual[half] for half, each in enumerate(wide)]) else [usual]


class SchemeSearch:
    def __init__(self, network: Network, requirements: Requirements, known: Known) -> None:
        self._network: Final = network
        self._requirements: Final = requirements
        self._least: Final = requirements.min_fidelity
        self._known: Final = known
        self.paid: Final[
            dict[tuple[int, ...], int]
        ] = {}  # the events of each rehearsal that has been counted
        self._most_paid = FOREVER
        self._spent = 0
        self._schemes: Final[dict[Path, list[Scheme]]] = {}
        self._trials: Final[dict[tuple[int, ...], Trial]] = {}

    def best(self, likely: list[Path], paths: list[Path]) -> Trial | None:
        """None if no candidate works on any of `paths`. Only the `likely` ones are searched for a better rate."""
        setup = self._easy(likely)
        for scheme in self._candidates(paths) if setup is None else []:
            if (setup := self._tuned(scheme, scheme.memories(), self._least, False)[1]) is not None:
                break
        if setup is None:
            return None
        quickest = self._quickest(likely)
        if quickest is not None and quickest.share >= ENOUGH:
            return quickest
        imitating = self._on_real_memories(setup)
        return quickest if quickest is not None and quickest.rate > imitating.rate else imitating

    def most(self, paths: list[Path], unpurified: float, paid: dict[tuple[int, ...], int]) -> float:
        """`best` finds a scheme for any `min_fidelity` between `unpurified` and this.

        It adds only a little to the rehearsals that a search before it has `paid` for.
        """
        reaches = unpurified
        self.paid.update(paid)
        self._most_paid = max(sum(paid.values()) + _BUDGET // 4, _BUDGET)
        for scheme in self._candidates(paths):
            reaches = self._tuned(scheme, scheme.memories(), reaches, True)[0]
        return reaches

    def soonest(self, paths: list[Path], asker: int, best: Trial | None) -> Trial | None:
        """The one that usually gives a first pair soonest, if that is not `best`."""
        self._spent = _BUDGET // 2  # it comes on top of the search for `best`
        hopeful = [
            each for each in self._candidates(paths) if each.at_best() > self._least and can_last(each)
        ]
        options = [(scheme, memories) for scheme in hopeful for memories in _sizes(scheme)]
        bounds = [by_circuit(scheme.timing(memories), asker, USUAL) for scheme, memories in options]
        for at in sorted(range(len(options)), key=lambda at: bounds[at]):
            least = FOREVER if best is None else best.first.time(asker, USUAL)
            if bounds[at] >= least:
                break
            scheme, memories = options[at]
            if (setup := self._tuned(scheme, memories, self._least, False)[1]) is not None:
                first = self._trial(setup, FEWEST).first
                if best is None or first.usually_within(asker, least):
                    trial = self._on_real_memories(setup)
                    best = trial if trial.first.time(asker, USUAL) < least else best
                    self._spent += trial.events + trial.first.events
                self._spent += first.events
        return best

    def again(self, trial: Trial) -> Trial:
        """One of another search, for this one's deadline."""
        scheme = Scheme(self._tree(trial.scheme.tree.path), trial.scheme.rotations, trial.scheme.latency)
        return Trial(scheme, trial.memories, trial.imagined, trial.hasty)

    def retimed(self, trial: Trial) -> Trial | None:
        """One that was found with quicker links, rehearsed on these. None if it is no longer good enough."""
        old = trial.scheme
        same = [each for each in self._on(old.tree.path) if each.rounds == old.rounds and can_last(each)]
        if not same:
            return None
        scheme = ([each for each in same if each.rotations == old.rotations] or same)[0]
        new = Trial(scheme, trial.memories, stretched(trial.imagined, old, scheme), trial.hasty)
        return new if new.works and new.rate >= _KEPT_RATE * trial.rate else None

    def _candidates(self, paths: list[Path]) -> list[Scheme]:
        """The most promising first, but those that a quicker one on their route beats come last."""
        found: list[Scheme] = []
        rest: list[Scheme] = []
        for path in paths:
            by_latency = sorted(self._on(path), key=_latency)
            front = dict.fromkeys(_front(by_latency, _expected) + _front(by_latency, Scheme.at_best))
            found += front
            rest += [each for each in by_latency if each not in front]
        return sorted(found, key=_promise, reverse=True) + sorted(rest, key=_promise, reverse=True)

    def _easy(self, paths: list[Path]) -> _Setup | None:
        """Most requests are settled by the cheapest candidate that the formula favours. It takes none of the budget."""
        favoured = [
            each for each in self._candidates(paths) if _promise(each) > self._least and can_last(each)
        ]
        if not favoured:
            return None
        scheme = min(favoured, key=_gap)
        setup = self._tuned(scheme, scheme.memories(), self._least, False)[1]
        self._spent = 0
        return setup

    def _tuned(
        self, scheme: Scheme, memories: list[int], aim: float, thorough: bool
    ) -> tuple[float, _Setup | None]:
        """The first setup that reaches more than `aim`, or if `thorough` the best, and what it reaches.

        It is hasty, as it would be if the memories faded sooner, which spares a pair a crossing.
        """
        found, bound = None, scheme.at_best()
        for lifetimes in (
            self._lifetimes(scheme) if bound > aim and self._has_budget() and can_last(scheme) else []
        ):
            setup = _Setup(scheme, memories, lifetimes, True)
            first = self._counted(setup, FEWEST)
            if not first.pairs:  # shorter waits would give no pair either
                break
            reaches = first.worst
            if first.best > aim and (thorough or reaches <= aim):
                reaches = max(reaches, min(first.best, self._counted(setup, PAIRS).reaches))
            if min(reaches, bound) > aim:
                aim, found = min(reaches, bound), setup
            if (found is not None and not thorough) or aim >= bound or not self._has_budget():
                break
        return aim, found

    def _has_budget(self) -> bool:
        return self._spent < _BUDGET and sum(self.paid.values()) < self._most_paid

    def _lifetimes(self, scheme: Scheme) -> list[list[int]]:
        """A scenario's own policy or cut-off says alone when to discard."""
        return [scheme.tree.lifetimes] if is_prescribed(self._network) else imagined_lifetimes(scheme)

    def _on_real_memories(self, setup: _Setup) -> Trial:
        """No node waits for longer than it can, which frees memories. A patient sequencer wastes fewer halves."""
        scheme, real = setup.scheme, setup.scheme.tree.lifetimes
        lifetimes = [min(each, real[place]) for place, each in enumerate(setup.lifetimes)]
        for hasty in (False, True):
            if (trial := self._working(_Setup(scheme, setup.memories, lifetimes, hasty))) is not None:
                return trial
        return self._trial(setup, PAIRS)

    def _quickest(self, paths: list[Path]) -> Trial | None:
        """Of the few that the formula favours, on the real memories."""
        usable = [each for path in paths for each in self._on(path) if can_last(each)]
        front = _front(sorted(usable, key=_gap), _expected)
        hopeful = [scheme for scheme in front if scheme.hope > self._least]
        likely = len([scheme for scheme in hopeful if _expected(scheme) <= self._least])
        working: list[Trial] = []
        for scheme in dict.fromkeys(hopeful[max(likely - 1, 0) :][:_QUICKEST] + front[-_CLEANEST:]):
            setup = _Setup(scheme, scheme.memories(), scheme.tree.lifetimes, False)
            if scheme.at_best() > self._least and (trial := self._working(setup)) is not None:
                working.append(trial)
                if trial.share >= ENOUGH:
                    break
        return max(working, key=lambda trial: trial.rate) if working else None

    def _working(self, setup: _Setup) -> Trial | None:
        if self._outcome(setup, PAIRS).reaches <= self._least:
            return None
        return self._trial(setup, PAIRS)

    def _trial(self, setup: _Setup, pairs: int) -> Trial:
        return self._trials.get(setup.key(pairs)) or setup.rehearsed(pairs)

    def _counted(self, setup: _Setup, pairs: int) -> Outcome:
        outcome = self._outcome(setup, pairs)
        self._spent += outcome.events + _SETTING_UP
        self.paid[setup.key(pairs)] = outcome.events
        return outcome

    def _outcome(self, setup: _Setup, pairs: int) -> Outcome:
        key, known = setup.key(pairs), self._known
        if key not in known:
            if len(known) >= _MOST_KNOWN:
                known.clear()
            trial = self._trials[key] = setup.rehearsed(pairs)
            known[key] = Outcome(trial.reaches, trial.worst, trial.best, trial.pairs, trial.events)
        return known[key]

    def _on(self, path: Path) -> list[Scheme]:
        """A relay whose own policy waits for a longer segment could wait for ever."""
        if path not in self._schemes:
            self._schemes[path] = schemes(self._tree(path), not self._network.scenario.protocol.policy)
        return self._schemes[path]

    def _tree(self, path: Path) -> Tree:
        return Tree(self._network, path, self._requirements, nesting.doubling(list(range(len(path))))[0])
