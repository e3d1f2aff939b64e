"""A link whose `link_success` is 0 carries messages, and no pairs."""

import networkx as nx
import pytest

import swapchain
from swapchain.sweep.sources import route_km

LINKS = "a,b,delay_ab_ms,delay_ba_ms,km,link_success\na,r,5,5,10,\nr,b,5,5,10,\n"
SHORTCUT = "a,b,1,1,,0\n"


def scenario_with(path, links, *settings):
    (path / "nodes.csv").write_text("name,role\na,endpoint\nr,relay\nb,endpoint\n")
    (path / "links.csv").write_text(links)
    (path / "demand.csv").write_text("src,dst,clients\na,b,1\n")
    (path / "scenario.toml").write_text(
        'duration_ms = 600\nnetwork = {nodes = "nodes.csv", links = "links.csv"}\nload.demand = "demand.csv"\n'
        "hardware = {link_success = 1, swap_success = 1}"
    )
    return swapchain.load(path, settings)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_shortcut_for_messages_shortens_the_wait_and_makes_no_pair(tmp_path, scheduler):
    without, run = (
        swapchain.simulate(scenario_with(tmp_path, links, f"protocol.scheduler={scheduler}"), jobs=1)
        for links in (LINKS, LINKS + SHORTCUT)
    )
    assert run.held and set(run.pairs["hops"]) == {2}
    assert run.summary.wait_ms.p50 < without.summary.wait_ms.p50 - 20


@pytest.mark.parametrize(
    "setting", ["hardware.attenuation_db_per_km=0.2", "hardware.link_model=double_click"]
)
def test_it_needs_no_length_has_no_model_and_is_written_as_it_was_read(tmp_path, setting):
    scenario = scenario_with(tmp_path, LINKS + SHORTCUT, setting, "name=copy")
    assert [link.success > 0 for link in scenario.links] == [False, True, True]
    assert swapchain.load(swapchain.write_scenario(scenario, tmp_path / "copy")) == scenario
    assert route_km(scenario) == 20


def test_sites_that_only_such_links_join_have_no_route(tmp_path):
    run = swapchain.simulate(scenario_with(tmp_path, LINKS, "link.a.r.link_success=0"), jobs=1)
    assert run.summary.reasons == {"no_route": 1}


def test_a_schedule_may_open_it(tmp_path):
    (tmp_path / "open.csv").write_text("at_ms,a,b,link_success\n300,a,b,1\n")
    scenario = scenario_with(tmp_path, LINKS + SHORTCUT, f"network.schedule={tmp_path / 'open.csv'}")
    run = swapchain.simulate(scenario, jobs=1)
    assert run.held and set(run.pairs["hops"]) == {1, 2}


@pytest.mark.parametrize("physical", [False, True])
def test_an_import_keeps_it_and_asks_for_no_pairs_over_it(physical):
    graph = nx.MultiGraph([("a", "b", {"km": 9}), ("a", "b", {"km": 1, "link_success": 0})])
    graph.add_edge("b", "c", km=1, link_success=0)
    nx.set_node_attributes(graph, "endpoint", "role")
    scenario = swapchain.from_networkx(graph, physical=physical)
    assert [(link.km, link.success) for link in scenario.links] == [(9, 0.9), (1, 0)]
    assert {frozenset((row.ask.src, row.ask.dst)) for row in scenario.demand} == {frozenset((0, 1))}
