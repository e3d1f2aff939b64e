"""Shares a route's memories among a circuit's halves, each by the memory time that it takes for one pair."""

from math import ceil, fsum, sqrt
from typing import Final

from swapchain.planning.circuits.timing import CircuitTiming

MOST_MEMORIES: Final = 1024  # for one half: its slots and its successes share the 16 bits of a try's number
_HEADROOM: Final = 0.7  # times the root of what a half needs on average


def share_memories(timing: CircuitTiming, share: float) -> list[int]:
    """For each half, the memories that it may take if the circuit may have this share of its fullest node."""
    network, hops = timing.network, timing.hops
    times = [cycle * timing.used[half // 2] for half, cycle in enumerate(timing.cycles)]
    sizes = [network.memories[hops[0].span.near], *[network.memories[hop.span.far] for hop in hops]]
    rate = share * min([size / fsum(times[max(2 * at - 1, 0) : 2 * at + 1]) for at, size in enumerate(sizes)])
    memories = [
        min(ceil(rate * time + _HEADROOM * sqrt(rate * time) - 0.5), MOST_MEMORIES) or 1 for time in times
    ]
    memories[0], memories[-1] = min(memories[0], sizes[0]), min(memories[-1], sizes[-1])
    for at in range(1, len(hops)):
        left, right = 2 * at - 1, 2 * at
        if memories[left] + memories[right] > sizes[at]:
            fair = round(sizes[at] * times[left] / (times[left] + times[right]))
            memories[left] = min(max(fair, 1), sizes[at] - 1, MOST_MEMORIES)
            memories[right] = min(sizes[at] - memories[left], MOST_MEMORIES)
    return memories


def all_memories(timing: CircuitTiming) -> list[int]:
    """Every node's memories, split evenly between its sides."""
    network = timing.network
    relays = [network.widest(node) for node in timing.nodes[1:-1] for _ in range(2)]
    return [
        min(most, MOST_MEMORIES)
        for most in (network.memories[timing.nodes[0]], *relays, network.memories[timing.nodes[-1]])
    ]
