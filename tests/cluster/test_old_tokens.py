"""No token outlasts a start from folders that may lack its revocation."""

import os
import shutil

import pytest
from msgspec.structs import replace
from rigs.cluster.reviews import ERA, after_a_start
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.cluster.access import Access, Grant
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.decisions.review import warnings_of
from swapchain.cluster.founding.core import Founder
from swapchain.cluster.founding.doubts import Doubts
from swapchain.cluster.founding.greeting import Greeting, identity
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.host.folders import Folders, read_map
from swapchain.cluster.host.inventory import take_inventory
from swapchain.cluster.host.revocations import may_lack_a_revocation, note_revocations
from swapchain.cluster.map import Map, Review, Shard
from swapchain.cluster.run_dir import ClusterInfo, write_cluster_info
from swapchain.files import backup_signs
from swapchain.formats.lineage import Lineage
from swapchain.scenario.load import load_scenario

LINEAGE = Lineage().extended(1, 9)
MAP = Map(
    lineage=LINEAGE,
    rewinds=False,
    access=Access(b"key", {"digest": Grant("red", 1, 1)}),
    shards=tuple(Shard(rank, 1, (rank,), rank) for rank in range(5)),
)


def revokes(folders, map=MAP, **how):
    """Every host that was there warns of it, and of the missing --listen."""
    started = after_a_start(map, folders, **how)
    revoked, lives = started.access.grants["digest"].revoked, started.lives.values()
    assert all(len([*warnings_of(started, life, False, False)]) == 2 * revoked for life in lives)
    return revoked


@pytest.mark.parametrize(
    ("folders", "revoked"),
    [
        ("sound", False),
        ("copy sound", False),
        ("copy sound sound", False),
        ("copy empty sound sound sound", False),
        ("copy sound sound sound empty", False),
        ("empty sound", False),
        ("empty empty sound sound sound", False),
        ("empty unproven sound", False),
        ("empty empty sound", True),
        ("sound sound empty empty empty", True),
        ("copy", True),
        ("copy empty empty", True),
        ("copy empty sound", True),
        ("copy sound copy", True),
        ("copy unproven sound", True),
        ("sound sound sound copy copy", True),
    ],
)
def test_which_starts_revoke(folders, revoked):
    assert revokes(folders) == revoked


def test_copies_that_join_a_cluster_at_work_revoke_nothing():
    assert not revokes("copy copy sound sound sound", replace(MAP, review=Review(ERA)))


def test_maps_that_are_older_than_their_ledgers_revoke():
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"", (Machine("", 0),))
    own = Greeting(0, identity(config), 1, MAP, inventory=Inventory(LINEAGE.extended(2), kind="sound"))
    founder = Founder(config, roll := Roll(config, own), Doubts(config, roll, None, lambda rank: ""))
    assert founder.choose(60) and revokes("sound", founder.first)


@pytest.mark.parametrize(("copies", "revoked"), [(4, True), (1, False)])
def test_four_voters_of_eight_machines_decide_before_the_others_come(copies, revoked):
    folders = ["copy"] * copies + ["sound"] * (4 - copies) + ["silent"] * 4
    assert revokes(" ".join(folders), voters=range(5)) == revoked


@pytest.mark.parametrize(("voters", "revoked"), [((0, 1, 2), True), ((1, 2, 3), False)])
def test_a_revocation_may_be_lost_with_most_of_the_voters_that_were_left(voters, revoked):
    assert revokes("empty empty sound sound sound", voters=voters) == revoked


@pytest.mark.parametrize(
    ("first", "last", "revoked"),
    [
        ("copy sound", "sound", False),
        ("copy empty sound sound", "sound", False),
        ("copy sound", "empty", True),
        ("copy sound", "copy", True),
    ],
)
def test_the_voter_that_comes_last_settles_a_doubt(first, last, revoked):
    waiting = after_a_start(MAP, f"{first} silent", led_s=4)
    assert not waiting.lives and waiting.access == MAP.access
    assert revokes(f"{first} {last}", waiting, led_s=4.1) == revoked


def test_a_doubt_that_nobody_clears_revokes():
    assert revokes("copy sound silent", led_s=100)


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
    kind = take_inventory(folders.own, config, map, map).kind
    assert revokes(f"{kind} copy sound") == (spare != "original" or not backup_signs.creation(home))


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
    assert (found.kind == "copy") == (change is not change_modes)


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
