"""A given speed, against a wall clock of the test's own, so that a busy machine changes nothing."""

from unittest.mock import Mock

import pytest
from rigs.cluster.rig import FOREVER

from swapchain.cluster.clock import timekeeper
from swapchain.cluster.clock.bounds import Bounds
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER
from swapchain.scenario.load import load_scenario

WINDOW = (300_000, 600_000)
# For a real host: its wall time passes only while no node has work, as if the machine were infinitely fast.
IDLE_TIME_ONLY = """
from swapchain.cluster.clock import timekeeper

wall, real_step = 0.0, timekeeper.Timekeeper.step

def step(self, stop, speed):
    global wall
    if not (idle := self._bounds.complete()):
        timekeeper._dispatch.rescue()  # which a real step does by the wall time that stands still here
    pause = real_step(self, stop, speed)
    wall += max(pause, 1e-5) * idle
    return pause

timekeeper.monotonic, timekeeper.Timekeeper.step = lambda: wall, step
"""


def started_timekeeper(folder, window, live):
    network = Network(load_scenario("demo"))
    bounds = Bounds(network, list(range(len(network.names))))  # no node joins, so none holds time up
    time = timekeeper.Timekeeper(folder, bounds, network.base_timeout, window, live)
    time.start_at(0)
    return time


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize("speed", [0.1, 0.125])
def test_the_measurement_window_passes_at_the_given_speed_and_excludes_the_faster_drain(
    tmp_path, monkeypatch, speed, live
):
    wall, reached_at = 0.0, {}
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    time = started_timekeeper(tmp_path, WINDOW, live)
    while time.reached() < 10 * WINDOW[1]:
        pause = time.step(10 * WINDOW[1], None if len(reached_at) == 2 else speed)
        reached_at |= {edge: wall for edge in WINDOW if edge not in reached_at and time.has_passed(edge)}
        wall += max(pause, 1e-5)
    time.stop()
    assert time.measured_speed() == pytest.approx(speed, rel=0.01)
    assert reached_at[WINDOW[1]] == pytest.approx(WINDOW[1] / 1e6 / speed, rel=0.01)


@pytest.fixture
def idle_time_only(rig):
    rig.run_first(IDLE_TIME_ONLY)


def test_the_summary_of_a_run_has_the_given_speed(rig, idle_time_only):
    rig.do("run", "--out", rig.out, "--speed", "0.125", "--set", "duration_ms=600", "--set", "fault=[]")
    assert rig.summary()["speed"] == pytest.approx(0.125, rel=0.01)


def test_the_summary_of_a_cluster_that_had_faults_has_the_default_speed(rig, idle_time_only):
    rig.do("up", "--out", rig.out, *FOREVER)
    rig.do("fault", rig.out, "pause", "n3", "--for-ms", "30")
    rig.do("fault", rig.out, "kill", "n4", "--for-ms", "30")
    rig.wait_for(lambda status: status["time_ms"] > 600, "the window has been open for a while")
    rig.do("down", rig.out)
    assert rig.summary()["speed"] == pytest.approx(0.1, rel=0.01)


def test_the_high_water_mark_stays_near_when_the_machine_is_slower_than_its_pace(tmp_path, monkeypatch):
    """A host that joins starts at the mark, and its sites are silent until the others have got there."""
    wall = 0.0
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    time = started_timekeeper(tmp_path, (0, NEVER), live=True)
    leads = []
    for until, speed in [(3, 20.0), (9, 0.2)]:  # it is idle at first, and then has work
        while wall < until:
            time.step(time.reached() + int(speed * 10_000), 20.0)
            assert time.mark.time >= time.unused()
            wall += 0.01
        leads.append((time.mark.time - time.reached()) / (speed * 1e6))
    assert max(leads) < 3  # wall seconds


def test_a_step_in_the_middle_of_a_stall_is_not_taken_for_the_steady_speed(tmp_path, monkeypatch):
    """The machines keep their steady speed while one is away, and they stall before they know that it is."""
    wall = 10.0
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    time = started_timekeeper(tmp_path, (0, NEVER), live=True)
    steady = []
    for gain in [2000] * 200 + [0] * 90 + [10] * 5 + [2000] * 200:
        time.step(time.reached() + gain, None)
        steady.append(time.steady_speed())
        wall += 0.01
    assert min(speed for speed in steady[150:] if speed) > 0.15
    assert steady[-1] == pytest.approx(0.2, rel=0.02)


def test_a_machine_whose_clock_is_ahead_of_its_neighbours_gives_up_that_lead(tmp_path, monkeypatch):
    """Commands take effect at the limit, so they would wait for as long as it is ahead of the nodes."""
    wall, limits = 0.0, [0]
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    monkeypatch.setattr(timekeeper, "_dispatch", Mock())  # which needs real bounds
    bounds = Mock(
        set_limit=limits.append, limit=lambda: limits[-1], highest=lambda: max(limits),
        floor=lambda: int(wall * 1e5), complete=lambda: wall * 1e5 > limits[-1], earliest=lambda: 0,
        wall_seconds=lambda duration: duration / 1e5,
    )  # fmt: skip
    time = timekeeper.Timekeeper(tmp_path, bounds, 50_000, (NEVER, NEVER), True)
    time.start_at(0)
    time.skip_to(40_000)
    while wall < 3:
        time.step(NEVER, 0.1)
        wall += 0.001
    assert abs(limits[-1] - wall * 1e5) < 1000


def test_time_goes_on_at_once_when_the_nodes_have_caught_up_after_a_stall(tmp_path, monkeypatch):
    """During the stall the limit has run ahead of them, and the pace has been set back."""
    wall, limits = 0.0, [0]
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    monkeypatch.setattr(timekeeper, "_dispatch", Mock())
    bounds = Mock(
        set_limit=limits.append, limit=lambda: limits[-1], highest=lambda: max(limits),
        floor=lambda: 0, complete=lambda: wall > 1.05, earliest=lambda: 0, wall_seconds=lambda duration: 0,
    )  # fmt: skip
    time = timekeeper.Timekeeper(tmp_path, bounds, 50_000, (NEVER, NEVER), True)
    time.start_at(0)
    while wall < 1.15:
        time.step(NEVER, 0.1)
        wall += 0.001
    assert limits[-1] == pytest.approx(60_000, abs=1000)


def test_a_live_host_whose_time_stands_still_goes_on_trying_its_disk(tmp_path, monkeypatch):
    """A disk that hangs then holds up its main loop too, and the host falls silent."""
    wall = 0.0
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    time = started_timekeeper(tmp_path, (NEVER, NEVER), True)
    time.mark.write = write = Mock(wraps=time.mark.write)
    while wall < 20:
        time.step(1, 0.02)
        wall += 0.1
        if wall < 10:
            write.reset_mock()
    assert write.called


@pytest.mark.parametrize(("speed", "pause"), [(0.1, 0.001), (20.0, 0.01)])
def test_a_live_host_steps_often_only_while_its_nodes_keep_up(tmp_path, monkeypatch, speed, pause):
    """They can hold a speed of 0.1."""
    wall, limits = 0.0, [0]
    monkeypatch.setattr(timekeeper, "monotonic", lambda: wall)
    monkeypatch.setattr(timekeeper, "_dispatch", Mock())
    bounds = Mock(
        set_limit=limits.append, limit=lambda: limits[-1], highest=lambda: max(limits), leaving=[],
        floor=lambda: int(wall * 1e5), complete=lambda: False, wall_seconds=lambda duration: duration / 1e5,
    )  # fmt: skip
    time = timekeeper.Timekeeper(tmp_path, bounds, 50_000, (NEVER, NEVER), True)
    time.start_at(0)
    while wall < 1:
        wall += time.step(NEVER, speed)
    assert time.step(NEVER, speed) == pause
