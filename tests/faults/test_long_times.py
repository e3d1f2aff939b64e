"""Work, memory and traces follow what happens, and not how long it takes or how long memories last."""

import pytest
from rigs.faults.rig import SURE, A, Ask, B, audited, line, network, one

from swapchain.audit.check import audit
from swapchain.formats import records
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import with_overrides
from swapchain.sim.districts import districts
from swapchain.sim.simulation import Simulation, simulate

DAY = 24 * 3_600_000
LASTING = "hardware.fade_ms=36e6", "hardware.coherence_ms=1e18"
LONG_REQUEST = one(110, kind="measure", deadline_ms=2 * DAY)


class TooManySteps(Exception):
    pass


def within(most_steps):
    """A `simulate` that gives up, where a failing test would otherwise take hours."""

    def limited(scenario, out):
        steps = iter(range(most_steps))

        def count(time, delivered):
            if next(steps, None) is None:
                raise TooManySteps(f"at {time / 1000} ms")

        return simulate(scenario, out, count)

    return limited


OUTAGES = {
    "a dead relay": 'do = "kill", nodes = ["r1"]',
    "a paused relay": 'do = "pause", nodes = ["r1"]',
    "a dead site": 'do = "kill", nodes = ["b"]',
    "a cut": 'do = "cut", links = [["r1", "b"]]',
    "a cut one way": 'do = "cut", links = [["b", "r1"]], one_way = true',
}


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("outage", OUTAGES)
def test_an_outage_of_a_day_takes_few_tries_and_its_end_is_soon_noticed(tmp_path, outage, scheduler):
    """One request is open throughout, and a client that is refused keeps asking."""
    fault = f"at_ms = 100, {OUTAGES[outage]}, for_ms = {DAY}"
    scenario = network(
        line(1), *SURE, f"protocol.scheduler={scheduler}", f"duration_ms={DAY}",
        clients=[(Ask(A, B, deadline_ms=1000), 1)], requests=one(99, kind="measure", pairs=50, deadline_ms=2 * DAY),
        faults=[fault],
    )  # fmt: skip
    run = audited(scenario, tmp_path, within(100_000))
    assert len(run.records("a")) < 50_000
    assert DAY < run.records("a", records.DELIVER)["time"][-1] / 1000 < 1.004 * DAY


def test_a_relay_that_is_back_after_a_day_serves_at_once(tmp_path):
    fault = f'at_ms = 100, do = "kill", nodes = ["r1"], for_ms = {DAY}'
    scenario = network(line(1), *SURE, requests=LONG_REQUEST, faults=[fault])
    (delivery,) = audited(scenario, tmp_path, within(100_000)).records("a", records.DELIVER)
    assert DAY < delivery["time"] / 1000 < DAY + 1000


def test_a_restarted_site_that_waits_hours_for_its_halves_to_fade_seldom_looks(tmp_path):
    """It cannot learn of its old leases from the site that is dead."""
    faults = [
        'at_ms = 100, do = "kill", nodes = ["c"]',
        'at_ms = 200, do = "kill", nodes = ["a"], for_ms = 5',
    ]
    scenario = network([*line(1), "c r1 2"], *LASTING, requests=one(300, deadline_ms=DAY), faults=faults)
    assert audit(within(100_000)(scenario, tmp_path / "run")).delivered == 1


def test_a_stock_of_lasting_pairs_leaves_no_timers_behind(tmp_path):
    """Each link pair sets one for the end of its life, which is hours ahead."""
    scenario = network(
        line(1, 0.05), *SURE, *LASTING, "hardware.stock=1", "hardware.swap_success=0.01", "duration_ms=1e6",
        "node.*.memories=2", clients=[(Ask(A, B, "measure", 100), 1)],
    )  # fmt: skip
    simulation = Simulation(Planner(Network(scenario)), RunFolder.create(tmp_path / "run", scenario, "sim"))
    simulation.run_until(400_000)
    queues = [simulation._scheduler._turns, *(simulation.runtime(node)._events for node in range(3))]
    assert max(queue.count() for queue in queues) <= 1024


def test_a_short_link_beside_a_very_poor_one_does_not_try_in_vain_all_the_time(tmp_path):
    settings = "link.r1.b.link_success=1e-5", "duration_ms=100000"
    clients = [(Ask(A, B, "measure", deadline_ms=200_000), 1)]
    scenario = network(["a r1 0.025", "r1 b 1.5"], *LASTING, *settings, "node.*.memories=4", clients=clients)
    run = audited(scenario, tmp_path)
    assert len(run.records("a", records.LOAD)) < 20_000 * max(run.summary.pairs_delivered, 1)


@pytest.mark.xfail(strict=True, reason="a short link keeps its quick ticks if its halves decay soon")
def test_a_short_link_with_decaying_halves_tries_only_some_hundred_times_for_each(tmp_path):
    settings = "link.r1.b.link_success=1e-5", "hardware.fade_ms=1000", "hardware.coherence_ms=300"
    asked = one(kind="measure", deadline_ms=2000)
    scenario = network(["a r1 0.025", "r1 b 1.5"], *settings, "node.*.memories=2", requests=asked)
    run = audited(scenario, tmp_path)
    assert len(run.records("a", records.LOAD)) <= 1000 * len(run.records("r1", records.LOAD))


def test_more_jobs_are_taken_only_for_what_keeps_the_nodes_busy():
    ends = [Ask(A, B), Ask(B, A)]
    busy = network(line(62), *LASTING, f"duration_ms={DAY}", clients=[(ask, 200) for ask in ends])
    sparse = network(
        line(62), f"duration_ms={DAY}", requests=[(ends[n % 2], n * DAY / 5000) for n in range(5000)]
    )
    rare = with_overrides(busy, ["link.*.*.link_success=1e-6"])
    cut = with_overrides(busy, ['fault=[{at_ms = 300, do = "cut", links = [["r2", "r1"]]}]'])
    jobs = [
        max(districts(Network(each), 4, only_if_they_help=True)) + 1 for each in (busy, sparse, rare, cut)
    ]
    assert jobs == [4, 1, 1, 1]
