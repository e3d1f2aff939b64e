"""How far a host lets its nodes go before they have said when their first events are due."""

import pytest

import swapchain
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER


@pytest.mark.parametrize("origin", [0, 685_214], ids=["new", "resumed"])
def test_a_node_that_is_still_in_its_first_turn_is_not_taken_to_be_idle(tmp_path, origin):
    """A checkpoint can only be taken beyond the limit."""
    network = Network(swapchain.load("line8"))
    bounds = Bounds(network, list(range(len(network.spans))))
    time = Timekeeper(tmp_path, bounds, base_timeout=1000, edges=(0, 10**10), live=False)
    time.start_at(origin)
    bounds.join(0, origin)
    time.step(NEVER, None)
    assert origin < time.unused() < origin + 10_000
