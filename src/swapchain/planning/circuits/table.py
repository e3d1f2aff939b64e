"""A circuit's table: all that the nodes of a route need to know to run it. It travels with the booking.

Times are microseconds. Node 0 is the end that plans, and link i joins node i, on its left, to node i + 1.
"""

from msgspec import Struct, msgpack


class CircuitLink(Struct, array_like=True, frozen=True):
    """At each tick a side tries on the first slots, as many as it has memories free for, up to `width`."""

    period: int
    width: int
    left: int  # the memories that the link may take at its left node
    right: int
    start: int = 0  # of its tries, after the circuit's start


class Pooling(Struct, array_like=True, frozen=True):
    """The terms of a circuit that is given its links' own pairs."""

    longest: int  # the age beyond which it has no use for one
    stock_age: int  # and that beyond which a stock should not keep one for the next circuit like it
    pairs: int  # that it was planned for
    link_pairs: int  # that one of them takes on a link, as swaps fail
    pair_time: int  # between two of them


class CircuitTable(Struct, array_like=True, frozen=True):
    nodes: tuple[int, ...]
    links: tuple[CircuitLink, ...]
    reaches: tuple[tuple[int, int], ...]  # for each node, the two places that it joins in the nesting tree
    cutoff: int  # a relay discards a segment whose oldest link is older than this
    grade: int
    hold: int
    confirms: tuple[int, int]  # the delays of a confirm from node 0, and to it
    state: tuple[float, float, float]  # a pair's eigenvalues, before any storage
    min_werner: float  # a pair's Werner value must be at least this until the end of its hold
    lead: int  # the booking must leave this long before the start
    length: int  # links try for so long, each from its own start
    drain: int  # after which relays go on swapping for so long
    lending: int = 0  # a relay may move so many memories to the side on which it holds fewer halves
    booked: tuple[
        int, ...
    ] = ()  # at each node. The circuit gets its other memories while nobody has booked them
    weight: float = 1.0  # circuits divide a node's memories in proportion to this
    stages: tuple[
        tuple[int, int, int], ...
    ] = ()  # two places that purify, and their rounds; shorter ones first
    hasty: bool = False  # the sequencer does not wait for the far lease, however long its memories last
    slowed: tuple[tuple[int, int, int], ...] = ()  # the route's `ExtraDelays`, which the times allow for
    lifetimes: tuple[int, ...] = ()  # if any, each node treats its memories as if they lasted only so long
    pooling: Pooling | None = None
    window: tuple[int, int] = (-1, -1)  # the stages of the schedule that it was planned for, if they matter
    fewest: tuple[
        int, ...
    ] = ()  # if any, for each node: with fewer memories its purification seldom succeeds
    rotations: tuple[tuple[int, ...], ...] = ()  # for each of the `stages`, the rotation of each round
    switchable: bool = False  # its relay may close it, to have it booked with or without pooling

    def rounds(self, place: int, far: int) -> list[tuple[int, int]]:
        """The partner and the rotation of each round in turn, for a node's half on the link to `far`."""
        return [
            (low + high - place, rotation)
            for (low, high, _), rotations in zip(self.stages, self.rotations, strict=True)
            if place == (low if place < far else high)
            for rotation in rotations
        ]

    def memories(self, place: int) -> int:
        """The most that the circuit takes at a node."""
        left = self.links[place - 1].right if place else 0
        return left + (self.links[place].left if place < len(self.links) else 0)


encode = msgpack.Encoder().encode
decode = msgpack.Decoder(CircuitTable).decode
