"""What endpoints are sent from afar, as bytes that the relays on the way do not read.

Mail is a byte for its kind, then its numbers in eight bytes each, then any parts that vary in length.
"""

from typing import Final

from librt.strings import BytesWriter, read_i8, read_i64_le, read_u32_le, write_i64_le, write_u32_le
from msgspec import msgpack
from mypy_extensions import i64, mypyc_attr, u32

from swapchain.protocol.ledger_messages import Repair
from swapchain.protocol.messages import Post
from swapchain.protocol.packed import Packed

_LETTER: Final = 0
_CONFIRM: Final = 1
_BLOCKED: Final = 2
_QUERY: Final = 3
_POLL: Final = 4
_WATERMARK: Final = 5
_UNBLOCKED: Final = 6
_SURCHARGE: Final = 7

_LETTER_NUMBERS: Final = 7
_encode_repair: Final = msgpack.Encoder().encode
_decode_repair: Final = msgpack.Decoder(Repair).decode


@mypyc_attr(acyclic=True)
class Mail:
    def write(self, out: BytesWriter) -> None:
        raise NotImplementedError


@mypyc_attr(acyclic=True, free_list_len=1)
class Letter(Mail):
    """Keeps the two copies of a ledger equal."""

    def __init__(
        self, boot: int, to_boot: int, number: int, stage: int, copy: int, first: int, entries: list[Packed],
        repair: Repair | None, urgent: bool, again: bool, backlog: int,
    ) -> None:  # fmt: skip
        self.boot = boot  # the sender's start time
        self.to_boot = to_boot  # the receiver's, as far as the sender knows
        self.number = number  # counts the sender's letters, so that a duplicate is not answered again
        self.stage = stage  # how far the sender has reconciled
        self.copy = copy  # how much of the receiver's stream is on the sender's disk
        self.first = first
        self.entries = entries  # of the sender's stream, and on its disk
        self.repair = repair
        self.urgent = urgent  # someone is waiting for the answer
        self.again = again  # the sender has waited in vain
        self.backlog = backlog  # how long requests wait for a chain at the sender

    def write(self, out: BytesWriter) -> None:
        out.append(_LETTER)
        write_i64_le(out, len(self.entries) << 4 | self.stage << 2 | int(self.urgent) << 1 | int(self.again))
        write_i64_le(out, self.boot)
        write_i64_le(out, self.to_boot)
        write_i64_le(out, self.number)
        write_i64_le(out, self.copy)
        write_i64_le(out, self.first)
        write_i64_le(out, self.backlog)
        for entry in self.entries:
            write_i64_le(out, entry.request)
            write_i64_le(out, entry.chain)
            write_u32_le(out, u32(len(entry.data)))
            out.write(entry.data)
        if self.repair is not None:
            out.write(_encode_repair(self.repair))


@mypyc_attr(acyclic=True, free_list_len=1)
class Confirm(Mail):
    """The sender has the commit, and here it is. One that is `from_relay` is only a second commit."""

    def __init__(
        self,
        chain: int,
        correction: int,
        stored: int,
        attempt: int,
        far_attempt: int,
        from_relay: bool = False,
    ) -> None:
        self.chain = chain
        self.correction = correction
        self.stored = stored
        self.attempt = attempt  # the try that holds the receiver's half
        self.far_attempt = far_attempt  # and the other end's
        self.from_relay = from_relay

    def write(self, out: BytesWriter) -> None:
        out.append(_CONFIRM)
        write_i64_le(out, self.chain)
        write_i64_le(out, self.stored << 2 | self.correction)
        write_i64_le(out, self.attempt << 17 | self.far_attempt << 1 | int(self.from_relay))


@mypyc_attr(acyclic=True)
class Blocked(Mail):
    """The last link of this path, which leads from the receiver, is down or, if it is `over`, works again."""

    def __init__(self, path: tuple[int, ...], over: bool = False) -> None:
        self.path = path
        self.over = over

    def write(self, out: BytesWriter) -> None:
        out.append(_UNBLOCKED if self.over else _BLOCKED)
        for node in self.path:
            write_i64_le(out, node)


@mypyc_attr(acyclic=True)
class Query(Mail):
    """The sender has leased its half and has not heard enough. An end that has the commit answers with a confirm."""

    def __init__(self, chain: int) -> None:
        self.chain = chain

    def write(self, out: BytesWriter) -> None:
        out.append(_QUERY)
        write_i64_le(out, self.chain)


@mypyc_attr(acyclic=True)
class Poll(Mail):
    """The sequencer asks the follower for a `Watermark`."""

    def write(self, out: BytesWriter) -> None:
        out.append(_POLL)


@mypyc_attr(acyclic=True)
class Watermark(Mail):
    """The follower's stream reports, in its first `length` entries, every pair that opened there before `time`."""

    def __init__(self, time: int, length: int) -> None:
        self.time = time
        self.length = length

    def write(self, out: BytesWriter) -> None:
        out.append(_WATERMARK)
        write_i64_le(out, self.time)
        write_i64_le(out, self.length)


@mypyc_attr(acyclic=True)
class Surcharge(Mail):
    """How much dearer the sender's memory time is than an idle node's."""

    def __init__(self, thousandths: int) -> None:
        self.thousandths = thousandths

    def write(self, out: BytesWriter) -> None:
        out.append(_SURCHARGE)
        write_i64_le(out, self.thousandths)


def encode_mail(mail: Mail) -> bytes:
    out = BytesWriter()
    mail.write(out)
    return out.getvalue()


def is_confirm(post: Post) -> bool:
    """The one thing that a relay reads of the mail that it carries."""
    at = 2 * post.last + 2
    return at < len(post.body) and read_i8(post.body, at) == _CONFIRM


def decode_mail(data: bytes) -> Mail:
    kind = read_i8(data, 0)
    if kind == _LETTER:
        return _decode_letter(data)
    if kind == _CONFIRM:
        result, tries = _number(data, 1), _number(data, 2)
        return Confirm(
            _number(data, 0), result & 3, result >> 2, tries >> 17, tries >> 1 & 0xFFFF, tries & 1 != 0
        )
    if kind in (_BLOCKED, _UNBLOCKED):
        path = tuple([int(_number(data, place)) for place in range(len(data) // 8)])
        return Blocked(path, kind == _UNBLOCKED)
    if kind == _QUERY:
        return Query(_number(data, 0))
    if kind == _SURCHARGE:
        return Surcharge(_number(data, 0))
    return Poll() if kind == _POLL else Watermark(_number(data, 0), _number(data, 1))


def _decode_letter(data: bytes) -> Letter:
    head = _number(data, 0)
    at: i64 = 1 + 8 * _LETTER_NUMBERS
    entries: list[Packed] = []
    for _ in range(head >> 4):
        end = at + 20 + i64(read_u32_le(data, at + 16))
        entries.append(Packed(data[at + 20 : end], read_i64_le(data, at), read_i64_le(data, at + 8)))
        at = end
    repair = _decode_repair(data[at:]) if at < len(data) else None
    return Letter(
        _number(data, 1), _number(data, 2), _number(data, 3), head >> 2 & 3, _number(data, 4), _number(data, 5),
        entries, repair, head & 2 != 0, head & 1 != 0, _number(data, 6),
    )  # fmt: skip


def _number(data: bytes, place: i64) -> i64:
    return read_i64_le(data, 1 + 8 * place)
