"""Purified pairs against closed forms, and against Stim on the same circuits."""

from math import exp

import numpy as np
import pytest
from rigs.audit.physics import X, Y, Z, near_chance
from rigs.audit.purified_pairs import SURE, delivered, first_steps, in_stim
from rigs.planning.lines import purifying, stages_of

from swapchain.audit.rows import RECORD
from swapchain.audit.traces import chain_records
from swapchain.formats import records as r
from swapchain.formats.folder import RunFolder


def deutsch(a, b, c, d):
    """One round on two like pairs, as the chances of no error, Y, X and Z. Returns them, and the chance of success."""
    n = (a + b) ** 2 + (c + d) ** 2
    return ((a * a + b * b) / n, 2 * c * d / n, (c * c + d * d) / n, 2 * a * b / n), n


@pytest.mark.parametrize(("least", "rounds"), [(0.87, 1), (0.93, 2), (0.98, 3)])
def test_rounds_on_one_link_follow_the_recurrence(tmp_path, least, rounds):
    scenario = purifying(1, 0.85, least, pairs=100, **SURE)
    assert stages_of(scenario) == ((0, 1, rounds),)
    state, chance = deutsch(0.85, 0.05, 0.05, 0.05)
    for _ in range(rounds - 1):
        state, _ = deutsch(*state)
    pairs = delivered(scenario, tmp_path)
    assert len(pairs) == 400
    assert pairs["fidelity"] == pytest.approx(state[0], abs=1e-6)
    assert pairs["claimed"] == pytest.approx(state[0], abs=1e-6)
    assert near_chance(first_steps(tmp_path, 1), chance)


def test_halves_decay_before_a_step_and_after_it(tmp_path):
    """With T2 alone, the Z errors that storage adds before the step add up in the kept pair, as do later ones."""
    scenario = purifying(1, 0.85, 0.855, "keep", t2_ms=400)
    assert stages_of(scenario) == ((0, 1, 1),)
    folder = RunFolder(tmp_path / "run")
    for pair in delivered(scenario, tmp_path)[:10]:
        acts, factors = chain_records(folder, pair["chain"]), np.ones(3)
        for node in range(2):
            trace, own = np.fromfile(folder.trace(node), RECORD), acts[acts["node"] == node]
            load, step, use = (own[own["kind"] == kind][0] for kind in (r.LOAD, r.PURIFY, r.MEASURE))
            spent = trace[
                (trace["kind"] == r.LOAD) & (trace["a"] == step["b"]) & (trace["time"] < step["time"])
            ][-1]
            times = step["time"] - load["time"], step["time"] - spent["time"], use["time"] - step["time"]
            factors *= [exp(-time / 400_000) for time in times]
        kept, spent, later = factors
        w = 0.8
        x, y, z = w * w * (kept * spent + 1) * later, w * w * (kept + spent) * later, w * (kept + spent)
        assert pair["fidelity"] == pytest.approx((1 + (x + y + z) / (1 + w * w * kept * spent)) / 4)


@pytest.mark.parametrize(
    ("hops", "link", "least", "gate", "readout", "stages"),
    [
        (1, 0.85, 0.9, 0.02, 0.02, ((0, 1, 2),)),
        (2, 0.9, 0.825, 0.01, 0.01, ((0, 2, 1),)),
        (4, 0.96, 0.96, 0.002, 0.004, ((0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1), (0, 4, 1))),
    ],
)
def test_purified_chains_match_stim(tmp_path, hops, link, least, gate, readout, stages):
    noise = {"swap_error": gate, "readout_error": readout}
    scenario = purifying(hops, link, least, pairs=750, **SURE, **noise)
    assert stages_of(scenario) == stages
    errors, worked = in_stim(hops, stages, link, gate, readout)
    pairs = delivered(scenario, tmp_path)
    assert near_chance(first_steps(tmp_path, hops), worked.mean())

    # The auditor's figures are exact, and Stim's are a sample.
    fidelity, bias_x, bias_z = (float(pairs[name].mean()) for name in ("fidelity", "bias_x", "bias_z"))
    assert near_chance(~errors.any(axis=1), fidelity)
    assert pairs["claimed"] == pytest.approx(fidelity, abs=1e-6)
    differ = pairs["bits"][:, 0] != pairs["bits"][:, 1]
    for number, (basis, bias) in enumerate([(X, bias_x), (Y, -bias_x - bias_z), (Z, bias_z)]):
        assert near_chance(errors[:, number], 2 * (1 - fidelity) / 3 + bias)
        both = (pairs["bases"] == basis).all(axis=1)
        assert both.sum() > 250
        seen = (1 - (1 - 2 * errors[:, number].mean()) * (1 - 2 * readout) ** 2) / 2
        assert near_chance(differ[both] != (basis == Y), seen)
