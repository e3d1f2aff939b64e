"""What follows from the circuits that one queue has open. Each of its events asks, and they change far more seldom."""

from math import fsum
from typing import Final, final

from mypy_extensions import i64

from swapchain.planning.booking.route import Route
from swapchain.planning.circuits.plan import CircuitPlan
from swapchain.planning.network import Network, Path


def meet(path: Path, other: Path) -> bool:
    return path == other or not set(path[1:-1]).isdisjoint(other)


@final
class OpenCircuits:
    """Takes the route, plan and end of each, in the order of their bookings."""

    def __init__(self, network: Network, circuits: list[tuple[Route, CircuitPlan, int]]) -> None:
        self.any: Final = bool(circuits)
        self.last_pairs = 0.0  # that the last one is good for
        self.coming = 0.0  # the pairs that they give in the time that it takes to replace the last one
        if circuits:
            last = circuits[-1][1]
            table, rates = last.table, {route: plan.rate for route, plan, _ in circuits}
            self.last_pairs = last.rate * table.length
            self.coming = fsum(rates.values()) * (2 * table.lead + network.late_after + table.drain)
        self._room_from: Final[i64] = _room_at_sites(network, circuits)
        self.all_over: Final[i64] = max([int(self._room_from)] + [end for _, _, end in circuits])
        self._ends: Final = [(route.nodes, end) for route, _, end in circuits]

    def room_from(self, path: Path) -> i64:
        """When a circuit on this path would share no relay with these, and find memories at both sites."""
        free = self._room_from
        for other, end in self._ends:
            if meet(path, other):
                free = max(free, i64(end))
        return free


def _room_at_sites(network: Network, circuits: list[tuple[Route, CircuitPlan, int]]) -> int:
    """When so many of these circuits have ended that both sites have memories for one more like them."""
    memories, first, last = network.memories, 0.0, 0.0
    for route, plan, end in sorted(circuits, key=lambda circuit: -circuit[2]):
        here, there = plan.at_ends
        first, last = first + here, last + there
        if first + here > memories[route.nodes[0]] or last + there > memories[route.nodes[-1]]:
            return end
    return 0
