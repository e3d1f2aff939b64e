"""What every node knows in advance: the map, and the bounds on the hardware. Times are microseconds."""

from copy import copy
from heapq import heappop, heappush
from math import comb, lcm, log, prod
from statistics import median_low
from typing import Final

from swapchain.formats.scenario_model import Link, Scenario, micros
from swapchain.noise import PairState, RouteNoise, link_pair, noise_of, swapped
from swapchain.planning.prices import Prices
from swapchain.planning.schedule import NO_WINDOW, Schedule, Window

Path = tuple[int, ...]
Avoid = frozenset[tuple[int, int]]  # (a, b): a cannot reach its neighbour b
ExtraDelays = tuple[
    tuple[int, int, int], ...
]  # (a, b, t), in order: a's messages to b take t longer than mapped

# A pair's utility is its Werner value to this power. The square is near the concurrence, 2F - 1, of an
# entangled pair, and unlike the concurrence it multiplies along a route.
_UTILITY_EXPONENT: Final = 2
_KEY_EXPONENT: Final = 8  # the secret key of a pair with a fidelity near 0.95 goes by about this power
_LEAST_MARGIN: Final = 4  # so that a quarter of it is still some time
_SLOTS_A_TRY: Final = 4  # at least, on the quickest route
SLOTS_A_PAIR: Final = 512  # for a link whose tries seldom work
_FINER: Final = 256  # times, that slots may be than most links need. A calendar walks through each one
WRITE_GAP: Final = 3  # an endpoint groups its writes, and starts one at most once in so many writes' time


class DirectedLink:
    """A link, seen from one of its nodes."""

    def __init__(
        self, near: int, far: int, out: int, back: int, link: Link, state: PairState, tick: int, try_time: int,
        ends: tuple[int, int, float], near_price: float, far_price: float,
    ) -> None:  # fmt: skip
        self.near = near
        self.far = far
        self.out = out
        self.back = back
        self.success = float(link.success)
        # Each try divides the chance that all have failed by e to this power.
        self.gain = _gain(self.success)
        self.state = state  # of a new pair
        self.tick = tick  # between two ticks; 0 if its tries may start at any time
        self.try_time = try_time  # neither side knows a result sooner after its load
        self.link = link
        # The least that a half lasts at each node, and the chance of a swap at the near one.
        self.near_lifetime, self.far_lifetime, self.near_swap = ends
        # What one memory's time costs at each node: without `Prices`, its share of all that node's memories.
        self.near_price = near_price
        self.far_price = far_price

    def changed(self, out: int, back: int, link: Link, state: PairState) -> "DirectedLink":
        other = copy(self)
        other.out, other.back, other.link, other.state = out, back, link, state
        other.success, other.gain = float(link.success), _gain(float(link.success))
        return other

    def priced(self, prices: Prices) -> "DirectedLink":
        near, far = self.near_price * prices.of(self.near), self.far_price * prices.of(self.far)
        ends = self.near_lifetime, self.far_lifetime, self.near_swap
        return DirectedLink(
            self.near,
            self.far,
            self.out,
            self.back,
            self.link,
            self.state,
            self.tick,
            self.try_time,
            ends,
            near,
            far,
        )

    def on_tick(self, time: int) -> int:
        """The first time from this one on at which a try may start."""
        return time + -time % self.tick if self.tick else time

    def coarsest_slot(self) -> float:
        """That costs it little: a part of the time for a try, and a far smaller part of that for a pair."""
        return float(self.emitter_time()) / min(float(_SLOTS_A_TRY), SLOTS_A_PAIR * max(self.success, 1e-12))

    def emitter_time(self) -> int:
        """For how long a try keeps an emitter at each side: until both can know of it, and could try again."""
        return self.on_tick(max(max(self.out, self.back), max(self.try_time, 1)))


class Network:
    def __init__(self, scenario: Scenario) -> None:
        hardware = scenario.node_hardware()
        self.scenario = scenario
        self.greedy: bool = scenario.protocol.scheduler == "greedy"
        self.for_key: bool = scenario.protocol.objective == "secret_key"
        self.utility_exponent = _KEY_EXPONENT if self.for_key else _UTILITY_EXPONENT
        self.has_stock: bool = scenario.protocol.may_pool() and any(
            [link.pairs_in_stock(scenario.hardware) for link in scenario.links]
        )
        self.names = [node.name for node in scenario.nodes]
        self.memories = [node.memories for node in scenario.nodes]
        self.emitters: list[int] = scenario.emitter_limits()  # 0 where they set no limit
        self.few_emitters = any(self.emitters)
        self.swap_times: list[int] = [micros(kind.swap_ms) for kind in hardware]
        self.is_endpoint = [node.endpoint for node in scenario.nodes]
        self.no_transit = [not node.carries for node in scenario.nodes]
        self.endpoints = [number for number, node in enumerate(scenario.nodes) if node.endpoint]
        kinds = {kind: noise_of(kind) for kind in hardware}
        self.noise = [kinds[kind] for kind in hardware]
        # No half at that node fades sooner.
        self.lifetimes = [micros(kind.fade_ms) - micros(kind.fade_spread_ms) for kind in hardware]
        self.extra_delays: ExtraDelays = ()
        self.spans: list[dict[int, DirectedLink]] = [{} for _ in scenario.nodes]
        self.schedule = Schedule(scenario.links)
        self.window: Window = NO_WINDOW
        self.closed: Avoid = frozenset()  # the links that make no pair in it
        self._slowest: Network | None = None
        self._asked_pairs: dict[tuple[int, int], tuple[int, float]] | None = None
        links = [self.schedule.timelines[k.a, k.b].best if k.changes else k for k in scenario.links]
        favoured: set[int] = set()
        for link in links:
            ab, ba = micros(link.delay_ab_ms), micros(link.delay_ba_ms)
            tick, state = link.tick(scenario.hardware), link_pair(link, scenario.hardware)
            favoured.update(_favoured_bases(state))
            for near, far, out, back in ((link.a, link.b, ab, ba), (link.b, link.a, ba, ab)):
                ends = self.lifetimes[near], self.lifetimes[far], self.noise[near].swap_success
                a, b = 1 / max(self.memories[near], 1), 1 / max(self.memories[far], 1)
                self.spans[near][far] = DirectedLink(
                    near, far, out, back, link, state, tick, link.try_time(), ends, a, b
                )
        # Those of X, Y and Z in which some link's pairs are better than in another. Werner pairs have none.
        self.favoured_bases = sorted(favoured)

        self.clock_error = max([micros(kind.clock_error_ms) for kind in kinds])  # of the worst clock
        # Between two times at which every link has a tick; 0 if all tries may start at any time.
        ticks = {span.tick for spans in self.spans for span in spans.values() if span.tick}
        self.attempt: int = lcm(*ticks) if ticks else 0
        self.jitter = micros(scenario.channel.jitter_ms)
        self.disks = [micros(kind.disk_ms) for kind in hardware]
        self.disk = max([self.disks[site] for site in self.endpoints] or self.disks)  # the slowest
        fade = max([micros(kind.fade_ms) for kind in kinds])

        delays = [span.out for spans in self.spans for span in spans.values() if span.out]
        typical = median_low(delays) if delays else max(self.jitter, self.clock_error)
        try_times = [link.try_time() for link in scenario.links if link.try_time()]
        step = max(max(typical, self.attempt), median_low(try_times or [0]))  # between two tries
        # The protocol's own timers are fractions and multiples of this: how long a chain can usefully last.
        self.base_timeout = _base_timeout(fade, step)
        # Messages do not wait for a tick, so what is allowed for them stays well within one.
        self.message_timeout = max(_base_timeout(fade, typical), self.base_timeout // 16)
        self.late_after = self.message_timeout // 10  # how late a message may be before it counts as lost
        # Slack that a timetable leaves for a host that runs late. Each booking waits for it, so one delay is the most.
        self.margin = min(self.message_timeout // 50, max(typical, self.attempt, _LEAST_MARGIN))
        # The calendar's unit. Chains start on the edges of slots, and so on ticks.
        self.slot = self.on_tick(max(typical // 8, self.base_timeout // 256))
        if scenario.protocol.scheduler != "calendar":  # a circuit lasts for many of its links' pairs
            chance = median_low([link.success for link in links if link.success > 0] or [1.0])
            self.slot = max(self.slot, self.on_tick(int(min(step / chance, 1e12)) // SLOTS_A_PAIR))
        # Medians can be those of links that a route does not use, so the quickest route limits both.
        finest = max(max(typical, self.base_timeout // 32) // 8 // _FINER, _LEAST_MARGIN)
        suits = max(int(self._quickest_route(max(self.slot, self.margin))), finest)
        self.slot = min(self.slot, self.on_tick(suits))
        self.margin = min(self.margin, max(_SLOTS_A_TRY * suits, self.attempt))
        # How far a window may run past its hold. A lost message keeps a half until then, and memories may last seconds.
        self.longest_tail = max(100_000, self.base_timeout)
        self.commit_gap = WRITE_GAP * self.disk
        asks = [row.ask for row in scenario.demand] + [row.ask for row in scenario.arrivals]
        # The pairs of sites that want pairs. With no demand of its own, a scenario is there for outside programs.
        self.site_pairs = len({(min(ask.src, ask.dst), max(ask.src, ask.dst)) for ask in asks}) or max(
            comb(len(self.endpoints), 2), 1
        )
        # Whether sites may compete with different priorities.
        self.has_priorities = self.site_pairs > 1 and len({ask.priority for ask in asks}) != 1
        # The pairs, time and Werner values of circuits' rehearsals, which detours would otherwise repeat.
        self.rehearsals: dict[tuple[bytes, int, int], tuple[int, int, float]] = {}
        self.crowds: dict[tuple[object, ...], tuple[float, float]] = {}  # what switches' rehearsals gave

    def _quickest_route(self, most: int) -> float:
        """The least sum of `coarsest_slot` over a route between any two sites, or else `most`."""
        least, reached = float(most), dict[int, tuple[float, int]]()
        frontier = [(0.0, site, site) for site in self.endpoints]
        while frontier and frontier[0][0] < least:
            length, node, site = heappop(frontier)
            if node not in reached:
                reached[node] = length, site
                for span in self.spans[node].values():
                    if span.success > 0:
                        heappush(frontier, (length + span.coarsest_slot(), span.far, site))
            elif reached[node][1] != site:
                least = min(least, length + reached[node][0])
        return least

    def on_tick(self, time: int) -> int:
        """The first time from this one on at which a try may start on every link."""
        return time + -time % self.attempt if self.attempt else time

    def asked_pairs(self) -> dict[tuple[int, int], tuple[int, float]]:
        """What the scenario's own clients ask of each two sites, the lower number first.

        That is the pairs which its closed-loop clients want at once, and the pairs a microsecond of all other requests.
        """
        if self._asked_pairs is None:
            self._asked_pairs, once = {}, 1 / max(micros(self.scenario.duration_ms), 1)
            rows = [(row.ask, row.clients, row.rate_per_s / 1e6) for row in self.scenario.demand]
            for ask, clients, rate in rows + [(row.ask, 0, once) for row in self.scenario.arrivals]:
                sites = min(ask.src, ask.dst), max(ask.src, ask.dst)
                at_once, flow = self._asked_pairs.get(sites, (0, 0.0))
                self._asked_pairs[sites] = at_once + clients * ask.pairs, flow + rate * ask.pairs
        return self._asked_pairs

    def during(self, window: Window) -> "Network":
        """The map with the values that a plan for these stages may count on. Its timers and slots stay as they are."""
        if window == self.window:
            return self
        other, links = copy(self), self.schedule.links_during(window)
        other.window, other.spans = window, self.spans.copy()
        other.closed = frozenset([(link.a, link.b) for link in links if not link.success])
        favoured = set(self.favoured_bases)
        for link in links:
            ab, ba, state = (
                micros(link.delay_ab_ms),
                micros(link.delay_ba_ms),
                link_pair(link, self.scenario.hardware),
            )
            favoured.update(_favoured_bases(state))
            for near, far, out, back in ((link.a, link.b, ab, ba), (link.b, link.a, ba, ab)):
                other.spans[near] = other.spans[near] | {
                    far: self.spans[near][far].changed(out, back, link, state)
                }
        other.favoured_bases = sorted(favoured)
        return other

    def at_its_slowest(self) -> "Network":
        """With the longest delays of the whole schedule, for timeouts."""
        if self._slowest is None and self.schedule.timelines:
            self._slowest = self.during((0, len(self.schedule.starts) - 1))
        return self._slowest or self

    def window_along(self, path: Path) -> Window:
        return self.window if self.schedule.along(path) else NO_WINDOW

    def links_along(self, path: Path) -> list[Link]:
        return [span.link for span in self.along(path)]

    def slowed(self, extra_delays: ExtraDelays) -> "Network":
        """The same network with slower links. Its timers, slots and ticks stay those of the map."""
        if not extra_delays:
            return self
        other = copy(self)
        other.extra_delays, other.spans = extra_delays, self.spans.copy()
        for a, b, extra in extra_delays:
            there, back = copy(other.spans[a][b]), copy(other.spans[b][a])
            there.out += extra
            back.back += extra
            other.spans[a], other.spans[b] = other.spans[a] | {b: there}, other.spans[b] | {a: back}
        return other

    def slowed_along(self, path: Path) -> ExtraDelays:
        """Those of a path's links, in both directions."""
        return tuple(
            [
                (a, b, extra)
                for a, b, extra in self.extra_delays
                if a in path and b in path and abs(path.index(a) - path.index(b)) == 1
            ]
        )

    def along(self, path: Path, prices: Prices | None = None) -> list[DirectedLink]:
        spans = [self.spans[path[i]][path[i + 1]] for i in range(len(path) - 1)]
        return spans if prices is None else [span.priced(prices) for span in spans]

    def route_noise(self, path: Path) -> RouteNoise:
        nodes = [self.noise[node] for node in path]
        return RouteNoise(swapped([span.state for span in self.along(path)], nodes[1:-1]), nodes)

    def routes_at_a_node(self, path: Path) -> float:
        """On average, if those of all the scenario's demand were as long as this one, which counts too."""
        return max(self.site_pairs * len(path) / len(self.names), 1.0)

    def swap_chance(self, relays: Path) -> float:
        """That a swap works at each of these."""
        return prod([self.noise[relay].swap_success for relay in relays], start=1.0)

    def span_lifetime(self, span: DirectedLink) -> int:
        return min(span.near_lifetime, span.far_lifetime)

    def shortest_lifetime(self, path: Path) -> int:
        return min([self.lifetimes[node] for node in path])

    def crossing(self, path: Path) -> int:
        """The longest that a message takes along a path."""
        delay = 0
        for i in range(len(path) - 1):
            delay += self.spans[path[i]][path[i + 1]].out + self.jitter
        return delay

    def least_losses(self, span: DirectedLink) -> list[float]:
        """What a link takes from the logarithms of any pair's eigenvalues. It bears half of each node's swap.

        Where all links make Werner pairs, one figure serves for all three. Other Werner values do not multiply.
        """
        near, far = self.noise[span.near], self.noise[span.far]
        heralds = max(span.back, span.try_time) * near.decay_rate(span.state)
        heralds += max(span.out, span.try_time) * far.decay_rate(span.state)
        swaps = log(max(near.swap.werner() * far.swap.werner(), 1e-18)) / 2
        state = span.state
        eigenvalues = [state.x, state.y, state.z] if self.favoured_bases else [state.werner()]
        return [heralds - log(max(each, 1e-9)) - swaps for each in eigenvalues]

    def last_moments(self, margin: int) -> int:
        """A pair that opened so shortly before its deadline might open at one end only, as its lease ends."""
        return 3 * self.clock_error + margin

    def widest(self, node: int) -> int:
        """The most memories that one link of a chain may load here. A relay has two links to serve."""
        return self.memories[node] if self.no_transit[node] else self.memories[node] // 2

    def most_at_once(self, node: int) -> int:
        """The most tries in one round of a chain's link. A relay with one emitter serves its links in turn."""
        emitters, widest = self.emitters[node], self.widest(node)
        if not emitters:
            return widest
        return min(widest, emitters if self.no_transit[node] else max(emitters // 2, 1))

    def within_emitters(self, span: DirectedLink, tries: int) -> int:
        """As many of these as a link can have under way."""
        return min(tries, min(self.emitters[span.near] or tries, self.emitters[span.far] or tries))

    def emitter_notice(self, node: int) -> int:
        """How long a node needs to get an emitter back from circuits."""
        if not self.emitters[node] or self.scenario.protocol.scheduler == "calendar":
            return 0
        return max([span.emitter_time() for span in self.spans[node].values()] or [0])


def _gain(success: float) -> float:
    return max(-log(max(1.0 - success, 1e-18)), 1e-12)


def _favoured_bases(state: PairState) -> list[int]:
    eigenvalues = [state.x, state.y, state.z]
    return [basis for basis in range(3) if eigenvalues[basis] > min(eigenvalues)]


def _base_timeout(fade: int, step: int) -> int:
    return max(min(fade, 50 * step), 1000)
