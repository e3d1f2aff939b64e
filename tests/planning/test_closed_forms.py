"""With the default protocol, textbook networks give the rates that their closed forms say: no less, and no more."""

from itertools import pairwise

import pytest
from msgspec.structs import replace
from rigs.planning.lines import MEASURE, line, offer, run

from swapchain.formats.scenario_model import Ask, Demand
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate

BARE = {"clock_error_ms": 0, "disk_ms": 0, "fade_ms": 1e5, "coherence_ms": 1e18, "swap_success": 1}
PAIRS = 4000  # so that a count's standard error is under 2%


def saturated(delays, success, per_ms, memories=1, **hardware):
    """A line with so many memories for each side of a link, which runs for about `PAIRS` pairs at the given rate."""
    scenario = line(
        [(each, each) for each in delays], success, protocol={"commit": "confirmed"}, **BARE | hardware
    )
    measured_ms = PAIRS / per_ms
    return replace(
        scenario,
        nodes=tuple(
            replace(node, memories=memories * (1 if node.endpoint else 2)) for node in scenario.nodes
        ),
        warmup_ms=round(measured_ms / 4),
        duration_ms=round(1.25 * measured_ms),
        demand=(Demand(Ask(0, len(delays), "measure", pairs=100, deadline_ms=1e7), 4),),
    )


def check(scenario, per_ms, folder):
    assert run(scenario, folder).summary.pairs_per_sim_s == pytest.approx(1000 * per_ms, rel=0.06)
    planned = estimate(Network(scenario), offer(scenario, MEASURE, 400))
    assert planned.rate == pytest.approx(per_ms / 1000, rel=0.08)


@pytest.mark.parametrize("success", [0.2, 0.35, 0.96])
@pytest.mark.parametrize(("tick", "period"), [(0, 0.25), (0.125, 0.25), (0.25, 0.25), (0.249, 0.498)])
def test_each_memory_of_a_link_tries_as_soon_as_its_herald_is_in(success, tick, period, tmp_path):
    per_ms = 2 * success / period
    check(saturated([0.25], success, per_ms, memories=2, attempt_ms=tick), per_ms, tmp_path)


@pytest.mark.parametrize(("success", "swap"), [(0.25, 1), (0.5, 0.75), (0.9, 0.5)])
@pytest.mark.parametrize(
    ("delays", "tick"), [((0.5, 0.5), 0), ((0.5, 0.5), 0.5), ((0, 0), 0.5), ((0.5, 0.2), 0.5)]
)
def test_two_links_try_again_at_the_tick_after_their_swap(success, swap, delays, tick, tmp_path):
    per_ms = swap * success * (2 - success) / (3 - 2 * success) / 0.5
    check(saturated(delays, success, per_ms, swap_success=swap, attempt_ms=tick), per_ms, tmp_path)


@pytest.mark.xfail(
    reason="bookings are rounded outwards, and allow for retries", strict=True, raises=AssertionError
)
def test_timetables_keep_one_memory_busy(tmp_path):
    scenario = saturated([0.25], 0.96, 20)
    scenario = replace(scenario, protocol=replace(scenario.protocol, scheduler="calendar"))
    assert run(scenario, tmp_path).summary.pairs_per_sim_s > 0.9 * 1000 * 0.96 / 0.25


@pytest.mark.parametrize("success", [0.3, 0.9])
def test_an_emitter_is_free_for_the_tick_at_which_its_herald_comes(success, tmp_path):
    per_ms = success / 0.25
    check(saturated([0.25], success, per_ms, memories=3, emitters=1, attempt_ms=0.25), per_ms, tmp_path)


@pytest.mark.parametrize("success", [0.3, 0.5, 0.9])
def test_clock_error_costs_one_tick_after_a_success_and_none_after_a_failure(success, tmp_path):
    """The side whose clock is ahead has its herald just after the next tick."""
    per_ms = success / (1 + success)
    check(saturated([1], success, per_ms, attempt_ms=1, clock_error_ms=0.1), per_ms, tmp_path)


def test_a_short_link_gains_steadily_with_its_chance_though_heralds_overtake_their_loads(tmp_path):
    def rate(success):
        scenario = saturated([0.02], success, 40, memories=4, clock_error_ms=0.1)
        return run(scenario, tmp_path / str(success)).summary.pairs_per_sim_s

    rates = [rate(success) for success in (0.1, 0.2, 0.39, 0.41, 0.7)]
    assert all(better > 0.95 * worse for worse, better in pairwise(rates))
    # At worst a success keeps its memory for a delay and two clock errors.
    assert rates[1] > 1000 * 4 / (0.02 / 0.2 + 0.2)
