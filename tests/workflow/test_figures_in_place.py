"""A page names what differs, and marks a figure that is partial or shared where it stands."""

import polars as pl
import pytest
from rigs.workflow.page_text import words

import swapchain
from swapchain.report.differences import differences

SHORT = {"duration_ms": 50, "warmup_ms": 0, "fault": []}


@pytest.mark.parametrize(
    ("key", "values"),
    [("link.r2.r3.delay_ab_ms", (3, 4)), ("node.r3.memories", (16, 8)), ("node.west.swap_error", (0, 0.01))],
)
def test_a_comparison_names_the_cell_that_differs_with_both_values(key, values):
    runs = [swapchain.simulate("line8", SHORT | {key: value}) for value in values]
    assert differences(runs)[key] == list(map(str, values))


def test_so_it_does_for_demand_in_any_order_and_for_a_row_that_one_run_lacks():
    tables = (
        [("aspen", "fern", 2), ("aspen", "beech", 3)],
        [("fern", "beech", 1), ("aspen", "beech", 2), ("aspen", "fern", 2)],
    )
    frames = (pl.DataFrame(rows, ["src", "dst", "clients"], orient="row") for rows in tables)
    found = differences([swapchain.simulate(None, SHORT | {"load.demand": frame}) for frame in frames])
    assert found == {
        "demand": ["2 rows", "3 rows"],
        "demand.fern.beech": ["absent", "present"],
        "demand.aspen.beech.clients": ["3", "2"],
    }


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_sites_whose_trace_is_lost_stay_in_the_table_and_no_count_is_bare():
    run = swapchain.simulate("amnesia", SHORT | {"duration_ms": 400, "warmup_ms": 100}, out="run")
    names = [node.name for node in run.scenario.nodes]
    pairs = run.site_pairs.select("a", "b").rows()
    run.folder.trace(names.index("alder")).unlink()
    table = words(swapchain.Run("run").report()).partition("Who is served worst")[2].partition("Where the")[0]
    assert all(f"{a} and {b}" in table for a, b in pairs)
    assert table.count("at least") + table.count("unknown") >= 2 * len(pairs)


def test_a_fault_within_another_is_not_charged_with_the_others_outage():
    faults = [
        {"at_ms": 200, "do": "partition", "nodes": ["east"], "for_ms": 600},
        {"at_ms": 400, "do": "wipe", "nodes": ["east"], "for_ms": 20},
        {"at_ms": 1500, "do": "kill", "nodes": ["east"], "for_ms": 20},
    ]
    costs = swapchain.simulate(
        "line8", SHORT | {"duration_ms": 2000, "load.deadline_ms": 400, "fault": faults}
    ).faults
    outer, inner, later = costs["served_again_max_ms"]
    assert inner is None and outer > 600 > later > 20
    assert costs["site_pairs_hit"].to_list() == [1, 1, 1]
    assert costs["requests_not_delivered"][0] > 0 == costs["requests_not_delivered"][1]


def test_a_mean_that_rests_on_fewer_seeds_says_so():
    table = swapchain.run_sweep("line8", overrides=SHORT | {"duration_ms": 200}, seeds=3, jobs=1)
    table = table.with_columns(pl.when(pl.col("seed") > 1).then("fidelity"))
    page = words(swapchain.report_sweep(table, ["fidelity", "delivered"]))
    assert "3 seeds each" not in page and page.count("(2 of 3 seeds)") == 1


@pytest.mark.filterwarnings("ignore::swapchain.PartialRun")
def test_a_run_that_is_going_is_not_called_stopped(copy, monkeypatch):
    (copy / "engine.json").unlink()
    monkeypatch.setattr("swapchain.audit.context.in_use", lambda _: True)
    page = words(swapchain.Run(copy).report())
    assert "still going" in page and "was stopped" not in page and "run stopped" not in page
