"""`--physical`: only the hardware limits the rate, and a sweep sets the repeaterless bound beside it."""

from itertools import combinations
from math import log2

import networkx as nx
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

import swapchain
from swapchain.cli.main import app
from swapchain.networks.shapes import generate
from swapchain.sweep.repeaterless import beside_the_bound
from swapchain.sweep.sources import Sources

FIBRE = {"hardware.attenuation_db_per_km": 0.2}


def written(tmp_path, command):
    result = CliRunner().invoke(
        app, [*command.split(), "--out", str(tmp_path / "net")], catch_exceptions=False
    )
    assert result.exit_code == 0, result.output
    return swapchain.load(tmp_path / "net")


def clients(scenario):
    return sum(row.clients for row in scenario.demand)


@pytest.mark.parametrize(
    "command",
    [
        "generate chain --km 33.4",
        "generate grid",
        "generate continental --scale 0.05",
        "import topozoo/Abilene",
    ],
)
def test_nothing_but_the_fibre_takes_time(tmp_path, command):
    scenario = written(tmp_path, f"{command} --physical")
    for link in scenario.links:
        assert link.delay_ab_ms == link.delay_ba_ms == pytest.approx(0.005 * link.km, abs=0.0006)
    assert {(each.clock_error_ms, each.disk_ms) for each in scenario.node_hardware()} == {(0, 0)}
    sites = [at for at, node in enumerate(scenario.nodes) if node.endpoint]
    asked = {frozenset((row.ask.src, row.ask.dst)) for row in scenario.demand if row.clients}
    assert asked == set(map(frozenset, combinations(sites, 2)))


def test_a_hop_may_add_no_delay(tmp_path):
    scenario = written(tmp_path, "generate chain --hop-ms 0 --lopsided 1")
    assert {link.delay_ab_ms for link in scenario.links} == {0.5}
    assert scenario.hardware.disk_ms > 0 and clients(scenario) == 8


def test_what_is_given_outright_stays(tmp_path):
    scenario = written(
        tmp_path, "generate grid --physical --hop-ms 0.1 --clients 100 --set hardware.disk_ms=1"
    )
    assert {link.delay_ab_ms for link in scenario.links} == {0.6}
    assert scenario.hardware.disk_ms == 1 and clients(scenario) == 100


@pytest.mark.parametrize(
    ("settings", "count"),
    [
        (["hardware.relay_memories=256", "hardware.endpoint_memories=128"], 8 * 5 * 128),
        (["demand.west.east.clients=7", "hardware.relay_memories=256"], 7),
        (["load.kind=keep"], 8 * 5 * 16),
    ],
)
def test_the_clients_follow_the_memories_in_a_folder_and_in_a_sweep(tmp_path, settings, count):
    command = " --set ".join(["generate chain --physical", *settings])
    assert clients(written(tmp_path, command)) == count
    settings = ["clients=7" if each.startswith("demand") else each for each in settings]
    assert clients(Sources(None, "chain", ["physical=true", *settings]).load({})) == count


def test_a_files_own_times_give_way_and_the_import_says_so():
    graph = nx.Graph([("a", "r", {"km": 40, "delay_ms": 3}), ("r", "b", {"delay_ms": 2})])
    nx.set_node_attributes(graph, {"a": {"role": "endpoint", "disk_ms": 5}, "b": {"role": "endpoint"}})
    said = []
    scenario = swapchain.from_networkx(graph, physical=True, log=said.append)
    assert [link.delay_ab_ms for link in scenario.links] == [0.2, 2]
    assert not any(node.hardware for node in scenario.nodes)
    assert "Ignored: the delays of 1 link (--physical goes by the length), disk_ms." in said[0]


def test_a_sweep_refuses_a_word_that_is_neither_true_nor_false():
    with pytest.raises(swapchain.BadInput, match="physical: must be true or false"):
        Sources(None, "chain", ["physical=no"]).load({})


@pytest.mark.parametrize(("hops", "memories"), [(1, 4), (3, 2), (16, 1)])
def test_more_clients_would_get_no_more_pairs(tmp_path, hops, memories):
    """Links that never fail make most pairs, and so need most clients."""
    settings = f"endpoint_memories={memories} relay_memories={2 * memories} link_success=1 swap_success=1"
    command = " --set hardware.".join([f"generate chain --physical --hops {hops}", *settings.split()])
    scenario = swapchain.load(written(tmp_path, command), {"duration_ms": 400, "warmup_ms": 150})
    (row,) = scenario.demand
    few, own, many = (
        swapchain.simulate(
            replace(scenario, demand=(replace(row, clients=count),)), jobs=1
        ).summary.pairs_per_sim_s
        for count in (4, row.clients, 4 * row.clients)
    )
    assert few < 0.8 * own and own > 0.97 * many


def test_one_link_gives_what_its_memories_and_its_loss_allow():
    scenario = swapchain.load(generate("chain", hops=1, km=100, physical=True), FIBRE | {"duration_ms": 8000})
    rate = swapchain.simulate(scenario, jobs=1).summary.pairs_per_sim_s
    assert rate == pytest.approx(32 * 0.9 * 0.01 / 0.0005, rel=0.06)


@pytest.mark.parametrize(
    ("hops", "settings", "modes_per_s"),
    [
        (1, {}, 32 / 0.001),
        (4, {}, 8 / 0.00025),
        (4, {"hardware.modes": 5, "hardware.emitters": 2}, 5 / 0.00025),
    ],
)
def test_the_bound_counts_the_modes_that_a_link_can_send(hops, settings, modes_per_s):
    scenario = swapchain.load(generate("chain", hops=hops, total_km=200, physical=True), FIBRE | settings)
    assert beside_the_bound(scenario, 64) == pytest.approx(
        {
            "repeaterless_bits_per_mode": -log2(1 - 1e-4),
            "repeaterless_bits_per_sim_s": -log2(1 - 1e-4) * modes_per_s,
            "secret_bits_per_mode": 64 / modes_per_s,
        }
    )


def test_there_is_no_bound_without_loss_or_for_several_pairs_of_sites():
    assert beside_the_bound(generate("chain", physical=True), 1) == {}
    assert beside_the_bound(swapchain.load(generate("grid", physical=True), FIBRE), 1) == {}


def test_the_plot_has_the_bound_which_only_a_repeater_beats():
    settings = FIBRE | {"physical": True, "duration_ms": 700, "warmup_ms": 200}
    vary = {"hops": [1, 2], "total_km": [100, 120, 140]}
    table = swapchain.run_sweep(generate="chain", vary=vary, overrides=settings, seeds=1, jobs=1)
    assert (table["secret_bits_per_sim_s"] > table["repeaterless_bits_per_sim_s"]).equals(table["hops"] > 1)
    figure = swapchain.plot_sweep(table, ["secret_bits_per_mode", "pairs_per_sim_s"])
    of_key, of_pairs = ([line for line in axes.lines if line.get_linestyle() == "--"] for axes in figure.axes)
    bound = [-log2(1 - 10 ** (-0.02 * km)) for km in vary["total_km"]]
    assert list(of_key[0].get_ydata()) == pytest.approx(bound) and not of_pairs
    assert figure.axes[0].get_ylim()[0] < bound[-1]
    assert "repeaterless bound" in figure.get_supxlabel()
