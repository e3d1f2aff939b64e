"""When the planner purifies, what it then promises, and what it says if that is not enough."""

import re
from pathlib import Path

import pytest
from msgspec.structs import replace
from rigs.planning.lines import offer, purifying, run, stages_of

import swapchain
from swapchain.formats.entries import LOW_FIDELITY
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.report import pair_text
from swapchain.report.pair_timeline import PairTimeline
from swapchain.report.spacetime import Strokes
from swapchain.scenario.load import with_overrides

EXAMPLES = Path(__file__).parents[2] / "examples"
LINE12 = EXAMPLES / "purification" / "line12.toml"


def delivered(tables):
    return tables.pairs[tables.pairs["position"] >= 0]


@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_twelve_poor_links_give_good_pairs(tmp_path, kind):
    tables = run(purifying(12, 0.95, 0.8, kind, pairs=10), tmp_path / "run")
    pairs = delivered(tables)
    assert len(pairs) == 40
    assert (pairs["claimed"] > 0.8).all()
    assert pairs["fidelity"] == pytest.approx(pairs["claimed"], abs=0.002)


def test_the_estimate_is_near_a_run(tmp_path):
    scenario = purifying(6, 0.95, 0.9, "keep", pairs=200, duration_ms=1500)
    rate, fidelity = offer(scenario, Need(False, 1000, False, 0.9)).circuits[0].estimate()
    tables = run(replace(scenario, warmup_ms=500), tmp_path / "run")
    assert tables.summary.pairs_per_sim_s == pytest.approx(rate * 1e6, rel=0.25)
    assert delivered(tables)["fidelity"].mean() == pytest.approx(fidelity, abs=0.005)


def test_nothing_is_purified_that_need_not_be():
    found = offer(purifying(4, 0.95, 0.8), Need(True, 1000, False, 0.8), 100)
    assert found.plans and not found.purifies()


def test_a_poor_link_is_purified_alone():
    scenario = purifying(4, 0.999, 0.95)
    links = tuple(replace(link, fidelity=0.9) if link.a == 2 else link for link in scenario.links)
    assert stages_of(replace(scenario, links=links)) == ((2, 3, 2),)


@pytest.mark.parametrize("setting", ["protocol.purify=never", "protocol.scheduler=calendar"])
def test_without_purification_the_request_is_refused(setting):
    found = offer(with_overrides(purifying(12, 0.95, 0.8), [setting]), Need(True, 1000, False, 0.8))
    assert found.reason == LOW_FIDELITY
    assert re.search(
        r"fidelity 0\.57\d+, and min_fidelity asks for more than 0\.8000; no plan can deliver more than 0\.57\d+$",
        found.note,
    )


@pytest.mark.parametrize(
    "hardware", [{"swap_error": 0.005}, {"coherence_ms": 1500}, {"memories": 4}, {"fade_ms": 30}]
)
def test_a_refusal_names_a_fidelity_that_is_then_delivered(tmp_path, hardware):
    planner = Planner(Network(purifying(4, 0.95, 0.9999, "keep", **hardware)))
    there, back = (planner.offer(*ends, Need(False, 1000, False, 0.9999)) for ends in ((0, 4), (4, 0)))
    assert (there.reason, there.note) == (LOW_FIDELITY, back.note)
    most = float(re.search(r"; with purification it could ask for (\S+)$", there.note)[1])
    assert most > 0.85
    pairs = delivered(run(purifying(4, 0.95, most, "keep", pairs=2, **hardware), tmp_path / "run"))
    assert len(pairs) == 8
    assert (pairs["fidelity"] > most).all()


def test_relays_with_two_memories_leave_it_to_the_ends():
    assert stages_of(purifying(4, 0.95, 0.9, memories=2)) == ((0, 4, 2),)


@pytest.mark.parametrize(
    "setting",
    [
        "protocol.scheduler=greedy",
        "protocol.order=parallel",
        "protocol.order=sequential",
        "protocol.commit=confirmed",
        "protocol.cutoff_ms=60",
        "protocol.policy=swapchain.policies.nested:policy",
        "hardware.attempt_ms=0.7",
        "hardware.t2_ms=5000",
    ],
)
def test_it_goes_with_the_other_settings(tmp_path, setting):
    tables = run(with_overrides(purifying(5, 0.95, 0.9, "keep", pairs=5), [setting]), tmp_path / "run")
    assert len(delivered(tables)) == 20


@pytest.mark.parametrize("hops", [1, 2])
@pytest.mark.parametrize("setting", ["attempt_ms=20", "clock_error_ms=3", "link_success=0.1"])
def test_the_cut_off_allows_for_waits_that_are_far_longer_than_the_delays(tmp_path, hops, setting):
    scenario = purifying(hops, 0.9, 0.95, "keep", pairs=2)
    links = tuple(replace(link, delay_ab_ms=0.005, delay_ba_ms=0.005) for link in scenario.links)
    scenario = with_overrides(replace(scenario, links=links), [f"hardware.{setting}"])
    assert len(delivered(run(scenario, tmp_path / "run"))) == 8


def test_a_policy_can_purify(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES)
    scenario = purifying(
        3, 0.9, 0.5, "keep", pairs=10, coherence_ms=1e12, protocol={"policy": "purify_links:policy"}
    )
    assert stages_of(scenario) == ()
    pairs = delivered(run(scenario, tmp_path / "run"))
    w = (4 * 0.9 - 1) / 3
    x, z = 2 * w * w / (1 + w * w), 2 * w / (1 + w * w)
    assert len(pairs) == 40
    assert pairs["fidelity"] == pytest.approx((1 + 2 * x**3 + z**3) / 4)
    assert pairs["claimed"] == pytest.approx(pairs["fidelity"], abs=1e-6)

    never = delivered(run(with_overrides(scenario, ["protocol.purify=never"]), tmp_path / "never"))
    assert never["fidelity"] == pytest.approx((1 + 3 * w**3) / 4)


def test_explain_shows_the_steps(tmp_path):
    result = swapchain.simulate(
        LINE12, {"duration_ms": 1, "warmup_ms": 0, "load.pairs": 1}, out=tmp_path / "run"
    )
    timeline = PairTimeline.read(result.folder, result.pairs["pair"][0])
    steps = sum(rounds for _, _, rounds in stages_of(result.scenario))
    assert any(f"purified in {steps} steps" in line for line in pair_text.explanation(timeline))
    assert sum("purifies memory" in act for _, _, act in pair_text.events(timeline)) == 2 * steps
    assert len(Strokes(timeline).by_label["purification"]) == 2 * steps


def test_a_booked_circuit_on_very_short_links_lasts_long_enough_to_purify():
    scenario = purifying(4, 0.9, 0.95)
    links = [replace(link, delay_ab_ms=0.008, delay_ba_ms=0.008, success=0.005) for link in scenario.links]
    found = offer(replace(scenario, links=tuple(links)), Need(True, 1000, False, 0.95))
    plan = found.circuits[0].plan(1, books=True)
    assert plan.table.length >= 2 * plan.first_pair


def test_a_detour_by_the_same_route_is_not_rehearsed_again():
    planner, need = Planner(Network(purifying(3, 0.95, 0.9))), Need(True, 1000, False, 0.9)
    first, second = (planner.detour(0, 3, need, frozenset(), True).circuits[0] for _ in range(2))
    assert first.scheme is second.scheme
