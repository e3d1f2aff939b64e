"""Under `up`, shards that no link ties together keep about the same time, as their nodes would on one machine.

A shard that starts again goes on from the latest time of any, so a lead would be skipped against deadlines.
"""

from typing import Final

from swapchain.planning.network import Network

_LEAD: Final = 1.0  # wall seconds, at the other's speed; more than the age of a census
_SLOWER: Final = 0.5  # so that a lead shrinks, and yet the sites that are ahead go on serving


def group_of(network: Network, placement: list[int], shard: int) -> int:
    """The first node of all the shards that this one has links to, also by way of others."""
    near: dict[int, set[int]] = {}
    for node, spans in enumerate(network.spans if placement else ()):
        near.setdefault(placement[node], set()).update(placement[far] for far in spans)
    tied, more = {shard}, {shard}
    while more := {far for each in more for far in near.get(each, ())} - tied:
        tied |= more
    return next((node for node, its in enumerate(placement) if its in tied), 0)


def horizon(reached: int, speed: float) -> int:
    """Beyond this time, others slow down for a shard that has got so far."""
    return reached + int(_LEAD * speed * 1e6)


def slowed(speed: float, time: int, group: int, hindmost: tuple[int, float, int]) -> float:
    """The speed for a shard at this time, given the horizon, the speed and the group of the hindmost."""
    until, pace, its_group = hindmost
    return min(speed, _SLOWER * pace) if time > until and its_group != group else speed
