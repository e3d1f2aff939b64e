"""Numbers as spreadsheets write them in different countries. What could mean two numbers is refused."""

import re
from collections.abc import Iterable
from decimal import Decimal
from typing import Final, NamedTuple

from swapchain.scenario.rules import Unfit, shown

PLAIN = re.compile(r"[+-]?(\d+[.,]?\d*|[.,]\d+)([eE][+-]?\d{1,3})?", re.ASCII)
TWO_READINGS = re.compile(r"[+-]?[1-9]\d{0,2}([.,])\d{3}", re.ASCII)
GROUPED = re.compile(r"[+-]?[1-9]\d{0,2}([.,' \u2019])\d{3}(\1\d{3})*((?!\1)[.,]\d+)?", re.ASCII)


class Notation(NamedTuple):
    """What settles 1,234 and 1.234. A mark that is only presumed does not make the other one mark thousands."""

    decimal: str | None = "."
    thousands: str | None = None


PRESUMED: Final = Notation()
UNKNOWN: Final = Notation(None)
_OTHER: Final = {".": ",", ",": "."}


def notation_of(cells: Iterable[str], otherwise: Notation) -> Notation:
    """From the cells that leave no doubt, as 0,125 and 2.5 and 1,250.25 do.

    A mark that goes against the presumed one may be a slip, so then only grouped digits show how thousands are marked.
    """
    clear = {cell: mark for cell in cells if ("." in cell or "," in cell) and (mark := _decimal_mark(cell))}
    if len(marks := set(clear.values())) != 1:
        return UNKNOWN if marks else otherwise
    mark = marks.pop()
    sure = otherwise.decimal in (None, mark) or any(_OTHER[mark] in cell for cell in clear)
    return Notation(mark, _OTHER[mark] if sure else None)


def _decimal_mark(cell: str) -> str | None:
    cell = cell.replace("\u2212", "-")
    if TWO_READINGS.fullmatch(cell):
        return None
    if PLAIN.fullmatch(cell):
        return "." if "." in cell else ","
    grouped = GROUPED.fullmatch(cell)
    return grouped and (grouped[3][0] if grouped[3] else _OTHER.get(grouped[1]))


def read_number(text: str, notation: Notation, percent: bool = False) -> float:
    """With `percent`, the number is a share, and may end in %."""
    text = text.replace("\u2212", "-")
    if percent and text.endswith("%"):
        return float(Decimal(repr(read_number(text[:-1].strip(), notation))) / 100)
    ambiguous = TWO_READINGS.fullmatch(text)
    if ambiguous and ambiguous[1] == notation.thousands:
        text = text.replace(ambiguous[1], "")
    elif ambiguous and ambiguous[1] != notation.decimal:
        raise Unfit(
            f"{text!r} has two readings; write {text.replace(ambiguous[1], '')} if {ambiguous[1]!r} marks thousands, "
            f"or {text}0 if it marks decimals"
        )
    if not PLAIN.fullmatch(text):
        if not (grouped := GROUPED.fullmatch(text)):
            raise Unfit(f"must be a number, with no unit, not {shown(text)}")
        text = text.replace(grouped[1], "")
    number = float(text.replace(",", "."))
    return int(number) if text.isdigit() and number < 2**53 else number
