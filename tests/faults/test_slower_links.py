"""A link that gets slower in mid-run costs what it would have cost from the start, and only while it is slow."""

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.faults.rig import A, B, audited, line, network
from rigs.faults.slower_links import (
    CIRCUITS,
    EXACT,
    TIMETABLES,
    assert_costs_no_more,
    busy,
    late_pairs,
    slower,
    slowing,
)

from swapchain.checkpoints.folder import Checkpoints
from swapchain.formats import records
from swapchain.formats.scenario_model import Ask, Fault
from swapchain.scenario.load import load_scenario, with_overrides
from swapchain.sim.simulation import resume, simulate

R1, R2 = 2, 3


@pytest.mark.parametrize("ends", [(A, R1), (R1, A), (R1, R2), (R2, R1), (R2, B), (B, R2)])
@pytest.mark.parametrize(("scheduler", "kind"), [(CIRCUITS, "measure"), (TIMETABLES, "keep")])
def test_either_direction_of_any_link(scheduler, kind, ends, tmp_path):
    assert_costs_no_more(busy(line(2), scheduler, *EXACT, kind=kind), {ends: 0.2}, tmp_path)


@pytest.mark.parametrize("scheduler", [CIRCUITS, TIMETABLES])
@pytest.mark.parametrize(
    ("by_ms", "setting"),
    [
        (0.001, "seed=1"),
        (0.3, "hardware.clock_error_ms=0.1"),
        (0.3, "channel.jitter_ms=0.2"),
        (0.3, "channel.loss=0.01"),
        (15, "hardware.fade_ms=100"),  # longer than a ping's answer may take
    ],
)
def test_little_or_much_and_on_a_rough_link(scheduler, by_ms, setting, tmp_path):
    scenario = busy(line(1), scheduler, *EXACT, setting, duration_ms=6000 if by_ms > 1 else 2000)
    assert_costs_no_more(scenario, {(A, R1): by_ms, (R1, A): by_ms}, tmp_path, rel=0.15)


@pytest.mark.parametrize("scheduler", [CIRCUITS, TIMETABLES])
@pytest.mark.parametrize("by_ms", [0.4, 4, 500], ids=["slight", "large", "too slow for any plan"])
def test_a_link_that_gets_quick_again_gives_its_old_rate(scheduler, by_ms, tmp_path):
    scenario = busy(line(1), scheduler, *EXACT, duration_ms=6000)
    extras = {(R1, B): by_ms, (B, R1): by_ms}
    usual = late_pairs(scenario, tmp_path)
    assert late_pairs(slowing(scenario, extras, 0.15), tmp_path) == pytest.approx(usual, rel=0.05)


@pytest.mark.parametrize("scheduler", [CIRCUITS, TIMETABLES])
def test_a_delay_that_creeps_or_wavers_costs_no_more_than_its_worst(scheduler, tmp_path):
    scenario, links = busy(line(1), scheduler, *EXACT, duration_ms=4000), ((A, R1), (R1, B))
    worst = late_pairs(slower(scenario, {ends: 0.4 for a, b in links for ends in ((a, b), (b, a))}), tmp_path)
    creeping = [Fault(40 * step, "slow", links=links, by_ms=0.004) for step in range(100)]
    wavering = [Fault(100 * step, "slow", links=links, for_ms=50, by_ms=0.4) for step in range(40)]
    for faults in (creeping, wavering):
        assert late_pairs(replace(scenario, faults=tuple(faults)), tmp_path) > 0.9 * worst


@pytest.mark.parametrize("scheduler", [CIRCUITS, TIMETABLES])
@pytest.mark.parametrize("node", [A, R1, B])
def test_a_node_that_restarts_learns_the_delay_again(scheduler, node, tmp_path):
    clients = [(Ask(A, B, pairs=20, hold_ms=0.1), 8)]
    scenario = network(line(1), scheduler, *EXACT, "duration_ms=3000", clients=clients)
    scenario = replace(scenario, faults=(Fault(600, "kill", (node,), for_ms=20),))
    # With or without the fault, one run in five is a seventh quicker than the rest.
    extras, runs = {(R1, A): 0.3, (B, R1): 0.3}, [replace(scenario, seed=seed) for seed in range(1, 6)]
    later, from_the_start = [
        [late_pairs(how(run, extras), tmp_path) for run in runs] for how in (slowing, slower)
    ]
    assert min(from_the_start) > 200
    assert sum(later) > 0.9 * sum(from_the_start)
    assert min(later) > 0.9 * min(from_the_start)


def test_no_chain_is_given_up_because_a_link_got_quicker(tmp_path):
    """Booking them all anew would crowd the narrower site, and hold the other back for long after."""
    clients = [(Ask(A, B, "measure", 8), 32)]
    settings = TIMETABLES, "node.b.memories=4", "hardware.clock_error_ms=0", "duration_ms=2000"
    run = audited(slowing(network(line(0), *settings, clients=clients), {(A, B): 0.005}, 0.2), tmp_path)
    aborts = run.records("a", records.ABORT)
    assert 200_000 < aborts["time"][aborts["c"] == records.UNWANTED].max() < 600_000


def test_under_jitter_too_the_old_delay_is_believed_again(tmp_path):
    scenario = busy(line(1), TIMETABLES, *EXACT, "channel.jitter_ms=2", duration_ms=6000)
    run = audited(slowing(scenario, {(A, R1): 0.4, (R1, A): 0.4}, 0.05), tmp_path)
    loads = run.records("a", records.LOAD)
    loads = loads[np.lexsort((loads["time"], loads["id"]))]
    gaps = np.diff(loads["time"])[(np.diff(loads["id"]) == 0) & (loads["time"][1:] > 3_000_000)]
    assert set(gaps) - {0} == {2000 + 2000 + 1}  # between a chain's rounds


@pytest.mark.parametrize("scheduler", [CIRCUITS, TIMETABLES])
def test_a_checkpoint_keeps_what_has_been_learnt(scheduler, tmp_path):
    scenario = slowing(busy(line(1), scheduler, *EXACT), {(A, R1): 0.3}, 0.3)
    folder = simulate(scenario, tmp_path / "out", stop_at(500_000), None)
    assert 300_000 < Checkpoints(folder).kept() < 800_000
    resume(folder)
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)


def near_its_fidelity(**load):
    """Six milliseconds more on this link leave a pair below 0.8, unless it is purified."""
    hardware = "link.*.*.link_fidelity=0.803", "hardware.coherence_ms=2000", "hardware.link_success=1"
    return network(line(0), *EXACT, *hardware, "protocol.commit=leased", "duration_ms=4000", **load)


MUCH_SLOWER = {(A, B): 6, (B, A): 6}
ONLY_THE_SEQUENCER = pytest.mark.xfail(
    reason="the follower cannot hand an open request over to the sequencer"
)


@pytest.mark.parametrize("ends", [(A, B), pytest.param((B, A), marks=ONLY_THE_SEQUENCER)])
def test_a_request_that_needs_purification_only_on_the_slower_link(ends, tmp_path):
    wanted = Ask(*ends, pairs=10**6, deadline_ms=4000, hold_ms=0.1, min_fidelity=0.8)
    assert_costs_no_more(near_its_fidelity(requests=[(wanted, 0)]), MUCH_SLOWER, tmp_path)


@pytest.mark.parametrize("ends", [(A, B), (B, A)])
def test_new_requests_are_purified_while_the_link_is_slow_and_no_longer(ends, tmp_path):
    clients = [(Ask(*ends, pairs=8, deadline_ms=400, hold_ms=0.1, min_fidelity=0.8), 2)]
    scenario = near_its_fidelity(clients=clients)
    assert_costs_no_more(scenario, MUCH_SLOWER, tmp_path, rel=0.15)
    run = audited(slowing(scenario, MUCH_SLOWER, 0.2), tmp_path)
    assert 400_000 < run.records("a", records.PURIFY)["time"].max() < 2_000_000
    assert run.records("a", records.DELIVER)["time"].max() > 3_900_000


def test_a_site_goes_round_a_link_that_is_much_slower_and_comes_back(tmp_path):
    scenario = busy(
        ["a r1 2", "r1 b 2", "a r2 6", "r2 b 6"], *EXACT, "protocol.commit=confirmed", duration_ms=6000
    )
    extras = {(A, R1): 80, (R1, A): 80}
    assert_costs_no_more(scenario, extras, tmp_path)
    assert late_pairs(slowing(scenario, extras, 0.15), tmp_path) > 0.9 * late_pairs(scenario, tmp_path)


def test_the_ions_bear_ten_microseconds(tmp_path):
    settings = "hardware.disk_ms=0", "duration_ms=30000"
    scenario = with_overrides(load_scenario("examples/hardware/trapped_ions.toml"), settings)
    extras = {ends: 0.01 for link in scenario.links for ends in ((link.a, link.b), (link.b, link.a))}
    assert_costs_no_more(scenario, extras, tmp_path, rel=0.15)
