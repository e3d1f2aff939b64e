"""Machines whose networks come and go: every rhythm under the council's simulator, and one with real hosts."""

from threading import Event, Thread

import pytest
from rigs.cluster.fleet import deliver_five, two_sites_on_one_machine
from rigs.cluster.settled import Settled
from rigs.cluster.takeovers import all_run, assert_audited, with_wires
from rigs.council.schedules import settle


class Flapping(Settled):
    def flap(self, ranks, down_s, up_s, for_s, ways=("deaf", "mute")):
        def set_cut(cut):
            for way in ways:
                (getattr(self, way).update if cut else getattr(self, way).difference_update)(ranks)

        for cycle in range(int(for_s / (down_s + up_s))):
            self.after(cycle * (down_s + up_s), set_cut, True)
            self.after(cycle * (down_s + up_s) + down_s, set_cut, False)


RHYTHMS = [(0.6, 0.4), (0.9, 0.3), (1.2, 0.8), (1.4, 0.6), (1.6, 6), (2, 2), (2.7, 0.5), (4, 4), (8, 2)]


@pytest.mark.parametrize(("hosts", "place"), [(3, 0), (3, 2), (5, 0), (5, 3), (7, 1)])
@pytest.mark.parametrize(("down_s", "up_s"), RHYTHMS)
def test_a_flapping_machine_loses_its_duties_until_it_is_steady(hosts, place, down_s, up_s):
    world = Flapping(hosts)
    victim = world.cast[place]
    world.flap([victim], down_s, up_s, 80)
    world.run(35)
    assert world.does_without([victim])
    world.assert_nothing_changes(45)
    world.run_until(lambda: victim in world.map.fit(), 16, "its probation was over")
    settle(world)
    assert victim not in world.map.ranks


@pytest.mark.parametrize("place", [0, 2], ids=["the leader", "another"])
@pytest.mark.parametrize(("ways", "within_s"), [(["deaf", "mute"], 10), (["mute"], 10), (["deaf"], 20)])
def test_a_machine_that_is_cut_off_for_most_of_every_two_seconds_is_soon_taken_over(place, ways, within_s):
    world = Flapping(5)
    world.flap([victim := world.cast[place]], 1.4, 0.6, 20, ways)
    world.run(within_s)
    assert world.does_without([victim])


def test_two_of_five_machines_that_flap_together_are_both_taken_over():
    world = Flapping(5)
    world.flap(victims := world.cast[3:], 1.4, 0.6, 20)
    world.run(10)
    assert world.does_without(victims)


def test_a_host_that_crashes_again_and_again_is_taken_over():
    world = Flapping(5)
    host = world.hosts[world.cast[2]]
    for _ in range(4):
        world.crash(host)
        world.run(1.5)
        world.start(host)
        world.run(0.5)
    assert world.does_without([host.rank])


def test_a_machine_that_flaps_slowly_is_kept_out_for_longer_each_time():
    world = Flapping(5)
    world.flap([victim := world.cast[2]], 2, 20, 300)
    world.run(100)
    world.assert_nothing_changes(180)
    assert world.map.health_of(victim).flapping and world.map.health_of(victim).flaps == 2


def test_a_machine_on_probation_holds_copies_at_once_if_no_other_is_left():
    world = Flapping(3)
    world.flap([victim := world.cast[2]], 1.4, 0.6, 12)
    world.run(13)
    assert world.does_without([victim])
    world.crash(world.hosts[world.cast[1]])
    world.run(5)
    assert all(shard.state == "serving" and victim in shard.copies for shard in world.map.shards)


def test_a_flapping_voter_that_dies_loses_its_seat():
    world = Flapping(5)
    world.flap([victim := world.cast[2]], 1.4, 0.6, 20)
    world.run(20)
    world.crash(world.hosts[victim])
    world.run(65)
    assert victim not in world.observer.truth[-1].seats.voters


@pytest.mark.parametrize(("down_s", "up_s", "for_s"), [(2, 2, 8), (2, 40, 300), (0.3, 0.7, 60)])
def test_few_or_brief_silences_cost_no_machine_its_nodes(down_s, up_s, for_s):
    world = Flapping(5)
    world.flap([world.cast[2]], down_s, up_s, for_s)
    world.run(for_s + 5)
    assert world.map.ranks == [0, 1, 2, 3, 4] and not world.map.health


def test_a_machine_that_is_back_from_one_long_absence_is_fit_at_once():
    world = Flapping(5)
    world.flap([victim := world.cast[2]], 30, 1, 31)
    world.run(31)
    assert victim in world.map.fit()


@pytest.mark.parametrize("take_over_after", [None, 100.0])
def test_a_flapping_machine_keeps_its_nodes_for_as_long_as_a_silent_one_would(take_over_after):
    world = Flapping(5, take_over_after=take_over_after)
    world.flap([victim := world.cast[2]], 1.4, 0.6, 300)
    world.run(100)
    assert victim in world.map.ranks
    world.run(150)
    assert (victim in world.map.ranks) == (take_over_after is None)


def test_nothing_moves_if_most_machines_flap_each_in_its_own_time():
    world = Flapping(5)
    for place in 2, 3, 4:
        world.after(place * 0.7, world.flap, [world.cast[place]], 1.0, 1.1, 60)
    world.run(65)
    assert world.map.ranks == [0, 1, 2, 3, 4] and not world.map.health


@pytest.mark.parametrize("hosts", [3, 5])
@pytest.mark.parametrize("starved", [slice(None), slice(1, None)], ids=["all", "all but the leader"])
@pytest.mark.parametrize("longest_s", [0.7, 1.2, 2])
def test_no_machine_is_found_flapping_while_the_hosts_are_starved(hosts, starved, longest_s):
    for seed in range(5):
        world = Flapping(hosts, seed)
        for rank in world.cast[starved]:
            world.starve(world.hosts[rank], longest_s, world.now + 60)
        world.run(80)
        assert world.map.ranks == list(range(hosts)) and not world.map.health


def test_a_real_host_that_flaps_is_taken_over_and_named_and_holds_copies_again_afterwards(rig):
    fleet, wires, nodes = with_wires(rig, 3)
    a, b = two_sites_on_one_machine(nodes)
    victim, steady = nodes[a]["machine"], Event()
    other = (victim + 1) % 3

    def flap():
        while not steady.wait(0.6):
            wires.cut(*(wire for rank in {0, 1, 2} - {victim} for wire in ((rank, victim), (victim, rank))))
            steady.wait(1.4)
            wires.mend()

    (flapping := Thread(target=flap)).start()
    try:
        all_run(fleet, other, but=[victim])
        assert len(deliver_five(fleet.folder(other), a, b, "meanwhile")) == 5
        rig.wait_for(
            lambda s: "keeps falling silent" in str(s["warnings"]), "it is named", fleet.folder(other)
        )
        assert "Not sound: " in rig.do("status", fleet.folder(other), "--check", status=1)
    finally:
        steady.set()
        flapping.join()
    all_run(fleet, other)
    assert not list(rig.out.glob("host-*/damaged"))
    assert_audited(fleet, other)
