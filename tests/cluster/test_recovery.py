"""A `run` on several machines loses some of them, and is still the same run."""

import json
import re
import shutil
import signal
import time

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.recovery import (
    FIGURES,
    Run,
)
from rigs.cluster.rig import EAGER_ROUNDS, FOREVER, assert_clean, some_are_dropped, until

from swapchain import Run as Results
from swapchain.cluster.council.store import Store
from swapchain.cluster.decisions.decide import FOLLOWING
from swapchain.cluster.recovery.audit_share import read_checkpoint
from swapchain.formats.folder import RunFolder

FIGURES += ("messages_per_request",)


def went_on_from(said):
    """In ms, the first time."""
    return int(re.search(r"Going on from ([\d,]+) ms", said)[1].replace(",", ""))


@pytest.mark.parametrize("lost", [0, 2])
def test_the_others_finish_when_a_machine_is_destroyed(rig, sim, lost):
    run, left = Run(rig, 3), [rank for rank in range(3) if rank != lost]
    run.begin()
    run.passes(1, 700)
    rig.kill_all(SLURM_PROCID=str(lost))
    summary = run.finishes_as(sim, *left)
    assert summary["recoveries"] >= 1
    assert "Went back" in run.said[left[0]] and "Went back" not in run.said[left[1]]
    assert len(Results(rig.out).requests) == summary["submitted"]  # without the lost machine's outdated files


@pytest.mark.parametrize("lost", [0, 1])
def test_checkpoints_and_a_recovery_after_traces_were_deleted(rig, sim, lost):
    run, left = Run(rig, 3), [rank for rank in range(3) if rank != lost]
    rig.hold_at(700)
    run.begin()
    run.passes(2, 200)
    for trace in (deleted := list(run.folder(1).glob("traces/*.trace"))):
        trace.unlink()
    rig.hold_at(2300)
    run.passes(2, 1700)
    run.destroy(lost)
    rig.release()
    for rank in left:
        rig.finish(run.hosts[rank], 1)
    summary, nodes = rig.summary(run.folder(2)), RunFolder(sim).scenario().nodes
    assert summary["recoveries"] >= 1 and not summary["findings"] and not summary["node_errors"]
    assert summary["trace_gaps"].keys() == {nodes[int(trace.stem)].name for trace in deleted}


def test_a_machine_is_lost_before_the_first_checkpoint(rig, sim):
    run = Run(rig, 3, "--checkpoint-s", "1000")
    run.begin()
    rig.wait_for(lambda status: status["delivered"], "one is delivered", run.folder(0))
    run.destroy(0)
    assert run.finishes_as(sim, 1, 2)["recoveries"] >= 1


def test_a_second_machine_is_lost_during_the_recovery(rig, sim):
    run = Run(rig, 5)
    run.begin()
    run.passes(0, 400)
    run.destroy(1)
    until(lambda: 1 not in run.map(0).ranks, "the others have agreed")
    run.destroy(2)
    run.finishes_as(sim, 0, 3, 4)


@pytest.mark.parametrize("lost", [(0, 1), (2, 4)])
def test_two_of_five_machines_fall_silent_at_once_and_then_a_third(rig, sim, lost):
    run, (third, *left) = Run(rig, 5), (rank for rank in range(5) if rank not in lost)
    rig.hold_at(1200)
    run.begin()
    run.passes(third, 400)
    for rank in lost:
        rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    for rank in lost:
        shutil.rmtree(run.folder(rank))
    run.passes(third, ranks=[third, *left])
    until(lambda: voters(run.folder(third)) == {third, *left}, "the lost ones have no seats")
    run.destroy(third)
    run.finishes_as(sim, *left)


def voters(folder):
    (council,) = folder.glob("council/*")
    seats = Store(FOLLOWING, council).found.snapshot.seats
    return {*seats.voters, *seats.former}


CANNOT_CALL = """
import os, sys
from swapchain.cluster.address_book import AddressBook

def look_up(self, rank, usual=AddressBook.__getitem__):
    address, port = usual(self, rank)
    cut = {rank, int(os.environ["SLURM_PROCID"])} == {1, 2} and "--hosts" in sys.argv and os.path.exists("cut")
    return address, port + 100 * cut

AddressBook.__getitem__ = look_up
"""


def test_of_two_machines_that_cannot_copy_from_each_other_one_is_left_out_for_that_time(rig, sim):
    rig.run_first(CANNOT_CALL)
    run = Run(rig, 3, "--speed", "0.2")
    rig.hold_at(1200)
    run.begin()
    run.passes(0)
    (rig.path / "cut").touch()
    until(lambda: len(run.map(0).kept.ranks) == 2, "two go on")
    (rig.path / "cut").unlink()
    run.passes(0, ranks=[0, 1, 2])
    run.finishes_as(sim, 0, 1, 2)


def test_disks_that_have_moved_are_whole_in_later_checkpoints(rig, sim):
    """Most of the machines that join have no copies of their own."""
    run = Run(rig, 2)
    run.begin()
    run.passes(0, 200)
    rig.kill_all()
    run = Run(rig, 5, "--resume", "--speed", "0.1")
    run.begin()
    run.passes(0, ranks=[0, 1, 2, 3, 4])
    rig.kill_all()
    assert list(rig.out.glob("host-[234]/disks/*.db"))
    run = Run(rig, 1, "--resume", "--speed", "auto")
    run.begin()
    run.finishes_as(sim, 0)


def test_a_machine_is_lost_during_the_audit(rig, sim):
    rig.run_first(
        "import os, swapchain.cluster.shard.audit_coordinator as audit\n"
        "if os.environ.get('SLURM_PROCID') == '0':\n"
        "    audit.AuditCoordinator.summary = lambda _: open('auditing', 'w') and os.read(os.pipe()[0], 1)\n"
    )
    run = Run(rig, 3)
    rig.release()
    run.begin()
    until((rig.path / "auditing").exists, "the audit begins")
    run.destroy(0)
    assert run.finishes_as(sim, 1, 2)["recoveries"] >= 1


@pytest.mark.parametrize("how", ["paused", "replaced"])
def test_a_machine_that_returns_is_fenced_and_then_given_work(rig, sim, how):
    run = Run(rig, 3, "--speed", "0.2")
    rig.hold_at(1200)  # no machine is given work at a run's last checkpoint
    run.begin()
    run.passes(1)
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID="0") if how == "paused" else run.destroy(0)
    run.passes(1, ranks=[1, 2])
    rig.signal_all(signal.SIGCONT, SLURM_PROCID="0") if how == "paused" else run.begin(0)
    run.passes(1, ranks=[0, 1, 2])
    assert run.finishes_as(sim, 0, 1, 2)["recoveries"] >= 2


def test_without_a_majority_a_host_waits_then_stops_and_can_be_resumed(rig, sim):
    run = Run(rig, 2)
    run.begin(0, options=("--wait", "20"))
    run.begin(1)
    run.passes(0, 400)
    run.destroy(1)
    awaited = f"machine 1, {run.addresses[1]}:7400"
    rig.wait_for(lambda status: status["waiting_for"] == awaited, "it says for whom it waits", run.folder(0))
    assert f"{awaited}, did not show up; `--resume`" in rig.finish(run.hosts[0], 3)
    assert not (run.folder(0) / "summary.json").exists()
    run.begin(options=("--resume",))
    run.finishes_as(sim, 0, 1)


@pytest.mark.parametrize(("before", "after"), [(2, 4), (5, 2), (3, 1)])
def test_every_process_is_killed_and_the_run_goes_on_with_another_number_of_machines(rig, sim, before, after):
    run = Run(rig, before)
    run.begin()
    run.passes(0, 1000)
    time.sleep(0.2)
    rig.kill_all()
    kept, run = run.map(0).kept, Run(rig, after)
    run.begin(options=("--resume",))
    run.finishes_as(sim, *range(after))
    assert went_on_from(run.said[0]) >= kept.time // 1000


DECLINES_AT_FIRST = """
import sys
import swapchain.cluster.shard.faults.fault_injector as faults
answers, usual = [True] * 4, faults.FaultInjector.rolling_back

def rolling_back(self):
    # Only a checkpoint is told so. The drain of the resumed run would wait for a rollback that there never was.
    return answers.pop() if answers and sys._getframe(1).f_code.co_name == "_manifest" else usual(self)

faults.FaultInjector.rolling_back = rolling_back
"""

HEARS_LATE_THAT_IT_RUNS = """
import os, sys, threading
from swapchain.cluster.host.loop import MachineHost
from swapchain.cluster.host.shard_process import ShardProcess

late = threading.Event()

def interrupt(self, number, usual=MachineHost.interrupt):
    usual(self, number)
    threading.Timer(1, late.set).start()

if os.environ.get("SLURM_PROCID") == "1" and "--resume" not in sys.orig_argv:
    MachineHost.interrupt = interrupt
    ShardProcess._read = lambda self, file, usual=ShardProcess._read: (late.wait(), usual(self, file))
"""

STALLS_AT_THE_SIGNAL = """
import os, time
from swapchain.cluster.host.loop import MachineHost

if os.environ.get("SLURM_PROCID") == "1":
    MachineHost.interrupt = lambda self, number, usual=MachineHost.interrupt: (time.sleep(3), usual(self, number))
"""


@pytest.mark.parametrize(
    "code",
    ["", DECLINES_AT_FIRST, HEARS_LATE_THAT_IT_RUNS, STALLS_AT_THE_SIGNAL],
    ids=["at any moment", "during a rollback", "before a host knows that it runs", "while a host stalls"],
)
def test_sigterm_to_all_processes_keeps_a_last_checkpoint(rig, sim, code):
    rig.run_first(code)
    run = Run(rig, 3, "--checkpoint-s", "1000")
    run.begin(options=("--speed", "0.2"))
    rig.wait_for(lambda status: status["delivered"] >= 5, "some are delivered", run.folder(0))
    rig.signal_all(signal.SIGTERM)
    for host in run.hosts.values():
        rig.finish(host, None)
    summary = json.loads((run.folder(0) / "summary.json").read_text())
    assert summary["interrupted"] and not summary["node_crashes"] and not summary["real_faults"]
    rig.expect_no_processes()
    run.begin(options=("--resume",))
    run.finishes_as(sim, 0, 1, 2)
    assert went_on_from(run.said[0]) > 0


def test_sigterm_to_one_machine_ends_only_its_host(rig, sim):
    run = Run(rig, 3)
    run.begin()
    run.passes(0)
    rig.signal_all(signal.SIGTERM, SLURM_PROCID="0")
    assert "the others go on" in rig.finish(run.hosts[0], 3)
    assert run.finishes_as(sim, 1, 2)["recoveries"]


SIGNAL_COMES_DURING_THE_CHECK = """
from swapchain.cluster.host import loop

held, interrupt = [], loop.MachineHost.interrupt

def check_folder(config, usual=loop.check_folder):
    while held:
        interrupt(*held.pop())
    usual(config)

loop.MachineHost.interrupt, loop.check_folder = lambda *arguments: held.append(arguments), check_folder
"""


@pytest.mark.parametrize("mode", [[], ["--up"]], ids=["run", "up"])
def test_a_signal_that_comes_just_after_a_host_has_looked_for_one_does_not_end_it_at_once(rig, mode):
    rig.run_first(SIGNAL_COMES_DURING_THE_CHECK)
    fleet = Fleet(rig, 2)
    hosts = [fleet.start(rank, *mode, "--wait", "240", *FOREVER) for rank in range(2)]
    for host in hosts:
        until(lambda host=host: "is running" in host.stdout.readline(), "it has said so")
    for host in hosts:
        host.terminate()
    for rank, host in enumerate(hosts):
        rig.finish(host, None)
        assert rig.summary(fleet.folder(rank))["interrupted"]


ONLY_TWO_WORK = """
from swapchain.cluster.decisions import rewind

rewind._in_touch = lambda map, reports: {rank: its for rank, its in reports.items() if rank < 2}
"""


def test_sigterm_to_all_stops_a_run_whose_idle_machines_have_most_of_the_votes(rig):
    rig.run_first(ONLY_TWO_WORK)
    run = Run(rig, 5)
    run.begin()
    run.passes(4, ranks=[0, 1])
    for host in run.hosts.values():
        host.terminate()
    for rank, host in run.hosts.items():
        rig.finish(host, None)
        assert rig.summary(run.folder(rank))["interrupted"]


def test_the_live_audit_goes_on_without_the_traces_or_a_lost_machine(rig, sim):
    rig.run_first(EAGER_ROUNDS)
    run = Run(rig, 4, "--drop-traces", "--checkpoint-s", "1")
    rig.hold_at(800)
    run.begin()
    folder = RunFolder(run.folder(1))
    until(lambda: some_are_dropped(folder), "some are dropped")
    run.destroy(0)
    rig.hold_at(1800)
    run.passes(1, ranks=[1, 2, 3])
    rounds = read_checkpoint(folder)[0]
    assert rounds > 0 and some_are_dropped(folder)
    until(lambda: read_checkpoint(folder)[0] > rounds, "the rounds go on")
    for _ in range(2):
        run.passes(1, run.map(1).kept.time / 1000)
    rig.kill_all()
    run = Run(rig, 2, "--drop-traces", "--speed", "auto", "--resume")
    rig.release()
    run.begin()
    for host in run.hosts.values():
        rig.finish(host)
    summary, expected = rig.summary(run.folder(1)), rig.summary(sim)
    assert_clean(summary)
    assert [summary[key] for key in FIGURES] == [expected[key] for key in FIGURES]
    assert len(Results(rig.out).requests) == summary["submitted"]
