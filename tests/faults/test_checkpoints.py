"""A `sim` that is killed, and goes on from a checkpoint, is the same run."""

import os
import pickle
import signal
import subprocess
import sys
from random import Random
from time import sleep

import pytest
from librt.vecs import vec
from mypy_extensions import i64
from rigs.cluster.rig import SWAPCHAIN, until
from rigs.faults.checkpoints import assert_same, contents, stop_at, swapchain

from swapchain.audit.check import audit_tables
from swapchain.audit.saved import conclude
from swapchain.checkpoints import objects
from swapchain.checkpoints.folder import Checkpoints
from swapchain.explore.random_cases import draw_case
from swapchain.formats.folder import RunFolder
from swapchain.hardware.trace import Trace
from swapchain.runtime.callback_timer import CallbackTimer
from swapchain.runtime.event_queue import EventQueue
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import resume, simulate

ROUGH = ("amnesia", "--set", "hardware.swap_success=0.6", "--set", "protocol.scheduler=greedy")


def start(*arguments):
    command = [*SWAPCHAIN, *map(str, arguments)]
    return subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
    )


# The command, which kills all its processes at a simulated time, once it has saved one more checkpoint.
KILLED_AT = """
import os, signal, time
from pathlib import Path
from swapchain.checkpoints.folder import Checkpoints
from swapchain.cli import main, progress
from swapchain.formats.folder import RunFolder

kept = Checkpoints(RunFolder(Path({out!r}))).kept
before = kept()

def show(line, now, text):
    while now > {time}:
        if kept() > before:
            os.killpg(0, signal.SIGKILL)
        time.sleep(0.01)

progress.ProgressLine.show = show
main.main()
"""


def test_killed_at_random_moments_with_circuits_loss_and_faults(tmp_path):
    unbroken, out, rng = start("sim", *ROUGH, "--out", tmp_path / "unbroken"), tmp_path / "out", Random(1)
    checkpoints = Checkpoints(RunFolder(out))
    for attempt in range(4):
        code = KILLED_AT.format(out=str(out), time=2_000_000 * attempt + rng.randrange(1_000_000, 2_000_000))
        where = ("--resume", out) if attempt else (*ROUGH, "--out", out)
        command = [sys.executable, "-c", code, "sim", *where, "--checkpoint-s", "0.001"]
        killed = subprocess.run(command, capture_output=True, start_new_session=True, timeout=600)
        assert killed.returncode == -signal.SIGKILL and b"No checkpoint" not in killed.stderr, killed.stderr
    assert "Going on from the checkpoint at" in swapchain("sim", "--resume", out)
    assert "all five promises held" in unbroken.communicate()[0]
    assert_same(out, tmp_path / "unbroken")
    assert not checkpoints.path.exists() and RunFolder(out).facts().recoveries == 4


@pytest.mark.parametrize("seed", range(40))
def test_a_drawn_case_is_the_same_if_it_is_stopped_twice(seed, tmp_path, capfd):
    scenario = draw_case(seed).scenario
    end = simulate(scenario, tmp_path / "unbroken").facts().end
    first, second = sorted(Random(seed).randrange(end) for _ in range(2))
    folder = simulate(scenario, tmp_path / "out", stop_at(first), None)
    assert folder.facts().interrupted and Checkpoints(folder).kept() >= first, capfd.readouterr().err
    resume(folder, stop_at(second))
    resume(folder)
    assert_same(folder.path, tmp_path / "unbroken")


def test_what_came_after_the_checkpoint_is_cut_off(tmp_path):
    """Wipes and rollbacks among it. The folder has also been moved."""
    scenario = load_scenario("amnesia", ["duration_ms=3000", "warmup_ms=0"])
    folder = simulate(scenario, tmp_path / "out", stop_at(1_000_000), None)
    kept = Checkpoints(folder).kept()
    resume(folder, stop_at(2_900_000), 0)
    assert Checkpoints(folder).kept() == kept < 1_200_000 and folder.facts().end >= 2_900_000
    resume(RunFolder(folder.path.rename(tmp_path / "moved")))
    assert_same(tmp_path / "moved", simulate(scenario, tmp_path / "unbroken").path)


def test_a_run_with_no_checkpoint_starts_again_and_a_finished_one_is_only_audited(tmp_path):
    scenario = load_scenario("amnesia", ["duration_ms=1500", "warmup_ms=0", "fault=[]"])
    folder = simulate(scenario, tmp_path / "out", None, None)
    assert not (folder.path / "checkpoints").exists()
    assert "only audited" in swapchain("sim", "--resume", folder.path)
    (folder.path / "engine.json").unlink()
    assert "starts again" in swapchain("sim", "--resume", folder.path)
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_saves_the_run_and_says_how_to_go_on(tmp_path, number):
    run, out = start("sim", "--set", "duration_ms=1e7", "--out", tmp_path / "out"), tmp_path / "out"
    until(lambda: any(out.glob("traces/*.trace")), "it runs")
    os.killpg(run.pid, number)
    assert f"To go on: swapchain sim --resume {out}" in run.communicate()[0]
    assert Checkpoints(RunFolder(out)).kept() == RunFolder(out).facts().end


@pytest.fixture
def stopped(tmp_path):
    return simulate(load_scenario(None), tmp_path / "out", stop_at(300_000), None)


@pytest.mark.parametrize(
    ("pattern", "change", "why"),
    [
        ("checkpoints/*/simulation", lambda saved: saved[:-9], "has a missing or damaged simulation"),
        (
            "checkpoints/*/host-0.json",
            lambda saved: saved.replace(b'"build":"', b'"build":"0'),
            "another build",
        ),
        ("checkpoints/*/host-0.json", lambda saved: b"", "is damaged"),
        ("traces/0.trace", lambda saved: saved[:32], "needs more of"),
    ],
)
def test_a_checkpoint_that_does_not_fit_is_refused_and_nothing_is_cut(stopped, pattern, change, why):
    (file,) = stopped.path.glob(pattern)
    file.write_bytes(change(file.read_bytes()))
    before = contents(stopped.path)
    assert why in swapchain("sim", "--resume", stopped.path, status=2)
    assert contents(stopped.path) == before
    assert "Traceback" not in swapchain("check", stopped.path, status=None)  # which loads none


def test_a_damaged_ledger_is_named_and_the_run_can_start_again(stopped, tmp_path):
    next(stopped.disks.glob("*.db")).write_bytes(b"rubbish" * 1000)
    assert "is damaged" in swapchain("sim", "--resume", stopped.path, status=2)
    Checkpoints(stopped).remove()
    swapchain("sim", "--resume", stopped.path)
    assert_same(stopped.path, simulate(load_scenario(None), tmp_path / "unbroken").path)


def test_wrong_uses_of_resume_are_named(stopped, tmp_path):
    assert "leave SCENARIO" in swapchain("sim", "line8", "--resume", stopped.path, status=2)
    assert "only that can resume it" in swapchain("run", "--resume", stopped.path, status=2)
    assert "is not a run folder" in swapchain("sim", "--resume", tmp_path, status=2)
    assert "--checkpoint-s" in swapchain("sim", "--checkpoint-s", "-1", status=2)


def test_a_chain_of_any_length_and_a_shared_vec_come_back():
    page = vec[i64]([1, 2, 3, 4])
    queue, timer = EventQueue(), CallbackTimer(EventQueue().cancel)
    for _ in range(10 * sys.getrecursionlimit()):
        timer = CallbackTimer(timer.on_timer)
        queue.add(5, -1, timer)
    loaded, one, other = objects.load(objects.save((queue, Trace(page), Trace(page)), {}), {})
    one.record(7, 8)
    assert other.page[1] == 8 != page[1] and loaded.count() == queue.count()


@pytest.mark.parametrize("stranger", [os.getcwd, Random, RunFolder.create, simulate, Checkpoints])
def test_only_swapchains_own_classes_are_loaded(stranger):
    with pytest.raises(pickle.UnpicklingError):
        objects.load(pickle.dumps(stranger), {})


@pytest.mark.parametrize("checkpoint_s", [0, 0.05])
def test_a_run_that_drops_its_traces_is_resumed_to_the_same_result(tmp_path, monkeypatch, checkpoint_s):
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
    for wait in ("_ROUND_EVERY", "_LOOK_EVERY"):
        monkeypatch.setattr(f"swapchain.audit.schedule.{wait}", 0.02)
    scenario, out = load_scenario(None, ["duration_ms=6000", "hardware.fade_ms=30"]), tmp_path / "out"

    def stop(now, _):
        if now > 3_000_000 and (out / "audit" / "checkpoint").exists():
            raise KeyboardInterrupt
        if now > 3_000_000:  # the run must not end before a checkpoint and a round have had time
            sleep(0.5)

    folder = simulate(scenario, out, stop, checkpoint_s, drop_traces=True)
    assert conclude(folder).interrupted
    resume(folder, None, checkpoint_s, drop_traces=True)
    ours, theirs = (
        audit_tables(folder),
        audit_tables(simulate(scenario, tmp_path / "whole", drop_traces=False)),
    )
    assert ours.summary.held and ours.summary.audited_live_until_ms > 0
    assert (ours.requests.tobytes(), ours.pairs.tobytes()) == (
        theirs.requests.tobytes(),
        theirs.pairs.tobytes(),
    )
