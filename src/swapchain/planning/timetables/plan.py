"""A timetable, with what its planner wants to know of it."""

from math import ceil
from typing import Final

from librt.vecs import vec

from swapchain.formats.entries import MEASURED
from swapchain.noise import unweighed, weighed
from swapchain.planning.network import Network
from swapchain.planning.prices import Prices
from swapchain.planning.timetables.late_rounds import with_late_rounds
from swapchain.planning.timetables.stays import links_chance, most_tries, taken_time
from swapchain.planning.timetables.table import Timetable, encode
from swapchain.planning.timetables.timing import Timing
from swapchain.planning.tries import link_chance

_PER_NODE: Final = 0.06  # each node's messages count as this share of a chain's cost
_TRIPS: Final = 1.5  # round trips of its route for which a client waits for one chain
_IN_TIME: Final = 0.97  # of the chains whose links come up. A deadline is ample if so many meet it
_LATE_STEPS: Final = 8  # in which the delay that this takes is looked for


class Plan:
    def __init__(self, network: Network, timing: Timing) -> None:
        hops, loads, requirements = timing.hops, timing.loads, timing.requirements
        nodes = (hops[0].span.near, *[hop.span.far for hop in hops])
        lifetimes, ends = [network.lifetimes[node] for node in nodes], timing.noise.ends
        # Storage that the fidelity has to spare is shared out, so that no delay can take a pair below its minimum.
        spare = int(max(min(timing.spare_storage, 4.0 * len(hops) * max(lifetimes)), 0.0))
        if requirements.grade == MEASURED:
            expires, leeway = timing.opens + network.base_timeout, spare // (len(hops) + 1)
        else:
            expires = min(
                min(loads[0] + lifetimes[0], loads[-1] + lifetimes[-1]) - 3 * network.clock_error - 1,
                timing.opens + requirements.hold + network.clock_error + unweighed(spare // 2, ends),
            )
            tail = max(expires - timing.opens - requirements.hold - network.clock_error, 0)
            leeway = (spare - weighed(tail, ends)) // max(len(hops) - 1, 1)
        self.lead = timing.lead(network)
        self.soonest = timing.soonest(network)
        unneeded = expires - timing.opens - requirements.hold - network.clock_error - network.margin
        if requirements.within:
            unneeded = min(unneeded, requirements.within - self.soonest)
        tries, delay = with_late_rounds(network, timing, unneeded, leeway)
        self.table = Timetable(
            nodes, tuple(tries), tuple(loads), tuple(timing.ready),
            timing.schedule.swaps is not None, timing.commit_points, requirements.grade, timing.opens,
            requirements.hold, expires, leeway, self.lead, delay, (), network.slowed_along(nodes), timing.ends_open,
            network.window_along(nodes),
        )  # fmt: skip
        self.encoded_table: bytes = encode(self.table)
        self.requirements = requirements
        self.noise = timing.noise
        self.linked = links_chance(network, self.table)
        self.chance: float = self.linked * network.swap_chance(nodes[1:-1])
        self.cost = timing.cost  # memory time of one chain; each node's counts as a share of all its memories
        self.cost_per_pair = self.cost / max(timing.chance, 1e-12)
        self.utility = timing.utility
        self.cost_per_utility = timing.cost_per_utility()
        self.slack = timing.slack
        self.needed = timing.needed  # by the half that has the least to spare
        self.fidelity = timing.fidelity
        self.round_trip = sum([hop.forward + hop.backward for hop in hops])
        self._nodes: Final = nodes
        self._network: Final = network
        self._booked_times = vec[float]()

    def ample(self) -> int:
        """As `soonest`, but with time for the late rounds on which its chance depends."""
        spans, tries = self._network.along(self._nodes), self.table.tries
        for step in range(_LATE_STEPS):
            delay, linked = self.table.delay * step // _LATE_STEPS, 1.0
            for i, span in enumerate(spans):
                lost = min(ceil((self.table.delay - delay) / tries[i].period), tries[i].late)
                linked *= link_chance(span, most_tries(tries[i]) - lost * tries[i].width)
            if linked >= _IN_TIME * self.linked:
                return self.soonest + delay
        return self.soonest + int(self.table.delay)

    def booked_times(self) -> vec[float]:
        """For each node, the `taken_time` of one chain."""
        if not len(self._booked_times):
            places = range(len(self._nodes))
            self._booked_times = vec[float]([taken_time(self._network, self.table, at) for at in places])
        return self._booked_times

    def cost_at(self, prices: Prices) -> float:
        """What one chain costs in its client's time, and in memory time at these prices."""
        network, times = self._network, self.booked_times()
        cost = _TRIPS * self.round_trip / network.memories[self._nodes[0]]
        for i, node in enumerate(self._nodes):
            cost += (times[i] + 2 * network.slot) * prices.of(node) / network.memories[node]
        return cost

    def cost_per_utility_at(self, prices: Prices) -> float:
        return (
            self.cost_at(prices) * (1 + _PER_NODE * len(self._nodes)) / max(self.chance, 1e-12) / self.utility
        )
