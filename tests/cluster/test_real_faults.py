"""Processes that die or stop with no injected fault."""

import json
import os
import signal

import pytest
from rigs.cluster.rig import FOREVER, appender_of, assert_clean, is_worker, parent_of, state_of, until
from rigs.patches import write_patch

from swapchain.cluster.shard.children.back_off import BackOff
from swapchain.formats.folder import RunFolder

SOON_OVER = ["--set", "load.deadline_ms=200"]


def pid_of(rig, name):
    return rig.status()["nodes"][name]["pid"]


def kill_and_await_restart(rig, name, number=signal.SIGKILL):
    os.kill(old := pid_of(rig, name), number)
    return until(lambda: (pid := pid_of(rig, name)) != old and pid, f"{name} is restarted")


def real_events(rig):
    folder = RunFolder(rig.out)
    names = [node.name for node in folder.scenario().nodes]
    return [(e.do, names[e.nodes[0]], e.undone) for e in folder.faults() if e.fault < 0]


def standby_of(rig, server):
    nodes = {node["pid"] for node in rig.status()["nodes"].values()}
    return until(
        lambda: [p for p in rig.children_of(server) if p not in nodes and not is_worker(p)], "one stands by"
    )[0]


@pytest.mark.parametrize("command", ["run", "up"])
def test_a_killed_node_is_restarted_logged_and_counted(rig, command):
    launcher = rig.start(command, "--out", rig.out, *FOREVER)
    bystander = rig.deliver()["nodes"]["n1"]["pid"]
    kill_and_await_restart(rig, "n3")
    kill_and_await_restart(rig, "clover", signal.SIGSEGV)
    assert rig.deliver()["nodes"]["n1"]["pid"] == bystander
    rig.do("down", rig.out)
    rig.finish(launcher)
    assert_clean(rig.summary())
    assert real_events(rig) == [
        ("kill", name, undone) for name in ("n3", "clover") for undone in (False, True)
    ]
    assert (rig.summary()["node_crashes"], rig.summary()["faults_fired"]) == (2, 0)
    rig.expect_no_processes()


def test_a_node_that_can_never_start_fails_the_run_while_the_others_go_on(rig):
    launcher = rig.start("run", "--out", rig.out, *FOREVER, *SOON_OVER)
    names = list(rig.deliver()["nodes"])
    rig.do("fault", rig.out, "kill", "n3")
    trace = rig.out / "traces" / f"{names.index('n3')}.trace"
    trace.rename(aside := rig.path / "aside")
    trace.mkdir()
    rig.do("fault", rig.out, "heal")
    until(lambda: real_events(rig).count(("kill", "n3", False)) >= 3, "it has crashed again and again")
    rig.deliver()
    rig.do("fault", rig.out, "kill", "n3")
    trace.rmdir()
    aside.rename(trace)
    for text in (rig.do("down", rig.out, status=3), rig.finish(launcher, 3)):
        assert "node n3 crashed" in text and "Traceback" in text and "IsADirectoryError" in text
    assert_clean(rig.summary())
    assert rig.summary()["node_crashes"] >= 3


def failing_boot(rig, nodes):
    """The environment of a run in which these nodes raise an exception whenever they boot."""
    write_patch(
        rig.path,
        "from swapchain.cluster.node import main\n"
        "neighbours = main._neighbours\n"
        f"main._neighbours = lambda c, me, files: 1 / 0 if me in {nodes} else neighbours(c, me, files)\n",
    )
    return {"PYTHONPATH": str(rig.path)}


def test_a_node_that_fails_its_first_boot_does_not_hang_the_run(rig):
    short = ["--set", "duration_ms=600", "--set", "fault=[]", *SOON_OVER]
    text = rig.finish(rig.start("run", "--out", rig.out, *short, **failing_boot(rig, [0])), 3)
    assert "ZeroDivisionError" in text
    assert rig.summary()["delivered"] > 0 and not any(rig.summary()["violations"].values())


def test_a_cluster_in_which_no_node_can_start_is_not_up(rig):
    text = rig.finish(rig.start("up", "--out", rig.out, **failing_boot(rig, range(99))), 3)
    assert "no node could start" in text and "ZeroDivisionError" in text
    rig.expect_no_processes()


def test_the_delay_doubles_up_to_a_limit_and_starts_again_after_a_long_uptime(monkeypatch):
    back_off, delays, now = BackOff(), [], 0.0
    monkeypatch.setattr("swapchain.cluster.shard.children.back_off.monotonic", lambda: now)
    for uptime in [1] * 11 + [60]:
        now = max(now, back_off.until) + uptime
        back_off.died()
        delays.append(round(back_off.until - now, 2))
    assert delays == [0.01, 0.02, 0.04, 0.08, 0.16, 0.32, 0.64, 1.28, 2.56, 5, 5, 0.01]


@pytest.mark.parametrize("command", ["run", "up"])
def test_a_real_stop_is_a_pause_and_a_drain_continues_the_node(rig, command):
    launcher = rig.start(command, "--out", rig.out, "--speed", "auto", *FOREVER, *SOON_OVER)
    nodes = rig.deliver()["nodes"]
    os.kill(nodes["n3"]["pid"], signal.SIGSTOP)
    rig.wait_for(lambda status: status["nodes"]["n3"]["state"] == "paused", "the stop is noticed")
    os.kill(nodes["n3"]["pid"], signal.SIGCONT)
    rig.wait_for(lambda status: status["nodes"]["n3"]["state"] == "up", "the continue is noticed")
    os.kill(nodes["clover"]["pid"], signal.SIGSTOP)
    rig.deliver()
    rig.do("down", rig.out)
    rig.finish(launcher)
    assert real_events(rig) == [
        ("pause", name, undone) for name in ("n3", "clover") for undone in (False, True)
    ]
    assert_clean(rig.summary())
    assert rig.summary()["node_crashes"] == 0
    rig.expect_no_processes()


def test_real_signals_and_injected_pauses_overlap(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    nodes = rig.deliver()["nodes"]
    rig.do("fault", rig.out, "pause", "n3")
    until(lambda: state_of(nodes["n3"]["pid"]) == "T", "n3 has stopped")
    os.kill(nodes["n3"]["pid"], signal.SIGCONT)
    until(lambda: state_of(nodes["n3"]["pid"]) == "T", "the fault has stopped it again")
    for name in ("n1", "n4"):
        os.kill(nodes[name]["pid"], signal.SIGSTOP)
        until(lambda name=name: ("pause", name, False) in real_events(rig), "the stop is logged")
    kill_and_await_restart(rig, "n1")
    assert ("pause", "n1", True) in real_events(rig)
    rig.do("fault", rig.out, "heal")
    rig.wait_for(lambda status: {node["state"] for node in status["nodes"].values()} == {"up"}, "all run")
    rig.do("down", rig.out)
    assert_clean(rig.summary())


def test_a_real_fault_ends_with_the_cluster_and_stays_counted(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.deliver()
    os.kill(kill_and_await_restart(rig, "n3"), signal.SIGSTOP)
    until(lambda: ("pause", "n3", False) in real_events(rig), "the stop is logged")
    rig.kill_all()
    rig.do("up", "--out", rig.out)
    assert rig.deliver()["nodes"]["n3"]["state"] == "up"
    kill_and_await_restart(rig, "n3")
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    numbers = [event.fault for event in RunFolder(rig.out).faults()]
    assert numbers == [-1, -1, -2, -2, -3, -3] and rig.summary()["node_crashes"] == 2


def test_nodes_outlive_their_fork_servers_and_are_still_restarted(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    first = rig.deliver()["nodes"]["n1"]["pid"]
    host = parent_of(server := parent_of(first))
    os.kill(standby := standby_of(rig, server), signal.SIGKILL)
    until(lambda: standby not in rig.children_of(server), "the standby is gone")
    for _ in range(3):
        standby = standby_of(rig, server)
        os.kill(server, signal.SIGKILL)
        server = parent_of(kill_and_await_restart(rig, "n3"))
        assert server == standby
    os.kill(server, signal.SIGSTOP)
    kill_and_await_restart(rig, "n3")
    assert rig.deliver()["nodes"]["n1"]["pid"] == first and parent_of(first) == host
    os.kill(first, signal.SIGSTOP)
    rig.wait_for(lambda status: status["nodes"]["n1"]["state"] == "paused", "the stop is noticed")
    os.kill(first, signal.SIGCONT)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["node_crashes"] == 4
    rig.expect_no_processes()


def test_both_fork_servers_may_die_at_once(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    server = parent_of(rig.deliver()["nodes"]["n1"]["pid"])
    host = parent_of(server)
    for name in ("clover", "n3"):
        standby = standby_of(rig, server)
        os.kill(host, signal.SIGSTOP)
        for pid in (server, standby, appender_of(rig)):
            os.kill(pid, signal.SIGKILL)
        os.kill(host, signal.SIGCONT)
        server = parent_of(kill_and_await_restart(rig, name))
        rig.deliver()
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    rig.expect_no_processes()


def test_no_stopped_process_outlives_its_host_whoever_its_parent_is(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    host = parent_of(parent_of(server := parent_of(rig.deliver()["nodes"]["n1"]["pid"])))
    os.kill(server, signal.SIGKILL)
    kill_and_await_restart(rig, "n3")
    os.kill(host, signal.SIGSTOP)
    rig.signal_all(signal.SIGSTOP)
    os.kill(host, signal.SIGKILL)
    rig.expect_no_processes()


def test_a_fault_that_is_in_the_log_is_not_carried_out_after_a_resume(rig):
    """The last of them is logged and no more, as if the host had died just then."""
    fault = '{at_ms = 0, do = "wipe", nodes = ["clover"], when = "mid_step", nth = 50, for_ms = 5}'
    rig.do("up", "--out", rig.out, *FOREVER, "--set", f"fault=[{fault}, {fault.replace('50', '1000000000')}]")
    folder = RunFolder(rig.out)
    until(lambda: len(folder.faults()) == 2, "the wipe is over")
    rig.deliver()
    rig.do("down", rig.out)
    site, now = folder.faults()[0].nodes, folder.facts().end
    with folder.fault_log(0).open("a") as log:
        print(json.dumps({"time": now, "fault": 1, "do": "wipe", "undone": False, "nodes": site}), file=log)
    rig.do("up", "--out", rig.out)
    rig.deliver(50)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert [(e.fault, e.undone) for e in folder.faults()] == [(0, False), (0, True), (1, False), (1, True)]


def test_overlapping_when_faults_each_fire_as_in_sim(rig):
    moments = ('"mid_step", nth = 1000000000', '"mid_step", nth = 20', '"between_commits"')
    faults = ", ".join(
        f'{{at_ms = 100, do = "kill", nodes = ["n3"], for_ms = 5, when = {m}}}' for m in moments
    )
    for engine in ("sim", "run"):
        out = rig.path / engine
        rig.do(engine, "--out", out, "--set", "duration_ms=1000", "--set", f"fault=[{faults}]")
        assert sorted(event.fault for event in RunFolder(out).faults() if not event.undone) == [1, 2]
