"""A machine fails while the hosts audit their run. The audit is held up on the last one until the fault has struck."""

import fcntl
import os
import shutil
import signal

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import FOREVER, assert_clean, open_files, until
from rigs.cluster.takeovers import all_run

RUN = ("--set", "duration_ms=1500", "--set", "fault=[]", "--up", "--speed", "auto")


class HeldAudit:
    def __init__(self, rig, before_down=lambda fleet: None, options=RUN):
        self.rig, self.fleet, self.options = rig, Fleet(rig), options
        for rank in range(3):
            self.fleet.start(rank, *options)
        rig.wait_for(lambda status: status["delivered"], "one is delivered", self.fleet.folder(1))
        before_down(self.fleet)
        self._path = self.fleet.folder(2) / "run.json"
        self._lock = self._path.open()
        fcntl.flock(self._lock, fcntl.LOCK_EX)
        self._seen = set()
        rig.start("down", self.fleet.folder(2))
        self.await_attempt()

    def await_attempt(self):
        def waiting():
            return {pid for pid in self.rig.processes() if self._path in open_files(pid)} - self._seen

        self._seen |= until(waiting, "another attempt at the audit has begun")

    def release(self):
        self._lock.close()

    def summary_of(self, ranks, status):
        for rank in ranks:
            self.rig.finish(self.fleet.hosts[rank], status)
        summaries = [self.rig.summary(self.fleet.folder(rank)) | {"wall_s": 0} for rank in ranks]
        assert all(summary == summaries[0] for summary in summaries)
        assert not any(summaries[0]["violations"].values()), summaries[0]["findings"]
        return summaries[0]


@pytest.fixture
def audit(rig):
    held = HeldAudit(rig)
    yield held
    held.release()


@pytest.mark.parametrize("rank", [0, 1])
def test_a_machine_that_is_back_before_the_audit_ends_has_its_part_in_it(rig, audit, rank):
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    audit.await_attempt()  # without it
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(rank))
    audit.await_attempt()
    audit.release()
    assert_clean(audit.summary_of(range(3), 0))


def test_the_audit_does_not_wait_for_ever_for_a_machine_that_is_paused(rig, audit):
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID="2")
    audit.release()
    assert "machine 2, " in audit.summary_of((0, 1), 1)["unchecked"][0]


def test_an_empty_host_that_starts_during_the_audit_does_not_spoil_it(rig, audit):
    rig.kill_all(SLURM_PROCID="2")
    shutil.rmtree(audit.fleet.folder(2))
    assert "is over" in rig.finish(audit.fleet.start(2, *RUN), 3)
    audit.release()
    assert "machine 2, " in audit.summary_of((0, 1), 1)["unchecked"][0]


@pytest.mark.parametrize("rank", [0, 1])
def test_a_power_cut_during_the_audit_leaves_only_the_ends_of_the_traces_unchecked(rig, audit, rank):
    rig.kill_all(SLURM_PROCID=str(rank))
    cut = lose_last_records(audit.fleet.folder(rank))
    audit.await_attempt()  # without it
    audit.fleet.start(rank, *RUN)
    audit.await_attempt()
    audit.release()
    assert_cut_short(audit.summary_of(range(3), 1), cut)


def test_a_crashed_host_that_starts_during_the_audit_leaves_no_gap_in_its_traces(rig):
    def crash(fleet):
        all_run(fleet, 1)
        rig.deliver(20, fleet.folder(1))
        rig.kill_all(SLURM_PROCID="0")

    audit = HeldAudit(rig, crash, ("--up", *FOREVER, "--speed", "0.2"))
    audit.fleet.start(0, *audit.options)
    audit.await_attempt()
    audit.release()
    assert not any("trace" in text for text in audit.summary_of(range(3), None)["unchecked"])
    for rank in range(3):
        audit.fleet.start(rank, *audit.options)
    all_run(audit.fleet)
    rig.do("down", audit.fleet.folder(0), status=None)
    assert_clean(audit.summary_of(range(3), 0))


def test_a_power_cut_right_after_a_run_makes_no_violation_when_it_is_resumed(rig):
    rig.do("run", "--out", rig.out, *RUN[:4])
    cut = lose_last_records(rig.out)
    rig.do("up", "--out", rig.out)
    rig.do("down", rig.out, status=1)
    assert_cut_short(rig.summary(), cut)


def lose_last_records(folder):
    """As a power cut does, which also takes the copy of the clock. Returns how many traces are cut."""
    (folder / "clock").unlink()
    traces = list(folder.glob("traces/*.trace"))
    for trace in traces:
        os.truncate(trace, trace.stat().st_size // 2 // 4096 * 4096)
    return len(traces)


def assert_cut_short(summary, count):
    assert not any(summary["violations"].values()), summary["findings"]
    assert sum(": its trace is " in text for text in summary["unchecked"]) == count
    assert not any("no part" in text for text in summary["unchecked"])
