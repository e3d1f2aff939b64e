"""By default the planner gives what the best setting would, and better hardware costs nothing."""

from pathlib import Path
from runpy import run_path

import pytest
from msgspec.structs import replace
from rigs.planning.lines import line, run

from swapchain.audit.check import audit
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Protocol
from swapchain.sim.simulation import simulate

BENCHMARK = run_path(str(Path(__file__).parents[2] / "benchmarks/default_choices.py"))


def long_chain(min_fidelity, duration_ms=10_000, **protocol):
    """Eight links with one memory on each side, poor swaps, and memories that lose a pair within a few dozen tries."""
    scenario = line(
        [(0.25, 0.25)] * 8, 0.96, duration_ms=duration_ms, protocol=protocol, swap_success=0.5, attempt_ms=0.251,
        coherence_ms=60, fade_ms=10_000, disk_ms=0, clock_error_ms=0,
    )  # fmt: skip
    return replace(
        scenario,
        nodes=tuple(replace(node, memories=1 if node.endpoint else 2) for node in scenario.nodes),
        links=tuple(replace(link, fidelity=0.998) for link in scenario.links),
        demand=(Demand(Ask(0, 8, "measure", 10, 1e6, min_fidelity=min_fidelity), 4),),
    )


_SHARED = pytest.mark.xfail(reason="no rehearsal has other sites in it", raises=AssertionError)


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed", [0, 12, 15, 44, 65, *(pytest.param(seed, marks=_SHARED) for seed in (2, 75))]
)
def test_no_setting_beats_the_default_and_no_improvement_costs_a_tenth(seed):
    verdict = BENCHMARK["trial"](seed)
    assert verdict.forced.share >= 0.9, verdict
    assert verdict.improved.share >= 0.9, verdict


def test_near_its_least_fidelity_a_long_chain_is_as_quick_as_swap_asap(tmp_path):
    asap = run(long_chain(0.84, order="parallel"), tmp_path / "asap").summary.pairs_per_sim_s
    assert asap > 35
    for least in (0.8, 0.84, 0.86):
        assert run(long_chain(least), tmp_path / str(least)).summary.pairs_per_sim_s > 0.9 * asap


@pytest.mark.xfail(reason="it takes timetables, and not a short cut-off", strict=True, raises=AssertionError)
def test_at_the_edge_of_its_fidelity_no_cutoff_beats_the_default(tmp_path):
    def rate(**protocol):
        scenario = line(
            [(0.5, 0.5)] * 8, 0.4, duration_ms=10_000, protocol=protocol | {"purify": "never"}, swap_success=1,
            coherence_ms=300, fade_ms=500, disk_ms=0, clock_error_ms=0,
        )  # fmt: skip
        scenario = replace(
            scenario,
            nodes=tuple(replace(node, memories=2 if node.endpoint else 4) for node in scenario.nodes),
            links=tuple(replace(link, fidelity=0.995) for link in scenario.links),
            demand=(Demand(Ask(0, 8, "measure", 1, 3000, min_fidelity=0.938), 60),),
        )
        return run(scenario, tmp_path / str(len(protocol))).summary.pairs_per_sim_s

    assert rate() > 0.9 * rate(order="parallel", cutoff_ms=1.875)


def test_a_plan_for_key_gives_as_much_as_any_cutoff_and_more_than_a_plan_for_pairs(tmp_path):
    def key(**protocol):
        scenario = line(
            [(0.25, 0.25)] * 3, 0.05, 2, kind="measure", duration_ms=20_000, protocol=protocol, coherence_ms=60,
            fade_ms=10_000, disk_ms=0, clock_error_ms=0,
        )  # fmt: skip
        return run(scenario, tmp_path / str(len(list(tmp_path.iterdir())))).summary.secret_bits_per_sim_s

    for_key = key(objective="secret_key")
    assert for_key > 0.9 * max(key(cutoff_ms=cutoff_ms) for cutoff_ms in (1.5, 3, 6)) > 5
    assert for_key > 2 * key()


def test_only_an_objective_that_is_set_changes_the_digest_that_run_folders_store():
    scenario = long_chain(0.5)
    assert scenario.digest().hex().startswith("2e064964dfedd15e")  # as in 0.5.0
    assert long_chain(0.5, objective="secret_key").digest() != scenario.digest()


@pytest.mark.parametrize("deadline_ms", [12.15, 13, 13.04, 14])
def test_confirmed_pairs_are_not_taken_where_only_lucky_tries_meet_the_deadline(deadline_ms, tmp_path):
    """The usual timetable fits from 12.9 ms on, but only if no link needs a late round and a slot begins at once."""
    scenario = line([(1, 1)] * 3, duration_ms=5100, disk_ms=0.1)
    arrivals = tuple(Arrival(Ask(0, 3, deadline_ms=deadline_ms), 50.05 * i) for i in range(1, 101))
    scenario = replace(scenario, demand=(), arrivals=arrivals, protocol=Protocol(commit="auto"))
    assert (~run(scenario, tmp_path).pairs["void"]).sum() >= 90


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the choice counts requests, and not their pairs"
)
def test_a_few_clients_of_several_pairs_get_what_circuits_would_give(tmp_path):
    def pairs_per_s(scheduler):
        scenario = line(
            [(0.25, 0.25)] * 3, 0.95, duration_ms=500, protocol={"scheduler": scheduler}, swap_success=1,
            attempt_ms=0.251, coherence_ms=1000, fade_ms=10_000, disk_ms=0, clock_error_ms=0,
        )  # fmt: skip
        scenario = replace(
            scenario,
            nodes=tuple(replace(node, memories=2 if node.endpoint else 4) for node in scenario.nodes),
            demand=(Demand(Ask(0, 3, "measure", 10, 1e6), 4),),
        )
        return audit(simulate(scenario, tmp_path / scheduler)).pairs_per_sim_s

    assert pairs_per_s("auto") > 0.9 * pairs_per_s("greedy")
