"""One circuit for a route: its memories, what it books and for how long."""

from math import inf, sqrt
from typing import Final, NamedTuple

from swapchain.formats.scenario_model import micros
from swapchain.noise import fidelity_of
from swapchain.planning.circuits.pooling import claim_delay, own_width, pooling_of
from swapchain.planning.circuits.rate import CircuitRate
from swapchain.planning.circuits.table import CircuitLink, CircuitTable, encode
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.network import SLOTS_A_PAIR, Network, Path
from swapchain.planning.timetables.stays import Stay
from swapchain.planning.tries import MOST_TRIES
from swapchain.planning.worth import utility

FAIR_SHARE: Final = 0.25  # of a node, which a circuit that books nothing counts on
_MOST_BOOKED: Final = 0.75  # of a node, so that narrow circuits and chains fit beside a wide one
STUDY_PAIRS: Final = 64  # a prescribed circuit for so many gets every memory
_FAIR_LENGTH: Final = 0.7  # of the time that its pairs should take, whose number has been rounded up
_IDLE: Final = 0.6  # of the time until a pair can open, which a circuit loses by filling and emptying
_END_USE: Final = 0.6  # of an end's memories for a circuit, which it books. Relays must book all of theirs
_LONGEST: Final = 10  # base timeouts that a circuit may last
_PAIR_TIMES: Final = 20  # or so many times its wait for a first pair, if that is longer
_LIFETIMES: Final = 4  # of a segment. A longer wait for a first pair makes a circuit no longer
_FILLINGS: Final = 3  # times its wait for a first pair, for which a circuit that purifies lasts at least
_STREAM: Final = 1 << 14  # pairs. Boldness gets that far only after the search for further routes
_STREAMING: Final = 8  # it may then last for so many times more pairs, since its end loses every segment
_LONG_STUDY: Final = 1024  # pairs, from which on a prescribed circuit lasts for the following
_STUDY_PAIR_TIMES: Final = 1000  # the end of a circuit loses segments, which must not bias a study
_MOST_SLOTS: Final = 1 << 14  # of a calendar, which walks through each one that is booked
_UTMOST_SLOTS: Final = 1 << 19  # if it could not purify a pair in fewer, or they are far finer than it needs
_KEY_LIFE: Final = 0.2  # of its Werner value. A pair that has lost so much gives little key or none
_LENDING: Final = 4.0  # a relay lends this share of a side's memories, over its link pairs in a lifetime


def is_prescribed(network: Network) -> bool:
    """Whether the scenario says how circuits are to run, so that the planner must not second-guess it."""
    protocol = network.scenario.protocol
    return bool(protocol.policy) or protocol.cutoff_ms is not None


class Tuning(NamedTuple):
    """What rehearsals choose for a nesting tree."""

    patience: float  # a segment may wait for so many times its share of the spare storage
    lends: bool  # whether a relay may move memories between its sides


UNTUNED: Final = Tuning(1.0, True)


class CircuitSize:
    """One way to run a nesting tree: the memories of each half, and what they should give.

    `correction` is what a rehearsal of the tree gave, over what the formula expected.
    """

    def __init__(
        self, timing: CircuitTiming, memories: list[int], correction: float = 1.0, tuning: Tuning = UNTUNED
    ) -> None:
        self.timing: Final = timing
        self.memories: Final = memories
        self.tuning: Final = tuning
        self.cutoff: Final = _cutoff(timing, tuning.patience)
        estimate = CircuitRate(timing, memories, self.cutoff)
        self.rate: Final = estimate.rate * correction  # pairs a microsecond, once it is under way
        self.fidelity: Final = fidelity_of(max(estimate.werner, timing.requirements.min_werner))
        self.first_pair: Final = timing.opens + int(min(1 / self.rate, float(FOREVER)))
        taken = 0.0  # each node's memories count as a share of all that it has
        for i, hop in enumerate(timing.hops):
            taken += memories[2 * i] * hop.span.near_price + memories[2 * i + 1] * hop.span.far_price
        self.cost_per_pair: Final = taken / self.rate
        self.cost_per_utility: Final = self.cost_per_pair / utility(
            timing.network, timing.nodes, timing.noise, estimate.werner
        )

    def tuned(self, tuning: Tuning) -> "CircuitSize":
        return CircuitSize(self.timing, self.memories, 1.0, tuning)

    def cost(self, pairs: int) -> float:
        """The memory time of a pair, in a circuit that fills and empties for so many."""
        return self.cost_per_pair * (1 + _IDLE * self.timing.opens * self.rate / pairs)


class CircuitPlan:
    """A circuit's table for so many pairs, with what its planner expects of it.

    It runs at `size` where the memories are free, and if it `books` at all, books only those of `least`.
    """

    def __init__(
        self,
        path: Path,
        size: CircuitSize,
        least: CircuitSize,
        pairs: int,
        alone: bool = False,
        weight: float = 1.0,
        books: bool = False,
        length: int = 0,
    ) -> None:
        timing, memories = size.timing, size.memories
        network, requirements = timing.network, timing.requirements
        lending, state = _lending(size), timing.noise.state
        links, starts = list[CircuitLink](), link_starts(timing)
        for i, hop in enumerate(timing.hops):
            left, right = memories[2 * i], memories[2 * i + 1]
            if i == 0:  # an end has one side, and so nothing to move
                left = min(left + lending, network.memories[path[0]])
            if i == len(timing.hops) - 1:
                right = min(right + lending, network.memories[path[-1]])
            width = network.within_emitters(hop.span, min(left, right) + lending)
            if timing.claim_delay:
                width = min(width, own_width(network, hop.span))
            links.append(CircuitLink(hop.period, width, left, right, starts[i]))
        booked: list[int] = []  # if it books
        for at, node in enumerate(path):
            halves = slice(max(2 * at - 1, 0), 2 * at + 1)
            most = max(int(_MOST_BOOKED * network.memories[node]), len(memories[halves]))
            needed = min(sum(least.memories[halves]), sum(memories[halves]))
            booked.append(needed if timing.stages else min(needed, most))  # it cannot purify with fewer
        self.books: Final = books
        self.is_cut: Final = length > 0
        self._pairs: Final = pairs
        self.size: Final = size
        self.least: Final = least
        self.rate: Final = size.rate
        self.first_pair: Final = size.first_pair
        self.table: Final = CircuitTable(
            path, tuple(links), timing.nest.reaches(), size.cutoff, requirements.grade,
            requirements.hold, requirements.confirms, (state.x, state.y, state.z), requirements.min_werner,
            lead_of(timing), length or _length(least, links, pairs, alone, books),
            timing.oldest + max([link.period for link in links]), lending,
            tuple([each * books for each in booked]), weight, timing.stages, timing.hasty, network.slowed_along(path),
            timing.lifetimes,
            pooling_of(timing, size.cutoff, pairs, size.first_pair - timing.opens) if timing.claim_delay else None,
            network.window_along(path), tuple(booked) if timing.stages and not books else (), timing.rotations,
            timing.switchable,
        )  # fmt: skip
        self.encoded_table: Final[bytes] = encode(self.table)
        self.booked_for: Final[int] = self.table.length + max([link.period for link in links]) + network.slot
        # What it counts on at each end, where it runs beside others between the same sites.
        first, last = [
            min(booked[at], max(int(FAIR_SHARE * network.memories[path[at]]), 1)) for at in (0, -1)
        ]
        self.at_ends: Final[tuple[float, float]] = first * _END_USE, last * _END_USE

    def cut_to(self, length: int) -> "CircuitPlan":
        """For a circuit during or after which the schedule changes a link."""
        table = self.table
        return CircuitPlan(
            table.nodes, self.size, self.least, self._pairs, False, table.weight, self.books, length
        )


def circuit_stays(table: CircuitTable, place: int) -> list[Stay]:
    """What a circuit books at one node."""
    stays: list[Stay] = []
    share = (
        table.booked[place]
        / table.memories(place)
        * (1.0 if 0 < place < len(table.links) or table.stages else _END_USE)
    )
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


def circuit_emitter_stays(network: Network, table: CircuitTable, place: int) -> list[Stay]:
    """A circuit that books memories books one emitter too, and shares those that nobody has booked."""
    if not network.emitters[table.nodes[place]] or not table.booked[place]:
        return []
    stays = circuit_stays(table, place)
    return [(min([stay[0] for stay in stays]), max([stay[1] for stay in stays]), 1.0)]


def pool_if_in_time(timing: CircuitTiming) -> None:
    delay = claim_delay(timing)
    if (
        timing.fits
        and min(pooling_of(timing, _cutoff(timing), 1, 0).stock_age, _cutoff(timing) - timing.oldest) >= delay
    ):
        timing.claim_delay = delay


def outlasts_heralds(size: CircuitSize) -> bool:
    """Otherwise some relay discards every half as it hears of it, which a rehearsal would take long to find."""
    hops = size.timing.hops
    heralds = [hop.span.out for hop in hops[:-1]] + [hop.span.back for hop in hops[1:]]
    heralds += [hop.span.try_time for hop in hops if len(hops) > 1]
    return max(heralds, default=0) - 2 * size.timing.network.clock_error <= size.cutoff


def _cutoff(timing: CircuitTiming, patience: float = 1.0) -> int:
    """Discarding early only ever costs pairs, unless one old segment could use up the fidelity of all the others."""
    protocol = timing.network.scenario.protocol
    if protocol.cutoff_ms is not None:
        return micros(protocol.cutoff_ms)
    if timing.stages and not protocol.policy:
        return timing.stages_cutoff
    usual = _usual_wait(timing)
    wait = patience * usual if 0 < usual < inf else usual  # 0 times infinity is no number
    return FOREVER if protocol.policy or wait >= FOREVER else timing.oldest + int(wait)


def one_tick_patience(timing: CircuitTiming) -> float:
    """The least with which a segment can wait for the next try of the link beside it."""
    tick = max([hop.period for hop in timing.hops]) + 2 * timing.network.clock_error
    return (tick + 1) / max(_usual_wait(timing), 1.0)


def _usual_wait(timing: CircuitTiming) -> float:
    """A segment's share of the storage that the fidelity has to spare."""
    spare = timing.spare_storage
    if timing.network.for_key:
        spare = min(spare, _KEY_LIFE / timing.noise.decay_rate())
    return max(spare, 0.0) / (2 * sqrt(max(len(timing.hops) - 1, 1)))


def _lending(size: CircuitSize) -> int:
    """Moving memories pays where links are so slow that segments often fade for want of a partner."""
    timing = size.timing
    if not size.tuning.lends or len(timing.hops) < 2:
        return 0
    if timing.stages or timing.claim_delay or is_prescribed(timing.network):
        return 0
    side = min(size.memories[1:-1])
    made = side * min(timing.lifetime, size.cutoff) / max(timing.cycles[1:-1])
    return int(min(side / 2, _LENDING * side / max(made, 1e-9) + 0.5))


def link_starts(timing: CircuitTiming) -> list[int]:
    if timing.claim_delay or is_prescribed(timing.network):
        return [0] * len(timing.hops)
    return [load - load % (timing.hops[i].attempt or 1) for i, load in enumerate(timing.loads)]


def lead_of(timing: CircuitTiming) -> int:
    """A booking must leave this long before the start."""
    network, starts, arrival, lead = timing.network, link_starts(timing), 0, 0
    for i, hop in enumerate(timing.hops):
        arrival += hop.forward
        lead = max(lead, arrival - (min(starts[i : i + 2]) if network.few_emitters else starts[i]))
    return lead + 2 * network.clock_error + timing.requirements.margin(network)


def _build_time(size: CircuitSize) -> int:
    """The part of the wait for a first pair that a circuit's end could waste.

    Segments do not last, so a circuit that seldom gives a pair gains nothing by keeping others from its nodes.
    """
    timing = size.timing
    if timing.stages:
        return size.first_pair
    lasts = max(min(timing.lifetime, size.cutoff), timing.network.base_timeout)
    return int(min(float(size.first_pair), max(float(_LIFETIMES * lasts), max(timing.cycles))))


def _length(size: CircuitSize, links: list[CircuitLink], pairs: int, alone: bool, books: bool) -> int:
    """About long enough for the pairs."""
    network = size.timing.network
    if is_prescribed(network) and pairs >= _LONG_STUDY:
        length = float(_STUDY_PAIR_TIMES * size.first_pair)
    else:
        wanted = pairs * _FAIR_LENGTH / size.rate
        if alone:  # its end loses every segment, and it closes anyway once no pair is wanted
            wanted = max(wanted, float(_PAIR_TIMES * min(size.first_pair, size.timing.lifetime)))
        filling = min(float(size.timing.lifetime), 2 * max(size.timing.cycles) / max(size.memories[1], 1))
        if size.timing.in_turn:  # each link's wait delays all that follow
            filling += min(size.timing.slack, size.timing.opens)
        if size.timing.stages:  # its end loses all that is half purified
            filling += _FILLINGS * size.first_pair
        longest = max(_LONGEST * network.base_timeout, _PAIR_TIMES * _build_time(size))
        # A new circuit is dear if its segments are slow to build up, or if it must first wait for claims.
        dear = size.rate * size.timing.lifetime < 1 or size.timing.claim_delay > 0
        if alone and pairs >= _STREAM and dear and not books:
            longest = max(longest, _STREAMING * _PAIR_TIMES * _build_time(size))
        length = min(wanted + filling, float(longest)) + size.timing.claim_delay
    if books:
        to_purify = float(_FILLINGS * size.first_pair if size.timing.stages else 0)
        own_slot = (
            max([hop.span.emitter_time() / max(hop.chance, 1e-12) for hop in size.timing.hops]) / SLOTS_A_PAIR
        )
        needed = min(max(to_purify, _MOST_SLOTS * own_slot), float(_UTMOST_SLOTS * network.slot))
        length = min(length, max(float(_MOST_SLOTS * network.slot), needed))
    # A try's number counts its link's successes. Half of the numbers are to spare.
    for i, link in enumerate(links):
        length = min(length, MOST_TRIES // link.width / 2 / size.timing.hops[i].chance * link.period)
    return max(int(min(length, float(FOREVER))), max([link.period for link in links]))
