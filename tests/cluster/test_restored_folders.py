"""A command that is refused or cut short takes nothing from a backup, and leaves nothing in the way of the next."""

import shutil
from functools import partial
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace
from rigs.cluster.cut_short import is_cut_short
from rigs.cluster.folders import contents

from swapchain.audit import live
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import Checkpoint, checkpoint_of
from swapchain.cluster.admission import admit, is_restored
from swapchain.cluster.backup.archive import restore
from swapchain.cluster.backup.spreading import move_in
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.config import HostConfig, Machine
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.host.start import host_for
from swapchain.cluster.inspection import inspect_folder
from swapchain.cluster.launcher import Launcher
from swapchain.cluster.run_dir import ClusterInfo, is_used, read_cluster_info, write_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.formats.folder import RunFolder

BACKUP = Path(__file__).parents[1] / "released/format7/three.backup"
MACHINES = Machine("127.0.0.1", 1), Machine("127.0.0.1", 2)


@pytest.fixture
def out(tmp_path):
    restore(BACKUP, tmp_path / "out")
    return tmp_path / "out"


def first_host(out, **changes):
    scenario, options = RunFolder(out).scenario(), read_cluster_info(out).options
    return replace(HostConfig(str(out / "host-0"), scenario, options, bytes(32), MACHINES), **changes)


def ledgers(folder):
    return contents(folder, "disks/*.db", "traces/*.trace")


@pytest.mark.parametrize("launcher", [{"is_new": True}, {"run_id": "another"}])
def test_a_host_of_another_launcher_moves_nothing(out, launcher):
    before = contents(out)
    with pytest.raises(BadInput, match="launcher's folder"):
        move_in(first_host(out, launched=True, **launcher))
    assert contents(out) == before


def test_a_launcher_that_reaches_no_machine_leaves_the_folder_to_any(out):
    launcher = Launcher(first_host(out, folder=str(out)), "false", 0)
    launcher.start([0, 1])
    with pytest.raises(RunFailed):
        launcher.until_running(lambda _: None)
    assert is_restored(out) and not read_cluster_info(out).machines


@pytest.mark.parametrize("by", ["kill", "full disk"])
def test_a_move_that_is_cut_short_is_finished_and_its_rest_is_never_served(out, by):
    whole, config = ledgers(out), first_host(out)
    for step in count():
        if not is_cut_short(partial(move_in, config), step, by):
            break
        if ledgers(out) != whole:
            with pytest.raises(BadInput, match="hosts"):
                admit(replace(config, folder=str(out), machines=()), 0)
        inspect_folder(out / "host-0")
        if is_restored(out):
            move_in(config)
        assert ledgers(out / "host-0") == whole and is_restored(out / "host-0")
        shutil.rmtree(out)
        restore(BACKUP, out)
    assert step > 8


@pytest.mark.parametrize("by", ["kill", "full disk"])
def test_a_restore_onto_a_disk_of_its_own_can_be_repeated(tmp_path, monkeypatch, by):
    monkeypatch.setattr("swapchain.cluster.backup.archive.time_ns", lambda: 10**18)  # which a restore notes
    restore(BACKUP, out := tmp_path / "whole")
    whole, disk = contents(out, "[!.]*", "[!.]*/*") | {"lost+found": False}, tmp_path / "disk"
    for step in count():
        (disk / "lost+found").mkdir(parents=True)
        if (was_cut := is_cut_short(partial(restore, BACKUP, disk), step, by)) and not is_used(disk):
            restore(BACKUP, disk)
        assert contents(disk, "[!.]*", "[!.]*/*") == whole
        if not was_cut:
            break
        shutil.rmtree(disk)
    assert step > 10


@pytest.mark.parametrize("decisions", [0, 1, 5])
def test_it_parts_from_every_folder_of_the_original(out, decisions):
    """The original may have confirmed any number of writes since the backup, and decided nothing."""
    original = read_map(out).lineage
    move_in(first_host(out))
    restored = read_map(out / "host-0").lineage
    assert restored.has_parted_from(original.extended(original.tip[0], decisions))
    assert restored.includes(original) and not restored.has_parted_from(restored.extended(7))


def test_a_backup_from_within_the_audits_first_round_lacks_nothing(out):
    context = RunContext(RunFolder(out))
    live.save(context.folder, replace(Checkpoint.first(context), shares=1))
    with checkpoint_of(context) as checkpoint:
        assert checkpoint.lacking(context.folder) == [] and checkpoint.shares == 1


def test_several_machines_get_a_shared_checkpoint_even_if_it_has_no_round(out):
    """With one that is not shared, each would look for the others' rows in a file of its own."""
    live.save(RunFolder(out), Checkpoint.first(RunContext(RunFolder(out))))
    move_in(first_host(out))
    with checkpoint_of(RunContext(RunFolder(out / "host-0"))) as checkpoint:
        assert checkpoint.shared


@pytest.mark.parametrize("machines", [(2, 1), (1, 2)])
def test_a_start_that_has_failed_leaves_it_fit_for_any_number_of_machines(out, monkeypatch, machines):
    monkeypatch.setattr("swapchain.cluster.host.serving_host.ServingHost", lambda *_: None)
    monkeypatch.setattr("secrets.randbelow", lambda _: 7)
    live.save(RunFolder(out), Checkpoint.first(RunContext(RunFolder(out))))
    mark, home = HighWaterMark(out).time, RunFolder(out / "host-0")
    for config in [first_host(out, machines=MACHINES[:number]) for number in machines]:
        host_for(config, print)
        several = bool(config.machines[1:])
        with checkpoint_of(RunContext(home)) as checkpoint:
            assert (checkpoint.shared, HighWaterMark(home.path).time) == (several, mark + 7 * several)


def test_rounds_that_several_machines_made_without_sharing_are_given_up(out):
    context = RunContext(RunFolder(out))
    live.save(context.folder, replace(Checkpoint.first(context), rounds=1, until=1000, shares=0))
    with checkpoint_of(context, whole=False) as checkpoint:
        assert not checkpoint.rounds and checkpoint.totals != Checkpoint.first(context).totals


def folders_of_hosts(out, config, monkeypatch):
    folders = []
    monkeypatch.setattr(
        Launcher, "_start_host", lambda _, rank, early: folders.append(config.machines[rank].joined_in)
    )
    Launcher(config := replace(config, folder=str(out)), "ssh", 0).start(range(3))
    return folders


def with_a_joiner(out, its_folder):
    config = first_host(out, machines=(*MACHINES, Machine("127.0.0.1", 3, joined_in=str(its_folder))))
    write_cluster_info(out, ClusterInfo(config.machines, config.options, None), config.key)
    return config


@pytest.mark.parametrize("take", [shutil.copytree, shutil.move])
def test_a_machine_that_joined_follows_the_folder_that_it_joined_in(out, tmp_path, monkeypatch, take):
    config = with_a_joiner(out, out)
    take(out, trial := tmp_path / "trial")
    assert folders_of_hosts(trial, config, monkeypatch) == ["", "", str(trial)]


def test_a_copy_starts_no_machine_in_a_folder_of_the_original(out, tmp_path, monkeypatch):
    config = with_a_joiner(out, tmp_path / "elsewhere")
    with pytest.raises(BadInput, match="is a copy"):
        folders_of_hosts(shutil.copytree(out, tmp_path / "copy"), config, monkeypatch)
    assert folders_of_hosts(out.rename(tmp_path / "moved"), config, monkeypatch)[2] == str(
        tmp_path / "elsewhere"
    )
