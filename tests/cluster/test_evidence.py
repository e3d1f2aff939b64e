"""The audit of real clusters uses all the evidence that there is, and takes none that is missing for a violation."""

import os
import shutil

import pytest
from msgspec import json
from msgspec.structs import replace
from rigs.audit.forging import UNEXPLAINED, Run, withhold
from rigs.cluster.fleet import Fleet, deliver_five, lose, rounds
from rigs.cluster.folders import SHORT
from rigs.cluster.rig import EAGER_ROUNDS, FOREVER, any_file, some_are_dropped, until
from rigs.cluster.takeovers import UP, all_run, assert_audited, bring_up, lose_and_return

from swapchain.audit.check import audit
from swapchain.audit.context import RunContext
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.shard.faults.fault_log import read_live_faults
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import open_run
from swapchain.formats.records import OPEN, SIZE
from swapchain.formats.trace_sums import cut_sums
from swapchain.runtime.trace_files import trace_length


def test_everything_is_checked_once_each_lost_machine_is_back_with_its_traces(rig):
    """One site moves twice, and only the first machine's fault log says that its disk was wiped."""
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    rig.do("fault", fleet.folder(lost), "wipe", a, "--for-ms", "20")
    deliver_five(fleet.folder(lost), a, b, "first")
    heir = lose_and_return(fleet, lost, other)[a]["machine"]
    deliver_five(fleet.folder(lost), a, b, "second")
    lose_and_return(fleet, heir, lost)
    deliver_five(fleet.folder(lost), a, b, "third")
    summary = assert_audited(fleet, lost)
    rig.expect_no_processes()
    again = audit(open_run(rig.out))
    assert again.held and (again.delivered, again.faults_fired) == (summary["delivered"], 1)


def test_the_faults_of_an_earlier_use_outlast_two_takeovers_and_the_old_files(rig):
    """Machine 0 leads every audit, and keeps its copy of machine 1's first log. Machine 1 then begins another."""
    fleet, nodes, *_ = bring_up(rig, 3)
    victim = next(name for name, node in nodes.items() if node["machine"] == 1)
    rig.do("fault", fleet.folder(0), "kill", victim, "--for-ms", "20")
    for use in range(3):
        for rank in range(3) if use else ():
            fleet.start(rank, *UP)
        all_run(fleet)
        for lost in (1, 2) if use == 1 else ():
            lose_and_return(fleet, lost, 0)
        rig.do("down", fleet.folder(0))
        rig.expect_no_processes()
        assert rig.summary(fleet.folder(0))["faults_fired"] == audit(open_run(rig.out)).faults_fired == 1
        for old in read_map(fleet.folder(0)).taken_over().values():
            for part in ("traces", "faults"):
                shutil.rmtree(old.folder(fleet.folder(old.rank)) / part, ignore_errors=True)


def test_a_wipe_that_holds_a_site_through_a_takeover_is_no_violation(rig):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    rig.do("fault", fleet.folder(lost), "wipe", a)
    lose(fleet, lost, "whole", None)
    rig.wait_for(
        lambda status: status["nodes"].get(b, {}).get("machine", lost) != lost,
        "a takeover",
        fleet.folder(other),
    )
    fleet.start(lost, *UP)
    rig.wait_for(
        lambda status: set(status["machines"].values()) == {"running"}, "all run", fleet.folder(other)
    )
    rig.do("fault", fleet.folder(other), "heal")
    all_run(fleet, other)
    rig.do("down", fleet.folder(other))


def test_a_fault_whose_time_ran_out_in_a_takeover_has_ended(rig):
    """Or it would excuse every request of that site that never ends."""
    rig.hold_at(500)
    fleet, _, a, _, lost, other = bring_up(rig, 3)
    command = rig.start("fault", fleet.folder(lost), "pause", a, "--for-ms", "1000")
    faults = until(lambda: read_live_faults(RunFolder(fleet.folder(lost))).faults, "it is scheduled")
    rig.hold_at(max(500, faults[0].at_ms + 100))  # which may be after the first hold
    rig.finish(command)
    lose(fleet, lost, "whole", None)
    rig.release()
    all_run(fleet, other, but=[lost])
    fleet.start(lost, *UP)
    all_run(fleet, other)
    rig.do("down", fleet.folder(other))
    assert not [event for event in RunContext(open_run(rig.out)).lasting if event.fault >= 0]


def test_a_machine_that_is_back_without_its_fault_log_does_not_pass(rig):
    fleet, _, a, _, lost, other = bring_up(rig, 3)
    rig.do("fault", fleet.folder(lost), "kill", a, "--for-ms", "20")
    lose(fleet, lost, "whole", None)
    RunFolder(fleet.folder(lost)).fault_log(lost).unlink()
    all_run(fleet, other, but=[lost])
    fleet.start(lost, *UP)
    all_run(fleet, other)
    assert_audited(fleet, other, lost)


def test_a_returned_trace_does_not_hide_that_the_heirs_was_deleted(rig):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    (heir,) = map(RunFolder, fleet.folder(lose_and_return(fleet, lost, other)[a]["machine"]).glob("shards/*"))
    deliver_five(fleet.folder(other), a, b, "first")
    heir.trace([node.name for node in heir.scenario().nodes].index(a)).unlink()
    assert list(assert_audited(fleet, other, lost)["trace_gaps"]) == [a]


def test_check_reads_every_fault_log_of_a_cluster_that_has_crashed(rig):
    fleet = Fleet(rig, 3)
    for name in {node["machine"]: name for name, node in fleet.up()["nodes"].items()}.values():
        rig.do("fault", fleet.folder(0), "kill", name)
    rig.kill_all()
    assert audit(open_run(rig.out)).faults_fired == 3


@pytest.mark.parametrize("name", ["0.jsonl", "live.json"])
@pytest.mark.parametrize("when", ["down", "crashed"])
def test_a_lost_file_of_faults_is_missed_in_every_later_audit(lab, name, when):
    lab.up()
    lab.do("fault", lab.out, "kill", "r", "--for-ms", 10)
    lab.ask()
    lab.down() if when == "down" else lab.kill_all()
    (lab.out / "faults" / name).unlink()
    assert any(name in line for line in audit(RunFolder(lab.out)).unchecked)
    for _ in range(2):
        lab.up()
        lab.do("fault", lab.out, "kill", "r", "--for-ms", 10)
        assert any(name in line for line in lab.down()) == (name != "live.json")  # which the map gives back
    assert len(read_live_faults(RunFolder(lab.out)).faults) == 3


def test_a_fault_log_that_is_deleted_under_its_host_is_missed(lab):
    lab.up()
    for _ in range(2):
        (lab.out / "faults" / "0.jsonl").unlink(missing_ok=True)
        lab.do("fault", lab.out, "kill", "r", "--for-ms", 10)
        lab.ask(1)
    assert any("0.jsonl" in line for line in lab.down())


def test_a_violation_is_still_one_after_up_and_down(rig):
    """This one counts only in a use that drained with no late message."""
    rig.do("run", "--out", rig.out, *SHORT, "--set", "duration_ms=1200", "--set", "protocol.commit=confirmed")
    withhold(Run(rig.out), OPEN)
    found = audit(RunFolder(rig.out)).findings["use"]
    assert UNEXPLAINED in str(found)
    rig.do("up", "--out", rig.out)
    rig.do("down", rig.out, status=1)
    assert rig.summary()["findings"]["use"] == found


def test_a_folder_of_faults_that_is_deleted_under_its_host(lab):
    lab.up()
    for _ in range(2):
        lab.do("fault", lab.out, "kill", "r", "--for-ms", 10)
        lab.ask(1)
        shutil.rmtree(lab.out / "faults")
    assert any("0.jsonl" in line for line in lab.down())


def test_up_refuses_a_scenario_that_was_edited_in_its_folder(lab):
    lab.up()
    lab.down()
    file = lab.out / "scenario.json"
    file.write_bytes(json.encode(replace(RunFolder(lab.out).scenario(), seed=99)))
    assert "has been edited" in lab.do("up", "--out", lab.out, status=2)


ROUNDS_UNLESS_HELD = """
import os
from swapchain.audit.schedule import RoundSchedule

def due(self, *arguments, due=RoundSchedule.due):
    return not os.path.exists({file!r}) and due(self, *arguments)

RoundSchedule.due = due
"""
FORCED_ROUNDS = "import swapchain.audit.schedule as schedule; schedule._MOST_OF_ONE = 1"
STUCK_IF_TOLD = """
import pathlib, time
from swapchain.audit import live

def write_results(*arguments, write_results=live.write_results):
    if (file := pathlib.Path({file!r})).exists():
        file.unlink()
        time.sleep(1000)
    write_results(*arguments)

live.write_results = write_results
"""


def after_rounds(rig, code):
    """Between two rounds, of which some have shelved an outside client's requests, and dropped traces."""
    rig.run_first(code)
    rig.run_first(ROUNDS_UNLESS_HELD.format(file=str(held := rig.path / "no-rounds")))
    fleet, _, a, b, lost, other = bring_up(rig, 3, "--drop-traces", "--set", "hardware.fade_ms=20")
    deliver_five(fleet.folder(lost), a, b, "first")
    until(lambda: any_file(fleet.folder(lost), "audit/*/*-packed"), "a round has shelved something")
    until(lambda: some_are_dropped(fleet.folder(lost)), "some are dropped")
    held.touch()
    until(lambda: not list(rig.out.glob("host-*/.audit-*")), "the round is over")
    return fleet, a, b, lost, other


def lose_after_rounds(rig, code=EAGER_ROUNDS):
    fleet, a, b, lost, other = after_rounds(rig, code)
    lose(fleet, lost, "whole", None)
    (rig.path / "no-rounds").unlink()
    all_run(fleet, other, but=[lost])
    return fleet, a, b, lost, other


def come_back(fleet, lost, other):
    fleet.start(lost, *UP, "--drop-traces", "--set", "hardware.fade_ms=20")
    all_run(fleet, other)


def test_a_returned_machines_traces_are_used_after_rounds_too(rig):
    fleet, a, b, lost, other = lose_after_rounds(rig)
    come_back(fleet, lost, other)
    deliver_five(fleet.folder(other), a, b, "second")
    summary = assert_audited(fleet, other)
    rig.expect_no_processes()
    again = audit(open_run(rig.out))
    assert summary["audited_live_until_ms"] and again.held and again.delivered == summary["delivered"]


def test_and_after_each_machine_has_been_taken_over_in_turn(rig):
    fleet, _, _, first, other = lose_after_rounds(rig)
    come_back(fleet, first, other)
    for lost in {0, 1, 2} - {first}:
        lose(fleet, lost, "whole", None)
        all_run(fleet, first, but=[lost])
        come_back(fleet, lost, first)
    assert_audited(fleet, first)


FINDS_A_VIOLATION = """
from swapchain.audit.pipeline.checkpoint import Checkpoint

def end_round(self, *arguments, end_round=Checkpoint.end_round):
    if not self.rounds:
        self.totals.findings.add("use", 0, "found by the first round")
    end_round(self, *arguments)

Checkpoint.end_round = end_round
"""


@pytest.mark.parametrize("comes_back", ["whole", "empty"])
def test_a_violation_that_a_round_has_found_outlasts_every_machine(rig, comes_back):
    fleet, _, _, first, _ = after_rounds(rig, EAGER_ROUNDS + FINDS_A_VIOLATION)
    for lost in (first, *{0, 1, 2} - {first}):
        lose(fleet, lost, comes_back, None)
        all_run(fleet, other := (lost + 1) % 3, but=[lost])
        come_back(fleet, lost, other)
    rig.do("down", fleet.folder(first), status=1)
    rig.expect_no_processes()
    found = {"use": ["found by the first round"]}
    assert rig.summary(fleet.folder(first))["findings"] == audit(open_run(rig.out)).findings == found


def lose_between_rounds(rig, code=FORCED_ROUNDS):
    fleet, a, b, lost, other = after_rounds(rig, code)
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    return fleet, a, b, lost, other


def await_two_rounds(fleet, rank):
    """On every shard of this machine's map. An heir's is in a folder of its own."""
    homes = [shard.folder(fleet.folder(shard.rank)) for shard in read_map(fleet.folder(rank)).shards]
    before = max(map(rounds, homes))
    (fleet.rig.path / "no-rounds").unlink(missing_ok=True)
    until(lambda: min(map(rounds, homes)) >= before + 2, "the rounds are over")


@pytest.mark.parametrize("takeovers", [1, 3])
def test_a_round_uses_the_traces_of_the_machines_that_are_back(rig, takeovers):
    fleet, a, b, first, other = lose_between_rounds(rig)
    come_back(fleet, first, other)
    for lost in sorted({0, 1, 2} - {first})[: takeovers - 1]:
        lose(fleet, lost, "whole", None)
        all_run(fleet, first, but=[lost])
        come_back(fleet, lost, first)
    await_two_rounds(fleet, heir := all_run(fleet, first)[a]["machine"])
    deliver_five(fleet.folder(heir), a, b, "second")
    summary = assert_audited(fleet, heir)
    rig.expect_no_processes()
    again = audit(open_run(rig.out))
    assert again.held and again.delivered == summary["delivered"]


def test_and_so_does_the_first_round_of_all(rig):
    """Only the lost machine's fault log says that a disk was wiped."""
    rig.run_first(FORCED_ROUNDS + ROUNDS_UNLESS_HELD.format(file=str(held := rig.path / "no-rounds")))
    held.touch()
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    rig.do("fault", fleet.folder(lost), "wipe", a, "--for-ms", "20")
    deliver_five(fleet.folder(lost), a, b, "first")
    lose_and_return(fleet, lost, other)
    await_two_rounds(fleet, other)
    assert assert_audited(fleet, other)["faults_fired"] == 1


@pytest.mark.parametrize("stays", [True, False])
def test_a_round_that_down_cuts_short_leaves_those_traces_to_the_last_audit(rig, stays):
    code = FORCED_ROUNDS + STUCK_IF_TOLD.format(file=str(told := rig.path / "get-stuck"))
    fleet, _, _, lost, other = lose_between_rounds(rig, code)
    come_back(fleet, lost, other)
    (rig.path / "no-rounds").rename(told)
    until(lambda: not told.exists(), "a round has read the traces")
    if not stays:
        lose(fleet, lost, "whole", None)
    assert_audited(fleet, other, *[lost][stays:])


@pytest.mark.parametrize("read_by", ["a round", "the last audit"])
@pytest.mark.parametrize("harm", ["a file of its share", "the end of its traces"])
def test_a_returned_machine_that_lacks_something_after_rounds_gives_gaps(rig, harm, read_by):
    fleet, _, _, lost, other = lose_between_rounds(rig) if read_by == "a round" else lose_after_rounds(rig)
    if harm == "a file of its share":
        for file in list(fleet.folder(lost).glob("audit/*/*-packed/*/*")):
            file.unlink()
    else:  # as in an older copy, whose sums fit
        for trace in fleet.folder(lost).glob("traces/*.trace"):
            cut_sums(trace, length := trace_length(trace) - SIZE)
            os.truncate(trace, length)
    come_back(fleet, lost, other)
    if read_by == "a round":
        await_two_rounds(fleet, other)
    rig.do("down", fleet.folder(other), status=1)
    summary = rig.summary(fleet.folder(other))
    assert summary["trace_gaps"] and not summary["findings"]


@pytest.mark.xfail(reason="a round has judged that time without them", strict=True, raises=LookupError)
def test_a_returned_machines_traces_are_used_after_a_round_that_could_not_wait(rig):
    fleet, _, _, lost, other = lose_after_rounds(rig, FORCED_ROUNDS)
    before = rounds(fleet.folder(other))
    until(lambda: rounds(fleet.folder(other)) > before, "a round is over")
    come_back(fleet, lost, other)
    rig.do("down", fleet.folder(other), status=None)
    summary = rig.summary(fleet.folder(other))
    assert not summary["findings"]
    if summary["trace_gaps"]:
        raise LookupError(summary["trace_gaps"])


def test_a_machine_that_drops_out_of_a_round_is_named_without_a_traceback(rig):
    rig.run_first(EAGER_ROUNDS)
    rig.run_first(
        "from swapchain.cluster.shard.audit_coordinator import AuditCoordinator, GetRows\n"
        "def answer(self, request, answer=AuditCoordinator.answer):\n"
        "    if isinstance(request, GetRows):\n"
        "        raise ConnectionAbortedError\n"
        "    return answer(self, request)\n"
        "AuditCoordinator.answer = answer"
    )
    fleet, *_ = bring_up(rig, 3, "--drop-traces")
    said = next(line for line in fleet.hosts[0].stdout if "Traceback" in line or "was closed" in line)
    assert "Traces are kept" in said and "Traceback" not in said


def test_a_ledger_file_that_comes_back_from_its_mirror_costs_no_trace(rig):
    fleet = Fleet(rig)
    fleet.up()
    rig.deliver(folder=fleet.folder(0))
    rig.do("down", fleet.folder(0))
    rig.expect_no_processes()
    min(rig.out.glob("host-*/disks/*.db")).unlink()
    fleet.up()
    rig.deliver(folder=fleet.folder(0))
    rig.do("down", fleet.folder(0), status=None)
    summary = rig.summary(fleet.folder(0))
    assert not summary["findings"] and not summary["trace_gaps"] and not summary["unchecked"]


def test_check_reads_the_heirs_files_and_not_those_of_a_machine_that_stayed_away(rig):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    deliver_five(fleet.folder(other), a, b, "afterwards")
    rig.do("down", fleet.folder(other), status=1)
    rig.expect_no_processes()
    summary, again = rig.summary(fleet.folder(other)), audit(open_run(rig.out))
    assert not again.findings and again.records_audited == summary["records_audited"]


def test_check_without_one_machine_of_a_run_that_dropped_its_traces(rig):
    rig.run_first(EAGER_ROUNDS)
    rig.hold_at(2500)
    settings = "--set", "fault=[]", "--set", "duration_ms=3000", "--checkpoint-s", "0.3", "--drop-traces"
    fleet = Fleet(rig, 3)
    for rank in range(3):
        fleet.start(rank, *settings, "--wait", "240")
    until(lambda: some_are_dropped(fleet.folder(0)), "a round is over")
    rig.release()
    for host in fleet.hosts.values():
        rig.finish(host)
    assert audit(open_run(rig.out)).held
    for rank in range(3):
        fleet.folder(rank).rename(rig.path / "away")
        summary = audit(open_run(rig.out))
        assert not summary.findings and any("audit/" in line for line in summary.unchecked)
        (rig.path / "away").rename(fleet.folder(rank))


def test_the_live_audit_goes_on_behind_a_hole_that_a_power_cut_has_left(rig):
    rig.do("up", "--out", rig.out, "--speed", "1", "--keep-traces", *FOREVER)
    trace = RunFolder(rig.out).trace(1)
    until(lambda: any(trace.read_bytes()[3 * 4096 :]), "the trace has some pages")
    rig.kill_all()
    with trace.open("r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
    rig.run_first(EAGER_ROUNDS)
    rig.do("up", "--out", rig.out, "--speed", "1", "--drop-traces")
    until(lambda: not any(trace.read_bytes()[: 3 * 4096]), "a round has read past the hole")
    rig.do("down", rig.out, status=1)
    summary = rig.summary()
    assert not summary["findings"] and [len(gaps) for gaps in summary["trace_gaps"].values()] == [1]
