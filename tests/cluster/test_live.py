"""`swapchain up`, `status`, `fault` and `down` on one machine."""

import fcntl
import json
import os
import resource
import signal
import socket
import stat
from contextlib import suppress

import pytest
from rigs.cluster.rig import (
    FOREVER,
    HANG_TIMEOUT,
    NEVER_CONTINUE_A_STOPPED_NODE,
    appender_of,
    assert_clean,
    is_dropped,
    open_files,
    state_of,
    until,
)

from swapchain.audit.traces import read_chunks
from swapchain.client import Refusal, connect
from swapchain.formats.folder import RunFolder


def test_live_faults_take_hold_and_heal(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    before = rig.deliver()["nodes"]
    for fault in ("kill n3", "pause n4", "wipe clover", "partition n1 n2", "slow n3 n4 --by-ms 3"):
        rig.do("fault", rig.out, *fault.split())
    status = rig.status()
    assert [status["nodes"][name]["state"] for name in ("n3", "n4", "clover")] == ["down", "paused", "down"]
    assert before["n3"]["pid"] not in rig.processes()
    until(lambda: state_of(before["n4"]["pid"]) == "T", "n4 has stopped")
    assert len(status["faults"]) == 5
    assert "17 of 20 up" in rig.do("status", rig.out)

    rig.do("fault", rig.out, "heal")
    after = rig.deliver()
    assert after["faults"] == {} and {node["state"] for node in after["nodes"].values()} == {"up"}
    assert after["nodes"]["n4"]["pid"] == before["n4"]["pid"]
    assert "Busiest" in rig.do("status", rig.out)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["faults_fired"] == 5
    rig.expect_no_processes()
    assert "the cluster is down" in rig.do("status", rig.out, status=3)


def test_nothing_is_stamped_inside_a_pause_or_a_death(rig):
    rig.do("up", "--out", rig.out, "--speed", "0.1", *FOREVER, "--set", "warmup_ms=0")
    rig.deliver()
    rig.do("fault", rig.out, "pause", "n3", "--for-ms", "30")
    rig.do("fault", rig.out, "kill", "n4", "--for-ms", "30")
    rig.deliver(50)
    rig.expect_speed(0.1)
    rig.do("down", rig.out)
    rig.assert_measured_speed(0.1)  # the faster drain is no part of the window
    folder = RunFolder(rig.out)
    for number in (0, 1):
        began, ended = (event for event in folder.faults() if event.fault == number)
        times = [t for _, chunk in read_chunks(folder.trace(began.nodes[0])) for t in chunk["time"].tolist()]
        assert ended.time >= began.time + 30_000 and times[0] < began.time < times[-1]
        assert [time for time in times if began.time < time < ended.time] == []


def test_bad_requests_change_nothing(rig):
    assert "not the folder of a cluster" in rig.do("status", rig.out, status=2)
    rig.do("up", "--out", rig.out, *FOREVER)
    assert "nowhere" in rig.do("fault", rig.out, "kill", "nowhere", status=2)
    assert "no link joins" in rig.do("fault", rig.out, "cut", "clover", "clover", status=2)
    assert "by_ms" in rig.do("fault", rig.out, "kill", "n3", "--by-ms", "1", status=2)
    assert "up already" in rig.do("up", "--out", rig.out, status=2)

    key = rig.out / "key"
    assert stat.S_IMODE(key.stat().st_mode) == 0o600
    genuine = key.read_text()
    key.write_text("00" * 32)
    rig.do("fault", rig.out, "kill", "n3", status=3)
    key.write_text(genuine)
    port = json.loads((rig.out / "cluster.json").read_text())["machines"][0]["port"]
    with socket.create_connection(("127.0.0.1", port)) as stranger:
        stranger.sendall(os.urandom(1000))
        assert rig.deliver()["faults"] == {}
    rig.do("down", rig.out)
    assert "another scenario" in rig.do("up", "crash8", "--out", rig.out, status=2)


def test_a_cluster_that_was_killed_resumes_with_nothing_lost(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.do("fault", rig.out, "kill", "n3")
    before = rig.deliver(50)
    rig.kill_all()
    assert "up again" in rig.do("up", "--out", rig.out)
    after = rig.deliver(50)
    assert after["time_ms"] > before["time_ms"] and after["nodes"]["n3"]["state"] == "down"
    rig.do("fault", rig.out, "heal")
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    first = rig.summary()["delivered"]
    assert first >= max(before["delivered"] + after["delivered_since_start"], after["delivered"])

    rig.do("up", "--out", rig.out)
    rig.deliver()
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["delivered"] >= first + 20


def test_after_a_power_cut_the_lost_ends_of_traces_are_unchecked(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    before = rig.deliver(50)
    rig.kill_all()
    for file in (rig.out / "traces").iterdir():  # all that was never synced is older, or gone
        os.truncate(file, 320 if file.suffix == ".trace" else 0)
    os.truncate(rig.out / "clock", 0)
    rig.do("up", "--out", rig.out)
    after = rig.deliver(50)
    rig.do("down", rig.out, status=1)
    summary = rig.summary()
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["unchecked"] and summary["unsettled"] == 0
    assert summary["delivered"] >= before["delivered"] + after["delivered_since_start"]


def test_a_full_disk_refuses_with_a_reason_and_loses_nothing(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.deliver(50)
    unlimited, pid = resource.RLIM_INFINITY, appender_of(rig)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, unlimited))
    waited = rig.status()["time_ms"] + 100
    rig.wait_for(lambda status: status["time_ms"] > waited, "time has gone on")
    with connect(rig.out, "clover") as site, pytest.raises(Refusal) as refusal:
        site.submit("beech")
    assert refusal.value.reason == "disk_full"
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    rig.deliver(50)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["reasons"]["disk_full"] >= 1


def test_a_site_that_has_nothing_to_write_refuses_too_when_the_disk_is_full(rig):
    rig.do("up", "--out", rig.out, "--speed", "auto", "--set", "duration_ms=400", "--set", "fault=[]")
    rig.wait_for(lambda status: status["time_ms"] > 2000, "the built-in clients are done")
    unlimited, pid = resource.RLIM_INFINITY, appender_of(rig)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, unlimited))

    def log_has_failed():
        with suppress(TimeoutError, Refusal), connect(rig.out, "aspen", timeout_s=0.5) as site:
            site.submit("beech")
        return "cannot be written" in (rig.out / "host.log").read_text()

    until(log_has_failed, "another site's write has failed")
    with connect(rig.out, "clover", timeout_s=HANG_TIMEOUT) as site:
        with pytest.raises(Refusal) as refusal:
            site.submit("fern")
        assert refusal.value.reason == "disk_full"
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        until(lambda: "written again" in (rig.out / "host.log").read_text(), "there is room")
        site.submit("fern", kind="measure")
    rig.do("down", rig.out)
    assert_clean(rig.summary())


def test_down_cancels_an_outside_request_that_would_go_on_for_hours(rig):
    rig.do("up", "--out", rig.out, "--speed", "auto", "--set", "duration_ms=400", "--set", "fault=[]")
    with connect(rig.out, "aspen") as site:
        site.submit("beech", kind="measure", pairs=1_000_000, deadline_ms=8e7)
        rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["reasons"] == {"cancelled": 1}


def test_a_client_that_keeps_submitting_cannot_prolong_the_drain(rig):
    """A stopped node holds the drain open until the client has asked again, however long that takes."""
    rig.run_first(NEVER_CONTINUE_A_STOPPED_NODE)
    rig.do("up", "--out", rig.out, "--speed", "2", "--set", "duration_ms=400", "--set", "fault=[]")
    bystander = rig.status()["nodes"]["clover"]["pid"]
    endless = {"kind": "measure", "pairs": 1_000_000, "deadline_ms": 8e7}
    with connect(rig.out, "aspen", timeout_s=HANG_TIMEOUT) as site:
        request = site.submit("beech", **endless)
        os.kill(bystander, signal.SIGSTOP)
        rig.wait_for(lambda status: status["nodes"]["clover"]["state"] == "paused", "the host has seen it")
        down = rig.start("down", rig.out)
        list(site.follow(request))
        with pytest.raises(Refusal, match="shutting down"):
            site.submit("beech", **endless)
    assert state_of(bystander) == "T"
    os.kill(bystander, signal.SIGCONT)
    rig.finish(down)
    assert (rig.summary()["reasons"]["cancelled"], rig.summary()["unsettled"]) == (1, 0)


def test_traces_are_dropped_once_audited(rig):
    rig.do("up", "--out", rig.out, "--speed", "auto", "--drop-traces", *FOREVER)
    until(lambda: is_dropped(rig.out / "traces" / "2.trace"), "it has a hole")
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["audited_live_until_ms"] > 0


def test_the_live_audit_does_not_give_way_to_nodes_that_would_use_every_core(rig):
    rig.do("up", "--out", rig.out, "--drop-traces", *FOREVER)
    path = rig.out / "run.json"
    with path.open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # which holds up the next round
        (pid,) = until(lambda: [pid for pid in rig.processes() if path in open_files(pid)], "a round begins")
        assert os.getpriority(os.PRIO_PROCESS, pid) == os.getpriority(os.PRIO_PROCESS, 0)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
