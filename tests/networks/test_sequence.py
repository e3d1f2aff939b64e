"""SeQUeNCe's topologies, in each of their forms."""

import json

import pytest

from swapchain.errors import BadInput
from swapchain.networks.files import read_graph
from swapchain.networks.graphs import from_networkx


def topology():
    """Ash and birch have a connection. Birch and cedar have a station with uneven arms."""
    return {
        "stop_time": 1e12,
        "templates": {
            "good": {"MemoryArray": {"fidelity": 0.97, "coherence_time": 0.4, "efficiency": 0.8}},
            "poor": {"MemoryArray": {"fidelity": 0.93, "coherence_time": 0.4, "cutoff_ratio": 0.5}},
        },
        "nodes": [
            {"name": "ash", "type": "QuantumRouter", "memo_size": 6, "template": "good"},
            {"name": "birch", "type": "QuantumRouter", "memo_size": 12, "template": "good"},
            {"name": "cedar", "type": "QuantumRouter", "template": "poor"},
            {"name": "middle", "type": "BSMNode"},
        ],
        "qconnections": [{"node1": "birch", "node2": "ash", "distance": 50_000, "attenuation": 0.0002}],
        "qchannels": [
            {"source": "cedar", "destination": "middle", "distance": 10_000, "attenuation": 0.0005},
            {"source": "birch", "destination": "middle", "distance": 30_000, "attenuation": 0.0001},
        ],
        "cconnections": [{"node1": "ash", "node2": "birch", "distance": 60_000}],
        "cchannels": [
            {"source": "birch", "destination": "cedar", "delay": 5e8},
            {"source": "cedar", "destination": "birch", "delay": 7e8},
            {"source": "ash", "destination": "cedar", "delay": 1},
        ],
    }


def imported(folder, data, name="net.json", **choices):
    (folder / name).write_text(json.dumps(data))
    scenario = from_networkx(read_graph(folder / name), sites="leaves", **choices)
    names = [node.name for node in scenario.nodes]
    return scenario, {f"{names[link.a]} {names[link.b]}": link for link in scenario.links}


def test_memories_lengths_losses_and_delays_carry_over(tmp_path):
    said = []
    scenario, links = imported(tmp_path, topology(), log=said.append)
    nodes = {node.name: (node.role, node.memories) for node in scenario.nodes}
    assert nodes == {"ash": ("both", 6), "birch": ("relay", 12), "cedar": ("both", 50)}
    assert set(links) == {"ash birch", "birch cedar"}
    first, second = links["ash birch"], links["birch cedar"]
    assert (first.km, first.delay_ab_ms, first.delay_ba_ms, first.fidelity) == (50, 0.3, 0.3, 0.97)
    assert (second.km, second.delay_ab_ms, second.delay_ba_ms, second.fidelity) == (40, 0.5, 0.7, 0.93)
    assert (first.success, second.success) == pytest.approx((0.9 * 10**-1, 0.9 * 10**-0.8))
    fades = {node.name: scenario.hardware.at(node).fade_ms for node in scenario.nodes}
    assert fades == {"ash": 400, "birch": 400, "cedar": 200}
    used, ignored = said[0].split("Ignored: ")
    assert "fade_ms = 400" in used
    assert all(word in ignored for word in ("stop_time", "MemoryArray.efficiency"))


def test_decay_and_gate_errors_carry_over(tmp_path):
    data = topology() | {"formalism": "bell_diagonal"}
    data["templates"]["poor"]["MemoryArray"]["decoherence_errors"] = [0.1, 0.1, 0.8]
    for node in data["nodes"][:3]:
        node["measurement_fidelity"] = 0.98
    data["nodes"][1]["gate_fidelity"] = 0.95
    scenario = imported(tmp_path, data)[0]
    own = {node.name: scenario.hardware.at(node) for node in scenario.nodes}
    assert scenario.hardware.readout_error == 0.02
    assert [own[name].swap_error for name in ("ash", "birch")] == [0, 0.05]
    assert own["birch"].memory_times_ms() == (300, 300)
    assert own["cedar"].memory_times_ms() == pytest.approx((1000, 400 / 1.8))


def test_a_table_of_round_trips_is_halved(tmp_path):
    table = {"type": "RT", "labels": ["birch", "ash"], "table": [[0, 4e9], [2e9, 0]]}
    link = imported(tmp_path, topology() | {"cconnections": [], "cchannels_table": table})[1]["ash birch"]
    assert (link.delay_ab_ms, link.delay_ba_ms) == (1, 2)


def test_the_oldest_table_gives_both_ways_the_mean_and_no_channel_for_a_zero(tmp_path):
    table = {"labels": ["birch", "ash", "cedar"], "table": [[0, 4e9, 0], [2e9, 0, 0], [1e9, 0, 0]]}
    data, said = topology() | {"cconnections": [], "cchannels": [], "cconnections_table": table}, []
    link = imported(tmp_path, data, log=said.append)[1]["ash birch"]
    assert (link.delay_ab_ms, link.delay_ba_ms) == (1.5, 1.5)
    assert "the delays of 1 link" in said[0]


def test_a_zero_in_a_table_replaces_no_channel_but_a_round_trip_does(tmp_path):
    table = {"labels": ["birch", "cedar"], "table": [[0, 0], [4e9, 0]]}
    link = imported(tmp_path, topology() | {"cchannels_table": table})[1]["birch cedar"]
    assert (link.delay_ab_ms, link.delay_ba_ms) == (0.5, 2)


def test_a_table_that_is_not_square_is_refused(tmp_path):
    with pytest.raises(BadInput, match="a row and a column for each of its 2 labels"):
        imported(
            tmp_path, topology() | {"cchannels_table": {"labels": ["ash", "birch"], "table": [[0, 1], [1]]}}
        )


@pytest.mark.parametrize(
    ("channel", "ms"),
    [
        ({"distance": 40_000, "delay": 0}, 0.2),
        ({"distance": 40_000, "delay": -5}, 0.2),
        ({"distance": 40_000, "delay": 1e6}, 0.001),
        ({"distance": 2000}, 0.01),
        ({}, 0.005),
    ],
    ids=str,
)
def test_a_channel_with_no_delay_above_zero_goes_by_its_distance(tmp_path, channel, ms):
    data = topology() | {"cconnections": [{"node1": "ash", "node2": "birch"} | channel]}
    link = imported(tmp_path, data)[1]["ash birch"]
    assert (link.delay_ab_ms, link.delay_ba_ms) == (ms, ms)


def test_other_spellings_give_the_same_scenario(tmp_path):
    data = topology()
    for channel in data["qchannels"] + data["cchannels"]:
        channel["node1"], channel["node2"] = channel.pop("source"), channel.pop("destination")
    data["nodes"][0]["type"], data["nodes"][3]["template"] = "DQCNode", ""
    assert imported(tmp_path, data) == imported(tmp_path, topology())


@pytest.mark.parametrize(
    ("template", "fade_ms", "t2_ms"),
    [
        ({"MemoryArray": {"coherence_time": 2}}, 2000, 1e18),
        ({"MemoryArray": {"coherence_time": -1}}, 10_000, 1e18),
        ({"MemoryArray": {"coherence_time": 2, "decoherence_errors": [0, 0, 1]}}, 2000, 1000),
        ({"MemoryArray": {"coherence_time": 2, "cutoff_flag": 0}, "encoding_type": "single_heralded"}, 10_000, 1500),
    ],
    ids=str,
)  # fmt: skip
def test_memories_expire_and_decay_only_where_they_would_in_sequence(tmp_path, template, fade_ms, t2_ms):
    scenario = imported(tmp_path, topology() | {"templates": {"good": template, "poor": {}}})[0]
    ash, _, cedar = ((own.fade_ms, own.memory_times_ms()[1]) for own in scenario.node_hardware())
    assert (ash, cedar) == ((fade_ms, t2_ms), (10_000, 1e18))


def test_a_swaps_chance_carries_over_and_defaults_are_named(tmp_path):
    templates, said = {"good": {"EntanglementSwapping": {"swapping_success_prob": 0.5}}, "poor": {}}, []
    scenario = imported(tmp_path, topology() | {"templates": templates}, log=said.append)[0]
    assert [own.swap_success for own in scenario.node_hardware()] == [0.5, 0.5, 0.98]
    assert "fade_ms, coherence_ms, swap_success where not given" in said[0]


@pytest.mark.parametrize(
    ("part", "at", "change", "cause"),
    [
        ("nodes", 0, {"type": "QKDNode"}, "'ash' is a 'QKDNode'"),
        ("nodes", 1, {"name": "ash"}, "the same name, 'ash'"),
        ("nodes", 0, {"template": "god"}, "no template 'god'"),
        ("nodes", 0, {"memo_size": 0}, "node 'ash': memo_size: must be at least 1"),
        ("nodes", 0, {"gate_fidelity": 2}, "node 'ash': gate_fidelity: must be .* at most 1"),
        ("qconnections", 0, {"node2": "elm"}, "'elm' is the end of a link, but no QuantumRouter"),
        ("qconnections", 0, {"distance": -1}, "link 'birch' to 'ash': distance: must be at least 0"),
        ("qchannels", 0, {"destination": "ash"}, "'ash', which is no BSMNode"),
        ("qchannels", 0, None, "'middle' needs two quantum channels, and has 1"),
        ("cchannels", 0, {"delay": "soon"}, "channel 'birch' to 'cedar': delay"),
    ],
)
def test_a_mistake_is_named(tmp_path, part, at, change, cause):
    data = topology()
    data[part][at : at + 1] = [data[part][at] | change] if change else []
    with pytest.raises(BadInput, match=cause):
        imported(tmp_path, data)


def test_a_topology_under_another_suffix_is_recognised(tmp_path):
    with pytest.raises(BadInput, match="SeQUeNCe topology, so its name must end in"):
        imported(tmp_path, topology(), "net.txt")
