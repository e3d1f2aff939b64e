"""The imagined memories that a scheme is tried on, which owe nothing to when the real ones fade.

A node imitates a memory that fades sooner than its own by discarding each half at that age.
journal/imitating-worse-memories.md has the series that were compared.
"""

from math import ceil
from typing import Final, NamedTuple

from swapchain.formats.entries import MEASURED
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.purification.schemes import MARGIN, Scheme

_HALVINGS: Final = 7  # of the longest wait
_AT_ENDS: Final = 4  # times a relay's wait. An end's half may wait at every level of the tree


class _Ages(NamedTuple):
    """Of an outer half of a segment, when its own node knows that the segment is made, and when the far one does."""

    own: int
    far: int


def _least_lifetimes(scheme: Scheme) -> list[int]:
    """For how long each node must keep a half if no segment waits for another."""
    tree, lefts, rights = scheme.tree, list[_Ages](), list[_Ages]()
    least, requirements = [0] * len(tree.path), tree.requirements
    for i, segment in enumerate(tree.segments):
        if segment.parts:
            first, second = segment.parts
            swap = tree.swap_time(segment)
            back, out = swap + tree.segments[first].back, swap + tree.segments[second].out
            least[tree.segments[first].high] = max(rights[first].own, lefts[second].own) + swap
            left = _Ages(max(lefts[first].own, lefts[first].far + back), lefts[first].far + out)
            right = _Ages(max(rights[second].own, rights[second].far + out), rights[second].far + back)
        else:
            hop = tree.hops[segment.low]
            left, right = _Ages(hop.left, hop.right), _Ages(hop.right, hop.left)
        if steps := scheme.rounds[i] * (segment.out + segment.back):  # the left node leads them
            left = _Ages(left.own + steps, left.own + steps - segment.back)
            right = _Ages(right.far + steps - segment.back, right.far + steps)
        lefts.append(left)
        rights.append(right)
        if scheme.rounds[i] or not segment.parts:  # an end leases or measures its half after its last step
            least[0] = left.own if segment.low == 0 else least[0]
            least[-1] = right.own if segment.high == len(tree.hops) else least[-1]
    if requirements.grade != MEASURED:
        route = tree.segments[-1]
        heard = max(max(least[0] + route.out, least[-1] + route.back), max(lefts[-1].own, rights[-1].own))
        least[0] = least[-1] = (
            heard + max(requirements.confirms) + requirements.hold + 8 * tree.network.clock_error
        )
    return least


def can_last(scheme: Scheme) -> bool:
    """Whether the real memories would do if no segment waited for another."""
    return all([need < scheme.tree.lifetimes[place] for place, need in enumerate(_least_lifetimes(scheme))])


def stretched(lifetimes: list[int], old: Scheme, new: Scheme) -> list[int]:
    """For the same scheme on slower links, so that its segments may wait as long as before."""
    before, after = _least_lifetimes(old), _least_lifetimes(new)
    return [
        each if each == real else each + ceil((after[place] - before[place]) / (1 - MARGIN))
        for place, (each, real) in enumerate(zip(lifetimes, new.tree.lifetimes, strict=True))
    ]


def imagined_lifetimes(scheme: Scheme) -> list[list[int]]:
    """Each has a lifetime for every node of the route, and lets segments wait half as long as the one before."""
    least, series = _least_lifetimes(scheme), list[list[int]]()
    for halvings in range(_HALVINGS + 1):
        wait = min(max(least) + scheme.gap, float(FOREVER)) / (1 << halvings)
        waits = [_AT_ENDS * wait, *[wait] * (len(least) - 2), _AT_ENDS * wait]
        series.append([ceil((need + waits[place] + 2) / (1 - MARGIN)) for place, need in enumerate(least)])
    return series
