"""A slice of the random schedules, and that the removal of each rule is caught."""

from collections import Counter

import pytest
from rigs.copies.rules_of_copies import BY_A_STORY, BY_CHANCE
from rigs.copies.simulator import run_schedule
from rigs.planted import Guard, assert_needed


@pytest.mark.parametrize("first", range(0, 2000, 500))
def test_no_schedule_loses_a_write_or_stalls(first):
    counts = sum(map(run_schedule, range(first, first + 500)), Counter())
    for name in "writes", "old folders", "empty folders", "splits", "lists of 2", "lists of 3", "drops":
        assert counts[name] > 100


def test_a_seed_repeats_its_schedule_of_copies():
    assert run_schedule(5) == run_schedule(5)


@pytest.mark.parametrize("rule", BY_CHANCE)
def test_a_schedule_fails_without(tmp_path, rule):
    test = "copies/test_schedules_of_copies.py::test_no_schedule_loses_a_write_or_stalls"
    assert_needed(Guard(test, (BY_CHANCE[rule],)), tmp_path)


@pytest.mark.parametrize("rule", BY_A_STORY)
def test_a_story_fails_without(tmp_path, rule):
    assert_needed(Guard("copies/test_stories_of_copies.py", (BY_A_STORY[rule],)), tmp_path)
