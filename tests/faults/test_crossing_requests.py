"""Two requests that need the same relays never keep each other out."""

import pytest
from rigs.faults.rig import SURE, audited, network

from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge
from swapchain.formats.scenario_model import Ask


@pytest.mark.parametrize("order", ["auto", "parallel", "nested", "sequential"])
@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize("delay", [0, 0.001, 1])
@pytest.mark.parametrize("memories", [2, 3])
def test_two_requests_in_step_both_get_their_pairs(tmp_path, order, kind, delay, memories):
    links = [f"{ends} {delay}" for ends in ("a r1", "c r1", "r1 r2", "r2 r3", "r3 b", "r3 d")]
    settings = (f"hardware.relay_memories={memories}", "hardware.attempt_ms=1", "hardware.clock_error_ms=0")
    requests = [(Ask(src, src + 1, kind, deadline_ms=2000), 100) for src in (0, 2)]
    scenario = network(
        links, *SURE, *settings, "protocol.scheduler=calendar", f"protocol.order={order}", requests=requests
    )
    assert audited(scenario, tmp_path).summary.delivered == 2


def test_the_case_in_which_the_explorer_found_it():
    assert judge(draw_case(20672622)).failures == ()
