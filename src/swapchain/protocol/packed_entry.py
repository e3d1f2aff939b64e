"""Ledger entries as the protocol holds them: encoded once, and copied as bytes into ledger updates and writes.

Every request has a `Request`, and each of its pairs an `Opened` and a `Delivered`. Those three are written and read
without msgspec. `formats/entries.py` defines them, and a test compares the two encodings.
"""

from typing import Final, cast, final

from librt.strings import BytesWriter, read_i8
from msgspec import msgpack
from mypy_extensions import i64, mypyc_attr

from swapchain.formats.entries import (
    CANCEL_TAG,
    DELIVERED_TAG,
    ENDED_TAG,
    EPOCH_TAG,
    JUMP_TAG,
    OPENED_TAG,
    REQUEST_TAG,
    Delivered,
    Entry,
    Opened,
    Void,
)
from swapchain.hardware.device import parity
from swapchain.protocol.job import Job
from swapchain.protocol.messagepack import (
    read_float,
    read_number,
    write_array_head,
    write_flag,
    write_float,
    write_number,
    write_text,
)

_encode: Final = msgpack.Encoder().encode
_decode: Final = msgpack.Decoder(Entry).decode


@final
@mypyc_attr(acyclic=True)
class PackedEntry:
    """One entry, with the identities that it names."""

    def __init__(self, data: bytes, request: i64, chain: i64) -> None:
        self.data: Final = data
        self.tag: Final = i64(read_i8(data, 1))
        self.request: Final = request  # that a report or a verdict is about, or 0
        self.chain: Final = chain  # likewise
        self.job: Job | None = None  # of a request or a verdict, if it was open when the entry was taken in

    def entry(self) -> Entry:
        entry: Entry = _decode(self.data)
        return entry

    def reported(self) -> tuple[i64, i64]:
        """The basis and the result of an `Opened`."""
        basis, at = read_number(self.data, self._after_identities())
        return basis, read_number(self.data, at)[0]

    def result(self, follower: bool) -> tuple[i64, i64]:
        """Of a `Delivered` for a `measure` request: the basis and the bit that one end's application gets."""
        data = self.data
        _, at = read_number(data, self._after_identities())
        correction, at = read_number(data, at)
        at = read_float(data, at)[1]
        # Two arrays follow, each a head and two numbers of one byte.
        basis, bit = (
            read_number(data, at + 1 + i64(follower))[0],
            read_number(data, at + 4 + i64(follower))[0],
        )
        return basis, corrected(bit, basis, correction) if follower else bit

    def _after_identities(self) -> i64:
        _, at = read_number(self.data, 2)
        return read_number(self.data, at)[1]


def corrected(bit: i64, basis: i64, correction: i64) -> i64:
    """The follower's bit, as its application gets it."""
    return bit ^ parity(correction & basis)


def pack(entry: Entry) -> PackedEntry:
    data: bytes = _encode(entry)
    tag = read_i8(data, 1)
    if tag in (EPOCH_TAG, REQUEST_TAG, JUMP_TAG):
        return PackedEntry(data, 0, 0)
    about = cast("Opened | Delivered | Void", entry)
    return PackedEntry(data, about.request, 0 if tag in (CANCEL_TAG, ENDED_TAG) else about.chain)


def pack_request(
    identity: i64, key: bytes, serial: i64, measure: bool, pairs: i64, deadline: i64, hold: i64, confirmed: bool,
    min_fidelity: float, bases: bytes, planner: i64, priority: float, qubit: bool,
) -> PackedEntry:  # fmt: skip
    """The `key` and the `bases` are in UTF-8."""
    out = _begin(14, REQUEST_TAG, identity)
    write_text(out, key)
    write_number(out, serial)
    write_flag(out, measure)
    write_number(out, pairs)
    write_number(out, deadline)
    write_number(out, hold)
    write_flag(out, confirmed)
    write_float(out, min_fidelity)
    write_text(out, bases)
    write_number(out, planner)
    write_float(out, priority)
    write_flag(out, qubit)
    return PackedEntry(out.getvalue(), 0, 0)


def pack_opened(chain: i64, request: i64, basis: i64, result: i64) -> PackedEntry:
    out = _begin(6, OPENED_TAG, chain)
    write_number(out, request)
    write_number(out, basis)
    write_number(out, result)
    write_flag(out, False)
    return PackedEntry(out.getvalue(), request, chain)


def pack_delivered(
    chain: i64, request: i64, grade: i64, correction: i64, fidelity: float, bases: tuple[i64, i64],
    bits: tuple[i64, i64],
) -> PackedEntry:  # fmt: skip
    out = _begin(8, DELIVERED_TAG, chain)
    write_number(out, request)
    write_number(out, grade)
    write_number(out, correction)
    write_float(out, fidelity)
    _write_two(out, bases)
    _write_two(out, bits)
    return PackedEntry(out.getvalue(), request, chain)


def _begin(fields: i64, tag: i64, identity: i64) -> BytesWriter:
    out = BytesWriter()
    write_array_head(out, fields)
    write_number(out, tag)
    write_number(out, identity)
    return out


def _write_two(out: BytesWriter, numbers: tuple[i64, i64]) -> None:
    write_array_head(out, 2)
    write_number(out, numbers[0])
    write_number(out, numbers[1])


def write_frame_head(out: BytesWriter, peer: i64, stream: i64, first: i64, entries: i64) -> None:
    """All of an encoded `Frame` that comes before its entries."""
    write_array_head(out, 4)
    write_number(out, peer)
    write_number(out, stream)
    write_number(out, first)
    write_array_head(out, entries)
