"""A scenario's demand, grouped into requests that are alike, each with the planner's answer."""

from collections import Counter
from dataclasses import dataclass

from swapchain.formats.entries import GRADES, REASONS
from swapchain.formats.scenario_model import Ask, micros
from swapchain.planning.deadlines import within
from swapchain.planning.planner import Planner, PlanSet, need_of


@dataclass(frozen=True)
class DemandClass:
    ask: Ask
    clients: int  # closed loop
    arrivals: int  # open loop, over the whole run
    offer: PlanSet

    @property
    def verdict(self) -> str:
        """The grade of its pairs, or the reason for its refusal."""
        return GRADES[self.offer.grade()] if self.offer.serves() else REASONS[self.offer.reason]


def demand_classes(planner: Planner) -> list[DemandClass]:
    scenario = planner.network.scenario
    clients: Counter[Ask] = Counter()
    for row in scenario.demand:
        clients[row.ask] += row.clients
    arrivals = Counter(arrival.ask for arrival in scenario.arrivals)
    found = []
    for ask in clients + arrivals:
        offer = planner.offer(ask.src, ask.dst, need_of(ask), ask.pairs + max(clients[ask] - 1, 0))
        offer = within(planner.network, offer, micros(ask.deadline_ms))
        found.append(DemandClass(ask, clients[ask], arrivals[ask], offer))
    return found
