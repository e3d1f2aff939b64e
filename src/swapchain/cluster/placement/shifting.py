"""Gives the machines new shares by shifting their borders, so that most nodes stay where their files are.

The load flows from machine to machine as a current would, with each border conducting as well as it is long.
Each border then gives way by that much, at the nodes that are tied most strongly to the other side.
"""

from collections import Counter
from heapq import heapify, heappop, heappush
from typing import Final

import numpy as np

from swapchain.cluster.placement.partition import Weights

_ROUNDS: Final = 8
_TOLERANCE: Final = 0.02  # of a machine's load
_FAINT: Final = 1e-6  # joins machines that no chain of borders does


def loads_of(weights: Weights, placement: list[int]) -> Counter[int]:
    """By rank."""
    loads: Counter[int] = Counter()
    for rank, load in zip(placement, weights.loads, strict=True):
        loads[rank] += load
    return loads


def shift(weights: Weights, placement: list[int], shares: dict[int, float]) -> list[int]:
    """A rank that has no share loses all its nodes."""
    unit = sum(weights.loads) / sum(shares.values())
    borders = _Borders(weights, placement.copy(), {rank: unit * share for rank, share in shares.items()})
    for _ in range(_ROUNDS):
        if borders.are_right():
            break
        for giver, taker, load in borders.flows():
            borders.give(giver, taker, load)
        borders.adopt_the_rest()
    return borders.placement


class _Borders:
    def __init__(self, weights: Weights, placement: list[int], targets: dict[int, float]) -> None:
        self.placement = placement
        self._weights = weights
        self._targets = targets
        self._nodes: dict[int, set[int]] = {rank: set() for rank in {*placement, *targets}}
        for node, rank in enumerate(placement):
            self._nodes[rank].add(node)

    def are_right(self) -> bool:
        loads = loads_of(self._weights, self.placement)
        return loads.keys() <= self._targets.keys() and all(
            abs(loads[rank] - target) <= _TOLERANCE * target for rank, target in self._targets.items()
        )

    def flows(self) -> list[tuple[int, int, float]]:
        """Who gives how much to whom. A machine takes before it gives."""
        placement, loads = self.placement, loads_of(self._weights, self.placement)
        ranks = sorted({*loads, *self._targets})
        lengths = Counter(
            (placement[node], placement[far]) for node, its in enumerate(self._weights.links) for far in its
        )
        excess = np.array([loads[rank] - self._targets.get(rank, 0) for rank in ranks])
        widths = np.array([[lengths[a, b] for b in ranks] for a in ranks], float)
        widths[excess.argmax()] += _FAINT
        widths[:, excess.argmax()] += _FAINT
        levels = np.linalg.lstsq(np.diag(widths.sum(1)) - widths, excess, rcond=None)[0]
        flows = widths * (levels[:, None] - levels)
        return [
            (ranks[a], ranks[b], float(flows[a, b]))
            for a in np.argsort(-levels)
            for b in np.flatnonzero(flows[a] >= 1)
        ]

    def give(self, giver: int, taker: int, load: float) -> None:
        """Of the borders that come close enough to that load, it takes the cheapest."""
        loads, links = self._weights
        own, slack = self._nodes[giver], _TOLERANCE * self._targets.get(taker, 0) / 2
        queue = [self._entry(n, taker) for n in own if not self._nodes[taker].isdisjoint(links[n])]
        heapify(queue)
        moved: list[int] = []
        cost, best = 0, (max(load, slack), 0, 0)
        while own and load > -slack:
            entry = heappop(queue) if queue else min(self._entry(n, taker) for n in own)
            if (node := entry[1]) in own and entry == self._entry(node, taker):
                self._move(node, taker)
                moved.append(node)
                cost, load = cost + entry[0], load - loads[node]
                best = min(best, (max(abs(load), slack), cost, len(moved)))
                for near in own.intersection(links[node]):
                    heappush(queue, self._entry(near, taker))
        for node in moved[best[2] :]:
            self._move(node, giver)

    def adopt_the_rest(self) -> None:
        """What is left on ranks without a share goes wherever that costs least."""
        for rank in self._nodes.keys() - self._targets.keys():
            while left := self._nodes[rank]:
                (_, node), taker = min((self._entry(n, r), r) for n in left for r in self._targets)
                self._move(node, taker)

    def _entry(self, node: int, taker: int) -> tuple[int, int]:
        """By how much the cut links would cost more with the node on that machine, and the node."""
        placement, cost = self.placement, 0
        for far, weight in self._weights.links[node].items():
            cost += weight * ((placement[far] == placement[node]) - (placement[far] == taker))
        return cost, node

    def _move(self, node: int, rank: int) -> None:
        self._nodes[self.placement[node]].remove(node)
        self._nodes[rank].add(node)
        self.placement[node] = rank
