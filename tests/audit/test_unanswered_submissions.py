"""A site starts again with a submission unanswered. It is dropped only if its client has outlived the site."""

import numpy as np
import pytest
from rigs.audit.forging import audit_both_ways

from swapchain.audit.check import audit
from swapchain.formats import records as r
from swapchain.formats.entries import ID_NODES

KILL = 'fault=[{at_ms=200, do="kill", nodes=["clover"], for_ms=50}]'


def with_a_submission(demo, outside, sealed, after_the_restart=False, lost=None):
    run = demo(KILL)
    records = run.read("clover")
    boot = np.flatnonzero(records["kind"] == r.BOOT)[-1]
    at = len(records) - 1 if after_the_restart else boot
    submission, seal = records[records["kind"] == r.SUBMIT][:1], np.zeros(1, records.dtype)
    submission["time"], seal["time"], seal["kind"] = records["time"][at - 1], records["time"][boot], r.SEAL
    submission["id"] = (submission["time"] + 7) * ID_NODES + run.number("clover")
    if outside:
        submission["value"] = r.OUTSIDE
    records = np.insert(records, at, submission)
    run.write("clover", np.insert(records, boot + (at == boot), seal) if sealed else records)
    if lost:
        lost(run)
        return audit(run)
    return audit_both_ways(run)


@pytest.mark.parametrize(("outside", "sealed"), [(True, False), (False, True), (True, True)])
def test_one_that_ended_with_its_site_counts_as_refused(demo, outside, sealed):
    summary = with_a_submission(demo, outside, sealed)
    assert (summary.findings, summary.unchecked, summary.unsettled) == ({}, [], 0)
    assert summary.reasons["site_restarted"] == 1
    assert summary.submitted == summary.accepted + summary.refused


def lose_the_end(run):
    run.set_header(engine="run")  # without its end, no disk of a `sim` is known to be saved
    (run.path / "engine.json").unlink()


def lose_the_relays_traces(run):
    for number, node in enumerate(run.scenario().nodes):
        if not node.endpoint:
            run.trace(number).unlink()


@pytest.mark.parametrize("lost", [lose_the_end, lose_the_relays_traces])
def test_its_sites_own_records_show_that(demo, lost):
    summary = with_a_submission(demo, outside=True, sealed=False, lost=lost)
    assert (summary.reasons.get("site_restarted"), summary.unsettled) == (1, 0)


@pytest.mark.parametrize("case", [(False, False, False), (True, True, True), (False, True, True)])
def test_any_other_is_a_violation(demo, case):
    summary = with_a_submission(demo, *case)
    assert "neither refused nor entered" in summary.findings["dropped"][0]
    assert summary.unsettled == 1 and "site_restarted" not in summary.reasons


@pytest.mark.parametrize("deadline_ms", [5, 5000])
def test_a_restart_does_not_excuse_one_whose_answer_was_long_overdue(demo, deadline_ms):
    run = demo(KILL.replace("200", "300"))
    records = run.read("clover")
    at = np.flatnonzero(records["kind"] == r.SUBMIT)[0]
    submission = records[at : at + 1].copy()
    submission["id"] += 700 * ID_NODES
    submission["value"], submission["c"] = r.OUTSIDE, (1000 * deadline_ms).bit_length()
    run.write("clover", np.insert(records, at, submission))
    summary = audit_both_ways(run)
    assert ("dropped" in summary.findings) == (deadline_ms == 5) != ("site_restarted" in summary.reasons)
