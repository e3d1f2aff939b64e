"""What the simplest protocol would give a request, worked out from the scenario without the planner.

On the route of the fewest hops, each link tries once with one memory at each node, and every relay swaps. The times
are generous, so this says nothing of a request that only a good plan can serve.
"""

from itertools import pairwise
from math import lcm, prod
from typing import Final

import networkx
import numpy as np

from swapchain.audit.noise import Noise, fidelities
from swapchain.client_protocol import messages
from swapchain.formats.scenario_model import Scenario, micros
from swapchain.planning.orders import ORDERS

_MESSAGES: Final = 7  # on each link: a booking, two heralds, two leases and two confirms
_CHAINS: Final = 500  # that must fit in the deadline, one after the other


def plain_chance(scenario: Scenario, site: str, request: messages.Submit) -> float:
    """That one such chain gives a confirmed pair. It is 0 where that is not plain."""
    assert request.hold_ms is not None and request.min_fidelity is not None
    protocol, hardware = scenario.protocol, scenario.node_hardware()
    nodes, numbers = _route(scenario, site, request.peer)
    if not numbers or protocol.route or protocol.policy or protocol.cutoff_ms is not None:
        return 0.0
    if protocol.order not in ORDERS:  # a researcher's own may load the links as far apart as it likes
        return 0.0
    links, hops = [scenario.links[number] for number in numbers], len(numbers)
    round_trip = sum(k.delay_ab_ms + k.delay_ba_ms + 2 * scenario.channel.jitter_ms for k in links)
    tick = lcm(*(link.tick(scenario.hardware) or 1 for link in scenario.links)) / 1000
    error = max(kind.clock_error_ms for kind in hardware)
    # Enough for any order of the swaps, and then the commit and the confirm.
    takes = 3 * round_trip + 2 * (hops + 1) * (tick + 4 * error) + request.hold_ms
    takes += sum(link.try_time() for link in links) / 1000
    takes += sum(hardware[relay].swap_ms for relay in nodes[1:-1])
    lasts = min(hardware[node].fade_ms - hardware[node].fade_spread_ms for node in nodes)
    settles = takes + 2 * round_trip + 6 * max(kind.disk_ms for kind in hardware)
    if takes >= lasts or _CHAINS * settles > request.deadline_ms:
        return 0.0
    noise, halves = Noise(scenario), np.array([node for pair in pairwise(nodes) for node in pair])
    errors = (
        noise.link(2 * np.array(numbers)),
        noise.swap(np.array(nodes[1:-1], int)),
        noise.storage(halves, np.full(len(halves), micros(takes))),
    )
    if fidelities(np.concatenate(errors).prod(axis=0, keepdims=True))[0] <= request.min_fidelity + 0.01:
        return 0.0
    swaps = prod(hardware[relay].swap_success for relay in nodes[1:-1])
    return prod(link.success for link in links) * swaps * (1 - scenario.channel.loss) ** (_MESSAGES * hops)


def _route(scenario: Scenario, site: str, peer: str) -> tuple[list[int], list[int]]:
    """Its nodes and the numbers of its links, or nothing."""
    names = [node.name for node in scenario.nodes]
    ends = names.index(site), names.index(peer)
    usable = [
        at for at, node in enumerate(scenario.nodes) if at in ends or (node.carries and node.memories >= 2)
    ]
    graph = networkx.empty_graph(len(names))
    graph.add_edges_from(
        (k.a, k.b, {"number": number}) for number, k in enumerate(scenario.links) if k.success > 0
    )
    try:
        nodes: list[int] = networkx.shortest_path(graph.subgraph(usable), *ends)
    except networkx.NetworkXNoPath:
        return [], []
    return nodes, [graph.edges[edge]["number"] for edge in pairwise(nodes)]
