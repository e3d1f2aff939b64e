"""Chooses between a timetable and a circuit, by the time that each would take for a pair.

Rehearsals show the gap between pairs on an idle route. Two things make the time longer than that. Other sites use the
same nodes, and take as much memory time there as this route does. And a client asks for its next pairs only when it has
the last, so a request's whole wait counts.

Requests for single pairs end one by one, so the nodes serve some clients while the others wait. Requests for several
pairs, called batches here, share the route pair by pair. They therefore end together, and the route then stands idle.
journal/choosing-by-result.md has the measurements.
"""

from collections.abc import Callable
from math import fsum, inf, log
from typing import Final, NamedTuple

from swapchain.formats.entries import MEASURED
from swapchain.formats.scenario_model import micros
from swapchain.noise import werner_of
from swapchain.planning.circuits.contest import MOST_EVENTS, events_for_a_race
from swapchain.planning.circuits.route import MOST_PAIRS, CircuitRoute
from swapchain.planning.circuits.soonest import USUAL, after_agreeing
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network
from swapchain.planning.rehearsal.site import rehearse_timetable
from swapchain.planning.timetables.expected import mean_fidelity, memory_times, timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.tries import circuit_hop
from swapchain.planning.worth import worth

MANY: Final = 64  # pairs. Larger demands are weighed in coarser steps, and only once they are asked for
_MOST_IN_BATCHES: Final = 4096  # pairs, up to which a circuit that has won for fewer is weighed again
BATCH: Final = 3  # pairs, from which on a request is a batch
_CLEARLY: Final = 1.05  # times quicker, which a circuit must be: it takes three times the CPU time of chains
# More, for each other route at a node. A circuit needs a far larger gap in a full calendar than a chain does.
_FOR_EACH_OTHER: Final = 0.03
# The same where priorities differ. Circuits divide a node in whole memories, so they follow priorities less closely.
_WITH_PRIORITIES: Final = 1.5
_LATER: Final = 1.1  # times its planned wait, after which a new circuit's first pair really comes
_DOUBT: Final = 3.0  # times, by which a formula may miss a rate
_LOOSEST: Final = 2.5  # times the gap that their memory time allows. Chains seldom come further apart
_PAIRS: Final = 200  # of a timetable's rehearsal. Its events are slower than a circuit's, so it gets fewer
_OVERLAP: Final = 3.0  # how well the nodes' time and the clients' overlap on an idle route
_CHAINS: Final = 16  # that are drawn for a timetable's mean fidelity


class _Demand(NamedTuple):
    pairs: int  # that are wanted at once
    in_batches: bool


def _next_step(pairs: int) -> int:
    """Demands are weighed at 1, 2, 3, 4, 6, 8, 12 and so on, and from `MANY` on at each doubling."""
    return pairs + (1 << max(pairs.bit_length() - 2, 0)) if pairs < MANY else 2 * pairs


def weighed_demands() -> list[int]:
    demands = [1]
    while demands[-1] < MOST_PAIRS:
        demands.append(_next_step(demands[-1]))
    return demands


class Choice:
    """For two sites and one need. Demands are tried in rising order, so no answer depends on what was asked before.

    Single pairs and batches each have their own routes, since a rehearsal changes a route's figures.
    Bounds come first, and nothing is planned or rehearsed unless the answer depends on it.
    """

    def __init__(self, network: Network, plan: Plan) -> None:
        nodes, times = plan.table.nodes, memory_times(network, plan)
        self._network: Final = network
        self._plan: Final = plan
        tries = 1 / plan.chance if plan.chance else inf
        # For each node, the time for which one pair takes all its memories.
        self._shares: Final = [
            (times[at] + network.slot) / network.memories[node] * tries for at, node in enumerate(nodes)
        ]
        self._least_shares: Final = _least_shares(network, plan)
        self._least_wait: Final = after_agreeing(network, nodes, plan.requirements, nodes[0])
        self._others: Final = network.routes_at_a_node(nodes) - 1
        margin = _CLEARLY + _FOR_EACH_OTHER * self._others
        self._margin: Final = max(margin, _WITH_PRIORITIES) if network.has_priorities else margin
        self._rehearsed: Estimate | None = None
        self._steady = 0.0  # what a long rehearsal of the circuit gave, over its planned rate
        self._events: Final = events_for_a_race(network, nodes, False)
        # It rehearses wherever the formulas might be so many times off. A large network must trust them more.
        self._doubt: Final = max(_DOUBT * events_for_a_race(network, (), False) / MOST_EVENTS, 1.0)
        # The next three go by whether the demand comes in batches.
        self.routes: Final[list[list[CircuitRoute]]] = [[], []]
        self._fewest: Final = [0, 0]  # or 0, until it is asked for
        self._wins: Final = [False, False]
        self._beyond: Final[
            dict[int, bool]
        ] = {}  # whether a circuit wins, for batches of over `MANY` pairs in all

    def fewest(self, in_batches: bool) -> int:
        """For fewer pairs than this, no circuit wins."""
        if not self._fewest[in_batches]:
            pairs, gap = 1, _LOOSEST * max(self._shares)
            while pairs <= MANY and not self._may_win(gap, _Demand(pairs, in_batches)):
                pairs = _next_step(pairs)
            self._fewest[in_batches] = pairs
        return self._fewest[in_batches]

    def circuit_wins(
        self, pairs: int, in_batches: bool, find_routes: Callable[[], list[CircuitRoute]]
    ) -> bool:
        while not self._wins[in_batches] and (fewest := self.fewest(in_batches)) <= min(pairs, MOST_PAIRS):
            demand = _Demand(fewest, in_batches)
            self._wins[in_batches] = self._weigh(demand, find_routes) and (
                fewest <= MANY or self._lasts(demand)
            )
            self._fewest[in_batches] = fewest if self._wins[in_batches] else _next_step(fewest)
        wins = self._wins[in_batches] and pairs >= self.fewest(in_batches)
        # Batches that never leave the route idle get what its nodes can give, so their waits no longer decide.
        step = 4 * MANY
        while in_batches and wins and step <= min(pairs, _MOST_IN_BATCHES):
            if step not in self._beyond:
                self._beyond[step] = step <= self._fewest[True] or self._weigh(
                    _Demand(step, True), find_routes
                )
            wins, step = self._beyond[step], 4 * step
        return wins

    def _weigh(self, demand: _Demand, find_routes: Callable[[], list[CircuitRoute]]) -> bool:
        gap = 1 / max(timetable_rate(self._network, self._plan), 1e-300)
        if not self._may_win(gap, demand):
            return False
        self.routes[demand.in_batches] = self.routes[demand.in_batches] or find_routes()
        return self._wins_for(gap, demand)

    def _lasts(self, demand: _Demand) -> bool:
        """For so many pairs the rates alone decide. A race's short rehearsals make too much of a first burst."""
        route = next(route for route in self.routes[demand.in_batches] if route.works)
        self._steady = self._steady or route.estimate().rate / route.plan(MOST_PAIRS).rate
        return self._timetable_loses_to(self._to_beat(route, demand, self._steady), demand)

    def _may_win(self, gap: float, demand: _Demand) -> bool:
        """If nothing in it ever waited, against chains that a formula puts so far apart."""
        least, filling = max(self._least_shares), self._plan.round_trip / len(self._shares)
        memory_time = fsum(self._least_shares) * (1 + filling / least / demand.pairs)
        time = self._margin * self._time(least, memory_time, self._least_wait, self._of_circuit(demand))
        return self._network.for_key or time < self._by_timetable(self._doubt * gap, demand)

    def _wins_for(self, gap: float, demand: _Demand) -> bool:
        for route in self.routes[demand.in_batches]:
            if route.works and self._to_beat(route, demand, self._doubt) >= self._by_timetable(
                self._doubt * gap, demand
            ):
                return False
            route.rehearse()
            if route.works:
                return self._timetable_loses_to(self._to_beat(route, demand, 1.0), demand)
        return False

    def _timetable_loses_to(self, time: float, demand: _Demand) -> bool:
        if time < self._by_timetable(max(self._shares), demand):  # however well its chains pack
            return True
        if self._rehearsed is None:
            self._rehearsed = rehearse_timetable(self._network, self._plan, _PAIRS, self._events // 8)
        return time < self._by_timetable(1 / max(self._rehearsed.rate, 1e-300), demand)

    def _by_timetable(self, gap: float, demand: _Demand) -> float:
        """A chain that fails costs a whole new booking."""
        plan = self._plan
        retries = _retries(plan.chance, demand, self._others) if plan.chance else inf
        wait: float = plan.soonest + (plan.lead + plan.table.opens) * retries
        return self._time(gap, fsum(self._shares), wait, demand)

    def _to_beat(self, route: CircuitRoute, demand: _Demand, luck: float) -> float:
        """The circuit's time for as much as a chain's pair is worth, if it gave `luck` times its rate.

        It fills and empties once for all the pairs, and keeps its memories meanwhile.
        """
        network, plan, circuit = self._network, self._plan, route.plan(demand.pairs)
        gap = 1 / circuit.rate / luck
        memory_time: float = route.usual.cost_per_pair / luck * (1 + circuit.table.drain / gap / demand.pairs)
        first = network.disk + circuit.table.lead + route.timing.opens
        wait = _LATER * max(route.soonest(route.nodes[0], USUAL), first)
        wait += network.commit_gap  # for the request's write, which a timetable's lead already allows for
        time = self._time(gap, memory_time, wait, self._of_circuit(demand))
        of_chains = werner_of(mean_fidelity(network, plan, _CHAINS))
        time *= worth(network, plan.table.nodes, plan.noise, of_chains)
        time /= route.worth()
        return self._margin * time

    def _of_circuit(self, demand: _Demand) -> _Demand:
        """Measured halves take no memory, so a circuit goes on making them while its batches wait for verdicts."""
        return _Demand(demand.pairs, demand.in_batches and self._plan.table.grade != MEASURED)

    def _time(self, gap: float, memory_time: float, wait: float, demand: _Demand) -> float:
        """For single pairs on an idle route, it is little more than the longer of the nodes' time and the clients'.

        For batches, and in a crowd, it is their sum.
        """
        at_nodes = gap + self._others * memory_time / len(self._shares)
        verdict = self._plan.round_trip + 2 * self._network.disk
        at_clients = (wait + verdict) / demand.pairs
        longer, shorter = max(at_nodes, at_clients), min(at_nodes, at_clients)
        power = 1.0 if demand.in_batches else 1 + _OVERLAP / (1 + self._others)
        time: float = longer * (1 + (shorter / longer) ** power) ** (1 / power) if longer < inf else inf
        return time


def _retries(chance: float, demand: _Demand, others: float) -> float:
    """About how many failed chains a request waits for. Batches wait for the unluckiest of their pairs.

    A single pair's retries after the first count twice, up to one, so that a long tail decides between like means.
    That counts for less with each of the `others` at a node, since in a crowd the queues make the tail.
    """
    after_first = (1 - chance) * (1 - chance) / chance
    if not demand.in_batches:
        return 1 - chance + after_first + min(after_first, 1.0) / (1 + others)
    any_fails: float = 1 - chance**demand.pairs
    return any_fails + (1 + log(demand.pairs)) * after_first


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
