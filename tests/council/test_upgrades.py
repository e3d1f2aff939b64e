"""The council's simulator cuts restarts short in every way, and catches the removal of each rule that finishes them."""

from collections import Counter

import pytest
from rigs.council.starts import Operator
from rigs.council.upgrades import Upgrades, run_upgrade
from rigs.planted import Guard, assert_needed
from rigs.source_edits import Edit

from swapchain.cluster.decisions import takeover
from swapchain.cluster.host import restarter
from swapchain.cluster.host.restarter import Restarter

EDITS = {
    "no shard starts on a host that is to make way": Edit(takeover.follow, " or map.is_restarting", ""),
    "a host without a leader obeys the command": Edit(Restarter.is_due, "self._is_outdated", "False"),
    "a host follows its successors": Edit(Restarter.is_due, "was_left_behind or", "False or"),
}


def test_a_restart_that_is_cut_short_loses_nothing_and_can_be_given_again():
    counts = sum(map(run_upgrade, range(100)), Counter())
    assert all(counts[name] for name in ("given again", "turned away", "followed"))


@pytest.mark.parametrize("rule", EDITS)
def test_an_upgrade_fails_unless(tmp_path, rule):
    test = "council/test_upgrades.py::test_a_restart_that_is_cut_short_loses_nothing_and_can_be_given_again"
    assert_needed(Guard(test, (EDITS[rule],)), tmp_path)


@pytest.mark.parametrize("lost", [1, 2])
def test_successors_go_on_without_a_zone_that_is_lost_just_after_the_stop(monkeypatch, lost):
    """Of five voters in three zones, a zone has one or two."""
    world = Upgrades(1, 5)
    monkeypatch.setattr(restarter, "monotonic", lambda: world.now)
    Operator(world).settle()
    world.installed = "new"
    world.give_restart()
    world.run_until(lambda: world.counts["restarted"], 10, "the first host made way")
    for host in [host for host in world.hosts if host.process][:lost]:
        world.crash(host)
    world.run(60)
    assert [host.process.version for host in world.serving()] == ["new"] * (5 - lost)
