"""`swapchain restart` on real hosts, with clients that keep asking, and with packages that really change."""

import os
import signal
import socket
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

import pytest
from rigs.cluster.fleet import Fleet, deliver_five
from rigs.cluster.folders import SSH, machines
from rigs.cluster.joining import LIGHT, join, light_demand, sound  # noqa: F401
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, SWAPCHAIN, assert_clean, until
from rigs.cluster.steady_clients import SteadyClients, assert_known
from rigs.cluster.takeovers import UP
from rigs.cluster.upgrades import install, set_version

from swapchain import __version__
from swapchain.client import Refusal, connect
from swapchain.cluster.control.api import GetInvitation, Invitation
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.restart.command import _lacking_copies


class Upgradable(Fleet):
    """Each machine has its own package. No takeover comes of a successor that is slow to load."""

    def __init__(self, rig, count=3):
        super().__init__(rig, count)
        self.packages, self._environments = zip(
            *(install(rig.path / f"m{r}") for r in range(count)), strict=True
        )

    def start(self, rank, *arguments):
        usual, own = self.rig.environment, self._environments[rank]
        paths = ":".join(filter(None, (own["PYTHONPATH"], usual.get("PYTHONPATH"))))
        self.rig.environment = usual | own | {"PYTHONPATH": paths}
        host = super().start(rank, *UP, *LIGHT, "--take-over-after", "1000", *arguments)
        self.rig.environment = usual
        return host

    def up(self):
        for rank in range(len(self.addresses)):
            self.start(rank)
        sound(self.rig, self.folder(0), range(len(self.addresses)))

    def upgrade(self):
        for package in self.packages:
            set_version(package, "99")

    def restart(self, *options, status=0):
        return self.rig.do("restart", self.folder(0), "--wait", 240, *options, status=status)

    def version(self, rank):
        try:
            return ControlClient(self.folder(0)).ask(rank, GetInvitation(), Invitation).version
        except OSError:
            return None

    def versions(self):
        return [self.version(rank) for rank in self.hosts]


def assert_all_held(rig, folder, clients):
    assert_known(folder, clients.stop())
    rig.do("down", folder)
    assert_clean(summary := rig.summary(folder))
    assert not summary["node_errors"] and summary["real_faults"] and not summary["rates_trusted"]
    rig.expect_no_processes()


@pytest.mark.parametrize(
    ("there", "copies", "waits"), [(3, (0, 1), True), (3, (0, 1, 2), False), (2, (0, 1), False)]
)
def test_it_waits_for_a_holder_that_was_left_out_as_it_started(there, copies, waits):
    shards = (Shard(0, 2, (0,), 0, copies=copies, whole=True),)
    map = Map(machines=3, lives=dict.fromkeys(range(there), 1), shards=shards)
    assert bool([*_lacking_copies(map)]) == waits


def test_all_are_checked_first_and_then_go_on_in_their_processes_with_the_new_package(rig):
    (fleet := Upgradable(rig)).up()
    (clients := SteadyClients(folder := fleet.folder(0))).go_on()
    generation = read_map(folder).generation
    for package in fleet.packages[:2]:
        set_version(package, "99")
    said = fleet.restart(status=3)
    assert "nothing was restarted. Install one version" in said and f":7400, has {__version__}" in said
    set_version(fleet.packages[2], "99")
    code = (module := fleet.packages[1] / "teams" / "proxy.py").read_text()
    module.write_text("import a_new_library\n")
    said = fleet.restart(status=3)
    assert "the package on machine 1" in said and "No module named 'a_new_library'" in said
    assert (read_map(folder).generation, fleet.versions()) == (generation, [__version__] * 3)

    module.write_text(code)
    said, time = fleet.restart(), read_map(folder).restart.time
    assert (
        time
        and f"3 hosts have restarted at {time / 1000:,.3f} ms on swapchain 99, in place of {__version__}"
        in said
    )
    assert fleet.versions() == ["99"] * 3 and [host.poll() for host in fleet.hosts.values()] == [None] * 3
    rig.do("status", folder, "--check")
    clients.go_on()
    assert "on swapchain 99." in fleet.restart()
    assert_all_held(rig, folder, clients)
    assert not rig.summary(folder)["node_crashes"]
    for host in fleet.hosts.values():
        rig.finish(host, 0)


def test_two_commands_at_once_both_succeed(rig):
    (fleet := Fleet(rig)).up()
    first = rig.start("restart", fleet.folder(0), "--wait", 240)
    until(lambda: read_map(fleet.folder(1)).restart.lives, "the first has been taken up")
    for command in rig.start("restart", fleet.folder(2), "--wait", 240), first:
        assert "3 hosts have restarted" in rig.finish(command)


NOTES_CHECKS = """
from swapchain.cluster.shard.children.write_log_service import WriteLogService

def check_file(self, file, usual=WriteLogService._check_file):
    open("checked", "w").close()
    return usual(self, file)

WriteLogService._check_file = check_file
"""


def test_only_the_sites_go_through_their_ledgers_in_a_restart(rig):
    """A shard would do that for one after another, while the clients wait."""
    rig.run_first(NOTES_CHECKS)
    rig.do("up", *FOREVER, *LIGHT, "--out", rig.out)
    rig.deliver(1)
    rig.do("restart", rig.out)
    assert not (rig.path / "checked").exists()
    rig.kill_all()
    rig.do("up", "--out", rig.out)
    assert (rig.path / "checked").exists()


def test_a_cluster_on_one_machine_restarts_and_keeps_its_log(rig):
    package, environment = install(rig.path)
    rig.finish(rig.start("up", *FOREVER, *LIGHT, "--speed", 0.5, "--out", rig.out, **environment))
    (clients := SteadyClients(rig.out)).go_on()
    set_version(package, "99")
    for _ in range(2):
        assert (
            "The host has restarted at" in (said := rig.do("restart", rig.out)) and "on swapchain 99" in said
        )
        clients.go_on()
    assert (rig.out / "host.log").read_text().count("This host restarts") == 2
    assert_all_held(rig, rig.out, clients)


def test_launched_and_joined_hosts_restart_with_no_login_and_keep_their_tokens(rig):
    machines(rig, 2)
    rig.do(
        "up",
        *FOREVER,
        *LIGHT,
        "--speed",
        0.5,
        "--out",
        rig.out,
        "--hosts",
        "hosts",
        *SSH,
        "--listen",
        "0.0.0.0:27500",
    )
    join(rig, 2, key=rig.out / "key")
    sound(rig, rig.out, range(3))
    rig.do("token", "add", rig.out, "team")
    (clients := SteadyClients(rig.out)).go_on()
    before = read_map(rig.out / "host-0")
    assert "3 hosts have restarted at" in rig.do("restart", rig.out, "--wait", 240)
    after = read_map(rig.out / "host-0")
    assert (after.access, after.listening) == (before.access, before.listening) and before.access.grants
    assert_all_held(rig, rig.out, clients)


def test_a_host_of_another_version_is_told_what_to_do_and_that_works(rig):
    (fleet := Upgradable(rig)).up()
    (clients := SteadyClients(folder := fleet.folder(1))).go_on()
    fleet.upgrade()
    fleet.hosts[0].terminate()
    rig.finish(fleet.hosts[0], 3)
    said = " ".join(rig.finish(fleet.start(0), 2).split())
    assert "install 99 on every machine, give `swapchain restart DIR --without 0`" in said
    assert "there is no answer from machine 0" in rig.do("restart", folder, status=3)
    assert "machine 1 answers" in rig.do("restart", folder, "--without", 1, status=2)
    assert "2 hosts have restarted" in rig.do("restart", folder, "--without", 0, "--wait", 240)
    fleet.start(0)
    sound(rig, folder, range(3))
    assert_all_held(rig, folder, clients)


# It stays with the program that it has, as if it had heard nothing, for as long as the file is there.
DEAF = """
import os
from swapchain.cluster.host.restarter import Restarter

def is_due(self, map, life, is_due=Restarter.is_due):
    if os.environ.get("SLURM_PROCID") != "2" or not os.path.exists("deaf"):
        return is_due(self, map, life)
    if "to all" in open("deaf").read():
        self._roll.strangers.clear()
    return is_due(self, type(map)(), life)

Restarter.is_due = is_due
"""


@pytest.mark.parametrize("deaf", ["to the council", "to all"])
def test_a_host_that_has_missed_the_decision_follows_its_successors_or_a_second_command(rig, deaf):
    rig.run_first(DEAF)
    (fleet := Upgradable(rig)).up()
    (clients := SteadyClients(folder := fleet.folder(0))).go_on()
    (rig.path / "deaf").write_text(deaf)
    fleet.upgrade()
    command = rig.start("restart", folder, "--wait", 240)
    if deaf == "to all":
        until(lambda: fleet.versions() == ["99", "99", __version__], "two have restarted")
        command.kill()
        command = rig.start("restart", folder, "--wait", 240)
    assert "on swapchain 99" in rig.finish(command) and fleet.versions() == ["99"] * 3
    assert_all_held(rig, folder, clients)


# Machine 1 stops dead when it first sees that stage, once.
STALL = """
import os, signal
from swapchain.cluster.host.restarter import Restarter

def is_due(self, map, life, is_due=Restarter.is_due):
    if os.environ.get("SLURM_PROCID") == "1" and map.is_restarting and not os.path.exists("stalled"):
        if map.restart.stage == {stage!r}:
            open("stalled", "w").close()
            os.kill(os.getpid(), signal.SIGSTOP)
    return is_due(self, map, life)

Restarter.is_due = is_due
"""


@pytest.mark.parametrize("stage", ["stopping", "stopped"])
@pytest.mark.parametrize("lost", [[1], [0, 1, 2]], ids=["one", "all"])
def test_machines_that_are_lost_in_a_restart_lose_nothing(rig, stage, lost):
    rig.run_first(STALL.format(stage=stage))
    (fleet := Fleet(rig)).up()
    (clients := SteadyClients(folder := fleet.folder(0))).go_on()
    command = rig.start("restart", folder, "--wait", 240)
    until((rig.path / "stalled").exists, "the restart is at that stage")
    command.kill()
    for rank in lost:
        rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    for rank in lost:
        rig.kill_all(SLURM_PROCID=str(rank))
    fleet.up(*lost)
    clients.go_on()
    assert "3 hosts have restarted" in rig.do("restart", folder, "--wait", 240)
    assert_known(folder, clients.stop())
    rig.do("down", folder, status=None)
    assert not any(rig.summary(folder)["violations"].values())


# A successor takes no part in the council until it has been given `down`.
UNTIL_DOWN = """
import os
from swapchain.cluster.founding.core import Founder
from swapchain.cluster.host.supervisor import Supervisor

if "SWAPCHAIN_RESTART" in os.environ:
    closed = []

    def choose(self, waited_s, usual=Founder.choose):
        open("waits-" + os.environ["SLURM_PROCID"], "w").close()
        return bool(closed) and usual(self, waited_s)

    def close(self, request, usual=Supervisor.close):
        usual(self, request)
        closed.append(request)

    Founder.choose, Supervisor.close = choose, close
"""


def in_the_middle_of_a_restart(rig):
    rig.run_first(UNTIL_DOWN)
    (fleet := Fleet(rig)).up()
    rig.deliver(1, folder := fleet.folder(0))
    command = rig.start("restart", folder, "--wait", 240)
    until(lambda: len([*rig.path.glob("waits-*")]) == 3, "all hosts are successors")
    command.kill()
    return folder


def test_down_in_the_middle_of_a_restart_drains_and_audits(rig):
    rig.do("down", folder := in_the_middle_of_a_restart(rig))
    assert_clean(rig.summary(folder))


def test_down_now_in_the_middle_of_a_restart_audits_every_machine(rig):
    rig.do("down", folder := in_the_middle_of_a_restart(rig), "--now", status=None)
    summary = rig.summary(folder)
    assert summary["delivered"] and not any(summary["violations"].values())
    assert not [line for line in summary["unchecked"] if "trace" in line or "machine" in line]


def test_a_host_serves_its_metrics_again_and_a_run_is_not_restarted(rig):
    fleet = Fleet(rig, 1)
    address = f"{fleet.addresses[0]}:27600"
    host = fleet.start(0, "--up", *FOREVER, "--metrics", address)
    rig.deliver(1, fleet.folder(0))
    rig.do("restart", fleet.folder(0))
    with urlopen(f"http://{address}/metrics") as page:
        assert b"swapchain_machine_up" in page.read()
    host.terminate()
    rig.finish(host, None)
    rig.expect_no_processes()
    rig.start("run", *FOREVER, "--out", run := rig.path / "run")
    rig.deliver(1, run)
    assert "is not of a cluster that `up` has started" in rig.do("restart", run, status=2)


def test_a_rule_keeps_its_table_through_an_upgrade(rig):
    package, environment = install(rig.path)
    (rig.path / "rule.py").write_text(
        "CLOSED = open('closed').read()\ndef admit(view):\n    return CLOSED not in view.request.key\n"
    )
    (rig.path / "closed").write_text("blue")
    up = "up", *FOREVER, *LIGHT, "--set", "protocol.admit=rule:admit", "--out", rig.out
    rig.finish(rig.start(*up, **environment))
    (rig.path / "closed").write_text("red")
    set_version(package, "99")
    assert "on swapchain 99" in rig.do("restart", rig.out, "--wait", 240)
    assert len(deliver_five(rig.out, "aspen", "dogwood", "red")) == 5
    with connect(rig.out, "aspen", timeout_s=HANG_TIMEOUT) as client, pytest.raises(Refusal):
        client.submit("dogwood", key="blue", kind="measure")


def test_a_file_that_would_stop_a_successor_or_its_shards_is_found_first(rig):
    fleet = Fleet(rig, 2)
    for rank in range(2):
        fleet.start(rank, "--up", "--wait", 240, *FOREVER, *LIGHT)
    sound(rig, folder := fleet.folder(0), range(2))
    join(rig, 2)
    until(lambda: sound(rig, folder, range(3))[2] and not read_map(folder).owed, "it has its share")
    shard = next(each.folder(fleet.folder(2)) for each in read_map(folder).shards if each.rank == 2)
    for file in rig.path / "key.members-0", shard / "run.json", shard / "faults" / "live.json":
        sound_text = file.read_text() if file.exists() else "{}"
        file.write_text("damaged")
        said = rig.do("restart", folder, "--wait", 240, status=3)
        assert "nothing was restarted" in said and f"{file.name}: is damaged" in said
        file.write_text(sound_text)
    assert not read_map(folder).restart.lives


# A successor finds both its addresses gone, for as long as the file is there.
NO_ADDRESSES = """
import os, socket

def create_server(address, usual=socket.create_server, **options):
    if address[1] in (27500, 27600) and os.path.exists("gone"):
        raise OSError(99, "Cannot assign requested address")
    return usual(address, **options)

socket.create_server = create_server
"""


def test_a_successor_needs_neither_its_script_nor_its_output_nor_what_it_can_do_without(rig, monkeypatch):
    rig.run_first(NO_ADDRESSES)
    (script := rig.path / "script.py").write_text("from swapchain.__main__ import main; main()")
    (rig.path / "rule.py").write_text("def admit(view):\n    return True\n")
    address = (fleet := Fleet(rig, 1)).addresses[0]
    options = "--metrics", f"{address}:27600", "--listen", f"{address}:27500"
    with monkeypatch.context() as patch:
        patch.setattr("rigs.cluster.rig.SWAPCHAIN", [sys.executable, script])
        host = fleet.start(0, "--up", *FOREVER, *LIGHT, "--set", "protocol.admit=rule:admit", *options)
    rig.deliver(1, folder := fleet.folder(0))
    script.unlink()
    host.stdout.close()
    for name in "sealed-code.json", "addresses.json":
        (folder / name).write_text("damaged")
    (rig.path / "gone").touch()
    command = rig.start("restart", folder, "--wait", 240)
    until(lambda: (command.poll(), host.poll()) != (None, None), "one of them has ended")
    assert host.poll() is None and "The host has restarted" in rig.finish(command)
    (rig.path / "gone").unlink()

    def listens():
        with socket.socket() as call:
            return not call.connect_ex((address, 27500))

    until(listens, "teams can call again")
    rig.deliver(1, folder)


# The command looks for the successors only once the file is there.
HELD_UP = """
import os, time
from swapchain.cluster.restart.command import _Restart

def await_successors(self, *arguments, usual=_Restart.await_successors):
    while not os.path.exists("go-on"):
        time.sleep(0.05)
    return usual(self, *arguments)

_Restart.await_successors = await_successors
"""


def test_machines_may_join_and_be_drained_before_the_command_has_seen_the_end(rig):
    rig.run_first(HELD_UP)
    fleet = Fleet(rig)
    for rank in range(3):
        fleet.start(rank, "--up", "--wait", 240, *FOREVER, *LIGHT)
    sound(rig, folder := fleet.folder(0), range(3))
    generation, command = read_map(folder).generation, rig.start("restart", folder, "--wait", 120)
    until(lambda: read_map(folder).generation > generation, "the successors have begun")
    join(rig, 3)
    sound(rig, folder, range(4))
    rig.do("drain", folder, 2)
    (rig.path / "go-on").touch()
    assert "3 hosts have restarted" in rig.finish(command)


@pytest.mark.needs("unshare")
def test_a_host_that_is_a_containers_first_process_leaves_no_zombies_and_hears_signals(rig, monkeypatch):
    container = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"]
    if subprocess.run([*container, "true"], check=False).returncode:
        pytest.skip("this machine allows no namespaces")
    fleet = Fleet(rig, 1)
    with monkeypatch.context() as patch:
        patch.setattr("rigs.cluster.rig.SWAPCHAIN", [*container, *SWAPCHAIN])
        host = fleet.start(0, "--up", *FOREVER, *LIGHT)
    rig.deliver(1, folder := fleet.folder(0))
    (first,) = rig.children_of(host.pid)
    rig.do("restart", folder, "--wait", 240)
    children = Path(f"/proc/{first}/task/{first}/children")
    until(lambda: len(children.read_text().split()) < 10, "the 20 nodes have been reaped")
    os.kill(first, signal.SIGTERM)
    rig.finish(host, None)
    assert host.returncode in (0, 1) and rig.summary(folder)["interrupted"]


def test_a_release_that_cannot_read_the_audits_rows_is_refused(rig):
    """0.6.0 would take their frames for plain rows."""
    package, environment = install(rig.path)
    rig.finish(rig.start("up", *FOREVER, *LIGHT, "--out", rig.out, **environment))
    with (package / "formats" / "folder.py").open("a") as file:
        file.write("FORMAT = 8\n")
    said = rig.do("restart", rig.out, "--wait", 240, status=3)
    assert "nothing was restarted" in said and "has format" in said
