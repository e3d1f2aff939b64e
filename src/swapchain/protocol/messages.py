"""The messages between neighbours. Times are readings of the cluster clock, in microseconds."""

from typing import Final

from librt.strings import BytesWriter, read_u16_le, write_u16_le
from mypy_extensions import i64, mypyc_attr


@mypyc_attr(acyclic=True)
class Event:
    """What a node's queue holds: a message or a timer."""

    def fall_due(self, now: i64) -> None:
        """For a timer. A message goes to `RelayNode.receive`."""
        raise NotImplementedError


@mypyc_attr(acyclic=True)
class LinkMessage(Event):
    """Never changed once it is sent."""


@mypyc_attr(acyclic=True)
class BookRoute(LinkMessage):
    """Asks each node of a route in turn to take part in a chain or a circuit."""

    def __init__(
        self, identity: i64, table_id: i64, table: bytes, start: i64, urgent: bool, payload: bytes
    ) -> None:
        self.identity: Final = identity
        self.table_id: Final = table_id  # the first chain or circuit that had this table
        self.table: Final = table  # a node reads it only if `table_id` is new to it
        self.start: Final = start
        self.payload: Final = payload  # a ledger update or empty; goes on even if the booking is declined
        self.urgent: Final = urgent  # its request has waited long, so it may overbook

    def claimant(self) -> i64:
        """What stays the same when a declined booking is sent again, so that a node can hold a start for it."""
        raise NotImplementedError


@mypyc_attr(acyclic=True, free_list_len=1)
class Book(BookRoute):
    """Books a chain. Its table is a timetable."""

    def __init__(
        self, chain: i64, table_id: i64, table: bytes, start: i64, expiry: i64, request: i64, urgent: bool,
        payload: bytes, level: i64,
    ) -> None:  # fmt: skip
        super().__init__(chain, table_id, table, start, urgent, payload)
        self.expiry: Final = expiry
        self.request: Final = request
        self.level: Final = level  # of its priority

    def claimant(self) -> i64:
        return self.request


@mypyc_attr(acyclic=True, free_list_len=1)
class Herald(LinkMessage):
    """My side of our link loaded so many memories in this round."""

    def __init__(self, chain: i64, round: i64, count: i64, leased: bool) -> None:
        self.chain: Final = chain
        self.round: Final = round
        self.count: Final = count
        self.leased: Final = leased  # the sender is an end, and this is also its lease on all those tries


@mypyc_attr(acyclic=True, free_list_len=1)
class Lease(LinkMessage):
    """One end's lease, with the results of every swap that it has passed. Past its commit point, it is the commit."""

    def __init__(self, chain: i64, attempt: i64, correction: i64, stored: i64, origin: i64) -> None:
        self.chain: Final = chain
        self.attempt: Final = attempt  # the try that the sender used on our link
        self.correction: Final = correction
        self.stored: Final = stored  # storage time so far, for the fidelity
        self.origin: Final = origin  # the try of the end whose lease it is


@mypyc_attr(acyclic=True, free_list_len=1)
class Abort(LinkMessage):
    """Some node will never contribute to this chain, so no commit can exist. To a circuit it says only: close."""

    def __init__(self, chain: i64, cause: i64, hint: i64, usual: i64 = 0) -> None:
        self.chain: Final = chain
        self.cause: Final = cause
        self.hint: Final = hint  # if the booking was declined: a start that would have suited
        self.usual: Final = usual  # and the usual level of priority at that node, if they differ there


@mypyc_attr(acyclic=True)
class Ping(LinkMessage):
    def __init__(
        self, sent: i64, echo: bool, restarted: bool = False, asked: i64 = 0, slowed: i64 = 0
    ) -> None:
        self.sent: Final = sent
        self.asked: Final = asked  # when the ping was sent that an echo answers
        self.slowed: Final = (
            slowed  # by so much the sender finds the receiver's messages later than the map says
        )
        self.echo: Final = echo
        self.restarted: Final = restarted  # the sender has forgotten its chains


@mypyc_attr(acyclic=True)
class LossReport(LinkMessage):
    """Your messages from this number on, so many of them, were lost. With none, it only warns of loss nearby."""

    def __init__(self, first: i64, count: i64, hops: i64) -> None:
        self.first: Final = first
        self.count: Final = count
        self.hops: Final = hops  # how much further the warning goes


@mypyc_attr(acyclic=True, free_list_len=1)
class Routed(LinkMessage):
    """Carries a peer message to an endpoint, or is a probe. It is at `place` on its path, which ends at `last`."""

    def __init__(self, body: bytes, place: i64, last: i64, suspect: bool) -> None:
        self.body: Final = body  # the route's node numbers, two bytes each, and then the peer message
        self.place: Final = place
        self.last: Final = last
        self.suspect: Final = suspect  # the sender has had no answer, so each node checks its next link

    @property
    def payload(self) -> bytes:
        return self.body[2 * self.last + 2 :]

    def node(self, place: i64) -> i64:
        return i64(read_u16_le(self.body, 2 * place))

    def path_to_next(self) -> tuple[int, ...]:
        return tuple([self.node(place) for place in range(self.place + 2)])

    def passed_on(self) -> "Routed":
        return Routed(self.body, self.place + 1, self.last, self.suspect)


def route_along(path: tuple[int, ...], payload: bytes, suspect: bool = False, place: int = 0) -> Routed:
    body = BytesWriter()
    for node in path:
        write_u16_le(body, node)
    body.write(payload)
    return Routed(body.getvalue(), place, len(path) - 1, suspect)
