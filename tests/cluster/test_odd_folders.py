"""Hosts whose folders do not make one cluster take no seats. The folders are real ones, and no process is started."""

import shutil
import tarfile
from pathlib import Path

import pytest
from msgspec import json, msgpack
from msgspec.structs import replace

from swapchain.cluster.admission import MAP
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.greeting import Greeting, identity
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.host.folders import Folders, read_map
from swapchain.cluster.host.seat import Seat
from swapchain.cluster.run_dir import read_cluster_info
from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder
from swapchain.storage.stamps import note_lineage, stamped
from swapchain.storage.store import NumberedWrite
from swapchain.storage.write_log import LapWriter

RANKS = range(3)


class Machines:
    """Three that have stopped in order, each with a disk of its own."""

    def __init__(self, path):
        self.path = path
        with tarfile.open(Path(__file__).parents[1] / "released/format7/returned.tar.xz") as archive:
            archive.extractall(path, filter="data")
        self.info = read_cluster_info(self.copy_of(0))
        self.scenario = RunFolder(self.copy_of(0)).scenario()
        self.lineage = read_map(self.copy_of(0)).lineage
        for rank in RANKS:
            self.put_back(rank)

    def copy_of(self, rank):
        return self.path / f"returned/host-{rank}"

    def home(self, rank):
        return self.path / f"{rank}/host-{rank}"

    def put_back(self, rank):
        shutil.copytree(self.copy_of(rank), self.home(rank), dirs_exist_ok=True)

    def go_on(self, rank, leaving):
        """Writes what a later start would have."""
        home, later = self.home(rank), self.lineage.extended(7, 20)
        (home / MAP).write_bytes(json.encode(replace(read_map(home), lineage=later)))
        if leaving == "a shard":
            heir = RunFolder.create(home / "shards/9", self.scenario, "run")
            note_lineage(heir.disks, later)
            HighWaterMark(heir.path).write(10**9)
        if leaving == "a log":
            write = NumberedWrite.none(0)._replace(time=10**9, frames=stamped(msgpack.encode([]), 0, later))
            LapWriter(home / "disks", 1).append([msgpack.encode(write)])

    def meet(self, disks=RANKS):
        """Each host starts on that disk, and hears the others. Returns their founders."""
        rolls, founders = [], []
        for rank, disk in enumerate(disks):
            config = self.config(rank, self.path / f"{disk}/host-{rank}")
            folders = Folders(config)
            rolls.append(self.roll(rank, folders.known, logged=folders.logged, inventory=folders.inventory))
            founders.append(Seat(config, folders, rolls[-1], lambda: False).founder)
        greet(rolls)
        return founders

    def config(self, rank, folder=""):
        return HostConfig(str(folder), self.scenario, self.info.options, bytes(32), self.info.machines, rank)

    def roll(self, rank, known, **more):
        config = self.config(rank)
        return Roll(config, Greeting(rank, identity(config), rank, known, **more))


def greet(rolls):
    for roll in rolls:
        for other in (each.own for each in rolls if each is not roll):
            roll.end_call(other.rank, other, 0.0)


@pytest.fixture
def machines(tmp_path):
    return Machines(tmp_path)


def test_copies_that_are_put_into_empty_places_start(machines):
    assert all(founder.choose(60) for founder in machines.meet())


@pytest.mark.parametrize("leaving", ["a shard", "a log"])
def test_copies_that_lie_over_later_files_are_refused(machines, leaving):
    for rank in RANKS:
        machines.go_on(rank, leaving * (rank == 1))
        machines.put_back(rank)
    with pytest.raises(BadInput, match="parts of both"):
        machines.meet()[1].choose(60)


def test_one_such_folder_among_sound_ones_is_left_to_be_mended(machines):
    for rank in RANKS:
        machines.go_on(rank, "a shard" * (rank == 1))
    machines.put_back(1)
    assert all(founder.choose(60) for founder in machines.meet())


@pytest.mark.parametrize("disks", [(1, 2, 0), (0, 2, 1)])
def test_machines_that_have_changed_ranks_do_not_start_empty(machines, disks):
    for founder in machines.meet(disks)[1:]:
        with pytest.raises(BadInput, match="the rank that it had"):
            founder.choose(60)


def test_empty_folders_start_beside_one_that_is_in_use(machines):
    assert all(founder.choose(60) for founder in machines.meet((0, 0, 0)))


@pytest.mark.parametrize("decisions", [0, 3])
@pytest.mark.parametrize("at_work", [False, True])
def test_survivors_give_way_to_a_restore_unless_they_are_at_work(machines, decisions, at_work):
    known = read_map(machines.home(0))
    restored = machines.roll(0, replace(known, restored=True, lineage=known.lineage.after_a_restore(7)))
    later = replace(known, lineage=known.lineage.extended(known.lineage.tip[0], decisions))
    greet([restored, *(survivors := [machines.roll(rank, later, in_touch=at_work) for rank in (1, 2)])])
    assert restored.missing() == [1, 2] and restored.gives_way_to(1) == at_work
    assert all(roll.gives_way_to(0) != at_work for roll in survivors)
