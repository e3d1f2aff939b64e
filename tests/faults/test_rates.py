"""Demand as a rate: Poisson arrivals, through crashes, overload and checkpoints."""

import numpy as np
import pytest
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.faults.rig import A, B, audited, line, network
from scipy import stats

from swapchain.audit.context import RunContext
from swapchain.formats import records
from swapchain.formats.scenario_model import Ask
from swapchain.runtime.poisson import NANOS, next_arrival, stream_of
from swapchain.runtime.workload import clients_by_site, state_cells
from swapchain.sim.simulation import resume, simulate

EXACT = "hardware.clock_error_ms=0"


def rate(per_s, start_ms=0, stop_ms=None, ask=Ask(A, B)):  # noqa: B008
    return ask, 0, start_ms, stop_ms, per_s


def times(stream, per_s, count):
    found = [0]
    for _ in range(count):
        found.append(next_arrival(stream, per_s, found[-1]))
    return np.array(found[1:])


@pytest.mark.parametrize("per_s", [0.01, 50, 100_000])
def test_gaps_are_exponential_and_independent(per_s):
    gaps, others = (np.diff(times(stream_of(1, row), per_s, 20_000)) * per_s / 1e9 for row in (0, 1))
    assert stats.kstest(gaps, "expon").pvalue > 0.001
    assert abs(np.corrcoef(gaps[1:], gaps[:-1])[0, 1]) < 0.03 and abs(np.corrcoef(gaps, others)[0, 1]) < 0.03


def test_a_rate_varies_by_rows_beside_clients_and_a_trace(tmp_path):
    rows = [rate(100, 0, 1000), rate(400, 1000, 1500), rate(1e-300), rate(50, 5000), (Ask(B, A), 1)]
    run = audited(network(line(1), "duration_ms=2000", clients=rows, requests=[(Ask(B, A), 7)]), tmp_path)
    requests = run.tables.requests
    counts = np.histogram(requests["submitted"][requests["src"] == A], [0, 1e6, 1.5e6, 1e9])[0]
    assert 70 < counts[0] < 130 and 155 < counts[1] < 245 and counts[2] == 0
    assert run.summary.delivered == run.summary.submitted and run.summary.starved_clients == 0


@pytest.mark.parametrize("fault", ['do="kill"', 'do="wipe"', 'do="kill", when="mid_sync"', 'do="pause"'])
def test_a_crash_of_the_site_loses_no_arrival_and_repeats_none(tmp_path, fault):
    faults = [f'at_ms={at}, {fault}, nodes=["a"], for_ms=100' for at in (100, 450)]
    run = audited(network(line(2), EXACT, clients=[rate(300)], faults=faults), tmp_path)
    expected = np.count_nonzero(times(stream_of(1, 0), 300, 1000) < 500_000 * NANOS)
    assert run.summary.delivered == run.summary.submitted == expected
    assert "pause" in fault or len(run.records("a", records.SUBMIT)) > expected  # some were sent again


def test_the_auditor_knows_what_an_arrival_asked_for(tmp_path):
    rows = [(Ask(A, B, deadline_ms=100), 2), rate(50, ask=Ask(A, B, deadline_ms=200))]
    run = audited(network(line(1), clients=rows, requests=[(Ask(A, B, deadline_ms=300), 0)]), tmp_path)
    clients = np.unique([*run.tables.requests["client"], records.OUTSIDE])
    timeouts = RunContext(run.folder).timeouts(clients) // 1000
    assert timeouts[[0, 1, 3, 4]].tolist() == [200, 300, 100, 100] and timeouts[2] > 1e9


def test_overload_refuses_arrivals_and_does_not_slow_them(tmp_path):
    run = audited(network(line(2), EXACT, clients=[rate(8000, ask=Ask(A, B, deadline_ms=100))]), tmp_path)
    due = times(stream_of(1, 0), 8000, run.summary.submitted + 1) // NANOS
    assert run.summary.refused > 1000 and due[-2] < 500_000 <= due[-1]
    assert np.abs(run.tables.requests["submitted"] - due[:-1]).max() <= 1


def test_more_arrivals_than_a_site_has_room_for_wait(tmp_path):
    faults = ['at_ms=10, do="kill", nodes=["a"], for_ms=1000']
    rows = [rate(2000, ask=Ask(A, B, deadline_ms=30))]
    scenario = network(line(1), EXACT, "duration_ms=1300", clients=rows, faults=faults)
    assert state_cells(clients_by_site(scenario)[A]) < 2 * 1500
    expected = np.count_nonzero(times(stream_of(1, 0), 2000, 4000) < 1_300_000 * NANOS)
    assert audited(scenario, tmp_path).summary.submitted == expected


def test_an_hour_takes_no_more_room_than_a_minute():
    def cells(seconds):
        rows = [rate(1000, 1000 * at, 1000 * at + 1000) for at in range(seconds)]
        scenario = network(line(1), f"duration_ms={1000 * seconds}", clients=rows)
        return state_cells(clients_by_site(scenario)[A]) - len(rows)

    assert cells(3600) == cells(60) < 50_000


def test_a_run_that_is_stopped_twice_has_the_same_arrivals(tmp_path):
    faults = ['at_ms=200, do="kill", nodes=["a"], for_ms=100']
    scenario = network(line(2), clients=[rate(300), rate(200, 100, 400, Ask(B, A))], faults=faults)
    folder = simulate(scenario, tmp_path / "out", stop_at(150_000), None)
    resume(folder, stop_at(250_000))
    resume(folder)
    assert folder.facts().recoveries == 2
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)


@pytest.mark.parametrize("when", ["", ', when = "mid_step", nth = 2501', ', when = "mid_step", nth = 4002'])
def test_arrivals_that_find_no_room_after_their_rows_end_are_refused_and_counted(tmp_path, when):
    """The site is down until the end. In some cases it dies again while it catches up."""

    def summary(*faults):
        rows = [rate(1000, ask=Ask(A, B, "measure", deadline_ms=50))]
        return audited(network(line(1), "duration_ms=3000", clients=rows, faults=faults), tmp_path).summary

    kill = 'do = "kill", nodes = ["a"]'
    again = [f"at_ms = 3010, {kill}, for_ms = 5{when}"] * bool(when)
    found = summary(f"at_ms = 10, {kill}, for_ms = 3000", *again)
    assert found.submitted == summary().submitted > 2900
    assert found.reasons["overloaded"] > 1000 and found.faults_fired == 1 + len(again)
