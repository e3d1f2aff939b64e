"""Values in graph files arrive as they were meant, or the file is refused with the cause."""

import gzip
import json
from pathlib import Path
from statistics import median

import networkx as nx
import pytest
import topohub

from swapchain.errors import BadInput
from swapchain.networks.files import read_graph
from swapchain.networks.graphs import from_networkx
from swapchain.scenario.load import with_overrides


@pytest.fixture(autouse=True)
def empty_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def imported(name, text, **choices):
    Path(name).write_text(text if isinstance(text, str) else json.dumps(text), encoding="utf-8")
    return from_networkx(read_graph(name), **choices)


def backbone(scenario):
    """The links between relays, under names such as "A B"."""
    nodes = scenario.nodes
    return {
        " ".join(nodes[end].name.removesuffix("-relay") for end in (link.a, link.b)): link
        for link in scenario.links
        if not (nodes[link.a].endpoint or nodes[link.b].endpoint)
    }


def one_link(attributes, nodes=({}, {}), **choices):
    nodes = [{"id": name, **more} for name, more in zip("AB", nodes, strict=True)]
    data = {"nodes": nodes, "edges": [{"source": "A", "target": "B", **attributes}]}
    return backbone(imported("net.json", data, **choices))["A B"]


def graphml(keys, body, opening='<graph edgedefault="undirected">'):
    return f'<graphml xmlns="http://graphml.graphdrawing.org/xmlns">{keys}{opening}{body}</graph></graphml>'


@pytest.mark.parametrize("length", ["2e+02", "2E2", "2.0e2", "2.e2", "+2000e-1", '"2e2"'])
def test_gml_numbers_keep_their_exponents(length):
    text = f"""Creator "graph [ 1e5" graph [ node [ id 0 label "2e5" ] node [ id 1 label "B" x1e5 1 ]
        edge [ source 0 target 1 length {length} link_success 1e-05 ] ]"""
    link = backbone(imported("net.gml", text))["2e5 B"]
    assert (link.km, link.success) == (200, 0.00001)


@pytest.mark.parametrize(
    "length",
    [
        {"length_m": 120_000},
        {"Length (km)": "120"},
        {"distanceKm": 120, "length": 7},
        {"fiber_length_m": 1.2e5},
        {"length": "120000 m"},
        {"length": 120_000, "length_unit": "m"},
        {"properties": {"km": 120}},
        {"dist_mi": 74.5645},
    ],
)
def test_a_length_is_read_in_the_unit_that_it_states(length):
    assert one_link(length, ({"lat": 52.0, "lon": 4.3}, {"lat": 52.37, "lon": 4.9})).km == 120


def test_bare_lengths_that_the_positions_show_to_be_metres_are_refused():
    nodes = ({"x": 4.5, "y": 52.1}, {"x": 4.51, "y": 52.1})
    with pytest.raises(BadInput, match="--unit m"):
        one_link({"length": 700}, nodes)
    assert one_link({"length": 700}, nodes, unit="m").km == 0.7


def test_a_name_that_is_used_on_nodes_is_still_named_as_ignored_on_links():
    said = []
    one_link({"label": "120 km"}, ({"label": "A"}, {}), log=said.append)
    assert said[0].startswith("Used: label. Ignored: the links' label.")


def test_a_stated_unit_outranks_the_option_for_bare_lengths():
    assert one_link({"km": 120}, unit="m").km == 120
    assert one_link({"cable_m": 20}, length="cable_m").km == 0.02


@pytest.mark.parametrize(
    "delay", [{"latency_ms": 9}, {"delay_us": 9000}, {"Delay [s]": 0.009}, {"delay": "9ms"}, {"delay": 9}]
)
def test_a_delay_is_read_in_the_unit_that_it_states(delay):
    link = one_link({"km": 120, **delay})
    assert (link.delay_ab_ms, link.delay_ba_ms) == (9, 9)


@pytest.mark.parametrize(("value", "unit"), [(0.0006, "s"), (600, "us"), (6e8, "ps")])
def test_a_bare_delay_that_is_hardly_milliseconds_needs_its_unit(value, unit):
    with pytest.raises(BadInput, match="--delay-unit"):
        one_link({"km": 120, "delay": value})
    assert one_link({"km": 120, "delay": value}, delay_unit=unit).delay_ab_ms == 0.6


@pytest.mark.parametrize(
    ("name", "text"),
    [
        (
            "net.json",
            '{"nodes": ["A", "B"], "edges": [{"source": "B", "target": "A", "delay_ab_ms": 20, "delay_ba_ms": 12}]}',
        ),
        (
            "net.gml",
            'graph [ directed 0 node [ id 0 label "A" ] node [ id 1 label "B" ] '
            "edge [ source 1 target 0 delay_ab_ms 20 delay_ba_ms 12 ] ]",
        ),
        (
            "net.graphml",
            graphml(
                '<key id="delay_ab_ms"/><key id="delay_ba_ms"/>',
                '<node id="A"/><node id="B"/><edge source="B" target="A">'
                '<data key="delay_ab_ms">20</data><data key="delay_ba_ms">12</data></edge>',
            ),
        ),
    ],
)
def test_delay_ab_runs_from_an_edges_source_even_in_an_undirected_file(name, text):
    link = backbone(imported(name, text))["A B"]
    assert (link.delay_ab_ms, link.delay_ba_ms) == (12, 20)


def test_a_graph_that_has_lost_the_order_of_its_ends_is_refused():
    edges = [("A", "B", {"delay_ab_ms": 12, "delay_ba_ms": 20})]
    with pytest.raises(BadInput, match="use a DiGraph"):
        from_networkx(nx.Graph(edges))
    assert backbone(from_networkx(nx.DiGraph(edges)))["A B"].delay_ba_ms == 20


def test_success_and_fidelity_under_their_short_names():
    link = one_link({"km": 50, "fidelity": "80%", "success": 0.1})
    assert (link.success, link.fidelity) == (0.1, 0.8)


def test_a_given_value_that_equals_its_default_does_not_follow_it():
    graph = nx.Graph([("A", "B", {"link_success": 0.9}), ("B", "C", {})])
    links = backbone(with_overrides(from_networkx(graph), ["hardware.link_success=0.5"]))
    assert (links["A B"].success, links["B C"].success) == (0.9, 0.5)


@pytest.mark.parametrize("ends", ["ABBC", "abbc", (0, 1, 1, 2)])
def test_json_nodes_with_names_and_no_ids(ends):
    links = [{"source": a, "target": b} for a, b in (ends[:2], ends[2:])]
    scenario = imported("net.json", {"nodes": [{"name": name} for name in "ABC"], "links": links})
    assert set(backbone(scenario)) == {"A B", "B C"}


@pytest.mark.parametrize("scope", ['for="edge"', 'for="all"', ""])
def test_graphml_defaults(scope):
    keys = f'<key id="d" {scope} attr.name="km" attr.type="int"><default> 70 </default></key>'
    keys += '<key id="e" for="edge" attr.name="note" attr.type="double"><default/></key>'
    body = """<node id="A"/><node id="B"/><node id="C"/><node id="D"/><edge source="A" target="B"/>
        <edge source="B" target="C"><data key="d">2e1</data></edge>
        <edge source="C" target="D"><data key="d"/></edge>"""
    links = backbone(imported("net.graphml", graphml(keys, body)))
    assert [link.km for link in links.values()] == [70, 20, 70]


def test_graphml_with_a_nested_graph_and_a_repeated_edge_id():
    body = """<node id="A"><graph><node id="B"/><node id="C"/><edge source="B" target="C"/></graph></node>
        <edge id="e" source="A" target="B"><data key="km">3</data></edge>
        <edge id="e" source="A" target="B"><data key="km">9</data></edge>"""
    links = backbone(imported("net.graphml", graphml('<key id="km"/>', body)))
    assert (set(links), links["A B"].km) == ({"A B", "B C"}, 3)


def test_a_graphml_edge_to_a_misspelled_node_is_refused():
    with pytest.raises(BadInput, match="did you mean 'Delft'"):
        imported("a.xml", graphml("", '<node id="A"/><node id="Delft"/><edge source="A" target="Delf"/>'))


ZOO = """graph [
  node [ id 0 label "West" Longitude 179.0 Latitude 0.0 Internal 1 ]
  node [ id 1 label "None" hyperedge 1 Internal 1 ]
  node [ id 2 label "East" Longitude -179.0 Latitude 0.0 Internal 1 ]
  node [ id 3 label "East" Longitude -178.5 Latitude 0.0 Internal 1 ]
  node [ id 4 label "Peer" Internal 0 ]
  node [ id 5 label "Alone" Internal 1 ]
  edge [ source 0 target 1 LinkSpeedRaw 1E9 ] edge [ source 1 target 2 ]
  edge [ source 2 target 3 id "e1" ] edge [ source 2 target 3 id "e2" ] edge [ source 3 target 4 ]
]"""


def test_a_topology_zoo_file_with_nodes_that_lack_coordinates():
    said = []
    scenario = imported("zoo.gml", ZOO, sites=3, log=said.append)
    lengths = {ends: round(link.km) for ends, link in backbone(scenario).items()}
    assert lengths == {"East-1 East-2": 56, "East-1 junction": 111, "East-2 Peer": 56, "junction West": 111}
    assert [node.name for node in scenario.nodes if node.endpoint] == ["East-1", "East-2", "West"]
    assert "the position of 2 nodes" in said[0] and "55.6 km for 1 link" in said[0]
    assert backbone(imported("zoo.gml", ZOO, km=9))["junction West"].km == 9


def test_positions_with_no_unit_that_may_be_degrees_need_a_choice():
    nodes = ({"pos": [4.5, 52]}, {"pos": [4.5, 53]})
    with pytest.raises(BadInput, match="--positions degrees"):
        one_link({}, nodes)
    assert one_link({}, nodes, positions="degrees").km == 111.19
    assert one_link({}, nodes, positions="km").km == 1


def test_a_latitude_that_cannot_be_one_gives_no_length():
    nodes = ({"lon": 95, "lat": 70}, {"lon": 592, "lat": 656})
    with pytest.raises(BadInput, match="latitude 656 of node 'B' cannot be degrees"):
        one_link({}, nodes)
    assert one_link({"km": 40}, nodes).km == 40


def test_sndlibs_drawings_are_not_taken_for_degrees():
    medians = {}
    for file in (Path(topohub.__file__).parent / "data" / "sndlib").glob("*.json"):
        links = backbone(from_networkx(read_graph(file)))
        medians[file.stem] = median(link.km for link in links.values())
    assert max(medians.values()) < 1000
    assert (medians["newyork"], medians["india35"], round(medians["germany50"])) == (100, 100, 95)


@pytest.mark.parametrize(
    ("name", "content", "said"),
    [
        (
            "a.txt",
            b"?SNDlib native format; type: network; version: 1.0\nNODES (\n)",
            "SNDlib's native format",
        ),
        ("a.xml", b"<network><networkStructure/></network>", "SNDlib's XML format"),
        ("a.xml", b'<gexf version="1.2"><graph><nodes/></graph></gexf>', "is GEXF"),
        ("a.gml", b"digraph G {\n a -> b\n}", "is Graphviz DOT"),
        ("a.net", b"*Vertices 2\n", "is Pajek"),
        ("a.json", b'{"elements": {"nodes": []}}', "is Cytoscape JSON"),
        ("a.json", b'{"nodes": [], "adjacency": []}', "adjacency JSON"),
        ("a.gml", gzip.compress(b"graph []"), "is a gzip file"),
        ("a.gml", graphml("", "").encode(), "holds GraphML, so its name must end in .graphml"),
        ("a.shp", b"\0", "is a GIS file"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_format_that_is_not_read_is_named(name, content, said):
    Path(name).write_bytes(content)
    with pytest.raises(BadInput, match=said):
        read_graph(name)
