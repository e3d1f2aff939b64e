"""Other routes for a pair's last message, which go round the relays that are most likely to lose it.

A relay's *risk* is about how long it has in which to die, after the other end is sure to hear and before the message
passes. A route's risk is that of the relays that it shares with the first route.
"""

from itertools import accumulate

from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.routes import Router

Risks = dict[int, float]


def risks_along(network: Network, path: Path) -> Risks:
    delays = accumulate([span.out for span in network.along(path[:-1])])
    return {relay: delay + 1.0 for relay, delay in zip(path[1:-1], delays, strict=True)}


def risk_of(path: Path, risks: Risks) -> float:
    return sum([risks.get(node, 0.0) for node in path])


def left_by(path: Path, risks: Risks) -> Risks:
    """The risks that a copy by this path does not remove."""
    return {relay: risk for relay, risk in risks.items() if relay in path}


def backup_routes(
    network: Network, router: Router, first: Path, risks: Risks, limits: tuple[int, int], avoid: Avoid
) -> list[Path]:
    """Paths with the same ends and less risk, the safest first: the best for each limit on the delay in this range.

    Relays take tolls in proportion to their risks. At the price at which two paths cost the same, a search finds
    one that lies between them, if there is one that costs less.
    """

    def cheapest(price: float) -> Path:
        tolls = {relay: price * risk for relay, risk in risks.items()}
        return router.fastest_with_tolls(first[0], first[-1], tolls, avoid) or first

    slack = limits[1] - network.crossing(first)
    if slack < 0 or not risks:
        return []
    found: dict[Path, float] = {}
    gaps = [(first, cheapest((slack + 1) / min(risks.values())))]
    while gaps:
        quick, safe = gaps.pop()
        high, low = risk_of(quick, risks), risk_of(safe, risks)
        sooner, later = network.crossing(quick), network.crossing(safe)
        if low < high and later <= limits[1]:
            found[safe] = low
        if low < high and sooner <= limits[1] and later > max(limits[0], sooner):
            between = cheapest((later - sooner) / (high - low))
            if low < risk_of(between, risks) < high:
                gaps += [(quick, between), (between, safe)]
    return sorted(found, key=lambda path: found[path])


def confirm_backups(network: Network, router: Router, first: Path, avoid: Avoid) -> list[Path]:
    """Each is quicker and less safe than the one before."""
    longest = network.lifetime - network.crossing(first) // 2  # the commit has had to come first
    return backup_routes(network, router, first, risks_along(network, first), (0, longest), avoid)
