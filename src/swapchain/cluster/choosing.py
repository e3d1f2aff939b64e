"""Chooses machines for every duty: to vote, to hold copies of writes or of checkpoints, and to inherit nodes.

Each duty is done by a group, such as a shard's owner with its holders. What makes a good group is decided here, and
a caller adds only what a machine would cost in that duty. Every host with the same map comes to the same choice.

A good group has few *neighbours*, which are machines that are likely to fail together. Those are the machines of one
zone. Where no zones are named, they are those within a third of the hosts file, since people list machines by rack.
"""

from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable, Mapping, Sequence, Set
from itertools import combinations, starmap
from typing import Final

from swapchain.cluster.council.rules import MOST_VOTERS
from swapchain.cluster.map import Map

ZONES_FOR_A_MAJORITY: Final = 3  # of fewer zones, one has at least half of the voters
_THREE_TOGETHER: Final = 10  # outweighs any pairs, since three are all the copies or most of the voters

Cost = Callable[[int], tuple[float, ...]]  # of a rank. The lower one is chosen


def _free(rank: int) -> tuple[float, ...]:
    return ()


class _Layout:
    """Where the machines stand. The last line counts as next to the first, so all lines have as many neighbours."""

    def __init__(self, map: Map) -> None:
        self._zones = map.zones
        self._lines = {rank: line for line, rank in enumerate(map.members)}
        self._sizes = Counter[str]()
        self._places: dict[int, int] = {}  # within their zones
        for rank, zone in sorted(map.zones.items()):
            self._places[rank] = self._sizes[zone]
            self._sizes[zone] += 1

    def crowding(self, rank: int, group: Iterable[int]) -> int:
        """What it adds to the group's crowding, which counts each two, and each three, that may fail together."""
        near = [other for other in group if other != rank and self._are_neighbours(rank, other)]
        return len(near) + _THREE_TOGETHER * sum(starmap(self._are_neighbours, combinations(near, 2)))

    def are_together(self, ranks: Iterable[int]) -> bool:
        return all(starmap(self._are_neighbours, combinations(ranks, 2)))

    def order_after(self, first: int, rank: int) -> tuple[int, bool, int]:
        """Least for the machine that has the same place in its zone as the first, and then for the next line."""
        places = self._places.get(rank, 0) - self._places.get(first, 0)
        return places % self._sizes[self._zones[rank]] if rank in self._zones else 0, rank < first, rank

    def _are_neighbours(self, one: int, other: int) -> bool:
        if one in self._zones and other in self._zones:
            return self._zones[one] == self._zones[other]
        apart, count = abs(self._lines.get(one, one) - self._lines.get(other, other)), len(self._lines)
        return min(apart, abs(count - apart)) < count // ZONES_FOR_A_MAJORITY


def may_fail_together(map: Map, ranks: Iterable[int]) -> bool:
    """Whether the loss of one zone can take all of these."""
    return _Layout(map).are_together(ranks)


def choose(
    map: Map, size: int, among: Iterable[int], group: Sequence[int] = (), cost: Cost = _free,
    doubt: Cost = _free,
) -> list[int]:  # fmt: skip
    """The ranks to add to the `group`, best first, so that it has that `size` if there are enough.

    A fit machine comes before any other. The last place goes to another zone if the group has only one so far.
    Then comes a machine that the caller has no `doubt` about, then the one that crowds the group least, and then the
    cheapest. Equals are taken in an order that begins at the group's first member, which spreads the duties of
    different groups evenly.
    """
    if len(group) >= size:
        return []
    layout, chosen, left = _Layout(map), list(group), set(among).difference(group)

    def order(rank: int) -> tuple[object, ...]:
        unfit, first = not map.health_of(rank).is_fit, group[0] if group else 0
        return (
            unfit,
            len(chosen) == size - 1 and layout.are_together([*chosen, rank]),
            doubt(rank),
            layout.crowding(rank, chosen),
            cost(rank),
            layout.order_after(first, rank),
        )

    while left and len(chosen) < size:
        chosen.append(min(left, key=order))
        left.remove(chosen[-1])
    return chosen[len(group) :]


def exchange(
    map: Map, group: Sequence[int], among: Collection[int], stays: int, cost: Cost = _free
) -> tuple[int, int] | None:
    """A member to take out of the group and a fit machine to put in, if that makes the group better.

    It does if the group is then less crowded, or just as crowded with fewer members that are not fit. So a series of
    exchanges ends, and never comes back to the same group. The member that `stays` is never taken out.
    """
    layout, offers = _Layout(map), []
    fit = [rank for rank in among if map.health_of(rank).is_fit]
    for member in (rank for rank in group if rank != stays):
        rest = [rank for rank in group if rank != member]
        badness = layout.crowding(member, rest), not map.health_of(member).is_fit
        for rank in choose(map, len(group), {*fit} - {member}, rest, cost) if any(badness) else ():
            gain = badness[0] - layout.crowding(rank, rest), badness[1]
            if gain > (0, False):
                offers.append((gain, member, rank))
    return max(offers)[1:] if offers else None


def left_out(
    misses: Mapping[int, Iterable[int]], working: Container[int], holders: Collection[Set[int]] = ()
) -> set[int]:
    """The rest all reach each other. Of two that do not, one without work is left out, or else the more missed.

    Before all that, the last of each set of `holders` stays.
    """
    left = dict(misses)
    while cuts := [(rank, other) for rank, others in left.items() for other in others if other in left]:
        involved, missed = Counter(rank for cut in cuts for rank in cut), Counter(other for _, other in cuts)
        last = {rank for ranks in holders if len(there := ranks & left.keys()) == 1 for rank in there}
        del left[max(involved, key=lambda r: (r not in last, r not in working, involved[r], missed[r], r))]
    return misses.keys() - left.keys()


def next_voters(
    map: Map, voters: Sequence[int], spares: Collection[int], leader: int, cost: Cost
) -> list[int]:
    """The voters after one more step towards the best council: it is filled, or one is exchanged or dropped.

    It is filled in one step, since on the way from three voters to five, one zone would have two of four.
    """
    staying = map.staying().intersection(spares)
    size = _seats(map, [*voters, *staying])
    if len(voters) < size:
        return [*voters, *choose(map, size, spares, voters, cost)]
    if found := exchange(map, voters, staying, leader, cost):
        return [*(rank for rank in voters if rank != found[0]), found[1]]
    if len(voters) > size:
        layout = _Layout(map)
        _, dropped = max((layout.crowding(rank, voters), rank) for rank in voters if rank != leader)
        return [rank for rank in voters if rank != dropped]
    return list(voters)


def _seats(map: Map, ranks: Collection[int]) -> int:
    """As many as these machines can fill while no zone has half of them. Any zone may then be lost."""
    sizes = Counter(map.zones.get(rank, rank) for rank in ranks).values()
    if not map.zones or len(sizes) < ZONES_FOR_A_MAJORITY:
        return MOST_VOTERS
    return max(n for n in range(1, MOST_VOTERS + 1) if sum(min(size, (n - 1) // 2) for size in sizes) >= n)
