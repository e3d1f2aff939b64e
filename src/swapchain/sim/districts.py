"""Divides a network into districts, one for each process of a simulation, and says how many would help."""

from functools import partial
from itertools import pairwise
from statistics import fmean
from typing import Final

from swapchain.cluster.placement.lumps import Lumps, numbered, tied
from swapchain.cluster.placement.partition import Weights, divide, traffic, weigh
from swapchain.formats.scenario_model import micros
from swapchain.planning.network import Network, Path
from swapchain.runtime.faults import span_of

_LUMP: Final = 0.25  # of a district's load, which the quickest links may tie together
_LEAST_VISITS: Final = 10.0  # of requests to a district in a border's round trip. With fewer, it mostly waits
# Fitted to the districts' CPU time. Unlike under `run`, a turn costs a node next to nothing.
_SITE: Final = 7.0  # relays, each with the mean traffic of its kind
_GROWTH: Final = 0.55  # the power of its traffic by which a node's work grows

Outages = dict[int | frozenset[int], float]  # by node or link, the part of the run for which it is down


def districts(network: Network, count: int, only_if_they_help: bool) -> list[int]:
    """Each node's district, from 0. There are fewer if links with no delay tie too much together."""
    flows = traffic(network, partial(_working, _outages(network)))
    weights, visits_per_us = (
        Weights(_loads(network, flows[0]), weigh(network, flows).links),
        sum(flows[0]) / 1e6,
    )
    lumps, round_trip = _lumps(network, weights.loads, count)
    while only_if_they_help and count > 1 and visits_per_us * round_trip < _LEAST_VISITS * count:
        count = count * 3 // 4
        lumps, round_trip = _lumps(network, weights.loads, count)
    parts = divide(tied(weights, lumps), [1.0] * min(count, max(lumps) + 1), slack=10)
    return numbered([parts[lump] for lump in lumps])


def _outages(network: Network) -> Outages:
    end, outages = micros(network.scenario.duration_ms), Outages()
    for fault in (fault for fault in network.scenario.faults if fault.do != "slow" and not fault.when):
        start, stop = span_of(fault)
        parts: list[int | frozenset[int]] = [*fault.nodes, *map(frozenset, fault.links)]
        for struck in parts:
            outages[struck] = outages.get(struck, 0.0) + max(min(stop, end) - start, 0) / end
    return outages


def _working(outages: Outages, path: Path) -> float:
    """Districts cross an outage in steps of a link's delay, though nothing happens in it."""
    parts: list[int | frozenset[int]] = [*path, *map(frozenset, pairwise(path))]
    return max(1 - max((outages.get(part, 0.0) for part in parts), default=0.0), 0.0)


def _loads(network: Network, visits: list[float]) -> list[int]:
    nodes = list(zip(network.is_endpoint, visits, strict=True))
    usual = {kind: fmean(its for end, its in nodes if end == kind) or 1 for kind in set(network.is_endpoint)}
    return [5 + round(100 * (_SITE if end else 1) * (its / usual[end]) ** _GROWTH) for end, its in nodes]


def _lumps(network: Network, loads: list[int], count: int) -> tuple[list[int], float]:
    """Each node's lump, and the least round trip between two. The quickest link that is cut sets the pace for all."""
    lumps, most = Lumps(loads), _LUMP * sum(loads) / count
    links = [(s.out and s.out + s.back, s.near, s.far) for spans in network.spans for s in spans.values()]
    for round_trip, a, b in sorted(links):
        if round_trip and not lumps.are_tied(a, b) and lumps.load(a) + lumps.load(b) > most:
            return lumps.numbers(), round_trip
        lumps.tie(a, b)
    return lumps.numbers(), float("inf")
