"""No token outlasts a start from folders that may lack its revocation."""

import shutil

import pytest
from cluster.rig import HANG_TIMEOUT
from cluster.test_limits_of_clusters import lab  # noqa: F401
from msgspec.structs import replace

from swapchain.cluster.access import Access, Grant
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.host.old_tokens import OldTokens
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.map import Map, Shard
from swapchain.formats.lineage import Lineage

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
    "copy": replace(SOUND, inventory=Inventory(LINEAGE, put_back=True)),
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


def test_a_copy_revokes_the_token_that_its_original_keeps(lab):  # noqa: F811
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
