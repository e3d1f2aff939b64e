"""On a poor link, a timetable's run of failed tries leaves one record."""

from pathlib import Path

import numpy as np
import pytest
from rigs.audit.forging import audit_both_ways

import swapchain
from swapchain.audit.checks.emitters import check_emitters
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings
from swapchain.audit.rows import RECORD
from swapchain.formats import records as r
from swapchain.hardware.device import Device
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.sim.simulation import simulate

IONS = Path(__file__).parents[2] / "examples" / "hardware" / "trapped_ions.toml"


def ions(scheduler="calendar", kind="measure"):
    run = swapchain.simulate(IONS, {"duration_ms": 2000, "protocol.scheduler": scheduler, "load.kind": kind})
    assert run.summary.exit_status == 0
    return run


@pytest.mark.parametrize("scheduler", ["auto", "calendar", "greedy"])
@pytest.mark.parametrize("kind", ["measure", "keep"])
def test_the_ions_write_under_20_kb_a_pair(scheduler, kind):
    run = ions(scheduler, kind)
    assert sum(run.folder.trace(node).stat().st_size for node in range(3)) < 20_000 * len(run.pairs)


def test_the_records_account_for_every_try_and_its_memory_time():
    run = ions()
    trace = np.fromfile(run.folder.trace(0), RECORD)
    loads, failed = trace[trace["kind"] == r.LOAD], trace[trace["kind"] == r.FAILED]
    tries = len(loads) + int(failed["c"].sum())
    assert (loads["flags"] & 1).sum() / tries == pytest.approx(run.scenario.links[0].success, rel=0.3)
    # A site measures at the herald, so each try keeps one of its two memories for the link's delay.
    assert run.nodes["memory_use"][0] == pytest.approx(tries * 0.05 / 2 / run.end_ms, rel=0.01)


def test_an_audit_in_rounds_follows_a_chain_through_its_silence(tmp_path):
    settings = {
        "duration_ms": 1000,
        "protocol.scheduler": "calendar",
        "load.kind": "keep",
        "hardware.fade_ms": 1000,
    }
    settings |= {"hardware.t2_ms": 10_000, "hardware.link_model.efficiency": 0.04, "load.pairs": 1}
    summary = audit_both_ways(simulate(swapchain.load(IONS, settings), tmp_path / "run"))
    assert summary.exit_status == 0 and summary.delivered


@pytest.mark.parametrize("at_once", [1, 2])
def test_the_audit_sees_failed_tries_that_lack_an_emitter(tmp_path, at_once):
    scenario = swapchain.load(IONS, {"duration_ms": 1, "hardware.emitters": 1, "warmup_ms": 0})
    context, findings = RunContext(simulate(scenario, tmp_path / "run")), Findings()
    device = Device(scenario, 0, [scenario.links[0]], trace := BufferedTrace(tmp_path / "trace"))
    (link,) = device.quantum_links.values()
    for attempt in range(6):
        trace.now = attempt // at_once * int(context.least_periods[0])
        device.try_rarely(attempt % 2, 1, link, attempt)
        assert device.is_blank(attempt % 2)
    check_emitters(
        context, 0, np.array([trace.page[n] for n in range(trace.used)], "i8").view(RECORD), findings
    )
    assert ("had 2 tries under way" in str(findings.examples)) == (at_once == 2)
