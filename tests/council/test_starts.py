"""Hosts come back after losses that the council cannot bear. The simulator catches the removal of each rule."""

from collections import Counter

import pytest
from rigs.council.starts import Operator, Starts, run_starts
from rigs.planted import Guard, assert_needed
from rigs.source_edits import Edit

from swapchain.cluster.copies import choice
from swapchain.cluster.council.reporter import Reporter
from swapchain.cluster.decisions import review
from swapchain.cluster.founding import core
from swapchain.cluster.founding.core import Founder
from swapchain.cluster.founding.doubts import Doubts
from swapchain.cluster.founding.roll import Roll

# Each rule, the edit that takes it out, and what the simulator then finds.
RULES = {
    "a thawed host is not in touch": (
        Edit(Roll.greeting, "now >= self._in_touch_until", "False"),
        "in touch",
    ),
    "no right is used before the review": (
        Edit(core._is_reviewed, "council.state.rewinds or", "council.state.council or"),
        "a revoked token works|nobody is told",
    ),
    "sound folders must be in every majority": (
        Edit(review._may_have_forgotten, "not is_in_every_majority(sound, voters)", "False"),
        "a revoked token works|nobody is told",
    ),
    "one spoilt folder is borne": (Edit(review._may_have_forgotten, "copies > 1", "copies"), "without need"),
    "a holder vouches only in its era": (
        Edit(choice.is_certain, " and tip.stamp.epoch > review.last_epoch", ""),
        "beyond its era",
    ),
    "a stop counts only while its host ends": (
        Edit(Roll._is_a_stop, "theirs.ended_by is not None and ", ""),
        "stopped alone",
    ),
    "a stop counts only if nobody has gone on": (
        Edit(Roll._is_a_stop, "not theirs.is_outlived_by(self.decided)", "True"),
        "stopped alone",
    ),
    "a host chooses again while it has no leader": (
        Edit(Founder.choose, "if self._roll.own.in_touch", "if self.first.council"),
        "no progress",
    ),
}
RULES_FOR_A_HOST_THAT_IS_AHEAD = {
    "it gets no right": (
        Edit(Reporter.on_answer, "answer.excerpt.commit < self._commit", "False"),
        "a revoked token works",
    ),
    "it is turned away": (
        Edit(Doubts.check_history_is_not_given_up, "theirs.in_touch and", "False and"),
        "no progress",
    ),
}


@pytest.mark.parametrize("first", [0, 50])
def test_no_host_believes_what_it_knew_before_a_loss(first):
    counts = sum(map(run_starts, range(first, first + 50)), Counter())
    for name in "pause", "isolate", "crash", "losses", "revocations", "stale tips", "stopped alone", "no map":
        assert counts[name] > 5


@pytest.mark.parametrize("cut_off_s", [0, 20])
def test_nor_one_that_is_ahead_of_its_council(cut_off_s):
    """Few schedules have this. Its wire heals before the restored voters have decided anything, or after."""
    operator = Operator(world := Starts(1, 6))
    operator.settle()
    voters = [world.hosts[rank] for rank in world.leader().council.replica.log.seats().voters]
    (ahead,) = (host for host in world.hosts if host not in voters)
    backups = [host.folder.copy() for host in voters]
    for _ in range(20):
        operator.change_tokens(revoked=False)
    world.isolate(ahead)
    world.run(7)
    operator.change_tokens(revoked=True)
    for host, backup in zip(voters, backups, strict=True):
        world.crash(host)
        host.folder = backup
    for host in voters[1:]:
        world.start(host)
    world.run(cut_off_s)
    world.heal()
    world.run(10)
    operator.settle()
    assert world.revoked and world.counts["turned away"] == 1


def test_a_seed_repeats_its_starts():
    assert run_starts(5) == run_starts(5)


@pytest.mark.parametrize("rule", RULES)
def test_the_simulator_catches_the_removal_of(tmp_path, rule):
    edit, found = RULES[rule]
    test = "council/test_starts.py::test_no_host_believes_what_it_knew_before_a_loss"
    assert_needed(Guard(test, (edit,), f".*({found})"), tmp_path)


@pytest.mark.parametrize("rule", RULES_FOR_A_HOST_THAT_IS_AHEAD)
def test_and_for_a_host_that_is_ahead(tmp_path, rule):
    edit, found = RULES_FOR_A_HOST_THAT_IS_AHEAD[rule]
    assert_needed(
        Guard("council/test_starts.py::test_nor_one_that_is_ahead_of_its_council", (edit,), f".*({found})"),
        tmp_path,
    )
