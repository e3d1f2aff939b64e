"""Gives each core of a machine a district of the map, so that most datagrams never leave their core's cache."""

from array import array
from collections.abc import Iterable, Sequence
from itertools import accumulate

import pymetis

from swapchain.cluster.clock import _dispatch
from swapchain.planning.network import Network

_SITE, _RELAY = 4, 1  # their work, roughly. The districts' borders soon move to where the real work puts them


def home_cores(network: Network, nodes: Sequence[int], cores: int) -> dict[int, int]:
    """The core on which each of this machine's nodes starts, in the order in which they get their places.

    That is one district after another. So the shared memory of a node's neighbours lies in few pages, and two cores
    seldom write to the same cache line.
    """
    starts, links = _links(network, nodes)
    homes: Iterable[int] = range(len(nodes))
    if 1 < cores < len(nodes) and links:
        weights = [_SITE if network.is_endpoint[node] else _RELAY for node in nodes]
        homes = pymetis.part_graph(cores, pymetis.CSRAdjacency(starts, links), vweights=weights).vertex_part
    return {node: home for home, node in sorted(zip(homes, nodes, strict=True))}


def arrange_cores(network: Network, homes: dict[int, int]) -> None:
    """Tell the dispatcher the `home_cores`."""
    starts, links = _links(network, list(homes))
    table = array("i", [len(starts) + start for start in starts] + links)
    _dispatch.arrange(array("i", homes.values()).tobytes(), table.tobytes())


def _links(network: Network, nodes: Sequence[int]) -> tuple[list[int], list[int]]:
    """Where each node's neighbours start in the second list, which has their indexes among `nodes`."""
    indexes = {node: index for index, node in enumerate(nodes)}
    near = [[indexes[far] for far in network.spans[node] if far in indexes] for node in nodes]
    return list(accumulate(map(len, near), initial=0)), [index for each in near for index in each]
