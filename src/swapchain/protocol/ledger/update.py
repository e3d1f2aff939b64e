"""The ledger update: the peer message that keeps the two copies of a ledger equal."""

from typing import Final, final

from librt.strings import BytesWriter, read_i8, write_i64_le
from msgspec import msgpack
from mypy_extensions import i64, mypyc_attr

from swapchain.protocol.ledger.repair_messages import LedgerRepair
from swapchain.protocol.peer_messages import UPDATE_KIND, PeerMessage, decode_short_message, number_at

_HEAD: Final = 1 + 8 * 9  # bytes before the entries
_MOST: Final = (1 << 31) - 1  # of two numbers that share a field
_encode_repair: Final = msgpack.Encoder().encode
_decode_repair: Final = msgpack.Decoder(LedgerRepair).decode


@final
@mypyc_attr(acyclic=True, free_list_len=1)
class LedgerUpdate(PeerMessage):
    def __init__(
        self, boot: i64, to_boot: i64, number: i64, stage: i64, copy: i64, first: i64, entries: bytes,
        repair: LedgerRepair | None, urgent: bool, again: bool, backlog: i64,
        kept_out: i64 = 0, crowding: i64 = 0, light: i64 = 0, durable: i64 = 0,
    ) -> None:  # fmt: skip
        self.boot = boot  # the sender's start time
        self.to_boot = to_boot  # the receiver's, as far as the sender knows
        self.number = number  # counts the sender's updates, so that a duplicate is not answered again
        self.stage = stage  # how far the sender has reconciled
        self.copy = copy  # how much of the receiver's stream is on the sender's disk
        self.first = first
        self.entries = entries  # of the sender's stream from `first` on, as `Stream.encoded` gives them
        self.durable = durable  # how much of that stream is on the sender's disk
        self.repair = repair
        self.urgent = urgent  # someone is waiting for the answer
        self.again = again  # the sender has waited in vain
        self.backlog = backlog  # how long requests wait for a chain at the sender
        self.kept_out = kept_out  # the priorities of those that wait for admission there, in thousandths
        self.light = light  # the same, of those with far less than the usual priority
        self.crowding = crowding  # how long the sender's chains wait in the calendars, if priorities differ

    def write(self, out: BytesWriter) -> None:
        out.append(UPDATE_KIND)
        flags = self.stage << 2 | i64(self.urgent) << 1 | i64(self.again)
        write_i64_le(out, self.light << 32 | len(self.entries) << 4 | flags)
        write_i64_le(out, self.boot)
        write_i64_le(out, self.to_boot)
        write_i64_le(out, self.number)
        write_i64_le(out, self.copy)
        write_i64_le(out, self.first)
        write_i64_le(out, self.backlog)
        write_i64_le(out, min(self.kept_out, _MOST) << 32 | min(self.crowding, _MOST))
        write_i64_le(out, self.durable)
        out.write(self.entries)
        if self.repair is not None:
            out.write(_encode_repair(self.repair))


def decode_peer_message(data: bytes) -> PeerMessage:
    """A peer message of any kind."""
    return _decode_update(data) if read_i8(data, 0) == UPDATE_KIND else decode_short_message(data)


def _decode_update(data: bytes) -> LedgerUpdate:
    head, load = number_at(data, 0), number_at(data, 7)
    end = _HEAD + ((head & _MOST) >> 4)
    repair = _decode_repair(data[end:]) if end < len(data) else None
    return LedgerUpdate(
        number_at(data, 1), number_at(data, 2), number_at(data, 3), head >> 2 & 3, number_at(data, 4),
        number_at(data, 5), data[_HEAD:end], repair, head & 2 != 0, head & 1 != 0,
        number_at(data, 6), load >> 32, load & _MOST, head >> 32, number_at(data, 8),
    )  # fmt: skip
