"""Gives each core of a machine a district of the map, so that most datagrams never leave their core's cache."""

from array import array
from itertools import accumulate

import pymetis

from swapchain.cluster.clock import _dispatch
from swapchain.planning.network import Network

_SITE, _RELAY = 4, 1  # their work, roughly. The districts' borders soon move to where the real work puts them


def arrange_cores(network: Network, places: dict[int, int], cores: int) -> None:
    """`places` are of this machine's nodes."""
    near = [[places[far] for far in network.spans[node] if far in places] for node in places]
    starts, links = list(accumulate(map(len, near), initial=0)), [place for each in near for place in each]
    homes = list(range(len(places)))
    if 1 < cores < len(places) and links:
        weights = [_SITE if network.is_endpoint[node] else _RELAY for node in places]
        homes = pymetis.part_graph(cores, pymetis.CSRAdjacency(starts, links), vweights=weights).vertex_part
    table = array("i", [len(starts) + start for start in starts] + links)
    _dispatch.arrange(array("i", homes).tobytes(), table.tobytes())
