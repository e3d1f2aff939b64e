"""Late rounds: a link whose planned rounds have all failed tries again, for as long as the chain can wait.

It can wait until a lease reaches that link, and then for the time that the pair's window has to spare. Links wait
at the same time, so their delays do not add up. A relay books them only for a chain that depends on them.
"""

from math import ceil
from typing import Final

from swapchain.planning.network import Network
from swapchain.planning.timetables.table import Tries
from swapchain.planning.timetables.timing import Timing
from swapchain.planning.tries import MOST_TRIES, Hop

_SURE: Final = 6.5  # a link needs no more tries once its chance to fail is e to minus this, or 0.15%
_WIDEST: Final = 1.5  # the same for one late round, where memories are free: 22%
_LONE_WIDTH: Final = 0.1  # the same for a round in which a second success, which is wasted, is rare enough


def with_late_rounds(network: Network, timing: Timing, slack: int, leeway: int) -> tuple[list[Tries], int]:
    """Each link's tries, and the most that they can delay the pair.

    `slack` is the delay that the window allows, and `leeway` the storage that the fidelity allows a relay.
    """
    allowed = min(max(slack, 0), network.base_timeout)
    latest = _latest_ready(network, timing)
    tries: list[Tries] = []
    delay = 0
    for i, hop in enumerate(timing.hops):
        left = min(timing.loads[i] + hop.left + (hop.swap_time if i else 0), timing.ready[i])
        swap_time = network.swap_times[hop.span.far] if i + 1 < len(timing.hops) else 0
        right = min(timing.loads[i] + hop.right + swap_time, timing.ready[i + 1])
        free = min(latest[i] - left, latest[i + 1] - right)
        tried = (
            timing.loads[i] + hop.retrying + hop.span.try_time
        )  # the pair may wait for this, and not for a lease
        free = min(free, timing.opens - 2 * network.clock_error - max(timing.requirements.confirms) - tried)
        spare = min(free + allowed, leeway)
        if i > 0:
            spare = min(spare, _likely_fade(network, timing, i - 1) - left - 1)
        if i + 1 < len(timing.hops):
            spare = min(spare, _likely_fade(network, timing, i + 1) - right - 1)
        tries.append(_tries(network, hop, spare // hop.period, len(timing.hops) == 1))
        delay = max(delay, tries[-1].late * hop.period - free)
    return tries, delay


def _likely_fade(network: Network, timing: Timing, link: int) -> int:
    """When a link's halves fade if it comes up after its mean number of tries. Its neighbours need not try longer."""
    hop = timing.hops[link]
    failed = min(int(1 / hop.span.gain / hop.firm()), hop.rounds - 1)
    return timing.loads[link] + failed * hop.period + network.span_lifetime(hop.span)


def _tries(network: Network, hop: Hop, fitting: int, alone: bool) -> Tries:
    """For a link that has time for so many late rounds. One that is `alone` on its route keeps no other waiting."""
    span, rounds, width, firm = hop.span, hop.rounds, hop.width, hop.firm()
    fitting = min(fitting, MOST_TRIES // width - rounds)
    for node in (span.near, span.far):
        if (
            network.emitters[node] and network.most_at_once(node) == 1
        ):  # it would take another round's emitter
            fitting = 0
    if alone and fitting >= rounds * width:
        firm = min(firm, 1 + int(_LONE_WIDTH / span.gain))
    late = max(min(ceil(_SURE / span.gain / firm) - rounds, fitting), 0)
    if late >= rounds:
        widest = min(
            min(network.most_at_once(span.near), network.most_at_once(span.far)),
            MOST_TRIES // (rounds + late),
        )
        width = max(width, min(ceil(_WIDEST / span.gain), widest))
    return Tries(rounds, hop.period, width, firm, late)


def _latest_ready(network: Network, timing: Timing) -> list[int]:
    """For each node, the latest time at which it can swap or lease without delaying the pair."""
    outward, homeward = [0], [0]  # a message's delay from node 0 to each node, and back
    for hop in timing.hops:
        outward.append(outward[-1] + hop.forward)
        homeward.append(homeward[-1] + hop.backward)
    latest = [timing.opens] * len(outward)
    first, second = timing.commit_points
    from_first, from_last = timing.requirements.confirms
    for commit_point, rest in (
        (first, homeward[first] + from_first),
        (second, outward[-1] - outward[second] + from_last),
    ):
        for node in range(len(latest)):
            to_commit_point = max(
                outward[commit_point] - outward[node], homeward[node] - homeward[commit_point]
            )
            latest[node] = min(latest[node], timing.opens - 2 * network.clock_error - rest - to_commit_point)
    return latest
