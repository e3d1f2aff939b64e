"""Chooses between a timetable and a circuit by what a delivered pair costs.

The cost is a time. It has the memory time at the node that fills first, a little for that of all nodes, and some of the
client's wait. The pairs that are wanted at once share that wait, and the time in which a circuit fills and empties, so
the choice depends on their number. journal/choosing-by-cost.md has the measurements.
"""

from collections.abc import Callable
from math import fsum, inf
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.formats.scenario_model import micros
from swapchain.knobs import K
from swapchain.noise import werner_of
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.network import UTILITY_EXPONENT, Network
from swapchain.planning.timetables.expected import mean_fidelity, memory_times, timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.tries import circuit_hop

MANY: Final = 64  # pairs; more change the choice no further
_BIAS: Final = K("BIAS", 1)
_ANY_NODE: Final = K("ANY", 0.3)  # the price of memory time, where that at the fullest node costs 1
_WAITING: Final = K("WAIT", 0.5)  # and that of the client's time
_GAPS: Final = 1.5  # chains seldom leave a node's memories idle for more than so many times what they book
_DOUBT: Final = 1.15  # a rehearsal seldom finds a circuit so many times cheaper than the formula does
_PER_NODE: Final = (
    K("PN", 0.035)  # of a circuit's cost, if it has relays: each must find room, and takes more CPU time
)
_CHAINS: Final = 16  # that are drawn for a timetable's mean fidelity


class Choice:
    """For two sites and one need. Demands are tried in rising order, so no answer depends on what was asked before."""

    def __init__(self, network: Network, plan: Plan) -> None:
        nodes, times = plan.table.nodes, memory_times(network, plan)
        self.routes: list[CircuitRoute] = []
        self._network: Final = network
        self._plan: Final = plan
        self._tries: Final = 1 / plan.chance if plan.chance else inf
        self._shares: Final = [
            (times[at] + network.slot) / network.memories[node] * self._tries for at, node in enumerate(nodes)
        ]
        self._least_shares: Final = _least_shares(network, plan)
        self._wins = False
        self.advantage = 0.0  # how many times cheaper a circuit is for the fewest pairs for which it wins
        self.fewest = 1  # pairs, for which a circuit may win
        while self.fewest <= MANY and not self._may_win((1 + _GAPS) * max(self._shares), self.fewest):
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
        """Against chains that are so far apart. This spares the planning of most circuits that would lose."""
        least, shares = max(self._least_shares), fsum(self._least_shares)
        filling = self._plan.round_trip / len(self._shares)
        circuit = self._circuit_cost(
            least, shares * (1 + filling / least / pairs), self._plan.round_trip // 2, pairs
        )
        return circuit < self._timetable_cost(gap, pairs)

    def _wins_for(self, gap: float, pairs: int) -> bool:
        limit = self._timetable_cost(gap, pairs) / _utility(mean_fidelity(self._network, self._plan, _CHAINS))
        for route in self.routes:
            if self._cost_of(route, pairs) > _DOUBT * limit:
                break
            route.rehearse()
            if route.works:
                self.advantage = limit / self._cost_of(route, pairs)
                return self.advantage > 1
        return False

    def _timetable_cost(self, gap: float, pairs: int) -> float:
        plan: Plan = self._plan
        until_open: int = plan.lead + plan.table.opens
        return self._cost(gap, fsum(self._shares), until_open * self._tries, pairs)

    def _cost_of(self, route: CircuitRoute, pairs: int) -> float:
        if not route.works:
            return inf
        plan = route.plan(pairs)
        gap = 1 / plan.rate
        filled: float = route.usual.cost_per_pair * (1 + plan.table.drain / gap / pairs)
        return self._circuit_cost(gap, filled, plan.table.lead + route.timing.opens, pairs) / _utility(
            route.fidelity
        )

    def _circuit_cost(self, gap: float, memory_time: float, opens: int, pairs: int) -> float:
        """A circuit leases nothing until the request is on both disks."""
        nodes = len(self._shares)
        agreed = 1.5 * self._plan.round_trip + 2 * self._network.disk
        return _BIAS * (1 + _PER_NODE * nodes * (nodes > 2)) * self._cost(
            gap, memory_time, max(opens + gap, agreed), pairs
        )

    def _cost(self, gap: float, memory_time: float, until_open: float, pairs: int) -> float:
        verdict = self._plan.round_trip + 2 * self._network.disk
        return gap + _ANY_NODE * memory_time + _WAITING * (until_open + verdict) / pairs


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


def _utility(fidelity: float) -> float:
    utility: float = max(werner_of(fidelity), 0.1) ** UTILITY_EXPONENT
    return utility


def keeps_to_cutoff(network: Network, plan: Plan) -> bool:
    """Whether no link of a timetable is older at the last swap than the scenario's own cut-off allows."""
    cutoff, table = network.scenario.protocol.cutoff_ms, plan.table
    return cutoff is None or bool(max(table.ready[1:-1], default=0) <= micros(cutoff))
