"""A fidelity that no plan between two sites can pass. Unlike what a search finds, better hardware never lowers it.

It counts only the noise that no route, order or scheme can avoid, and takes the best route for each basis by itself.
Purification can undo all that comes before an end's last step. A kept half then still waits for the other end's lease.
"""

from collections.abc import Callable
from functools import partial
from math import ceil, exp, fsum, log
from typing import Final

from swapchain.noise import PairState
from swapchain.planning.network import DirectedLink, Network
from swapchain.planning.purification.search import may_purify
from swapchain.planning.routes.shortest_paths import Graph, Tree

_BASES: Final = (0, 1, 2)  # X, Y and Z
_PARTS: Final = 10_000  # it is rounded up to what a message shows


def _loss(state: PairState, basis: int) -> float:
    return -log(max(abs((state.x, state.y, state.z)[basis]), 1e-18))


def _delay(span: DirectedLink) -> float:
    return float(span.out)


class FidelityBound:
    def __init__(self, network: Network) -> None:
        self._network: Final = network
        self._has_policy: Final = bool(network.scenario.protocol.policy)  # which may purify at any time
        self._delays: Final = self._graph(_delay)
        purifies = self._has_policy or may_purify(network)
        self._losses: Final = [
            self._graph(partial(self._link_loss, basis)) for basis in _BASES if not purifies
        ]

    def between(self, src: int, dst: int, keeps: bool) -> float:
        """For a delivered pair, whatever its hold. The sites must have a route."""
        kept = 0.0
        if keeps and not self._has_policy:
            kept = Tree(self._delays, src).reach(dst) + Tree(self._delays, dst).reach(src)
        losses = [kept * min(self._decay(src, basis), self._decay(dst, basis)) for basis in _BASES]
        for basis, graph in enumerate(self._losses):
            losses[basis] += Tree(graph, min(src, dst)).reach(max(src, dst))
        return ceil((1 + fsum([exp(-loss) for loss in losses])) / 4 * _PARTS) / _PARTS

    def _decay(self, node: int, basis: int) -> float:
        noise = self._network.noise[node]
        return 1 / (noise.t1 if basis == 2 else noise.t2)

    def _link_loss(self, basis: int, span: DirectedLink) -> float:
        """Its halves wait a round trip for their heralds, however the clocks divide that. Sites are counted apart."""
        network = self._network
        relays = [node for node in (span.near, span.far) if not network.is_endpoint[node]]
        decay = min([self._decay(node, basis) for node in relays]) if len(relays) == 2 else 0.0
        swaps = fsum([_loss(network.noise[node].swap, basis) / 2 for node in relays])
        return _loss(span.state, basis) + (span.out + span.back) * decay + swaps

    def _graph(self, weight: Callable[[DirectedLink], float]) -> Graph:
        links = [[(far, weight(span)) for far, span in spans.items()] for spans in self._network.spans]
        return Graph(links, self._network.no_transit)
