"""Draws the borders between machines so that the narrowest cycle across them is as wide as an even load allows.

For a given width, all links with a shorter round trip are tied, and METIS or `shift` places the lumps. Narrow cycles
that are left, as around a corner of three machines, are then tied one by one.
"""

from collections import Counter
from typing import Final, NamedTuple

from swapchain.cluster.placement.cycles import Delays, crossings, least_width, narrower_than, width
from swapchain.cluster.placement.lumps import Lumps, tied
from swapchain.cluster.placement.partition import SLACK, Weights, divide
from swapchain.cluster.placement.shifting import loads_of, shift
from swapchain.planning.network import Network

_MOST_LOAD: Final = 1.04  # times a machine's share
_TIGHT: Final = 10  # a slack for METIS, which leaves the rest to the tying
_CLOSE: Final = 0.02  # of a share: two neighbours' loads may differ by so much
_STEP: Final = 1.025  # from one width that is tried to the next
_MOST_STEPS: Final = 32


class _Drawn(NamedTuple):
    load: float  # of the fullest machine, in its shares
    placement: list[int]


def delays_of(network: Network) -> Delays:
    return [{far: span.out for far, span in spans.items()} for spans in network.spans]


class Borders:
    """It finds out ahead of time what width can be had with these usual `shares`, since a recovery has none to lose."""

    def __init__(self, weights: Weights, delays: Delays, shares: list[float]) -> None:
        self._weights, self._delays = weights, delays
        self._widths = [0.0]  # to try, in this order
        if len(shares) == 1:
            return
        usual = dict(enumerate(shares))
        plain = self._measured(divide(weights, shares), usual)
        least, low, high = least_width(delays, plain.placement), 0, _MOST_STEPS
        while high > low + 1:
            drawn = self._draw(least * _STEP ** (steps := (low + high) // 2), usual, [])
            low, high = (steps, high) if drawn and drawn.load <= max(_MOST_LOAD, plain.load) else (low, steps)
        self._widths[:0] = [least * _STEP ** (low - back) for back in (0, 1, 3, 5, 8, 12) if back < low]

    def draw(self, shares: dict[int, float], before: list[int]) -> list[int]:
        """Each node's rank. If there was a placement `before`, most nodes stay where they were."""
        tried = []
        for drawn in filter(None, (self._draw(limit, shares, before) for limit in self._widths)):
            if drawn.load <= _MOST_LOAD:
                return drawn.placement
            tried.append(drawn)
        return next(each.placement for each in tried if each.load <= min(tried).load * _STEP)

    def _draw(self, limit: float, shares: dict[int, float], before: list[int]) -> _Drawn | None:
        """None if that ties too much together."""
        lumps, ranks = Lumps(self._weights.loads), list(shares)
        for a, its in enumerate(self._delays):
            for b, delay in its.items():
                if a < b and delay + self._delays[b][a] < limit:
                    lumps.tie(a, b)
        weights = tied(self._weights, numbers := lumps.numbers())
        most = _MOST_LOAD * sum(weights.loads) * max(shares.values()) / sum(shares.values())
        if limit and (max(weights.loads) > most or len(weights.loads) < len(ranks)):
            return None
        if before:
            parts = shift(weights, _by_lump(before, numbers), shares)
        else:
            slack = _TIGHT if limit else SLACK
            parts = [ranks[part] for part in divide(weights, list(shares.values()), slack)]
        if limit:
            _even_out(weights, parts, shares)
        self._widen(limit, lumps, placement := [parts[number] for number in numbers], shares)
        return None if limit and set(placement) != set(ranks) else self._measured(placement, shares)

    def _widen(self, limit: float, lumps: Lumps, placement: list[int], shares: dict[int, float]) -> None:
        """Each step moves a lump over a crossing and ties it there, so none is ever undone."""
        excess = _excess(self._weights, placement, shares)

        def harm(move: tuple[int, int]) -> float:
            """Half of what it adds to the sum of the squared excesses."""
            load = lumps.load(move[0])
            return load * (load + excess[placement[move[1]]] - excess[placement[move[0]]])

        while cycles := list(narrower_than(limit - 1, self._delays, placement)):
            for cycle in (each for each in cycles if width(self._delays, placement, each) < limit):
                moves = crossings(placement, cycle)
                near, far = min([*moves, *((b, a) for a, b in moves)], key=harm)
                excess[placement[near]] -= lumps.load(near)
                excess[placement[far]] += lumps.load(near)
                for node in lumps.members(near):
                    placement[node] = placement[far]
                lumps.tie(near, far)

    def _measured(self, placement: list[int], shares: dict[int, float]) -> _Drawn:
        loads, unit = loads_of(self._weights, placement), sum(self._weights.loads) / sum(shares.values())
        return _Drawn(max(load / (unit * shares[rank]) for rank, load in loads.items()), placement)


def _excess(weights: Weights, placement: list[int], shares: dict[int, float]) -> dict[int, float]:
    loads, unit = loads_of(weights, placement), sum(weights.loads) / sum(shares.values())
    return {rank: loads[rank] - unit * share for rank, share in shares.items()}


def _even_out(weights: Weights, placement: list[int], shares: dict[int, float]) -> None:
    """Large lumps leave the loads uneven. So small ones cross a border, first those that lengthen it least."""
    excess, close = _excess(weights, placement, shares), _CLOSE * sum(weights.loads) / len(shares)

    def cost(lump: int, taker: int) -> float:
        ties = Counter[int]()
        for far, its in weights.links[lump].items():
            ties[placement[far]] += its
        return (ties[placement[lump]] - ties[taker]) / weights.loads[lump]

    def helps(lump: int, far: int) -> bool:
        return excess[placement[lump]] - excess[placement[far]] > weights.loads[lump] + close

    links = [(lump, far) for lump, its in enumerate(weights.links) for far in its]
    while moves := sorted((cost(lump, placement[far]), lump, far) for lump, far in links if helps(lump, far)):
        for _, lump, far in moves:
            if helps(lump, far):
                excess[placement[lump]] -= weights.loads[lump]
                excess[placement[far]] += weights.loads[lump]
                placement[lump] = placement[far]


def _by_lump(placement: list[int], lumps: list[int]) -> list[int]:
    """Where most of each one's nodes are."""
    ranks = dict(pair for pair, _ in reversed(Counter(zip(lumps, placement, strict=True)).most_common()))
    return [ranks[lump] for lump in range(len(ranks))]
