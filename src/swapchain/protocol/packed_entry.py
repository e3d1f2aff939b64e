"""Ledger entries as the protocol holds them: encoded once, and copied as bytes into ledger updates and writes."""

from typing import Final, cast

from librt.strings import BytesWriter, read_i8, write_u16_be, write_u32_be, write_u64_be
from msgspec import msgpack
from mypy_extensions import i64, mypyc_attr, u8, u16, u32, u64

from swapchain.formats.entries import (
    CANCEL_TAG,
    ENDED_TAG,
    EPOCH_TAG,
    REQUEST_TAG,
    Delivered,
    Entry,
    Opened,
    Void,
)
from swapchain.protocol.scheduling.job import Job

_encode: Final = msgpack.Encoder().encode
_decode: Final = msgpack.Decoder(Entry).decode


@mypyc_attr(acyclic=True)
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
