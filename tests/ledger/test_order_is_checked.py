"""The auditor and the explorer both notice a verdict that is told before its request."""

import pytest
from rigs.audit.forging import Run, audit_both_ways
from rigs.faults.exploring import assert_found, swapchain
from rigs.faults.rig import SURE, line, network
from rigs.gateway.lab import Lab
from rigs.planted import bug, plant

from swapchain.explore.case import write_case
from swapchain.explore.random_cases import LATE_WORDS, draw_case
from swapchain.explore.search import search
from swapchain.formats import records
from swapchain.formats.folder import RunFolder
from swapchain.protocol.ledger.notifier import Notifier

OVERTAKING = bug("", "", Notifier.notify, "job.index >= other.told", "False")


def test_the_cases_with_late_words_and_many_summaries_pass():
    assert search(LATE_WORDS, workers=1, keep_going=True).failures == {}


def test_the_explorer_finds_a_request_that_is_left_open(tmp_path):
    assert_found(OVERTAKING, tmp_path, "open after the drain", ["left open"], LATE_WORDS)


def test_the_audit_finds_it_too_in_one_go_and_in_rounds(tmp_path):
    buggy = plant(OVERTAKING, tmp_path)
    for seed in LATE_WORDS:
        case, out = write_case(draw_case(seed), tmp_path / f"case-{seed}"), tmp_path / f"run-{seed}"
        if (
            "was open, but it had ended"
            in swapchain("explore", "--replay", case, "--out", out, env=buggy).stdout
        ):
            summary = audit_both_ways(RunFolder(out), lambda findings: "was open" in str(findings))
            assert "was open, but it had ended" in summary.findings["outcome"][0]
            return
    pytest.fail("no case shows it")


def test_the_audit_finds_a_void_that_is_told_before_its_request(tmp_path):
    lossy = "protocol.commit=leased", "channel.loss=0.2", "protocol.link_repair=false", "hardware.fade_ms=15"
    lab = Lab(network(line(1), *SURE, *lossy), tmp_path / "lab")
    try:
        client = lab.connect("b")
        client.call("submit", peer="a", key="k", pairs=10_000, confirmed=False, deadline_ms=1e6, hold_ms=1)
        lab.until(lambda: client.all("void"), 3000)
        client.call("cancel", peer="a", key="k")
        client.nth("ended")
        lab.finish()
    finally:
        lab.dismantle()
    run = Run(lab.folder.path)
    trace = run.read("b")
    accept, void = ((trace["kind"] == kind).argmax() for kind in (records.ACCEPT, records.VOID))
    trace["time"][accept] = trace["time"][void]
    run.write(
        "b", trace[[*range(accept), *range(accept + 1, void + 1), accept, *range(void + 1, len(trace))]]
    )
    assert "heard of its request" in audit_both_ways(run).findings["order"][0]
