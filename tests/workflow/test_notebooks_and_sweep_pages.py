"""Results in a notebook's cell, and a sweep's page, as a browser shows them."""

import gc
import pickle
from base64 import b64decode
from pathlib import Path

import polars as pl
import pytest
from rigs.workflow.chromium import cells, downloaded, drawn, flaws, number
from rigs.workflow.page_text import SHORT, words

import swapchain
from swapchain.report.grades import GRADES_NOTE

in_browser = pytest.mark.needs("chromium")


def notebook(cell):
    Path("notebook.html").write_text(
        f"<!doctype html><meta charset=utf-8><h1>Notes</h1>{cell}", encoding="utf-8"
    )
    return Path("notebook.html")


@in_browser
def test_a_cell_shows_the_report_of_a_run_that_nothing_else_holds(view):
    report = swapchain.simulate("line8", SHORT).report()
    gc.collect()
    page = view(notebook(report._repr_mimebundle_(include=None, exclude=None)["text/html"]))
    frame = page.frame_locator("iframe")
    assert frame.locator("h2").first.inner_text() == "All five promises held"
    frame.locator("a[href='#pairs']").click()
    assert frame.locator("h1").inner_text() == "line8" and page.frames[1].evaluate("scrollY") > 0


def test_a_temporary_folder_goes_with_its_reports_path():
    report = swapchain.simulate("line8", SHORT).report()
    folder = Path(report.parent)
    del report
    gc.collect()
    assert not folder.exists()


def test_a_cell_shows_a_pair_or_a_comparison_and_the_path_is_still_a_path(rough):
    def shown(path):
        return path._repr_mimebundle_()

    assert "Space-time diagram" in shown(rough.explain("void", "pair.html"))["text/html"]
    assert "<svg" in shown(rough.explain("void", "pair.svg"))["image/svg+xml"]
    assert b64decode(shown(rough.explain("void", "pair.png"))["image/png"]) == Path("pair.png").read_bytes()
    assert shown(rough.explain("void", "pair.pdf")) == {}
    page = swapchain.compare([rough, rough])
    assert "2 runs compared" in shown(page)["text/html"]
    assert page == Path("comparison.html") == pickle.loads(pickle.dumps(page)) and shown(page.parent) == {}


@in_browser
def test_a_sweep_writes_a_page_that_reads_well_on_a_phone(command, view):
    vary = ["--vary", "hardware.fade_ms=12,16,50", "--vary", "protocol.order=nested,sequential"]
    vary += ["--set", "protocol.commit=auto"]
    status, text = command(
        "sweep",
        "line8",
        *vary,
        "--seeds",
        2,
        "--set",
        "duration_ms=500",
        "--set",
        "warmup_ms=200",
        "--out",
        "out",
    )
    assert status == 0 and "Wrote out/report.html" in text
    page, means = view(Path("out/report.html")), pl.read_csv("out/means.csv")
    assert flaws(page) == {} and page.inner_text("#grades") == GRADES_NOTE
    assert "95% confidence interval" in page.inner_text("#bars")
    assert page.locator("#plots svg").count() == 7 and "Meanwait(ms)" in drawn(page, "#plots")
    rates = [number(row[2]) for row in cells(page, "#means")]
    assert rates == pytest.approx(means["delivered_per_sim_s.mean"].to_list(), abs=0.06)
    assert len(downloaded(page, page.locator("#means a[download]"))[1]) == means.height == 6


def test_a_sweeps_page_with_one_seed_no_key_or_too_many_lines_says_so():
    table = swapchain.run_sweep("line8", {}, SHORT, seeds=1, jobs=1)
    assert "each setting ran with one seed" in words(swapchain.report_sweep(table))
    crowded = pl.DataFrame({"a": range(50)}).join(pl.DataFrame({"b": range(45)}), how="cross")
    said = words(swapchain.report_sweep(crowded.join(table, how="cross"), "fidelity"))
    assert "none, since the plot would have 45 lines" in said and "the first 500 of 2,250 settings" in said


def test_a_sweep_marks_the_means_of_runs_that_lost_a_ledger(command):
    wipe = 'fault=[{at_ms=300, do="wipe", nodes=["west", "east"], for_ms=10}]'
    short = ["--set", "duration_ms=500", "--set", "warmup_ms=200", "--seeds", 2]
    status, text = command(
        "sweep", "line8", "--set", wipe, "--vary", "fault.0.do=kill,wipe", *short, "--out", "out"
    )
    assert status == 1 and pl.read_csv("out/results.csv")["partial"].to_list() == [False, False, True, True]
    assert [line.split()[0] for line in text.splitlines() if "(partial)" in line] == ["wipe"]
    assert "(partial)" in words("out/report.html") and "lost records" in Path("out/plot.svg").read_text()


def test_a_cell_shows_a_plan():
    plan = swapchain.plan("line8")
    said = words(notebook(plan._repr_html_()))
    assert (
        repr(plan) in said and "100% of the demand" in said and f"{plan.ceiling_per_s:,.0f} requests" in said
    )
    assert "confirmed" in said and plan.nodes.sort("worth_per_s")["name"][-1] in said
    refused = swapchain.plan("line8", {"hardware.fade_ms": 2})
    assert refused.demand["note"][0] in words(notebook(refused._repr_html_()))
    assert "has no load" in swapchain.plan("line8", {"load.demand": ""})._repr_html_()
