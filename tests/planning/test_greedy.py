"""The scheduler that books nothing."""

import pytest
from rigs.planning.lines import ORDERS, line, run

from swapchain.formats.scenario_model import Ask, Demand, Link, Node, Protocol, Scenario
from swapchain.scenario.load import load_scenario

GREEDY = {"scheduler": "greedy", "commit": "leased"}


def test_a_pair_opens_as_soon_as_both_ends_have_heard(tmp_path):
    pairs = run(line([(2, 2)] * 3, success=1.0, clients=1, protocol=GREEDY), tmp_path).pairs
    assert len(pairs) > 5
    assert (
        pairs["opened"] - pairs["loaded"]
    ).max() < 15_000  # a herald and a round trip; the lease lasts 48 ms


def test_a_crowd_does_not_choke_it(tmp_path):
    scenario = load_scenario("crowd300", ["protocol.scheduler=greedy", "duration_ms=2500", "warmup_ms=500"])
    summary = run(scenario, tmp_path).summary
    assert summary.delivered_per_sim_s > 800
    assert summary.expired == summary.pairs_one_sided == 0


@pytest.mark.parametrize("name", ["crash8", "amnesia"])
def test_it_keeps_the_promises_under_faults(name, tmp_path):
    summary = run(load_scenario(name, ["protocol.scheduler=greedy", "channel.loss=0.01"]), tmp_path).summary
    assert summary.faults_fired
    assert summary.delivered


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_a_lone_client_on_uneven_links_against_timetables(order, kind, tmp_path):
    def tables_of(scheduler):
        delays, protocol = [(1, 3), (2, 1), (1, 1), (3, 2)], {"order": order, "scheduler": scheduler}
        scenario = line(delays, [0.1, 0.3, 0.05, 0.5], 4, 1, kind, 20_000, protocol, swap_success=0.7)
        return run(scenario, tmp_path / scheduler).summary

    circuit, timetable = tables_of("greedy"), tables_of("calendar")
    # A sequential circuit waits for each link in turn, and its first half often fades meanwhile.
    assert circuit.pairs_delivered > timetable.pairs_delivered * (0.5 if order == "sequential" else 1)
    assert circuit.pairs_one_sided == 0


@pytest.mark.parametrize("clients", [2, 25])
@pytest.mark.parametrize("duration_ms", [4000, 8000])
def test_a_ring_of_relays_with_two_memories_does_not_stall(clients, duration_ms, tmp_path):
    """Each relay has two sites, and every route overlaps its neighbours'."""
    nodes = [Node(f"n{i:02}", i >= 6, 32 if i >= 6 else 2) for i in range(18)]
    links = [Link(i, (i + 1) % 6, 2, 3, 0.9, 0.99) for i in range(6)]
    links += [Link(6 + i, i // 2, 1, 2, 0.9, 0.99) for i in range(12)]
    demand = [Demand(Ask(6 + i, 6 + (i + 5) % 12), clients) for i in range(12)]
    scenario = Scenario(
        tuple(nodes), tuple(links), duration_ms=duration_ms, warmup_ms=1000,
        protocol=Protocol(commit="auto", scheduler="greedy"), demand=tuple(demand),
    )  # fmt: skip
    summary = run(scenario, tmp_path).summary
    assert summary.delivered_per_sim_s > 40
    assert summary.starved_clients == summary.expired == summary.refused == 0
