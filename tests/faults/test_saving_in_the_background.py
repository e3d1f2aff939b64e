"""A `sim` goes on while copies of its processes save a checkpoint, and saves one when its traces call for that."""

import os
import signal
import time

import pytest
from rigs.faults.checkpoints import assert_same, stop_at

from swapchain.checkpoints import objects
from swapchain.checkpoints.folder import Checkpoints
from swapchain.checkpoints.pace import Pace
from swapchain.formats.folder import RunFolder
from swapchain.memory import free_memory
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import resume, simulate

PATIENCE_S = 120


@pytest.fixture(scope="module")
def scenario():
    return load_scenario("demo", ["duration_ms=3000"])


@pytest.fixture(scope="module")
def unbroken(scenario, tmp_path_factory):
    return simulate(scenario, tmp_path_factory.mktemp("unbroken") / "out").path


def kept(out):
    return Checkpoints(RunFolder(out)).kept()


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.mark.parametrize("jobs", [1, 3])
def test_the_run_goes_on_while_it_is_saved_and_the_checkpoint_counts_only_afterwards(
    scenario, unbroken, tmp_path, monkeypatch, jobs
):
    out, go, usual = tmp_path / "out", tmp_path / "go", objects.save
    monkeypatch.setattr(objects, "save", lambda *given: wait_until(go.exists) or usual(*given))

    def stop(now, _):
        if now > 2_000_000:
            assert not kept(out)
            go.touch()
            wait_until(lambda: kept(out))
            raise RuntimeError("the run dies")

    with pytest.raises(RuntimeError, match="the run dies"):
        simulate(scenario, out, stop, checkpoint_s=1e-6, jobs=jobs)
    assert 0 < kept(out) < 2_000_000
    resume(RunFolder(out), jobs=2)
    assert_same(out, unbroken)


def test_a_checkpoint_does_not_count_if_a_copy_is_killed(scenario, unbroken, tmp_path, monkeypatch, capfd):
    """As for want of memory. It has written its file by then."""
    out, usual, said = tmp_path / "out", Checkpoints.write, []

    def write(self, time, name, saved):
        checksum = usual(self, time, name, saved)
        if name == "simulation-2":
            os.kill(os.getpid(), signal.SIGKILL)
        return checksum

    def look(now, _):
        assert not kept(out)
        if now > 1_000_000:
            wait_until(
                lambda: said.append(capfd.readouterr().err) or "has not saved its part" in "".join(said)
            )

    monkeypatch.setattr(Checkpoints, "write", write)
    simulate(scenario, out, look, checkpoint_s=1e-6, jobs=3)
    assert_same(out, unbroken)
    assert not (out / "checkpoints").exists()


def test_without_memory_for_copies_each_process_saves_itself(scenario, unbroken, tmp_path, monkeypatch):
    out, usual, leader = tmp_path / "out", objects.save, os.getpid()

    def save(*given):
        (tmp_path / ("in place" if leader in (os.getpid(), os.getppid()) else "in a copy")).touch()
        return usual(*given)

    monkeypatch.setattr(objects, "save", save)
    monkeypatch.setattr("swapchain.sim.checkpoints.free_memory", lambda: 1 << 20)
    simulate(scenario, out, stop_at(1_500_000), checkpoint_s=1e-6, jobs=3)
    assert [path.name for path in tmp_path.glob("in *")] == ["in place"]
    resume(RunFolder(out))
    assert_same(out, unbroken)


@pytest.mark.parametrize("drop", [None, True], ids=["large traces", "the user's wish"])
def test_a_checkpoint_comes_early_if_traces_are_to_be_dropped(scenario, tmp_path, monkeypatch, drop):
    monkeypatch.setattr("swapchain.audit.schedule._LOOK_EVERY", 0)
    monkeypatch.setattr(f"swapchain.audit.schedule.{'_ROUND_EVERY' if drop else 'MOST_BYTES'}", 0)
    monkeypatch.setattr("swapchain.sim.checkpoints._COST_A_NODE", 1000)  # as if the network were huge
    out, audited = tmp_path / "out", []

    def look(now, _):
        if (out / "checkpoints").exists():
            wait_until(lambda: kept(out))
        audited.append((out / "audit" / "checkpoint").exists())

    simulate(scenario, out, look, checkpoint_s=None, drop_traces=drop)
    assert any(audited)


def test_no_hurry_overrides_the_pause_after_a_failure_or_the_wish_for_no_checkpoints():
    never, failing = Pace(0, 1.0), Pace(1e6, 1.0)
    failing.failed()
    due = failing.due
    for pace in never, failing:
        pace.hurry()
    assert (never.due, failing.due) == (float("inf"), due)


@pytest.mark.parametrize(
    ("group", "files", "free"),
    [
        ("0::/job/step", {"job/memory.max": "5000", "job/memory.stat": "anon 1200\nanon_thp 7"}, 3800),
        ("0::/job", {"job/memory.max": "max", "job/memory.stat": "anon 1200"}, 8192),
        ("3:memory:/job", {"memory/job/memory.limit_in_bytes": "900", "memory/job/memory.stat": "total_rss 100"}, 800),
    ],
)  # fmt: skip
def test_a_batch_jobs_limit_counts_against_the_free_memory(tmp_path, group, files, free):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (files | {"proc/self/cgroup": group, "proc/meminfo": "MemAvailable:  8 kB"}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert free_memory(tmp_path) == free
