"""What the leader of a `run` decides: case by case, and then under the council's simulator."""

import pytest
from msgspec.structs import replace
from rigs.cluster.run_decisions import SimulatedHosts, first_map, place, to_hold, until
from rigs.council.schedules import run_schedule

from swapchain.cluster.config import Move
from swapchain.cluster.council.rules import Heard, Timing, View
from swapchain.cluster.decisions.decide import decide
from swapchain.cluster.map import Record, RewindingReport, Saved, ServingReport

FINISHED, STOPPED = b'{"interrupted": false}', b'{"interrupted": true}'


def after(map, ranks=None, silent=(), led_s=100, lives=(), every=(), **by_field):
    """The next map, if these ranks report. Each field of a report is given by rank, or for `every` one."""
    reports = {}
    for rank in range(map.machines) if ranks is None else ranks:
        usual = RewindingReport(
            1, holds=to_hold(map.kept, rank) if map.kept else (), generation=map.generation
        )
        own = {field: values[rank] for field, values in by_field.items() if rank in values}
        body = replace(usual, **dict(every) | own)
        if body.copied > map.time:
            body = replace(
                body, holds=body.holds + to_hold(Saved(map.generation, body.copied, tuple(map.ranks)), rank)
            )
        reports[rank] = Heard(dict(lives).get(rank, 1), body, -dict(silent).get(rank, 0))
    return decide(map, View(0, 1, 0, -led_s, reports, Timing()), place, until(10_000))


def saved_on(machines):
    return after(after(first_map(machines)), every={"copied": 100})


def test_the_first_start_needs_every_machine():
    assert after(first_map(5), [0, 1, 2, 3]) == first_map(5)
    map = after(first_map(5))
    assert (map.phase, map.ranks, map.rewinding.recoveries, len(map.placement())) == (
        "running",
        [0, 1, 2, 3, 4],
        0,
        32,
    )
    assert after(map) == map


def test_of_many_machines_the_most_crowded_rest_from_the_start():
    def resting(machines, **fields):
        map = after(first_map(machines), **fields)
        assert map.phase == "running" and not map.rewinding.recoveries and after(map, **fields) == map
        assert all(record == Record(rests=1, idle_s=300) for record in map.rewinding.records.values())
        assert {*map.rewinding.records} == {*range(machines)} - {*map.ranks}
        return {*map.rewinding.records}

    assert resting(16, given={0: 0.5, 3: 0.95}) == {0}
    assert resting(16, given={2: 0.8, 3: 0.6, 9: 0.7}) == {3, 9}
    assert not resting(7, given={2: 0.3})
    assert not resting(16, every={"given": 0.5})


def test_a_checkpoint_counts_once_all_have_their_copies_and_has_the_audit_of_the_earliest():
    map = after(first_map(3))
    assert after(map, copied={0: 100, 1: 100}) == map
    assert after(map, every={"copied": 100}, generation={2: 0}) == map
    kept = after(map, every={"copied": 100, "rounds": 3}, rounds={1: 2})
    assert (kept.kept, kept.rewinding.rounds, kept.shards) == (Saved(1, 100, (0, 1, 2)), 2, map.shards)


def test_machines_that_fall_silent_together_are_lost_together():
    map = saved_on(5)
    assert after(map, silent={3: 1.4}) == after(map, silent={3: 1.6, 4: 1.4}) == map
    left = after(map, silent={3: 1.8, 4: 1.6})
    assert (left.ranks, left.rewinding.recoveries, left.rewinding.holders[3], left.kept) == (
        [0, 1, 2],
        1,
        [0],
        map.kept,
    )


def test_a_stop_of_all_bears_a_long_silence_but_a_stop_of_one_does_not():
    map = saved_on(3)
    assert after(map, silent={2: 5}, every={"stopping": True}) == map
    assert after(map, silent={2: 11}, every={"stopping": True}).ranks == [0, 1]
    assert after(map, silent={2: 2}, stopping={2: True}).ranks == [0, 1]


def test_only_signals_to_all_that_work_stop_a_run_and_nobody_leaves_while_that_is_in_doubt():
    map, told = saved_on(3), {"stopping": True, "leaving": True}
    alone = after(map, stopping={2: True}, leaving={2: True})
    assert alone.leaving == (2,) and not alone.stopping
    assert after(map, every={"stopping": True}).stopping
    assert after(map, silent={2: 7}, every=told).leaving == ()


def test_a_host_that_was_told_to_stop_is_expected_back():
    map = after(after(saved_on(3), stopping={2: True}), [0, 1])
    assert map.left == (2,) and after(map, lives={2: 2}).left == ()


def test_recoveries_in_a_row_make_the_leader_more_patient_until_checkpoints_count_again():
    def bears(map, silent_s):
        return after(map, silent={2: silent_s}).ranks == [0, 1, 2]

    map = after(saved_on(3), failed={0: True})
    assert not bears(map, 1.6)
    for _ in range(10):
        map = after(map, failed={0: True})
    assert bears(map, 17) and not bears(map, 18) and after(map, [0, 1], led_s=8) == map
    for time in range(200, 224):
        map = after(map, every={"copied": time})
    assert not bears(map, 1.6)


def test_a_new_leader_waits_only_briefly_for_reports():
    map = saved_on(5)
    assert after(map, [1, 2, 3], led_s=0.5) == map
    assert after(map, [1, 2, 3], led_s=1).ranks == [1, 2, 3]


@pytest.mark.parametrize("what", [{"failed": {1: True}}, {"lives": {1: 2}}])
def test_all_go_back_if_a_shard_fails_or_a_host_restarts(what):
    map = after(saved_on(3), **what)
    assert (map.generation, map.ranks, map.rewinding.records) == (2, [0, 1, 2], {})


def test_the_run_waits_for_half_of_its_machines_or_for_a_parcel():
    waiting = after(saved_on(8), [0, 2, 4, 6])
    assert waiting.phase == "waiting" and after(waiting, [0, 2, 4, 6]) == waiting
    waiting = after(waiting, [0, 4, 5, 6, 7])
    assert waiting.phase == "waiting" and "what machine 1 had" in waiting.rewinding.lacking
    assert after(waiting, [0, 3, 4, 5, 6, 7]).phase == "running"


@pytest.mark.parametrize(("zone", "phase"), [("D", "running"), ("", "waiting")])
def test_half_of_the_machines_are_done_without_only_if_they_name_one_zone(zone, phase):
    zones = dict(enumerate(["A", "B", "C", zone, zone, zone]))
    map = after(first_map(6), zone=zones)
    assert after(map, [0, 1, 2], zone=zones).phase == phase


def test_a_holder_that_has_lost_a_parcel_is_not_asked_for_ever():
    map = after(saved_on(3), failed={0: True})
    assert after(map) == map and after(map, holds={1: ()}).rewinding.holders == {
        0: [0, 2],
        1: [0, 2],
        2: [0, 2],
    }


def test_of_two_machines_that_miss_each_other_one_is_left_out_until_they_do_not():
    map = after(saved_on(5), misses={1: (3,), 3: (1,)})
    assert map.ranks == [0, 1, 2, 4] and after(saved_on(5), misses={3: (1,)}).ranks == [0, 2, 3, 4]
    ready = {"copied": 200, "rested": True}
    assert after(map, every=ready, misses={3: (1,)}).ranks == map.ranks
    assert after(map, every=ready).ranks == [0, 1, 2, 3, 4]


def test_a_machine_is_given_work_only_right_after_a_checkpoint_that_is_not_the_last():
    map = after(saved_on(3), [0, 1])

    def ranks(copied, **more):
        return after(map, every={"copied": copied, "rested": True}, **more).ranks

    assert ranks(200) == [0, 1, 2]
    assert (
        ranks(100) == ranks(6000) == ranks(200, rested={2: False}) == ranks(200, stopping={0: True}) == [0, 1]
    )


def test_a_machine_that_is_lost_again_and_again_must_wait_ever_longer():
    map, waits = saved_on(3), []
    for time in (200, 300, 400):
        map = after(map, [0, 1])
        waits.append(map.rewinding.records[2].idle_s)
        map = after(map, every={"copied": time, "rested": True})
    assert waits == [0, 5, 15]


def moved(map):
    move = Move(100, dict.fromkeys(map.ranks, 1.0) | {1: 0.5})
    return after(map, move={0: move})


def test_only_a_machine_that_is_far_behind_rests_and_a_crowded_one_at_once():
    def ranks_after(map, factor, crowded):
        return after(map, move={0: Move(100, dict.fromkeys(map.ranks, 1.0) | {1: factor}, crowded)}).ranks

    assert 1 not in ranks_after(saved_on(4), 0.5, True)
    assert 1 in ranks_after(saved_on(4), 0.9, True)
    assert 1 in ranks_after(saved_on(16), 0.8, False)


def test_a_move_waits_for_its_checkpoint_and_is_no_recovery():
    assert moved(map := after(first_map(3))) == map
    map = moved(saved_on(3))
    assert (map.generation, map.rewinding.moved, map.rewinding.recoveries) == (2, (1, 0.5), 0)


def test_a_machine_rests_if_less_work_did_not_help_or_there_are_many():
    assert [moved(saved_on(4)).ranks, moved(moved(saved_on(4))).ranks] == [[0, 1, 2, 3], [0, 2, 3]]
    assert moved(moved(after(saved_on(4), [0, 1, 2]))).ranks == [0, 1, 2]  # no majority would be left
    assert moved(moved(saved_on(2))).ranks == [0, 1]
    map = moved(saved_on(16))
    assert 1 not in map.ranks and map.rewinding.records[1] == Record(relieved=True, rests=1, idle_s=300)
    assert moved(after(map, every={"copied": 200, "rested": True})).rewinding.records[1].idle_s == 600


def test_the_summary_counts_once_every_shard_has_ended_with_its_machine_there():
    map = saved_on(3)
    assert after(map, summary={0: FINISHED, 1: FINISHED}) == map
    assert after(map, [0, 1], every={"summary": FINISHED}).generation == 2
    done = after(map, summary={0: FINISHED, 1: FINISHED}, failed={2: True})
    assert (done.phase, done.summary, done.audited_by) == ("finished", FINISHED, [0, 1, 2])
    assert after(done, lives={0: 2, 1: 2, 2: 2}) == done


def test_a_stopped_run_goes_on_only_with_new_hosts():
    map = after(saved_on(3), every={"summary": STOPPED})
    assert map.phase == "stopped" and after(map, lives={0: 2, 1: 2}) == map
    resumed = after(map, lives={0: 2, 1: 2, 2: 2})
    assert (resumed.phase, resumed.summary, resumed.time) == ("running", b"", 100)


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_under_any_faults_a_run_has_one_result_can_always_go_back_and_goes_on(first):
    for seed in range(first, first + 100):
        run_schedule(seed, user=SimulatedHosts)


def test_a_serving_host_among_those_of_a_run_counts_as_absent():
    map = saved_on(3)
    bodies = [RewindingReport(1, holds=to_hold(map.kept, rank), generation=1) for rank in (0, 1)]
    reports = {rank: Heard(1, body, 0) for rank, body in enumerate([*bodies, ServingReport(1, generation=1)])}
    assert decide(map, View(0, 1, 0, -100, reports, Timing()), place, until(10_000)).ranks == [0, 1]


@pytest.mark.parametrize("misses", [{4: (0,)}, {0: (4,)}, {0: (4,), 4: (0,)}])
def test_the_last_holder_of_a_parcel_is_not_the_one_that_is_left_out(misses):
    """Machine 4 has the only copy of what machine 2 had."""
    map = after(saved_on(5), [0, 1, 4], misses=misses)
    assert (map.phase, map.ranks) == ("running", [1, 4])


def test_no_machine_rests_if_all_copies_of_a_checkpoint_would_then_be_in_one_zone():
    def zones(layout):
        return {"zone": dict(enumerate(layout))}

    slow = {0: Move(100, dict.fromkeys(range(4), 1.0) | {1: 0.5}, True)}
    assert 1 not in after(saved_on(4), move=slow, **zones("ABAB")).ranks
    assert 1 in after(saved_on(4), move=slow, **zones("ABAA")).ranks
    assert after(first_map(16), given={14: 0.5, 15: 0.6}, **zones("A" * 14 + "BC")).ranks == [*range(14), 15]


@pytest.mark.xfail(reason="no machine passes a parcel on for another", raises=AssertionError, strict=True)
def test_a_run_goes_on_though_two_last_holders_cannot_call_each_other():
    assert after(saved_on(5), [0, 3, 4], misses={3: (0,)}).phase == "running"
