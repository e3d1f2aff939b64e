"""What cannot be checked is reported as such: never as passed, and never as a violation."""

import os
import shutil
from contextlib import closing
from unittest.mock import patch

import numpy as np
import pytest
from rigs.audit.forging import audit_both_ways

from swapchain.audit import live
from swapchain.audit.check import audit, audit_tables
from swapchain.formats import records as r
from swapchain.formats.entries import ID_NODES
from swapchain.report.results import RunResults
from swapchain.storage.store import Store


def only_unchecked(run):
    summary = audit(run)
    assert summary.findings == {}
    assert summary.exit_status == 1
    return "\n".join(summary.unchecked)


@pytest.mark.parametrize("node", ["n4", "beech", "dogwood"])
@pytest.mark.parametrize("share", [0.001, 0.31, 0.5, 0.9999])
def test_a_cut_short_trace_is_unchecked(run, node, share):
    trace = run.trace(run.number(node))
    os.truncate(trace, int(trace.stat().st_size * share))
    assert f"{node}'s memories" in only_unchecked(run)


@pytest.mark.parametrize("node", ["n4", "beech", "dogwood"])
def test_a_missing_trace_is_unchecked(run, node):
    run.trace(run.number(node)).unlink()
    unchecked = only_unchecked(run)
    assert "its trace is missing" in unchecked
    assert "pairs that cross a gap" in unchecked


@pytest.mark.parametrize("node", ["n4", "beech", "dogwood"])
@pytest.mark.parametrize("first", [0, 301, -300])
def test_pages_lost_from_within_a_trace_are_unchecked(run, node, first):
    records = run.read(node)
    records[first : first + 256] = 0
    run.write(node, records)
    assert f"until {records['time'][first + 256] / 1000:.3f} ms" in only_unchecked(run)


def test_a_gap_that_hides_an_ends_half_does_not_make_its_unused_try_the_half(demo):
    run = demo("hardware.link_success=0.6")
    records = run.read("beech")
    kind, chain, worked = records["kind"], records["id"], records["flags"] == 1
    for opened in chain[kind == r.OPEN]:
        half, *_ = np.flatnonzero((chain == opened) & (kind == r.LOAD) & worked)
        records[half] = 0
    run.write("beech", records)
    assert "beech" in only_unchecked(run)


def test_a_trace_that_lost_its_tail_before_a_restart_is_unchecked_until_then(demo):
    run = demo('fault=[{at_ms = 300, do = "kill", nodes = ["beech"], for_ms = 50}]')
    records = run.read("beech")
    boot = np.flatnonzero(records["kind"] == r.BOOT)[1]
    late_seal = np.array([(350_000, 0, 0, 0, 0, 0, 1, r.SEAL)], records.dtype)
    run.write("beech", np.concatenate([records[: boot - 300], late_seal, records[boot:]]))
    assert "until 350.000 ms" in only_unchecked(run)


def test_a_lost_machine_takes_traces_and_disks_with_it(run):
    for name in ("aspen", "beech", "n1", "n2"):
        run.trace(run.number(name)).unlink()
        run.disk(run.number(name)).unlink(missing_ok=True)
    assert "aspen's memories and what its clients were told" in only_unchecked(run)


@pytest.mark.parametrize("wiped", ["beech", "clover"])
def test_a_lost_trace_hides_what_a_disk_held_before_a_wipe(demo, wiped):
    run = demo(f'fault=[{{at_ms = 300, do = "wipe", nodes = ["{wiped}"]}}]')
    run.trace(run.number("beech")).unlink()
    only_unchecked(run)
    run.disk(run.number("beech")).unlink()
    only_unchecked(run)


def test_a_damaged_disk_is_unchecked(run):
    run.disk(run.number("beech")).write_bytes(b"not a database, " * 100)
    assert "beech's copies of its ledgers" in only_unchecked(run)


def test_a_run_that_never_finished_is_unchecked(run):
    (run.path / "engine.json").unlink()
    for name in ("beech", "clover"):  # as a killed `sim` leaves them
        with closing(Store(run.disk(run.number(name)))) as store:
            store.roll_back(400_000, 1_000_000)
    assert "never finished" in only_unchecked(run)


def test_the_rest_is_still_checked(run):
    run.trace(run.number("fern")).unlink()
    records = run.read("clover")
    records["flags"][np.flatnonzero(records["kind"] == r.OPEN)[5]] ^= 1
    run.write("clover", records)
    summary = audit(run)
    assert summary.violations["physics"] == 1
    assert summary.unchecked


def test_a_ledger_that_lost_both_disks_is_reported_as_gone(demo):
    run = demo('fault=[{at_ms = 300, do = "wipe", nodes = ["beech", "clover"], for_ms = 50}]')
    assert "ledger of beech and clover: requests and pairs that were lost" in only_unchecked(run)
    summary = audit(run)
    assert summary.unsettled <= 6 < summary.delivered  # those that had ended before still count


@pytest.mark.parametrize("peer", ["clover", "dogwood"])
def test_what_was_delivered_still_counts_once_both_disks_are_gone(run, peer):
    """Clover's pairs are kept, and dogwood's measured. Only the times of delivery are a few milliseconds off."""
    before = audit_tables(run)
    for name in ("beech", peer):
        run.disk(run.number(name)).unlink()
    after = audit_tables(run)
    assert "lost with both" in only_unchecked(run)
    for key in ("delivered", "pairs_delivered", "pairs_confirmed", "pairs_leased", "wait_ms"):
        assert getattr(after.summary, key) == getattr(before.summary, key)
    for table, fields in (
        ("requests", ["pairs", "hops"]),
        ("pairs", ["position", "request", "grade", "hops"]),
    ):
        assert getattr(after, table)[fields].tolist() == getattr(before, table)[fields].tolist()
    assert after.summary.pairs_per_sim_s == pytest.approx(before.summary.pairs_per_sim_s, rel=0.02)


def test_two_wipes_with_a_recovery_between_lose_nothing(demo):
    wipe = '{{at_ms = {}, do = "wipe", nodes = ["{}"], for_ms = 10}}'
    run = demo(f"fault=[{wipe.format(100, 'beech')}, {wipe.format(500, 'clover')}]")
    assert audit(run).exit_status == 0


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
def test_a_fault_that_is_never_undone_leaves_requests_unsettled(demo, action):
    run = demo(f'fault=[{{at_ms = 300, do = "{action}", nodes = ["clover"]}}]')
    summary = audit(run)
    assert summary.exit_status == 0
    assert summary.unsettled > 0

    run.forget_faults()
    assert audit(run).violations["outcome"] > 0


def test_a_trace_that_comes_back_after_a_round_is_not_read_twice(run):
    whole, trace = audit(run), run.trace(run.number("beech"))
    live.advance(run, 300_000, drop=False)
    away = trace.rename(run.path / "away")
    live.advance(run, 400_000, drop=False)
    away.rename(trace)
    summary = audit(run)
    assert not summary.findings and list(summary.trace_gaps) == ["beech"]
    assert summary.submitted <= whole.submitted


def with_two_gaps(run):
    """Every site's trace lacks its start, and some records later on."""
    for node in run.scenario().nodes:
        if node.endpoint:
            records = run.read(node.name)
            times = records["time"].copy()
            records[(times > 400_000) & (times < 500_000)] = 0
            lost = np.array([(50_000, 0, 0, 0, 0, 0, 1, r.SEAL)], records.dtype)
            run.write(node.name, np.concatenate([lost, records[times > 50_000]]))
    return audit(run)


def test_no_wait_is_made_up_for_a_request_that_ended_in_a_gap(run):
    whole, waits = audit(run).wait_ms, with_two_gaps(run).wait_ms
    assert 0 < waits.mean <= waits.max <= whole.max


def test_pairs_after_a_gap_at_both_sites_count_in_the_rate(run):
    whole = audit(run).pairs_per_sim_s
    assert with_two_gaps(run).pairs_per_sim_s > whole / 2


@pytest.mark.parametrize("wiped", [[], ["beech"], ["clover"]])
@pytest.mark.parametrize("gap", [(50, 150), (0, 400), (300, 550)])
def test_gaps_at_both_sites_move_few_pairs_out_of_the_window(demo, wiped, gap):
    """Only a pair that was under way at one of the window's edges may fall on the wrong side of it."""
    faults = ", ".join(f'{{at_ms = 20, do = "wipe", nodes = ["{name}"], for_ms = 10}}' for name in wiped)
    run = demo(f"fault=[{faults}]", "warmup_ms=200", "duration_ms=1200")
    whole = audit(run)
    for name in ("beech", "clover"):
        records = run.read(name)
        records[(records["time"] >= gap[0] * 1000) & (records["time"] < gap[1] * 1000)] = 0
        run.write(name, records)
    summary = audit_both_ways(run)
    assert not summary.findings and summary.pairs_delivered == whole.pairs_delivered
    assert summary.pairs_per_sim_s == pytest.approx(whole.pairs_per_sim_s, rel=0.02)


@pytest.mark.parametrize("rounds", [False, True])
@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_the_tables_have_no_time_or_wait_that_a_gap_has_made_up(run, rounds):
    whole = RunResults(shutil.copytree(run.path, run.path.with_name("whole")))
    with_two_gaps(run)
    for border in range(100_000, 700_000, 100_000) if rounds else ():
        with patch("swapchain.audit.pipeline.checkpoint._PATIENCE", 1):
            live.advance(run, border, drop=False)
    results = RunResults(run.path)
    requests = results.requests.join(whole.requests, on="request").drop_nulls("wait_ms")
    assert len(requests) > len(whole.requests) / 2
    assert (requests["wait_ms"] - requests["wait_ms_right"]).abs().max() == 0
    pairs = results.pairs.join(whole.pairs, on="pair").drop_nulls("delivered_ms")
    assert len(pairs) == whole.summary.pairs_delivered
    assert (pairs["delivered_ms"] >= pairs["pair"] // ID_NODES / 1000 - 2).all()
    assert (pairs["delivered_ms"] <= pairs["delivered_ms_right"]).all()
    counted = results.window_tally
    assert counted["total"].sum() / counted["count"].sum() / 1000 == pytest.approx(
        results.summary.wait_ms.mean, abs=0.001
    )


def test_a_pair_on_one_disk_is_delivered_in_no_table(demo):
    results = RunResults(demo('fault=[{at_ms = 300, do = "kill", nodes = ["dogwood", "fern"]}]').path)
    assert len(results.pairs.filter(status="delivered")) == results.summary.pairs_delivered
    for table in (results.requests, results.site_pairs):
        assert table["pairs_delivered"].sum() == results.summary.pairs_delivered
