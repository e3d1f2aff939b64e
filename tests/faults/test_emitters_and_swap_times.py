"""Nodes that can have only a few tries under way, and swaps that take time."""

from itertools import combinations
from math import exp

import pytest
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.faults.rig import SURE, A, B, C, D, audited, line, network, one

import swapchain
from swapchain.explore.case import load_case, write_case
from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge
from swapchain.formats import records
from swapchain.formats.scenario_model import Ask
from swapchain.sim.simulation import resume, simulate

SLOTTED = "attempt_ms=1 clock_error_ms=0 disk_ms=0 fade_ms=1e6 coherence_ms=1e18 swap_success=1"
STAR = [f"{site} r1 0" for site in "abcd"]
WAYS = [
    "protocol.scheduler=calendar",
    "protocol.scheduler=auto",
    "protocol.scheduler=greedy",
    "hardware.stock=1",
]


def hardware(keys):
    return [f"hardware.{key}" for key in keys.split()]


def busy(*pairs):
    return [(Ask(a, b, hold_ms=0), 4) for a, b in pairs]


@pytest.mark.parametrize(("emitters", "slots"), [(1, 200), (2, 149.7)])
def test_a_relay_with_one_emitter_makes_its_links_one_after_the_other(tmp_path, emitters, slots):
    keys = hardware(f"{SLOTTED} link_success=0.01 relay_memories=2 {emitters=}")
    scenario = network(line(1, 0), *keys, "duration_ms=400000", clients=busy((A, B)))
    assert audited(scenario, tmp_path).summary.pairs_per_sim_s == pytest.approx(1000 / slots, rel=0.05)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("pairs", [[(A, B)], [(A, B), (C, D)]])
def test_routes_through_a_relay_with_one_emitter_share_its_bound(tmp_path, way, pairs):
    """It makes 100 link pairs a second. A timetable also books the rounds that a lucky link does not need."""
    keys = hardware(f"{SLOTTED} link_success=0.1")
    scenario = network(STAR, *keys, way, "node.r1.emitters=1", "duration_ms=30000", clients=busy(*pairs))
    run, ceiling = audited(scenario, tmp_path), swapchain.plan(scenario).ceiling_per_s
    assert 20 < ceiling < 50 if "calendar" in way else ceiling == pytest.approx(50)
    assert 0.8 < run.summary.pairs_per_sim_s / ceiling < 1.05
    opened = [len(run.records("abcd"[site], records.OPEN)) for site, _ in pairs]
    assert min(opened) > 0.7 * max(opened)


@pytest.mark.parametrize("scheduler", ["auto", "greedy"])
def test_nodes_with_one_emitter_mostly_give_it_to_the_same_circuit(tmp_path, scheduler):
    keys = *hardware(f"{SLOTTED} link_success=0.1 emitters=1"), f"protocol.scheduler={scheduler}"
    scenario = network(STAR, *keys, "duration_ms=20000", clients=busy(*combinations(range(4), 2)))
    assert 35 < audited(scenario, tmp_path).summary.pairs_per_sim_s < 52


@pytest.mark.xfail(reason="bookings of emitters pack badly", strict=True, raises=AssertionError)
def test_a_crowd_loses_little_with_one_emitter_fewer_than_a_relay_has_memories():
    window = {"duration_ms": 2000, "warmup_ms": 500}
    limited, unlimited = (
        swapchain.simulate("crowd300", window | limit, jobs=1).summary.delivered_per_sim_s
        for limit in ({"hardware.emitters": 15}, {})
    )
    assert limited > 0.9 * unlimited


def test_two_sites_that_book_for_the_same_instant_do_not_block_each_other(tmp_path):
    requests = [(Ask(A, B), 0), (Ask(B, A), 0)]
    scenario = network(line(0, 0.001), *SURE, "hardware.emitters=1", WAYS[0], requests=requests)
    assert audited(scenario, tmp_path).summary.delivered == 2


@pytest.mark.parametrize("way", WAYS)
def test_a_swap_keeps_its_memories_and_their_halves_decay(tmp_path, way):
    keys = hardware("relay_memories=2 swap_ms=10 link_fidelity=1 disk_ms=0 fade_ms=200")
    scenario = network(
        line(1, 0.1), *SURE, *keys, way, "duration_ms=3000", clients=[(Ask(A, B, "measure"), 8)]
    )
    run = audited(scenario, tmp_path)
    assert 80 < run.summary.pairs_per_sim_s < 100 and 80 < swapchain.plan(scenario).ceiling_per_s < 105
    assert run.summary.by_hops["2"].fidelity == pytest.approx((1 + 3 * exp(-20.4 / 1000)) / 4, abs=1e-3)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(("swap_ms", "delivered"), [(30, 1), (48, 0)])
def test_a_route_is_refused_if_its_halves_would_fade_during_a_swap(tmp_path, way, swap_ms, delivered):
    summary = audited(network(line(1), *SURE, way, f"node.r1.{swap_ms=}", requests=one()), tmp_path).summary
    assert (summary.delivered, summary.refused) == (delivered, 1 - delivered)


def test_a_route_goes_round_a_relay_whose_swaps_are_too_slow(tmp_path):
    scenario = network([*line(1), "a r2 5", "r2 b 5"], "node.r1.swap_ms=60", requests=one())
    assert audited(scenario, tmp_path).summary.delivered == 1


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("do", ["pause", "kill"])
def test_a_relay_may_stop_in_the_middle_of_its_swaps(tmp_path, way, do):
    faults = [f'at_ms = {at}, do = "{do}", nodes = ["r1"], for_ms = 60' for at in range(100, 2000, 207)]
    keys = hardware("swap_ms=8 emitters=2")
    scenario = network(
        line(2, 0.5), *keys, way, "duration_ms=2500", clients=[(Ask(A, B, pairs=20), 4)], faults=faults
    )
    assert audited(scenario, tmp_path).records("a", records.OPEN)["time"].max() > 2_200_000


def test_a_run_with_both_is_the_same_if_it_is_stopped(tmp_path):
    keys = hardware("swap_ms=5 emitters=1 link_success=0.3")
    scenario = network([f"{site} r1 0.2" for site in "abcd"], *keys, clients=busy((A, B), (C, D)))
    folder = simulate(scenario, tmp_path / "out", stop_at(200_000), None)
    assert folder.facts().interrupted
    resume(folder)
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)


@pytest.mark.parametrize("key", ["emitters=0", "emitters=1.5", "swap_ms=-1"])
def test_a_wrong_value_is_refused(key):
    for place in ("hardware", "node.r1"):
        with pytest.raises(swapchain.BadInput, match=key.split("=")[0]):
            network(line(1), f"{place}.{key}")


def test_a_nodes_own_values_come_back_from_its_run_folder(tmp_path):
    scenario = network(line(1), "node.r1.emitters=3", "node.r1.swap_ms=0.5", requests=one())
    assert swapchain.load(audited(scenario, tmp_path).folder.path, {"seed": 2}).nodes == scenario.nodes


@pytest.mark.parametrize(
    "seed", [*range(500, 512), pytest.param(3557, id="a late round on a lone, slow link")]
)
def test_a_drawn_case_keeps_every_promise(tmp_path, seed):
    case = draw_case(seed)
    assert load_case(write_case(case, tmp_path / "case")) == case
    assert judge(case, cpu_s=600).failures == ()
