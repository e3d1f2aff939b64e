"""Sweeps, from the command line and from Python."""

import csv
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import swapchain
from swapchain.sweep import collect, grid, result_log, versions
from swapchain.sweep.axes import parse_axes

SHORT = ["duration_ms=300", "warmup_ms=100"]
SWEEP = ["sweep", "--set", SHORT[0], "--set", SHORT[1], "--jobs", "2", "--out", "out"]


class Counting(ThreadPoolExecutor):
    def __init__(self):
        super().__init__(1)
        self.runs = 0

    def submit(self, *call):
        self.runs += 1
        return super().submit(*call)


def heed_ctrl_c():
    """A test run in the background inherits a SIGINT that is ignored."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def runs_done(*arguments, **options):
    with Counting() as executor:
        swapchain.run_sweep(*arguments, SHORT, executor=executor, **options)
    return executor.runs


@pytest.mark.parametrize(
    ("text", "values"),
    [
        ("k=a, b", ["a", "b"]),
        ("k=0.1:0.3:0.1,7", ["0.1", "0.2", "0.3", "7"]),
        ("k=10:35:10", ["10", "20", "30"]),
        ("k=mine:order,auto", ["mine:order", "auto"]),
        ('k=[],[{a=1, b=["x,]", "y"]}],"c,d"', ["[]", '[{a=1, b=["x,]", "y"]}]', '"c,d"']),
    ],
)
def test_values(text, values):
    assert parse_axes([text]) == {"k": values}


def test_each_row_is_the_run_that_sim_gives():
    vary = {"protocol.order": ["nested", "sequential"], "hardware.link_success": [0.5, 1]}
    table = swapchain.run_sweep("demo", vary, SHORT, seeds=[3, 8], jobs=2)
    assert (
        table.columns[:3] == [*vary, "seed"] and table.select(*vary, "seed").n_unique() == table.height == 8
    )
    for row in table.iter_rows(named=True):
        summary = swapchain.simulate("demo", SHORT + [f"{key}={row[key]}" for key in [*vary, "seed"]]).summary
        assert row["held"] and row["records_audited"] == summary.records_audited
        assert row["wait_ms.p99"] == summary.wait_ms.p99
        assert row["by_kind.keep.fidelity"] == summary.by_kind["keep"].fidelity


def test_the_command_writes_a_table_and_a_plot(command):
    vary = ["--vary", "hardware.fade_ms=2,50", "--vary", "name==1+1", "--vary", "seed=4,5"]
    status, said = command(*SWEEP, *vary)
    assert status == 0 and "held in each of the 4 runs" in said and "±" in said
    rows = list(csv.DictReader(Path("out/results.csv").read_text().splitlines()))
    assert [(row["name"], row["seed"]) for row in rows] == [("'=1+1", "4"), ("'=1+1", "5")] * 2
    assert [row["reasons.too_far"] == "0" for row in rows] == [False, False, True, True]
    assert "hardware.fade_ms" in Path("out/plot.svg").read_text()
    status, said = command(*SWEEP, *vary, "--table", "parquet", "--figures", "png", "--plot", "refused")
    assert status == 0 and "0 to do" in said and Path("out/plot.png").exists()
    assert pl.read_parquet("out/results.parquet")["delivered"].to_list() == [
        int(r["delivered"]) for r in rows
    ]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--vary", "hardware.fade=1,2"], "did you mean 'fade_ms'"),
        (["--vary", "hardware.link_success=0.5,2"], "with hardware.link_success=2: "),
        (["--vary", "protocol.order=auto,nowhere:order"], "cannot be loaded"),
        (["--vary", "hardware.fade_ms=50:10:5"], "must rise"),
        (["--vary", "hardware.fade_ms"], "must be key=values"),
        (["--vary", "seed=1,2", "--seeds", "3"], "given twice"),
        (["--vary", "duration_ms=1000:9000:1", "--seeds", "9000"], "72,009,000 runs"),
        (["--seeds", "0"], "at least 1"),
    ],
)
def test_a_mistake_stops_it_before_any_run(command, arguments, cause):
    status, said = command(*SWEEP, *arguments)
    assert status == 2 and cause in said and not Path("out").exists()


def test_another_folder_is_left_alone(command):
    Path("out").mkdir()
    Path("out/results.csv").write_text("mine")
    assert command(*SWEEP)[0] == 2 and Path("out/results.csv").read_text() == "mine"


def test_only_missing_or_changed_runs_are_done_again(tmp_path):
    lab, out = swapchain.write_scenario(swapchain.load("demo"), tmp_path / "lab"), tmp_path / "out"
    assert runs_done(lab, {"hardware.fade_ms": [40, 50]}, seeds=1, out=out) == 2
    assert runs_done(lab, {"hardware.fade_ms": [40.0, 50, 60]}, seeds=2, out=out) == 4
    log = out / "runs.jsonl"
    log.write_bytes(log.read_bytes()[:-20])
    assert runs_done(lab, {"hardware.fade_ms": [40, 50, 60]}, seeds=2, out=out) == 1
    assert runs_done(lab, {"hardware.fade_ms": [40, 50, 60]}, seeds=2, out=out) == 0
    demand = lab.with_name("demand.csv")
    demand.write_text("\n".join(demand.read_text().splitlines()[:-1]))
    assert runs_done(lab, {"hardware.fade_ms": [40]}, seeds=1, out=out) == 1


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_a_stopped_sweep_leaves_no_worker_and_goes_on(command, tmp_path, stop):
    arguments, log = [*SWEEP, "--vary", "duration_ms=300,100000000", "--seeds", "2"], Path("out/runs.jsonl")
    program, env = Path(sys.executable).with_name("swapchain"), os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(
        [program, *arguments], stdout=subprocess.PIPE, env=env, preexec_fn=heed_ctrl_c
    ) as sweep:
        try:
            while sweep.poll() is None and not (log.exists() and log.read_text().count("\n") == 2):
                time.sleep(0.05)
            sweep.send_signal(stop)
            sweep.communicate(timeout=30)  # the workers share its output, which so ends only once they have
        finally:
            sweep.kill()
    assert sweep.returncode == (130 if stop == signal.SIGINT else -stop)
    assert "3 runs, of which 1 to do" in command(*SWEEP, "--seeds", "3")[1]


def test_a_failed_run_is_named_and_costs_no_other(tmp_path, monkeypatch):
    def failing(point, scratch, run_point=collect.run_point):
        return run_point(point) if point.seed != 1 else 1 / 0

    with monkeypatch.context() as patch, pytest.raises(swapchain.RunFailed, match=r"1 of 3 runs.*seed=1"):
        patch.setattr(collect, "run_point", failing)
        runs_done("demo", {}, seeds=3, out=tmp_path)
    assert runs_done("demo", {}, seeds=3, out=tmp_path) == 1


def test_a_broken_promise_sets_the_status_and_says_how_to_see_it(command):
    assert command(*SWEEP, "--seeds", "1")[0] == 0
    log = Path("out/runs.jsonl")
    log.write_text(log.read_text().replace('"held":true', '"held":false'))
    status, said = command(*SWEEP, "--seeds", "1")
    assert status == 1 and "swapchain sim demo --set duration_ms=300 --set warmup_ms=100 --set seed=1" in said


def test_intervals_are_students_and_are_what_is_plotted():
    rates = [11.0, 12.0, 13.0, 7.0, None, None]
    table = pl.DataFrame({"k": [1, 1, 1, 2, 2, 2], "seed": [1, 2, 3] * 2, "rate": rates})
    reach = 4.3027 / 3**0.5  # from a table of Student's t, for 2 degrees of freedom
    three, one = swapchain.intervals(table, "rate").rows()
    assert three == pytest.approx((1, 3, 12, 12 - reach, 12 + reach), abs=1e-3) and one == (
        2,
        1,
        7,
        None,
        None,
    )
    (bars,) = swapchain.plot_sweep(table, ["rate"]).axes[0].collections
    assert bars.get_segments()[0][:, 1] == pytest.approx([12 - reach, 12 + reach], abs=1e-3)
    with pytest.raises(swapchain.BadInput, match="did you mean 'rate'"):
        swapchain.intervals(table, "rates")


def test_further_keys_give_lines_and_rows_of_panels():
    rows = [(a, n, b, 1, 0.5) for a in ("_x", "y") for n in (1, 10, 1000) for b in "pq"]
    figure = swapchain.plot_sweep(pl.DataFrame(rows, ["a", "k", "b", "seed", "v"], orient="row"), ["v"])
    assert [axes.get_title("left") for axes in figure.axes] == ["v\nb = p", "v\nb = q"]
    assert [text.get_text().strip() for text in figure.legends[0].get_texts()] == ["_x", "y"]
    assert (figure.axes[0].get_xlabel(), figure.axes[0].get_xscale()) == ("k", "log")


def test_a_filtered_table_keeps_each_point_over_its_own_label():
    rows = [("p", "a", 1, 1.0), ("p", "b", 1, 2.0), ("q", "b", 1, 3.0)]
    axes = swapchain.plot_sweep(pl.DataFrame(rows, ["line", "x", "seed", "v"], orient="row"), ["v"]).axes[0]
    assert [label.get_text() for label in axes.get_xticklabels()] == ["a", "b"]
    assert [round(x) for x in axes.containers[1][0].get_xdata()] == [1]


def test_an_interval_stays_within_its_figures_range():
    columns = {"wait_ms.p99": [1.0, 90.0], "fidelity": [0.7, 0.99], "change": [-1.0, 9.0]}
    table = pl.DataFrame({"seed": [1, 2], **columns})
    wait, fidelity, change = (swapchain.intervals(table, name).row(0, named=True) for name in columns)
    assert (wait["low"], fidelity["high"]) == (0, 1) and wait["high"] > 500 and change["low"] < -50
    (bars,) = swapchain.plot_sweep(table, ["wait_ms.p99"]).axes[0].collections
    assert bars.get_segments()[0][:, 1] == pytest.approx([0, wait["high"]])


def test_the_table_and_the_plot_show_the_share_served(command, tmp_path):
    Path("nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\nfar,endpoint\nr,relay\n")
    Path("links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,1,1\nb,r,1,1\nfar,r,9,9\n")
    Path("demand.csv").write_text("src,dst,clients\na,b,1\na,far,2\n")
    Path("trace.csv").write_text("at_ms,src,dst\n150,b,far\n")
    Path("scenario.toml").write_text(
        '[network]\nnodes="nodes.csv"\nlinks="links.csv"\n[load]\ndemand="demand.csv"\ntrace="trace.csv"\n'
    )
    status, said = command(*SWEEP, tmp_path, "--vary", "hardware.fade_ms=10,80", "--plot", "fidelity")
    table = pl.read_csv("out/results.csv")
    assert status == 0 and table["served_share"].to_list() == [0.25] * 5 + [1] * 5
    assert "served_share" in said and "Hollow points" in Path("out/plot.svg").read_text()
    share, *_, fidelity = swapchain.plot_sweep(table).axes
    assert share.containers[0][0].get_ydata().tolist() == [0.25, 1]
    assert [list(line.get_xdata()) for line in fidelity.lines if line.get_mfc() == "white"] == [[10]]
    (joined,) = (line.get_ydata() for line in fidelity.lines if line.get_linestyle() == "-")
    assert np.isnan(joined).tolist() == [True, False]


def test_a_million_settings_are_not_loaded_before_the_first_run(monkeypatch):
    loads = []
    monkeypatch.setattr(grid, "load", lambda *a, load=grid.load: loads.append(a) or load(*a))

    class Stopping:
        def submit(self, *call):
            raise KeyboardInterrupt

    vary = {"hardware.fade_ms": range(20, 1020), "hardware.coherence_ms": range(100, 1100)}
    with pytest.raises(KeyboardInterrupt):
        swapchain.run_sweep("demo", vary, seeds=1, executor=Stopping())
    assert len(loads) < 250


def test_a_large_grid_gives_every_row_and_names_a_bad_value_whenever_it_meets_it(monkeypatch, tmp_path):
    monkeypatch.setattr(grid, "CHECKED_FIRST", 1)
    monkeypatch.setattr(collect, "_HANDED_OUT", 1)
    with pytest.raises(swapchain.BadInput, match="fade_ms=-1"):
        runs_done("demo", {"hardware.fade_ms": [40, 45, -1]}, seeds=1, out=tmp_path / "never")
    assert not (tmp_path / "never").exists()
    with pytest.raises(swapchain.BadInput, match="fade_ms=-1"):
        runs_done("demo", {"hardware.fade_ms": [40, -1, 50]}, seeds=1, out=tmp_path / "out")
    assert runs_done("demo", {"hardware.fade_ms": [40, 45, 50]}, seeds=1, out=tmp_path / "out") == 2
    table = swapchain.run_sweep(
        "demo", {"hardware.fade_ms": [40, 45, 50]}, SHORT, seeds=1, out=tmp_path / "out"
    )
    assert table["hardware.fade_ms"].to_list() == [40, 45, 50] and table["held"].all()


def earlier_versions():
    """This one under another number, and without a field of a table, a field of a row, or a whole table."""
    now = versions.THIS_VERSION
    yield pytest.param(versions.Version("0.0.9", now.fields), id="number")
    for kind, field in [("Channel", "jitter_ms"), ("Demand", "start_ms"), ("Scenario", "protocol")]:
        fewer = " ".join(name for name in now.fields[kind].split() if name != field)
        yield pytest.param(versions.Version(now.number, now.fields | {kind: fewer}), id=field)


@pytest.mark.parametrize("earlier", list(earlier_versions()))
def test_runs_outlast_a_new_version_and_new_scenario_keys(tmp_path, monkeypatch, earlier):
    with monkeypatch.context() as patch:
        patch.setattr(grid, "THIS_VERSION", earlier)
        patch.setattr(result_log, "THIS_VERSION", earlier)
        assert runs_done("demo", {}, seeds=1, out=tmp_path) == 1
    assert runs_done("demo", {}, seeds=2, out=tmp_path) == 1
    table = swapchain.run_sweep("demo", {}, SHORT, seeds=2, out=tmp_path)
    assert table["earlier_version"].to_list() == [True, False]


def test_an_earlier_run_stands_only_for_a_scenario_that_uses_no_later_key():
    digests = [
        versions.UNDESCRIBED[0].digest(swapchain.load("demo", changes), b"")
        for changes in ([], ["load.min_fidelity=0.5"], ["load.min_fidelity=0.9"])
    ]
    assert digests[0] == digests[1] != digests[2]
