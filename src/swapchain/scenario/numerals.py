"""Numbers as spreadsheets write them in different countries. What could mean two numbers is refused."""

import re
from collections.abc import Collection
from decimal import Decimal

from swapchain.scenario.rules import Unfit, shown

PLAIN = re.compile(r"[+-]?(\d+[.,]?\d*|[.,]\d+)([eE][+-]?\d{1,3})?", re.ASCII)
TWO_READINGS = re.compile(r"[+-]?[1-9]\d{0,2}([.,])\d{3}", re.ASCII)
GROUPED = re.compile(r"[+-]?[1-9]\d{0,2}([.,' \u2019])\d{3}(\1\d{3})*((?!\1)[.,]\d+)?", re.ASCII)


def decimal_marks(cells: Collection[str]) -> set[str]:
    """The marks that some cell uses beyond doubt as its decimal mark, as 0,125 and 2.5 do."""
    return {
        mark
        for mark in ".,"
        if any(mark in cell and PLAIN.fullmatch(cell) and not TWO_READINGS.fullmatch(cell) for cell in cells)
    }


def read_number(text: str, decimal: str | None, percent: bool = False) -> float:
    """`decimal` is the file's decimal mark, where that is known; it settles 1,234 and 1.234."""
    text = text.replace("\u2212", "-")
    if percent and text.endswith("%"):
        return float(Decimal(repr(read_number(text[:-1].strip(), decimal))) / 100)
    if (ambiguous := TWO_READINGS.fullmatch(text)) and ambiguous[1] != decimal:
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
