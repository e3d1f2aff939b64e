"""The circuits that one route can carry: a small one for a single pair, and larger ones as more are wanted."""

from math import prod
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.planning.circuit_table import CircuitLink, CircuitTable, encode
from swapchain.planning.network import Network, Path
from swapchain.planning.stays import Stay
from swapchain.planning.timing import Requirements
from swapchain.planning.tries import MOST_TRIES, Hop


class CircuitPlan:
    """A circuit's table, with what its planner expects of it."""

    def __init__(self, table: CircuitTable, rate: float, first_pair: int) -> None:
        self.table: Final = table
        self.encoded_table: Final[bytes] = encode(table)
        self.rate: Final = rate  # pairs a microsecond, once it is under way
        self.first_pair: Final = first_pair  # the usual time from its start until a pair opens


class CircuitRoute:
    def __init__(self, network: Network, path: Path, requirements: Requirements) -> None:
        self.nodes: Final = path
        self.requirements: Final = requirements
        self._network: Final = network
        self._plans: dict[int, CircuitPlan] = {}

    def plan(self, pairs: int) -> CircuitPlan:
        """The circuit to book when so many pairs are wanted. Like demands get the very same object."""
        size = min(max(pairs, 1), 1024).bit_length()
        if size not in self._plans:
            self._plans[size] = self._plan(1 << size)
        return self._plans[size]

    def _plan(self, most: int) -> CircuitPlan:
        network, path, requirements = self._network, self.nodes, self.requirements
        hops = [Hop(network, span, 1, 1) for span in network.along(path)]
        links: list[CircuitLink] = []
        for hop in hops:
            left, right = (
                min(network.widest(hop.span.near), 4 * most),
                min(network.widest(hop.span.far), 4 * most),
            )
            links.append(CircuitLink(hop.period, min(left, right), left, right))
        reaches = [(0, len(hops))] * len(path)
        _halve(reaches, 0, len(hops))
        length = min([4 * network.base_timeout, *[MOST_TRIES // link.width * link.period for link in links]])
        crossing = network.crossing(path)
        cutoff = micros(network.scenario.protocol.cutoff_ms or 0) or network.lifetime
        table = CircuitTable(
            path, tuple(links), tuple(reaches), cutoff, requirements.grade, requirements.strict, requirements.hold,
            requirements.confirms, prod([hop.span.werner for hop in hops]), requirements.min_werner,
            crossing + 2 * network.clock_error + network.margin, length, crossing,
        )  # fmt: skip
        return CircuitPlan(table, 1 / length, 2 * crossing)


def circuit_stays(table: CircuitTable, place: int) -> list[Stay]:
    """What a circuit books at one node."""
    return [(0, table.length, float(table.memories(place)))]


def _halve(reaches: list[tuple[int, int]], low: int, high: int) -> None:
    if high - low > 1:
        middle = (low + high) // 2
        reaches[middle] = (low, high)
        _halve(reaches, low, middle)
        _halve(reaches, middle, high)
