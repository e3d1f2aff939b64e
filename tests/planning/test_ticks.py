"""`attempt_ms`, and delays of 0."""

import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.planning.lines import ORDERS, line, offer, run

from swapchain.audit.traces import read_chunks
from swapchain.formats import records
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Ask, Demand
from swapchain.scenario.write import write_scenario

INSTANT = {"clock_error_ms": 0, "disk_ms": 0}


def timetabled(delays, order="auto", **settings):
    return line(delays, protocol={"scheduler": "calendar", "order": order}, **settings)


def load_times(path):
    folder = RunFolder(path)
    traces = [folder.trace(node) for node in range(len(folder.scenario().nodes))]
    rows = np.concatenate([chunk.copy() for trace in traces for _, chunk in read_chunks(trace)])
    return rows["time"][rows["kind"] == records.LOAD]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("clock_error_ms", [0, 0.05])
def test_tries_start_only_on_ticks(order, clock_error_ms, tmp_path):
    delays = [(0.3, 1.1), (0.2, 0.2), (1.6, 0.4), (0.7, 0.7)]
    scenario = timetabled(delays, order, success=0.5, attempt_ms=0.7, clock_error_ms=clock_error_ms)
    assert run(scenario, tmp_path).summary.delivered > 50
    off_tick = (load_times(tmp_path) + 350) % 700 - 350
    assert abs(off_tick).max() <= 1000 * clock_error_ms


@pytest.mark.parametrize(("delay", "period"), [(0, 1000), (0.4, 1000), (1, 1000), (1.001, 2000)])
def test_a_link_tries_again_on_the_first_tick_at_which_its_heralds_are_in(delay, period, tmp_path):
    scenario = timetabled([(delay, delay)], success=0.2, memories=1, clients=1, attempt_ms=1, **INSTANT)
    assert offer(scenario).plans[0].table.tries[0].period == period
    assert run(scenario, tmp_path).summary.delivered > 20


def test_a_sequential_link_loads_on_a_later_tick_than_the_one_before():
    scenario = timetabled([(0, 0)] * 4, "sequential", success=1.0, attempt_ms=1, **INSTANT)
    assert offer(scenario).plans[0].table.loads == (0, 1000, 2000, 3000)


def test_a_memory_makes_one_try_a_tick_even_if_that_takes_no_time(tmp_path):
    scenario = timetabled(
        [(0, 0)] * 2, success=1.0, memories=2, clients=16, attempt_ms=1, swap_success=1, **INSTANT
    )
    assert 590 <= run(scenario, tmp_path).summary.delivered <= 600 + 16


def circuit_pairs(folder, delays, kind, success, **hardware):
    protocol = {"scheduler": "greedy"}
    scenario = line(delays, success, memories=4, duration_ms=200, protocol=protocol, **hardware)
    demand = (Demand(Ask(0, len(delays), kind, pairs=100, deadline_ms=500), 8),)
    return run(replace(scenario, demand=demand), folder).summary.pairs_per_sim_s


@pytest.mark.parametrize("clock_error_ms", [0, 0.001])
def test_ticks_of_a_microsecond_cost_a_circuit_nothing(clock_error_ms, tmp_path):
    link = [(0.5, 0.5)], "measure", 0.9
    ticked = circuit_pairs(tmp_path / "a", *link, attempt_ms=0.001, clock_error_ms=clock_error_ms)
    assert ticked == pytest.approx(
        circuit_pairs(tmp_path / "b", *link, clock_error_ms=clock_error_ms), rel=0.1
    )


def test_sure_links_whose_heralds_are_due_at_a_tick_keep_in_step(tmp_path):
    sure, unsure = (
        circuit_pairs(tmp_path / str(success), [(0.3, 0.3)] * 4, "keep", success, attempt_ms=0.25)
        for success in (1.0, 0.8)
    )
    assert sure > unsure > 0


@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize("delays", [[(0, 0)] * 3, [(0, 1), (0, 0), (0.5, 0)]])
def test_with_delays_of_0_a_run_ends_and_repeats_exactly(kind, delays, tmp_path):
    scenario = timetabled(delays, kind=kind, clients=2, duration_ms=60 if any(delays[0]) else 5, **INSTANT)
    for name in "ab":
        assert run(scenario, tmp_path / name).summary.delivered > 5
    for node in range(4):
        first, second = (RunFolder(tmp_path / name).trace(node).read_bytes() for name in "ab")
        assert first == second


def test_with_delays_of_0_no_half_waits(tmp_path):
    scenario = timetabled([(0, 0)] * 3, success=1.0, coherence_ms=10, attempt_ms=1, **INSTANT)
    pairs = run(replace(scenario, duration_ms=50), tmp_path).pairs
    fresh = (1 + 3 * ((4 * 0.99 - 1) / 3) ** 3) / 4
    assert len(pairs) > 50 and np.allclose(pairs["fidelity"], fresh, atol=1e-5)


@pytest.mark.parametrize("command", ["run", "up"])
def test_real_processes_refuse_a_delay_of_0(command, tmp_path):
    write_scenario(timetabled([(1, 1), (1, 0)]), tmp_path / "lab")
    program = [sys.executable, "-c", "from swapchain.cli.main import main; main()"]
    result = subprocess.run(
        [*program, command, "lab", "--out", "out"], cwd=tmp_path, capture_output=True, text=True
    )
    assert result.returncode == 2 and "between 'n01' and 'n02' has a delay of 0" in result.stderr
    assert not (tmp_path / "out").exists()
