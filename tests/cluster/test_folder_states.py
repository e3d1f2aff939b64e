"""Each command that starts a run, on a folder in each state: it works, or it is refused and changes no byte."""

import shutil
import signal

import pytest
from rigs.cluster.folders import SHORT, SSH, changed, contents, do_hosts, evidence, machines, start_hosts
from rigs.cluster.rig import assert_clean, until

from swapchain.cluster.host.folders import read_map

SCENARIO = ("demo", *SHORT)
HOST = ("host", "--hosts", "hosts", "--key", "key", "--out", "out", "--rank", "0", "--wait", "5")
LAUNCHED = ("--hosts", "hosts", *SSH)
COMMANDS = {
    "sim": ("sim", *SCENARIO, "--out", "out"),
    "sim --resume": ("sim", "--resume", "out"),
    "run": ("run", *SCENARIO, "--out", "out"),
    "run --hosts": ("run", *SCENARIO, "--out", "out", *LAUNCHED),
    "run --resume": ("run", "--resume", "out", *SSH),
    "run --resume --hosts": ("run", "--resume", "out", *LAUNCHED),
    "up": ("up", *SCENARIO, "--out", "out", *SSH),
    "up --hosts": ("up", *SCENARIO, "--out", "out", *LAUNCHED),
    "host": (*HOST, *SCENARIO),
    "host --resume": (*HOST, "--resume"),
    "host --up": (*HOST, *SCENARIO, "--up"),
}
RESUMING = {"run --resume", "run --resume --hosts", "host --resume"}


def refuses_all_but(rig, allowed):
    before = contents(rig.out)
    for name in sorted(COMMANDS.keys() - allowed):
        command = rig.start(*COMMANDS[name])
        said = rig.finish(command, None)
        assert (name, command.returncode, changed(before, contents(rig.out))) == (name, 2, []), said


def begin(rig, how, *options):
    """Returns the folder that has the first nodes, and the commands."""
    count = len(machines(rig, 1 if how == "one line" else 2))
    if how in ("hosts", "one line"):
        return rig.out / "host-0", start_hosts(rig, count, *SCENARIO, *options)
    command = "up" if "--up" in options else "run"
    words = [*(word for word in options if word != "--up"), *LAUNCHED * (how == "launched")]
    return rig.out / "host-0" if how == "launched" else rig.out, [
        rig.start(command, *SCENARIO, "--out", "out", *words)
    ]


def stop_at_a_checkpoint(rig, how, number):
    rig.hold_at(200)
    first, commands = begin(rig, how, "--checkpoint-s", "0.3")
    until(lambda: read_map(first).kept or (how in ("alone", "one line") and has_kept(first)), "one is kept")
    if number == signal.SIGKILL:
        rig.kill_all()
    for command in commands:
        command.send_signal(number)
    rig.expect_no_processes()
    rig.release()


def has_kept(path):
    return (path / "checkpoints" / "kept").exists()


def test_a_simulation(rig):
    machines(rig, 2)
    rig.do(*COMMANDS["sim"])
    refuses_all_but(rig, {"sim --resume"})


@pytest.mark.parametrize("how", ["alone", "launched", "hosts"])
def test_a_cluster_that_has_served_and_crashed(rig, how):
    first, _ = begin(rig, how, "--up")
    rig.wait_for(lambda status: status["delivered"], "one is delivered", first)
    rig.kill_all()
    allowed = {"alone": {"up"}, "launched": {"up", "up --hosts", "host --up"}, "hosts": {"host --up"}}
    refuses_all_but(rig, allowed[how])


@pytest.mark.parametrize("how", ["alone", "launched", "hosts", "one line"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_run_with_a_checkpoint(rig, how, number):
    rig.do("sim", *SCENARIO, "--out", "sim")
    stop_at_a_checkpoint(rig, how, number)
    by_hand = how in ("hosts", "one line")
    comes_back = {"host"} if number == signal.SIGKILL and how != "alone" else set()
    refuses_all_but(rig, ({"host --resume"} if by_hand else RESUMING) | comes_back)
    if by_hand:
        said = do_hosts(rig, 1 + (how == "hosts"), "--resume")[0]
    else:
        said = rig.do(*COMMANDS["run --resume"]) + "".join(map(str, contents(rig.out, "*/host.log").values()))
    assert "Going on from" in said and "Going on from 0 ms" not in said
    summary = rig.summary(rig.out / "host-0" if by_hand else rig.out)
    assert_clean(summary)
    assert summary["wait_ms"] == rig.summary(rig.path / "sim")["wait_ms"]


@pytest.mark.parametrize(
    ("how", "checkpoint_s"), [("alone", 9), ("launched", 9), ("hosts", 9), ("hosts", 0), ("one line", 9)]
)
def test_a_finished_run_is_only_audited(rig, how, checkpoint_s):
    first, commands = begin(rig, how, "--checkpoint-s", checkpoint_s)
    for command in commands:
        rig.finish(command)
    rig.expect_no_processes()
    allowed = {"alone": {"up", *RESUMING}, "launched": {"up", "up --hosts", "host --up", *RESUMING}}
    refuses_all_but(rig, allowed.get(how, {"host --up", "host --resume"}))
    before, delivered = evidence(rig.out), rig.summary(first)["delivered"]
    times = {file: file.stat().st_mtime_ns for file in rig.out.glob("**/*.trace")}
    for count in (1, 3):
        machines(rig, count)
        do_hosts(rig, count, "--resume")
        if how in allowed:
            rig.do(*COMMANDS["run --resume --hosts"])
        assert changed(before, evidence(rig.out)) == [] and rig.summary(first)["delivered"] == delivered
        assert times == {file: file.stat().st_mtime_ns for file in times}


@pytest.mark.parametrize("checkpoint_s", [9, 0])
@pytest.mark.parametrize("apart", [False, True], ids=["one file system", "several"])
def test_a_finished_run_does_not_pass_without_its_files(rig, apart, checkpoint_s):
    machines(rig, 2)
    do_hosts(rig, 2, *SCENARIO, "--checkpoint-s", checkpoint_s)
    homes = [rig.out, rig.path / "other" if apart else rig.out]
    homes[1].mkdir(exist_ok=True)
    (rig.out / "host-1").rename(homes[1] / "host-1")

    def resume(status):
        words = "host", "--hosts", "hosts", "--key", "key", "--wait", "240", "--resume"
        for host in [rig.start(*words, home, "--rank", rank) for rank, home in enumerate(homes)]:
            rig.finish(host, status)

    shutil.move(homes[1] / "host-1" / "traces", rig.path / "traces")
    resume(1)
    assert rig.summary(rig.out / "host-0")["unchecked"]
    shutil.move(rig.path / "traces", homes[1] / "host-1" / "traces")
    resume(0)


def test_a_machine_that_is_late_for_a_finished_run_is_told_its_result(rig):
    machines(rig, 3)
    do_hosts(rig, 3, *SCENARIO)
    early = start_hosts(rig, 2, "--resume")
    rig.wait_for(lambda status: status["phase"] == "gathering", "the first two wait", rig.out / "host-0")
    late = rig.start("host", "--hosts", "hosts", "--key", "key", "--resume", "out", "--rank", 2)
    for host in (*early, late):
        rig.finish(host)


def test_a_new_run_is_refused_by_machines_that_have_an_earlier_one(rig):
    machines(rig, 2)
    rig.do(*COMMANDS["run --hosts"])
    rig.expect_no_processes()
    theirs = rig.out.rename(rig.path / "theirs")
    before = contents(theirs, "host-*/**/*")
    (rig.path / "ssh").write_text(f"ln -s {theirs}/host-* out/ 2>/dev/null\n{(rig.path / 'ssh').read_text()}")
    assert "holds another run" in rig.do(*COMMANDS["run --hosts"], status=2)
    rig.expect_no_processes()
    assert changed(before, contents(theirs, "host-*/**/*")) == []


def test_check_keeps_the_summary_of_several_machines(rig):
    machines(rig, 2)
    rig.do(*COMMANDS["run --hosts"])
    rig.expect_no_processes()
    before, summaries = rig.summary(), contents(rig.out, "host-*/summary.json")
    rig.do("check", rig.out)
    rig.do("check", rig.out / "host-0", status=1)
    assert changed(summaries, contents(rig.out, "host-*/summary.json")) == []
    shutil.rmtree(rig.out / "host-1")
    rig.do("check", rig.out, status=1)
    shutil.rmtree(rig.out / "host-0")
    assert "holds no traces" in rig.do("check", rig.out, status=2)
    assert_clean(rig.summary())
    assert (rig.summary()["delivered"], rig.summary()["wall_s"]) == (before["delivered"], before["wall_s"])


def test_a_run_that_was_finished_alone_after_all_is_read_from_its_own_files(rig):
    stop_at_a_checkpoint(rig, "alone", signal.SIGKILL)
    rig.hold_at(350)
    start_hosts(rig, 2, "--resume")
    rig.wait_for(lambda status: status["phase"] == "running", "it has moved", rig.out / "host-0")
    rig.kill_all()
    rig.release()
    rig.do(*COMMANDS["run --resume"])
    rig.do("check", rig.out)
