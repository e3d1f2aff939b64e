"""Swap orders. An order decides when each link first loads and, if it cares, when each relay may swap.

It is one function from a route's hops to a `Schedule`, or to a list of them for the planner to choose from. It
knows nothing of leases or agreement. Times are microseconds from any origin. Link i joins node i, on its left,
to node i + 1.
"""

from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

from swapchain.planning.tries import Hop

__all__ = ["ORDERS", "Hop", "Order", "Schedule", "auto", "nested", "parallel", "sequential", "tilted"]


class Schedule(NamedTuple):
    loads: list[int]  # for each link
    swaps: list[int] | None = None  # for each relay, the earliest time; without it they swap when they can


Order = Callable[[list[Hop]], list[Schedule]]


def auto(hops: list[Hop]) -> list[Schedule]:
    """Each relay's two heralds arrive together, so no half waits for another.

    Both leases then cross the route without a stop, and reach the far ends at nearly the same time.
    """
    loads = [0]
    for i in range(1, len(hops)):
        loads.append(loads[-1] + hops[i - 1].right - hops[i].left)
    return [Schedule(loads)]


def tilted(hops: list[Hop], head_start: int) -> Schedule:
    """`auto`, but the left end hears the commit `head_start` before the right, for a slower confirm to make up.

    That is bought with a wait at one relay, placed where it delays neither lease.
    """
    loads = auto(hops)[0].loads
    shift = head_start - natural_head_start(hops)
    from_the_left = shift > 0
    delays = [hop.forward for hop in hops[:-1]] if from_the_left else [hop.backward for hop in hops[:0:-1]]
    room = sum(delays) - abs(shift)
    depth = max(1, len([passed for passed in accumulate(delays) if passed <= room]))
    for i in range(depth if from_the_left else len(hops) - depth, len(hops)):
        loads[i] -= shift
    return Schedule(loads)


def natural_head_start(hops: list[Hop]) -> int:
    """Under `auto`, how long before the right end the left one hears the commit of a `keep` pair."""
    return hops[-1].forward - hops[0].backward


def parallel(hops: list[Hop]) -> list[Schedule]:
    """Every link loads at once, and every relay swaps as soon as it can."""
    return [Schedule([0] * len(hops))]


def sequential(hops: list[Hop]) -> list[Schedule]:
    """A link loads when the one before it is known to be up, starting from either end."""
    rightward = [0, *accumulate([hop.tick_after(hop.right) for hop in hops[:-1]])]
    leftward = [0, *accumulate([hop.tick_after(hop.left) for hop in hops[:0:-1]])]
    return [Schedule(rightward), Schedule(leftward[::-1])]


def nested(hops: list[Hop]) -> list[Schedule]:
    """Doubling: a relay swaps once it has heard that the segments on both its sides are joined.

    Segments are halved by delay, or by hops. Each link loads just in time for its first swap.
    """
    by_delay = [0, *accumulate([hop.forward + hop.backward for hop in hops])]
    return [_Nest(hops, by_delay).schedule(), _Nest(hops, list(range(len(hops) + 1))).schedule()]


class _Nest:
    def __init__(self, hops: list[Hop], places: list[int]) -> None:
        self._hops = hops
        self._places = places  # of the nodes, by the measure that is halved
        self._loads = [0] * len(hops)
        self._swaps = [0] * (len(hops) - 1)

    def schedule(self) -> Schedule:
        self._join(0, len(self._hops), 0, True)
        return Schedule(self._loads, self._swaps)

    def _join(self, low: int, high: int, by: int, for_high: bool) -> None:
        """Join two nodes so that one of them hears of it at the time `by`."""
        hops, places = self._hops, self._places
        if high - low == 1:
            self._loads[low] = by - (hops[low].right if for_high else hops[low].left)
            return
        middle, centre = low + 1, places[low] + places[high]
        while middle + 1 < high and places[middle] + places[middle + 1] < centre:
            middle += 1
        delays = (
            [h.forward for h in hops[middle:high]] if for_high else [h.backward for h in hops[low:middle]]
        )
        at = self._swaps[middle - 1] = by - sum(delays) - hops[middle].swap_time
        self._join(low, middle, at, True)
        self._join(middle, high, at, False)


ORDERS: dict[str, Order] = {"auto": auto, "parallel": parallel, "nested": nested, "sequential": sequential}
