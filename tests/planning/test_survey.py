"""What `plan` says of a network that is too large to plan whole."""

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

import swapchain
from swapchain.cli.main import app
from swapchain.formats.scenario_model import Arrival, Ask
from swapchain.planning.capacity import ceiling, survey


def command(*words):
    result = CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False)
    assert result.exit_code == 0
    return " ".join(result.output.split())


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    folder = tmp_path_factory.mktemp("survey") / "network"
    command("generate", "grid", "--rows", 60, "--columns", 3, "--out", folder)
    return folder


@pytest.fixture(scope="module")
def whole(network):
    plan = swapchain.plan(network)
    assert plan.planned_share == 1 and " of it" not in repr(plan)
    return plan


def test_a_part_gives_the_whole_ceiling_and_says_that_it_is_a_part(network, whole, monkeypatch):
    monkeypatch.setattr(survey, "_MOST_CLASSES", len(whole.demand) // 3)
    part = swapchain.plan(network)
    assert 0.15 < part.planned_share < 0.6 and "by estimate from" in repr(part)
    assert part.ceiling_per_s == pytest.approx(whole.ceiling_per_s, rel=0.15)
    assert part.served_share == 1 and len(part.demand) == len(whole.demand)
    used, all_used = (sum(plan.nodes["memory_use"] > 0) for plan in (part, whole))
    assert used < 0.6 * all_used, "its requests lie together"
    assert f"only the {part.planned_share:.1%} of the demand that is nearest to" in command("plan", network)


def test_many_kinds_of_request_between_the_same_sites_share_one_ceiling(monkeypatch):
    scenario = replace(swapchain.load("line8"), demand=(), duration_ms=100, warmup_ms=0)
    asks = [Ask(*((0, 8) if at < 400 else (8, 0)), deadline_ms=50 + at) for at in range(800)]
    scenario = replace(scenario, arrivals=tuple(Arrival(ask, at / 8) for at, ask in enumerate(asks)))
    whole = swapchain.plan(scenario).ceiling_per_s
    monkeypatch.setattr(survey, "_MOST_CLASSES", 100)
    part = swapchain.plan(scenario)
    assert part.planned_share == 1 and part.ceiling_per_s == pytest.approx(whole, rel=0.05)


def test_planning_stops_when_its_time_is_up_unless_all_is_asked_for(network, whole, monkeypatch):
    monkeypatch.setattr(survey, "_SECONDS", -1.0)
    assert swapchain.plan(network).planned_share < 0.1
    assert swapchain.plan(network, whole=True).ceiling_per_s == whole.ceiling_per_s
    assert "only the" not in command("plan", network, "--whole")


def test_a_programme_that_takes_too_long_is_made_smaller(network, whole, monkeypatch):
    solve = ceiling.linprog

    def slow_if_large(gains, *arguments, options, **more):
        """SciPy gives one status for too many steps and for too much time."""
        limit = {"maxiter": 1, "presolve": False} if len(gains) > len(whole.demand) * 0.9 else {}
        return solve(gains, *arguments, options=options | limit, **more)

    monkeypatch.setattr(ceiling, "linprog", slow_if_large)
    part = swapchain.plan(network)
    assert 0.1 < part.planned_share < 0.5 and part.ceiling_per_s > 0
