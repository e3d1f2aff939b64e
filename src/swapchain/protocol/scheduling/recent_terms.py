"""The route sets that served the latest terms of requests, by peer. Asking the planner again costs far more."""

from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.protocol.scheduling.chain_routes import ChainRouteSet

_KEPT: Final = 8


class _Served:
    def __init__(self, terms: i64, min_fidelity: float, allowed: i64, route_set: ChainRouteSet) -> None:
        self.terms: Final = terms
        self.min_fidelity: Final = min_fidelity
        self.allowed = allowed  # any more time is ample too
        self.route_set: Final = route_set


def packed_terms(hold: i64, measure: bool, confirmed: bool, asked_here: bool) -> i64:
    return hold << 3 | i64(measure) << 2 | i64(confirmed) << 1 | i64(asked_here)


class RecentTerms:
    def __init__(self) -> None:
        self._served = vec[_Served]()

    def find(self, terms: i64, min_fidelity: float, allowed: i64) -> ChainRouteSet | None:
        for served in self._served:
            if served.terms == terms and served.min_fidelity == min_fidelity and allowed >= served.allowed:
                return served.route_set
        return None

    def add(self, terms: i64, min_fidelity: float, allowed: i64, route_set: ChainRouteSet) -> None:
        """Only for the set that a request with no deadline would get."""
        for served in self._served:
            if served.terms == terms and served.min_fidelity == min_fidelity:
                served.allowed = allowed
                return
        kept = self._served if len(self._served) < _KEPT else vec[_Served]()
        self._served = append(kept, _Served(terms, min_fidelity, allowed, route_set))
