"""Disks that fail, file systems that lack something, and machines with very many files open."""

import os
import subprocess

import pytest
from rigs.cluster.bridges import run_hosts
from rigs.cluster.failing_disks import pairs_of, submit
from rigs.cluster.rig import FOREVER, SWAPCHAIN, assert_clean, until
from rigs.cluster.same_runs import assert_same_as_sim

from swapchain.client import Refusal, connect

FAILING_SYNC = """
import errno, os
sync, calls = os.fdatasync, []
def fdatasync(file):
    calls.append(file)
    if {when}:
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    sync(file)
os.fdatasync = fdatasync
"""


def test_a_lasting_write_error_ends_a_run_with_its_name(rig):
    rig.run_first(FAILING_SYNC.format(when="len(calls) > 5"))
    text = rig.do("run", "--out", rig.out, status=3)
    assert "the write log cannot be written: Input/output error" in " ".join(text.split())
    assert "BROKEN" not in text
    assert "Input/output error" in (rig.out / "host.log").read_text()


def test_a_passing_write_error_changes_nothing_in_a_run(rig):
    rig.run_first(FAILING_SYNC.format(when="5 < len(calls) < 15"))
    rig.do("run", "--out", rig.out)
    assert_same_as_sim(rig, "demo")


def test_a_cluster_names_a_write_error_and_loses_nothing(rig):
    broken = rig.path / "broken"
    rig.run_first(FAILING_SYNC.format(when=f"os.path.exists({str(broken)!r})"))
    rig.do("up", "--out", rig.out, "--speed", "auto", *FOREVER)
    with connect(rig.out, "aspen") as site:
        before = pairs_of(site, submit(site, "before", 3))
    broken.touch()
    rig.wait_for(lambda status: "Input/output error" in str(status["disk_errors"]), "status names it")
    since = rig.status()["time_ms"]
    rig.wait_for(lambda status: status["time_ms"] > since + 3000, "the site has tried to write")
    with connect(rig.out, "aspen") as site, pytest.raises(Refusal, match="disk_error"):
        site.submit("beech", "during")
    assert "BROKEN" not in rig.do("down", rig.out, status=3)
    assert "Input/output error" in rig.summary()["node_errors"][0]
    assert not any(rig.summary()["violations"].values())

    broken.unlink()
    until(lambda: not rig.processes(), "the host has ended")
    rig.do("up", "--out", rig.out, "--speed", "auto")
    with connect(rig.out, "aspen") as site:
        assert pairs_of(site, site.ask("beech", "before")) == before
    rig.do("down", rig.out)
    assert_clean(rig.summary())


def run_after(rig, preparation):
    """In namespaces of its own, where it may mount, and then without the right to ignore a file's mode."""
    script = f'{preparation} || exit 77; exec setpriv --bounding-set=-all "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *SWAPCHAIN]
    (rig.path / "place").mkdir()
    done = subprocess.run(
        [*command, "run", "--out", "place/out"],
        cwd=rig.path,
        env=rig.environment,
        capture_output=True,
        text=True,
    )
    os.chmod(rig.path / "place", 0o755)
    if done.returncode == 77 or done.stderr.startswith("unshare:"):
        pytest.skip(f"this machine allows no namespace of a test's own: {done.stderr}")
    assert done.returncode == 0 and "all five promises held" in done.stdout, done.stdout + done.stderr


@pytest.mark.needs("unshare", "setpriv")
def test_a_run_needs_no_fallocate(rig):
    run_after(rig, "mount -t ramfs plain place")


@pytest.mark.needs("unshare", "setpriv")
def test_a_run_folder_may_lie_in_one_that_cannot_be_listed(rig):
    run_after(rig, "mkdir place/out && chmod 111 place")


def test_hosts_work_with_descriptors_that_select_cannot_take(rig):
    """A machine with over a thousand sites has those."""
    rig.run_first(
        "import os, resource\n"
        "most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]\n"
        "resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))\n"
        "kept = [os.open(os.devnull, os.O_RDONLY) for _ in range(1100)]\n"
    )
    run_hosts(rig, 2, "demo")
