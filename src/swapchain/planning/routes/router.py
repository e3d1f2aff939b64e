"""Finds paths through the network, for messages and for chains."""

from functools import lru_cache
from math import log, sqrt
from typing import Final

from swapchain.planning.network import Avoid, DirectedLink, Network, Path
from swapchain.planning.routes import shortest_paths
from swapchain.planning.routes.possible_routes import PossibleRoutes
from swapchain.planning.routes.shortest_paths import AStar, Graph, Tree
from swapchain.planning.tries import Hop, choose_hop, choose_hops

__all__ = ["Avoid", "Path", "Router", "beside", "touches"]

# Ways of weighing a link.
_OUT: Final = 0  # a message's delay away from the searching site
_BACK: Final = 1  # and towards it
_COST: Final = 2  # what it adds to the memory time per pair, or takes from the pair's utility
_NOISE: Final = 3  # what it takes from the fidelity
_TRIP: Final = 4  # both delays
_CHAIN_OUT: Final = 5  # the first two again, but only of links that a chain can use
_CHAIN_BACK: Final = 6
_COST_OUT: Final = 7  # the cost, weighted towards the delay away from the site, for which it keeps its half
_COST_BACK: Final = 8  # and towards that back to it, for which the far end does
_LEAST_LOSS: Final = 9  # and the next two: what it takes from each eigenvalue even if the ends store nothing
_REVERSE: Final = {_OUT: _BACK, _BACK: _OUT, _COST_OUT: _COST_BACK, _COST_BACK: _COST_OUT}

_DIVERSE_ROUTES: Final = 4
_MOST_TREES: Final = 512
_TREE_NODES: Final = 1 << 22  # in all trees together, were each to cover the whole network
_PER_HOP: Final = 1 / 1024  # of a microsecond: among equally quick paths, the fewest hops win
# A neighbour that one node cannot reach has most likely died, so passing it costs so many times the whole distance.
_SUSPECT_PENALTY: Final = 16
_DEARER: Final = 0.1  # an end whose surcharge exceeds the other's by this share gets a route that favours it
_LEAN: Final = 0.9  # such a route weighs that end's direction by 1 plus this, and the other by 1 minus this
_RISK: Final = 2.0  # and a failure by so much more
_MESSAGES: Final = 0.05  # and a link's messages like this chance of one
_SAMPLE: Final = 7  # links in the made-up route that sets the price of a failure


class Router:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._failure_cost = _typical_cost(network)
        self._graphs = {metric: self._weigh(metric) for metric in (_OUT, _BACK, _COST, _COST_OUT, _COST_BACK)}
        self._a_star = AStar(len(network.spans))
        self.most_trees = min(_MOST_TREES, _TREE_NODES // len(network.spans))
        self._trees: dict[tuple[int, int], Tree] = {}
        self._fastest: dict[tuple[int, int], Path] = {}
        # Only the latest, which timetables, circuits and purification each ask for in turn. It can take seconds.
        self._possible: dict[tuple[int, int, tuple[int, int], Avoid], list[Path]] = {}

    def weigh_all(self) -> None:
        """Before sites are forked, of which most would each weigh the whole network in these ways too."""
        for metric in (_TRIP, _CHAIN_OUT, _CHAIN_BACK, _LEAST_LOSS):
            self._graph(metric)

    def fastest(self, src: int, dst: int, avoid: Avoid = frozenset()) -> Path:
        """The quickest way for a classical message. Empty if there is none."""
        path = self._fastest.get((src, dst))
        if path is None:
            path = self._fastest[src, dst] = self._tree(src, _OUT).path(dst)
        return self._find_path(src, dst, _OUT, avoid) if touches(path, avoid) else path

    def fastest_with_penalties(self, src: int, dst: int, penalties: dict[int, float], avoid: Avoid) -> Path:
        """The quickest way to a site for a message, were some relays to delay it by their penalties."""
        outward = self._network.is_endpoint[src]
        tree, target = (self._tree(src, _OUT), dst) if outward else (self._tree(dst, _BACK), src)
        reverse = self._graph(_BACK if outward else _OUT)
        suspect_penalty = _SUSPECT_PENALTY * tree.reach(target) + sum(penalties.values())
        path = self._a_star.find_path(tree, reverse, target, penalties, avoid, suspect_penalty)
        return path if outward else path[::-1]

    def way_home(self, src: int, dst: int, avoid: Avoid) -> Path:
        """The quickest way for an answer, from `dst` to `src`."""
        home = self._tree(src, _BACK).path(dst)[::-1]
        return self._find_path(src, dst, _BACK, avoid)[::-1] if touches(home, avoid) else home

    def round_trip(self, src: int, dst: int, avoid: Avoid) -> tuple[int, int]:
        """The delays of the quickest message to `dst`, and of the quickest answer."""
        home = self.way_home(src, dst, avoid)
        return self._network.crossing(self.fastest(src, dst, avoid)), self._network.crossing(home)

    def message_hops(self, src: int, dst: int, avoid: Avoid) -> tuple[int, int]:
        """Of the same two."""
        return len(self.fastest(src, dst, avoid)) - 1, len(self.way_home(src, dst, avoid)) - 1

    def reachable(self, src: int) -> list[int]:
        """The other endpoints that `src` has a path to."""
        tree = self._tree(src, _OUT)
        return [dst for dst in self._network.endpoints if dst != src and tree.reach(dst) >= 0]

    def diverse(self, src: int, dst: int, avoid: Avoid) -> list[Path]:
        """The path that costs the least memory time for its utility, then others that share few relays with it."""
        tree = self._tree(src, _COST)
        penalties: dict[int, float] = {}
        paths: list[Path] = []
        for _ in range(_DIVERSE_ROUTES):
            path = self._a_star.find_path(
                tree, self._graph(_COST), dst, penalties, avoid, _SUSPECT_PENALTY * tree.reach(dst)
            )
            if not path:
                break
            if path not in paths:
                paths.append(path)
            avoid = beside(path, avoid)
            for relay in path[1:-1]:
                penalties[relay] = penalties.get(relay, 0.0) + tree.reach(dst) / (2 * len(path))
        return paths

    def cheapest(self, src: int, dst: int, surcharges: dict[int, float], avoid: Avoid) -> Path:
        """The first of `diverse`, were each node's links dearer by its share in `surcharges`."""
        self._a_star.surcharge(surcharges)
        lean = surcharges.get(src, 0.0) - surcharges.get(dst, 0.0)
        metric = _COST_OUT if lean > _DEARER else _COST_BACK if lean < -_DEARER else _COST
        path = self._find_path(src, dst, metric, avoid)
        self._a_star.surcharge(dict.fromkeys(surcharges, 0.0))
        return path

    def tightest(self, src: int, dst: int, confirms: tuple[int, int], avoid: Avoid) -> Path:
        """The path on which the ends keep their halves for the shortest time, whatever it costs the relays."""
        trees = self._tree(src, _OUT), self._tree(src, _BACK)
        delays = self._graph(_CHAIN_OUT), self._graph(_CHAIN_BACK)
        return shortest_paths.balanced(trees, delays, dst, (confirms[1], confirms[0]), avoid)

    def shortest(self, src: int, dst: int, avoid: Avoid) -> Path:
        """The path with the quickest round trip, which is what an end waits for under some orders."""
        return self._find_path(src, dst, _TRIP, avoid)

    def cleanest(self, src: int, dst: int, avoid: Avoid) -> Path:
        """The path with the highest fidelity."""
        return self._find_path(src, dst, _NOISE, avoid)

    def possible(self, src: int, dst: int, longest: tuple[int, int], avoid: Avoid) -> list[Path]:
        """All that could serve a request, if the delays out and back may be at most so long."""
        out, back = self._tree(src, _OUT), self._tree(src, _BACK)
        if int(out.reach(dst)) > longest[0] or int(back.reach(dst)) > longest[1]:
            return []
        key = src, dst, longest, avoid
        if key not in self._possible:
            bases = range(3 if self._network.favoured_bases else 1)
            trees = [out, back, *[self._tree(src, _LEAST_LOSS + basis) for basis in bases]]
            self._possible = {key: PossibleRoutes(self._network, trees, dst, longest, avoid).find()}
        return self._possible[key].copy()

    def _find_path(self, src: int, dst: int, metric: int, avoid: Avoid) -> Path:
        tree = self._tree(src, metric)
        reverse = self._graph(_REVERSE.get(metric, metric))
        return self._a_star.find_path(tree, reverse, dst, {}, avoid, _SUSPECT_PENALTY * tree.reach(dst))

    def _tree(self, root: int, metric: int) -> Tree:
        """The one that has gone unused for longest makes way."""
        tree = self._trees.pop((root, metric), None)
        if tree is None:
            if len(self._trees) >= self.most_trees:
                del self._trees[next(iter(self._trees))]
            tree = Tree(self._graph(metric), root)
        self._trees[root, metric] = tree
        return tree

    def _graph(self, metric: int) -> Graph:
        if metric not in self._graphs:
            self._graphs[metric] = self._weigh(metric)
        return self._graphs[metric]

    def _weigh(self, metric: int) -> Graph:
        network = self._network
        links: list[list[tuple[int, float]]] = []
        for node, neighbours in enumerate(network.spans):
            spans = list(neighbours.values()) if metric in (_OUT, _BACK) else self._quantum(node)
            links.append([(span.far, self._weight(span, metric)) for span in spans])
        return Graph(links, network.no_transit)

    def _weight(self, span: DirectedLink, metric: int) -> float:
        network = self._network
        if metric in (_OUT, _BACK):
            return (span.out if metric == _OUT else span.back) + network.jitter + _PER_HOP
        if metric in (_CHAIN_OUT, _CHAIN_BACK):
            return float((span.out if metric == _CHAIN_OUT else span.back) + network.jitter)
        if metric >= _LEAST_LOSS:
            return network.least_losses(span)[metric - _LEAST_LOSS]
        round_trip = span.out + span.back + 2 * network.jitter
        if metric == _TRIP:
            return round_trip + _PER_HOP
        # A link's delay is spent in store twice: by its own halves, and by the ends'.
        near, far = network.noise[span.near], network.noise[span.far]
        noise = round_trip * (near.decay_rate(span.state) + far.decay_rate(span.state))
        swapping = [
            0 if network.is_endpoint[node] else network.swap_times[node] for node in (span.near, span.far)
        ]
        noise += swapping[0] * near.decay_rate(span.state) + swapping[1] * far.decay_rate(span.state)
        noise -= log(max(span.state.werner(), 1e-9))
        # A link bears half of the swap at each of its nodes. What it bears at an end is the same for every route.
        noise -= log(max(near.swap.werner() * far.swap.werner(), 1e-18)) / 2
        if metric == _NOISE:
            return noise
        hop = choose_hop(network, span, self._failure_cost, network.span_lifetime(span), 0.0)
        swap = sqrt(near.swap_success * far.swap_success)
        risk = network.utility_exponent * noise - log(max(hop.chance * swap, 1e-12))
        weight = hop.cost + round_trip / network.scenario.hardware.endpoint_memories
        weight += swapping[0] * span.near_price + swapping[1] * span.far_price
        if metric != _COST:
            lopsided = (span.out - span.back) / max(round_trip, 1)
            weight *= 1 + _LEAN * (lopsided if metric == _COST_OUT else -lopsided)
            risk = _RISK * risk + _MESSAGES
        weight += risk * self._failure_cost
        # A link whose herald outlasts a memory is a last resort, which serves to explain a refusal.
        outlasts = (
            hop.left + swapping[0] >= span.near_lifetime or hop.right + swapping[1] >= span.far_lifetime
        )
        return weight * 1e6 if outlasts else weight

    def _quantum(self, node: int) -> list[DirectedLink]:
        """A node's links that can be part of a chain."""
        network = self._network
        spans = network.spans[node].values()
        return [s for s in spans if s.success > 0 and network.widest(node) and network.widest(s.far)]


def _typical_cost(network: Network) -> float:
    """The memory time of a chain over links of every length: roughly what a failure on any one link wastes."""
    spans = [span for spans in network.spans for span in spans.values() if span.success > 0]
    if not spans:
        return 1.0
    spans.sort(key=lambda span: span.out + span.back)
    sample = [spans[len(spans) * i // (_SAMPLE + 1)] for i in range(_SAMPLE)]
    singles = [Hop(network, span, 1, 1) for span in sample]
    plain = sum(hop.cost for hop in singles)
    hops = choose_hops(network, singles, plain / 2, [network.span_lifetime(span) for span in sample], 0.0)
    return plain / 2 + sum(hop.cost for hop in hops)


def beside(path: Path, avoid: Avoid) -> Avoid:
    """What a search for another route avoids. A direct link has no relay whose price could turn the search away."""
    return avoid | {(path[0], path[1])} if len(path) == 2 else avoid


@lru_cache(maxsize=64)
def _suspects(avoid: Avoid) -> frozenset[int]:
    return frozenset([far for _, far in avoid])


def touches(path: Path, avoid: Avoid) -> bool:
    """Whether a path crosses a link to avoid, or passes through a node that some neighbour cannot reach."""
    if not avoid or not path:
        return False
    suspects = _suspects(avoid)
    if not suspects.isdisjoint(path[1:-1]):
        return True
    return any((near, end) in avoid for end in (path[0], path[-1]) if end in suspects for near in path)
