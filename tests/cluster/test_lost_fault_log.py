"""No fault fires twice, even if the log that says that it has fired is lost."""

import shutil
from pathlib import Path

import pytest
from rigs.cluster.lab import (
    Lab,
)
from rigs.cluster.rig import until

from swapchain.formats.folder import RunFolder


@pytest.mark.parametrize("spoil", [Path.unlink, lambda log: log.write_bytes(b"")], ids=["deleted", "emptied"])
def test_on_one_machine_wipes_do_not_fire_again_once_their_log_is_lost(lab, spoil):
    lab.up()
    wipe_each_site(lab)
    lab.down()
    spoil(lab.out / "faults" / "0.jsonl")
    for _ in range(2):
        lab.up()
        assert not lab.status()["faults"]
        lab.ask(1)
        assert lab.known() == lab.told
        lab.do("down", lab.out, status=1)
        lab.expect_no_processes()


def as_an_earlier_release_left_it(lab):
    (lab.out / "traces" / "faults.sums").unlink(missing_ok=True)


def wipe_each_site(lab):
    def is_over():
        lab.ask(1)
        return not lab.status()["faults"]

    for site in "ab":
        lab.do("fault", lab.out, "wipe", site, "--when", "mid_step", "--for-ms", 20)
        until(is_over, "it has fired, and is over")
        assert lab.known() == lab.told


def assert_no_wipe_comes_again(lab, after_ms=0):
    for _ in range(2):
        lab.up()
        lab.wait_for(lambda status: status["time_ms"] > after_ms, "the wipes' time has come")
        assert not lab.status()["faults"]
        lab.ask(1)
        assert lab.known() == lab.told
        lab.do("down", lab.out, status=None)
        lab.expect_no_processes()
        assert all(event.do != "wipe" for event in RunFolder(lab.out).faults())


@pytest.mark.parametrize("end", [Lab.down, Lab.kill_all])
def test_nor_if_an_earlier_release_kept_no_checksum_of_the_log(lab, end):
    lab.up()
    wipe_each_site(lab)
    end(lab)
    as_an_earlier_release_left_it(lab)
    (lab.out / "faults" / "0.jsonl").unlink()
    assert_no_wipe_comes_again(lab)


def test_nor_if_a_backup_is_unpacked_over_the_folder(lab):
    with (lab.path / "scenario.toml").open("a") as file:  # so the backup has a log, but no live faults
        file.write('[[fault]]\nat_ms = 1\ndo = "kill"\nnodes = ["r"]\nfor_ms = 1\n')
    lab.up()
    lab.ask(1)
    lab.down()
    backup, told = shutil.copytree(lab.out, lab.path / "backup"), dict(lab.told)
    lab.up()
    wipe_each_site(lab)
    after_ms = lab.status()["time_ms"]
    lab.down()
    shutil.copytree(backup, lab.out, dirs_exist_ok=True)
    lab.told = told
    assert_no_wipe_comes_again(lab, after_ms)


@pytest.mark.parametrize("steps", [[Lab.down], [Lab.kill_all], [Lab.down, as_an_earlier_release_left_it]])
def test_a_fault_that_has_not_fired_goes_on_waiting(lab, steps):
    lab.up()
    lab.do("fault", lab.out, "wipe", "a", "--when", "mid_sync", "--for-ms", 20)
    lab.do("fault", lab.out, "kill", "r", "--when", "after_swap", "--for-ms", 20)
    for step in steps:
        step(lab)
    lab.up()
    assert lab.status()["faults"]
    lab.ask()
    lab.down()
    assert lab.summary()["faults_fired"] == 2


def test_a_new_fault_is_not_doubted_for_having_a_lost_ones_number(lab):
    lab.up()
    lab.do("fault", lab.out, "wipe", "a", "--when", "mid_sync", "--for-ms", 20)
    lab.down()
    shutil.copytree(lab.out.rename(lab.path / "backup"), lab.out)
    lab.up()
    lab.down()
    (lab.out / "faults" / "live.json").unlink()
    lab.up()
    lab.do("fault", lab.out, "wipe", "a", "--for-ms", 20)
    lab.do("down", lab.out)  # the map had all that the lost file did
    assert {event.do for event in RunFolder(lab.out).faults() if event.fault >= 0} == {"wipe"}
