"""Requests share a bottleneck by their priorities, and urgent ones meet their deadlines beside bulk."""

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, C, D, audited, line, network

from swapchain.formats.entries import DELIVERED, EXPIRED
from swapchain.formats.scenario_model import Arrival, Ask, Demand
from swapchain.scenario.load import load_scenario

PRIORITIES = (1, 2, 4)
# Links, the nodes with few memories, the two sites of each of three rows, and settings.
BOTTLENECKS = {
    "one route": (line(2), ("r1", "r2"), [(A, B)] * 3, ()),
    "both directions": (line(2), ("r1", "r2"), [(A, B), (B, A), (A, B)], ()),
    "a site": (
        ["a r1 2", "r1 b 2", "a r2 2", "r2 c 2", "a r3 2", "r3 d 2"],
        ("a",),
        [(A, B), (A, C), (A, D)],
        (),
    ),
    "a relay": ([f"{site} r1 2" for site in "abcdef"], ("r1",), [(A, B), (C, D), (4, 5)], ()),
    "circuits": (line(2), ("r1", "r2"), [(A, B)] * 3, ("hardware.swap_success=0.5",)),
    "greedy": (line(2), ("r1", "r2"), [(A, B)] * 3, ("protocol.scheduler=greedy",)),
}
at_bottlenecks = pytest.mark.parametrize("bottleneck", BOTTLENECKS)
as_bulk_or_crowd = pytest.mark.parametrize(
    ("pairs", "clients"), [(60_000, 1), (1, 120)], ids=["bulk", "crowd"]
)


def run(tmp_path, bottleneck, **load):
    links, narrow, _, settings = BOTTLENECKS[bottleneck]
    scenario = network(links, "duration_ms=4000", *settings, **load)
    nodes = tuple(replace(node, memories=8) if node.name in narrow else node for node in scenario.nodes)
    return audited(replace(scenario, nodes=nodes), tmp_path)


@at_bottlenecks
@as_bulk_or_crowd
@pytest.mark.parametrize("unit", [1, 0.01, 100])
def test_priorities_get_their_shares(tmp_path, bottleneck, pairs, clients, unit):
    clients = (
        min(clients, 30) if bottleneck == "circuits" else clients
    )  # so that all are served several times
    rows = [
        (
            Ask(*sites, pairs=pairs, deadline_ms=4000 if pairs > 1 else 60_000, priority=priority * unit),
            clients,
        )
        for sites, priority in zip(BOTTLENECKS[bottleneck][2], PRIORITIES, strict=True)
    ]
    result = run(tmp_path, bottleneck, clients=rows)
    demand, requests, made = result.folder.scenario().demand, result.tables.requests, result.tables.pairs
    of_request = {
        id: demand[client // clients].ask.priority for id, client in requests[["id", "client"]].tolist()
    }
    made = made[(made["delivered"] > 1_000_000) & (made["delivered"] < 4_000_000)]
    priorities = [of_request[request] for request in made["request"].tolist()]
    shares = [7 * priorities.count(priority * unit) / len(priorities) for priority in PRIORITIES]
    assert shares == pytest.approx(PRIORITIES, rel=0.15)


def test_crowds_that_all_wait_for_admission_get_their_shares(tmp_path):
    """The lightest must not stand for those of its kind that wait, since the others' requests do not."""
    rows = [(Ask(A, B, deadline_ms=12_000, priority=priority), 200) for priority in PRIORITIES]
    scenario = network(line(3), "duration_ms=12000", "hardware.swap_success=0.6", clients=rows)
    requests = audited(scenario, tmp_path).tables.requests
    loaded = (requests["ended"] > 3_000_000) & (requests["ended"] < 12_000_000)
    served = requests[loaded & (requests["outcome"] == DELIVERED)]
    assert 7 * np.bincount(served["client"] // 200) / len(served) == pytest.approx(PRIORITIES, rel=0.15)


@at_bottlenecks
@as_bulk_or_crowd
def test_urgent_requests_meet_twice_their_usual_wait_beside_a_full_load(tmp_path, bottleneck, pairs, clients):
    first, *others = BOTTLENECKS[bottleneck][2]

    def urgent(deadline_ms, load):
        asks = [(Ask(*first, deadline_ms=deadline_ms), at) for at in range(500, 3500, 75)]
        requests = run(tmp_path, bottleneck, clients=load, requests=asks).tables.requests
        return requests[requests["client"] < 0]

    alone_ms = float(np.percentile(urgent(3000, [])["wait"], 95)) / 1000
    load = [(Ask(*sites, pairs=pairs, deadline_ms=4000), clients) for sites in others]
    assert np.mean(urgent(round(2 * alone_ms), load)["outcome"] == DELIVERED) >= 0.95


@pytest.mark.parametrize("seed", [1, 3, 4])
def test_urgent_requests_pass_the_patient_chains_of_both_ends(tmp_path, seed):
    """The deadline is about twice their p95 wait when alone. Each end books the large requests that it takes."""
    scenario = load_scenario("line8", ["duration_ms=6500", f"seed={seed}"])
    sites, outcomes = [number for number, node in enumerate(scenario.nodes) if node.endpoint], []
    bulk = tuple(Demand(Ask(*ends, pairs=100, deadline_ms=600_000), 30) for ends in (sites, sites[::-1]))
    for ends, deadline_ms in ((sites, 175), (sites[::-1], 155)):
        urgent = tuple(Arrival(Ask(*ends, deadline_ms=deadline_ms), 1000 + 250 * n) for n in range(20))
        requests = audited(replace(scenario, demand=bulk, arrivals=urgent), tmp_path).tables.requests
        outcomes += list(requests["outcome"][requests["client"] < 0])
    assert len(outcomes) == 40 and outcomes.count(DELIVERED) >= 36


def test_a_crowd_in_a_hurry_does_not_starve_patient_clients(tmp_path):
    rows = [(Ask(A, B, deadline_ms=200), 100), (Ask(A, B, deadline_ms=3000), 10)]
    result = run(tmp_path, "one route", clients=rows)
    demand, requests = result.folder.scenario().demand, result.tables.requests
    first = 0 if demand[0].clients == 10 else 100
    patient = requests[(requests["client"] >= first) & (requests["client"] < first + 10)]
    assert len(patient) > 100 and (patient["outcome"] == DELIVERED).all()


@pytest.mark.parametrize(
    ("scheduler", "kind"), [("auto", "keep"), ("auto", "measure"), ("greedy", "measure")]
)
def test_one_client_keeps_a_link_of_one_memory_busy(tmp_path, scheduler, kind):
    instant = ("hardware.clock_error_ms=0", "hardware.disk_ms=0", f"protocol.scheduler={scheduler}")
    scenario = network(
        ["a b 0.1"], *instant, "duration_ms=2000", clients=[(Ask(A, B, kind, 1000, hold_ms=0), 1)]
    )
    nodes = tuple(replace(node, memories=1) for node in scenario.nodes)
    scenario = replace(scenario, nodes=nodes, links=(replace(scenario.links[0], success=0.127),))
    assert audited(scenario, tmp_path).summary.pairs_per_sim_s > 0.9 * 1105


def test_the_least_priority_has_most_of_a_route_that_nobody_else_wants(tmp_path):
    rates = [
        run(
            tmp_path, "one route", clients=[(Ask(A, B, pairs=200, priority=priority), 2)]
        ).summary.pairs_per_sim_s
        for priority in (0.001, 1)
    ]
    assert rates[0] >= 0.8 * rates[1]


def on_line8(tmp_path, rows, *settings):
    (load := tmp_path / "load.csv").write_text(
        "src,dst,clients,pairs,deadline_ms,priority\n" + "\n".join(rows)
    )
    return audited(load_scenario("line8", [f"load.demand={load}", *settings]), tmp_path).tables


def test_large_light_requests_get_no_more_than_their_share(tmp_path, more=()):
    """They would keep the share of those that waited beside them for all their long lives."""
    rows = "west,east,100,100,600000,1", "west,east,20,200,600000,0.2", *more
    tables = on_line8(tmp_path, rows, "duration_ms=10000")
    made = tables.pairs[(tables.pairs["delivered"] > 2_000_000) & (tables.pairs["delivered"] < 10_000_000)]
    light = np.isin(made["request"], tables.requests["id"][tables.requests["asked"] == 200])
    assert light.sum() / (~light).sum() == pytest.approx(0.04, rel=0.15)


def test_an_urgent_client_meets_its_deadline_beside_bulk_from_the_far_site(tmp_path):
    rows = "west,east,30,100,600000,1", "east,west,1,1,175,1"
    requests = on_line8(tmp_path, rows, "duration_ms=15000").requests
    outcomes = requests["outcome"][requests["client"] == 0]  # east comes first
    assert np.sum(outcomes == EXPIRED) <= 0.05 * np.sum(outcomes == DELIVERED)


@pytest.mark.parametrize("seed", [4, 6, 8])
def test_bulk_from_the_far_site_costs_a_crowd_in_a_hurry_no_pairs(tmp_path, seed):
    rows = "east,west,300,1,300,1", "west,east,2,33,20000,1"
    summary = on_line8(tmp_path, rows, "duration_ms=5000", "warmup_ms=1500", f"seed={seed}").summary
    assert summary.pairs_per_sim_s > 1650  # the route carries about 1,720


def test_a_crowd_of_next_to_no_weight_leaves_the_others_their_shares(tmp_path):
    test_large_light_requests_get_no_more_than_their_share(tmp_path, ["west,east,30,1,500,0.001"])


_STARVES = pytest.mark.xfail(reason="10 or more clients get nothing", strict=True, raises=AssertionError)


@pytest.mark.parametrize("seed", [*(pytest.param(seed, marks=_STARVES) for seed in (1, 2)), 3, 4, 5])
def test_a_light_crowd_of_larger_requests_costs_a_circuit_no_pairs(tmp_path, seed):
    rows = "west,east,200,11,5000,10", "west,east,300,10,5000,1"
    run = on_line8(tmp_path, rows, "duration_ms=15000", "protocol.scheduler=greedy", f"seed={seed}")
    assert run.summary.starved_clients <= 5


@pytest.mark.xfail(
    reason="a lane's claim on a relay grows with its requests' sizes", strict=True, raises=AssertionError
)
def test_a_crowd_gets_half_its_share_of_a_relay_beside_large_requests(tmp_path):
    links = ["a r1 1", "c r1 1", "r1 r2 1", "r2 r3 1", "r3 b 1", "r3 d 1"]
    rows = [(Ask(A, B, pairs=100, deadline_ms=60_000, priority=5), 10), (Ask(C, D, deadline_ms=500), 200)]
    scenario = network(links, "duration_ms=4000", "protocol.scheduler=calendar", clients=rows)
    requests = audited(scenario, tmp_path).tables.requests
    assert requests["pairs"][requests["src"] == C].sum() > 0.5 * 0.8 * requests["pairs"].sum()


@pytest.mark.xfail(reason="a small lane's claim on a relay is too large", strict=True, raises=AssertionError)
@pytest.mark.parametrize(("pairs", "clients"), [(1, 4), (20, 1)])
def test_a_large_crowd_has_half_its_share_of_a_relay_in_its_second_second(tmp_path, pairs, clients):
    small = [(Ask(site, site + 1, pairs=pairs), clients) for site in range(2, 62, 2)]
    links = [f"e{site:02} r1 2" for site in range(62)]
    tables = audited(network(links, "duration_ms=2000", clients=[(Ask(A, B), 400), *small]), tmp_path).tables
    made = tables.pairs[tables.pairs["delivered"] // 1_000_000 == 1]
    share = np.isin(made["request"], tables.requests["id"][tables.requests["src"] == A]).mean()
    assert share > 0.5 * 400 / (400 + 30 * clients)
