"""What the calendar and the booking queue make of the hardware. All rates are in simulated time."""

import pytest
from rigs.faults.rig import SURE, A, B, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask
from swapchain.scenario.load import PACKAGED, load_scenario

FAST_LINK = (
    "hardware.link_success=0.199", "hardware.endpoint_memories=100", "hardware.clock_error_ms=0", "hardware.disk_ms=0",
)  # fmt: skip


def aborts(run, cause):
    names = [node.name for node in run.folder.scenario().nodes]
    return sum((run.records(name, records.ABORT)["c"] == cause).sum() for name in names)


def test_late_rounds_save_chains_that_load_one_try_at_first(tmp_path):
    run = audited(network(line(5, 1), "hardware.swap_success=1", clients=[(Ask(A, B), 8)]), tmp_path)
    pairs = run.summary.pairs_delivered
    assert aborts(run, records.LINK_FAILED) < pairs / 50  # with one try a link, nearly half would fail
    assert len(run.records("r3", records.LOAD)) < 2 * 1.4 * pairs
    assert run.summary.pairs_one_sided == 0


@pytest.mark.parametrize("commit", ["leased", "confirmed"])
@pytest.mark.parametrize("deadline_ms", [27, 30, 33, 36])
def test_no_late_round_runs_into_a_deadline(commit, deadline_ms, tmp_path):
    """The commit takes far longer to one end, so a late pair could open at the other only."""
    settings = "hardware.link_success=0.4", f"protocol.commit={commit}", "duration_ms=2000"
    ask = Ask(A, B, deadline_ms=deadline_ms)
    run = audited(network(["a r1 1 1", "r1 r2 1 1", "r2 b 4 1"], *settings, clients=[(ask, 2)]), tmp_path)
    assert run.summary.pairs_one_sided == 0


@pytest.mark.parametrize(("memories", "failures_per_pair"), [(16, 0.25), (4, 0.8)])
def test_late_rounds_do_not_congest_a_full_relay(memories, failures_per_pair, tmp_path):
    settings = ["duration_ms=1500", "warmup_ms=500", f"hardware.relay_memories={memories}"]
    run = audited(load_scenario(PACKAGED / "crowd300", settings), tmp_path)
    assert aborts(run, records.LINK_FAILED) < failures_per_pair * run.summary.pairs_delivered


def test_one_request_can_use_all_of_many_memories(tmp_path):
    clients = [(Ask(A, B, kind="measure", pairs=1000), 1)]
    run = audited(
        network(["a b 0.096"], *FAST_LINK, "duration_ms=60", "protocol.scheduler=calendar", clients=clients),
        tmp_path,
    )
    ideal_ms = 1000 * 0.096 / (100 * 0.199)
    assert run.summary.wait_ms.p50 < ideal_ms / 0.8
    assert run.tables.requests["wait"][0] / 1000 < ideal_ms / 0.8  # the first, with nothing learnt yet


def test_a_large_request_leaves_room_for_small_ones(tmp_path):
    waits = []
    for large in ([], one(pairs=1000)):
        requests = large + [(Ask(A, B), at_ms) for at_ms in range(100, 400, 20)]
        run = audited(network(line(1), requests=requests), tmp_path)
        assert run.summary.delivered == len(requests)
        waits.append(sorted(run.tables.requests["wait"])[7])
    assert waits[1] < 3 * waits[0]


@pytest.mark.parametrize(
    ("delay", "clock_error"), [(2, 0.1), (0.005, 3)], ids=["long links", "links of microseconds"]
)
def test_sites_with_far_more_memories_than_their_relay_are_seldom_declined(delay, clock_error, tmp_path):
    settings = (
        "hardware.relay_memories=3",
        "hardware.endpoint_memories=200",
        f"hardware.clock_error_ms={clock_error}",
    )
    run = audited(network(line(1, delay), *settings, clients=[(Ask(A, B), 100)]), tmp_path)
    assert run.summary.delivered > 100
    assert aborts(run, records.DECLINED) < 2 * run.summary.delivered


@pytest.mark.parametrize(("relays", "memories"), [(5, 4), (2, 2)])
def test_two_ends_that_are_short_of_memories_do_not_book_against_each_other(relays, memories, tmp_path):
    settings = f"hardware.endpoint_memories={memories}", "duration_ms=4000", "warmup_ms=1000"
    one_way, two_ways = (
        audited(network(line(relays), *settings, clients=clients), tmp_path).summary.delivered_per_sim_s
        for clients in ([(Ask(A, B), 24)], [(Ask(A, B), 12), (Ask(B, A), 12)])
    )
    assert two_ways > 0.85 * one_way


@pytest.mark.parametrize("at_ms", range(121, 131, 2))
def test_a_restarted_end_takes_no_gap_that_lies_before_its_old_leases_end(at_ms, tmp_path):
    kill = f'at_ms = {at_ms}, do = "kill", nodes = ["a"], for_ms = 1'
    run = audited(network(line(1), *SURE, requests=one(100, pairs=200), faults=[kill]), tmp_path)
    assert aborts(run, records.DECLINED) > 0 and run.summary.pairs_delivered == 200
