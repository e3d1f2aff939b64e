"""Clients whose site is on another machine."""

import fcntl
import json
import os
import shutil
import signal
import socket
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from rigs.client.bare import Bare
from rigs.client.quiet_runs import FEW_CLIENTS, TAKE_FEW_CLIENTS
from rigs.cluster.fleet import Fleet, deliver_five
from rigs.cluster.rig import HANG_TIMEOUT, state_of, until
from rigs.cluster.takeovers import attach, bring_up

from swapchain.client_protocol.address import FORWARDED, address_file, read_address

STALL = """
import os, time
from swapchain.cluster.net.rpc import RpcConnection

def send(self, message, send=RpcConnection.send):
    while isinstance(message, bytes) and os.path.exists({file!r}):
        time.sleep(0.01)
    send(self, message)

RpcConnection.send = send
"""
IMPATIENT_TUNNEL = """
import sys
from pathlib import Path
from swapchain.cluster.control import client, tunnel

def ask(self, rank, request, *more, ask=client.ControlClient.ask):
    if not Path(sys.argv[1], "silent").exists():
        return ask(self, rank, request, *more)
    if isinstance(request, client.GetStatus):
        sys.stdout.write("asked\\n"), sys.stdout.flush()
    raise TimeoutError

client.ControlClient.ask, tunnel._GONE, tunnel._LOOK_EVERY = ask, 1.0, 0.2
tunnel.main(Path(sys.argv[1]))
"""


@pytest.fixture
def two(cluster):
    """The fleet, a site of machine 0, that site's process, and some peer."""
    cluster.run_first(STALL.format(file=str(cluster.path / "stall")))
    cluster.run_first(TAKE_FEW_CLIENTS)
    fleet = Fleet(cluster, 2)
    fleet.up()
    nodes = cluster.wait_for(
        lambda s: all(n["pid"] for n in s["nodes"].values()), "all are up", fleet.folder(0)
    )
    sites = {name: node for name, node in nodes["nodes"].items() if node["endpoint"]}
    site = next(name for name, node in sites.items() if node["machine"] == 0)
    return fleet, site, sites[site]["pid"], next(name for name in sites if name != site)


def has_unread(port):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return any(row[1] == f"0100007F:{port:04X}" and int(row[4].partition(":")[2], 16) for row in rows)


def is_tunnel(pid):
    with suppress(OSError):  # it may exit at any moment
        return b"swapchain.cluster.control.tunnel" in Path(f"/proc/{pid}/cmdline").read_bytes()


def test_a_site_that_dies_with_a_command_unread_ends_the_connection(two):
    fleet, site, pid, peer = two
    with Bare(fleet.folder(1) / FORWARDED, site) as client:
        fleet.rig.do("fault", fleet.folder(0), "pause", site)
        until(lambda: state_of(pid) == "T", "the site has stopped")
        client.send({"type": "ask", "ref": 1, "peer": peer, "key": "k"})
        until(lambda: has_unread(read_address(fleet.folder(0), site).port), "the command is at the site")
        os.kill(pid, signal.SIGKILL)
        assert client.find(ref=1) is None


def test_programs_that_exit_with_events_unread_give_their_places_back(two):
    fleet, site, _, peer = two

    def attempt(folder):
        with Bare(folder, site, wait=False) as client:
            if client.find(type="welcome"):
                client.send({"type": "ask", "peer": peer, "key": "k"})
                return client.sock.recv(1)  # the rest stays unread

    for _ in range(FEW_CLIENTS + 1):
        until(lambda: attempt(fleet.folder(1) / FORWARDED), "the site has room")


@pytest.mark.parametrize("greeted", [True, False])
def test_a_submit_that_a_stalled_tunnel_holds_back_does_not_overturn_a_later_answer(two, greeted):
    fleet, site, _, peer = two
    stall, key = fleet.rig.path / "stall", {"peer": peer, "key": "k"}
    submit = {"type": "submit", "kind": "measure"} | key
    if not greeted:
        stall.touch()
    with Bare(fleet.folder(1) / FORWARDED, site, *[submit] * (not greeted), wait=greeted) as old:
        if greeted:
            stall.touch()
            old.send(submit)
        old.sock.shutdown(socket.SHUT_WR)  # it gives up, and the test can still see the connection's end
        with Bare(fleet.folder(0), site) as new:
            assert new.call("ask", **key)["reason"] == "unknown_request"
            stall.unlink()
            assert old.find(type="nothing") is None
            assert new.call("ask", **key)["reason"] == "unknown_request"


def test_nor_does_one_whose_connections_end_waits_behind_a_backlog(two):
    fleet, site, _, peer = two
    key = {"peer": peer, "key": "k"}
    (tunnel,) = filter(is_tunnel, fleet.rig.processes(SLURM_PROCID="1"))
    until(address_file(fleet.folder(1) / FORWARDED, site).exists, "the tunnel listens")
    os.kill(tunnel, signal.SIGSTOP)  # not its whole machine, since one of two has no right to serve
    until(lambda: state_of(tunnel) == "T", "the tunnel has stopped")
    with Bare(
        fleet.folder(1) / FORWARDED, site, {"type": "submit", "kind": "measure"} | key, wait=False
    ) as old:
        old.sock.setblocking(False)
        with suppress(BlockingIOError):
            while True:
                old.sock.send(b'{"type":"ping"}' + b" " * 1008 + b"\n")
    with Bare(fleet.folder(0), site) as new:
        assert new.call("cancel", **key)["reason"] == "unknown_request"
        os.kill(tunnel, signal.SIGCONT)
        deliver_five(fleet.folder(1), site, peer, "through the same tunnel")
        assert new.call("ask", **key)["reason"] == "unknown_request"


def test_a_client_that_has_sent_its_last_command_still_gets_every_answer(two):
    fleet, site, pid, _ = two
    with Bare(fleet.folder(1) / FORWARDED, site) as client:
        fleet.rig.do("fault", fleet.folder(0), "pause", site)
        until(lambda: state_of(pid) == "T", "the site has stopped")
        client.send(*({"type": "ping", "ref": ref} for ref in range(200)))
        client.sock.shutdown(socket.SHUT_WR)
        until(lambda: has_unread(read_address(fleet.folder(0), site).port), "the commands are at the site")
        fleet.rig.do("fault", fleet.folder(0), "heal")
        assert client.find(type="nothing") is None
        assert [each["ref"] for each in client.heard if each["type"] == "pong"] == list(range(200))


def test_a_client_leaves_a_frozen_machine_for_its_sites_heir(cluster):
    fleet, _, a, b, frozen, _ = bring_up(cluster, 3)
    with attach(fleet.folder(frozen), a) as site:
        request = deliver_five(fleet.folder(frozen), a, b, "k") and site.ask(b, "k")
        cluster.signal_all(signal.SIGSTOP, SLURM_PROCID=str(frozen))
        assert site.ask(b, "k").request == request.request


def launchers_folder(fleet):
    launcher = fleet.rig.path / "launcher"
    launcher.mkdir()
    for name in ("run.json", "scenario.json", "cluster.json", "key"):
        shutil.copy(fleet.folder(0) / name, launcher)
    info = json.loads((launcher / "cluster.json").read_text()) | {"rank": None, "place": None}
    (launcher / "cluster.json").write_text(json.dumps(info))  # or it would be refused as a copy
    return launcher


def test_the_launchers_tunnel_outlasts_a_silence_and_ends_with_the_hosts(two):
    fleet, site, _, _ = two
    rig, launcher = fleet.rig, launchers_folder(fleet)
    tunnel = rig.attach(sys.executable, "-c", IMPATIENT_TUNNEL, launcher)
    assert tunnel.stdout.readline() == "\n", tunnel.stderr.read()
    (launcher / "silent").touch()
    assert [tunnel.stdout.readline() for _ in range(20)] == ["asked\n"] * 20
    (launcher / "silent").unlink()
    with Bare(launcher, site):
        for rank in "01":
            rig.kill_all(SLURM_PROCID=rank)
    assert tunnel.communicate(timeout=HANG_TIMEOUT)[1] == "" and tunnel.returncode == 0


def test_a_tunnel_takes_the_place_of_one_that_was_about_to_end(two):
    fleet, site, _, _ = two
    launcher = launchers_folder(fleet)
    with (launcher / "scenario.json").open() as old:
        fcntl.flock(old, fcntl.LOCK_EX)
        tunnel = fleet.rig.attach(sys.executable, "-m", "swapchain.cluster.control.tunnel", launcher)
        assert tunnel.stdout.readline() == "\n"
    until(address_file(launcher, site).exists, "it listens")
    with Bare(launcher, site) as client:
        assert client.seen(type="welcome")
