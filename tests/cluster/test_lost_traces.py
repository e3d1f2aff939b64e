"""Whatever happens to a real cluster's traces, the audit lists it as unchecked, and finds no violation."""

import shutil

import numpy as np
import pytest
from rigs.cluster.folders import SHORT, do_hosts, flip, machines
from rigs.cluster.rig import EAGER_ROUNDS, FOREVER, assert_clean, some_are_dropped, until

from swapchain.audit.check import audit
from swapchain.audit.rows import RECORD
from swapchain.audit.traces import read_chunks
from swapchain.formats import records as r
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import PAGE
from swapchain.formats.trace_ends import End, falls_short, note_end
from swapchain.formats.trace_sums import is_sound, sound_pages
from swapchain.runtime.trace_files import MappedTrace, seal, trace_length, trace_window


def write(path, count):
    """As a node that is then killed."""
    trace = MappedTrace(path, trace_window())
    for number in range(count):
        trace.now = 1 + number
        trace.record(r.LOAD, 2**62 + 977 * number, -number, 65535, number % 65536, 3, 255)


@pytest.mark.parametrize("lives", [[1], [127, 1, 1], [2048, 130], [65_530, 10], [70_000]])
def test_every_record_has_a_sum_however_its_node_ends(tmp_path, lives):
    for count in lives:
        write(path := tmp_path / "0.trace", count)
    length = trace_length(path)
    assert length == sum(lives) * r.SIZE and sound_pages(path, 0, 1 << 22) == path.read_bytes()
    for record in {0, length // 2 // r.SIZE * r.SIZE, length - r.SIZE}:
        for bit in range(8 * r.SIZE):
            flip(path, record + bit // 8, 1 << bit % 8)
            assert not any(sound_pages(path, record // PAGE * PAGE, PAGE)), (record, bit)
            flip(path, record + bit // 8, 1 << bit % 8)


def test_a_restarted_node_does_not_vouch_for_a_damaged_page(tmp_path):
    write(path := tmp_path / "0.trace", 10)
    flip(path, 40)
    write(path, 200)
    seal(path, 1000)
    assert not any(sound_pages(path, 0, PAGE)) and not is_sound(path, may_be_dropped=False)
    assert sound_pages(path, PAGE, PAGE) == path.read_bytes()[PAGE:]


@pytest.mark.parametrize("harm", ["flipped", "blank end"])
def test_damage_to_the_last_records_of_a_crashed_cluster(lab, harm):
    lab.up()
    lab.ask()
    lab.kill_all()
    trace = RunFolder(lab.out).trace(2)
    records = np.fromfile(trace, RECORD)
    last = np.flatnonzero(records["kind"] == r.SWAP)[-3]
    if harm == "flipped":
        records["flags"][last] ^= 1
    else:
        records[last:] = 0
    records.tofile(trace)
    assert not audit(RunFolder(lab.out)).findings
    lab.up()
    lab.ask()
    assert any(line.startswith("r's memories") for line in lab.down())


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("what", ["traces/0.trace", "traces/2.trace", "traces/*", "traces"])
def test_traces_that_are_deleted_under_a_running_cluster(lab, what, restarts):
    lab.up()
    lab.ask()
    for path in list(lab.out.glob(what)):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    lab.ask()
    for node in "abr" if restarts else ():
        lab.do("fault", lab.out, "kill", node, "--for-ms", 10)
    assert any("its trace is" in line for line in lab.assert_keeps_all())


def test_an_older_trace_that_is_put_back_under_a_running_cluster(lab):
    lab.up()
    lab.ask()
    lab.down()
    backup = shutil.copytree(lab.out / "traces", lab.path / "backup")
    lab.up()
    lab.ask()
    for file in backup.glob("2.*"):
        file.replace(lab.out / "traces" / file.name)
    lab.ask()
    assert any(line.startswith("r's memories") for line in lab.down())


def test_a_longer_trace_that_is_moved_back_over_a_new_one(lab):
    lab.up()
    lab.ask(10)
    away = (lab.out / "traces").rename(lab.path / "away")
    lab.do("fault", lab.out, "kill", "r", "--for-ms", 10)
    lab.ask(1)
    for file in away.iterdir():
        file.replace(lab.out / "traces" / file.name)
    assert any(line.startswith("r's memories") for line in lab.down())


@pytest.mark.parametrize(
    ("pattern", "stopped"), [(None, True), ("2.*", True), ("*", True), (None, False), ("2.*", False)]
)
def test_older_traces_that_are_put_into_a_crashed_folder(lab, pattern, stopped):
    lab.up()
    lab.ask()
    if stopped:
        lab.down()
    backup = shutil.copytree(lab.out / "traces", lab.path / "backup")
    if stopped:
        lab.up()
    lab.ask()
    lab.kill_all()
    for file in backup.glob(pattern) if pattern else ():
        shutil.copy2(file, lab.out / "traces")
    assert not audit(RunFolder(lab.out)).findings
    lab.up()
    lab.ask()
    unchecked = lab.down()
    assert any(line.startswith("r's memories") for line in unchecked) if pattern else not unchecked


ONLY_A_RELAY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a relay has no ledger to lag")


@pytest.mark.parametrize("pattern", ["*", pytest.param("2.*", marks=ONLY_A_RELAY)])
def test_older_traces_that_come_back_with_their_ends_are_found_out_by_the_ledgers(lab, pattern):
    lab.up()
    lab.ask()
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    lab.up()
    lab.ask()
    lab.kill_all()
    for file in backup / "reached", *backup.glob(f"traces/{pattern}"):
        shutil.copy2(file, lab.out / file.relative_to(backup))
    lab.up()
    assert any(line.startswith("r's memories") for line in lab.down())


@pytest.mark.parametrize("end", ["down", "kill_all"])
@pytest.mark.parametrize("pattern", ["*", "1.*", "2.*"])
def test_check_finds_out_older_traces_that_come_back_with_their_ends(lab, end, pattern):
    lab.up()
    lab.ask()
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    lab.up()
    lab.ask()
    getattr(lab, end)()
    for file in backup / "reached", *backup.glob(f"traces/{pattern}"):
        shutil.copy2(file, lab.out / file.relative_to(backup))
    summary = audit(RunFolder(lab.out))
    older = {"*": {"a", "b", "r"}, "1.*": {"b"}, "2.*": {"r"}}[pattern]
    assert not summary.findings and set(summary.trace_gaps) == (older if end == "down" else {"a", "b", "r"})


def test_a_trace_of_an_earlier_stop_in_a_stopped_folder(lab):
    lab.up()
    lab.ask()
    lab.down()
    backup = shutil.copytree(lab.out, lab.path / "backup")
    lab.up()
    lab.ask()
    lab.down()
    for file in backup.glob("traces/2.*"):
        shutil.copy2(file, lab.out / "traces")
    summary = audit(RunFolder(lab.out))
    assert not summary.findings and list(summary.trace_gaps) == ["r"]
    shutil.copy2(lab.out / "reached", backup)  # as if a backup without that file had been put over the folder
    assert audit(RunFolder(backup)).held


def test_a_trace_shows_that_it_lacks_a_single_record(tmp_path):
    """Even one of the same time, and even if the trace is replaced just as its node starts."""
    (path := tmp_path / "traces" / "70.trace").parent.mkdir()
    note_end(path, End())
    trace = MappedTrace(path, trace_window())
    trace.now = 5
    trace.record(r.BOOT, 0)
    older = shutil.copytree(path.parent, tmp_path / "older")
    trace.record(r.CANCEL, 0)
    assert not falls_short(path)
    for file in older.iterdir():
        file.replace(path.with_name(file.name))
    assert falls_short(path)
    MappedTrace(path, trace_window()).record(r.BOOT, 0)
    assert [first for first, _ in read_chunks(path)] == [0, 2]


@pytest.mark.parametrize("how", ["deleted", "replaced", "replaced with `reached`", "deleted and put back"])
def test_rounds_go_on_without_a_nodes_trace(rig, how):
    rig.run_first(EAGER_ROUNDS)
    rig.do("up", "--out", rig.out, "--speed", "1", "--drop-traces", *FOREVER)
    until(lambda: some_are_dropped(rig.out), "a round is over")
    trace = RunFolder(rig.out).trace([node.name for node in RunFolder(rig.out).scenario().nodes].index("n3"))
    files = [trace.with_suffix(".sums"), trace, *[rig.out / "reached"] * ("reached" in how)]

    def await_later_rounds():
        later = rig.deliver()["time_ms"] + 7000  # by when the rounds have judged the chains of that time
        until(lambda: audit(RunFolder(rig.out)).audited_live_until_ms > later, "later rounds are over")

    copies = [shutil.copy(file, rig.path / file.name) for file in reversed(files)][::-1]
    rig.deliver()
    if not how.startswith("replaced"):
        for file in files:
            file.unlink()
        await_later_rounds()
    if how != "deleted":
        for copy, file in zip(copies, files, strict=True):
            copy.replace(file)
        await_later_rounds()
    rig.do("down", rig.out, status=1)
    assert not rig.summary()["findings"] and list(rig.summary()["trace_gaps"]) == ["n3"]


@pytest.mark.parametrize("harm", [None, "blank", "flipped"])
def test_a_finished_run_passes_only_with_whole_traces_on_another_machine(rig, harm):
    machines(rig, 2)
    do_hosts(rig, 2, "demo", *SHORT)
    (other := rig.path / "other").mkdir()
    traces = (rig.out / "host-1").rename(other / "host-1").glob("traces/*.trace")
    content = (trace := max(traces, key=trace_length)).read_bytes()
    if harm == "blank":
        trace.write_bytes(content[:1024] + bytes(1024) + content[2048:])
    elif harm:
        flip(trace, len(content) // 2)
    words = "host", "--hosts", "hosts", "--key", "key", "--wait", "240", "--resume"
    for host in [rig.start(*words, home, "--rank", rank) for rank, home in enumerate((rig.out, other))]:
        rig.finish(host, int(bool(harm)))


_KILLED_BEFORE_ITS_NODES_BOOT = """
import os, signal
from swapchain.cluster.shard.faults.fault_injector import FaultInjector

def start_nodes(self, *arguments, usual=FaultInjector.start_nodes):
    if not os.path.exists(mark := {mark!r}):
        open(mark, "w").close()
        os.kill(os.getpid(), signal.SIGSTOP)
    usual(self, *arguments)

FaultInjector.start_nodes = start_nodes
"""


def test_a_node_that_never_booted_has_lost_no_records(rig):
    rig.run_first(_KILLED_BEFORE_ITS_NODES_BOOT.format(mark=str(mark := rig.path / "starting")))
    rig.start("up", "--out", rig.out, *FOREVER)
    until(mark.exists, "the nodes are about to start")
    rig.kill_all()
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.deliver()
    rig.do("down", rig.out)
    assert_clean(rig.summary())
