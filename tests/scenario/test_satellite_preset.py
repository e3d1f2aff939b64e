"""The satellite's pass follows from the numbers that docs/hardware.md gives for its source."""

import subprocess
import sys
from math import exp
from pathlib import Path

import pytest

import swapchain
from swapchain.formats.link_timeline import LinkTimeline

PRESET = Path(__file__).parents[2] / "examples" / "hardware" / "satellite_pass.toml"


def test_the_table_is_what_its_script_prints():
    folder = PRESET.parent / "satellite"
    printed = subprocess.run(
        [sys.executable, folder / "make_pass.py"], capture_output=True, text=True, check=True
    )
    assert printed.stdout == (folder / "pass.csv").read_text()


def test_near_the_zenith_a_link_has_the_sources_losses():
    """The beam's radius at 400 km is 1.2 m, and 1.44 m with pointing errors."""
    best = LinkTimeline(swapchain.load(PRESET).links[0]).best
    assert best.success == pytest.approx(0.8 * 0.7 * 0.8 * (1 - exp(-2 * 0.5**2 / 1.44**2)), rel=0.05)
    assert best.delay_ab_ms == pytest.approx(400 / 300, rel=0.02)


def test_pairs_come_as_soon_as_both_stations_see_the_satellite():
    run = swapchain.simulate(PRESET, {"duration_ms": 9000, "load.pairs": 10})
    assert run.summary.exit_status == 0 and 8000 < run.pairs["delivered_ms"].min() < 8200
