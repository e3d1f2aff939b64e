"""A slice of the random schedules, and that the simulator catches the removal of each rule."""

import pytest
from rigs.council.lifetimes import run_lifetime
from rigs.council.removed_rules import EDITS
from rigs.council.schedules import run_schedule
from rigs.council.world import Host
from rigs.planted import Guard, assert_needed

from swapchain.cluster.council.log import LostDecisions
from swapchain.cluster.council.replica import Replaced

# How the observer, a story or a host itself finds a promise broken.
CAUGHT = r"AssertionError|assert |Failed: DID NOT RAISE|swapchain\S+(LostDecisions|Replaced)"
# The other rules have stories.
BY_CHANCE = {
    "a majority must be sure",
    "an empty folder counts only with all",
    "an answer names a life",
    "vote only for a log as new",
    "save before voting",
    "save before voting for itself",
    "save before acknowledging",
    "a save counts in its own term",
    "time a right from the report",
    "a new leader waits",
    "a host that was away catches up first",
    "a new leader commits before it grants",
    "poll before standing",
    "stay loyal to a leader",
}


@pytest.mark.parametrize("first", range(0, 2000, 500))
def test_random_schedules_break_no_promise(first):
    counts = [run_schedule(seed) for seed in range(first, first + 500)]
    for name in "old_folders", "empty_folders", "power_cuts", "changes_of_voters":
        assert sum(count[name] for count in counts) > 100


@pytest.mark.parametrize("first", [0, 200])
def test_random_lifetimes_break_no_promise(first):
    counts = [run_lifetime(seed) for seed in range(first, first + 200)]
    for name in "old", "empty", "joined":
        assert sum(count[name] for count in counts) > 50


def test_schedules_with_starved_hosts_break_no_promise():
    assert sum(run_schedule(seed, starved=True)["stretched"] for seed in range(200)) > 100


def test_schedules_with_successors_break_no_promise():
    assert sum(run_schedule(seed, successors=True)["successors"] for seed in range(500)) > 500


def test_the_simulator_catches_a_successor_that_trusts_any_folder(monkeypatch):
    monkeypatch.setattr(Host, "inherit", lambda host: host.bequest[0] if host.bequest else 0)
    with pytest.raises((AssertionError, LostDecisions, Replaced)):
        test_schedules_with_successors_break_no_promise()


def test_a_schedule_with_many_hosts_breaks_no_promise():
    assert run_schedule(1, hosts=200)["decisions"]


def test_a_seed_repeats_its_schedule():
    assert run_schedule(5) == run_schedule(5)


@pytest.mark.parametrize("rule", EDITS)
def test_the_simulator_catches_the_removal_of(tmp_path, rule):
    test = (
        "test_schedules.py::test_random_schedules_break_no_promise"
        if rule in BY_CHANCE
        else "test_stories.py"
    )
    assert_needed(Guard(f"council/{test}", (EDITS[rule],), CAUGHT), tmp_path)
