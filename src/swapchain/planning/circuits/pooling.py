"""Which circuits are *pooled*: they make no tries of their own, and are given pairs that their links have made.

That costs a claim's delay, and a half that has waited is older. So only a route with time to spare is pooled,
and only if the scenario asks for it or the route's relay has found that it pays (`protocol/circuit/crowd.py`).
journal/link-pairs.md has the measurements.
"""

from collections import Counter

from swapchain.formats.entries import LEASED
from swapchain.planning.circuits.memories import MOST_MEMORIES
from swapchain.planning.circuits.switch_rehearsal import SitePair, rehearse_switch
from swapchain.planning.circuits.table import CircuitLink, CircuitTable, Pooling
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.network import DirectedLink, Network, Path
from swapchain.planning.tries import circuit_hop


def claimer(network: Network, a: int, b: int) -> int:
    """The side that claims a link's pairs: a relay before a site, and otherwise the lower number."""
    return min([(network.no_transit[node], network.is_endpoint[node], node) for node in (a, b)])[2]


def claims_to_swap(network: Network, path: Path) -> bool:
    """Whether the route's only relay claims both links. It does so only to swap, so no claimed half ever waits."""
    return len(path) == 3 and claimer(network, path[0], path[1]) == claimer(network, path[1], path[2])


def own_width(network: Network, span: DirectedLink) -> int:
    """The most tries that a link makes for itself at one tick."""
    widths = [
        network.memories[node] if network.is_endpoint[node] else network.widest(node)
        for node in (span.near, span.far)
    ]
    return network.within_emitters(span, max(min(*widths, MOST_MEMORIES), 1))


def link_table(network: Network, a: int, b: int) -> CircuitTable:
    """A link tries for itself as a circuit of one hop would. Both its sides work this out from the map."""
    span = network.spans[a][b]
    width = own_width(network, span)
    link = CircuitLink(circuit_hop(network, span).period, width, width, width)
    state = span.state.x, span.state.y, span.state.z
    return CircuitTable((a, b), (link,), (), FOREVER, LEASED, 0, (0, 0), state, 0.0, 0, FOREVER, 0)


def _makes_like_pairs(network: Network, path: Path) -> bool:
    """A link's own tries go by the map, and a claim does not say under which row of the schedule its pair was made."""
    return all([timeline.changes_only_chance for timeline in network.schedule.along(path)])


def stock_of(network: Network, a: int, b: int) -> int:
    """No link keeps more than an even share of either node's memories."""
    hardware = network.scenario.hardware
    stock: int = network.spans[a][b].link.pairs_in_stock(hardware)
    for node in (a, b) if stock else ():
        asked = sum([span.link.pairs_in_stock(hardware) for span in network.spans[node].values()])
        stock = min(
            stock, network.spans[a][b].link.pairs_in_stock(hardware) * network.memories[node] // asked
        )
    return stock if _makes_like_pairs(network, (a, b)) else 0


def asks_to_pool(network: Network, path: Path) -> bool:
    """Whether the scenario does, by a switch or a stock."""
    protocol = network.scenario.protocol
    stocked = network.has_stock and any(
        [stock_of(network, span.near, span.far) for span in network.along(path)]
    )
    return bool(protocol.switch or stocked) and protocol.may_pool() and _makes_like_pairs(network, path)


def crosses_a_switch(network: Network, path: Path) -> bool:
    """Whether its only relay could choose among several sites for a half, and the scenario lets it."""
    return (
        claims_to_swap(network, path)
        and sum([network.is_endpoint[node] for node in network.spans[path[1]]]) > 2
        and network.scenario.protocol.may_pool()
        and _makes_like_pairs(network, path)
    )


def competing(pairs: list[SitePair]) -> list[SitePair]:
    """A pair of sites that shares neither of its links has no other halves to choose from, and gains nothing."""
    peers = Counter([site for pair in pairs for site in pair])
    return [pair for pair in pairs if max(peers[pair[0]], peers[pair[1]]) > 1]


def crowds_rates(network: Network, relay: int, pairs: list[SitePair], grade: int) -> tuple[float, float]:
    """What those of these pairs of sites that compete get from their share of the relay: unpooled, and pooled."""
    crowd = competing(pairs)
    memories = max(network.memories[relay] * len(crowd) // len(pairs), 2)
    return rehearse_switch(network, relay, crowd, memories, grade)


def pools_in_a_crowd(network: Network, path: Path, grade: int) -> bool:
    """Whether the scenario's own clients at this switch need pooled circuits, to get the pairs that they want.

    A request waits longer for a circuit than for a timetable, so clients that leave the switch idle would lose.
    """
    if not crosses_a_switch(network, path):
        return False
    near, asked = network.spans[path[1]], network.asked_pairs()
    pairs = [pair for pair in asked if pair[0] in near and pair[1] in near]
    crowd = competing(pairs)
    if (min(path[0], path[-1]), max(path[0], path[-1])) not in crowd:
        return False
    wanted = 0.0
    for a, b in crowd:
        at_once, per_microsecond = asked[a, b]
        round_trip = near[a].out + near[a].back + near[b].out + near[b].back
        # A client asks again once its request has been agreed, served and settled.
        wanted += per_microsecond + at_once / max(3 * round_trip + 2 * network.commit_gap, 1)
    unpooled, pooled = crowds_rates(network, path[1], pairs, grade)
    return min(wanted, pooled) > unpooled


def claim_delay(timing: CircuitTiming) -> int:
    """The most by which a pair comes later for being pooled: its links' ticks are their own, and a claim must cross."""
    return (
        max([hop.period + hop.forward + hop.backward for hop in timing.hops])
        + 4 * timing.network.clock_error
        + 2
    )


def pooling_of(timing: CircuitTiming, cutoff: int, pairs: int, pair_time: int) -> Pooling:
    """A circuit has time for this if its `stock_age` is at least the `claim_delay`."""
    delay = claim_delay(timing)
    longest = min(timing.slack - delay, cutoff)
    # Even if every link's pair is so old, and both its halves have decayed meanwhile, they make a pair.
    clean = int(min(timing.spare_storage / (2 * len(timing.hops)), float(FOREVER))) - delay
    stock_age = min(min(max(longest // 2, delay), longest), clean)
    return Pooling(longest, stock_age, pairs, round(min(max(timing.used), float(MOST_MEMORIES))), pair_time)
