"""With many memories or quick tries, the hardware alone sets the rate."""

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask

CIRCUITS, TIMETABLES = "protocol.scheduler=greedy", "protocol.scheduler=calendar"


def wide(links, memories, success, duration_ms, *settings, **load):
    hardware = f"link_success={success}", "swap_success=1", "clock_error_ms=0", "fade_ms=1000"
    scenario = network(
        links, *(f"hardware.{each}" for each in hardware), f"duration_ms={duration_ms}", *settings, **load
    )
    nodes = (replace(node, memories=each) for node, each in zip(scenario.nodes, memories, strict=True))
    return replace(scenario, nodes=tuple(nodes))


def endless(kind, duration_ms):
    return one(kind=kind, pairs=10**6, deadline_ms=duration_ms, hold_ms=0.1)


def pairs_a_ms(scenario, path):
    """In the second half of the run, up to its last tenth. Verdicts come in bursts, so commits are counted."""
    run = audited(scenario, path)
    commits = run.records("a", records.COMMIT)
    assert run.summary.pairs_delivered >= 0.95 * len(commits)
    times = commits["time"] / 1000 / scenario.duration_ms
    return np.sum((times >= 0.5) & (times < 0.9)) / (0.4 * scenario.duration_ms)


@pytest.mark.parametrize(
    ("kind", "success", "settings", "ms_a_pair"),
    [
        ("measure", 0.2, [CIRCUITS], 5),  # five tries
        ("measure", 0.2, [CIRCUITS, "channel.loss=0.01"], 5),
        ("measure", 0.2, [CIRCUITS, "channel.jitter_ms=0.5"], 5 * 1.5),
        ("keep", 0.2, [CIRCUITS], 7),  # the leases and the confirms cross the link too
        ("measure", 1, [TIMETABLES], 1.2),  # a booking is rounded up to whole slots
        ("keep", 1, [TIMETABLES], 2.2),
    ],
)
def test_a_thousand_memories_all_count(kind, success, settings, ms_a_pair, tmp_path):
    duration_ms = 25 * ms_a_pair + 30
    scenario = wide(
        line(0, 1), [1024, 1024], success, duration_ms, *settings, requests=endless(kind, duration_ms)
    )
    assert pairs_a_ms(scenario, tmp_path) == pytest.approx(1024 / ms_a_pair, rel=0.12)


@pytest.mark.parametrize(
    ("scheduler", "success", "clients", "us_a_pair"),
    [(CIRCUITS, 0.2, 1, 5), (CIRCUITS, 0.2, 200, 5), (TIMETABLES, 1, 1, 3)],
)
def test_tries_of_a_microsecond_give_millions_of_pairs_a_second(
    scheduler, success, clients, us_a_pair, tmp_path
):
    settings = scheduler, "hardware.disk_ms=0", "hardware.attempt_ms=0.001"
    ask = Ask(A, B, "measure", 10**6 if clients == 1 else 1, deadline_ms=4)
    scenario = wide(line(0, 0.001), [16, 16], success, 4, *settings, clients=[(ask, clients)])
    assert pairs_a_ms(scenario, tmp_path) == pytest.approx(16_000 / us_a_pair, rel=0.12)


@pytest.mark.parametrize(
    ("delays", "clock_error_ms", "memories", "success", "us_a_try", "duration_ms"),
    [("0.02 0.02", 0.001, 256, 0.5, 23, 4), ("0.03 0.07", 0, 16, 0.3, 71, 30)],
)
def test_chains_on_a_lone_link_do_not_take_each_others_memories(
    delays, clock_error_ms, memories, success, us_a_try, duration_ms, tmp_path
):
    """Its two sides have their memories back at different times."""
    settings = TIMETABLES, "hardware.disk_ms=0.05", f"hardware.clock_error_ms={clock_error_ms}"
    wanted = endless("measure", duration_ms)
    scenario = wide([f"a b {delays}"], [memories] * 2, success, duration_ms, *settings, requests=wanted)
    assert pairs_a_ms(scenario, tmp_path) > 0.85 * 1000 * memories * success / us_a_try


def test_one_client_waits_for_little_more_than_its_messages(tmp_path):
    """A booking, a herald, a lease, a report, a verdict and its acknowledgement take a microsecond each."""
    scenario = wide(line(0, 0.001), [1, 1], 1, 4, "hardware.disk_ms=0", clients=[(Ask(A, B, "measure"), 1)])
    assert pairs_a_ms(scenario, tmp_path) > 1000 / 15


def test_a_slow_disk_costs_a_stream_of_pairs_nothing(tmp_path):
    settings = CIRCUITS, "hardware.disk_ms=10"
    scenario = wide(line(0, 1), [512, 512], 0.2, 600, *settings, requests=endless("measure", 600))
    assert pairs_a_ms(scenario, tmp_path) == pytest.approx(512 / 5, rel=0.12)


def test_one_quick_memory_keeps_up_with_a_wide_and_slow_link(tmp_path):
    """The slow link needs two tries of 5 ms for a pair, and misses one tick."""
    links = ["a r 5", "r b 0.005"]
    scenario = wide(links, [1024, 1, 1024], 0.5, 200, CIRCUITS, requests=endless("measure", 200))
    assert pairs_a_ms(scenario, tmp_path) > 0.85 * 1024 / 15


def test_a_ledger_takes_as_many_requests_as_keep_its_route_busy(tmp_path):
    clients = [(Ask(A, B, "measure", deadline_ms=10**8), 21_000)]
    scenario = wide(line(0, 1), [1024, 1024], 1, 30, "hardware.disk_ms=10", clients=clients)
    trace = audited(scenario, tmp_path).records("a")
    opened = np.cumsum((trace["kind"] == records.ACCEPT).astype(int) - (trace["kind"] == records.OUTCOME))
    assert opened.max() > 20_000
