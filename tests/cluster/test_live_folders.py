"""What operators do to the folder of a cluster that is up: they delete it, copy it, or start it a second time."""

import json
import os
import shutil
import signal
import socket
from base64 import b64encode
from contextlib import suppress

import pytest
from msgspec.structs import replace
from rigs.cluster.folders import SHORT, SSH, changed, contents, machines, start_hosts
from rigs.cluster.rig import FOREVER, assert_clean, until

from swapchain.client_protocol.address import address_file, read_address
from swapchain.cluster.config import Machine, RunOptions
from swapchain.cluster.control import own_hosts
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.run_dir import ClusterInfo, read_cluster_info, write_cluster_info
from swapchain.files.durable import write_durably

SLOW = (*FOREVER, "--speed", "0.2")


@pytest.mark.parametrize("command", ["up", "sim"])
@pytest.mark.parametrize("remove", [shutil.rmtree, lambda path: path.rename(path.with_name("moved"))])
def test_a_forgotten_run_writes_nothing_in_a_new_folder_of_its_name(rig, command, remove):
    old = rig.start(command, *FOREVER, "--out", rig.out, AGE="old")
    if command == "up":
        rig.finish(old)
    until(lambda: any(trace.stat().st_size for trace in rig.out.glob("traces/*.trace")), "it runs")
    rig.signal_all(signal.SIGSTOP, AGE="old")
    remove(rig.out)
    rig.do("run", *SHORT, "--out", rig.out)
    before, moved = contents(rig.out), rig.path / "moved" / "traces" / "0.trace"
    size = moved.exists() and moved.stat().st_size
    rig.signal_all(signal.SIGCONT, AGE="old")
    until(
        lambda: (
            not rig.processes(AGE="old")
            or changed(before, contents(rig.out))
            or (command == "sim" and moved.exists() and moved.stat().st_size > size + 1_000_000)
        ),
        "the old one has stopped, or gone on elsewhere",
    )
    assert changed(before, contents(rig.out)) == []


def test_commands_on_a_copy_leave_the_original_alone(rig):
    rig.do("up", *SLOW, "--out", rig.out)
    rig.deliver(1)
    rig.signal_all(signal.SIGSTOP)
    copy = shutil.copytree(rig.out, rig.path / "copy")
    rig.signal_all(signal.SIGCONT)
    for words in (("status", copy), ("fault", copy, "wipe", "aspen", "beech"), ("down", copy)):
        assert "is a copy" in rig.do(*words, status=2)
    assert "is up again" in rig.do("up", "--out", copy)
    rig.do("down", copy, "--now", status=1)
    rig.deliver(1)
    rig.do("down", rig.out)
    assert rig.summary()["faults_fired"] == 0


@pytest.mark.parametrize("by_hand", [False, True], ids=["with a launcher", "by hand"])
def test_a_folder_that_is_put_aside_has_no_say_over_the_restored_one(rig, by_hand):
    def up(*scenario):
        if not by_hand:
            return rig.do("up", *scenario, "--out", rig.out, "--hosts", "hosts", *SSH)
        for host in start_hosts(rig, 2, *SLOW, "--up"):
            assert any("is running" in line for line in host.stdout)

    machines(rig, 2)
    within = "host-0" * by_hand
    up(*SLOW)
    rig.do("down", rig.out / within)
    until(lambda: not rig.processes(), "all have ended")
    aside = rig.out.rename(rig.path / "aside")
    shutil.copytree(aside, rig.out)
    up()
    for words in (("fault", aside / within, "wipe", "aspen", "beech"), ("down", aside / within)):
        assert ("is a copy" if by_hand else "is down") in rig.do(*words, status=2 if by_hand else 3)
    rig.do("down", rig.out / within)
    assert json.loads((rig.out / within / "summary.json").read_text())["faults_fired"] == 0


def up_by_hand(rig, count, out="out"):
    for host in start_hosts(rig, count, *SLOW, "--up", "--take-over-after", "never", out=out):
        assert any("is running" in line for line in host.stdout)


def assert_has_no_say(rig, folder):
    for words in (("status", folder), ("fault", folder, "kill", "aspen"), ("down", folder)):
        assert "is a copy" in rig.do(*words, status=2)


def snapshot(rig, folder, **place):
    """As on another machine: each folder in it has the inode and the path that it had, and no lock."""
    rig.signal_all(signal.SIGSTOP)
    copy = shutil.copytree(folder, rig.path / "snapshot", symlinks=True)
    rig.signal_all(signal.SIGCONT)
    for file in copy.glob("**/cluster.json"):
        info = json.loads(file.read_text())
        info["place"] |= {"boot": "another", "inode": file.parent.stat().st_ino, **place}
        info["place"]["path"] = b64encode(os.fsencode(file.parent.resolve())).decode()
        file.write_text(json.dumps(info))
    return copy


def test_a_stopped_folder_has_no_say_over_its_copy_whose_hosts_were_started_by_hand(rig):
    machines(rig, 3)
    up_by_hand(rig, 3)
    rig.do("down", rig.out / "host-0")
    rig.expect_no_processes()
    live = shutil.copytree(rig.out, rig.path / "copy") / "host-0"
    up_by_hand(rig, 3, "copy")
    assert_has_no_say(rig, rig.out / "host-0")
    rig.kill_all(SLURM_PROCID="0")
    assert_has_no_say(rig, rig.out / "host-0")
    assert rig.status(live)["faults"] == {}  # the folder of a dead host still reaches the others


def test_a_snapshot_on_another_machine_does_not_pass_for_the_live_folder(rig):
    rig.do("up", *SLOW, "--out", rig.out)
    assert_has_no_say(rig, snapshot(rig, rig.out, machine="another"))
    rig.do("down", rig.out)


@pytest.mark.parametrize("has", ["its hosts' folders", "another name"])
def test_nor_does_a_snapshot_of_a_launchers_folder(rig, has):
    machines(rig, 2)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    copy = snapshot(rig, rig.out, **{"machine": "another"} if has == "another name" else {})
    for home in copy.glob("host-*") if has == "another name" else ():
        shutil.rmtree(home)
    assert_has_no_say(rig, copy)
    assert "is a copy" in rig.do("up", "--out", copy, *SSH, status=2)
    rig.do("down", rig.out)


ORIGINAL = {"cards": ["02:00:00:00:00:01"]}  # the network card of the machine that this one is a clone of


def test_nor_one_on_a_clone_that_has_the_launchers_name_and_no_hosts_folder(rig):
    machines(rig, 2)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    for home in (copy := snapshot(rig, rig.out, **ORIGINAL)).glob("host-*"):
        shutil.rmtree(home)
    assert_has_no_say(rig, copy)


def test_nor_one_of_an_absent_hosts_folder_alone_on_a_clone_that_has_its_name(rig):
    machines(rig, 3)
    up_by_hand(rig, 3)
    rig.kill_all(SLURM_PROCID="0")
    assert_has_no_say(rig, snapshot(rig, rig.out / "host-0", **ORIGINAL))


def test_but_that_folder_still_serves_once_its_own_machine_has_been_rebooted(rig):
    machines(rig, 3)
    up_by_hand(rig, 3)
    rig.kill_all(SLURM_PROCID="0")
    assert rig.status(snapshot(rig, rig.out / "host-0"))


SEES_NO_LOCK = """
from swapchain.cluster.control import own_hosts

own_hosts.in_use = lambda folders: False
"""


def test_a_shared_folder_serves_on_another_machine_that_sees_no_lock(rig):
    machines(rig, 2)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    info = json.loads((rig.out / "cluster.json").read_text())
    info["place"] |= {"machine": "another", "boot": "another"}
    write_durably(rig.out / "cluster.json", json.dumps(info).encode())
    rig.run_first(SEES_NO_LOCK)
    rig.do("status", rig.out / "host-1")
    rig.do("down", rig.out)


def launchers_folder(path):
    """With the folder of its one host, which answers but touches nothing here."""
    info = ClusterInfo((Machine("127.0.0.1", 7400),), RunOptions(), None)
    (home := path / "host-0").mkdir()
    for folder in (path, home):
        (folder / "scenario.json").touch()
    write_cluster_info(home, replace(info, rank=0), bytes(32))
    write_cluster_info(path, info, bytes(32))
    return lambda: own_hosts.are_own_hosts(path, read_cluster_info(path), [0], lambda *_: None)


def test_a_folder_that_was_gathered_from_a_machine_of_the_same_name_refutes_no_launchers(tmp_path):
    is_believed = launchers_folder(tmp_path)
    assert not is_believed()
    shutil.copytree((tmp_path / "host-0").rename(tmp_path / "on its machine"), tmp_path / "host-0")
    assert is_believed()


def test_an_old_tunnel_does_not_vouch_for_a_crashed_folder(tmp_path, monkeypatch):
    is_believed = launchers_folder(tmp_path)
    monkeypatch.setattr(own_hosts, "in_use", lambda folders: folders == [tmp_path])
    assert not is_believed()


def test_a_crashed_folder_whose_tunnel_lives_is_no_way_to_its_copy(rig):
    addresses = machines(rig, 2)
    options = "--hosts", "hosts", *SSH, "--take-over-after", "never"
    rig.finish(rig.start("up", *SLOW, "--out", rig.out, *options, PART="old"))
    until(lambda: address_file(rig.out, "aspen").exists(), "the tunnel listens")
    rig.signal_all(signal.SIGSTOP, PART="old")  # so that the tunnel does not give up meanwhile
    for address in addresses:
        rig.kill_all(MACHINE=address)
    live = shutil.copytree(rig.out, rig.path / "copy", symlinks=True) / "host-0"
    shutil.copy(rig.out / "key", rig.path / "key")
    up_by_hand(rig, 2, "copy")
    rig.signal_all(signal.SIGCONT, PART="old")
    assert_has_no_say(rig, rig.out)
    ours = read_address(rig.out, "aspen")
    with socket.create_connection((ours.host, ours.port)) as tunnel, suppress(ConnectionError):
        tunnel.sendall(b"{}\n")
        assert tunnel.recv(1) == b""  # a site would have refused that in words
    assert rig.status(live)["faults"] == {}


def test_a_launchers_folder_serves_though_the_host_within_it_has_started_again_elsewhere(rig):
    addresses = machines(rig, 2)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH, "--take-over-after", "never")
    rig.kill_all(MACHINE=addresses[0])
    words = "host", "--hosts", "hosts", "--key", rig.out / "key", "--out", "elsewhere", "--wait", "240"
    host = rig.start(*words, *SLOW, "--up", "--take-over-after", "never", SLURM_PROCID="0")
    assert any("is running" in line for line in host.stdout)
    info = json.loads((file := rig.out / "host-1" / "cluster.json").read_text())
    file.write_text(json.dumps(info | {"place": None}))  # as if it were on another machine's disk
    assert len(ControlClient(rig.out).answering()) == 2


@pytest.mark.parametrize("has", ["its neighbours", "another name"])
def test_a_snapshot_of_an_absent_hosts_folder_has_no_say(rig, has):
    machines(rig, 3)
    up_by_hand(rig, 3)
    rig.kill_all(SLURM_PROCID="0")
    copy = snapshot(rig, rig.out, **{"machine": "another"} if has == "another name" else {})
    for home in copy.glob("host-[12]") if has == "another name" else ():
        shutil.rmtree(home)
    assert_has_no_say(rig, copy / "host-0")
    info = json.loads((file := rig.out / "host-0" / "cluster.json").read_text())
    info["place"] |= {"machine": "another", "boot": "another"}
    file.write_text(json.dumps(info))
    assert rig.status(rig.out / "host-0")["faults"] == {}  # as on a shared file system


def test_a_launchers_folder_may_be_renamed(rig):
    machines(rig, 1)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    rig.signal_all(signal.SIGSTOP)
    renamed = rig.out.rename(rig.path / "renamed")
    rig.out.mkdir()
    (renamed / "host-0").rename(rig.out / "host-0")  # which stands for another machine's disk
    rig.signal_all(signal.SIGCONT)
    rig.do("down", renamed)


@pytest.mark.parametrize("hosts", [True, False], ids=["on hosts", "on one machine"])
def test_a_refused_resume_leaves_a_run_that_is_going_within_reach(rig, hosts):
    machines(rig, 2)
    options = "--hosts", "hosts", *SSH
    launcher = rig.start("run", *SLOW, "--out", rig.out, *options * hosts)
    rig.first_delivery()
    launcher.kill()
    before = contents(rig.out, "key", "cluster.json")
    assert "is in use" in rig.do("run", "--resume", rig.out, *options, status=2)
    assert changed(before, contents(rig.out, "key", "cluster.json")) == []
    rig.do("down", rig.out)


def test_up_while_no_host_answers_keeps_the_key(rig):
    machines(rig, 2)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    rig.signal_all(signal.SIGSTOP)
    assert "is in use" in rig.do("up", "--out", rig.out, *SSH, status=2)
    rig.signal_all(signal.SIGCONT)
    assert rig.status()
    rig.do("down", rig.out)


def test_up_that_cannot_reach_one_lost_machine_leaves_the_cluster_up(rig):
    addresses = machines(rig, 5)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH, "--take-over-after", "never")
    rig.deliver(1)
    for address in addresses[3:]:
        rig.kill_all(MACHINE=address)
    (rig.path / f"{addresses[3]}.away").touch()
    again = rig.start("up", "--out", rig.out, *SSH)

    def running(status):
        return [*status["machines"].values()].count("running")

    rig.wait_for(lambda status: running(status) == 4, "the last machine is back")
    (rig.path / "give-up").touch()
    assert "machine 3" in rig.finish(again, 3)
    rig.wait_for(lambda status: running(status) == 4, "the four still run")
    (rig.path / f"{addresses[3]}.away").unlink()
    rig.do("up", "--out", rig.out, *SSH)
    rig.do("down", rig.out, status=None)
    assert not any(rig.summary()["violations"].values()) and not rig.summary()["unsettled"]


def test_a_restored_cluster_stays_within_reach_if_its_first_up_misses_a_machine(rig):
    addresses = machines(rig, 3)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    rig.do("down", rig.out)
    rig.expect_no_processes()
    shutil.copytree(rig.out.rename(rig.path / "aside"), rig.out)
    for name in (f"{addresses[2]}.away", "give-up"):
        (rig.path / name).touch()
    assert "Any other hosts go on" in rig.do("up", "--out", rig.out, *SSH, status=3)
    assert (rig.out / "key").read_text() != (rig.path / "aside" / "key").read_text()
    rig.do("status", rig.out)


def test_up_does_not_start_empty_where_every_machine_has_lost_its_folder(rig):
    machines(rig, 2)
    rig.do("up", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    rig.kill_all()
    for home in rig.out.glob("host-*"):
        shutil.rmtree(home)
    assert "no machine has its folder" in rig.do("up", "--out", rig.out, *SSH, status=2)


def test_the_folders_of_two_runs_do_not_mix(rig):
    machines(rig, 2)
    for out in ("other", "out"):
        start_hosts(rig, 2, *SLOW, "--up", out=out)
        rig.deliver(1, rig.path / out / "host-0")
        rig.kill_all()
    shutil.rmtree(rig.out / "host-1")
    (rig.path / "other" / "host-1").rename(rig.out / "host-1")
    before, hosts = contents(rig.out, "*/disks/*.db"), start_hosts(rig, 2, *SLOW, "--up")
    until(
        lambda: hosts[1].poll() is not None or changed(before, contents(rig.out, "*/disks/*.db")), "it ends"
    )
    assert changed(before, contents(rig.out, "*/disks/*.db")) == []
    assert "has the folder of another run" in rig.finish(hosts[1], 2)


@pytest.mark.parametrize("hosts", [0, 2])
def test_a_folders_name_need_not_be_utf8(rig, hosts):
    machines(rig, hosts)
    rig.environment["LC_ALL"] = "C.UTF-8"
    out, options = rig.path / os.fsdecode(b"caf\xe9"), ("--hosts", "hosts", *SSH) if hosts else ()
    for words in (("run", *SHORT, "--out", out, *options), ("up", "--out", out, *SSH), ("down", out)):
        command = rig.start(*words)
        command.stdout.reconfigure(errors="surrogateescape")
        rig.finish(command)
        if words[0] == "run":
            rig.expect_no_processes()
    assert_clean(rig.summary(out))


def test_the_first_hosts_of_a_launched_run_log_to_their_folders(rig):
    machines(rig, 2)
    rig.start("run", *SLOW, "--out", rig.out, "--hosts", "hosts", *SSH)
    name, pid = next(iter(rig.first_delivery().items()))
    os.kill(pid, signal.SIGKILL)
    rig.wait_for(
        lambda status: status["nodes"].get(name, {}).get("pid") not in (pid, None), "it is restarted"
    )
    assert any(name.encode() in log for log in contents(rig.out, "*/host.log").values())
