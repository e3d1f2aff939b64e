"""The report, as Chromium shows it with the network off."""

from pathlib import Path

import networkx as nx
import numpy as np
import pytest
from msgspec.structs import replace
from rigs.audit.forging import write_trace

import swapchain
from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.folder import FaultEvent
from swapchain.networks import shapes
from swapchain.report.layout import positions

in_browser = pytest.mark.needs("chromium")


@in_browser
def test_the_page_describes_the_run(command, copy, rough, view):
    assert command("report", copy, "--figures", "pdf") == (0, f"Wrote {copy / 'report.html'}\n")
    page = view(copy / "report.html")
    assert page.locator("h2").first.inner_text() == "All five promises held"
    assert page.locator("#verdict td.held").count() == 6
    verdict = page.locator("#verdict").bounding_box()
    assert verdict["y"] + verdict["height"] < page.viewport_size["height"]
    assert f"{rough.summary.delivered:,}" in page.locator("#figures").inner_text()
    for section in ("map", "time", "hops", "pairs"):
        assert page.locator(f"#{section} .wide svg").first.bounding_box()["height"] > 200
    assert "1 kill" in page.locator("#time .wide svg").text_content()
    assert "n3" in page.locator("#faults").inner_text()
    assert page.locator("#voids tr").count() == 1 + rough.pairs.filter(status="void").height
    assert "void" in page.locator("details.pair[open] > summary").inner_text()
    last = page.locator("details.pair").last
    assert not last.locator(".wide svg").is_visible()
    last.locator("summary").first.click()
    assert last.locator(".wide svg").is_visible()
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    assert {"map.pdf", "time.pdf", "hops.pdf"} < {file.name for file in (copy / "figures").iterdir()}


@in_browser
def test_the_busier_a_node_the_darker_its_dot(rough, tmp_path, view):
    dots = view(rough.report(tmp_path / "page.html")).eval_on_selector_all(
        "#map .wide a",
        "dots => dots.map(a => [a.textContent, getComputedStyle(a.querySelector('use, path')).fill])",
    )
    green = {title.split(":")[0].strip(): int(fill.split(",")[1]) for title, fill in dots}
    shades = [green[name] for name in rough.nodes.sort("memory_use")["name"]]
    assert len(dots) == len(shades) and shades == sorted(shades, reverse=True) and shades[0] > shades[-1]


@in_browser
def test_a_broken_or_unchecked_promise_is_the_headline(command, copy, view):
    trace = swapchain.Run(copy).folder.trace(0)
    rows = np.fromfile(trace, RECORD)
    rows["id"][np.flatnonzero(rows["kind"] == records.OPEN)[0]] += 1
    write_trace(trace, rows)
    assert command("report", copy)[0] == 1
    page = view(copy / "report.html")
    assert page.locator("h2").first.inner_text() == "A promise was broken"
    assert "broken" in page.locator("#promise-use").inner_text()
    trace.unlink()
    assert command("report", copy)[0] == 1
    assert "not everything could be checked" in view(copy / "report.html").locator("h2").first.inner_text()
    assert page.locator("#verdict td.held").count() == 0


@in_browser
def test_names_stay_text(tmp_path, view):
    names = ["<b id=x>bold</b>", "</title></svg><i id=x>", r"$\frac$ & {{ 7*7 }}", "東京 \"Zürich\" 'x'"]
    ring = swapchain.from_networkx(nx.cycle_graph(names), name="<img id=x src=a>", sites="all")
    fault = {"at_ms": 100, "do": "partition", "nodes": names, "for_ms": 50}
    run = swapchain.simulate(ring, {"duration_ms": 600, "fault": [fault]}, out=tmp_path / "<u id=x>")
    page = view(run.report())
    assert page.locator("#x").count() == 0
    assert page.locator("h1").inner_text() == "<img id=x src=a>"
    for name in names:
        assert name.replace(" ", "") in "".join(page.locator("#map .wide text").all_text_contents()).replace(
            " ", ""
        )
        assert name in page.locator("#faults").inner_text()
    pair = run.pairs.row(0, named=True)
    assert pair["a"] in view(run.explain(pair["pair"])).locator("h2").inner_text()
    assert page.locator("#x").count() == 0


@in_browser
@pytest.mark.parametrize(
    ("overrides", "words"),
    [({"hardware.fade_ms": 10}, "needs a memory to last"), ({"load.demand": ""}, "nothing was submitted")],
)
def test_a_run_that_delivers_nothing_says_why(overrides, words, view):
    run = swapchain.simulate("skew12", overrides)
    assert words in view(run.report()).locator("#reasons").inner_text()


def test_a_run_that_was_cut_off_still_gets_its_page(command, copy):
    (copy / "engine.json").unlink()
    assert command("report", copy)[0] == 1
    assert "it never finished" in (copy / "report.html").read_text()
    assert command("report", copy.parent)[0] == 2


@pytest.mark.parametrize(
    "graph",
    [
        nx.star_graph(12),
        nx.disjoint_union(nx.cycle_graph(5), nx.path_graph(4)),
        shapes.chain(8),
        shapes.grid(20, 20),
    ],
    ids=str,
)
def test_without_coordinates_neighbours_lie_near_and_no_two_nodes_coincide(graph):
    scenario = swapchain.from_networkx(graph)
    bare = tuple(replace(node, x_km=None, y_km=None) for node in scenario.nodes)
    points, own = positions(replace(scenario, nodes=bare))
    apart = np.linalg.norm(points[:, None] - points, axis=2)
    assert not own
    assert np.mean([apart[link.a, link.b] for link in scenario.links]) < 0.7 * apart.mean()
    assert np.sort(apart, axis=1)[:, 1].min() > 0.005 * apart.max()


@in_browser
def test_a_one_way_fault_is_shown_in_its_direction(view):
    faults = [
        {"do": "cut", "links": [["r2", "r1"]], "one_way": True},
        {"do": "cut", "links": [["r1", "r2"]], "one_way": True},
        {"do": "cut", "links": [["r2", "r1"]]},
        {"do": "partition", "nodes": ["r3"], "one_way": True},
    ]
    faults = [fault | {"at_ms": 100 * n + 0.5, "for_ms": 20} for n, fault in enumerate(faults, 1)]
    run = swapchain.simulate(swapchain.from_networkx(shapes.chain(4)), {"duration_ms": 600, "fault": faults})
    assert [
        row.split("\t")[:4] for row in view(run.report()).locator("#faults tr").all_inner_texts()[1:]
    ] == [
        ["1 one-way cut", "messages from r2 to r1", "100.5", "120.5"],
        ["2 one-way cut", "messages from r1 to r2", "200.5", "220.5"],
        ["3 cut", "the link between r1 and r2", "300.5", "320.5"],
        ["4 one-way partition", "messages from r3", "400.5", "420.5"],
    ]


@in_browser
def test_crashes_and_stops_that_are_in_no_scenario_are_shown(copy, view):
    run = swapchain.Run(copy)
    times = {(-1, "kill"): (1_900_000, 1_910_000), (-2, "pause"): (1_950_000, 1_960_000)}
    run.folder.log_faults(
        FaultEvent(time, number, do, time == span[1], (0,))
        for (number, do), span in times.items()
        for time in span
    )
    rows, name = view(run.report()).locator("#faults tr").all_inner_texts(), run.scenario.nodes[0].name
    assert [row.split("\t")[:4] for row in rows[-2:]] == [
        ["2 real crash", name, "1,900.0", "1,910.0"],
        ["3 real stop", name, "1,950.0", "1,960.0"],
    ]


@in_browser
def test_the_waits_say_what_lies_outside_the_window(view):
    pause = {"at_ms": 100, "do": "pause", "nodes": ["r2"], "for_ms": 900}
    chain = swapchain.from_networkx(shapes.chain(4))
    run = swapchain.simulate(chain, {"duration_ms": 2000, "warmup_ms": 1500, "fault": [pause]})
    waited = run.requests.drop_nulls(["accepted_ms", "wait_ms"])
    outside, longest = (waited["submitted_ms"] < 1500).sum(), waited["wait_ms"].max()
    assert longest > 2 * run.summary.wait_ms.max
    said = view(run.report()).locator("#waits").inner_text()
    assert f"leave out {outside:,} from outside it" in said and f"the longest {longest:,.0f} ms" in said


@in_browser
@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_missing_trace_is_not_taken_for_starved_clients(copy, rough, view):
    site = rough.scenario.demand[0].ask.src
    swapchain.Run(copy).folder.trace(site).unlink()
    said = view(swapchain.Run(copy).report()).locator("#figures").inner_text()
    assert "starved clients are unknown" in said
    assert f"The trace of {rough.scenario.nodes[site].name} is missing" in said


def test_two_pages_in_one_folder_keep_their_own_figures(command, copy):
    other = swapchain.simulate(None, {"duration_ms": 600})
    assert command("report", copy, "--out", "pages/one.html", "--figures", "svg")[0] == 0
    first = {file: file.read_bytes() for file in Path("pages/figures").iterdir()}
    assert command("report", other.path, "--out", "pages/two.html", "--figures", "svg")[0] == 0
    assert Path("pages/figures/one-time.svg") in first and Path("pages/figures/two-time.svg").exists()
    assert first == {file: file.read_bytes() for file in first}


def test_a_page_is_not_written_under_another_formats_name(command, copy):
    status, said = command("report", copy, "--out", "x.pdf")
    assert status == 2 and "--figures pdf" in said and not Path("x.pdf").exists()


def test_a_pdf_takes_letters_from_other_fonts_and_says_if_none_has_them(command):
    """Matplotlib's usual font lacks both. Another that it ships has the first, and Unicode has no second."""
    for letter, lacking in (("\N{MATHEMATICAL BOLD SCRIPT CAPITAL A}", False), ("\U00032400", True)):
        line = swapchain.from_networkx(shapes.chain(2))
        nodes = (replace(line.nodes[0], name=f"east {letter}"), *line.nodes[1:])
        run = swapchain.simulate(replace(line, nodes=nodes), {"duration_ms": 600})
        status, said = command("explain", run.path, run.pairs["pair"][0], "--out", "pair.pdf")
        assert status == 0 and (f"No installed font has {letter}" in said) == lacking and "Glyph" not in said
        assert lacking or b"LastResort" not in Path("pair.pdf").read_bytes()  # the font of boxes
