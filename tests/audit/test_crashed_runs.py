"""A run that was killed has no end on record, like a copy of one that goes on. It is excused no more than it needs."""

import json
import shutil

import numpy as np
import pytest
from rigs.audit.forging import Run

from swapchain.audit.check import audit
from swapchain.audit.rows import RECORD
from swapchain.formats import records as r
from swapchain.report.results import RunResults


def crash(run):
    for node in run.scenario().nodes:
        records = run.read(node.name)
        run.write(node.name, records[:-1] if records["kind"][-1] == r.SEAL else records)
    (run.path / "engine.json").unlink()
    run.set_header(engine="run")  # `sim` saves its disks only at the end


def test_what_a_crash_left_on_one_disk_does_not_count(demo):
    run = demo('fault=[{at_ms = 300, do = "kill", nodes = ["dogwood", "fern"]}]')
    whole = audit(run)
    crash(run)
    summary = audit(run)
    assert not summary.findings
    for figure in ("pairs_delivered", "accepted", "delivered"):
        assert getattr(summary, figure) == getattr(whole, figure), figure


def test_a_promise_broken_after_the_loss_of_both_disks_is_found_in_a_crashed_run(demo):
    run = demo('fault=[{at_ms = 450, do = "wipe", nodes = ["beech", "clover"], for_ms = 10}]')
    records = run.read("beech")
    at = np.flatnonzero((records["kind"] == r.DELIVER) & (records["b"] == run.number("clover")))[-1]
    assert records["time"][at] > 460_000
    records["a"][at] += 1
    run.write("beech", records)
    whole = audit(run).findings["order"]
    crash(run)
    assert audit(run).findings.get("order") == whole


@pytest.mark.parametrize("site", ["beech", "clover"])
def test_a_site_that_was_wiped_after_its_peers_were_copied_breaks_no_promise(demo, tmp_path, site):
    names = '["aspen", "beech", "clover", "dogwood", "elder", "fern"]'
    early = demo(f'fault=[{{at_ms = 200, do = "kill", nodes = {names}}}]')
    early = Run(early.path.rename(tmp_path / "early"))
    run = demo(f'fault=[{{at_ms = 400, do = "wipe", nodes = ["{site}"]}}]')
    for peer in (run.number(name) for name in json.loads(names) if name != site):
        run.write(run.scenario().nodes[peer].name, np.fromfile(early.trace(peer), RECORD))
        shutil.copy(early.disk(peer), run.disk(peer))
    crash(run)
    summary = audit(run)
    assert not summary.findings and any("copied" in line for line in summary.unchecked)


@pytest.mark.parametrize("site", ["beech", "clover"])
@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_no_wait_runs_from_a_second_submission_whose_first_is_in_a_gap(demo, site):
    run = demo(f'fault=[{{at_ms = 300, do = "kill", nodes = ["{site}"], for_ms = 50}}]')
    whole = RunResults(shutil.copytree(run.path, run.path.with_name("whole"))).requests
    records = run.read(site)
    records[(records["time"] > 150_000) & (records["time"] < 300_000)] = 0
    run.write(site, records)
    requests = RunResults(run.path).requests.join(whole, on="request").drop_nulls("wait_ms")
    assert len(requests) > len(whole) / 2
    assert (requests["wait_ms"] - requests["wait_ms_right"]).abs().max() == 0
