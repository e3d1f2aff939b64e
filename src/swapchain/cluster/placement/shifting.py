"""Gives the machines new shares by shifting their borders, so that most nodes stay where their files are.

The load flows from machine to machine as a current would, with each border conducting as well as it is long.
METIS then draws each border anew, through the nodes that lie near it.
"""

from collections import Counter
from typing import Final

import numpy as np

from swapchain.cluster.placement.partition import Weights, divide

_ROUNDS: Final = 6
_TOLERANCE: Final = 0.03  # of a machine's load
_CORE: Final = (
    0.4  # of a machine's load, the part that lies farthest from a border stays out of its redrawing
)
_FAINT: Final = 1e-6  # joins machines that no chain of borders does


def loads_of(weights: Weights, placement: list[int]) -> Counter[int]:
    """By rank."""
    loads: Counter[int] = Counter()
    for rank, load in zip(placement, weights.loads, strict=True):
        loads[rank] += load
    return loads


def shift(weights: Weights, placement: list[int], shares: dict[int, float]) -> list[int]:
    """A rank that has no share loses all its nodes, and one that has no nodes starts from where borders meet."""
    unit, placement = sum(weights.loads) / sum(shares.values()), placement.copy()
    targets, old = {rank: unit * share for rank, share in shares.items()}, set(placement)
    for rank in sorted(shares.keys() - old):
        near = [{placement[node], *(placement[far] for far in its)} for node, its in enumerate(weights.links)]
        placement[max(range(len(near)), key=lambda node: (near[node] <= old, len(near[node])))] = rank
    for _ in range(_ROUNDS):
        loads = loads_of(weights, placement)
        excess = {rank: loads[rank] - targets.get(rank, 0) for rank in sorted({*loads, *targets})}
        if all(abs(load) <= _TOLERANCE * targets.get(rank, 0) for rank, load in excess.items()):
            break
        flows = _flows(weights, placement, excess)
        last = {giver: taker for giver, taker, _ in flows if giver not in targets}
        for giver, taker, load in flows:
            if last.get(giver) == taker:
                placement = [taker if rank == giver else rank for rank in placement]
            else:
                _redraw(weights, placement, giver, taker, load)
    if set(placement) == shares.keys():
        return placement
    ranks = list(shares)  # there are too few nodes for borders
    return [ranks[part] for part in divide(weights, list(shares.values()))]


def _flows(weights: Weights, placement: list[int], excess: dict[int, float]) -> list[tuple[int, int, float]]:
    """Who gives how much to whom. A machine takes before it gives."""
    ranks, loads = list(excess), np.array(list(excess.values()))
    cut = Counter((placement[node], placement[far]) for node, its in enumerate(weights.links) for far in its)
    lengths = np.array([[cut[a, b] for b in ranks] for a in ranks], float)
    lengths[loads.argmax()] += _FAINT
    lengths[:, loads.argmax()] += _FAINT
    levels = np.linalg.lstsq(np.diag(lengths.sum(1)) - lengths, loads, rcond=None)[0]
    flows = lengths * (levels[:, None] - levels)
    return [
        (ranks[a], ranks[b], float(flows[a, b]))
        for a in np.argsort(-levels)
        for b in np.argsort(flows[a])
        if 0 < flows[a, b] >= min(flows[a].max(), 1)
    ]


def _redraw(weights: Weights, placement: list[int], giver: int, taker: int, load: float) -> None:
    """Each side's core becomes one vertex, so heavy that the two sides come out equal if they are right."""
    given, taken = ({n for n, rank in enumerate(placement) if rank == side} for side in (giver, taker))
    before = [sum(weights.loads[node] for node in side) for side in (given, taken)]
    after = max(before[0] - load, 0), before[1] + min(load, before[0])
    cores = _core(weights, given, taken, _CORE * after[0]), _core(weights, taken, given, _CORE * before[1])
    free = sorted((given | taken).difference(*cores))
    vertices = {node: number for number, core in enumerate(cores) for node in core}
    vertices |= {node: number for number, node in enumerate(free, 2)}
    links: list[dict[int, int]] = [{} for _ in range(len(free) + 2)]
    for node, near in vertices.items():
        for neighbour, cost in weights.links[node].items():
            if (far := vertices.get(neighbour, near)) != near:
                links[near][far] = links[near].get(far, 0) + cost
    wanted = [its - sum(weights.loads[node] for node in core) for its, core in zip(after, cores, strict=True)]
    loads = [max(round(1.1 * sum(wanted) - its), 1) for its in wanted] + [
        weights.loads[node] for node in free
    ]
    sides = divide(Weights(loads, links), [1, 1], 5)
    for node in free if sides[0] != sides[1] else ():
        placement[node] = giver if sides[vertices[node]] == sides[0] else taker


def _core(weights: Weights, own: set[int], others: set[int], load: float) -> list[int]:
    """So much load of these nodes, as far from the others as can be."""
    order, left = sorted(others), own.copy()
    for node in order:
        near = sorted(left.intersection(weights.links[node]))
        left.difference_update(near)
        order += near
    core: list[int] = []
    for node in reversed(order[len(others) :] + sorted(left)):
        if (load := load - weights.loads[node]) < 0 and core:
            break
        core.append(node)
    return core
