"""Whatever `status` says can be lost, can be lost at that moment."""

from collections import Counter

import pytest
from rigs.council.can_lose import run_losses
from rigs.council.zones import Zones
from rigs.planted import Guard, assert_needed
from rigs.source_edits import Edit

from swapchain.cluster import tolerance

EDITS = {
    "a voter must be sure": Edit(tolerance._groups, " and able[rank].votes", ""),
    "the machines must reach each other": Edit(tolerance._able, " if rank not in apart", ""),
    "a holder must say that it has its copy": Edit(
        tolerance._groups, " if shard.number in able[rank].ledgers", ""
    ),
}


def test_whatever_status_names_may_be_lost():
    counts = sum(map(run_losses, range(24)), Counter())
    assert counts["while_hurt"] > 1000 and counts["losses"] > 10


@pytest.mark.parametrize("rule", EDITS)
def test_status_promises_too_much_unless(tmp_path, rule):
    test = "council/test_can_lose.py::test_whatever_status_names_may_be_lost"
    assert_needed(Guard(test, (EDITS[rule],)), tmp_path)


@pytest.mark.xfail(
    reason="it has lost its seat, and a council of two needs both", raises=AssertionError, strict=True
)
def test_a_machine_that_is_back_from_a_pause_stands_in_for_one_that_dies_just_then():
    (world := Zones(0, "ABC")).start_all()
    world.run(4)
    world.pause(world.hosts[2])
    world.run(10)
    world.crash(world.hosts[1])
    world.resume(world.hosts[2])
    world.run_until(world.all_serve, 60, "the two served")
