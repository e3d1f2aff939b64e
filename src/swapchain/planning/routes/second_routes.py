"""Second routes for a `leased` pair's commits, so that one dead relay cannot leave it open at one end only.

A lease runs well past the time at which the pair opens, so a copy that comes later costs no memory time. Where a route
that shares no relay with the first would be too slow, the copy goes round the relays that are most likely to lose it.
"""

from msgspec.structs import replace

from swapchain.formats.entries import LEASED
from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.routes.backup_routes import Risks, backup_route, risk_of, risks_along
from swapchain.planning.routes.router import Router
from swapchain.planning.timetables.table import Timetable


def leases_meet(network: Network, table: Timetable, place: int) -> int:
    """When both leases have reached a node of the route, at the latest."""
    nodes, latest = table.nodes, table.ready[place]
    for step in (-1, 1):
        delay = 0
        for i in range(place + step, len(nodes) if step > 0 else -1, step):
            delay += network.spans[nodes[i]][nodes[i - step]].out + network.jitter
            latest = max(latest, table.ready[i] + delay)
    return latest


def with_second_routes(network: Network, router: Router, table: Timetable, avoid: Avoid) -> Timetable:
    """Add another way for the commit to each end. The ends of a `confirmed` pair copy their confirms instead."""
    if table.grade != LEASED:
        return table
    second_routes: list[Path] = []
    for end in range(2):
        far = table.commit_points[1 - end]
        first = table.nodes[far:] if end else table.nodes[far::-1]
        risks = risks_along(network, first)
        if second_route := _safest(network, router, table, first, risks, avoid):
            second_routes.append(_from_fork(second_route, first))
    return replace(table, second_routes=tuple(second_routes))


def _safest(
    network: Network, router: Router, table: Timetable, first: Path, risks: Risks, avoid: Avoid
) -> Path:
    """A copy starts at the further commit point if it can, since the nearer may die once the other commit has left."""
    best: Path = ()
    least = risk_of(first, risks)
    # The latest time at which the end can open, however the two clocks differ.
    latest = table.expires - 3 * network.clock_error - 1
    for skipped in range(table.commit_points[1] - table.commit_points[0] + 1):
        commit_point = first[skipped]
        if least > 0 and commit_point in table.nodes[1:-1]:
            leaves = leases_meet(network, table, table.nodes.index(commit_point))
            route = backup_route(network, router, first[skipped:], risks, latest - leaves, avoid)
            if route != first[skipped:] and risk_of(route, risks) < least:
                best, least = route, risk_of(route, risks)
    return best


def _from_fork(second_route: Path, first: Path) -> Path:
    """Every relay past a commit point has both leases, so a copy need not start before the two routes fork."""
    while second_route[1] == first[first.index(second_route[0]) + 1]:
        second_route = second_route[1:]
    return second_route
