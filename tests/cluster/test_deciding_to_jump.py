"""When the leader's first decision makes the numbers jump, and from which time."""

import pytest
from rigs.cluster.reviews import ERA

from swapchain.cluster.council.rules import Era, Heard, Timing, View
from swapchain.cluster.decisions.review import reviewed
from swapchain.cluster.map import Continuity, FolderAtStart, Map, ServingReport, Shard
from swapchain.formats.lineage import Lineage, Restore

FOLDERS = {
    "proven": FolderAtStart("sound", True, Continuity(False, 700, 10)),
    "unproven": FolderAtStart("sound", True, Continuity(True, 500, 20)),
    "empty": FolderAtStart("empty", False),
    "up": FolderAtStart(),  # its host has been running all along
}


def jumps(folders, led_s=100.0, lost_shard=False, machines=3):
    reports = {
        r: Heard(10 + r, ServingReport(1, folder=FOLDERS[its]), 0.0) for r, its in enumerate(folders.split())
    }
    view = View(0, 10, 0.0, -led_s, reports, Timing(), era=Era(ERA, ((0, 1, 2),)))
    shards = (Shard(3, 1, (0,), 3, life=4),) * lost_shard
    map = reviewed(Map(rewinds=False, lineage=Lineage(((1, 5),)), shards=shards, machines=machines), view)
    return map and map.lineage.restores


@pytest.mark.parametrize(
    ("folders", "expected"),
    [
        ("proven proven proven", ()),
        ("proven proven unproven", ()),
        ("proven proven empty", ()),
        ("unproven unproven unproven", (Restore(500, 20, True),)),
        ("unproven unproven proven", (Restore(700, 20, True),)),
        ("proven proven proven unproven unproven", (Restore(700, 20, True),)),
        ("empty empty proven", (Restore(700, 10, True),)),
        ("unproven unproven up", ()),
        ("empty empty empty", ()),
    ],
)
def test_they_jump_unless_most_folders_are_proven_or_a_host_has_stayed_up(folders, expected):
    assert jumps(folders) == expected


def test_not_while_a_host_that_is_unheard_may_still_serve():
    assert jumps("unproven unproven unproven", led_s=0.01, lost_shard=True) is None
    assert jumps("unproven unproven unproven", lost_shard=True)


def test_the_leader_first_hears_the_machines_that_do_not_vote():
    assert jumps("proven proven proven", led_s=0.01, machines=5) is None
    assert jumps("proven proven proven", machines=5) == ()
