"""The fidelity of a delivered pair is true at both ends' openings."""

import pytest
from rigs.faults.rig import SURE, A, B, audited, network

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("delays", ["9 1", "1 9"])
def test_a_pair_is_delivered_with_the_fidelity_of_its_later_opening(tmp_path, scheduler, delays):
    """Delays are lopsided, and lost messages hold up one end's opening."""
    settings = (
        "hardware.coherence_ms=400",
        "channel.loss=0.1",
        "protocol.link_repair=false",
        "duration_ms=3000",
    )
    scenario = network(
        [f"a r1 {delays}", "r1 b 1"],
        *SURE,
        *settings,
        f"protocol.scheduler={scheduler}",
        clients=[(Ask(A, B), 4)],
    )
    run = audited(scenario, tmp_path)
    delivered = run.tables.pairs[~run.tables.pairs["void"]]
    told = dict(zip(delivered["request"].tolist(), delivered["claimed"].tolist(), strict=True))
    at_a, at_b = (
        dict(zip(opened["value"].tolist(), opened["c"] / records.FIDELITY_UNIT, strict=True))
        for opened in (run.records(name, records.OPEN) for name in "ab")
    )
    assert any(at_b[request] < at_a[request] - 0.001 for request in told)
    assert told == pytest.approx({request: min(at_a[request], at_b[request]) for request in told}, abs=1e-4)
