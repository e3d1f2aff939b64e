"""`check` is given copies of the machines' folders, of which some are older than the others."""

import shutil
import signal

import pytest
from rigs.cluster.fleet import Fleet, deliver_five
from rigs.cluster.folders import SSH, machines
from rigs.cluster.rig import FOREVER
from rigs.cluster.takeovers import UP, all_run, assert_audited, bring_up, lose_and_return

from swapchain.audit.check import audit
from swapchain.formats.hosts_folders import open_run


def copy_over(source, target, ranks=range(3)):
    """As `rsync -a` does: what the source no longer has stays."""
    for rank in ranks:
        shutil.copytree(source / f"host-{rank}", target / f"host-{rank}", dirs_exist_ok=True)


def put_back(old, target, ranks):
    for rank in ranks:
        shutil.rmtree(target / f"host-{rank}")
    copy_over(old, target, ranks)


def test_a_copy_still_has_the_files_of_nodes_that_have_moved(rig):
    fleet, *_ = bring_up(rig, 3)
    rig.do("down", fleet.folder(0))
    rig.expect_no_processes()
    copy_over(rig.out, desk := rig.path / "desk")
    for rank in range(3):
        fleet.start(rank, *UP)
    all_run(fleet)
    nodes = lose_and_return(fleet, 0, 1)
    deliver_five(fleet.folder(nodes["aspen"]["machine"]), "aspen", "clover", "afterwards")
    summary = assert_audited(fleet, 1)
    rig.expect_no_processes()
    copy_over(rig.out, desk)
    again = audit(open_run(desk))
    assert again.held and again.records_audited == summary["records_audited"]


@pytest.mark.parametrize("ending", ["down", "crash"])
def test_the_nodes_in_a_folder_from_an_earlier_use_are_unchecked(rig, ending):
    fleet, old = Fleet(rig, 3), rig.path / "old"
    nodes = fleet.up()["nodes"]
    rig.do("down", fleet.folder(0))
    rig.expect_no_processes()
    copy_over(rig.out, old)
    fleet.up()
    rig.deliver(100, fleet.folder(0))
    rig.do("down", fleet.folder(0)) if ending == "down" else rig.kill_all()
    rig.expect_no_processes()
    for rank in range(3):
        copy_over(rig.out, desk := rig.path / f"desk-{rank}")
        put_back(old, desk, [rank])
        summary = audit(open_run(desk))
        assert not summary.findings
        assert summary.trace_gaps.keys() >= {name for name in nodes if nodes[name]["machine"] == rank}
    copy_over(rig.out, old)  # after a crash, the facts of the first use stay there
    summary, expected = audit(open_run(old)), audit(open_run(rig.out))
    assert not summary.findings and summary.unchecked == expected.unchecked


def test_check_does_not_replace_the_launchers_summary_from_older_copies(rig):
    machines(rig, 3)
    old = rig.path / "old"
    for first in (True, False):
        rig.do("up", "--out", rig.out, "--hosts", "hosts", *SSH, *FOREVER)
        rig.deliver()
        rig.do("down", rig.out)
        rig.expect_no_processes()
        if first:
            copy_over(rig.out, old)
    true = rig.summary()
    for ranks, status in (([1], 1), ([0, 2], 0)):
        put_back(old, rig.out, ranks)
        assert "BROKEN" not in rig.do("check", rig.out, status=status)
        assert rig.summary() == true


@pytest.mark.parametrize("command", [["--up"], []])
def test_folders_and_disks_that_were_copied_at_different_moments_of_a_run(rig, command):
    fleet, old, new = Fleet(rig, 3), rig.path / "old", rig.path / "new"
    for rank in range(3):
        fleet.start(rank, *command, "--wait", "240", *FOREVER)
    for moment in (old, new):
        rig.deliver(100, fleet.folder(0))
        rig.signal_all(signal.SIGSTOP)
        copy_over(rig.out, moment)
        rig.signal_all(signal.SIGCONT)
    rig.kill_all()
    for rank in range(3):
        copy_over(new, desk := rig.path / f"desk-{rank}")
        put_back(old, desk, [rank])
        summary = audit(open_run(desk))
        assert not summary.findings and summary.unchecked
    for rank in range(3):  # as if each folder's disks had been copied first
        shutil.rmtree(disks := new / f"host-{rank}" / "disks")
        shutil.copytree(old / f"host-{rank}" / "disks", disks)
        for note in new.glob(f"host-{rank}/traces/*.written"):
            note.unlink()
    summary = audit(open_run(new))
    assert not summary.findings and any("copied" in line for line in summary.unchecked)
