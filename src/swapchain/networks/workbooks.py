"""The sheets of a workbook, row by row. An error stays its text, such as #N/A, and a percent cell stays one."""

import io
import re
import warnings
from collections.abc import Iterator
from typing import Any, Final
from xml.etree import ElementTree
from xml.parsers import expat
from zipfile import BadZipFile, ZipFile, is_zipfile
from zlib import error as ZlibError

from swapchain.networks.attributes import WITH_UNIT, Measure, Percent

Row = tuple[int, list[Any]]  # its number, from 1, and its cells, with "" for an empty one
Sheets = Iterator[tuple[str, Iterator[Row]]]

UNCALCULATED: Final = "#UNCALCULATED!"  # a formula that was saved without its result
_LAST_DAY: Final = 2_950_000  # near the year 9999
_WIDEST: Final = 1024  # columns that are read
_PIECE: Final = 1 << 16
_STYLES: Final = "xl/styles.xml"
_LITERAL: Final = re.compile(r'"[^"]*"|\\.|_.|\[\$[^]]*]')  # in a number format
_AFTER_DIGITS: Final = re.compile(rf"(?:[0#?]|General)(,*)((?:{_LITERAL.pattern}| )+)$")


def sheets_in(data: bytes) -> Sheets:
    """Each sheet's name, and its rows, to be read before the next sheet's. Raises one of `DAMAGED`."""
    if not is_zipfile(io.BytesIO(data)):
        return _xls(data)
    archive = ZipFile(io.BytesIO(data))
    return _ods(archive) if "content.xml" in archive.namelist() else _xlsx(data)


DAMAGED: Final = (BadZipFile, ZlibError, expat.ExpatError, ElementTree.ParseError, OSError, EOFError)


def _number(value: float, number_format: str) -> float:
    """With the unit that the format writes after it. Each comma after the digits shows it in thousands."""
    if "%" in _LITERAL.sub("", number_format):
        return Percent(value)
    if not (after := _AFTER_DIGITS.search(number_format.partition(";")[0])):
        return value
    unit = re.sub(r'_.|-\w*]|["\\[\]$.]', "", after[2]).strip()
    return Measure(value / 1000 ** len(after[1]), unit) if unit.isalpha() else value


def _xlsx(data: bytes) -> Sheets:
    from openpyxl import load_workbook

    with warnings.catch_warnings(action="ignore"):  # of styles and extensions that it leaves out
        data = _without_looks(data)
        results, formulas = (
            load_workbook(io.BytesIO(data), read_only=True, data_only=d) for d in (True, False)
        )
    if not results.worksheets:
        raise ValueError("it has no sheet; save a Strict Open XML workbook as a plain Excel workbook")
    for sheet, written in zip(results.worksheets, formulas.worksheets, strict=True):
        sheet.reset_dimensions()
        written.reset_dimensions()
        rows = zip(sheet.iter_rows(), written.iter_rows(values_only=True), strict=True)
        yield (
            sheet.title,
            (
                (number, list(map(_xlsx_value, cells[:_WIDEST], typed)))
                for number, (cells, typed) in enumerate(rows, 1)
            ),
        )


def _without_looks(data: bytes) -> bytes:
    """Only number formats bear on values. openpyxl would refuse a workbook for an odd font, fill or date of saving."""
    with ZipFile(copy := io.BytesIO(data), "a") as archive:
        archive.writestr("docProps/core.xml", "<coreProperties/>")  # the later entry of a name counts
        if _STYLES in archive.namelist():
            styles, kept = ElementTree.fromstring(archive.read(_STYLES)), ElementTree.Element("styleSheet")
            kept.extend(styles.iterfind("{*}numFmts"))
            cells = ElementTree.SubElement(kept, "cellXfs")
            for style in styles.iterfind("{*}cellXfs/{*}xf"):
                ElementTree.SubElement(cells, "xf", numFmtId=style.get("numFmtId", "0"))
            archive.writestr(_STYLES, ElementTree.tostring(kept))
    return copy.getvalue()


def _xlsx_value(cell: Any, typed: object) -> Any:
    if cell.value is None:
        return UNCALCULATED if typed is not None and cell.data_type == "n" else ""
    return _number(cell.value, cell.number_format) if cell.data_type == "n" and cell.has_style else cell.value


def _xls(data: bytes) -> Sheets:
    import xlrd

    def value(cell: Any) -> Any:
        if cell.ctype == xlrd.XL_CELL_NUMBER:
            return _number(
                cell.value, book.format_map[book.xf_list[cell.xf_index].format_key].format_str or ""
            )
        if cell.ctype == xlrd.XL_CELL_DATE:
            is_date = 0 <= cell.value < _LAST_DAY
            return xlrd.xldate_as_datetime(cell.value, book.datemode) if is_date else "#VALUE!"
        if cell.ctype == xlrd.XL_CELL_BOOLEAN:
            return bool(cell.value)
        return xlrd.error_text_from_code[cell.value] if cell.ctype == xlrd.XL_CELL_ERROR else cell.value

    try:
        book = xlrd.open_workbook(
            file_contents=data, formatting_info=True, ragged_rows=True, logfile=io.StringIO()
        )
    except Exception as error:  # of many kinds, for a damaged file
        raise ValueError(error) from None
    for sheet in book.sheets():
        yield sheet.name, ((number, list(map(value, row))) for number, row in enumerate(sheet.get_rows(), 1))


def _ods(archive: ZipFile) -> Sheets:
    events = _xml_events(archive)
    for kind, name, attributes in events:
        if (kind, name) == ("start", "table:table"):
            yield attributes.get("table:name", ""), _ods_rows(events)


_Events = Iterator[tuple[str, str, dict[str, str]]]


def _xml_events(archive: ZipFile) -> _Events:
    """The start or end of an element with its name, or some text."""
    parser, events = expat.ParserCreate(), list[tuple[str, str, dict[str, str]]]()
    parser.StartElementHandler = lambda name, attributes: events.append(("start", name, attributes))
    parser.EndElementHandler = lambda name: events.append(("end", name, {}))
    parser.CharacterDataHandler = lambda text: events.append(("text", text, {}))
    with archive.open("content.xml") as content:
        while piece := content.read(_PIECE):
            parser.Parse(piece)
            yield from events
            events.clear()
    parser.Parse(b"", True)


def _ods_rows(events: _Events) -> Iterator[Row]:
    number, repeats, cells = 1, 1, list[Any]()
    for kind, name, attributes in events:
        if kind == "start" and name == "table:table-row":
            repeats, cells = int(attributes.get("table:number-rows-repeated", 1)), []
        elif kind == "start" and name in ("table:table-cell", "table:covered-table-cell"):
            count = min(int(attributes.get("table:number-columns-repeated", 1)), _WIDEST - len(cells))
            cells += [_ods_value(attributes, _ods_text(events, name))] * count
        elif kind == "end" and name == "table:table-row":
            yield from ((number + at, cells) for at in range(repeats if cells.count("") < len(cells) else 0))
            number += repeats
        elif kind == "end" and name == "table:table":
            return


def _ods_text(events: _Events, cell: str) -> str:
    """What the cell shows, without its comments. It is empty only if the cell has no paragraph."""
    text, in_comment = "", False
    for kind, name, _ in events:
        if kind == "text":
            text += "" if in_comment else name
        elif name == "office:annotation":
            in_comment = kind == "start"
        elif name == cell:
            break
        elif name in ("text:p", "text:s", "text:tab", "text:line-break"):
            text += " "
    return text


def _ods_value(attributes: dict[str, str], shown: str) -> Any:
    kind, text = attributes.get("office:value-type"), shown.strip()
    if kind in ("float", "currency", "percentage") and not re.match(r"#\w|Err:", text):
        value, parts = float(attributes["office:value"]), WITH_UNIT.fullmatch(text)
        if kind == "percentage":
            return Percent(value)
        return Measure(value, parts[2]) if parts and parts[2].rstrip(".").isalpha() else value
    if kind is None and not shown and "table:formula" in attributes:
        return UNCALCULATED
    return text or attributes.get("office:string-value", "")
