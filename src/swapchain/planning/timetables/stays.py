"""What a chain books at one node: not the most memories that it could hold, but nearer what it is likely to hold.

A link that has come up needs no more rounds, and an abort frees an end's half. Such time comes free too late to be
booked again, so it is discounted in advance. The more memories a node has, the more surely that evens out.
"""

from math import prod, sqrt
from typing import Final

from librt.vecs import vec

from swapchain.formats.entries import MEASURED
from swapchain.planning.network import Network
from swapchain.planning.timetables.table import Timetable
from swapchain.planning.tries import link_chance

_STEPS: Final = 4  # a link's rounds are booked in so many segments at most

Stay = tuple[int, int, float]  # from, until, and memories. Times count from the chain's start


class LinkUse:
    """How one node books one link of a chain."""

    def __init__(self, network: Network, table: Timetable, place: int, link: int) -> None:
        tries = table.tries[link]
        self.link: Final = link
        self.span: Final = network.spans[table.nodes[place]][table.nodes[link if link < place else link + 1]]
        self.load: Final[int] = table.loads[link]
        self.rounds: Final[int] = tries.rounds
        self.late: Final[int] = tries.late
        self.period: Final[int] = tries.period
        # An end that loses a try loses its whole wait for the commit, so it books all of them.
        relay = 0 < place < len(table.tries)
        self.firm: Final[int] = tries.firm if relay else tries.first_width()
        # How long after a load the other side's herald has come, at the latest.
        self.herald: Final = self.span.back + network.jitter + 2 * network.clock_error
        # Even a try that takes no time needs a memory.
        self.heralded: Final = self.load + (self.rounds - 1) * self.period + max(self.herald, 1)

    def up_by(self, time: int) -> float:
        """The chance that the node knows the link to be up."""
        rounds = (time - self.load - self.herald) // self.period + 1
        return link_chance(self.span, self.firm * min(max(rounds, 0), self.rounds))


def expected_stays(network: Network, table: Timetable, place: int, links: list[LinkUse]) -> list[Stay]:
    memories = network.memories[table.nodes[place]]
    trust = 1 - 1 / sqrt(memories)  # the share of a likely saving that is counted on
    keeps = len(links) == 1 and table.grade != MEASURED
    leaves_early = not keeps and not (table.wait_to_swap and len(links) == 2)
    stays: list[Stay] = []
    for link in links:
        steps = min(link.rounds, _STEPS)
        edges = [link.load + link.rounds * step // steps * link.period for step in range(steps)]
        done = max(table.ready[place], link.heralded)
        for since, until in zip(edges, [*edges[1:], link.heralded], strict=True):
            stays.append((since, until, (link.firm - 1) * (1 - trust * link.up_by(since))))
            gone = prod([each.up_by(since) for each in links]) if leaves_early else 0.0
            stays.append((since, done if until == link.heralded else until, 1 - trust * gone))
    if len(links) == 1:
        stays += _late_stays(links[0], links[0].firm - int(keeps))
    if keeps:
        inward = network.crossing(table.nodes if place else table.nodes[::-1])
        heard = min(links[0].heralded + inward // 2, table.opens)  # of an abort, on average
        stays.append((links[0].heralded, heard, 1.0))
        chance: float = links_chance(network, table) * network.swap_success ** (len(table.tries) - 1)
        stays.append((heard, table.opens + table.hold, 1 - trust * (1 - chance)))
    return stays


def _late_stays(link: LinkUse, memories: int) -> list[Stay]:
    """An end books late rounds by the chance that they are needed. A relay keeps memories unbooked for them."""
    stays: list[Stay] = []
    first = 0
    while first < link.late:
        end = min(2 * first + 1, link.late)
        needed = 1 - link_chance(link.span, link.firm * (link.rounds + (first + end) // 2))
        stays.append(
            (link.heralded + first * link.period, link.heralded + end * link.period, needed * memories)
        )
        first = end
    return stays


def link_uses(network: Network, table: Timetable, place: int) -> list[LinkUse]:
    return [
        LinkUse(network, table, place, link) for link in (place - 1, place) if 0 <= link < len(table.tries)
    ]


def booked_time(network: Network, table: Timetable, place: int) -> float:
    """The memory time that one chain books at a node. A freed memory is of no use before the next tick."""
    stays = expected_stays(network, table, place, link_uses(network, table, place))
    return sum(
        [(network.on_tick(until) - network.on_tick(since)) * memories for since, until, memories in stays]
    )


def chains_to_fill(network: Network, table: Timetable) -> float:
    """How many chains, each counted from its booking to its verdict, keep a route's fullest node busy."""
    nodes = table.nodes
    shares = [booked_time(network, table, at) / network.memories[node] for at, node in enumerate(nodes)]
    writes = 2 * (network.commit_gap + network.disk)
    settling = network.crossing(nodes) + network.crossing(nodes[::-1]) + writes
    duration: int = table.lead + table.opens + table.delay + settling
    return duration / max(shares)


def least_spacing(network: Network, nodes: tuple[int, ...], booked: vec[float]) -> float:
    """The time between chains that fills the fullest relay of a route."""
    # The bookings for two links are each rounded up to a whole slot, but are in whole ticks already.
    spacing, rounding = 0.0, 2 * (network.slot - network.attempt)
    for place in range(1, len(nodes) - 1):
        spacing = max(spacing, (booked[place] + rounding) / network.memories[nodes[place]])
    return spacing


def links_chance(network: Network, table: Timetable) -> float:
    """The chance that every link comes up."""
    return prod(
        [link_chance(span, table.tries[i].most()) for i, span in enumerate(network.along(table.nodes))]
    )
