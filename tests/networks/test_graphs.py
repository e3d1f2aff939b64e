import json

import networkx as nx
import pytest

from swapchain.errors import BadInput
from swapchain.networks.files import read_graph
from swapchain.networks.graphs import from_networkx


def towns():
    graph = nx.Graph(name="towns")
    graph.add_node("Paris", Longitude=2.35, Latitude=48.86)
    graph.add_node("Genève", Longitude=6.14, Latitude=46.2)
    graph.add_node("London", Longitude=-0.13, Latitude=51.51)
    graph.add_edge("Paris", "Genève", dist=600.0)
    graph.add_edge("Paris", "London")
    return graph


def links(scenario):
    return {(scenario.nodes[link.a].name, scenario.nodes[link.b].name): link for link in scenario.links}


def sites(scenario):
    return [node.name for node in scenario.nodes if node.endpoint]


def test_delays_come_from_lengths_or_else_from_positions():
    found = links(from_networkx(towns(), sites="leaves", lopsided=1))
    given, worked_out = found["Genève-relay", "Paris"], found["London-relay", "Paris"]
    assert (given.km, given.delay_ab_ms, given.delay_ba_ms) == (600, 4, 4)
    assert worked_out.km == pytest.approx(344, abs=1)
    assert set(found) == {
        ("Genève", "Genève-relay"),
        ("Genève-relay", "Paris"),
        ("London", "London-relay"),
        ("London-relay", "Paris"),
    }


def test_lopsidedness_stays_within_its_factor_and_favours_neither_direction():
    ratios = [
        link.delay_ab_ms / link.delay_ba_ms for link in from_networkx(nx.path_graph(200), lopsided=4).links
    ]
    assert 0.249 < min(ratios) < 0.35
    assert 3 < max(ratios) < 4.01


def test_a_directed_graph_gives_each_direction_its_own_delay():
    graph = nx.DiGraph([("b", "a", {"delay_ms": 7}), ("a", "b", {"delay_ms": 2, "link_success": 0.5})])
    nx.set_node_attributes(graph, "endpoint", "role")
    (link,) = from_networkx(graph).links
    assert (link.delay_ab_ms, link.delay_ba_ms, link.success) == (2, 7, 0.5)


@pytest.mark.parametrize(
    ("choice", "expected"),
    [
        ("all", ["Genève", "London", "Paris"]),
        (2, ["Genève", "Paris"]),
        (["paris", "London"], ["London", "Paris"]),
    ],
)
def test_the_choice_of_sites(choice, expected):
    assert sites(from_networkx(towns(), sites=choice)) == expected


def test_sites_may_be_given_as_the_graphs_own_keys():
    assert sites(from_networkx(nx.grid_2d_graph(3, 3), sites=[(0, 0), (2, 2)])) == ["0-0", "2-2"]


@pytest.mark.parametrize(
    ("choices", "cause"),
    [
        ({"sites": ["Pariss", "London"]}, "did you mean 'Paris'"),
        ({"sites": 1}, "a pair needs two sites"),
        ({"sites": 4}, "at most 3"),
        ({"length": "dst"}, "did you mean 'dist'"),
        ({"lopsided": 0.5}, "lopsided: must be at least 1"),
    ],
)
def test_a_bad_choice_is_named(choices, cause):
    with pytest.raises(BadInput, match=cause):
        from_networkx(towns(), **choices)


def test_lengths_are_never_guessed():
    graph = nx.Graph([("a", "b", {"weight": 80_000})])
    with pytest.raises(BadInput, match=r"has no length.*there are weight"):
        from_networkx(graph)
    with pytest.raises(BadInput, match="--unit m"):
        from_networkx(graph, length="weight")
    assert links(from_networkx(graph, length="weight", unit="m"))["a-relay", "b-relay"].km == 80
    assert links(from_networkx(graph, km=30))["a-relay", "b-relay"].km == 30


def test_every_format_and_any_order_give_the_same_scenario(tmp_path):
    backwards = nx.Graph()
    backwards.add_nodes_from(reversed(list(towns().nodes(data=True))))
    backwards.add_edges_from(reversed(list(towns().edges(data=True))))
    nx.write_graphml(backwards, tmp_path / "towns.graphml")
    nx.write_gml(backwards, tmp_path / "towns.gml")
    for key in ("links", "edges"):
        text = json.dumps(nx.node_link_data(backwards, edges=key), ensure_ascii=False)
        (tmp_path / f"{key}.json").write_text(text, encoding="utf-8-sig")
    assert [from_networkx(read_graph(file), name="towns") for file in tmp_path.iterdir()] == [
        from_networkx(towns())
    ] * 4


def test_gml_with_repeated_labels_parallel_edges_and_a_loop(tmp_path):
    (tmp_path / "zoo.gml").write_text(
        'graph [\n node [ id 0 label "Köln" ]\n node [ id 1 label "Köln" ]\n node [ id 2 label "=x" ]\n'
        " edge [ source 0 target 1 km 9 ]\n edge [ source 1 target 0 km 7 ]\n"
        " edge [ source 1 target 2 km 3 ]\n edge [ source 2 target 2 ]\n]\n",
        encoding="utf-8",
    )
    scenario = from_networkx(read_graph(tmp_path / "zoo.gml"))
    assert sites(scenario) == ["_=x", "Köln-1", "Köln-2"]
    assert links(scenario)["Köln-1-relay", "Köln-2-relay"].km == 7


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("a.graphml", "<graphml><graph", "cannot be read as GraphML"),
        ("a.gml", "graph [ node [", "cannot be read as GML"),
        ("a.json", "[]", "cannot be read as node-link JSON"),
        ("a.json", '{"nodes": []}', "lacks the key 'edges'"),
        ("a.json", '{"nodes": [{"id": 1}], "links": [{"source": 1, "target": 2}]}', "unknown node '2'"),
        ("a.json", '{"nodes": [{"id": 1}, {"id": 1}], "links": []}', "the same id"),
        ("a.dat", "1 2", "import reads only GraphML"),
        ("a.gml", "\n", "is empty"),
    ],
)
def test_a_bad_file_is_named(tmp_path, name, text, cause):
    (tmp_path / name).write_text(text)
    with pytest.raises(BadInput, match=cause):
        read_graph(tmp_path / name)


def test_surfnet_from_topohub_is_drawn_to_scale():
    scenario = from_networkx(read_graph("topozoo/surfnet"), sites=["Groningen", "Maastricht"])
    assert (len(scenario.nodes), len(scenario.links)) == (52, 70)
    north, south = (node for node in scenario.nodes if node.endpoint)
    assert (north.x_km - south.x_km, north.y_km - south.y_km) == pytest.approx((60, 263), abs=5)
    with pytest.raises(BadInput, match="did you mean 'topozoo/Surfnet'"):
        read_graph("topozoo/Surfnett")
