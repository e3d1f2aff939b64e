"""Clients of long routes, where the network has far less than is asked of it."""

from pathlib import Path
from runpy import run_path

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, audited, line, network

from swapchain.formats import records
from swapchain.formats.entries import DELIVERED
from swapchain.formats.scenario_model import Ask
from swapchain.scenario.load import load_scenario


@pytest.fixture
def overloaded(tmp_path, monkeypatch):
    """The summary of 20 s in which `crowd300` is offered ten times what it can deliver."""
    monkeypatch.syspath_prepend(benchmarks := Path(__file__).parents[2] / "benchmarks")
    closed_loop = run_path(str(benchmarks / "overload.py"))["closed_loop"]
    return lambda pairs, deadline_ms: audited(closed_loop(1, pairs, deadline_ms, 10), tmp_path).summary


def test_no_client_goes_unserved_for_20_seconds_under_tenfold_overload(overloaded):
    """The network delivers enough for each of them to have more than one request."""
    summary = overloaded(10, 500)
    assert summary.starved_clients == 0 and summary.expired < 0.045 * summary.accepted


@pytest.mark.xfail(reason="a long route cannot meet such a deadline while short ones fill its relays")
def test_nor_does_one_whose_deadline_is_tight(overloaded):
    assert overloaded(10, 200).starved_clients == 0


def starved_by_sequential_circuits(tmp_path, seeds):
    settings = "duration_ms=2500", "warmup_ms=500", "protocol.scheduler=greedy", "protocol.order=sequential"
    scenarios = [
        load_scenario("crowd300", [*settings, "protocol.commit=auto", f"seed={seed}"]) for seed in seeds
    ]
    return [audited(scenario, tmp_path).summary.starved_clients for scenario in scenarios]


def test_sequential_circuits_serve_99_of_100_clients_within_two_seconds(tmp_path):
    assert np.mean(starved_by_sequential_circuits(tmp_path, range(1, 6))) <= 3


@pytest.mark.xfail(reason="on a third of the seeds, up to three clients' turns come just later")
def test_sequential_circuits_serve_them_all(tmp_path):
    assert not any(starved_by_sequential_circuits(tmp_path, range(1, 6)))


def test_circuits_on_a_long_route_soon_find_that_they_are_a_crowd(tmp_path):
    """Four sites each want pairs with four others, over the same nine relays. They get about one for each client."""
    links = [f"r{n} r{n + 1} 3" for n in range(1, 9)]
    links += [link for n in range(4) for link in (f"a{n} r1 3", f"b{n} r9 3")]
    clients, starved = [(Ask(a, b), 4) for a in range(4) for b in range(4, 8)], 0
    for seed in (1, 2, 3):
        settings = "hardware.swap_success=0.5", "protocol.commit=leased", "duration_ms=4000", f"seed={seed}"
        run = audited(network(links, *settings, clients=clients), tmp_path)
        to_further_peers = run.records("a0", records.CIRCUIT)[1:4]
        assert (to_further_peers["value"] - to_further_peers["time"]).max() < 550_000
        starved += run.summary.starved_clients
    assert starved < 0.3 * 3 * 64


def busiest_site(tmp_path):
    """`continental` with poor swaps, and only the 699 clients that have its busiest site at one end."""
    scenario = load_scenario("continental", ["hardware.swap_success=0.5"])
    site = [node.name for node in scenario.nodes].index("e0082")
    demand = tuple(row for row in scenario.demand if site in (row.ask.src, row.ask.dst))
    return audited(replace(scenario, demand=demand), tmp_path)


@pytest.mark.xfail(reason="its two relays have room for one long circuit each, and too few turns come")
def test_poor_swaps_starve_under_one_client_in_a_hundred(tmp_path):
    assert busiest_site(tmp_path).summary.starved_clients < 7


@pytest.mark.parametrize(("crowd", "heavy"), [("a,b", "b,a"), ("b,a", "a,b"), ("a,b", "a,b")])
def test_a_crowd_of_low_priority_is_served_beside_heavier_circuits(
    tmp_path, crowd, heavy, settings=(), size=1, seeds=(1, 2, 3)
):
    """Its deadline lets only a few of its requests in at a time."""
    links = ("r0", "r1"), ("r1", "r2"), ("a", "r0"), ("b", "r2"), ("c", "r0"), ("d", "r2")
    files = {
        "nodes.csv": "name,role\na,endpoint\nb,endpoint\nc,both\nd,both\nr0,relay\nr1,relay\nr2,relay\n",
        "links.csv": "a,b,delay_ab_ms,delay_ba_ms\n" + "".join(f"{a},{b},1,1\n" for a, b in links),
        "demand.csv": "src,dst,clients,kind,pairs,deadline_ms,priority\n"
        f"{crowd},200,measure,{size},500,0.2\n{heavy},30,measure,3,10000,5\nd,c,200,measure,1,500,1\n",
        "scenario.toml": 'duration_ms = 7000\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n'
        '[load]\ndemand = "demand.csv"\n[hardware]\nswap_success = 0.7\nrelay_memories = 16\n',
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    requests = np.zeros(3)
    for seed in seeds:  # the crowd's share varies by a twentieth from one to the next
        scenario = load_scenario(str(tmp_path), [*settings, f"seed={seed}"])
        (tmp_path / str(seed)).mkdir()
        run, rows = audited(scenario, tmp_path / str(seed)), scenario.demand
        assert run.summary.starved_clients == 0
        clients = run.tables.requests["client"][run.tables.requests["outcome"] == DELIVERED]
        requests += np.bincount(np.repeat(range(3), [row.clients for row in rows])[clients])
    pairs, due = requests * [row.ask.pairs for row in rows], [row.clients * row.ask.priority for row in rows]
    assert pairs / pairs.sum() == pytest.approx(np.array(due) / sum(due), rel=0.35)


_TOO_MUCH = pytest.mark.xfail(reason="it gets 1.4 times its share", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    ("crowd", "heavy"), [("a,b", "b,a"), ("b,a", "a,b"), pytest.param("a,b", "a,b", marks=_TOO_MUCH)]
)
def test_and_gets_its_share_in_a_single_run(tmp_path, crowd, heavy):
    test_a_crowd_of_low_priority_is_served_beside_heavier_circuits(tmp_path, crowd, heavy, seeds=[1])


def test_and_gets_its_share_on_chains_too(tmp_path):
    test_a_crowd_of_low_priority_is_served_beside_heavier_circuits(
        tmp_path, "a,b", "b,a", ["protocol.scheduler=calendar"], seeds=[1]
    )


_TOO_LARGE = pytest.mark.xfail(
    reason="it gets too few places for so many", strict=True, raises=AssertionError
)


@pytest.mark.parametrize(
    ("scheduler", "size"),
    [("calendar", 2), ("auto", 2), ("auto", 3), pytest.param("auto", 8, marks=_TOO_LARGE)],
)
def test_and_if_it_asks_for_several_pairs_at_a_time(tmp_path, scheduler, size):
    test_a_crowd_of_low_priority_is_served_beside_heavier_circuits(
        tmp_path, "a,b", "b,a", [f"protocol.scheduler={scheduler}"], size=size, seeds=[1]
    )


def slow_crowd(tmp_path, others):
    """Its route gives each of its clients a pair only every two or three seconds."""
    clients = [(Ask(A, B, deadline_ms=30_000), 200), (others, 4)]
    settings = "duration_ms=8000", "warmup_ms=1000", "protocol.scheduler=calendar"
    scenario = network(line(1, 10), *settings, clients=clients)
    return audited(
        replace(scenario, nodes=(*scenario.nodes[:2], replace(scenario.nodes[2], memories=4))), tmp_path
    )


def test_a_request_for_a_few_pairs_does_not_starve_in_a_slow_crowd(tmp_path):
    assert slow_crowd(tmp_path, Ask(A, B, pairs=16, deadline_ms=30_000)).summary.starved_clients == 0


def test_but_a_long_wait_lets_no_request_pass_those_of_a_higher_priority(tmp_path):
    requests = slow_crowd(tmp_path, Ask(A, B, pairs=16, deadline_ms=30_000, priority=0.5)).tables.requests
    assert requests["ended"][requests["pairs"] == 16].min() > 8_000_000
