"""A file system that really fills, under each command."""

import asyncio
import os
import resource
import signal
import subprocess

import pytest
from rigs.cluster.failing_disks import pairs_of, submit
from rigs.cluster.rig import FOREVER, assert_clean, until
from rigs.cluster.small_disk import SmallDiskRig

from swapchain.client import Refusal, aio, connect
from swapchain.formats.records import SIZE
from swapchain.runtime.trace_files import trace_length

pytestmark = pytest.mark.needs("unshare", "nsenter")


@pytest.fixture
def small(tmp_path):
    rig = SmallDiskRig(tmp_path)
    yield rig
    rig.dismantle()


def inject(small, *fault):
    """If a trace has run out, time stands still, and the command says that the fault is waiting."""
    command = small.start("fault", small.out, *fault)
    text = small.finish(command, None)
    assert command.returncode == (3 if "is scheduled, but has not taken hold yet" in text else 0), text


def assert_plain(text):
    assert "the disk is full" in text.lower() and "Traceback" not in text, text


def test_a_cluster_waits_out_a_full_disk_and_loses_nothing(small):
    small.do("up", "--out", small.out, "--speed", "auto", "--drop-traces", *FOREVER)
    with connect(small.seen(small.out), "aspen") as site:
        before = pairs_of(site, submit(site, "before", 5))
        small.fill()
        until(lambda: "is full" in small.log(), "the log says why")
        with pytest.raises(Refusal, match="disk_full"):
            site.submit("beech", "during")
        until(lambda: "Traces are kept" in small.log(), "a round of the live audit has failed")
        assert_plain(small.do("status", small.out))
        assert site.submit("beech", "before", kind="measure", pairs=5).outcome == "delivered"

    # Once a trace has run out, time stands still and an injected fault waits. A real death does not.
    os.kill(pid := small.status()["nodes"]["aspen"]["pid"], signal.SIGKILL)
    small.wait_for(lambda status: status["nodes"]["aspen"]["pid"] not in (pid, None), "the site is restarted")
    small.fill()
    inject(small, "kill", "beech", "n3", "--for-ms", "20")

    small.make_room()
    until(lambda: not small.status()["disk_full"], "the host sees the room")
    small.deliver()
    with connect(small.seen(small.out), "aspen") as site:
        assert pairs_of(site, site.ask("beech", "before")) == before
        assert len(pairs_of(site, submit(site, "during", 3))) == 3
    small.do("down", small.out)
    assert_clean(small.summary())
    assert (small.summary()["node_crashes"], small.summary()["faults_fired"]) == (1, 1)
    assert "has room again" in small.log() and "Traceback" not in small.log()


@pytest.mark.needs("fallocate")
def test_no_node_dies_on_a_full_disk_that_reserves_no_room(small):
    """As on btrfs, which copies on write. Here the room that the traces have reserved is taken from them."""
    small.do("up", "--out", small.out, *FOREVER)
    small.deliver(5)
    small.signal_all(signal.SIGSTOP)
    for trace in small.seen(small.out).glob("traces/*.trace"):
        unused = "--offset", str(trace_length(trace) + SIZE), "--length", "1G"  # one may be half written
        subprocess.run(["fallocate", "--punch-hole", *unused, trace], check=True)
    small.fill()
    small.signal_all(signal.SIGCONT)
    times = []

    def stands_still(status):
        times.append(status["time_ms"])
        assert "Bus error" not in small.log()
        return times[-3:] == [times[-1]] * 3

    small.wait_for(stands_still, "the nodes wait for room")
    small.make_room()
    small.deliver()
    small.do("down", small.out)
    assert_clean(small.summary())
    assert not small.summary()["node_crashes"]


def test_a_node_whose_mapped_trace_is_cut_off_goes_on_and_the_audit_sees_the_gap(rig):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.deliver(5)
    rig.signal_all(signal.SIGSTOP)
    for trace in rig.out.glob("traces/*.trace"):
        os.truncate(trace, 0)
    rig.signal_all(signal.SIGCONT)
    rig.deliver()
    rig.do("down", rig.out, status=1)
    assert "Bus error" not in (rig.out / "host.log").read_text()
    assert not rig.summary()["findings"] and rig.summary()["trace_gaps"]


def test_a_wipe_on_a_full_disk_does_not_end_the_cluster(small):
    small.do("up", "--out", small.out, "--speed", "auto", *FOREVER)
    small.deliver(50)
    small.fill()
    inject(small, "wipe", "aspen", "--for-ms", "10")
    small.make_room()
    small.wait_for(lambda status: not status["disk_full"] and not status["faults"], "the site is back")
    small.deliver()
    small.do("down", small.out)
    assert_clean(small.summary())
    assert small.summary()["faults_fired"] == 1


def test_down_on_a_full_disk_says_so_and_the_folder_resumes(small):
    """At full speed, the run could outgrow an audit in memory before the disk is filled."""
    small.do("up", "--out", small.out, "--speed", "1", *FOREVER)
    small.deliver()
    small.fill()
    until(lambda: "is full" in small.log(), "the host has noticed")
    assert_plain(small.do("down", small.out, status=1))  # how the open requests end is unchecked
    assert not any(small.summary()["violations"].values())
    small.expect_no_processes()

    small.fill()
    assert_plain(small.do("up", "--out", small.out, status=3))
    small.make_room()
    small.do("up", "--out", small.out, "--speed", "auto")
    small.deliver()
    small.do("down", small.out)
    assert_clean(small.summary())


def test_a_run_that_several_workers_would_audit_is_audited_on_a_full_disk(small):
    small.do("up", "--out", small.out, "--speed", "auto", *FOREVER)
    traces = small.seen(small.out / "traces")
    until(lambda: sum(file.stat().st_size for file in traces.iterdir()) > 20 << 20, "the traces are long")
    small.fill()
    until(lambda: "is full" in small.log(), "the host has noticed")
    assert_plain(small.do("down", small.out, status=1))
    assert not any(small.summary()["violations"].values())


def test_an_audit_with_no_room_for_its_rows_leaves_the_folder_for_check(small):
    small.do("up", "--out", small.out, "--speed", "1", "--drop-traces", *FOREVER)
    until(small.seen(small.out / "audit" / "checkpoint").exists, "the audit's rows go to the disk")
    small.fill()
    until(lambda: "is full" in small.log(), "the host has noticed")
    down = small.start("down", small.out, "--now")
    while down.poll() is None:  # as another program would take whatever the host frees
        small.fill()
    text = small.finish(down, 3)
    assert_plain(text)
    assert "swapchain check" in text
    small.make_room()
    assert "no violation found" in small.do("check", small.out, status=1)
    assert small.summary()["delivered"] > 0


def test_a_run_ends_plainly_when_its_disk_fills(small):
    run = small.start("run", "--out", small.out, *FOREVER)
    small.deliver(1)
    small.fill()
    assert_plain(small.finish(run, 3))
    small.expect_no_processes()


@pytest.mark.parametrize("room", [0, 64 << 10, 3 << 20])
@pytest.mark.parametrize("command", ["sim", "run"])
def test_a_run_that_cannot_fit_ends_plainly(small, command, room):
    small.fill(leaving=room)
    assert_plain(small.do(command, "--out", small.out, *FOREVER, status=3))
    small.expect_no_processes()


def test_up_ends_plainly_if_its_nodes_have_no_room_to_start(small):
    small.fill(leaving=3 << 20)
    assert_plain(small.do("up", "--out", small.out, status=3))
    small.expect_no_processes()


def test_sites_still_refuse_while_one_has_no_room_for_its_trace(rig):
    rig.do("up", "--out", rig.out, "--set", "duration_ms=400", "--set", "fault=[]")
    pid = rig.status()["nodes"]["aspen"]["pid"]
    with connect(rig.out, "aspen") as site:
        pairs_of(site, submit(site, "before", 1))
    unlimited = resource.RLIM_INFINITY

    async def reason_of(site):
        with pytest.raises(Refusal) as refusal:
            await site.submit("beech", hold_ms=1000)  # which takes two records, and nothing of the ledger
        return refusal.value.reason

    async def ask_until_the_trace_ends():
        async with aio.connect(rig.out, "aspen") as site:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (1 << 18, unlimited))
            waiting, reasons = set(), set()
            while "disk_full" not in reasons:
                waiting |= {asyncio.create_task(reason_of(site)) for _ in range(20 - len(waiting))}
                done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                reasons |= {task.result() for task in done}
            assert (await site.ask("beech", "before")).key == "before"
            status = rig.wait_for(lambda status: status["waiting_for"], "time stands still")
            assert status["disk_full"] and "aspen" in status["waiting_for"]
            assert f"Waiting   for {status['waiting_for']}" in rig.do("status", rig.out)
            async with aio.connect(rig.out, "dogwood") as other:
                assert await reason_of(other) == "disk_full"
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
            return reasons | set(await asyncio.gather(*waiting))

    assert asyncio.run(asyncio.wait_for(ask_until_the_trace_ends(), 240)) == {"too_far", "disk_full"}
    rig.do("down", rig.out)
    assert_clean(rig.summary())
