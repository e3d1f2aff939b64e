"""Nobody gets `leased` pairs without asking, and whoever asks is told what that gave up."""

import json
from pathlib import Path

import polars as pl
import pytest
from msgspec.structs import replace
from rigs.workflow.page_text import words

import swapchain
from swapchain.audit.check import audit
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Protocol
from swapchain.sweep import result_log

AUTO = "protocol.commit=auto"


@pytest.fixture
def far():
    """Two links that a commit can cross before a memory fades, and a confirm cannot. One is often cut."""
    cuts = (f'{{at_ms={60 + 131 * n}, do="cut", links=[["r", "b"]], for_ms=50}}' for n in range(9))
    Path("nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\nr,relay\n")
    Path("links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,2,3\nr,b,12,11\n")
    Path("demand.csv").write_text("src,dst,clients\na,b,16\n")
    Path("far.toml").write_text(
        f'duration_ms = 1300\nfault = [{", ".join(cuts)}]\nload.demand = "demand.csv"\nhardware.fade_ms = 28\n'
        'network = { nodes = "nodes.csv", links = "links.csv" }\n'
    )
    return "far.toml"


def test_by_default_such_a_route_is_refused_with_what_would_serve_it(far, command):
    summary = swapchain.simulate(far).summary
    assert (summary.uses_without_result, summary.reasons) == (0, {"too_far": 16})
    assert summary.held and not summary.first_promise_given_up
    plan = swapchain.plan(far)
    notes = [summary.refusal_notes["too_far"], plan.between("a", "b").note, plan.demand["note"][0]]
    for note in [*notes, command("plan", far)[1], command("plan", far, "a", "b")[1]]:
        for part in ("A measure request would be served", "give up the first promise", AUTO):
            assert part in " ".join(note.split())


def test_a_refusal_names_nothing_that_would_be_refused_too(far):
    assert "would be served" not in swapchain.plan(far, ["hardware.fade_ms=5"]).between("a", "b").note


def test_every_verdict_says_that_it_was_given_up_and_how_often_that_bit(far, command):
    status, text = command("sim", far, "--set", AUTO, "--out", "run")
    summary = json.loads(Path("run/summary.json").read_text())
    uses = summary["uses_without_result"]
    swept, table = command(
        "sweep", far, "--vary", "protocol.commit=auto,confirmed", "--seeds", 1, "--out", "sweep"
    )
    assert (status, swept) == (0, 0) and uses > 1
    run = swapchain.Run("run")
    pages = run.report(), swapchain.compare([run, run]), Path("sweep/report.html")
    for verdict in (text.splitlines()[0], table, *map(words, pages)):
        assert "five promises held" not in verdict
        assert "given up" in verdict and f"{uses} pairs were used whose result missed" in verdict
    assert summary["first_promise_given_up"]
    assert pl.read_csv("sweep/results.csv")["first_promise_given_up"].to_list() == [True, False]


def test_a_leased_pair_that_nobody_asked_for_is_a_violation(far, monkeypatch):
    run = swapchain.simulate(far, [AUTO])
    unasked = replace(run.scenario, protocol=Protocol(commit="confirmed"))
    monkeypatch.setattr(RunFolder, "scenario", lambda _: unasked)
    summary = audit(RunFolder(run.path), workers=1)
    assert summary.violations["use"] >= summary.uses_without_result > 0
    assert summary.exit_status == 1 and not summary.first_promise_given_up


@pytest.mark.parametrize("generated", [False, True])
def test_a_sweep_goes_on_with_the_default_that_it_began_with(far, monkeypatch, generated):
    def sweep(out, *settings, seeds=2):
        if generated:
            settings = [
                "hops=2",
                "hop_ms=7",
                "hardware.fade_ms=28",
                "duration_ms=300",
                "warmup_ms=0",
                *settings,
            ]
            return swapchain.run_sweep(generate="chain", overrides=settings, seeds=seeds, out=out, jobs=1)
        return swapchain.run_sweep(far, overrides=settings, seeds=seeds, out=out, jobs=1)

    with monkeypatch.context() as earlier:
        earlier.setattr(result_log, "FORMAT", 3)
        first = sweep("old", AUTO, seeds=1)
    for settings in ([], [], [AUTO]):
        more = sweep("old", *settings)
        assert more["delivered"][0] == first["delivered"][0] and more["pairs_leased"][0] > 0
        assert len(Path("old/runs.jsonl").read_text().splitlines()) == 2
    assert sweep("old", "protocol.commit=confirmed")["pairs_leased"].max() == 0
    assert sweep("new")["pairs_leased"].max() == 0
