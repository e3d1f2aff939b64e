"""Nodes and links with values of their own for the keys of [hardware]."""

from math import inf

import numpy as np
import pytest

import swapchain
from swapchain.audit.traces import read_chunks
from swapchain.errors import BadInput
from swapchain.formats import records as r
from swapchain.formats.scenario_model import Hardware
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import with_overrides
from swapchain.scenario.schema import LAYOUTS
from swapchain.scenario.write import write_scenario
from swapchain.sim.simulation import simulate


def diamond(folder, nodes=None, links=None, hardware=""):
    """The sites a and d, joined through b or, a little further, through c. Cells are given by node and by row."""

    def table(rows, own):
        columns = sorted({key for cells in own.values() for key in cells})
        rows = {
            name: [row, *(str(own.get(name, {}).get(key, "")) for key in columns)]
            for name, row in rows.items()
        }
        rows[None][1:] = columns
        return "".join(",".join(row) + "\n" for row in rows.values())

    roles = {name: f"{name},{'endpoint' if name in 'ad' else 'relay'}" for name in "abcd"}
    ends = {"ab": "a,b,1,1", "bd": "b,d,1,1", "ac": "a,c,1.5,1.5", "cd": "c,d,1.5,1.5"}
    (folder / "nodes.csv").write_text(table({None: "name,role"} | roles, nodes or {}))
    (folder / "links.csv").write_text(table({None: "a,b,delay_ab_ms,delay_ba_ms"} | ends, links or {}))
    (folder / "demand.csv").write_text("src,dst,clients\na,d,40\n")
    (folder / "scenario.toml").write_text(
        'duration_ms = 300\nnetwork = { nodes = "nodes.csv", links = "links.csv" }\nload.demand = "demand.csv"\n'
        f"[hardware]\n{hardware}"
    )
    return swapchain.load(folder)


def traces(scenario, folder):
    run = simulate(scenario, folder / "run")
    assert swapchain.Run(run.path).summary.held
    return [np.concatenate([chunk for _, chunk in read_chunks(run.trace(node))]) for node in range(4)]


def test_every_key_is_a_column():
    columns = {*LAYOUTS["nodes"].optional, *LAYOUTS["links"].optional, "relay_memories", "endpoint_memories"}
    assert set(Hardware.__struct_fields__) <= columns


def test_a_links_own_noise_stays_when_the_key_changes_and_when_the_scenario_is_written(tmp_path):
    scenario = diamond(
        tmp_path, links={"ab": {"link_noise": "Depolarising"}, "cd": {"link_noise": "dephasing"}}
    )
    changed = swapchain.load(
        write_scenario(scenario, tmp_path / "copy"), {"hardware.link_noise": "dephasing"}
    )
    shares_of_z = [[k.error_shares(each.hardware)[2] for k in each.links] for each in (scenario, changed)]
    assert shares_of_z == [[1 / 3, 1 / 3, 1 / 3, 1], [1 / 3, 1, 1, 1]]


def test_dephasing_cannot_take_a_link_below_one_half(tmp_path):
    with pytest.raises(BadInput, match=r"links\.csv.* from 'b' to 'd' has link_fidelity 0\.4, but dephasing"):
        diamond(tmp_path, links={"bd": {"link_fidelity": 0.4}}, hardware='link_noise = "dephasing"')


def test_own_values_stay_when_a_key_changes_and_when_the_scenario_is_written(tmp_path):
    own = {"a": {"coherence_ms": 70}, "b": {"t2_ms": 30, "swap_success": 0.98}, "c": {"t1_ms": 60}}
    scenario = diamond(tmp_path, own, {"ab": {"attempt_ms": 0.5}})
    times = [hardware.memory_times_ms() for hardware in scenario.node_hardware()]
    assert times == [(70, 70), (inf, 30), (60, 120), (1000, 1000)]
    changed = with_overrides(
        scenario, ["hardware.t1_ms=500", "hardware.t2_ms=100", "hardware.swap_success=0.5"]
    )
    assert [each.memory_times_ms() for each in changed.node_hardware()] == [
        (70, 70),
        (500, 30),
        (60, 100),
        (500, 100),
    ]
    assert [each.swap_success for each in changed.node_hardware()] == [0.5, 0.98, 0.5, 0.5]
    again = swapchain.load(write_scenario(changed, tmp_path / "copy"))
    assert (again.nodes, again.links, again.hardware) == (changed.nodes, changed.links, changed.hardware)


@pytest.mark.parametrize(
    ("nodes", "links", "hardware", "cause"),
    [
        ({}, {}, "t1_ms = 10\nt2_ms = 21", "hardware.t2_ms: can be at most twice t1_ms, 10,"),
        ({}, {}, "t1_ms = 0", "hardware.t1_ms: must be"),
        ({}, {}, "swap_error = 1.5", "hardware.swap_error: must be .* at most 1"),
        ({}, {}, "readout_error = 0.6", "hardware.readout_error: must be .* at most 0.5"),
        ({"b": {"t2_ms": 21}}, {}, "t1_ms = 10", "nodes.csv.*3: t2_ms: can be at most twice t1_ms, 10,"),
        ({"b": {"t2_ms": 5, "coherence_ms": 5}}, {}, "", "nodes.csv.*3: has both coherence_ms and t2_ms"),
        ({"c": {"fade_ms": 1}}, {}, "", "nodes.csv.*4: fade_spread_ms: must be less than fade_ms, 1,"),
        ({"a": {"swap_error": -1}}, {}, "", "nodes.csv.*2: swap_error: must be at least 0"),
        (
            {},
            {"ac": {"attempt_ms": 0.997}},
            "attempt_ms = 1",
            "links.csv.*4: attempt_ms: .* only every 997 ms",
        ),
    ],
)
def test_a_bad_value_is_named(tmp_path, nodes, links, hardware, cause):
    with pytest.raises(BadInput, match=cause):
        diamond(tmp_path, nodes, links, hardware)


@pytest.mark.parametrize(
    "poor",
    [
        {"t2_ms": 5},
        {"t1_ms": 5},
        {"swap_error": 0.3},
        {"readout_error": 0.15},
        {"swap_success": 0.3},
        {"fade_ms": 2},
    ],
    ids=str,
)
def test_a_route_avoids_a_poor_relay(tmp_path, poor):
    def relay(own):
        return Planner(Network(diamond(tmp_path, own))).offer(0, 3, Need(False, 1000)).plans[0].table.nodes[1]

    assert (relay({}), relay({"b": poor})) == (1, 2)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_each_node_and_link_behaves_as_its_row_says(tmp_path, scheduler):
    """The relays' memories are too short for a whole handshake, which only the ends have to outlast."""
    relay = {"fade_ms": 4, "fade_spread_ms": 0, "clock_error_ms": 0, "swap_success": 0.7}
    nodes = {"a": {"disk_ms": 0.5}, "b": relay, "c": relay, "d": {"disk_ms": 9}}
    scenario = diamond(tmp_path, nodes, {"ab": {"attempt_ms": 0.3}, "bd": {"attempt_ms": 0.2}})
    a, b, _, d = traces(
        with_overrides(scenario, [f"protocol.scheduler={scheduler}", "load.hold_ms=5"]), tmp_path
    )
    loads, swaps = b[b["kind"] == r.LOAD], b[b["kind"] == r.SWAP]
    assert (a["kind"] == r.DELIVER).sum() > 50
    assert set(loads["value"] - loads["time"]) == {4000}
    assert not (loads["time"] % np.where(loads["b"] == 0, 300, 200)).any()
    assert swaps["c"].mean() == pytest.approx(0.7, abs=4 * (0.21 / len(swaps)) ** 0.5)
    quick, slow = (np.diff(np.unique(site["time"][site["kind"] == r.SYNC])[1:]).min() for site in (a, d))
    assert quick < 9000 <= slow
