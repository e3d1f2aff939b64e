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
    """Storage leaves Z alone, so its errors are those of the swap."""
    pairs = swapchain.simulate(PRESETS / "trapped_ions.toml", {"duration_ms": 100}).pairs
    pairs = pairs.filter(status="delivered")
    assert len(pairs) and (pairs["error_x"] > pairs["error_z"]).all()
    assert pairs["error_z"].to_numpy() == pytest.approx(0.1 / 2)


@pytest.mark.parametrize(("name", "visibility"), [("trapped_ions", 0.89), ("colour_centres", 0.9)])
def test_visibility_makes_no_errors_in_z(name, visibility):
    alone = {"swap_error": 0, "readout_error": 0, "t1_ms": 1e18, "t2_ms": 1e18, "link_model.efficiency": 1}
    settings = {f"hardware.{key}": value for key, value in alone.items()} | {"duration_ms": 10}
    pairs = swapchain.simulate(PRESETS / f"{name}.toml", settings).pairs.filter(status="delivered")
    assert len(pairs) and pairs["error_x"].to_numpy() == pytest.approx((1 - visibility**2) / 2)
    assert pairs["error_z"].max() < 1e-7


@pytest.mark.parametrize(
    ("name", "most_per_s"),
    [
        (
            "trapped_ions",
            1 / (1.5 * 50e-6 / (0.00616 * 10**-0.25) + 3.107e-3),
        ),  # 3 / 2p tries, and then the swap
        ("memory_arrays", 25 * 2000 * 0.18 * 10**-0.2 * 0.9),  # if no half waited for another
    ],
)
def test_a_presets_rate_is_its_hardwares(name, most_per_s):
    rate = swapchain.simulate(PRESETS / f"{name}.toml").summary.pairs_per_sim_s
    assert rate == pytest.approx(most_per_s, rel=0.12)


def test_memories_that_do_not_decay_give_the_fidelity_of_two_links():
    summary = swapchain.simulate(PRESETS / "memory_arrays.toml", {"duration_ms": 200}).summary
    assert summary.held and summary.by_hops["2"].fidelity == pytest.approx((3 * 0.8**2 + 1) / 4)
