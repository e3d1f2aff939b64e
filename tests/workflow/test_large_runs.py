"""A run whose traces were dropped is reported from its Parquet files, without holding its rows in memory."""

import shutil

import polars as pl
import pytest

import swapchain
from swapchain.audit import live, saved
from swapchain.report import fault_costs, results, select_pairs
from swapchain.report.chart_tables import hops_table, time_table, waits_table


@pytest.fixture
def dropped(copy, monkeypatch):
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
    monkeypatch.setattr(saved, "_WORTH_SAVING", 0)
    run = swapchain.Run(copy)
    for until in (700_000, 1_400_000):
        live.advance(run.folder, until)
    saved.conclude(run.folder)
    monkeypatch.delattr(results, "last_round")
    return run


def test_the_tables_are_the_same_and_need_no_second_audit(rough, dropped):
    assert len(list(dropped.path.glob("results/pairs-*.parquet"))) == 4
    assert dropped.requests.equals(rough.requests) and dropped.pairs.equals(rough.pairs)
    assert dropped.site_pairs.equals(rough.site_pairs)
    assert (
        dropped.scan_pairs().filter(status="void").collect().height
        == rough.pairs.filter(status="void").height
    )


def test_a_large_runs_report_takes_rounded_tallies_and_can_still_draw_its_last_pairs(
    rough, dropped, monkeypatch
):
    exact = [table(rough) for table in (time_table, hops_table, waits_table)]
    monkeypatch.setattr(results, "MOST_EXACT", 100)
    monkeypatch.setattr(select_pairs, "MOST_EXACT", 100)
    for name in ("requests", "pairs"):
        monkeypatch.delattr(results.RunResults, name)
    assert dropped.large and "lease sent" in dropped.report().read_text()
    for table, expected in zip((time_table, hops_table, waits_table), exact, strict=True):
        found, expected = (
            each.select(pl.col(pl.Float64)).fill_null(0).to_numpy() for each in (table(dropped), expected)
        )
        assert found == pytest.approx(expected, rel=0.004)


def test_a_fault_has_its_cost_although_its_traces_were_dropped(rough, dropped):
    assert dropped.summary.audited_live_until_ms > dropped.faults["from_ms"].item()
    assert dropped.faults.equals(rough.faults) and rough.faults["site_pairs_hit"].item() > 0


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_cost_is_unknown_if_the_rounds_kept_no_crossings(dropped, monkeypatch):
    monkeypatch.setattr(results, "last_round", saved.last_round, raising=False)
    for file in dropped.path.glob("results/crossings-*-*"):
        file.unlink()
    assert swapchain.Run(dropped.path).faults["site_pairs_hit"].item() is None


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_large_run_that_is_read_in_stretches_gives_the_same_costs(monkeypatch, scheduler):
    blows = [("kill", "n3", 40), ("pause", "n4", 20), ("kill", "aspen", 900), ("partition", "n1", 60)] * 2
    blows[-1] = "partition", "aspen", 1500  # so that it is served again long after the kill has ended
    faults = [
        {"at_ms": 600 * n, "do": do, "nodes": [name], "for_ms": for_ms}
        for n, (do, name, for_ms) in enumerate(blows, 1)
    ]
    settings = {
        "duration_ms": 7000,
        "load.deadline_ms": 300,
        "protocol.scheduler": scheduler,
        "fault": faults,
    }
    run = swapchain.simulate(None, settings)
    assert run.faults["site_pairs_hit"].min() > 0
    monkeypatch.setattr(results, "MOST_EXACT", 100)
    monkeypatch.setattr(fault_costs, "_NEAR_MS", 800)
    assert swapchain.Run(run.path).faults.equals(run.faults)


def test_a_fault_that_several_hosts_have_logged_is_listed_once(rough, copy):
    run = swapchain.Run(copy)
    for host in (1, 2):
        run.folder.log_faults(rough.folder.faults(), host)
    assert run.faults.equals(rough.faults)


def test_a_report_says_when_rows_are_missing(dropped, monkeypatch):
    monkeypatch.setattr(results, "last_round", saved.last_round, raising=False)
    shutil.rmtree(dropped.path / "results")
    run = swapchain.Run(dropped.path)
    with pytest.warns(UserWarning, match="requests are missing from its tables"):
        assert run.held and run.requests.height < run.summary.submitted


@pytest.mark.parametrize("large", [False, True])
def test_a_fault_hits_sites_whose_last_pairs_were_audited_long_before_it(tmp_path, monkeypatch, large):
    (tmp_path / "demand.csv").write_text(
        "src,dst,clients,start_ms,stop_ms\nbeech,clover,2,0,500\nbeech,clover,2,20100,\n"
    )
    fault = {"at_ms": 20_000, "do": "kill", "nodes": ["n3"], "for_ms": 500}
    settings = {"duration_ms": 21_000, "load.demand": str(tmp_path / "demand.csv"), "fault": [fault]}
    run = swapchain.simulate("demo", settings, out=tmp_path / "run")
    expected = run.faults
    assert expected["site_pairs_hit"].item() == 1
    with monkeypatch.context() as before_the_fault:
        before_the_fault.setattr("swapchain.formats.folder.RunFolder.faults", lambda *_: [])
        live.advance(run.folder, 19_000_000)
    monkeypatch.setattr(results.RunResults, "large", large)
    assert swapchain.Run(run.path).faults.equals(expected)
