"""Picks the records of one pair out of those of its circuit."""

from collections import defaultdict
from collections.abc import Callable

from swapchain.audit.rows import Rows
from swapchain.formats import records as r

Side = tuple[int, int]  # a half's neighbour and try


def segment_records(read: Callable[[int], Rows], end: int, attempt: int) -> dict[int, Rows]:
    """By node, the records of the halves that were tied to this try of an end. `read` gives a node's of the circuit."""
    found: dict[int, Rows] = {}
    node, came_from = end, None
    while node not in found:
        records = read(node)
        halves = _by_half(records)
        if came_from is None:
            sides = [side for side in halves if side[1] == attempt][:1]
            onward = sides
        else:
            sides = [(came_from, attempt)]
            swaps = {at for at in halves[sides[0]] if records["kind"][at] == r.SWAP and records["c"][at]}
            onward = [side for side in halves if side != sides[0] and not swaps.isdisjoint(halves[side])]
        found[node] = records[sorted({at for side in sides + onward for at in halves[side]})]
        if onward:
            came_from, (node, attempt) = node, onward[0]
    return found


def _by_half(records: Rows) -> dict[Side, list[int]]:
    """The places of the records that are about each half."""
    halves: dict[Side, list[int]] = defaultdict(list)
    in_memory: dict[int, Side] = {}
    of_try: dict[int, Side] = {}
    for at, (_, _, _, a, b, c, _, kind) in enumerate(records.tolist()):
        if kind == r.LOAD:
            in_memory[a] = of_try[c] = b, c
        if kind in (r.LEASE, r.PAIR, r.COMMIT):  # a measured half has left its memory by then
            sides = [of_try.get(c)]
        elif kind == r.CIRCUIT:
            sides = []
        else:
            sides = [in_memory.get(a), in_memory.get(b) if kind == r.SWAP else None]
        for side in filter(None, sides):
            halves[side].append(at)
    return halves
