"""What a cluster still gets wrong. Each test says what a user would want, and is expected to fail."""

import shutil
import signal
from functools import partial

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, lose, mirror_of, two_sites_on_one_machine
from rigs.cluster.lab import (
    knows,
)
from rigs.cluster.rig import until

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.storage.write_log import BLOCK

xfail = partial(pytest.mark.xfail, raises=AssertionError)


@xfail(reason="no third copy exists")
def test_a_ledger_outlasts_the_loss_of_both_its_disks(lab):
    lab.up()
    lab.ask()
    lab.down()
    shutil.rmtree(lab.out / "disks")
    lab.up()
    assert lab.known() == lab.told


def test_a_ledger_outlasts_the_loss_of_its_machine_and_its_mirror(rig):
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    home = nodes[a]["machine"]
    deliver_five(fleet.folder(home), a, b, "precious")
    lost = home, mirror_of(fleet, home)
    for rank in lost:
        lose(fleet, rank, "empty", None)
    fleet.up(*lost)
    assert knows(fleet.folder(home), a, b, "precious")


def test_a_copy_that_is_put_back_gives_no_position_out_again(lab):
    lab.up()
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    for _ in range(2):
        shutil.rmtree(lab.out)
        shutil.copytree(backup, lab.out)
        lab.up()
        lab.ask(1)
        lab.down()
    assert lab.told["key-1"][1] != lab.told["key-2"][1]


@xfail(reason="it leaves the same time stamps as `cp -a` over the folder")
def test_a_change_of_modes_is_no_copy(tmp_path):
    HighWaterMark(tmp_path).write(1)
    file = tmp_path / "mark.json"
    until(lambda: file.chmod(0o600) or file.stat().st_ctime_ns != file.stat().st_mtime_ns, "time passes")
    assert not HighWaterMark(tmp_path).copied


def test_a_copy_of_a_folder_that_was_up_says_what_it_may_lack(lab):
    lab.up()
    lab.kill_all()
    copy = shutil.copytree(lab.out, lab.path / "copy")
    assert "may also lack what was confirmed before" in lab.do("up", "--out", copy)


@xfail(reason="writes can move from the log, which is copied later, into files that are copied already")
def test_a_slow_copy_of_a_live_folder_has_all_that_was_confirmed_before_it_began(lab):
    def first_blocks():
        return [file.read_bytes()[:BLOCK] for file in sorted(lab.out.glob("disks/log-[01]"))]

    def is_overwritten():
        lab.ask()
        return all(now != then for now, then in zip(first_blocks(), before, strict=True))

    lab.up()
    lab.ask(1)
    told, before, early = dict(lab.told), first_blocks(), lab.path / "early"
    lab.signal_all(signal.SIGSTOP)
    shutil.copytree(lab.out, early)
    lab.signal_all(signal.SIGCONT)
    until(is_overwritten, "the log has gone round")
    lab.kill_all()
    for site in "ab":
        lab.put_back(site, early)
    lab.told = dict(told)
    lab.up()
    assert lab.known() == told


def test_a_copy_that_lacks_confirmed_requests_says_so_for_as_long_as_it_serves(lab):
    """As if the ledgers' files had been read before any write was moved, and the log after a `down`."""
    lab.up()
    lab.ask(1)
    lab.kill_all()
    original = lab.out.rename(lab.path / "original")
    shutil.copytree(original, lab.out, ignore=shutil.ignore_patterns("*.db*", "log-?"))
    assert "may have lost confirmed requests" in lab.up()
    lab.kill_all()
    lab.up()
    assert lab.known() == {} and "the ledgers of a, b may have lost" in lab.do("status", lab.out)
    assert any("may have lost confirmed requests" in line for line in lab.down())
