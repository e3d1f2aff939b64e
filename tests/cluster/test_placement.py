"""How hosts come to have the same placement, and keep it."""

import json
import shutil
import subprocess
import sys

import msgspec
from rigs.cluster.fleet import Fleet, lose
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, assert_clean, until
from rigs.cluster.takeovers import UP, all_run, bring_up

from swapchain import __version__
from swapchain.cluster.config import HostConfig, RunOptions
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.hosts_file import read_machines
from swapchain.cluster.map import Report
from swapchain.cluster.placement.partition import shares
from swapchain.cluster.run_dir import ClusterInfo, make_folder, write_cluster_info
from swapchain.scenario.load import load_scenario


def offers(*speeds, cores=4):
    return [Report(cores, speed) for speed in speeds]


def test_a_slower_machine_gets_less_and_noise_changes_nothing():
    assert shares([1, 1, 1], offers(100, 103, 97)) == [4, 4, 4]
    slow, usual, _ = shares([8, 8, 8], offers(50, 100, 100))
    assert usual == 8 and slow == 4
    assert 8 < shares([8, 8, 8], offers(100, 100, 150))[2] < 10
    assert shares([8, 8, 8], offers(1, 100, 10_000)) == [2.64, 8, 24]
    assert shares([1, 1], [*offers(100), *offers(100, cores=16)]) == [4, 16]
    assert shares([2, 1], offers(0, 0)) == [2, 1]


def placement_in(fleet, rank):
    until((fleet.folder(rank) / "generation.json").exists, "it has stored the map")
    return read_map(fleet.folder(rank)).placement()


def forget_map(folder):
    (folder / "generation.json").unlink()
    shutil.rmtree(folder / "council")


def test_a_machine_that_is_replaced_takes_the_placement_that_was_measured(rig):
    names = ["a", "b", *(f"r{n}" for n in range(50))]
    roles = "".join(f"{name},{'relay' if name[1:] else 'endpoint'}\n" for name in names)
    links = "".join(
        f"{a},{b},2,2\n" for a, b in [("a", "r0"), *zip(["r0", *names[2:]], ["b", *names[3:]], strict=False)]
    )
    (rig.path / "nodes.csv").write_text("name,role\n" + roles)
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\n" + links)
    (rig.path / "scenario.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
    fleet = Fleet(rig, 2)

    def up(*ranks):
        for rank in ranks:
            fleet.start(rank, "scenario.toml", "--up", "--wait", "240")
        rig.wait_for(lambda s: set(s["machines"].values()) == {"running"}, "both run", fleet.folder(1))

    up(0, 1)
    placement = placement_in(fleet, 0)
    assert set(placement) == {0, 1} and placement_in(fleet, 1) == placement
    rig.kill_all(SLURM_PROCID="1")
    shutil.rmtree(fleet.folder(1))
    up(1)
    assert placement_in(fleet, 1) == placement


def test_folders_that_do_not_record_their_placement_keep_their_nodes(rig):
    """As an earlier version left them, which placed the nodes differently."""
    fleet, scenario = Fleet(rig), load_scenario(None, FOREVER[1::2])
    machines, earlier = read_machines(rig.path / "hosts"), [node % 3 for node in range(len(scenario.nodes))]
    for rank in range(3):
        make_folder(fleet.folder(rank), scenario, True)
        write_cluster_info(fleet.folder(rank), ClusterInfo(machines, RunOptions(), rank), bytes(32))
        (fleet.folder(rank) / "placement.json").write_text(json.dumps(earlier))
    for _ in range(2):
        fleet.up()
        rig.deliver(10, fleet.folder(0))
        rig.do("down", fleet.folder(0))
        for rank in range(3):
            rig.finish(fleet.hosts[rank])
            assert placement_in(fleet, rank) == earlier
            forget_map(fleet.folder(rank))
        assert_clean(rig.summary(fleet.folder(0)))


def test_an_heir_that_has_lost_the_placement_takes_the_others(rig):
    fleet, *_, home, lost = bring_up(rig, 3)
    lose(fleet, lost, "whole", None)
    all_run(fleet, home, but=[lost])
    rig.do("down", fleet.folder(home), status=None)
    rig.expect_no_processes()
    before, heir = placement_in(fleet, home), read_map(fleet.folder(home)).shards[-1].rank
    forget_map(fleet.folder(heir))
    for rank in range(3):
        fleet.start(rank, *UP)
    assert any("is running" in line for line in fleet.hosts[heir].stdout)
    assert placement_in(fleet, heir) == before


def test_a_launcher_can_stop_a_host_that_waits_for_the_others_offers(rig):
    rig.write_hosts(2)
    machines = read_machines(rig.path / "hosts")
    config = HostConfig(
        str(rig.out), load_scenario("continental"), RunOptions(), bytes(32), machines, join_timeout=1e6
    )
    command = [sys.executable, "-m", "swapchain.cluster", __version__]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=rig.environment
    ) as host:
        host.stdin.write(msgspec.json.encode(config) + b"\n")
        host.stdin.flush()
        assert b"Starting" in host.stdout.readline() + host.stdout.readline()
        assert b"stopped before the run had begun" in host.communicate(b"\n", HANG_TIMEOUT)[0]
    rig.expect_no_processes()
