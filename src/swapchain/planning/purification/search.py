"""Finds a scheme that reaches a fidelity.

The formula ranks the schemes of the likeliest routes, and a few are rehearsed. If none works, the request is not yet
refused. Each route's schemes that could reach the fidelity are then rehearsed, also with fewer memories and with
cut-offs, since many memories or lasting ones can leave segments waiting for longer.
"""

from collections.abc import Callable
from typing import Final

from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.plan import is_prescribed
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.network import Network, Path
from swapchain.planning.orders import ORDERS
from swapchain.planning.purification.route import ENOUGH, Trial
from swapchain.planning.purification.schemes import Scheme, Tree, schemes
from swapchain.planning.timetables.timing import Requirements

_QUICKEST: Final = 4  # schemes that are rehearsed for their rates
_CLEANEST: Final = 2  # and for their fidelities
_SIZES: Final = (1, 2, 4)  # times the fewest memories
_NOTED: Final = 0.05  # of what a refusal's figure lacks of 1. A scheme that could gain no more is left out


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


class SchemeSearch:
    """`reaches` is the highest `min_fidelity` for which a rehearsed scheme would work, or else `unpurified`."""

    def __init__(self, network: Network, requirements: Requirements, unpurified: float) -> None:
        self.reaches = unpurified
        self._network: Final = network
        self._requirements: Final = requirements
        self._schemes: Final[dict[Path, list[Scheme]]] = {}

    def quickest(self, paths: list[Path]) -> Trial | None:
        """Of the few that the formula favours."""
        least = self._requirements.min_fidelity
        front = _front(self._on(paths), _expected)
        hopeful = [scheme for scheme in front if scheme.hope > least]
        likely = len([scheme for scheme in hopeful if scheme.state.fidelity() <= least])
        trials: list[Trial] = []
        for scheme in dict.fromkeys(
            hopeful[max(likely - 1, 0) :][:_QUICKEST]
            + [each for each in front[-_CLEANEST:] if each.at_best() > self.reaches]
        ):
            trials.append(self._rehearsed(scheme, scheme.memories(), FOREVER))
            if trials[-1].works and trials[-1].share >= ENOUGH:
                break
        working = [trial for trial in trials if trial.works]
        return max(working, key=lambda trial: trial.rate) if working else None

    def any(self, paths: list[Path]) -> Trial | None:
        """The first that works, of all that might. The others matter only to the figure in the refusal."""
        least = self._requirements.min_fidelity
        for path in paths:
            for scheme in self._unbeaten([path]):
                if scheme.at_best() > least and (trial := self._tuned(scheme, least)) is not None:
                    return trial
        for scheme in self._unbeaten(paths):
            if least >= scheme.at_best() > (aim := self.reaches + _NOTED * (1 - self.reaches)):
                self._tuned(scheme, aim)
        return None

    def _unbeaten(self, paths: list[Path]) -> list[Scheme]:
        """Those that no quicker one beats, both if nothing waits and as the formula has it. Quickest first."""
        found = self._on(paths)
        unbeaten = _front(found, _expected) + _front(found, lambda scheme: scheme.at_best())
        return [scheme for scheme in found if scheme in unbeaten]

    def _tuned(self, scheme: Scheme, aim: float) -> Trial | None:
        """A cut-off only picks out the best pairs, so it needs some that are good enough."""
        sizes = [scheme.memories()]
        sizes += [[times * each for each in scheme.fewest] for times in _SIZES if scheme.fits(times)]
        for at, memories in enumerate(sizes):
            cutoff = FOREVER if memories not in sizes[:at] else 0
            while cutoff:
                trial = self._rehearsed(scheme, memories, cutoff)
                if trial.works:
                    return trial
                cutoff = trial.next_cutoff() if trial.best > aim and not is_prescribed(self._network) else 0
        return None

    def _rehearsed(self, scheme: Scheme, memories: list[int], cutoff: int) -> Trial:
        trial = Trial(scheme, memories, cutoff)
        self.reaches = max(self.reaches, trial.reaches)
        return trial

    def _on(self, paths: list[Path]) -> list[Scheme]:
        """Quickest first. A relay whose own policy waits for a longer segment could wait for ever."""
        network, found = self._network, list[Scheme]()
        for path in paths:
            if path not in self._schemes:
                tree = Tree(network, path, self._requirements, nesting.doubling(list(range(len(path))))[0])
                self._schemes[path] = schemes(tree, not network.scenario.protocol.policy)
            found += self._schemes[path]
        return sorted(found, key=lambda scheme: scheme.gap)
