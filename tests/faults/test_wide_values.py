"""Values at the far ends of what a scenario may have are drawn and served like any others."""

from itertools import pairwise

import numpy as np
import pytest
from rigs.faults.rig import A, Ask, B, audited, line, network, one

from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.hardware.device import Device
from swapchain.hardware.rng import hash32, hash_wide, seed_hash
from swapchain.runtime.node_runtime import _Noise
from swapchain.runtime.trace_files import BufferedTrace

HOUR = 3_600_000


def test_lifetimes_of_hours_spread_evenly_to_both_sides(tmp_path):
    settings = f"hardware.fade_ms={10 * HOUR}", f"hardware.fade_spread_ms={3 * HOUR}", "duration_ms=600"
    run = audited(network(line(0), *settings, clients=[(Ask(A, B), 20)]), tmp_path)
    loads = run.records("a", records.LOAD)
    hours = (loads["value"] - loads["time"]) / 1000 / HOUR
    assert len(hours) > 300
    assert np.quantile(hours, [0, 0.25, 0.5, 0.75, 1]) == pytest.approx([7, 8.5, 10, 11.5, 13], abs=0.5)


def test_a_jitter_of_hours_is_drawn_in_full():
    noise = _Noise(1, 0, 10 * HOUR * 1000)
    hours = [noise.extra_delay() / 1000 / HOUR for _ in range(2000)]
    assert np.quantile(hours, [0, 0.5, 1]) == pytest.approx([0, 5, 10], abs=0.4)


@pytest.mark.parametrize(
    ("infidelity", "is_served"), [(1e-8, True), (2e-9, True), (7e-10, False), (1e-15, False)]
)
def test_a_fidelity_next_to_one_is_served_or_refused(tmp_path, infidelity, is_served):
    asked = one(min_fidelity=1 - infidelity, deadline_ms=3000)
    scenario = network(line(2, 1), "hardware.fade_ms=36e6", "hardware.coherence_ms=1e18", requests=asked)
    summary = audited(scenario, tmp_path).summary
    assert (summary.delivered, summary.refused) == (is_served, not is_served)


def test_two_tries_that_a_very_poor_link_decides_by_one_hash_differ_in_all_else(tmp_path):
    """With a chance of one in a billion, four hashes make a try work. Its noise must not come from those alone."""
    scenario = network(line(0), "link.a.b.link_success=1e-9")
    device = Device(scenario, A, list(scenario.links), trace := BufferedTrace(tmp_path / "trace"))
    link = device.quantum_links[B]
    states = sorted((hash32(hash_wide(seed_hash(scenario.seed), n), link.name), n) for n in range(2000))
    twins = [(first, second) for first, second in pairwise(states) if first[0] >> 16 == second[0] >> 16]
    for state, chain in [each for twin in twins for each in twin]:
        device.load(0, chain, link, state & 0xFFFF)
    trace.rotate()
    fades = np.fromfile(tmp_path / "trace", RECORD)["value"]
    assert len(fades) > 20 and np.mean(fades[::2] == fades[1::2]) < 0.2
