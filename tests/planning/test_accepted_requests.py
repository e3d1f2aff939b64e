"""A request that is accepted can be served, and `plan` counts only such clients."""

from statistics import median

import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, audited, line, network
from rigs.planning.drawn_networks import answer, asking, drawn, enough_deadline, least_deadline, most_fidelity
from rigs.planning.refusals import asked, changed, repeated

import swapchain
from swapchain.formats.scenario_model import Ask, Channel
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate


def expected_pairs(scenario):
    offer, allowed = answer(scenario), 1000 * scenario.arrivals[0].ask.deadline_ms
    return estimate(Network(scenario), offer).rate * allowed if offer.serves() else 0


@pytest.mark.parametrize("first", range(200, 280, 10))
def test_a_request_on_an_idle_network_gets_one_of_many_expected_pairs(tmp_path, first):
    scenarios = {seed: asking(drawn(seed), deadline_ms=60_000) for seed in range(first, first + 10)}
    hopeful = {seed: scenario for seed, scenario in scenarios.items() if expected_pairs(scenario) > 100}
    assert len(hopeful) >= 5
    assert [seed for seed, each in hopeful.items() if not audited(each, tmp_path).summary.delivered] == []


def a_partner_gives_up_before_the_step_comes():
    settings = "relay_memories=4", "swap_success=0.9", "link_fidelity=0.95", "coherence_ms=10000"
    links = ["a r1 1.88 3.69", "b r1 3.93 5.43"]
    return asked(links, *(f"hardware.{each}" for each in settings), min_fidelity=0.95, deadline_ms=20_000)


def two_sides_try_at_alternate_ticks():
    settings = (
        "relay_memories=4", "fade_ms=1.11", "fade_spread_ms=0.002", "link_success=1", "link_fidelity=0.9",
        "coherence_ms=33.3", "clock_error_ms=0", "disk_ms=0.004", "attempt_ms=0.002",
    )  # fmt: skip
    scenario = asked(
        ["a r1 0", "r1 r2 0.006", "r2 r3 0", "r3 b 0.011 0.007"], *(f"hardware.{each}" for each in settings),
        "node.a.memories=5", min_fidelity=0.93, hold_ms=0.022, deadline_ms=300,
    )  # fmt: skip
    return changed(scenario, "a", "r1", success=0.4)


@pytest.mark.parametrize("made", [a_partner_gives_up_before_the_step_comes, two_sides_try_at_alternate_ticks])
def test_a_purified_route_gives_a_pair_or_is_refused(tmp_path, made):
    summary = audited(made(), tmp_path).summary
    assert summary.delivered + summary.refused == 1


def test_a_segment_that_is_too_old_for_a_lease_is_not_counted_on_for_a_second_round(tmp_path):
    settings = (
        "relay_memories=6",
        "endpoint_memories=6",
        "fade_ms=398",
        "fade_spread_ms=1",
        "swap_success=0.5",
    )
    settings += "link_success=0.6", "link_fidelity=0.95", "coherence_ms=120000"
    scenario = asked(
        ["a r1 5.87 80", "r1 b 3.69 4.68"], *(f"hardware.{each}" for each in settings), "protocol.commit=leased",
        min_fidelity=0.98, hold_ms=8, deadline_ms=60_000,
    )  # fmt: skip
    assert audited(scenario, tmp_path).summary.delivered == 1


@pytest.mark.parametrize("seed", range(4))
def test_clocks_far_apart_let_no_segment_wait_for_a_tick_that_the_rehearsal_did_not(tmp_path, seed):
    settings = (
        "fade_ms=9600",
        "coherence_ms=1000",
        "clock_error_ms=19.2",
        "attempt_ms=80",
        "endpoint_memories=8",
    )
    scenario = asked(
        line(6, 0),
        *(f"hardware.{each}" for each in (*settings, "swap_success=1")),
        kind="measure",
        deadline_ms=60_000,
    )
    scenario = asking(replace(scenario, seed=seed), min_fidelity=most_fidelity(scenario), pairs=3)
    assert audited(scenario, tmp_path).summary.delivered == 1


@pytest.mark.parametrize("asker", [(A, B), (B, A)])
@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize("setting", ["scheduler=auto", "scheduler=greedy", "cutoff_ms=40"])
def test_the_shortest_deadline_that_is_accepted_can_be_met(tmp_path, setting, kind, asker):
    settings = f"protocol.{setting}", "hardware.link_success=1", "hardware.swap_success=1"
    scenario = asking(asked(line(3), *settings, kind=kind), src=asker[0], dst=asker[1])
    least = next(ms for ms in range(1, 100) if answer(asking(scenario, deadline_ms=ms)).serves())
    refused, met = (
        audited(asking(scenario, deadline_ms=ms), tmp_path).summary for ms in (least - 1, least + 1)
    )
    assert (refused.reasons, met.delivered) == ({"too_far": 1}, 1)


def sure_circuits(seed):
    scenario = drawn(seed)
    return replace(
        scenario, links=tuple(replace(link, success=1) for link in scenario.links),
        hardware=replace(scenario.hardware, swap_success=1), protocol=replace(scenario.protocol, scheduler="greedy"),
    )  # fmt: skip


@pytest.mark.parametrize("seed", [0, 132, 162, 220, 257, 272])
def test_a_circuit_whose_tries_all_work_meets_a_deadline_that_it_accepts(tmp_path, seed):
    """Their halves cannot wait until the request is on both disks. In 132 the relay's clock is ahead."""
    scenario = sure_circuits(seed)
    scenario = asking(scenario, deadline_ms=1.03 * least_deadline(scenario))
    assert audited(repeated(scenario), tmp_path).summary.delivered == 20


@pytest.mark.parametrize("seed", [107, 110, 137, 176, 203, 204, 236, 284, 295])
def test_a_circuit_that_purifies_with_few_memories_can_meet_a_deadline_that_it_accepts(tmp_path, seed):
    """Its link pairs wait for memories. Steps of purification fail by chance, so only some requests are met."""
    scenario = sure_circuits(seed)
    scenario = asking(scenario, deadline_ms=1.03 * least_deadline(scenario))
    assert answer(scenario).purifies()
    assert audited(repeated(scenario, 100), tmp_path).summary.delivered > 0


def served_of_40(scenario, deadline_ms, folder):
    arrivals = asking(scenario, deadline_ms=deadline_ms).arrivals * 40
    gap_ms = 300 + 2 * deadline_ms
    arrivals = tuple(replace(arrival, at_ms=100 + gap_ms * i) for i, arrival in enumerate(arrivals))
    return audited(
        replace(scenario, arrivals=arrivals, duration_ms=100 + gap_ms * 40), folder
    ).summary.delivered


@pytest.mark.parametrize("seed", [1, 3, 4, 6, 10])
def test_with_jitter_a_deadline_just_above_the_least_is_usually_met(tmp_path, seed):
    scenario = replace(asking(sure_circuits(seed), min_fidelity=0.5), channel=Channel(jitter_ms=1))
    assert served_of_40(scenario, 1.03 * least_deadline(scenario), tmp_path) >= 20


def test_with_purification_about_half_meet_a_deadline_just_above_the_least_and_most_the_one_that_is_named(
    tmp_path,
):
    scenarios = [
        each for each in map(drawn, range(100)) if answer(asking(each, deadline_ms=60_000)).purifies()
    ]
    assert len(scenarios) >= 10
    least = [served_of_40(each, 1.03 * least_deadline(each), tmp_path) for each in scenarios]
    assert min(least) >= 4 and 15 <= median(least) <= 32, least
    assert min(served_of_40(each, enough_deadline(each), tmp_path) for each in scenarios) > 20


def test_a_deadline_that_purification_often_meets_is_not_refused(tmp_path):
    scenarios = [
        each for each in map(drawn, range(100)) if answer(asking(each, deadline_ms=60_000)).purifies()
    ]
    close = [(each, 0.97 * least_deadline(each)) for each in scenarios]
    served = [
        served_of_40(each, deadline_ms, tmp_path)
        for each, deadline_ms in close
        if answer(asking(each, deadline_ms=deadline_ms)).serves()
    ]
    assert len(served) >= len(scenarios) // 3 and min(served) > 0 and median(served) >= 8, served


@pytest.mark.parametrize("seed", [1, 12, 33, 34, 52, 74])
def test_on_poor_links_most_meet_the_deadline_that_a_refusal_calls_enough(tmp_path, seed):
    scenario = asking(drawn(seed), min_fidelity=0.5)
    assert served_of_40(scenario, enough_deadline(scenario), tmp_path) > 20


@pytest.mark.parametrize("times", [1, 1.3])
@pytest.mark.parametrize("seed", [349, 379, 438])
def test_a_deadline_that_is_called_enough_allows_for_the_plan_that_so_much_time_gets(tmp_path, seed, times):
    assert served_of_40(drawn(seed), times * enough_deadline(drawn(seed)), tmp_path) > 24


_LOST = pytest.mark.xfail(reason="a run loses the rehearsal's first pair", strict=True, raises=AssertionError)


@pytest.mark.parametrize("seed", [11, 67, 99, 151, pytest.param(53, marks=_LOST)])
def test_a_purified_route_whose_tries_all_work_meets_a_deadline_just_above_the_least(tmp_path, seed):
    scenario = asking(drawn(seed), deadline_ms=60_000)
    scenario = replace(
        scenario, links=tuple(replace(link, success=1) for link in scenario.links),
        hardware=replace(scenario.hardware, swap_success=1),
    )  # fmt: skip
    scenario = asking(scenario, min_fidelity=1 - (1.2 + seed % 3 * 0.4) * (1 - most_fidelity(scenario)))
    assert served_of_40(scenario, 1.03 * least_deadline(scenario), tmp_path) > 0


OVERRATED = pytest.mark.xfail(reason="it estimates 3%, and no request is delivered", raises=AssertionError)


@pytest.mark.parametrize(
    ("scheduler", "deadline_ms", "share"),
    [
        ("auto", 50, 0), ("auto", 60, 0), ("auto", 600, 1),
        ("calendar", 50, 0), pytest.param("calendar", 60, 0, marks=OVERRATED), ("calendar", 600, 1),
    ],
)  # fmt: skip
def test_plan_leaves_no_pairs_to_the_time_before_the_first(scheduler, deadline_ms, share):
    keys = {"demand.*.*.clients": 1, "load.pairs": 50, "load.deadline_ms": deadline_ms, "duration_ms": 3000}
    keys["protocol.scheduler"] = scheduler
    assert swapchain.plan("line8", keys).served_share == share
    assert swapchain.simulate("line8", keys).summary.starved_clients == 1 - share


def test_plan_counts_a_long_shot_by_its_chance(tmp_path):
    scenario = asked(line(3), "hardware.swap_success=0.6", "protocol.scheduler=calendar", deadline_ms=32)
    arrivals = tuple(replace(scenario.arrivals[0], at_ms=at_ms) for at_ms in range(0, 30_000, 100))
    scenario = replace(scenario, arrivals=arrivals, duration_ms=30_000)
    delivered = audited(scenario, tmp_path).summary.delivered
    assert 0.1 < swapchain.plan(scenario).served_share == pytest.approx(delivered / 300, abs=0.07)


def test_old_segments_do_not_choke_a_large_circuit(tmp_path):
    """The ends have few memories, so segments pile up in the middle."""
    settings = "fade_ms=90", "swap_success=1", "coherence_ms=290", "link_success=0.2", "endpoint_memories=2"
    scenario = network(
        ["a r1 1.7", "r1 r2 1", "r2 r3 2.3", "r3 r4 1", "r4 b 1.7"], *(f"hardware.{each}" for each in settings),
        "protocol.order=nested", "duration_ms=8000", clients=[(Ask(A, B, pairs=60_000, deadline_ms=8000), 1)],
    )  # fmt: skip
    rate = audited(scenario, tmp_path).summary.pairs_per_sim_s
    assert 20 < rate == pytest.approx(swapchain.plan(scenario).between("a", "b").pairs_per_s, rel=0.3)


@pytest.mark.parametrize("seed", [2, 10, 78])
def test_the_estimate_at_the_highest_fidelity_is_near_a_run(tmp_path, seed):
    scenario = asking(drawn(seed), deadline_ms=60_000)
    scenario = asking(scenario, min_fidelity=most_fidelity(scenario), pairs=5000)
    deadline_ms = 150 / answer(scenario).circuits[0].estimate().rate / 1000
    delivered = audited(asking(scenario, deadline_ms=deadline_ms), tmp_path).summary.pairs_delivered
    assert delivered == pytest.approx(150, rel=0.5)


def test_auto_takes_leased_pairs_before_confirmed_ones_that_need_luck(tmp_path):
    hardware = "fade_ms=200", "coherence_ms=10000", "disk_ms=0.1"
    ask = Ask(A, B, deadline_ms=61.05, min_fidelity=0.92)
    scenario = network(
        line(3, delay=1), "link.*.*.link_fidelity=0.96", *(f"hardware.{each}" for each in hardware),
        "channel.jitter_ms=3", "duration_ms=3000", requests=[(ask, 100 + 300 * n) for n in range(10)],
    )  # fmt: skip
    assert audited(scenario, tmp_path).summary.delivered >= 8
