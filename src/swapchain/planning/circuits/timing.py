"""What follows from one route and one nesting tree if no segment has to wait for another: whether it fits at all,
how long each half may wait, and how much memory time a pair takes.

Link i has the halves 2i, at its left node, and 2i + 1. Times count from the first load.
"""

from itertools import accumulate
from math import inf
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.planning.circuits.nesting import Nest
from swapchain.planning.network import Network
from swapchain.planning.timetables.timing import Requirements
from swapchain.planning.tries import Hop

FOREVER: Final = 1 << 50


class CircuitTiming:
    """`in_turn` says that a link tries only once the segment before it is there."""

    def __init__(
        self, network: Network, requirements: Requirements, hops: list[Hop], nest: Nest, in_turn: bool = False
    ) -> None:
        self.network: Final = network
        self.requirements: Final = requirements
        self.hops: Final = hops
        self.nest: Final = nest
        self.in_turn: Final = in_turn
        self.nodes: Final = (hops[0].span.near, *[hop.span.far for hop in hops])
        self.noise: Final = network.route_noise(self.nodes)
        self.lifetime: Final = network.shortest_lifetime(self.nodes)
        self._out: Final = [0, *accumulate([hop.forward for hop in hops])]
        self._back: Final = [0, *accumulate([hop.backward for hop in hops])]
        self.loads = [0] * len(hops)
        self.used: Final = [1.0] * len(hops)  # of each link's pairs, for one pair between the ends
        self.kept: Final = [0] * (2 * len(hops))  # each half, from its load until its swap or its use
        self.joins: Final = [0] * (2 * len(hops))  # that each half waits through
        self._ticks: Final = [0.0] * (2 * len(hops))  # for which it has failed to be used, times the chance
        self._alive: Final = [1.0] * (2 * len(hops))  # the chance that it is still held
        self.oldest = 0  # the greatest age of a link at any swap
        self._place(nest)
        origin = min(self.loads)
        self.loads = [load - origin for load in self.loads]

        keeps = requirements.grade != MEASURED
        self.needs: Final = [kept + 1 for kept in self.kept]  # how long each half must last
        first, last = self.loads[0], self.loads[-1]
        self.opens = max(
            first + max(self.kept[0], hops[0].left + self._out[-1]),
            last + max(self.kept[-1], hops[-1].right + self._back[-1]),
        ) + 2 * network.clock_error  # fmt: skip
        confirm = max(requirements.confirms)
        tail = confirm + requirements.hold + 6 * network.clock_error + 1
        swaps = [hop.swap_time for hop in hops[1:]] or [0]
        self.needs[0] = self._first_end() + swaps[0] + tail if keeps else hops[0].left + 1
        self.needs[-1] = self._last_end() + swaps[-1] + tail if keeps else hops[-1].right + 1
        lifetimes = [network.lifetimes[self.nodes[(half + 1) // 2]] for half in range(len(self.needs))]
        if keeps:  # both leases end with the shorter
            lifetimes[0] = lifetimes[-1] = min(lifetimes[0], lifetimes[-1])
        self.spares: Final = [lifetimes[half] - need for half, need in enumerate(self.needs)]
        self.slack: Final = min(self.spares)
        self.needed: Final = self.needs[self.spares.index(self.slack)]
        self.grade: Final = requirements.grade
        self.opens += confirm
        self.kept[0] = self.opens + requirements.hold - first if keeps else hops[0].left
        self.kept[-1] = self.opens + requirements.hold - last if keeps else hops[-1].right
        if not keeps:
            self._ticks[0] = self._ticks[-1] = 0.0
            self._alive[0] = self._alive[-1] = 1.0

        times = [self.needs[0], *self.kept[1:-1], self.needs[-1]]
        self.stored: Final[float] = sum(
            [time * self.noise.weights[(half + 1) // 2] for half, time in enumerate(times)]
        )
        self.spare_storage = self.noise.most_stored(requirements.min_werner) - self.stored
        self.fits: Final = self.slack >= 0 and self.spare_storage > 0
        self.stages: tuple[tuple[int, int, int], ...] = ()  # of purification, as in a table
        self.rotations: tuple[tuple[int, ...], ...] = ()  # likewise
        self.stages_cutoff = FOREVER
        self.memories: Final = [1] * (2 * len(hops))  # that each half has for the link pairs of one pair
        self.hasty = False  # as in a table
        self.lifetimes: tuple[int, ...] = ()  # likewise
        self.claim_delay = 0  # if the circuit is pooled
        self.switchable = False  # as in a table
        # For each half, the time that one memory takes to make a link pair and be free again.
        self.cycles: Final = [self._cycle(half) for half in range(2 * len(hops))]

    def purify(
        self,
        stages: tuple[tuple[int, int, int], ...],
        used: list[float],
        oldest: int,
        opens: int,
        cutoff: int,
        memories: list[int],
    ) -> None:
        """Take over what `planning/purification` has found. Storage alone then says nothing of the fidelity."""
        self.stages, self.oldest, self.opens, self.spare_storage = stages, oldest, opens, inf
        self.used[:], self.loads, self.stages_cutoff = used, [0] * len(self.hops), cutoff
        self.memories[:] = memories

    def swap_chance(self, nest: Nest) -> float:
        """That all the swaps work which join this segment's parts."""
        return self.network.swap_chance(tuple([self.nodes[part.low] for part in nest.parts[1:]]))

    def _place(self, nest: Nest) -> int:
        """Time a segment's links so that its parts meet. Returns its first load."""
        parts, loads, kept = nest.parts, self.loads, self.kept
        if not parts:
            kept[2 * nest.low], kept[2 * nest.low + 1] = self.hops[nest.low].left, self.hops[nest.low].right
            return 0
        first = self._place(parts[0])
        left, right = 2 * nest.low, 2 * nest.high - 1
        at_left = at_right = -FOREVER
        for i in range(1, len(parts)):
            relay = parts[i].low
            earliest = self._place(parts[i])
            arrives = loads[relay - 1] + kept[2 * relay - 1]
            if self.in_turn:  # a link that misses its tick waits a whole period, so allow for the clocks
                heard = max(arrives + 2 * self.network.clock_error, loads[relay - 1] + 1)
                shift = self.hops[relay].span.on_tick(heard) - loads[relay]
            else:
                shift = arrives - loads[relay] - kept[2 * relay]
                if self.network.emitters[self.nodes[relay]] == 1:  # it serves the even link first
                    apart = self.hops[relay - 1].period if relay % 2 else -self.hops[relay].period
                    in_turn = loads[relay - 1] + apart - loads[relay]
                    shift = max(shift, in_turn) if relay % 2 else min(shift, in_turn)
            for link in range(relay, parts[i].high):
                loads[link] += shift
            swap = max(arrives, loads[relay] + kept[2 * relay]) + self.hops[relay].swap_time
            kept[2 * relay - 1], kept[2 * relay] = swap - loads[relay - 1], swap - loads[relay]
            first = min(first, earliest + shift)
            self.oldest = max(self.oldest, swap - first)
            self.joins[2 * relay - 1] += 1
            self.joins[2 * relay] += 1
            at_left = max(at_left, swap + self._back[relay] - self._back[nest.low])
            at_right = max(at_right, swap + self._out[nest.high] - self._out[relay])
        chance = self.swap_chance(nest)
        for link in range(nest.low, nest.high):
            self.used[link] /= max(chance, 1e-12)
        for half, heard in ((left, at_left), (right, at_right)):
            kept[half] = max(kept[half], heard - loads[half // 2])
            self._ticks[half] += self._alive[half] * (1 - chance) * self._whole_ticks(half)
            self._alive[half] *= chance
            self.joins[half] += 1
        return first

    def _first_end(self) -> int:
        """From the first end's load until both ends have heard all that had to wait for it."""
        nest, longest = self.nest, self.hops[0].left + self._out[-1]
        while nest.parts:
            nest = nest.parts[0]
            longest = max(longest, self._out[nest.high] + self._back[nest.high])
        return self.loads[-1] + self.hops[-1].right + self._back[-1] if self.in_turn else longest

    def _last_end(self) -> int:
        nest, longest = self.nest, self.hops[-1].right + self._back[-1]
        while nest.parts:
            nest = nest.parts[-1]
            longest = max(
                longest, self._out[-1] - self._out[nest.low] + self._back[-1] - self._back[nest.low]
            )
        return longest

    def _whole_ticks(self, half: int) -> int:
        """A memory that comes free exactly at a tick tries at that tick."""
        return max(self.kept[half] - 1, 0) // self.hops[half // 2].period + 1

    def _cycle(self, half: int) -> float:
        hop = self.hops[half // 2]
        failed = 1 / max(hop.chance, 1e-15) - 1
        return hop.period * (failed + self._ticks[half] + self._alive[half] * self._whole_ticks(half))
