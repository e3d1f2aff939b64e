"""Races that users of other simulators have reported."""

import pytest
from rigs.faults.rig import SURE, A, B, C, D, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask


def test_a_late_result_does_not_land_on_the_next_pair_in_its_memory(tmp_path):
    """QuantumSavory.jl issue 303."""
    settings = (*SURE, "hardware.endpoint_memories=1", "protocol.commit=leased")
    calm = audited(network(line(1), *settings, requests=one()), tmp_path)
    decided = calm.records("r1", records.DECIDE)[0]
    late = 0
    for by_ms in range(55, 75, 2):
        links = '[["a", "r1"], ["r1", "b"]]'
        slow = (
            f'at_ms = {decided["time"] / 1000}, do = "slow", links = {links}, by_ms = {by_ms}, for_ms = 0.001'
        )
        run = audited(network(line(1), *settings, requests=one(), faults=[slow]), tmp_path)
        arrives = decided["time"] + 2000 + 1000 * by_ms
        loaded, opened = run.records("a", records.LOAD)[1], run.records("a", records.OPEN)
        late += loaded["time"] < arrives < opened["time"][0]
        assert opened["id"].tolist() == [loaded["id"]] != [decided["id"]]
    assert late  # some result did come while the memory held the next chain's half


def test_neighbours_swap_at_the_same_instant(tmp_path):
    """QuantumSavory.jl issue 448."""
    run = audited(network(line(3), *SURE, "protocol.order=parallel", requests=one()), tmp_path)
    assert len({int(run.records(relay, records.SWAP)["time"][0]) for relay in ("r1", "r2", "r3")}) == 1
    assert run.summary.delivered == 1


def test_a_swap_that_has_waited_too_long_is_not_made(tmp_path):
    """QuantumSavory.jl pull request 390."""
    settings = (*SURE, "protocol.order=nested")
    due = audited(network(line(3), *settings, requests=one()), tmp_path).records("r2", records.SWAP)[0]
    pause = f'at_ms = {due["time"] / 1000 - 0.1}, do = "pause", nodes = ["r2"], for_ms = 60'
    run = audited(network(line(3), *settings, requests=one(), faults=[pause]), tmp_path)
    assert records.TOO_LATE in run.records("r2", records.ABORT)["c"]
    assert due["id"] not in run.records("r2", records.SWAP)["id"]
    assert run.summary.delivered == 1


def test_reservations_round_a_ring_do_not_deadlock(tmp_path):
    """QuISP issue 55. Every route needs all the memories of two relays, and shares each with another route."""
    on_timer = ["r1 r2 1", "r2 r3 1", "r3 r4 1", "r4 r1 1", "a r1 1", "b r2 1", "c r3 1", "d r4 1"]
    clients = [(Ask(site, (site + 1) % 4), 1) for site in range(4)]
    settings = (*SURE, "hardware.relay_memories=2", "duration_ms=3000")
    summary = audited(network(on_timer, *settings, clients=clients), tmp_path).summary
    assert summary.delivered > 20 and summary.starved_clients == 0


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_partners_agree_across_a_dumbbell(tmp_path, scheduler):
    """QuISP issue 483."""
    dumbbell = ["a r1 1", "b r1 2", "r1 r2 3 1", "r2 c 1", "r2 d 2"]
    clients = [(Ask(*ends), 3) for ends in ((A, C), (B, D), (D, A), (C, B))]
    run = audited(network(dumbbell, f"protocol.scheduler={scheduler}", clients=clients), tmp_path)
    assert {tuple(ends) for ends in run.tables.pairs["ends"].tolist()} == {(A, C), (B, D), (A, D), (B, C)}
    assert run.summary.pairs_one_sided == 0
