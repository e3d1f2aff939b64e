"""Chooses how many tries each link of a route gets.

The aim is the least memory time for the utility delivered: the least log(cost) - sum of log(chance) - log(utility).
More tries on a link cost their own memory time, and save a share of the whole chain's. More rounds also keep a half
waiting, and `storage_loss` is what each microsecond of that adds to the sum.
"""

from math import exp, log
from typing import Final

from mypy_extensions import mypyc_attr

from swapchain.formats.scenario_model import micros
from swapchain.planning.network import DirectedLink, Network, Path

MOST_TRIES: Final = 65_535  # on one link of one chain: a trace numbers them in 16 bits
_FIRM_SHARE: Final = 0.85  # the booked tries alone keep at least this much of a link's chance
_PACKING: Final = 4  # a booking as wide as a node's memories would waste so many times its own memory time
_IN_VAIN: Final = 8  # good tries that a memory may make alone, while clock error holds up the other side's
_QUICKER: Final = (
    128  # pairs that a memory of a circuit need make, at most, in one period of the slowest link
)
_SPARE: Final = 4  # or so many times its share of all that the slowest could make
_RARE: Final = 8  # The time that a poor link takes for a pair counts as so many periods of a good one.
_FRESH: Final = 1 / 16  # of a memory's time constant
_GUESSES: Final = (1, 2, 4, 16, 64, 1024)  # at a chain's cost, as multiples of its cost with single tries


@mypyc_attr(acyclic=True)
class Hop:
    """One link of a route, with its tries. Times are microseconds, and allow for jitter and clock error."""

    def __init__(
        self, network: Network, span: DirectedLink, rounds: int, width: int, period: int = 0
    ) -> None:
        self.span: Final = span
        self.rounds: Final = rounds
        self.width: Final = width
        self.forward: Final = span.out + network.jitter  # a message's delay, left to right
        self.backward: Final = span.back + network.jitter
        self.period: Final = period or _period(network, span)
        self.retrying: Final = (rounds - 1) * self.period  # from the first round's load to the last's
        # From the first load until each node knows the result.
        self.left: Final = self.retrying + max(self.backward + 2 * network.clock_error, span.try_time)
        self.right: Final = self.retrying + max(self.forward + 2 * network.clock_error, span.try_time)
        self.chance: Final = link_chance(span, rounds * width)
        self.swap_time: Final = network.swap_times[span.near]  # of the left node, if that is a relay
        self.attempt: Final = span.tick
        # Memory time until the heralds, or the tick after them; at each node's price.
        least = self.retrying + span.tick
        near = (width * max(self.left, least) + network.slot) * span.near_price
        self.cost: Final = near + (width * max(self.right, least) + network.slot) * span.far_price
        self.burden: Final = self.cost * (1 + _waste(network, span, width))

    def tick_after(self, time: int) -> int:
        """When a link can load that waits for something at this time."""
        return (time // self.attempt + 1) * self.attempt if self.attempt else time

    def firm(self) -> int:
        firm = 1
        while link_chance(self.span, firm * self.rounds) < _FIRM_SHARE * self.chance:
            firm += 1
        return firm


def circuit_hop(network: Network, span: DirectedLink) -> Hop:
    """A link of a circuit. Its hardware knows of a failed try one delay later, whatever the nodes' clocks say.

    But a try that works keeps its memory until the herald, which clock error can delay past the next tick. So the link
    either ticks as fast as its hardware can and misses a tick after each success, or waits for the latest herald at
    every try. It does whichever makes a pair sooner. With exact clocks the first misses nothing.
    """
    waiting = _period(network, span)
    apart = int(span.success * 2 * network.clock_error / _IN_VAIN)
    known = max(max(span.out, span.back) + network.jitter, span.try_time)
    quick = span.on_tick(max(known, apart, 1))
    missed = span.success if quick < _herald(network, span) else 0.0
    return Hop(network, span, 1, 1, quick if quick * (1 + missed) < waiting else waiting)


def circuit_hops(network: Network, path: Path) -> list[Hop]:
    """A link that is far quicker than the slowest only waits for it, while one of its sides tries in vain."""
    hops = [circuit_hop(network, span) for span in network.along(path)]
    slowest = min(max([hop.period for hop in hops]), network.shortest_lifetime(path))
    widths = [max(min(network.widest(hop.span.near), network.widest(hop.span.far)), 1) for hop in hops]
    widest = max(widths)
    rarest = max([hop.period / max(hop.span.success * widths[i], 1e-30) for i, hop in enumerate(hops)])
    slowest = max(slowest, int(min(rarest, float(_time_to_spare(network, path)))) // _RARE)
    for i, hop in enumerate(hops):
        period = int(slowest * hop.span.success) // max(_QUICKER, _SPARE * widest // widths[i])
        if hop.period < period:
            hops[i] = Hop(network, hop.span, 1, 1, hop.span.on_tick(period))
    return hops


def _time_to_spare(network: Network, path: Path) -> int:
    """For how long a half can wait for another link's pair, and be about as good. Only a policy knows its own."""
    protocol = network.scenario.protocol
    if protocol.policy:
        return 0
    decay = min([min(network.noise[node].t1, network.noise[node].t2) for node in path])
    spare = int(min(float(network.shortest_lifetime(path)), _FRESH * decay))
    return spare if protocol.cutoff_ms is None else min(spare, micros(protocol.cutoff_ms))


def link_chance(span: DirectedLink, tries: int) -> float:
    return 1.0 - exp(-span.gain * tries)


def choose_hops(
    network: Network, singles: list[Hop], fixed_cost: float, longest: list[int], storage_loss: float
) -> list[Hop]:
    """The best tries for a chain that costs `fixed_cost` besides them. Link i's rounds may add `longest[i]`.

    `singles` are its links with one try each.
    The best tries depend on the chain's cost, which depends on the tries. The passes may go round in a circle,
    or settle on a lean chain where a lavish one is better, or the reverse. So there are several first guesses.
    """
    best, spans = singles, [hop.span for hop in singles]
    leanest = cost = _cost(best, fixed_cost)
    least = 1e300
    for guess in _GUESSES:
        if guess * leanest < cost:
            continue  # the last search passed by here
        last, cost = 0.0, guess * leanest
        tried: list[float] = []
        while abs(cost - last) > 0.01 * cost and cost not in tried:
            tried.append(cost)
            hops = [choose_hop(network, span, cost, longest[i], storage_loss) for i, span in enumerate(spans)]
            last, cost = cost, _cost(hops, fixed_cost)
            loss = log(cost) + sum([storage_loss * hop.retrying - log(hop.chance) for hop in hops])
            if loss < least:
                best, least = hops, loss
        if log(guess * leanest) >= least:
            break  # a chain this dear would lose even if it never failed
    return best


def choose_hop(
    network: Network, span: DirectedLink, chain_cost: float, longest: int, storage_loss: float
) -> Hop:
    """The best tries for one link of a chain that costs `chain_cost` in all. Rounds may add `longest`."""
    period = _period(network, span)
    most = 1 + max(min(longest, network.span_lifetime(span) - period), 0) // period
    return choose_within(network, span, chain_cost, 1, most, storage_loss)


def choose_within(
    network: Network, span: DirectedLink, chain_cost: float, fewest: int, most: int, storage_loss: float
) -> Hop:
    """The best width, and the best number of rounds within these bounds."""
    near, far = chain_cost / span.near_price, chain_cost / span.far_price
    margin = network.jitter + 2 * network.clock_error
    least = max(span.tick, span.try_time)
    first_round = max(span.back + margin, least) / near + max(span.out + margin, least) / far
    period = _period(network, span)
    rate = span.gain
    best, best_width, best_rounds = 1e300, 1, fewest
    widest = min(network.most_at_once(span.near), network.most_at_once(span.far))
    for width in range(1, min(widest, MOST_TRIES // fewest) + 1):
        weight = width * (1 + _waste(network, span, width))
        if weight * first_round >= best:
            break
        next_round = period * (weight * (1 / near + 1 / far) + storage_loss)
        ideal = log(1 + rate * width / next_round) / rate  # one more try gains just what it costs
        top = min(most, MOST_TRIES // width)
        below = max(min(int(ideal / width), top), fewest)
        for rounds in range(below, min(below + 1, top) + 1):
            loss = weight * first_round + (rounds - 1) * next_round - log(link_chance(span, width * rounds))
            if loss < best:
                best, best_width, best_rounds = loss, width, rounds
    return Hop(network, span, best_rounds, best_width)


def _cost(hops: list[Hop], fixed_cost: float) -> float:
    return fixed_cost + sum([hop.burden for hop in hops])


def _waste(network: Network, span: DirectedLink, width: int) -> float:
    """A wide booking packs badly, and leaves gaps of about this share of its own time. A pair of tries does not."""
    return _PACKING * max(width - 2, 0) / min(network.memories[span.near], network.memories[span.far])


def _period(network: Network, span: DirectedLink) -> int:
    """Another round waits until both sides know of the last."""
    herald = _herald(network, span)
    return span.on_tick(max(herald, 1)) if span.tick else herald + 1


def _herald(network: Network, span: DirectedLink) -> int:
    """The latest that a result is known, after a load by the clock of the side that waits for it."""
    return max(max(span.out, span.back) + network.jitter + 2 * network.clock_error, span.try_time)
