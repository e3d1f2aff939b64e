"""The figures, the tables behind them, and what `swapchain check` prints."""

import json
import time

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from swapchain.audit.check import audit, audit_tables
from swapchain.audit.rows import RECORD
from swapchain.audit.traces import chain_records
from swapchain.cli.main import app
from swapchain.cli.summary import finish
from swapchain.formats import entries as e
from swapchain.formats import records as r
from swapchain.formats.folder import FaultEvent
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

SITES = ("aspen", "beech", "clover", "dogwood", "elder", "fern")


def test_rates_and_waits_match_a_plain_count_of_the_traces(run):
    submitted, ended = {}, {}
    for site in SITES:
        for record in run.read(site):
            if record["kind"] == r.SUBMIT:
                submitted[record["id"]] = record["time"]
            elif record["kind"] == r.OUTCOME and record["id"] % e.ID_NODES == run.number(site):
                ended[record["id"]] = record["time"]
    in_window = sum(100_000 <= when < 700_000 for when in ended.values())
    waits = sorted((ended[id] - when) / 1000 for id, when in submitted.items() if when >= 100_000)

    s = audit(run)
    assert s.submitted == s.accepted == s.delivered == len(submitted)
    assert s.delivered_per_sim_s == pytest.approx(in_window / 0.6)
    assert s.delivered_per_wall_s == pytest.approx(s.delivered_per_sim_s * s.speed)
    assert sum(share.delivered for share in s.by_hops.values()) == in_window
    assert sum(share.keep_delivered for share in s.by_hops.values()) == s.by_kind["keep"].delivered
    assert (s.wait_ms.p50, s.wait_ms.max) == pytest.approx((waits[(len(waits) - 1) // 2], waits[-1]))
    assert (s.starved_clients, s.pairs_one_sided, s.peak_stranded_endpoints) == (0, 0, 0)


def test_the_tables_agree_with_the_records_of_a_chain(run):
    tables = audit_tables(run)
    assert len(tables.requests) == tables.summary.submitted
    assert tables.requests["pairs"].sum() == len(tables.pairs) == tables.summary.pairs_delivered
    pair = tables.pairs[tables.pairs["grade"] == e.CONFIRMED][-1]
    records = chain_records(run, pair["chain"])
    assert np.count_nonzero(records["kind"] == r.SWAP) == pair["hops"] - 1
    opens = records[records["kind"] == r.OPEN]
    assert sorted(zip(opens["node"], opens["time"], strict=True)) == list(
        zip(pair["ends"], pair["opened"], strict=True)
    )


def test_busy_time_is_the_sum_of_what_each_memory_held(run):
    loaded, busy = {}, 0
    for record in run.read("n4"):
        if record["kind"] == r.LOAD:
            loaded[record["a"]] = record["time"]
        for field in {r.SWAP: "ab", r.RELEASE: "a"}.get(record["kind"], ""):
            busy += record["time"] - loaded.pop(record[field])
    assert audit_tables(run).busy[run.number("n4")] == busy > 0


def test_a_dead_hub_strands_sixteen_endpoints(tmp_path):
    summary = audit(simulate(load_scenario("crash8"), tmp_path))
    assert (summary.exit_status, summary.faults_fired, summary.peak_stranded_endpoints) == (0, 2, 16)


def test_check_keeps_the_wall_times_that_the_run_measured(run):
    assert finish(run, time.monotonic() - 100) == 0
    before = json.loads((run.path / "summary.json").read_text())
    printed = CliRunner().invoke(app, ["check", str(run.path)])
    assert printed.exit_code == 0
    assert printed.output.startswith("demo (sim): all five promises held")
    assert before["wall_s"] > 100
    assert json.loads((run.path / "summary.json").read_text()) == before


def test_check_replaces_a_summary_that_a_power_cut_has_left_empty(run):
    (run.path / "summary.json").write_bytes(b"")
    assert CliRunner().invoke(app, ["check", str(run.path)]).exit_code == 0
    assert json.loads((run.path / "summary.json").read_text())["delivered"] > 0


def test_check_prints_a_broken_promise_first_and_exits_1(run):
    records = run.read("clover")
    run.write("clover", records[records["kind"] != r.LEASE])
    printed = CliRunner().invoke(app, ["check", str(run.path)])
    assert printed.exit_code == 1
    assert "BROKEN" in printed.output.splitlines()[0]
    assert "held no lease" in " ".join(printed.output.split())


def test_real_crashes_are_not_counted_as_faults_that_fired(run):
    run.log_faults([FaultEvent(900_000, -1, "kill", undone, (run.number("n4"),)) for undone in (False, True)])
    run.set_facts(node_crashes=1, compiled=True)
    summary = audit(run)
    assert (summary.faults_fired, summary.node_crashes, summary.compiled, summary.exit_status) == (
        0,
        1,
        True,
        0,
    )
    run.set_facts(node_errors=["ZeroDivisionError"])
    assert audit(run).exit_status == 3


def test_a_refusal_that_a_crash_kept_from_its_client_does_not_count(demo):
    run = demo('fault=[{at_ms = 300, do = "kill", nodes = ["beech"], for_ms = 50}]')
    records, before = run.read("beech"), audit(run)
    boot = np.flatnonzero(records["kind"] == r.BOOT)[1]
    again = boot + np.flatnonzero(records["kind"][boot:] == r.SUBMIT)[0]
    refusal = np.array(
        [(300_000, records["id"][again], 0, 0, records["b"][again], e.OVERLOADED, 0, r.REFUSE)], RECORD
    )
    run.write("beech", np.insert(records, boot, refusal))
    after = audit(run)
    assert (after.exit_status, after.refused, after.delivered) == (0, before.refused, before.delivered)


def test_late_messages_and_refusals_are_spelled_out(demo, capsys):
    run = demo("hardware.fade_ms=12")
    facts = run.facts()
    run.set_facts(late_messages=facts.messages // 50)
    assert audit(run).rates_trusted  # the machine cannot make a message late in `sim`
    run.set_header(engine="run")
    assert finish(run, None) == 0
    printed = capsys.readouterr().out
    assert "Do not trust the rates" in printed
    assert f"Refused as too_far: {facts.refusal_notes['too_far']}" in printed
    summary = audit(run)
    assert not summary.rates_trusted
    assert summary.reasons["too_far"] > 0
    assert summary.starved_clients == summary.refused_clients == summary.reasons["too_far"]


def test_messages_that_an_injected_pause_made_late_cast_no_doubt_on_the_rates(demo):
    run = demo('fault=[{at_ms = 100, do = "pause", nodes = ["n4"], for_ms = 400}]')
    run.set_header(engine="run")
    run.set_facts(late_messages=run.facts().messages // 20)
    assert audit(run).rates_trusted


def test_a_speed_that_no_engine_has_measured_is_unknown(run):
    """As when a cluster has crashed after its window, and has been brought up again."""
    run.write_facts(replace(run.facts(), speed=0.0))
    s = audit(run)
    assert (s.speed, s.delivered_per_wall_s) == (None, None) and s.delivered_per_sim_s
    printed = CliRunner().invoke(app, ["check", str(run.path)]).output
    assert "per simulated second" in printed and "wall second" not in printed
