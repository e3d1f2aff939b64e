"""The hardware presets follow from the numbers that docs/hardware.md gives for their sources."""

from pathlib import Path

import pytest

import swapchain

PRESETS = Path(__file__).parents[2] / "examples" / "hardware"


@pytest.mark.parametrize(
    ("name", "detected", "db", "fidelity"),
    [
        ("trapped_ions", 0.111, 2.5, (1 + 0.89) / 2),
        ("colour_centres", 0.00051, 2.5, (1 + 0.9) / 2),
        ("memory_arrays", 0.75 * 0.8, 2, 0.85),
    ],
)
def test_a_presets_links_follow_from_its_source(name, detected, db, fidelity):
    first, second = swapchain.load(PRESETS / f"{name}.toml").links
    assert first.success == second.success == pytest.approx(detected**2 / 2 * 10 ** (-db / 10), rel=1e-3)
    assert first.fidelity == pytest.approx(fidelity)


def test_ions_only_dephase():
    """Storage leaves Z alone, so its errors are those of two links and one swap."""
    pairs = swapchain.simulate(PRESETS / "trapped_ions.toml", {"duration_ms": 100}).pairs
    pairs = pairs.filter(status="delivered")
    assert len(pairs) and (pairs["error_x"] > pairs["error_z"]).all()
    assert pairs["error_z"].to_numpy() == pytest.approx((1 - ((4 * 0.945 - 1) / 3) ** 2 * 0.9) / 2)


def test_memories_that_do_not_decay_give_the_fidelity_of_two_links():
    summary = swapchain.simulate(PRESETS / "memory_arrays.toml", {"duration_ms": 200}).summary
    assert summary.held and summary.by_hops["2"].fidelity == pytest.approx((3 * 0.8**2 + 1) / 4)
