"""Finds the routes that must all have failed before a request is refused for good.

A route is left out if a herald outlasts a memory on it, or if an end's lease could not cross it in time. Where few
ways remain, all are returned. Otherwise a route is also left out if another is at least as good in every respect.

Whole routes are compared by their Werner values. The rest of a route weighs a part's eigenvalues by its own, so a part
must also be as good in each basis that some link favours (journal/link-noise.md). That can take a minute, for which
a site would be silent. So a long search, which has dealt with the cleanest routes by then, goes on without those bases.
"""

from math import exp, log
from typing import Final

from mypy_extensions import mypyc_attr

from swapchain.planning.heap import Heap
from swapchain.planning.network import Avoid, DirectedLink, Network, Path
from swapchain.planning.routes.shortest_paths import Tree

_FEW: Final = 400  # beginnings of routes
_MANY: Final = 30_000  # of them
_AMPLE: Final = 16  # memories, which are enough for any scheme of purification


@mypyc_attr(acyclic=True)
class _Way:
    """From its first node to the target, along the way whose number is `rest`, if that is not -1.

    It has the delays, the noise, and what its worst relays have.
    """

    def __init__(
        self, first: int, rest: int, out: float, back: float, losses: list[float], lifetime: int,
        memories: int,
    ) -> None:  # fmt: skip
        self.first: Final = first
        self.rest: Final = rest
        self.out: Final = out
        self.back: Final = back
        self.losses: Final = losses  # what it takes from the logarithm of each eigenvalue
        least = min(losses)
        self.loss: Final = least - log(
            sum([exp(least - loss) for loss in losses]) / len(losses)
        )  # of their mean
        self.lifetime: Final = lifetime  # in binary digits, as is the next, so that few ways differ in them
        self.memories: Final = memories

    def covers(self, other: "_Way", bases: list[int]) -> bool:
        """Whether it is at least as good, also in these bases by themselves."""
        return (
            self.out <= other.out
            and self.back <= other.back
            and self.loss <= other.loss + 1e-12
            and self.lifetime >= other.lifetime
            and self.memories >= other.memories
            and all(self.losses[basis] <= other.losses[basis] + 1e-12 for basis in bases)
        )


class PossibleRoutes:
    """`trees` bound the two delays and the losses from the source. `longest` limits the delays, out and back."""

    def __init__(
        self, network: Network, trees: list[Tree], target: int, longest: tuple[int, int], avoid: Avoid
    ) -> None:  # fmt: skip
        self._network: Final = network
        self._trees: Final = trees
        self._source: Final = int(trees[0].root)
        self._target: Final = target
        self._longest: Final = longest
        self._avoid: Final = avoid
        self._suspects: Final = {far for _, far in avoid} - {self._source}
        self._reached: Final = [tree.reach(target) for tree in trees]

    def find(self) -> list[Path]:
        """The cleanest come first."""
        every = self._search(False)
        return (self._search(True) or []) if every is None else every

    def _search(self, only_best: bool) -> list[Path] | None:
        """None if there are too many."""
        ways, frontier = [_Way(self._target, -1, 0.0, 0.0, [0.0] * len(self._trees[2:]), 64, 64)], Heap()
        settled: dict[int, list[_Way]] = {self._source: []}
        frontier.push(0.0, 0)
        while frontier.size:
            number = frontier.pop()
            way = ways[number]
            rivals = settled.setdefault(way.first, [])
            if not only_best and len(ways) > _FEW:
                return None
            if only_best and (
                _covered(way, rivals, self._network.favoured_bases if len(ways) <= _MANY else [])
                or _covered(self._at_best(way), settled[self._source], [])
            ):
                continue
            rivals.append(way)
            if way.first == self._source:
                continue
            for span in self._network.spans[way.first].values():
                if self._usable(span) and not (settled.get(span.far) and _passes(ways, way, span.far)):
                    longer = self._extended(way, number, span)
                    best = self._at_best(longer)
                    if best.out <= self._longest[0] and best.back <= self._longest[1]:
                        frontier.push(best.loss, len(ways))
                        ways.append(longer)
        return [_path(ways, way) for way in settled[self._source]]

    def _usable(self, span: DirectedLink) -> bool:
        network, far = self._network, span.far
        if (network.no_transit[far] and far != self._source) or far in self._suspects:
            return False
        if span.success <= 0 or not network.widest(far) or not network.widest(span.near):
            return False
        if self._avoid and ((span.near, far) in self._avoid or (far, span.near) in self._avoid):
            return False
        if span.try_time >= network.span_lifetime(span):
            return False
        margin = network.jitter + 2 * network.clock_error
        return span.back + margin < span.near_lifetime and span.out + margin < span.far_lifetime

    def _extended(self, way: _Way, number: int, span: DirectedLink) -> _Way:
        network, far, lifetime, memories = self._network, span.far, way.lifetime, way.memories
        if far != self._source:
            lifetime = min(lifetime, span.far_lifetime.bit_length())
            memories = min(memories, min(network.memories[far], _AMPLE).bit_length())
        out, back = way.out + span.back + network.jitter, way.back + span.out + network.jitter
        losses = [way.losses[basis] + loss for basis, loss in enumerate(network.least_losses(span))]
        return _Way(far, number, out, back, losses, lifetime, memories)

    def _at_best(self, way: _Way) -> _Way:
        """What no whole route that ends in this way can beat. The trees' delays have a fraction for each hop."""
        rest = [tree.at_least(way.first, self._reached[at]) for at, tree in enumerate(self._trees)]
        losses = [loss + rest[2 + basis] for basis, loss in enumerate(way.losses)]
        return _Way(
            -1, -1, way.out + int(rest[0]), way.back + int(rest[1]), losses, way.lifetime, way.memories
        )


def _path(ways: list[_Way], way: _Way) -> Path:
    nodes = [way.first]
    while way.rest >= 0:
        way = ways[way.rest]
        nodes.append(way.first)
    return tuple(nodes)


def _passes(ways: list[_Way], way: _Way, node: int) -> bool:
    while way.first != node and way.rest >= 0:
        way = ways[way.rest]
    return way.first == node


def _covered(way: _Way, rivals: list[_Way], bases: list[int]) -> bool:
    """The later rivals are the noisier, and so mostly the quicker."""
    return any(rival.covers(way, bases) for rival in reversed(rivals))
