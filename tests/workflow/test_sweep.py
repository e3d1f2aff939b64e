"""Sweeps, from the command line and from Python."""

import csv
import os
import shlex
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl
import pytest
from matplotlib.text import Text
from rigs.cluster.rig import HANG_TIMEOUT

import swapchain
from swapchain.sweep import collect, grid, plot, result_log, sources, versions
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


def runs_done(*arguments, **options):
    with Counting() as executor:
        swapchain.run_sweep(*arguments, SHORT, executor=executor, **options)
    return executor.runs


@pytest.mark.parametrize(
    ("text", "values"),
    [
        ("k=a, b", ["a", "b"]),
        ("k=0.1:0.3:0.1,7", ["0.1", "0.2", "0.3", "7"]),
        ("k=2:4", ["2", "3", "4"]),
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
        (["--vary", "hops=2,3"], "sweep with --generate chain"),
        (["--generate", "chian"], "did you mean 'chain'"),
        (["--generate", "chain", "demo"], "not both"),
        (["--generate", "chain", "--vary", "hop=2,3"], "did you mean 'hops'"),
        (["--generate", "chain", "--vary", "distance=2"], "choose from hops, km, total_km"),
        (["--generate", "chain", "--vary", "order=nested"], "did you mean 'protocol.order'"),
        (["--generate", "chain", "--vary", "hops=2,2.5"], "whole number"),
        (["--generate", "chain", "--vary", "km=5", "--set", "total_km=9"], "not both"),
        (["demo", "lin8"], "did you mean 'line8'"),
        (["demo", "--vary", "scenario=line8"], "given twice"),
        (["demo", "--set", "scenario=line8"], "unknown key"),
        (["--vary", "clients=2,3"], "goes with src and dst"),
        (["--generate", "grid", "--vary", "dst=east1"], "--set src=NAME"),
        (["--generate", "chain", "--vary", "dst=east,r1"], "'r1' is a relay"),
        (["--generate", "chain", "--vary", "dst=east,west"], "two different sites"),
        (["--vary", "hardware.fade_ms=30,40", "--x", "fade"], "did you mean 'hardware.fade_ms'"),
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
    with subprocess.Popen([program, *arguments], stdout=subprocess.PIPE, env=env) as sweep:
        try:
            while sweep.poll() is None and not (log.exists() and log.read_text().count("\n") == 2):
                time.sleep(0.05)
            sweep.send_signal(stop)
            sweep.communicate(timeout=HANG_TIMEOUT)  # until the workers too have closed its output
        finally:
            sweep.kill()
    assert sweep.returncode == (130 if stop == signal.SIGINT else -stop)
    assert "3 runs, of which 1 to do" in command(*SWEEP, "--seeds", "3")[1]


def test_a_failed_run_is_named_and_costs_no_other(tmp_path, monkeypatch):
    def failing(point, run_point=collect.run_point):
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
    assert [axes.get_title("left") for axes in figure.axes] == ["b = p", "b = q"]
    assert [text.get_text().strip() for text in figure.legends[0].get_texts()] == ["_x", "y"]
    assert (figure.axes[-1].get_xlabel(), figure.axes[0].get_xscale()) == ("k", "log")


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


@pytest.mark.parametrize("counts", [[26, 26], [0, 1]])
def test_a_count_of_refusals_for_fidelity_is_no_fidelity(counts):
    table = pl.DataFrame({"seed": [1, 2], "reasons.low_fidelity": counts, "refused": counts})
    assert swapchain.intervals(table, "reasons.low_fidelity").equals(swapchain.intervals(table, "refused"))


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
    monkeypatch.setattr(sources, "load", lambda *a, load=sources.load: loads.append(a) or load(*a))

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


@pytest.mark.parametrize(
    ("shape", "key", "values", "fixed"),
    [("grid", "columns", [1, 2], "rows=2"), ("continental", "scale", [0.01, 0.02], "clients=9")],
)
def test_each_row_of_a_generated_network_is_what_generate_and_sim_give(command, shape, key, values, fixed):
    table = swapchain.run_sweep(
        None, {key: values}, [*SHORT, fixed, "seed=4"], generate=shape, seeds=2, jobs=2
    )
    assert table.select(key, "seed").rows() == [(value, seed) for value in values for seed in (4, 5)]
    for at, row in enumerate(table.iter_rows(named=True)):
        options = [f"--{key}={row[key]}", f"--{fixed}", f"--seed={row['seed']}"]
        assert command("generate", shape, *options, "--out", f"net{at}")[0] == 0
        summary = swapchain.simulate(f"net{at}", SHORT).summary
        assert (row["records_audited"], row["wait_ms.p99"]) == (summary.records_audited, summary.wait_ms.p99)


def test_a_chain_has_its_length_and_the_same_demand_at_every_length():
    points = grid.make_grid(
        None, {"hops": [2, 8], "total_km": [80, 8000]}, 1, ["load.pairs=2"], "chain"
    ).points()
    for point in points:
        scenario, hops = point.resolve(), int(point.setting["hops"])
        assert [link.km for link in scenario.links] == [int(point.setting["total_km"]) / hops] * hops
        ((ask, clients),) = ((row.ask, row.clients) for row in scenario.demand)
        ends = [scenario.nodes[end].name for end in (ask.src, ask.dst)]
        assert (ends, ask.kind, ask.pairs, clients) == (["west", "east"], "keep", 2, 128)


def test_a_slow_route_is_not_slowed_further_by_refusals_unless_a_deadline_is_set():
    slow = {"hops": 4, "hardware.swap_success": 0.25, "duration_ms": 1500, "protocol.scheduler": "calendar"}
    usual = swapchain.run_sweep(None, {}, slow, generate="chain", seeds=1)
    tight = swapchain.run_sweep(None, {}, slow | {"load.deadline_ms": 10_000}, generate="chain", seeds=1)
    assert usual["refused"].item() == 0 < tight["refused"].item()
    assert usual["delivered_per_sim_s"].item() > 2 * tight["delivered_per_sim_s"].item()


def test_a_sweep_over_hops_goes_on_and_writes_the_numbers_that_it_plots(command):
    chain = [*SWEEP, "--generate", "chain", "--set", "clients=8"]
    assert command(*chain, "--vary", "hops=1,3", "--seeds", "2")[0] == 0
    status, said = command(*chain, "--vary", "hops=1:3", "--seeds", "3", "--plot", "rate")
    assert status == 2 and "9 runs, of which 5 to do" in said and "The runs are kept" in said
    assert "of which 0 to do" in command(*chain, "--vary", "hops=1:3", "--seeds", "3")[1]
    table, means = pl.read_csv("out/results.csv"), pl.read_csv("out/means.csv")
    (bars,) = swapchain.plot_sweep(table, ["delivered_per_sim_s"]).axes[0].collections
    drawn = [(x, low, high) for (x, low), (_, high) in bars.get_segments()]
    assert np.allclose(drawn, means.select("hops", "delivered_per_sim_s.low", "delivered_per_sim_s.high"))
    assert means["hops"].to_list() == [1, 2, 3] and means["fidelity.mean"].is_sorted(descending=True)


def test_a_broken_run_of_a_generated_network_can_be_repeated(command):
    arguments = [*SWEEP, "--generate", "chain", "--vary", "hops=3", "--vary", "seed=7", "--set", "clients=5"]
    assert command(*arguments)[0] == 0
    log = Path("out/runs.jsonl")
    log.write_text(log.read_text().replace('"held":true', '"held":false'))
    for _ in range(2):
        status, said = command(*arguments)
        assert status == 1
    assert command(*shlex.split(said.partition("To see one: swapchain ")[2]), "--out", "again")[0] == 0
    assert (
        swapchain.Run("again").summary.records_audited
        == pl.read_csv("out/results.csv")["records_audited"].item()
    )


def test_several_scenarios_are_one_sweep(command):
    status, _ = command(*SWEEP, "demo", "line8", "--seeds", "1")
    rows = pl.read_csv("out/results.csv").select("scenario", "records_audited").rows()
    assert status == 0
    assert rows == [
        (name, swapchain.simulate(name, SHORT).summary.records_audited) for name in ("demo", "line8")
    ]
    line8 = swapchain.load("line8")
    assert runs_done(["demo", Path("line8")], {}, seeds=1, out="out") == 0
    for labels in ([10, 200], ["1.1", "1.10"]):
        table = swapchain.run_sweep(
            dict(zip(labels, ["demo", line8], strict=True)), {}, SHORT, seeds=1, out="out"
        )
        assert table["scenario"].to_list() == labels
    with pytest.raises(swapchain.BadInput, match="two scenarios are called 'line8'"):
        swapchain.run_sweep([line8, swapchain.load(line8, {"hardware.fade_ms": 9})])


def test_two_sites_take_all_the_load_and_their_distance_goes_along_x():
    Path("nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\nc,endpoint\nr,relay\ns,relay\n")
    links = "a,r,1,1,10\nr,b,1,1,5\nb,c,1,1,1\nr,s,1,1,20\ns,c,1,1,40\n"
    Path("links.csv").write_text(f"a,b,delay_ab_ms,delay_ba_ms,km\n{links}")
    Path("trace.csv").write_text("at_ms,src,dst\n150,b,c\n")
    Path("lab.toml").write_text(
        '[network]\nnodes="nodes.csv"\nlinks="links.csv"\n[load]\ntrace="trace.csv"\n'
    )
    vary = {"dst": ["c", "b"], "protocol.order": ["nested", "sequential"]}
    table = swapchain.run_sweep("lab.toml", vary, [*SHORT, "src=a", "clients=3"], seeds=1, jobs=2)
    assert table["route_km"].to_list() == [70, 70, 15, 15]  # no route passes through the site b
    assert (table["by_hops.3.delivered"] > 0).to_list() == [True, True, False, False]
    assert "by_hops.1.delivered" not in table.columns
    figure = swapchain.plot_sweep(table, ["fidelity"])
    assert [bars[0].get_xdata().tolist() for bars in figure.axes[0].containers] == [[15, 70]] * 2
    assert len(swapchain.plot_sweep(table, ["fidelity"], x="dst").axes) == 1


@pytest.mark.parametrize(("rates", "scale"), [([900.0, 30, 1, 0], "log"), ([900.0, 300, 100, 0], "linear")])
def test_rates_that_span_decades_get_a_log_axis_which_loses_no_point(rates, scale):
    table = pl.DataFrame({"hops": [1, 2, 3, 4], "seed": [1] * 4, "delivered_per_sim_s": rates})
    figure = swapchain.plot_sweep(table, ["delivered_per_sim_s"])
    figure.draw_without_rendering()
    (axes,) = figure.axes
    marked = [line for line in axes.lines if line.get_marker() == "o"]
    places = np.concatenate([line.get_transform().transform(line.get_xydata()) for line in marked])
    assert axes.get_yscale() == scale and sum(axes.bbox.padded(1).contains(*place) for place in places) == 4
    assert ("are zero" in figure.get_supxlabel()) == (scale == "log")


def test_each_line_keeps_its_colour_in_a_panel_that_lacks_another():
    rows = [("p", "one", 1), ("q", "one", 1), ("q", "two", 1), ("q", "two", 2)]
    table = pl.DataFrame(rows, ["line", "row", "k"], orient="row").with_columns(seed=1, v=1.0)
    one, two = swapchain.plot_sweep(table, ["v"]).axes
    colours = [
        [bars[0].get_color() for bars in axes.containers if len(bars[0].get_xdata())] for axes in (one, two)
    ]
    assert colours[1] == colours[0][1:] != colours[0][:1]


@pytest.mark.parametrize("x", ["hops", "scenario"])
@pytest.mark.parametrize("figures", [["fidelity"], plot.USUAL])
def test_a_plot_fits_a_column_with_no_text_cut_off_small_or_over_another(x, figures):
    names = [f"networks/the-northern-backbone/variant-{number}" for number in range(7)]
    rows = [(name, hops, seed, hops / 8) for name in names for hops in (2, 4, 8) for seed in (1, 2)]
    table = pl.DataFrame(rows, ["scenario", "hops", "seed", "served_share"], orient="row")
    table = table.with_columns(**{name: 0.9 ** pl.int_range(len(rows)) for name in plot.USUAL[1:]})
    figure = swapchain.plot_sweep(table, figures, x=x)
    figure.draw_without_rendering()
    outside = {
        id(tick.label1)
        for axes in figure.axes
        for axis in (axes.xaxis, axes.yaxis)
        for tick in axis.majorTicks
        if not min(axis.get_view_interval()) <= tick.get_loc() <= max(axis.get_view_interval())
    }
    texts = [t for t in figure.findobj(Text) if t.get_visible() and t.get_text() and id(t) not in outside]
    boxes = [text.get_window_extent() for text in texts]
    assert figure.get_figwidth() == pytest.approx(3.4) and min(text.get_size() for text in texts) >= 7
    assert all(figure.bbox.contains(*corner) for box in boxes for corner in box.corners())
    assert all(box.count_overlaps(boxes) == 1 for box in boxes)
    assert {text.get_text().replace("\n", "") for text in texts} >= set(names)
