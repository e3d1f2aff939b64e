"""When the appender waits between two batches, against a wall clock of the test's own."""

import pytest

from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.writes import appender
from swapchain.cluster.writes.slots import Slots
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

WRITE_TIME = 2000


@pytest.fixture
def waited(monkeypatch):
    network, naps = Network(load_scenario("continental")), []
    bounds = Bounds(network, list(range(len(network.names))))
    monkeypatch.setattr(appender, "monotonic", lambda: sum(naps))
    monkeypatch.setattr(appender, "sleep", naps.append)

    def waited(awake, speed, batch_took=0.0, nodes_at=0):
        slots = Slots([0])
        slots.fill(0, 1, 0, b"a write at time 0")
        slots.hand_over(0)
        for place in range(awake):
            bounds.join(place, 0)
            bounds.stand_still(place, nodes_at)
            bounds.go_on(place)
        bounds.set_speed(speed)
        naps.clear()
        appender.await_larger_batch(bounds, slots, WRITE_TIME, -batch_took)
        return sum(naps)

    return waited


def test_no_write_waits_while_a_core_is_idle(waited):
    assert waited(awake=0, speed=1.0) == 0


def test_on_busy_cores_the_next_batch_still_begins_within_a_writes_simulated_time(waited):
    for speed in (0.5, 1.0, 4.0):
        assert 0 < waited(awake=900, speed=speed) < WRITE_TIME / 1e6 / speed
    assert waited(awake=900, speed=1.0, batch_took=WRITE_TIME / 1e6) == 0


def test_no_write_waits_whose_site_has_fallen_behind_the_other_nodes(waited):
    assert waited(awake=900, speed=1.0, nodes_at=WRITE_TIME) > 0
    assert waited(awake=900, speed=1.0, nodes_at=2 * WRITE_TIME) == 0


def test_the_wait_is_short_even_when_time_stands_still(waited):
    assert 0 < waited(awake=900, speed=0.0) < 0.01
