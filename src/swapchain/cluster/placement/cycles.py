"""The cycles of links that cross between machines.

A node can be ahead of its neighbour only by their link's delay. So the delays around a cycle must hide the real time
of its crossings. Its *width* is its delay for each two crossings. No speed can pass that over the real round trip.
"""

from collections.abc import Iterator
from math import inf
from typing import Final

Delays = list[dict[int, int]]  # by node, to each neighbour
Cycle = tuple[int, ...]

_MOST_LINKS: Final = 8  # in a cycle that is looked for


def crossings(placement: list[int], cycle: Cycle) -> list[tuple[int, int]]:
    return [(a, b) for a, b in _links(cycle) if placement[a] != placement[b]]


def width(delays: Delays, placement: list[int], cycle: Cycle) -> float:
    count = len(crossings(placement, cycle))
    return 2 * sum(delays[a][b] for a, b in _links(cycle)) / count if count else inf


def least_width(delays: Delays, placement: list[int]) -> float:
    cut = ((a, b) for a, its in enumerate(delays) for b in its if placement[a] < placement[b])
    least = min((delays[a][b] + delays[b][a] for a, b in cut), default=inf)
    while cycles := list(narrower_than(least - 1, delays, placement)):
        least = min(width(delays, placement, cycle) for cycle in cycles)
    return least


def narrower_than(limit: float, delays: Delays, placement: list[int]) -> Iterator[Cycle]:
    """Some of them, if there are any.

    Each crossing owes half of the limit, and each delay pays. Such a cycle has a crossing from which it is in debt all
    the way round, so a search ends where the debt does, which is soon.
    """

    def search(first: int, second: int, debt: float) -> Cycle:
        paths: list[tuple[Cycle, float]] = [((first, second), debt)]
        most: dict[int, float] = {}
        for path, debt in paths:
            here = placement[path[-1]]
            for far, delay in delays[path[-1]].items():
                if (left := debt - delay + limit / 2 * (placement[far] != here)) > most.get(far, 0):
                    if far == first:
                        return path
                    if far not in path and len(path) < _MOST_LINKS:
                        most[far] = left
                        paths.append(((*path, far), left))
        return ()

    for a, its in enumerate(delays):
        for b, delay in its.items():
            if (
                placement[a] != placement[b]
                and 2 * delay < limit
                and (cycle := search(a, b, limit / 2 - delay))
            ):
                yield cycle


def _links(cycle: Cycle) -> Iterator[tuple[int, int]]:
    return zip(cycle, (*cycle[1:], cycle[0]), strict=True)
