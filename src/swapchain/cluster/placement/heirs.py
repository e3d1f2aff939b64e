"""Divides a shard between two heirs."""

from heapq import heappop, heappush

from swapchain.cluster.placement.partition import Weights


def split(weights: Weights, nodes: tuple[int, ...], fraction: float) -> list[tuple[int, ...]]:
    """The first part grows to that fraction of the load, along the links that it would cost most to cut."""
    rest, border = dict.fromkeys(nodes), list[tuple[int, int]]()
    wanted = sum(weights.loads[node] for node in nodes) * fraction
    while len(rest) > 1 and (wanted > 0 or len(rest) == len(nodes)):
        node = heappop(border)[1] if border else next(iter(rest))
        if node in rest:
            del rest[node]
            wanted -= weights.loads[node]
            for far, cost in weights.links[node].items():
                heappush(border, (-cost, far))
    return [tuple(node for node in nodes if node not in rest), tuple(rest)]
