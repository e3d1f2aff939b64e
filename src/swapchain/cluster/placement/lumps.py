"""Nodes that are tied together, so that no border may pass between them."""

from collections import Counter

from swapchain.cluster.placement.partition import Weights


class Lumps:
    """At first each node is one."""

    def __init__(self, loads: list[int]) -> None:
        self._heads = list(range(len(loads)))
        self._members = [[node] for node in self._heads]
        self._loads = loads.copy()

    def members(self, node: int) -> list[int]:
        return self._members[self._heads[node]]

    def load(self, node: int) -> int:
        return self._loads[self._heads[node]]

    def are_tied(self, a: int, b: int) -> bool:
        return self._heads[a] == self._heads[b]

    def tie(self, a: int, b: int) -> None:
        if (small := self._heads[a]) == (large := self._heads[b]):
            return
        if len(self._members[small]) > len(self._members[large]):
            small, large = large, small
        for node in self._members[small]:
            self._heads[node] = large
        self._members[large] += self._members[small]
        self._loads[large] += self._loads[small]

    def numbers(self) -> list[int]:
        """Each node's lump."""
        return numbered(self._heads)


def tied(weights: Weights, lumps: list[int]) -> Weights:
    """By lump."""
    loads = [0] * (max(lumps) + 1)
    links: list[Counter[int]] = [Counter() for _ in loads]
    for node, lump in enumerate(lumps):
        loads[lump] += weights.loads[node]
        for far, cost in weights.links[node].items():
            if lumps[far] != lump:
                links[lump][lumps[far]] += cost
    return Weights(loads, [dict(its) for its in links])


def numbered(labels: list[int]) -> list[int]:
    """From 0, with no gaps."""
    numbers = {label: number for number, label in enumerate(dict.fromkeys(labels))}
    return [numbers[label] for label in labels]
