"""By default the planner gives what the best setting would, and better hardware costs nothing."""

from pathlib import Path
from runpy import run_path

import pytest
from msgspec.structs import replace
from rigs.faults import rig
from rigs.planning.lines import line, run

from swapchain.audit.check import audit
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Protocol
from swapchain.scenario.settings import as_texts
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
    "seed", [0, 12, 15, 44, 65, 75, *(pytest.param(seed, marks=_SHARED) for seed in (2, 1031))]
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
        return run(scenario, tmp_path / str(protocol.get("cutoff_ms"))).summary.pairs_per_sim_s

    assert rate() > 0.9 * max(rate(order="parallel", cutoff_ms=cutoff_ms) for cutoff_ms in (1.3, 1.875))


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


@pytest.mark.parametrize(
    ("hops", "success", "memories", "clients"),
    [(3, 0.95, 2, 4), (3, 0.95, 2, 1), (8, 0.92, 4, 4), (4, 0.69, 4, 4)],
)
def test_a_few_clients_of_several_pairs_get_what_circuits_would_give(
    tmp_path, hops, success, memories, clients
):
    def pairs_per_s(scheduler):
        scenario = line(
            [(0.25, 0.25)] * hops, success, duration_ms=500, protocol={"scheduler": scheduler}, swap_success=1,
            attempt_ms=0.251, coherence_ms=1000, fade_ms=10_000, disk_ms=0, clock_error_ms=0,
        )  # fmt: skip
        scenario = replace(
            scenario,
            nodes=tuple(
                replace(node, memories=memories * (1 if node.endpoint else 2)) for node in scenario.nodes
            ),
            demand=(Demand(Ask(0, hops, "measure", 10, 1e6), clients),),
        )
        return audit(simulate(scenario, tmp_path / scheduler)).pairs_per_sim_s

    assert pairs_per_s("auto") > 0.9 * pairs_per_s("greedy")


@pytest.mark.parametrize("order", ["auto", "parallel", "nested"])
def test_a_circuit_stays_open_and_long_while_its_clients_wait_for_their_verdicts(tmp_path, order):
    """Four clients whose requests end together get as much as forty that never leave the route idle."""

    def pairs_per_s(clients, pairs):
        scenario = line(
            [(0.25, 0.25)] * 8, 0.59, duration_ms=1000, protocol={"order": order, "scheduler": "greedy"},
            swap_success=1, attempt_ms=0.251, coherence_ms=200, fade_ms=10_000, disk_ms=0, clock_error_ms=0,
        )  # fmt: skip
        scenario = replace(
            scenario,
            nodes=tuple(replace(node, memories=2 if node.endpoint else 4) for node in scenario.nodes),
            demand=(Demand(Ask(0, 8, "measure", pairs, 1e6), clients),),
        )
        return audit(simulate(scenario, tmp_path / str(clients))).pairs_per_sim_s

    assert pairs_per_s(4, 10) > 0.9 * pairs_per_s(40, 10)


@pytest.mark.parametrize("memories", [2, 16])
def test_where_the_mean_waits_are_alike_the_default_has_the_shorter_tail(tmp_path, memories):
    """A timetable whose swap fails must be booked again, which a circuit need not."""

    def waits(scheduler):
        keys = {
            "hardware.swap_success": 0.6,
            "hardware.relay_memories": memories,
            "protocol.scheduler": scheduler,
        }
        clients = [(Ask(rig.A, rig.B, "measure"), 0, 0, None, 40)]
        scenario = rig.network(rig.line(1, 5), "duration_ms=15000", *as_texts(keys), clients=clients)
        return run(scenario, tmp_path / scheduler).summary.wait_ms

    default, by_timetable = waits("auto"), waits("calendar")
    assert default.p99 < 0.7 * by_timetable.p99 and default.mean < 1.1 * by_timetable.mean


@pytest.mark.parametrize(("least", "scheduler"), [(0, "auto"), (0.999, "greedy")])
def test_a_route_with_no_pairs_and_no_limit_on_storage_is_planned(tmp_path, least, scheduler):
    """The refusal of a high fidelity also plans the route with no least fidelity at all."""
    keys = {"hardware.link_success": 1e-9, "hardware.fade_ms": 5e7, "hardware.coherence_ms": 1e18}
    keys |= {"protocol.scheduler": scheduler, "protocol.commit": "confirmed"}
    requests = rig.one(min_fidelity=least, hold_ms=1e6, deadline_ms=4e7)
    scenario = rig.network(["a b 3e6 1e6"], *as_texts(keys), requests=requests)
    assert rig.audited(scenario, tmp_path).summary.delivered == 0
