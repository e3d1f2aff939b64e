"""What a run must have on its disk before it lets go of its checkpoints, and what it goes on from."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
import typer
from rigs.cluster.folders import SHORT, do_hosts, machines, start_hosts
from rigs.cluster.recovery import (
    FIGURES,
    SCENARIO,
    Run,
)
from rigs.cluster.rig import EAGER_ROUNDS, FOREVER, assert_clean, some_are_dropped, until

from swapchain.cli.run import conclude

_NOTE_SYNCS = """
import os
from swapchain.formats.folder import RunFolder

def note(line):
    with open({log!r}, "a") as log:
        log.write(line + "\\n")

def fsync(file, fsync=os.fsync):
    size = os.fstat(file).st_size
    fsync(file)
    note(f"{{os.readlink(f'/proc/self/fd/{{file}}')}} {{size}}")

def write_facts(self, facts, write_facts=RunFolder.write_facts):
    note(f"finished {{self.path.resolve()}}")
    write_facts(self, facts)

os.fsync, RunFolder.write_facts = fsync, write_facts
"""


@pytest.mark.parametrize("engine", ["sim", "run", "host"])
def test_a_run_counts_as_finished_only_once_its_files_are_synced(rig, engine):
    rig.run_first(_NOTE_SYNCS.format(log=str(rig.path / "syncs")))
    machines(rig, 2)
    out = rig.path / "new" / "out"
    do_hosts(rig, 2, *SHORT, out=out) if engine == "host" else rig.do(engine, *SHORT, "--out", out)
    lines = (rig.path / "syncs").read_text().splitlines()
    for home in [*out.glob("host-*")] or [out]:
        synced = lines[: lines.index(f"finished {home}")]
        files = [home / "run.json"] * (engine != "host") + [
            home / "scenario.json",
            *home.glob("traces/*.trace"),
        ]
        assert len(files) > 3 and {f"{file} {file.stat().st_size}" for file in files} <= set(synced)
        others = [*home.glob("disks/*.db"), home / "traces", home, out.parent, rig.path]
        assert set(map(str, others)) <= {line.rpartition(" ")[0] for line in synced}


def test_a_run_that_has_dropped_traces_on_one_machine_goes_on_with_several(rig, sim):
    rig.run_first(EAGER_ROUNDS)
    rig.hold_at(2300)
    run = rig.start("run", *SCENARIO, "--drop-traces", "--checkpoint-s", "0.3", "--out", rig.out)
    until(lambda: some_are_dropped(rig.out), "traces are dropped")
    run.terminate()
    rig.finish(run, 1)
    rig.release()
    machines(rig, 3)
    do_hosts(rig, 3, "--resume", "--drop-traces")
    summary, expected = rig.summary(rig.out / "host-0"), rig.summary(sim)
    assert_clean(summary)
    assert [summary[key] for key in FIGURES] == [expected[key] for key in FIGURES]


@pytest.mark.parametrize("hosts", [1, 3])
def test_large_traces_do_not_wait_for_the_next_regular_checkpoint(rig, hosts):
    rig.run_first("from swapchain.audit import schedule\nschedule.MOST_BYTES = 100_000")
    if hosts == 1:
        rig.start("run", *FOREVER, "--checkpoint-s", "1e6", "--out", rig.out)
    else:
        machines(rig, hosts)
        start_hosts(rig, hosts, *FOREVER, "--checkpoint-s", "1e6")
    until(lambda: some_are_dropped(rig.out / "host-0" if hosts > 1 else rig.out), "traces are dropped")


def test_a_machine_with_an_old_copy_of_its_folder_is_resumed_with_the_others(rig, sim):
    run = Run(rig, 3)
    rig.hold_at(600)
    run.begin()
    run.passes(2, 400)
    subprocess.run(["cp", "-a", rig.out, rig.path / "old"], capture_output=True)  # some files go meanwhile
    rig.hold_at(1000)
    run.passes(2, 900)
    rig.kill_all()
    for rank in (1, 2):  # the first still has every part of the checkpoint
        shutil.rmtree(run.folder(rank))
        (rig.path / "old" / f"host-{rank}").rename(run.folder(rank))
    run.begin(options=("--resume",))
    run.finishes_as(sim, 0, 1, 2)


WAKES_A_DAY_LATER = """
import os, time

time.monotonic = lambda usual=time.monotonic: usual() + 86_400 * os.path.exists("suspended")
"""


def test_a_host_does_not_count_a_suspension_as_waiting(rig):
    rig.run_first(WAKES_A_DAY_LATER)
    machines(rig, 2)
    words = "host", *SHORT, "--hosts", "hosts", "--key", "key", "--out", rig.out, "--wait", "240", "--rank"
    first = rig.start(*words, 0)
    rig.wait_for(lambda status: status["waiting_for"], "it waits", rig.out / "host-0")
    (rig.path / "suspended").touch()
    second = rig.start(*words, 1)
    for host in (first, second):
        rig.finish(host)


def test_a_damaged_copy_of_a_checkpoint_gives_way_to_a_good_one(rig, sim):
    run = Run(rig, 2)
    run.begin()
    run.passes(0, 400)
    run.passes(1, 400)
    rig.kill_all()
    for bundle in run.folder(0).glob("copies/*-trace*"):
        damaged = bytearray(bundle.read_bytes())
        damaged[-1] ^= 1
        bundle.write_bytes(damaged)
    assert damaged
    run.begin(options=("--resume",))
    run.finishes_as(sim, 0, 1)


def test_an_error_as_a_run_closes_costs_no_checkpoint(rig):
    rig.do("sim", *SHORT, "--out", "sim")
    rig.hold_at(200)
    run = rig.start("run", *SHORT, "--checkpoint-s", "0.3", "--out", rig.out)
    until((rig.out / "checkpoints" / "kept").exists, "a checkpoint counts")
    (obstacle := rig.out / "host.json.new").mkdir()
    rig.release()
    assert "--resume" in rig.finish(run, 3)
    obstacle.rmdir()
    assert "Going on from the checkpoint" in rig.do("run", "--resume", rig.out)
    assert rig.summary()["wait_ms"] == rig.summary(rig.path / "sim")["wait_ms"]


def test_the_folders_of_a_crashed_cluster_are_audited_side_by_side(rig):
    machines(rig, 2)
    start_hosts(rig, 2, "--up", *FOREVER)
    rig.deliver(50, rig.out / "host-0")
    rig.kill_all()
    said = rig.do("check", rig.out, status=1)
    assert "no violation found" in said and "disk" not in said


@pytest.mark.parametrize(("violations", "status"), [(0, 0), (1, 1)])
def test_down_takes_the_summary_of_an_older_cluster(tmp_path, violations, status):
    summary = json.loads((Path(__file__).parents[1] / "released/format4/up.json").read_text())["summary"]
    summary["violations"]["use"] = violations
    with pytest.raises(typer.Exit) as leaving:
        conclude(tmp_path, json.dumps(summary).encode(), None)
    assert leaving.value.exit_code == status
    assert json.loads((tmp_path / "summary.json").read_text()) == summary
