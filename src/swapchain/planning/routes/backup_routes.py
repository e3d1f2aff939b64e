"""Other routes for a pair's last message, which go round the relays that are most likely to lose it.

A relay's *risk* is about how long it has in which to die, after the other end is sure to hear and before the message
passes. A route's risk is that of the relays that it shares with the first route.
"""

from itertools import accumulate

from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.routes.router import Router

Risks = dict[int, float]


def risks_along(network: Network, path: Path) -> Risks:
    delays = accumulate([span.out for span in network.along(path[:-1])])
    return {relay: delay + 1.0 for relay, delay in zip(path[1:-1], delays, strict=True)}


def risk_of(path: Path, risks: Risks) -> float:
    return sum([risks.get(node, 0.0) for node in path])


def backup_route(
    network: Network, router: Router, first: Path, risks: Risks, limit: int, avoid: Avoid
) -> Path:
    """A path with the same ends and as little risk as the limit on its delay allows. It may be the first.

    Relays get penalties in proportion to their risks. At the price at which two paths cost the same, a search finds
    one that lies between them, if there is one that costs less.
    """

    def cheapest(price: float) -> Path:
        penalties = {relay: price * risk for relay, risk in risks.items()}
        return router.fastest_with_penalties(first[0], first[-1], penalties, avoid) or first

    slack = limit - network.crossing(first)
    if slack < 0 or not risks:
        return first
    quick, safe = first, cheapest((slack + 1) / min(risks.values()))
    while network.crossing(safe) > limit:
        high, low = risk_of(quick, risks), risk_of(safe, risks)
        if low >= high:
            return quick
        between = cheapest((network.crossing(safe) - network.crossing(quick)) / (high - low))
        if not low < risk_of(between, risks) < high:
            return quick
        quick, safe = (between, safe) if network.crossing(between) <= limit else (quick, between)
    return safe


def disjoint_route(router: Router, first: Path, avoid: Avoid) -> Path:
    """The quickest path between the same nodes that shares no relay with the first. Empty if there is none."""
    if len(first) < 3:
        return ()
    path = router.fastest(
        first[0], first[-1], avoid | {(first[i - 1], first[i]) for i in range(1, len(first) - 1)}
    )
    return path if set(path).isdisjoint(first[1:-1]) else ()
