"""The council's simulator loses whole zones with their disks, and catches the removal of each rule that bears that."""

from collections import Counter

import pytest
from rigs.council.zones import run_zones
from rigs.planted import Guard, assert_needed
from rigs.source_edits import Edit

from swapchain.cluster import choosing
from swapchain.cluster.copies.owner import Owner

SEEDS = range(40)
EDITS = {
    "a group is filled from other zones": Edit(choosing.choose, "layout.crowding(rank, chosen)", "0"),
    "voters make way for other zones": Edit(
        choosing.next_voters, "voters, staying, leader", "voters, (), leader"
    ),
    "holders make way for other zones": Edit(Owner.tick, "*kept], usable,", "*kept], (),"),
    "no zone has half of the seats": Edit(choosing._seats, "(n - 1) // 2", "n"),
    "neighbouring lines stand for a zone": Edit(
        choosing._Layout._are_neighbours, "count // ZONES_FOR_A_MAJORITY", "0"
    ),
}


def test_any_zone_may_be_lost_with_its_disks():
    counts = sum(map(run_zones, SEEDS), Counter())
    assert min(counts[name] for name in ("leaders", "halves", "calm")) > 10


@pytest.mark.parametrize("rule", EDITS)
def test_a_lost_zone_stops_the_cluster_unless(tmp_path, rule):
    test = "council/test_lost_zones.py::test_any_zone_may_be_lost_with_its_disks"
    assert_needed(Guard(test, (EDITS[rule],)), tmp_path)
