"""What a chain books at one node: not the most memories that it could hold, but nearer what it is likely to hold.

A link that has come up needs no more rounds, and an abort frees an end's half. Such time comes free too late to be
booked again, so it is discounted in advance. The more memories a node has, the more surely that evens out.
"""

from math import sqrt
from typing import Final

from librt.vecs import vec

from swapchain.formats.entries import MEASURED
from swapchain.noise import unweighed
from swapchain.planning.network import Network
from swapchain.planning.timetables.table import Timetable, Tries
from swapchain.planning.tries import link_chance

_STEPS: Final = 4  # a link's rounds are booked in so many segments at most
_WORTH_BOOKING: Final = 8.0  # late rounds that raise a chain's chance so many times more than its length
_LATE_STEPS: Final = 8  # and a relay's wait for late ones in about so many

Stay = tuple[int, int, float]  # from, until, and memories. Times count from the chain's start


def first_width(tries: Tries) -> int:
    """The most that the first round loads. Late rounds can do the work of extra tries, and more cheaply."""
    return tries.firm if tries.late >= tries.rounds else tries.width


def most_tries(tries: Tries) -> int:
    """All that the link may make."""
    return first_width(tries) + (tries.rounds - 1 + tries.late) * tries.width


def planned_storage(table: Timetable, place: int) -> int:
    """The most that a node's halves are stored, added up, if it swaps or measures them on time."""
    ready, loads = table.ready[place], table.loads
    if place in (0, len(loads)):
        return ready - loads[max(place - 1, 0)]
    stored = 2 * ready - loads[place - 1] - loads[place]
    if table.wait_to_swap:
        return stored
    # A relay that swaps as soon as it can keeps one half waiting for the other's last round, never both.
    left, right = table.tries[place - 1], table.tries[place]
    return stored - min((left.rounds - 1) * left.period, (right.rounds - 1) * right.period)


def most_storage(table: Timetable, place: int, weight: float) -> int:
    """A node whose halves were stored for longer, added up, could leave the pair below the fidelity asked for."""
    return planned_storage(table, place) + unweighed(table.leeway, weight)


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
        self.firm: Final[int] = tries.firm if relay else first_width(tries)
        # How long after a load the node knows the result, at the latest.
        self.herald: Final = max(
            self.span.back + network.jitter + 2 * network.clock_error, self.span.try_time
        )
        # Even a try that takes no time needs a memory.
        self.heralded: Final = self.load + (self.rounds - 1) * self.period + max(self.herald, 1)

    def up_by(self, time: int, late: int = 0) -> float:
        """The chance that the node knows the link to be up, if it may have so many `late` rounds."""
        rounds = (time - self.load - self.herald) // self.period + 1
        return link_chance(self.span, self.firm * min(max(rounds, 0), self.rounds + late))


def expected_stays(network: Network, table: Timetable, place: int, links: list[LinkUse]) -> list[Stay]:
    memories = network.memories[table.nodes[place]]
    trust = 1 - 1 / sqrt(memories)  # the share of a likely saving that is counted on
    keeps = len(links) == 1 and table.grade != MEASURED
    leaves_early = not keeps and not (table.wait_to_swap and len(links) == 2)
    # A swap needs both halves at once, even if the second is heralded in the instant of its load.
    done = max([table.ready[place], *[link.heralded for link in links]])
    stays: list[Stay] = []
    for link in links:
        steps = min(link.rounds, _STEPS)
        for step in range(steps):
            since = link.load + link.rounds * step // steps * link.period
            following = link.load + link.rounds * (step + 1) // steps * link.period
            until = following if step + 1 < steps else link.heralded
            stays.append((since, until, (link.firm - 1) * (1 - trust * link.up_by(since))))
            gone = _all_up_by(links, since) if leaves_early else 0.0
            stays.append((since, done if until == link.heralded else until, 1 - trust * gone))
    if len(links) == 1:
        stays += _late_stays(links[0], links[0].firm - int(keeps))
    elif _rests_on_late_rounds(network, table):
        stays += _late_relay_stays(links, done)
    if keeps:
        opens = table.ends_open[min(place, 1)]
        inward = network.crossing(table.nodes if place else table.nodes[::-1])
        heard = min(links[0].heralded + inward // 2, opens)  # of an abort, on average
        stays.append((links[0].heralded, heard, 1.0))
        chance: float = links_chance(network, table) * network.swap_chance(table.nodes[1:-1])
        stays.append((heard, opens + table.hold, 1 - trust * (1 - chance)))
    return stays


def emitter_stays(network: Network, links: list[LinkUse]) -> list[Stay]:
    """A node with few emitters books them for all the planned rounds. Each stay includes its last microsecond."""
    if not network.emitters[links[0].span.near]:
        return []
    lengths = [max((use.rounds - 1) * use.period + use.span.emitter_time() - 1, 1) for use in links]
    return [(use.load, use.load + lengths[i], float(use.firm)) for i, use in enumerate(links)]


def emitter_gap(network: Network, table: Timetable, place: int) -> float:
    """The time between chains that book all of a node's emitters, or 0 if those set no limit."""
    if not (emitters := network.emitters[table.nodes[place]]):
        return 0.0
    stays = emitter_stays(network, link_uses(network, table, place))
    return sum([(until + 1 - since) * count for since, until, count in stays]) / emitters


def _all_up_by(links: list[LinkUse], time: int) -> float:
    chance = 1.0
    for link in links:
        chance *= link.up_by(time)
    return chance


def _late_stays(link: LinkUse, memories: int) -> list[Stay]:
    """An end books late rounds by the chance that they are needed. As a rule, a relay leaves them to chance."""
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


def _rests_on_late_rounds(network: Network, table: Timetable) -> bool:
    """Whether chains that took each other's would all but stall."""
    planned, longer = 1.0, 1.0
    for i, span in enumerate(network.along(table.nodes)):
        tries = table.tries[i]
        planned *= link_chance(span, most_tries(tries) - tries.late * tries.width)
        longer = max(longer, 1 + tries.late / tries.rounds)
    return links_chance(network, table) > _WORTH_BOOKING * longer * planned


def _late_relay_stays(links: list[LinkUse], done: int) -> list[Stay]:
    """Each link's tries, and the half that it keeps until the other link is up too."""
    last = max([link.heralded + link.late * link.period for link in links])
    step, stays = max((last - done) // _LATE_STEPS, 1), list[Stay]()
    for since in range(done, last, step):
        waiting = 1 - links[0].up_by(since, links[0].late) * links[1].up_by(since, links[1].late)
        stays.append((since, min(since + step, last), 2 * waiting))
    return stays + [stay for link in links for stay in _late_stays(link, link.firm - 1)]


def link_uses(network: Network, table: Timetable, place: int) -> list[LinkUse]:
    return [
        LinkUse(network, table, place, link) for link in (place - 1, place) if 0 <= link < len(table.tries)
    ]


def booked_time(network: Network, table: Timetable, place: int) -> float:
    """The memory time that one chain books at a node. A freed memory is of no use before the next tick."""
    stays = expected_stays(network, table, place, link_uses(network, table, place))
    booked = 0.0
    for since, until, memories in stays:
        booked += (network.on_tick(until) - network.on_tick(since)) * memories
    return booked


def taken_time(network: Network, table: Timetable, place: int) -> float:
    """The `booked_time` or, if the chain takes a larger share of the node's emitters, that share of its memories."""
    emitting = emitter_gap(network, table, place) * network.memories[table.nodes[place]]
    return max(booked_time(network, table, place), emitting)


def chains_to_fill(network: Network, table: Timetable) -> float:
    """How many chains, each counted from its booking to its verdict, keep a route's fullest node busy."""
    nodes = table.nodes
    shares = [taken_time(network, table, at) / network.memories[node] for at, node in enumerate(nodes)]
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
    chance, tries = 1.0, table.tries
    for i, span in enumerate(network.along(table.nodes)):
        chance *= link_chance(span, most_tries(tries[i]))
    return chance
