"""A scenario's demand, grouped into requests that are alike, each with the planner's answer."""

from collections import Counter, defaultdict
from dataclasses import dataclass

from swapchain.formats.entries import GRADES, REASONS
from swapchain.formats.scenario_model import Ask, micros
from swapchain.planning.deadlines import within
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner, PlanSet, need_of


@dataclass(frozen=True)
class DemandClass:
    ask: Ask
    clients: int  # closed loop
    arrivals: int  # the trace's rows
    offer: PlanSet
    rate_per_s: float = 0  # of the rows with a rate, as a mean over the run
    weight: float = 0  # its clients, and all its arrivals

    @property
    def verdict(self) -> str:
        """The grade of its pairs, or the reason for its refusal."""
        return GRADES[self.offer.grade()] if self.offer.serves() else REASONS[self.offer.reason]


def others_open(network: Network, clients: int, rate_per_s: float) -> int:
    """The requests that a new one finds open, if an arrival stays for a base timeout."""
    return max(clients - 1, 0) + int(rate_per_s * network.base_timeout / 1e6)


def demand_classes(planner: Planner) -> list[DemandClass]:
    scenario = planner.network.scenario
    clients: Counter[Ask] = Counter()
    expected: dict[Ask, float] = defaultdict(float)
    for row in scenario.demand:
        clients[row.ask] += row.clients
        expected[row.ask] += row.expected_arrivals(scenario.duration_ms)
    arrivals = Counter(arrival.ask for arrival in scenario.arrivals)
    found = []
    for ask in dict.fromkeys([*clients, *arrivals]):
        if not (weight := clients[ask] + arrivals[ask] + expected[ask]):
            continue
        rate = expected[ask] * 1000 / scenario.duration_ms
        offer = planner.offer(
            ask.src, ask.dst, need_of(ask), ask.pairs + others_open(planner.network, clients[ask], rate)
        )
        offer = within(planner.network, offer, micros(ask.deadline_ms))
        found.append(DemandClass(ask, clients[ask], arrivals[ask], offer, rate, weight))
    return found
