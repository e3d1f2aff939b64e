"""Ledger entries as the protocol holds them: encoded once, and copied as bytes into letters and writes."""

from typing import TYPE_CHECKING, Final

from librt.strings import BytesWriter, read_i8, write_u16_be, write_u32_be, write_u64_be
from msgspec import msgpack
from mypy_extensions import i64, mypyc_attr, u8, u16, u32, u64

from swapchain.formats.entries import Entry

if TYPE_CHECKING:
    from swapchain.protocol.job import Job

_encode: Final = msgpack.Encoder().encode
_decode: Final = msgpack.Decoder(Entry).decode


@mypyc_attr(acyclic=True)
class Packed:
    """One entry. The account that takes it in notes what the teller needs, so that it is not decoded again."""

    def __init__(self, data: bytes) -> None:
        self.data: Final = data
        self.tag = int(read_i8(data, 1))
        self.job: Job | None = None  # of a request or a verdict, if it was open when the entry was taken in
        self.chain = 0  # of a `Delivered`

    def entry(self) -> Entry:
        entry: Entry = _decode(self.data)
        return entry


def pack(entry: Entry) -> Packed:
    return Packed(_encode(entry))


def write_array_head(out: BytesWriter, length: i64) -> None:
    """Start a MessagePack array."""
    if length < 16:
        out.append(u8(0x90 | length))
    else:
        out.append(0xDD)
        write_u32_be(out, u32(length))


def write_frame_head(out: BytesWriter, peer: i64, stream: i64, first: i64, entries: i64) -> None:
    """All of an encoded `Frame` that comes before its entries."""
    write_array_head(out, 4)
    _write_number(out, peer)
    _write_number(out, stream)
    _write_number(out, first)
    write_array_head(out, entries)


def _write_number(out: BytesWriter, number: i64) -> None:
    if number < 128:
        out.append(u8(number))
    elif number < 1 << 16:
        out.append(0xCD)
        write_u16_be(out, u16(number))
    else:
        out.append(0xCF)
        write_u64_be(out, u64(number))
