"""One circuit for a route: its memories, and for how long it may run."""

from math import sqrt
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.knobs import K
from swapchain.noise import fidelity_of
from swapchain.planning.circuits.rate import CircuitRate
from swapchain.planning.circuits.table import CircuitLink, CircuitTable, encode
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.network import UTILITY_EXPONENT, Network, Path
from swapchain.planning.tries import MOST_TRIES

_LENGTH: Final = K("LENGTH", 20)  # base timeouts that a circuit may last, or times its wait for a first pair if that is longer
_LASTING: Final = K("LASTING", 8)  # times that, where pairs are wanted all the time. The end of a circuit loses its segments
_STUDY: Final = 50  # likewise where the scenario prescribes circuits, since that loss must not bias a study
_KK: Final = K("KK", 1.3)
_LENDING: Final = 4.0  # a relay lends this share of a side's memories, over its link pairs in a lifetime


def is_prescribed(network: Network) -> bool:
    """Whether the scenario says how circuits are to run, so that the planner must not second-guess it."""
    protocol = network.scenario.protocol
    return bool(protocol.policy) or protocol.cutoff_ms is not None


class CircuitSize:
    """One way to run a nesting tree: the memories of each half, and what they should give.

    `correction` is what a rehearsal of the tree gave, over what the formula expected.
    """

    def __init__(self, timing: CircuitTiming, memories: list[int], correction: float = 1.0) -> None:
        self.timing: Final = timing
        self.memories: Final = memories
        self.cutoff: Final = _cutoff(timing)
        estimate = CircuitRate(timing, memories, self.cutoff)
        self.rate: Final = estimate.rate * correction  # pairs a microsecond, once it is under way
        self.fidelity: Final = fidelity_of(max(estimate.werner, timing.requirements.min_werner))
        self.first_pair: Final = timing.opens + int(min(1 / self.rate, float(FOREVER)))
        taken = 0.0  # each node's memories count as a share of all that it has
        for i, hop in enumerate(timing.hops):
            taken += memories[2 * i] * hop.span.near_price + memories[2 * i + 1] * hop.span.far_price
        self.cost_per_pair: Final = taken / self.rate
        self.cost_per_utility: Final[float] = (
            self.cost_per_pair / max(estimate.werner, 0.1) ** UTILITY_EXPONENT
        )

    def cost(self, pairs: int) -> float:
        """The memory time of a pair, in a circuit that fills and empties for so many."""
        return self.cost_per_pair * (1 + _KK * self.timing.opens * self.rate / pairs)


class CircuitPlan:
    """A circuit's table, with what its planner expects of it.

    It runs at `size` where the memories are free, and waits unless every node has those of `least`.
    """

    def __init__(
        self,
        path: Path,
        size: CircuitSize,
        least: CircuitSize,
        lasting: bool = False,
        weight: float = 1.0,
    ) -> None:
        timing, memories = size.timing, size.memories
        network, requirements = timing.network, timing.requirements
        lending, state = _lending(size), timing.noise.state
        links: list[CircuitLink] = []
        for i, hop in enumerate(timing.hops):
            left, right = memories[2 * i], memories[2 * i + 1]
            if i == 0:  # an end has one side, and so nothing to move
                left = min(left + lending, network.memories[path[0]])
            if i == len(timing.hops) - 1:
                right = min(right + lending, network.memories[path[-1]])
            start = 0 if is_prescribed(network) else timing.loads[i] - timing.loads[i] % (hop.attempt or 1)
            links.append(CircuitLink(hop.period, min(left, right) + lending, left, right, start))
        fewest = [min(each) for each in zip(least.memories, memories, strict=True)]
        self.size: Final = size
        self.least: Final = least
        self.rate: Final = size.rate
        self.first_pair: Final = size.first_pair
        self.table: Final = CircuitTable(
            path, tuple(links), timing.nest.reaches(), size.cutoff, requirements.grade, requirements.strict,
            requirements.hold, requirements.confirms, (state.x, state.y, state.z), requirements.min_werner,
            _lead(timing, links), _length(least, links, lasting),
            timing.oldest + max([link.period for link in links]), lending, tuple([sum(fewest[max(2 * at - 1, 0) : 2 * at + 1]) for at in range(len(path))]), weight,
        )  # fmt: skip
        self.encoded_table: Final[bytes] = encode(self.table)
        self.lasts: Final[int] = self.table.length + max([link.period for link in links]) + network.slot

    def cost(self, pairs: int) -> float:
        return self.least.cost(pairs)


def _cutoff(timing: CircuitTiming) -> int:
    """Discarding early only ever costs pairs, unless one old segment could use up the fidelity of all the others."""
    protocol = timing.network.scenario.protocol
    if protocol.cutoff_ms is not None:
        return micros(protocol.cutoff_ms)
    spare = timing.spare_storage / (2 * sqrt(max(len(timing.hops) - 1, 1)))
    return FOREVER if protocol.policy or spare >= FOREVER else timing.oldest + int(max(spare, 0.0))


def _lending(size: CircuitSize) -> int:
    """Moving memories pays where links are so slow that segments often fade for want of a partner."""
    timing = size.timing
    if len(timing.hops) < 2 or is_prescribed(timing.network):
        return 0
    side = min(size.memories[1:-1])
    made = side * min(timing.lifetime, size.cutoff) / max(timing.cycles[1:-1])
    return int(min(side / 2, _LENDING * side / made + 0.5))


def _lead(timing: CircuitTiming, links: list[CircuitLink]) -> int:
    network, arrival, lead = timing.network, 0, 0
    for i, hop in enumerate(timing.hops):
        arrival += hop.forward
        lead = max(lead, arrival - links[i].start)
    return lead + 2 * network.clock_error + network.margin


def _length(size: CircuitSize, links: list[CircuitLink], lasting: bool) -> int:
    """It closes sooner if no pair is wanted. But until this time is over, its nodes must remember it."""
    network = size.timing.network
    length = float(_LENGTH * max(network.base_timeout, size.first_pair))
    if lasting:
        length *= _STUDY if is_prescribed(network) else _LASTING
    # A try's number counts its link's successes. Half of the numbers are to spare.
    for i, link in enumerate(links):
        length = min(length, MOST_TRIES // link.width / 2 / size.timing.hops[i].chance * link.period)
    return max(int(min(length, float(FOREVER))), max([link.period for link in links]))
