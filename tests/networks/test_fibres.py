"""Lists and maps of fibres, as people save them, give the clean file's network or a message with the cause."""

import zipfile
from pathlib import Path

import pytest
from rigs.fibres import (
    CLEAN,
    empty_folder,  # noqa: F401
    feature,
    imported,
    lengths,
    line,
    mapped,
)

from swapchain.errors import BadInput

DEGREE_KM = 111.195


def test_a_list_gives_its_links():
    assert lengths(imported(CLEAN)[0]) == {"Delft Leiden": 21.5, "Leiden Zürich": 1234, "Delft Zürich": 800}


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r").replace(",", "\t"),
        "sep=;\nNode A;Node Z;Length (km)\nDelft;Leiden;21,5\nLeiden;Zürich;1.234,0\nZürich;Delft;800\n;;\n",
        "Fibres 2031,,,\n,,,\n,A-End,B-End,Fibre length [m]\n1,Delft,Leiden,21500\n2,Leiden,Zürich,1234000\n"
        "3,Zürich,Delft,800000\n,Total,,2055500\nAll are leased,,,\n",
        'Source,Target,Distance,Notes\n Delft , leiden,21.5 km,"two,\nlines"\nLeiden,Zu\u0308rich,1 234 km\n'
        "Source,Target,Distance,Notes\n# spare\nZürich,Delft\u00a0,800 km\nDelft,Leiden,30 km\n",
        "from_id,to_id,from_name,to_name,km,km\n1,2,Delft,Leiden,21.5,\n2,3,Leiden,Zürich,,1234\n3,1,Zürich,Delft,800,800",
    ],
    ids=["excel", "old mac", "german", "titled", "untidy", "doubled"],
)
def test_a_list_as_people_save_it_is_the_clean_one(text):
    assert imported(text)[0] == imported(CLEAN)[0]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("from;to;km\nA;B;1.234\n", "'1.234' has two readings"),
        ("from,to,km\nA,B,12,5\n", "row 2: '5' is under no heading"),
        ("from,to,km\nA,B,12\n,C,7\n", "row 3: 'from' is empty"),
        ("from,to,km\nA,#N/A,12\n", "row 2: #N/A is a failed formula"),
        ("from,to,km\nA,B,#REF!\n", "km: must be a number"),
        ("Node 1,Node 2,40\nNode 2,Node 3,50\n", "needs a row of headings"),
        ("X,Y,40\nfrom,to,km\nY,Z,50\n", "row 1 is a fibre above the headings"),
        ('from,to,km\nA,"B,12\nB,C,7\n', "row 2: a quote opens here"),
        ("from,to,km,km\nA,B,20,25\n", "is 20 in one column of that name and 25 in another"),
        ("from,to,start,end\nA,B,C,D\n", "could be 'from' and 'to', or 'start' and 'end'"),
        ("from,to,cost\nA,B,12\n", "--length"),
        (CLEAN.encode("cp1252"), "net.csv:3: is not UTF-8"),
        ("from,to\n", "has no links"),
    ],
    ids=lambda value: value[:20] if isinstance(value, str) else "",
)
def test_an_ambiguous_list_is_refused_with_the_cause(text, cause):
    with pytest.raises(BadInput, match=cause):
        imported(text)


def test_a_list_may_place_its_ends_and_says_what_it_left_out():
    scenario, said = imported("From,To,From lat,From lon,To lat,To lon\nA,B,0,0,0,1\nC,D,1,0,3,0\nchecked\n")
    assert lengths(scenario) == pytest.approx({"A B": DEGREE_KM, "C D": 2 * DEGREE_KM}, rel=1e-4)
    assert "row 4 (no fibre)" in said and "The network is in 2 parts" in said


def write_workbook(**sheets):
    """In the OpenDocument format, which takes the fewest words."""

    def cell(value):
        if isinstance(value, str):
            return f'<table:table-cell office:value-type="string"><text:p>{value}</text:p></table:table-cell>'
        return f'<table:table-cell office:value-type="float" office:value="{value}"/>'

    tables = "".join(
        f'<table:table table:name="{name}">'
        + "".join(f"<table:table-row>{''.join(map(cell, row))}</table:table-row>" for row in rows)
        + "</table:table>"
        for name, rows in sheets.items()
    )
    with zipfile.ZipFile("net.ods", "w") as book:
        book.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
        book.writestr("META-INF/manifest.xml", "<manifest:manifest/>")
        book.writestr("content.xml", f"<office:document-content>{tables}</office:document-content>")


def test_a_workbook_gives_its_sheet_with_lengths():
    rows = [
        ["from", "to", "km"],
        ["Delft", "Leiden", 21.5],
        ["Leiden", "Zürich", 1234],
        ["Zürich", "Delft", "800"],
    ]
    write_workbook(Demand=[["src", "dst"], ["Delft", "Leiden"]], Fibres=[["Our fibres"], *rows])
    scenario, said = imported(None, "net.ods")
    assert scenario == imported(CLEAN)[0] and "the sheet 'Demand'" in said
    write_workbook(Fibres=[["a", "b", "km"], [1, 2, 1.234], ["2", 3, 5]])
    assert lengths(imported(None, "net.ods")[0]) == {"1 2": 1.234, "2 3": 5}
    write_workbook(Now=rows, Planned=rows)
    with pytest.raises(BadInput, match="the sheets 'Now' and 'Planned' each list fibres"):
        imported(None, "net.ods")
    with pytest.raises(BadInput, match="holds a workbook"):
        imported(Path("net.ods").read_bytes())
    with pytest.raises(BadInput, match="cannot be read as a workbook"):
        imported(CLEAN, "net.xlsx")


TOWNS = [
    feature("Point", at, Name=name)
    for name, at in {"W": (0, 0), "M": (1, 0), "E": (2, 0), "N": (1, 1)}.items()
]


@pytest.mark.parametrize(
    "lines",
    [
        [line((0, 0), (1, 0)), line((2, 0), (1, 0)), line((1, 0), (1, 1))],
        [line((0.002, 0, 7), (0.999, 0.001, 7)), line((1.001, 0), (2, 0)), line((1, 0.003), (1, 1))],
        [line((0, 0), (2, 0)), line((1, 1), (1, 0))],
        [feature("MultiLineString", [[(0, 0), (0.5, 0)], [(2, 0), (0.5, 0)], [(1, 0), (1, 1)]])],
        [
            line((0, 0), (1, 0), source="W", target="m"),
            line((1, 0), (2, 0), start={"id": 7, "name": "M"}, end={"name": "E"}),
            feature("MultiLineString", [[(1, 1), (1, 0.5)], [(1, 0.5), (1, 0)]], **{"From": "M", "To": "N"}),
        ],
    ],
    ids=["snapped", "by hand", "through", "in parts", "named"],
)
def test_a_map_however_it_is_drawn_gives_the_same_links(lines):
    scenario, _ = mapped(*TOWNS, *lines, {"type": "Feature", "geometry": None}, name="net.json")
    assert lengths(scenario) == pytest.approx(dict.fromkeys(("M W", "E M", "M N"), DEGREE_KM), rel=0.004)


def test_a_link_is_as_long_as_its_line_unless_it_says_otherwise():
    bend = (0, 0), (1, 0), (1, 1)
    assert lengths(mapped(line(*bend))[0]) == pytest.approx({"n1 n2": 2 * DEGREE_KM}, rel=1e-4)
    assert lengths(mapped(line(*bend, length_km=240))[0]) == {"n1 n2": 240}
    assert mapped(line(*bend, length=2.0), length="geometry")[0] == mapped(line(*bend))[0]
    date_line = feature("MultiLineString", [[(179, 0), (180, 0)], [(-180, 0), (-179, 0)]])
    assert lengths(mapped(date_line)[0]) == lengths(mapped(line((179, 0), (-179, 0)))[0]) == {"n1 n2": 222.39}


def test_a_fork_is_a_relay_and_a_crossing_is_no_node():
    fork = line((0, 0), (2, 0), km=230), line((1, 1), (1, 0)), line((0.5, -1), (0.5, 1))
    scenario, said = mapped(TOWNS[0], *TOWNS[2:], feature("Point", (9, 9)), *fork)
    assert (
        set(lengths(scenario)) == {*(f"{town} junction-3" for town in "WEN"), "junction-1 junction-2"}
        and max(lengths(scenario).values()) < 230
    )
    assert sorted(node.name for node in scenario.nodes if node.endpoint) == ["E", "N", "W"]
    assert "1 point on no line, the properties of 1 line that became several links" in said


@pytest.mark.parametrize(
    ("features", "cause"),
    [
        ([line((85000, 447000), (93000, 464000))], "is no longitude and latitude; export it in WGS 84"),
        ([line((0, 0), (1, 0), length=111_000)], "add --unit m"),
        ([line((0, 0), (1, 0), length=1.0)], "its line is 111.2 km long"),
        (TOWNS, "holds no LineString"),
        ([line((0, 0), (1,))], "cannot be read as GeoJSON"),
    ],
)
def test_an_ambiguous_map_is_refused_with_the_cause(features, cause):
    with pytest.raises(BadInput, match=cause):
        mapped(*features)
