"""What a refusal for fidelity says of purification. That takes a search, so it waits until somebody reads it."""

from math import ceil
from typing import Final

from swapchain.planning.network import Network, Path
from swapchain.planning.purification.search import Known, SchemeSearch
from swapchain.planning.timetables.timing import Requirements


class Shortfall:
    """`easier` is that of an easier request, if this one was refused because that was.

    `paid` is that of the search that failed.
    """

    def __init__(
        self, network: Network, requirements: Requirements, paths: list[Path], unpurified: float, known: Known,
        easier: "Shortfall | None", paid: dict[tuple[int, ...], int],
    ) -> None:  # fmt: skip
        self._network: Final = network
        self._requirements: Final = requirements
        self._paths: Final = paths
        self._unpurified: Final = unpurified
        self._known: Final = known
        self._easier: Final = easier
        self._paid: Final = paid
        self._figures: tuple[float, float] | None = None

    def figures(self) -> tuple[float, float]:
        """The highest `min_fidelity` that would be served, and one that no scheme can pass."""
        if self._figures is None:
            search = SchemeSearch(self._network, self._requirements, self._known)
            most = 1.0 if self._easier is None else self._easier.figures()[0]
            reaches = search.most(self._paths, self._unpurified, self._paid)
            self._figures = min(reaches, most), search.at_best(self._paths)
        return self._figures

    def words(self) -> str:
        """The figure is rounded down, so that a request for it is served."""
        reaches, at_best = self.figures()
        reaches = (ceil(reaches * 10_000) - 1) / 10_000
        words = (
            "; none of the planner's schemes of purification would give that, even if no segment ever waited"
        )
        if at_best > self._requirements.min_fidelity:
            words = (
                "; no scheme of purification that was tried gives that, which does not prove that none could"
            )
        if reaches > self._unpurified:
            return f"{words}; with purification it could ask for {reaches:.4f}"
        return words if at_best > self._unpurified else ""
