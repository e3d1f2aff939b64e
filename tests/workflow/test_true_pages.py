"""A page says only what is known, and agrees with itself."""

import re
import shlex
import shutil
from base64 import b64decode
from pathlib import Path

import numpy as np
import polars as pl
import pytest
from msgspec import json
from rigs.workflow.chromium import cells
from rigs.workflow.page_text import SHORT, words

import swapchain
from swapchain.audit import live
from swapchain.audit.pipeline import checkpoint_file
from swapchain.audit.pipeline.checkpoint import Checkpoint
from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.entries import ID_NODES
from swapchain.formats.folder import FaultEvent, RunFolder, merged_faults
from swapchain.formats.scenario_model import Fault
from swapchain.report import comparison, pair_text, select_pairs
from swapchain.report.fault_intervals import fault_intervals
from swapchain.report.page_writer import PageWriter


@pytest.fixture(scope="module")
def amnesia():
    return swapchain.simulate("amnesia")


def without_trace(run, name):
    shutil.copytree(run.path, "copy", ignore=shutil.ignore_patterns("results"))
    Path("copy/traces", f"{run.nodes['name'].index_of(name)}.trace").unlink()
    return swapchain.Run("copy")


def test_requests_that_are_open_at_the_end_have_waited_at_least_until_then():
    keys = SHORT | {"load.deadline_ms": 300}
    healthy = swapchain.simulate("line8", keys)
    cut = swapchain.simulate("line8", keys | {"fault": [{"at_ms": 400, "do": "kill", "nodes": ["r4"]}]})
    still_open = cut.requests.filter(
        pl.col("accepted_ms").is_not_null(), pl.col("submitted_ms") >= 200, outcome="unsettled"
    )
    longest, summary = cut.end_ms - still_open["submitted_ms"].min(), cut.summary
    assert summary.wait_ms.max == pytest.approx(longest) and still_open["wait_ms"].is_null().all()
    assert (
        summary.wait_at_least.p99 and summary.wait_at_least.mean and summary.by_hops["8"].wait_mean_at_least
    )
    p99 = f"at least {summary.wait_ms.p99:,.0f} ms"
    assert f"p99 {p99}" in words(cut.report()) and cut.site_pairs["window_wait_p99_at_least"].all()
    page = words(swapchain.compare([healthy, cut]))
    assert p99 in page and f"Still open at the end 0 {summary.unsettled}" in page


def test_the_settings_are_those_that_nodes_and_links_had():
    own = {"node.*.fade_ms": 777, "node.r4.swap_success": 0.61, "node.r2.t1_ms": 900, "node.r2.t2_ms": 333}
    page = words(swapchain.simulate("demo", {"duration_ms": 100, "warmup_ms": 0}).report("a.html"))
    assert "t1_ms not set" in page
    page = words(swapchain.simulate("line8", SHORT | own | {"link.*.*.attempt_ms": 0.25}).report("b.html"))
    for setting in ("fade_ms 777 ", "swap_success 0.61, ", "t2_ms 333, not set", "attempt_ms 0.25 "):
        assert setting in page


@pytest.mark.parametrize("name", ["east", "r4", "west"])
@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_what_a_missing_trace_held_is_unknown(name):
    run = without_trace(swapchain.simulate("line8", SHORT), name)
    page = words(run.report())
    assert run.summary.secret_bits_per_sim_s is None and run.summary.trace_gaps == {name: [(None, None)]}
    assert run.nodes.filter(pl.col("memory_use").is_null())["name"].to_list() == [name]
    for falsehood in (
        "never leased",
        "No pair was delivered",
        "worth 0",
        "No pair is void",
        "outside clients",
    ):
        assert falsehood not in page
    assert "figures are incomplete" in page


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_nor_does_a_missing_trace_make_outside_clients_or_zeros(amnesia):
    run = without_trace(amnesia, "alder")
    page = words(run.report())
    assert "outside clients" not in page and "of which 0 opened" not in page
    compared = words(swapchain.compare([amnesia, run]))
    assert re.search(rf"one end only {amnesia.summary.pairs_one_sided} (an unknown|at least)", compared)


def test_each_void_pair_is_explained_drawn_and_counted_under_the_crash_that_it_blames(amnesia):
    blamed = []
    for pair in (
        select_pairs.voids(select_pairs.candidates(amnesia)).drop_nulls("at_ms")["pair"].gather_every(3)
    ):
        timeline = select_pairs.timeline_of(amnesia, pair)
        for crash in re.findall(r"crashed (?:at|by) ([\d,.]+) ms", pair_text.explanation(timeline)[0]):
            blamed.append(at_ms := float(crash.replace(",", "")))
            assert timeline.drawn_ms[1] > at_ms
    assert len(set(blamed)) > 2
    for at_ms in set(blamed):
        then = amnesia.faults.filter((pl.col("from_ms") - at_ms).abs() < 0.1)
        assert then["pairs_void"].sum() >= blamed.count(at_ms)


def test_a_void_pair_whose_first_site_loaded_nothing_is_found():
    amnesia, loaded = swapchain.simulate("amnesia", {"protocol.commit": "leased"}), {}
    for number in range(len(amnesia.scenario.nodes)):
        rows = np.fromfile(amnesia.folder.trace(number), RECORD)
        for chain in np.unique(rows["id"][rows["kind"] == records.LOAD]).tolist():
            loaded.setdefault(chain, set()).add(number)
    voids = amnesia.pairs.filter(status="void")["pair"]
    elsewhere = [pair for pair in voids if pair in loaded and pair % ID_NODES not in loaded[pair]]
    assert elsewhere
    for pair in elsewhere[:3]:
        assert {act.node for act in select_pairs.timeline_of(amnesia, pair).all(records.LOAD)} == loaded[pair]


def test_live_faults_are_compared_and_repeated(command):
    calm = swapchain.simulate("line8", SHORT, out="runs/calm")
    shutil.copytree(calm.path, "runs/rough")
    Path("runs/rough/faults").mkdir(exist_ok=True)
    kill = Fault(300, "kill", (calm.nodes["name"].index_of("r4"),), for_ms=80)
    Path("runs/rough/faults/live.json").write_bytes(json.encode({"faults": {0: kill}, "healed": 350_000}))
    page = words(swapchain.compare(["runs/calm", "runs/rough"]))
    assert "none kill of r4 at 300 ms, for_ms = 80; heal at 350 ms" in page
    page = words(swapchain.Run("runs/rough").report())
    assert "swapchain explain runs/rough PAIR" in page
    repeat = re.search(r"To repeat it: swapchain (.*) That does not repeat its heals\.", page)[1]
    assert command(*shlex.split(repeat), "--out", "again")[0] == 0
    assert swapchain.load("again").faults == (kill,)


def test_a_comparison_says_whether_a_waiting_fault_has_fired():
    calm = swapchain.simulate("line8", SHORT, out="runs/calm")
    kill = Fault(300, "kill", (calm.nodes["name"].index_of("r4"),), for_ms=80, when="after_swap")
    for name in "armed", "fired":
        shutil.copytree(calm.path, f"runs/{name}")
        Path(f"runs/{name}/faults").mkdir(exist_ok=True)
        Path(f"runs/{name}/faults/live.json").write_bytes(json.encode({"faults": {0: kill}}))
    RunFolder(Path("runs/fired")).log_faults([FaultEvent(450_000, 0, "kill", False, kill.nodes)])
    page = words(swapchain.compare(["runs/armed", "runs/fired"]))
    assert re.search("after_swap.?, which never fired kill of r4 .*, which fired at 450 ms", page)


def test_a_fault_that_several_hosts_log_is_one_fault():
    events = [FaultEvent(time, 0, "kill", time > 5, nodes) for time in (5, 9) for nodes in ((3,), (1, 2))]
    assert [(each.event.nodes, each.stop_ms) for each in fault_intervals(events)] == [((1, 2, 3), 0.009)]


def test_the_worst_served_of_a_comparison_has_the_windows_figures():
    runs = [swapchain.simulate("line8", SHORT | {"seed": seed}) for seed in (1, 2)]
    worst = runs[0].site_pairs.row(0, named=True)
    assert worst["window_submitted"] < worst["submitted"]
    assert f"{worst['window_delivered']:,} of {worst['window_submitted']:,} delivered" in words(
        swapchain.compare(runs)
    )


def test_a_circuit_without_nesting_is_not_called_nested():
    routes = swapchain.simulate(
        "line8", SHORT | {"protocol.scheduler": "greedy", "hardware.swap_success": 1}
    ).routes
    assert set(routes.filter(nesting="8")["policy"]) == {"parallel"}


def test_a_folders_name_is_no_formula_in_a_csv_file():
    swapchain.simulate("line8", SHORT, out="=1+1")
    swapchain.compare(["=1+1", shutil.copytree("=1+1", "b")], figures="svg")
    files = list(Path("figures").glob("*.csv"))
    assert files and all(set(pl.read_csv(file)["folder"]) == {"'=1+1", "b"} for file in files)


def test_plan_prints_names_and_numbers_whole(command):
    relay, site = "rack:a:1", "W" * 100
    Path("nodes.csv").write_text(f"name,role\n{site},endpoint\n{relay},relay\nB,endpoint\n")
    Path("links.csv").write_text(f"a,b,delay_ab_ms,delay_ba_ms\n{site},{relay},1,1\n{relay},B,1,1\n")
    Path("net.toml").write_text('network.nodes = "nodes.csv"\nnetwork.links = "links.csv"\n')
    status, text = command("plan", "net.toml", site, "B")
    assert status == 0 and relay in text and text.isascii()


def test_faults_of_one_moment_are_numbered_alike_whichever_host_logged_them():
    kills = [FaultEvent(200_000, number, "kill", False, (number,)) for number in range(4)]
    on_hosts = merged_faults([kills[3:], kills[1:2], kills[0:3:2]])
    assert [each.event for each in fault_intervals(on_hosts)] == kills


def test_void_pairs_add_up_everywhere(amnesia, command):
    voids = amnesia.pairs.filter(status="void")
    assert amnesia.summary.pairs_void == voids.height > 100
    # Its links lose messages too, which voids a few pairs at other times.
    of_faults = amnesia.faults["pairs_void"].sum()
    assert 0.95 * voids.height < of_faults <= voids.height
    page = words(amnesia.report())
    assert f"measured; {voids.height} void" in page and f"{voids.height} pairs are void" in page
    assert f"{of_faults} count under these faults, and {voids.height - of_faults} under none" in page
    for arguments in (["check"], ["explain"]):
        assert f" {voids.height} void\n" in command(*arguments, amnesia.path)[1]


def test_faults_that_overlap_do_not_count_a_void_pair_twice():
    kill = {"at_ms": 600, "do": "kill", "nodes": ["alder"], "for_ms": 40}
    run = swapchain.simulate(
        "amnesia", {"duration_ms": 800, "warmup_ms": 0, "fault": [kill, kill | {"at_ms": 601}]}
    )
    assert run.summary.pairs_void / 2 < run.faults["pairs_void"].sum() <= run.summary.pairs_void


def test_a_pair_that_never_opened_has_no_grade(amnesia):
    assert amnesia.summary.pairs_leased == 0 and "leased" not in amnesia.pairs["grade"]
    ungraded = amnesia.pairs.filter(pl.col("grade").is_null())
    assert set(ungraded["status"]) == {"void"} and ungraded["opened_a_ms"].is_null().all()


def test_void_pairs_are_not_counted_in_part_where_an_earlier_release_began_the_audit(
    copy, rough, monkeypatch
):
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
    folder = swapchain.Run(copy).folder
    live.advance(folder, 1_400_000)
    assert swapchain.Run(copy).summary.pairs_void == rough.summary.pairs_void
    checkpoint = Checkpoint.decode(checkpoint_file.read(folder))
    del checkpoint.totals.sums["pairs_void"], checkpoint.totals.sums["delivered_beside_void"]
    live.save(folder, checkpoint)
    run = swapchain.Run(copy)
    assert run.summary.pairs_void is None and f"{rough.summary.pairs_void} pairs are void" in words(
        run.report()
    )


def test_explain_offers_only_pairs_that_it_can_draw(amnesia, command):
    folder = swapchain.Run(shutil.copytree(amnesia.path, "dropped")).folder
    live.advance(folder, 6_100_000)
    for dropped_all_voids in (False, True):
        text = command("explain", "dropped")[1]
        offered, run = re.findall(r"(?m)^\d+", text), swapchain.Run("dropped")
        assert offered and ("  void " in text) != dropped_all_voids
        assert all(select_pairs.timeline_of(run, int(pair)).acts for pair in offered)
        live.advance(folder, 8_500_000)
    status, text = command("explain", "dropped", "void")
    assert status == 2 and "has no void pair that can be drawn" in text


@pytest.mark.parametrize("also", [[], ["engine.json"]])
def test_without_the_fault_log_explain_names_no_cause(amnesia, command, also):
    shutil.copytree(amnesia.path, "copy", ignore=shutil.ignore_patterns("0.jsonl", *also))
    text = command("explain", "copy", "void")[1]
    assert "the cause is unknown" in text and "because" not in text


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_chart_of_partial_figures_says_so_itself(amnesia):
    without_trace(amnesia, "r03").report(figures="svg")
    marked = {file.stem for file in Path("copy/figures").glob("*.svg") if "partial" in file.read_text()}
    assert marked == {"hops", "hops-wide", "map", "map-wide"}


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_request_whose_route_is_unknown_counts_under_no_other_route(amnesia):
    run = without_trace(amnesia, "r03")
    known = run.requests.filter(pl.col("submitted_ms").is_between(*run.window_ms, closed="left"))
    assert known.filter(pl.col("pairs_delivered") > 0)["hops"].has_nulls()
    means = dict(known.group_by("hops").agg(pl.mean("wait_ms")).rows())
    for hops, share in run.summary.by_hops.items():
        assert share.wait_mean_ms == pytest.approx(means[int(hops)], abs=0.001)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_count_that_a_lost_trace_changes_is_marked_where_it_stands(view, scheduler):
    """A section's warning is not enough, since people quote one cell or one sentence."""
    keys = {"protocol.commit": "auto", "protocol.scheduler": scheduler, "hardware.fade_ms": 18}
    keys |= {"duration_ms": 600, "warmup_ms": 100, "load.deadline_ms": 150, "channel.loss": 0.05}
    run = swapchain.simulate("demo", keys | {"fault": [{"at_ms": 300, "do": "kill", "nodes": ["beech"]}]})

    def pieces(report):
        """The text of each element that has no other block within it."""
        script = "all => all.filter(e => !e.querySelector('div, p, details, b, svg')).map(e => e.textContent)"
        of_whole_traces = "figure *, #map tr:not(.note) *"
        parts = f"section:not(#verdict, #pairs, #settings) :is(td, p, div, b):not({of_whole_traces})"
        texts = view(report).eval_on_selector_all(f"{parts}, #verdict .warning", script)
        return {each for text in texts for each in re.split(r"(?<=[.;]) ", " ".join(text.split()))}

    true = pieces(run.report("whole.html"))
    for site in run.nodes.filter(role="endpoint")["name"]:
        shutil.rmtree("copy", ignore_errors=True)
        with pytest.warns(swapchain.PartialRun):
            changed = pieces(without_trace(run, site).report("partial.html")) - true
        figures = {text for text in changed if re.search(r"(?<![\w.])\d", text)}
        assert len(figures) > 5
        assert not {text for text in figures if not re.search("(?i)partial|unknown|at least|unchecked", text)}


def test_a_comparison_says_beside_the_waits_that_they_leave_clients_out(view):
    keys = {"duration_ms": 400, "warmup_ms": 100}
    runs = [swapchain.simulate("crowd300", keys | {"hardware.fade_ms": fade}) for fade in (50, 18)]
    starved = runs[1].summary.starved_clients
    page = view(swapchain.compare(runs))
    waits = [row for row in cells(page, "#figures table") if row[0].endswith(" wait")]
    assert starved > 200 and len(waits) == 3
    for text in [*(row[2] for row in waits), page.inner_text("#waits")]:
        assert f"{starved} of 300 clients got nothing" in text


def test_a_comparison_says_wherever_it_shows_waits_that_a_rate_was_refused(view):
    demand = pl.DataFrame({"src": "aspen", "dst": ["beech", "fern"], "rate_per_s": 100})
    asks = demand, demand.with_columns(min_fidelity=pl.Series([0.5, 0.9999]))
    runs = [swapchain.simulate("demo", SHORT | {"load.demand": each}) for each in asks]
    asked = runs[1].requests.filter(pl.col("submitted_ms").is_between(*runs[1].window_ms))
    said = f"{(asked['outcome'] == 'refused').mean():.0%} of requests were refused"
    page = view(swapchain.compare(runs))
    rows = {row[0]: row[1:] for row in cells(page, "#figures table")}
    for title in ("Mean wait", "Median wait", "p99 wait", "Mean true fidelity"):
        assert ["refused" in each for each in rows[title]] == [False, True] and said in rows[title][1]
    assert list(rows["Starved clients"]) == ["no clients"] * 2
    for section in ("#waits", "#time", "#hops"):
        assert said in page.inner_text(f"{section} .warning") and said in page.text_content(
            f"{section} .wide"
        )


def test_each_run_of_a_comparison_has_its_own_colour_which_its_arrowheads_share():
    table = pl.DataFrame({"run": 1, "percent": range(1, 101), "wait_ms": 50.0, "at_least": True})
    series = [comparison.Series("one", "#010203", "solid", "o")]
    curve, arrowheads = comparison._waits(table, series, 400).axes[0].lines
    assert arrowheads.get_color() == curve.get_color() and len(arrowheads.get_xdata()) == 10


def test_a_pages_csv_keeps_the_digits_of_a_small_figure():
    table = pl.DataFrame({"rate": [1.44e-8, 1234567.1234567, 0.1 + 0.2, 0.0]})
    url = PageWriter(Path("page.html")).csv("rates", table).url
    assert pl.read_csv(b64decode(url.partition(",")[2]))["rate"].to_list() == [
        1.44e-8,
        1234567.123457,
        0.3,
        0.0,
    ]


def test_a_comparison_prints_all_its_runs_on_a_wide_page(view):
    runs = [swapchain.simulate("line8", SHORT | {"seed": seed}) for seed in range(9)]
    page = view(swapchain.compare(runs))
    page.set_viewport_size({"width": 1047, "height": 718})  # A4 in landscape, within its margins
    page.emulate_media(media="print")
    assert page.eval_on_selector_all(".sideways", "all => all.map(e => e.scrollWidth - e.clientWidth)") == [
        0,
        0,
    ]
    # A browser repeats a table's head on each sheet.
    swatches = page.eval_on_selector_all(
        "#figures thead .swatch", "all => all.map(e => e.style.borderTopColor)"
    )
    assert len(set(swatches)) == len(runs)
