"""Ledger entries as the protocol holds them: encoded once, and copied as bytes into ledger updates and writes."""

from typing import Final, cast

from librt.strings import BytesWriter, read_i8, write_f64_be, write_u16_be, write_u32_be, write_u64_be
from msgspec import msgpack
from mypy_extensions import i64, u8, u16, u32, u64

from swapchain.formats.entries import (
    CANCEL_TAG,
    DELIVERED_TAG,
    ENDED_TAG,
    EPOCH_TAG,
    OPENED_TAG,
    REQUEST_TAG,
    Delivered,
    Entry,
    Opened,
    Void,
)
from swapchain.protocol.job import Job

_encode: Final = msgpack.Encoder().encode
_decode: Final = msgpack.Decoder(Entry).decode

# MessagePack's markers. Those of unsigned numbers of 1, 2, 4 and 8 bytes follow each other.
_FALSE: Final = 0xC2
_FLOAT: Final = 0xCB
_UNSIGNED: Final = 0xCC


class PackedEntry:
    """One entry, with the identities that it names. Only a request's other fields are needed every time."""

    def __init__(self, data: bytes, request: int, chain: int) -> None:
        self.data: Final = data
        self.tag: Final = int(read_i8(data, 1))
        self.request: Final = request  # that a report or a verdict is about, or 0
        self.chain: Final = chain  # likewise
        self.job: Job | None = None  # of a request or a verdict, if it was open when the entry was taken in

    def entry(self) -> Entry:
        entry: Entry = _decode(self.data)
        return entry


def pack(entry: Entry) -> PackedEntry:
    data: bytes = _encode(entry)
    tag = read_i8(data, 1)
    if tag in (EPOCH_TAG, REQUEST_TAG):
        return PackedEntry(data, 0, 0)
    about = cast("Opened | Delivered | Void", entry)
    return PackedEntry(data, about.request, 0 if tag in (CANCEL_TAG, ENDED_TAG) else about.chain)


# Every pair has one `Opened` and one `Delivered`, so these do without msgspec, which makes an object of each number.


def pack_opened(chain: i64, request: i64, basis: i64, result: i64) -> PackedEntry:
    out = _begin(6, OPENED_TAG, chain, request)
    _write_number(out, basis)
    _write_number(out, result)
    out.append(_FALSE)
    return PackedEntry(out.getvalue(), request, chain)


def pack_delivered(
    chain: i64, request: i64, grade: i64, correction: i64, fidelity: float, bases: tuple[i64, i64],
    bits: tuple[i64, i64],
) -> PackedEntry:  # fmt: skip
    out = _begin(8, DELIVERED_TAG, chain, request)
    _write_number(out, grade)
    _write_number(out, correction)
    out.append(_FLOAT)
    write_f64_be(out, fidelity)
    _write_two(out, bases)
    _write_two(out, bits)
    return PackedEntry(out.getvalue(), request, chain)


def _begin(fields: i64, tag: i64, chain: i64, request: i64) -> BytesWriter:
    out = BytesWriter()
    write_array_head(out, fields)
    _write_number(out, tag)
    _write_number(out, chain)
    _write_number(out, request)
    return out


def _write_two(out: BytesWriter, numbers: tuple[i64, i64]) -> None:
    write_array_head(out, 2)
    _write_number(out, numbers[0])
    _write_number(out, numbers[1])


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
    """In the fewest bytes, as msgspec does. It is never below -32."""
    if -32 <= number < 128:
        out.append(u8(number & 0xFF))
    elif number < 1 << 8:
        out.append(_UNSIGNED)
        out.append(u8(number))
    elif number < 1 << 16:
        out.append(_UNSIGNED + 1)
        write_u16_be(out, u16(number))
    elif number < 1 << 32:
        out.append(_UNSIGNED + 2)
        write_u32_be(out, u32(number))
    else:
        out.append(_UNSIGNED + 3)
        write_u64_be(out, u64(number))
