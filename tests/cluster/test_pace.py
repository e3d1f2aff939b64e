"""A given speed, against a wall clock of the test's own, so that a busy machine changes nothing."""

import pytest

from swapchain.cluster.clock import timekeeper
from swapchain.cluster.clock.bounds import Bounds
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

WINDOW = (300_000, 600_000)


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize("speed", [0.1, 0.125])
def test_the_window_passes_at_the_given_speed_and_the_faster_drain_is_no_part_of_it(
    tmp_path, monkeypatch, speed, live
):
    wall, reached_at = 0.0, {}
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    network = Network(load_scenario("demo"))
    bounds = Bounds(network, list(range(len(network.names))))  # no node joins, so none holds time up
    time = timekeeper.Timekeeper(tmp_path, bounds, network.beat, WINDOW, live)
    time.start_at(0)
    while time.reached() < 10 * WINDOW[1]:
        pause = time.step(10 * WINDOW[1], None if len(reached_at) == 2 else speed)
        reached_at |= {edge: wall for edge in WINDOW if edge not in reached_at and time.has_passed(edge)}
        wall += max(pause, 1e-5)
    time.stop()
    assert time.measured_speed() == pytest.approx(speed, rel=0.01)
    assert reached_at[WINDOW[1]] == pytest.approx(WINDOW[1] / 1e6 / speed, rel=0.01)
