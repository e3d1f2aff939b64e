"""Late rounds: a link whose planned rounds have all failed tries again, for as long as the chain can wait.

It can wait until a lease reaches that link, and then for the time that the pair's window has to spare. Links wait
at the same time, so their delays do not add up. Late rounds are seldom needed, and are not booked.
"""

import os
from math import ceil
from typing import Final

from swapchain.planning.network import Network
from swapchain.planning.timetable import Tries
from swapchain.planning.timing import Timing
from swapchain.planning.tries import MOST_TRIES

_SURE: Final = 6.5  # a link needs no more tries once its chance to fail is e to minus this, or 0.15%


def with_late_rounds(network: Network, timing: Timing, slack: int, leeway: int) -> tuple[list[Tries], int]:
    """Each link's tries, and the most that they can delay the pair.

    `slack` is the delay that the window allows, and `leeway` the storage that the fidelity allows a relay.
    """
    if network.greedy:  # its rounds already go on until the memories fade
        return [hop.tries(0) for hop in timing.hops], 0
    allowed = min(max(slack, 0), min(int(os.environ.get("OPN", "99")) * timing.opens, network.beat))
    latest = _latest_ready(network, timing)
    tries: list[Tries] = []
    delay = 0
    for i, hop in enumerate(timing.hops):
        left = min(timing.loads[i] + hop.left, timing.ready[i])
        right = min(timing.loads[i] + hop.right, timing.ready[i + 1])
        free = min(latest[i] - left, latest[i + 1] - right)
        firm = 1 if len(timing.hops) == 1 else hop.firm()
        useful = ceil((_SURE / hop.span.gain - hop.rounds * firm) / (firm if int(os.environ.get("UF", "1")) else hop.width))
        fitting = min(min(free + allowed, leeway) // hop.period, MOST_TRIES // hop.width - hop.rounds)
        late = max(min(useful, fitting), 0)
        delay = max(delay, late * hop.period - free)
        planned = hop.tries(late)
        wide = min(ceil(float(os.environ.get("WIDE", "1.5")) / hop.span.gain), network.widest(hop.span.near), network.widest(hop.span.far), MOST_TRIES // (hop.rounds + late))
        if late >= hop.rounds:
            planned = Tries(hop.rounds, hop.period, max(wide, hop.width), firm, late)
        tries.append(planned)
    return tries, delay


def _latest_ready(network: Network, timing: Timing) -> list[int]:
    """For each node, the latest time at which it can swap or lease without delaying the pair."""
    outward, homeward = [0], [0]  # a message's delay from node 0 to each node, and back
    for hop in timing.hops:
        outward.append(outward[-1] + hop.forward)
        homeward.append(homeward[-1] + hop.backward)
    latest = [timing.opens] * len(outward)
    first, second = timing.gates
    from_first, from_last = timing.terms.confirms
    for gate, rest in (
        (first, homeward[first] + from_first),
        (second, outward[-1] - outward[second] + from_last),
    ):
        for node in range(len(latest)):
            to_gate = max(outward[gate] - outward[node], homeward[node] - homeward[gate])
            latest[node] = min(latest[node], timing.opens - 2 * network.error - rest - to_gate)
    return latest
