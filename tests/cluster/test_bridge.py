"""The links between machines: jumps in time on their own, and then whole hosts."""

import os
import select
import signal
import socket
from itertools import pairwise

import pytest
from librt.vecs import vec
from mypy_extensions import i64
from rigs.cluster.bridges import bridge_of, run_hosts
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import FOREVER, assert_clean, until
from rigs.cluster.same_runs import assert_same_as_sim

from swapchain.cluster.bridge.connector import GREETING
from swapchain.cluster.bridge.idle_reports import Border, IdleReports
from swapchain.cluster.clock.bounds import Bounds
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER
from swapchain.scenario.load import load_scenario


def reports_of(*machines):
    """Each is its earliest event and its borders. Returns what the first knows once it has heard from all."""
    ours = IdleReports(0)
    ours.make((0, 1), *machines[0])
    for rank, machine in enumerate(machines[1:], 1):
        theirs = IdleReports(rank)
        theirs.make((0, 1), *machine)
        ours.take(1, *theirs.new_reports_for(0, 0))
    return ours


def test_idle_machines_in_a_row_jump_to_the_earliest_event_of_any():
    middle = NEVER, {0: Border(2, 1, 10), 2: Border(0, 0, 10)}
    reports = reports_of((9000, {1: Border(1, 2, 10)}), middle, (7000, {1: Border(0, 0, 10)}))
    assert reports.quiet_group() == (7000, {0, 1, 2})


@pytest.mark.parametrize("theirs", [Border(3, 1, 10), Border(2, 0, 10)])
def test_no_jump_passes_a_batch_that_is_on_its_way(theirs):
    assert reports_of((9000, {1: Border(1, 2, 10)}), (9000, {0: theirs})).quiet_group() == (10, {0})


def test_a_jump_stops_at_the_bound_of_a_machine_that_is_busy():
    middle = NEVER, {0: Border(0, 0, 10), 2: Border(5, 5, 4000)}
    assert reports_of((9000, {1: Border(0, 0, 10)}), middle).quiet_group() == (4000, {0, 1})


def test_a_resting_bridge_is_woken_by_the_last_of_a_machines_links_to_reach_the_awaited_time():
    nodes = list(range(40))
    bounds = Bounds(Network(load_scenario("continental")), nodes)
    for node in nodes:
        bounds.join(node, 0)
    for awaited, near in (100_000, nodes[:20]), (200_000, nodes[20:]):
        links = [link for link, span in enumerate(bounds.leaving) if span.near in near]
        bounds.await_leaving(vec[i64](links), awaited)
    bounds.rest_bridge()
    border, woken_by = sorted({span.near for span in bounds.leaving}), []
    for time in (50_000, 100_000, 150_000, 200_000, 250_000):
        for node in border:
            bounds.stand_still(node, time)
            bounds.go_on(node)
            if select.select([bounds.bridge_alert], [], [], 0)[0]:
                os.eventfd_read(bounds.bridge_alert)
                woken_by.append((node, time))
    assert woken_by == [(max(node for node in border if node < 20), 100_000), (border[-1], 200_000)]


@pytest.mark.parametrize("scenario", ["demo", "crash8"])
def test_several_hosts_do_exactly_what_sim_does(rig, scenario):
    run_hosts(rig, 3, scenario)
    assert_same_as_sim(rig, scenario)


def test_several_hosts_jump_to_a_request_that_is_an_hour_away(rig):
    """Bounds alone would need a hundred million trips between them."""
    names = ["a", "r1", "r2", "r3", "r4", "b"]
    (rig.path / "nodes.csv").write_text(
        "name,role\n" + "".join(f"{name},{'relay' if name[1:] else 'endpoint'}\n" for name in names)
    )
    links = "".join(f"{a},{b},0.02,0.03\n" for a, b in pairwise(names))
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\n" + links)
    (rig.path / "requests.csv").write_text("at_ms,src,dst\n1,a,b\n3600000,b,a\n")
    (rig.path / "scenario.toml").write_text(
        '[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[load]\ntrace = "requests.csv"\n'
    )
    run_hosts(rig, 3, "scenario.toml")
    assert rig.summary()["delivered"] == 2
    assert_same_as_sim(rig, "scenario.toml")


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_bridge_that_is_killed_or_stopped_costs_only_time(rig, number):
    fleet = Fleet(rig)
    fleet.up()
    for rank in range(3):
        os.kill(until(lambda rank=rank: bridge_of(rig, fleet, rank), "a bridge runs"), number)
        rig.deliver(30, fleet.folder(0))
    rig.do("down", fleet.folder(0))
    assert_clean(rig.summary(fleet.folder(0)))


def test_the_others_go_on_without_a_host_that_is_stopped_while_its_bridge_runs(rig):
    fleet = Fleet(rig)
    fleet.up()
    rig.deliver(5, fleet.folder(1))
    fleet.hosts[0].send_signal(signal.SIGSTOP)
    stopped = rig.wait_for(lambda s: "silent" in s["machines"].values(), "it is missed", fleet.folder(1))
    rig.wait_for(lambda s: s["time_ms"] > stopped["time_ms"] + 300, "time goes on", fleet.folder(1))
    fleet.hosts[0].send_signal(signal.SIGCONT)
    rig.deliver(50, fleet.folder(1))
    rig.do("down", fleet.folder(1))
    assert_clean(rig.summary(fleet.folder(1)))


def test_a_stranger_that_calls_as_a_bridge_breaks_no_connection(rig):
    fleet = Fleet(rig)
    for rank in range(3):
        fleet.start(rank, *FOREVER)
    rig.deliver(20, fleet.folder(0))
    for address in fleet.addresses:
        with socket.create_connection((address, 7400)) as stranger:
            stranger.sendall(GREETING + bytes(200))
    rig.deliver(20, fleet.folder(0))
    rig.do("down", fleet.folder(0))
    assert_clean(rig.summary(fleet.folder(0)))
    assert '"cut"' not in "".join(log.read_text() for log in rig.out.glob("host-*/faults/*.jsonl"))
