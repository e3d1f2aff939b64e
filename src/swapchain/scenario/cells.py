"""Overrides of single cells: `node.NAME.COLUMN`, `link.A.B.COLUMN` and `demand.SRC.DST.COLUMN`."""

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import Final, NamedTuple

from swapchain.errors import BadInput
from swapchain.scenario.rules import NodeName, Number, Unfit, suggest
from swapchain.scenario.tables import Table

_ANY: Final = "*"
_REVERSED: Final = {"delay_ab_ms": "delay_ba_ms", "delay_ba_ms": "delay_ab_ms"}
_EVERY_LINK: Final = re.compile(r"links?\.\*\.\*\.\w+")


class Rows(NamedTuple):
    """How a key picks the rows of one table."""

    table: str
    columns: tuple[str, ...]  # those that hold the names
    form: str


_NODE: Final = Rows("nodes", ("name",), "node.NAME.COLUMN")
_LINK: Final = Rows("links", ("a", "b"), "link.A.B.COLUMN")
ROWS: Final = {
    "node": _NODE, "nodes": _NODE, "link": _LINK, "links": _LINK,
    "demand": Rows("demand", ("src", "dst"), "demand.SRC.DST.COLUMN"),
}  # fmt: skip


def cells_of(table: Table, name: NodeName, key: str, value: object) -> dict[tuple[int, str], str]:
    """What to write, by row and column, for the key's cells to have this value. Empty text empties them."""
    word, _, rest = key.partition(".")
    rows, (names, _, column), layout = ROWS[word], rest.rpartition("."), table.layout
    try:
        if names.count(".") < len(rows.columns) - 1 or not names:
            raise Unfit(f"must have the form {rows.form}")
        known = [each for each in layout.rules if each not in rows.columns]
        if column not in known:
            raise Unfit(f"{column!r} is no column that can be set{suggest(column, known)}")
        cell = _cell(table, column, value)
        places = _places(table, rows, name, _numbers(name, names, len(rows.columns)), column)
    except Unfit as cause:
        raise BadInput(f"--set: {key}: {cause}") from None
    others = {**layout.stand_ins, **{other: one for one, other in layout.stand_ins.items()}}
    emptied = [(row, others[each]) for row, each in places if cell and others.get(each) in table.columns]
    return dict.fromkeys(places, cell) | dict.fromkeys(emptied, "")


def refuse_unnamed_direction(overrides: Sequence[str]) -> None:
    """For a resolved scenario, which does not keep which end of a link its file had first."""
    given = {key.strip(): word.strip() for key, _, word in (text.partition("=") for text in overrides)}
    ways = {key.rpartition(".")[2]: word for key, word in given.items() if _EVERY_LINK.fullmatch(key)}
    if one := next(
        (way for way, back in _REVERSED.items() if ways.get(back) != ways.get(way) is not None), None
    ):
        raise BadInput(
            f"--set: link.*.*.{one}: names no direction without the scenario's files; "
            "name an end, or give both directions one value"
        )


def with_cells(table: Table, cells: dict[tuple[int, str], str]) -> Table:
    columns = {each: list(old) for each, old in table.columns.items()}
    for (row, column), cell in cells.items():
        if column not in columns:
            columns[column] = [""] * len(table.lines)
        columns[column][row] = cell
    return replace(table, columns=columns)


def _cell(table: Table, column: str, value: object) -> str:
    rule = table.layout.rules[column]
    if value == "":
        if column in table.layout.required:
            raise Unfit("needs a value, because it has no default")
        return ""
    text = str(rule.check(value))
    # With an exponent, 1.234 has one reading whatever the file's decimal mark is.
    return f"{text}e0" if isinstance(rule, Number) and "." in text and "e" not in text else text


def _numbers(name: NodeName, names: str, count: int) -> Sequence[int | None]:
    """None stands for any node. A name may hold dots itself, so each place to split at is tried."""
    splits = [(names[:at], names[at + 1 :]) for at, letter in enumerate(names) if letter == "."]
    found, causes = [], []
    for words in splits if count == 2 else [(names,)]:
        try:
            found.append([None if word == _ANY else name.check(word) for word in words])
        except Unfit as cause:
            causes.append(cause)
    if len(found) > 1:
        raise Unfit(f"{names!r} can be read as more than one pair of nodes; edit the table instead")
    if not found:
        raise causes[0]
    return found[0]


def _places(
    table: Table, rows: Rows, name: NodeName, wanted: Sequence[int | None], column: str
) -> list[tuple[int, str]]:
    """Each row and column. A link may be named from either end, and `delay_ab_ms` is then from A to B as named."""

    def matches(numbers: Sequence[int]) -> bool:
        return all(one in (None, other) for one, other in zip(wanted, numbers, strict=True))

    places = []
    for row, numbers in enumerate(zip(*(table.values(each, name) for each in rows.columns), strict=True)):
        if matches(numbers):
            places.append((row, column))
        elif rows is _LINK and matches(numbers[::-1]):
            places.append((row, _REVERSED.get(column, column)))
    if not places:
        raise Unfit(f"the table of {rows.table} has no such row")
    return places
