"""Plays a switch through with pooled circuits, and with circuits that make their own tries, to see which is better.

Pooling lets the relay join a half to that of any site which wants a pair with it. But a site then keeps its half until
the relay's claim has come. Circuits with their own tries do not wait for claims, but each needs its own memories at
all three nodes, and a node that has too few gives them to its oldest circuits.

The rehearsal follows memories, and not messages. It takes every pair to be wanted.
"""

from collections import Counter
from math import exp, log, sqrt
from typing import Final

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.planning.circuits.memories import MOST_MEMORIES
from swapchain.planning.draws import Draws
from swapchain.planning.heap import Heap
from swapchain.planning.network import Network
from swapchain.planning.tries import Hop, circuit_hop

SitePair = tuple[int, int]

_TAKES: Final = 8  # each with the circuits in another order of age
_SWAPS: Final = 48  # after which a take ends
_ROUNDS: Final = 3  # and so many more for each memory of the relay, since they may all be swapped at once
_EVENTS_A_SWAP: Final = 40  # at most. Beyond that, most halves fade without a partner
_STARVED: Final = 0.5  # of the rate that two sites get unpooled
_MOST_KNOWN: Final = 1024  # answers that are remembered

_TICK: Final = 0
_HERALD: Final = 1
_FADED: Final = 2
_FREE_AT_SITE: Final = 3
_FREE_AT_RELAY: Final = 4


def rehearse_switch(
    network: Network, relay: int, crowd: list[SitePair], memories: int, grade: int
) -> tuple[float, float]:
    """The pairs a microsecond that the crowd gets from so many of the relay's memories: unpooled, and pooled.

    The second is 0 if pooling would starve two of the sites. A link that always has a half takes each of the others' as
    it comes, so that those never meet.
    """
    key = network.window, network.extra_delays, relay, memories, grade, tuple(sorted(crowd))
    known = network.crowds
    if key not in known:
        if len(known) >= _MOST_KNOWN:
            known.clear()
        swaps, times = [0.0, 0.0], [0, 0]
        served = [Counter[SitePair](), Counter[SitePair]()]
        for take in range(_TAKES):
            draws = Draws(take)
            by_age = [pair for _, pair in sorted([(draws.next(), pair) for pair in sorted(crowd)])]
            for pooled in (False, True):
                played = _Take(network, relay, by_age, memories, grade, pooled, draws)
                swaps[pooled] += played.rate() / _TAKES
                times[pooled] += played.now
                served[pooled].update(played.served)
        chance = network.noise[relay].swap_success
        known[key] = chance * swaps[False], 0.0 if _starves(served, times) else chance * swaps[True]
    return known[key]


def _starves(served: list[Counter[SitePair]], times: list[int]) -> bool:
    """Whether pooling leaves some two sites with far less than they get without it, beyond what chance explains."""
    for pair, unpooled in served[False].items():
        least = _STARVED * unpooled * times[True] / max(times[False], 1)
        if sqrt(served[True][pair]) + 1 < sqrt(least):
            return True
    return False


class _Link:
    """The memories that try together on the link to one site: those of one circuit or, if they pool, of all."""

    def __init__(self, site: int, hop: Hop) -> None:
        self.site: Final = site
        self.hop: Final = hop  # from the relay
        self.at_relay = 0  # free memories
        self.at_site = 0
        self.width = 0  # the most tries at one tick
        self.ticking = False
        self.ticked = -1
        self.halves: Final[list[int]] = []  # when those that wait at the relay were loaded, oldest first
        self.partners: Final[list[int]] = []  # the links whose halves may be joined to these


class _Take:
    """The `crowd` has the oldest circuit first."""

    def __init__(
        self, network: Network, relay: int, crowd: list[SitePair], memories: int, grade: int, pooled: bool,
        draws: Draws,
    ) -> None:  # fmt: skip
        self._network: Final = network
        self._relay: Final = relay
        self._grade: Final = grade
        self._pooled: Final = pooled
        self._draws: Final = draws
        self._links: Final[list[_Link]] = []
        self._order: Final = Heap()
        self._events: Final[list[tuple[int, int, int]]] = []  # each one's time, kind and link
        self.now = 0
        self._swaps = 0
        self.served: Final = Counter[SitePair]()  # the swaps of each two sites
        circuits = self._circuits(crowd)
        self._share_relay(circuits, min(memories, MOST_MEMORIES))
        self._share_sites()

    def rate(self) -> float:
        """Swaps a microsecond."""
        enough = _SWAPS + _ROUNDS * sum([link.at_relay for link in self._links])
        for number, link in enumerate(self._links):
            link.width = self._slots(link)
            self._wake(number)
        while self._order.size and len(self._events) < _EVENTS_A_SWAP * enough:
            time, kind, number = self._events[self._order.pop()]
            if self._swaps >= enough and time > self.now:
                break
            self.now = time
            self._handle(kind, number)
        return self._swaps / max(self.now, 1)

    def _circuits(self, crowd: list[SitePair]) -> list[tuple[_Link, _Link]]:
        numbers, hops, circuits = dict[int, int](), dict[int, Hop](), list[tuple[_Link, _Link]]()
        for pair in crowd:
            for site in pair:
                if site not in hops:
                    hops[site] = circuit_hop(self._network, self._network.spans[self._relay][site])
                if site not in numbers or not self._pooled:
                    numbers[site] = len(self._links)
                    self._links.append(_Link(site, hops[site]))
            first, second = numbers[pair[0]], numbers[pair[1]]
            self._links[first].partners.append(second)
            self._links[second].partners.append(first)
            circuits.append((self._links[first], self._links[second]))
        return circuits

    def _share_relay(self, circuits: list[tuple[_Link, _Link]], free: int) -> None:
        """As `protocol/circuit/sharing.py` does: a memory for each link by age, and then the rest in turn."""
        running = list[tuple[_Link, _Link]]()
        for first, second in circuits:
            if (lacking := int(not first.at_relay) + int(not second.at_relay)) <= free:
                first.at_relay, second.at_relay, free = 1, 1, free - lacking
                running.append((first, second))
        for turn in range(free // 2):
            for link in running[turn % len(running)]:
                link.at_relay += 1

    def _share_sites(self) -> None:
        by_site = dict[int, list[_Link]]()
        for link in self._links:
            by_site.setdefault(link.site, []).append(link)
        for site, links in by_site.items():
            for age, link in enumerate(links):
                link.at_site = (self._network.memories[site] + len(links) - 1 - age) // len(links)

    def _at(self, time: int, kind: int, number: int) -> None:
        """A tick comes after all else of its instant."""
        self._order.push(time + 0.5 * (kind == _TICK), len(self._events))
        self._events.append((time, kind, number))

    def _handle(self, kind: int, number: int) -> None:
        link = self._links[number]
        if kind == _TICK:
            self._tick(number)
        elif kind == _HERALD:
            self._on_herald(number)
        elif kind == _FADED and link.halves and link.halves[0] + self._patience(link) <= self.now:
            link.halves.pop(0)
            self._free(number, self.now, self.now + link.hop.forward)
        link.at_site += int(kind == _FREE_AT_SITE)
        link.at_relay += int(kind == _FREE_AT_RELAY)
        self._wake(number)

    def _slots(self, link: _Link) -> int:
        return self._network.within_emitters(link.hop.span, min(link.at_relay, link.at_site))

    def _wake(self, number: int) -> None:
        """Sleep until the next tick at which one of the link's slots works."""
        link = self._links[number]
        if not link.ticking and self._slots(link) > 0:
            link.ticking, period = True, link.hop.period
            failed = int(min(-log(self._draws.next()) / link.hop.span.gain / link.width, 1e12))
            self._at((max(self.now - 1, link.ticked) // period + 1 + failed) * period, _TICK, number)

    def _tick(self, number: int) -> None:
        link = self._links[number]
        link.ticking, link.ticked, gain, slots = False, self.now, link.hop.span.gain, self._slots(link)
        slot = int(-log(1 - self._draws.next() * (1 - exp(-gain * link.width))) / gain)
        while slot < slots:
            link.at_relay -= 1
            link.at_site -= 1
            self._at(self.now + link.hop.left, _HERALD, number)
            if self._measures_at_once():
                self._at(self.now + link.hop.right, _FREE_AT_SITE, number)
            slot += 1 + int(min(-log(self._draws.next()) / gain, 1e12))

    def _measures_at_once(self) -> bool:
        return self._grade == MEASURED and not self._pooled

    def _patience(self, link: _Link) -> int:
        """The age at which the relay gives up a half."""
        if self._measures_at_once():
            return link.hop.span.near_lifetime
        return self._network.span_lifetime(link.hop.span)

    def _on_herald(self, number: int) -> None:
        link, loaded = self._links[number], self.now - self._links[number].hop.left
        waiting = [(self._links[each].halves[0], each) for each in link.partners if self._links[each].halves]
        if not waiting:
            link.halves.append(loaded)
            self._at(max(loaded + self._patience(link), self.now), _FADED, number)
            return
        other = min(waiting)[1]
        other_loaded = self._links[other].halves.pop(0)
        worked = self._draws.next() < self._network.noise[self._relay].swap_success
        self._swaps += 1
        self.served[min(link.site, self._links[other].site), max(link.site, self._links[other].site)] += 1
        self._on_swapped(number, other, other_loaded, worked)
        self._on_swapped(other, number, loaded, worked)

    def _on_swapped(self, number: int, other: int, other_loaded: int, worked: bool) -> None:
        """A site that keeps its half does so until the pair opens, which needs the other site's lease."""
        hop, far = self._links[number].hop, self._links[other].hop
        swapped = self.now + self._network.swap_times[self._relay]
        passed_on = swapped
        if worked and self._grade != MEASURED:
            leased = self.now + far.forward if self._pooled else other_loaded + far.right
            passed_on = max(swapped, leased + far.backward)
            passed_on += far.forward + far.backward if self._grade == CONFIRMED else 0
        self._free(number, swapped, passed_on + hop.forward)

    def _free(self, number: int, at_relay: int, at_site: int) -> None:
        self._at(at_relay, _FREE_AT_RELAY, number)
        if not self._measures_at_once():
            self._at(at_site, _FREE_AT_SITE, number)
