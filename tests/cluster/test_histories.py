"""Nothing from a history that a restore gave up is believed, even where nothing shows that there was a restore."""

import shutil

import pytest
from rigs.cluster.backups import NO_COPY_IS_NOTICED, put_back, snapshot
from rigs.cluster.fleet import Fleet, deliver_five, two_sites_on_one_machine
from rigs.cluster.lab import (
    knows,
)
from rigs.cluster.rig import FOREVER, until


@pytest.mark.parametrize("when", ["down", "running", "killed"])
def test_a_ledger_file_of_a_copy_is_not_believed_though_no_peer_contradicts_it(lab, when):
    lab.up()
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    lab.up()
    lab.ask(1)
    lab.down()
    other = lab.out.rename(lab.path / "other")
    shutil.copytree(backup, lab.out)
    if when != "down":
        lab.up()
        lab.do("fault", lab.out, "pause", "r", "--for-ms", 600_000)  # so that the copy's times have passed
        lab.down()
        lab.up()
    if when == "killed":
        lab.do("fault", lab.out, "kill", "b")
        lab.wait_for(lambda status: status["nodes"]["b"]["state"] == "down", "it is dead")
    lab.put_back("b", other)
    lab.up() if when == "down" else lab.do("fault", lab.out, "heal")
    until(lambda: "a restore gave up" in lab.log(), "the host has noticed")
    assert lab.known() == {}
    assert len(list(lab.out.glob("damaged/*/1.db"))) == 1
    lab.told = {}
    lab.assert_keeps_all()


def test_files_from_later_in_the_start_that_a_snapshot_is_of_are_cut_back_to_the_fork(lab):
    lab.run_first(NO_COPY_IS_NOTICED)
    lab.up()
    lab.ask(1)
    monday, told = snapshot(lab, "monday"), dict(lab.told)
    lab.ask(1)
    lab.down()
    tuesday = shutil.copytree(lab.out, lab.path / "tuesday")
    put_back(monday, lab.out)
    assert "restored" not in lab.up()
    lab.down()
    for site in "ab":
        lab.put_back(site, tuesday)
    lab.up()
    assert lab.known() == told
    assert len(list(lab.out.glob("damaged/*/?.db"))) == 2


@pytest.mark.parametrize(
    "files", ["council", "generation.json", "disks/lineage", "council generation.json disks/lineage"]
)
@pytest.mark.parametrize("change", ["deleted", "older"])
def test_one_machine_loses_nothing_with_its_records_of_the_history(lab, files, change):
    lab.up()
    lab.ask(1)
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    lab.up()
    lab.ask(1)
    lab.kill_all()
    for name in files.split()[: 2 if change == "older" else None]:  # with all three older, it is a restore
        (lab.out / name).rename(lab.path / name.replace("/", "-"))
        if change == "older":
            (backup / name).rename(lab.out / name)
    lab.up()
    lab.assert_keeps_all()
    assert not (lab.out / "damaged").exists()


def test_the_disks_of_another_history_are_refused(lab):
    lab.up()
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    lab.up()
    lab.down()
    other = shutil.copytree(lab.out, lab.path / "other")
    put_back(backup, lab.out)
    lab.up()
    lab.ask(1)
    lab.down()
    put_back(other / "disks", lab.out / "disks")
    assert "disks: is of another run or history" in lab.do("up", "--out", lab.out, status=2)


@pytest.mark.parametrize("restores", [1, 7])
def test_a_folder_that_a_restore_from_snapshots_gave_up_is_turned_away(rig, restores):
    rig.run_first(NO_COPY_IS_NOTICED)
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    home = fleet.folder(rank := nodes[a]["machine"])
    backup = snapshot(rig, "monday")
    deliver_five(home, a, b, "given up")
    tuesday = snapshot(rig, "tuesday")
    for number in range(restores):
        rig.kill_all()
        put_back(backup, rig.out)
        fleet.up()
        confirmed = deliver_five(home, a, b, "after")
        backup = snapshot(rig, f"later-{number}")
    rig.kill_all()
    put_back(tuesday / home.name, home)
    hosts = [fleet.start(each, "--up", "--wait", "240", *FOREVER) for each in range(3)]
    assert "another history" in rig.finish(hosts[rank], 2)
    shutil.rmtree(home)
    fleet.up(rank)
    assert deliver_five(home, a, b, "after") == confirmed
    assert not knows(home, a, b, "given up")


@pytest.mark.parametrize("files", [["council"], ["council", "generation.json"]])
def test_an_earlier_backup_is_let_in_after_the_councils_files_were_deleted_everywhere(rig, files):
    def down():
        rig.do("down", home, status=None)
        rig.expect_no_processes()

    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    home = fleet.folder(nodes[a]["machine"])
    down()
    backup = shutil.copytree(home, rig.path / "backup")
    for path in (path for name in files for path in rig.out.glob(f"*/{name}")):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    fleet.up()
    confirmed = deliver_five(home, a, b, "after")
    down()
    put_back(backup, home)
    fleet.up()
    assert deliver_five(home, a, b, "after") == confirmed
