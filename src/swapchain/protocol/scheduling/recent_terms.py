"""The route sets that served the latest terms of requests, by peer. Asking the planner again costs far more."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.request_terms import RequestTerms
from swapchain.protocol.scheduling.chain_routes import ChainRouteSet

_KEPT: Final = 8  # for each peer


def _packed(request: RequestTerms) -> i64:
    return request.hold << 3 | i64(request.measure) << 2 | i64(request.confirmed) << 1 | i64(request.mine)


@final
class _Served:
    def __init__(self, request: RequestTerms, allowed: i64, route_set: ChainRouteSet) -> None:
        self.terms: Final = _packed(request)
        self.min_fidelity: Final = request.min_fidelity
        self.allowed = allowed  # any more time is ample too
        self.route_set: Final = route_set
        self.next: _Served | None = None  # for the same peer

    def is_like(self, request: RequestTerms) -> bool:
        return self.terms == _packed(request) and self.min_fidelity == request.min_fidelity


@final
class RecentTerms:
    def __init__(self) -> None:
        self._first: Final = IdentityMap[_Served]()

    def find(self, request: RequestTerms, allowed: i64) -> ChainRouteSet | None:
        served = self._first.get(request.peer)
        while served is not None and not served.is_like(request):
            served = served.next
        return served.route_set if served is not None and allowed >= served.allowed else None

    def add(self, request: RequestTerms, allowed: i64, route_set: ChainRouteSet) -> None:
        """Only for the set that a request with no deadline would get."""
        served, last, kept = self._first.get(request.peer), None, 0
        while served is not None:
            if served.is_like(request):
                served.allowed = allowed
                return
            served, last, kept = served.next, served, kept + 1
        if last is None or kept == _KEPT:
            self._first[request.peer] = _Served(request, allowed, route_set)
        else:
            last.next = _Served(request, allowed, route_set)
