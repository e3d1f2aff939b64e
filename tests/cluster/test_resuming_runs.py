"""A `run` that is killed or stopped, and goes on from a checkpoint, is the same run."""

import shutil
import signal
from random import Random
from time import sleep

import pytest
from rigs.cluster.rig import AMNESIA, assert_clean, until
from rigs.cluster.same_runs import OFTEN, kept, traces

from swapchain.checkpoints.folder import Checkpoints
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log

CIRCUITS = ("--set", "protocol.scheduler=greedy", "--set", "hardware.swap_success=0.7")


def assert_same(rig, path, other):
    ours, theirs = traces(path), traces(other)
    assert ours.keys() == theirs.keys() and [name for name in ours if ours[name] != theirs[name]] == []
    summary, expected = rig.summary(path), rig.summary(other)
    assert_clean(summary)
    assert summary["rates_trusted"] and not summary["node_crashes"] and not summary["interrupted"]
    for key in ("delivered", "wait_ms", "faults_fired", "refusal_notes", "messages_per_request"):
        assert summary[key] == expected[key]
    assert not (path / "checkpoints").exists()


def test_every_process_killed_at_random_moments(rig):
    """The second checkpoint that is resumed from has a paused site and a dead one."""
    rig.do("run", *AMNESIA, "--checkpoint-s", "0", "--out", "unbroken")
    rng = Random(1)
    rig.hold_at(8000)
    for attempt, time in enumerate((1_000_000, 3_600_000, 5_400_000)):
        start = ("--resume", rig.out) if attempt else (*AMNESIA, "--out", rig.out)
        run = rig.start("run", *start, *OFTEN, "--speed", "0.5")
        until(lambda time=time, run=run: kept(rig.out) > time or run.poll() is not None, "it gets there")
        sleep(rng.random() * 0.3)
        rig.kill_all()
        assert "No checkpoint" not in (rig.out / "host.log").read_text()
    rig.release()
    assert "Going on from the checkpoint" in rig.do("run", "--resume", rig.out, *OFTEN)
    assert_same(rig, rig.out, rig.path / "unbroken")
    assert "only audited" in rig.do("run", "--resume", rig.out)


@pytest.mark.parametrize("for_ms", [0.2, 1.5])
def test_a_node_that_is_back_within_a_links_delay_gives_sims_traces_and_messages(rig, for_ms):
    faults = ", ".join(
        f'{{at_ms={100 * n}, do="kill", nodes=["n{n % 5 + 1}"], when="mid_step", nth=9, for_ms={for_ms}}}'
        for n in range(1, 9)
    )
    settings = "duration_ms=1000", "channel.loss=0.02", f"fault=[{faults}]"
    for engine in ("sim", "run"):
        rig.do(engine, "demo", *(f"--set={setting}" for setting in settings), "--out", engine)
    assert_same(rig, rig.path / "run", rig.path / "sim")
    assert len(RunFolder(rig.path / "run").faults()) == 16


def test_sigterm_to_all_processes_logs_no_crash_and_can_be_resumed(rig):
    rig.do("sim", *CIRCUITS, "--out", "sim")
    rig.hold_at(2300)
    run = rig.start("run", *CIRCUITS, "--out", rig.out, "--speed", "0.2")
    rig.first_delivery()
    rig.signal_all(signal.SIGTERM)
    assert f"To go on: swapchain run --resume {rig.out}" in rig.finish(run, None)
    summary = rig.summary()
    assert summary["interrupted"] and not summary["node_crashes"] and not summary["real_faults"]
    assert kept(rig.out) and not (rig.out / "host.log").read_text()
    rig.expect_no_processes()
    rig.release()
    rig.do("run", "--resume", rig.out)
    assert_same(rig, rig.out, rig.path / "sim")


def test_emptied_notes_of_the_last_writes_change_nothing(rig):
    rig.do("sim", "--out", "sim")
    rig.hold_at(600)
    run = rig.start("run", "--out", rig.out)
    rig.first_delivery()
    assert [note.write_bytes(b"") for note in rig.out.glob("traces/*.written")]
    rig.release()
    rig.finish(run)
    assert_same(rig, rig.out, rig.path / "sim")


def test_a_run_that_is_killed_before_its_first_checkpoint_starts_again(rig):
    rig.do("sim", "--out", "sim")
    rig.hold_at(2300)
    rig.start("run", "--out", rig.out, "--speed", "0.2", "--checkpoint-s", "1000")
    rig.first_delivery()
    rig.kill_all()
    rig.release()
    assert "starts again" in rig.do("run", "--resume", rig.out)
    assert_same(rig, rig.out, rig.path / "sim")


def test_nodes_that_are_paused_or_dead_at_the_checkpoint_stay_so(rig):
    faults = '[{at_ms=20, do="pause", nodes=["n3", "aspen"], for_ms=2000}, '
    faults += '{at_ms=30, do="wipe", nodes=["clover"], for_ms=2000}]'
    rig.do("run", "--set", f"fault={faults}", "--out", "unbroken")
    rig.hold_at(1300)
    rig.start("run", "--set", f"fault={faults}", "--out", rig.out, *OFTEN, "--speed", "0.1")
    for _ in range(2):
        before = max(kept(rig.out), 100_000)
        until(lambda before=before: kept(rig.out) > before, "there is a checkpoint")
        rig.kill_all()
        assert kept(rig.out) < 2_000_000
        run = rig.start("run", "--resume", rig.out, *OFTEN, "--speed", "0.1" if before == 100_000 else "auto")
    rig.release()
    rig.finish(run)
    assert_same(rig, rig.out, rig.path / "unbroken")


def test_live_faults_and_heals_are_done_again_at_their_times(rig):
    run = rig.start(
        "run", "--set", "fault=[]", "--set", "duration_ms=6000", "--out", rig.out, "--speed", "0.05"
    )
    rig.first_delivery()
    rig.signal_all(signal.SIGTERM)
    rig.finish(run, None)
    rig.start("run", "--resume", rig.out, "--checkpoint-s", "0", "--speed", "0.05")
    rig.wait_for(lambda status: status["phase"] == "running", "it goes on")
    for fault in (["kill", "n3"], ["heal"], ["partition", "n1"], ["pause", "n2", "--for-ms", "1"], ["heal"]):
        rig.do("fault", rig.out, *fault)
    rig.deliver(5)
    rig.kill_all()
    first = RunFolder(rig.out).faults()
    rig.do("run", "--resume", rig.out)
    assert len(first) == 6 and first[0].time > kept(rig.out) and RunFolder(rig.out).faults() == first
    assert_clean(rig.summary())


def test_a_checkpoint_of_three_hosts_has_what_was_on_its_way_between_them(rig):
    """It goes on as one machine."""
    rig.do("run", *AMNESIA, "--out", "unbroken")
    rig.hold_at(8000)
    rig.write_hosts(3)
    (rig.path / "key").write_text("ab" * 32)
    for rank in range(3):
        rig.start(
            "host",
            *AMNESIA,
            "--hosts",
            "hosts",
            "--key",
            "key",
            "--out",
            "three",
            "--rank",
            rank,
            *OFTEN,
            "--speed",
            "0.5",
        )

    def complete():
        times = [int(file.parent.name) for file in rig.path.glob("three/host-*/checkpoints/*/host-*.json")]
        return max((time for time in times if times.count(time) >= 3 and time > 1_500_000), default=0)

    until(complete, "all have a checkpoint")
    rig.kill_all()
    rig.release()
    own = shutil.ignore_patterns("cluster.json", "placement.json", "reservations*", "live.json")
    for rank in range(3):
        folder = RunFolder(rig.path / "three" / f"host-{rank}")
        write_log.remove(folder.disks, folder.disk)
        shutil.copytree(folder.path, rig.out, ignore=own, dirs_exist_ok=True)
    shutil.copy(rig.path / "unbroken" / "cluster.json", rig.out)
    Checkpoints(RunFolder(rig.out)).keep(complete())
    rig.do("run", "--resume", rig.out)
    assert_same(rig, rig.out, rig.path / "unbroken")


def test_a_run_that_goes_on_after_its_window_keeps_its_speed_and_its_policys_errors(rig):
    (rig.path / "nodes.csv").write_text("name,role\na,endpoint\nq,relay\nr,relay\nb,endpoint\n")
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,q,1,1\nq,r,1,1\nr,b,1,1\n")
    (rig.path / "trace.csv").write_text(
        "at_ms,src,dst\n" + "".join(f"{ms},a,b\n" for ms in range(0, 3000, 50))
    )
    (rig.path / "scenario.toml").write_text(
        'duration_ms = 200\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[load]\ntrace = "trace.csv"\n'
        '[protocol]\npolicy = "own:policy"\n'
    )
    policy = "from swapchain.policies import swap_asap\ndef policy(view):\n    return swap_asap.policy(view)"
    (rig.path / "own.py").write_text(f"{policy} + [None] * (view.hops > 2 and view.random.random() < 0.1)\n")
    rig.do("sim", "scenario.toml", "--out", "sim", status=3)
    rig.hold_at(2300)
    rig.start("run", "scenario.toml", "--out", rig.out, *OFTEN, "--speed", "0.2")
    until(lambda: kept(rig.out) > 400_000, "the window is over")
    rig.kill_all()
    rig.release()
    (rig.path / "own.py").rename(rig.path / "as_it_was")
    (rig.path / "own.py").write_text(policy)
    assert "scenario's own code" in rig.do("run", "--resume", rig.out, status=2)
    (rig.path / "as_it_was").replace(rig.path / "own.py")
    rig.do("run", "--resume", rig.out, status=3)
    assert_same(rig, rig.out, rig.path / "sim")
    assert rig.summary()["policy_errors"] == rig.summary(rig.path / "sim")["policy_errors"] > 0
    assert 0 < rig.summary()["speed"] < 0.21


def test_a_checkpoint_that_cannot_be_written_costs_nothing_else(rig):
    rig.do("sim", "--out", "sim")
    rig.run_first(
        "import errno\nfrom swapchain.checkpoints.folder import Checkpoints\n"
        "def fail(self, time, name, data, write=Checkpoints.write):\n"
        "    if name in ('3.node', 'simulation'): raise OSError(errno.ENOSPC, 'full')\n"
        "    return write(self, time, name, data)\n"
        "Checkpoints.write = fail\n"
        # A `sim` that ends kills its saver, which on a busy machine may not have got as far as failing.
        "from swapchain.sim.checkpoints import SimCheckpoints as Sim\n"
        "Sim.reap_copy = lambda self, wait, reap=Sim.reap_copy: reap(self, True)\n"
    )
    assert "No checkpoint was saved: the disk is full" in rig.do(
        "sim", "--out", "full", "--checkpoint-s", "0.01"
    )
    rig.hold_at(2300)
    run, log = rig.start("run", "--out", rig.out, *OFTEN, "--speed", "2"), rig.out / "host.log"
    until(
        lambda: log.exists() and "No checkpoint was saved: the disk is full" in log.read_text(), "it says so"
    )
    rig.release()
    rig.finish(run)
    for path in (rig.out, rig.path / "full"):
        assert_same(rig, path, rig.path / "sim")
