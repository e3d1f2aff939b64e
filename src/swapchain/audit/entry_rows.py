"""Ledger entries as `COPY` rows."""

from functools import cache
from typing import Any, Final, get_args

import msgspec
import numpy as np

from swapchain.audit._entries import parse
from swapchain.audit.rows import COPY, Rows
from swapchain.formats.entries import Entry

_KINDS: Final = {int: 1, bool: 1, float: 2, str: 3}
_LETTERS: Final = 4
_RENAMED: Final = {
    "id": "request",
    "key": "chain",
    "boot": "time",
    "deadline": "time",
    "min_fidelity": "fidelity",
}
_TYPES: Final = {kind.__struct_config__.tag: kind for kind in get_args(Entry)}


def entry_rows(data: bytes, count: int) -> Rows:
    """Of so many encoded entries, which lie back to back."""
    rows = np.zeros(count, COPY)
    if not parse(data, _slots(), rows.view(np.uint8), count):
        raise msgspec.DecodeError("a ledger's entries are damaged")
    return rows


def describe(entry: np.void) -> str:
    kind = _TYPES[int(entry["tag"])]
    columns = {
        name: _RENAMED.get(name, name) for name in kind.__struct_fields__ if name not in ("key", "bases")
    }
    shown = (f"{name}={entry[column].tolist()}" for name, column in columns.items() if column in _offsets())
    return f"{kind.__name__}({', '.join(shown)})"


@cache
def _offsets() -> dict[str, tuple[int, int]]:
    """With the size of one value."""
    return {name: (offset, kind.base.itemsize) for name, (kind, offset, *_) in (COPY.fields or {}).items()}


@cache
def _slots() -> bytes:
    """The table that `_entries` describes, from the entries' own definitions."""
    slots = np.zeros((16, 32, 6), np.uint64)
    for tag, entry in _TYPES.items():
        rows = []
        for field in msgspec.structs.fields(entry):
            letters = field.name == "bases" and field.type is str
            offset, size = _offsets().get(
                "letters" if letters else _RENAMED.get(field.name, field.name), (0, 0)
            )
            for at, part in enumerate(get_args(field.type) or [field.type]):
                kind = _LETTERS if letters else _KINDS[part]
                usual = (
                    (0, 0)
                    if field.required
                    else (_word(_KINDS[part], field.default), _word(kind, field.default))
                )
                rows.append((kind, offset + at * size, size, field.required, *usual))
        slots[tag, : len(rows)] = rows
    return slots.tobytes()


def _word(kind: int, value: Any) -> int:
    """What the parser stores for a value."""
    slots, row = np.zeros((16, 32, 6), np.uint64), np.zeros(3, np.uint64)
    slots[0, 0, :3] = kind, 16, 8
    parse(msgspec.msgpack.encode([0, value]), slots.tobytes(), row.view(np.uint8), 1)
    return int(row[2])
