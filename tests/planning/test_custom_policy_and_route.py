"""A researcher's own policy, and routing rule."""

import sys
from pathlib import Path

import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, line, run

from swapchain.errors import BadInput
from swapchain.formats.entries import NO_ROUTE
from swapchain.formats.scenario_model import Link
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner


@pytest.fixture(autouse=True)
def examples(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")


@pytest.fixture
def mine(tmp_path, monkeypatch):
    """Writes a function, and returns its name."""

    def write(parameters, body):
        (tmp_path / "my_idea.py").write_text(f"def idea({parameters}):\n    {body}\n", encoding="utf-8")
        monkeypatch.syspath_prepend(tmp_path)
        return "my_idea:idea"

    yield write
    sys.modules.pop("my_idea", None)


def with_a_slow_short_cut(**protocol):
    scenario = line([(1, 1)] * 4, protocol=protocol)
    return replace(scenario, links=(*scenario.links, Link(1, 3, 15, 15, 0.9, 0.99)))


def test_the_example_policy_keeps_links_younger_than_doubling_does(tmp_path):
    def summary_of(name, **protocol):
        protocol["scheduler"] = "auto"
        scenario = line([(1, 1)] * 4, 0.02, duration_ms=4000, fade_ms=1000, protocol=protocol)
        return run(scenario, tmp_path / name).pairs["fidelity"]

    cut, uncut = summary_of("cut", policy="cut_by_level:policy"), summary_of("uncut", order="nested")
    assert len(uncut) > len(cut) > 100
    assert cut.mean() > uncut.mean() + 0.01


@pytest.mark.parametrize(
    ("body", "problem"),
    [
        (
            "return view.left[0]",
            r"failed at place 1 of 2 hops, with 0 and 0 halves: IndexError.*my_idea.py, line 2",
        ),
        ("pass", "must return or yield a list of actions, but .* it gave None"),
        ("return ['swap']", "must return or yield a list of actions"),
    ],
)
def test_a_slip_in_a_policy_is_named_before_a_run(body, problem, mine):
    with pytest.raises(BadInput, match=f"protocol.policy: my_idea:idea {problem}"):
        Planner(Network(line([(1, 1)] * 2, protocol={"scheduler": "auto", "policy": mine("view", body)})))


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_the_example_rule_takes_the_fewest_hops(scheduler, tmp_path):
    usual = run(with_a_slow_short_cut(scheduler=scheduler), tmp_path / "usual").summary
    fewest = run(
        with_a_slow_short_cut(scheduler=scheduler, route="fewest_hops:route"), tmp_path / "own"
    ).summary
    assert (list(usual.by_hops), list(fewest.by_hops)) == (["4"], ["3"])


def test_a_rule_is_not_shown_broken_links():
    planner = Planner(Network(with_a_slow_short_cut(route="fewest_hops:route")))
    assert planner.detour(0, 4, KEEP, frozenset([(3, 4)])).reason == NO_ROUTE


@pytest.mark.parametrize(
    ("body", "problem"),
    [
        ("return 1 / 0", "failed from n00 to n04: ZeroDivisionError"),
        ("return [src, dst]", "must return a list of routes, each a list of names"),
        ("return [[src, dst]]", "gave .*, which is not a path from n00 to n04"),
        ("return [[src, 'n01', 'n02', 'n01', 'n03', dst]]", "gave .*, which is not a path"),
    ],
)
def test_a_slip_in_a_rule_is_named_before_a_run(body, problem, mine):
    with pytest.raises(BadInput, match=f"protocol.route: my_idea:idea {problem}"):
        Planner(Network(with_a_slow_short_cut(route=mine("graph, src, dst", body))))


def test_a_rule_that_ignores_damage_gives_no_route_round_it(mine):
    rule = mine("graph, src, dst", "return [[src, 'n01', 'n02', 'n03', dst]]")
    planner = Planner(Network(with_a_slow_short_cut(route=rule)))
    assert planner.offer(0, 4, KEEP).plans
    assert planner.detour(0, 4, KEEP, frozenset([(1, 2)])).reason == NO_ROUTE
    assert planner.mistakes.count == 1 and "which is not a path" in planner.mistakes.first
