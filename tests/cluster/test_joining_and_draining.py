"""Machines join a cluster that serves, are drained from it, and hand over when they are told to stop."""

import shutil

import polars as pl
import pytest
from rigs.cluster.backups import stop
from rigs.cluster.fleet import lose
from rigs.cluster.joining import (
    LIGHT,
    join,
    light_demand,  # noqa: F401
    sound,
)
from rigs.cluster.rig import EAGER_ROUNDS, FOREVER, some_are_dropped, until
from rigs.cluster.steady_clients import SteadyClients, assert_known
from rigs.cluster.takeovers import UP, bring_up

import swapchain
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.recovery.audit_share import read_checkpoint
from swapchain.formats.folder import RunFolder


def test_three_machines_grow_to_five_and_shrink_to_three_with_a_whole_audit(rig):
    rig.run_first(EAGER_ROUNDS.replace("0.1", "2"))
    fleet, *_ = bring_up(rig, 3, *LIGHT, "--drop-traces")
    clients = SteadyClients(home := fleet.folder(2))
    until(lambda: some_are_dropped(home), "traces are dropped")
    for rank in (3, 4):
        join(rig, rank)
        nodes = sound(rig, home, range(rank + 1))
    assert len(nodes) == 5
    clients.go_on()
    for rank, drain in enumerate([rig.start("drain", home, rank) for rank in (0, 1)]):
        assert "Warning" not in rig.finish(drain)
        assert "has been drained" in rig.finish(fleet.hosts[rank])
        shutil.rmtree(fleet.folder(rank))
    assert sound(rig, fleet.folder(4), (2, 3, 4)).keys() == {2, 3, 4}
    assert_known(fleet.folder(3), told := clients.stop())
    stop(rig, home)
    assert not swapchain.Run(rig.out).missing

    for council in rig.out.glob("*/council"):  # a new one needs every machine that is left
        shutil.rmtree(council)
    fleet.start(2, *UP, *LIGHT, "--drop-traces"), join(rig, 3), join(rig, 4)
    sound(rig, home, (2, 3, 4))
    assert_known(home, told)
    stop(rig, home)


def test_a_shard_that_was_handed_over_gives_its_room_back(rig):
    rig.run_first(EAGER_ROUNDS.replace("0.1", "2"))
    fleet, *_ = bring_up(rig, 3, *(options := (*LIGHT, "--drop-traces", "--take-over-after", "1000")))
    rig.deliver(5, fleet.folder(0))
    fleet.hosts[2].terminate()
    rig.finish(fleet.hosts[2], 3)
    fleet.start(2, *UP, *options)
    sound(rig, fleet.folder(0), range(3))
    traces = list(fleet.folder(2).glob("traces/*.trace"))
    until(lambda: traces and not any(trace.stat().st_size for trace in traces), "its traces are freed")
    stop(rig, fleet.folder(0))
    assert not swapchain.Run(rig.out).missing


def test_each_machine_of_a_rolling_restart_hands_over_first_and_gets_a_share_back(rig):
    fleet, *_ = bring_up(rig, 3, *(patient := (*LIGHT, "--take-over-after", "1000")))
    clients = SteadyClients(fleet.folder(0))
    for rank in range(3):
        fleet.hosts[rank].terminate()
        assert "handed over" in rig.finish(fleet.hosts[rank], 3)
        nodes = rig.status(other := fleet.folder((rank + 1) % 3))["nodes"].values()
        assert [node["state"] for node in nodes] == ["up"] * 20
        if rank == 1:
            shutil.rmtree(fleet.folder(rank))
        fleet.start(rank, *UP, *patient)
        assert len(sound(rig, other, range(3))) == 3
    assert_known(fleet.folder(1), clients.stop())
    stop(rig, fleet.folder(0))


def test_a_lost_machine_is_drained_and_still_brings_its_traces(rig):
    fleet, *_ = bring_up(rig, 3, *(never := (*LIGHT, "--take-over-after", "never")))
    home = fleet.folder(0)
    assert "there is no machine 3" in rig.do("drain", home, 3, status=2)
    lose(fleet, 1, "whole", None)
    assert "Not sound: machine 1, " in rig.do("status", home, "--check", status=1)
    assert "the audit lacks its traces" in rig.do("drain", home, 1)
    sound(rig, home, (0, 2))
    assert "fewer than two" in rig.do("drain", home, 2, status=2)
    assert "has been drained" in rig.finish(fleet.start(1, *UP, *never))
    shutil.rmtree(fleet.folder(1))
    stop(rig, home)


def test_a_drain_goes_on_when_its_heir_is_lost(rig):
    fleet, *_ = bring_up(rig, 4, *LIGHT)
    drain = rig.start("drain", fleet.folder(0), 0)
    heir, *_ = until(
        lambda: [s.rank for s in read_map(fleet.folder(1)).shards if s.earlier], "it has an heir"
    )
    lose(fleet, heir, "whole", None)
    fleet.start(heir, *UP, *LIGHT)
    assert "Warning" not in rig.finish(drain)
    shutil.rmtree(fleet.folder(0))
    sound(rig, fleet.folder(1), (1, 2, 3))
    stop(rig, fleet.folder(1))


_ROUND_STALLS_ON_THE_FIRST = """
import pathlib, time
from swapchain.cluster.shard.audit_coordinator import AuditCoordinator

def run_phase(self, request, usual=AuditCoordinator._run_phase):
    if request.phase == "keep" and self._context.number == 0 and request.until > 8e6:
        pathlib.Path("round").write_text(str(self._rounds()))
        pathlib.Path("round").rename("stalled")
        time.sleep(1000)
    return usual(self, request)

AuditCoordinator._run_phase = run_phase
"""
_FIRST_LEAVES_BEFORE_IT_ANSWERS_A_ROUND = """
from swapchain.cluster.services.trace_service import TraceService

def answer(self, connection, request, usual=TraceService.answer):
    if self.config.rank == 0:
        time.sleep({"GetEarlierFiles": 8, "GetEarlierTrace": 1000}.get(type(request).__name__, 0))
    usual(self, connection, request)

TraceService.answer = answer
"""


def test_the_rows_of_a_round_that_a_handover_cut_short_count_once(rig):
    rig.run_first(EAGER_ROUNDS.replace("0.1", "2"))
    rig.run_first(_ROUND_STALLS_ON_THE_FIRST + _FIRST_LEAVES_BEFORE_IT_ANSWERS_A_ROUND)
    fleet, *_ = bring_up(rig, 3, "--drop-traces", "--speed", "auto")
    until((rig.path / "stalled").exists, "a round has written its rows")
    number = int((rig.path / "stalled").read_text())
    assert len(pl.read_parquet(fleet.folder(0) / f"results/requests-{number}-0.parquet"))
    rig.do("drain", home := fleet.folder(1), 0)
    until(lambda: read_checkpoint(RunFolder(home))[0] > number, "the round is held again")
    summary = stop(rig, home)
    assert not swapchain.Run(rig.out).missing
    assert len(swapchain.Run(rig.out).requests) == summary["submitted"]


_SIGNAL_IS_REPORTED_LATE = """
import time
from msgspec.structs import replace
from swapchain.cluster.host.serving_host import ServingHost

def report_on(self, map, usual=ServingHost._report_on):
    report = usual(self, map)
    return replace(report, stopping=report.stopping and time.monotonic() > self._signalled_at + 8)

ServingHost._report_on = report_on
"""


def test_a_host_that_is_told_to_stop_stays_until_the_council_has_noted_that(rig):
    rig.run_first(_SIGNAL_IS_REPORTED_LATE)
    fleet, *_ = bring_up(rig, 3, *LIGHT, "--take-over-after", "never")
    fleet.hosts[2].terminate()
    rig.finish(fleet.hosts[2], 3)
    until(lambda: 2 not in read_map(fleet.folder(0)).lives, "it is missed")
    assert read_map(fleet.folder(0)).left == (2,)


@pytest.mark.needs("ssh", "ssh-keygen", "/usr/sbin/sshd")
def test_a_launcher_follows_its_cluster_from_a_backup_through_a_join_and_a_drain(rig, ssh):
    rig.do("up", "--out", "first", *FOREVER, *LIGHT)
    rig.do("backup", "first", "file")
    rig.kill_all()
    rig.do("restore", "file", "--out", rig.out)
    rig.write_hosts(2)
    rig.do("up", *ssh, "--speed", 0.5)
    clients = SteadyClients(rig.out)
    join(rig, 2, rig.out / "key", rig.path / "elsewhere")
    sound(rig, rig.out, range(3))
    rig.do("drain", rig.out, 0)
    told = clients.stop()
    stop(rig, rig.out)
    rig.do("up", *ssh, "--speed", 0.5)
    assert sound(rig, rig.out, (1, 2)).keys() == {1, 2}
    assert_known(rig.out, told)
    stop(rig, rig.out)


def test_the_check_fails_while_a_node_is_down_and_once_the_cluster_is(lab):
    lab.up()
    until(lambda: lab.start("status", lab.out, "--check").wait() == 0, "it is sound")
    lab.do("fault", lab.out, "kill", "r")
    assert "Not sound: 1 of 3 nodes are not up" in lab.do("status", lab.out, "--check", status=1)
    lab.down()
    assert "Not sound: " in lab.do("status", lab.out, "--check", status=1)


def test_a_join_that_cannot_work_says_why_and_makes_no_folder(lab):
    lab.up()
    (lab.path / "key").write_text("0" * 64)
    words = "host", "--join", *lab.status()["machines"], "--out", "new", "--key"
    assert "has another key" in lab.do(*words, "key", status=2)
    assert "up on several machines" in lab.do(*words, lab.out / "key", status=2)
    assert "from the cluster" in lab.do(*words, lab.out / "key", "--speed", 1, status=2)
    assert not (lab.path / "new").exists()
