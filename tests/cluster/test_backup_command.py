"""`swapchain backup` while a cluster serves, and `swapchain restore` onto as many machines or another number."""

import shutil
import signal
from contextlib import contextmanager

import pytest
from rigs.cluster.backups import start, stop
from rigs.cluster.fleet import Fleet, lose
from rigs.cluster.lab import (
    Lab,
)
from rigs.cluster.rig import EAGER_ROUNDS, FOREVER, HANG_TIMEOUT, some_are_dropped, until
from rigs.cluster.steady_clients import SteadyClients, assert_known
from rigs.cluster.takeovers import UP, all_run, bring_up

import swapchain
from swapchain.cluster.backup import snapshot
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.recovery.audit_share import read_checkpoint
from swapchain.cluster.shard.faults.fault_log import read_live_faults
from swapchain.formats.folder import RunFolder


@contextmanager
def restored(rig, file, told, machines, *words, status=0):
    """Every machine is lost. The restored cluster knows all that was `told`, serves, and passes its audit."""
    rig.kill_all()
    shutil.rmtree(rig.out)
    rig.do("restore", file, "--out", rig.out)
    assert_known(folder := start(rig, machines, *words), told)
    assert rig.status(folder)["warnings"] == []
    yield folder, told | SteadyClients(folder, file).stop()
    stop(rig, folder, status)


@pytest.mark.parametrize("traces", ["--keep-traces", "--drop-traces"])
def test_a_cluster_goes_from_one_machine_to_three_and_back_with_its_whole_audit(rig, traces):
    def back_up(folder, file):
        clients = SteadyClients(folder, f"before-{file}")
        told = clients.go_on()
        if traces == "--drop-traces":
            until(
                lambda: any(map(some_are_dropped, [*folder.glob("shards/*")] or [folder])), "some are dropped"
            )
        rig.do("fault", folder, "kill", "aspen", "n3", "--for-ms", 150)
        rig.do("backup", folder, file)
        clients.stop()
        return told

    rig.run_first(EAGER_ROUNDS)
    told = back_up(start(rig, 1, traces, *FOREVER), "monday")
    with restored(rig, "monday", told, 3, traces) as (folder, told):
        told |= back_up(folder, "tuesday")
    with restored(rig, "tuesday", told, 1, traces):
        pass
    assert not swapchain.Run(rig.out).missing


def test_backups_before_during_and_after_a_takeover_each_restore_whole(rig):
    fleet, _, _, _, lost, other = bring_up(rig, 3)
    clients = SteadyClients(folder := fleet.folder(other))
    during = clients.go_on()
    backup = rig.start("backup", folder, "during")
    until(
        lambda: any(rig.path.glob(".backing-up-*/folder/run.json")) or backup.poll() is not None, "it begins"
    )
    backup.send_signal(signal.SIGSTOP)
    lose(fleet, lost, "whole", None)
    backup.send_signal(signal.SIGCONT)
    rig.finish(backup)
    fleet.start(lost, *UP)
    all_run(fleet, other)
    after = clients.go_on()
    rig.do("backup", fleet.folder(lost), "after")
    clients.stop()
    with restored(
        rig, "during", during, 2, status=None
    ):  # it may lack the traces of the machine that was away
        pass
    with restored(rig, "after", after, 1):
        pass


_LATE_FETCH = """
import pathlib, sys, time

if "backup" in sys.orig_argv:
    from swapchain.cluster.backup.snapshot import _Snapshot

    def await_time(self, usual=_Snapshot._await_time):
        usual(self)
        pathlib.Path("chosen").touch()
        while not pathlib.Path("go").exists():
            time.sleep(0.05)

    _Snapshot._await_time = await_time
"""


def test_a_wipe_of_both_sites_after_its_time_takes_nothing_from_a_backup(lab):
    lab.run_first(_LATE_FETCH)
    lab.up()
    lab.ask()
    told, backup = dict(lab.told), lab.start("backup", lab.out, "file")
    until((lab.path / "chosen").exists, "it has its time")
    lab.ask()
    lab.do("fault", lab.out, "wipe", "a", "b", "--for-ms", 10)
    until(lambda: len([*lab.out.glob("disks/*.until-*[0-9]")]) == 2, "both are wiped")
    (lab.path / "go").touch()
    lab.finish(backup)
    lab.kill_all()
    shutil.rmtree(lab.out)
    lab.do("restore", "file", "--out", lab.out)
    assert "has been restored, but not started" in lab.do("status", lab.out, status=2)
    assert read_map(lab.out).faults.count() == read_live_faults(RunFolder(lab.out)).count() == 0
    lab.up()
    assert lab.known() == told
    lab.told = told
    assert lab.assert_keeps_all() == []


_IMPATIENT_ONCE = """
import os
from swapchain.cluster.services import export_service

def export(connection, folder, usual=export_service._export, parts=[30]):
    connection.timeout /= parts.pop() if parts else 1
    connection.keeps_waiting = lambda: not os.path.exists("stopped")
    usual(connection, folder)

export_service._export = export
"""


def test_the_audit_goes_on_without_a_stopped_backup_which_then_begins_again(lab):
    def rounds():
        return read_checkpoint(RunFolder(lab.out))[0]

    for code in (_LATE_FETCH, EAGER_ROUNDS, _IMPATIENT_ONCE):
        lab.run_first(code)
    lab.do("up", "scenario.toml", "--out", lab.out, "--speed", 2, "--drop-traces")
    lab.ask()
    backup = lab.start("backup", lab.out, "file")
    until((lab.path / "chosen").exists, "it has its time")
    backup.send_signal(signal.SIGSTOP)
    before = rounds()
    (lab.path / "stopped").touch()
    lab.ask()
    until(lambda: rounds() > before, "another round is over")
    (lab.path / "go").touch()
    backup.send_signal(signal.SIGCONT)
    lab.finish(backup)
    lab.kill_all()
    shutil.rmtree(lab.out)
    lab.do("restore", "file", "--out", lab.out)
    lab.up()
    assert lab.known() == lab.told and lab.down() == []


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    """A stopped cluster, with a backup in `file`."""
    lab = Lab(tmp_path_factory.mktemp("small"))
    try:
        lab.up()
        lab.ask(1)
        lab.do("backup", lab.out, "file")
        lab.down()
        yield lab
    finally:
        lab.dismantle()


@pytest.mark.parametrize("where", [0, 17, 40, -40, -1])
@pytest.mark.parametrize("damage", ["flipped", "cut"])
def test_a_damaged_or_partial_backup_is_refused(small, damage, where):
    data = bytearray((small.path / "file").read_bytes())
    data[where] ^= 1
    (small.path / "bad").write_bytes(data if damage == "flipped" else data[:where])
    assert "damaged" in small.do("restore", "bad", "--out", "new", status=2)
    assert not (small.path / "new").exists() and not any(small.path.glob(".restoring-*"))


def test_neither_command_overwrites_anything_and_a_backup_is_private(small):
    assert "never overwritten" in small.do("restore", "file", "--out", small.out, status=2)
    assert "never overwritten" in small.do("backup", small.out, "file", status=2)
    assert "the cluster is down" in small.do("backup", small.out, "other", status=3)
    assert (small.path / "file").stat().st_mode & 0o077 == 0


def test_an_empty_folder_is_filled_and_not_replaced(small):
    """It may be private, a mount point, or the shell's own."""
    (out := small.path / "private").mkdir(0o700)
    before = out.stat()
    small.do("restore", "file", "--out", out)
    assert (out.stat().st_ino, out.stat().st_mode) == (before.st_ino, before.st_mode)
    assert "has been restored, but not started" in small.do("status", out, status=2)
    assert not any(out.glob(".restoring-*"))


def test_machines_do_not_start_empty_if_the_backup_was_restored_on_the_wrong_one(rig, small):
    rig.do("restore", small.path / "file", "--out", rig.out)
    fleet = Fleet(rig, 2)
    fleet.start(0, small.path / "scenario.toml", "--up", "--wait", 240, "--out", "elsewhere")
    assert "first machine" in rig.finish(fleet.start(1, "--up", "--wait", 240), 2)
    assert not any(rig.path.glob("elsewhere/*/traces/*"))


def test_a_backup_needs_none_of_the_files_that_its_code_was_sealed_from(lab):
    (module := lab.path / "rules.py").write_text("def first(view):\n    return view.waiting[0]\n")
    lab.do("up", "scenario.toml", "--set", "protocol.queue=rules:first", "--out", lab.out)
    lab.do("backup", lab.out, "file", "--wait", HANG_TIMEOUT)
    lab.kill_all()
    module.unlink()
    lab.do("restore", "file", "--out", "new")
    assert "sealed copy is kept" in lab.do("up", "--out", "new")


def test_hosts_of_another_version_are_named_at_once(rig, monkeypatch):
    folder = start(rig, 1)
    monkeypatch.setattr(snapshot, "__version__", "9.9.9")
    with pytest.raises(
        swapchain.BadInput, match=f"its hosts run swapchain {swapchain.__version__}, not 9.9.9"
    ):
        snapshot.back_up(folder, rig.path / "saved", HANG_TIMEOUT)
    assert not (rig.path / "saved").exists()
