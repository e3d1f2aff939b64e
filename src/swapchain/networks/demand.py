"""Uneven closed-loop demand for a network that comes with none."""

from collections import Counter
from collections.abc import Sequence
from random import Random

from swapchain.formats.link_timeline import at_its_best
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Kind, Link, Node

FARTHEST_HOPS = 12
MEASURE_SHARE = 0.25
SLOWEST_TRIP_MS = 0.6 * Hardware().fade_ms  # on a slower link, a half fades before its neighbours are ready
KEEP_TRIP_MS = 0.9 * Hardware().fade_ms  # past this round trip, a half may fade before its confirm comes


def uneven_demand(
    nodes: Sequence[Node], links: Sequence[Link], clients: int, rng: Random
) -> tuple[Demand, ...]:
    """A few sites are far busier than the rest, and near sites talk more than distant ones.

    A site's partners are within 12 hops, unless it has none so near. A site with no partner asks for nothing.
    """
    quick = [link for link in links if link.delay_ab_ms + link.delay_ba_ms <= SLOWEST_TRIP_MS]
    # Where only slow links join the sites, a run that says `too_far` tells more than one with no demand.
    return _draw(nodes, quick, clients, rng) or _draw(nodes, links, clients, rng)


def _draw(nodes: Sequence[Node], links: Sequence[Link], clients: int, rng: Random) -> tuple[Demand, ...]:
    partners = Partners(nodes, links)
    weight = {number: rng.lognormvariate(0, 0.8) for number, node in enumerate(nodes) if node.endpoint}
    sources, asks = dict(weight), Counter[Ask]()
    while sources and (missing := clients - asks.total()):
        for src, count in Counter(rng.choices(list(sources), list(sources.values()), k=missing)).items():
            near = partners.of(src)
            if not near:
                del sources[src]
                continue
            for dst in rng.choices(list(near), [weight[dst] / near[dst][0] for dst in near], k=count):
                measure = near[dst][1] > KEEP_TRIP_MS or rng.random() < MEASURE_SHARE
                kind: Kind = "measure" if measure else "keep"
                asks[Ask(src, dst, kind)] += 1
    return tuple(Demand(ask, count) for ask, count in asks.items())


class Partners:
    """The sites that a site can reach through relays."""

    def __init__(self, nodes: Sequence[Node], links: Sequence[Link]) -> None:
        self._nodes = nodes
        self._neighbours: list[list[tuple[int, float]]] = [[] for _ in nodes]
        for link in (link for link in links if at_its_best(link).success):
            trip = link.delay_ab_ms + link.delay_ba_ms
            self._neighbours[link.a].append((link.b, trip))
            self._neighbours[link.b].append((link.a, trip))
        self._found: dict[int, dict[int, tuple[int, float]]] = {}

    def of(self, src: int) -> dict[int, tuple[int, float]]:
        """For each site in reach, the fewest hops to it and the quickest round trip over so many hops."""
        if src not in self._found:
            self._found[src] = self._search(src, None)
        return self._found[src]

    def hops(self, src: int, dst: int) -> int:
        """The fewest between two sites, however far apart they are, or 0 if no route joins them."""
        return (self.of(src).get(dst) or self._search(src, dst).get(dst, (0, 0.0)))[0]

    def _search(self, src: int, dst: int | None) -> dict[int, tuple[int, float]]:
        """Goes beyond the usual reach only until it has found `dst`, or else any site."""
        found: dict[int, tuple[int, float]] = {}
        seen, frontier, hops = {src}, {src: 0.0}, 0
        while frontier and (hops < FARTHEST_HOPS or not found if dst is None else dst not in found):
            hops += 1
            reached: dict[int, float] = {}
            for node, so_far in frontier.items():
                for other, trip in self._neighbours[node]:
                    if other not in seen:
                        reached[other] = min(so_far + trip, reached.get(other, float("inf")))
            seen.update(reached)
            found |= {node: (hops, trip) for node, trip in reached.items() if self._nodes[node].endpoint}
            frontier = {node: trip for node, trip in reached.items() if self._nodes[node].carries}
        return found
