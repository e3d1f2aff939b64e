"""`down` ends in a bounded wall time, whatever it waits for, and says what it could not check."""

import signal

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, pairs_of, two_sites_on_one_machine
from rigs.cluster.holders import holders_of
from rigs.cluster.rig import FOREVER, HOLDERS_STAY_UNTIL_LOST, until
from rigs.cluster.takeovers import all_run

from swapchain.files.folder_lock import in_use
from swapchain.formats.folder import RunFolder

UP = ("--up", "--wait", "240", "--take-over-after", "never", "--speed", "0.5")
IDLE = ("--set", "duration_ms=400", "--set", "fault=[]")  # busy sites would soon fill the write log
A_MONTH = 30 * 86_400_000
NEVER_GIVES_UP = """
from swapchain.cluster.shard import run_control

run_control._DOWN_GIVES_UP = float("inf")
"""
GIVES_UP_SOON = NEVER_GIVES_UP.replace('float("inf")', "1.0")


def bring_up(rig, *arguments, count=3):
    fleet = Fleet(rig, count)
    for rank in range(count):
        fleet.start(rank, *arguments, *UP)
    return fleet, all_run(fleet)


def lose_the_holders(fleet, rank):
    """At once, or the second could fill the first's replacement."""
    for holder in (holders := holders_of(fleet, rank)):
        fleet.hosts[holder].send_signal(signal.SIGSTOP)
    for holder in holders:
        fleet.rig.kill_all(SLURM_PROCID=str(holder))


def patient_line(rig):
    """Six sites in a line. A client at `s0` would wait a month for its pair with `s1`."""
    (rig.path / "nodes.csv").write_text(
        "name,role\n" + "".join(f"s{i},endpoint\nr{i},relay\n" for i in range(6))
    )
    links = [f"s{i},r{i},1,1\n" for i in range(6)] + [f"r{i},r{i + 1},1,1\n" for i in range(5)]
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\n" + "".join(links))
    (rig.path / "demand.csv").write_text(f"src,dst,clients,deadline_ms\ns0,s1,4,{A_MONTH}\n")
    (rig.path / "scenario.toml").write_text(
        'duration_ms = 1e8\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[load]\ndemand = "demand.csv"\n'
    )
    return "scenario.toml"


def down(rig, folder):
    rig.do("down", folder, status=1)
    summary = rig.summary(folder)
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["unchecked"] and not summary["node_errors"]
    return summary


HOST_ENDS_SLOWLY = """
import time
from swapchain.cluster.control import client
from swapchain.cluster.host.loop import MachineHost

client.ENDS_WITHIN = 240
MachineHost.run = lambda self, usual=MachineHost.run: (usual(self), time.sleep(3))
"""


def test_the_folder_is_free_for_the_next_command_when_down_returns(rig):
    rig.run_first(HOST_ENDS_SLOWLY)
    rig.do("up", "--out", rig.out, *IDLE)
    rig.do("down", rig.out)
    assert not in_use([rig.out])


def test_a_dead_machine_is_not_waited_for_until_the_longest_deadline(rig):
    rig.run_first(NEVER_GIVES_UP)
    fleet, _ = bring_up(rig, patient_line(rig), *IDLE)
    rig.wait_for(lambda status: status["time_ms"] > 2000, "the last request has ended", fleet.folder(0))
    rig.kill_all(SLURM_PROCID="2")
    summary = down(rig, fleet.folder(0))
    assert not summary["interrupted"] and not summary["unsettled"]


def test_nor_is_a_request_that_a_lasting_fault_keeps_open(rig):
    rig.run_first(GIVES_UP_SOON + "run_control._DOWN_AWAITS = 1_000_000")
    scenario = patient_line(rig)
    # Requests for one pair may all have their outcomes on both disks just then.
    (rig.path / "demand.csv").write_text(
        f"src,dst,clients,pairs,deadline_ms\ns0,s1,4,1,{A_MONTH}\ns0,s1,1,100000,{A_MONTH}\n"
    )
    rig.do("up", scenario, "--out", rig.out, "--speed", "0.5")
    rig.deliver(5)
    rig.do("fault", rig.out, "kill", "r1")
    summary = down(rig, rig.out)
    assert summary["interrupted"] and summary["unsettled"]


@pytest.mark.parametrize("gives_up", [NEVER_GIVES_UP, GIVES_UP_SOON], ids=["drained", "given up"])
def test_a_lost_file_whose_copies_are_away_comes_back_at_the_next_start(rig, gives_up):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    fleet, nodes = bring_up(rig, *IDLE, count=5)
    a, b = two_sites_on_one_machine(nodes)
    folder = fleet.folder(rank := nodes[a]["machine"])
    told = deliver_five(folder, a, b, "precious")
    rig.do("down", folder)  # after which its writes are no longer in the log
    rig.expect_no_processes()
    rig.run_first(gives_up)
    fleet, _ = bring_up(rig, *IDLE, count=5)
    number = [node.name for node in RunFolder(folder).scenario().nodes].index(a)
    rig.do("fault", folder, "kill", a)
    for file in folder.glob(f"disks/{number}.db*"):
        file.unlink()
    lose_the_holders(fleet, rank)
    rig.do("fault", folder, "heal", status=None)
    rig.wait_for(lambda status: "the copy of a ledger" in str(status), "the file awaits its copies", folder)
    down(rig, folder)
    rig.expect_no_processes()
    fleet, _ = bring_up(rig, *IDLE, count=5)
    assert pairs_of(fleet, rank, b, a) == told
    rig.do("down", folder, status=None)
    assert not any(rig.summary(folder)["violations"].values()), rig.summary(folder)["findings"]


# The first lap lasts until the test says so, and the next ones are full at once.
LOG_FILLS = """
import os, time
from swapchain.cluster.shard.children import start as children

class Appender:
    def __init__(self, disks, slots, _, mirror, usual=children.Appender):
        self.slots = slots
        self.before, self.after = (usual(disks, slots, size, mirror) for size in (1 << 40, 1))

    def run(self, _=None):
        while True:
            if not (self.after if os.path.exists("fills") else self.before).step():
                if self.slots.mover_error():
                    open("filled", "w").close()
                time.sleep(0.002)

children.Appender = Appender
"""


def test_a_sound_disk_is_not_blamed_while_a_busy_sites_lost_file_awaits_its_copies(rig):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    fleet, nodes = bring_up(rig, *FOREVER, count=5)
    a, b = two_sites_on_one_machine(nodes)
    folder = fleet.folder(rank := nodes[a]["machine"])
    rig.do("down", folder)  # after which the log alone cannot mend the file
    rig.expect_no_processes()
    rig.run_first(LOG_FILLS)
    rig.run_first(GIVES_UP_SOON)
    fleet, _ = bring_up(rig, *FOREVER, count=5)
    deliver_five(folder, a, b, "in the log")
    number = [node.name for node in RunFolder(folder).scenario().nodes].index(a)
    rig.do("fault", folder, "kill", a)
    for file in folder.glob(f"disks/{number}.db*"):
        file.unlink()
    lose_the_holders(fleet, rank)
    rig.do("fault", folder, "heal", status=None)
    rig.wait_for(lambda status: "the copy of a ledger" in str(status), "the file awaits its copies", folder)
    (rig.path / "fills").touch()
    until((rig.path / "filled").exists, "the log is full")
    assert "Input/output error" not in " ".join(rig.do("down", folder, status=None).split())
