"""The outside check passes an honest record, and each of its checks fails a doctored one."""

import asyncio
import copy
import itertools
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from witness import episodes, progress, record, session, times
from witness.failing_disk import FailingDisks
from witness.judge import CHECKS, EVERY_CHECK, judge
from witness.network import ALL_SITES, RELAYS
from witness.processes import reset_connections
from witness.record import Line
from witness.verdict import Verdict

ROOT = Path(__file__).parents[1]
TERMS = dict(deadline_ms=500, hold_ms=5, confirmed=True, min_fidelity=0.9, bases="XZ")


def conversation(site, peer, start_ms, recalled):
    """What one connection says and hears of two requests from `a`, as (label, what, message)."""
    yield "hello", "sent", {"type": "hello", "after": {peer: 0}}
    for n, (key, kind) in enumerate([("k", "keep"), ("calm", "measure")]):
        of = {"request": f"R{n}", "peer": peer}
        request = of | TERMS | {"key": key, "kind": kind, "pairs": 2 - n, "incoming": site == "b"}
        ending = {"outcome": "delivered", "reason": "", "delivered": 2 - n}
        if site == "a":
            yield f"submit{n}", "sent", {"type": "submit", "peer": peer, "key": key, "pairs": 2 - n, "ref": n}
        yield f"accepted{n}", "got", request | {"type": "accepted"}
        if site == "a":
            state = ending if recalled else {"outcome": "open", "reason": "", "delivered": 0}
            yield f"status{n}", "got", request | state | {"type": "status", "ref": n}
        pair = {"pair": f"P{n}", "grade": "confirmed", "fidelity": 1.0}
        if kind == "keep" and not recalled:
            lease = of | pair | {"type": "opened", "correction": "X"}
            yield "early", "got", lease | {"pair": "Q", "at_ms": 0, "closes_ms": 9}
            yield "opened", "got", lease | {"at_ms": start_ms, "closes_ms": 110}
            yield "measure", "sent", {"type": "measure", "pair": "P0", "basis": "Y", "ref": 8}
            yield "measured", "got", {"type": "measured", "bit": int(site == "a"), "at_ms": 105, "ref": 8}
            yield "again", "sent", {"type": "measure", "pair": "P0", "basis": "Y", "ref": 9}
            yield "used", "got", {"type": "refused", "reason": "used", "retry_ms": None, "ref": 9}
        bit = {"basis": "Z", "bit": 1} if kind == "measure" else {"basis": None, "bit": None}
        place = {"type": "delivered", "cursor": 2 * n + 2, "position": n + 1}
        if kind == "keep":
            yield "first", "got", of | pair | bit | place | {"pair": "Q", "cursor": 1, "position": 0}
        yield f"delivered{n}", "got", of | pair | bit | place
        yield f"ended{n}", "got", of | ending | {"type": "ended", "cursor": 2 * n + 3}
    if site == "a":
        yield "other", "sent", {"type": "submit", "peer": peer, "key": "k", "pairs": 3, "ref": 7}
        yield "conflict", "got", {"type": "refused", "reason": "key_conflict", "retry_ms": None, "ref": 7}


def note(**message):
    return Line(0, 0, "", "", -1, "note", message)


def afterwards():
    """`a` cancels a request that has ended, and is refused a small one, though not as `overloaded`."""
    ended = next(message for label, _, message in conversation("a", "b", 0, True) if label == "status1")
    said = {
        "cancel": ("sent", {"type": "cancel", "peer": "b", "key": "calm", "ref": 5}),
        "cancelled": ("got", ended | {"ref": 5}),
        "idle": ("sent", {"type": "submit", "peer": "b", "key": record.IDLE_KEY, "ref": 4}),
        "far": ("got", {"type": "refused", "reason": "unreachable", "retry_ms": 5, "ref": 4}),
    }
    return {label: Line(0, 0, "a", "red", 0, *rest) for label, rest in said.items()}


def honest():
    """Lines by label. `a` and `b` are the sites' first connections, and `A` and `B` those after the restart."""
    lines = {}
    for connection, name in enumerate("abAB"):
        if name == "b":
            lines["wiped"] = note(about="wiped", site="a")
            ask = {"type": "ask", "peer": "b", "key": record.UNUSED_KEY, "ref": 6}
            lines["ask"] = Line(0, 0, "a", "red", 0, "sent", ask)
        if name == "A":
            unknown = {"type": "refused", "reason": "unknown_request", "retry_ms": None, "ref": 6}
            lines["unknown"] = Line(0, 0, "a", "red", 0, "got", unknown)
            lines["calm"] = note(about="calm", excuse="")
            lines["signal"] = note(about="signal", signal="SIGKILL relays", survived=True)
            lines["progress"] = note(about="progress", since="every machine is back", served=True)
            lines |= afterwards()
            lines["recall"] = Line(0, 0, "a", "red", 0, "recall", {})
        site = name.lower()
        for label, what, message in conversation(site, "ba"[connection % 2], 100 + connection, name != site):
            lines[f"{name}.{label}"] = Line(0, 0, site, "red", connection, what, message)
    return lines


def numbered(lines):
    return [line._replace(number=number) for number, line in enumerate(lines)]


def doctored(labels, change):
    """Changes these lines, or with None removes them. `*` stands for every connection."""
    lines = copy.deepcopy(honest())
    for label in labels.split():
        for name in {label.replace("*", connection) for connection in "abAB"} & set(lines):
            if change is None:
                del lines[name]
            else:
                lines[name].message.update(change)
    return numbered(lines.values())


REFUSED = {"type": "refused", "reason": "overloaded", "retry_ms": 5}
FORGERIES = [
    ("agreement", "never opened here", "b.opened", None),
    ("agreement", "different leases", "b.opened", {"correction": "Z"}),
    ("agreement", "different leases", "b.opened", {"grade": "leased"}),
    ("entangled", "disagree", "b.measured", {"bit": 1}),
    ("entangled", "disagree", "B.delivered1", {"bit": 0}),
    ("uses", "used twice", "a.used", {"type": "measured", "bit": 1, "at_ms": 106}),
    ("uses", "outside the lease", "a.measured", {"at_ms": 110.5}),
    ("uses", "not this application's", "a.opened", None),
    ("terms", "wrong window", "*.opened", {"closes_ms": 100}),
    ("terms", "outlasts the deadline", "*.accepted0", {"deadline_ms": 50}),
    ("terms", "wrong window", "*.opened", {"closes_ms": 160}),
    ("terms", "wrong grade", "*.opened", {"grade": "leased"}),
    ("terms", "too noisy", "*.delivered1", {"fidelity": 0.8}),
    ("terms", "in a basis", "*.delivered1", {"basis": "Y"}),
    ("identities", "one pair, two requests", "*.delivered1", {"pair": "P0"}),
    ("identities", "two verdicts", "B.delivered0", {"type": "void"}),
    ("identities", "opened twice", "a.early", {"pair": "P0"}),
    ("identities", "share an identity", "*.accepted1", {"request": "R0"}),
    ("outcome", "not ended at both", "b.ended1", None),
    ("outcome", "two outcomes", "b.ended0", {"outcome": "expired"}),
    ("outcome", "does not fit", "*.ended0", {"outcome": "expired"}),
    ("outcome", "2 pairs were delivered", "*.ended0", {"delivered": 0}),
    ("outcome", "nobody cancelled", "*.ended0", {"reason": "cancelled"}),
    ("durable", "b no longer", "B.accepted1", None),
    ("durable", "a no longer", "A.delivered0", None),
    ("statuses", "backwards", "A.status0", {"outcome": "open"}),
    ("statuses", "another outcome", "A.status0", {"outcome": "failed"}),
    ("keys", "two requests", "A.status0", {"request": "R9"}),
    ("keys", "accepted key was refused", "A.status0", REFUSED),
    ("keys", "other terms passed", "a.conflict", REFUSED),
    ("asked_for", "nobody in this application", "b.accepted0", {"pairs": 5}),
    ("asked_for", "refused request was accepted", "*.status0", REFUSED),
    ("asked_for", "somebody else's", "a.early", {"request": "R9"}),
    ("order", "the sites differ", "b.delivered0 B.delivered0", {"pair": "Q"}),
    ("order", "changed its story", "A.delivered1", {"bit": 0}),
    ("order", "one position", "*.delivered1", {"position": 0}),
    ("order", "out of order", "*.delivered0", {"position": 4}),
    ("resuming", "cursor 2 was due", "b.delivered0", None),
    ("resuming", "cursor 3 was due", "B.hello", {"after": {"a": 2}}),
    ("resuming", "not first", "b.accepted0", None),
    ("resuming", "not last", "b.delivered1", {"request": "R0"}),
    ("resuming", "turned down", "a.used", {"reason": "history_lost"}),
    ("answered", "never answered", "a.used", None),
    ("answered", "neither accepted nor refused", "A.status1", None),
    ("answered", "answered twice", "a.used", {"ref": 8}),
    ("answered", "no command", "a.again", None),
    ("answered", "undocumented reason", "a.conflict", {"reason": ""}),
    ("answered", "undocumented reason", "a.used", {"reason": "disk_error", "retry_ms": 5}),
    ("answered", "retry hint", "a.conflict", {"retry_ms": 5}),
    ("recovery", "not delivered", "*.ended1", {"outcome": "expired"}),
    ("calm", "was void", "*.delivered1", {"type": "void"}),
    ("calm", "opened and was not delivered", "b.delivered0 B.delivered0", None),
    ("calm", "shorter than the hold", "*.opened", {"closes_ms": 104}),
    ("verdicts", "no verdict", "*.delivered0", None),
    ("verdicts", "opened at both", "*.delivered0", {"type": "void"}),
    ("restored", "it took 404 ms", "b.measured", {"at_ms": 509}),
    ("survived", "did not get over it", "signal", {"survived": False}),
    ("progress", "does not serve", "progress", {"served": False}),
    ("idle", "refused while idle", "far", REFUSED),
    ("clock", "went back", "a.measured", {"at_ms": 99}),
]


def timeline(*said):
    """Each line is a site with its connection's number, and what it sent or got, about request R unless it says."""
    lines = []
    for who, what, type_, facts in said:
        usual = {"type": type_, "peer": "ab"[who[0] == "a"], "request": "R", "key": "k", "pair": "P"}
        lines.append(Line(0, 0, who[0], "red", int(who[1]), what, usual | facts))
    return numbered(lines)


def opened(who, at_ms, **facts):
    return who, "got", "opened", {"at_ms": at_ms, "closes_ms": at_ms + 10} | facts


def another(who, at_ms):
    return opened(who, at_ms, request="other", pair=f"at {at_ms}")


def use(who, **answer):
    type_ = "refused" if "reason" in answer else "measured"
    return (who, "sent", "measure", {"ref": 1}), (who, "got", type_, answer | {"ref": 1})


def crossed(forged):
    """`a`'s use is sent before `b`'s refusal arrives, or, if forged, after it."""
    (send, answer), refusal = use("a1", at_ms=105), use("b2", reason="lease_over")
    return opened("a1", 100), opened("b2", 100), *([*refusal, send] if forged else [send, *refusal]), answer


def submitted(deadline_ms):
    accepted = {"incoming": False, "deadline_ms": deadline_ms}
    return another("a1", 100), ("a1", "sent", "submit", {"ref": 2}), ("a1", "got", "accepted", accepted)


HELLO = ("a3", "sent", "hello", {})
CANCEL = ("a1", "sent", "cancel", {"ref": 3}), ("a1", "got", "status", {"ref": 3, "outcome": "open"})
EXPIRED = ("a1", "got", "ended", {"outcome": "expired"})
# A story, with a value that keeps the promise and one that breaks it.
TIMELINES = [
    ("lease_over", "other end was refused", crossed, False, True),
    (
        "too_late",
        "old stamp",
        lambda t: (opened("a1", 100), another("b2", t), *use("a1", at_ms=105)),
        155,
        165,
    ),
    ("clock", "went back", lambda t: (another("a1", 100), HELLO, opened("a3", t)), 100, 99),
    ("cancels", "ran on", lambda t: (*CANCEL, another("a1", 100), opened("b2", t), EXPIRED), 150, 151),
    ("deadlines", "moved", lambda t: (*submitted(60), another("a1", 120), opened("b2", t)), 170, 171),
    ("deadlines", "expired early", lambda t: (*submitted(300), EXPIRED, another("a1", t)), 350, 349),
]


OLD_TOKEN = {"about": "old token", "kept": [], "answer": {"reason": "bad_token"}}
SHARES = {"about": "shares", "priorities": [1, 3], "pairs": [250, 750]}
RUN = {"about": "run", "rank": 0, "status": 0, "result": {"delivered": 5, "messages_per_request": 100}}
TAKEOVER = {"about": "takeover", "sites": ["isle"], "served_s": 7.0, "waits_s": {"after": [0.5, 3.0]}}
# A story, its check, a note that keeps the promise, and a change that breaks it.
STORY_NOTES = [
    ("long-ledger", "tokens", OLD_TOKEN, {"kept": ["proof"]}),
    ("cancel-flood", "tokens", OLD_TOKEN, {"answer": {"type": "welcome"}}),
    ("priorities", "shares", SHARES, {"pairs": [300, 700]}),
    ("priorities", "shares", SHARES, {"pairs": [200, 800]}),
    ("lost-run", "same_as_sim", RUN, {"result": RUN["result"] | {"delivered": 4}}),
    ("lost-run", "same_as_sim", RUN, {"result": RUN["result"] | {"messages_per_request": 100.2}}),
    ("lost-run", "same_as_sim", RUN, {"result": {}}),
    ("lost-run", "same_as_sim", RUN, {"status": 3}),
    ("lost-machine", "takeover", TAKEOVER, {"served_s": 10.1}),
    ("slow-run", "relieved", {"about": "slowed", "nodes": [40, 39]}, {"nodes": [40, 40]}),
]


def witness(*arguments):
    command = [sys.executable, "-m", "witness", *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True)


def test_an_honest_record_passes_every_check():
    assert {verdict.status for verdict in judge(numbered(honest().values())).values()} == {"held"}


def test_an_empty_record_passes_no_check():
    assert {verdict.status for verdict in judge([]).values()} == {"UNTESTED"}


@pytest.mark.parametrize(("check", "words", "labels", "change"), FORGERIES)
def test_a_doctored_record_fails(check, words, labels, change):
    assert any(words in breach for breach in judge(doctored(labels, change))[check].breaches)


@pytest.mark.parametrize(("check", "words", "story", "honest_value", "forged_value"), TIMELINES)
def test_a_doctored_timeline_fails(check, words, story, honest_value, forged_value):
    for value, expected in ((honest_value, []), (forged_value, [True])):
        verdict = Verdict()
        getattr(times, check)(record.History(timeline(*story(value))), verdict)
        assert [words in breach for breach in verdict.breaches] == expected


@pytest.mark.parametrize(("story", "check", "facts", "change"), STORY_NOTES)
def test_a_doctored_story_fails(story, check, facts, change):
    start = [note(about="story", name=story), note(about="sim", result=RUN["result"])]
    records = [start, [*start, note(**facts)], [*start, note(**facts | change)]]
    assert [judge(numbered(lines))[check].status for lines in records] == ["UNTESTED", "held", "BROKEN"]


@pytest.mark.parametrize("refuser", ["a1", "a2"])
def test_no_submit_may_overtake_a_later_refusal(refuser):
    lines = timeline(
        ("a1", "sent", "hello", {}),
        ("a1", "sent", "submit", {"ref": 1}),
        (refuser, "sent", "submit", {"ref": 2}),
        (refuser, "got", "refused", REFUSED | {"ref": 2}),
        ("a1", "closed", "", {}),
        ("a2", "got", "accepted", {}),
    )
    EVERY_CHECK["asked_for"](record.History(lines), verdict := Verdict())
    assert len(verdict.breaches) == 1


@pytest.mark.parametrize(("before", "breaches"), [("a.opened", 0), ("recall", 1)])
def test_down_explains_only_the_cancels_of_its_own_time(before, breaches):
    lines = doctored("*.ended0", {"reason": "cancelled"})
    at = list(honest()).index(before)
    lines[at:at] = [note(about="down"), note(about="up")]
    assert len(judge(numbered(lines))["outcome"].breaches) == breaches


@pytest.mark.parametrize("hosts", [2, 3, 4, 5])
def test_an_episode_loses_at_most_one_disk_and_brings_every_machine_back(hosts):
    drawn = episodes.draw(1, 300, hosts, cuts=True)
    assert drawn == episodes.draw(1, 300, hosts, cuts=True) != episodes.draw(2, 300, hosts, cuts=True)
    told = [episode for story in episodes.STORIES.values() for episode in story(0, list(range(1, hosts)))]
    moves = {
        "pause": ({"running"}, "paused"),
        "resume": ({"paused"}, "running"),
        "kill": ({"running", "paused"}, "dead"),
        "terminate": ({"running"}, "dead"),
        "start": ({"dead"}, "running"),
    }
    for episode in drawn + told:
        states, lost, cut = ["running"] * hosts, set(), False
        for step in episode:
            do = "kill" if step.how == "machine" else step.do
            for rank in step.ranks if do in moves else ():
                assert states[rank] in moves[do][0]
                states[rank] = moves[do][1]
            if step.how in ("empty", "backup", "any backup", "wipe", "rollback"):
                lost.add(step.ranks)
            cut = do == "cut" or (cut and do != "mend")
        assert set(states) == {"running"} and len(lost) <= 1 and not cut
    kinds = {step.do for episode in drawn for step in episode}
    assert kinds >= {
        *moves,
        "cut",
        "back_up",
        "cancel_and_kill",
        "kill_site",
        "node_fault",
        "expect_progress",
        "reset",
        "fail_disk",
    }


def test_progress_is_expected_only_of_sites_with_a_route_on_the_running_machines():
    placement = dict.fromkeys([*ALL_SITES, *RELAYS, "reef"], 1)
    placement |= dict.fromkeys(["alder", "r00", "r01", "fir", "r02", "r03", "birch", "isle", "skerry"], 0)
    assert progress.couples(placement | {"r01": 1}, [0]) == [("birch", "fir")]
    assert len(progress.couples(placement, [0])) == 3
    assert len(progress.couples(placement, [0, 1])) == 16


def test_a_lossy_run_does_not_count_as_a_calm():
    assert judge(doctored("calm", {"excuse": "the channel loses messages"}))["calm"].status == "excused"


def test_only_the_checks_of_a_missing_phase_are_excused():
    def excused(verdicts):
        return {name for name, verdict in verdicts.items() if verdict.status == "excused"}

    assert excused(judge([note(about="machine faults only")])) == {"calm", "restored", "survived"}
    assert excused(judge([], whole=False)) == {"outcome", "durable", "answered", "recovery"}


def test_every_check_has_a_forgery():
    assert {check for check, *_ in FORGERIES + TIMELINES} == {check.__name__ for check in CHECKS}
    of_stories = {check for _, check, *_ in STORY_NOTES} | {"fidelity"}  # which has the next test
    assert of_stories == set(EVERY_CHECK) - {check.__name__ for check in CHECKS}


@pytest.mark.parametrize(
    ("kind", "errors", "status"),
    [
        ("measure", (20, 20, 20), "held"),
        ("measure", (60, 0, 0), "held"),
        ("measure", (20, 90, 20), "BROKEN"),
        ("keep", (20, 90, 20), "held"),
        ("keep", (70, 70, 70), "BROKEN"),
    ],
)
def test_error_rates_must_bear_out_the_fidelity(kind, errors, status):
    """In each basis, so many of 600 pairs are wrong. They were told to have 0.955, and asked to have 0.9."""
    true = honest()
    request = true["a.accepted1"].message | {"key": record.GAUGE_KEY, "kind": kind}
    lines = [note(about="story", name="purified"), true["a.accepted1"]._replace(message=request)]
    for (basis, wrong), n, site in itertools.product(zip("XYZ", errors, strict=True), range(600), "ab"):
        bit = int(site == "b" and (n < wrong) != (basis == "Y"))
        pair = {"pair": f"{basis}{n}", "basis": basis, "bit": bit, "fidelity": 0.955}
        lines.append(true[f"{site}.delivered1"]._replace(message=true[f"{site}.delivered1"].message | pair))
    verdict = Verdict()
    EVERY_CHECK["fidelity"](record.History(numbered(lines)), verdict)
    assert verdict.status == status


@pytest.mark.parametrize(
    ("basis", "errors", "words"),
    [("Z", 20, ""), ("Z", 100, "errors"), ("X", 150, ""), ("X", 0, "unlike bases")],
)
def test_noisy_bits_must_be_as_alike_as_their_fidelity_and_bases_say(basis, errors, words):
    lines = []
    for n in range(300):
        for label, bits in (("a", {"bit": 0}), ("b", {"basis": basis, "bit": int(n < errors)})):
            line = honest()[f"{label}.delivered1"]
            lines.append(line._replace(message=line.message | bits | {"pair": str(n), "fidelity": 0.9}))
    breaches = judge(numbered(lines))["entangled"].breaches
    assert [words in breach for breach in breaches] == [True] * bool(words)


def test_a_saved_record_is_judged_again(tmp_path):
    record.save(doctored("b.opened", None), tmp_path / "record.jsonl")
    done = witness("--judge", tmp_path / "record.jsonl")
    assert done.returncode == 1 and "BROKEN   agreement" in done.stdout


def test_the_witness_imports_nothing_from_swapchain():
    check = "import sys, witness.__main__; sys.exit('swapchain' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", check], cwd=ROOT).returncode == 0


def test_a_witness_that_is_held_up_does_not_take_that_for_quiet(monkeypatch):
    """Two seconds pass between any two of its looks, and the program is busy for the first five."""
    looks = itertools.count(1)

    class Busy:
        cursors = property(lambda _: {})
        settled = property(lambda _: next(looks) > 5)

    monkeypatch.setattr(session, "time", SimpleNamespace(monotonic=itertools.count(0, 2).__next__))
    asyncio.run(session._settle([Busy()]))
    assert next(looks) > 6


@pytest.mark.parametrize(
    ("hosts", "loss", "scheduler"),
    [(1, 0, "calendar"), (3, 0, "calendar"), (1, 0.02, "calendar"), (1, 0, "auto"), (1, 0.02, "greedy")],
)
def test_a_real_cluster_keeps_its_promises(tmp_path, hosts, loss, scheduler):
    options = ("--seconds", 6, "--speed", 0.1, "--loss", loss, "--hosts", hosts, "--scheduler", scheduler)
    done = witness("--seed", 1, *options, "--take-over-after", 1000, "--out", tmp_path / "run")
    assert done.returncode == 0, done.stdout + done.stderr


def test_qubit_pairs_are_entangled_wherever_their_sites_run(tmp_path):
    options = ("--story", "qubits", "--loss", 0, "--take-over-after", 1000)
    done = witness("--seed", 1, *options, "--out", tmp_path / "run")
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_real_cluster_keeps_its_promises_when_machines_fail(tmp_path):
    options = (
        "--story",
        "stale-mirror",
        "--episodes",
        1,
        "--no-cuts",
        "--speed",
        0.1,
        "--scheduler",
        "calendar",
    )
    done = witness("--seed", 1, *options, "--take-over-after", "never", "--out", tmp_path / "run")
    assert done.returncode == 0, done.stdout + done.stderr


ACROSS_A_SWITCH = """
import itertools, socket
from contextlib import suppress
from witness.switch import Switch

switch, ends = Switch(3), []
for rank, address in enumerate(switch.addresses):
    with switch.inside(rank):
        ends.append(socket.socket(type=socket.SOCK_DGRAM))
    ends[-1].bind((address, 9))
    ends[-1].settimeout(2)
for losing in (set(), {(0, 1)}, {(1, 2), (2, 1)}, set()):
    switch.cut(losing)
    lost = set(itertools.permutations(range(3), 2))
    for sender, receiver in sorted(lost):
        ends[sender].sendto(b"x", (switch.addresses[receiver], 9))
        with suppress(TimeoutError):
            ends[receiver].recv(1)
            lost.remove((sender, receiver))
    assert lost == losing, (lost, losing)
"""


@pytest.mark.skipif(not shutil.which("ip"), reason="ip is not installed")
def test_a_cut_loses_exactly_the_packets_that_it_names():
    done = subprocess.run([sys.executable, "-c", ACROSS_A_SWITCH], cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


MEETS_MISHAPS = """
import errno, os, socket, sys

connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
file = os.open("host-0/x", os.O_CREAT | os.O_RDWR)
for _ in sys.stdin:
    try:
        os.fsync(file)
        print("done", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


@pytest.mark.needs("cc")
def test_a_failing_disk_and_a_reset_reach_the_process_that_they_are_meant_for(tmp_path):
    (folder := tmp_path / "host-0").mkdir()
    disks, listener = FailingDisks(tmp_path), socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    with listener, subprocess.Popen(
        [sys.executable, "-c", MEETS_MISHAPS, str(port)], cwd=tmp_path, env=os.environ | disks.environment(folder),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
    ) as child, listener.accept()[0] as connection:  # fmt: skip

        def sync():
            print("sync", file=child.stdin, flush=True)
            return child.stdout.readline().strip()

        disks.fail(folder)
        assert sync() == "EIO"
        disks.heal(folder)
        assert sync() == "done"
        assert [reset_connections([child.pid], ports) for ports in ([], [port])] == [0, 1]
        with pytest.raises(ConnectionResetError):
            connection.recv(1)
