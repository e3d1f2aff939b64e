"""A cluster outlives an upgrade of its package and the end of a login, or else it stops in order."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.heirs import goes_on_without_the_last, start
from rigs.cluster.rig import FOREVER, until

import swapchain
from swapchain.checkpoints.folder import _source
from swapchain.cluster.access import Access, ChangeAccess
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.map import Map

BROKEN = "raise SystemExit('this is the next release')\n"


@pytest.fixture
def installed(tmp_path):
    """A package of its own, and a folder for temporary files."""
    package = tmp_path / "site" / "swapchain"
    shutil.copytree(swapchain.__path__[0], package, ignore=shutil.ignore_patterns("*.pyc.*"))
    (tmp_path / "tmp").mkdir()
    return package, {"PYTHONPATH": str(package.parent), "TMPDIR": str(tmp_path / "tmp")}


def upgrade(package):
    """No module of the next release can run beside those of the last."""
    for file in package.glob("**/*.so"):
        file.unlink()
    for file in package.glob("**/*.py"):
        file.write_text(BROKEN)


def test_hosts_take_over_and_audit_with_the_code_that_they_began_with(rig, installed):
    package, environment = installed
    usual, rig.environment = rig.environment, rig.environment | environment
    start(fleet := Fleet(rig))
    rig.environment = usual
    upgrade(package)
    rig.kill_all(SLURM_PROCID="2")
    goes_on_without_the_last(fleet)
    rig.do("down", fleet.folder(0), status=None)
    summary = rig.summary(fleet.folder(0))
    assert summary["delivered"] and not any(summary["violations"].values()) and not summary["node_errors"]


def test_a_launched_host_audits_with_the_code_that_it_began_with(rig, installed):
    package, environment = installed
    rig.finish(rig.start("up", *FOREVER, "--out", rig.out, **environment), 0)
    upgrade(package)
    assert "all five promises held" in rig.do("down", rig.out)


# It says what it has of the package, first itself and then in a new Python, once it is told to.
LOOKS_LATE = """
import subprocess, sys
from swapchain.running_copy import run_from_a_copy
run_from_a_copy()
print("copied", flush=True)
input()
look = '''
import pkgutil
from swapchain.checkpoints.folder import _source
from swapchain.cluster.shard import kinds
print(_source().hex(), len(pkgutil.get_data("swapchain.report", "templates/report.html")), flush=True)
'''
exec(look)
subprocess.run([sys.executable, "-P", "-c", look], check=True)
"""


def test_a_copy_needs_no_file_that_a_cleaner_or_anybody_else_could_reach(installed, tmp_path):
    package, environment = installed
    environment = os.environ | environment | {"HOME": str(tmp_path / "tmp")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": environment}
    with subprocess.Popen([sys.executable, "-P", "-c", LOOKS_LATE], **pipes) as process:
        assert process.stdout.readline() == "copied\n"
        upgrade(package)
        shutil.rmtree(package / "report")
        shutil.rmtree(tmp_path / "tmp")
        seen = process.communicate("\n")[0].splitlines()
    page = Path(swapchain.__path__[0], "report", "templates", "report.html")
    assert seen == [f"{_source().hex()} {page.stat().st_size}"] * 2


@pytest.mark.parametrize(
    ("machines", "mode"), [(1, []), (1, ["--up"]), (2, []), (2, ["--up"])], ids=["run", "up", "runs", "ups"]
)
def test_the_signals_that_end_a_login_stop_hosts_in_order(rig, machines, mode):
    fleet = Fleet(rig, machines)
    hosts = [fleet.start(rank, *mode, "--wait", "240", *FOREVER) for rank in range(machines)]
    for host in hosts:
        until(lambda host=host: "is running" in host.stdout.readline(), "it has said so")
    for number in signal.SIGTERM, signal.SIGHUP:
        rig.signal_all(number)
    for rank, host in enumerate(hosts):
        rig.finish(host, None)
        summary = rig.summary(fleet.folder(rank))
        assert host.returncode >= 0 and summary["interrupted"] and not summary["node_crashes"]


def test_a_hang_up_makes_sim_save_a_checkpoint(rig):
    sim = rig.start("sim", *FOREVER, "--out", rig.out, "--checkpoint-s", "1000")
    until(lambda: "simulated" in sim.stdout.readline(), "it has got going")
    sim.send_signal(signal.SIGHUP)
    rig.finish(sim, None)
    assert (rig.out / "checkpoints" / "kept").exists()


# Answers as systemd does where it kills at logout, and notes each process that it is asked to move.
BUSCTL = """#!/bin/sh
case "$*" in
*KillUserProcesses*) printf '{"type":"b","data":true}\\n{"type":"as","data":[]}\\n{"type":"as","data":["x"]}\\n';;
*Linger) echo "{\\"type\\":\\"b\\",\\"data\\":$LINGERS}";;
*StartTransientUnit*) echo "$*" >> "$0.moved"; echo '{"type":"o","data":["/job/1"]}';;
esac
"""


def test_where_a_logout_kills_up_moves_its_hosts_out_of_the_login_or_refuses(rig):
    (rig.path / "cgroup").write_text("0::/user.slice/user-1000.slice/session-7.scope\n")
    rig.run_first(
        "import pathlib\nfrom swapchain import logout\n"
        f"logout._CONTROL_GROUPS = pathlib.Path({str(rig.path / 'cgroup')!r})"
    )
    (busctl := rig.path / "busctl").write_text(BUSCTL)
    busctl.chmod(0o755)
    rig.environment["PATH"] = f"{rig.path}:{os.environ['PATH']}"
    rig.write_hosts(2)
    (rig.path / "ssh").write_text('for last; do :; done\nexec sh -c "$last"\n')
    up = "up", *FOREVER, "--hosts", "hosts", "--ssh", "sh ssh", "--out"
    assert "loginctl enable-linger" in rig.finish(rig.start(*up, "refused", LINGERS="false"), 2)
    rig.expect_no_processes()
    (rig.path / "busctl.moved").unlink()
    rig.finish(rig.start(*up, rig.out, LINGERS="true"), 0)
    moved = [line.split()[-2] for line in (rig.path / "busctl.moved").read_text().splitlines()]
    modules = sorted(Path("/proc", pid, "cmdline").read_text().split("\0")[3] for pid in moved)
    assert modules == ["swapchain.cluster", "swapchain.cluster", "swapchain.cluster.control.tunnel"]
    rig.do("down", rig.out, "--now", status=None)


@pytest.mark.parametrize("version", ["0.5.0", swapchain.__version__])
def test_down_says_what_to_do_if_older_hosts_crash_in_the_audit_and_hides_no_crash_of_its_own(rig, version):
    rig.run_first(
        "import sys\n"
        "if 'swapchain.cluster.shard' in sys.orig_argv:\n"
        "    sys.modules['swapchain.cluster.audit.final'] = None\n"
    )
    rig.do("up", *FOREVER, "--out", rig.out)
    header = rig.out / "run.json"
    header.write_text(header.read_text().replace(swapchain.__version__, version))
    said = rig.do("down", rig.out, "--now", status=3)
    is_older = version != swapchain.__version__
    assert ("Traceback" in said, "package is upgraded" in said) == (not is_older, is_older)
    assert "swapchain check" in said


def test_a_change_of_tokens_is_answered_with_a_map_as_by_older_hosts(rig):
    """So a token can still be revoked after the package has been upgraded under such hosts."""
    rig.do("up", *FOREVER, "--out", rig.out)
    assert ControlClient(rig.out).ask(0, ChangeAccess(Access()), Map).council
