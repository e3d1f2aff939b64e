"""One process's or one machine's trouble is its own, and no host hangs."""

import signal

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.heirs import choose_heir
from rigs.cluster.own_code import OWN, write_policy
from rigs.cluster.recovery import (
    Run,
)
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, assert_clean, until
from rigs.cluster.takeovers import bring_up

from swapchain.client import Refusal, connect
from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Fault

WAITS_BEFORE_IT_CLOSES = """
import os, time
from swapchain.cluster.shard.main import ShardMain

def close(self, close=ShardMain._close):
    open("closing", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.01)
    close(self)

ShardMain._close = close
"""
STOPS_ITSELF_IN_THE_AUDIT = """
import os, signal, time
from swapchain.cluster.audit import final

def run_command(*arguments, run=final.run_command):
    time.sleep(0.2)
    os.kill(os.getpid(), signal.SIGSTOP)
    return run(*arguments)

final.run_command = run_command
"""
HANGS_ON_ITS_DISK = """
import os, time
from swapchain.cluster.shard.faults.fault_log import FaultLog

def flush(self, *arguments, flush=FaultLog.flush):
    while os.path.exists("hung") and os.environ["SLURM_PROCID"] == "1":
        open("blocked", "w").close()
        time.sleep(0.1)
    return flush(self, *arguments)

FaultLog.flush = flush
"""


def test_sigterm_to_one_machine_of_a_cluster_ends_only_its_host(rig):
    fleet = Fleet(rig)
    fleet.up()
    rig.signal_all(signal.SIGTERM, SLURM_PROCID="2")
    assert "the others go on" in rig.finish(fleet.hosts[2], 3)
    until(lambda: not rig.processes(SLURM_PROCID="2"), "its nodes have ended")
    phases = ["running", "running", "silent"]
    rig.wait_for(lambda s: [*s["machines"].values()] == phases, "they have whole copies", fleet.folder(0))
    fleet.up(2)
    rig.deliver(20, fleet.folder(0))
    rig.do("down", fleet.folder(0))
    assert_clean(rig.summary(fleet.folder(0)))


def test_sigterm_to_every_machine_of_a_cluster_stops_and_audits_it(rig):
    fleet = Fleet(rig)
    fleet.up()
    rig.signal_all(signal.SIGTERM)
    for rank, host in fleet.hosts.items():
        rig.finish(host, None)
        assert rig.summary(fleet.folder(rank))["interrupted"]


def test_sigterm_to_one_machine_of_a_run_leaves_the_run_to_the_others(rig, sim):
    run = Run(rig, 3)
    run.begin()
    run.passes(1, 300)
    rig.signal_all(signal.SIGTERM, SLURM_PROCID="2")
    rig.finish(run.hosts[2], 3)
    assert not run.finishes_as(sim, 0, 1)["interrupted"]


def test_no_request_is_taken_once_the_drain_is_over(rig):
    rig.run_first(WAITS_BEFORE_IT_CLOSES)
    (rig.path / "demand.csv").write_text("src,dst,clients,stop_ms\nclover,fern,1,1\n")
    rig.do("up", "--out", rig.out, "--set", f"load.demand={rig.path}/demand.csv", *FOREVER)
    with connect(rig.out, "aspen", timeout_s=HANG_TIMEOUT) as site:
        list(site.follow(site.submit("beech", kind="measure")))
        down = rig.start("down", rig.out)
        until((rig.path / "closing").exists, "the drain is over")
        with pytest.raises(Refusal, match="shutting down"):
            site.submit("beech", kind="measure")
    (rig.path / "go").touch()
    rig.finish(down)
    assert_clean(rig.summary())


@pytest.mark.parametrize("paused", [False, True])
def test_a_table_of_faults_that_overfills_a_nodes_pipe_hangs_no_host(rig, paused):
    flaps = (
        f'[[fault]]\nat_ms = {1e6 + at}\ndo = "cut"\nlinks = [["aspen", "n1"]]\nfor_ms = 0.5\n'
        for at in range(700 if paused else 3000)
    )
    (rig.path / "nodes.csv").write_text("name,role\naspen,endpoint\nn1,relay\nbeech,endpoint\n")
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\naspen,n1,1,1\nn1,beech,1,1\n")
    (rig.path / "flaps.toml").write_text(
        '[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n' + "".join(flaps)
    )
    rig.do("up", "flaps.toml", "--out", rig.out)
    control, names = ControlClient(rig.out), [node.name for node in RunFolder(rig.out).scenario().nodes]
    if paused:
        rig.do("fault", rig.out, "pause", "n1")
    for _ in range(5):
        control.inject(Fault(0, "cut", links=((names.index("aspen"), names.index("n1")),)))
    rig.do("fault", rig.out, "heal")
    with connect(rig.out, "aspen", timeout_s=HANG_TIMEOUT) as site:
        list(site.follow(site.submit("beech", kind="measure")))
    rig.do("down", rig.out)
    assert_clean(rig.summary())


def test_a_policy_may_print_after_up_has_returned(rig):
    write_policy(rig, "print('to out', flush=True); print('to err', file=__import__('sys').stderr)")
    rig.do("up", "--out", rig.out, *OWN, *FOREVER)
    rig.deliver(100)
    rig.do("down", rig.out)
    assert {"to out", "to err"} <= set((rig.out / "host.log").read_text().splitlines())


def test_a_stopped_audit_is_continued(rig):
    rig.run_first(STOPS_ITSELF_IN_THE_AUDIT)
    rig.do("run", "--set", "duration_ms=400", "--set", "fault=[]", "--out", rig.out)
    assert_clean(rig.summary())


def test_the_others_go_on_without_a_host_whose_disk_hangs(rig):
    rig.run_first(HANGS_ON_ITS_DISK)
    fleet = Fleet(rig)
    fleet.up()
    (rig.path / "hung").touch()
    until((rig.path / "blocked").exists, "the host is stuck")
    log = RunFolder(fleet.folder(0))
    until(lambda: any(event.do == "cut" for event in log.faults()), "the others go on without it")
    assert "stuck" in rig.do("status", fleet.folder(1))
    (rig.path / "hung").unlink()
    rig.wait_for(lambda status: len(status["nodes"]) == status["nodes_in_all"], "it is back", fleet.folder(0))
    rig.deliver(20, fleet.folder(0))
    rig.do("down", fleet.folder(0))
    assert_clean(rig.summary(fleet.folder(0)))


def test_down_waits_for_an_heir_that_is_starting(rig):
    choose_heir(rig, 1, "is held")
    fleet, *_ = bring_up(rig, 3)
    rig.deliver(50, fleet.folder(0))
    rig.kill_all(SLURM_PROCID="2")
    until((rig.path / "held").exists, "its heir is starting")
    rig.finish(rig.start("down", fleet.folder(0)), None)
    summary = rig.summary(fleet.folder(0))
    assert not summary["interrupted"] and not summary["unsettled"] and not any(summary["violations"].values())
