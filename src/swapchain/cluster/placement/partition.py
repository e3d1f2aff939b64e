"""Shares the nodes out among machines: equal expected load for each core, and as few quick links cut as can be."""

from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import accumulate, pairwise
from math import inf
from statistics import mean, median
from typing import Final, NamedTuple

import pymetis

from swapchain.cluster.map import Report
from swapchain.errors import BadInput
from swapchain.planning.network import Network, Path
from swapchain.planning.routes.router import Router
from swapchain.planning.tries import circuit_hop

SLACK: Final = 30
_UNIT: Final = 100  # METIS takes whole weights
_HIGH_COST: Final = 10_000
# Fitted to the CPU time of each node's process. The unit is what the mean traffic costs a relay.
_ENDPOINT: Final = 3.2
_GROWTH: Final = 0.35  # the power of its traffic by which a node's work grows
_TURNS: Final = 0.2
_MOST_TURNS: Final = 4.0  # times the mean; beyond that, a node has no event for most of them
_IDLE: Final = 0.05
_OVERASKED: Final = 4  # times as many requests as a route has pairs for can still keep its nodes busy
# A share goes by a power of the speed at the made-up work. A machine that was slower than most tends to stay so. One
# that was quicker has often just had a good moment, and would then set the pace.
_SLOW_POWER, _QUICK_POWER = 1.0, 0.4
_NOISE: Final = 1.2  # machines whose measured speeds all lie within this factor count as equal
_MOST_FACTOR: Final = 3.0  # between a core's share and that of a core of the median speed

Traffic = tuple[list[float], dict[tuple[int, int], float]]


class Weights(NamedTuple):
    """By node."""

    loads: list[int]
    links: list[dict[int, int]]  # for each neighbour, what it costs to have that on another machine


def shares(given: list[float], offers: list[Report]) -> list[float]:
    """The machines' shares of the load. `given` are from the hosts file, and all 1 if that names no cores."""
    if not all(offer.speed for offer in offers):
        return given
    cores = given if set(given) != {1.0} else [float(offer.cores) for offer in offers]
    speeds = [offer.speed for offer in offers]
    if max(speeds) < _NOISE * min(speeds):
        return cores
    usual = median(speeds)
    factors = [(speed / usual) ** (_SLOW_POWER if speed < usual else _QUICK_POWER) for speed in speeds]
    return [
        count * round(min(max(factor, 1 / _MOST_FACTOR), _MOST_FACTOR), 2)
        for count, factor in zip(cores, factors, strict=True)
    ]


def weigh(network: Network, known: Traffic | None = None) -> Weights:
    visits, crossings = known or traffic(network)
    usual_crossings = mean(crossings.values()) if crossings else 1
    # A link's injected delay hides the real network's. The quickest link that is cut sets the pace for all.
    edges = [
        {
            far: (1 + 0.3 * crossings[min(s.near, far), max(s.near, far)] / usual_crossings)
            / max(s.out + s.back, 1) ** 4
            for far, s in spans.items()
        }
        for spans in network.spans
    ]
    costs = sorted(edge for its in edges for edge in its.values())
    high = costs[len(costs) * 99 // 100] if costs else 1  # a few far quicker links must not hide the rest
    return Weights(
        [1 + round(_UNIT * load) for load in _loads(network, visits)],
        [{far: 1 + round(_HIGH_COST * min(edge / high, 10)) for far, edge in its.items()} for its in edges],
    )


def divide(weights: Weights, shares: list[float], slack: int = SLACK) -> list[int]:
    """Each node's place in `shares`. A part may be too heavy by so many thousandths of `slack`."""
    loads, links = weights
    if len(shares) > len(loads):
        raise BadInput(f"there are more machines, {len(shares)}, than the scenario has nodes")
    if len(shares) == 1:
        return [0] * len(loads)
    starts = list(accumulate(map(len, links), initial=0))
    parts = pymetis.part_graph(
        len(shares),
        pymetis.CSRAdjacency(starts, [far for its in links for far in its]),
        vweights=loads,
        eweights=[cost for its in links for cost in its.values()],
        tpwgts=_fractions(shares),
        recursive=True,
        options=pymetis.Options(seed=1, ncuts=8, ufactor=slack),
    )
    return list(parts.vertex_part)


def _fractions(cores: list[float]) -> list[float]:
    """In whole 65,536ths, since they must add up to exactly one."""
    edges = [round(65536 * total / sum(cores)) for total in accumulate(cores, initial=0.0)]
    return [(high - low) / 65536 for low, high in pairwise(edges)]


def _most_pairs(network: Network, path: Path) -> float:
    """That its poorest link could make in a second. Clients that wait for those do nothing meanwhile."""
    spans = [span for span in network.along(path) if span.success]
    hops = [circuit_hop(network, span) for span in spans]
    return min((1e6 * network.memories[hop.span.near] * hop.chance / hop.period for hop in hops), default=inf)


def traffic(network: Network, working: Callable[[Path], float] = lambda _: 1.0) -> Traffic:
    """The requests in a second that pass each node and each link, if all took their quickest route.

    A route has them only for the part of the time in which it is `working`.
    """
    scenario, router = network.scenario, Router(network)
    duration_ms = scenario.duration_ms
    clients: dict[tuple[int, int], float] = defaultdict(float)  # that ask at a time, on average
    rates: dict[tuple[int, int], float] = defaultdict(float)
    for row in scenario.demand:
        start, stop = row.span_ms(duration_ms)
        clients[row.ask.src, row.ask.dst] += row.clients * ((stop - start) / duration_ms)
        rates[row.ask.src, row.ask.dst] += row.expected_arrivals(duration_ms) * 1000 / duration_ms
    rows, pairs = Counter[tuple[int, int]](), Counter[tuple[int, int]]()
    for ask in (arrival.ask for arrival in scenario.arrivals):
        rows[ask.src, ask.dst] += 1
        pairs[ask.src, ask.dst] += ask.pairs
    visits = [0.0] * len(network.names)
    crossings: dict[tuple[int, int], float] = defaultdict(float)
    for ends in sorted(clients.keys() | rows.keys()):
        path = router.fastest(*ends)
        each = 1e6 / (network.crossing(path) + network.crossing(path[::-1]) + network.base_timeout / 5)
        asked = clients[ends] * each + min(rows[ends] * each, pairs[ends] * 1000 / duration_ms)
        if not (rate := (rates[ends] + min(asked, _OVERASKED * _most_pairs(network, path))) * working(path)):
            continue
        for node in path:
            visits[node] += rate
        for link in pairwise(path):
            crossings[min(link), max(link)] += rate
    return visits, crossings


def _loads(network: Network, visits: list[float]) -> list[float]:
    """Work grows more slowly than traffic, since a busy node's chains go round it or wait for its memories."""
    usual = {
        kind: mean([visits[node] for node, end in enumerate(network.is_endpoint) if end == kind] or [0]) or 1
        for kind in (False, True)
    }
    # A node takes about one turn in the time of its quickest link out and its quickest link in.
    turns = [
        1 / max(min(s.out for s in spans.values()) + min(s.back for s in spans.values()), 1) if spans else 0.0
        for spans in network.spans
    ]
    usual_turns = mean(turns) or 1
    return [
        _IDLE
        + _TURNS * min(turns[node] / usual_turns, _MOST_TURNS)
        + (_ENDPOINT if end else 1) * (visits[node] / usual[end]) ** _GROWTH
        for node, end in enumerate(network.is_endpoint)
    ]
