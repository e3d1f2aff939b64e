"""A simulation gives the same results in any number of processes."""

import json
import os
import signal
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace
from rigs.cluster.rig import HANG_TIMEOUT, SWAPCHAIN, until

import swapchain
from swapchain.checkpoints.folder import Checkpoints
from swapchain.errors import BadInput, RunFailed
from swapchain.explore.random_cases import draw_case
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import resume, simulate

OF_THE_MACHINE = ("processes", "speed", "wall_s", "startup_wall_s", "cpu_s", "peak_memory_mb", "recoveries")
FAULTS = (
    '{at_ms=300, do="rollback", nodes=["aspen"], to_ms=100, for_ms=50}',
    '{at_ms=400, do="pause", nodes=["n5"], for_ms=1500}',
    '{at_ms=500, do="kill", nodes=["n3"], for_ms=900}',
    '{at_ms=600, do="kill", nodes=["n1", "s3", "clover"], when="mid_step", nth=900, for_ms=20}',
)


def results(folder):
    facts = json.loads((folder.path / "engine.json").read_text())
    contents = {file.name: file.read_bytes() for file in [*folder.path.glob("traces/*"), folder.fault_log(0)]}
    for file in folder.disks.glob("*.db"):
        with closing(sqlite3.connect(file)) as ledger:  # which names its run
            contents[file.name] = [row for row in ledger.iterdump() if not row.startswith("CREATE VIEW run ")]
    return contents | {key: its for key, its in facts.items() if key not in OF_THE_MACHINE}


def differences(one, other):
    one, other = results(one), results(other)
    return [name for name in one | other if one.get(name) != other.get(name)]


@pytest.mark.parametrize("seed", range(40))
def test_a_drawn_case_with_its_faults(tmp_path, seed):
    scenario = draw_case(seed).scenario
    alone, shared = (simulate(scenario, tmp_path / str(jobs), jobs=jobs) for jobs in (1, 2 + seed % 3))
    # A run with a mistake has failed, and any of the mistakes may be shown.
    assert set(differences(alone, shared)) <= {"first_policy_error"}


@pytest.fixture(scope="module")
def demo(tmp_path_factory):
    scenario = load_scenario("demo", ["duration_ms=3000", f"fault=[{', '.join(FAULTS)}]"])
    return scenario, simulate(scenario, tmp_path_factory.mktemp("alone") / "out", jobs=1)


@pytest.mark.parametrize("jobs", [2, 5, 1000])
def test_the_nodes_are_really_shared_out(tmp_path, demo, jobs):
    shared = simulate(demo[0], tmp_path, jobs=jobs)
    assert min(jobs, 5) < shared.facts().processes <= jobs + 1
    assert differences(demo[1], shared) == [] and len(shared.faults()) == 12


@pytest.mark.parametrize("back_ms", [0, 0.4])
def test_links_with_no_delay(tmp_path, demo, back_ms):
    links = [
        link if number % 4 else replace(link, delay_ab_ms=0, delay_ba_ms=back_ms)
        for number, link in enumerate(demo[0].links)
    ]
    scenario = replace(demo[0], links=tuple(links), duration_ms=1000)
    alone, shared = (simulate(scenario, tmp_path / str(jobs), jobs=jobs) for jobs in (1, 3))
    assert shared.facts().processes == 4 and differences(alone, shared) == []


def test_an_own_policy(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    settings = {"duration_ms": 1000, "protocol.policy": "cut_by_level:policy"}
    alone, shared = (swapchain.simulate("demo", settings, jobs=jobs) for jobs in (1, 3))
    assert shared.summary.processes == 4 and shared.summary.delivered > 0
    assert differences(alone.folder, shared.folder) == []


def stop_from(time_ms):
    stopped = []

    def look(now, _):
        if now >= 1000 * time_ms and not stopped:
            stopped.append(os.kill(os.getpid(), signal.SIGINT))

    return look


def test_a_checkpoint_resumes_with_other_jobs(tmp_path, demo):
    folder, times = simulate(demo[0], tmp_path, stop_from(450), 1000, jobs=3), []
    for jobs, time_ms in ((1, 700), (4, 1300), (2, 3001), (3, 1e9)):
        assert folder.facts().interrupted
        times.append(Checkpoints(folder).kept())
        resume(folder, stop_from(time_ms), 1000, jobs=jobs)
    assert 0 < times[0] < times[1] < times[2] < times[3]
    # Each save of a ledger is counted in its file.
    assert [name for name in differences(demo[1], folder) if not name.endswith(".db")] == []
    assert swapchain.Run(folder.path).pairs.equals(swapchain.Run(demo[1].path).pairs)


def test_ctrl_c_without_checkpoints_closes_the_folder(tmp_path, demo):
    summary = swapchain.Run(simulate(demo[0], tmp_path, stop_from(200), jobs=3).path).summary
    assert summary.interrupted and summary.delivered > 0 and not any(summary.findings.values())


def test_the_live_audit_drops_the_workers_traces(tmp_path, demo, monkeypatch):
    monkeypatch.setattr("swapchain.audit.schedule.RoundSchedule.due", lambda _, until: until() > 0)
    run = swapchain.Run(simulate(demo[0], tmp_path, drop_traces=True, jobs=3).path)
    assert run.summary.audited_live_until_ms > 2000 and run.summary.exit_status == 0
    assert run.pairs.equals(swapchain.Run(demo[1].path).pairs)


def test_a_killed_worker_is_named_and_the_run_can_be_resumed(tmp_path, demo):
    others = psutil.Process().children()

    def kill_one(now, _):
        if now > 500_000:
            next(child for child in psutil.Process().children() if child not in others).kill()

    with pytest.raises(RunFailed, match=r"a worker of the simulation was killed.*--resume"):
        simulate(demo[0], tmp_path, kill_one, jobs=3)
    assert psutil.Process().children() == others
    resume(folder := RunFolder(tmp_path), jobs=2)
    assert differences(demo[1], folder) == []


def test_a_worker_s_error_is_the_caller_s(tmp_path, demo):
    def spoil(now, _):
        if (trace := RunFolder(tmp_path).trace(0)).is_file():
            trace.unlink()
            trace.mkdir()

    with pytest.raises(IsADirectoryError, match=str(tmp_path)):
        simulate(demo[0], tmp_path, spoil, jobs=2)


def test_no_worker_outlives_a_killed_command(tmp_path):
    command = [*SWAPCHAIN, "sim", "demo", "--set", "duration_ms=1e7", "--jobs", "3", "--out", tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as run:
        until(lambda: len(psutil.Process(run.pid).children()) == 3, "the workers are there")
        run.kill()
        run.communicate(timeout=HANG_TIMEOUT)  # until all have closed their output


def test_a_small_network_stays_in_one_process_and_a_large_one_does_not(tmp_path):
    small = simulate(load_scenario("demo", ["duration_ms=4000"]), tmp_path / "small", cores=4)
    short = load_scenario("continental", ["duration_ms=60", "warmup_ms=0"])
    large = simulate(short, tmp_path / "large", cores=4)
    assert (small.facts().processes, large.facts().processes) == (1, 5)


@pytest.mark.parametrize("jobs", [0, -1, 2.5, "all"])
def test_bad_jobs_are_refused(jobs):
    with pytest.raises(BadInput, match="jobs must be a whole number"):
        swapchain.simulate(jobs=jobs)
