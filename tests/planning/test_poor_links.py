"""Links that need thousands or millions of tries, and memories that last for seconds."""

import re

import pytest
from rigs.planning.lines import KEEP, run

from swapchain.audit.check import audit
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Protocol, Scenario
from swapchain.planning.deadlines import offer_for
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

with_circuits = pytest.mark.parametrize("scheduler", ["auto", "greedy"])


def lone_client(hops, delay_ms, success, scheduler, duration_ms, **hardware):
    """One memory for each side of a link."""
    return Scenario(
        tuple(Node(f"n{i}", i in (0, hops), 1 if i in (0, hops) else 2) for i in range(hops + 1)),
        tuple(Link(i, i + 1, delay_ms, delay_ms, success, 0.99) for i in range(hops)),
        duration_ms=duration_ms,
        hardware=Hardware(fade_ms=1000, **hardware),
        protocol=Protocol(commit="auto", scheduler=scheduler),
        demand=(Demand(Ask(0, hops, deadline_ms=1e6), 1),),
    )


@with_circuits
def test_clock_error_does_not_slow_rare_successes(scheduler, tmp_path):
    """Two links take 3 / 2p tries of 0.01 ms, which is 150 ms. The clocks may be 0.2 ms apart."""
    tables = run(lone_client(2, 0.01, 1e-4, scheduler, 60_000), tmp_path)
    assert 5.2 < tables.summary.delivered_per_sim_s < 6.7
    assert tables.pairs["fidelity"].min() > 0.5


@with_circuits
def test_millions_of_failed_tries_cost_next_to_nothing(scheduler, tmp_path):
    """A pair takes 8 million tries, or 42 seconds."""
    scenario = lone_client(1, 0.005, 1.2e-7, scheduler, 8e6, clock_error_ms=0, disk_ms=0, coherence_ms=500)
    steps = []  # the simulator skips the stretches of time in which no node has an event
    summary = audit(simulate(scenario, tmp_path, lambda now, delivered: steps.append(now)), workers=1)
    assert summary.exit_status == 0
    assert 150 < summary.delivered < 235
    assert max(summary.records_audited, len(steps)) < 100 * summary.delivered


@pytest.mark.parametrize("scheduler", ["auto", "calendar", "greedy"])
@pytest.mark.parametrize(("hops", "success"), [(1, 1e-100), (1, 1e-16), (3, 1e-100), (2, 5e-324), (6, 1e-10)])
def test_a_hopeless_route_is_refused_once(hops, success, scheduler, tmp_path):
    summary = run(lone_client(hops, 1, success, scheduler, 1000), tmp_path).summary
    assert (summary.submitted, summary.reasons) == (1, {"too_far": 1})
    mean_ms = float(re.search(r"a pair takes about (\S+) ms or more", summary.refusal_notes["too_far"])[1])
    assert mean_ms > 1e12
    assert hops > 1 or 0.5 < mean_ms * success < 30


@pytest.mark.parametrize("scheduler", ["auto", "calendar", "greedy"])
def test_a_long_shot_is_not_refused(scheduler):
    """A try takes 1 ms, so a pair comes in the first 10 s about once in 10,000 times."""
    network = Network(lone_client(1, 1, 1e-8, scheduler, 1000))
    assert offer_for(Planner(network), 0, 1, KEEP, 10_000_000).plans


def test_memories_that_last_longer_give_no_fewer_pairs(tmp_path):
    poor = ["protocol.scheduler=greedy", "hardware.link_success=0.1", "duration_ms=2000", "warmup_ms=500"]
    short, long = (
        run(load_scenario("line8", [*poor, f"hardware.fade_ms={fade}"]), tmp_path / str(fade)).summary
        for fade in (50, 5000)
    )
    assert long.delivered_per_sim_s > 0.97 * short.delivered_per_sim_s > 250
    assert long.starved_clients == 0
