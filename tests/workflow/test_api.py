"""`import swapchain`, as a researcher's script uses it."""

import gc
import json
import shutil
import subprocess
import sys
import warnings

import networkx as nx
import polars as pl
import pytest

import swapchain
from swapchain.networks import shapes
from swapchain.networks.files import read_graph
from swapchain.report import results

SHORT = {"duration_ms": 400, "warmup_ms": 100}


def test_importing_the_package_or_the_command_loads_nothing_heavy():
    code = "import sys, swapchain.cli.main; print(*{'numpy', 'polars', 'matplotlib', 'jinja2'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == ""


def test_every_exported_name_loads():
    assert all(callable(getattr(swapchain, name)) for name in swapchain.__all__)
    assert not hasattr(swapchain, "simulated")


def test_frames_agree_with_the_summary(rough):
    summary, requests, pairs = rough.summary, rough.requests, rough.pairs
    assert rough.held and summary.faults_fired == 1
    assert requests.height == summary.submitted
    assert requests.filter(outcome="delivered").height == summary.delivered > 0
    assert (
        requests["pairs_delivered"].sum()
        == pairs.filter(status="delivered").height
        == summary.pairs_delivered
    )
    assert pairs.filter(status="delivered", grade="confirmed").height == summary.pairs_confirmed
    assert pairs.filter(status="void", one_sided=True).height == summary.pairs_one_sided > 0
    waits = requests.filter(pl.col("submitted_ms").is_between(*summary.window_ms, closed="left"))["wait_ms"]
    assert waits.max() == pytest.approx(summary.wait_ms.max)
    assert json.loads((rough.path / "summary.json").read_text())["delivered"] == summary.delivered


def test_what_did_not_happen_is_null(rough):
    void = rough.pairs.filter(one_sided=True)
    assert void["position"].null_count() == void["delivered_ms"].null_count() == void.height
    assert (void["opened_a_ms"].is_null() ^ void["opened_b_ms"].is_null()).all()
    refused = swapchain.simulate("skew12", {"hardware.fade_ms": 10}).requests.filter(outcome="refused")
    assert refused.select("reason", "accepted_ms", "hops").unique().rows() == [("too_far", None, None)]


def test_measured_bits_agree_as_the_fidelity_says(rough):
    pairs = rough.pairs.filter(status="delivered", grade="measured")
    matched = pairs.filter(pl.col("basis_a") == pl.col("basis_b"), pl.col("basis_a") != "Y")
    assert matched.height > 10
    assert (matched["bit_a"] == matched["bit_b"]).mean() > 0.75


def test_memory_use_is_the_time_that_halves_were_held():
    run = swapchain.simulate(
        "skew12", {"hardware.link_success": 1, "hardware.swap_success": 1, "duration_ms": 1500}
    )
    held_ms = (run.pairs["opened_a_ms"] - run.pairs["loaded_a_ms"]).sum()
    assert held_ms > 0
    assert run.nodes["memory_use"][0] == pytest.approx(held_ms / (32 * run.end_ms), rel=0.05)


def test_overrides_are_those_of_the_command_line():
    fault = {"at_ms": 5, "do": "cut", "links": [("n2", "n3")], "one_way": True}
    typed = ["hardware.fade_ms=30", 'fault=[{at_ms=5, do="cut", links=[["n2", "n3"]], one_way=true}]']
    changed = swapchain.load(swapchain.load("demo"), {"hardware.fade_ms": 30, "fault": [fault]})
    assert changed == swapchain.load("demo", typed) != swapchain.load("demo")
    with pytest.raises(swapchain.BadInput, match="did you mean 'fade_ms'"):
        swapchain.simulate("demo", {"hardware.fade": 30})


def test_a_run_folder_repeats_the_run(rough):
    assert swapchain.simulate(rough.path).pairs.equals(rough.pairs)


def test_only_a_temporary_folder_goes_with_its_run(tmp_path):
    paths = [swapchain.simulate("demo", SHORT, out=out).path for out in (None, tmp_path / "mine")]
    gc.collect()
    assert [path.exists() for path in paths] == [False, True]


def test_a_graph_runs_as_a_cluster():
    run = swapchain.run_cluster(swapchain.from_networkx(nx.path_graph(2)), SHORT, speed=0.25)
    assert run.held and run.summary.engine == "run" and run.summary.processes == 4
    assert set(run.requests["outcome"]) == {"delivered"}
    with pytest.raises(swapchain.BadInput, match="never overwritten"):
        swapchain.run_cluster("demo", out=run.path)


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_saved_tables_serve_only_while_the_evidence_is_unchanged(copy, monkeypatch):
    first = swapchain.Run(copy)
    assert first.held
    with monkeypatch.context() as patch:
        patch.delattr(results, "last_round")
        again = swapchain.Run(copy)
        assert again.pairs.equals(first.pairs) and again.summary == first.summary
    for file in (copy / "results").iterdir():
        file.write_bytes(file.read_bytes()[:1000])
        assert swapchain.Run(copy).pairs.equals(first.pairs)
    first.folder.trace(0).unlink()
    assert not swapchain.Run(copy).held


@pytest.mark.parametrize(
    "graph",
    [
        shapes.chain(20),
        shapes.chain(3, 2500),
        shapes.grid(6, 6),
        shapes.continental(0.05),
        *("topozoo/Surfnet", "topozoo/Abilene", "topozoo/Geant2012", "topozoo/Aarnet", "sndlib/cost266"),
    ],
    ids=str,
)
def test_a_new_networks_own_demand_is_served(graph):
    scenario = swapchain.from_networkx(read_graph(graph) if isinstance(graph, str) else graph)
    run = swapchain.simulate(scenario, SHORT)
    assert run.held and set(run.requests["outcome"]) == {"delivered"}
    assert run.requests["client"].n_unique() == sum(row.clients for row in scenario.demand)


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_run_on_several_machines_is_read_once_its_parts_are_together(rough, copy, tmp_path):
    for host in (0, 1):
        part = shutil.copytree(copy, tmp_path / f"host-{host}")
        for file in [*part.glob("traces/*.trace"), *part.glob("disks/*.db")]:
            if int(file.stem) % 2 != host:
                file.unlink()
    for file in [*copy.glob("*/*"), copy / "engine.json"]:
        file.unlink()
    with pytest.raises(swapchain.BadInput, match="copy each one's host-N folder"):
        swapchain.Run(copy)
    shutil.move(tmp_path / "host-0", copy)
    assert not swapchain.Run(copy).held
    shutil.move(tmp_path / "host-1", copy)
    whole = swapchain.Run(copy)
    assert whole.held and whole.pairs.equals(rough.pairs) and "1 kill" in whole.report().read_text()


def test_a_run_opens_without_its_traces_and_says_what_it_lacks():
    run = swapchain.simulate("line8", {"duration_ms": 300, "warmup_ms": 0})
    requests = run.requests
    shutil.rmtree(run.path / "traces")
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        again = swapchain.Run(run.path).requests
    assert again.equals(requests) or (caught and again["partial"].all())


@pytest.mark.parametrize("source", [lambda run: run.path, lambda run: run.scenario])
def test_a_stored_scenario_refuses_a_direction_that_only_its_files_could_give(source):
    short, there, back = {"duration_ms": 50, "warmup_ms": 0}, "link.*.*.delay_ab_ms", "link.*.*.delay_ba_ms"
    stored = source(swapchain.simulate("line8", short, out="first"))
    for keys in ({there: 2}, {there: 2, back: 1}):
        with pytest.raises(swapchain.BadInput, match="names no direction"):
            swapchain.simulate(stored, keys)
    links = swapchain.simulate(stored, {there: 2, back: 2}).scenario.links
    assert {(link.delay_ab_ms, link.delay_ba_ms) for link in links} == {(2, 2)}
