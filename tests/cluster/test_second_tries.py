"""Joins and starts that follow a drain, a change of options or a machine's absence."""

import json
import socket
from urllib.request import urlopen

import pytest
from msgspec.structs import replace
from rigs.cluster.folders import SSH, machines
from rigs.cluster.joining import (
    LIGHT,
    join,
    light_demand,  # noqa: F401
    sound,
)
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, until
from rigs.cluster.takeovers import UP, bring_up

import swapchain
from swapchain.cluster import joining
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.hosts_file import refuse_aliases
from swapchain.cluster.launcher import Launcher
from swapchain.cluster.map import Map
from swapchain.cluster.run_dir import ClusterInfo, read_cluster_info, write_cluster_info
from swapchain.errors import RunFailed
from swapchain.scenario.load import load_scenario


def test_a_drained_machine_has_given_up_its_address():
    machine = Machine("127.0.0.1", 1)
    refuse_aliases((replace(machine, drained=True), Machine("127.0.0.1", 2), machine), 2)


def test_a_join_that_fails_leaves_no_member_and_a_drained_machine_joins_again(rig):
    fleet, *_ = bring_up(rig, 3, *LIGHT)
    rig.do("drain", home := fleet.folder(0), 2, "--wait", 240)
    rig.finish(fleet.hosts[2])
    until(lambda: read_map(home).drained, "the first machine knows of it")
    (rig.out / "host-3").write_text("")
    assert "host-3" in rig.finish(join(rig, 2), None)
    assert [*rig.wait_for(lambda status: True, "a host answers", home)["ranks"].values()] == [0, 1]
    join(rig, 2)
    sound(rig, home, (0, 1, 4))


def test_a_machine_that_has_joined_takes_the_options_of_the_next_start(rig):
    fleet, *_ = bring_up(rig, 2, *LIGHT)
    join(rig, 2)
    sound(rig, fleet.folder(0), range(3))
    rig.kill_all()
    joined = join(rig, 2)
    until(lambda: rig.status(fleet.folder(2)), "it waits, with the last options")
    for rank in range(2):
        fleet.start(rank, *UP, *LIGHT, "--speed", 0.25)
    assert any("is running" in line for line in joined.stdout)
    assert read_cluster_info(fleet.folder(2)).options.speed == 0.25


def test_up_serves_clients_and_metrics_while_one_machine_refuses_ssh(rig):
    *_, absent = machines(rig, 4)
    up = "up", "--hosts", "hosts", *SSH, "--out", rig.out
    rig.do(*up, *FOREVER, *LIGHT)
    rig.kill_all()
    (rig.out / "summary.json").write_text("{}")
    for name in (f"{absent}.away", "give-up"):
        (rig.path / name).touch()
    said = rig.do(*up, "--metrics", f"{absent}:7397", status=3)
    assert f"machine 3, {absent}" in said
    urlopen(f"http://{absent}:7397/metrics", timeout=HANG_TIMEOUT).close()
    site = json.loads((rig.out / "gateways" / "aspen.json").read_text())
    socket.create_connection((site["host"], site["port"]), HANG_TIMEOUT).close()
    assert not (rig.out / "summary.json").exists()


def launch(tmp_path, count, login):
    """A used folder's hosts, of which only the login runs. It has the machine's rank in `$1`."""
    hosts = tuple(Machine(str(rank), 1) for rank in range(count))
    config = HostConfig(
        str(tmp_path / "out"), load_scenario("demo"), RunOptions(stay_up=True), bytes(16), hosts
    )
    Launcher(replace(config), "true", 0).start([])
    script = f'cd "{tmp_path}"; while [ "$1" != -- ]; do shift; done; shift; read -r config\n{login}'
    (tmp_path / "ssh").write_text(script)
    (launcher := Launcher(replace(config, join_timeout=HANG_TIMEOUT), f"sh {tmp_path}/ssh", 0)).start(
        range(count)
    )
    launcher.until_running(lambda statuses: None)
    return launcher


def test_a_refused_login_cuts_no_slower_one_short(tmp_path):
    login = """[ $1 = 0 ] && exit 255; sleep 1; touch began-$1; echo '{"type": "Starting"}'"""
    with pytest.raises(RunFailed, match="machine 0"):
        launch(tmp_path, 3, login)
    assert len([*tmp_path.glob("began-*")]) == 2


def test_a_machine_that_ends_its_drain_does_not_fail_the_start(tmp_path):
    drained = json.dumps({"type": "Failed", "message": "", "bad_input": False, "drained": True})
    running = json.dumps({"type": "Running", "run_id": "0" * 16})
    launch(tmp_path, 3, f"[ $1 = 0 ] && echo '{drained}' && exit; echo '{running}'; exec cat").detach()


def test_a_machine_that_joined_again_goes_on_from_its_newer_folder(tmp_path, monkeypatch):
    """Its older folder does not know that it was drained, and no other host is up to say so."""
    first, own = (Machine("127.0.0.1", 1),), Machine("127.0.0.1", 2, joined_in=str(tmp_path))
    for roster in ((*first, own), (*first, replace(own, drained=True), own)):
        path = tmp_path / f"host-{len(roster) - 1}"
        swapchain.simulate("line8", ["duration_ms=1", "warmup_ms=0"], out=path)
        write_cluster_info(path, ClusterInfo(roster, RunOptions(stay_up=True), len(roster) - 1), b"key")
    monkeypatch.setattr(joining, "_try_for_map", lambda *_: Map())
    with joining.join(str(first[0]), str(own), b"key", tmp_path, 1) as config:
        assert config.rank == 2
