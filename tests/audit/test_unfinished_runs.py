"""What is merely unfinished is unchecked. Only a request that is stuck for no reason breaks a promise."""

import fcntl
import os
from contextlib import ExitStack, closing, contextmanager

import numpy as np
import pytest
from rigs.cluster.rig import FOREVER, Rig
from typer.testing import CliRunner

from swapchain.audit.check import audit
from swapchain.audit.traces import read_chunks
from swapchain.checkpoints.folder import occupied
from swapchain.cli.main import app
from swapchain.cluster.admission import lock_folder
from swapchain.errors import BadInput
from swapchain.files import folder_lock
from swapchain.formats import records as r
from swapchain.formats.folder import FaultEvent
from swapchain.report.run import Run
from swapchain.storage.store import Store

CUT_OFF = 'fault=[{at_ms = 300, do = "partition", nodes = ["clover"]}]'


def stop_at(run, name, time):
    """Leave one site's trace and disk as they were at that time."""
    records = run.read(name)
    run.write(name, records[records["time"] <= time])
    with closing(Store(run.disk(run.number(name)))) as store:
        store.roll_back(time, 1 << 40)


@contextmanager
def engine_running(run):
    (run.path / "engine.json").unlink()
    with (run.path / "scenario.json").open("rb+") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


@pytest.fixture
def stuck(demo):
    """Requests that never end, with nothing in the folder to say why."""
    run = demo(CUT_OFF)
    run.forget_faults()
    run.set_header(format=1)  # so that only the stuck requests are judged, not the pairs that the cut split
    return run


def verdict(run):
    summary = audit(run)
    assert summary.exit_status == 1
    return "broken" if summary.findings else " ".join(summary.unchecked)


def test_a_request_that_is_stuck_for_no_reason_breaks_a_promise(stuck):
    assert verdict(stuck) == "broken"
    stuck.set_facts(late_messages=5)  # under `sim`, that is no trouble of the machine's
    assert verdict(stuck) == "broken"
    stuck.log_faults([FaultEvent(time, 0, "slow", time > 1, (), ((0, 6),)) for time in (1, 2)])
    assert verdict(stuck) == "broken"
    stuck.set_header(engine="run")
    stuck.set_facts(late_messages=0)
    assert verdict(stuck) == "broken"


@pytest.mark.parametrize(
    ("facts", "words"),
    [
        ({"late_messages": 5}, "handled messages late"),
        ({"disk_full": True}, "the disk was full"),
        ({"machines": 2}, "between the machines"),
        ({"interrupted": True}, "when the run was stopped"),
    ],
)
def test_an_overloaded_or_interrupted_run_is_unchecked(stuck, facts, words):
    stuck.set_header(engine="run")
    stuck.set_facts(**facts)
    assert words in verdict(stuck)


@pytest.mark.parametrize("do", ["pause", "kill"])
def test_requests_that_a_real_stop_or_crash_leaves_open_are_unchecked(stuck, do):
    stuck.log_faults([FaultEvent(300_000, -1, do, False, (stuck.number("clover"),))])
    assert "really crashed or stopped" in verdict(stuck)


def test_a_drain_that_gives_up_on_a_slowed_link_is_unchecked(stuck):
    stuck.log_faults([FaultEvent(1, 0, "slow", False, (), ((0, 6),))])
    assert "still slowed" in verdict(stuck)


def test_a_drain_that_gives_up_on_a_lossy_channel_is_unchecked(demo):
    run = demo("channel.loss=0.01", CUT_OFF)
    run.forget_faults()
    assert "the channel loses messages" in verdict(run)


def test_loss_does_not_excuse_an_outcome_that_was_skipped(demo):
    run = demo("channel.loss=0.01")
    records = run.read("clover")
    run.write("clover", np.delete(records, np.flatnonzero(records["kind"] == r.OUTCOME)[3]))
    assert verdict(run) == "broken"


def test_sites_of_a_live_run_that_are_read_at_different_times_break_nothing(run):
    stop_at(run, "beech", 400_000)
    with engine_running(run):
        run.set_header(engine="run")
        assert "still going" in verdict(run)


def files(path):
    return {file: file.stat().st_mtime_ns for file in [path, *path.rglob("*")]}


def test_check_writes_nothing_in_a_live_folder(run, monkeypatch):
    monkeypatch.setattr("swapchain.audit.check._IN_MEMORY", 0)
    with engine_running(run):
        run.set_header(engine="run")
        before = files(run.path)
        printed = CliRunner().invoke(app, ["check", str(run.path)])
        assert files(run.path) == before
    assert printed.exit_code == 1 and "still going" in printed.output


def test_check_on_a_cluster_that_is_up(tmp_path):
    rig = Rig(tmp_path)
    try:
        rig.do("up", "--out", rig.out, "--speed", "0.5", *FOREVER)
        rig.deliver()
        assert "no violation found" in rig.do("check", rig.out, status=1)
        assert not (rig.out / "summary.json").exists()
    finally:
        rig.dismantle()


def test_a_missing_trace_starves_no_client(run):
    assert audit(run).starved_clients == 0
    run.trace(run.number("beech")).unlink()
    os.truncate(run.trace(run.number("aspen")), 3200)
    summary = audit(run)
    assert summary.starved_clients == 0 and summary.slowest_client_per_sim_s > 0


def test_a_window_that_never_began_has_no_rates(run):
    run.set_facts(load_stopped=50_000)  # as `down` does, here before the warm-up's end at 100 ms
    printed = CliRunner().invoke(app, ["check", str(run.path)])
    assert printed.exit_code == 0 and "never began" in printed.output
    s = audit(run)
    assert (s.window_ms, s.delivered_per_sim_s, s.delivered_per_wall_s) == (None, None, None)
    assert (s.starved_clients, s.slowest_client_per_sim_s, s.by_hops) == (0, None, {})
    assert "<svg" in Run(run.path).report().read_text()


def test_the_window_of_a_killed_run_ends_with_its_last_record(run):
    for node in run.scenario().nodes:
        records = run.read(node.name)
        run.write(node.name, records[records["time"] <= 400_000])
    (run.path / "engine.json").unlink()
    start, stop = audit(run).window_ms
    assert start == 100 and 390 < stop <= 400


def test_no_engine_starts_in_a_folder_that_is_being_audited(run, monkeypatch):
    monkeypatch.setattr(folder_lock, "_LONGEST_AUDIT", 0)
    tries = []

    def start_engine(*arguments):
        for start in (lambda: lock_folder(run.path), lambda: occupied(run).__enter__()):
            with pytest.raises(BadInput, match="is being audited"):
                start()
        tries.append(arguments)
        return iter(())

    monkeypatch.setattr("swapchain.audit.pipeline.phases.read_chunks", start_engine)
    monkeypatch.setattr("swapchain.cli.summary.write_summary", start_engine)
    assert CliRunner().invoke(app, ["check", str(run.path)]).exit_code == 1
    assert len(tries) == len(run.scenario().nodes) + 1
    os.close(lock_folder(run.path))


def test_an_engine_waits_for_an_audit(run, monkeypatch):
    with ExitStack() as audit_reads:
        audit_reads.enter_context(folder_lock.reading([run.path]))
        monkeypatch.setattr(folder_lock, "sleep", lambda _: audit_reads.close())
        os.close(lock_folder(run.path))


def test_an_audit_starts_again_if_an_engine_that_was_there_first_takes_the_folder_up(run, monkeypatch):
    def take_up(*arguments):
        (run.path / "engine.json").unlink(missing_ok=True)
        return read_chunks(*arguments)

    run.set_header(engine="run")
    monkeypatch.setattr("swapchain.audit.pipeline.phases.read_chunks", take_up)
    with occupied(run):
        assert "still going" in verdict(run)
