"""`swapchain run` on one machine."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from rigs.cluster.rig import AMNESIA, FOREVER, assert_clean, parent_of, until
from rigs.cluster.same_runs import assert_same_as_sim

EXAMPLES = Path(__file__).parents[2] / "examples"
SHORT = ["--set", "duration_ms=600", "--set", "fault=[]"]


def test_the_demo_keeps_its_promises_and_leaves_no_process(rig):
    assert "all five promises held" in rig.do("run", "--out", rig.out)
    summary = rig.summary()
    assert_clean(summary)
    assert (summary["engine"], summary["processes"], summary["faults_fired"]) == ("run", 20, 1)
    assert summary["cpu_s"] > 0 and summary["peak_memory_mb"] > 20
    assert rig.processes() == []
    assert "all five promises held" in rig.do("check", rig.out)


def test_a_run_works_under_a_parent_that_ignores_sigchld(rig):
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        launcher = rig.start("run", "--out", rig.out, *SHORT)
    finally:
        signal.signal(signal.SIGCHLD, before)
    assert "all five promises held" in rig.finish(launcher)


def test_a_given_speed_is_the_speed_that_is_measured(rig):
    launcher = rig.start("run", "--out", rig.out, "--speed", "0.125", *FOREVER)
    rig.wait_for(lambda status: status["time_ms"] > 600, "the window has been open for a while")
    rig.expect_speed(0.125)
    rig.do("down", rig.out)
    rig.finish(launcher)
    rig.assert_measured_speed(0.125)


def test_crash8_strands_sixteen_endpoints(rig):
    rig.do("run", "crash8", "--out", rig.out, "--set", "duration_ms=1100")
    assert_clean(rig.summary())
    assert rig.summary()["peak_stranded_endpoints"] == 16


def test_amnesia_loses_nothing(rig):
    rig.do("run", "amnesia", "--out", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["faults_fired"] == 9


@pytest.mark.parametrize("scenario", [["demo"], AMNESIA, ["crash8"]], ids=lambda text: text[0])
def test_real_processes_do_exactly_what_sim_does_also_under_faults(rig, scenario):
    rig.do("run", *scenario, "--out", rig.out)
    assert_same_as_sim(rig, *scenario)


def test_real_processes_repair_loss_exactly_as_sim_does(rig):
    noise = ["--set=channel.loss=0.02", "--set=channel.duplicate=0.02", "--set=channel.jitter_ms=0.2"]
    rig.do("run", *noise, "--out", rig.out)
    assert_same_as_sim(rig, *noise)


@pytest.mark.parametrize("scheduler", ["auto", "greedy"])
def test_real_processes_run_circuits_exactly_as_sim_does(rig, scheduler):
    keys = (
        f"protocol.scheduler={scheduler}",
        "hardware.swap_success=0.5",
        "channel.loss=0.01",
        "duration_ms=600",
    )
    arguments = ["line8", "--set=warmup_ms=0", *(f"--set={key}" for key in keys)]
    rig.do("run", *arguments, "--out", rig.out)
    assert_same_as_sim(rig, *arguments)


def test_real_processes_have_the_same_arrivals_as_sim_through_a_crash_of_their_site(rig, tmp_path):
    demand = tmp_path / "rates.csv"
    demand.write_text("src,dst,rate_per_s,start_ms\nwest,east,200,\neast,west,100,150\n")
    keys = (
        f"load.demand={demand}", "warmup_ms=0", "duration_ms=500",
        'fault=[{at_ms = 200, do = "kill", nodes = ["west"], for_ms = 50}]',
    )  # fmt: skip
    arguments = ["line8", *(f"--set={key}" for key in keys)]
    rig.do("run", *arguments, "--out", rig.out)
    assert rig.summary()["delivered"] > 100
    assert_same_as_sim(rig, *arguments)


def test_real_processes_purify_exactly_as_sim_does(rig):
    keys = (
        "warmup_ms=0", "duration_ms=300", "load.min_fidelity=0.8", "channel.loss=0.01",
        'fault=[{at_ms = 200, do = "kill", nodes = ["r04"], for_ms = 20}]',
    )  # fmt: skip
    arguments = [
        EXAMPLES / "purification" / "line12.toml",
        "--set=load.pairs=5",
        *(f"--set={key}" for key in keys),
    ]
    rig.do("run", *arguments, "--out", rig.out)
    assert rig.summary()["pairs_delivered"] >= 20
    assert_same_as_sim(rig, *arguments)


def test_a_speed_far_beyond_the_machine_changes_nothing(rig):
    rig.do("run", "crowd300", "--out", rig.out, "--speed", "3000")
    assert_clean(rig.summary())
    assert rig.summary()["late_share"] == 0 and rig.summary()["speed"] < 3000
    assert_same_as_sim(rig, "crowd300")


def test_cpu_hogs_change_nothing(rig):
    launcher = rig.start("run", "--out", rig.out, "--speed", "1", "--set", "duration_ms=2000")
    core = {min(os.sched_getaffinity(0))}
    hogs = [
        subprocess.Popen([sys.executable, "-c", "while True: pass"], env=rig.environment) for _ in range(3)
    ]
    while launcher.poll() is None:
        for pid in rig.processes():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(pid, core)
        with suppress(subprocess.TimeoutExpired):
            launcher.wait(0.3)
    for hog in hogs:
        hog.kill()
        hog.wait()
    rig.finish(launcher)
    assert_clean(rig.summary())
    assert_same_as_sim(rig, "--set", "duration_ms=2000")


def test_ctrl_c_ends_the_run_and_audits_it(rig):
    launcher = rig.start("run", "--out", rig.out, *FOREVER)
    rig.deliver()
    launcher.send_signal(signal.SIGINT)
    assert "stopped before it had drained" in rig.finish(launcher, 1)
    assert rig.summary()["interrupted"] and rig.summary()["delivered"] >= 20
    rig.expect_no_processes()


def test_the_run_finishes_without_its_launcher(rig):
    rig.hold_at(0)
    launcher = rig.start("run", "--out", rig.out, *SHORT)
    until((rig.out / "cluster.json").exists, "the host has started")
    launcher.kill()
    launcher.wait()
    assert not (rig.out / "summary.json").exists()
    rig.release()
    rig.expect_no_processes()
    assert_clean(rig.summary())


def test_no_node_outlives_its_host_even_if_paused(rig):
    launcher = rig.start("run", "--out", rig.out, *FOREVER)
    rig.deliver()
    rig.do("fault", rig.out, "pause", "n3")
    os.kill(parent_of(parent_of(rig.status()["nodes"]["n3"]["pid"])), signal.SIGKILL)
    rig.finish(launcher, 3)
    rig.expect_no_processes()


@pytest.mark.parametrize("speed", ["0", "-1", "fast", "nan", "inf"])
def test_a_bad_speed_starts_nothing(rig, speed):
    assert "--speed" in rig.do("run", "--out", rig.out, "--speed", speed, status=2)
    assert not rig.out.exists()


@pytest.mark.parametrize("engine", ["run", "sim"])
def test_another_run_is_never_overwritten(rig, engine):
    rig.do(engine, "--out", rig.out, *SHORT)
    before = rig.summary()
    for command in ("run", "sim"):
        assert "never overwritten" in rig.do(command, "--out", rig.out, status=2)
    assert rig.summary() == before
