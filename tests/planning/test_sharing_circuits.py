"""The choice of a circuit, and how circuits share nodes and routes."""

from itertools import pairwise

import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, line, offer, run

from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Protocol, Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.scheduling.circuit_pace import CircuitPace
from swapchain.scenario.load import load_scenario


def network(paths, memories, success, demand, delay=0.1, swap_success=0.5, **settings):
    """Capital letters are sites. `memories` are a site's and a relay's."""
    names = sorted(set("".join(paths)))
    ends = dict.fromkeys(hop for path in paths for hop in pairwise(map(names.index, path)))
    return Scenario(
        tuple(Node(name, name.isupper(), memories[name.islower()]) for name in names),
        tuple(Link(a, b, delay, delay, success, 0.99) for a, b in ends),
        hardware=Hardware(swap_success=swap_success),
        demand=tuple(demand),
        **{"duration_ms": 1500, "warmup_ms": 300} | settings,
    )


def rate(scenario, folder):
    return run(scenario, folder).summary.pairs_per_sim_s


def test_an_idle_third_site_changes_nothing(tmp_path):
    two, three = (network(paths, (1, 2), 0.1, [Demand(Ask(0, 1), 4)]) for paths in (["ArB"], ["ArB", "Cr"]))
    assert rate(three, tmp_path / "3") == pytest.approx(rate(two, tmp_path / "2"), rel=0.2)
    assert rate(three, tmp_path / "again") > 150


@pytest.mark.parametrize(
    ("memories", "swaps", "for_one_pair"),
    [(6, 0.3, True), (6, 0.98, False), (8, 0.98, False), (16, 0.98, False)],
)
def test_the_choice_depends_on_the_pairs_that_are_wanted_and_not_on_the_order_of_asking(
    memories, swaps, for_one_pair
):
    scenario = line([(1, 1)] * 3, 0.5, memories, swap_success=swaps)
    rising, falling = Planner(Network(scenario)), Planner(Network(scenario))
    up = [bool(rising.offer(0, 3, KEEP, pairs).circuits) for pairs in range(1, 100)]
    down = [bool(falling.offer(3, 0, KEEP, pairs).circuits) for pairs in range(99, 0, -1)]
    assert up == down[::-1] == sorted(up) and (up[0], up[-1]) == (for_one_pair, True)


@pytest.mark.parametrize("second", ["AcdB", "AcdeB"])
def test_circuits_use_a_second_route_once_the_first_is_full(second, tmp_path):
    demand = [Demand(Ask(0, 1, pairs=50), 8)]
    one, two = (
        network(paths, (32, 4), 0.1, demand, duration_ms=2500, warmup_ms=1000)
        for paths in (["AabB"], ["AabB", second])
    )
    assert rate(two, tmp_path / "2") > (1.8 if len(second) == 4 else 1.2) * rate(one, tmp_path / "1")


def test_a_relays_memories_are_split_evenly_where_that_is_as_good(tmp_path):
    delays = [(delay, delay) for delay in (0.16, 0.09, 0.175, 0.08, 0.12)]
    scenario = line(
        delays, [0.093, 0.178, 0.081, 0.195, 0.135], protocol={"order": "parallel", "commit": "leased"},
        duration_ms=4000, swap_success=0.5, fade_ms=10, clock_error_ms=0, disk_ms=0, fade_spread_ms=0,
    )  # fmt: skip
    nodes = tuple(replace(node, memories=3 if node.endpoint else 6) for node in scenario.nodes)
    demand = (Demand(Ask(0, 5, pairs=200, hold_ms=0, deadline_ms=1e6), 1),)
    assert rate(replace(scenario, nodes=nodes, demand=demand), tmp_path) > 148


def test_circuits_that_meet_at_a_relay_leave_none_of_it_idle(tmp_path):
    demand = [Demand(Ask(0, 1, pairs=10), 4), Demand(Ask(2, 3, pairs=10), 4)]
    booked = network(["ArB", "CrD"], (8, 16), 0.05, demand, 1)
    unbooked = replace(booked, protocol=Protocol(scheduler="greedy"))
    assert rate(booked, tmp_path / "auto") > 0.9 * rate(unbooked, tmp_path / "greedy")


def test_a_circuit_gives_way_to_chains(tmp_path):
    """Its links are poor and the chains' are good. They share the relay."""
    demand = [Demand(Ask(0, 1, pairs=100), 4), Demand(Ask(2, 3), 1)]
    shared = network(["ArB", "CrD"], (32, 16), 0.9, demand, 1, 0.98)
    shared = replace(
        shared, links=(*(replace(link, success=0.03) for link in shared.links[:2]), *shared.links[2:])
    )
    planner = Planner(Network(shared))
    assert planner.offer(0, 1, KEEP, 100).circuits and not planner.offer(2, 3, KEEP).circuits

    def pairs(scenario, name):
        ends = run(scenario, tmp_path / name).pairs["ends"][:, 0]
        return (ends == 0).sum(), (ends == 2).sum()

    both = pairs(shared, "both")
    assert both[0] > 0.6 * pairs(replace(shared, demand=shared.demand[:1]), "circuit")[0]
    assert both[1] > 0.85 * pairs(replace(shared, demand=shared.demand[1:]), "chains")[1]


@pytest.mark.parametrize(("duration_ms", "seed"), [(6000, 1), (6000, 4), (18_000, 1), (18_000, 3)])
def test_circuits_to_different_peers_share_a_relay_by_priority(tmp_path, duration_ms, seed):
    """The lightest row's second request often waits for admission."""
    demand = [Demand(Ask(2 * n, 2 * n + 1, pairs=100, priority=2**n), 2) for n in range(3)]
    scenario = network(["ArB", "CrD", "ErF"], (32, 28), 0.1, demand, 0.5, duration_ms=duration_ms, seed=seed)
    firsts = run(scenario, tmp_path).pairs["ends"][:, 0]
    assert [(firsts == 2 * n).mean() for n in range(3)] == pytest.approx([1 / 7, 2 / 7, 4 / 7], rel=0.15)


def test_a_long_route_books_wide_circuits_and_a_short_one_narrow():
    """A narrow circuit's long segments seldom meet before they fade."""
    short, long = (
        offer(line([(3, 3)] * hops, 0.9, protocol={"order": "nested"}, swap_success=0.5), pairs=8).circuits[0]
        for hops in (3, 8)
    )
    assert max(short.plan(8, books=True).table.booked[1:-1]) <= 4
    assert 8 <= max(long.plan(8, books=True).table.booked[1:-1]) <= 12
    assert not any(long.plan(8).table.booked)


@pytest.mark.parametrize("scheduler", ["auto", "greedy"])
def test_circuits_book_and_pause_only_while_their_route_is_crowded(scheduler):
    scenario = line([(1, 1)] * 4, 0.9, swap_success=0.5, protocol={"scheduler": scheduler})
    plan, pace = offer(scenario, pairs=16).circuits[0].plan(16), CircuitPace(Network(scenario), False)
    pace.on_ended(plan, True, 8, plan.least.rate)
    pace.on_pair(1000.0)
    assert not pace.books() and not pace.owes
    pace.on_ended(plan, True, 0, plan.least.rate)
    pace.on_pair(1000.0)
    assert pace.books() == (pace.owes > 0) == (scheduler == "auto")
    for _ in range(3):
        pace.on_time()
    assert not pace.books()


def test_booking_pays_in_a_crowd_of_long_routes(tmp_path):
    settings = ["hardware.swap_success=0.5", "duration_ms=3000", "warmup_ms=1000"]
    auto, greedy = (
        rate(load_scenario("crowd300", [*settings, f"protocol.scheduler={name}"]), tmp_path / name)
        for name in ("auto", "greedy")
    )
    assert auto > 1.2 * greedy


def test_poor_swaps_starve_no_client_of_a_long_route(tmp_path):
    settings = ["hardware.swap_success=0.5", "duration_ms=12000", "warmup_ms=2000"]
    assert run(load_scenario("crowd300", settings), tmp_path).summary.starved_clients == 0
