"""Reads and writes single MessagePack values, for the entries that every request has.

msgspec makes an object of each number, and its code is cold in a site's turn. These functions write the same bytes as
it does. They read only what this package has encoded, so they check nothing.
"""

from typing import Final

from librt.strings import (
    BytesWriter,
    read_f64_be,
    read_i8,
    read_i64_be,
    read_u16_be,
    read_u32_be,
    write_f64_be,
    write_i64_be,
    write_u16_be,
    write_u32_be,
)
from mypy_extensions import i64, u8, u16, u32

# The first byte of a value. A short array or text has its length in that byte.
_SHORT_ARRAY: Final = 0x90
_SHORT_TEXT: Final = 0xA0
_FALSE: Final = 0xC2
_TRUE: Final = 0xC3
_FLOAT: Final = 0xCB
_LONG_ARRAY: Final = 0xDD
# Each of these is followed by a length or a number of one byte. The next markers stand for 2, 4 and 8 bytes.
_BINARY: Final = 0xC4
_UNSIGNED: Final = 0xCC
_TEXT: Final = 0xD9


def write_number(out: BytesWriter, number: i64) -> None:
    """It is never below -32."""
    if number < 128:
        out.append(u8(number & 0xFF))
    else:
        _write_sized(out, _UNSIGNED, number)


def write_flag(out: BytesWriter, flag: bool) -> None:
    out.append(u8(_FALSE + i64(flag)))


def write_float(out: BytesWriter, number: float) -> None:
    out.append(_FLOAT)
    write_f64_be(out, number)


def write_text(out: BytesWriter, encoded: bytes) -> None:
    size: i64 = len(encoded)
    if size < 32:
        out.append(u8(_SHORT_TEXT | size))
    else:
        _write_sized(out, _TEXT, size)
    out.write(encoded)


def write_binary(out: BytesWriter, data: bytes) -> None:
    _write_sized(out, _BINARY, len(data))
    out.write(data)


def write_array_head(out: BytesWriter, length: i64) -> None:
    if length < 16:
        out.append(u8(_SHORT_ARRAY | length))
    else:
        out.append(_LONG_ARRAY)
        write_u32_be(out, u32(length))


def _write_sized(out: BytesWriter, marker: i64, number: i64) -> None:
    """A marker, and the number in the fewest bytes."""
    if number < 1 << 8:
        out.append(u8(marker))
        out.append(u8(number))
    elif number < 1 << 16:
        out.append(u8(marker + 1))
        write_u16_be(out, u16(number))
    elif number < 1 << 32:
        out.append(u8(marker + 2))
        write_u32_be(out, u32(number))
    else:
        out.append(u8(marker + 3))
        write_i64_be(out, number)


# A reader takes the place of a value, and returns the value and the place of the next.


def read_number(data: bytes, at: i64) -> tuple[i64, i64]:
    first = i64(read_i8(data, at))
    return (first, at + 1) if first >= -32 else _read_sized(data, at, _UNSIGNED)


def read_flag(data: bytes, at: i64) -> tuple[bool, i64]:
    return _marker(data, at) == _TRUE, at + 1


def read_float(data: bytes, at: i64) -> tuple[float, i64]:
    """msgspec leaves a whole number as it is, also in a field for a float."""
    if _marker(data, at) == _FLOAT:
        return read_f64_be(data, at + 1), at + 9
    number, after = read_number(data, at)
    return float(number), after


def find_text(data: bytes, at: i64) -> tuple[i64, i64]:
    """The places where its characters begin and end."""
    marker = _marker(data, at)
    size, start = (marker - _SHORT_TEXT, at + 1) if marker < _FALSE else _read_sized(data, at, _TEXT)
    return start, start + size


def _marker(data: bytes, at: i64) -> i64:
    return i64(read_i8(data, at)) & 0xFF


def _read_sized(data: bytes, at: i64, shortest: i64) -> tuple[i64, i64]:
    width = _marker(data, at) - shortest
    if width == 0:
        return _marker(data, at + 1), at + 2
    if width == 1:
        return i64(read_u16_be(data, at + 1)), at + 3
    if width == 2:
        return i64(read_u32_be(data, at + 1)), at + 5
    return read_i64_be(data, at + 1), at + 9
