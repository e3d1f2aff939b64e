"""The messages between neighbours on a circuit. Times are readings of the cluster clock, in microseconds."""

from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.protocol.messages import BookRoute, LinkMessage


@mypyc_attr(acyclic=True)
class BookCircuit(BookRoute):
    """Opens a circuit. Where memories are short, the lowest `rank` comes first.

    An `urgent` one runs until a node says that it has no room. Any other waits until all have said that they have.
    """

    def __init__(
        self, circuit: i64, table_id: i64, table: bytes, start: i64, rank: i64, bases: bytes, urgent: bool,
        payload: bytes,
    ) -> None:  # fmt: skip
        super().__init__(circuit, table_id, table, start, urgent, payload)
        self.rank: Final = rank
        self.bases: Final = bases  # in which the ends of a `measure` circuit measure, a byte each

    def claimant(self) -> i64:
        return self.identity


@mypyc_attr(acyclic=True)
class CircuitMessage(LinkMessage):
    def __init__(self, circuit: i64, attempt: i64) -> None:
        self.circuit: Final = circuit
        self.attempt: Final = attempt  # a try on our link


@mypyc_attr(acyclic=True)
class CircuitHerald(CircuitMessage):
    """My side of our link loaded so many tries at one tick, numbered from `attempt` on."""

    def __init__(self, circuit: i64, attempt: i64, count: i64) -> None:
        super().__init__(circuit, attempt)
        self.count: Final = count


@mypyc_attr(acyclic=True)
class EndLease:
    """An end's lease on the half in its try. Only the sequencer's names the pair and its request."""

    def __init__(self, attempt: i64, expiry: i64, pair: i64, request: i64) -> None:
        self.attempt: Final = attempt
        self.expiry: Final = expiry
        self.pair: Final = pair
        self.request: Final = request


@mypyc_attr(acyclic=True)
class SwapResult(CircuitMessage):
    """The half in this try is entangled with one at the place `far`. If that end has leased it, this is the commit.

    It says all that is known from there to here, so the one that reaches furthest replaces all others.
    """

    def __init__(
        self, circuit: i64, attempt: i64, far: i64, correction: i64, stored: i64, oldest: i64, far_loaded: i64,
        at_sequencer: i64, at_follower: i64, lease: EndLease | None,
    ) -> None:  # fmt: skip
        super().__init__(circuit, attempt)
        self.far: Final = far
        self.correction: Final = correction
        self.stored: Final = stored  # storage time of the halves that have been swapped or measured
        self.oldest: Final = oldest  # the earliest load
        self.far_loaded: Final = far_loaded
        # By when each end can have heard of all its swaps and of the lease.
        self.at_sequencer: Final = at_sequencer
        self.at_follower: Final = at_follower
        self.lease: Final = lease


@mypyc_attr(acyclic=True)
class SegmentLost(CircuitMessage):
    """The segment in this try will never be part of a pair, so the half at its end is free."""


@mypyc_attr(acyclic=True)
class Room(CircuitMessage):
    """Whether the sender, and every node behind it, has room for the circuit. The latest `serial` counts.

    One that comes from the sequencer's side also has the circuit's present rank.
    """

    def __init__(self, circuit: i64, serial: i64, clear: bool, rank: i64) -> None:
        super().__init__(circuit, 0)
        self.serial: Final = serial
        self.clear: Final = clear
        self.rank: Final = rank


@mypyc_attr(acyclic=True)
class ClearRelays(CircuitMessage):
    """A policy asks so many relays, from the receiver on, to discard the halves that they have not swapped."""

    def __init__(self, circuit: i64, relays: i64) -> None:
        super().__init__(circuit, 0)
        self.relays: Final = relays
