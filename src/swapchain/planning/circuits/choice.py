"""Chooses between a timetable and a circuit, by the time that each would take for a pair.

Rehearsals show the gap between pairs on an idle route. Two things make the time longer than that. Other sites use the
same nodes, and take as much memory time there as this route does. And clients who want few pairs at once ask for the
next only when they have the last, so a pair's whole wait counts. journal/choosing-by-result.md has the measurements.
"""

from collections.abc import Callable
from math import fsum, inf
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.formats.scenario_model import micros
from swapchain.noise import werner_of
from swapchain.planning.circuits.contest import MOST_EVENTS, events_for_a_race
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.soonest import USUAL, after_agreeing
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network
from swapchain.planning.rehearsal.site import rehearse_timetable
from swapchain.planning.timetables.expected import mean_fidelity, memory_times, timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.tries import circuit_hop
from swapchain.planning.worth import worth

MANY: Final = 64  # pairs; more change the choice no further
_CLEARLY: Final = 1.05  # times quicker, which a circuit must be: it takes three times the CPU time of chains
# The same where priorities differ. Circuits divide a node in whole memories, so they follow priorities less closely.
_WITH_PRIORITIES: Final = 1.5
_LATER: Final = 1.1  # times its planned wait, after which a new circuit's first pair really comes
_DOUBT: Final = 3.0  # times, by which a formula may miss a rate
_LOOSEST: Final = 2.5  # times the gap that their memory time allows. Chains seldom come further apart
_PAIRS: Final = 200  # of a timetable's rehearsal. Its events are slower than a circuit's, so it gets fewer
_OVERLAP: Final = 3.0  # how well the nodes' time and the clients' overlap on an idle route
_CHAINS: Final = 16  # that are drawn for a timetable's mean fidelity


class Choice:
    """For two sites and one need. Demands are tried in rising order, so no answer depends on what was asked before.

    Bounds come first, and nothing is planned or rehearsed unless the answer depends on it.
    """

    def __init__(self, network: Network, plan: Plan) -> None:
        nodes, times = plan.table.nodes, memory_times(network, plan)
        self.routes: list[CircuitRoute] = []
        self._network: Final = network
        self._plan: Final = plan
        tries = 1 / plan.chance if plan.chance else inf
        # For each node, the time for which one pair takes all its memories.
        self._shares: Final = [
            (times[at] + network.slot) / network.memories[node] * tries for at, node in enumerate(nodes)
        ]
        self._wait: Final[float] = plan.soonest + (plan.lead + plan.table.opens) * (tries - 1)
        self._least_shares: Final = _least_shares(network, plan)
        self._least_wait: Final = after_agreeing(network, nodes, plan.requirements, nodes[0])
        self._others: Final = network.routes_at_a_node(nodes) - 1
        self._margin: Final = _WITH_PRIORITIES if network.has_priorities else _CLEARLY
        self._rehearsed: Estimate | None = None
        self._wins = False
        self._events: Final = events_for_a_race(network, False)
        # It rehearses wherever the formulas might be so many times off. A large network must trust them more.
        self._doubt: Final = max(_DOUBT * self._events / MOST_EVENTS, 1.0)
        self.fewest = 1  # pairs, for which a circuit may win
        while self.fewest <= MANY and not self._may_win(_LOOSEST * max(self._shares), self.fewest):
            self.fewest *= 2

    def circuit_wins(self, pairs: int, find_routes: Callable[[], list[CircuitRoute]]) -> bool:
        while not self._wins and self.fewest <= min(pairs, MANY):
            gap = 1 / max(timetable_rate(self._network, self._plan), 1e-300)
            if self._may_win(gap, self.fewest):
                self.routes = self.routes or find_routes()
                self._wins = self._wins_for(gap, self.fewest)
            self.fewest *= 1 if self._wins else 2
        return self._wins and pairs >= self.fewest

    def _may_win(self, gap: float, pairs: int) -> bool:
        """If nothing in it ever waited, against chains that a formula puts so far apart."""
        least, filling = max(self._least_shares), self._plan.round_trip / len(self._shares)
        memory_time = fsum(self._least_shares) * (1 + filling / least / pairs)
        time = self._margin * self._time(least, memory_time, self._least_wait, pairs)
        return self._network.for_key or time < self._by_timetable(self._doubt * gap, pairs)

    def _wins_for(self, gap: float, pairs: int) -> bool:
        for route in self.routes:
            if route.works and self._to_beat(route, pairs, self._doubt) >= self._by_timetable(
                self._doubt * gap, pairs
            ):
                return False
            route.rehearse()
            if route.works:
                return self._timetable_loses_to(self._to_beat(route, pairs, 1.0), pairs)
        return False

    def _timetable_loses_to(self, time: float, pairs: int) -> bool:
        if time < self._by_timetable(max(self._shares), pairs):  # however well its chains pack
            return True
        if self._rehearsed is None:
            self._rehearsed = rehearse_timetable(self._network, self._plan, _PAIRS, self._events // 8)
        return time < self._by_timetable(1 / max(self._rehearsed.rate, 1e-300), pairs)

    def _by_timetable(self, gap: float, pairs: int) -> float:
        return self._time(gap, fsum(self._shares), self._wait, pairs)

    def _to_beat(self, route: CircuitRoute, pairs: int, luck: float) -> float:
        """The circuit's time for as much as a chain's pair is worth, if it gave `luck` times its rate.

        It fills and empties once for all the pairs, and keeps its memories meanwhile.
        """
        network, plan, circuit = self._network, self._plan, route.plan(pairs)
        gap = 1 / circuit.rate / luck
        memory_time: float = route.usual.cost_per_pair / luck * (1 + circuit.table.drain / gap / pairs)
        first = network.disk + circuit.table.lead + route.timing.opens + gap
        wait = _LATER * max(float(route.soonest(route.nodes[0], USUAL)), first)
        wait += network.commit_gap  # for the request's write, which a timetable's lead already allows for
        time = self._time(gap, memory_time, wait, pairs)
        of_chains = werner_of(mean_fidelity(network, plan, _CHAINS))
        time *= worth(network, plan.table.nodes, plan.noise, of_chains)
        time /= worth(network, route.nodes, route.timing.noise, werner_of(route.fidelity))
        return self._margin * time

    def _time(self, gap: float, memory_time: float, wait: float, pairs: int) -> float:
        """Alone, it is little more than the longer of the nodes' time and the clients'. In a crowd, it is their sum."""
        at_nodes = gap + self._others * memory_time / len(self._shares)
        at_clients = (wait + self._plan.round_trip + 2 * self._network.disk) / pairs  # with the verdict
        longer, shorter = max(at_nodes, at_clients), min(at_nodes, at_clients)
        power = 1 + _OVERLAP / (1 + self._others)
        time: float = longer * (1 + (shorter / longer) ** power) ** (1 / power) if longer < inf else inf
        return time


def _least_shares(network: Network, plan: Plan) -> list[float]:
    """For each node, a circuit's memory time for a pair if nothing waits, and if a failed swap costs only two links."""
    nodes, spans = plan.table.nodes, network.along(plan.table.nodes)
    times = [0.0] * len(nodes)
    for i, span in enumerate(spans):
        swap = max(
            [network.noise[relay].swap_success for relay in nodes[max(i, 1) : min(i + 2, len(spans))]]
            or [1.0]
        )
        for at in (i, i + 1):
            times[at] += circuit_hop(network, span).period / span.success / swap
    for at in [] if plan.table.grade == MEASURED else [0, -1]:
        times[at] = max(times[at], plan.round_trip / 2)
    return [times[at] / network.memories[node] for at, node in enumerate(nodes)]


def keeps_to_cutoff(network: Network, plan: Plan) -> bool:
    """Whether no link of a timetable is older at the last swap than the scenario's own cut-off allows."""
    cutoff, table = network.scenario.protocol.cutoff_ms, plan.table
    return cutoff is None or bool(max(table.ready[1:-1], default=0) <= micros(cutoff))
