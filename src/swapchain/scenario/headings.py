"""Matches a table's headings to its columns. Only remarks and row numbers are skipped silently."""

import re
from typing import Final

from swapchain.errors import BadInput
from swapchain.scenario.notes import note
from swapchain.scenario.rules import Number, nearest, shown, suggest, tidy
from swapchain.scenario.schema import Layout

_REMARKS: Final = re.compile(r"(note|comment|remark)s?|description")
_PERCENT: Final = re.compile(r"(\bin )?(_?[%\uff05]|(_|\b)(percent|pct)\b)")
_COUNTS: Final = ("memories", "clients", "pairs")  # before these, # reads as "number of"


def heading(cell: str) -> str:
    """`Delay AB (ms)` is `delay_ab_ms`, and `Swap error (%)` is `swap_error`."""
    return "_".join(re.findall(r"\w+|[#\u2030\u2031]", _PERCENT.sub(" ", tidy(cell).casefold())))


def in_percent(cell: str) -> bool:
    return _PERCENT.search(tidy(cell).casefold()) is not None


def unmarked(cell: str) -> str:
    """The heading without a # in front: `# memories` and `# of memories` are `memories`."""
    return re.sub(r"^(#_?)+(of_)?", "", heading(cell))


def match_columns(place: str, header: list[str], layout: Layout) -> dict[str, int]:
    """Each column's position in a row."""
    places: dict[str, int] = {}
    plain = set(map(heading, header))
    for at, cell in enumerate(header):
        column = unmarked(cell)
        if tidy(cell) in ("", "#") or _REMARKS.fullmatch(column):
            continue
        if column != heading(cell) and not _is_read(place, cell, layout, plain):
            note(f"{place}: the column {shown(cell)} is skipped, because its heading starts with #")
        elif column not in layout.rules:
            hint = f"{suggest(column, layout.rules)} (to skip a column, head it 'notes')"
            raise BadInput(f"{place}: unknown column {shown(cell)}{hint}")
        elif in_percent(cell) and not (isinstance(rule := layout.rules[column], Number) and rule.is_share):
            raise BadInput(f"{place}: {shown(cell)}: {column} is no share, so it cannot be in percent")
        elif places.setdefault(column, at) != at:
            raise BadInput(f"{place}: has the column {column!r} twice")
    if missing := [column for column in layout.needed(places) if column not in places]:
        others = "".join(f", or {other} in place of {column}" for column, other in layout.stand_ins.items())
        raise BadInput(f"{place}: has no column {missing[0]!r}; it needs {','.join(layout.required)}{others}")
    return places


def _is_read(place: str, cell: str, layout: Layout, plain: set[str]) -> bool:
    """A # can mean "number of", mark the header row, or switch a column off. If it is not clear which, it raises."""
    column = unmarked(cell)
    meant = column if column in layout.rules else nearest(column, layout.rules)
    if meant is None or meant in plain:
        return False
    if meant == column and (column in _COUNTS or column in layout.required):
        return True
    raise BadInput(
        f"{place}: {shown(cell)} has two readings; head it {meant!r} to use it, or 'notes' to skip it"
    )
