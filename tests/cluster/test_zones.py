"""Zones: how they are named, who is chosen by them, what `status` says of them, and their loss on real hosts."""

import signal
from collections import Counter
from itertools import count, product

import pytest
from msgspec.structs import replace
from rigs.cluster.fleet import Fleet, voters_of
from rigs.cluster.joining import LIGHT, light_demand, sound  # noqa: F401
from rigs.cluster.recovery import Run, sim  # noqa: F401
from rigs.cluster.rig import until
from rigs.cluster.steady_clients import SteadyClients, assert_known
from rigs.cluster.takeovers import UP, all_run
from rigs.cluster.up_decisions import running

from swapchain.cluster.choosing import choose, next_voters
from swapchain.cluster.config import Machine
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.copies.messages import Ack
from swapchain.cluster.copies.owner import Owner
from swapchain.cluster.health import Health
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.hosts_file import read_machines
from swapchain.cluster.map import Map, Rewinding, Saved, Shard
from swapchain.cluster.tolerance import Decided, Stake, Tolerance, tolerance
from swapchain.errors import BadInput
from swapchain.monitor.overview import describe, overview, problems
from swapchain.scenario.load import load_scenario


def zoned(layout, **fields):
    """Each letter is the zone of a line, and a dot is a line without one."""
    zones = {rank: zone for rank, zone in enumerate(layout) if zone != "."}
    lives = dict.fromkeys(range(len(layout)), 1)
    return Map(**{"machines": len(layout), "lives": lives, "zones": zones, "rewinds": False} | fields)


def settled_voters(map, leader):
    voters = list(map.members[:5])
    for _ in range(10):
        before, voters = voters, next_voters(map, voters, {*map.lives} - {*voters}, leader, lambda _: ())
        assert leader in voters
    assert voters == before, "they go back and forth"
    return voters


def with_copies(map, *lists):
    shards = (Shard(its[0], 1, (its[0],), its[0], copies=its, version=1, whole=True) for its in lists)
    return replace(map, shards=tuple(shards))


def test_a_hosts_file_names_a_zone_on_every_line_or_on_none(tmp_path):
    file = tmp_path / "hosts"
    file.write_text("alder zone=rack-1 cores=2\n# birch\ncedar cores=1 zone=hall.2/b\n")
    assert [machine.zone for machine in read_machines(file)] == ["rack-1", "hall.2/b"]
    for text, error in (
        ("alder zone=a\nbirch # zone=b", "give zone= for every machine or for none"),
        ("alder zone=", "line 1: 'zone=' is not understood"),
        ("alder zone='a, b'", "line 1: 'a, b' is not a zone's name"),
    ):
        file.write_text(text)
        with pytest.raises(BadInput, match=error):
            read_machines(file)


@pytest.mark.parametrize("layout", ["AAABBBCCC", "ABCABCABC", "AAABBBCCCDDD", "AABBCC", "." * 9, "." * 14])
def test_every_machine_holds_two_copies_and_no_group_has_two_in_one_rack(layout):
    map, third = zoned(layout), len(layout) // 3
    groups = [(rank, *choose(map, 3, map.members, [rank])) for rank in map.members]
    assert Counter(rank for group in groups for rank in group) == dict.fromkeys(map.members, 3)
    for group, first in product(groups, map.members):
        rack = (
            [r for r in map.members if layout[r] == layout[first]]
            if map.zones
            else range(first, first + third)
        )
        assert len({*group} & {*rack}) <= 1


@pytest.mark.parametrize("count", [*range(6, 20), 30, 61])
def test_without_zones_no_third_of_the_lines_has_most_of_the_voters(count):
    for leader in range(5):
        voters = settled_voters(zoned("." * count), leader)
        assert len(voters) == 5
        assert all(len({*voters} & {*range(first, first + count // 3)}) <= 2 for first in range(count))


@pytest.mark.parametrize(
    ("layout", "seats"),
    [
        ("AAAAABBCC", [1, 2, 2]),
        ("AAAAABBCCDD", [1, 1, 1, 2]),
        ("AAAAABC", [1, 1, 1]),
        ("AABC", [1, 1, 1]),
        ("ABCD", [1, 1, 1, 1]),
        ("AAAAABBB", [2, 3]),
        ("AAAAAAA", [5]),
    ],
)
def test_the_council_is_as_large_as_it_can_be_without_a_zone_that_has_half_of_it(layout, seats):
    for leader in range(4):
        assert (
            sorted(Counter(layout[rank] for rank in settled_voters(zoned(layout), leader)).values()) == seats
        )


def test_three_voters_become_five_in_one_step():
    """Of four, the zone with two could not be lost."""
    assert sorted(next_voters(zoned("AABBC"), [0, 2, 4], [1, 3], 0, lambda _: ())) == [0, 1, 2, 3, 4]


def test_a_voter_that_is_not_fit_makes_way_unless_its_zone_needs_it():
    unfit = {1: Health(bad_disk=True), 4: Health(bad_disk=True)}
    assert sorted(settled_voters(zoned("AABBCAB", health=unfit), 0)) == [0, 2, 3, 4, 5]


def test_two_heirs_are_in_different_zones_and_a_host_may_name_its_zone_late():
    cluster = running(5)
    cluster.settle(of_hosts={rank: {"zone": zone} for rank, zone in enumerate("AABBC")})
    assert cluster.map.zones == dict(enumerate("AABBC"))
    assert [rank for rank, _ in cluster.settle(silent_s={1: 5})[-2:]] == [2, 0]
    assert cluster.map.zones[1] == "A"


class Writing:
    """An owner whose every wish the council grants at once. The council finds nothing wrong with any machine."""

    def __init__(self, layout, copies):
        self.map, self.now = with_copies(zoned(layout), copies), 0.0
        self.owner = Owner(replace(self.map.shards[0], version=0), 0)
        self.lists, self.held_up_s = [copies], 0.0
        self.go_on(1)

    def go_on(self, seconds, silent=(), filling=()):
        """Returns the zones that have copies."""
        owner = self.owner
        for _ in range(round(10 * seconds)):
            self.now += 0.1
            owner.tick(self.map, self.now)
            owner.next_batch()
            for link in (link for link in owner.receivers() if link.rank not in silent):
                owner.acknowledge(link, Ack(owner.sent, link.rank not in filling), self.now)
            self.held_up_s += 0.1 * (owner.confirmed < owner.sent)
            if wants := owner.wants:
                shard = replace(self.map.shards[0], copies=wants.copies, version=wants.version + 1)
                self.map, self.lists = replace(self.map, shards=(shard,)), [*self.lists, wants.copies]
        return "".join(sorted(self.map.zones[rank] for rank in self.lists[-1]))


def test_an_owner_does_without_a_silent_zone_and_no_write_waits_while_it_tries_that_again():
    writing = Writing("AABC", (0, 2, 3))
    assert writing.go_on(140, silent={3}) == "AAB" and writing.held_up_s < 1.5
    assert writing.go_on(60, filling={3}) == "AAB" and writing.held_up_s < 1.5
    assert writing.go_on(1) == "ABC"


def test_a_holder_that_falls_silent_again_and_again_must_keep_up_ever_longer_until_it_is_forgiven():
    def probation_s():
        assert writing.go_on(9, silent={3}) == "AAB"
        return next(seconds for seconds in count(1) if writing.go_on(1) == "ABC") - 1

    writing = Writing("AABC", (0, 2, 3))
    assert [probation_s() for _ in range(7)] == [2, 4, 8, 16, 32, 60, 60]
    writing.go_on(480)
    assert probation_s() == 2
    writing.go_on(9, silent={3})
    writing.owner.tick(replace(writing.map, lives=dict.fromkeys(range(3), 1)), writing.now)
    assert writing.go_on(0.5) == "ABC", "a machine that has been away has no probation"


@pytest.mark.parametrize("layout", ["AAABC", "AAAB", "AAAAABBCC", "AAABBB"])
@pytest.mark.parametrize("seconds", [1.3, 4, 30])
def test_no_hiccup_brings_all_copies_into_one_zone(layout, seconds):
    writing = Writing(layout, (0, *choose(zoned(layout), 3, range(len(layout)), [0])))
    before, others = writing.go_on(1), {rank for rank, zone in enumerate(layout) if zone != "A"}
    writing.go_on(seconds, silent=others)
    assert bool(writing.owner.misses(writing.now)) == (seconds == 30) or seconds == 4
    assert {*writing.go_on(70)} == {*before}
    assert all(others.intersection(copies) for copies in writing.lists)


def test_a_former_holder_keeps_its_copy_while_its_zone_has_no_other():
    def former_after(**attributes):
        cluster.settle(**attributes)
        return cluster.map.shards[0].copies, cluster.map.shards[0].former

    cluster = running(5)
    zones = {rank: {"zone": zone, "voters": (0, 1, 2)} for rank, zone in enumerate("AABAA")}
    assert former_after(of_hosts=zones) == ((0, 1, 2), ())
    assert former_after(silent_s={2: 5}) == ((0, 1, 3), (2,))
    assert former_after(of_hosts=zones | {0: zones[0] | {"draining": (2,)}}) == ((0, 1, 3), ())


@pytest.mark.parametrize(
    ("voters", "wait_s", "stops"), [((0, 3, 4), 4.0, False), ((0, 3, 4), None, True), ((0, 1, 3), 4.0, True)]
)
def test_a_signal_to_the_zone_with_all_the_nodes_stops_the_others_only_if_they_cannot_go_on(
    voters, wait_s, stops
):
    cluster = running(5)
    cluster.settle(silent_s={3: 5, 4: 5})
    assert {rank for rank, _ in cluster.settle(silent_s={})} == {0, 1, 2}
    cluster.terms = cluster.terms._replace(take_over_after=wait_s)
    cluster.settle(of_hosts={rank: {"stopping": True, "voters": voters} for rank in range(3)})
    assert cluster.map.stopping == stops


def stakes_in(map, councils, **by_field):
    """Each host has all that the map asks of it, but for the fields that are given by rank."""
    kept, holders = map.kept, map.rewinding.holders
    if kept and kept.generation == map.generation:
        holders = {origin: [origin, *choose(map, 3, map.ranks, [origin])] for origin in map.ranks}
    decided, stakes = Decided(8, replace(map, phase="running"), councils), {}
    for rank, life in map.lives.items():
        ledgers = tuple(shard.number for shard in map.shards if rank in shard.copies)
        parcels = tuple((kept, origin) for origin, ranks in holders.items() if rank in ranks)
        odd = {field: values[rank] for field, values in by_field.items() if rank in values}
        stakes[rank] = replace(Stake(life, True, ledgers=ledgers, parcels=parcels, decided=decided), **odd)
    return stakes


def can_lose(map, councils, **by_field):
    return tolerance(stakes_in(map, councils, **by_field))


SPREAD = [(rank, (rank + 3) % 9, (rank + 6) % 9) for rank in range(9)]
NO_MAJORITY = "if zone A were lost now, no majority would be left"
NO_COPY = "if zone A were lost now, some ledgers might have no whole copy left"


@pytest.mark.parametrize(
    ("map", "councils", "expected"),
    [
        (with_copies(zoned("AAABBBCCC"), *SPREAD), [(0, 1, 3, 4, 6)], Tolerance(2, 3, ("A", "B", "C"))),
        (with_copies(zoned("." * 9), *SPREAD), [(0, 2, 4, 6, 8)], Tolerance(2, 4)),
        (
            with_copies(zoned("AAABBBCCC"), *SPREAD),
            [(0, 1, 3, 4, 6), (0, 1, 2, 3, 4)],
            Tolerance(2, 2, ("B", "C"), (NO_MAJORITY,)),
        ),
        (with_copies(zoned("AAABBBCCC"), (0, 1, 2)), [(0, 3, 6)], Tolerance(1, 2, ("B", "C"), (NO_COPY,))),
        (with_copies(zoned("AAABB"), (0, 1, 3)), [range(5)], Tolerance(2, 2, ("B",))),
        (with_copies(zoned("AAABB"), (0, 1, 2)), [range(5)], Tolerance(2, 2, ("B",), (NO_COPY,))),
        (with_copies(zoned("AAA"), (0, 1, 2)), [range(3)], Tolerance(1, 1)),
        (with_copies(zoned(".."), (0, 1)), [range(2)], Tolerance()),
        (with_copies(zoned("....", lives={0: 1, 1: 1, 2: 1}), (0, 1, 2)), [range(4)], Tolerance()),
        (
            with_copies(
                zoned("AAABC", rewinds=True, kept=Saved(0, 100, (*range(5),))),
                *((rank,) for rank in range(5)),
            ),
            [(0, 3, 4)],
            Tolerance(1, 1, ("A", "B", "C")),
        ),
    ],
)
def test_what_a_cluster_can_lose(map, councils, expected):
    assert can_lose(map, councils) == expected


def test_a_copy_that_is_not_whole_counts_for_nothing():
    map = with_copies(zoned("ABC"), (0, 1, 2))
    filling = replace(map, shards=(replace(map.shards[0], whole=False),))
    assert can_lose(filling, [range(3)]) == Tolerance(0, 0, ("B", "C"), (NO_COPY,))


def test_a_run_that_has_lost_a_machine_has_fewer_copies_until_its_next_checkpoint():
    left = [0, 1, 3, 4, 5]
    map = with_copies(zoned("AABBCC", rewinds=True, lives=dict.fromkeys(left, 1)), *zip(left))
    holders = {origin: [1, 3, 5] if origin % 2 else [0, 4] for origin in range(6)}
    map = replace(map, generation=2, kept=Saved(1, 100, (*range(6),)), rewinding=Rewinding(holders))
    assert can_lose(map, [left]).machines == 1
    assert can_lose(replace(map, kept=Saved(2, 200, (*left,))), [left]).machines == 2


def test_a_zone_that_is_lost_already_is_not_among_those_that_may_be():
    map = with_copies(zoned("AAABC", lives={3: 1, 4: 1}), (3, 4))
    assert can_lose(map, [(3, 4)]).zones == ()


def test_a_machine_that_names_no_zone_may_be_in_any():
    """Its host has an older hosts file. The check passes, or zones could not be added host by host."""
    map = with_copies(zoned("A.ABC"), (0, 3, 4))
    assert can_lose(map, [range(5)]) == Tolerance(2, 2, ("B", "C"))


@pytest.mark.parametrize(
    ("layout", "voters", "zones"),
    [("AAAABBBB", (0, 1, 4, 5, 6), ()), ("AAA.BBCC", (0, 4, 5, 6, 7), ("B", "C"))],
)
def test_a_run_is_not_said_to_bear_a_zone_that_it_would_wait_for(layout, voters, zones):
    """Zone A has few voters, but may have half of the machines. It is one of only two, or not all of it is named."""
    map = with_copies(zoned(layout, rewinds=True, phase="running"), *zip(range(8)))
    assert can_lose(map, [voters]).zones == zones


@pytest.mark.parametrize(
    ("of_hosts", "health"),
    [
        ({"life": {2: 2}}, Health()),
        ({"votes": {2: False}}, Health()),
        ({"is_sound": {2: False}}, Health()),
        ({"misses": {1: (2,)}}, Health()),
        ({}, Health(cut_off=True)),
        ({}, Health(flapping=True)),
    ],
)
def test_a_voter_that_cannot_be_relied_on_counts_as_lost_already(of_hosts, health):
    map = with_copies(zoned("ABCABC"), (0, 1, 2))
    assert can_lose(replace(map, health={2: Health(slow=True)}), [range(3)]).zones == ("A", "B", "C")
    found = can_lose(replace(map, health={2: health}), [range(3)], **of_hosts)
    assert (found.machines, found.zones) == (0, ("C",)) and NO_MAJORITY in found.shortfalls


def test_a_machine_that_is_back_empty_is_no_copy_of_a_shard_that_is_away():
    map = with_copies(zoned("......", lives=dict.fromkeys(range(1, 6), 1)), (0, 1, 2))
    map = replace(map, shards=(replace(map.shards[0], state="away"),))
    assert can_lose(map, [range(1, 6)]).machines == 1
    assert can_lose(map, [range(1, 6)], ledgers={1: ()}).machines == 0


def test_a_run_that_is_not_at_work_can_lose_nothing():
    map = with_copies(zoned("ABC", rewinds=True, phase="waiting"), *zip(range(3)))
    assert can_lose(map, [range(3)]).machines == 1
    assert (
        can_lose(map, [range(3)], decided=dict.fromkeys(range(3), Decided(9, map, [range(3)]))) == Tolerance()
    )


@pytest.mark.parametrize(
    ("layout", "copies", "answering", "line", "shortfalls"),
    [
        ("ABC", (0, 1, 2), 3, "any one machine, or any one of the 3 zones", 0),
        ("ABC", (0, 1, 2), 2, "no machine", 4),
        ("ABCA", (0, 3), 4, "any one machine, or zone B or C", 1),
        (".........", (0, 3, 6), 9, "any 2 machines, or 4 that follow one another in the hosts file", 0),
    ],
)
def test_status_goes_by_the_latest_map_and_the_hosts_that_answer_and_its_check_fails_on_a_shortfall(
    layout, copies, answering, line, shortfalls
):
    machines = tuple(Machine("alder", port, zone=zone.strip(".")) for port, zone in enumerate(layout))
    map, voters = with_copies(zoned(layout), copies), range(0, 9, 2) if len(layout) == 9 else range(3)
    stakes = stakes_in(map, [voters], decided={0: Decided(7, map, [[0]]), 2: None})
    statuses = {r: HostStatus("running", 0, 1, 0, 0, 0, 0, 0, 0, stake=stakes[r]) for r in range(answering)}
    view = overview(load_scenario("demo"), machines, statuses)
    assert f"Can lose  {line}" in describe(view)
    assert tuple(problem for problem in problems(view) if "zone" in problem) == view.can_lose.shortfalls
    assert len(view.can_lose.shortfalls) == shortfalls


def name_zones(fleet, layout):
    lines = (f"{address} zone={zone}\n" for address, zone in zip(fleet.addresses, layout, strict=True))
    (fleet.rig.path / "hosts").write_text("".join(lines))


def await_zones(rig, folder, zones):
    def can_lose_any(status):
        return status["can_lose"]["zones"] == [*zones] and set(status["machines"].values()) == {"running"}

    return rig.wait_for(can_lose_any, "any zone may be lost", folder)


def lose_with_disks(fleet, *ranks):
    for rank in ranks:
        fleet.rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    for rank in ranks:
        Run.destroy(fleet, rank)


def test_a_cluster_serves_on_without_its_first_and_largest_zone(rig):
    name_zones(fleet := Fleet(rig, 5), "AAABC")
    for rank in range(5):
        fleet.start(rank, *UP, *LIGHT)
    await_zones(rig, folder := fleet.folder(4), "ABC")
    assert "any one of the 3 zones" in rig.do("status", folder)
    (clients := SteadyClients(folder)).go_on()
    await_zones(rig, folder, "ABC")
    lose_with_disks(fleet, 0, 1, 2)
    all_run(fleet, 4, but=[0, 1, 2])
    clients.go_on()
    assert "if zone B were lost now" in rig.do("status", folder, "--check", status=1)
    for rank in range(3):
        fleet.start(rank, *UP, *LIGHT)
    await_zones(rig, folder, "ABC")
    lose_with_disks(fleet, 3)
    all_run(fleet, 4, but=[3])
    assert_known(folder, clients.stop())
    assert not rig.status(folder)["losses"]


# The successors in the first two lines never get to work.
STILLBORN = """
import os, signal

if "SWAPCHAIN_RESTART" in os.environ and os.environ["SLURM_PROCID"] in "01":
    open("stalled-" + os.environ["SLURM_PROCID"], "w").close()
    os.kill(os.getpid(), signal.SIGSTOP)
"""


def test_a_cluster_serves_on_without_a_zone_that_is_lost_in_the_middle_of_a_restart(rig):
    rig.run_first(STILLBORN)
    name_zones(fleet := Fleet(rig, 5), "AABBC")
    for rank in range(5):
        fleet.start(rank, *UP, *LIGHT)
    await_zones(rig, folder := fleet.folder(4), "ABC")
    (clients := SteadyClients(folder)).go_on()
    await_zones(rig, folder, "ABC")
    command = rig.start("restart", folder, "--wait", 240)
    until(lambda: len([*rig.path.glob("stalled-*")]) == 2, "zone A has stopped")
    command.kill()
    lose_with_disks(fleet, 0, 1)
    all_run(fleet, 4, but=[0, 1])
    assert_known(folder, clients.stop())
    assert not rig.status(folder)["losses"]


def test_copies_and_voters_spread_to_a_zone_that_joins_and_again_after_a_drain(rig):
    name_zones(fleet := Fleet(rig, 4), "AABB")
    for rank in range(4):
        fleet.start(rank, *UP, *LIGHT)
    sound(rig, folder := fleet.folder(0), range(4))
    own = f"{fleet.addresses[0].rpartition('.')[0]}.9"
    join = (
        "host",
        "--join",
        fleet.addresses[0],
        "--address",
        own,
        "--key",
        "key",
        "--out",
        rig.out,
        "--wait",
        240,
    )
    assert "its machines are in zones, so give --zone. It has A, B" in rig.do(*join, status=2)
    rig.start(*join, "--zone", "C")
    status = await_zones(rig, folder, "ABC")
    assert status["zones"][f"{own}:7400"] == "C"
    assert "is in zone C. To change that, drain it" in rig.do(*join, "--zone", "B", status=2)
    rig.do("drain", folder, 3)

    def is_spread():
        map = read_map(folder)
        groups = voters_of(fleet, 0), *(shard.copies for shard in map.shards)
        return all(sorted(map.zones.get(rank, "") for rank in group) == [*"ABC"] for group in groups)

    until(is_spread, "each zone has one voter, and one copy of each shard")
    await_zones(rig, folder, "ABC")


def test_a_run_finishes_without_its_first_and_largest_zone(rig, sim):  # noqa: F811
    name_zones(run := Run(rig, 5), "AAABC")
    run.begin()
    run.passes(4, 300)
    rig.wait_for(lambda status: status["can_lose"]["zones"] == [*"ABC"], "any zone may go", run.folder(4))
    lose_with_disks(run, 0, 1, 2)
    assert run.finishes_as(sim, 3, 4)["recoveries"] >= 1
