"""Figures that would mislead: of a long trace, of requests that expire, of slow routes and of overridden settings."""

import json
import re
from pathlib import Path

import polars as pl
import pytest

import swapchain
from swapchain.figure_text import ms_text, rate_text, share_text
from swapchain.networks.shapes import chain
from swapchain.report.chart_tables import hops_table, time_table, waits_table
from swapchain.report.differences import differences, settings_used


def line(**tables):
    """A scenario of three links with these tables as its load, and no `duration_ms`."""
    swapchain.write_scenario(swapchain.from_networkx(chain(hops=3)), "line")
    text = '[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[load]\n'
    for name, rows in tables.items():
        Path(f"line/{name}.csv").write_text("\n".join(rows))
        text += f'{name} = "{name}.csv"\n'
    Path("line/scenario.toml").write_text(text)
    return "line"


def text_of(page):
    return " ".join(re.sub(r"<svg.*?</svg>|<[^>]*>", " ", page.read_text(), flags=re.DOTALL).split())


LATE_PEAK = ["at_ms,src,dst,pairs", "0,west,east,1", *(f"{15000 + n},west,east,30" for n in range(10))]
# The sites are cut off from each other for longer than the deadline, so the requests of that time expire.
OUTAGE = {
    "duration_ms": 3000,
    "warmup_ms": 0,
    "load.deadline_ms": 900,
    "protocol.second_route": "never",
    "fault": [{"at_ms": 300, "do": "kill", "nodes": ["r1"], "for_ms": 2000}],
}
FEW_CLIENTS = ["src,dst,clients", "west,east,4"]


def test_a_trace_longer_than_the_default_duration_is_measured_whole():
    run = swapchain.simulate(line(trace=LATE_PEAK))
    assert run.summary.window_ms == (0, pytest.approx(max(run.requests["ended_ms"].max(), 16000), abs=200))
    assert run.summary.pairs_per_sim_s * run.end_ms / 1000 == pytest.approx(301)
    assert run.summary.wait_ms.max == pytest.approx(run.requests["wait_ms"].max())
    assert run.summary.wait_ms.max > 3 * run.requests["wait_ms"][0]


@pytest.mark.parametrize(("times", "duration_ms"), [("0,25000", 25000), ("12000,", 22000), ("500,", 10000)])
def test_the_default_duration_takes_in_every_client(times, duration_ms):
    scenario = line(demand=["src,dst,clients,start_ms,stop_ms", f"west,east,1,{times}"])
    assert swapchain.load(scenario).duration_ms == duration_ms


def test_the_default_duration_follows_another_trace_and_a_given_one_stays(caplog):
    short = swapchain.load(line(trace=LATE_PEAK[:2]))
    Path("long.csv").write_text("\n".join(LATE_PEAK))
    assert swapchain.load(short, {"load.trace": "long.csv"}).duration_ms == 16000
    assert swapchain.load(short, {"load.trace": "long.csv", "duration_ms": 15004}).duration_ms == 15004
    assert "the trace's last 6 requests run but are not measured" in caplog.text


def test_waits_that_a_deadline_cut_short_are_shown_as_at_least(command):
    run = swapchain.simulate(line(demand=FEW_CLIENTS), OUTAGE, out="out")
    summary, waited = run.summary, run.requests.filter(pl.col("accepted_ms").is_not_null())
    assert summary.expired_share == pytest.approx((waited["outcome"] == "expired").mean())
    assert 0.01 < summary.expired_share < 0.5
    assert (summary.wait_at_least.p50, summary.wait_at_least.p99, summary.wait_at_least.mean) == (0, 1, 1)
    assert summary.by_hops["3"].wait_p99_at_least and summary.by_hops["3"].wait_p99_ms == summary.wait_ms.p99
    p99, share = f"p99 at least {summary.wait_ms.p99:,.0f} ms", f"{share_text(summary.expired_share)} expired"
    for text in (command("check", "out")[1], text_of(run.report())):
        assert p99 in text and share in text and "mean at least" in text and "p50 at least" not in text
    for table in (run.site_pairs, hops_table(run), time_table(run)):
        assert table["wait_p99_at_least"].any()
    assert hops_table(run)["wait_p99_ms"].max() == pytest.approx(summary.wait_ms.p99)
    assert waits_table(run)["at_least"].gather([49, 98]).to_list() == [False, True]
    calm = swapchain.simulate("line", OUTAGE | {"fault": []})
    assert "at least" not in text_of(calm.report())
    assert f"at least {summary.wait_ms.p99:,.0f} ms" in text_of(swapchain.compare([run, calm]))


def test_a_sweep_gives_no_error_bars_for_a_deadline(command):
    swapchain.write_scenario(swapchain.load(line(demand=FEW_CLIENTS), OUTAGE), "outage")
    status, text = command("sweep", "outage", "--vary", "fault.0.for_ms=1,2000", "--seeds", 2, "--out", "out")
    brief, long = (next(row for row in text.splitlines() if row.startswith(f"{ms} ")) for ms in (1, 2000))
    assert status == 0 and "expired_share" in text and "at least" not in brief and long.count("at least") == 2
    means = pl.read_csv("out/means.csv")
    assert means["wait_ms.p99.at_least"].to_list() == [False, True]
    assert means["wait_ms.p99.high"].is_null().to_list() == [False, True]
    assert {"pairs_per_sim_s.mean", "wait_ms.mean.mean", "expired_share.mean"} < set(means.columns)
    assert "Arrows: the wait is at least this" in Path("out/plot.svg").read_text()


def test_pairs_a_second_and_the_mean_wait_are_those_of_the_tables():
    overrides = {"load.pairs": 5, "duration_ms": 1500, "warmup_ms": 500}
    run = swapchain.simulate(line(demand=FEW_CLIENTS), overrides, out="out")
    saved = json.loads(Path("out/summary.json").read_text())
    pairs = run.pairs.filter(pl.col("delivered_ms").is_between(500, 1500, closed="left")).height
    waits = run.requests.filter(pl.col("submitted_ms").is_between(500, 1500, closed="left"))["wait_ms"]
    assert (
        saved["pairs_per_sim_s"] == pairs == saved["by_hops"]["3"]["pairs"] > 4 * saved["delivered_per_sim_s"]
    )
    assert saved["wait_ms"]["mean"] == pytest.approx(waits.mean(), abs=0.001)
    assert hops_table(run)["pairs_per_sim_s"].sum() == pairs
    assert f"with {rate_text(pairs)} pairs" in text_of(run.report())


def test_a_small_rate_is_not_shown_as_zero(command):
    trace = ["at_ms,src,dst", "0,west,east", "9000,west,east", "19000,west,east"]
    _, text = command("sim", line(trace=trace), "--set", "duration_ms=20000", "--out", "out")
    assert "0.150 per simulated second; 0.150 pairs per simulated second" in text
    assert "0.150 per simulated second" in text_of(swapchain.Run("out").report())


def test_only_nothing_is_written_as_zero():
    assert list(map(rate_text, (0, 0.0004, 15.44, 44600.2))) == ["0", "0.000400", "15.4", "44,600"]
    assert list(map(ms_text, (0.04, 2.54, 1828.3))) == ["0.040 ms", "2.5 ms", "1,828 ms"]
    assert list(map(share_text, (0, 0.00001, 0.43, 0.9995, 1))) == ["0%", "0.0010%", "43%", "99.950%", "100%"]


def test_the_settings_are_those_that_the_requests_had():
    demand = ["src,dst,clients,kind,pairs", "west,east,1,measure,3", "east,west,1,measure,8"]
    runs = [swapchain.simulate(line(demand=demand), {"duration_ms": 300})]
    runs.append(swapchain.simulate("line", {"duration_ms": 300, "load.pairs": 20}))
    load = settings_used(runs[0])["load"]
    assert (load["kind"], load["pairs"], load["hold_ms"]) == ("measure", "3, 8", "1")
    assert "kind measure pairs 3, 8" in text_of(runs[0].report())
    assert differences(runs) == {}


@pytest.mark.parametrize(
    ("one", "other", "differing"),
    [
        ({}, {"load.pairs": 3}, []),
        ({"load.demand": ""}, {"load.demand": "", "load.pairs": 3}, []),
        ({}, {"node.*.fade_ms": 50, "link.*.*.attempt_ms": 0}, []),
        ({"node.*.fade_ms": 40}, {"hardware.fade_ms": 40}, []),
        ({}, {"node.west.swap_success": 0.5}, []),
        ({"hardware.t2_ms": 500}, {"hardware.t2_ms": 500, "hardware.coherence_ms": 7}, []),
        ({}, {"hardware.fade_ms": 40}, ["hardware.fade_ms"]),
        ({}, {"load.hold_ms": 2}, ["load.hold_ms"]),
        ({"node.west.fade_ms": 40}, {"node.east.fade_ms": 40}, ["node.east.fade_ms", "node.west.fade_ms"]),
    ],
    ids=str,
)
def test_only_a_value_that_was_used_makes_a_difference(one, other, differing):
    scenario = line(demand=["src,dst,clients,pairs", "west,east,1,3", "east,west,1,1"])
    runs = [swapchain.simulate(scenario, {"duration_ms": 100} | keys) for keys in (one, other)]
    assert list(differences(runs)) == differing
