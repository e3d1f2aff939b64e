"""A spreadsheet with a row for each fibre, read into a graph. Its other columns become the links' attributes."""

from __future__ import annotations

import csv
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain, islice, product, repeat
from pathlib import Path
from typing import Any, Final, NamedTuple

import networkx as nx

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Hardware
from swapchain.networks.attributes import WITH_UNIT, Attributes, Cell, fold
from swapchain.networks.edges import is_length
from swapchain.networks.end_names import EXAMPLES, EndColumns, end_columns
from swapchain.networks.geometry import GLOBE, on_globe
from swapchain.networks.places import End, Places, Spot
from swapchain.networks.provenance import Usage
from swapchain.networks.readers import word
from swapchain.networks.topology import WHOLE_FILE, WholeFile, check_size
from swapchain.networks.workbooks import DAMAGED, Row, sheets_in
from swapchain.scenario.numerals import UNKNOWN, Notation, notation_of
from swapchain.scenario.rules import shown
from swapchain.scenario.schema import MAX_LINKS
from swapchain.scenario.tables import DELIMITERS, HEADER_WITHIN, presumed_notation, read_bytes, read_text

_NO_HEADER: Final = (
    f"it needs a row of headings, none a number, that names a fibre's two ends, such as {EXAMPLES}"
)
_NUMBER: Final = re.compile(r"\d[\d.,]*( ?\w{1,2})?")
_TOTAL: Final = re.compile(
    r"\b(grand ?|sub ?)?(totals?|totaa?l|totale|sum|summe|gesamt|average|mean|count)\b", re.I
)
_LABEL: Final = re.compile(r"#(\d+|[\da-f]{6})", re.I)  # a fibre's number, or a colour
_FAILED_FORMULA: Final = re.compile(r"#(N/[ABD]|NV|[\u00a1\u00bf]?[A-Z\u00c0-\u00dd/0]+[!?])|Err:\d{3}")
_MOST_ROWS: Final = MAX_LINKS + 10_000  # some are titles and remarks


class _Sheet(NamedTuple):
    above: list[Row]
    header: list[str]
    ends: EndColumns
    rows: list[Row]  # those that hold something, up to one more than `_MOST_ROWS`

    @classmethod
    def of(cls, above: list[Row], header: Sequence[Any], ends: EndColumns, rows: Iterator[Row]) -> _Sheet:
        filled = ((number, cells[: len(header)]) for number, cells in rows if cells.count("") < len(cells))
        return cls(above, list(map(word, header)), ends, list(islice(filled, _MOST_ROWS + 1)))


def read_csv(path: Path) -> nx.Graph[Any]:
    text = read_text(path)
    lines = text.split("\n", HEADER_WITHIN)[:HEADER_WITHIN]
    for (top, line), delimiter in product(enumerate(lines), DELIMITERS):
        header = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
        if ends := _as_headings(header):
            above = [
                (n, next(csv.reader([each], delimiter=delimiter), []))
                for n, each in enumerate(lines[:top], 1)
            ]
            rows = _csv_rows(text, delimiter, top)
            return _graph(_Sheet.of(above, next(rows)[1], ends, rows), presumed_notation(delimiter), [])
    raise ValueError(_NO_HEADER)


def _csv_rows(text: str, delimiter: str, top: int) -> Iterator[Row]:
    """The headings, and the rows under them."""
    lines = (found[0] for found in islice(re.finditer(r".*\n?", text), top, None))
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    yield top + 1, (header := next(reader))
    for number, cells in enumerate(reader, top + 2):
        if any("\n" in cell and cell.count(delimiter) >= len(header) - 1 for cell in cells):
            raise ValueError(f"row {number}: a quote opens here and runs on into the next row")
        if (stray := "".join(cells[len(header) :]).strip()) and not _is_marked(cells[0]):
            raise ValueError(
                f"row {number}: {shown(stray)} is under no heading; "
                "a name or number that holds the delimiter needs quotes"
            )
        yield number, cells


def read_workbook(path: Path) -> nx.Graph[Any]:
    """Of several sheets that name two ends, the one with lengths is the list of fibres."""
    sheets, filled = {}, []
    try:
        for name, rows in sheets_in(read_bytes(path)):
            first = list(islice(rows, HEADER_WITHIN))
            filled += [name] * any(any(map(word, cells)) for _, cells in first)
            for top, (_, header) in enumerate(first):
                if ends := _as_headings(header):
                    sheets[name] = _Sheet.of(first[:top], header, ends, chain(first[top + 1 :], rows))
                    break
    except DAMAGED as error:
        raise ValueError(error) from None
    chosen = [name for name, sheet in sheets.items() if any(map(is_length, sheet.header))] or list(sheets)
    if len(chosen) != 1:
        several = f"the sheets {' and '.join(map(shown, chosen))} each list fibres; save one as a file"
        raise ValueError(several if chosen else _NO_HEADER)
    others = [f"the sheet {shown(name)}" for name in filled if name not in chosen]
    return _graph(sheets[chosen[0]], UNKNOWN, others)


def _as_headings(row: Sequence[Any]) -> EndColumns | None:
    """`Node 1, Node 2, 40` is a fibre."""
    words = list(map(word, row))
    return None if any(map(_NUMBER.fullmatch, words)) else end_columns(filter(None, words))


def _graph(sheet: _Sheet, presumed: Notation, ignored: list[str]) -> nx.Graph[Any]:
    if len(sheet.rows) > _MOST_ROWS:
        raise BadInput(f"the list has over {_MOST_ROWS:,} rows, and the limit is {MAX_LINKS:,} links")
    _refuse_matrix(sheet)
    rows = list(_fibres(sheet, ignored))
    check_size(0, len(rows))
    columns = _columns(sheet.header, rows, presumed)
    names = [map(word, columns.pop(fold(name))[1]) for name in sheet.ends.names]
    ids: list[Iterator[str]] = [map(word, columns.pop(fold(name))[1]) for name in sheet.ends.ids or ()] or [
        repeat("")
    ] * 2
    sides = [list(map(End.of, *side)) for side in zip(names, ids, strict=True)]
    places = Places(chain(*sides))
    ignored += [f"the spelling of {shown(name)}" for name in places.misspelt]
    sides = [list(map(places.whole, side)) for side in sides]

    graph: nx.Graph[Any] = nx.MultiDiGraph(directed=False)
    graph.graph[WHOLE_FILE] = WholeFile(Hardware(), ignored)
    graph.add_nodes_from((places.key(place), places.label(place)) for place in dict.fromkeys(chain(*sides)))
    for side, headings in zip(sides, sheet.ends.positions, strict=True):
        axes = {axis: columns.pop(fold(heading))[1] for axis, heading in headings.items()}
        for row, place in enumerate(side if axes else ()):
            position = {axis: cells[row] for axis, cells in axes.items() if cells[row] != ""}
            graph.add_node(places.key(place), **position)
            if spot := _spot(position):
                places.locate(place, [spot])
    graph.add_edges_from(
        (places.key(a), places.key(b), {heading: cells[row] for heading, cells in columns.values()})
        for row, (a, b) in enumerate(zip(*sides, strict=True))
    )
    return graph


def _spot(position: dict[str, Any]) -> Spot | None:
    """A position that cannot be read is refused later, with its node's name."""
    with suppress(BadInput):
        x, y = (Attributes("", position, Usage()).number(axis) for axis in GLOBE)
        if x is not None and y is not None and on_globe((x, y)):
            return x, y
    return None


def _refuse_matrix(sheet: _Sheet) -> None:
    """Nodes that are called A and B look like the headings of a list."""
    header = [name.casefold() for name in sheet.header]
    rows = [[word(cell).casefold() for cell in cells] for _, cells in sheet.rows[: len(header)]]
    ends = [name.casefold() for name in sheet.ends.names]
    labels = {cells[0] for cells in rows if cells} & set(header[1:]) - {""}
    labelled = header[0] not in ends and len(labels) >= max(len(rows) - 1, 1) and not labels.isdisjoint(ends)
    square = len(sheet.rows) == len(header) > 2 and all(row[n : n + 1] == ["0"] for n, row in enumerate(rows))
    if labelled or square:
        raise ValueError("it is a matrix of distances; list the fibres, a row each, under from, to and km")


def _is_marked(cell: Any) -> bool:
    return word(cell).startswith("#") and not _FAILED_FORMULA.fullmatch(word(cell))


def _fibres(sheet: _Sheet, ignored: list[str]) -> Iterator[list[Any]]:
    """Without titles, comments, remarks, totals, and the headings that files repeat when they are joined."""
    header = sheet.header
    name_places = [header.index(name) for name in sheet.ends.names]
    id_places = [header.index(name) for name in sheet.ends.ids or sheet.ends.names]

    def read(row: Row) -> tuple[int, list[Any], list[str], list[str]]:
        cells = [*row[1][: len(header)], *[""] * (len(header) - len(row[1]))]
        words = list(map(word, cells))
        return (
            row[0],
            cells,
            words,
            [words[a] or words[b] for a, b in zip(name_places, id_places, strict=True)],
        )

    for number, _, words, ends in map(read, sheet.above):
        if all(ends) and any(map(_NUMBER.fullmatch, words)) and not _is_marked(words[0] or ends[0]):
            raise ValueError(f"row {number} is a fibre above the headings; move those to the top")
    rows = [row for row in map(read, sheet.rows) if row[2] != header and any(row[2])]
    uses = Counter(end.casefold() for *_, ends in rows for end in ends)
    # In a column of numbers such as #1 and #2, the mark starts no comment.
    firsts = [words[0] for _, _, words, ends in rows if all(ends) and not _is_total(words, ends, uses)]
    numbered = all(map(_is_marked, firsts))
    labels = 0 not in name_places + id_places and not any(map(str.isdigit, firsts))
    for number, cells, words, ends in rows:
        first = next(filter(None, words))
        if first.startswith("# ") and not (numbered and all(ends)):
            continue
        if _is_marked(first) and not numbered and not (labels and _LABEL.fullmatch(words[0])):
            ignored.append(f"row {number} (a comment)")
        elif failed := next(
            filter(_FAILED_FORMULA.fullmatch, (words[at] for at in name_places + id_places)), None
        ):
            raise ValueError(f"row {number}: {failed} is a failed formula, and no name")
        elif _is_total(words, ends, uses) and 0 not in name_places and _known(ends, uses) == 1:
            raise ValueError(f"row {number} may be a total or a fibre; delete it, or change {shown(first)}")
        elif not any(ends) or sum(map(bool, words)) == 1 or _is_total(words, ends, uses):
            ignored.append(f"row {number} (no fibre)")
        elif all(ends):
            yield cells
        else:
            empty = header[name_places[ends.index("")]]
            raise ValueError(
                f"row {number}: {shown(empty)} is empty; fill it in, also where cells are merged"
            )


def _is_total(words: list[str], ends: list[str], uses: Counter[str]) -> bool:
    """It may have counts in place of ends. A place such as Total Energies has a fibre to another with a name."""
    first = next(filter(None, words))
    if not (label := next(filter(_TOTAL.search, (first, *ends)), None)) or _known(ends, uses) == 2:
        return False
    others = [end for end in ends if end and end != label]
    if _TOTAL.fullmatch(label.rstrip(":. ")):
        return all(end[0].isdigit() or uses[end.casefold()] == 1 for end in others)
    return all(end[0].isdigit() and uses[end.casefold()] <= ends.count(end) for end in others)


def _known(ends: list[str], uses: Counter[str]) -> int:
    """How many ends other rows have too, if they are two different numbers."""
    return sum(uses[end] > 1 for end in ends) if all(map(str.isdigit, ends)) and len(set(ends)) == 2 else 0


def _columns(
    header: list[str], rows: list[list[Any]], presumed: Notation
) -> dict[str, tuple[str, list[Any]]]:
    """By folded heading. Each column's own numbers show its decimal mark. Those with one heading become one."""
    columns: dict[str, tuple[str, list[Any]]] = {}
    for at, heading in enumerate(header):
        if not (key := fold(heading)):
            continue
        texts = {row[at].strip() for row in rows if isinstance(row[at], str)}
        numbers = (parts[1] if (parts := WITH_UNIT.fullmatch(text)) else text for text in texts)
        notation = notation_of(numbers, presumed)
        cells = [Cell(row[at].strip(), notation) if isinstance(row[at], str) else row[at] for row in rows]
        if key in columns:
            heading, earlier = columns[key]
            cells = list(map(_either, earlier, cells))
        columns[key] = heading, cells
    return columns


def _either(one: Any, other: Any) -> Any:
    if "" in (one, other) or one == other:
        return other if one == "" else one
    return Cell(word(one), UNKNOWN, f"is {word(one)} in one column of that name and {word(other)} in another")
