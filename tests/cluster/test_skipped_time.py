"""A shard that starts again goes on after its clock mark, so that must not lie far ahead."""

import time

from rigs.cluster.fleet import Fleet
from rigs.cluster.heirs import origins_of_heirs, start
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, all_run

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network

# Each host leaves the furthest that its mark has been ahead of its nodes, in microseconds.
LEADS_ARE_NOTED = """
import os
from swapchain.cluster.clock.timekeeper import Timekeeper

def keep_mark_ahead(self, wall, limit, lead, usual=Timekeeper._keep_mark_ahead):
    before = self.mark.time
    usual(self, wall, limit, lead)
    if self.mark.time != before:
        print(self.mark.time - max(limit, self._bounds.highest()) - lead, file=open("leads", "a"))

Timekeeper._keep_mark_ahead = keep_mark_ahead
"""
# A busy machine would otherwise reserve less, and so hide a skip.
RESERVES_AT_FULL_SPEED = """
from swapchain.cluster.clock.timekeeper import Timekeeper

Timekeeper.steady_speed = lambda self: 0.1
"""


def test_a_takeover_skips_no_more_simulated_time_than_the_wait_for_it_is_worth(rig):
    """The time is held until the decision, so a slow vote or restart excuses no skip."""
    rig.run_first(RESERVES_AT_FULL_SPEED)
    rig.hold_at(1e9)
    start(fleet := Fleet(rig), "--speed", "0.1")
    rig.hold_at(held := rig.status(fleet.folder(2))["time_ms"] + 50)
    before = rig.wait_for(lambda status: status["time_ms"] >= held, "it is held", fleet.folder(2))["time_ms"]
    rig.kill_all(SLURM_PROCID="2")
    origins = until(lambda: origins_of_heirs(rig), "an heir has started")
    assert min(origins) / 1000 > held and 0 < max(origins) / 1000 - before <= 100 * (4 + 1)
    rig.release()
    all_run(fleet, but=[2])


def test_no_more_simulated_time_passes_in_a_takeover_than_its_outage_and_a_restart_of_the_nodes_take(rig):
    start(fleet := Fleet(rig), "--speed", "0.1")
    began, before = time.monotonic(), rig.status(fleet.folder(0))["time_ms"]
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])
    passed = rig.status(fleet.folder(0))["time_ms"] - before
    base_timeout = Network(RunFolder(fleet.folder(0)).scenario()).base_timeout / 1000
    assert passed <= 100 * (time.monotonic() - began) + 12 * base_timeout


def test_a_machine_that_has_hurried_to_another_reserves_no_more_than_at_its_usual_speed(rig):
    rig.run_first(LEADS_ARE_NOTED)
    fleet, options = Fleet(rig), ("--speed", "0.1", "--set", "duration_ms=400", "--take-over-after", "1000")
    for rank in range(3):
        fleet.start(rank, *UP, *options)
    all_run(fleet)
    for _ in range(2):
        now = rig.status(fleet.folder(0))["time_ms"]
        rig.wait_for(lambda s, now=now: s["time_ms"] > now + 300, "it has a speed", fleet.folder(0))
        rig.kill_all(SLURM_PROCID="2")
        limit = HighWaterMark(fleet.folder(2)).time
        fleet.start(2, *UP, *options)
        until(lambda limit=limit: rig.status(fleet.folder(0))["time_ms"] > limit / 1000, "they have hurried")
        all_run(fleet)
    assert max(map(int, (rig.path / "leads").read_text().split())) <= 2_000_000
