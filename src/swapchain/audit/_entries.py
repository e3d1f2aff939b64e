"""Turns encoded entries into rows, with no object for each. The C module of the same name takes this one's place.

`slots` has, for each of 16 tags, 32 slots of six words: one for each field of that entry, with those of a tuple in
its place, and then zeros. The words are

    kind       1 for a whole number, 2 for a real one, 3 for a text that is stored as its hash, 4 for one that is
               stored as a bit for each of its letters
    offset     where in the row the field is stored
    size       in bytes; 0 if it counts only towards the digest
    needed     whether an entry without it is damaged
    usual      else its default, as it is digested, and as it is stored

A row starts with a digest of all the entry's fields, and then a byte for its tag.
"""

import struct
from functools import cache, lru_cache
from typing import Any

import msgspec

_WORD = (1 << 64) - 1


def parse(data: bytes, slots: bytes, rows: Any, count: int) -> bool:
    """Fills `rows`, a buffer, from so many entries that lie back to back. False if they are damaged."""
    out, layouts = memoryview(rows), _layouts(slots)
    try:
        for number, (tag, *fields) in enumerate(msgspec.msgpack.decode(b"\xdd" + count.to_bytes(4) + data)):
            start, digest, layout = len(out) // count * number, tag + 1, layouts[tag]
            values = [each for field in fields for each in (field if type(field) is list else (field,))]
            if len(values) > len(layout) or (len(values) < len(layout) and layout[len(values)][3]):
                return False
            for at, (kind, offset, size, _, value, stored) in enumerate(layout):
                if at < len(values) and kind == 1:
                    value = stored = values[at] & _WORD
                elif at < len(values):
                    value, stored = _words(kind, values[at])
                out[start + offset : start + offset + size] = stored.to_bytes(8, "little")[:size]
                digest = _mixed(digest, value)
            struct.pack_into("<QB", out, start, digest, tag)
    except (msgspec.DecodeError, TypeError, ValueError, KeyError, AttributeError, struct.error):
        return False
    return True


@cache
def _layouts(slots: bytes) -> dict[int, list[tuple[int, ...]]]:
    rows = list(struct.iter_unpack("<6Q", slots))
    return {tag: [row for row in rows[32 * tag :][:32] if row[0]] for tag in range(16) if rows[32 * tag][0]}


@lru_cache(4096)
def _words(kind: int, value: Any) -> tuple[int, int]:
    if kind == 2:
        return (word := int.from_bytes(struct.pack(">d", value))), word
    word = letters = 0
    for byte in value.encode():
        word, letters = _mixed(word, byte), letters | 1 << (byte & 31)
    return word, word if kind == 3 else letters


def _mixed(digest: int, value: int) -> int:
    digest = (digest ^ value) * 0x9E3779B97F4A7C15 + 1 & _WORD
    return digest ^ digest >> 32
