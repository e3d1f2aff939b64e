"""No token outlasts a start from folders that may lack its revocation."""

import os
import shutil

import pytest
from msgspec.structs import replace
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.cluster.up_decisions import DecidingCluster

from swapchain.cluster.access import Access, Grant
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.config import HostConfig, RunOptions
from swapchain.cluster.founding.inventory import Inventory, take_inventory
from swapchain.cluster.founding.revocations import may_lack_a_revocation, note_revocations
from swapchain.cluster.host.folders import Folders, read_map
from swapchain.cluster.host.old_tokens import OldTokens
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.map import Map, ServingReport, Shard
from swapchain.cluster.run_dir import ClusterInfo, write_cluster_info
from swapchain.files import backup_signs
from swapchain.formats.lineage import Lineage
from swapchain.scenario.load import load_scenario

LINEAGE = Lineage().extended(1, 9)
MAP = Map(
    lineage=LINEAGE,
    access=Access(b"key", {"digest": Grant("red", 1, 1)}),
    shards=tuple(Shard(rank, 1, (rank,), rank) for rank in range(5)),
)
SOUND = Greeting(0, {}, 0, MAP, inventory=Inventory(LINEAGE))
FOLDERS = {
    "sound": SOUND,
    "working": replace(SOUND, in_touch=True, inventory=Inventory()),
    "copy": replace(SOUND, inventory=Inventory(LINEAGE, in_doubt=True)),
    "old-map": replace(SOUND, inventory=Inventory(LINEAGE.extended(2))),
    "empty": Greeting(0, {}, 0, Map()),
}


@pytest.mark.parametrize(
    ("folders", "revokes"),
    [
        ("sound", False),
        ("copy sound", False),
        ("copy sound sound", False),
        ("copy empty sound sound sound", False),
        ("copy copy working working working", False),
        ("empty sound", False),
        ("empty empty sound sound sound", False),
        ("empty empty sound", True),
        ("sound sound empty empty empty", True),
        ("copy", True),
        ("copy empty empty", True),
        ("copy empty sound", True),
        ("sound sound sound copy copy", True),
        ("old-map old-map old-map", True),
    ],
)
def test_which_starts_revoke(folders, revokes):
    tokens = OldTokens()
    hosts = [replace(FOLDERS[name], rank=rank) for rank, name in enumerate(folders.split())]
    for heard in range(len(hosts)):
        tokens.hear(hosts[: heard + 1], len(hosts))
    tokens.hear([FOLDERS["working"]] * len(hosts), len(hosts))
    assert MAP.access.merged(tokens.revocation).grants["digest"].revoked == revokes
    assert len([*tokens.warnings(listens=False)]) == 2 * revokes


@pytest.mark.parametrize(("copies", "revokes"), [(4, True), (1, False)])
def test_four_voters_of_eight_machines_decide_before_the_others_come(copies, revokes):
    tokens = OldTokens()
    tokens.hear([replace(FOLDERS["copy" if r < copies else "sound"], rank=r) for r in range(4)], 8, range(5))
    assert bool(tokens.revocation.grants) == revokes


@pytest.mark.parametrize(("voters", "revokes"), [((0, 1, 2), True), ((1, 2, 3), False)])
def test_a_revocation_may_be_lost_with_most_of_the_voters_that_were_left(voters, revokes):
    hosts = [replace(FOLDERS["empty" if rank < 2 else "sound"], rank=rank) for rank in range(5)]
    (tokens := OldTokens()).hear(hosts, 5, voters)
    assert bool(tokens.revocation.grants) == revokes


class Start:
    """Each host has heard only so many of the first ones when the council meets."""

    def __init__(self, folders, heard):
        hosts = [replace(FOLDERS[name], rank=r, life=10 + r) for r, name in enumerate(folders.split())]
        self.cluster, self.hosts = DecidingCluster(len(hosts)), [OldTokens() for _ in hosts]
        self.cluster.map = replace(self.cluster.map, access=MAP.access)
        self.cluster.settle()
        for tokens, count in zip(self.hosts, heard, strict=True):
            tokens.hear(hosts[:count], len(hosts))
            tokens.hear([FOLDERS["working"]], len(hosts))

    def revokes(self, led_s, silent=()):
        for _ in range(3):
            reports = (tokens.report(ServingReport(1), self.cluster.map) for tokens in self.hosts)
            fields = "access", "doubt", "clears", "put_back"
            said = {rank: {name: getattr(its, name) for name in fields} for rank, its in enumerate(reports)}
            self.cluster.settle(of_hosts=said, led_s=led_s, silent_s=dict.fromkeys(silent, 1000))
        return self.cluster.map.access.grants["digest"].revoked


@pytest.mark.parametrize(
    ("folders", "heard", "revokes"),
    [
        ("copy sound sound", (2, 2, 3), False),
        ("copy sound sound sound empty", (3, 3, 3, 4, 0), False),
        ("copy empty sound sound sound", (4, 4, 4, 4, 5), False),
        ("copy sound empty", (2, 2, 3), True),
        ("copy sound copy", (2, 2, 3), True),
    ],
)
def test_the_host_that_comes_last_settles_what_the_others_doubt(folders, heard, revokes):
    start = Start(folders, heard)
    last, before = heard.index(max(heard)), start.cluster.map
    start.revokes(led_s=0.1, silent=[last])
    assert start.cluster.map == before
    assert start.revokes(led_s=0.2) == start.revokes(led_s=100, silent=[last]) == revokes
    assert all(any(tokens.warnings(listens=True)) == revokes for tokens in start.hosts[: last + 1])
    assert start.cluster.map.cleared == ()


def test_no_new_host_is_counted_in_until_a_doubt_that_nobody_clears_has_revoked():
    start = Start("copy sound empty", (2, 2, 0))
    start.cluster.map = replace(start.cluster.map, lives={})
    assert not start.revokes(led_s=1) and not start.cluster.map.lives
    assert start.revokes(led_s=100) and start.cluster.map.lives


def test_the_copy_of_a_folder_without_nodes_is_in_doubt_too(tmp_path):
    (home := tmp_path / "home").mkdir()
    note_revocations(home, MAP.access)
    assert not may_lack_a_revocation(home, MAP.access, False)
    copy = shutil.copytree(home, tmp_path / "copy")
    assert may_lack_a_revocation(copy, MAP.access, False) or not backup_signs.creation(home)


def open_folder(path):
    config = HostConfig(str(path), load_scenario("demo"), RunOptions(stay_up=True), bytes(32))
    folders = Folders(config)
    write_cluster_info(path, ClusterInfo((), config.options, 0), config.key)
    return folders, config


@pytest.mark.parametrize("spare", ["original", "copy", "unmarked"])
def test_a_spare_helps_to_make_up_for_an_old_folder_only_if_it_is_shown_to_be_no_copy(tmp_path, spare):
    folders, config = open_folder(home := tmp_path / "home")
    folders.store(map := replace(MAP, shards=MAP.shards[1:3], generation=1))
    (file := home / "revoked-0").rename(tmp_path / "kept")
    if spare != "unmarked":
        (os.rename if spare == "original" else shutil.copy)(tmp_path / "kept", file)
    own = replace(SOUND, known=map, inventory=take_inventory(folders.own, config, map, map))
    (tokens := OldTokens()).hear([own, replace(FOLDERS["copy"], rank=1), replace(SOUND, rank=2)], 3)
    assert bool(tokens.revocation.grants) == (spare != "original" or not backup_signs.creation(home))


def test_a_flipped_bit_leaves_the_word_to_the_other_signs_of_a_copy(tmp_path):
    note_revocations(tmp_path, MAP.access)
    content = (file := tmp_path / "revoked-0").read_bytes()
    for bit in range(8 * len(content)):
        file.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        assert [may_lack_a_revocation(tmp_path, MAP.access, sign) for sign in (False, True)] == [False, True]
    note_revocations(tmp_path, MAP.access)
    assert file.read_bytes() == content


def change_modes(folder, copy):
    for file in folder.rglob("*"):
        file.chmod(file.stat().st_mode & 0o700)
    os.utime(folder / "mark.json", (1, 1))  # however coarse the disk's clock is


def copy_over(folder, copy):
    shutil.copytree(copy, folder, dirs_exist_ok=True)


def copy_over_and_delete(folder, copy):
    for name in {*os.listdir(folder)} - {*os.listdir(copy)}:
        (folder / name).rename(copy.parent / name)
    copy_over(folder, copy)


def copy_the_map(folder, copy):
    shutil.copy(copy / "generation.json", folder)


@pytest.mark.parametrize("change", [change_modes, copy_over, copy_over_and_delete, copy_the_map])
def test_only_a_folder_that_may_lack_a_revocation_counts_as_old(tmp_path, change):
    folders, config = open_folder(home := tmp_path / "home")
    if change is change_modes and backup_signs.creation(home) is None:
        pytest.skip("this file system does not say when a file was made")
    HighWaterMark(home).write(1)
    folders.store(map := replace(MAP, shards=MAP.shards[:1], generation=1))
    os.utime(shutil.copytree(home, copy := tmp_path / "copy") / "mark.json", (1, 1))
    folders.store(replace(map, access=Access(b"key", {"digest": Grant("red", 1, 1, revoked=True)})))
    change(home, copy)
    found = take_inventory(folders.own, config, read_map(home), read_map(home))
    assert found.in_doubt == (change is not change_modes)


def test_a_copy_revokes_the_token_that_its_original_keeps(lab):
    def is_revoked(folder):
        said = lab.do("up", "--out", folder, "--wait", HANG_TIMEOUT)
        lab.do("down", folder)
        (grant,) = read_map(folder).access.grants.values()
        assert ("no earlier token works" in said) == ("--listen" in said) == grant.revoked
        return grant.revoked

    lab.up()
    lab.do("token", "add", lab.out, "red", "--wait", HANG_TIMEOUT)
    lab.down()
    assert is_revoked(shutil.copytree(lab.out, lab.path / "copy")) and not is_revoked(lab.out)
