"""Each round of purification has the rotation that suits the noise, and gives what closed forms and Stim say."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace
from rigs import TESTS
from rigs.audit.physics import X, Y, Z, near_chance
from rigs.audit.purified_pairs import SURE, delivered, first_steps, in_stim
from rigs.planning.lines import purifying
from typer.testing import CliRunner

import swapchain
from swapchain.cli.main import app
from swapchain.formats.records import ABOUT_X, ABOUT_Y, UNROTATED
from swapchain.formats.scenario_model import Modelled
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.purification.schemes import Scheme
from swapchain.scenario.write import write_scenario

NO_X, NO_Y, NO_Z = (0, 0.5, 0.5), (0.5, 0, 0.5), (0.5, 0.5, 0)


def biased(scenario, shares):
    """Its links' errors divide like this among X, Y and Z."""
    links = [replace(k, modelled=Modelled(k.success, k.fidelity, shares, 0, k.a)) for k in scenario.links]
    return replace(scenario, links=tuple(links))


def route_of(scenario):
    ask = scenario.demand[0].ask
    (route,) = Planner(Network(scenario)).offer(ask.src, ask.dst, need_of(ask)).circuits
    return route


@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize(("shares", "rotation"), [(NO_X, ABOUT_Y), (NO_Y, ABOUT_X), (NO_Z, UNROTATED)])
def test_one_round_catches_both_errors_of_a_link_that_has_only_two(tmp_path, shares, rotation, kind):
    scenario = biased(purifying(1, 0.9, 0.98, kind, pairs=100, memories=1, **SURE), shares)
    pairs = delivered(scenario, tmp_path)
    assert len(pairs) == 400
    assert pairs["fidelity"] == pytest.approx(0.81 / 0.82, abs=1e-6)
    assert pairs["claimed"] == pytest.approx(0.81 / 0.82, abs=1e-6)
    assert near_chance(first_steps(tmp_path, 1), 0.82)
    assert route_of(scenario).timing.rotations == ((rotation,),)


def test_plan_shows_the_one_round_that_single_click_pairs_need(tmp_path):
    link = {"hardware.link_model": "single_click(alpha=0.1)", "hardware.attenuation_db_per_km": 0.2}
    wishes = {"load.min_fidelity": 0.92, "load.kind": "measure"}
    scenario = purifying(1, 0.99, 0.92, pairs=100, memories=1, duration_ms=8000, **SURE)
    scenario = swapchain.load(replace(scenario, links=(replace(scenario.links[0], km=50),)), link | wishes)
    right = scenario.links[0].fidelity
    plan, run = (
        swapchain.plan(scenario).between("n00", "n01"),
        swapchain.simulate(scenario),
    )
    assert plan.fidelity == pytest.approx(right**2 / (right**2 + (1 - right) ** 2), abs=1e-6)
    assert run.pairs["fidelity"].mean() == pytest.approx(plan.fidelity, abs=1e-6)
    assert run.summary.pairs_per_sim_s == pytest.approx(plan.pairs_per_s, rel=0.2)
    folder = write_scenario(scenario, tmp_path / "link").parent
    shown = CliRunner().invoke(app, ["plan", str(folder), "n00", "n01", "--min-fidelity", "0.92"]).output
    assert "Rotations n00 - n01: none" in " ".join(shown.split())


@pytest.mark.parametrize(
    ("hops", "link", "shares", "least", "rotations"),
    [
        (1, 0.85, (0.45, 0.5, 0.05), 0.96, {UNROTATED, ABOUT_X}),
        (2, 0.9, (0.05, 0.55, 0.4), 0.96, {ABOUT_Y, ABOUT_X}),
    ],
)
def test_rounds_with_several_rotations_match_stim(tmp_path, hops, link, shares, least, rotations):
    noise = {"swap_error": 0.004, "readout_error": 0.004}
    scenario = biased(purifying(hops, link, least, pairs=750, **SURE, **noise), shares)
    timing = route_of(scenario).timing
    assert {rotation for each in timing.rotations for rotation in each} == rotations
    errors, _ = in_stim(hops, timing.stages, link, 0.004, 0.004, shares=shares, rotations=timing.rotations)
    pairs = delivered(scenario, tmp_path)
    fidelity, bias_x, bias_z = (float(pairs[name].mean()) for name in ("fidelity", "bias_x", "bias_z"))
    assert fidelity > least and near_chance(~errors.any(axis=1), fidelity)
    assert pairs["claimed"] == pytest.approx(fidelity, abs=1e-6)
    differ = pairs["bits"][:, 0] != pairs["bits"][:, 1]
    for number, (basis, bias) in enumerate([(X, bias_x), (Y, -bias_x - bias_z), (Z, bias_z)]):
        assert near_chance(errors[:, number], 2 * (1 - fidelity) / 3 + bias)
        seen = (1 - (1 - 2 * errors[:, number].mean()) * 0.992**2) / 2
        assert near_chance(differ[(pairs["bases"] == basis).all(axis=1)] != (basis == Y), seen)


@pytest.mark.parametrize("shares", [(0.1, 0.2, 0.7), (0.2, 0.7, 0.1), (0.7, 0.1, 0.2), (0.3, 0.45, 0.25)])
def test_no_other_rotations_give_two_rounds_a_better_pair(shares):
    """Where one error outweighs the others, the first round must not take the rotation that is best for it alone."""
    scheme = route_of(biased(purifying(1, 0.95, 0.993, **SURE), shares)).scheme
    assert scheme.rounds == [2]
    others = [Scheme(scheme.tree, [each], scheme.latency).hope for each in product(range(3), repeat=2)]
    assert scheme.hope == pytest.approx(max(others), abs=1e-9)


@pytest.mark.parametrize(("memory", "rotation"), [({"t1_ms": 1000}, UNROTATED), ({"t2_ms": 1000}, ABOUT_X)])
def test_the_rotation_suits_what_storage_does_to_werner_links(memory, rotation):
    """Relaxation alone makes X and Y errors, and dephasing alone makes Z errors."""
    assert route_of(purifying(1, 0.9, 0.91, **memory)).timing.rotations[0][0] == rotation


@pytest.mark.parametrize("shares", [NO_X, NO_Y, NO_Z])
def test_a_policys_step_gets_the_rotation_that_suits_its_segments(tmp_path, monkeypatch, shares):
    monkeypatch.syspath_prepend(TESTS.parent / "examples")
    policy = {"policy": "purify_links:policy"}
    scenario = biased(purifying(2, 0.9, 0.5, "keep", pairs=10, protocol=policy, **SURE), shares)
    link = 0.81 / 0.82  # and the rest is X and Y errors, alike
    both = link**2 + 2 * ((1 - link) / 2) ** 2
    assert np.asarray(delivered(scenario, tmp_path)["fidelity"]) == pytest.approx(both, abs=1e-6)
