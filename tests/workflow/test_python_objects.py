"""`plan`, functions and data frames, from Python."""

import multiprocessing
from functools import partial

import polars as pl
import pytest

import swapchain
from swapchain.audit.pipeline.workers import default_workers
from swapchain.policies import Discard, nested

SHORT = {"duration_ms": 150, "warmup_ms": 0, "demand.*.*.clients": 2, "load.deadline_ms": 300}


def make_policy():
    def impatient(view, longest=10**9):
        yield from nested.policy(view)
        yield from (Discard(segment) for segment in view.left + view.right if segment.age > longest)

    return impatient


def test_a_function_that_cannot_be_imported_is_the_same_policy_under_both_engines():
    keys = SHORT | {"protocol.policy": make_policy()}
    simulated, real = swapchain.simulate("line8", keys), swapchain.run_cluster("line8", keys)
    assert simulated.held and simulated.summary.delivered and simulated.pairs.equals(real.pairs)


def test_a_sweep_varies_a_parameter_and_one_node():
    vary = {"protocol.policy.longest": [0, 10**9], "node.r4.memories": [1, 16]}
    table = swapchain.run_sweep("line8", vary, SHORT | {"protocol.policy": make_policy()}, seeds=1, jobs=2)
    assert table.filter(pl.col("delivered") > 0).select(*vary).rows() == [(10**9, 16)]


def test_a_function_keeps_its_name_where_it_has_one():
    def name(function):
        return swapchain.load("line8", {"protocol": {"policy": function}}).protocol.policy

    assert name(nested.policy) == "swapchain.policies.nested:policy"
    assert name(partial(make_policy(), longest=5)).endswith(":impatient(longest=5)")
    assert name(partial(make_policy(), longest=float("inf"))).endswith(":function")
    rows = (row for row in [1])
    with pytest.raises(swapchain.BadInput, match="cannot be copied to the nodes, because of rows"):
        name(lambda view: rows)
    with pytest.raises(swapchain.BadInput, match="unexpected keyword argument 'longets'"):
        swapchain.simulate("line8", {"protocol.policy": partial(make_policy(), longets=5)})


def test_data_frames_are_tables():
    tables = {
        "network.nodes": pl.DataFrame({"name": [1, 2, 3], "role": ["endpoint", "relay", "endpoint"]}),
        "network.links": pl.LazyFrame({"a": [1, 2], "b": [2, 3], "delay_ab_ms": 1.234, "delay_ba_ms": 1}),
        "load.demand": pl.DataFrame({"src": 3, "dst": 1, "rate_per_s": [None, 0.5], "clients": [1, None]}),
        "load.trace": pl.DataFrame({"at_ms": range(100), "src": 1, "dst": 3}),
    }
    run = swapchain.simulate("line8", {"duration_ms": 150, "warmup_ms": 0} | tables)
    assert run.requests.filter(src="1", outcome="delivered").height == 100
    assert run.scenario.links[0].delay_ab_ms == 1.234
    with pytest.raises(swapchain.BadInput, match=r"data-frame-\w+\.csv:2: src: unknown node '1'"):
        swapchain.load("line8", {"load.trace": tables["load.trace"]})
    with pytest.raises(swapchain.BadInput, match="not a DataFrame; a table goes among the overrides"):
        swapchain.simulate(tables["load.trace"])
    with pytest.raises(swapchain.BadInput, match="no plain table"):
        swapchain.load("line8", {"load.trace": pl.DataFrame({"src": [[1]]})})


def test_plan_gives_routes_refusals_and_the_ceiling():
    plan = swapchain.plan("line8", {"node.r4.memories": 2})
    route = plan.between("west", "east")
    assert (route.route[0], len(route.route)) == ("west", 9) and route.pairs_per_s > 0
    assert plan.demand["clients"].sum() == 64 and plan.served_share == pytest.approx(1)
    assert plan.nodes.sort("worth_per_s")["name"][-1] == "r4"
    refused = swapchain.plan("line8", {"node.r4.memories": 1})
    assert refused.between("west", "east").verdict == refused.demand["verdict"][0] == "no_route"
    assert refused.ceiling_per_s == refused.served_share == refused.nodes["memory_use"].max() == 0


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_planned_route_starts_at_the_site_that_asks(scheduler):
    plan = swapchain.plan("line8", {"protocol.scheduler": scheduler})
    assert [plan.between(*sites).route[0] for sites in [("West", "east"), ("east", "west")]] == [
        "west",
        "east",
    ]
    assert plan.demand["route"][0][0] == plan.demand["src"][0]


def test_plan_takes_a_rate_as_one_that_must_be_kept_up():
    def plan(rate):
        return swapchain.plan(
            "line8", {"load.demand": pl.DataFrame({"src": "west", "dst": "east", "rate_per_s": [rate]})}
        )

    assert plan(10).ceiling_per_s == pytest.approx(10) and plan(10).served_share == pytest.approx(1)
    assert (
        plan(10_000).served_share == pytest.approx(plan(10_000).ceiling_per_s / 10_000)
        and plan(10_000).served_share < 0.5
    )


def test_a_worker_of_a_pool_audits_a_large_run_by_itself():
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        assert pool.apply(default_workers, [10**9]) == 1
