"""Peer messages, which go to a distant endpoint as bytes that the relays on the way do not read.

A message is a byte for its kind, then its numbers in eight bytes each, then any parts that vary in length.
"""

from typing import Final

from librt.strings import BytesWriter, read_i8, read_i64_le, write_i64_le
from mypy_extensions import i64, mypyc_attr

from swapchain.formats.entries import CONFIRMED
from swapchain.protocol.messages import Routed

UPDATE_KIND: Final = 0
_CONFIRM: Final = 1
_LINK_DOWN: Final = 2
_QUERY: Final = 3
_POLL: Final = 4
_WATERMARK: Final = 5
_LINK_UP: Final = 6
_SURCHARGE: Final = 7
_IDLE_CHECK: Final = 8
_FOR_PROGRAMS: Final = 32

_FROM_RELAY: Final = 1  # the flags of a confirm
_ASKS: Final = 2


@mypyc_attr(acyclic=True)
class PeerMessage:
    def write(self, out: BytesWriter) -> None:
        raise NotImplementedError


@mypyc_attr(acyclic=True, free_list_len=1)
class Confirm(PeerMessage):
    """The sender has the commit, and here it is. One that is `from_relay` is only a second commit, with no request."""

    def __init__(
        self, holder: i64, attempt: i64, far_attempt: i64, pair: i64, request: i64, grade: i64, expiry: i64,
        correction: i64, stored: i64, asks: bool, from_relay: bool,
    ) -> None:  # fmt: skip
        self.holder: Final = holder  # the chain or circuit
        self.attempt: Final = attempt  # the try that holds the receiver's half
        self.far_attempt: Final = far_attempt  # and the other end's
        self.pair: Final = pair
        self.request: Final = request
        self.grade: Final = grade  # this and the next three are the pair's `Terms`
        self.expiry: Final = expiry
        self.correction: Final = correction
        self.stored: Final = stored
        self.asks: Final = asks  # for a confirm in return
        self.from_relay: Final = from_relay

    def write(self, out: BytesWriter) -> None:
        flags = i64(self.asks) * _ASKS | i64(self.from_relay) * _FROM_RELAY
        out.append(_CONFIRM)
        write_i64_le(out, self.holder)
        write_i64_le(out, self.attempt << 24 | self.far_attempt << 8 | self.grade << 3 | flags)
        write_i64_le(out, self.pair)
        write_i64_le(out, self.request)
        write_i64_le(out, self.expiry)
        write_i64_le(out, self.stored << 2 | self.correction)


@mypyc_attr(acyclic=True)
class LinkDown(PeerMessage):
    """The last link of this path, which leads from the receiver, is down or, if it has `recovered`, works."""

    def __init__(
        self, path: tuple[int, ...], recovered: bool = False, slowed: tuple[int, int] = (0, 0)
    ) -> None:
        self.path = path
        self.recovered = recovered
        self.slowed = slowed  # its extra delays, along the path and back

    def write(self, out: BytesWriter) -> None:
        out.append(_LINK_UP if self.recovered else _LINK_DOWN)
        for number in [*self.slowed, *self.path]:
            write_i64_le(out, number)


@mypyc_attr(acyclic=True)
class Query(PeerMessage):
    """The sender has leased its half, and its commit is overdue. An end that has the commit answers with a confirm."""

    def __init__(self, chain: int) -> None:
        self.chain = chain

    def write(self, out: BytesWriter) -> None:
        out.append(_QUERY)
        write_i64_le(out, self.chain)


@mypyc_attr(acyclic=True)
class Poll(PeerMessage):
    """The sequencer asks the follower for a `Watermark`."""

    def write(self, out: BytesWriter) -> None:
        out.append(_POLL)


@mypyc_attr(acyclic=True)
class Watermark(PeerMessage):
    """The follower's stream reports, in its first `length` entries, every pair that opened there before `time`."""

    def __init__(self, time: int, length: int) -> None:
        self.time = time
        self.length = length

    def write(self, out: BytesWriter) -> None:
        out.append(_WATERMARK)
        write_i64_le(out, self.time)
        write_i64_le(out, self.length)


@mypyc_attr(acyclic=True)
class Surcharge(PeerMessage):
    """How much dearer the sender's memory time is than an idle node's."""

    def __init__(self, thousandths: int) -> None:
        self.thousandths = thousandths

    def write(self, out: BytesWriter) -> None:
        out.append(_SURCHARGE)
        write_i64_le(out, self.thousandths)


@mypyc_attr(acyclic=True)
class IdleCheck(PeerMessage):
    """Goes along a route to the peer and back, as a suspect message. A busy node marks it.

    If the two sites have no request open, whatever is still booked between them is left over, and makes no node busy.
    """

    def __init__(self, peer: int, none_open: bool, busy: bool) -> None:
        self.peer, self.none_open, self.busy = peer, none_open, busy

    def write(self, out: BytesWriter) -> None:
        out.append(_IDLE_CHECK)
        write_i64_le(out, self.peer << 2 | int(self.none_open) << 1 | int(self.busy))


@mypyc_attr(acyclic=True)
class ForPrograms(PeerMessage):
    """From one site's gateway to another's. The protocol only carries it."""

    def __init__(self, data: bytes) -> None:
        self.data = data

    def write(self, out: BytesWriter) -> None:
        out.append(_FOR_PROGRAMS)
        out.write(self.data)


def encode_peer_message(message: PeerMessage) -> bytes:
    out = BytesWriter()
    message.write(out)
    return out.getvalue()


def is_needed_confirm(routed: Routed) -> bool:
    """Whether it is a `confirmed` pair's, without which the receiver cannot open the pair."""
    return (
        _is_of_kind(routed, _CONFIRM) and _grade(read_i64_le(routed.body, 2 * routed.last + 11)) == CONFIRMED
    )


def _grade(head: i64) -> i64:
    return head >> 3 & 0x1F


def idle_check_in(routed: Routed) -> IdleCheck | None:
    check = decode_short_message(routed.payload) if _is_of_kind(routed, _IDLE_CHECK) else None
    return check if isinstance(check, IdleCheck) else None


def _is_of_kind(routed: Routed, kind: i64) -> bool:
    """With that grade and the idle checks, all that a relay reads of the messages that it carries."""
    at = 2 * routed.last + 2
    return at < len(routed.body) and i64(read_i8(routed.body, at)) == kind


def decode_short_message(data: bytes) -> PeerMessage:
    """Any kind but a `LedgerUpdate`."""
    kind = read_i8(data, 0)
    if kind == _CONFIRM:
        head, result = number_at(data, 1), number_at(data, 5)
        return Confirm(
            number_at(data, 0), head >> 24, head >> 8 & 0xFFFF, number_at(data, 2), number_at(data, 3),
            _grade(head), number_at(data, 4), result & 3, result >> 2,
            head & _ASKS != 0, head & _FROM_RELAY != 0,
        )  # fmt: skip
    if kind in (_LINK_DOWN, _LINK_UP):
        path = tuple([int(number_at(data, place)) for place in range(2, len(data) // 8)])
        return LinkDown(path, kind == _LINK_UP, (number_at(data, 0), number_at(data, 1)))
    if kind == _QUERY:
        return Query(number_at(data, 0))
    if kind == _SURCHARGE:
        return Surcharge(number_at(data, 0))
    if kind == _IDLE_CHECK:
        head = number_at(data, 0)
        return IdleCheck(head >> 2, head & 2 != 0, head & 1 != 0)
    if kind == _POLL:
        return Poll()
    if kind == _WATERMARK:
        return Watermark(number_at(data, 0), number_at(data, 1))
    if kind == _FOR_PROGRAMS:
        return ForPrograms(data[1:])
    raise ValueError(f"no peer message is of kind {kind}")


def number_at(data: bytes, place: i64) -> i64:
    return read_i64_le(data, 1 + 8 * place)
