"""What a circuit's core does under any policy: skip failed tries, share memories, and outlive a fault."""

from math import sqrt

import pytest
from rigs.faults.rig import SURE, A, B, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask, Hardware, Link, Scenario
from swapchain.hardware.device import GoodTries, QuantumLink
from swapchain.planning.booking.calendar import Calendar, MemoryDemand
from swapchain.plugins.own_code import OwnCode
from swapchain.policies import LEFT, RIGHT, Clear, Discard, Segment, Swap, View, Wait
from swapchain.policies.custom import CustomPolicy
from swapchain.protocol.circuit_calendar import CircuitCalendar

GREEDY = "protocol.scheduler=greedy"


@pytest.mark.parametrize("success", [1.0, 0.9, 0.02, 1e-9])
def test_the_tries_that_work_are_as_frequent_as_the_link_says(success):
    tries, draws = GoodTries(7, QuantumLink(Link(0, 1, 1, 1, success, 1), Hardware(), 0).gain), 20_000
    for _ in range(draws - 1):
        tries.advance()
    assert (tries.index + 1) * success / draws == pytest.approx(1, abs=4 * sqrt((1 - success) / draws))


def test_a_failed_swap_costs_only_its_own_segments(tmp_path):
    """Rebuilding all four links each time would take 32 link pairs for a pair, and doubling takes 16."""
    settings = (*SURE, GREEDY, "hardware.swap_success=0.5", "protocol.order=nested")
    run = audited(network(line(3, 1), *settings, clients=[(Ask(A, B), 32)]), tmp_path)
    swaps = sum(len(run.records(f"r{n}", records.SWAP)) for n in (1, 3))
    assert run.summary.pairs_delivered > 100
    assert 2 * swaps / run.summary.pairs_delivered == pytest.approx(16, rel=0.25)


def test_circuits_that_each_need_their_neighbours_relay_do_not_stall(tmp_path):
    ring = [f"r{n} r{(n + 1) % 5} 1" for n in range(5)] + [f"{'abcde'[n]} r{n} 1" for n in range(5)]
    clients = [(Ask(n, (n + 2) % 5), 2) for n in range(5)]
    settings = (GREEDY, "hardware.relay_memories=2", "hardware.fade_ms=5000", "duration_ms=1500")
    summary = audited(network(ring, *settings, clients=clients), tmp_path).summary
    assert summary.starved_clients == 0 and summary.delivered > 40 and summary.expired == 0


@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize(
    ("node", "do"), [("r2", "kill"), ("a", "kill"), ("b", "kill"), ("b", "wipe"), ("r1", "pause")]
)
def test_pairs_come_again_soon_after_a_fault(tmp_path, kind, node, do):
    fault = f'at_ms = 150, do = "{do}", nodes = ["{node}"], for_ms = 30'
    settings = (GREEDY, "hardware.swap_success=0.7", "duration_ms=450")
    clients = [(Ask(A, B, kind=kind), 2), (Ask(B, A, kind=kind), 2)]
    run = audited(network(line(3, 1), *settings, clients=clients, faults=[fault]), tmp_path)
    delivered = run.records("a", records.DELIVER)["time"]
    assert run.summary.expired == 0 and delivered[delivered > 200_000].min() < 350_000


def test_a_policys_nonsense_is_left_out(monkeypatch):
    left, right = Segment(0, LEFT, 0, 1, 0, 0, 1.0), Segment(0, RIGHT, 2, 1, 0, 0, 1.0)
    view, swap, clear = View(1, 2, (0, 2), [left], [right], 1), Swap(left, right), Clear(LEFT, 1)
    nowhere = Segment(0, 2, 0, 1, 0, 0, 1.0)
    nonsense = [Swap(left, left), Swap(right, left), Discard(nowhere), Wait(-1.0), Wait(float("nan")), None]
    answers = [[*nonsense, swap, *[clear] * 100]]
    own_code = OwnCode(Scenario((), ()))
    monkeypatch.setattr(own_code, "load", lambda _: lambda asked: answers.pop() if asked.seed else [])
    policy, mistakes = CustomPolicy("careless:policy", own_code), own_code.mistakes
    swapped, cleared = policy(view)
    assert (swapped.left, swapped.right, cleared.side, cleared.relays) == (left, right, LEFT, 1)
    assert mistakes.count == len(nonsense)
    assert policy(view) == [] and mistakes.count == len(nonsense) + 1  # it raises


def test_a_booking_that_arrives_in_time_for_a_nodes_own_links_is_taken(tmp_path):
    """Later links start later, so the booking reaches them after the circuit's start."""
    settings = (*SURE, GREEDY, "protocol.order=sequential", "protocol.commit=leased")
    run = audited(network(line(4), *settings, requests=one(kind="measure")), tmp_path)
    assert run.summary.delivered == 1 and len(run.records("a", records.CIRCUIT)) == 1


def test_a_sequencer_leases_early_where_the_fidelity_leaves_no_time_to_wait(tmp_path):
    settings = (*SURE, GREEDY, "protocol.commit=leased", "hardware.coherence_ms=20", "hardware.fade_ms=100")
    assert (
        audited(
            network(["a b 2.6 4.6"], *settings, requests=one(deadline_ms=400)), tmp_path
        ).summary.delivered
        == 1
    )


@pytest.mark.parametrize("chains", [False, True])
def test_circuits_fill_a_node_only_if_it_serves_no_chains(chains):
    calendar = CircuitCalendar(Calendar(16, 100, False), 16, 100, 50_000)
    calendar.last_chain = 0 if chains else calendar.last_chain
    demand, starts = MemoryDemand(100, [(0, 10_000, 4.0)]), []
    for _ in range(5):
        starts.append(calendar.earliest(0, demand, 1000, False))
        calendar.book(demand, starts[-1])
    assert starts.count(1000) == (3 if chains else 4) and starts[-1] >= 11_000
