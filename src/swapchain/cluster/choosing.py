"""Chooses machines for every duty: to vote, to hold copies of writes or of checkpoints, and to inherit nodes.

Each duty is done by a group, such as a shard's owner with its holders. What makes a good group is decided here, and
a caller adds only what a machine would cost in that duty. Every host with the same map comes to the same choice.
"""

from collections.abc import Callable, Iterable, Sequence

from swapchain.cluster.map import Map

Cost = Callable[[int], tuple[float, ...]]  # of a rank. The lower one is chosen


def choose(
    map: Map, size: int, among: Iterable[int], group: Sequence[int] = (), cost: Cost = lambda _: ()
) -> list[int]:
    """The ranks to add to the `group`, best first, so that it has that `size` if there are enough.

    A fit machine comes before any other, and then the cheapest. Of equals, the ones whose lines follow the line of
    the group's first member are chosen, which spreads the duties of different groups evenly.
    """
    first = group[0] if group else 0

    def order(rank: int) -> tuple[bool, tuple[float, ...], bool, int]:
        return not map.health_of(rank).is_fit, cost(rank), rank < first, rank

    return sorted(set(among).difference(group), key=order)[: max(size - len(group), 0)]
