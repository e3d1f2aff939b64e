"""CSV files as people save them, read into checked columns."""

import csv
import io
import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice, product
from pathlib import Path
from typing import Any

from swapchain.errors import BadInput
from swapchain.scenario.headings import heading, in_percent, match_columns, unmarked
from swapchain.scenario.notes import note
from swapchain.scenario.numerals import PRESUMED, UNKNOWN, Notation, notation_of, read_number
from swapchain.scenario.rules import Number, Rule, Unfit, shown, tidy
from swapchain.scenario.schema import MAX_FILE_BYTES, Layout

DELIMITERS = ",;\t|"
HEADER_WITHIN = 100  # lines

Row = tuple[int, list[str]]  # a line number, and its cells


@dataclass
class Table:
    """Cells as text, column by column. A column that is left out is empty."""

    label: str
    layout: Layout
    columns: Mapping[str, Sequence[str]]
    lines: Sequence[int]
    notation: Notation = PRESUMED

    def place(self, row: int) -> str:
        return f"{self.label}:{self.lines[row]}"

    def values(self, column: str, rule: Rule | None = None) -> list[Any]:
        """A column's checked values, with None for an empty cell."""
        cells = self.columns.get(column)
        if cells is None:
            return [None] * len(self.lines)
        rule = rule or self.layout.rules[column]
        required = column in self.layout.required and self.layout.stand_ins.get(column) not in self.columns
        known = {}
        for cell in dict.fromkeys(cells):  # columns repeat themselves, so each spelling is read once
            try:
                known[cell] = _value(cell, column, rule, required, self.notation)
            except Unfit as cause:
                raise BadInput(f"{self.place(cells.index(cell))}: {column}: {cause}") from None
        return [known[cell] for cell in cells]


def _value(cell: str, column: str, rule: Rule, required: bool, notation: Notation) -> Any:
    text = tidy(cell)
    if not text:
        if required:
            raise Unfit("is empty, and has no default")
        return None
    if not isinstance(rule, Number):
        return rule.check(text)
    return rule.check(read_number(_bare(text, column), notation, rule.is_share))


def _bare(cell: str, column: str) -> str:
    """A number without the unit that its column has anyway: `1.5 ms` under `hold_ms` is `1.5`."""
    unit = column.rpartition("_")[2]
    return (cell.strip().removesuffix(unit) if unit in ("ms", "km") else cell).strip() or cell


def read_bytes(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise BadInput(f"{path}: cannot be read: {error.strerror}") from None
    if len(data) > MAX_FILE_BYTES:
        raise BadInput(f"{path}: is larger than the limit of {MAX_FILE_BYTES // 10**6} MB")
    return data


def read_text(path: Path) -> str:
    """A file's text, with plain line ends."""
    try:
        return io.TextIOWrapper(io.BytesIO(read_bytes(path)), encoding="utf-8-sig").read()
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise BadInput(f"{path}:{line}: is not UTF-8 text; save it with the encoding UTF-8") from None


def read_table(path: Path, layout: Layout) -> Table:
    label, text = str(path), read_text(path)
    if text.count("\n") > layout.max_rows + HEADER_WITHIN:
        filled = islice(re.finditer(r"\w.*", text), layout.max_rows + HEADER_WITHIN + 1)
        check_size(label, sum(1 for _ in filled) - HEADER_WITHIN, layout)
    delimiter, top = _find_header(label, text, layout)
    _check_title(label, text, delimiter, top, layout)
    (_, header), *rows = _rows(label, text, delimiter, top)
    places = match_columns(f"{label}:{top + 1}", header, layout)
    rows = [row for row in rows if row[1] != header]  # files joined end to end repeat their header
    _square(label, rows, header)
    columns = {column: [cells[at] for _, cells in rows] for column, at in places.items()}
    for column in (column for column, at in places.items() if in_percent(header[at])):
        columns[column] = [tidy(cell) and f"{tidy(cell).removesuffix('%')}%" for cell in columns[column]]
    return Table(label, layout, columns, [line for line, _ in rows], _notation(columns, layout, delimiter))


def check_size(label: str, rows: int, layout: Layout) -> None:
    if rows > layout.max_rows:
        raise BadInput(f"{label}: has more rows than the limit of {layout.max_rows:,}")


def _first_lines(text: str, count: int) -> list[str]:
    return [line[:10_000] for line in text.split("\n", count)[:count]]


def _split(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])


def _find_header(label: str, text: str, layout: Layout) -> tuple[str, int]:
    """The delimiter and the line, from 0, that together name the most columns.

    A header may start with #, as NumPy writes it, but a plain one under it is preferred.
    """
    known, best, found = layout.rules.keys(), 0, None
    lines = _first_lines(text, HEADER_WITHIN)
    for name_of, (number, line), delimiter in product((heading, unmarked), enumerate(lines), DELIMITERS):
        named = known & map(name_of, _split(line, delimiter))
        if len(named) > best:
            best, found = len(named), (delimiter, number)
        if named.issuperset(layout.needed(named)):
            return delimiter, number
    if found is None:
        raise BadInput(f"{label}:1: has no header row; it needs one such as {','.join(layout.required)}")
    return found


def _check_title(label: str, text: str, delimiter: str, top: int, layout: Layout) -> None:
    """What stands above the header is skipped, unless it is data: sorting a sheet can move the header."""
    *title, header = (_split(line, delimiter) for line in _first_lines(text, top + 1))
    for line, cells in enumerate(title, 1):
        row = dict(zip(map(unmarked, header), cells, strict=False))
        try:
            for column in layout.needed({column for column, cell in row.items() if cell}):
                _value(row.get(column, ""), column, layout.rules[column], True, PRESUMED)
        except Unfit:
            continue
        if not cells[0].startswith("#"):
            raise BadInput(
                f"{label}:{line}: is a row of data above the header; move line {top + 1} to the top"
            )


def _rows(label: str, text: str, delimiter: str, top: int) -> Iterator[Row]:
    """The header and the rows under it, less empty rows and comments."""
    reader = csv.reader(islice(io.StringIO(text), top, None), delimiter=delimiter, skipinitialspace=True)
    line = top + 1
    try:
        for cells in reader:
            content = "".join(cells).strip()
            if "\n" in content and any(cell.count(delimiter) and "\n" in cell for cell in cells):
                raise BadInput(f"{label}:{line}: a quote opens here and runs on into the next row")
            if content and (line == top + 1 or not _is_comment(cells)):
                yield line, cells
            line = top + reader.line_num + 1
    except csv.Error as error:
        raise BadInput(f"{label}:{line}: is not CSV ({error}); is a quote left open?") from None


def _is_comment(cells: list[str]) -> bool:
    """A # alone is not enough: a spreadsheet writes a failed formula as #DIV/0! or #N/A."""
    return cells[0].startswith("# ") or (len(cells) == 1 and cells[0].startswith("#"))


def _square(label: str, rows: list[Row], header: list[str]) -> None:
    """Pads short rows, and refuses a value under no heading, save in front, where row numbers go."""
    named = [at for at, cell in enumerate(header) if tidy(cell)]
    for at in range(named[0]):
        front = [cells[at].strip() for _, cells in rows if at < len(cells) and cells[at].strip()]
        if len(set(front)) < len(front) or not all(map(str.isdigit, front)):
            note(f"{label}: column {at + 1} has no heading, and is skipped")
    gaps = [at for at in range(named[0], named[-1]) if at not in named]
    width = named[-1] + 1
    for line, cells in rows:
        if len(cells) == width and not gaps:
            continue
        cells += [""] * (width - len(cells))
        if stray := [cell for cell in [cells[at] for at in gaps] + cells[width:] if cell.strip()]:
            raise BadInput(
                f"{label}:{line}: {shown(stray[0])} is under no heading; "
                "a name or number that holds the delimiter needs quotes"
            )


def _notation(columns: Mapping[str, Sequence[str]], layout: Layout, delimiter: str) -> Notation:
    numeric = [column for column in columns if isinstance(layout.rules[column], Number)]
    cells = (_bare(cell, column).rstrip("% ") for column in numeric for cell in set(columns[column]))
    return notation_of(cells, presumed_notation(delimiter))


def presumed_notation(delimiter: str) -> Notation:
    return PRESUMED if delimiter == "," else UNKNOWN
