"""Whatever compares runs shows where their pairs' grade changes, since better memories can then look worse."""

from pathlib import Path

import polars as pl
import pytest
from rigs.workflow.page_text import words

import swapchain
from swapchain.purchase import trials
from swapchain.report.grades import GRADES_NOTE

SHORT = {"duration_ms": 400, "warmup_ms": 100}


@pytest.fixture
def chain():
    """Five links of 1 ms, whose pairs can be confirmed if memories last 14 ms, and not if they last 10."""
    names = ["west", "r1", "r2", "r3", "r4", "east"]
    tables = {
        "network.nodes": pl.DataFrame({"name": names, "role": ["endpoint", *["relay"] * 4, "endpoint"]}),
        "network.links": pl.DataFrame({"a": names[:-1], "b": names[1:], "delay_ab_ms": 1, "delay_ba_ms": 1}),
        "load.demand": pl.DataFrame({"src": ["west"], "dst": ["east"], "clients": [8]}),
    }
    swapchain.write_scenario(swapchain.load("line8", SHORT | tables | {"protocol.commit": "auto"}), "chain")
    return "chain"


def test_a_sweep_shows_it_in_its_table_its_plot_and_its_output(chain, command):
    sweep = [
        "sweep",
        chain,
        "--vary",
        "hardware.fade_ms=9,10,20,30",
        "--seeds",
        2,
        "--plot",
        "pairs_per_sim_s",
    ]
    status, text = command(*sweep, "--out", "out")
    assert status == 0 and "confirmed_share" in text and GRADES_NOTE in text
    assert pl.read_csv("out/means.csv")["confirmed_share.mean"].to_list() == [0, 0, 1, 1]
    assert "grade changes" in Path("out/plot.svg").read_text()
    rates, grades = swapchain.plot_sweep(pl.read_csv("out/results.csv"), "pairs_per_sim_s").axes
    assert [list(line.get_xdata()) for line in rates.lines if line.get_linestyle() == ":"] == [[10, 20]]
    assert "confirmed" in grades.get_ylabel()

    status, text = command(*sweep, "--set", "protocol.commit=leased", "--out", "leased")
    assert status == 0 and "confirmed" not in text + Path("leased/plot.svg").read_text()
    assert set(pl.read_csv("leased/results.csv")["confirmed_share"]) == {0}


def test_a_comparison_shows_it_in_its_table_and_in_each_charts_key(chain):
    brief, long, longer = (swapchain.simulate(chain, {"hardware.fade_ms": ms}) for ms in (10, 20, 30))
    page = words(swapchain.compare([brief, long], figures="svg"))
    assert "Grade of the keep pairs leased confirmed" in page and GRADES_NOTE in page
    assert "fade_ms = 10 (leased)" in Path("figures/comparison-time.svg").read_text()
    assert pl.read_csv("figures/comparison-figures.csv")["confirmed_share"].to_list() == [0, 1]
    assert "grade changes" not in words(swapchain.compare([long, longer]))


def test_a_purchase_names_each_trials_grade_and_says_if_it_changed(chain, monkeypatch, capsys):
    from swapchain.cli.buy import buy

    def later_fade_with_more_memories(scenario):
        return swapchain.simulate(
            scenario, {"hardware.fade_ms": 10 if scenario.nodes[-2].memories == 2 else 20}
        )

    monkeypatch.setattr(trials, "simulate", later_fade_with_more_memories)
    keys = ["hardware.relay_memories=2", "hardware.endpoint_memories=2"]
    with pytest.raises(swapchain.RunFailed):
        buy(chain, wait_ms=20, out=Path("bought"), percentile=50, overrides=keys)
    first, second, *_, last = capsys.readouterr().err.splitlines()
    assert first.endswith("pairs leased") and second.endswith("pairs confirmed") and last == GRADES_NOTE
    buy(chain, wait_ms=200, out=Path("bought"), percentile=50, overrides=keys)
    shown, progress = capsys.readouterr()
    assert "ms, pairs leased, over" in shown and GRADES_NOTE not in progress
