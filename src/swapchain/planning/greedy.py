"""Timetables for `scheduler = "greedy"`: every link goes on trying for as long as a pair could still come of it.

Nothing is booked, so more rounds cost nothing until they are needed. The order sets only each link's first load.
"""

from collections.abc import Callable
from itertools import accumulate
from math import ceil
from typing import Final

from swapchain.planning.orders import Schedule
from swapchain.planning.timetable_search import TimetableSearch
from swapchain.planning.timing import Timing
from swapchain.planning.tries import MOST_TRIES, Hop, choose_hops

_SURE: Final = 20.0  # a link has tries enough when all fail with a chance of e to minus this
_SHORTEST_TRYING: Final = 100_000


class GreedySearch(TimetableSearch):
    def best(self) -> Timing:
        first = self._first_round()
        if not first.fits:
            return first
        # All links go on until a common time, and then each takes what is left for it alone.
        rounds = self._rounds_until(
            first, _most(0, 2 * self.network.lifetime + first.opens, self._common(first))
        )
        for link in range(len(rounds)):
            rounds[link] = _most(
                rounds[link], self._most_rounds(first.hops[link]), self._alone(first, rounds, link)
            )
        return self._widened(first, rounds)

    def _first_round(self) -> Timing:
        """Under `auto` a link starts as the booking passes or, if that leaves no time for a pair, as it is aligned."""
        hops = [Hop(self.network, span, 1, 1) for span in self.spans]
        if self.aligned:
            passing = Timing(
                self.network, self.requirements, hops, Schedule([*accumulate([h.forward for h in hops])])
            )
            if passing.fits:
                return passing
        return Timing(self.network, self.requirements, hops, Schedule(self.time(hops).loads))

    def _most_rounds(self, hop: Hop) -> int:
        """Leases last as long as the rounds, and a fault can strand one. So rounds end even if halves do not fade."""
        in_a_crowd = max(_SHORTEST_TRYING, 4 * self.network.base_timeout) // hop.period
        return min(max(in_a_crowd, ceil(_SURE / hop.span.gain)), MOST_TRIES)

    def _rounds_until(self, first: Timing, end: int) -> list[int]:
        rounds = [(end - first.loads[i]) // hop.period for i, hop in enumerate(first.hops)]
        return [min(max(rounds[i], 1), self._most_rounds(hop)) for i, hop in enumerate(first.hops)]

    def _common(self, first: Timing) -> Callable[[int], bool]:
        return lambda end: self._with(first, self._rounds_until(first, end)).fits

    def _alone(self, first: Timing, rounds: list[int], link: int) -> Callable[[int], bool]:
        return lambda count: self._with(first, [*rounds[:link], count, *rounds[link + 1 :]]).fits

    def _with(self, first: Timing, rounds: list[int]) -> Timing:
        hops = [Hop(self.network, span, rounds[i], 1) for i, span in enumerate(self.spans)]
        return Timing(self.network, self.requirements, hops, first.schedule)

    def _widened(self, first: Timing, rounds: list[int]) -> Timing:
        """Load several memories at once only where the rounds give fewer tries than a link is worth."""
        spare = [(rounds[i] - 1) * hop.period for i, hop in enumerate(first.hops)]
        worth = choose_hops(self.network, first.hops, first.overhead, spare, self.network.storage_loss)
        hops: list[Hop] = []
        for i, hop in enumerate(worth):
            width = -(-hop.rounds * hop.width // rounds[i])
            hops.append(Hop(self.network, hop.span, min(rounds[i], MOST_TRIES // width), width))
        timing = Timing(self.network, self.requirements, hops, first.schedule)
        # Few chains need all their rounds, so the latest times would overstate the cost and the noise.
        timing.utility = first.utility
        timing.cost = first.cost + sum([hop.cost - first.hops[i].cost for i, hop in enumerate(worth)])
        return timing


def _most(low: int, high: int, holds: Callable[[int], bool]) -> int:
    """The greatest number up to `high` for which something holds, given that it does for `low`."""
    step = 1
    while step:
        if low + step <= high and holds(low + step):
            low, step = low + step, 2 * step
        else:
            high, step = min(high, low + step - 1), step // 2
    return low
