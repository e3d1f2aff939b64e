"""When the appender waits between two batches, against a wall clock of the test's own."""

from threading import Thread

import pytest
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.writes import appender
from swapchain.cluster.writes.slots import Slots
from swapchain.cores import usable_cores
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

WRITE_TIME = 2000


@pytest.fixture
def waited(monkeypatch):
    network, naps = Network(load_scenario("continental")), []
    bounds = Bounds(network, list(range(len(network.names))))
    monkeypatch.setattr(appender, "monotonic", lambda: sum(naps))
    monkeypatch.setattr(appender, "sleep", naps.append)

    def waited(awake, speed, batch_took=0.0, nodes_at=0, site_waits=False):
        slots = Slots([0])
        slots.fill(0, 1, 0, b"a write at time 0")
        slots.hand_over(0)
        if site_waits:
            Thread(target=slots.wait, args=(0, True), daemon=True).start()
            until(lambda: slots.is_awaited(0), "the site waits")
        for place in range(awake):
            bounds.join(place, 0)
            bounds.stand_still(place, nodes_at)
            bounds.go_on(place)
        bounds.set_speed(speed)
        naps.clear()
        appender.await_larger_batch(bounds, slots, WRITE_TIME, -batch_took)
        slots.acknowledge([0])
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


def test_a_sync_starts_as_soon_as_a_site_waits_unless_the_cores_are_crowded(waited):
    assert waited(awake=usable_cores(), speed=1.0) > 0
    assert waited(awake=usable_cores(), speed=1.0, site_waits=True) == 0
    if 16 * usable_cores() <= 900:
        assert waited(awake=900, speed=1.0, site_waits=True) > 0


def test_a_site_that_waits_for_its_turn_goes_on_only_with_its_write_and_loses_no_wake():
    def site():
        bounds.suspend_turn(0, 0)
        slots.wait_for_turn(0, True, 0)
        steps.append("durable" if slots.durable(0) else "too soon")
        bounds.resume_turn(0)
        bounds.sleep(0)
        steps.append("another turn")

    bounds, slots, steps = Bounds(Network(load_scenario("demo")), [0]), Slots([0]), []
    slots.fill(0, 1, 0, b"a write")
    slots.hand_over(0)
    bounds.join(0, 0)
    (thread := Thread(target=site, daemon=True)).start()
    until(lambda: slots.is_awaited(0), "the site waits")
    bounds.wake(0)
    thread.join(0.1)
    slots.acknowledge([0])
    thread.join(HANG_TIMEOUT)
    assert steps == ["durable", "another turn"]


def test_the_wait_is_short_even_when_time_stands_still(waited):
    assert 0 < waited(awake=900, speed=0.0) < 0.01
