"""What a timetable should give on a route that carries nothing else."""

from math import ceil, log
from typing import Final

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.planning.draws import Draws
from swapchain.planning.network import DirectedLink, Network
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.stays import Stay, expected_stays, first_width, link_uses, most_tries
from swapchain.planning.timetables.table import Timetable, Tries
from swapchain.planning.tries import link_chance

_STEP: Final = 1.03  # of the search for the gap between chains
_PACKED_SITE: Final = 0.8  # of that even packing, which a run reaches
_PACKED_RELAY: Final = 0.7  # a site learns of a full relay only by being declined
_ROUNDING: Final = 0.05  # a calendar counts in sixteenths of a memory


def timetable_rate(network: Network, plan: Plan) -> float:
    """Pairs a microsecond, if chains follow each other as closely as every node's calendar and memories allow."""
    table, times, longest = plan.table, memory_times(network, plan), 0.0
    for at, node in enumerate(table.nodes):
        memories, stays = (
            network.memories[node],
            expected_stays(network, table, at, link_uses(network, table, at)),
        )
        gap = times[at] / memories
        while _peak(stays, gap) > memories + _ROUNDING:
            gap *= _STEP
        longest = max(longest, gap / (_PACKED_SITE if network.is_endpoint[node] else _PACKED_RELAY))
    return plan.chance / longest


def memory_times(network: Network, plan: Plan) -> list[float]:
    """For each node, what one chain books there, or what its tries take if they are not all booked."""
    tries, booked = plan.table.tries, plan.booked_times()
    spans = network.along(plan.table.nodes)
    trying = [
        link_chance(span, most_tries(tries[i])) / span.success * tries[i].period
        for i, span in enumerate(spans)
    ]
    return [max(booked[at], sum(trying[max(at - 1, 0) : at + 1])) for at in range(len(spans) + 1)]


def _peak(stays: list[Stay], gap: float) -> float:
    """The most memories that a node has booked at once for chains that are so far apart."""
    return max(
        [
            sum(
                [
                    count * (ceil((until - time) / gap) - ceil((since - time) / gap))
                    for since, until, count in stays
                ]
            )
            for time, _, _ in stays
        ]
    )


def mean_fidelity(network: Network, plan: Plan, chains: int) -> float:
    """Of so many drawn chains whose links all come up. Most need fewer rounds than the timetable allows for."""
    table, draws, fidelity = plan.table, Draws(0), 0.0
    spans = network.along(table.nodes)
    for _ in range(chains):
        loads = [
            table.loads[i] + _failed_rounds(draws, span, table.tries[i]) * table.tries[i].period
            for i, span in enumerate(spans)
        ]
        ready = [loads[0]]
        for at in range(1, len(spans)):
            left, right = spans[at - 1], spans[at]
            heralded = max(
                loads[at - 1] + max(left.out, left.try_time), loads[at] + max(right.back, right.try_time)
            )
            ready.append(
                max(heralded + network.swap_times[right.near], table.ready[at] if table.wait_to_swap else 0)
            )
        ready.append(loads[-1])
        fidelity += plan.noise.fidelity(float(storage(network, plan, loads, ready)))
    return fidelity / chains


def storage(network: Network, plan: Plan, loads: list[int], ready: list[int]) -> int:
    """The weighed storage of a chain's halves, if its links come up and its nodes are ready at these times."""
    nodes, weights = plan.table.nodes, plan.noise.weights
    stored = sum([(2 * ready[at] - loads[at - 1] - loads[at]) * weights[at] for at in range(1, len(loads))])
    if plan.table.grade == MEASURED:
        ends = network.spans[nodes[0]][nodes[1]], network.spans[nodes[-1]][nodes[-2]]
        first, last = [max(span.back, span.try_time) for span in ends]
    else:
        first, last = usable_at(network, plan, ready)
        first, last = first - loads[0], last - loads[-1]
    return int(stored + first * weights[0] + last * weights[-1])


def usable_at(network: Network, plan: Plan, ready: list[int]) -> tuple[int, int]:
    """When each end has heard all that it needs to open the pair."""
    first, last = _commit_at(network, plan.table, ready, 0), _commit_at(network, plan.table, ready, 1)
    tried = ready[0] + network.spans[plan.table.nodes[0]][plan.table.nodes[1]].try_time
    first, last = max(first, tried), max(last, tried)
    if plan.table.grade != CONFIRMED:
        return first, last
    out, back = plan.requirements.confirms
    return max(first, last + back), max(last, first + out)


def _failed_rounds(draws: Draws, span: DirectedLink, tries: Tries) -> int:
    """Before the one in which the link comes up."""
    failed = int(-log(1 - draws.next() * link_chance(span, most_tries(tries))) / span.gain)
    return (failed - first_width(tries)) // tries.width + 1


def _commit_at(network: Network, table: Timetable, ready: list[int], end: int) -> int:
    """When the first or the last end has the commit, if the nodes swap and lease at these times."""
    nodes, point = table.nodes, table.commit_points[end]
    ways = [nodes[at : point + 1] if at < point else nodes[point : at + 1][::-1] for at in range(len(nodes))]
    passes = max([ready[at] + network.crossing(way) for at, way in enumerate(ways)])
    return passes + network.crossing(nodes[point:] if end else nodes[point::-1])
