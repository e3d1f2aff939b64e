"""The write log under a cluster that is up, with real signals."""

import json
import os
import signal
from contextlib import closing

from rigs.cluster.rig import FOREVER, appender_of, assert_clean, is_worker, parent_of, until

from swapchain.formats.folder import FORMAT, RunFolder
from swapchain.storage.store import Store
from swapchain.storage.write_log import LogReader


def mover_of(rig):
    """Of the fork server's children, it is the one that is neither a node, the appender nor the standby."""
    appender = appender_of(rig)
    others = {appender, *(node["pid"] for node in rig.status()["nodes"].values())}

    def find():
        children = set(rig.children_of(parent_of(appender))) - others
        return [pid for pid in children if is_worker(pid)]

    return until(find, "the mover runs")[0]


def moved(rig):
    with closing(Store(RunFolder(rig.out).disk(0), read_only=True)) as store:
        return store.last()[0]


def test_the_appender_and_the_mover_may_be_killed_or_stopped(rig):
    rig.do("up", "--out", rig.out, "--speed", "auto", *FOREVER)
    for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL):
        os.kill(appender_of(rig), number)
        rig.deliver()
        os.kill(mover_of(rig), number)
        rig.do("fault", rig.out, "wipe", "clover", "--for-ms", "10")
        before = moved(rig)
        until(lambda before=before: moved(rig) > before, "another lap has been moved")
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert rig.summary()["node_crashes"] == 0
    assert not list((rig.out / "disks").glob("log-*"))
    rig.expect_no_processes()


def test_a_killed_cluster_is_checked_with_its_log_and_without_changing_it(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    delivered = rig.deliver(50)["delivered"]
    rig.kill_all()
    disks = rig.out / "disks"
    assert LogReader(disks).read()
    files = {file: file.read_bytes() for file in disks.iterdir() if not file.name.endswith("-shm")}
    rig.do("check", rig.out, status=1)  # how the open requests end is unchecked
    assert not any(rig.summary()["violations"].values()), rig.summary()["findings"]
    assert rig.summary()["delivered"] >= delivered
    assert {file: file.read_bytes() for file in files} == files

    for file in disks.glob("log-*"):  # which shows that the check did depend on the log
        file.unlink()
    rig.do("check", rig.out, status=1)
    assert any("its disk is missing" in line for line in rig.summary()["unchecked"])
    assert not any(rig.summary()["violations"].values()), rig.summary()["findings"]


def test_an_older_folder_that_resumes_gets_the_format_that_has_a_log(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.do("down", rig.out)
    header = rig.out / "run.json"
    header.write_text(json.dumps(json.loads(header.read_text()) | {"format": 1}))
    rig.do("up", "--out", rig.out)
    assert json.loads(header.read_text())["format"] == FORMAT
