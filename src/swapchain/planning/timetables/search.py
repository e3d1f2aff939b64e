"""Searches one route's tries and schedules for the timetable that costs the least memory time for its utility."""

from math import sqrt
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.planning.network import Network, Path
from swapchain.planning.orders import Order, natural_head_start, tilted
from swapchain.planning.prices import Prices
from swapchain.planning.timetables.timing import Requirements, Timing
from swapchain.planning.tries import MOST_TRIES, Hop, choose_hops, choose_within

_BISECTIONS: Final = 10
_GOOD_LINK: Final = 0.85  # a chance


class TimetableSearch:
    """`aligned` says that the order is `auto`, under which no link's rounds keep another link waiting."""

    def __init__(
        self,
        network: Network,
        order: Order,
        aligned: bool,
        path: Path,
        requirements: Requirements,
        prices: Prices | None = None,
    ) -> None:
        self.network = network
        self._order = order
        self.aligned = aligned
        self.requirements = requirements
        self.spans = network.along(path, prices)
        self.noise = network.route_noise(path)
        # What a microsecond more in one memory takes from the logarithm of a pair's utility.
        self._storage_loss = network.utility_exponent * self.noise.decay_rate()
        self._priced = prices is not None

    def best(self) -> Timing:
        """The cheapest timing that fits or, if none does, the one that comes nearest."""
        plain = self.time([Hop(self.network, span, 1, 1) for span in self.spans])
        if not plain.fits:  # more tries take more time
            return plain
        best = self._first_guess(plain)
        # Under `auto` each link's choice stands alone, unless poor links would gain from a tilt.
        tiltable = self._tiltable(best.hops) and min([h.chance for h in best.hops]) < _GOOD_LINK
        if self.aligned and best.fits and not tiltable and best.utility > plain.utility / 2:
            return best
        if not best.clean:
            best = self._cleaned(plain)
        for share in (0.5, 0.25, 1 / len(self.spans), 0.0):
            timing = self._fill(plain, share, self._storage_loss)
            best = timing if timing.beats(best) else best
        return self._descend(best if best.fits else plain)

    def time(self, hops: list[Hop]) -> Timing:
        """The best of the order's schedules for these tries."""
        network, requirements = self.network, self.requirements
        schedules = self._order(hops)
        best = Timing(network, requirements, self.noise, hops, schedules[0])
        head_start = requirements.confirms[0] - requirements.confirms[1]
        # A tilt also shortens one end's wait at a relay's expense, which may pay where that end is dear.
        if self.aligned and (self._priced or not best.fits) and self._tiltable(hops):
            schedules.append(tilted(hops, head_start))
            spares = Timing(network, requirements, self.noise, hops, schedules[-1]).spares
            schedules.append(tilted(hops, head_start + spares[-1] - spares[0]))  # evens out the two ends
        for schedule in schedules[1:]:
            timing = Timing(network, requirements, self.noise, hops, schedule)
            best = timing if timing.beats(best) else best
        return best

    def _tiltable(self, hops: list[Hop]) -> bool:
        """Whether `auto` would leave one end waiting for the other to hear enough."""
        confirms = self.requirements.confirms
        uneven = natural_head_start(hops) != confirms[0] - confirms[1]
        return uneven and len(hops) > 1 and self.requirements.grade != MEASURED

    def _first_guess(self, plain: Timing) -> Timing:
        """Good links take the cheapest tries unless that is noisy: rounds pack better than width."""
        if min([hop.chance for hop in plain.hops]) >= _GOOD_LINK:
            cheapest = self._fill(plain, 1.0, 0.0)
            if cheapest.utility > 0.9 * plain.utility:
                return cheapest
        return self._fill(plain, 1.0, self._storage_loss)

    def _fill(self, plain: Timing, share: float, storage_loss: float) -> Timing:
        """Let each link's rounds take up to this share of the time that its halves have to spare."""
        network = self.network
        spare = [int(share * (time - self.requirements.slack)) for time in plain.spares]
        return self.time(choose_hops(network, plain.hops, plain.overhead, spare, storage_loss))

    def _cleaned(self, plain: Timing) -> Timing:
        """Make rounds dearer until the pair has its fidelity, so that the links that gain least give up theirs."""
        best = plain
        low = self._storage_loss
        high = low + 1 / min([hop.period for hop in plain.hops])  # no second round is worth this
        for _ in range(_BISECTIONS):
            middle = sqrt(low * high)
            timing = self._fill(plain, 1.0, middle)
            best = timing if timing.beats(best) else best
            low, high = (low, middle) if timing.fits else (middle, high)
        return best

    def _descend(self, best: Timing) -> Timing:
        """Give one link at a time more rounds or fewer, in ever finer steps, while that helps."""
        coarseness = 2
        while True:
            before = best
            for link in range(len(best.hops)):
                step = max(best.hops[link].rounds // coarseness, 1)
                for timing in (self._longer(best, link, step), self._moved(best, link, -step)):
                    best = timing if timing.beats(best) else best
            if best is before:
                if max([hop.rounds for hop in best.hops]) < 2 * coarseness or coarseness > 16:
                    return best
                coarseness *= 2

    def _longer(self, timing: Timing, link: int, step: int) -> Timing:
        """More rounds for one link, if need be at the expense of another."""
        best = longer = self._moved(timing, link, step)
        # A round that is given up frees its time for both of the link's halves.
        lacking = max(
            self.requirements.slack - longer.slack, 0 if longer.clean else 1 - int(longer.spare_storage / 2)
        )
        for other, hop in enumerate(timing.hops if lacking > 0 else []):
            if other != link:
                traded = self._moved(longer, other, -lacking // hop.period)
                best = traded if traded.beats(best) else best
        return best

    def _moved(self, timing: Timing, link: int, step: int) -> Timing:
        hops = timing.hops.copy()
        rounds = hops[link].rounds + step
        if not 1 <= rounds <= MOST_TRIES:
            return timing
        hops[link] = choose_within(self.network, self.spans[link], timing.burden, rounds, rounds, 0.0)
        return self.time(hops)
