"""Nesting trees, which say in what order a circuit's relays join its links.

The parts of one segment are joined as soon as each two neighbours are there, and a failure among them may cost them
all. So a tree of one level is swap-asap, and one in which every segment has two parts is doubling.
"""

from typing import Final

_LARGEST_BLOCK: Final = 8


class Nest:
    """The segment between two places. One link has no parts."""

    def __init__(self, low: int, high: int, parts: list["Nest"]) -> None:
        self.low: Final = low
        self.high: Final = high
        self.parts: Final = parts

    def reaches(self) -> tuple[tuple[int, int], ...]:
        """For each node of the whole route, the places that it joins."""
        found = [(self.low, self.high)] * (self.high + 1)
        nests = [self]
        while nests:
            parts = nests.pop().parts
            nests += parts
            for i in range(1, len(parts)):
                found[parts[i].low] = (parts[i - 1].low, parts[i].high)
        return tuple(found)

    def is_like(self, other: "Nest") -> bool:
        """Whether both are the same tree, or both are swap-asap."""
        return self.reaches() == other.reaches() or (self.is_flat() and other.is_flat())

    def is_flat(self) -> bool:
        return len(self.parts) in (0, self.high - self.low)

    def describe(self) -> str:
        """Such as `(3 2 3)`: a number is so many links that swap as soon as they can, and brackets join segments."""
        if self.is_flat():
            return str(self.high - self.low)
        return "(" + " ".join([part.describe() for part in self.parts]) + ")"


def flat(low: int, high: int) -> Nest:
    return Nest(low, high, [Nest(at, at + 1, []) for at in range(low, high)] if high - low > 1 else [])


def one_by_one(hops: int) -> Nest:
    nest = flat(0, 1)
    for at in range(1, hops):
        nest = Nest(0, at + 1, [nest, flat(at, at + 1)])
    return nest


def doubling(places: list[int]) -> list[Nest]:
    """Trees that halve every segment, by hops and by `places`, which are the nodes' distances along the route."""
    last = len(places) - 1
    return _distinct([_divide(measure, 0, last, 2, 1) for measure in (list(range(last + 1)), places)])


def candidates(places: list[int]) -> list[Nest]:
    """Doubling, swap-asap, and trees between the two."""
    last = len(places) - 1
    nests = [flat(0, last)]
    for measure in (list(range(last + 1)), places):
        for block in range(1, min(last, _LARGEST_BLOCK + 1)):
            nests += [_divide(measure, 0, last, ways, block) for ways in (2, 3) if ways <= last]
    return _distinct(nests)


def _divide(places: list[int], low: int, high: int, ways: int, block: int) -> Nest:
    """Cut a segment so many ways, and then halve its parts until none has more than `block` links."""
    if high - low <= block:
        return flat(low, high)
    cuts = [low]
    for way in range(1, ways):
        twice_the_aim = 2 * (places[low] * (ways - way) + places[high] * way) / ways
        cut = cuts[-1] + 1
        while cut + ways - way < high and places[cut] + places[cut + 1] < twice_the_aim:
            cut += 1
        cuts.append(cut)
    cuts.append(high)
    return Nest(low, high, [_divide(places, cuts[i], cuts[i + 1], 2, block) for i in range(ways)])


def _distinct(nests: list[Nest]) -> list[Nest]:
    return list({nest.reaches(): nest for nest in nests}.values())
