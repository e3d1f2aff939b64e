"""To lose a process of the audit costs only time, and leaves nothing behind for good."""

import os
import signal
from contextlib import nullcontext

import pytest
from rigs.audit.rounds import result, with_rounds

from swapchain.audit import schedule
from swapchain.audit.check import audit
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import checkpoint_of
from swapchain.audit.pipeline.phases import Auditor
from swapchain.audit.saved import conclude
from swapchain.cluster.run_dir import scratch_of
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

SCENARIO = load_scenario(None, ["duration_ms=1000"])


@pytest.fixture
def killed(tmp_path, monkeypatch):
    """The first worker that checks ledgers is killed, and leaves this folder."""
    mark, parent, usual = tmp_path / "killed", os.getpid(), Auditor.reduce_ledgers

    def reduce_ledgers(*arguments):
        if os.getpid() != parent and not mark.exists():
            mark.mkdir(exist_ok=True)
            os.kill(os.getpid(), signal.SIGKILL)
        return usual(*arguments)

    monkeypatch.setattr(Auditor, "reduce_ledgers", reduce_ledgers)
    return mark


def test_the_last_audit_begins_again(tmp_path, killed):
    run = simulate(SCENARIO, tmp_path / "run")
    summary, undisturbed = audit(run, 4), audit(run, 1)
    assert killed.exists() and summary.held and summary.delivered == undisturbed.delivered > 0


def test_a_later_round_of_a_simulation_takes_in_the_records(tmp_path, monkeypatch, killed):
    expected = result(simulate(SCENARIO, tmp_path / "whole", drop_traces=False))
    with_rounds(monkeypatch, 300_000)
    monkeypatch.setattr("swapchain.audit.live.default_workers", lambda _: 2)
    run = simulate(SCENARIO, tmp_path / "run")
    assert killed.exists() and audit(run, 1).audited_live_until_ms and result(run) == expected


def test_a_round_that_failed_is_due_again_after_a_rest(tmp_path, monkeypatch):
    now = [0.0]
    monkeypatch.setattr(schedule, "monotonic", lambda: now[0])
    monkeypatch.setattr(schedule, "_MOST_OF_ONE", 5)
    (trace := tmp_path / "trace").write_bytes(bytes(10))
    rounds, answers = schedule.RoundSchedule(tmp_path, [trace], None), []
    for now[0] in (2.0, 4.0, 60.0):
        answers.append(rounds.due(lambda: 1))
        if now[0] == 2.0:
            rounds.round_failed()
    assert answers == [True, False, True]


@pytest.mark.parametrize("in_use", [False, True])
def test_an_audit_removes_the_scratch_of_one_that_was_killed_but_not_of_one_that_runs(tmp_path, in_use):
    run = simulate(SCENARIO, tmp_path / "run")
    with checkpoint_of(RunContext(run)) if in_use else nullcontext():
        (scratch := run.path / ".audit-1234").mkdir()
        (scratch / "rows").write_bytes(bytes(100))
        assert conclude(run).held
    assert scratch.exists() == in_use


def test_the_scratch_of_an_audit_on_many_machines_stays_between_its_phases(tmp_path):
    run = simulate(SCENARIO, tmp_path / "run")
    (scratch := scratch_of(run, "1234")).mkdir()
    assert audit(run).held and scratch.exists()
