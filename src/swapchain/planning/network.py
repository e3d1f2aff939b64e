"""What every node knows in advance: the map, and the bounds on the hardware. Times are microseconds."""

from math import log
from statistics import median_low
from typing import Final

from swapchain.formats.scenario_model import Link, Scenario, micros
from swapchain.planning.prices import Prices

Path = tuple[int, ...]
Avoid = frozenset[tuple[int, int]]  # (a, b): a cannot reach its neighbour b

# A pair's utility is its Werner value to this power. The square is near the concurrence, 2F - 1, of an
# entangled pair, and unlike the concurrence it multiplies along a route.
UTILITY_EXPONENT: Final = 2


class DirectedLink:
    """A link, seen from one of its nodes."""

    def __init__(
        self, near: int, far: int, out: int, back: int, link: Link, near_price: float, far_price: float
    ) -> None:
        self.near = near
        self.far = far
        self.out = out
        self.back = back
        self.success = float(link.success)
        # Each try divides the chance that all have failed by e to this power.
        self.gain = max(-log(max(1.0 - self.success, 1e-18)), 1e-12)
        self.werner = (4 * link.fidelity - 1) / 3
        self.link = link
        # What one memory's time costs at each node: without `Prices`, its share of all that node's memories.
        self.near_price = near_price
        self.far_price = far_price

    def priced(self, prices: Prices) -> "DirectedLink":
        near, far = self.near_price * prices.of(self.near), self.far_price * prices.of(self.far)
        return DirectedLink(self.near, self.far, self.out, self.back, self.link, near, far)


class Network:
    def __init__(self, scenario: Scenario) -> None:
        hardware = scenario.hardware
        self.scenario = scenario
        self.greedy: bool = scenario.protocol.scheduler == "greedy"
        self.names = [node.name for node in scenario.nodes]
        self.memories = [node.memories for node in scenario.nodes]
        self.is_endpoint = [node.endpoint for node in scenario.nodes]
        self.endpoints = [number for number, node in enumerate(scenario.nodes) if node.endpoint]
        self.spans: list[dict[int, DirectedLink]] = [{} for _ in scenario.nodes]
        for link in scenario.links:
            ab, ba = micros(link.delay_ab_ms), micros(link.delay_ba_ms)
            a, b = 1 / max(self.memories[link.a], 1), 1 / max(self.memories[link.b], 1)
            self.spans[link.a][link.b] = DirectedLink(link.a, link.b, ab, ba, link, a, b)
            self.spans[link.b][link.a] = DirectedLink(link.b, link.a, ba, ab, link, b, a)

        self.swap_success = float(hardware.swap_success)
        self.coherence = hardware.coherence_ms * 1000.0
        # What a microsecond more in one memory takes from the logarithm of a pair's utility.
        self.storage_loss = UTILITY_EXPONENT / self.coherence
        self.clock_error = micros(hardware.clock_error_ms)
        self.attempt: int = micros(hardware.attempt_ms)  # between two ticks; 0 if tries may start at any time
        self.jitter = micros(scenario.channel.jitter_ms)
        self.disk = micros(hardware.disk_ms)
        self.lifetime = micros(hardware.fade_ms) - micros(hardware.fade_spread_ms)  # no half fades sooner

        delays = [span.out for spans in self.spans for span in spans.values() if span.out]
        typical = median_low(delays) if delays else max(self.jitter, self.clock_error)
        # The protocol's own timers are fractions and multiples of this: how long a chain can usefully last.
        self.base_timeout = _base_timeout(micros(hardware.fade_ms), max(typical, self.attempt))
        # Messages do not wait for a tick, so what is allowed for them stays well within one.
        self.message_timeout = max(_base_timeout(micros(hardware.fade_ms), typical), self.base_timeout // 16)
        self.late_after = self.message_timeout // 10  # how late a message may be before it counts as lost
        self.margin = self.message_timeout // 50  # slack that a timetable leaves for a host that runs late
        # The calendar's unit. Chains start on the edges of slots, and so on ticks.
        self.slot = self.on_tick(max(typical // 8, self.base_timeout // 256))
        if scenario.protocol.scheduler != "calendar":  # a circuit lasts for many of its links' pairs
            chance = median_low([link.success for link in scenario.links if link.success > 0] or [1.0])
            self.slot = max(
                self.slot, self.on_tick(int(min(max(typical, self.attempt) / chance, 1e12)) // 512)
            )
        # How far a window may run past its hold. A lost message keeps a half until then, and memories may last seconds.
        self.longest_tail = max(100_000, self.base_timeout)
        self.commit_gap = 3 * self.disk  # an endpoint groups its writes, and starts one at most this often

    def on_tick(self, time: int) -> int:
        """The first time from this one on at which a try may start."""
        return time + -time % self.attempt if self.attempt else time

    def along(self, path: Path, prices: Prices | None = None) -> list[DirectedLink]:
        spans = [self.spans[path[i]][path[i + 1]] for i in range(len(path) - 1)]
        return spans if prices is None else [span.priced(prices) for span in spans]

    def crossing(self, path: Path) -> int:
        """The longest that a message takes along a path."""
        delay = 0
        for i in range(len(path) - 1):
            delay += self.spans[path[i]][path[i + 1]].out + self.jitter
        return delay

    def widest(self, node: int) -> int:
        """The most memories that one link of a chain may load here. A relay has two links to serve."""
        return self.memories[node] if self.is_endpoint[node] else self.memories[node] // 2


def _base_timeout(fade: int, step: int) -> int:
    return max(min(fade, 50 * step), 1000)
