"""What nodes put in a datagram.

It is a *batch*: the number of its link among the receiver's links, then messages, each with its tag, delay and
due time. Messages are written field by field, since a general codec would box every number.
"""

from typing import Final

from librt.strings import (
    BytesWriter,
    read_i64_le,
    read_u16_le,
    write_i64_le,
    write_u16_le,
)
from mypy_extensions import i64, mypyc_attr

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
    Event,
    Herald,
    Lease,
    LinkMessage,
    LossReport,
    Ping,
    Routed,
)
from swapchain.protocol.transport.link_repair import TAG_BITS

_LONGEST_DELAY: Final = (1 << 62 - TAG_BITS) - 1  # twelve days
_COMMON: Final = 28  # bytes with which every message starts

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


def write_head(out: BytesWriter, link: int) -> None:
    write_u16_le(out, link)


def write_message(out: BytesWriter, sent: i64, due: i64, message: LinkMessage, tag: i64) -> None:
    _write_label(out, sent, due, tag)
    if isinstance(message, Herald):
        kind = _LEASED_HERALD if message.leased else _HERALD
        _write(out, due, kind, message.chain, message.round, message.count)
    elif isinstance(message, Lease):
        _write(out, due, _LEASE, message.chain, message.attempt, message.origin)
        write_i64_le(out, message.stored << 2 | message.correction)
    elif isinstance(message, Routed):
        _write(out, due, _ROUTED, len(message.body), message.last, 2 * message.place + i64(message.suspect))
        out.write(message.body)
    elif isinstance(message, Book):
        _write_booking(out, due, _BOOK, message, message.level, message.expiry, message.request)
    elif isinstance(message, Abort):
        _write(out, due, _ABORT, message.chain, message.cause, message.usual)
        write_i64_le(out, message.hint)
    elif isinstance(message, Ping):
        _write(out, due, _PING, message.sent, int(message.echo), int(message.restarted))
        write_i64_le(out, message.asked)
        write_i64_le(out, message.slowed)
    elif isinstance(message, LossReport):
        _write(out, due, _LOSS_REPORT, message.first, message.count, message.hops)
    elif isinstance(message, CircuitHerald):
        _write(out, due, _CIRCUIT_HERALD, message.circuit, message.attempt, message.count - 1)
        write_i64_le(out, message.sent)
    elif isinstance(message, SwapResult):
        _write(out, due, _SWAP_RESULT, message.circuit, message.attempt, message.far)
        _write_swap_result(out, message)
    elif isinstance(message, SegmentLost):
        _write(out, due, _SEGMENT_LOST, message.circuit, message.attempt, 0)
    elif isinstance(message, ClearRelays):
        _write(out, due, _CLEAR_RELAYS, message.circuit, message.relays, 0)
    elif isinstance(message, BookCircuit):
        _write_booking(out, due, _BOOK_CIRCUIT, message, 0, message.seniority, len(message.bases))
        out.write(message.bases)
    elif isinstance(message, PurifyStep):
        _write(out, due, _PURIFY, message.circuit, message.attempt, message.leader)
        tries = ((message.partner << 2 | message.rotation) << 16 | message.spent) << 8 | message.number
        write_i64_le(out, tries << 4 | message.turn << 2 | message.bit << 1)
        _write_losses(out, message.kept_losses)
        _write_losses(out, message.spent_losses)
    elif isinstance(message, Purified):
        _write(out, due, _PURIFY, message.circuit, message.attempt, message.leader)
        write_i64_le(out, message.number << 4 | 1)
        _write_losses(out, message.change)
    elif isinstance(message, LinkClaim):
        _write(out, due, _POOLING, message.circuit, message.attempt, 0)
        write_i64_le(out, message.batch)
        write_i64_le(out, message.link_attempt)
    elif isinstance(message, PairsWanted):
        _write(out, due, _POOLING, message.circuit, message.pairs, 1)
        write_i64_le(out, message.priority)
        write_i64_le(out, message.serial)
    else:
        out.truncate(len(out) - 8)
        raise TypeError(f"the codec cannot write a {type(message).__name__}")


def _write_label(out: BytesWriter, sent: i64, due: i64, tag: i64) -> None:
    write_i64_le(out, min(due - sent, i64(_LONGEST_DELAY)) << TAG_BITS | tag)


def _write_booking(
    out: BytesWriter, due: i64, kind: i64, book: BookRoute, level: i64, first: i64, second: i64
) -> None:
    _write(out, due, kind, book.identity, len(book.payload), 2 * level + i64(book.urgent))
    write_i64_le(out, book.table_id)
    write_i64_le(out, book.start)
    write_i64_le(out, first)
    write_i64_le(out, second)
    write_i64_le(out, len(book.table))
    out.write(book.table)
    out.write(book.payload)


def _write_swap_result(out: BytesWriter, result: SwapResult) -> None:
    lease, losses = result.lease, result.losses
    extras = i64(losses is not None) << 1 | i64(lease is not None)
    write_i64_le(out, result.stored << 4 | result.correction << 2 | extras)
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


def _write(out: BytesWriter, due: i64, kind: i64, wide: i64, first: i64, second: i64) -> None:
    """Every message starts with the same fields: one wide and two narrow."""
    write_i64_le(out, due << 4 | kind)
    write_i64_le(out, wide)
    write_u16_le(out, int(first))
    write_u16_le(out, int(second))


@mypyc_attr(acyclic=True)
class WaitingBatch(Event):
    """One whose messages are in order. It stands in its receiver's queue for the first that is unread.

    A message that waited there as an object would be made in cold memory, and be cold again when it is due.
    """

    def __init__(self, data: bytes) -> None:
        self.data: Final = data
        self.at: i64 = 0


class BatchReader:
    """Goes through one batch at a time."""

    def __init__(self) -> None:
        self.due: i64 = 0  # of the message last read
        self.sent: i64 = 0
        self.tag: i64 = 0
        self._batch = b""
        self._at: i64 = 0

    def start(self, batch: bytes) -> int:
        """Returns its link."""
        self._batch, self._at = batch, 2
        return int(read_u16_le(batch, 0))

    def resume(self, batch: WaitingBatch) -> None:
        self._batch, self._at = batch.data, batch.at

    def suspend(self, batch: WaitingBatch) -> bool:
        """False if no message is left. Otherwise `due`, `sent` and `tag` are now those of the next."""
        if self._at >= len(self._batch):
            return False
        batch.at = self._at
        self._read_label()
        return True

    def _read_label(self) -> None:
        label, self.due = read_i64_le(self._batch, self._at), read_i64_le(self._batch, self._at + 8) >> 4
        self.sent, self.tag = self.due - (label >> TAG_BITS), label & (1 << TAG_BITS) - 1

    def next_hop(self) -> i64:
        """The node to which the next message goes on, if it is `Routed` and not suspect. Otherwise -1."""
        batch, at = self._batch, self._at
        if read_i64_le(batch, at + 8) & 15 != _ROUTED:
            return -1
        last, second = i64(read_u16_le(batch, at + 24)), i64(read_u16_le(batch, at + 26))
        if second & 1 or second >> 1 >= last:
            return -1
        return i64(read_u16_le(batch, at + _COMMON + second + 2))

    def pass_on(self, out: BytesWriter, sent: i64, due: i64, tag: i64) -> None:
        """For a message with a `next_hop`: write what `passed_on` would give, without making either object."""
        batch, at = self._batch, self._at
        length, places = read_i64_le(batch, at + 16), read_i64_le(batch, at + 20) >> 32
        _write_label(out, sent, due, tag)
        _write(out, due, _ROUTED, length, places & 0xFFFF, (places >> 16 & 0xFFFF) + 2)
        at += _COMMON
        end = self._at = at + length
        while at + 8 <= end:
            write_i64_le(out, read_i64_le(batch, at))
            at += 8
        for rest in range(at, end):
            out.append(batch[rest])

    def next(self) -> LinkMessage | None:
        batch, at = self._batch, self._at
        if at >= len(batch):
            self._batch = b""
            return None
        self._read_label()
        at += 8
        kind, wide = read_i64_le(batch, at) & 15, read_i64_le(batch, at + 8)
        first, second = i64(read_u16_le(batch, at + 16)), i64(read_u16_le(batch, at + 18))
        self._at = at + 20
        if kind in (_HERALD, _LEASED_HERALD):
            return Herald(wide, first, second, kind == _LEASED_HERALD)
        if kind == _LEASE:
            result = self._number()
            return Lease(wide, first, result & 3, result >> 2, second)
        if kind == _ROUTED:
            return Routed(self._bytes(wide), second >> 1, first, second & 1 == 1)
        if kind == _BOOK:
            table_id, start, expiry, request = self._number(), self._number(), self._number(), self._number()
            table = self._bytes(self._number())
            return Book(
                wide,
                table_id,
                table,
                start,
                expiry,
                request,
                second & 1 == 1,
                self._bytes(first),
                second >> 1,
            )
        if kind == _LOSS_REPORT:
            return LossReport(wide, first, second)
        if kind == _CIRCUIT_HERALD:
            return CircuitHerald(wide, first, second + 1, self._number())
        if kind == _SWAP_RESULT:
            return self._swap_result(wide, first, second)
        if kind in (_SEGMENT_LOST, _CLEAR_RELAYS):
            return SegmentLost(wide, first) if kind == _SEGMENT_LOST else ClearRelays(wide, first)
        if kind == _ABORT:
            return Abort(wide, first, self._number(), second)
        if kind == _PING:
            return Ping(wide, first == 1, second == 1, self._number(), self._number())
        if kind == _BOOK_CIRCUIT:
            table_id, start, seniority, bases = self._number(), self._number(), self._number(), self._number()
            table = self._bytes(self._number())
            payload = self._bytes(first)
            return BookCircuit(
                wide, table_id, table, start, seniority, self._bytes(bases), second == 1, payload
            )
        if kind == _PURIFY:
            return self._purification(wide, first, second)
        if kind == _POOLING:
            third, fourth = self._number(), self._number()
            return (
                PairsWanted(wide, first, third, fourth) if second else LinkClaim(wide, first, third, fourth)
            )
        raise ValueError(f"the codec cannot read a message of kind {kind}")

    def _swap_result(self, circuit: i64, attempt: i64, far: i64) -> SwapResult:
        head, oldest, far_loaded = self._number(), self._number(), self._number()
        at_sequencer, at_follower = self._number(), self._number()
        lease = EndLease(self._number(), self._number(), self._number(), self._number()) if head & 1 else None
        return SwapResult(
            circuit,
            attempt,
            far,
            head >> 2 & 3,
            head >> 4,
            oldest,
            far_loaded,
            at_sequencer,
            at_follower,
            lease,
            self._losses() if head & 2 else None,
        )

    def _purification(self, circuit: i64, attempt: i64, leader: i64) -> LinkMessage:
        head, losses = self._number(), self._losses()
        if head & 1:
            return Purified(circuit, attempt, leader, head >> 4, losses)
        return PurifyStep(
            circuit, attempt, head >> 12 & 0xFFFF, leader, head >> 30, head >> 4 & 255, head >> 1 & 1, head >> 2 & 3,
            losses, self._losses(), head >> 28 & 3,
        )  # fmt: skip

    def _losses(self) -> Losses:
        return Losses(self._number(), self._number(), self._number())

    def _number(self) -> i64:
        self._at += 8
        return read_i64_le(self._batch, self._at - 8)

    def _bytes(self, length: i64) -> bytes:
        self._at += length
        return self._batch[self._at - length : self._at]
