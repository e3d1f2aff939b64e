"""The time from a request's submission until its deadline in which a circuit can give a pair.

Every try, swap and step of purification works at once, unless a rehearsal says how long they take. Messages take
their mean time or their longest, but the ends lease a pair only if the slowest message from each swap and each lease
would be in time.
"""

from heapq import heappop, heappush
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.limits import Limits
from swapchain.planning.circuits.memories import all_memories
from swapchain.planning.circuits.plan import CircuitPlan, CircuitSize, lead_of, link_starts
from swapchain.planning.circuits.timing import CircuitTiming
from swapchain.planning.network import Network, Path
from swapchain.planning.timetables.timing import Requirements

# A plan is ample if it does without any luck, and a refusal names the usual time. But a refusal is final, so it is
# given only if even a lucky request, about one in ten, would be late.
UNLUCKY: Final = 0
USUAL: Final = 1
LUCKY: Final = 2
_SIXTHS_SAVED: Final = (0, 3, 4)  # of a message's longest jitter, by luck


def after_agreeing(network: Network, path: Path, requirements: Requirements, asker: int) -> int:
    """A first bound, which needs no plan. The sequencer leases nothing until the request is on both disks."""
    agreed = _booked_and_agreed(network, path, requirements, asker, network.jitter)[1]
    return agreed + network.crossing(path) + requirements.confirms[1] + requirements.hold


def _booked_and_agreed(
    network: Network, path: Path, requirements: Requirements, asker: int, saved: int
) -> tuple[int, int]:
    """When the sequencer can book, and when it knows that both sites have the request. Each hop takes `saved` less."""
    there, home = [
        min(
            requirements.messages[back] - saved * requirements.message_hops[back],
            network.crossing(way) - saved * (len(way) - 1),
        )
        for back, way in enumerate([path, path[::-1]])
    ]
    own, other = network.disks[path[0]], network.disks[path[-1]]
    return (
        (other + home + own, other + home + own) if asker == path[-1] else (own, own + there + other + home)
    )


def held_back(timing: CircuitTiming, pressed: bool) -> int:
    """For how long the sequencer holds a circuit back for a request that the follower does not have yet, if its halves
    could not wait for that. One that is `pressed` by its deadline cannot afford to lose even its first half.
    """
    network, nodes, requirements = timing.network, timing.nodes, timing.requirements
    round_trip, write = 2 * (network.crossing(nodes) + requirements.hold), network.disks[nodes[-1]]
    if requirements.grade == MEASURED:
        return 0
    if 2 * round_trip > network.lifetimes[nodes[0]]:
        return round_trip + write
    if not pressed or timing.stages:
        return 0
    size = CircuitSize(timing, all_memories(timing))
    table = CircuitPlan(nodes, size, size, 1).table
    heralded = table.links[0].start + timing.hops[0].span.back - 2 * network.clock_error
    return (
        0 if Limits(network, table, 0).has_time else max(sum(requirements.messages) + write + 1 - heralded, 0)
    )


def by_circuit(timing: CircuitTiming, asker: int, luck: int, rehearsed: int = 0) -> int:
    """`asker` is the site that takes the request. A pair opened so long after a `rehearsed` circuit's start."""
    network, requirements, nodes = timing.network, timing.requirements, timing.nodes
    saved = network.jitter * _SIXTHS_SAVED[luck] // 6
    booked, agreed = _booked_and_agreed(network, nodes, requirements, asker, saved)
    start = booked + max(lead_of(timing), held_back(timing, True) if asker == nodes[0] else 0)
    pair = _FirstPair(timing, saved, luck)
    out, back = network.crossing(nodes), network.crossing(nodes[::-1])
    leases = start + pair.ready[0]
    if requirements.grade == MEASURED:  # the sequencer waits for the far lease
        leases = start + max(pair.known, pair.ready[1] + back - saved * len(timing.hops))
    leases = max(leases, agreed)
    at_sequencer = max(start + max(pair.at_sequencer, pair.ready[1] + back), leases)
    at_follower = max(start + max(pair.at_follower, pair.ready[1]), leases + out)
    opens = max(at_sequencer + requirements.confirms[0], at_follower + requirements.confirms[1])
    last_booking = start + out + network.last_moments(requirements.margin(network))
    if rehearsed:  # which had the slowest messages, and allowed for the clocks
        spared = _FirstPair(timing, 0, luck).known - pair.known if saved else 0
        opens = max(opens, start + rehearsed - spared - 3 * network.clock_error)
    return max(opens + 5 * network.clock_error, last_booking) + requirements.hold + timing.claim_delay


class _FirstPair:
    """Times count from the circuit's start. A link pair waits for memories that earlier steps and swaps give back."""

    def __init__(self, timing: CircuitTiming, saved: int, luck: int) -> None:
        self.ready: Final = [0, 0]  # when each end's half can be leased
        self.at_sequencer = 0  # by when the slowest result of a swap would be there
        self.at_follower = 0
        self._timing: Final = timing
        self._saved: Final = saved
        self._rounds: Final = {(low, high): rounds for low, high, rounds in timing.stages}
        self._loads: Final = link_starts(timing)
        self._made: Final = [list[int]() for _ in timing.hops]  # the loads of each link's pairs
        self._unused: Final = timing.memories.copy()
        self._freed: Final = [list[int]() for _ in timing.memories]  # heaps of times
        # Another node's clock may be ahead or behind.
        self._clocks: Final = 2 * timing.network.clock_error * int(luck == UNLUCKY)
        for i in range(1, len(timing.hops) if timing.in_turn else 0):
            self._loads[i] = max(self._loads[i], self._loads[i - 1] + self._delay(i - 1, i))
        swaps_at_once = bool(timing.network.scenario.protocol.policy) and not timing.stages
        nest = nesting.flat(0, len(timing.hops)) if swaps_at_once else timing.nest
        self.known: Final = self._finished(nest)[0]  # when the sequencer knows of all the swaps

    def _longest(self, source: int, target: int) -> int:
        nodes = self._timing.nodes
        way = nodes[source : target + 1] if source < target else nodes[target : source + 1][::-1]
        return self._timing.network.crossing(way)

    def _delay(self, source: int, target: int) -> int:
        return self._longest(source, target) - self._saved * abs(target - source)

    def _known(self, nest: nesting.Nest, rounds: int) -> tuple[int, int]:
        """When a segment's left and right node can know that one more like it is whole, and has had so many rounds."""
        low, high = nest.low, nest.high
        if rounds:
            kept, spent = self._known(nest, rounds - 1), self._known(nest, rounds - 1)
            step = max(kept[0], spent[0])  # the left node leads it
            right = max(kept[1], spent[1], step + self._delay(low, high))
            left = right + self._delay(high, low)
            self._free(2 * low, step)
            self._free(2 * high - 1, right)
        elif nest.parts:
            return self._joined(nest)
        else:
            load = self._next_load(low)
            tried = load + self._timing.hops[low].span.try_time
            left, right = max(load + self._delay(high, low), tried), max(load + self._delay(low, high), tried)
        self.ready[0] = left if low == 0 else self.ready[0]
        self.ready[1] = right if high == len(self._loads) else self.ready[1]
        return left, right

    def _finished(self, nest: nesting.Nest) -> tuple[int, int]:
        return self._known(nest, self._rounds.get((nest.low, nest.high), 0))

    def _joined(self, nest: nesting.Nest) -> tuple[int, int]:
        parts = [self._finished(part) for part in nest.parts]
        left, right = parts[0][0], parts[-1][1]
        for i in range(1, len(parts)):
            relay, swap = nest.parts[i].low, max(parts[i - 1][1], parts[i][0])
            swap += self._timing.hops[relay].swap_time
            left = max(left, swap + self._delay(relay, nest.low))
            right = max(right, swap + self._delay(relay, nest.high))
            self.at_sequencer = max(self.at_sequencer, swap + self._longest(relay, 0))
            self.at_follower = max(self.at_follower, swap + self._longest(relay, len(self._loads)))
            self._free(2 * relay - 1, swap)
            self._free(2 * relay, swap)
        return left, right

    def _next_load(self, link: int) -> int:
        """The link's first tick at which both its sides have a memory."""
        first, period, made = self._loads[link], self._timing.hops[link].period, self._made[link]
        width = min(self._timing.memories[2 * link : 2 * link + 2])
        width = self._timing.network.within_emitters(self._timing.hops[link].span, width)
        free = first if len(made) < width else made[-width] + 1
        for half in (2 * link, 2 * link + 1):
            if self._unused[half]:
                self._unused[half] -= 1
            else:
                free = max(free, heappop(self._freed[half]) + self._clocks)
        load, takes = free + (first - free) % period, self._timing.hops[link].span.emitter_time()
        for since, until in self._rival_tries(link):
            if since - takes < load < until:
                load = until + (first - until) % period
        made.append(load)
        return load

    def _rival_tries(self, link: int) -> list[tuple[int, int]]:
        """From when until when a relay's only emitter serves its other link."""
        timing, tries = self._timing, list[tuple[int, int]]()
        for other in (link - 1, link + 1):
            if 0 <= other < len(timing.hops) and timing.network.emitters[timing.nodes[max(link, other)]] == 1:
                tries += [(load, load + timing.hops[other].span.emitter_time()) for load in self._made[other]]
        return sorted(tries)

    def _free(self, half: int, time: int) -> None:
        heappush(self._freed[half], time)
