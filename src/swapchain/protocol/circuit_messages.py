"""The messages between neighbours on a circuit. Times are readings of the cluster clock, in microseconds."""

from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.protocol.messages import BookRoute, LinkMessage


@mypyc_attr(acyclic=True)
class BookCircuit(BookRoute):
    """Books a circuit. Where memories are short, the lowest `seniority` comes first."""

    def __init__(
        self, circuit: i64, table_id: i64, table: bytes, start: i64, seniority: i64, bases: bytes, urgent: bool,
        payload: bytes,
    ) -> None:  # fmt: skip
        super().__init__(circuit, table_id, table, start, urgent, payload)
        self.seniority: Final = seniority
        self.bases: Final = bases  # in which the ends of a `measure` circuit measure, a byte each

    def claimant(self) -> i64:
        return self.seniority


@mypyc_attr(acyclic=True)
class CircuitMessage(LinkMessage):
    def __init__(self, circuit: i64, attempt: i64) -> None:
        self.circuit: Final = circuit
        self.attempt: Final = attempt  # a try on our link


@mypyc_attr(acyclic=True)
class CircuitHerald(CircuitMessage):
    """My side of our link loaded so many tries at one tick, numbered from `attempt` on."""

    def __init__(self, circuit: i64, attempt: i64, count: i64, sent: i64) -> None:
        super().__init__(circuit, attempt)
        self.count: Final = count
        self.sent: Final = sent


@mypyc_attr(acyclic=True)
class LinkClaim(CircuitMessage):
    """I have claimed the pair in the try `link_attempt` of our link's `batch`. It is now the circuit's try."""

    def __init__(self, circuit: i64, attempt: i64, batch: i64, link_attempt: i64) -> None:
        super().__init__(circuit, attempt)
        self.batch: Final = batch
        self.link_attempt: Final = link_attempt


@mypyc_attr(acyclic=True)
class PairsWanted(CircuitMessage):
    """So many pairs wait at a pooled circuit's sequencer. The next one's priority is in thousandths."""

    def __init__(self, circuit: i64, pairs: i64, priority: i64, serial: i64) -> None:
        super().__init__(circuit, 0)
        self.pairs: Final = pairs
        self.priority: Final = priority
        self.serial: Final = serial  # the time since the circuit's start, but never twice the same


@mypyc_attr(acyclic=True)
class EndLease:
    """An end's lease on the half in its try. Only the sequencer's names the pair and its request."""

    def __init__(self, attempt: i64, expiry: i64, pair: i64, request: i64) -> None:
        self.attempt: Final = attempt
        self.expiry: Final = expiry
        self.pair: Final = pair
        self.request: Final = request


@mypyc_attr(acyclic=True)
class Losses:
    """Minus the logarithms of three Pauli eigenvalues, in the units of `circuit/losses.py`."""

    def __init__(self, x: i64, y: i64, z: i64) -> None:
        self.x: Final = x
        self.y: Final = y
        self.z: Final = z

    def plus(self, other: "Losses") -> "Losses":
        return Losses(self.x + other.x, self.y + other.y, self.z + other.z)

    def minus(self, other: "Losses") -> "Losses":
        return Losses(self.x - other.x, self.y - other.y, self.z - other.z)


@mypyc_attr(acyclic=True)
class SwapResult(CircuitMessage):
    """The half in this try is entangled with one at the place `far`. If that end has leased it, this is the commit.

    It says all that is known from there to here, so the one that reaches furthest replaces all others.
    """

    def __init__(
        self, circuit: i64, attempt: i64, far: i64, correction: i64, stored: i64, oldest: i64, far_loaded: i64,
        at_sequencer: i64, at_follower: i64, lease: EndLease | None, losses: Losses | None = None,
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
        self.losses: Final = losses  # from there to the sender, if the circuit may purify

    def reaches_further(self, far: i64, lease: EndLease | None, place: i64) -> bool:
        """Than a segment that is known to reach from this place to `far`."""
        beyond = self.far < far if far < place else self.far > far
        return beyond or (self.lease is not None and lease is None)


@mypyc_attr(acyclic=True)
class SegmentLost(CircuitMessage):
    """The segment in this try will never be part of a pair, so the half at its end is free."""


@mypyc_attr(acyclic=True)
class ClearRelays(CircuitMessage):
    """A policy asks so many relays, from the receiver on, to discard the halves that they have not swapped."""

    def __init__(self, circuit: i64, relays: i64) -> None:
        super().__init__(circuit, 0)
        self.relays: Final = relays


@mypyc_attr(acyclic=True)
class PurifyStep(CircuitMessage):
    """The node at the place `leader` has purified the segment in this try with that in `spent`. Both reach `partner`.

    The partner makes the same `rotation`, and its bit must be `bit`. The correction then changes by `turn`.
    The losses lack only the partner's storage.
    """

    def __init__(
        self, circuit: i64, attempt: i64, spent: i64, leader: i64, partner: i64, number: i64, bit: i64, turn: i64,
        kept_losses: Losses, spent_losses: Losses, rotation: i64,
    ) -> None:  # fmt: skip
        super().__init__(circuit, attempt)
        self.spent: Final = spent
        self.leader: Final = leader
        self.partner: Final = partner
        self.number: Final = number  # among the steps of the leader's half
        self.bit: Final = bit
        self.turn: Final = turn
        self.kept_losses: Final = kept_losses
        self.spent_losses: Final = spent_losses
        self.rotation: Final = rotation

    def on_tries(self, kept: i64, spent: i64) -> "PurifyStep":
        return PurifyStep(
            self.circuit, kept, spent, self.leader, self.partner, self.number, self.bit, self.turn, self.kept_losses,
            self.spent_losses, self.rotation,
        )  # fmt: skip


@mypyc_attr(acyclic=True)
class Purified(CircuitMessage):
    """The answer to a `PurifyStep` whose bits agreed, with what it did to the kept segment's losses."""

    def __init__(self, circuit: i64, attempt: i64, leader: i64, number: i64, change: Losses) -> None:
        super().__init__(circuit, attempt)
        self.leader: Final = leader
        self.number: Final = number
        self.change: Final = change

    def on_try(self, kept: i64) -> "Purified":
        return Purified(self.circuit, kept, self.leader, self.number, self.change)
