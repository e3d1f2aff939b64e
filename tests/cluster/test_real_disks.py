"""An operator deletes, damages and restores real files. Nothing that was confirmed is lost in silence."""

import shutil
import time
from types import SimpleNamespace

import pytest
from rigs.cluster.lab import Lab
from rigs.cluster.real_disks import (
    LOST,
    back_up,
    lab,  # noqa: F401
)
from rigs.cluster.rig import until

from swapchain.cluster.shard.faults import lost_disks


def go_far_ahead(lab):  # noqa: F811
    """Further than a new cluster gets while a test waits."""
    lab.do("fault", lab.out, "pause", "r", "--for-ms", 600_000)
    lab.down()  # the drain waits for that
    lab.up()
    lab.ask()


def test_disks_that_are_put_into_a_new_folder_keep_later_writes(lab):  # noqa: F811
    go_far_ahead(lab)
    lab.down()
    lab.out.rename(lab.path / "backup")
    lab.up()
    lab.down()
    shutil.rmtree(lab.out / "disks")
    shutil.copytree(lab.path / "backup" / "disks", lab.out / "disks")
    lab.up()
    lab.assert_keeps_all()


@pytest.mark.parametrize("mark", ["older", "missing", "damaged"])
def test_the_clock_goes_on_after_the_ledgers_whatever_its_mark_says(lab, mark):  # noqa: F811
    older = (file := lab.out / "mark.json").read_bytes()
    go_far_ahead(lab)
    lab.kill_all()
    file.unlink()
    if mark != "missing":
        file.write_bytes(older if mark == "older" else older[:9])
    lab.up()
    lab.assert_keeps_all()


def test_a_backup_that_is_unpacked_over_a_crashed_folder_keeps_later_writes(lab):  # noqa: F811
    lab.down()
    backup = back_up(lab)
    lab.up()
    lab.ask()
    lab.kill_all()
    shutil.copytree(backup, lab.out, dirs_exist_ok=True)
    lab.up()
    lab.assert_keeps_all()


def damage(file):
    content = bytearray(file.read_bytes())
    content[4096:] = bytes(byte ^ 0x10 for byte in content[4096:])
    with file.open("r+b") as opened:
        opened.write(content)


@pytest.mark.parametrize("when", ["running", "dead", "down"])
@pytest.mark.parametrize(("site", "how"), [("a", "deleted"), ("b", "older"), ("b", "damaged")])
def test_a_site_restores_a_file_that_is_really_lost(lab, site, how, when):  # noqa: F811
    lab.down()
    backup = back_up(lab)
    lab.up()
    lab.ask()
    lab.down()
    if when != "down":
        lab.up()
        lab.ask()
    if when == "dead":
        lab.do("fault", lab.out, "kill", site)
    if how == "deleted":
        lab.delete(site)
    elif how == "older":
        lab.put_back(site, backup)
    else:
        damage(lab.files(site)[0])
    if when == "dead":
        lab.do("fault", lab.out, "heal")
    elif when == "down":
        lab.up()
    until(lambda: lab.losses(site), "the host has noticed")
    assert lab.assert_keeps_all() == [LOST.format(site)]
    assert bool(list(lab.out.glob("damaged/*/*.db"))) == (how == "damaged")


def test_a_file_from_before_a_wipe_is_not_joined_to_the_write_log(lab):  # noqa: F811
    lab.down()
    backup = back_up(lab)
    lab.up()
    lab.do("fault", lab.out, "wipe", "b", "--for-ms", 10)
    lab.ask(20)
    lab.kill_all()
    lab.put_back("b", backup)
    lab.up()
    assert lab.losses("b") == 1
    assert lab.assert_keeps_all() == [LOST.format("b")]


@pytest.mark.parametrize("how", ["deleted", "older"])
def test_the_loss_of_both_disks_is_said_and_breaks_no_promise(lab, how):  # noqa: F811
    lab.down()
    backup, kept = back_up(lab), dict(lab.told) if how == "older" else {}
    lab.up()
    lab.ask()
    lab.down()
    shutil.rmtree(lab.out / "disks")
    if how == "older":
        shutil.copytree(backup / "disks", lab.out / "disks")
    lab.do("check", lab.out, status=1)
    assert any("its disk is missing" in line for line in lab.unchecked())
    lab.up()
    assert (lab.losses("a"), lab.losses("b")) == (1, 1)
    assert lab.known() == kept
    lab.told = kept
    assert any("lost with both ends' disks" in line for line in lab.assert_keeps_all())


def test_the_traces_of_a_copy_of_a_live_folder_are_not_taken_for_whole(lab):  # noqa: F811
    backup = back_up(lab)
    lab.ask()
    lab.kill_all()
    for file in lab.out.glob("traces/0.*"):  # as if the copy had got to these later
        shutil.copy2(file, backup / "traces")
    shutil.rmtree(lab.out)
    backup.rename(lab.out)
    lab.up()
    lab.told = lab.known()
    assert any("its trace is cut short" in line for line in lab.assert_keeps_all())


@pytest.mark.parametrize("stop", [Lab.down, Lab.kill_all])
def test_a_trace_that_is_missing_at_the_start_is_a_gap(lab, stop):  # noqa: F811
    stop(lab)
    (lab.out / "traces" / "2.trace").unlink()
    lab.up()
    assert any(line.startswith("r's memories") for line in lab.assert_keeps_all())


def test_a_file_of_a_history_that_was_given_up_does_not_pass_for_the_newer(lab):  # noqa: F811
    lab.down()
    backup, kept = back_up(lab), dict(lab.told)
    lab.up()
    go_far_ahead(lab)
    lab.down()
    given_up = lab.out.rename(lab.path / "given-up")
    shutil.copytree(backup, lab.out)
    lab.told = kept
    lab.up()
    lab.ask()
    lab.down()
    lab.put_back("b", given_up)
    lab.up()
    lab.assert_keeps_all()


def test_the_host_outlives_a_copy_that_is_still_writing_a_sites_files(lab):  # noqa: F811
    """A copy first cuts each file to nothing, and whoever has SQLite's index mapped just then gets SIGBUS."""
    backup = back_up(lab)
    lab.ask()
    lab.delete("b")
    until_then = time.monotonic() + 2
    while time.monotonic() < until_then:
        for file in lab.files("b", backup):
            shutil.copyfile(file, lab.out / "disks" / file.name)
    lab.status()
    lab.ask()
    assert lab.known() == lab.told


# A copy that has been under way for any time cuts the site's files whenever the host has just opened one to mend it.
CUT_WHILE_MENDED = """
import glob, os
from swapchain.cluster.shard.children.write_log_service import WriteLogService
from swapchain.storage.store import Store

def take_in(self, *arguments, usual=Store.take_in):
    for file in glob.glob("out/disks/1.db-shm"):
        os.truncate(file, 0)
    return usual(self, *arguments)

def mend(self, *arguments, usual=WriteLogService.mend, plain=Store.take_in):
    Store.take_in = take_in
    try:
        return usual(self, *arguments)
    finally:
        Store.take_in = plain

WriteLogService.mend = mend
"""


def test_the_host_outlives_a_copy_that_goes_on_just_as_it_mends_the_file(lab):  # noqa: F811
    lab.down()
    lab.run_first(CUT_WHILE_MENDED)
    lab.up()
    lab.ask()
    lab.delete("b")
    until(lambda: lab.losses("b") or not lab.processes(), "the file is mended, or the host has died")
    assert lab.processes()
    lab.assert_keeps_all()


def test_a_lost_file_is_mended_without_a_wait(lab):  # noqa: F811
    """Until then the write log cannot be moved, and so every site of the machine refuses."""
    lab.down()
    lab.run_first("from swapchain.cluster.shard.faults import lost_disks\nlost_disks.monotonic = lambda: 1.0")
    lab.up()
    lab.delete("b")
    until(lambda: lab.losses("b"), "the file is mended, though no wall time passes")
    lab.assert_keeps_all()


def test_the_hosts_loop_goes_on_between_the_mending_of_many_files(monkeypatch):
    clock = SimpleNamespace(now=1.0)
    monkeypatch.setattr(lost_disks, "monotonic", lambda: clock.now)

    def mend(site, now):
        clock.now += 0.3
        return False

    timekeeper = SimpleNamespace(mark=SimpleNamespace(copied=False), now=int, unused=int)
    write_log = SimpleNamespace(doubted=lambda alive: [], mend=mend)
    disks = lost_disks.LostDisks(None, SimpleNamespace(alive={}, booting=set()), timekeeper, write_log, None)
    disks.unmended, turns = set(range(6)), []
    while disks.unmended:
        turns.append(len(disks.poll()))
        clock.now += 0.3
    assert turns == [2, 0, 2, 0, 2]
