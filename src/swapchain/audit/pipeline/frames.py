"""Rows that are compressed to about a quarter of their size, as the rounds keep them on the disk.

A *frame* is a head, and then a Zstandard frame of the rows' first bytes, their second bytes, and so on.
Frames may follow one another. What does not begin with a frame's mark is plain rows.
"""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Final

import numpy as np
from zstandard import ZstdCompressor, decompress

_MARK: Final = b"\xffframe\x00\xfe"
_HEAD: Final = struct.Struct(
    "<8sIIQ"
)  # the mark, the bytes of a row, the number of rows, the bytes that follow


def framed(rows: bytes | memoryview, width: int) -> bytes:
    data = ZstdCompressor(1, write_checksum=True).compress(transposed(rows, (-1, width)))
    return _HEAD.pack(_MARK, width, len(rows) // width, len(data)) + data


def unframed(data: bytes) -> bytes:
    return b"".join(_rows_in(data)) if data.startswith(_MARK) else data


def plain_size(file: Path) -> int:
    """Of a file with one frame at most."""
    with file.open("rb") as opened:
        head = opened.read(_HEAD.size)
    if len(head) < _HEAD.size or not head.startswith(_MARK):
        return file.stat().st_size
    return int(_HEAD.unpack(head)[1] * _HEAD.unpack(head)[2])


def transposed(data: bytes | memoryview, shape: tuple[int, int]) -> bytes:
    """Byte by byte down the columns, rows are much alike and compress well."""
    return np.frombuffer(data, np.uint8).reshape(shape).T.tobytes()


def _rows_in(data: bytes) -> Iterator[bytes]:
    at = 0
    while at < len(data):
        _, width, count, size = _HEAD.unpack_from(data, at)
        at += _HEAD.size + size
        yield transposed(decompress(data[at - size : at]), (width, count))
