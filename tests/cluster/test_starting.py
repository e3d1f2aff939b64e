"""Starting where things are not as on the developer's machine: ranks, logins, paths and limits."""

import os
import re
import signal
import subprocess
import sys

import pytest
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, SWAPCHAIN, assert_clean
from rigs.patches import write_patch

from swapchain.client import connect
from swapchain.cluster.config import Machine
from swapchain.cluster.host_command import early_host
from swapchain.cluster.hosts_file import find_rank
from swapchain.errors import BadInput

SHORT = ["--set", "duration_ms=500", "--set", "fault=[]"]


@pytest.mark.parametrize("variable", ["OMPI_COMM_WORLD_RANK", "PMIX_RANK", "PMI_RANK"])
def test_mpirun_inside_a_slurm_job_gives_each_host_its_own_rank(monkeypatch, variable):
    machines = tuple(Machine(name, 7400) for name in "abc")
    monkeypatch.setattr(os, "environ", {"SLURM_PROCID": "0", variable: "2"})
    assert (find_rank(None, machines), find_rank(1, machines)) == (2, 1)


def stand_in_for_ssh(rig, login):
    """Options for two machines, whose logins run some shell commands and then the launcher's."""
    script = rig.path / "login"
    script.write_text(f'{login}\nfor command; do :; done\nexec 3<&0\nsh -c "$command" <&3 3<&- &\nwait $!\n')
    rig.write_hosts(2)
    return "--hosts", "hosts", "--ssh", f"sh {script}", "--out", rig.out


def test_a_greeting_with_no_newline_does_not_hide_a_host(rig):
    options = stand_in_for_ssh(rig, r"printf 'Welcome {to} the lab\033[0m'; printf ' \377' >&2")
    launcher = rig.start("run", *options, *FOREVER, "--speed", "0.1")
    assert "s simulated" in launcher.stdout.readline()  # it shows progress only of hosts that have shown up


def test_a_greeting_with_no_newline_does_not_hide_a_hosts_complaint(rig):
    options = stand_in_for_ssh(rig, "printf Welcome")
    rig.do("run", *options, *SHORT)
    # The file goes only at the login, or the launcher would see that itself.
    stand_in_for_ssh(rig, f"printf Welcome; rm -f '{rig.out}/host-1/cluster.json'")
    assert "cluster.json: is missing" in rig.do("up", *options, status=2)


@pytest.mark.parametrize("home", ["~", "$HOME"])
def test_python_may_be_in_the_other_machines_home(rig, home):
    python = rig.path / "far home" / "my env" / "python"
    python.parent.mkdir(parents=True)
    python.write_text(f'#!/bin/sh\nexec "{sys.executable}" "$@"\n')
    python.chmod(0o755)
    options = stand_in_for_ssh(rig, f"export HOME='{rig.path}/far home'")
    hosts = rig.path / "hosts"
    hosts.write_text(hosts.read_text().replace("\n", f" 'python={home}/my env/python'\n"))
    rig.do("run", *options, *SHORT)
    assert_clean(rig.summary())


def long_path(rig):
    return rig.path.joinpath(*["a long name?" * 15] * 12)


@pytest.mark.parametrize("command", ["sim", "run"])
def test_a_long_out_works(rig, command):
    rig.do(command, "--out", long_path(rig), *SHORT)
    assert_clean(rig.summary(long_path(rig)))
    rig.do("check", long_path(rig))


def test_a_long_out_works_for_clients_and_mirrors(rig):
    rig.out = long_path(rig)
    rig.do("up", *stand_in_for_ssh(rig, ""), *FOREVER)
    with connect(rig.out, "aspen") as site:
        assert list(site.follow(site.submit("beech", kind="measure")))[-1].outcome == "delivered"
    rig.do("down", rig.out)
    assert_clean(rig.summary())


def test_a_name_that_no_file_system_takes_is_bad_input(rig):
    text = rig.do("run", "--out", "x" * 300, status=2)
    assert "too long" in text and "Errno" not in text


def test_a_host_that_was_started_early_does_not_outlive_bad_input():
    with pytest.raises(BadInput), early_host(True) as host:
        raise BadInput("no such scenario")
    assert host.returncode == -signal.SIGKILL


def test_an_audit_that_dies_before_its_turn_is_replaced(rig):
    write_patch(
        rig.path,
        "import os\n"
        "from swapchain.cluster.shard.audit_coordinator import AuditCoordinator\n"
        "prepare = AuditCoordinator.prepare\n"
        "def prepare_and_kill(self):\n"
        "    prepare(self)\n"
        "    os.kill(self._loaded.pid, 9)\n"
        "    assert self._loaded.pipe.receive() is None\n"
        "    open('killed', 'x').close()\n"
        "AuditCoordinator.prepare = prepare_and_kill\n",
    )
    rig.finish(rig.start("run", "--out", rig.out, *SHORT, PYTHONPATH=str(rig.path)))
    assert (rig.path / "killed").exists()
    assert_clean(rig.summary())


def run_limited(rig, kind, most, prefix=()):
    limit = ["prlimit", f"--{kind}={most}"]
    command = [*prefix, *limit, *SWAPCHAIN, "run", "--out", rig.out, *SHORT]
    done = subprocess.run(command, capture_output=True, text=True, env=rig.environment, timeout=HANG_TIMEOUT)
    rig.expect_no_processes()
    assert done.returncode == 3 and "Traceback" not in done.stderr, done.stderr
    return done.stderr


@pytest.mark.needs("prlimit")
@pytest.mark.parametrize("most", [8, 14, 20, 30])
def test_a_low_limit_on_open_files_is_named(rig, most):
    assert re.search("ulimit -|Too many open files", run_limited(rig, "nofile", most))


@pytest.mark.needs("prlimit", "setpriv")
@pytest.mark.parametrize("most", [1, 2, 4, 6, 9, 14, 25])
def test_a_low_limit_on_processes_is_named(rig, most):
    # The limit does not bind root, so root takes a user of its own, who may still open root's files.
    user = f"--reuid={2**20 + int(rig.tag[:4], 16)}"
    unbound = ["setpriv", user, "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    assert "ulimit -u" in run_limited(rig, "nproc", most, unbound if os.geteuid() == 0 else ())
