"""The audit of real clusters uses all the evidence that there is, and takes none that is missing for a violation."""

import pytest
from cluster.rig import EAGER_ROUNDS, FOREVER, some_are_dropped, until
from cluster.test_machines import Fleet, deliver_five, lose
from cluster.test_takeover import UP, all_run, assert_audited, bring_up

from swapchain.audit.check import audit
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import open_run


def lose_and_return(fleet, lost, other):
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    fleet.start(lost, *UP)
    return all_run(fleet, other)


def test_everything_is_checked_once_each_lost_machine_is_back_with_its_traces(rig):
    """One site moves twice, and only the first machine's fault log says that its disk was wiped."""
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    rig.do("fault", fleet.folder(lost), "wipe", a, "--for-ms", "20")
    deliver_five(fleet.folder(lost), a, b, "first")
    heir = lose_and_return(fleet, lost, other)[a]["machine"]
    deliver_five(fleet.folder(lost), a, b, "second")
    lose_and_return(fleet, heir, lost)
    deliver_five(fleet.folder(lost), a, b, "third")
    summary = assert_audited(fleet, lost)
    rig.expect_no_processes()
    again = audit(open_run(rig.out))
    assert again.held and (again.delivered, again.faults_fired) == (summary["delivered"], 1)


@pytest.mark.xfail(reason="a round has judged that time without them", strict=True)
def test_a_returned_machines_traces_are_used_after_rounds_too(rig):
    rig.run_first(EAGER_ROUNDS)
    fleet, _, _, _, lost, other = bring_up(rig, 3, "--drop-traces")
    until(lambda: some_are_dropped(fleet.folder(lost)), "a round is over")
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    fleet.start(lost, *UP, "--drop-traces")
    all_run(fleet, other)
    rig.do("down", fleet.folder(other))


def test_check_reads_the_heirs_files_and_not_those_of_a_machine_that_stayed_away(rig):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    deliver_five(fleet.folder(other), a, b, "afterwards")
    rig.do("down", fleet.folder(other), status=1)
    rig.expect_no_processes()
    summary, again = rig.summary(fleet.folder(other)), audit(open_run(rig.out))
    assert not again.findings and again.records_audited == summary["records_audited"]


def test_check_without_one_machine_of_a_run_that_dropped_its_traces(rig):
    rig.run_first(EAGER_ROUNDS)
    rig.hold_at(2500)
    settings = "--set", "fault=[]", "--set", "duration_ms=3000", "--checkpoint-s", "0.3", "--drop-traces"
    fleet = Fleet(rig, 3)
    for rank in range(3):
        fleet.start(rank, *settings, "--wait", "240")
    until(lambda: some_are_dropped(fleet.folder(0)), "a round is over")
    rig.release()
    for host in fleet.hosts.values():
        rig.finish(host)
    assert audit(open_run(rig.out)).held
    for rank in range(3):
        fleet.folder(rank).rename(rig.path / "away")
        summary = audit(open_run(rig.out))
        assert not summary.findings and any("audit/" in line for line in summary.unchecked)
        (rig.path / "away").rename(fleet.folder(rank))


def test_the_live_audit_goes_on_behind_a_hole_that_a_power_cut_has_left(rig):
    rig.do("up", "--out", rig.out, "--speed", "1", "--keep-traces", *FOREVER)
    trace = RunFolder(rig.out).trace(1)
    until(lambda: any(trace.read_bytes()[3 * 4096 :]), "the trace has some pages")
    rig.kill_all()
    with trace.open("r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
    rig.run_first(EAGER_ROUNDS)
    rig.do("up", "--out", rig.out, "--speed", "1", "--drop-traces")
    until(lambda: not any(trace.read_bytes()[: 3 * 4096]), "a round has read past the hole")
    rig.do("down", rig.out, status=1)
    summary = rig.summary()
    assert not summary["findings"] and [len(gaps) for gaps in summary["trace_gaps"].values()] == [1]
