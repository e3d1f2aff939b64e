"""A relay carries out the two policies that only swap by itself. That must be just what they would have asked for."""

import pytest
from rigs.planted import CIRCUITS, PURIFIES, SHORT, bug, simulate_with

from swapchain.policies.loading import least_reach
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

SETTINGS = {
    "nested": (*CIRCUITS, "protocol.order=nested"),
    "parallel, with slow swaps": (*CIRCUITS, "protocol.order=parallel", "hardware.swap_ms=0.5"),
    "purifying": PURIFIES,
}


def traces(folder):
    return {path.name: path.read_bytes() for path in folder.rglob("*.trace")}


@pytest.mark.parametrize("name", SETTINGS)
def test_asking_the_policy_itself_gives_the_same_traces(tmp_path, name):
    always_asks = bug(
        "", "", least_reach, "if policy is nested.policy:", "return None\n    if False:", SETTINGS[name]
    )
    asked = traces(simulate_with(always_asks, tmp_path))
    simulate(load_scenario(None, [*SHORT, *SETTINGS[name]]), tmp_path / "usual")
    assert asked and asked == traces(tmp_path / "usual")
