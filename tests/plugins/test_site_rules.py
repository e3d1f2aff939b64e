"""A researcher's own `admit`, `queue` and a `route` that sees load."""

from collections import Counter
from random import Random

import networkx as nx
import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.faults.rig import SURE, A, B, C, D, audited, line, network
from rigs.plugins.own_rules import BUSY, EXAMPLES, RULES

from swapchain.errors import BadInput
from swapchain.formats import records
from swapchain.formats.entries import DELIVERED
from swapchain.formats.scenario_model import Ask
from swapchain.policies import Wait
from swapchain.scenario.settings import as_texts, load
from swapchain.sim.simulation import resume, simulate

on_chains_and_circuits = pytest.mark.parametrize("scheduler", ["calendar", "greedy"])


@pytest.fixture(autouse=True)
def examples(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES)


def own(**protocol):
    return as_texts({f"protocol.{key}": value for key, value in protocol.items()})


def with_memories(scenario, memories):
    return replace(scenario, nodes=tuple(replace(node, memories=memories) for node in scenario.nodes))


def one_server(queue, seconds, seed):
    """A load of 0.8. A pair takes 10 ms on average. One request in ten is for twenty, and the others for one."""
    draw, requests, at = Random(seed), [], 0.0
    while (at := at + draw.expovariate(0.8 / 29)) < 1000 * seconds:
        requests.append(
            (Ask(A, B, "measure", 20 if draw.random() < 0.1 else 1, 1e5, hold_ms=0), round(at, 3))
        )
    instant = "hardware.clock_error_ms=0", "hardware.disk_ms=0", "hardware.attempt_ms=1"
    rules = own(scheduler="greedy", admit="queues:admit_all", queue=f"queues:{queue}")
    scenario = network(
        ["a b 0"], *instant, *rules, f"duration_ms={1000 * seconds}", f"seed={seed}", requests=requests
    )
    return replace(with_memories(scenario, 1), links=(replace(scenario.links[0], success=0.1),))


@pytest.mark.parametrize(
    ("queue", "wait_ms"), [("first_come_first_served", 331.07), ("shortest_first", 141.51)]
)
def test_one_server_has_the_mean_wait_of_queueing_theory(tmp_path, queue, wait_ms):
    """By the formulas of Pollaczek and Khinchine, and of Cobham. A run of this length is good to about a tenth."""
    requests = audited(one_server(queue, 600, 1), tmp_path).tables.requests
    assert requests["wait"].mean() / 1000 == pytest.approx(wait_ms, rel=0.25)


def latest_first(view):
    return max(view.waiting, key=lambda request: request.submitted)


@on_chains_and_circuits
@pytest.mark.parametrize(
    ("queue", "order"),
    [
        ("queues:first_come_first_served", [200, 90, 30, 60]),
        ("queues:shortest_first", [200, 30, 60, 90]),
        (latest_first, [60, 30, 90, 200]),
    ],
)
def test_requests_end_in_the_order_that_the_queue_gives(tmp_path, scheduler, queue, order):
    requests = [(Ask(A, B, pairs=pairs), at) for pairs, at in ((200, 0), (90, 50), (30, 51), (60, 52))]
    scenario = network(
        line(1), *own(scheduler=scheduler, queue=queue, admit="queues:admit_all"), requests=requests
    )
    served = audited(with_memories(scenario, 4), tmp_path).tables.requests
    assert np.sort(served, order="ended")["pairs"].tolist() == order


def test_the_queue_of_chains_has_the_requests_to_all_peers(tmp_path):
    requests = [(Ask(A, B, pairs=100), 0), (Ask(A, C, pairs=200), 1)]
    rules = own(scheduler="calendar", queue=latest_first)
    scenario = network(["a r1 2", "r1 b 2", "r1 c 2"], *rules, requests=requests)
    nodes = (replace(scenario.nodes[A], memories=2), *scenario.nodes[1:])
    served = audited(replace(scenario, nodes=nodes), tmp_path).tables.requests
    assert np.sort(served, order="ended")["pairs"].tolist() == [200, 100]


def every_third(view):
    view.state["seen"] = view.state.get("seen", 0) + 1
    return view.state["seen"] % 3 == 0


def test_each_site_has_its_own_state_and_loses_it_in_a_crash(tmp_path):
    times = 0, 10, 20, 30, 40, 400, 410, 420, 430
    requests = [(Ask(*ends), at) for ends in ((A, B), (B, A)) for at in times]
    crash = 'at_ms=200, do="kill", nodes=["a"], for_ms=5'
    scenario = network(line(1), *own(admit=every_third), requests=requests, faults=[crash])
    run = audited(scenario, tmp_path)
    asked = np.sort(run.tables.requests, order="submitted")
    entered = [
        np.flatnonzero(asked[asked["src"] == site]["outcome"] == DELIVERED).tolist() for site in (A, B)
    ]
    assert entered == [[2, 7], [2, 5, 8]]
    assert "protocol.admit" in run.summary.refusal_notes["overloaded"]


def test_requests_wait_until_they_are_let_in_or_their_deadlines_come(tmp_path):
    requests = [(Ask(A, B, deadline_ms=150), 0)] * 30
    rules = own(admit="queues:admit_a_few", **{"admit.most": 2})
    run = audited(network(line(1), *SURE, *rules, requests=requests), tmp_path)
    served = run.tables.requests[run.tables.requests["outcome"] == DELIVERED]
    assert max(np.sum((served["accepted"] <= at) & (at < served["ended"])) for at in served["accepted"]) == 2
    assert len(served) > 6 and run.summary.refused > 6


def test_ever_shorter_waits_do_not_stall_a_run(tmp_path):
    def hesitates(view):
        view.state["calls"] = view.state.get("calls", 0) + 1
        return view.state["calls"] > 1000 or Wait(0)

    scenario = network(line(1), *own(admit=hesitates), requests=[(Ask(A, B), 0)])
    assert audited(scenario, tmp_path).summary.refused == 1


def fewest_hops(graph, src, dst):
    return [nx.shortest_path(graph, src, dst)]


def test_the_example_route_leaves_a_relay_that_others_crowd(tmp_path):
    links = ["a r1 2", "r1 b 2", "c r1 2", "r1 d 2", "a r2 2", "r2 r3 2", "r3 b 2"]

    def run(route):
        clients = [(Ask(A, B), 40), (Ask(C, D), 200, 1000)]
        return audited(
            network(links, "duration_ms=3000", *own(route=route, scheduler="calendar"), clients=clients),
            tmp_path,
        )

    blind, aware = run(fewest_hops), run("avoid_load:route")
    assert len(blind.records("r2", records.SWAP)) == 0
    assert aware.records("r2", records.SWAP)["time"].min() > 1_000_000
    got = [Counter(each.tables.requests["src"].tolist()) for each in (blind, aware)]
    assert got[1][A] > 1.2 * got[0][A] and got[1][C] > got[0][C]


@pytest.mark.parametrize(
    ("key", "rule", "problem"),
    [
        (
            "admit",
            lambda view: None,
            "must return True, False or a Wait, but on a request from a to b it gave None",
        ),
        ("admit", lambda view: Wait(-1), "it gave a Wait of -1"),
        ("queue", lambda view: view.waiting, "must return one of view.waiting"),
        ("queue", lambda view: view.waiting[1], "failed on a queue of 1: IndexError"),
        ("route", lambda graph, src, dst, view: view.load, "failed from a to b: AttributeError"),
    ],
)
def test_a_slip_stops_the_run_before_it_starts(tmp_path, key, rule, problem):
    with pytest.raises(BadInput, match=f"protocol.{key}: .*{problem}"):
        audited(network(line(1), *own(**{key: rule}), clients=[(Ask(A, B), 1)]), tmp_path)


@on_chains_and_circuits
@pytest.mark.parametrize("key", ["admit", "queue", "route"])
def test_later_mistakes_are_counted_and_break_no_promise(tmp_path, scheduler, key):
    rules = own(scheduler=scheduler, **{key: f"swapchain.explore.bad_rules:{key}"})
    summary = audited(load("demo", [*rules, "duration_ms=3000"]), tmp_path).summary
    assert summary.policy_errors > 0 and f"protocol.{key}" in summary.first_policy_error
    assert summary.delivered > 100 and not summary.node_errors


@pytest.mark.parametrize("rules", RULES)
def test_the_examples_go_on_from_a_checkpoint_as_if_unbroken(tmp_path, rules):
    scenario = load("demo", [*BUSY, *RULES[rules]])
    folder = simulate(scenario, tmp_path / "out", stop_at(300_000), None)
    assert folder.facts().interrupted
    resume(folder, stop_at(700_000))
    resume(folder)
    assert_same(folder.path, simulate(scenario, tmp_path / "unbroken").path)
    assert folder.facts().policy_errors == 0
