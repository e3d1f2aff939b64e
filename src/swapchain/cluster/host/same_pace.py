"""Under `up`, machines that no link ties together keep about the same time, as their nodes would on one machine.

A host that starts again goes on from the latest time of any machine, so a lead would be skipped against deadlines.
"""

from collections.abc import Iterable
from typing import Final

from swapchain.planning.network import Network

_LEAD: Final = 1.0  # wall seconds, at the other's speed; more than the age of a heartbeat
_SLOWER: Final = 0.5  # so that a lead shrinks, and yet the sites that are ahead go on serving


def untied(network: Network, placement: list[int], rank: int) -> set[int]:
    """The machines with nodes that this one has no link to, not even by way of others."""
    links = {(placement[node], placement[far]) for node, spans in enumerate(network.spans) for far in spans}
    tied = {rank}
    while more := {far for near, far in links if near in tied} - tied:
        tied |= more
    return set(placement) - tied


def slowed(speed: float, time: int, others: Iterable[tuple[int, float]]) -> float:
    """The speed for a machine at this time, given the time and the speed of each of the others."""
    return min([speed, *(_SLOWER * pace for reached, pace in others if time > reached + _LEAD * pace * 1e6)])
