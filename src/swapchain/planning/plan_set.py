"""The planner's answer to a need: its plans, or a refusal."""

from math import ceil, log, log1p
from typing import Final

from swapchain.planning.circuits.choice import BATCH, Choice
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.circuits.soonest import UNLUCKY
from swapchain.planning.need import Need
from swapchain.planning.network import Network, Path
from swapchain.planning.purification.shortfall import Shortfall
from swapchain.planning.refusals import (
    NoisyCircuits,
    bound_note,
)
from swapchain.planning.timetables.expected import mean_fidelity, timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.tries import link_chance

HOPELESS: Final = 1e-6  # a chance of a pair. It is so small that no error in an estimate can matter
_MISSES: Final = 0.15  # of requests, for a deadline that is called enough
NO_CIRCUITS: Final = 1 << 62
MOST_ROUTES: Final = 4  # of timetables. Circuits may have the quickest route as well
DEAREST: Final = 1.6  # a further route may cost so many times the best one, for the same utility


class PlanSet:
    """Plans, cheapest first. If there is none: a reason, in words too, and the plan that came nearest."""

    def __init__(
        self, plans: list[Plan], reason: int = 0, note: str | NoisyCircuits = "", nearest: Plan | None = None
    ) -> None:
        self.plans = plans
        self.circuits: list[CircuitRoute] = []  # if there are any, they serve in place of the timetables
        self.circuits_from = NO_CIRCUITS  # for fewer pairs than this, the planner offers no circuits
        self.choice: Choice | None = None
        self.by_circuit: PlanSet | None = None  # the offer for more
        self.reason = reason
        self._note: Final = note
        self._bound_note = ""
        self.fidelity_bound: float | None = None  # of a refusal for fidelity: no plan can deliver more
        self.ruled_out: bool | None = None  # by that bound. Otherwise the planner has only found no plan
        self.shortfall: Shortfall | None = None
        self.nearest = nearest
        self.ample: dict[
            int, int
        ] = {}  # by asker: the least time that has been found enough for all its plans
        self.quickest: dict[int, Need] = {}  # by asker: the need that has the quickest plan of all
        self._rough_rate = -1.0

    @property
    def cause(self) -> str:
        return self._note if isinstance(self._note, str) else self._note.note()

    @property
    def note(self) -> str:
        return self.cause + self._bound_note + ("" if self.shortfall is None else self.shortfall.words())

    def set_bound(self, bound: float, min_fidelity: float) -> None:
        self.fidelity_bound, self.ruled_out = bound, min_fidelity >= bound
        self._bound_note = bound_note(bound, min_fidelity)

    def fewest_for_circuits(self, size: int) -> int:
        """For fewer pairs at once, in requests of this size, the planner offers no circuits.

        Sites act on it, so it must not rise with what the `choice` has since been asked.
        """
        return self.circuits_from if size < BATCH or self.choice is None else 1

    def serves(self) -> bool:
        """Where circuits have to purify, there is no timetable."""
        return bool(self.plans or self.circuits)

    def purifies(self) -> bool:
        return bool(self.circuits and self.circuits[0].timing.stages)

    def times(self, asker: int, luck: int) -> list[int]:
        """For each of its routes, a request needs more time than this."""
        return [route.soonest(asker, luck) for route in self.circuits] or [
            plan.soonest for plan in self.plans
        ]

    def has_time(self, asker: int, allowed: int) -> bool:
        """Whether a request needs no luck with the jitter, late rounds or purification, on any of its routes."""
        if self.circuits:
            return all([route.has_time(asker, allowed) for route in self.circuits])
        return all(
            [allowed > plan.soonest + plan.table.delay or allowed > plan.ample() for plan in self.plans]
        )

    def ample_times(self, asker: int) -> list[int]:
        """For each of its routes, a request that has more time than this needs no luck."""
        return self.times(asker, UNLUCKY) if self.circuits else [plan.ample() for plan in self.plans]

    def enough(self, asker: int) -> float:
        """A time in which most requests are served on an idle route."""
        if self.circuits:
            return self.circuits[0].enough(asker)
        plan = self.plans[0]
        return float(plan.soonest) * ceil(
            log(_MISSES) / log1p(-min(max(plan.chance, 1e-100), 1 - _MISSES / 2))
        )

    def hopeless(self, network: Network, allowed: int) -> bool:
        """Whether its pairs are too rare for one to come in so much time."""
        likely = bool(self.plans) and self.plans[0].chance >= HOPELESS
        return not likely and allowed * self.rough_rate(network) < HOPELESS

    def nodes(self) -> Path:
        """Of its first route."""
        return self.circuits[0].nodes if self.circuits else self.plans[0].table.nodes

    def grade(self) -> int:
        """That most of its pairs should have."""
        return self.circuits[0].timing.grade if self.circuits else self.plans[0].table.grade

    def fidelity(self, network: Network) -> float:
        """The first route's mean, more quickly and roughly than a rehearsal has it."""
        return self.circuits[0].fidelity if self.circuits else mean_fidelity(network, self.plans[0], 16)

    def rough_rate(self, network: Network) -> float:
        """Pairs a microsecond on the quickest route, from the formulas alone."""
        if self._rough_rate < 0:
            self._rough_rate = max(
                [route.usual.rate * below_floor(network, route.nodes) for route in self.circuits]
                or [timetable_rate(network, plan) for plan in self.plans]
            )
        return self._rough_rate


def below_floor(network: Network, path: Path) -> float:
    """A route is planned as if no try were rarer than a floor. Its worst link is so much slower."""
    return min([span.success / link_chance(span, 1) for span in network.along(path)])


def only_circuits(circuits: list[CircuitRoute], nearest: Plan | None) -> PlanSet:
    """An offer that has no timetables."""
    offer = PlanSet([], nearest=nearest)
    offer.circuits, offer.circuits_from = circuits, 0
    return offer
