"""Live rounds check each request once it is over, and keep only what is open, with the verdict of one whole audit."""

import random
import shutil
from contextlib import closing

import msgspec
import numpy as np
import pytest
from rigs.audit.forging import Run, blocks, change, remove, repeat
from rigs.audit.rounds import result, serve_outside_clients, with_rounds

from swapchain.audit import live, schedule
from swapchain.audit.check import audit, last_round
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline import waits
from swapchain.audit.pipeline.checkpoint import checkpoint_of
from swapchain.audit.pipeline.contents import list_contents
from swapchain.audit.pipeline.frames import plain_size, unframed
from swapchain.audit.pipeline.ledger_bucket import SHELVES
from swapchain.audit.rows import ACT, HALF, REQUEST
from swapchain.audit.saved import conclude
from swapchain.audit.traces import TraceState
from swapchain.client_protocol.messages import Submit
from swapchain.explore.case import Case, ClientStep, Script
from swapchain.explore.simulation import ScriptedSimulation
from swapchain.formats import entries as e
from swapchain.formats import records as r
from swapchain.gateway.request_index import RequestIndex
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate
from swapchain.storage.store import Store, fold


@pytest.fixture(autouse=True)
def impatient(monkeypatch):
    """Chains are taken to be over after a third of a second, so that short runs have many rounds."""
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
    monkeypatch.setattr("swapchain.audit.findings.SHOWN", 10_000)
    monkeypatch.setattr(live, "sync", lambda path: None)


def rough(seed):
    draw, faults = random.Random(seed), []
    for at_ms in range(200, 2200, 250):
        do, site = (
            draw.choice(["kill", "kill", "pause", "partition"]),
            draw.choice(["aspen", "beech", "clover", "n4"]),
        )
        do = {700: "wipe", 1700: "rollback"}.get(at_ms, do)
        more = ", to_ms = 400" * (do == "rollback")
        faults.append(
            f'{{at_ms = {at_ms}, do = "{do}", nodes = ["{site}"], for_ms = {draw.choice([5, 200])}{more}}}'
        )
    scheduler = ["calendar", "greedy"][seed % 2]
    settings = [
        "duration_ms=2600",
        "hardware.fade_ms=30",
        "load.deadline_ms=300",
        f"protocol.scheduler={scheduler}",
    ]
    return load_scenario(
        None, [*settings, f"channel.loss={0.02 * (seed > 1)}", f"fault=[{', '.join(faults)}]"]
    )


@pytest.mark.parametrize("seed", range(4))
def test_rounds_during_a_run_with_faults_give_the_whole_audits_result(tmp_path, monkeypatch, seed):
    whole = simulate(rough(seed), tmp_path / "whole", drop_traces=False)
    with_rounds(monkeypatch, 170_000)
    streamed = simulate(rough(seed), tmp_path / "streamed")
    expected = result(whole)
    assert not any(expected[0]["violations"].values()) and result(streamed) == expected
    left = len(b"".join(last_round(streamed, 1, True).requests)) // REQUEST.itemsize
    assert left < expected[0]["submitted"] / 2
    live.finish(streamed)
    assert result(streamed) == expected


@pytest.fixture(scope="module")
def _calm(tmp_path_factory):
    scenario = load_scenario(None, ["duration_ms=2500", "hardware.fade_ms=30", "fault=[]"])
    return simulate(scenario, tmp_path_factory.mktemp("calm")).path


@pytest.fixture
def calm(_calm, tmp_path):
    return Run(shutil.copytree(_calm, tmp_path / "calm"))


def in_rounds(run, until=2_500_000):
    for time in range(300_000, until, 200_000):
        found = live.advance(run, time, workers=1)
    return found


@pytest.mark.parametrize(
    ("kind", "forge"),
    [
        *((kind, remove) for kind in (r.OPEN, r.ACCEPT, r.DELIVER, r.OUTCOME, r.SUBMIT)),
        *((kind, repeat) for kind in (r.DELIVER, r.OUTCOME)),
        *((kind, change(id=1)) for kind in (r.DELIVER, r.SUBMIT)),
        (r.ACCEPT, change(time=-50_000)),
        (r.OPEN, change(value=1)),
        (r.OUTCOME, change(flags=1)),
    ],
)
def test_a_forged_record_is_judged_as_in_a_whole_audit(calm, kind, forge):
    records = calm.read("clover")
    calm.write(
        "clover", forge(records, np.flatnonzero((records["kind"] == kind) & (records["time"] > 600_000))[0])
    )
    whole = audit(calm)
    in_rounds(calm)
    assert audit(calm).findings == whole.findings and (whole.findings or (kind, forge) == (r.SUBMIT, remove))


@pytest.mark.parametrize("kind", [r.ACCEPT, r.DELIVER, r.OUTCOME])
def test_a_request_that_is_told_of_again_long_after_it_was_checked_is_a_violation(calm, kind):
    records = calm.read("clover")
    again = records[records["kind"] == kind][5:6].copy()
    again["time"] = 2_000_000
    calm.write("clover", np.insert(records, np.searchsorted(records["time"], 2_000_000), again))
    in_rounds(calm)
    assert any(str(again["id"][0]) in finding for finding in audit(calm).findings["outcome"])


def append(run, names, first, entries):
    for name in names:
        peer = run.number("beech") + run.number("clover") - run.number(name)
        with closing(Store(run.disk(run.number(name)))) as store:
            stream = fold(store.frames())[peer][0]
            store.append(1 << 40, [e.Frame(peer, 0, first(stream), entries(stream))])


def first_of(kind):
    return lambda stream: [next(entry for entry in stream if isinstance(entry, kind))]


@pytest.mark.parametrize(
    ("names", "first", "entries", "words"),
    [
        (["beech", "clover"], len, first_of(e.Request), "entered twice"),
        (["beech", "clover"], len, first_of(e.Delivered), "it never opened"),
        (["clover"], lambda _: 3, lambda stream: stream[3:], "wrote over entry 3"),
        (["clover"], lambda _: 0, lambda stream: [stream[1], stream[0], *stream[2:]], "the two disks differ"),
        (["beech", "clover"], lambda _: 0, lambda stream: stream[1:], "the two disks differ"),
    ],
)
def test_a_change_to_the_checked_part_of_a_ledger_is_a_violation(calm, names, first, entries, words):
    in_rounds(calm)
    append(calm, names, first, entries)
    assert any(words in finding for findings in audit(calm).findings.values() for finding in findings)


def test_a_round_counts_a_short_hold_only_if_the_run_turns_out_undisturbed(calm):
    records = calm.read("clover")
    leases = records["kind"] == r.LEASE
    opened = records[(records["kind"] == r.OPEN) & (records["time"] > 500_000)][0]
    records["value"][leases & (records["id"] == opened["id"])] = opened["time"] + 1
    calm.write("clover", records)
    calm.set_header(engine="run")
    facts = calm.facts()
    (calm.path / "engine.json").unlink()
    in_rounds(calm)
    for late in (0, 1):
        calm.write_facts(msgspec.structs.replace(facts, late_messages=late))
        assert any("less than the hold" in finding for finding in audit(calm).findings["use"]) == (not late)


def test_what_a_round_keeps_does_not_grow_with_the_run(tmp_path, monkeypatch):
    kills = (f'{{at_ms = {at}, do = "kill", nodes = ["{name}"], for_ms = 30}}' for at, name in zip(
        range(150, 9000, 300), ["beech", "n4", "clover"] * 10, strict=True))  # fmt: skip
    scenario = load_scenario(None, ["duration_ms=9000", "hardware.fade_ms=30", f"fault=[{', '.join(kills)}]"])
    monkeypatch.setattr(waits, "MOST_EXACT", 0)
    monkeypatch.setattr(waits, "_DIGITS", 1)
    with_rounds(monkeypatch, 900_000)
    sizes = []

    def watch(*_):
        if (tmp_path / "run" / "audit").exists():
            sizes.append(
                sum(file.stat().st_size for file in (tmp_path / "run").glob("audit/**/*") if file.is_file())
            )

    run = simulate(scenario, tmp_path / "run", watch)
    assert sizes[-1] < 1.3 * sizes[len(sizes) // 5] and len(list(run.path.glob("audit/*"))) == 2
    summary = conclude(run)
    assert summary.held and 512 * blocks(run) < 0.2 * summary.records_audited * r.SIZE
    assert (
        sum(file.stat().st_size for file in run.path.glob("audit/*/**/*") if file.is_file()) < sizes[-1] / 5
    )


def test_outside_clients_requests_are_let_go_too(tmp_path, monkeypatch):
    expected = result(whole := serve_outside_clients(tmp_path / "whole", False))
    told = whole.read("clover")
    ended = told["id"][told["kind"] == r.OUTCOME]
    assert len(np.unique(ended)) < len(ended) and r.CANCEL in whole.read("beech")["kind"]
    with_rounds(monkeypatch, 170_000)
    streamed = serve_outside_clients(tmp_path / "streamed", None)
    assert not any(expected[0]["violations"].values()) and result(streamed) == expected
    left = np.frombuffer(b"".join(last_round(streamed, 1, True).requests), REQUEST)
    assert np.count_nonzero(left["client"] == r.OUTSIDE) < 20


def first_outside_request(run):
    records = run.read("beech")
    return records["id"][(records["kind"] == r.SUBMIT) & (records["value"] == r.OUTSIDE)][0]


@pytest.mark.parametrize(
    ("kind", "time", "changes", "broken"),
    [
        (r.OUTCOME, 2_500_000, {}, False),
        (r.OUTCOME, 1_300_000, {}, True),  # with no restart since
        (r.OUTCOME, 2_500_000, {"flags": 1}, True),
        (r.ACCEPT, 2_500_000, {"id": 1 << 16}, True),
        (r.VOID, 2_500_000, {}, True),
    ],
)
def test_what_is_told_again_of_an_outside_request_is_held_against_its_entries(
    tmp_path, kind, time, changes, broken
):
    run = serve_outside_clients(tmp_path / "run", False)
    records, request = run.read("clover"), first_outside_request(run)
    again = records[
        (records["kind"] == (r.OUTCOME if kind == r.VOID else kind)) & (records["id"] == request)
    ][:1].copy()
    again["time"], again["kind"], again["value"] = time, kind, request * (kind == r.VOID)
    for field, more in changes.items():
        again[field] += more
    retold = (records["kind"] == r.OUTCOME) & (records["id"] == request) & (records["time"] > 1_500_000)
    records = records[~retold]
    run.write("clover", np.insert(records, np.searchsorted(records["time"], time), again))
    assert bool(audit(run).findings) == broken
    in_rounds(run, 2_900_000)
    assert bool(audit(run).findings) == broken


def replace_machine(run, site, time):
    """The site's trace until then is gone, and so is all that its machine held of the rounds."""
    node, records = run.number(site), run.read(site)
    records = records[np.flatnonzero((records["kind"] == r.BOOT) & (records["time"] >= time))[0] :]
    seal = np.zeros(1, records.dtype)
    seal["time"], seal["kind"], seal["flags"] = records["time"][0], r.SEAL, 1
    run.write(site, np.append(seal, records))
    with checkpoint_of(RunContext(run), exclusive=True) as checkpoint:
        checkpoint.trace_states[node] = TraceState(node)
        live.save(run, checkpoint)
    kinds = {"halves": HALF, "acts": ACT} | {table: kind for table, (kind, _) in SHELVES.items()}
    for file in run.path.glob("audit/*/*-*/*/*"):
        table, fate = file.parent.parent.name.split("-")
        if fate == "waiting":
            rows = np.frombuffer(unframed(file.read_bytes()), kinds[table])
            rows[rows["node"] != node].tofile(file)
        elif node < run.number("clover"):  # shelves are at the ledger's first site
            file.unlink()
    list_contents(run.path, checkpoint.rounds, checkpoint.until, "rows")


@pytest.mark.parametrize(("site", "forged"), [("beech", False), ("clover", False), ("clover", True)])
def test_a_site_on_a_replaced_machine_is_told_again_in_the_first_life_that_its_trace_has(
    tmp_path, site, forged
):
    """Beech also loses the SUBMIT records of requests that are still held, and that clover has been told of."""
    kill = f'{{at_ms=2000, do="kill", nodes=["{site}"], for_ms=20}}'
    run = serve_outside_clients(tmp_path / "run", False, kill)
    request, records = first_outside_request(run), run.read(site)
    again = records[(records["kind"] == r.OUTCOME) & (records["id"] == request)]
    again["time"], again["flags"] = 2_500_000, again["flags"] + forged
    run.write(site, np.insert(records, np.searchsorted(records["time"], 2_500_000), again))
    in_rounds(run, 2_000_000)
    replace_machine(run, site, 2_000_000)
    findings = [finding for found in audit(run).findings.values() for finding in found]
    assert len(findings) == forged, findings
    assert all(f"{request} was expired, but the ledger has it delivered" in found for found in findings)


@pytest.mark.parametrize(("site", "wanted"), [("beech", 1000), ("clover", 5000)])
def test_a_replaced_machine_is_told_of_built_in_pairs_again_behind_an_outside_request(
    tmp_path, monkeypatch, site, wanted
):
    """The longer request is still open. Later rounds take some entries late, since SYNC records are lost too."""
    monkeypatch.setattr("swapchain.gateway.replay.ReplayPositions.get", lambda *_: 0)
    monkeypatch.setattr("swapchain.gateway.listener.fits", lambda *_: False)
    kill = f'fault=[{{at_ms=1500, do="kill", nodes=["{site}"], for_ms=20}}]'
    scenario = load_scenario(None, ["duration_ms=3000", "hardware.fade_ms=30", "load.deadline_ms=300", kill])
    step = ClientStep(50, "beech", Submit("clover", "long", "measure", wanted, 2500, 1))
    simulation = ScriptedSimulation(Case(scenario, Script((step,))), tmp_path / "run")
    simulation.run(None, False)
    simulation.close_sockets()
    records = (run := Run(tmp_path / "run")).read(site)
    pairs = records["id"][records["kind"] == r.DELIVER]
    assert len(np.unique(pairs)) < len(pairs)
    in_rounds(run, 1_500_000)
    replace_machine(run, site, 1_500_000)
    for time in range(1_600_000, 2_900_000, 300_000):
        live.advance(run, time, workers=1)
    assert not audit(run).findings


def test_a_key_that_comes_again_long_after_its_request_was_let_go_is_a_violation(tmp_path, monkeypatch):
    def find(index, *key, real=RequestIndex.find):
        """It forgets one ended request, once. A submission is tried again until the index has it."""
        status = real(index, *key)
        if status and status.key == "k2" and status.outcome != "open":
            monkeypatch.setattr(RequestIndex, "find", real)
            return None
        return status

    monkeypatch.setattr(RequestIndex, "find", find)
    with_rounds(monkeypatch, 170_000)
    findings = audit(serve_outside_clients(tmp_path / "run", None)).findings
    assert any("share the key" in finding for finding in findings["outcome"])


def test_many_waits_are_rounded_alike_however_they_are_gathered(monkeypatch):
    monkeypatch.setattr(waits, "MOST_EXACT", 3000)
    rows = np.zeros(50_000, waits.WAITS)
    rows["wait"] = rows["total"] = rows["longest"] = exact = np.random.default_rng(1).integers(
        1e5, 3e5, len(rows)
    )
    rows["count"], whole, gathered = 1, None, b""
    for part in np.split(rows, 25):
        gathered = waits.condensed([gathered, part.tobytes()]).tobytes()
    assert gathered == (whole := waits.condensed([rows.tobytes()])).tobytes() and len(whole) <= 2001
    assert (whole["total"].sum(), whole["longest"].max()) == (exact.sum(), exact.max())
    assert waits.percentile(whole, 99) == pytest.approx(np.percentile(exact, 99), rel=0.0005)


@pytest.mark.parametrize(("wish", "dropped"), [(None, True), (False, False)])
def test_large_traces_are_dropped_unless_the_user_wants_them(tmp_path, monkeypatch, wish, dropped):
    monkeypatch.setattr(schedule, "MOST_BYTES", 300_000)
    monkeypatch.setattr(schedule, "_LOOK_EVERY", 0)
    run = simulate(load_scenario(None, ["duration_ms=1500"]), tmp_path / "run", drop_traces=wish)
    summary = conclude(run)
    assert summary.held and (summary.audited_live_until_ms is not None) == dropped


@pytest.mark.parametrize(
    ("size", "free", "due"), [(10**8, 10**10, False), (10**8, 3 * 10**8, True), (11 * 10**7, 10**10, True)]
)
def test_traces_are_dropped_sooner_on_a_small_disk_or_if_one_is_huge(tmp_path, monkeypatch, size, free, due):
    monkeypatch.setattr(schedule, "_LOOK_EVERY", 0)
    monkeypatch.setattr(schedule, "_MOST_OF_ONE", 105 * 10**6)
    monkeypatch.setattr(schedule, "disk_usage", lambda _: shutil._ntuple_diskusage(0, 0, free))
    with (trace := tmp_path / "trace").open("wb") as file:
        file.truncate(size)
    assert schedule.RoundSchedule(tmp_path, [trace], None).due(lambda: 1) == due


def test_the_traces_that_moved_nodes_have_left_behind_count_towards_a_round(tmp_path, monkeypatch):
    monkeypatch.setattr(schedule, "_LOOK_EVERY", 0)
    rounds = schedule.RoundSchedule(tmp_path, [], None)
    rounds.inherited = schedule.MOST_BYTES
    assert rounds.due(lambda: 1) and not rounds.due(lambda: 2)


def test_waiting_rows_take_less_than_half_their_room_and_plain_ones_are_read_too(_calm, tmp_path):
    run = Run(shutil.copytree(_calm, tmp_path / "run"))
    expected = result(run)
    live.advance(run, 2_000_000)
    files = list(run.path.glob("audit/0/*-waiting/*/*"))
    stored = sum(file.stat().st_size for file in files)
    assert 0 < 2 * stored < (plain := sum(map(plain_size, files)))
    assert result(run) == expected
    assert plain == sum(file.write_bytes(unframed(file.read_bytes())) for file in files)
    list_contents(run.path, 1, 2_000_000, "rows")
    assert plain == sum(map(plain_size, files)) and result(run) == expected
