"""The circuits that one route can carry: a small one for a single pair, and larger ones as more are wanted."""

from collections.abc import Callable
from math import fsum, inf, log2
from typing import Final

from swapchain.noise import fidelity_of, werner_of
from swapchain.planning.circuits import nesting
from swapchain.planning.circuits.contest import Contest, events_for_a_race
from swapchain.planning.circuits.memories import all_memories, share_memories
from swapchain.planning.circuits.plan import (
    FAIR_SHARE,
    STUDY_PAIRS,
    CircuitPlan,
    CircuitSize,
    Tuning,
    is_prescribed,
    one_tick_patience,
    outlasts_heralds,
    pool_if_in_time,
)
from swapchain.planning.circuits.pooling import asks_to_pool, crosses_a_switch
from swapchain.planning.circuits.rehearsal import Rehearsal
from swapchain.planning.circuits.soonest import UNLUCKY, by_circuit
from swapchain.planning.circuits.timing import CircuitTiming
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network, Path
from swapchain.planning.prices import Prices
from swapchain.planning.timetables.timing import Requirements
from swapchain.planning.tries import Hop, circuit_hops
from swapchain.planning.worth import worth

MOST_PAIRS: Final = 1 << 16  # any larger demand gets the same circuit
# Of its fullest node. Above 1 that node has no more to give, but more memories at the others spare it waits.
_SHARES: Final = [0.125, 0.25, 0.5, 1.0, 1.5, 3.0]
_THRIFT: Final = 1.3  # a smaller circuit may cost so many times more a pair than the best
_FAIR_THRIFT: Final = 4.0  # and one that keeps to its fair share so many times
_WAITING: Final = 0.1  # a client's time, as a share of a node's
_WORTH_MORE: Final = 1.02  # more memories must raise the rate by this factor
_WEIGHTS: Final = 4  # that are told apart, from one to twice as much
_TREES: Final = 3  # that the formula nominates. Swap-asap and doubling are always rehearsed too
_PAIRS: Final = 32  # after which a planner's rehearsal ends
_ROUNDS: Final = 4  # and so many more for each memory of an end, since they may all give one at once
_EVENTS: Final = 5000  # or after so many events, if there has been a pair
_MOST_EVENTS: Final = 200_000
_MOST_KNOWN: Final = 4096  # rehearsals that are remembered
_TRUST: Final = 2.0  # the formula counts as so many rehearsed pairs
_SURE: Final = 20.0  # a rehearsal that has none of so many expected pairs shows that there will be none
_GAPS: Final = 2.0  # between two pairs, on average. So long a wait ends with a pair five times in six
_TAKES: Final = 8  # for `estimate`, each with its own clocks
_RAREST: Final = 1 << 40  # time for a pair. A contest of rarer ones would run past a rehearsal's exact times
_NARROW: Final = 32  # memories of a half. A wider circuit needs more events, since each tick gives many pairs


class CircuitRoute:
    """If any of its nesting trees is `timely`, it takes only such a one."""

    def __init__(
        self, network: Network, path: Path, requirements: Requirements,
        timely: Callable[[CircuitTiming], bool] | None = None, pooled: bool = False, switchable: bool = True,
    ) -> None:  # fmt: skip
        self.nodes: Final = path
        hops = circuit_hops(network, path)
        protocol = network.scenario.protocol
        in_turn = protocol.order == "sequential" and not protocol.policy
        order = (
            "nested"
            if protocol.policy and protocol.order not in ("parallel", "sequential")
            else protocol.order
        )
        timings = [CircuitTiming(network, requirements, hops, nest, in_turn) for nest in _nests(hops, order)]
        if not requirements.within and (pooled or asks_to_pool(network, path)):
            for timing in timings:
                pool_if_in_time(timing)
            timings = [timing for timing in timings if timing.claim_delay] or timings
        if not requirements.within and crosses_a_switch(network, path) and not asks_to_pool(network, path):
            for timing in timings:
                timing.switchable = switchable
        if timely is not None:
            timings = [timing for timing in timings if timely(timing)] or timings
        fitting = [timing for timing in timings if timing.fits] or [
            max(timings, key=lambda timing: (min(timing.slack, 0), timing.spare_storage))
        ]
        sizes = [CircuitSize(timing, _usual_memories(timing)) for timing in fitting]
        # A lone circuit should be quick, and one of many should be cheap.
        sizes.sort(key=lambda size: size.cost_per_utility / size.rate)
        textbook = [nest.reaches() for nest in _nests(hops, "parallel") + _nests(hops, "nested")]
        self._trees: Final = [
            size for rank, size in enumerate(sizes) if rank < _TREES or size.timing.nest.reaches() in textbook
        ]
        self.usual = self._trees[0]
        self.timing = self.usual.timing
        self.fidelity = self.usual.fidelity  # the mean
        self.works = self.timing.fits and outlasts_heralds(self.usual)  # as far as is known
        self.correction = 1.0
        self._largest: CircuitSize | None = None  # if a contest has chosen it
        self._pooled: CircuitRoute | None = None
        self._sizes: Final[dict[float, CircuitSize]] = {}
        self._rehearsed = bool(network.scenario.protocol.policy)  # only the built-in ones can be
        self._plans: Final[dict[tuple[int, bool, float, bool], CircuitPlan]] = {}

    def pooled(self) -> "CircuitRoute":
        """The same route with pooled circuits. If it has no time for claims, its relay will not ask for them again."""
        timing = self.timing
        if self._pooled is None and timing.switchable and not timing.claim_delay:
            pooled = CircuitRoute(timing.network, self.nodes, timing.requirements, None, True)
            if pooled.timing.claim_delay:
                pooled.rehearse()
            if not (pooled.timing.claim_delay and pooled.works):
                pooled = CircuitRoute(timing.network, self.nodes, timing.requirements, None, False, False)
                pooled.trust(self)
            self._pooled = pooled
        return self._pooled or self

    def cost_per_utility(self) -> float:
        return self.usual.cost_per_utility if self.works else inf

    def worth(self) -> float:
        """Of one of its pairs."""
        return worth(self.timing.network, self.nodes, self.timing.noise, werner_of(self.fidelity))

    def cost_at(self, prices: Prices) -> float:
        """What the least circuit books for one pair, at these prices and for the utility that the pair gives."""
        if not self.works:
            return inf
        memories, plan = self.timing.network.memories, self.plan(1, books=True)
        booked = [
            plan.table.booked[at] * prices.of(node) / memories[node] for at, node in enumerate(self.nodes)
        ]
        return fsum(booked) / plan.least.rate * plan.least.cost_per_utility / plan.least.cost_per_pair

    def soonest(self, asker: int, luck: int) -> int:
        """A request needs more time than this."""
        return by_circuit(self.timing, asker, luck)

    def has_time(self, asker: int, allowed: int) -> bool:
        """Whether a request needs no luck."""
        return allowed > self.soonest(asker, UNLUCKY)

    def enough(self, asker: int) -> float:
        """A time in which most requests are served, though tries and swaps fail."""
        return self.soonest(asker, UNLUCKY) + _GAPS / max(self.plan(1).rate, 1e-300)

    def rehearse(self) -> None:
        """Find the best tree, cut-off and memories, and what they give. Or find that the circuit gives no pair."""
        if not self._rehearsed and self.may_give_pairs() and self.usual.first_pair < _RAREST:
            self._hold_contest()
        self._rehearsed = True

    def may_give_pairs(self) -> bool:
        """Settle on the first tree whose short rehearsal does not show that it gives none.

        Near the least fidelity the usual cut-off is shorter than a tick, so that all links must work at once.
        """
        if self.works and not self._rehearsed and not any(self._corrected(size) for size in self._trees):
            first = self._trees[0]
            patient = first.tuned(Tuning(one_tick_patience(first.timing), True))
            self.works = patient.cutoff > first.cutoff and self._corrected(patient)
        return self.works

    def _hold_contest(self) -> None:
        """It is between the largest circuits, since a route that is short of pairs runs those."""
        network = self.timing.network
        if network.greedy and len(self.nodes) == 2:  # no swap to order, and no timetable to beat
            return
        trees = [self.usual, *[size for size in self._trees if size.timing is not self.timing]]
        contest = Contest(
            [CircuitSize(size.timing, all_memories(size.timing)) for size in trees],
            events_for_a_race(network, self.nodes, self.timing.requirements.within > 0),
        )
        if contest.winner().rounds and not contest.winner().pairs:  # they are too rare to compare anything by
            return
        contest.try_cutoffs()
        timing, tuning = contest.winner().size.timing, contest.winner().size.tuning
        if not self._corrected(CircuitSize(timing, _usual_memories(timing), 1.0, tuning)):
            return
        # The sequential order is a baseline, which keeps its usual memories as a prescribed circuit does.
        divides = not (is_prescribed(network) or timing.in_turn or contest.winner().is_narrowed())
        by_formula = self._size_for(MOST_PAIRS, inf).memories
        if divides:
            contest.try_memories([by_formula, all_memories(timing), share_memories(timing, _SHARES[-1])])
        best = contest.winner().size
        unchanged = not divides or (best.memories == by_formula and best.tuning == tuning)
        if unchanged and network.routes_at_a_node(self.nodes) > 1:
            return  # on shared nodes it seldom runs at its largest, so the usual size's correction is the better
        contest.measure()
        winner = contest.winner()
        if winner.pairs >= _PAIRS and not winner.is_narrowed():
            # All sizes get the same correction, since they are compared with each other.
            self._settle(self.usual.tuned(best.tuning), winner.correction())
            self._largest = self._sized(best.memories, best.tuning) if divides else None

    def gives_pairs(self) -> bool:
        """Whether `rehearse` would soon see some. Without any it takes long, and may give the benefit of the doubt."""
        if not self.works:
            return False
        plan = CircuitPlan(self.nodes, self.usual, self.usual, 1)
        for take in range(_TAKES):  # so close to the edge, the nodes' clocks decide
            rehearsal = self._rehearsal(plan, take)
            rehearsal.play(1, _MOST_EVENTS // 10)
            if not rehearsal.pairs:
                return False
        return True

    def _corrected(self, size: CircuitSize) -> bool:
        """Settle on this tree, unless its rehearsal shows that it gives no pair."""
        pairs, time, werners = self._short_rehearsal(size)
        expected = _expected(size, time)
        if not pairs and expected >= _SURE:
            return False
        self._settle(size, (pairs + _TRUST) / (expected + _TRUST))
        self.fidelity = _mean_fidelity(size, pairs, werners)
        return True

    def _short_rehearsal(self, size: CircuitSize) -> tuple[int, int, float]:
        plan, known = CircuitPlan(self.nodes, size, size, 1), self.timing.network.rehearsals
        key = plan.encoded_table, size.memories[0], _breadth(size)
        if key not in known:
            if len(known) >= _MOST_KNOWN:
                known.clear()
            rehearsal = self._rehearsal(plan, 0)
            rehearsal.play(_PAIRS + _ROUNDS * size.memories[0], _EVENTS * _breadth(size))
            rehearsal.play(1, _MOST_EVENTS)
            known[key] = rehearsal.pairs, rehearsal.now, rehearsal.werners
        return known[key]

    def trust(self, other: "CircuitRoute") -> None:
        """Take over what the rehearsals of a route between the same sites have shown, in place of its own."""
        if not self._rehearsed and self.works:
            self._rehearsed = True
            chosen = other.timing.nest
            alike = [size for size in self._trees if size.timing.nest.is_like(chosen)] or [self.usual]
            self._settle(alike[0].tuned(other.usual.tuning), other.correction)

    def _settle(self, tree: CircuitSize, correction: float) -> None:
        self.correction, self.timing = correction, tree.timing
        self.usual = self._sized(tree.memories, tree.tuning)
        self._sizes.clear()
        self._plans.clear()

    def _sized(self, memories: list[int], tuning: Tuning) -> CircuitSize:
        return CircuitSize(self.timing, memories, self.correction, tuning)

    def estimate(self) -> Estimate:
        """From a long rehearsal of the largest circuit."""
        plan = self.plan(MOST_PAIRS)
        pairs, werners, time = 0, 0.0, 0
        breadth = _breadth(plan.size)
        for take in range(max(_TAKES // breadth, 2)):
            rehearsal = self._rehearsal(plan, take)
            rehearsal.play(_PAIRS // 2 if breadth == 1 else 2 * _PAIRS * breadth, _MOST_EVENTS // 8 * breadth)
            rehearsal.finish_instant()
            pairs, werners, time = pairs - rehearsal.pairs, werners - rehearsal.werners, time - rehearsal.now
            rehearsal.play(8 * _PAIRS * breadth, _MOST_EVENTS * max(breadth // 4, 2))
            rehearsal.finish_instant()
            pairs, werners, time = pairs + rehearsal.pairs, werners + rehearsal.werners, time + rehearsal.now
        return Estimate((pairs + 1) / (time + 1 / plan.rate), _mean_fidelity(plan.size, pairs, werners))

    def _rehearsal(self, plan: CircuitPlan, take: int) -> Rehearsal:
        return Rehearsal(self.timing.network, plan.table, self.timing.in_turn, take)

    def plan(self, pairs: int, alone: bool = False, weight: float = 1.0, books: bool = False) -> CircuitPlan:
        """The circuit to run when so many pairs are wanted. It is `alone` if nobody else seems to want the route.

        Like demands get the very same object.
        """
        pairs = min(max(pairs, 1), MOST_PAIRS)
        # Up to a power of two or, for a booking, to one of 1, 2, 3, 4, 6, 8, 12 and so on.
        pairs += -pairs % (1 << max((pairs - 1).bit_length() - 2 * books, 0))
        key = pairs, alone, 2.0 ** (round(_WEIGHTS * log2(weight)) / _WEIGHTS), books
        if key not in self._plans:
            studied = is_prescribed(self.timing.network) and pairs >= STUDY_PAIRS
            size = self.usual if studied else self._size_for(pairs, inf)
            if (
                self.timing.claim_delay
            ):  # its links try for all their circuits, with whatever memories they get
                size = self._size_for(MOST_PAIRS, inf)
            wide = books and not self.timing.stages
            least = self._thriftiest(pairs, size) if wide else self._size_for(pairs, FAIR_SHARE)
            self._plans[key] = CircuitPlan(self.nodes, size, least, *key)
        return self._plans[key]

    def _shares(self) -> list[float]:
        """A smaller share than one memory a link would only starve the other nodes."""
        smallest = 1 / min([self.timing.network.widest(node) for node in self.nodes])
        return [share for share in _SHARES if 2 * share > smallest]

    def _thriftiest(self, pairs: int, most: CircuitSize) -> CircuitSize:
        """The smallest that is not wasteful. Where many segments must meet in time, only a wide circuit is cheap."""
        sizes = [self._size(share) for share in self._shares() if share <= 1]
        sizes = [*[size for size in sizes if size.rate < most.rate], most]
        costs = [size.cost(pairs) + _WAITING / size.rate for size in sizes]
        return sizes[[cost <= _THRIFT * min(costs) for cost in costs].index(True)]

    def _size_for(self, pairs: int, fair: float) -> CircuitSize:
        """The smallest that is not wasteful, and either makes the pairs in a crossing's time or has a `fair` share."""
        best: CircuitSize | None = None
        for share in self._shares():
            size = self._size(share)
            if best is None or size.rate > _WORTH_MORE * best.rate:
                best = size
            waste = best.cost_per_pair / self.usual.cost_per_pair
            if (waste < _THRIFT and pairs / best.rate < self.timing.opens) or (
                waste < _FAIR_THRIFT and share >= fair
            ):
                return best
        if self._largest is not None:
            return self._largest
        # The formula thinks too little of spare memories, and too well of a side that has only one.
        even = self._sized(all_memories(self.timing), self.usual.tuning)
        return even if best is None or even.rate * _WORTH_MORE > best.rate else best

    def _size(self, share: float) -> CircuitSize:
        if share not in self._sizes:
            self._sizes[share] = self._sized(share_memories(self.timing, share), self.usual.tuning)
        return self._sizes[share]


def _breadth(size: CircuitSize) -> int:
    return max(max(size.memories) // _NARROW, 1)


def _expected(size: CircuitSize, time: int) -> float:
    filling = size.timing.opens - max([hop.period for hop in size.timing.hops])
    return size.rate * max(time - filling, 0)


def _mean_fidelity(size: CircuitSize, pairs: int, werners: float) -> float:
    return fidelity_of(werners / pairs) if pairs else size.fidelity


def _usual_memories(timing: CircuitTiming) -> list[int]:
    return all_memories(timing) if is_prescribed(timing.network) else share_memories(timing, 1.0)


def _nests(hops: list[Hop], order: str) -> list[nesting.Nest]:
    places = [0]
    for hop in hops:
        places.append(places[-1] + hop.forward + hop.backward)
    if order == "parallel":
        return [nesting.flat(0, len(hops))]
    if order == "sequential":
        return [nesting.one_by_one(len(hops))]
    return nesting.doubling(places) if order == "nested" else nesting.candidates(places)
