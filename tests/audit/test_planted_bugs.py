"""Every promise's check is seen to fail, on a protocol that really breaks it."""

import pytest
from rigs.audit.forging import audit_both_ways
from rigs.planted import BUGS, SHORT, simulate_with

from swapchain.audit.check import audit
from swapchain.audit.findings import HEADINGS
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught_under_its_own_heading(name, tmp_path, monkeypatch):
    monkeypatch.setattr("swapchain.audit.findings.SHOWN", 10_000)
    bug = BUGS[name]
    summary = audit_both_ways(
        RunFolder(simulate_with(bug, tmp_path)), lambda findings: bug.heading in findings
    )
    assert summary.exit_status == 1
    assert any(bug.text in finding for finding in summary.findings.get(bug.heading, [])), summary.findings


@pytest.mark.parametrize("needs", sorted({bug.needs for bug in BUGS.values()}))
def test_the_same_runs_pass_without_the_bugs(needs, tmp_path):
    summary = audit(simulate(load_scenario(None, [*SHORT, *needs]), tmp_path))
    assert (summary.exit_status, summary.findings, summary.unchecked) == (0, {}, [])
    assert summary.delivered > 0


def test_the_bugs_cover_every_heading():
    assert {bug.heading for bug in BUGS.values()} == set(HEADINGS)
