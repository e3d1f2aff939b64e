"""`swapchain plan`, and the ceiling behind it."""

import re

import pytest
from rigs.faults import rig
from rigs.planning.lines import line, run
from typer.testing import CliRunner

from swapchain.cli.main import app
from swapchain.errors import BadInput
from swapchain.planning.capacity.ceiling import ceiling
from swapchain.planning.capacity.demand import demand_classes
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario


def plan(command):
    result = CliRunner().invoke(app, ["plan", *command.split()], catch_exceptions=False)
    assert result.exit_code == 0
    return " ".join(result.output.split())


@pytest.mark.parametrize(
    ("command", "text"),
    [
        ("skew12 west east", "west to east: leased It cannot be confirmed as well"),
        ("skew12 WEST East", "12 hops, 44.0 ms out, 12.0 ms back"),
        ("skew12 west east --set hardware.fade_ms=80", "west to east: confirmed"),
        (
            "skew12 west east --set hardware.fade_ms=80 --set protocol.commit=leased",
            "A confirm would fit, but",
        ),
        (
            "skew12 west east --set protocol.commit=confirmed",
            "49.0 ms are available. A measure request would be",
        ),
        ("skew12 west east --set protocol.scheduler=greedy", "every route has a circuit"),
        ("crowd300 --set protocol.scheduler=auto --set hardware.swap_success=0.2", "by circuit"),
        ("skew12 west east --kind measure", "west to east: measured"),
        ("skew12 west east --min-fidelity 0.95", "Refused as low_fidelity"),
        ("skew12", "100% of the demand can be served"),
        ("skew12 --set hardware.fade_ms=30", "0% of the demand can be served"),
        ("crowd300", "Bottleneck Role Memories"),
        ("crowd300 --set protocol.scheduler=greedy", "Ceiling: "),
        ("crowd300 --set hardware.link_success=1e-5 --set load.deadline_ms=1e9", "Ceiling: "),
        ("crowd300 --set hardware.link_success=1e-9", "refused: too_far"),
        ("skew12 --set hardware.link_success=1e-100", "skew12: 0% of the demand can be served"),
        ("skew12 west east --set hardware.link_success=1e-100", "Refused as too_far: a pair takes"),
        ("skew12 west east --set load.deadline_ms=20", "Refused as too_far: a pair takes at least"),
    ],
)
def test_it_says(command, text):
    assert text in plan(command)


def test_a_miss_by_a_hair_is_not_printed_as_two_equal_figures():
    text = plan("skew12 west east --set hardware.fade_ms=46.8")
    assert "needs a memory to last 45.801 ms, and 45.800 ms are available" in text
    assert "Spare -0.001" in text
    nearly = plan("skew12 west east --min-fidelity 0.99")
    best = re.search(r"gives fidelity ([\d.]+)", nearly)[1]
    for asked in (f"{float(best) + step * 1e-5:.5f}" for step in range(-5, 6)):
        if figures := re.search(
            r"fidelity ([\d.]+), .* than (\d\.\d+)", plan(f"skew12 west east --min-fidelity {asked}")
        ):
            assert float(figures[1]) < float(figures[2]) == float(asked)


def test_each_end_accounts_for_the_whole_lifetime_of_its_memory():
    budget = plan("skew12 west east").partition("Where the 50 ms go")[2]
    times = [float(time) for time in re.findall(r"-?\d+\.\d", budget)]
    # The slower lease crosses the route in 44 ms, and the other in 12.
    assert times[:2] == [0, 0] and sum(times[2:4]) == pytest.approx(44 + 12 + 0.4)
    assert times[2] + times[4] == pytest.approx(44 + 0.2)
    assert [sum(times[0::2]), sum(times[1::2])] == pytest.approx([50, 50])


@pytest.mark.parametrize(
    ("command", "text"),
    [
        ("skew12 wset east", "did you mean 'west'"),
        ("skew12 r01 east", "a relay, not a site"),
        ("skew12 west west", "the same site"),
        ("skew12 west", "two sites or none"),
        ("skew12 --kind measure", "need the sites A and B"),
    ],
)
def test_bad_input(command, text):
    with pytest.raises(BadInput, match=text):
        plan(command)


def ceiling_of(scenario):
    planner = Planner(Network(scenario))
    return ceiling(planner, demand_classes(planner))


@pytest.mark.parametrize("scheduler", ["auto", "calendar"])
def test_the_ceiling_of_one_relay_is_its_memory_time_over_a_pairs(scheduler):
    protocol = {"scheduler": scheduler}
    found = ceiling_of(
        line([(5, 5)] * 2, 1.0, 4, 10_000, "measure", protocol=protocol, swap_success=0.5, clock_error_ms=0)
    )
    assert found.rate == pytest.approx(4 / 0.010 * 0.5)  # two halves of 5 ms each, and every other swap fails
    assert found.use == pytest.approx([0.25, 1, 0.25])
    assert found.worth == pytest.approx([0, 50, 0])


@pytest.mark.parametrize("clients", [2, 100])
def test_a_run_stays_under_the_ceiling_and_not_far(clients, tmp_path):
    scenario = line([(2, 4), (3, 1), (5, 5)], memories=4, clients=clients, duration_ms=3000)
    assert 0.3 < run(scenario, tmp_path).summary.delivered_per_sim_s / ceiling_of(scenario).rate < 1


def test_the_ceiling_allows_for_what_pooling_gains_at_a_switch(tmp_path):
    keys = "relay_memories=4 endpoint_memories=1 link_success=0.1 attempt_ms=1 clock_error_ms=0 disk_ms=0 fade_ms=1000"
    clients = [(rig.Ask(a, b, hold_ms=0), 4) for a in range(4) for b in range(a)]
    scenario = rig.network(
        [f"{site} r1 0" for site in "abcd"],
        *(f"hardware.{key}" for key in keys.split()),
        "duration_ms=20000",
        clients=clients,
    )
    assert 0.75 < run(scenario, tmp_path).summary.delivered_per_sim_s / ceiling_of(scenario).rate < 1


def test_a_slow_disk_elsewhere_does_not_lower_the_ceiling(tmp_path):
    scenario = rig.network(
        [*rig.line(2), "c r1 1"],
        "node.c.disk_ms=50",
        "duration_ms=2000",
        clients=[(rig.Ask(rig.A, rig.B), 3)],
    )
    assert 0.3 < run(scenario, tmp_path).summary.delivered_per_sim_s / ceiling_of(scenario).rate < 1


def test_nor_does_the_worst_that_jitter_can_do(tmp_path):
    scenario = rig.network(
        rig.line(7),
        "channel.jitter_ms=10",
        "duration_ms=20000",
        clients=[(rig.Ask(rig.A, rig.B, kind="measure"), 1)],
    )
    assert 0.3 < run(scenario, tmp_path).summary.delivered_per_sim_s / ceiling_of(scenario).rate < 1


def test_a_run_with_short_deadlines_serves_no_larger_share_than_the_plan_allows(tmp_path):
    keys = "hardware.relay_memories=2", "hardware.link_success=0.2", "duration_ms=4000"
    scenario = rig.network(rig.line(2), *keys, clients=[(rig.Ask(rig.A, rig.B, deadline_ms=150), 8)])
    summary = run(scenario, tmp_path).summary
    assert summary.delivered / summary.submitted <= ceiling_of(scenario).served / 8


def test_requests_that_need_some_luck_count_by_their_chance(tmp_path):
    """Fifty pairs take nine tenths of the deadline on average."""
    keys = "hardware.relay_memories=2", "hardware.link_success=0.2", "duration_ms=60000"
    ask = rig.Ask(rig.A, rig.B, pairs=50, deadline_ms=1100)
    scenario = rig.network(rig.line(2), *keys, clients=[(ask, 1)])
    summary = run(scenario, tmp_path).summary
    assert 0.5 < summary.delivered / summary.submitted <= ceiling_of(scenario).served


@pytest.mark.parametrize(
    ("memories", "pairs", "deadline_ms", "served"),
    [
        (32, 50, 60, False),
        (32, 50, 90, True),
        (32, 200, 150, False),
        (32, 200, 200, True),
        (8, 50, 120, False),
    ],
)
def test_a_request_for_more_pairs_than_an_end_holds_waits_for_its_memories(
    tmp_path, memories, pairs, deadline_ms, served
):
    keys = f"hardware.endpoint_memories={memories}", f"load.pairs={pairs}", f"load.deadline_ms={deadline_ms}"
    scenario = load_scenario("line8", [*keys, "demand.*.*.clients=1", "duration_ms=2000", "warmup_ms=0"])
    assert bool(run(scenario, tmp_path).summary.delivered) == served
    assert ceiling_of(scenario).served == pytest.approx(float(served), abs=0.01)


def test_the_ceiling_is_called_an_estimate():
    assert re.search(r"Ceiling: [\d,.]+ requests per simulated second, by estimate", plan("crowd300"))


def test_demand_that_has_routes_but_would_starve_is_not_called_served():
    text = plan("crowd300 --set hardware.swap_success=0.5 --set hardware.link_success=0.01")
    assert float(re.search(r"an estimated ([\d.]+)% of the demand can be served", text)[1]) < 30
    assert "has a route, but the memories cannot give" in text


def test_a_circuit_and_a_timetable_show_like_figures():
    for scheduler in ("calendar", "greedy"):
        text = plan(f"skew12 west east --kind measure --set protocol.scheduler={scheduler}")
        assert re.search(r"Estimate [\d,.]+ pairs a second, at a mean fidelity of 0\.\d+", text)


def test_the_ceiling_says_when_its_time_is_up():
    planner = Planner(Network(load_scenario("crowd300")))
    hurried, whole = (ceiling(planner, demand_classes(planner), seconds) for seconds in (0, 1000))
    assert not hurried.settled and whole.settled and 0 < hurried.rate < whole.rate
