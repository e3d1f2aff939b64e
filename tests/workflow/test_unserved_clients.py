"""Whoever got nothing counts in every figure, also if it was refused for good or its site was down."""

import polars as pl
import pytest
from rigs.workflow.page_text import words

import swapchain
from swapchain.purchase.trials import _measure

SHORT = {"duration_ms": 600, "warmup_ms": 200}


def test_clients_that_were_refused_in_the_warm_up_are_starved_and_served_worst(command):
    run = swapchain.simulate("crowd300", SHORT | {"hardware.fade_ms": 18, "protocol.commit": "auto"})
    refused = run.requests.filter(reason="too_far")["client"].n_unique()
    assert run.summary.starved_clients >= refused > 0 == run.summary.slowest_client_per_sim_s
    assert f"starved, {refused} of them refused for good" in command("check", run.path)[1]
    worst = run.site_pairs.row(0, named=True)
    assert (worst["delivered"], worst["reason"]) == (0, "too_far")
    sites = f"{worst['a']} and {worst['b']}"
    assert f"Served worst {sites} 0 of" in words(swapchain.compare([run, run]))
    assert sites in words(run.report()).partition("Who is served worst")[2][:200]


@pytest.mark.parametrize(
    ("fault", "lost"),
    [({"do": "kill"}, 7), ({"do": "pause", "for_ms": 900}, 7), ({"do": "kill", "for_ms": 200}, 0)],
    ids=str,
)
@pytest.mark.parametrize("table", ["trace", "demand"])
def test_requests_that_were_due_at_a_site_that_stayed_down_count_as_unserved(table, fault, lost):
    rows = {"trace": {"at_ms": range(50, 1000, 100)}, "demand": {"rate_per_s": [10]}}[table]
    keys = {"duration_ms": 1000, "warmup_ms": 0, "load.demand": ""}
    keys |= {f"load.{table}": pl.DataFrame(rows | {"src": "west", "dst": "east"})}
    keys |= {"fault": [fault | {"at_ms": 300, "nodes": ["west"]}]}
    run = swapchain.simulate("line8", keys)
    (share,) = swapchain.run_sweep("line8", overrides=keys, seeds=1, jobs=1)["served_share"]
    served = run.requests.filter(pl.col("submitted_ms") < 1000)["outcome"] == "delivered"
    assert share == pytest.approx(served.sum() / (len(served) + lost), abs=1e-6)
    assert run.summary.unsubmitted == lost
    assert ("7 requests were due" in words(run.report())) == bool(lost)
    assert (_measure(run, 0, 1000, 50)[0] == float("inf")) == bool(lost)


def test_sites_that_were_shut_out_come_first_whatever_the_case_of_their_names():
    keys = {
        "network.nodes": pl.DataFrame({"name": ["ash", "Birch", "c"], "role": "endpoint"}),
        "network.links": pl.DataFrame(
            {"a": "ash", "b": ["Birch", "c"], "delay_ab_ms": [40, 1], "delay_ba_ms": [40, 1]}
        ),
        "load.demand": pl.DataFrame({"src": "ash", "dst": ["Birch", "c"], "clients": 1}),
    }
    run = swapchain.simulate("line8", SHORT | keys)
    assert run.site_pairs.select("a", "b", "reason").row(0) == ("ash", "Birch", "too_far")
