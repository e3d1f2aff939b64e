"""Files that `import` could take for another network than they describe."""

import json
import zipfile
from pathlib import Path

import networkx as nx
import pytest
from openpyxl import Workbook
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
from swapchain.networks import fibre_list, readers, topology
from swapchain.networks.graphs import from_networkx

FORKS = {"West fork-1", "Middle fork-1", "Middle fork-2", "East fork-2"}
PLACES = [
    {"id": f"p{at}", "name": name, "at": (at, 0)}
    for at, name in enumerate(["West", "fork", "Middle", "fork", "East"])
]
SPANS = list(zip(PLACES, PLACES[1:], strict=False))  # noqa: RUF007


def own_links(scenario):
    return [
        link
        for link in scenario.links
        if not (scenario.nodes[link.a].endpoint or scenario.nodes[link.b].endpoint)
    ]


def flat(a, b):
    return {"from_id": a["id"], "from_name": a["name"], "to_id": b["id"], "to_name": b["name"]}


@pytest.mark.parametrize("ends", [flat, lambda a, b: {"start": a, "end": b}], ids=["flat", "nested"])
@pytest.mark.parametrize("with_points", [False, True])
def test_places_of_a_map_that_share_a_name_stay_apart(ends, with_points):
    points = [feature("Point", each["at"], id=each["id"], name=each["name"]) for each in PLACES] * with_points
    scenario, _ = mapped(*points, *(line(a["at"], b["at"], **ends(a, b)) for a, b in SPANS))
    assert set(lengths(scenario)) == FORKS


def test_places_of_a_list_that_share_a_name_stay_apart():
    rows = "".join(",".join([*flat(a, b).values(), "50\n"]) for a, b in SPANS)
    assert set(lengths(imported("From ID,From name,To ID,To name,km\n" + rows)[0])) == FORKS


def test_one_name_for_distant_places_is_refused():
    with pytest.raises(BadInput, match="fibres end at 'fork' in places at least 111 km apart"):
        mapped(*(line(a["at"], b["at"], source=a["name"], target=b["name"]) for a, b in SPANS))
    rows = "".join(f"{a['name']},{b['name']},0,{a['at'][0]},0,{b['at'][0]}\n" for a, b in SPANS)
    with pytest.raises(BadInput, match="fibres end at 'fork' in places at least 222 km apart"):
        imported("From,To,From lat,From lon,To lat,To lon\n" + rows)


def test_one_id_with_two_names_is_refused():
    with pytest.raises(BadInput, match="the id '2' is called both 'B' and 'X'"):
        imported("from_id,from,to_id,to,km\n1,A,2,B,5\n2,X,3,C,5\n")


@pytest.mark.parametrize(("prefix", "sites"), [("n", ["n1", "n4"]), ("", ["1", "4"])])
def test_a_site_is_chosen_by_its_name_before_another_nodes_id(prefix, sites):
    graph = nx.path_graph([f"{prefix}{at}" for at in range(5)])
    nx.set_node_attributes(graph, {f"{prefix}{at}": f"{prefix}{at + 1}" for at in range(5)}, "name")
    assert [node.name for node in from_networkx(graph, sites=sites).nodes if node.endpoint] == sites


@pytest.mark.parametrize(
    "heading",
    ["Route length(m)", "route-len[m]", "routeLengthM", "ROUTELENGTHM", "Metres of fibre", "Len in m (GIS)"],
)
def test_the_unit_in_a_named_length_counts(heading):
    assert lengths(imported(f"from,to,{heading}\nA,B,9000\n", length=heading)[0]) == {"A B": 9}


def test_a_named_length_in_a_unit_that_is_not_read_is_refused():
    with pytest.raises(BadInput, match="seems to be ft"):
        imported("from,to,Route (ft)\nA,B,9000\n", length="Route (ft)")


@pytest.mark.parametrize("longer", ["A,B,90,0.8,0.4,50,0.5", "B,A,90,0.8,0.4,50,0.5"])
def test_a_dropped_parallel_fibre_lends_nothing(longer):
    header = "from,to,km,fidelity,attenuation_db_per_km,modes,delay_ms\n"
    assert imported(f"{header}A,B,20\n{longer}\n")[0] == imported(f"{header}A,B,20\n")[0]


@pytest.mark.parametrize(
    "row",
    ["#Delft,Bonn,25", "Total,3,2055.5", "Total:,3 fibres,2055.5", "Total length,3,2055.5", "Delft Total,,5"],
)
def test_comments_and_totals_are_no_fibres(row):
    scenario, said = imported(f"{CLEAN}{row}\n")
    assert scenario == imported(CLEAN)[0] and "row 5" in said


def test_numbered_rows_and_places_that_look_like_totals_are_fibres():
    scenario, _ = imported("No,from,to,km\n#1,Total Energies,Sumy,5\n#2,Sumy,Summit,6\nTotal,2,2,11\n")
    assert lengths(scenario) == {"Sumy Total Energies": 5, "Summit Sumy": 6}


@pytest.mark.parametrize(
    "text",
    [
        ",A,B,C\nA,0,10,20\nB,10,0,12\nC,20,12,0\n",
        "km,A,B,C\nA,-,10,20\nB,,-,12\n",
        "A,B,C\n0,10,20\n10,0,12\n20,12,0\n",
    ],
)
def test_a_matrix_of_distances_is_refused(text):
    with pytest.raises(BadInput, match="matrix of distances"):
        imported(text)


def xlsx(*rows, percent="", stray=None, number_format="0%"):
    book = Workbook()
    for row in rows:
        book.active.append(row)
    for cell in percent.split():
        book.active[cell].number_format = number_format
    if stray:
        book.active[stray] = "checked"
    book.save("net.xlsx")
    return imported(None, "net.xlsx")[0]


def ods(cell, heading="Success (%)"):
    text = '<table:table-cell office:value-type="string"><text:p>{}</text:p></table:table-cell>'
    rows = ["".join(map(text.format, ["from", "to", heading])), "".join(map(text.format, "AB")) + cell]
    body = "".join(f"<table:table-row>{row}</table:table-row>" for row in rows)
    with zipfile.ZipFile("net.ods", "w") as book:
        book.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
        book.writestr("META-INF/manifest.xml", "<manifest:manifest/>")
        book.writestr("content.xml", f'<office:x><table:table table:name="a">{body}</table:table></office:x>')
    return imported(None, "net.ods")[0]


def test_a_percent_cell_is_divided_once():
    rows = ["from", "to", "km", "Success (%)"], ["A", "B", 5, 0.9], ["B", "C", 5, 0.8], ["C", "D", 5, 70]
    assert sorted(link.success for link in own_links(xlsx(*rows, percent="D2"))) == [0.008, 0.7, 0.9]
    cell = '<table:table-cell office:value-type="percentage" office:value="0.9"><text:p>90%</text:p></table:table-cell>'
    assert own_links(ods(cell))[0].success == 0.9


@pytest.mark.parametrize(
    ("number_format", "km"),
    [
        ('0 "m"', 0.85),
        ('0" m."', 0.85),
        ("0 [$m]", 0.85),
        (r"0\ \m", 0.85),
        ('#,##0.0" km";[Red]-0', 850),
        ('0.00, "km"', 0.85),
        ("#,##0", 850),
    ],
)
def test_a_cell_has_the_unit_that_its_format_shows(number_format, km):
    scenario = xlsx(["from", "to", "Length"], ["A", "B", 850], percent="C2", number_format=number_format)
    assert lengths(scenario) == {"A B": km}


def test_so_has_an_open_documents_and_an_unknown_one_is_refused():
    cell = '<table:table-cell office:value-type="float" office:value="850"><text:p>850 {}</text:p></table:table-cell>'
    assert lengths(ods(cell.format("m"), "Length")) == {"A B": 0.85}
    with pytest.raises(BadInput, match="Length: its cell's format shows the unit 'ft'"):
        ods(cell.format("ft"), "Length")


@pytest.mark.parametrize("headings", ["From ID,To ID", "From,To"])
@pytest.mark.parametrize("spelling", ["{}.0", "00{}"])
def test_zeros_do_not_part_two_ends_that_have_only_numbers(headings, spelling):
    rows = "".join(f"{a},{spelling.format(b)},20\n" for a, b in ("12", "23", "31"))
    scenario, said = imported(f"{headings},km\n{rows}")
    assert len(scenario.nodes) == 6 and len(own_links(scenario)) == 3 and "the spelling of" in said


@pytest.mark.parametrize(
    ("heading", "cell"), [("Delays", 2), ("DELAYS", 2), ("delay_s", 0.002), ("delayS", 0.002)]
)
def test_a_plural_is_no_unit(heading, cell):
    (link,) = own_links(imported(f"From,To,km,{heading}\nA,B,100,{cell}\n")[0])
    assert link.delay_ab_ms == 2


def test_a_length_with_no_unit_is_refused_far_below_its_ends_distance():
    rows = "From,To,{},From lat,From lon,To lat,To lon\nParis,Madrid,9.8,48.85,2.35,40.4,-3.7\n"
    with pytest.raises(BadInput, match=r"cannot be 9.8 km long, since its ends are 1,05\d km apart"):
        imported(rows.format("length"))
    assert lengths(imported(rows.format("length_km"))[0]) == {"Madrid Paris": 9.8}


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        (["B", "C", 30, "#N/A"], "fidelity: must be a number, with no unit, not '#N/A'"),
        (["B", "C", "#REF!", 0.9], "km: must be a number, with no unit, not '#REF!'"),
        (["#N/A", "#N/A", 30, 0.9], "row 3: #N/A is a failed formula"),
        (["B", "C", "=C2*2", 0.9], "#UNCALCULATED!"),
    ],
)
def test_a_failed_formula_is_not_an_empty_cell(row, cause):
    with pytest.raises(BadInput, match=cause):
        xlsx(["from", "to", "km", "fidelity"], ["A", "B", 20, 0.9], row)


def test_nor_is_it_in_an_open_document():
    with pytest.raises(BadInput, match="#DIV/0!"):
        ods(
            '<table:table-cell office:value-type="string" office:string-value="" calcext:value-type="error">'
            "<text:p>#DIV/0!</text:p></table:table-cell>"
        )


def test_a_stray_cell_in_the_last_corner_of_a_sheet_does_no_harm():
    assert lengths(xlsx(["from", "to", "km"], ["A", "B", 20], stray="XFD1048576")) == {"A B": 20}


def test_a_nodes_errors_may_be_in_percent():
    graph = nx.path_graph("ABC")
    graph.nodes["B"].update({"readout_error": "0.3%", "Swap error (%)": 0.5})
    relay = next(node for node in from_networkx(graph, sites=["A", "C"]).nodes if node.name == "B")
    assert dict(relay.hardware) == {"readout_error": 0.003, "swap_error": 0.005}


LINKS = range(topology.MAX_LINKS + 20_000)
TOO_LARGE = {
    "net.csv": lambda: "from,to\n" + "a,b\n" * len(LINKS),
    "net.gml": lambda: "graph [ node [ id 0 ] " + "edge [ source 0 target 0 ] " * len(LINKS) + "]",
    "net.graphml": lambda: '<graphml><graph><node id="0"/>' + '<edge source="0" target="0"/>' * len(LINKS),
    "net.json": lambda: json.dumps({"nodes": [0], "edges": [[0, 0]] * len(LINKS)}),
}


@pytest.mark.parametrize("name", TOO_LARGE)
def test_a_file_past_the_limit_is_refused_before_a_graph_is_built(name, monkeypatch):
    for module in (fibre_list, readers):
        monkeypatch.setattr(module, "nx", None)
    Path(name).write_text(TOO_LARGE[name]())
    with pytest.raises(BadInput, match="the limit is 500,000"):
        imported(None, name)
