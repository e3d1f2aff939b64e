"""A researcher's questions, asked of the page in Chromium, on a small run and on a short `continental`.

Expected values are worked out here, row by row, from the run's requests, pairs and nodes.
"""

import csv
import re
import shutil
from collections import defaultdict
from math import ceil
from pathlib import Path

import networkx as nx
import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace
from rigs.workflow.chromium import (
    FLAWS,
    PHONE,
    cells,
    downloaded,
    drawn,
    flaws,
    number,
    unfold,
)

import swapchain
from swapchain.audit import live
from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.networks import shapes
from swapchain.report.pair_timeline import PairTimeline

pytestmark = pytest.mark.needs("chromium")

A4 = 718  # pixels between a printer's margins
COLUMN_POINTS = 3.4 * 72
CRASHED = ["r0572", "r0085", "r0226", "r0165", "r0315", "e0082"]
SHORT = {
    "duration_ms": 260,
    "warmup_ms": 60,
    "protocol.second_route": "never",
    "load.deadline_ms": 400,
    "fault": [{"at_ms": 130, "do": "kill", "nodes": CRASHED, "for_ms": 50}],
}
LONG_NAMES = [
    "Physikalisch-Technische Bundesanstalt, Standort Braunschweig, Gebäude Nord",
    "Physikalisch-Technische Bundesanstalt, Standort Braunschweig, Gebäude Süd",
    "東京大学物性研究所柏キャンパス量子中継器実験棟第三研究室",
    "Новосибирский государственный университет",
    "W" * 100,
    "جامعة الملك عبد الله للعلوم والتقنية",
    "Ελληνικό Μεσογειακό Πανεπιστήμιο",
    "中国科学技术大学" * 12,
]


@pytest.fixture(scope="module", params=["small", "continental"])
def run(request, rough):
    return rough if request.param == "small" else swapchain.simulate("continental", SHORT)


@pytest.fixture(scope="module")
def report(run, tmp_path_factory):
    return run.report(tmp_path_factory.mktemp("page") / "report.html", figures="svg")


def rank(values, percent):
    return sorted(values)[ceil(len(values) * percent / 100) - 1]


def test_who_is_served_worst(run, report, view):
    between, (start, stop) = defaultdict(list), run.window_ms
    for request in run.requests.to_dicts():
        if start <= request["submitted_ms"] < stop:
            between[" and ".join(sorted([request["src"], request["dst"]]))].append(request)
    expected = {}
    for sites, requests in between.items():
        outcomes = [request["outcome"] for request in requests]
        waits = [each["wait_ms"] for each in requests if None not in (each["accepted_ms"], each["wait_ms"])]
        expected[sites] = (len(requests), outcomes.count("delivered"), rank(waits, 99) if waits else 0)
    ranks = {sites: (delivered / submitted, -p99) for sites, (submitted, delivered, p99) in expected.items()}
    page = view(report)
    _, everyone = downloaded(page, page.locator("#served a[download]"))
    order = [f"{row['a']} and {row['b']}" for row in everyone]
    assert [ranks[sites] for sites in order[: len(ranks)]] == sorted(ranks.values())
    assert sum(int(row["submitted"]) for row in everyone) == run.summary.submitted
    rows, use = cells(page, "#worst"), dict(run.nodes.select("name", "memory_use").rows())
    assert [row[0].split("\n")[0] for row in rows] == order[: min(len(ranks), 10)]
    for why, submitted, delivered, lost, _, p99 in rows:
        sites = why.split("\n")[0]
        shown = [number(submitted), number(delivered), 0 if p99 == "-" else number(p99)]
        assert shown == pytest.approx(expected[sites], abs=0.5)
        named = [word for count, word in re.findall(r"(\d+) (\w+)", lost) for _ in range(int(count))]
        assert sorted(named) == sorted(r["outcome"] for r in between[sites] if r["outcome"] != "delivered")
        route = re.search(r": (\w+(?: \u2013 \w+)+) \(", why)[1].split(" \u2013 ")
        assert " and ".join(sorted([route[0], route[-1]])) == sites
        assert f"Busiest on the way: {max(route, key=use.get)}," in why


def test_the_busiest_relays_and_sites_are_ranked_apart_and_named_on_the_map(run, report, view):
    page = view(report)
    for role, table in (("relay", "#busiest-relays"), ("endpoint", "#busiest-sites")):
        nodes = sorted(run.nodes.filter(role=role).to_dicts(), key=lambda node: -node["memory_use"])[:5]
        assert [(row[0], row[2]) for row in cells(page, table)[:-1]] == [
            (node["name"], f"{node['memory_use']:.1%}") for node in nodes
        ]
        for width in ("column", "wide"):
            assert {node["name"] for node in nodes} < set(
                page.locator(f"#map .{width} text").all_text_contents()
            )


def test_what_the_fault_cost(run, report, view):
    """Whom it hit is found here by following each pair's route, where the report reads the targets' traces."""
    ((_, targets, _, _, hit, _, longest, _, _),) = cells(view(report), "#faults")
    event, context = run.folder.faults()[0], run.evidence
    assert targets.split(", ") == [context.names[node] for node in sorted(event.nodes)]
    start, between, took = event.time / 1000, defaultdict(list), []
    for pair in run.pairs.filter(status="delivered").to_dicts():
        between[pair["a"], pair["b"]].append((min(pair["loaded_a_ms"], pair["loaded_b_ms"]), pair))
    for pairs in between.values():
        last = max((each for each in pairs if each[0] < start), key=lambda each: each[0], default=None)
        again = [pair["delivered_ms"] for begun, pair in pairs if begun >= start]
        if last and again and set(event.nodes) & set(PairTimeline.find(context, last[1]["pair"]).route):
            took.append(min(again) - start)
    assert 0 < len(took) <= number(hit) < run.site_pairs.height
    cost = run.faults.row(0, named=True)
    never = cost["never_served_again"]
    assert longest.split("\n")[0] == (f"{never} never" if never else f"{cost['served_again_max_ms']:,.0f} ms")
    assert never or min(took) <= cost["served_again_max_ms"]


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_fault_costs_only_those_whose_route_it_held(view):
    """Two separate chains. The second loses its middle for 300 ms, and later a link for good."""
    graph = nx.union(shapes.chain(4), shapes.chain(4), rename=("x", "y"))
    lines = swapchain.from_networkx(graph)
    one, other, near, far = (node.name for node in lines.nodes if node.endpoint)
    faults = [
        {"at_ms": 300, "do": "kill", "nodes": ["yr2"], "for_ms": 300},
        {"at_ms": 1200, "do": "cut", "links": [["yr1", "yr2"]]},
    ]
    Path("demand.csv").write_text(f"src,dst,clients\n{one},{other},2\n{near},{far},2\n")
    settings = {"duration_ms": 1600, "load.demand": "demand.csv", "fault": faults}
    run = swapchain.simulate(lines, settings)
    theirs = run.pairs.filter(a=near, status="delivered").to_dicts()
    again = min(pair["delivered_ms"] for pair in theirs if pair["loaded_a_ms"] > 600)
    last = " and ".join(sorted([near, far]))
    kill, cut = cells(view(run.report()), "#faults")
    assert kill[4:7] == ["1", f"{again - 300:,.0f} ms", f"{again - 300:,.0f} ms\n{last}"]
    assert cut[3:7] == ["the end", "1", "never", f"1 never\n{last}"]
    lost = [each for each in run.requests.to_dicts() if each["outcome"] != "delivered"]
    assert number(cut[7]) == sum((each["ended_ms"] or 1200) >= 1200 for each in lost) > 0
    run.folder.trace([node.name for node in lines.nodes].index("yr2")).unlink()
    assert cells(view(swapchain.Run(run.path).report()), "#faults")[0][4] == "unknown"


def single_requests(times, fault, deadline_ms):
    Path("requests.csv").write_text("at_ms,src,dst\n" + "".join(f"{ms},west,east\n" for ms in times))
    load = {"load.demand": "", "load.trace": "requests.csv", "load.deadline_ms": deadline_ms}
    run = swapchain.simulate(
        swapchain.from_networkx(shapes.chain(4)), load | {"duration_ms": 3000, "fault": [fault]}
    )
    return run, run.requests.sort("submitted_ms").to_dicts()


def test_time_in_which_two_sites_want_nothing_is_no_part_of_a_faults_cost():
    """One request is held up by the fault, and the next comes long after it."""
    fault = {"at_ms": 300, "do": "pause", "nodes": ["r2"], "for_ms": 100}
    run, (_, held_up, last) = single_requests([0, 290, 2000], fault, 5000)
    took = run.faults["served_again_max_ms"].item()
    assert 100 < took <= held_up["ended_ms"] - 300 + last["wait_ms"] < 1000


def test_the_time_after_a_request_that_was_not_delivered_is_part_of_it():
    fault = {"at_ms": 300, "do": "kill", "nodes": ["r2"], "for_ms": 500}
    run, (_, lost, _) = single_requests([0, 400, 2500], fault, 150)
    cost = run.faults.row(0, named=True)
    assert lost["outcome"] != "delivered" and lost["ended_ms"] < 2000 and cost["requests_not_delivered"] == 1
    assert cost["served_again_max_ms"] == pytest.approx(
        run.pairs["delivered_ms"].max() - lost["submitted_ms"]
    )


def star(trace, **settings):
    """Four sites, each two links from a hub."""
    graph = nx.Graph([pair for site in "ABCD" for pair in ((site, f"r{site}"), (f"r{site}", "hub"))])
    nx.set_node_attributes(graph, dict.fromkeys("ABCD", "endpoint"), "role")
    Path("requests.csv").write_text("at_ms,src,dst,min_fidelity,deadline_ms\n" + trace)
    load = {"load.demand": "", "load.trace": "requests.csv", "duration_ms": 1500, "warmup_ms": 500}
    return swapchain.simulate(swapchain.from_networkx(graph, km=20), load | settings)


def test_sites_that_got_nothing_have_their_cause_and_the_warm_up_puts_nobody_first(view):
    """A's one request is refused in the warm-up. D's second expires, since its relay has died."""
    trace = "0,A,B,0.9999,\n600,B,C,,\n100,C,D,,300\n700,C,D,,300\n"
    fault = {"at_ms": 705, "do": "kill", "nodes": ["rD"], "for_ms": 700}
    run = star(trace=trace, fault=[fault])
    assert run.site_pairs.select("a", "b").rows() == [("C", "D"), ("B", "C"), ("A", "B")]
    page = view(run.report())
    (why, *figures), _ = cells(page, "#worst")
    lost = run.requests.filter(submitted_ms=700)["outcome"].item()
    assert [text.split("\n")[0] for text in figures[:3]] == ["1", "0", f"1 {lost}"] and lost != "delivered"
    assert "2 requests at set times: 1 keep pair within 300 ms" in why
    assert "Route, as chains: C-rC-hub-rD-D (4 hops)" in why.replace(" \u2013 ", "-")
    ((why, _, _, lost, _, _),) = cells(page, "#unserved")
    assert lost == "1 refused\nlow_fidelity" and "fidelity 0.9999" in why
    assert "No booking is on record. Quickest path: A-rA-hub-rB-B" in why.replace(" \u2013 ", "-")
    assert "None: only chains were booked, on 2 routes." in page.locator("#circuits").inner_text()
    assert flaws(page) == {}


def test_clients_and_rates_are_named_with_what_they_ask_for(view):
    Path("demand.csv").write_text("src,dst,clients,rate_per_s,pairs\nwest,east,2,,3\neast,west,,40,1\n")
    network = swapchain.from_networkx(shapes.chain(3))
    run = swapchain.simulate(network, {"duration_ms": 700, "load.demand": "demand.csv"})
    asked = [text.split(" within")[0] for text in view(run.report()).locator(".asked").all_inner_texts()]
    assert asked == [
        "Demand of 2 clients: 3 keep pairs",
        "Demand of 40.0 requests a second on average: 1 keep pair",
    ]


@pytest.mark.parametrize(
    ("settings", "terms"),
    [
        ({"protocol.order": "parallel", "protocol.cutoff_ms": 20}, ["parallel", "4", "20 ms"]),
        ({"protocol.order": "sequential", "protocol.cutoff_ms": 30}, ["sequential", "((2 1) 1)", "30 ms"]),
        ({"protocol.policy": "swapchain.policies.swap_asap:policy"}, ["swapchain.policies.swap_asap:policy"]),
        ({"load.min_fidelity": 0.975, "hardware.fade_ms": 500, "hardware.coherence_ms": 1e5}, ["nested"]),
    ],
    ids=["parallel", "sequential", "own policy", "purified"],
)
def test_the_routes_that_ran_as_circuits(settings, terms, view):
    network = swapchain.from_networkx(shapes.chain(4, km=20))
    run = swapchain.simulate(network, settings | {"duration_ms": 600})
    page = view(run.report())
    rows = cells(page, "#circuit-routes")
    route, *shown, purified, _, _ = rows[0]
    traces = [np.fromfile(run.folder.trace(node), RECORD)["kind"] for node in range(len(network.nodes))]
    kinds = np.concatenate(traces).tolist()
    assert route.replace(" \u2013 ", " ").split("\n")[0] in ("west r1 r2 r3 east", "east r3 r2 r1 west")
    assert shown[: len(terms)] == terms and sum(number(row[5]) for row in rows) == kinds.count(
        records.CIRCUIT
    )
    assert sum(number(row[6]) for row in rows) == run.summary.pairs_delivered > 0
    if "load.min_fidelity" in settings:
        steps = sum(number(row[4]) for row in rows if row[4] != "no")
        assert steps == pytest.approx(kinds.count(records.PURIFY) / 2, rel=0.02)
        assert "Rounds of purification" in route
    else:
        assert purified == "no"
    assert flaws(page) == {}


@pytest.mark.parametrize("commit", ["confirmed", "leased"])
def test_routes_are_those_that_were_booked_also_once_the_traces_are_dropped(monkeypatch, view, commit):
    """No plan has the way round the dead relay."""
    ring = swapchain.from_networkx(nx.cycle_graph(5), sites=[0, 2], km=20)
    fault = {"at_ms": 300, "do": "kill", "nodes": ["1"]}
    keys = {"protocol.cutoff_ms": 40, "protocol.commit": commit, "duration_ms": 1500, "fault": [fault]}
    run = swapchain.simulate(ring, keys)
    made = dict(run.routes.select(pl.col("route").list.len() - 1, "pairs_made").rows())
    delivered = dict(run.pairs.filter(status="delivered")["hops"].value_counts().rows())
    assert set(delivered) == set(made) == {4, 5} and made[5] == delivered[5]
    # A pair whose confirms die with the relay opens at neither end. Each client has one under way at most.
    unconfirmed = sum(row.clients for row in ring.demand) if commit == "confirmed" else 0
    assert 0 <= made[4] - delivered[4] <= unconfirmed + run.summary.pairs_one_sided
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 4)
    for until in (500_000, 1_000_000, 1_400_000):
        live.advance(run.folder, until)
    dropped = swapchain.Run(run.path)
    assert not np.fromfile(run.folder.trace(0), RECORD)["kind"][0] and dropped.routes.equals(run.routes)
    assert len(cells(view(dropped.report()), "#circuit-routes")) == 2


def test_an_earlier_releases_run_with_an_outside_client_claims_no_routes(view):
    shutil.unpack_archive(Path(__file__).parents[1] / "released/format4/up.tar.xz")
    page = view(swapchain.Run("up").report())
    assert (
        "did not record its routes" in (said := page.locator("#circuits").inner_text()) and "None" not in said
    )
    assert "Demand of outside clients: keep, measure pairs, 3, 5, 40 at a time." in page.inner_text("#served")
    assert "No booking is on record" in page.inner_text("#served") and flaws(page) == {}


def test_every_fault_shows_on_a_phone_and_in_print_or_the_page_says_how_many_more(view):
    """The first lasts until after the next two have begun."""
    faults = [{"at_ms": 100 * n, "do": "pause", "nodes": ["r2"], "for_ms": 1} for n in range(2, 24)]
    faults = [{"at_ms": 100, "do": "kill", "nodes": ["r1"], "for_ms": 205}, *faults]
    network = swapchain.from_networkx(shapes.chain(4, km=20))
    run = swapchain.simulate(network, {"duration_ms": 2400, "fault": faults})
    page = view(run.report())
    on_show = """rows => rows.filter(row => {
      row.scrollIntoView({block: 'center'});
      const box = row.getBoundingClientRect(), all = document.querySelector('#costs').getBoundingClientRect();
      const scrolled = [...document.querySelectorAll('main *')].some(part => part.scrollTop);
      return row.checkVisibility() && !scrolled && box.right <= all.right;
    }).length"""
    for media, width in (("screen", PHONE), ("print", A4)):
        page.emulate_media(media=media)
        page.set_viewport_size({"width": width, "height": 800})
        assert page.eval_on_selector_all("#costs tbody tr", on_show) == 20
        assert page.locator("#costs summary").inner_text() == "3 more faults"
    assert unfold(page).eval_on_selector_all("#costs tbody tr", on_show) == 23
    assert page.evaluate(FLAWS) == []
    page.emulate_media(media="screen")
    assert flaws(page) == {}
    longest = [row[6].split("\n")[1:] for row in cells(page, "#costs")]
    assert longest[0] == ["east and west", "spans faults 2 to 3"] and longest[-1] == ["east and west"]


def test_a_node_that_is_a_site_and_a_relay_is_on_the_map(view):
    graph = nx.path_graph(3)
    nx.set_node_attributes(graph, "both", "role")
    run = swapchain.simulate(swapchain.from_networkx(graph, km=20), {"duration_ms": 600})
    page = view(run.report())
    assert page.locator("#map .wide a").count() == len(cells(page, "#busiest-sites")) - 1 == 3


def test_each_void_pair_has_one_sentence_that_names_a_message(run, report, view):
    page, voids = (
        view(report),
        {str(pair["pair"]): pair for pair in run.pairs.filter(status="void").to_dicts()},
    )
    rows = cells(page, "#voids")
    assert len(rows) == min(len(voids), 200) > 0
    for pair, _, why, _, _ in rows:
        assert re.fullmatch(r"It [^.]*(\.\d[^.]*)*\.", why)
        assert re.search("commit|confirm|report|verdict|sent its lease", why)
        if voids[pair]["one_sided"] and voids[pair]["grade"] != "measured":
            opened, missed = ("a", "b") if voids[pair]["opened_a_ms"] else ("b", "a")
            where, cause = why.split(", because ")
            assert where == f"It opened at {voids[pair][opened]} only" and voids[pair][missed] in cause
    first = page.locator("details.pair").first
    assert first.locator(".why").inner_text() in {why for _, _, why, _, _ in rows}


def test_every_chart_gives_its_numbers_as_csv(run, report, view):
    page = unfold(view(report))
    tables = {}
    for figure in page.locator("figure").all():
        name, tables[name] = downloaded(page, figure.locator("xpath=following-sibling::p[1]/a[@download]"))
        saved = (report.parent / "figures" / name).read_text(encoding="utf-8")
        assert tables[name] and list(csv.DictReader(saved.splitlines())) == tables[name]
    assert len(tables) == page.locator("figure").count() > 4
    delivered = sum(
        float(row["delivered_per_sim_s"]) * (float(row["to_ms"]) - float(row["from_ms"])) / 1000
        for row in tables["time.csv"]
    )
    assert delivered == pytest.approx(run.summary.delivered)
    rates = (float(row["delivered_per_sim_s"]) for row in tables["hops.csv"])
    assert sum(rates) == pytest.approx(run.summary.delivered_per_sim_s)
    assert [float(row["memory_use"]) for row in tables["map.csv"]] == pytest.approx(
        run.nodes["memory_use"].to_list(), abs=1e-6
    )


def test_saved_figures_are_a_column_wide_in_8_points_with_their_keys(report, view):
    keys = {
        "map": {"relay", "site", "stopped by a fault"},
        "time": {"delivered", "median wait", "p99 wait", "warm-up, drain", "fault"},
        "hops": {"keep: median, 1st to 99th percentile"},
        "pair": {"load", "swap", "lease sent"},
    }
    files = [file for file in (report.parent / "figures").glob("*.svg") if "-wide" not in file.name]
    assert {file.stem.split("-")[0] for file in files} == set(keys)
    for file in files:
        page = view(file)
        assert page.locator("svg").get_attribute("width") == f"{COLUMN_POINTS:g}pt"
        assert keys[file.stem.split("-")[0]] < set(page.locator("text").all_text_contents())
        sizes = page.eval_on_selector_all(
            "text", "texts => texts.map(text => getComputedStyle(text).fontSize)"
        )
        assert set(sizes) == {"8px"}  # of the figure's own units, which are points
        assert page.evaluate(FLAWS) == []


def test_the_page_is_small_and_reads_well_at_any_width(report, view):
    assert report.stat().st_size < 2_000_000
    assert flaws(view(report)) == {}


def test_the_check_of_the_layout_finds_a_label_over_another(report, view):
    page = view(report)
    page.evaluate(
        "for (const text of document.querySelectorAll('#hops text')) text.after(text.cloneNode(true))"
    )
    assert "hops lies over hops" in flaws(page)[PHONE]


@pytest.mark.parametrize("shape", [shapes.chain(7, km=20), shapes.grid(2, 2, km=20)], ids=str)
def test_long_and_non_latin_names_are_whole(shape, view):
    network = swapchain.from_networkx(shape)
    nodes = (replace(node, name=name) for node, name in zip(network.nodes, LONG_NAMES, strict=True))
    network = replace(network, name=LONG_NAMES[4], nodes=tuple(nodes))
    fault = {"at_ms": 200, "do": "kill", "nodes": LONG_NAMES, "for_ms": 50}
    run = swapchain.simulate(network, {"duration_ms": 600, "fault": [fault]}, out=LONG_NAMES[2])
    page = view(run.report())
    assert flaws(page) == {}
    assert all(name in page.locator("#faults").inner_text() for name in LONG_NAMES)
    busiest = [row[0] for table in ("relays", "sites") for row in cells(page, f"#busiest-{table}")[:-1]]
    assert len(busiest) > 5 and set(busiest) <= set(LONG_NAMES)
    pair = int(page.locator("details.pair").first.get_attribute("id").removeprefix("pair-"))
    route = [run.scenario.nodes[node].name for node in PairTimeline.read(run.folder, pair).route]
    for width in ("column", "wide"):
        assert all(name.replace(" ", "") in drawn(page, f"#map .{width}") for name in busiest)
        assert all(name.replace(" ", "") in drawn(page, f"#pair-{pair} .{width}") for name in route)
    assert flaws(view(run.explain(pair))) == {}
    assert flaws(view(swapchain.compare([run, swapchain.simulate(network, {"duration_ms": 700})]))) == {}


def test_runs_are_compared_with_the_settings_that_differ_at_the_top(run, command, view):
    other = swapchain.simulate(
        run.path, {"hardware.relay_memories": 8, "duration_ms": run.scenario.duration_ms / 2}
    )
    assert command("report", run.path, other.path, "--figures", "svg") == (0, "Wrote comparison.html\n")
    page = view(Path("comparison.html"))
    assert page.locator("section").first.get_attribute("id") == "differences"
    assert cells(page, "#differences") == [
        ["duration_ms", f"{run.scenario.duration_ms:g}", f"{other.scenario.duration_ms:g}"],
        ["hardware.relay_memories", "16", "8"],
    ]
    results = {title: values for title, *values in cells(page, "#figures")}
    held = (
        "Four promises held, and the first was given up"
        if run.summary.pairs_leased
        else "All five promises held"
    )
    assert results["Verdict"] == [held] * 2
    rates = [each.summary.delivered_per_sim_s for each in (run, other)]
    assert list(map(number, results["Delivered per simulated second"])) == pytest.approx(rates, abs=0.05)
    for chart in ("waits", "time", "hops"):
        assert "hardware.relay_memories=8" in drawn(page, f"#{chart} .column")
        name, rows = downloaded(page, page.locator(f"#{chart} a[download]"))
        assert name == f"comparison-{chart}.csv" and {row["run"] for row in rows} == {"1", "2"}
        assert Path(f"figures/comparison-{chart}.svg").exists()
    _, waits = downloaded(page, page.locator("#waits a[download]"))
    p99 = [float(row["wait_ms"]) for row in waits if row["percent"] == "99"]
    assert p99 == pytest.approx([each.summary.wait_ms.p99 for each in (run, other)], abs=0.001)
    assert flaws(page) == {}


def test_a_comparison_shows_differences_in_tables_and_faults_and_a_broken_run(command, copy, rough, view):
    near, far, longer = (
        swapchain.simulate(swapchain.from_networkx(shapes.chain(hops, km=km)), {"duration_ms": 600})
        for hops, km in ((3, 20), (3, 40), (4, 20))
    )
    assert ["links: km", "20", "40"] in cells(view(swapchain.compare([near, far])), "#differences")
    assert ["links", "3 rows", "3 rows", "4 rows"] in cells(
        view(swapchain.compare([near, far, longer])), "#differences"
    )
    page = view(swapchain.compare([near, rough]))
    assert ["faults", "none", "kill of n3 at 1200 ms, for_ms = 600, when = after_swap"] in cells(
        page, "#differences"
    )
    swapchain.Run(copy).folder.trace(0).unlink()
    assert command("report", rough.path, copy)[0] == 1
    page = view(Path("comparison.html"))
    assert "same scenario" in page.locator("#differences").inner_text()
    assert "its trace is missing" in page.locator("#figures").inner_text()
    with pytest.raises(swapchain.BadInput, match="two or more"):
        swapchain.compare([near])
