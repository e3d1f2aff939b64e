"""Hosts that seldom get a turn wait longer for each other, and so go on."""

import pytest
from rigs.cluster.fleet import deliver_five
from rigs.cluster.rig import assert_clean, until
from rigs.cluster.settled import Settled
from rigs.cluster.takeovers import attach, bring_up

STARVED_COUNCIL = """
import os, random, time
from swapchain.cluster.council.member import Member

def turn(self, usual=Member._turn):
    save = usual(self)
    if os.path.exists("late"):
        time.sleep(random.uniform(0.7, 1))
        with open("late", "a") as file:
            file.write(".")
    return save

Member._turn = turn
"""


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("lost", "within_s"), [(1, 5), (0, 8)], ids=["another", "the leader"])
def test_one_starved_host_of_five_does_not_delay_the_takeover_of(lost, within_s, seed):
    """A new leader must first hear it, and its turns are up to 2 s apart."""
    world = Settled(5, seed)
    world.starve(world.hosts[starved := world.cast[4]], 2, world.now + 100)
    world.run(30)
    assert world.map.stretch == 8 and world.leader().rank == world.cast[0]
    epochs = {shard.number: shard.epoch for shard in world.map.shards if shard.rank == starved}
    world.crash(world.hosts[lost := world.cast[lost]])
    world.run(within_s)
    assert lost not in world.map.ranks
    assert all(world.map.in_force(*each) for each in epochs.items())


def test_sites_answer_and_down_drains_while_every_host_is_starved(rig):
    rig.run_first(STARVED_COUNCIL)
    fleet, _, a, b, rank, _ = bring_up(rig, 3, "--take-over-after", "1000")
    deliver_five(fleet.folder(rank), a, b, "before")
    (late := rig.path / "late").touch()
    until(lambda: late.stat().st_size > 30, "the usual rights to serve have long run out")
    with attach(fleet.folder(rank), a) as site:
        assert site.ask(b, "before").delivered == 5
    rig.do("down", fleet.folder(rank))
    assert_clean(rig.summary(fleet.folder(rank)))
