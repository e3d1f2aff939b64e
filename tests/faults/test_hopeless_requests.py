"""A request that can hardly be served costs the others little."""

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, C, D, audited, line, network, one

from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge
from swapchain.formats import records
from swapchain.formats.entries import TOO_FAR
from swapchain.formats.scenario_model import Ask
from swapchain.planning.circuits.route import CircuitRoute
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner

# The poor links of a and b seldom have pairs at once. Both routes pass r1, which has room for one circuit.
CROSSING = ["a r1 2", "r1 r2 2", "r2 r3 2", "r3 b 2", "c r1 2", "r1 d 2"]


@pytest.mark.parametrize(
    "settings",
    [
        ["protocol.scheduler=greedy"],
        ["protocol.scheduler=greedy", "protocol.cutoff_ms=40"],
    ],
)
def test_it_does_not_hold_a_relay_until_its_deadline(tmp_path, settings):
    requests = [(Ask(A, B, deadline_ms=60_000), 0), (Ask(C, D, deadline_ms=50_000), 9000)]
    scenario = network(CROSSING, "duration_ms=10000", *settings, requests=requests)
    nodes = [node if node.endpoint else replace(node, memories=2) for node in scenario.nodes]
    links = [link if link.a in (C, D) else replace(link, success=0.002) for link in scenario.links]
    summary = audited(replace(scenario, nodes=tuple(nodes), links=tuple(links)), tmp_path).summary
    assert (summary.delivered, summary.expired) == (1, 1)


def test_it_does_not_book_a_relay_for_as_long_as_a_study():
    assert judge(draw_case(8430046)).failures == ()


def test_circuits_that_never_give_a_pair_rest(tmp_path):
    policy = "protocol.policy=swapchain.explore.bad_policies:discards_all"
    run = audited(
        network(
            line(1, 0.1),
            policy,
            "hardware.fade_ms=2",
            "hardware.fade_spread_ms=0",
            "hardware.clock_error_ms=0",
            requests=one(deadline_ms=3000, hold_ms=0.1),
        ),
        tmp_path,
    )
    busy = np.unique(run.records("r1", records.LOAD)["time"] // 10_000)
    assert run.summary.expired == 1
    assert len(busy) < 100 and busy.max() > 200  # of 300 such times, so it has also tried again


def test_a_cut_off_before_the_herald_needs_no_rehearsal():
    planner = Planner(Network(network(line(3), "protocol.scheduler=greedy", "protocol.cutoff_ms=1")))
    offer = planner.offer(A, B, Need(False, 1000))
    assert offer.reason == TOO_FAR and "cutoff_ms" in offer.note
    requirements = planner.detour(A, B, Need(False, 1000), frozenset()).plans[0].requirements
    assert not CircuitRoute(planner.network, (A, 2, 3, 4, B), requirements).works


@pytest.mark.parametrize("seed", [9312251, 9320923])
def test_two_circuits_do_not_push_each_other_past_their_deadlines(seed):
    """Each was declined for the start that a node held for the other."""
    assert judge(draw_case(seed)).failures == ()


def test_a_link_with_no_delay_does_not_try_each_microsecond_beside_a_slow_one(tmp_path):
    settings = "protocol.scheduler=greedy", "hardware.clock_error_ms=0", "hardware.link_success=0.6"
    run = audited(network(["a r1 0", "r1 b 10"], *settings, "duration_ms=20", requests=one()), tmp_path)
    assert run.summary.delivered == 1
    assert len(run.records("a", records.LOAD)) < 5000
