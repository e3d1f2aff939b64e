"""Requests that share a route with poor links and few memories never stall each other."""

from random import Random

import pytest
from rigs.faults.rig import A, B, audited, line, network

from swapchain.formats.scenario_model import Ask

TICK_MS = 10


def poor_route(seed, requests):
    """Pairs decay so fast that the planner counts on late rounds."""
    draw = Random(seed)
    relays = draw.randint(2, 4)
    settings = [f"node.{site}.memories={draw.randint(1, 4)}" for site in "ab"]
    settings += [f"node.r{n}.memories={draw.choice([2, 2, 2, 3, 4])}" for n in range(1, relays + 1)]
    hardware = {
        "attempt_ms": TICK_MS, "link_success": draw.choice([0.1, 0.15]), "fade_ms": draw.choice([100, 200]),
        "coherence_ms": draw.choice([20, 40]), "clock_error_ms": 0,
    }  # fmt: skip
    settings += [f"hardware.{key}={value}" for key, value in hardware.items()]
    settings += ["protocol.scheduler=calendar", f"protocol.order={draw.choice(['auto', 'nested'])}"]
    asks = [
        Ask(*draw.sample([A, B], 2), draw.choice(["keep", "measure"]), deadline_ms=60_000, min_fidelity=0)
        for _ in range(requests)
    ]
    return network(line(relays, 0), *settings, f"seed={seed}", requests=[(ask, 0) for ask in asks])


@pytest.mark.parametrize("seed", range(24))
def test_several_requests_are_all_served_where_one_alone_is(seed, tmp_path):
    assert audited(poor_route(seed, 1), tmp_path).summary.delivered == 1
    requests = 2 + seed % 3
    assert audited(poor_route(seed, requests), tmp_path).summary.delivered == requests
