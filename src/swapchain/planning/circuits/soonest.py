"""The least time from a request's submission until its deadline in which a circuit can give a pair, with all luck."""

from swapchain.formats.entries import MEASURED
from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.table import CircuitTable
from swapchain.planning.network import Network, Path
from swapchain.planning.timetables.timing import Requirements


def after_agreeing(network: Network, path: Path, requirements: Requirements, asker: int) -> int:
    """A first bound, which needs no plan. The sequencer leases nothing until the request is on both disks."""
    agreed = _booked_and_agreed(network, path, requirements, asker)[1]
    return agreed + network.crossing(path) + requirements.confirms[1] + requirements.hold


def _booked_and_agreed(
    network: Network, path: Path, requirements: Requirements, asker: int
) -> tuple[int, int]:
    """When the sequencer can book, and when it knows that both sites have the request."""
    (there, home), own, other = requirements.messages, network.disks[path[0]], network.disks[path[-1]]
    return (
        (other + home + own, other + home + own) if asker == path[-1] else (own, own + there + other + home)
    )


def by_circuit(network: Network, route: CircuitRoute, asker: int) -> int:
    """`asker` is the site that takes the request."""
    table, timing, nodes = route.plan(1).table, route.timing, route.nodes
    booked, agreed = _booked_and_agreed(network, nodes, timing.requirements, asker)
    start = booked + table.lead
    nest = nesting.flat(0, len(table.links)) if network.scenario.protocol.policy else timing.nest
    loads = timing.loads if timing.in_turn else [link.start for link in table.links]
    first, last = _known(network, table, nest, loads)
    out, back = network.crossing(nodes), network.crossing(nodes[::-1])
    # When each end's half is ready to be leased.
    ready = [_ready(network, table, loads, end) for end in (0, len(table.links))]
    at_sequencer = start + max(max(first, ready[1] + back), timing.oldest if table.stages else 0)
    leases = max(agreed, at_sequencer if table.grade == MEASURED else start + ready[0])
    at_follower = max(start + last, leases + out)
    opens: int = max(max(at_sequencer, leases) + table.confirms[0], at_follower + table.confirms[1])
    return opens + int(table.hold) + 5 * network.clock_error


def _ready(network: Network, table: CircuitTable, loads: list[int], end: int) -> int:
    """After its herald, and the rounds of purification that it takes part in."""
    nodes, ready = table.nodes, 0
    if end:
        ready = loads[-1] + network.spans[nodes[-2]][nodes[-1]].out
    else:
        ready = loads[0] + network.spans[nodes[0]][nodes[1]].back
    for low, high, rounds in table.stages:
        if end in (low, high):
            way = nodes[low : high + 1]
            home = network.crossing(way[::-1])
            ready += rounds * (network.crossing(way) + home) - (home if end else 0)
    return ready


def _known(network: Network, table: CircuitTable, nest: nesting.Nest, loads: list[int]) -> tuple[int, int]:
    """When a segment's left and right node can know that it is whole."""
    nodes = table.nodes
    if not nest.parts:
        span = network.spans[nodes[nest.low]][nodes[nest.high]]
        return loads[nest.low] + span.back, loads[nest.low] + span.out
    parts = [_known(network, table, part, loads) for part in nest.parts]
    left, right = parts[0][0], parts[-1][1]
    for i in range(1, len(parts)):
        relay, swap = nest.parts[i].low, max(parts[i - 1][1], parts[i][0])
        left = max(left, swap + network.crossing(nodes[nest.low : relay + 1][::-1]))
        right = max(right, swap + network.crossing(nodes[relay : nest.high + 1]))
    return left, right
