"""What the leader of a cluster that is up decides: case by case, and then under the council's simulator."""

from itertools import combinations

import pytest
from msgspec.structs import replace
from rigs.cluster.up_decisions import (
    DecidingCluster,
    SimulatedHosts,
    running,
    serving,
)
from rigs.council.schedules import run_schedule

from swapchain.cluster.decisions import takeover
from swapchain.cluster.map import FaultSet, ListChange
from swapchain.formats.scenario_model import Fault


def test_the_very_first_start_needs_every_machine_and_every_shard():
    cluster = DecidingCluster(3)
    assert cluster.settle(silent_s={2: 200}) == []
    states = cluster.settle(silent_s={}, of_shards={2: {"ready": False, "waiting_for": "a disk"}})
    assert {state for _, state in states} == {"starting"}
    assert cluster.settle(of_shards={}) == serving(0, 1, 2) and cluster.map.is_whole()


def test_a_silent_machine_is_away_once_its_right_has_run_out_and_then_its_holders_inherit():
    cluster = running(5)
    epochs = {shard.number: shard.epoch for shard in cluster.map.shards if shard.rank != 1}
    assert cluster.settle(silent_s={1: 1.5}) == serving(0, 1, 2, 3, 4)
    assert cluster.settle(silent_s={1: 3.9})[1] == (1, "away")
    assert cluster.settle(silent_s={1: 4.1}) == serving(0, 2, 3, 4, 2, 3)
    assert {shard.number: shard.epoch for shard in cluster.map.shards[:4]} == epochs
    assert [[each.rank for each in shard.earlier] for shard in cluster.map.shards[4:]] == [[1], [1]]


def test_an_heir_that_cannot_reach_the_last_holder_passes_the_shard_on():
    cluster = running(5)
    cluster.terms = cluster.terms._replace(split=lambda nodes, _: [nodes])
    in_vain = {"ready": False, "wants": None, "awaits": (3,)}
    assert cluster.settle(silent_s={1: 9, 2: 9}, of_shards={0: in_vain, 4: in_vain}) == serving(0, 3, 4, 3, 3)


def test_a_shard_whose_holder_answers_nobody_tries_each_machine_once():
    cluster = running(4)
    cluster.settle(silent_s={1: 9}, of_shards={rank: {"ready": False, "awaits": (3,)} for rank in range(4)})
    last = cluster.map.shards[-1]
    assert last.state == "starting" and sorted(each.rank for each in (*last.earlier, last)) == [0, 1, 2, 3]


def test_a_new_leader_waits_out_the_rights_that_the_last_one_gave():
    cluster = running(5)
    assert cluster.settle(silent_s={1: 200}, led_s=1.5) == serving(0, 1, 2, 3, 4) and 1 in cluster.map.lives
    assert cluster.settle(led_s=1.6)[1] == (1, "away")


def test_a_host_that_restarts_is_its_own_heir_once_its_last_life_has_no_right():
    cluster = running(3)
    cluster.settle(restarted_s={1: 1.5})
    assert cluster.map.generation == 1
    assert cluster.settle(restarted_s={1: 1.6}) == serving(0, 1, 2)
    assert [(shard.epoch, shard.life) for shard in cluster.map.shards] == [(1, 1), (2, 2), (1, 1)]


@pytest.mark.parametrize("lost", list(combinations(range(1, 6), 2)))
def test_any_machines_can_go_one_after_another_and_the_shards_stay_few(lost):
    cluster = running(6)
    for rank in (*lost, *sorted({1, 2, 3, 4, 5} - {*lost})[:2]):
        states = cluster.settle(silent_s=cluster.silent_s | {rank: 5})
        assert set(states) == set(serving(*cluster.map.lives)) and len(states) <= 12
        assert sorted(node for shard in cluster.map.shards for node in shard.nodes) == list(range(120))


def test_a_spare_inherits_first_unless_it_is_ailing():
    for ailing, heirs in ((False, [1]), (True, [4, 0])):
        cluster = running(5)
        cluster.settle(silent_s={1: 5})
        cluster.settle(silent_s={}, of_hosts={1: {"ailing": ailing}})
        assert sorted(cluster.settle(silent_s={3: 5})[-len(heirs) - 1 : -1]) == serving(*sorted(heirs))


def test_without_takeovers_a_shard_waits_for_its_machine():
    cluster = running(3, take_over_after=None)
    assert cluster.settle(silent_s={1: 50})[1] == (1, "away")
    assert cluster.settle(silent_s={}) == serving(0, 1, 2)


def test_a_list_changes_only_from_its_present_version_and_its_leavers_stay_until_it_is_whole():
    cluster = running(5)
    version = cluster.map.shards[0].version
    cluster.settle(of_shards={0: {"wants": ListChange(version - 1, (0, 3, 4))}})
    assert cluster.map.shards[0].copies == (0, 1, 2)
    cluster.settle(of_shards={0: {"wants": ListChange(version, (0, 2, 4)), "whole": version}})
    assert (cluster.map.shards[0].former, cluster.map.is_whole(), cluster.map.is_whole(3)) == (
        (1,),
        False,
        True,
    )
    cluster.settle(of_shards={0: {"wants": None}})
    assert (cluster.map.shards[0].former, cluster.map.is_whole()) == ((), True)


def test_of_two_machines_that_miss_each_other_one_ends_its_shard_before_that_is_taken_over():
    cluster = running(3)
    cluster.of_shards = {1: {"misses": (2,)}, 2: {"misses": (1,)}}
    cluster.step()
    assert cluster.map.shards[2].state == "ending" and cluster.map.shards[2].is_live
    assert cluster.settle()[2] == (2, "away")
    assert {rank for rank, _ in cluster.settle(of_hosts={2: {"overdue": True}})} == {0, 1}
    assert cluster.map.ailing == (2,)
    cluster.settle(of_shards={}, of_hosts={2: {"mended": True}})
    assert cluster.map.ailing == ()


def test_a_start_with_one_broken_wire_goes_on_without_one_of_its_ends():
    cluster = DecidingCluster(3)
    unready = {1: {"ready": False}, 2: {"ready": False}}
    cluster.settle(of_shards=unready, of_hosts={1: {"misses": (2,)}, 2: {"misses": (1,)}})
    assert cluster.settle(of_shards={}) == [*serving(0, 1), (2, "away")]


@pytest.mark.parametrize(("after", "cut_off"), [(4.0, (4,)), (None, ())])
def test_a_broken_wire_that_no_shard_uses_is_acted_on_if_nodes_can_move(after, cut_off):
    cluster = running(5, take_over_after=after)
    cluster.settle(of_hosts={2: {"misses": (4,)}, 4: {"misses": (2,)}})
    assert cluster.map.cut_off == cut_off


def test_without_takeovers_two_machines_that_were_blamed_first_give_way_to_the_one_that_misses_both():
    cluster = running(4, take_over_after=None)
    for missed in 2, 1:
        cluster.settle(of_shards={3: {"misses": (missed,)}})
    assert cluster.map.cut_off == (1, 2)
    cluster.settle(of_shards={}, of_hosts={3: {"misses": (1, 2)}})
    assert 3 in cluster.map.cut_off
    mended = {"mended": True}  # since they reach all the machines that are not cut off
    shards = cluster.settle(of_hosts={1: mended, 2: mended, 3: {"misses": (1, 2)}})
    assert cluster.map.cut_off == (3,) and shards == [*serving(0, 1, 2), (3, "away")]


def test_a_machine_that_cannot_call_out_gives_way_though_it_has_all_the_nodes():
    cluster = running(3)
    assert {rank for rank, _ in cluster.settle(silent_s={1: 10, 2: 10})} == {0}
    cluster.settle(silent_s={}, of_hosts={0: {"misses": (1, 2)}}, of_shards={0: {"misses": (1, 2)}})
    assert cluster.map.cut_off == (0,)


def test_a_machine_that_cannot_be_called_stays_out_though_it_reaches_all():
    cluster = running(3)
    cluster.settle(of_hosts={0: {"misses": (1,)}, 1: {"mended": True}, 2: {"misses": (1,)}})
    assert cluster.map.cut_off == (1,)
    cluster.settle(of_hosts={1: {"mended": True}})
    assert cluster.map.cut_off == ()


def test_a_stuck_machine_is_sent_away_only_if_most_are_sound():
    cluster = running(3)
    assert cluster.settle(of_shards={2: {"stuck": True}}, of_hosts={1: {"ailing": True}}) == serving(0, 1, 2)
    assert {rank for rank, _ in cluster.settle(of_hosts={2: {"overdue": True}})} == {0, 1}


def test_only_a_signal_to_every_working_machine_stops_the_cluster_and_then_nothing_starts():
    cluster, stopping = running(3), {"stopping": True}
    cluster.settle(of_hosts={1: stopping, 2: stopping})
    assert (cluster.map.stopping, cluster.map.left) == (False, (1, 2))
    cluster.settle(of_hosts=dict.fromkeys(range(3), stopping))
    assert cluster.map.stopping and cluster.settle(silent_s={2: 5})[2] == (2, "away")
    assert cluster.settle(of_hosts={}, silent_s={}, restarted_s=dict.fromkeys(range(3), 9)) == serving(
        0, 1, 2
    )
    assert (cluster.map.stopping, cluster.map.left) == (False, ())


def test_code_is_sealed_anew_only_when_no_host_is_left_that_ran_the_last_copy():
    cluster, new = DecidingCluster(3), {rank: {"seals": "new"} for rank in range(3)}
    cluster.settle(of_hosts={0: {"seals": None}, 1: {"seals": "old"}, 2: {"seals": "other"}})
    assert cluster.map.seals == "old"
    cluster.settle(of_hosts=new | {2: {"seals": "old", "runs_them": True}}, restarted_s={0: 9, 1: 9})
    assert cluster.map.seals == "old"
    cluster = running(3)
    cluster.settle(of_hosts=new, restarted_s=dict.fromkeys(range(3), 9))
    assert cluster.map.seals == "new"


def test_two_faults_that_are_given_at_once_get_two_numbers_and_a_fired_one_outlasts_its_shard():
    cluster, (first, second) = running(3), (Fault(do="kill", at_ms=time, nodes=(0,)) for time in (1, 2))
    given = {
        1: {"faults": FaultSet({4: first}), "fired": ((0, 25, 7),)},
        2: {"faults": FaultSet({4: second})},
    }
    cluster.settle(of_shards=given)
    cluster.settle(of_shards={}, silent_s={1: 5})
    assert (cluster.map.faults.faults, cluster.map.fired) == ({4: first, 5: second}, ((0, 25, 7),))


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_under_any_faults_no_node_serves_twice_and_all_serve_again(first):
    for seed in range(first, first + 100):
        run_schedule(seed, user=SimulatedHosts)


def test_the_simulator_notices_a_leader_that_does_not_wait_for_an_earlier_life(monkeypatch):
    def hasty(map, shard, view, report, advance=takeover._advance):
        heard = view.reports.get(shard.rank)
        return (
            replace(shard, state="away")
            if heard and heard.life != shard.life
            else advance(map, shard, view, report)
        )

    monkeypatch.setattr(takeover, "_advance", hasty)
    with pytest.raises(AssertionError, match="without a shard that serves"):
        for seed in range(100):
            run_schedule(seed, user=SimulatedHosts)


@pytest.mark.parametrize(("served", "reached"), [(1, 100), (2, 900)])
def test_a_shard_that_is_sent_away_before_it_serves_has_not_got_as_far_as_the_others(served, reached):
    cluster = running(3)
    sent_away = replace(cluster.map.shards[0], state="ending", epoch=2, served=served, reached=100)
    cluster.map = replace(cluster.map, generation=2, shards=(sent_away, *cluster.map.shards[1:]))
    cluster.of_shards = {rank: {"reached": 900} for rank in (1, 2)}
    cluster.step()
    assert cluster.map.shard(0).reached == reached
