"""Late rounds: a link whose planned rounds have all failed tries again, if the chain can wait for it.

It can wait until the leases reach that link, and then for part of the time that the pair's window has to spare.
Late rounds are seldom needed, so they are not booked.
"""

import os
from math import ceil
from typing import Final

from swapchain.planning.network import Network
from swapchain.planning.timetable import Tries
from swapchain.planning.timing import Timing
from swapchain.planning.tries import MOST_TRIES

_SURE: Final = float(os.environ.get("SURE", "6.5"))
SHARE: Final = float(os.environ.get("SHARE", "1"))
NARROW: Final = int(os.environ.get("NARROW", "2"))
NARROWE: Final = int(os.environ.get("NARROWE", "2"))


def with_late_rounds(network: Network, timing: Timing, slack: int, leeway: int) -> tuple[list[Tries], int]:
    """Each link's tries, and the most by which their late rounds can delay the pair."""
    allowed = min(int(max(slack, 0) * SHARE), timing.opens, network.beat)
    latest = _latest_ready(network, timing)
    tries: list[Tries] = []
    delay = 0
    for i, hop in enumerate(timing.hops):
        planned = hop.tries()
        free = min(latest[i] - hop.left, latest[i + 1] - hop.right) - timing.loads[i]
        narrow = NARROW if 0 < i < len(timing.hops) - 1 else NARROWE
        room = min(free + allowed, leeway) // hop.period
        first = hop.width
        if narrow and min(free if narrow == 1 else free + allowed, leeway) // hop.period >= max(narrow - 1, 1):
            first = planned.firm
        useful = ceil((_SURE / hop.span.gain - hop.rounds * first) / hop.width)
        late = max(min(room, useful, MOST_TRIES // hop.width - hop.rounds), 0)
        if network.greedy or not late:
            late, first = 0, hop.width
        delay = max(delay, late * hop.period - free)
        tries.append(Tries(hop.rounds, hop.period, hop.width, planned.firm, late, first))
    return tries, delay


def _latest_ready(network: Network, timing: Timing) -> list[int]:
    """For each node, the latest time at which it can swap or lease without delaying the pair."""
    hops = timing.hops
    outward, homeward = [0], [0]  # a message's delay from node 0 to each node, and back
    for hop in hops:
        outward.append(outward[-1] + hop.forward)
        homeward.append(homeward[-1] + hop.backward)
    latest = [timing.opens] * len(outward)
    for gate, onward, confirm in zip(
        timing.gates, (homeward[timing.gates[0]], outward[-1] - outward[timing.gates[1]]), timing.terms.confirms, strict=True
    ):
        leaves = timing.opens - 2 * network.error - confirm - onward
        for node in range(len(latest)):
            to_gate = max(outward[gate] - outward[node], homeward[node] - homeward[gate])
            latest[node] = min(latest[node], leaves - to_gate)
    return latest
