"""The order of sites and of rows has one owner."""

import polars as pl

import swapchain


def two_sites(tmp_path, a, b, demand):
    (tmp_path / "nodes.csv").write_text(f"name,role\n{a},endpoint\n{b},endpoint\n")
    (tmp_path / "links.csv").write_text(f"a,b,delay_ab_ms,delay_ba_ms\n{a},{b},1,1\n")
    (tmp_path / "demand.csv").write_text(demand)
    (tmp_path / "scenario.toml").write_text(
        'duration_ms = 1000\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[load]\ndemand = "demand.csv"\n'
    )
    return tmp_path


def test_all_tables_name_two_sites_in_one_order(tmp_path):
    run = swapchain.simulate(two_sites(tmp_path, "ash", "Birch", "src,dst,clients\nash,Birch,1\n"))
    tables = run.pairs, run.routes, run.site_pairs
    assert [table.select("a", "b").unique().rows() for table in tables] == [[("ash", "Birch")]] * 3


def test_a_default_deadline_leaves_the_arrivals_alone(tmp_path):
    path = two_sites(tmp_path, "a", "b", "src,dst,rate_per_s,deadline_ms\na,b,20,500\na,b,50,\n")
    early, late = (
        swapchain.simulate(path, {"load.deadline_ms": ms}).requests.select(pl.col("submitted_ms").sort())
        for ms in (400, 600)
    )
    assert early.height > 20 and early.equals(late)


def test_a_plan_tells_two_sites_apart_that_differ_only_in_case(tmp_path):
    plan = swapchain.plan(two_sites(tmp_path, "A", "a", "src,dst,clients\nA,a,1\n"))
    assert plan.between("A", "a").route == ["A", "a"]
