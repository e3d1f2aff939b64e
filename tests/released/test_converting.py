"""Clusters of several machines that earlier releases have left come up, with all that their client was told."""

import json
import shutil
from pathlib import Path

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import HANG_TIMEOUT, until
from rigs.stored_folders import (
    expected,
    history,
    unpack,
    writes,
)

from swapchain.client import connect
from swapchain.conversion import OLD_FILES
from swapchain.conversion.mirrors import split_mirrors
from swapchain.formats.folder import RunFolder
from swapchain.storage.last_write import WriteNote

HERE = Path(__file__).parent
CLUSTERS = [
    "format1/three",
    "format4/three",
    "format5/five",
    "format6/three",
    "format6/five",
    "format6/returned",
    "format7/five",
    "format7/returned",
    "format7-0.5.0/five",
    "format7-0.5.0/returned",
    "format8/five",
    "format8/returned",
]
WEST = "5.db"
# The process ends, as in a crash, just before it makes its so-manyth change to a folder's list of files.
CRASH = """
import os, sys

def crash(event, arguments, left=[int(os.environ.get("CRASH_AT", 0))]):
    if event in ("os.rename", "os.remove", "os.mkdir", "os.rmdir") and "__pycache__" not in str(arguments[0]):
        left[0] -= 1
        if not left[0]:
            os._exit(9)

sys.addaudithook(crash)
"""


class OldFleet(Fleet):
    def __init__(self, rig, archive):
        stored, name = (HERE / archive).parent, Path(archive).name
        unpack(rig, stored, name).rename(rig.out)
        super().__init__(rig, len(list(rig.out.glob("host-*"))))
        self.ranks, self.told = range(len(self.addresses)), expected(stored, name)["told"]
        self.scenario = shutil.copytree(self.folder(0), rig.path / "scenario")

    def start(self, rank):
        return super().start(rank, self.scenario, "--up", "--wait", 240, "--speed", 1, "--take-over-after", 4)

    def up(self, but=()):
        self.running = [rank for rank in self.ranks if rank not in but]
        for rank in self.running:
            self.start(rank)
        self.await_running()

    def await_running(self):
        def all_run():
            for rank in self.running:
                assert self.hosts[rank].poll() is None, self.hosts[rank].stdout.read()
            status = self.rig.status(self.folder(self.running[0]))
            serve = status and all(node["state"] == "up" for node in status["nodes"].values())
            return serve and list(status["machines"].values()).count("running") == len(self.running)

        until(all_run, "all run")

    def assert_nothing_is_lost(self):
        home = self.folder(self.running[0])
        with connect(home, "west", app="old", timeout_s=HANG_TIMEOUT) as site:
            for key, told in self.told.items():
                request = site.ask("east", key)
                assert (request.request, history(site, request)) == (told["request"], told["pairs"])
            ((pair, position, _, _),) = history(site, site.submit("east", "new", kind="measure"))
        earlier = [each for told in self.told.values() for each in told["pairs"]]
        assert all(int(pair) > int(each[0]) and position > each[1] for each in earlier)
        self.rig.do("down", home, status=None)
        self.rig.expect_no_processes()
        summary = self.rig.summary(home)
        assert not any(summary["violations"].values()), summary["findings"]
        assert not summary["node_errors"]
        return summary["unchecked"]

    def taken_over(self):
        (lost,) = json.loads(next(self.rig.out.glob("*/takeovers.json")).read_text())["takeovers"][0][0]
        return lost

    def mirror_of(self, rank):
        return json.loads((self.folder(rank) / "reservations").read_text().splitlines()[1 + rank])[3]

    def home_of_west(self):
        return next(rank for rank in self.ranks if (self.folder(rank) / "disks" / WEST).exists())


def tells_of_a_loss(unchecked):
    return any("lost confirmed" in line for line in unchecked)


@pytest.mark.parametrize("archive", CLUSTERS)
def test_it_comes_up_and_then_needs_none_of_its_old_files(rig, archive):
    fleet = OldFleet(rig, archive)
    fleet.up()
    unchecked = fleet.assert_nothing_is_lost()
    assert not tells_of_a_loss(unchecked) and not (unchecked and "returned" in archive)
    assert not [file for name in OLD_FILES for file in rig.out.glob(f"*/{name}")]
    fleet.up()
    fleet.assert_nothing_is_lost()


@pytest.mark.parametrize("archive", CLUSTERS)
def test_check_and_report_read_it_as_it_is(rig, archive):
    OldFleet(rig, archive)
    files = [file for file in rig.out.glob("host-*/**/*") if file.is_file() and file.suffix != ".db-shm"]
    before = [file.read_bytes() for file in files]
    for command in ("check", "report"):
        assert "BROKEN" not in rig.do(command, rig.out, status=int("returned" not in archive))
    assert [file.read_bytes() for file in files] == before


@pytest.mark.parametrize("rank", range(3))
@pytest.mark.parametrize("archive", ["format6/three", "format6/returned"])
def test_an_empty_machine_gets_its_ledgers_from_their_mirror(rig, archive, rank):
    fleet = OldFleet(rig, archive)
    before = writes(fleet.folder(rank))
    shutil.rmtree(fleet.folder(rank))
    fleet.up()
    assert not tells_of_a_loss(fleet.assert_nothing_is_lost())
    after = writes(fleet.folder(rank))
    assert {name: after[name][: len(old)] for name, old in before.items()} == before
    assert {RunFolder(file.parent).header().first_format for file in rig.out.rglob("run.json")} == {6}


@pytest.mark.parametrize("archive", ["format5/five", "format6/three", "format6/five"])
def test_mirrors_that_are_newer_than_their_sites_files_are_used(rig, archive):
    fleet = OldFleet(rig, archive)
    for log in rig.out.glob("*/disks/log-?"):
        log.unlink()
    fleet.up()
    fleet.assert_nothing_is_lost()


@pytest.mark.parametrize("archive", ["format5/five", "format6/five"])
def test_a_machine_that_was_taken_over_may_stay_away_and_come_back_later(rig, archive):
    fleet = OldFleet(rig, archive)
    fleet.up(but=[lost := fleet.taken_over()])
    fleet.start(lost)
    fleet.running = fleet.ranks
    fleet.await_running()
    assert not tells_of_a_loss(fleet.assert_nothing_is_lost())


def test_the_sites_of_an_heir_that_is_away_do_not_go_back_to_the_lost_machines_ledgers(rig):
    fleet = OldFleet(rig, "format6/five")
    heir = max(rank for rank in fleet.ranks if (fleet.folder(rank) / "disks" / WEST).exists())
    assert heir != fleet.taken_over()
    for rank in set(fleet.ranks) - {heir}:
        fleet.start(rank)
    status = rig.wait_for(
        lambda status: "running" in status["machines"].values(), "some run", fleet.folder(0)
    )
    assert status["nodes"].get("west", {}).get("state") != "up"
    fleet.start(heir)
    fleet.running = fleet.ranks
    fleet.await_running()
    assert not tells_of_a_loss(fleet.assert_nothing_is_lost())


@pytest.mark.parametrize("archive", ["format6/five", "format6/returned"])
def test_no_site_goes_back_if_the_records_of_a_takeover_are_deleted(rig, archive):
    fleet = OldFleet(rig, archive)
    for name in ("takeovers.json", "reservations", "placement.json"):
        for file in rig.out.glob(f"*/{name}"):
            file.unlink()
    fleet.up()
    assert not tells_of_a_loss(fleet.assert_nothing_is_lost())


@pytest.mark.parametrize("mirror", ["deleted", "damaged"])
def test_the_loss_of_a_folder_and_its_mirror_is_announced(rig, mirror):
    fleet = OldFleet(rig, "format6/three")
    home = fleet.home_of_west()
    for file in fleet.folder(fleet.mirror_of(home)).glob("mirrors.db*"):
        file.unlink() if mirror == "deleted" else file.write_bytes(b"damaged" * 1000)
    shutil.rmtree(fleet.folder(home))
    fleet.up()
    assert tells_of_a_loss(fleet.assert_nothing_is_lost())  # `east` still has that ledger


def test_a_folder_that_a_restore_under_the_earlier_release_gave_up_is_turned_away(rig):
    fleet = OldFleet(rig, "format6/forked")
    odd = fleet.home_of_west()
    for rank in fleet.ranks:
        fleet.start(rank)
    assert "another history" in rig.finish(fleet.hosts[odd], 2)
    rig.kill_all()
    shutil.rmtree(fleet.folder(odd))
    fleet.up()
    fleet.assert_nothing_is_lost()


def test_a_crash_at_any_step_of_the_conversion_loses_nothing(rig):
    """The mirror has the only copy of a machine's files."""
    fleet = OldFleet(rig, "format6/returned")
    holder, before = fleet.mirror_of(home := fleet.home_of_west()), writes(fleet.folder(home))
    shutil.rmtree(fleet.folder(home))
    rig.run_first(CRASH)
    step, tips = 0, fleet.folder(holder) / "held" / "tips"
    while step := step + 1:
        rig.environment["CRASH_AT"] = str(step)
        (info := fleet.folder(holder) / "cluster.json").touch()
        written, host = info.stat().st_mtime_ns, fleet.start(holder)
        until(lambda: host.poll() or info.stat().st_mtime_ns != written, "it crashes or listens")  # noqa: B023
        if not host.poll():
            break
    assert step > 5 and tips.exists()
    rig.kill_all()
    del rig.environment["CRASH_AT"]
    fleet.up()
    assert not tells_of_a_loss(fleet.assert_nothing_is_lost())
    assert writes(fleet.folder(home))[WEST][: len(before[WEST])] == before[WEST]


def test_mirrors_that_have_passed_their_folders_last_write_without_it_are_put_aside(rig):
    fleet = OldFleet(rig, "format6/three")
    home = fleet.folder(fleet.mirror_of(fleet.home_of_west()))
    assert split_mirrors(home, home / "own") and (home / "own" / WEST).exists()
    site, time = (note := WriteNote(home / "last-mirrored")).read()
    note.note((site, time - 1))
    assert not split_mirrors(home, home / "stray") and not list(home.glob("stray/*"))
    assert list(home.glob(f"damaged/*/{WEST}"))


def test_mirrors_are_whole_whichever_site_wrote_last(rig):
    fleet = OldFleet(rig, "format6/returned")
    home = fleet.folder(fleet.mirror_of(owner := fleet.home_of_west()))
    files = writes(fleet.folder(owner))
    assert len(files) == 2
    for name, its in files.items():
        WriteNote(home / "last-mirrored").note((site := int(Path(name).stem), its[-1][0]))
        assert split_mirrors(home, home / f"whole-{site}")
        WriteNote(home / "last-mirrored").note((site, its[-1][0] + 1))
        assert not split_mirrors(home, home / f"short-{site}")
