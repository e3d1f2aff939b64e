"""An outage costs about its own length."""

import pytest
from rigs.faults.rig import A, B, audited, line, network, one

from swapchain.formats.scenario_model import Ask

OUTAGES, PERIOD = 8, 311


def served(tmp_path, faults=()):
    settings = (f"duration_ms={100 + OUTAGES * PERIOD}", "warmup_ms=100")
    return audited(network(line(3, 1), *settings, clients=[(Ask(A, B), 8)], faults=faults), tmp_path).summary


@pytest.fixture(scope="module")
def usual(tmp_path_factory):
    return served(tmp_path_factory.mktemp("usual")).delivered_per_sim_s


@pytest.mark.parametrize(
    ("action", "node", "length", "most"),
    [
        ("pause", "r2", 20, 60),
        ("pause", "r2", 60, 100),
        ("pause", "r1", 60, 100),
        ("pause", "b", 60, 110),
        ("partition", "r2", 60, 110),
        ("kill", "r2", 5, 90),  # a restarted node rests its memories, too
        ("kill", "r2", 60, 140),
        ("kill", "b", 60, 170),
    ],
)
def test_repeated_outages_on_a_line(tmp_path, usual, action, node, length, most):
    each = f'do = "{action}", nodes = ["{node}"], for_ms = {length}'
    summary = served(tmp_path, [f"at_ms = {100 + n * PERIOD}, {each}" for n in range(OUTAGES)])
    assert (1 - summary.delivered_per_sim_s / usual) * PERIOD < most
    assert summary.refused == 0


def test_a_probe_finds_a_link_up_that_its_reporter_has_forgotten(tmp_path):
    faults = [
        'at_ms = 0, do = "kill", nodes = ["r3"], for_ms = 400',
        'at_ms = 395, do = "kill", nodes = ["r2"], for_ms = 1',
    ]
    run = audited(network(line(3, 1), requests=one(), faults=faults), tmp_path)
    assert 400_000 < run.tables.pairs["delivered"].min() < 580_000


def test_a_request_that_could_not_sit_out_a_pause_is_refused(tmp_path):
    pause = 'at_ms = 0, do = "pause", nodes = ["r2"], for_ms = 150'
    requests = one() + one(100, deadline_ms=60) + one(100)
    summary = audited(network(line(3, 1), requests=requests, faults=[pause]), tmp_path).summary
    assert (summary.reasons, summary.delivered) == ({"unreachable": 1}, 2)
