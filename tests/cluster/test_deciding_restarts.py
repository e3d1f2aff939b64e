"""What the leader decides for `swapchain restart`, case by case, and what the hosts make of it."""

import pytest
from msgspec.structs import replace
from rigs.cluster.up_decisions import running, serving

from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.decisions.decide import FOLLOWING
from swapchain.cluster.founding.greeting import VERSION, Greeting, identity
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import Map, Restart
from swapchain.scenario.load import load_scenario

ALL = {0: 1, 1: 1, 2: 1}


def asked(machines=3, lives=ALL, **attributes):
    cluster = running(machines)
    cluster.settle(of_hosts={0: {"restart": lives}}, **attributes)
    return cluster


def standing_at(*times):
    return {rank: {"stands_at": time} for rank, time in enumerate(times)}


def states(cluster):
    return {shard.state for shard in cluster.map.shards}


def test_shards_end_once_all_have_answered_and_stand_at_one_time_and_start_once_all_hosts_are_new():
    cluster = asked(of_shards={1: {"owes_answers": True}})
    assert cluster.map.restart == Restart(ALL, "answering")
    for times in (None, None, None), (7, 7, None), (7, 5, 7):
        assert cluster.settle(of_shards=standing_at(*times)) == serving(0, 1, 2)
        assert cluster.map.restart.stage == "stopping"
    cluster.settle(of_shards=standing_at(7, 7, 7))
    assert (cluster.map.restart, states(cluster)) == (Restart(ALL, "stopped", 7, 1), {"away"})
    cluster.settle(of_shards={}, restarted_s={0: 0.1, 1: 0.1})
    assert states(cluster) == {"away"}, "two versions would serve together"
    assert cluster.settle(restarted_s=dict.fromkeys(ALL, 0.1)) == serving(0, 1, 2)
    assert cluster.map.generation == 2 and not cluster.map.is_restarting


def test_a_shard_that_cannot_get_to_the_time_holds_no_restart_up():
    cluster = asked(of_shards=standing_at(7, None, 0))
    assert (cluster.map.restart, states(cluster)) == (Restart(ALL, "stopped", 0, 1), {"away"})


@pytest.mark.parametrize(
    "event",
    [
        {"silent_s": {2: 2}},
        {"restarted_s": {2: 2}},
        {"of_hosts": {1: {"closing": True}}},
        {"of_shards": {2: {"stuck": True}}, "of_hosts": {2: {"ailing": True}}},
        {"of_hosts": {1: {"stopping": True}}},
    ],
)
def test_it_is_called_off_if_anything_else_happens_before_the_stop(event):
    cluster = asked()
    assert cluster.map.restart.stage == "stopping"
    assert cluster.settle(**{"of_hosts": {}} | event)[:2] == serving(0, 1)
    assert cluster.map.restart == Restart()


def test_it_begins_only_among_the_hosts_that_were_checked():
    assert asked(lives={0: 1, 1: 1}).map.restart == asked(lives=ALL | {2: 5}).map.restart == Restart()


def test_a_voter_that_is_away_loses_its_seat_first():
    cluster, two = running(3), {0: 1, 1: 1}
    cluster.settle(of_hosts={2: {"stopping": True}})
    cluster.settle(silent_s={2: 9}, of_hosts={})
    assert 2 in FOLLOWING.excused(cluster.map)
    cluster.settle(of_hosts={0: {"restart": two, "voters": (0, 1, 2)}})
    assert cluster.map.restart.stage == "answering" and 2 not in FOLLOWING.excused(cluster.map)
    cluster.settle(of_hosts={0: {"voters": (0, 1)}})
    assert cluster.map.restart.stage == "stopping"


def test_a_machine_whose_successor_is_late_keeps_its_nodes_for_longer():
    cluster = asked(5, dict.fromkeys(range(5), 1), of_shards=standing_at(*[7] * 5))
    assert cluster.settle(of_shards={}, restarted_s=dict.fromkeys(range(4), 5), silent_s={4: 9})[4] == (
        4,
        "away",
    )
    assert {rank for rank, _ in cluster.settle(silent_s={4: 11})} == {0, 1, 2, 3}


def roll_of(rank, versions, in_touch=(), known=Map()):  # noqa: B008
    """What that host has heard from the others."""
    machines = tuple(Machine("", port) for port in range(len(versions)))
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"", machines, rank)
    greetings = [
        Greeting(r, identity(config) | {VERSION: version}, r + 1, known, r in in_touch)
        for r, version in enumerate(versions)
    ]
    roll = Roll(config, greetings[rank])
    for theirs in greetings[:rank] + greetings[rank + 1 :]:
        roll.end_call(theirs.rank, theirs, 0)
    return roll


@pytest.mark.parametrize(
    ("versions", "in_touch", "turned_away"),
    [("baa", (), [0]), ("baa", (2,), [0]), ("aab", (), [2]), ("ab", (), [1]), ("bbbaa", (3, 4), [0, 1, 2])],
)
def test_the_first_machine_has_no_say_over_the_version(versions, in_touch, turned_away):
    rolls = {rank: roll_of(rank, versions, in_touch) for rank in range(len(versions)) if rank not in in_touch}
    assert [
        rank for rank, roll in rolls.items() if any(map(roll.gives_way_to, roll.strangers))
    ] == turned_away


def test_hosts_of_two_versions_that_both_lack_a_majority_wait_for_a_restart():
    roll = roll_of(3, "aaab", known=Map(generation=1, rewinds=False))
    assert (
        not any(map(roll.gives_way_to, range(3))) and "give `swapchain restart DIR`" in roll.why_missing()[0]
    )


def test_a_first_machine_with_other_options_turns_nobody_away_from_a_cluster_at_work():
    roll = roll_of(1, "aaa", in_touch=[2])
    first = roll.heard[0]
    roll.end_call(0, replace(first, identity=first.identity | {"set of options": "others"}), 0)
    assert 0 in roll.strangers and not roll.gives_way_to(0)
