"""`swapchain fault`: each command is carried out once, at one time, and stays in the log."""

import json
import signal

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import FOREVER, assert_clean, until
from rigs.cluster.same_runs import kept, traces

from swapchain.cluster.host.folders import read_map
from swapchain.cluster.shard.faults import fault_log
from swapchain.formats.folder import RunFolder

LOSES_ITS_ANSWER = """
import os
from swapchain.cluster.net.rpc import RpcConnection

def receive(self, kind, receive=RpcConnection.receive):
    message = receive(self, kind)
    if type(message).__name__ == "Inject" and os.environ.get("SLURM_PROCID") == "0":
        self.send = lambda answer: self.close()
    return message

RpcConnection.receive = receive
"""
NOTES_WHAT_IS_SYNCED = """
import shutil
from swapchain.cluster.shard.faults import fault_log

fault_log.sync = lambda path: path.is_file() and shutil.copy(path, "synced")
"""
FIRST_CHECKPOINT_ONLY = """
from swapchain.cluster.shard.checkpointer import Checkpointer

take = Checkpointer._take
Checkpointer._take = lambda self, *arguments: None if self._newest else take(self, *arguments)
"""
WAITS_AT_A_FAULT = """
import os
from swapchain.cluster.clock.timekeeper import NEVER, Timekeeper

def step(self, stop, speed, step=Timekeeper.step):
    waits = "WAIT" in os.environ and self.held_before == NEVER
    return step(self, min(stop, 1_000_000) if waits else stop, speed)

Timekeeper.step = step
"""
SHORT = "--set", "duration_ms=2000", "--checkpoint-s", "0.1"


def events(*folders):
    found = [event for folder in folders for event in RunFolder(folder).faults()]
    return sorted({(e.time, e.fault, e.undone, node) for e in found for node in e.nodes})


def start_until_checkpoint(rig, *options):
    rig.run_first(FIRST_CHECKPOINT_ONLY)
    rig.hold_at(500)
    rig.start("run", "--out", rig.out, *SHORT, *options)
    return until(lambda: read_map(rig.out / "host-0").time or kept(rig.out), "a checkpoint counts")


def test_a_command_whose_answer_is_lost_goes_to_no_other_host(rig):
    rig.run_first(LOSES_ITS_ANSWER)
    fleet = Fleet(rig, 2)
    fleet.up()
    said = rig.do("fault", fleet.folder(0), "wipe", "clover", "--for-ms", "5", status=None)
    assert "has not confirmed it" in said
    folders = fleet.folder(0), fleet.folder(1)
    until(lambda: any(undone for _, _, undone, _ in events(*folders)), "the wipe is over")
    rig.do("down", fleet.folder(1))
    assert len(events(*folders)) == 2


def test_a_folder_with_the_first_releases_live_faults_is_brought_up(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.do("fault", rig.out, "kill", "n3")
    rig.do("down", rig.out, "--now", status=None)
    file = rig.out / "faults" / "live.json"
    faults = json.loads(file.read_text())["faults"]
    file.write_text(json.dumps({"type": "FaultBook", "faults": faults, "healed": -1}))
    rig.do("up", "--out", rig.out)
    assert rig.status()["nodes"]["n3"]["state"] == "down"


def test_a_fault_is_durable_in_the_log_when_the_command_returns(rig):
    rig.run_first(NOTES_WHAT_IS_SYNCED)
    rig.do("up", "--out", rig.out, *FOREVER)
    for count, words in enumerate((["kill", "n3"], ["cut", "n3", "n4"], ["pause", "n2"]), 1):
        rig.do("fault", rig.out, *words)
        assert len((rig.path / "synced").read_text().splitlines()) == count


def test_a_failed_sync_of_the_log_is_tried_again(tmp_path, monkeypatch):
    (tmp_path / "faults").mkdir()
    log, synced = fault_log.FaultLog(RunFolder(tmp_path), 0), []
    monkeypatch.setattr(fault_log, "sync", lambda path: (tmp_path / "missing").stat())
    log.append(fault_log.FaultEvent(1, 0, "kill", False, (1,)))
    assert not log.flush()
    monkeypatch.setattr(fault_log, "sync", synced.append)
    assert log.flush() and synced and len(RunFolder(tmp_path).faults()) == 1


def test_a_healed_fault_that_waited_for_its_moment_stays_healed_after_going_back(rig):
    (rig.path / "demand.csv").write_text("src,dst,clients,start_ms\naspen,clover,1,1500\n")
    start_until_checkpoint(rig, "--set", "fault=[]", "--set", f"load.demand={rig.path}/demand.csv")
    rig.do("fault", rig.out, "wipe", "clover", "--when", "mid_sync", "--for-ms", "5")
    rig.do("fault", rig.out, "heal")
    rig.kill_all()
    rig.release()
    rig.do("run", "--resume", rig.out)
    assert events(rig.out) == [] and rig.summary()["delivered"] > 0


def test_commands_take_hold_after_going_back_to_before_an_earlier_heal(rig):
    time = start_until_checkpoint(rig, "--set", 'fault=[{at_ms=0, do="kill", nodes=["n3"]}]')
    rig.hold_at(1500)
    rig.wait_for(lambda status: status["time_ms"] >= 1500, "it is far beyond the checkpoint")
    rig.do("fault", rig.out, "heal")
    rig.kill_all()
    rig.hold_at(time / 1000)
    rig.start("run", "--resume", rig.out)
    rig.wait_for(lambda status: status["phase"] == "running", "it goes on")
    assert rig.status()["nodes"]["n3"]["state"] == "down"
    rig.do("fault", rig.out, "heal")
    assert rig.status()["nodes"]["n3"]["state"] != "down"
    rig.do("fault", rig.out, "kill", "n2")
    assert [time < 1_500_000 for time, *_ in events(rig.out)] == [True] * 3


@pytest.mark.parametrize(("before", "after"), [(0, 3), (2, 4)])
def test_faults_and_heals_after_the_checkpoint_are_repeated_on_other_machines(rig, before, after):
    (rig.path / "ssh").write_text('for command; do :; done\nexec sh -c "$command"\n')
    options = "--ssh", "sh ssh", "--wait", "240", "--hosts", "hosts"
    rig.write_hosts(before)
    start_until_checkpoint(rig, "--set", "fault=[]", *(options if before else ()))
    rig.wait_for(lambda status: status["time_ms"] >= 502 and not status["speed"] > 0.002, "it is held")
    relays = [node.name for node in RunFolder(rig.out).scenario().nodes if not node.endpoint]
    rig.do("fault", rig.out, "kill", *relays)
    rig.do("fault", rig.out, "heal")
    rig.kill_all()
    first = events(rig.out, *rig.out.glob("host-*"))
    rig.release()
    rig.write_hosts(after)
    rig.do("run", "--resume", rig.out, *options)
    again = events(*rig.out.glob("host-*"))
    assert len(again) == 2 * len(relays) and (before or again == first)
    assert [event[1:] for event in again] == sorted((event[1:] for event in first), key=lambda e: e[1])
    assert_clean(rig.summary())


def test_a_checkpoint_is_saved_amid_faults_and_loses_none(rig):
    faults = [
        '{at_ms=1000, do="kill", nodes=["n3"], for_ms=0.001}',
        '{at_ms=1000.001, do="wipe", nodes=["clover"], for_ms=10}',
        '{at_ms=1000.001, do="pause", nodes=["n1"], for_ms=10}',
    ]
    scenario = "--set", "duration_ms=2000", "--set", f"fault=[{', '.join(faults)}]"
    rig.do("run", *scenario, "--out", "unbroken")
    rig.run_first(WAITS_AT_A_FAULT)
    run = rig.start("run", *scenario, "--out", rig.out, "--checkpoint-s", "1000", WAIT="1")
    until(lambda: events(rig.out), "the first fault has fired")
    rig.signal_all(signal.SIGTERM)
    rig.finish(run, None)
    assert kept(rig.out) >= 1_000_000
    rig.do("run", "--resume", rig.out)
    assert events(rig.out) == events(rig.path / "unbroken")
    assert traces(rig.out) == traces(rig.path / "unbroken")


def test_a_kill_that_waits_for_its_moment_lasts_its_whole_time(rig):
    kills = (
        f'{{at_ms={at}, do="kill", nodes=["aspen", "clover", "n3"], when="mid_step", for_ms=1}}'
        for at in range(0, 1200, 20)
    )
    rig.do("run", "--set", "duration_ms=1200", "--set", f"fault=[{', '.join(kills)}]", "--out", rig.out)
    began = {(fault, node): time for time, fault, undone, node in events(rig.out) if not undone}
    lengths = [time - began[fault, node] for time, fault, undone, node in events(rig.out) if undone]
    assert len(lengths) > 60 and set(lengths) == {1000}


def test_a_fault_is_taken_once_the_clock_is_past_a_scenarios_limit(rig):
    (rig.path / "demand.csv").write_text("src,dst,clients,stop_ms\naspen,clover,1,100\n")
    idle = "--set", f"load.demand={rig.path}/demand.csv", "--set", "fault=[]", "--set", "duration_ms=1e10"
    rig.do("run", *idle, "--out", rig.out)
    rig.do("up", "--out", rig.out)
    now = rig.wait_for(lambda status: status["time_ms"] > 1e10 + 1, "it is past")["time_ms"]
    rig.do("fault", rig.out, "rollback", "clover", "--to-ms", now)
    assert rig.status()["nodes"]["clover"]["state"] == "down"
