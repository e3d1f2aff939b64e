"""Says in words why the planner has no route for a request."""

from collections import deque
from collections.abc import Callable
from math import ceil
from typing import Final

from swapchain.formats.entries import LOW_FIDELITY, TOO_FAR
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.network import Network, Path
from swapchain.planning.timetables.plan import Plan

_PARTS: Final = 10_000  # a note gives a fidelity in whole parts of so many


def decimals_to_tell_apart(first: float, second: float, fewest: int) -> int:
    """How many decimals show that two figures differ, if they do by more than a rounding error."""
    for decimals in range(fewest, 10):
        if f"{first:.{decimals}f}" != f"{second:.{decimals}f}":
            return decimals
    return fewest


def too_far_note(network: Network, nearest: Plan) -> str:
    needed, available = nearest.needed / 1000, (nearest.needed + nearest.slack) / 1000
    decimals = decimals_to_tell_apart(needed, available, 1)
    return (
        f"the best route {_between(network, nearest.table.nodes)} needs a memory to last {needed:.{decimals}f} ms, "
        f"and {available:.{decimals}f} ms are available"
    )


def _highest_served(below: float, serves: Callable[[float], bool]) -> float | None:
    """A `min_fidelity` that has been seen to be served, exactly as a note prints it. It is seldom far `below`."""
    refused, step = ceil(below * _PARTS), 1
    while not serves((served := max(refused - step, 0)) / _PARTS):
        if not served:
            return None
        refused, step = served, 4 * step
    while refused - served > 1:
        middle = (refused + served) // 2
        served, refused = (middle, refused) if serves(middle / _PARTS) else (served, middle)
    return served / _PARTS


def _gives(fidelity: float | None, least: float) -> str:
    if fidelity is None:
        return "gives no pair, whatever min_fidelity is"
    decimals = max(len(f"{least:.9f}".rstrip("0")) - 2, 4)
    return f"gives fidelity {fidelity:.4f}, and min_fidelity asks for more than {least:.{decimals}f}"


def too_noisy_note(network: Network, nearest: Plan, spare_storage: float) -> str:
    noise, asked = nearest.noise, nearest.requirements
    stored = noise.most_stored(asked.min_werner) - spare_storage
    fidelity = _highest_served(
        min(nearest.fidelity, asked.min_fidelity),
        lambda least: noise.most_stored(asked.with_fidelity(least).min_werner) > stored,
    )
    return f"the best timetable found {_between(network, nearest.table.nodes)} {_gives(fidelity, asked.min_fidelity)}"


class NoisyCircuits:
    """Routes whose circuits lack fidelity. Only rehearsals show what they give, so those wait until somebody asks."""

    def __init__(self, network: Network, routes: list[CircuitRoute]) -> None:
        self._network: Final = network
        self._asked: Final = routes[0].timing.requirements
        self._paths: Final = [route.nodes for route in routes]
        self._at_best: Final = max([route.timing.noise.fidelity(route.timing.stored) for route in routes])
        self._note = ""

    def note(self) -> str:
        if not self._note:
            least = self._asked.min_fidelity
            below = min(self._at_best, least)
            served = _highest_served(below, self._give_pairs)
            gives = _gives(_highest_served(below, self._work) if served is None else served, least)
            self._note = f"the best circuit found {_between(self._network, self._paths[0])} {gives}"
        return self._note

    def _routes(self, least: float) -> list[CircuitRoute]:
        return [CircuitRoute(self._network, path, self._asked.with_fidelity(least)) for path in self._paths]

    def _give_pairs(self, least: float) -> bool:
        return any(route.gives_pairs() for route in self._routes(least))

    def _work(self, least: float) -> bool:
        return any(route.may_give_pairs() for route in self._routes(least))


def bound_note(bound: float, min_fidelity: float) -> str:
    if min_fidelity >= bound:
        return f"; no plan can deliver more than {bound:.4f}"
    return "; the planner found no plan for that, which does not prove that there is none"


def no_circuit(network: Network, routes: list[CircuitRoute]) -> tuple[int, str | NoisyCircuits]:
    """The reason and its note. It is the fidelity, if any of the routes lacks only that."""
    notes = [_too_far(network, route) for route in routes]
    noisy = [route for at, route in enumerate(routes) if not notes[at]]
    return (LOW_FIDELITY, NoisyCircuits(network, noisy)) if noisy else (TOO_FAR, notes[0])


def _too_far(network: Network, route: CircuitRoute) -> str:
    """Why it is, if it is. Where a circuit fits only if no segment ever waits, the tightest limit is to blame."""
    timing, cutoff = route.timing, network.scenario.protocol.cutoff_ms
    circuit = f"a circuit {_between(network, route.nodes)}"
    cut_slack = route.usual.cutoff - timing.oldest
    if timing.fits and cutoff is not None and cut_slack < min(float(timing.slack), timing.spare_storage / 2):
        return f"{circuit} loses every segment to protocol.cutoff_ms, which is {cutoff:g}"
    if timing.slack >= max(timing.spare_storage / 2, 0.0):
        return ""
    needed, available = timing.needed / 1000, (timing.needed + timing.slack) / 1000
    decimals = decimals_to_tell_apart(needed, available, 1)
    waits = " even if no segment waits for another" if timing.fits else ""
    return (
        f"{circuit} needs a memory to last {needed:.{decimals}f} ms{waits}, "
        f"and {available:.{decimals}f} ms are available"
    )


def no_route_note(network: Network, src: int, dst: int) -> str:
    """Where links do join the two sites, it names a node that keeps a chain from passing."""
    note = f"there is no route between {network.names[src]} and {network.names[dst]}"
    for node in _way_through(network, src, dst, lambda node: not network.no_transit[node]):
        if not network.widest(node):
            return f"{note}: a relay needs two memories, and {network.names[node]} has one"
    for node in _way_through(network, src, dst, lambda _: True):
        if network.no_transit[node]:
            return f"{note}: sites carry no transit, and {network.names[node]} is a site on the way"
    return note


def _between(network: Network, nodes: Path) -> str:
    return f"between {network.names[nodes[0]]} and {network.names[nodes[-1]]}"


def _way_through(network: Network, src: int, dst: int, passable: Callable[[int], bool]) -> list[int]:
    """The inner nodes of a path, or none. It goes through as few nodes as it can that could not be relays."""
    parents = {dst: dst}
    frontier = deque([dst])
    while frontier and src not in parents:
        node = frontier.popleft()
        for far in network.spans[node]:
            if far not in parents and (far == src or passable(far)):
                parents[far] = node
                if network.no_transit[far] or not network.widest(far):
                    frontier.append(far)
                else:
                    frontier.appendleft(far)
    way: list[int] = []
    node = parents.get(src, dst)
    while node != dst:
        way.append(node)
        node = parents[node]
    return way
