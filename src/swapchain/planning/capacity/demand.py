"""A scenario's demand, grouped into requests that are alike, each with the planner's answer."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from swapchain.errors import BadInput
from swapchain.formats.entries import GRADES, REASONS
from swapchain.formats.scenario_model import Ask, micros
from swapchain.planning.deadlines import alternatives, graded_for, offer_for
from swapchain.planning.need import Need, need_of
from swapchain.planning.network import Network
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.planner import Planner
from swapchain.scenario.rules import NodeName, suggest, tidy


@dataclass(frozen=True)
class DemandClass:
    ask: Ask
    clients: float  # closed loop
    arrivals: float  # the trace's rows
    offer: PlanSet
    rate_per_s: float = 0  # of the rows with a rate, as a mean over the run
    weight: float = 0  # its clients, and all its arrivals

    @property
    def verdict(self) -> str:
        return verdict_of(self.offer)

    def note(self, planner: Planner) -> str:
        ask, offer = self.ask, self.offer
        return offer.note + alternatives(
            planner, ask.src, ask.dst, need_of(ask), micros(ask.deadline_ms), offer.reason
        )


def open_at_once(network: Network, clients: float, rate_per_s: float) -> int:
    """The requests that are open just after one has come, if an arrival stays for a base timeout."""
    return max(round(clients), 1) + int(rate_per_s * network.base_timeout / 1e6)


@dataclass(frozen=True)
class Between:
    """The planner's answer for two sites, with as many pairs wanted and as much time as the load has between them."""

    src: int
    dst: int
    pairs: int  # at once
    size: int  # of a request
    allowed: int
    need: Need  # graded
    offer: PlanSet

    def note(self, planner: Planner) -> str:
        return self.offer.note + alternatives(
            planner, self.src, self.dst, self.need, self.allowed, self.offer.reason
        )


def between(planner: Planner, a: str, b: str, need: Need) -> Between:
    network, scenario = planner.network, planner.network.scenario
    src, dst = _site(network, a), _site(network, b)
    if src == dst:
        raise BadInput(f"A and B are the same site, {network.names[src]}")
    rows = [row for row in scenario.demand if {row.ask.src, row.ask.dst} == {src, dst}]
    asks = [row.ask for row in rows] + [
        r.ask for r in scenario.arrivals if {r.ask.src, r.ask.dst} == {src, dst}
    ]
    rate = sum(row.expected_arrivals(scenario.duration_ms) for row in rows) * 1000 / scenario.duration_ms
    size = max((ask.pairs for ask in asks), default=scenario.load.pairs)
    pairs = size * open_at_once(network, sum(row.clients for row in rows), rate)
    allowed = micros(max((ask.deadline_ms for ask in asks), default=scenario.load.deadline_ms))
    offer = offer_for(planner, src, dst, need, allowed, pairs, size)
    return Between(src, dst, pairs, size, allowed, graded_for(planner, src, dst, need, allowed), offer)


def _site(network: Network, name: str) -> int:
    names = NodeName(network.names)
    number: int | None = names.at("site", name) if tidy(name).casefold() in names.folded else None
    if number is None or not network.is_endpoint[number]:
        sites = [network.names[site] for site in network.endpoints]
        raise BadInput(
            f"{name!r} is {'no site' if number is None else 'a relay, not a site'}{suggest(name, sites)}"
        )
    return number


def verdict_of(offer: PlanSet) -> str:
    """The grade of its pairs, or the reason for its refusal."""
    return GRADES[offer.grade()] if offer.serves() else REASONS[offer.reason]


def demand_classes(planner: Planner) -> list[DemandClass]:
    return list(plan_demand(planner))


def plan_demand(planner: Planner, first: Callable[[Ask], float] = lambda _: 0) -> Iterator[DemandClass]:
    """Plans one class at a time, in the order of the key `first`, and otherwise in the scenario's."""
    scenario = planner.network.scenario
    clients: Counter[Ask] = Counter()
    expected: dict[Ask, float] = defaultdict(float)
    for row in scenario.demand:
        clients[row.ask] += row.clients
        expected[row.ask] += row.expected_arrivals(scenario.duration_ms)
    arrivals = Counter(arrival.ask for arrival in scenario.arrivals)
    for ask in sorted(dict.fromkeys([*clients, *arrivals]), key=first):
        if not (weight := clients[ask] + arrivals[ask] + expected[ask]):
            continue
        rate = expected[ask] * 1000 / scenario.duration_ms
        pairs = ask.pairs * open_at_once(planner.network, clients[ask], rate)
        offer = offer_for(planner, ask.src, ask.dst, need_of(ask), micros(ask.deadline_ms), pairs, ask.pairs)
        yield DemandClass(ask, clients[ask], arrivals[ask], offer, rate, weight)
