"""The least time in which a message from any node can reach an endpoint. Endpoints carry no transit.

An end's chains stay near it and its peers, however large the network. So each end's search stops a little
beyond its farthest peer, and the rare chain that goes further has the search done again without a limit.
"""

from collections.abc import Collection
from heapq import heappop, heappush
from math import inf
from typing import Final

import numpy as np

from swapchain.audit.rows import Rows
from swapchain.audit.world import World

UNREACHABLE: Final = (1 << 31) - 1
_NOT_SEARCHED: Final = -1
_BEYOND: Final = 1.25  # times the delay from the farthest peer


def delays_to(world: World, end: int, peers: Collection[int] | None = None) -> Rows:
    """By node. With `peers`, nodes that lie well beyond all of them are left out, as negative."""
    return _search(world, world.senders, end, peers)


def delays_from(world: World, end: int) -> Rows:
    return _search(world, world.receivers, end, None)


def _search(
    world: World, neighbours: list[list[tuple[int, int]]], end: int, peers: Collection[int] | None
) -> Rows:
    endpoint = world.endpoint.tolist()
    missing = set(peers or ())
    limit = inf if missing or peers is None else 0.0
    found: dict[int, int] = {}
    queue = [(0, end)]
    while queue and queue[0][0] <= limit:
        delay, node = heappop(queue)
        if node in found:
            continue
        found[node] = min(delay, UNREACHABLE)
        if node in missing:
            missing.remove(node)
            limit = inf if missing else _BEYOND * delay
        if node == end or not endpoint[node]:
            for neighbour, hop in neighbours[node]:
                if neighbour not in found:
                    heappush(queue, (delay + hop, neighbour))
    delays = np.full(len(neighbours), _NOT_SEARCHED if queue else UNREACHABLE, np.int32)
    delays[list(found)] = list(found.values())
    return delays


def row_type(world: World) -> np.dtype[np.void]:
    """An endpoint, and its `delays_to`."""
    return np.dtype([("node", "<i4"), ("delays", "<i4", (len(world.names),))])


class Reach:
    """`table` has a row for each endpoint."""

    def __init__(self, world: World, table: Rows) -> None:
        self._world = world
        self._delays = table["delays"].ravel()
        self._rows = np.zeros(len(world.names), np.int64)
        self._rows[table["node"]] = np.arange(len(table)) * len(world.names)
        self._whole: dict[int, Rows] = {}

    def delays(self, nodes: Rows, ends: Rows) -> Rows:
        """From each node to its end."""
        delays: Rows = self._delays.take(self._rows.take(ends) + nodes)
        beyond = np.flatnonzero(delays < 0)
        for end in np.unique(ends[beyond]).tolist():
            if end not in self._whole:
                self._whole[end] = delays_to(self._world, end)
            its = beyond[ends[beyond] == end]
            delays[its] = self._whole[end][nodes[its]]
        return delays
