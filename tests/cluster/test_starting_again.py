"""A cluster's folder that was copied, or that has lost a file, and the start that builds on it."""

import json
import os
import shutil
import signal

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.folders import SHORT, SSH, changed, contents, do_hosts, machines, start_hosts
from rigs.cluster.restarts import RestartedLab
from rigs.cluster.rig import assert_clean, until

from swapchain.cluster.host.folders import read_map

_UPGRADED = "from swapchain.checkpoints import folder; folder._source = lambda: b'another build'"
_NOTE_SYNCS = """
import os

def fsync(file, fsync=os.fsync):
    fsync(file)
    with open({log!r}, "a") as log:
        log.write(os.readlink(f"/proc/self/fd/{{file}}") + "\\n")

os.fsync = fsync
"""


@pytest.fixture(params=[1, 3], ids=["one machine", "three machines"])
def cluster(request, tmp_path):
    cluster = RestartedLab(tmp_path)
    request.addfinalizer(cluster.dismantle)
    cluster.begin(request.param)
    return cluster


def restore(folder):
    old = folder.rename(folder.with_name("before-restoring"))
    shutil.copytree(old, folder, symlinks=True)
    shutil.rmtree(old)
    return {str(path) for path in (folder.parent, folder, *folder.rglob("*")) if not path.is_symlink()}


def noting_syncs(rig):
    log = rig.path / "syncs"
    log.write_text("")
    rig.run_first(_NOTE_SYNCS.format(log=str(log)))
    return lambda: set(log.read_text().splitlines())


def test_a_restored_folder_is_synced_before_its_cluster_is_up(cluster):
    cluster.down()
    restored, synced = restore(cluster.out), noting_syncs(cluster)
    cluster.up()
    assert restored - synced() == set()


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_copied_run_is_synced_before_it_is_resumed(rig, engine):
    rig.do(engine, *SHORT, "--out", rig.out)
    for name in ("engine.json", "summary.json"):
        (rig.out / name).unlink()
    restored, synced = restore(rig.out), noting_syncs(rig)
    rig.do(engine, "--resume", rig.out)
    assert restored - synced() == set()


def damage(path, how):
    if path.is_dir():
        shutil.rmtree(path)
        if how == "empty":
            return path.mkdir()
    path.unlink(missing_ok=True)
    if how != "missing":
        path.write_bytes(b"" if how == "empty" else b"junk\xff\n" * 50)


@pytest.mark.parametrize("cluster", [1], indirect=True)
@pytest.mark.parametrize("part", range(3))
@pytest.mark.parametrize("how", ["missing", "empty", "junk"])
def test_with_any_file_spoilt_up_loses_nothing_or_names_it_and_changes_nothing(cluster, how, part):
    """On one machine `disks/` has both copies of the ledger. Its loss is tested in test_real_disks.py."""
    cluster.down()
    whole = shutil.copytree(cluster.out, cluster.path / "whole", symlinks=True)
    # Of those that are alike, the first stands for all.
    alike = {
        *whole.glob("**/traces/[12].*"),
        *whole.glob("**/gateways/b.json"),
        whole / "disks/1.db",
    }
    paths = [path for path in sorted(whole.rglob("*")) if not {path, *path.parents} & alike]
    for name in [os.path.relpath(path, whole) for path in paths][part::3]:
        if name == "disks" and how != "junk":
            continue
        shutil.rmtree(cluster.out)
        shutil.copytree(whole, cluster.out, symlinks=True)
        damage(cluster.out / name, how)
        before, up = contents(cluster.out), cluster.start(*cluster.words)
        said = cluster.finish(up, None)
        if up.returncode:
            assert (name, up.returncode, changed(before, contents(cluster.out))) == (name, 2, []), said
            assert f"{cluster.out / name}" in said and not cluster.processes()
        else:
            assert cluster.known() == cluster.told, name
            cluster.down()


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_no_machine_starts_if_one_has_a_file_that_nothing_can_mend(cluster):
    cluster.down()
    for name in ("generation.json", "host.json", "faults/live.json"):
        whole = (file := cluster.out / "host-1" / name).read_bytes()
        damage(file, "junk")
        before = contents(cluster.out)
        assert str(file) in cluster.do(*cluster.words, status=2)
        assert changed(before, contents(cluster.out)) == []
        file.write_bytes(whole)
    damage(cluster.out / "host-0" / "faults", "missing")
    cluster.up()
    assert cluster.known() == cluster.told


@pytest.mark.parametrize("while_up", [False, True])
def test_another_sites_ledger_file_counts_as_a_damaged_one(cluster, while_up):
    cluster.down()
    ours, theirs = (next(cluster.out.glob(f"**/disks/{site}.db")) for site in (1, 0))
    if while_up:
        cluster.up()
    shutil.copyfile(theirs, ours)
    if not while_up:
        cluster.up()
    until(
        lambda: "it is the file of node 0" in (ours.parent.parent / "host.log").read_text(), "it is noticed"
    )
    cluster.assert_keeps_all()


def finish_without_a_machine(rig, upgraded):
    lost = machines(rig, 3)[1]
    rig.hold_at(200)
    run = rig.start("run", *SHORT, "--out", rig.out, "--hosts", "hosts", *SSH, "--checkpoint-s", 0.3)
    until(lambda: read_map(rig.out / "host-1").kept, "a checkpoint is kept")
    rig.kill_all(MACHINE=lost)
    rig.release()
    rig.finish(run)
    rig.expect_no_processes()
    if upgraded:  # the lost machine still has a checkpoint
        rig.run_first(_UPGRADED)


@pytest.mark.parametrize("upgraded", [False, True])
def test_up_takes_a_finished_run_that_went_on_without_a_machine(rig, upgraded):
    finish_without_a_machine(rig, upgraded)
    delivered = rig.summary()["delivered"]
    rig.do("up", "--out", rig.out, *SSH)
    assert len(rig.status()["machines"]) == 3
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert not any(rig.out.glob("host-1/traces/*.trace")) and rig.summary()["delivered"] >= delivered > 0


@pytest.mark.parametrize("upgraded", [False, True])
def test_and_so_do_hosts_that_are_resumed_by_hand(rig, upgraded):
    finish_without_a_machine(rig, upgraded)
    rig.finish(start_hosts(rig, 3, "--resume")[1])


def test_even_if_the_machine_that_missed_the_end_starts_first(rig):
    finish_without_a_machine(rig, upgraded=True)
    words = "host", "--hosts", "hosts", "--key", "key", "--out", rig.out, "--wait", 240, "--resume", "--rank"
    first = rig.start(*words, 1)
    assert "whether the run has finished" in first.stdout.readline()
    for host in (first, rig.start(*words, 0), rig.start(*words, 2)):
        rig.finish(host)
    assert rig.summary(rig.out / "host-1")["delivered"] == rig.summary()["delivered"]


def test_and_so_does_one_host_beside_the_folders_of_all(rig):
    finish_without_a_machine(rig, upgraded=True)
    machines(rig, 1)
    do_hosts(rig, 1, "--resume")
    assert rig.summary(rig.out / "host-0")["delivered"] == rig.summary()["delivered"]


def test_and_those_whose_run_had_no_council(rig):
    finish_without_a_machine(rig, upgraded=True)
    for folder in rig.out.glob("host-*"):
        map = json.loads((folder / "generation.json").read_text())
        plan = {name: map[name] for name in ("hosts_file", "summary", "audited_by")}
        (folder / "generation.json").write_text(json.dumps({"format": 1, "plan": plan, "kept": map["kept"]}))
    rig.do("check", rig.out)
    before = contents(rig.out, "host-[02]/traces/*.trace", "host-[02]/disks/*.db")
    do_hosts(rig, 3, "--resume")
    assert changed(before, contents(rig.out, "host-*/traces/*.trace", "host-*/disks/*.db")) == []
    assert rig.summary(rig.out / "host-1")["delivered"] == rig.summary()["delivered"]


@pytest.mark.parametrize("stopped", [False, True], ids=["killed", "stopped"])
def test_every_host_refuses_an_unfinished_run_of_another_build_and_changes_nothing(rig, stopped):
    machines(rig, 3)
    rig.hold_at(200)
    hosts = start_hosts(rig, 3, *SHORT, "--checkpoint-s", 0.3)
    until(lambda: len(list(rig.out.glob("host-*/checkpoints/kept"))) == 3, "a checkpoint is kept")
    if stopped:
        hosts[0].send_signal(signal.SIGINT)
        rig.expect_no_processes()
    rig.kill_all()
    rig.run_first(_UPGRADED)
    before = contents(rig.out)
    for text in do_hosts(rig, 3, "--resume", "--wait", 1e6, status=2):
        assert "another build" in text and "If you delete" in text
    (text,) = do_hosts(rig, 1, "--resume", "--wait", 0.5, status=2)
    assert "another build" in text and "did not show up" in text and "If you delete" not in text
    assert changed(before, contents(rig.out)) == []


def test_a_host_that_is_given_no_scenario_takes_up_its_folders(rig):
    machines(rig, 2)
    do_hosts(rig, 2, "line8", *SHORT)
    hosts = start_hosts(rig, 2, "--up")
    until(lambda: hosts[0].poll() or rig.status(rig.out / "host-0"), "it is up, or refused")
    assert hosts[0].poll() is None, hosts[0].stdout.read()
    rig.wait_for(
        lambda status: set(status["machines"].values()) == {"running"}, "all run", rig.out / "host-0"
    )
    rig.do("down", rig.out / "host-0")


def test_a_new_host_that_was_turned_away_can_be_given_the_right_scenario(rig):
    fleet, right = Fleet(rig, 2), ("line8", *SHORT, "--up", "--wait", "240")
    fleet.start(0, *right)
    assert "another scenario" in rig.finish(fleet.start(1, "--up"), 2)
    assert any("is running" in line for line in fleet.start(1, *right).stdout)
    rig.do("down", fleet.folder(1))
    assert len({(fleet.folder(rank) / "scenario.json").read_bytes() for rank in range(2)}) == 1


def test_set_on_a_used_folder_is_held_against_its_own_scenario(rig):
    """The demo has no node r4."""
    fleet, own = Fleet(rig, 2), ("--set", "node.r4.memories=20")
    hosts = [fleet.start(rank, "line8", *SHORT, *own, "--up", "--wait", "240") for rank in range(2)]
    assert any("is running" in line for line in hosts[0].stdout)
    rig.do("down", fleet.folder(0))
    for host in hosts:
        rig.finish(host)
    other = "--set", "node.r4.memories=21"
    assert "was used for another scenario" in rig.finish(fleet.start(0, "--up", *other), 2)
    assert "swapchain host" in rig.do("up", "--out", rig.out, *other, status=2)
    hosts = [fleet.start(rank, *own, "--up", "--wait", "240") for rank in range(2)]
    assert any("is running" in line for line in hosts[0].stdout)
    rig.do("down", fleet.folder(0))
