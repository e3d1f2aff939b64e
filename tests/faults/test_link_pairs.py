"""Pairs that belong to their link until they are claimed: what a switch and a stock gain, and what they survive."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.faults.rig import SURE, UNREPAIRED, A, B, C, D, audited, line, network, one
from rigs.faults.switches import SLOTTED, star

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask, Demand
from swapchain.scenario.load import load_scenario
from swapchain.scenario.write import write_scenario
from swapchain.sim.simulation import resume, simulate


def rare_requests(*settings):
    hardware = ("link_success=0.001", "fade_ms=10000", "coherence_ms=60000", "disk_ms=0", "relay_memories=4",
                "endpoint_memories=4")  # fmt: skip
    scenario = network(
        line(2, 0.25), *(f"hardware.{each}" for each in hardware), "duration_ms=300000", *settings
    )
    return replace(scenario, demand=(Demand(Ask(A, B), 0, rate_per_s=0.5),))


def delivered(run, ends, after_ms=0):
    told = run.records("abcd"[ends[0]], records.DELIVER)
    return np.count_nonzero((told["b"] == ends[1]) & (told["time"] > 1000 * after_ms))


def test_six_sites_round_a_switch_get_nearly_all_that_its_links_allow(tmp_path):
    """Its Markov chain gives 246 pairs a second, and a fixed matching of the sites only 183."""
    run = audited(star(6, "duration_ms=8000"), tmp_path)
    told = np.concatenate([run.records(site, records.DELIVER)["time"] for site in "abcdef"])
    assert 220 < np.count_nonzero((told > 2e6) & (told < 8e6)) / 2 / 6 < 265


_ALWAYS_ASKING = pytest.mark.xfail(
    reason="the rehearsal takes its clients to be always asking", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("scheduler", ["auto", pytest.param("greedy", marks=_ALWAYS_ASKING)])
def test_a_switch_loses_no_rate_by_being_pooled(tmp_path, scheduler):
    """Circuits with a policy keep their own tries."""
    hardware = "endpoint_memories=2", "relay_memories=8", "link_success=0.2", "fade_ms=200"
    settings = *(f"hardware.{each}" for each in hardware), "duration_ms=8000", "warmup_ms=1000"
    links = [f"r {site} 0.5" for site in "abcd"]
    clients = [(Ask(a, b), 1) for a, b in combinations(range(4), 2)]
    pooled, unpooled = (
        audited(network(links, *settings, *policy, clients=clients), tmp_path).summary.pairs_per_sim_s
        for policy in (
            [f"protocol.scheduler={scheduler}"],
            ["protocol.policy=swapchain.policies.nested:policy"],
        )
    )
    assert pooled > 0.97 * unpooled


def test_they_do_so_from_the_start(tmp_path):
    run = audited(star(6, "duration_ms=6000"), tmp_path)
    told = np.concatenate([run.records(site, records.DELIVER)["time"] for site in "abcdef"])
    assert 220 < np.count_nonzero(told < 6e6) / 2 / 6 < 265


def test_a_high_priority_gets_more_of_a_switch_and_starves_nobody(tmp_path):
    run = audited(star(3, "duration_ms=8000", priority=8), tmp_path)
    first, *others = (delivered(run, ends) for ends in combinations(range(3), 2))
    assert 3 * max(others) < first < 16 * min(others)


@pytest.mark.parametrize(("stock", "least_ms", "most_ms"), [(0, 200, 330), (1, 0, 70), (2, 0, 40)])
def test_a_stock_serves_rare_requests_at_once(tmp_path, stock, least_ms, most_ms):
    summary = audited(rare_requests(f"hardware.stock={stock}"), tmp_path).summary
    assert summary.delivered > 100 and least_ms < summary.wait_ms.mean < most_ms


def test_a_stock_is_kept_fresh_enough_for_the_requests_that_come(tmp_path):
    """Its memories last ten seconds, but keep the fidelity for less than two."""
    scenario = rare_requests("hardware.stock=1", "hardware.link_success=0.01", "hardware.coherence_ms=2000",
                             "duration_ms=100000")  # fmt: skip
    assert audited(scenario, tmp_path).summary.wait_ms.p50 < 10


def test_a_stock_gives_way_to_timetables(tmp_path):
    """The route is too long for a pooled circuit, and the stocks would take every memory."""
    settings = "hardware.relay_memories=4", "hardware.fade_ms=32"
    plain, stocked = (
        audited(network(line(5), *settings, f"hardware.stock={stock}", clients=[(Ask(A, B), 1)]), tmp_path)
        for stock in (0, 9)
    )
    assert (stocked.records("r3", records.LOAD)["id"] < 0).any() and not len(
        stocked.records("r3", records.CLAIM)
    )
    assert stocked.summary.delivered >= 0.8 * plain.summary.delivered > 3


def test_circuits_that_share_links_never_hold_what_each_other_needs(tmp_path):
    """Different relays claim the two shared links, and no half would fade to end a deadlock."""
    links = ["a r1 0.1", "c r1 0.1", "r1 r3 0.1", "r3 r2 0.1", "r2 b 0.1", "r2 d 0.1"]
    scenario = network(
        links, *SLOTTED, "hardware.fade_ms=100000", "hardware.stock=1", "hardware.relay_memories=4",
        "duration_ms=4000", clients=[(Ask(A, B, pairs=5), 2), (Ask(C, D, pairs=5), 2)],
    )  # fmt: skip
    run = audited(scenario, tmp_path)
    assert (
        len(run.records("r3", records.CLAIM))
        and min(delivered(run, ends, 3000) for ends in ((A, B), (C, D))) > 10
    )


def test_a_result_that_overtakes_its_claim_costs_no_pair(tmp_path):
    settings = "duration_ms=2000", "hardware.swap_success=1", "channel.jitter_ms=0.3", "channel.duplicate=0.2"
    run = audited(star(3, *settings, delay=0.1), tmp_path)
    assert run.summary.pairs_delivered > 0.9 * len(run.records("r", records.SWAP)) > 100


@pytest.mark.parametrize(
    "fault",
    [
        'do = "kill", nodes = ["r"], for_ms = 0.001, when = "after_swap"',
        'do = "kill", nodes = ["a"], for_ms = 30',
        'do = "pause", nodes = ["r"], for_ms = 1100',
        'do = "pause", nodes = ["b"], for_ms = 1100',
        'do = "cut", links = [["r", "a"]], for_ms = 100, one_way = true',
    ],
)
def test_a_switch_recovers(tmp_path, fault):
    scenario = star(
        3, "duration_ms=3000", "hardware.stock=1", UNREPAIRED, delay=0.2, faults=[f"at_ms = 300, {fault}"]
    )
    run = audited(scenario, tmp_path)
    assert min(delivered(run, ends, 2000) for ends in combinations(range(3), 2)) > 15


def test_a_demand_that_overtakes_its_booking_closes_no_circuit(tmp_path):
    settings = "hardware.stock=1", "hardware.fade_ms=2000", "hardware.coherence_ms=1e6", "channel.jitter_ms=3"
    requests = [(Ask(B, A), 200 * number) for number in range(1, 21)]
    run = audited(network(line(3, 0.1), *SURE, *settings, "duration_ms=4200", requests=requests), tmp_path)
    assert len(run.records("r2", records.CLAIM)) and len(run.records("a", records.CIRCUIT)) == 20


def test_a_stock_beyond_the_memories_is_cut_and_a_link_may_have_its_own(tmp_path):
    scenario = network(
        line(1),
        "hardware.stock=1000",
        "hardware.relay_memories=6",
        "hardware.fade_ms=5000",
        requests=one(400),
    )
    scenario = replace(scenario, links=(replace(scenario.links[0], stock=500), scenario.links[1]))
    assert load_scenario(write_scenario(scenario, tmp_path / "files")).links == scenario.links
    trace = audited(scenario, tmp_path).records("r1")
    held = {}
    for record in trace[trace["time"] < 390_000]:
        if record["kind"] in (records.LOAD, records.RELEASE):
            held[record["a"]] = record["b"] if record["kind"] == records.LOAD else None
    assert [list(held.values()).count(site) for site in (A, B)] == [2, 4]


def test_a_run_with_a_switch_and_a_stock_is_the_same_if_it_is_stopped(tmp_path):
    scenario = star(
        4, "hardware.stock=1", "protocol.switch=swapchain.explore.random_pooling:erratic", delay=0.2
    )
    folder = simulate(scenario, tmp_path / "out", stop_at(200_000), None)
    assert folder.facts().interrupted
    resume(folder)
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)


def test_no_timetable_serves_a_route_that_an_own_switch_holds_back(tmp_path):
    switch = "protocol.switch=swapchain.explore.random_pooling:discards_all"
    scenario = network(line(2, 1), switch, "duration_ms=3000", clients=[(Ask(A, B, deadline_ms=3000), 8)])
    summary = audited(scenario, tmp_path).summary
    assert summary.expired and not summary.pairs_delivered
