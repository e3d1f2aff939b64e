"""Protocol bugs that an audit of random faults turned up."""

import pytest

from swapchain.audit.check import audit
from swapchain.formats.scenario_model import Arrival, Ask, Fault, Link, Node, Scenario
from swapchain.sim.simulation import simulate

# The fastest way from a to b is by `out`, and the fastest way back is by `back`.
NODES = (Node("a", True, 16), Node("b", True, 16), Node("out", False, 16), Node("back", False, 16))
LINKS = tuple(Link(*row, 1, 0.99) for row in [(0, 2, 1, 3), (2, 1, 1, 3), (0, 3, 4, 1), (3, 1, 4, 1)])


@pytest.mark.parametrize("at_ms", range(0, 48, 4))
def test_acknowledgements_find_a_way_round_a_cut_that_only_they_cross(tmp_path, at_ms):
    """b has nothing of its own to send, so only a's retries can tell it that its answers are being lost."""
    ask, cut = Arrival(Ask(0, 1, deadline_ms=500), 0), Fault(at_ms, "cut", links=((0, 3),))
    scenario = Scenario(NODES, LINKS, duration_ms=100, arrivals=(ask,), faults=(cut,))
    summary = audit(simulate(scenario, tmp_path))
    assert (summary.findings, summary.delivered) == ({}, 1)
