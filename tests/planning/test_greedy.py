"""The scheduler that books nothing."""

import pytest
from lines import line, offer, run

from swapchain.formats import records
from swapchain.protocol.scheduling.congestion import CongestionWindow
from swapchain.scenario.load import load_scenario

GREEDY = {"scheduler": "greedy", "commit": "leased"}


def test_links_start_as_the_booking_passes_and_try_until_the_fade_bound():
    plan = offer(line([(2, 1), (3, 1), (4, 1), (1, 1)], protocol=GREEDY)).plans[0]
    assert plan.table.loads == (0, 3000, 7000, 8000)
    assert 0 <= plan.slack < 1000 + max(tries.period for tries in plan.table.tries)
    assert all(tries.rounds > 5 and tries.width == 1 for tries in plan.table.tries)


def test_links_start_aligned_where_a_round_trip_outlasts_the_memory():
    assert offer(line([(7, 7)] * 4, protocol=GREEDY)).plans[0].table.loads == (0, 0, 0, 0)


def test_a_pair_opens_as_soon_as_both_ends_have_heard(tmp_path):
    pairs = run(line([(2, 2)] * 3, success=1.0, clients=1, protocol=GREEDY), tmp_path).pairs
    assert len(pairs) > 5
    assert (pairs["opened"] - pairs["loaded"]).max() < 13_000  # a round trip; the lease lasts 48 ms


def test_the_window_shrinks_only_when_links_fail_more_than_planned():
    plan = offer(line([(2, 2)] * 3, protocol=GREEDY)).plans[0]

    def size_after(cause):
        window = CongestionWindow(16)
        for chain in range(200):
            window.enter(chain, plan)
            window.leave(chain, cause)
        size = 0
        while not window.full():
            window.enter(size := size + 1, plan)
        return size

    assert [size_after(cause) for cause in (0, records.SWAP_FAILED, records.LINK_FAILED)] == [32, 32, 1]


def test_a_crowd_does_not_choke_it(tmp_path):
    scenario = load_scenario("crowd300", ["protocol.scheduler=greedy", "duration_ms=2500", "warmup_ms=500"])
    summary = run(scenario, tmp_path).summary
    assert summary.delivered_per_sim_s > 800  # with no window, about 20
    assert summary.expired == summary.pairs_one_sided == 0


@pytest.mark.parametrize("name", ["crash8", "amnesia"])
def test_it_keeps_the_promises_under_faults(name, tmp_path):
    summary = run(load_scenario(name, ["protocol.scheduler=greedy", "channel.loss=0.01"]), tmp_path).summary
    assert summary.faults_fired
    assert summary.delivered
