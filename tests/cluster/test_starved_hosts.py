"""Hosts that seldom get a turn wait longer for each other, and so go on."""

from rigs.cluster.fleet import deliver_five
from rigs.cluster.rig import assert_clean, until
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
