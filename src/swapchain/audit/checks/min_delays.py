"""The least time in which a message from any node can reach an endpoint. It passes only through relays.

An end's chains stay near it and its peers, however large the network. So each end's search stops a little
beyond its farthest peer, and the rare chain that goes further has the search done again without a limit.
"""

from collections.abc import Collection
from heapq import heappop, heappush
from itertools import chain
from math import inf
from typing import Final

import numpy as np

from swapchain.audit.context import RunContext
from swapchain.audit.rows import RowIndex, Rows
from swapchain.formats.entries import ID_NODES

MIN_DELAY: Final = np.dtype([("key", "<i8"), ("delay", "<i4")])  # an end and a node, and the delay to the end
UNREACHABLE: Final = (1 << 31) - 1
_NOT_SEARCHED: Final = -1
_BEYOND: Final = 1.25  # times the delay from the farthest peer


def delays_to(context: RunContext, end: int) -> Rows:
    """By node."""
    return _for_all(context, _search(context, context.senders, end))


def delays_from(context: RunContext, end: int) -> Rows:
    return _for_all(context, _search(context, context.receivers, end))


def delays_near(context: RunContext, end: int, peers: Collection[int]) -> Rows:
    """`MIN_DELAY` rows for an end's peers, and for the relays that do not lie well beyond all of them."""
    from_peers: dict[int, list[tuple[int, int]]] = {}
    for peer in peers:
        if peer < len(context.names) and context.endpoint[peer]:
            for near, delay in context.receivers[peer]:
                from_peers.setdefault(near, []).append((peer, delay))
    found = _search(context, context.sending_relays, end, from_peers, set(peers))
    return np.array([(end * ID_NODES + node, delay) for node, delay in found.items()], MIN_DELAY)


def _search(
    context: RunContext,
    neighbours: list[list[tuple[int, int]]],
    end: int,
    more: dict[int, list[tuple[int, int]]] | None = None,
    missing: set[int] | None = None,
) -> dict[int, int]:
    """Some nodes have `more` neighbours. With `missing` nodes, it stops a little after it has found them."""
    carries, more = context.carries, more or {}
    limit = inf if missing or missing is None else 0.0
    found: dict[int, int] = {}
    queue = [(0, end)]
    while queue and queue[0][0] <= limit:
        delay, node = heappop(queue)
        if node in found:
            continue
        found[node] = min(delay, UNREACHABLE)
        if missing and node in missing:
            missing.remove(node)
            limit = inf if missing else _BEYOND * delay
        if node == end or carries[node]:
            for neighbour, hop in chain(neighbours[node], more.get(node, ())):
                if neighbour not in found:
                    heappush(queue, (delay + hop, neighbour))
    return found


def _for_all(context: RunContext, found: dict[int, int]) -> Rows:
    delays = np.full(len(context.names), UNREACHABLE, np.int32)
    delays[list(found)] = list(found.values())
    return delays


class MinDelays:
    """`table` has every endpoint's `delays_near`."""

    def __init__(self, context: RunContext, table: Rows) -> None:
        self._context = context
        table = table.take(np.argsort(table["key"]))
        self._index = RowIndex(table["key"].copy())
        self._delays = np.append(table["delay"], np.int32(_NOT_SEARCHED))
        self._whole: dict[int, Rows] = {}

    def delays(self, nodes: Rows, ends: Rows) -> Rows:
        """From each node to its end."""
        delays: Rows = self._delays.take(self._index.find(ends.astype(np.int64) * ID_NODES + nodes))
        beyond = np.flatnonzero(delays < 0)
        for end in np.unique(ends[beyond]).tolist():
            if end not in self._whole:
                self._whole[end] = delays_to(self._context, end)
            its = beyond[ends[beyond] == end]
            delays[its] = self._whole[end][nodes[its]]
        return delays
