"""What nodes put in a datagram.

It is a *batch*: a head that names its sender, and then messages. Each message starts with the same fields, which say
when it is due and how long it is. So a receiver can queue it without reading the rest, and batches can be laid end to
end. Messages are written field by field, since a general codec would box every number.
"""

from typing import Final

from librt.strings import BytesWriter, read_i64_le, read_u16_le, write_i64_le
from mypy_extensions import i64

from swapchain.protocol.circuit_messages import (
    BookCircuit,
    CircuitHerald,
    ClearRelays,
    EndLease,
    LinkClaim,
    Losses,
    PairsWanted,
    Purified,
    PurifyStep,
    SegmentLost,
    SwapResult,
)
from swapchain.protocol.messages import (
    Abort,
    Book,
    BookRoute,
    Herald,
    Lease,
    LinkMessage,
    LossReport,
    Ping,
    Routed,
)
from swapchain.protocol.transport.link_repair import TAG_BITS

_LONGEST_DELAY: Final = (1 << 40) - 1  # twelve days, which leaves room for a tag in a word

# A head is one negative word. Every message starts with four words, at these offsets.
HEAD: Final = 8
_LABEL: Final = 0  # its delay and its tag
_DUE: Final = 8  # with its kind
_WIDE: Final = 16
_NARROW: Final = 24  # two fields of 16 bits, and above them the number of bytes that follow this word
_COMMON: Final = 32
_KIND_BITS: Final = 5
_KINDS: Final = (1 << _KIND_BITS) - 1

_BOOK: Final = 0
_HERALD: Final = 1
_LEASE: Final = 2
_ABORT: Final = 3
_ROUTED: Final = 4
_PING: Final = 5
_LOSS_REPORT: Final = 6
_LEASED_HERALD: Final = 7
_CIRCUIT_HERALD: Final = 8
_SWAP_RESULT: Final = 9
_SEGMENT_LOST: Final = 10
_CLEAR_RELAYS: Final = 11
_BOOK_CIRCUIT: Final = 12
_PURIFY: Final = 13  # a step, or its answer
_POOLING: Final = 14  # a claim, or the pairs that are wanted


def write_head(out: BytesWriter, sender: i64) -> None:
    write_i64_le(out, ~sender)


def write_message(out: BytesWriter, sent: i64, due: i64, message: LinkMessage, tag: i64) -> None:
    _write_label(out, sent, due, tag)
    if isinstance(message, Herald):
        kind = _LEASED_HERALD if message.leased else _HERALD
        _write(out, due, kind, message.chain, message.round, message.count, 0)
    elif isinstance(message, Lease):
        _write(out, due, _LEASE, message.chain, message.attempt, message.origin, 8)
        write_i64_le(out, message.stored << 2 | message.correction)
    elif isinstance(message, Routed):
        _write_routed(out, due, message)
    elif isinstance(message, Book):
        _write_booking(out, due, _BOOK, message, message.level, message.expiry, message.request, 0)
    else:
        _write_rare_message(out, due, message)


def _write_rare_message(out: BytesWriter, due: i64, message: LinkMessage) -> None:
    """One that a chain does not need if all goes well."""
    if isinstance(message, Abort):
        _write(out, due, _ABORT, message.chain, message.cause, message.usual, 8)
        write_i64_le(out, message.hint)
    elif isinstance(message, Ping):
        _write(out, due, _PING, message.sent, i64(message.echo), i64(message.restarted), 16)
        write_i64_le(out, message.asked)
        write_i64_le(out, message.slowed)
    elif isinstance(message, LossReport):
        _write(out, due, _LOSS_REPORT, message.first, message.count, message.hops, 0)
    elif isinstance(message, CircuitHerald):
        _write(out, due, _CIRCUIT_HERALD, message.circuit, message.attempt, message.count - 1, 8)
        write_i64_le(out, message.sent)
    elif isinstance(message, SwapResult):
        _write_swap_result(out, due, message)
    elif isinstance(message, SegmentLost):
        _write(out, due, _SEGMENT_LOST, message.circuit, message.attempt, 0, 0)
    elif isinstance(message, ClearRelays):
        _write(out, due, _CLEAR_RELAYS, message.circuit, message.relays, 0, 0)
    elif isinstance(message, BookCircuit):
        bases: i64 = len(message.bases)
        _write_booking(out, due, _BOOK_CIRCUIT, message, 0, message.seniority, bases, bases)
        out.write(message.bases)
    elif isinstance(message, PurifyStep):
        _write(out, due, _PURIFY, message.circuit, message.attempt, message.leader, 56)
        tries = ((message.partner << 4 | message.rotation) << 16 | message.spent) << 8 | message.number
        write_i64_le(out, tries << 4 | message.turn << 2 | message.bit << 1)
        _write_losses(out, message.kept_losses)
        _write_losses(out, message.spent_losses)
    elif isinstance(message, Purified):
        _write(out, due, _PURIFY, message.circuit, message.attempt, message.leader, 32)
        write_i64_le(out, message.number << 4 | 1)
        _write_losses(out, message.change)
    elif isinstance(message, LinkClaim):
        _write(out, due, _POOLING, message.circuit, message.attempt, 0, 16)
        write_i64_le(out, message.batch)
        write_i64_le(out, message.link_attempt)
    elif isinstance(message, PairsWanted):
        _write(out, due, _POOLING, message.circuit, message.pairs, 1, 16)
        write_i64_le(out, message.priority)
        write_i64_le(out, message.serial)
    else:
        out.truncate(len(out) - 8)
        raise TypeError(f"the codec cannot write a {type(message).__name__}")


def _write_label(out: BytesWriter, sent: i64, due: i64, tag: i64) -> None:
    write_i64_le(out, min(due - sent, i64(_LONGEST_DELAY)) << TAG_BITS | tag)


def _write_routed(out: BytesWriter, due: i64, routed: Routed) -> None:
    """Its body is padded to whole words, which are quick to pass on."""
    size: i64 = len(routed.body)
    _write(out, due, _ROUTED, size, routed.last, 2 * routed.place + i64(routed.suspect), size + 7 & -8)
    out.write(routed.body)
    write_i64_le(out, 0)
    out.truncate(len(out) - 8 + (-size & 7))


def _write_booking(
    out: BytesWriter, due: i64, kind: i64, book: BookRoute, level: i64, first: i64, second: i64, more: i64
) -> None:
    """The caller adds `more` bytes."""
    table: i64 = len(book.table)
    payload: i64 = len(book.payload)
    _write(out, due, kind, book.identity, payload, 2 * level + i64(book.urgent), 40 + table + payload + more)
    write_i64_le(out, book.table_id)
    write_i64_le(out, book.start)
    write_i64_le(out, first)
    write_i64_le(out, second)
    write_i64_le(out, table)
    out.write(book.table)
    out.write(book.payload)


def _write_swap_result(out: BytesWriter, due: i64, result: SwapResult) -> None:
    lease, losses = result.lease, result.losses
    has_lease, has_losses = i64(lease is not None), i64(losses is not None)
    _write(
        out,
        due,
        _SWAP_RESULT,
        result.circuit,
        result.attempt,
        result.far,
        40 + 32 * has_lease + 24 * has_losses,
    )
    write_i64_le(out, result.stored << 4 | result.correction << 2 | has_losses << 1 | has_lease)
    write_i64_le(out, result.oldest)
    write_i64_le(out, result.far_loaded)
    write_i64_le(out, result.at_sequencer)
    write_i64_le(out, result.at_follower)
    if lease is not None:
        write_i64_le(out, lease.attempt)
        write_i64_le(out, lease.expiry)
        write_i64_le(out, lease.pair)
        write_i64_le(out, lease.request)
    if losses is not None:
        _write_losses(out, losses)


def _write_losses(out: BytesWriter, losses: Losses) -> None:
    write_i64_le(out, losses.x)
    write_i64_le(out, losses.y)
    write_i64_le(out, losses.z)


def _write(out: BytesWriter, due: i64, kind: i64, wide: i64, first: i64, second: i64, more: i64) -> None:
    """The common fields after the label. The caller adds `more` bytes."""
    if (first | second) >> 16:
        raise OverflowError("a field does not fit in a message")
    write_i64_le(out, due << _KIND_BITS | kind)
    write_i64_le(out, wide)
    write_i64_le(out, more << 32 | second << 16 | first)


# The remaining functions read the head or the message that starts `at` some offset of the batches.


def sender_in(batches: bytes, at: i64) -> i64:
    """Negative if this is a message and no head."""
    return ~read_i64_le(batches, at)


def due_of(batches: bytes, at: i64) -> i64:
    return read_i64_le(batches, at + _DUE) >> _KIND_BITS


def sent_of(batches: bytes, at: i64) -> i64:
    return due_of(batches, at) - (read_i64_le(batches, at + _LABEL) >> TAG_BITS)


def tag_of(batches: bytes, at: i64) -> i64:
    return read_i64_le(batches, at + _LABEL) & (1 << TAG_BITS) - 1


def end_of(batches: bytes, at: i64) -> i64:
    return at + _COMMON + (read_i64_le(batches, at + _NARROW) >> 32)


def next_hop(batches: bytes, at: i64) -> i64:
    """The node to which the message goes on, if it is `Routed` and not suspect. Otherwise -1."""
    if read_i64_le(batches, at + _DUE) & _KINDS != _ROUTED:
        return -1
    narrow = read_i64_le(batches, at + _NARROW)
    last, place = narrow & 0xFFFF, narrow >> 16 & 0xFFFF
    if place & 1 or place >> 1 >= last:
        return -1
    return i64(read_u16_le(batches, at + _COMMON + place + 2))


def pass_on(batches: bytes, at: i64, out: BytesWriter, sent: i64, due: i64, tag: i64) -> None:
    """For a message with a `next_hop`: write what `passed_on` would give, without making either object."""
    size, narrow = read_i64_le(batches, at + _WIDE), read_i64_le(batches, at + _NARROW)
    _write_label(out, sent, due, tag)
    _write(out, due, _ROUTED, size, narrow & 0xFFFF, (narrow >> 16 & 0xFFFF) + 2, narrow >> 32)
    for word in range(at + _COMMON, at + _COMMON + size, 8):
        write_i64_le(out, read_i64_le(batches, word))


def read_message(batches: bytes, at: i64) -> LinkMessage:
    kind, wide = read_i64_le(batches, at + _DUE) & _KINDS, read_i64_le(batches, at + _WIDE)
    narrow = read_i64_le(batches, at + _NARROW)
    first, second, rest = narrow & 0xFFFF, narrow >> 16 & 0xFFFF, at + _COMMON
    if kind in (_HERALD, _LEASED_HERALD):
        return Herald(wide, first, second, kind == _LEASED_HERALD)
    if kind == _LEASE:
        result = _word(batches, rest, 0)
        return Lease(wide, first, result & 3, result >> 2, second)
    if kind == _ROUTED:
        return Routed(batches[rest : rest + wide], second >> 1, first, second & 1 == 1)
    if kind in (_BOOK, _BOOK_CIRCUIT):
        return _read_booking(batches, rest, kind, wide, first, second)
    return _read_rare_message(batches, rest, kind, wide, first, second)


def _read_booking(
    data: bytes, at: i64, kind: i64, identity: i64, payload_size: i64, levels: i64
) -> BookRoute:
    table_id, start, urgent = _word(data, at, 0), _word(data, at, 1), levels & 1 == 1
    first, second = _word(data, at, 2), _word(data, at, 3)
    table_end = at + 40 + _word(data, at, 4)
    end = table_end + payload_size
    table, payload = data[at + 40 : table_end], data[table_end:end]
    if kind == _BOOK:
        return Book(identity, table_id, table, start, first, second, urgent, payload, levels >> 1)
    return BookCircuit(identity, table_id, table, start, first, data[end : end + second], urgent, payload)


def _read_rare_message(data: bytes, at: i64, kind: i64, wide: i64, first: i64, second: i64) -> LinkMessage:
    if kind == _CIRCUIT_HERALD:
        return CircuitHerald(wide, first, second + 1, _word(data, at, 0))
    if kind == _SWAP_RESULT:
        return _read_swap_result(data, at, wide, first, second)
    if kind in (_SEGMENT_LOST, _CLEAR_RELAYS):
        return SegmentLost(wide, first) if kind == _SEGMENT_LOST else ClearRelays(wide, first)
    if kind == _ABORT:
        return Abort(wide, first, _word(data, at, 0), second)
    if kind == _LOSS_REPORT:
        return LossReport(wide, first, second)
    if kind == _PING:
        return Ping(wide, first == 1, second == 1, _word(data, at, 0), _word(data, at, 1))
    if kind == _PURIFY:
        return _read_purification(data, at, wide, first, second)
    if kind == _POOLING:
        third, fourth = _word(data, at, 0), _word(data, at, 1)
        return PairsWanted(wide, first, third, fourth) if second else LinkClaim(wide, first, third, fourth)
    raise ValueError(f"the codec cannot read a message of kind {kind}")


def _read_swap_result(data: bytes, at: i64, circuit: i64, attempt: i64, far: i64) -> SwapResult:
    head = _word(data, at, 0)
    lease = None
    if head & 1:
        lease = EndLease(_word(data, at, 5), _word(data, at, 6), _word(data, at, 7), _word(data, at, 8))
    losses = _read_losses(data, at + 40 + 32 * (head & 1)) if head & 2 else None
    return SwapResult(
        circuit, attempt, far, head >> 2 & 3, head >> 4, _word(data, at, 1), _word(data, at, 2), _word(data, at, 3),
        _word(data, at, 4), lease, losses,
    )  # fmt: skip


def _read_purification(data: bytes, at: i64, circuit: i64, attempt: i64, leader: i64) -> LinkMessage:
    head, losses = _word(data, at, 0), _read_losses(data, at + 8)
    if head & 1:
        return Purified(circuit, attempt, leader, head >> 4, losses)
    return PurifyStep(
        circuit, attempt, head >> 12 & 0xFFFF, leader, head >> 32, head >> 4 & 255, head >> 1 & 1, head >> 2 & 3,
        losses, _read_losses(data, at + 32), head >> 28 & 15,
    )  # fmt: skip


def _read_losses(data: bytes, at: i64) -> Losses:
    return Losses(_word(data, at, 0), _word(data, at, 1), _word(data, at, 2))


def _word(data: bytes, at: i64, number: i64) -> i64:
    return read_i64_le(data, at + 8 * number)
