"""A ledger's two copies: no damaged one is relied on, and the operator is told of each that is lost."""

import shutil
import signal
import sqlite3
from contextlib import closing

import pytest
from cluster.rig import until
from cluster.test_machines import Fleet, deliver_five, lose, mirror_of, pairs_of, two_sites_on_one_machine
from cluster.test_surviving_a_takeover import ONE_HEIR
from cluster.test_takeover import UP, all_run, attach, bring_up

from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.control.takeovers import Takeovers
from swapchain.formats.folder import RunFolder
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import NO_WRITE

# The holder has vouched for the mirror by then.
SPOILT_IN_THE_TAKEOVER = """
import glob, os, shutil, sqlite3
from swapchain.cluster.host import takeover

def hand_over(config, usual=takeover.hand_over):
    file = f"out/host-{config.rank}/mirrors.db"
    how = open("how").read() if os.path.exists(f"spoil-{config.rank}") else ""
    if how == "damaged":
        db = sqlite3.connect(file, isolation_level=None)
        db.execute("UPDATE writes SET frames = zeroblob(length(frames))")
        db.close()
    elif how.startswith("disks"):
        shutil.rmtree(f"out/host-{config.rank}/disks")
        for each in glob.glob(f"out/host-{config.rank}/traces/*") if "traces" in how else ():
            os.unlink(each)
    elif how:
        for each in glob.glob(f"{file}*"):
            os.unlink(each)
    if how == "older":
        shutil.copy("older.db", file)
    usual(config)

takeover.hand_over = hand_over
"""
LOST_IN_THE_START = """
import glob, os
from swapchain.cluster.host.join import Joining

def losing(step, usual):
    def call(self, *arguments):
        if self._config.handover and os.path.exists(f"{step}-{self._config.rank}"):
            for part in ["disks/*.db*"] + ["traces/*"] * ("traces" in open("how").read()):
                for file in glob.glob(f"out/host-{self._config.rank}/{part}"):
                    os.unlink(file)
        return usual(self, *arguments)
    return call

Joining.catch_up, Joining.reserve = losing("catch_up", Joining.catch_up), losing("reserve", Joining.reserve)
"""
MIRRORS_FILL_SLOWLY = """
import os, time
from swapchain.cluster.mirror.client import MirrorClient

def catch_up(self, connection, usual=MirrorClient._catch_up):
    while os.path.exists(f"slow-{self._rank}"):
        time.sleep(0.05)
    usual(self, connection)

MirrorClient._catch_up = catch_up
"""
TIME_IS_RESERVED_ONCE = """
from swapchain.cluster.clock.timekeeper import Timekeeper

def keep_mark_ahead(self, *_):
    if self.mark.time < self.origin + 10**9:
        self.mark.write(self.origin + 10**9)

Timekeeper._keep_mark_ahead = keep_mark_ahead
"""
NO_RENEWAL_GETS_OUT = """
from swapchain.cluster.host.majority import Majority

Majority._must_renew = lambda self: False
"""
IDLE = ("--set", "duration_ms=400")  # a site that is busy writes its note again
LOSS = "may have lost confirmed requests"


def holder_of(fleet, rank):
    return Reservations(fleet.folder(rank), len(fleet.addresses)).by_rank[rank].mirror


def back_up(fleet, rank):
    fleet.rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    shutil.copytree(fleet.folder(rank), fleet.rig.path / "old")
    fleet.rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(rank))


def lose_with_a_spoilt_mirror(rig, how, folder):
    """The lost machine's host then starts again, with that kind of folder."""
    rig.run_first(SPOILT_IN_THE_TAKEOVER)
    rig.run_first(ONE_HEIR)
    fleet, _, a, b, lost, heir = bring_up(rig, 3)
    (rig.path / "heir").write_text(str(heir))
    for rank in {0, 1, 2} - {lost}:
        file, older = fleet.folder(rank) / "mirrors.db", rig.path / f"older-{rank}.db"
        with closing(sqlite3.connect(file)) as source, closing(sqlite3.connect(older)) as copy:
            source.backup(copy)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(lost))
    holder = holder_of(fleet, lost)
    (rig.path / f"older-{holder}.db").rename(rig.path / "older.db")
    (rig.path / "how").write_text(how)
    (rig.path / f"spoil-{holder}").touch()
    lose(fleet, lost, folder, None)
    until(lambda: Takeovers(fleet.folder(heir)).past, "the takeover is decided")

    def waits_or_serves(status):
        return "ledgers that it takes over" in status["waiting_for"] or status["nodes"].get(a, {}).get("pid")

    status = rig.wait_for(waits_or_serves, "the heir has decided", fleet.folder(heir))
    assert "ledgers that it takes over" in status["waiting_for"]
    fleet.start(lost, *UP)
    all_run(fleet, heir)
    return fleet, a, b, lost, heir, told


def assert_said_aloud(fleet, rank, site):
    (loss,) = [
        text for text in fleet.rig.status(fleet.folder(rank))["warnings"] if LOSS in text and site in text
    ]
    assert loss in fleet.rig.do("status", fleet.folder(rank))
    assert loss in " ".join(fleet.rig.do("down", fleet.folder(rank), status=1).split())
    assert loss in fleet.rig.summary(fleet.folder(rank))["unchecked"]
    assert loss in fleet.rig.finish(fleet.hosts[rank], status=1)


@pytest.mark.parametrize("how", ["deleted", "damaged", "older"])
def test_an_heir_waits_for_the_lost_machine_if_the_mirror_is_spoilt(rig, how):
    fleet, a, b, _, heir, told = lose_with_a_spoilt_mirror(rig, how, "whole")
    assert pairs_of(fleet, heir, b, a) == told
    assert rig.status(fleet.folder(heir))["warnings"] == []
    rig.do("down", fleet.folder(heir), status=None)
    summary = rig.summary(fleet.folder(heir))
    assert not any(summary["violations"].values()) and LOSS not in str(summary["unchecked"])


def test_an_heir_that_finds_neither_copy_says_so(rig):
    fleet, a, _, _, heir, _ = lose_with_a_spoilt_mirror(rig, "deleted", "empty")
    assert_said_aloud(fleet, heir, a)


@pytest.mark.parametrize("holders_folder", ["old", "empty", "whole"])
def test_a_replaced_machine_says_so_if_the_holder_of_its_mirror_has_lost_that_too(rig, holders_folder):
    options = (*UP, "--take-over-after", "1000")
    fleet, _, a, b, rank, _ = bring_up(rig, 3, *options[-2:])
    for other in {0, 1, 2} - {rank}:
        back_up(fleet, other)
        (rig.path / "old").rename(rig.path / f"old-{other}")
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.signal_all(signal.SIGSTOP)
    holder = holder_of(fleet, rank)
    rig.kill_all()
    lose(fleet, rank, "empty", None)
    lose(fleet, holder, holders_folder, rig.path / f"old-{holder}")
    for each in range(3):
        fleet.start(each, *options)
    all_run(fleet, rank)
    if holders_folder == "whole":
        assert pairs_of(fleet, rank, b, a) == told and rig.status(fleet.folder(rank))["warnings"] == []
        return
    rig.kill_all(SLURM_PROCID=str(rank))  # which must not make it forget
    fleet.start(rank, *options)
    all_run(fleet, rank)
    assert_said_aloud(fleet, rank, a)


@pytest.mark.parametrize(("after", "notes"), [("1000", "kept"), ("never", "kept"), ("1000", "deleted")])
def test_files_that_are_deleted_under_a_running_host_come_back_from_its_mirror(rig, after, notes):
    fleet, nodes, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", after, *IDLE * (notes == "deleted"))
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    if notes == "kept":
        shutil.rmtree(fleet.folder(rank) / "disks")
    else:
        for file in [*fleet.folder(rank).glob("disks/*"), *fleet.folder(rank).glob("traces/*")]:
            file.unlink()
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(rank))
    until(lambda: all(all_run(fleet)[s]["pid"] != nodes[s]["pid"] for s in (a, b)), "both have started again")
    with attach(fleet.folder(rank), a) as site:
        assert site.ask(b, "precious").delivered == 5
    assert pairs_of(fleet, rank, b, a) == told
    assert rig.status(fleet.folder(rank))["warnings"] == []


def test_a_dead_sites_lost_file_does_not_keep_its_machine_from_a_new_mirror(rig):
    fleet, _, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.kill_all(SLURM_PROCID=str(rank))  # after which its writes are no longer in the log
    fleet.start(rank, *UP, "--take-over-after", "1000")
    all_run(fleet)
    rig.do("fault", fleet.folder(rank), "kill", a)
    number = [node.name for node in RunFolder(fleet.folder(rank)).scenario().nodes].index(a)
    for file in fleet.folder(rank).glob(f"disks/{number}.db*"):
        file.unlink()
    rig.kill_all(SLURM_PROCID=str(holder := holder_of(fleet, rank)))
    fleet.start(holder, *UP, "--take-over-after", "1000")
    rig.wait_for(lambda s: set(s["machines"].values()) == {"running"}, "it has a mirror", fleet.folder(rank))
    rig.do("fault", fleet.folder(rank), "heal")
    assert pairs_of(fleet, rank, b, a) == told


@pytest.mark.parametrize("step", ["spoil", "catch_up", "reserve"])
@pytest.mark.parametrize("files", ["disks", "disks and traces"])
def test_files_that_a_survivor_loses_during_a_takeover_come_back_from_its_mirror(rig, step, files):
    rig.run_first(LOST_IN_THE_START)
    rig.run_first(SPOILT_IN_THE_TAKEOVER)
    fleet, _, a, b, rank, _ = bring_up(rig, 3)
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    (lost,) = {0, 1, 2} - {rank, holder_of(fleet, rank)}
    (rig.path / "how").write_text(files)
    (rig.path / f"{step}-{rank}").touch()
    lose(fleet, lost, "whole", None)
    until(lambda: Takeovers(fleet.folder(rank)).past, "the takeover is decided")
    fleet.start(lost, *UP)
    all_run(fleet, rank)
    with attach(fleet.folder(rank), a) as site:
        assert site.ask(b, "precious").delivered == 5
    assert pairs_of(fleet, rank, b, a) == told


def test_a_holder_is_not_said_to_run_until_its_mirror_is_filled_again(rig):
    rig.run_first(MIRRORS_FILL_SLOWLY)
    fleet = Fleet(rig, 2)
    fleet.up()
    (rig.path / "slow-0").touch()
    lose(fleet, 1, "empty", None)
    fleet.start(1, "--up", "--wait", "240", *UP[-4:])

    def has_started(status):
        return list(status["machines"].values())[1] == "running" or "to be filled" in status["waiting_for"]

    status = rig.wait_for(has_started, "the holder has started", fleet.folder(0))
    assert list(status["machines"].values()) == ["running", "ready"]
    assert "only copy" in status["warnings"][0]
    (rig.path / "slow-0").unlink()
    all_run(fleet)
    assert rig.status(fleet.folder(0))["warnings"] == []


def assert_said_after_a_start(fleet, rank, site):
    for each in range(3):
        fleet.start(each, *UP, "--take-over-after", "1000")
    all_run(fleet, rank)
    assert_said_aloud(fleet, rank, site)


def test_an_older_mirrors_file_in_a_stopped_hosts_folder_is_noticed(rig):
    fleet, _, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    deliver_five(fleet.folder(rank), a, b, "first")
    file = fleet.folder(holder_of(fleet, rank)) / "mirrors.db"
    with closing(sqlite3.connect(file)) as source, closing(sqlite3.connect(rig.path / "older.db")) as copy:
        source.backup(copy)
    deliver_five(fleet.folder(rank), a, b, "precious")
    rig.kill_all()
    lose(fleet, rank, "empty", None)
    for each in file.parent.glob("mirrors.db*"):
        each.unlink()
    shutil.copy(rig.path / "older.db", file)
    assert_said_after_a_start(fleet, rank, a)


def test_disks_and_traces_that_a_stopped_host_has_lost_with_their_mirror_are_missed(rig):
    fleet, _, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    deliver_five(fleet.folder(rank), a, b, "precious")
    last = Reservations(fleet.folder(rank), 3).by_rank[rank].epoch
    until(lambda: Reservations(fleet.folder(rank), 3).by_rank[rank].epoch > last, "it has reserved again")
    rig.kill_all()
    lose(fleet, holder_of(fleet, rank), "empty", None)
    for file in [*fleet.folder(rank).glob("disks/*"), *fleet.folder(rank).glob("traces/*")]:
        file.unlink()
    assert_said_after_a_start(fleet, rank, a)


def revert(fleet, rank):
    """To what `back_up` has kept, as with a snapshot of the disk: nothing shows that the folder is a copy."""
    folder, old = fleet.folder(rank), fleet.rig.path / "old"
    for file in [file for file in folder.rglob("*") if file.is_file() and file.name != "scenario.json"]:
        if (kept := old / file.relative_to(folder)).exists():
            file.write_bytes(kept.read_bytes())
        else:
            file.unlink()


@pytest.mark.parametrize(
    "recorded", [True, pytest.param(False, marks=pytest.mark.xfail(reason="it is as after a power cut"))]
)
def test_a_snapshot_of_the_holder_from_just_before_a_write_is_noticed(rig, recorded):
    rig.run_first(TIME_IS_RESERVED_ONCE + NO_RENEWAL_GETS_OUT * (not recorded))
    fleet, _, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    deliver_five(fleet.folder(rank), a, b, "first")
    (third,) = {0, 1, 2} - {rank, holder := holder_of(fleet, rank)}
    back_up(fleet, holder)
    deliver_five(fleet.folder(rank), a, b, "precious")
    then = Reservations(rig.path / "old", 3).by_rank[holder].epoch
    if recorded:
        until(lambda: Reservations(fleet.folder(third), 3).by_rank[holder].epoch > then, "a third has heard")
    rig.kill_all()
    lose(fleet, rank, "empty", None)
    revert(fleet, holder)
    assert_said_after_a_start(fleet, rank, a)


def test_a_machine_says_so_if_those_that_knew_where_its_mirror_was_have_all_forgotten(rig):
    fleet, _, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    deliver_five(fleet.folder(rank), a, b, "first")
    (second,) = {0, 1, 2} - {rank, first := holder_of(fleet, rank)}
    rig.kill_all(SLURM_PROCID=str(first))
    until(lambda: holder_of(fleet, rank) == second, "its mirror has moved")
    deliver_five(fleet.folder(rank), a, b, "precious")
    for each in (rank, second):
        lose(fleet, each, "empty", None)
    assert_said_after_a_start(fleet, rank, a)


def test_a_note_of_the_last_write_that_cannot_be_read_is_not_taken_for_none(tmp_path):
    (tmp_path / "traces").mkdir()
    note = LastWrite(tmp_path / "disks" / "0.db")
    assert note.read() == NO_WRITE
    (tmp_path / "traces" / "0.written").symlink_to("/proc/self/mem")  # whose start gives EIO
    with pytest.raises(OSError, match="Input/output error"):
        note.read()


def test_a_damaged_note_does_not_condemn_the_only_copy(rig):
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    folder = fleet.folder(home := nodes[a]["machine"])
    deliver_five(folder, a, b, "precious")
    holder = mirror_of(fleet, home)
    rig.do("down", folder)
    rig.expect_no_processes()
    for note in folder.glob("traces/*.written"):
        note.write_bytes(bytes(note.stat().st_size))
    shutil.rmtree(fleet.folder(holder))
    fleet.up()
    assert not (folder / "damaged").exists()
    with attach(folder, a) as site:
        assert site.ask(b, "precious").delivered == 5


@pytest.mark.parametrize("spares_folder", ["whole", "snapshot"])
def test_a_spare_doubts_its_mirrors_only_if_its_folder_is_old(rig, spares_folder):
    fleet, *_ = bring_up(rig, 3)
    lose(fleet, 2, "whole", None)
    all_run(fleet, but=[2])
    fleet.start(2, *UP)
    all_run(fleet)
    back_up(fleet, 2)
    if spares_folder == "snapshot":
        rig.kill_all(SLURM_PROCID="2")
        fleet.start(2, *UP)
    then, rank = Reservations(rig.path / "old", 3).by_rank, 2 if spares_folder == "snapshot" else 0
    if spares_folder == "whole":
        rig.kill_all(SLURM_PROCID="2")
        then = Reservations(fleet.folder(2), 3).by_rank
    until(lambda: Reservations(fleet.folder(1), 3).by_rank[rank].epoch > then[rank].epoch, "it has moved on")
    rig.kill_all(SLURM_PROCID="2")
    if spares_folder == "snapshot":
        revert(fleet, 2)
    shutil.rmtree(fleet.folder(2) / "in-doubt", ignore_errors=True)
    fleet.start(2, *UP)
    all_run(fleet)
    assert (fleet.folder(2) / "in-doubt").exists() == (spares_folder == "snapshot")
