"""Machines with slow disks or starved cores, in a cluster that is up: under the council's simulator, and for real."""

import asyncio
import subprocess
import sys
from urllib.request import urlopen

import pytest
from msgspec.structs import replace
from rigs.cluster.fleet import Fleet, deliver_five, two_sites_on_one_machine
from rigs.cluster.lagging import QUICK, SLOW_DISK, STARVED, Lagging
from rigs.cluster.rig import HANG_TIMEOUT, until
from rigs.cluster.takeovers import UP, all_run, assert_audited
from rigs.cluster.up_decisions import running
from rigs.council.schedules import Storm, settle

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig, RunOptions
from swapchain.cluster.decisions.slowness import with_slowness
from swapchain.cluster.health import Health, Lag
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.lag_record import NEGLIGIBLE, LagRecord, LagReport
from swapchain.cluster.map import Map, ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.services.copy_service import CopyService
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario

EVEN = [20] * 5


@pytest.mark.parametrize(("hosts", "place"), [(4, 2), (5, 0), (5, 3), (9, 1)])
@pytest.mark.parametrize("lag", [SLOW_DISK, STARVED], ids=["syncs", "cores"])
def test_a_slow_machine_hands_over_its_duties_and_gets_a_share_back_when_it_has_recovered(hosts, place, lag):
    world = Lagging(hosts)
    world.lags[victim := world.cast[place]] = lag
    world.run(10)
    assert world.does_without([victim]) and world.slow_ones() == {victim}
    assert not world.map.health_of(victim).evictions, "its nodes were ended, and not handed over"
    world.assert_nothing_changes(60)
    del world.lags[victim]
    world.assert_nothing_changes(12)
    world.run(8)
    assert world.nodes() == [20] * hosts and not world.slow_ones()
    world.assert_nothing_changes(20)


def test_a_machine_whose_syncs_take_seconds_is_relieved_too():
    world = Lagging(5)
    world.lags[victim := world.cast[2]] = Lag(3, 0)
    world.run(25)
    assert world.does_without([victim])


def test_two_slow_machines_of_five_are_both_relieved():
    world = Lagging(5)
    world.lags = {world.cast[0]: SLOW_DISK, world.cast[3]: STARVED}
    world.run(12)
    assert world.does_without(world.lags)


@pytest.mark.parametrize(
    "syncs",
    [[0.2] * 5, [0.002, 0.002, 0.2, 0.2, 0.2], [0.06, 0.06, 0.06, 0.1, 0.2], [0.0001] * 4 + [0.03], [0.1, *[0.6] * 4]],
    ids=["all", "most", "not far slower", "harmless", "the least slow finishes first"],
)  # fmt: skip
def test_nothing_moves_unless_a_machine_is_far_slower_than_most(syncs):
    world = Lagging(5)
    world.lags = {rank: Lag(sync_s, 0) for rank, sync_s in enumerate(syncs)}
    world.assert_nothing_changes(30)
    world.lags = {}
    world.assert_nothing_changes(10)
    assert not world.map.health


def test_a_machine_is_not_blamed_while_the_syncs_of_the_others_hang():
    world = Lagging(5)
    world.lags = {rank: Lag(9 if rank else 0.1, 0) for rank in range(5)}
    world.run(30)
    assert not world.map.health


def test_short_spells_count_for_nothing():
    world = Lagging(5)
    world.lags[world.cast[2]] = lambda: Lag(0.5, 0.05) if world.now % 8 < 3.5 else QUICK
    world.assert_nothing_changes(60)
    assert not world.map.health


@pytest.mark.parametrize("seed", range(3))
def test_nothing_moves_among_machines_that_share_a_busy_disk_and_busy_cores(seed):
    """Their lags swing a hundredfold together, and each sample scatters tenfold around that."""
    world = Lagging(5, seed)
    levels = [10 ** world.random.uniform(-2, 0) for _ in range(50)]

    def lag():
        level = levels[int(world.now / 7)]
        return Lag(*(level * most * 10 ** world.random.uniform(-1, 0) for most in (0.5, 0.1)))

    world.lags = dict.fromkeys(range(5), lag)
    world.run(200)
    assert world.nodes() == EVEN and not world.map.health


def test_busy_machines_are_not_judged_against_idle_spares():
    world = Lagging(7)
    for host in world.hosts[3:]:
        world.crash(host)
        settle(world)
    world.start_all()
    settle(world)
    assert world.does_without(range(3, 7))
    world.lags = dict.fromkeys(range(3), SLOW_DISK)
    world.assert_nothing_changes(30)


@pytest.mark.parametrize("hosts", [5, 7])
def test_a_load_that_slows_whichever_machine_has_it_soon_stays_where_it_is(hosts):
    world = Lagging(hosts)
    for rank in range(hosts):
        world.lags[rank] = lambda rank=rank: SLOW_DISK if world.map.shard_of(20).rank == rank else QUICK
    world.run(150)
    assert world.map.health
    world.assert_nothing_changes(150)


@pytest.mark.parametrize(("own_share", "is_slow"), [(0.9, False), (0.1, True)])
def test_a_machine_whose_own_load_takes_its_cores_is_not_slow(own_share, is_slow):
    """The others wait for it, so their cores are free."""
    world = Lagging(5)
    world.lags[2], world.own_shares[2] = STARVED, own_share
    world.run(30)
    assert world.slow_ones() == ({2} if is_slow else set())


def test_a_machine_that_is_slow_only_with_nodes_gets_them_back_only_once():
    """As under a quota of processor time."""
    world = Lagging(5)
    world.lags[2] = lambda: STARVED if 2 in world.map.ranks else QUICK
    world.run(90)
    assert world.map.health_of(2).slowdowns == 2 and 2 in world.map.fit() - {*world.map.ranks}
    world.assert_nothing_changes(100)


def test_each_machine_in_turn_is_relieved_and_taken_back():
    world = Lagging(5)
    for victim in range(5):
        world.lags = {victim: SLOW_DISK}
        world.run(20)
        assert world.does_without([victim])
        world.lags = {}
        world.run(22)
        assert world.nodes() == EVEN


def test_a_slow_machine_is_taken_back_once_the_others_are_as_slow_but_not_for_their_short_stall():
    world = Lagging(5)
    world.lags[2] = SLOW_DISK
    world.run(30)
    world.lags = dict.fromkeys(range(5), SLOW_DISK)
    world.run(5)
    world.lags = {2: SLOW_DISK}
    world.assert_nothing_changes(20)
    world.lags = dict.fromkeys(range(5), SLOW_DISK)
    world.run(25)
    assert world.nodes() == EVEN


def test_a_probation_outlasts_the_leader_and_a_restart_of_the_slow_host():
    world = Lagging(5)
    world.lags[victim := world.cast[2]] = SLOW_DISK
    world.run(30)
    for rank in world.cast[0], victim:
        world.crash(world.hosts[rank])
        world.start(world.hosts[rank])
        world.run(20)
        assert world.does_without([victim]) and world.map.health_of(victim).slowdowns == 1


def test_a_slowdown_is_forgotten_after_an_hour_of_service(monkeypatch):
    monkeypatch.setattr("swapchain.cluster.lag_record._FORGIVEN_AFTER", 60)
    world = Lagging(5)
    world.lags[2] = SLOW_DISK
    world.run(80)
    world.lags = {}
    world.run(60)
    assert world.map.health_of(2).slowdowns == 1
    world.run(20)
    assert not world.map.health


def test_a_slow_machine_of_three_is_marked_but_keeps_its_copies():
    world = Lagging(3)
    world.lags[1] = SLOW_DISK
    world.assert_nothing_changes(30)
    assert world.slow_ones() == {1}
    world.lags = {}
    world.assert_nothing_changes(30)
    assert not world.slow_ones()


def test_a_slow_machine_holds_copies_again_when_too_few_others_are_left():
    world = Lagging(4)
    world.lags[victim := world.cast[1]] = SLOW_DISK
    world.run(12)
    world.crash(world.hosts[world.cast[2]])
    world.run(6)
    assert all(s.state == "serving" and victim in s.copies and s.rank != victim for s in world.map.shards)
    world.start_all()
    world.run(5)
    assert world.does_without([victim])


def test_a_slow_machine_keeps_its_copies_if_the_others_are_all_in_one_zone():
    map = Map(machines=4, lives=dict.fromkeys(range(4), 1), health={3: Health(slow=True)})
    cases = {"aaab": False, "aa.b": False, "aabb": True, "aaaa": True, "...a": True, "": True}
    for layout, relieved in cases.items():
        zones = {rank: zone for rank, zone in enumerate(layout) if zone != "."}  # which may be in any
        judged = with_slowness(replace(map, zones=zones), {}, takes_over=True)
        assert judged.health[3].is_relieved == relieved


@pytest.mark.parametrize("take_over_after", [None, 100.0])
def test_a_slow_machine_keeps_its_nodes_for_as_long_as_a_silent_one_would(take_over_after):
    world = Lagging(5, take_over_after=take_over_after)
    world.lags[2] = SLOW_DISK
    world.assert_nothing_changes(100)
    world.run(40)
    assert world.does_without([2]) == bool(take_over_after)


@pytest.mark.parametrize("seed", range(20))
def test_a_slow_machine_is_relieved_whatever_else_strikes_during_its_handover(seed):
    world = Lagging(4 + seed % 3, seed)
    world.lags[victim := seed % 4] = (SLOW_DISK, STARVED)[seed % 2]
    world.run(world.random.uniform(4, 7))
    Storm(world).rage(3)
    world.run_until(lambda: world.does_without([victim]), 60, "it was relieved")
    world.lags = {}
    world.run_until(lambda: len(world.map.fit()) == len(world.hosts), 60, "it was taken back")
    settle(world)


SLOW_SYNCS = """
import os, time

def fsync(file, usual=os.fsync):
    if os.path.exists({folder!r} + "/slow-" + os.environ.get("SLURM_PROCID", "")):
        time.sleep(0.6)
    usual(file)

os.fsync = fsync
"""


def test_a_real_host_with_slow_syncs_is_relieved_and_named_and_then_taken_back(rig):
    rig.run_first(SLOW_SYNCS.format(folder=str(rig.path)))
    fleet = Fleet(rig, 4)
    for rank, address in enumerate(fleet.addresses):
        fleet.start(rank, *UP, "--metrics", f"{address}:9400")
    nodes = all_run(fleet)
    a, b = two_sites_on_one_machine(nodes)
    victim = nodes[a]["machine"]
    other, name = (victim + 1) % 4, f"{fleet.addresses[victim]}:7400"
    (flag := rig.path / f"slow-{victim}").touch()
    all_run(fleet, other, but=[victim])
    until(lambda: not read_map(fleet.folder(other)).needs(victim, for_traces=False), "it has no copies")
    assert len(deliver_five(fleet.folder(other), a, b, "meanwhile")) == 5
    check = rig.do("status", fleet.folder(other), "--check", status=1)
    assert f"Not sound: machine {victim}, {name}, is slow: a sync took " in check
    with urlopen(f"http://{fleet.addresses[other]}:9400/metrics", timeout=HANG_TIMEOUT) as metrics:
        assert f'swapchain_machine_slow{{machine="{name}"}} 1.0' in metrics.read().decode()
    flag.unlink()
    assert victim in {node["machine"] for node in all_run(fleet, other).values()}
    assert_audited(fleet, other)


WATCH_CORES = """
from time import sleep
from swapchain.cluster.host.core_watch import watch_cores

class Printing:
    def add_core_wait(self, seconds, own_share):
        print(seconds, flush=True)

watch_cores(Printing())
sleep(1000)
"""


def test_the_watch_on_cores_sees_a_machine_that_is_stopped_for_most_of_the_time():
    with subprocess.Popen([sys.executable, "-c", WATCH_CORES], stdout=subprocess.PIPE, text=True) as host:
        throttle = f"while kill -STOP {host.pid}; do sleep 0.3; kill -CONT {host.pid}; sleep 0.01; done"
        try:
            host.stdout.readline()
            with subprocess.Popen(["sh", "-c", throttle], stderr=subprocess.DEVNULL) as quota:
                try:
                    waits = [float(host.stdout.readline()) for _ in range(4)]
                finally:
                    quota.kill()
        finally:
            host.kill()
    assert max(waits) > 0.1


WORKS = "import time\nwhile time.process_time() < {}: pass\nprint(flush=True)\ninput()"
COUNTS_ITS_WORK = """
import subprocess, sys
from swapchain.cluster.host.core_watch import OwnWork

(work := OwnWork()).since_last_asked()
command = ["sh", "-c", '"$0" -c "$1"; true', sys.executable, sys.argv[1]]
with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
    child.stdout.readline()
    print(work.since_last_asked(), work.since_last_asked())
    child.communicate(b"\\n")
"""


def test_a_hosts_own_work_has_that_of_its_grandchildren_once_and_none_of_strangers():
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", WORKS.format(1.5)], **pipes) as stranger:
        stranger.stdout.readline()
        said = subprocess.check_output([sys.executable, "-c", COUNTS_ITS_WORK, WORKS.format(0.5)])
        stranger.communicate(b"\n")
    first, second = map(float, said.split())
    assert 0.5 <= first < 1.5 and second < 0.5


def test_the_waits_of_a_machine_that_fetches_copies_on_trial_do_not_count_against_it(tmp_path):
    config = HostConfig(str(tmp_path), load_scenario("demo"), RunOptions(), b"key", (), 1)
    service = CopyService(config, RunFolder(tmp_path), MapFeed(), AddressBook([("127.0.0.1", 0)]))
    report = ServingReport(1, lag=LagReport(Lag(1, 1), Lag(1, 1)))
    assert service.report(report) == report
    service._holder.keeper.holdings.gaps[0] = 5, 5
    assert service.report(report).lag == LagReport(NEGLIGIBLE, Lag(1, 1))
    asyncio.run(service.close())


@pytest.mark.xfail(reason="it looks like a machine under a quota", raises=AssertionError, strict=True)
def test_the_busiest_of_many_hosts_that_share_their_cores_is_not_slow():
    """The waits and shares were measured with ten such hosts on four cores."""
    reports = {}
    for rank, sample in enumerate([(0.057, 0.11), *[(0.003, 0.08)] * 4]):
        record = LagRecord(rank, 0)
        for _ in range(5):
            record.begin_sync(0)
            record.end_sync(0)
            record.add_core_wait(*sample)
        reports[rank] = ServingReport(1, lag=record.report({}, False, 3, 5))
    assert not with_slowness(running(5).map, reports, takes_over=True).health_of(0).slow
