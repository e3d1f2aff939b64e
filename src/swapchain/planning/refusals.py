"""Says in words why the planner has no route for a request."""

from collections import deque
from collections.abc import Callable

from swapchain.formats.entries import LOW_FIDELITY, TOO_FAR
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.network import Network
from swapchain.planning.timetables.plan import Plan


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
        f"the best route {_between(network, nearest)} needs a memory to last {needed:.{decimals}f} ms, "
        f"and {available:.{decimals}f} ms are available"
    )


def too_noisy_note(network: Network, nearest: Plan) -> str:
    least = nearest.requirements.min_fidelity
    fidelity = min(nearest.fidelity, least)  # a plan's figure leaves out its allowance for rounded storage
    decimals = decimals_to_tell_apart(fidelity, least, 4)
    return (
        f"the best timetable found {_between(network, nearest)} gives fidelity {fidelity:.{decimals}f}, "
        f"and min_fidelity asks for more than {least:.{decimals}f}"
    )


def bound_note(bound: float, min_fidelity: float) -> str:
    if min_fidelity >= bound:
        return f"; no plan can deliver more than {bound:.4f}"
    return "; the planner found no plan for that, which does not prove that there is none"


def no_circuit(network: Network, routes: list[CircuitRoute]) -> tuple[int, str]:
    """If any of the routes lacks only fidelity, the refusal is that of the cleanest such."""
    near = [route for route in routes if _refusal(network, route)[0] == LOW_FIDELITY]
    near.sort(key=lambda route: -route.timing.noise.fidelity(route.timing.stored))
    return _refusal(network, (near or routes)[0])


def _refusal(network: Network, route: CircuitRoute) -> tuple[int, str]:
    """The reason and its note. Where a circuit fits only if no segment ever waits, the tightest limit is to blame."""
    timing, cutoff = route.timing, network.scenario.protocol.cutoff_ms
    circuit = f"a circuit between {network.names[route.nodes[0]]} and {network.names[route.nodes[-1]]}"
    cut_slack = route.usual.cutoff - timing.oldest
    if timing.fits and cutoff is not None and cut_slack < min(float(timing.slack), timing.spare_storage / 2):
        return TOO_FAR, f"{circuit} loses every segment to protocol.cutoff_ms, which is {cutoff:g}"
    if timing.slack >= max(timing.spare_storage / 2, 0.0):
        least = timing.requirements.min_fidelity
        if timing.spare_storage <= 0:
            fidelity = min(timing.noise.fidelity(timing.stored), least)
            decimals = decimals_to_tell_apart(fidelity, least, 4)
            return LOW_FIDELITY, (
                f"{circuit} gives fidelity {fidelity:.{decimals}f} even if no segment waits for another, "
                f"and min_fidelity asks for more than {least:.{decimals}f}"
            )
        return LOW_FIDELITY, f"{circuit} would store its halves for too long to give fidelity {least:g}"
    needed, available = timing.needed / 1000, (timing.needed + timing.slack) / 1000
    decimals = decimals_to_tell_apart(needed, available, 1)
    waits = " even if no segment waits for another" if timing.fits else ""
    return TOO_FAR, (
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


def _between(network: Network, plan: Plan) -> str:
    nodes = plan.table.nodes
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
