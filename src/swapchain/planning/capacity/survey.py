"""Plans a scenario's demand and its ceiling or, if that would take too long, those of one part of the map.

Routes are short compared with a large map, so the requests of one part mostly compete with each other. A sample
from all over the map would compete with nothing. journal/planning-a-part.md has the accuracy.

Requests between the same two sites want the same memories. So all pairs of sites get some kinds of request planned
before any gets many, and those kinds stand for all that the two sites ask.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from math import fsum, inf, isclose
from time import process_time
from typing import Final

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Ask
from swapchain.planning.capacity.ceiling import Ceiling, TooSlow, ceiling
from swapchain.planning.capacity.demand import DemandClass, plan_demand
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner

_SECONDS: Final = 25.0  # of CPU time, after which no further kind of request is planned
_MOST_CLASSES: Final = 20_000  # since a linear programme's time grows faster than its size
_AT_A_TIME: Final = 16  # kinds of request between two sites, before the other sites have their turn
_SOLVER_SECONDS: Final = 20.0  # for one programme, after which a quarter of the classes are tried


@dataclass(frozen=True)
class Survey:
    asked: list[DemandClass]  # those that were planned, in the scenario's order
    share: float  # that they have of all clients and arrivals
    near: int  # the site around which they are asked for
    found: Ceiling | None  # for those classes alone, or None if none has a route

    @property
    def rate(self) -> float:
        """The whole network's ceiling, if the rest is like the part that was planned."""
        return self.found.rate / self.share if self.found else 0.0


def survey(planner: Planner, whole: bool, advice: str) -> Survey:
    """With `whole`, it takes all the demand, however long that takes. The `advice` is for a scenario with no load."""
    time_up, network, scenario = process_time() + _SECONDS, planner.network, planner.network.scenario
    asks = dict.fromkeys([row.ask for row in scenario.demand] + [row.ask for row in scenario.arrivals])
    near = next(iter(asks)).src if asks else 0
    places, asked, turns = _places_around(network, near), [], _turns(list(asks))
    for each in plan_demand(
        planner, lambda ask: turns[ask] * (len(places) + 1) + places.get(ask.src, len(places))
    ):
        asked.append(each)
        if not whole and (len(asked) >= _MOST_CLASSES or process_time() > time_up):
            break
    if not asked:
        raise BadInput(f"{scenario.name} has no load to plan for; {advice}")
    rows = {ask: number for number, ask in enumerate(asks)}
    wanted = _wanted(network)
    while True:
        in_order = sorted(_standing_for_all(asked, wanted), key=lambda each: rows[each.ask])
        routed = [each for each in in_order if each.offer.serves()]
        try:
            found = ceiling(planner, routed, solver_s=inf if whole else _SOLVER_SECONDS) if routed else None
        except TooSlow:
            whole = len(asked) == 1  # which cannot be made smaller
            del asked[(len(asked) + 3) // 4 :]
        else:
            share = fsum(each.weight for each in in_order) / fsum(wanted.values())
            return Survey(in_order, 1.0 if isclose(share, 1) else share, near, found)


def _places_around(network: Network, start: int) -> dict[int, int]:
    """Numbers the nodes that it can reach, those with the fewest hops first."""
    nodes, places = [start], {start: 0}
    for node in nodes:
        for far in network.spans[node]:
            if far not in places:
                places[far] = len(nodes)
                nodes.append(far)
    return places


def _turns(asks: list[Ask]) -> dict[Ask, int]:
    counts, turns = Counter[tuple[int, int]](), {}
    for ask in asks:
        turns[ask] = counts[ask.src, ask.dst] // _AT_A_TIME
        counts[ask.src, ask.dst] += 1
    return turns


def _wanted(network: Network) -> dict[tuple[int, int], float]:
    """The clients and arrivals from each site to each other."""
    scenario, wanted = network.scenario, defaultdict[tuple[int, int], float](float)
    for row in scenario.demand:
        wanted[row.ask.src, row.ask.dst] += row.clients + row.expected_arrivals(scenario.duration_ms)
    for arrival in scenario.arrivals:
        wanted[arrival.ask.src, arrival.ask.dst] += 1
    return wanted


def _standing_for_all(asked: list[DemandClass], wanted: dict[tuple[int, int], float]) -> list[DemandClass]:
    """Each class also takes its part of its two sites' demand that was not planned."""
    planned = defaultdict[tuple[int, int], float](float)
    for each in asked:
        planned[each.ask.src, each.ask.dst] += each.weight
    scaled = []
    for each in asked:
        times = wanted[each.ask.src, each.ask.dst] / planned[each.ask.src, each.ask.dst]
        more = {name: times * getattr(each, name) for name in ("clients", "arrivals", "rate_per_s", "weight")}
        scaled.append(each if isclose(times, 1) else replace(each, **more))
    return scaled
