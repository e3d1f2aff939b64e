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
        self._reaches: float | None = None

    def reaches(self) -> float:
        """The highest `min_fidelity` for which the search found a scheme."""
        if self._reaches is None:
            search = SchemeSearch(self._network, self._requirements, self._known)
            most = 1.0 if self._easier is None else self._easier.reaches()
            self._reaches = min(search.most(self._paths, self._unpurified, self._paid), most)
        return self._reaches

    def words(self) -> str:
        """The figure is rounded down, so that a request for it is served."""
        reaches = (ceil(self.reaches() * 10_000) - 1) / 10_000
        return f"; with purification it could ask for {reaches:.4f}" if reaches > self._unpurified else ""
