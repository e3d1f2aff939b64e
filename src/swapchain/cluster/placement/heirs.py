"""Shares out the nodes of lost machines. Every other node stays where it is, with its files."""

from collections import Counter
from heapq import heappop, heappush

from swapchain.cluster.control.takeovers import Takeover
from swapchain.planning.network import Network


def inherit(network: Network, placement: list[int], takeover: Takeover, cores: list[float]) -> list[int]:
    """The heir with the fewest nodes for each core takes the next one, by the quickest link from those that it has.

    The same input always gives the same answer, so each host works it out for itself.
    """
    placement, counts = placement.copy(), Counter(placement)
    left = {node: None for node, rank in enumerate(placement) if rank in takeover.lost}
    borders: dict[int, list[tuple[int, int]]] = {r: [] for r in range(len(cores)) if r not in takeover.absent}

    def extend(rank: int, node: int) -> None:
        for span in network.spans[node].values():
            if span.far in left:
                heappush(borders[rank], (span.out + span.back, span.far))

    for node, rank in enumerate(placement):
        if rank in borders:
            extend(rank, node)
    while left:
        heir = min(borders, key=lambda rank: counts[rank] / cores[rank])
        node = heappop(borders[heir])[1] if borders[heir] else next(iter(left))
        if node in left:
            del left[node]
            placement[node] = heir
            counts[heir] += 1
            extend(heir, node)
    return placement
