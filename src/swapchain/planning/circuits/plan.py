"""The circuits that one route can carry: a small one for a single pair, and larger ones as more are wanted."""

from math import fsum, inf, sqrt
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.memories import all_memories, share_memories
from swapchain.planning.circuits.rate import CircuitRate
from swapchain.planning.circuits.rehearsal import Rehearsal
from swapchain.planning.circuits.table import CircuitLink, CircuitTable, encode
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import UTILITY_EXPONENT, Network, Path
from swapchain.planning.prices import Prices
from swapchain.planning.timetables.stays import Stay
from swapchain.planning.timetables.timing import Requirements
from swapchain.planning.tries import MOST_TRIES, Hop, circuit_hop

_MOST_PAIRS: Final = 1 << 16  # any larger demand gets the same circuit
# Of its fullest node. Above 1 that node has no more to give, but more memories at the others spare it waits.
_SHARES: Final = [0.125, 0.25, 0.5, 1.0, 1.5, 3.0]
_FAIR_SHARE: Final = 0.25  # a wide circuit packs badly, and holds up all other bookings
_THRIFT: Final = (
    1.3  # a circuit that is smaller than it may be can cost so many times more a pair than a full one
)
_FAIR_THRIFT: Final = 4  # and one that keeps to its fair share so many times
_WORTH_MORE: Final = 1.02  # more memories must raise the rate by this factor
_FAIR_LENGTH: Final = 0.7  # of the time that its pairs should take, whose number has been rounded up
_END_USE: Final = 0.6  # of an end's memories for a circuit, which it books. Relays must book all of theirs
_LONGEST: Final = 10  # base timeouts that a circuit may last
_PAIR_TIMES: Final = 20  # or so many times its wait for a first pair, if that is longer
_STUDY_PAIR_TIMES: Final = 1000  # the end of a circuit loses segments, which must not bias a study
_STUDY_PAIRS: Final = (
    64  # a prescribed circuit for so many gets every memory, and one for 16 times as many that length
)
_MOST_SLOTS: Final = 1 << 14  # of a calendar, which walks through each one that is booked
_TREES: Final = 3  # that are rehearsed, if none of them gives a pair
_PAIRS: Final = 32  # after which a planner's rehearsal ends
_ROUNDS: Final = 4  # and so many more for each memory of an end, since they may all give one at once
_EVENTS: Final = 10_000  # or after so many events, if there has been a pair
_MOST_EVENTS: Final = 200_000
_TRUST: Final = 2.0  # the formula counts as so many rehearsed pairs
_SURE: Final = 20.0  # a rehearsal that has none of so many expected pairs shows that there will be none
_TAKES: Final = 8  # for `estimate`, each with its own clocks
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
        self.fidelity: Final = (1 + 3 * max(estimate.werner, timing.requirements.min_werner)) / 4
        self.first_pair: Final = timing.opens + int(min(1 / self.rate, float(FOREVER)))
        taken = 0.0  # each node's memories count as a share of all that it has
        for i, hop in enumerate(timing.hops):
            taken += memories[2 * i] * hop.span.near_price + memories[2 * i + 1] * hop.span.far_price
        self.cost_per_pair: Final = taken / self.rate
        self.cost_per_utility: Final[float] = (
            self.cost_per_pair / max(estimate.werner, 0.1) ** UTILITY_EXPONENT
        )


class CircuitPlan:
    """A circuit's table for so many pairs, with what its planner expects of it.

    It runs at `size` where the memories are free, and books only those of `least`.
    """

    def __init__(
        self, path: Path, size: CircuitSize, least: CircuitSize, pairs: int, alone: bool = False
    ) -> None:
        timing, memories = size.timing, size.memories
        network, requirements = timing.network, timing.requirements
        lending = _lending(size)
        links: list[CircuitLink] = []
        for i, hop in enumerate(timing.hops):
            left, right = memories[2 * i], memories[2 * i + 1]
            if i == 0:  # an end has one side, and so nothing to move
                left = min(left + lending, network.memories[path[0]])
            if i == len(timing.hops) - 1:
                right = min(right + lending, network.memories[path[-1]])
            start = (
                0 if is_prescribed(network) else timing.loads[i] - timing.loads[i] % (network.attempt or 1)
            )
            links.append(CircuitLink(hop.period, min(left, right) + lending, left, right, start))
        booked = [
            min(
                sum(least.memories[max(2 * at - 1, 0) : 2 * at + 1]),
                sum(memories[max(2 * at - 1, 0) : 2 * at + 1]),
            )
            for at in range(len(path))
        ]
        self.size: Final = size
        self.least: Final = least
        self.rate: Final = size.rate
        self.first_pair: Final = size.first_pair
        self.table: Final = CircuitTable(
            path, tuple(links), timing.nest.reaches(), size.cutoff, requirements.grade, requirements.strict,
            requirements.hold, requirements.confirms, timing.werner, requirements.min_werner, _lead(timing, links),
            _length(least, links, pairs, alone), timing.oldest + max([link.period for link in links]), lending,
            tuple(booked),
        )  # fmt: skip
        self.encoded_table: Final[bytes] = encode(self.table)
        self.booked_for: Final[int] = self.table.length + max([link.period for link in links]) + network.slot
        self.booked_at_ends: Final[tuple[float, float]] = booked[0] * _END_USE, booked[-1] * _END_USE


class CircuitRoute:
    def __init__(self, network: Network, path: Path, requirements: Requirements) -> None:
        self.nodes: Final = path
        hops = [circuit_hop(network, span) for span in network.along(path)]
        in_turn = network.scenario.protocol.order == "sequential" and not network.scenario.protocol.policy
        timings = [
            CircuitTiming(network, requirements, hops, nest, in_turn) for nest in _nests(network, hops)
        ]
        fitting = [timing for timing in timings if timing.fits] or [
            max(timings, key=lambda timing: timing.slack)
        ]
        sizes = [
            CircuitSize(
                timing, all_memories(timing) if is_prescribed(network) else share_memories(timing, 1.0)
            )
            for timing in fitting
        ]
        # A lone circuit should be quick, and one of many should be cheap.
        self._trees: Final = sorted(sizes, key=lambda size: size.cost_per_utility / size.rate)[:_TREES]
        self.usual = self._trees[0]
        self.timing = self.usual.timing
        self.fidelity = self.usual.fidelity  # the mean
        self.works = self.timing.fits  # as far as is known
        self._correction = 1.0
        self._sizes: Final[dict[float, CircuitSize]] = {}
        self._rehearsed = bool(network.scenario.protocol.policy)  # only the built-in ones can be
        self._plans: Final[dict[tuple[int, bool], CircuitPlan]] = {}

    def cost_per_utility(self) -> float:
        return self.usual.cost_per_utility if self.works else inf

    def cost_at(self, prices: Prices) -> float:
        """What the least circuit books for one pair, at these prices and for the utility that the pair gives."""
        if not self.works:
            return inf
        memories, plan = self.timing.network.memories, self.plan(1)
        booked = [
            plan.table.booked[at] * prices.of(node) / memories[node] for at, node in enumerate(self.nodes)
        ]
        return fsum(booked) / plan.least.rate * plan.least.cost_per_utility / plan.least.cost_per_pair

    def rehearse(self) -> None:
        """Correct the formula's rate, or find that the circuit gives no pair."""
        if self._rehearsed or not self.works:
            return
        self._rehearsed, self.works = True, False
        self._sizes.clear()
        self._plans.clear()
        for size in self._trees:
            rehearsal = self._rehearsal(CircuitPlan(self.nodes, size, size, 1), 0)
            rehearsal.play(_PAIRS + _ROUNDS * size.memories[0], _EVENTS)
            rehearsal.play(1, _MOST_EVENTS)
            filling = size.timing.opens - max([hop.period for hop in size.timing.hops])
            expected = size.rate * max(rehearsal.now - filling, 0)
            if rehearsal.pairs or expected < _SURE:
                self._correction = (rehearsal.pairs + _TRUST) / (expected + _TRUST)
                self.usual = CircuitSize(size.timing, size.memories, self._correction)
                self.timing, self.works = size.timing, True
                self.fidelity = _mean_fidelity(size, rehearsal.pairs, rehearsal.werners)
                return

    def estimate(self) -> Estimate:
        """From a long rehearsal of the largest circuit."""
        plan = self.plan(_MOST_PAIRS)
        pairs, werners, time = 0, 0.0, 0
        for take in range(_TAKES):
            rehearsal = self._rehearsal(plan, take)
            rehearsal.play(_PAIRS // 2, _MOST_EVENTS // 8)
            pairs, werners, time = pairs - rehearsal.pairs, werners - rehearsal.werners, time - rehearsal.now
            rehearsal.play(8 * _PAIRS, 2 * _MOST_EVENTS)
            pairs, werners, time = pairs + rehearsal.pairs, werners + rehearsal.werners, time + rehearsal.now
        return Estimate((pairs + 1) / (time + 1 / plan.rate), _mean_fidelity(plan.size, pairs, werners))

    def _rehearsal(self, plan: CircuitPlan, take: int) -> Rehearsal:
        return Rehearsal(self.timing.network, plan.table, self.timing.in_turn, take)

    def plan(self, pairs: int, alone: bool = False) -> CircuitPlan:
        """The circuit to book when so many pairs are wanted. It is `alone` if nobody else seems to want the route.

        Like demands get the very same object.
        """
        pairs = 1 << (min(max(pairs, 1), _MOST_PAIRS) - 1).bit_length()
        if (pairs, alone) not in self._plans:
            studied = is_prescribed(self.timing.network) and pairs >= _STUDY_PAIRS
            size = self.usual if studied else self._size_for(pairs, inf)
            self._plans[pairs, alone] = CircuitPlan(
                self.nodes, size, self._size_for(pairs, _FAIR_SHARE), pairs, alone
            )
        return self._plans[pairs, alone]

    def _size_for(self, pairs: int, fair: float) -> CircuitSize:
        """The smallest that is not wasteful, and either makes the pairs in a crossing's time or has a `fair` share."""
        best: CircuitSize | None = None
        # A smaller share than one memory a link would only starve the other nodes.
        smallest = 1 / min([self.timing.network.widest(node) for node in self.nodes])
        for share in [share for share in _SHARES if 2 * share > smallest]:
            size = self._size(share)
            if best is None or size.rate > _WORTH_MORE * best.rate:
                best = size
            waste = best.cost_per_pair / self.usual.cost_per_pair
            if (waste < _THRIFT and pairs / best.rate < self.timing.opens) or (
                waste < _FAIR_THRIFT and share >= fair
            ):
                return best
        # The formula thinks too little of spare memories, and too well of a side that has only one.
        even = CircuitSize(self.timing, all_memories(self.timing), self._correction)
        return even if best is None or even.rate * _WORTH_MORE > best.rate else best

    def _size(self, share: float) -> CircuitSize:
        if share not in self._sizes:
            self._sizes[share] = CircuitSize(
                self.timing, share_memories(self.timing, share), self._correction
            )
        return self._sizes[share]


def _mean_fidelity(size: CircuitSize, pairs: int, werners: float) -> float:
    return (1 + 3 * werners / pairs) / 4 if pairs else size.fidelity


def circuit_stays(table: CircuitTable, place: int) -> list[Stay]:
    """What a circuit books at one node."""
    stays: list[Stay] = []
    share = table.booked[place] / table.memories(place) * (1.0 if 0 < place < len(table.links) else _END_USE)
    for i in range(max(place - 1, 0), min(place + 1, len(table.links))):
        link = table.links[i]
        stays.append(
            (
                link.start,
                link.start + table.length + link.period,
                share * (link.right if i < place else link.left),
            )
        )
    return stays


def _nests(network: Network, hops: list[Hop]) -> list[nesting.Nest]:
    protocol, places = network.scenario.protocol, [0]
    for hop in hops:
        places.append(places[-1] + hop.forward + hop.backward)
    if protocol.order == "parallel":
        return [nesting.flat(0, len(hops))]
    if protocol.order == "sequential":
        return [nesting.one_by_one(len(hops))]
    if protocol.order == "nested" or protocol.policy:
        return nesting.doubling(places)
    return nesting.candidates(places)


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
    made = side * min(timing.network.lifetime, size.cutoff) / max(timing.cycles[1:-1])
    return int(min(side / 2, _LENDING * side / made + 0.5))


def _lead(timing: CircuitTiming, links: list[CircuitLink]) -> int:
    network, arrival, lead = timing.network, 0, 0
    for i, hop in enumerate(timing.hops):
        arrival += hop.forward
        lead = max(lead, arrival - links[i].start)
    return lead + 2 * network.clock_error + network.margin


def _length(size: CircuitSize, links: list[CircuitLink], pairs: int, alone: bool) -> int:
    """About long enough for the pairs."""
    network = size.timing.network
    if is_prescribed(network) and pairs >= 16 * _STUDY_PAIRS:
        length = float(_STUDY_PAIR_TIMES * size.first_pair)
    else:
        wanted = pairs * _FAIR_LENGTH / size.rate
        if alone:  # its end loses every segment, and it closes anyway once no pair is wanted
            wanted = max(wanted, float(_PAIR_TIMES * min(size.first_pair, network.lifetime)))
        filling = min(float(network.lifetime), 2 * max(size.timing.cycles) / max(size.memories[1], 1))
        length = min(
            wanted + filling, float(max(_LONGEST * network.base_timeout, _PAIR_TIMES * size.first_pair))
        )
    if not network.greedy:
        length = min(length, float(_MOST_SLOTS * network.slot))
    # A try's number counts its link's successes. Half of the numbers are to spare.
    for i, link in enumerate(links):
        length = min(length, MOST_TRIES // link.width / 2 / size.timing.hops[i].chance * link.period)
    return max(int(min(length, float(FOREVER))), max([link.period for link in links]))
