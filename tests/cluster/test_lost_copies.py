"""A ledger's three copies: any one will do, no doubtful one is relied on, and the operator is told if all are lost."""

import shutil
import signal

import pytest
from rigs.cluster.backups import NO_COPY_IS_NOTICED
from rigs.cluster.fleet import Fleet, deliver_five, lose, pairs_of, two_sites_on_one_machine, voters_of
from rigs.cluster.holders import LOSS, STAYS, assert_kept, holders_of
from rigs.cluster.rig import HOLDERS_STAY_UNTIL_LOST, any_file, until
from rigs.cluster.takeovers import UP, all_run, attach, bring_up

from swapchain.client import Refusal
from swapchain.formats.folder import RunFolder
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import NO_WRITE

LOST_IN_THE_START = """
import glob, os
from swapchain.cluster.shard.children.write_log_service import WriteLogService

def losing(step, usual):
    def call(self, *arguments):
        if os.path.exists(order := f"{step}-{os.environ['SLURM_PROCID']}"):
            for part in open(order).read().split():
                for file in glob.glob(f"out/host-{os.environ['SLURM_PROCID']}/{part}"):
                    os.unlink(file)
        return usual(self, *arguments)
    return call

for step in "gather", "starting":
    setattr(WriteLogService, step, losing(step, getattr(WriteLogService, step)))
"""
COPIES_FILL_SLOWLY = """
import os
from swapchain.cluster.copies.keeper import Keeper

Keeper._fill = lambda *all, usual=Keeper._fill: not os.path.exists("slow") and usual(*all)
"""
ROTTEN_INHERITANCE = """
import sqlite3
from swapchain.storage.store import Store

def copy_to(self, path, usual=Store.copy_to):
    usual(self, path)
    db = sqlite3.connect(path, isolation_level=None)
    db.execute("INSERT INTO batches VALUES (0, 0, zeroblob(9))")
    db.close()

Store.copy_to = copy_to
"""
BROKEN_HOLDER = """
import os, time
from swapchain.cluster.copies.holder import Holder

def read(self, request, usual=Holder._read):
    if os.path.exists("broken-" + os.environ["SLURM_PROCID"]):
        raise OSError(5, "I/O error")
    return usual(self, request)

Holder._read = read
"""
LONG_FETCH = """
import os, time
from swapchain.cluster.copies.holder import Holder
from swapchain.storage import write_log

def read(self, request, usual=Holder._read):
    while os.path.exists("slow"):
        open("asked", "w").close()
        time.sleep(0.02)
    return usual(self, request)

Holder._read, write_log.lap_size = read, lambda sites: 1 << 16
"""
IDLE = ("--set", "duration_ms=400")  # a site that is busy writes its note again


def assert_said_aloud(fleet, rank, site):
    (loss,) = [
        text for text in fleet.rig.status(fleet.folder(rank))["warnings"] if LOSS in text and site in text
    ]
    assert loss in fleet.rig.do("status", fleet.folder(rank))
    assert loss in " ".join(fleet.rig.do("down", fleet.folder(rank), status=1).split())
    assert loss in fleet.rig.summary(fleet.folder(rank))["unchecked"]
    assert loss in fleet.rig.finish(fleet.hosts[rank], status=1)


@pytest.mark.parametrize("kept", [0, 1, 2], ids=["the owner", "one holder", "the other"])
def test_two_of_three_copies_are_lost_with_their_machines_and_then_the_third(rig, kept):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    fleet, _, a, b, owner, _ = bring_up(rig, 5)
    lost = [owner, *holders_of(fleet, owner)]
    stays, third = min({*range(5)} - {*lost}), lost.pop(kept)
    told = deliver_five(fleet.folder(stays), a, b, "precious")
    for ranks in lost, [*lost, third]:
        for rank in ranks:
            rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
        for rank in ranks:
            shutil.rmtree(fleet.folder(rank), ignore_errors=True)
        all_run(fleet, stays, but=ranks)
        assert_kept(fleet, stays, a, b, told)
        assert len(deliver_five(fleet.folder(stays), a, b, f"without {ranks}")) == 5
        until(lambda: voters_of(fleet, stays).isdisjoint(lost), "the first two have lost their seats")
    rig.do("down", fleet.folder(stays), status=1)
    summary = rig.summary(fleet.folder(stays))
    assert not any(summary["violations"].values()) and LOSS not in str(summary["unchecked"])


@pytest.mark.parametrize(
    ("others", "comes_back"),
    [("deleted", "whole"), ("older", "whole"), ("damaged", "whole"), ("deleted", "empty")],
)
def test_an_heir_waits_for_the_lost_machine_if_the_other_copies_are_spoilt(rig, others, comes_back):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    fleet, _, a, b, owner, _ = bring_up(rig, 5)
    if others == "older":
        rig.signal_all(signal.SIGSTOP)
        for rank in range(5):
            shutil.copytree(fleet.folder(rank) / "held", rig.path / f"old-{rank}")
        rig.signal_all(signal.SIGCONT)
    told = deliver_five(fleet.folder(owner), a, b, "precious")
    holders = holders_of(fleet, owner)
    rig.kill_all()
    lose(fleet, owner, comes_back, None)
    for rank in holders:
        held = fleet.folder(rank) / "held"
        if others == "damaged":
            for file in held.iterdir():
                file.write_bytes(b"damaged" * 1000)
        else:
            shutil.rmtree(held)
        if others == "older":
            (rig.path / f"old-{rank}").rename(held)
    for rank in {*range(5)} - {owner}:
        fleet.start(rank, *UP)
    awaited = f"the copy of its ledgers on machine {owner}"
    rig.wait_for(lambda status: awaited in status["waiting_for"], "the heir waits", fleet.folder(holders[0]))
    fleet.start(owner, *UP)
    heir = all_run(fleet)[a]["machine"]
    if comes_back == "empty":
        return assert_said_aloud(fleet, heir, a)
    assert_kept(fleet, heir, a, b, told)
    rig.do("down", fleet.folder(heir), status=None)
    summary = rig.summary(fleet.folder(heir))
    assert not any(summary["violations"].values()) and LOSS not in str(summary["unchecked"])


@pytest.mark.parametrize("held", [("old", "whole"), ("empty", "whole"), ("empty", "empty")])
def test_a_replaced_machine_takes_the_latest_copy_or_says_that_there_is_none(rig, held):
    fleet, _, a, b, owner, _ = bring_up(rig, 3, *STAYS)
    folders = [fleet.folder(rank) / "held" for rank in holders_of(fleet, owner)]
    rig.signal_all(signal.SIGSTOP)
    shutil.copytree(folders[0], rig.path / "old")
    rig.signal_all(signal.SIGCONT)
    told = deliver_five(fleet.folder(owner), a, b, "precious")
    rig.kill_all()
    lose(fleet, owner, "empty", None)
    for folder, how in zip(folders, held, strict=True):
        if how != "whole":
            shutil.rmtree(folder)
        if how == "old":
            (rig.path / "old").rename(folder)
    for rank in range(3):
        fleet.start(rank, *UP, *STAYS)
    all_run(fleet, owner)
    if "whole" in held:
        return assert_kept(fleet, owner, a, b, told)
    rig.kill_all(SLURM_PROCID=str(owner))  # which must not make it forget
    fleet.start(owner, *UP, *STAYS)
    all_run(fleet, owner)
    assert_said_aloud(fleet, owner, a)


@pytest.mark.parametrize("sign", ["the traces", "a later start", "its files"])
def test_the_only_copy_is_known_to_be_old_by(rig, sign):
    if sign != "its files":
        rig.run_first(NO_COPY_IS_NOTICED)
    fleet, _, a, b, owner, _ = bring_up(rig, 3, *STAYS)
    old, emptied = (fleet.folder(rank) / "held" for rank in holders_of(fleet, owner))
    rig.signal_all(signal.SIGSTOP)
    shutil.copytree(old, rig.path / "old")
    rig.signal_all(signal.SIGCONT)
    if sign == "a later start":
        lose(fleet, owner, "whole", None)
        fleet.start(owner, *UP, *STAYS)
        all_run(fleet, owner)
    deliver_five(fleet.folder(owner), a, b, "precious")
    rig.kill_all()
    for folder in old, emptied, fleet.folder(owner) / ("disks" if sign == "the traces" else ""):
        shutil.rmtree(folder)
    (rig.path / "old").rename(old)
    for rank in range(3):
        fleet.start(rank, *UP, *STAYS)
    all_run(fleet, owner)
    assert_said_aloud(fleet, owner, a)


@pytest.mark.parametrize(("old", "how"), [("holder", "files"), ("owner", "files"), ("holder", "snapshot")])
def test_one_of_two_folders_is_put_back_and_the_other_is_lost(rig, old, how):
    if how == "snapshot":
        rig.run_first(NO_COPY_IS_NOTICED)
    fleet, _, a, b, owner, holder = bring_up(rig, 2, *STAYS)
    rank = owner if old == "owner" else holder
    rig.signal_all(signal.SIGSTOP)
    shutil.copytree(fleet.folder(rank), rig.path / "old")
    rig.signal_all(signal.SIGCONT)
    deliver_five(fleet.folder(owner), a, b, "precious")
    rig.kill_all()
    lose(fleet, rank, "old", rig.path / "old")
    lose(fleet, 1 - rank, "empty", None)
    for rank in range(2):
        fleet.start(rank, *UP, *STAYS)
    all_run(fleet, owner)
    if how == "files":
        return assert_said_aloud(fleet, owner, a)
    rig.do("down", fleet.folder(owner), status=1)
    said = rig.finish(fleet.hosts[owner], status=1)
    assert "If a snapshot has been put back" in said or LOSS in said


def test_a_replaced_machine_gets_its_ledgers_though_one_holder_cannot_read(rig):
    rig.run_first(BROKEN_HOLDER)
    fleet, _, a, b, owner, _ = bring_up(rig, 3, *STAYS)
    told = deliver_five(fleet.folder(owner), a, b, "precious")
    (rig.path / f"broken-{holders_of(fleet, owner)[0]}").touch()
    lose(fleet, owner, "empty", None)
    fleet.start(owner, *UP, *STAYS)
    all_run(fleet, owner)
    assert_kept(fleet, owner, a, b, told)


@pytest.mark.parametrize(("after", "notes"), [("1000", "kept"), ("never", "kept"), ("1000", "deleted")])
def test_files_that_are_deleted_under_a_running_host_come_back_from_the_copies(rig, after, notes):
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


def test_the_other_sites_go_on_while_a_shard_fetches_a_lost_file(rig):
    rig.run_first(LONG_FETCH)
    fleet, nodes, a, b, rank, _ = bring_up(rig, 3)
    told = deliver_five(folder := fleet.folder(rank), a, b, "precious")
    rig.deliver(100, folder)  # after which the log no longer has all the writes
    (rig.path / "slow").touch()
    sites = {node.name: n for n, node in enumerate(RunFolder(folder).scenario().nodes) if node.endpoint}
    for file in folder.glob(f"disks/{sites[a]}.db*"):
        file.unlink(missing_ok=True)
    until((rig.path / "asked").exists, "the fetch has begun")
    rig.deliver(200, folder)
    assert len(deliver_five(folder, b, min(sites.keys() - {a, b}), "meanwhile")) == 5
    (rig.path / "slow").unlink()
    assert_kept(fleet, rank, a, b, told)
    assert all_run(fleet)[b]["pid"] == nodes[b]["pid"]


@pytest.mark.parametrize("then", ["heal", "rollback"])
def test_a_dead_sites_lost_file_costs_no_copy_anything(rig, then):
    fleet, _, a, b, rank, _ = bring_up(rig, 3, *STAYS)
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.kill_all(SLURM_PROCID=str(rank))  # after which its writes are no longer in the log
    fleet.start(rank, *UP, *STAYS)
    all_run(fleet)
    now_ms = rig.status(fleet.folder(rank))["time_ms"]
    rig.do("fault", fleet.folder(rank), "kill", a, b)
    names = [node.name for node in RunFolder(fleet.folder(rank)).scenario().nodes]
    for site in a, b:
        for file in fleet.folder(rank).glob(f"disks/{names.index(site)}.db*"):
            file.unlink()
    lose(fleet, holder := holders_of(fleet, rank)[0], "empty", None)
    fleet.start(holder, *UP, *STAYS)
    rig.wait_for(lambda s: set(s["machines"].values()) == {"running"}, "it is filled", fleet.folder(rank))
    if then == "rollback":
        rig.do("fault", fleet.folder(rank), "rollback", a, b, "--to-ms", now_ms)
    rig.do("fault", fleet.folder(rank), "heal")
    assert_kept(fleet, rank, a, b, told)


def test_a_file_that_an_heir_has_taken_from_its_own_damaged_copy_is_mended(rig):
    rig.run_first(ROTTEN_INHERITANCE)
    fleet, _, a, b, owner, other = bring_up(rig, 3)
    told = deliver_five(fleet.folder(owner), a, b, "precious")
    site = [node.name for node in RunFolder(fleet.folder(owner)).scenario().nodes].index(a)
    until(lambda: len(list(rig.out.glob(f"*/held/{site}.db"))) == 2, "the holders have moved a lap")
    lose(fleet, owner, "empty", None)
    until(lambda: any_file(rig.out, "*/shards/*/damaged"), "an heir has noticed")
    all_run(fleet, other, but=[owner])
    assert_kept(fleet, other, a, b, told)


def test_a_wipe_reaches_the_copies(rig):
    fleet, _, a, b, owner, other = bring_up(rig, 3)
    deliver_five(fleet.folder(owner), a, b, "wiped")
    rig.do("fault", fleet.folder(owner), "wipe", a, b, "--for-ms", 50)
    all_run(fleet)
    told = deliver_five(fleet.folder(owner), a, b, "precious")
    lose(fleet, owner, "empty", None)
    all_run(fleet, other, but=[owner])
    assert_kept(fleet, other, a, b, told)
    with attach(fleet.folder(other), a) as site, pytest.raises(Refusal, match="unknown_request"):
        site.ask(b, "wiped")


@pytest.mark.parametrize("step", ["gather", "starting"])
@pytest.mark.parametrize("files", ["disks/*.db*", "disks/*.db* traces/*"])
def test_files_that_a_shard_loses_as_it_starts_come_back_from_the_copies(rig, step, files):
    rig.run_first(LOST_IN_THE_START)
    fleet, _, a, b, rank, _ = bring_up(rig, 3, *STAYS)
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    (rig.path / f"{step}-{rank}").write_text(files)
    lose(fleet, rank, "whole", None)
    fleet.start(rank, *UP, *STAYS)
    all_run(fleet, rank)
    assert_kept(fleet, rank, a, b, told)


def test_a_holder_is_not_said_to_run_until_its_copies_are_filled_again(rig):
    rig.run_first(COPIES_FILL_SLOWLY)
    fleet = Fleet(rig, 2)
    fleet.up()
    rig.deliver(20, fleet.folder(0))
    (rig.path / "slow").touch()
    lose(fleet, 1, "empty", None)
    fleet.start(1, "--up", "--wait", "240", *UP[-4:])

    def has_started(status):
        return [node["state"] for node in status["nodes"].values()] == ["up"] * status["nodes_in_all"]

    rig.wait_for(has_started, "the holder has started", fleet.folder(0))
    rig.deliver(20, fleet.folder(1))
    status = rig.wait_for(lambda status: "copies" in status["waiting_for"], "it says so", fleet.folder(1))
    assert list(status["machines"].values())[1] == "ready"
    (rig.path / "slow").unlink()
    all_run(fleet)
    assert rig.status(fleet.folder(0))["warnings"] == []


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
    holders = holders_of(fleet, home)
    rig.do("down", folder)
    rig.expect_no_processes()
    for note in folder.glob("traces/*.written"):
        note.write_bytes(bytes(note.stat().st_size))
    for holder in holders:
        shutil.rmtree(fleet.folder(holder) / "held")
    fleet.up()
    assert not (folder / "damaged").exists()
    with attach(folder, a) as site:
        assert site.ask(b, "precious").delivered == 5
