"""Numbers that a cluster outgrows only after years: identities, and pairs' positions in a trace."""

import numpy as np
import pytest
from rigs.audit.forging import write_trace
from rigs.faults.rig import SURE, A, B, audited, line, network

from swapchain.audit.check import audit
from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.entries import ID_NODES, Delivered, Request
from swapchain.formats.scenario_model import Ask
from swapchain.monitor.overview import Overview, problems
from swapchain.protocol.job import Job
from swapchain.protocol.packed_entry import pack
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.runtime.workload import Workload

END = 2**63 // ID_NODES  # microseconds


def test_a_site_refuses_a_request_that_would_outlast_its_identities(make_lab):
    lab = make_lab()
    client = lab.connect("aspen")
    lab.run_until(END - 60_000_000)
    client.call("submit", peer="fern", key="in time", kind="measure", deadline_ms=10_000)
    assert client.nth("ended", 1)["outcome"] == "delivered"
    for now in (END - 30_000_000, END + 1, END + 60_000_000, 2 * END + 60_000_000):
        lab.run_until(now)
        assert client.call("submit", peer="fern", key="late", kind="measure")["reason"] == "too_far"


def test_no_sleep_passes_the_end_of_the_clock(make_lab):
    lab = make_lab()
    client = lab.connect("aspen")
    lab.run_until(END - 60_000_000)
    for too_long in {"ms": 60_000}, {"ms": END // 1000, "until": True}:
        assert client.call("sleep", **too_long)["reason"] == "too_far"
    assert client.call("sleep", ms=1)["type"] == "done"


@pytest.mark.parametrize(("used", "found"), [(0.89, 0), (0.91, 1), (1.5, 1)])
def test_the_check_of_status_fails_well_before_it(used, found):
    view = Overview("", "running", used * END / 1000, 1, 0, 0, 0, 0, {}, {}, [], [], [], "", 0, {}, [], {})
    assert ["clock has" in problem for problem in problems(view)] == [True] * found


def test_the_audit_counts_a_sites_restarts_past_65535(tmp_path):
    crash = 'at_ms = 100, do = "kill", nodes = ["a"], for_ms = 5'
    run = audited(network(line(1), *SURE, clients=[(Ask(A, B), 4)], faults=[crash]), tmp_path)
    trace = run.records("a")
    boot = np.flatnonzero(trace["kind"] == records.BOOT)[-1]
    trace = np.insert(trace, boot, np.repeat(trace[boot : boot + 1], 65_534))
    write_trace(run.folder.trace(A), trace)
    assert audit(run.folder).findings == {}
    write_trace(run.folder.trace(A), np.delete(trace, np.flatnonzero(trace["kind"] == records.OUTCOME)[-1]))
    assert "was never told" in str(audit(run.folder).findings["outcome"])


def test_a_site_is_told_of_a_pair_beyond_position_two_to_the_32(tmp_path):
    trace = BufferedTrace(tmp_path / "trace")
    site = SiteApplications(A, trace, Workload([], memoryview(b""), 0))
    request = Request(ID_NODES, "k", 1, False, 1, 0, 0)
    pair = pack(Delivered(7, request.id, 0, 0, 1.0, (0, 0), (0, 0)))
    site.delivered(0, Job(B, pack(request).data, True, 0), pair, 2**32 + 70_000)
    trace.rotate()
    (told,) = np.fromfile(tmp_path / "trace", RECORD)
    assert int(told["a"]) + 65536 * int(told["c"]) == 70_000


@pytest.mark.parametrize(("slip", "broken"), [(0, False), (1, True)])
def test_the_audit_follows_positions_that_start_again(tmp_path, monkeypatch, slip, broken):
    run = audited(network(line(1), *SURE, "duration_ms=600", clients=[(Ask(A, B), 4)]), tmp_path)
    assert run.summary.pairs_delivered > 40
    monkeypatch.setattr(records, "POSITIONS", 16)
    for node in (A, B):
        trace = np.fromfile(run.folder.trace(node), RECORD)
        told = np.flatnonzero(trace["kind"] == records.DELIVER)
        trace["a"][told] %= 16
        trace["a"][told[16]] += slip
        write_trace(run.folder.trace(node), trace)
    assert bool(audit(run.folder).violations["order"]) == broken
