"""A spreadsheet with a row for each fibre, read into a graph. Its other columns become the links' attributes."""

from __future__ import annotations

import csv
import io
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice, product, zip_longest
from pathlib import Path
from typing import Any, Final, NamedTuple

import networkx as nx

from swapchain.formats.scenario_model import Hardware
from swapchain.networks.attributes import WITH_UNIT, Cell, fold
from swapchain.networks.edges import is_length
from swapchain.networks.end_names import EXAMPLES, EndColumns, end_columns
from swapchain.networks.readers import word
from swapchain.networks.topology import WHOLE_FILE, WholeFile
from swapchain.scenario.numerals import decimal_marks
from swapchain.scenario.rules import shown
from swapchain.scenario.tables import DELIMITERS, HEADER_WITHIN, read_bytes, read_text

_NO_HEADER: Final = (
    f"it needs a row of headings, none a number, that names a fibre's two ends, such as {EXAMPLES}"
)
_NUMBER: Final = re.compile(r"\d[\d.,]*( ?\w{1,2})?")
_TOTAL: Final = re.compile(r"(grand|sub)?(total|sum)\w*")
_FAILED_FORMULA: Final = re.compile(r"#(N/A|[A-Z/0]+[!?])")


class _Sheet(NamedTuple):
    rows: Sequence[Sequence[Any]]
    top: int  # the row of headings, from 0
    ends: EndColumns


def read_csv(path: Path) -> nx.Graph[Any]:
    text = read_text(path)
    for (top, line), delimiter in product(enumerate(islice(io.StringIO(text), HEADER_WITHIN)), DELIMITERS):
        if ends := _as_headings(next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])):
            sheet = _Sheet(list(_csv_rows(text, delimiter, top)), top, ends)
            return _graph(sheet, "." if delimiter == "," else None, [])
    raise ValueError(_NO_HEADER)


def _csv_rows(text: str, delimiter: str, top: int) -> Iterator[list[str]]:
    lines = text.split("\n")
    yield from (next(csv.reader([line], delimiter=delimiter), []) for line in lines[:top])
    reader = csv.reader(io.StringIO("\n".join(lines[top:])), delimiter=delimiter, skipinitialspace=True)
    yield (header := next(reader))
    for number, cells in enumerate(reader, top + 2):
        if any("\n" in cell and cell.count(delimiter) >= len(header) - 1 for cell in cells):
            raise ValueError(f"row {number}: a quote opens here and runs on into the next row")
        if cells and cells[0].startswith("# "):
            cells = []
        if stray := "".join(cells[len(header) :]).strip():
            raise ValueError(
                f"row {number}: {shown(stray)} is under no heading; "
                "a name or number that holds the delimiter needs quotes"
            )
        yield cells


def read_workbook(path: Path) -> nx.Graph[Any]:
    """Of several sheets that name two ends, the one with lengths is the list of fibres."""
    from python_calamine import CalamineError, CalamineWorkbook

    try:
        book = CalamineWorkbook.from_filelike(io.BytesIO(read_bytes(path)))
        cells = {
            name: book.get_sheet_by_name(name, load_merged_cells=False).to_python(False)
            for name in book.sheet_names
        }
    except CalamineError as error:
        raise ValueError(error) from None
    sheets = {name: sheet for name, rows in cells.items() if (sheet := _with_header(rows))}
    measured = [name for name, each in sheets.items() if any(map(is_length, map(word, each.rows[each.top])))]
    chosen = measured or list(sheets)
    if len(chosen) != 1:
        several = f"the sheets {' and '.join(map(shown, chosen))} each list fibres; save one as a file"
        raise ValueError(several if chosen else _NO_HEADER)
    others = [f"the sheet {shown(name)}" for name, rows in cells.items() if rows and name not in chosen]
    return _graph(sheets[chosen[0]], None, others)


def _with_header(rows: Sequence[Sequence[Any]]) -> _Sheet | None:
    for top, row in enumerate(rows[:HEADER_WITHIN]):
        if ends := _as_headings(row):
            return _Sheet(rows, top, ends)
    return None


def _as_headings(row: Sequence[Any]) -> EndColumns | None:
    """`Node 1, Node 2, 40` is a fibre."""
    words = list(map(word, row))
    return None if any(map(_NUMBER.fullmatch, words)) else end_columns(words)


def _graph(sheet: _Sheet, usual_mark: str | None, ignored: list[str]) -> nx.Graph[Any]:
    header = [word(cell) for cell in sheet.rows[sheet.top]]
    places = [header.index(name) for name in sheet.ends.names]
    rows = list(_fibres(sheet, header, places, ignored))
    columns = _columns(header, rows, usual_mark)
    names = [list(map(word, columns.pop(fold(name))[1])) for name in sheet.ends.names]
    spellings = Counter(names[0] + names[1]).most_common()
    usual = {name.casefold(): name for name, _ in reversed(spellings)}
    ignored += [
        f"the letter case of {shown(name)}" for name, _ in spellings if usual[name.casefold()] != name
    ]
    ends = [[usual[name.casefold()] for name in side] for side in names]

    graph: nx.Graph[Any] = nx.MultiDiGraph(directed=False)
    graph.graph[WHOLE_FILE] = WholeFile(Hardware(), ignored)
    for side, position in zip(ends, sheet.ends.positions, strict=True):
        for axis, heading in position.items():
            cells = zip(side, columns.pop(fold(heading))[1], strict=True)
            graph.add_nodes_from((name, {axis: cell}) for name, cell in cells if cell != "")
    graph.add_edges_from(
        (a, b, {heading: cells[row] for heading, cells in columns.values()})
        for row, (a, b) in enumerate(zip(*ends, strict=True))
    )
    return graph


def _fibres(sheet: _Sheet, header: list[str], places: list[int], ignored: list[str]) -> Iterator[list[Any]]:
    """Without titles, remarks, totals, and the headings that files repeat when they are joined."""
    for number, row in enumerate(sheet.rows, 1):
        cells = [cell for cell, _ in zip_longest(row[: len(header)], header, fillvalue="")]
        words = list(map(word, cells))
        ends, filled = [words[place] for place in places], sum(map(bool, words))
        if words == header or not filled:
            continue
        if number <= sheet.top:
            if all(ends) and any(map(_NUMBER.fullmatch, words)) and ends[0][0] != "#":
                raise ValueError(f"row {number} is a fibre above the headings; move those to the top")
        elif failed := next(filter(_FAILED_FORMULA.fullmatch, ends), None):
            raise ValueError(f"row {number}: {failed} is a failed formula, and no name")
        elif all(ends):
            yield cells
        elif filled == 1 or not any(ends) or _TOTAL.fullmatch(fold("".join(ends))):
            ignored.append(f"row {number} (no fibre)")
        else:
            empty = header[places[ends.index("")]]
            raise ValueError(
                f"row {number}: {shown(empty)} is empty; fill it in, also where cells are merged"
            )


def _columns(
    header: list[str], rows: list[list[Any]], usual_mark: str | None
) -> dict[str, tuple[str, list[Any]]]:
    """By folded heading. Each column's own numbers show its decimal mark. Those with one heading become one."""
    columns: dict[str, tuple[str, list[Any]]] = {}
    for at, heading in enumerate(header):
        texts = {row[at].strip() for row in rows if isinstance(row[at], str)}
        marks = decimal_marks([parts[1] if (parts := WITH_UNIT.fullmatch(text)) else text for text in texts])
        mark = marks.pop() if len(marks) == 1 else None if marks else usual_mark
        cells = [Cell(row[at].strip(), mark) if isinstance(row[at], str) else row[at] for row in rows]
        if (key := fold(heading)) in columns:
            heading, earlier = columns[key]
            cells = list(map(_either, earlier, cells))
        if key:
            columns[key] = heading, cells
    return columns


def _either(one: Any, other: Any) -> Any:
    if "" in (one, other) or one == other:
        return other if one == "" else one
    return Cell(word(one), None, f"is {word(one)} in one column of that name and {word(other)} in another")
