"""A machine comes back after a pause, or with an old folder, while others are away too."""

import os
import resource
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, two_sites_on_one_machine
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, assert_clean

from swapchain.client import Delivered, Opened, Refusal, connect
from swapchain.cluster.control.api import GetStatus, HostStatus
from swapchain.cluster.control.client import ControlClient

UP = ("--up", "--wait", "240", *FOREVER)


def all_run(fleet, rank):
    return fleet.rig.wait_for(
        lambda s: set(s["machines"].values()) == {"running"}, "all run", fleet.folder(rank)
    )


def delivered(site, request):
    return [(event.position, event.pair) for event in site.follow(request) if isinstance(event, Delivered)]


def test_a_machine_with_an_old_folder_does_not_take_a_paused_ones_word(rig):
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    x, old = nodes[a]["machine"], rig.path / "old"
    y, z, folder = (x + 1) % 3, (x + 2) % 3, fleet.folder(x)
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(y))
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(x))
    shutil.copytree(folder, old)
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(x))
    deliver_five(folder, a, b, "precious")
    with connect(folder, a, timeout_s=HANG_TIMEOUT) as site:
        told = delivered(site, site.ask(b, "precious"))
    reached = rig.status(folder)["time_ms"]
    for rank in (x, z):
        rig.kill_all(SLURM_PROCID=str(rank))
    shutil.rmtree(folder)
    old.rename(folder)
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(y))

    fleet.start(x, *UP)
    time.sleep(5)  # long enough to join, if it would
    status = rig.wait_for(
        lambda s: s["machines"][f"{fleet.addresses[x]}:7400"] != "silent", "it listens", folder
    )
    assert status["machines"][f"{fleet.addresses[x]}:7400"] == "gathering"
    rig.wait_for(lambda s: f"machine {z}, {fleet.addresses[z]}" in s["waiting_for"], "it says why", folder)
    fleet.start(z, *UP)
    all_run(fleet, x)
    with connect(folder, a, timeout_s=HANG_TIMEOUT) as site:
        assert delivered(site, site.ask(b, "precious")) == told and len(told) == 5
        deliver_five(folder, a, b, "afterwards")
        later = delivered(site, site.ask(b, "afterwards"))
        assert min(later)[0] > max(told)[0] and not {pair for _, pair in later} & {pair for _, pair in told}
    assert rig.status(folder)["time_ms"] > reached
    rig.do("down", folder, status=1)
    assert not any(rig.summary(folder)["violations"].values()), rig.summary(folder)["findings"]


@pytest.mark.parametrize("other", ["stays", "is paused in turn"])
def test_a_use_after_a_pause_gets_no_old_stamp(rig, other):
    fleet = Fleet(rig, 3)
    for rank in range(3):
        fleet.start(
            rank, *UP, "--speed", "0.05", "--set", "hardware.fade_ms=500", "--set", "load.min_fidelity=0"
        )
    nodes = all_run(fleet, 0)["nodes"]
    a, b = (next(n for n, node in nodes.items() if node["endpoint"] and node["machine"] == r) for r in (0, 1))
    with (
        connect(fleet.folder(0), a, timeout_s=HANG_TIMEOUT) as here,
        connect(fleet.folder(1), b, timeout_s=HANG_TIMEOUT) as there,
        ThreadPoolExecutor() as pool,
    ):
        requests = here.submit(b, hold_ms=100), there.accept(a)
        ours, theirs = (
            next(event for event in site.follow(request) if isinstance(event, Opened))
            for site, request in zip((here, there), requests, strict=True)
        )
        rig.signal_all(signal.SIGSTOP, SLURM_PROCID="0")
        stopped = ControlClient(fleet.folder(1)).ask(1, GetStatus(), HostStatus, HANG_TIMEOUT).now / 1000
        rig.wait_for(lambda s: s["time_ms"] > stopped + 120, "the lease is over", fleet.folder(1))
        with pytest.raises(Refusal, match="lease"):
            there.measure(theirs, "Z")
        if other != "stays":
            rig.signal_all(signal.SIGSTOP, SLURM_PROCID="1")
        use = pool.submit(here.measure, ours, "Z")
        time.sleep(0.2)
        os.kill(nodes[a]["pid"], signal.SIGCONT)  # the site wakes before its host
        time.sleep(0.5)
        rig.signal_all(signal.SIGCONT, SLURM_PROCID="0")
        if other != "stays":
            time.sleep(4)
            rig.signal_all(signal.SIGCONT, SLURM_PROCID="1")
        assert getattr(use.exception(), "reason", None) == "disconnected"  # its site starts again


def test_the_survivor_of_two_machines_waits_at_the_recorded_limit_and_says_for_whom(rig):
    fleet = Fleet(rig, 2)
    fleet.up()
    rig.deliver(5, fleet.folder(0))
    rig.kill_all(SLURM_PROCID="1")
    awaited = f"a majority, which needs machine 1, {fleet.addresses[1]}:7400"
    stopped = rig.wait_for(lambda s: s["waiting_for"] == awaited, "it waits", fleet.folder(0))["time_ms"]
    time.sleep(1)
    assert rig.status(fleet.folder(0))["time_ms"] == stopped
    fleet.up(1)
    assert rig.deliver(20, fleet.folder(0))["time_ms"] > stopped
    rig.kill_all(SLURM_PROCID="1")
    rig.wait_for(lambda s: s["waiting_for"] == awaited, "it waits again", fleet.folder(0))
    rig.do("down", fleet.folder(0), status=1)
    assert not any(rig.summary(fleet.folder(0))["violations"].values())


def test_all_hosts_start_again_at_once_and_one_of_them_with_an_old_folder(rig):
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    rank = nodes[a]["machine"]
    rig.signal_all(signal.SIGSTOP)
    shutil.copytree(fleet.folder(rank), rig.path / "old")
    rig.signal_all(signal.SIGCONT)
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.kill_all()
    shutil.rmtree(fleet.folder(rank))
    (rig.path / "old").rename(fleet.folder(rank))
    fleet.up()
    with connect(fleet.folder(rank), a, timeout_s=HANG_TIMEOUT) as site:
        assert [pair for _, pair in delivered(site, site.ask(b, "precious"))] == told


@pytest.mark.parametrize(
    ("port", "first_byte"), [(7400, b""), (7400, b"L"), (7400, b"\x16"), (7400, b"S"), (7400, b"C")]
)
def test_silent_connections_do_not_use_up_a_hosts_descriptors(rig, port, first_byte):
    rig.run_first("import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    fleet = Fleet(rig, 2)
    fleet.up()
    with ExitStack() as stack:
        for _ in range(1100):
            stranger = stack.enter_context(socket.create_connection((fleet.addresses[1], port), HANG_TIMEOUT))
            stranger.sendall(first_byte)
        time.sleep(0.5)
        assert max(len(os.listdir(f"/proc/{pid}/fd")) for pid in rig.processes(SLURM_PROCID="1")) < 512
        rig.deliver(20, fleet.folder(1))
    rig.do("down", fleet.folder(1))
    assert_clean(rig.summary(fleet.folder(1)))
