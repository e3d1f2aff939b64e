"""Attenuation and modes: a link's success, and every way by which a scenario comes back."""

import math

import networkx as nx
import pytest
from msgspec.structs import replace

import swapchain
from swapchain.errors import BadInput
from swapchain.networks.shapes import chain
from swapchain.report.differences import differences
from swapchain.scenario.load import load_scenario, with_overrides
from swapchain.scenario.write import write_scenario

LINKS = """a,b,delay_ab_ms,delay_ba_ms,km,link_success,attenuation_db_per_km,modes
a,b,1,1,50,,,
b,c,1,1,100,0.5,0.1,
c,d,1,1,50,,0.2,1
d,e,1,1,,,0,2
"""
LOSSY = ["hardware.attenuation_db_per_km=0.2", "hardware.modes=3"]


@pytest.fixture
def line(tmp_path):
    (tmp_path / "nodes.csv").write_text("name,role\na,endpoint\nb,relay\nc,relay\nd,relay\ne,endpoint\n")
    (tmp_path / "links.csv").write_text(LINKS)
    (tmp_path / "scenario.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
    return tmp_path


def successes(scenario):
    return [link.success for link in scenario.links]


def test_a_links_success_has_its_closed_form(line):
    assert successes(load_scenario(line)) == pytest.approx([0.9, 0.05, 0.09, 0.99])
    assert successes(load_scenario(line, LOSSY)) == pytest.approx([1 - 0.91**3, 1 - 0.95**3, 0.09, 0.99])


@pytest.mark.parametrize(
    "last",
    [
        [],
        ["hardware.link_success=0.3"],
        ["hardware.attenuation_db_per_km=0.4", "hardware.modes=100"],
        ["hardware.attenuation_db_per_km=0", "hardware.modes=1"],
    ],
)
def test_loss_is_applied_once_however_the_scenario_was_kept(line, last):
    lossy = load_scenario(line, [*LOSSY, "duration_ms=10"])
    write_scenario(lossy, line / "written")
    swapchain.simulate(lossy, out=line / "run")
    expected = load_scenario(line, [*LOSSY, "duration_ms=10", *last])
    assert with_overrides(lossy, last) == expected
    assert load_scenario(line / "written", last) == load_scenario(line / "run", last) == expected


def test_a_success_or_a_length_that_a_program_replaced_counts(line):
    lossy = load_scenario(line, LOSSY)
    links = replace(lossy.links[0], success=0.7), replace(lossy.links[1], km=200), *lossy.links[2:]
    assert successes(with_overrides(replace(lossy, links=links)))[:2] == pytest.approx([0.7, 1 - 0.995**3])


def test_attenuation_without_a_length_names_the_link(line):
    (line / "links.csv").write_text(LINKS.replace(",,,0,2", ",,,,2"))
    with pytest.raises(
        BadInput, match=r"links\.csv:5: the link from 'd' to 'e' has attenuation but no length"
    ):
        load_scenario(line, LOSSY)


def test_many_modes_make_up_for_a_chance_below_the_precision_of_floats():
    settings = ["hardware.link_success=1", "hardware.attenuation_db_per_km=0.2", "hardware.modes=1000000000"]
    (link,) = with_overrides(swapchain.from_networkx(chain(1, km=1000)), settings).links
    assert link.success == pytest.approx(1e-11, rel=1e-9, abs=0)


@pytest.mark.parametrize("scheduler", ["auto", "calendar", "greedy"])
def test_a_link_that_no_photon_crosses_delivers_nothing(scheduler):
    far = swapchain.from_networkx(chain(4, km=500))
    settings = {"hardware.attenuation_db_per_km": 200, "protocol.scheduler": scheduler, "duration_ms": 600}
    summary = swapchain.simulate(far, settings | {"load.deadline_ms": 300}).summary
    assert summary.held and summary.submitted and not summary.pairs_delivered


def test_an_import_reads_both_and_keeps_an_own_zero():
    graph = nx.Graph()
    graph.add_edge("a", "b", km=50, attenuation_db_per_km=0.2, modes=2)
    graph.add_edge("b", "c", km=50, attenuation_db_per_km=0)
    graph.add_edge("c", "d", km=50)
    nx.set_node_attributes(graph, {"a": "endpoint", "d": "endpoint"}, "role")
    scenario = with_overrides(swapchain.from_networkx(graph), ["hardware.attenuation_db_per_km=0.4"])
    assert successes(scenario) == pytest.approx([1 - 0.91**2, 0.9, 0.009])


def test_a_sweep_measures_the_closed_form():
    """One memory and one try a tick, so the rate is the chance of a try."""
    one = {"hardware.endpoint_memories": 1, "hardware.attempt_ms": 10, "hardware.clock_error_ms": 0}
    one |= {"protocol.scheduler": "greedy", "load.pairs": 2000, "load.deadline_ms": 10**8}
    one |= {"hardware.attenuation_db_per_km": 0.2, "duration_ms": 100_000}
    link = swapchain.from_networkx(chain(1, km=100), hop_ms=0.01, lopsided=1, clients=1)
    link = replace(
        link, demand=tuple(replace(row, ask=replace(row.ask, kind="measure")) for row in link.demand)
    )
    table = swapchain.run_sweep(swapchain.load(link, one), {"hardware.modes": [1, 20]}, seeds=1)
    for modes, rate in table.select("hardware.modes", "pairs_per_sim_s").iter_rows():
        chance = 1 - 0.991**modes
        assert rate / 100 == pytest.approx(chance, abs=4 * math.sqrt(chance * (1 - chance) / 9950))


def test_a_comparison_shows_only_the_key_that_changed(line):
    runs = [
        swapchain.simulate(line, [*LOSSY[:1], "duration_ms=10", modes])
        for modes in ("hardware.modes=3", "hardware.modes=4")
    ]
    assert list(differences(runs)) == ["hardware.modes"]
