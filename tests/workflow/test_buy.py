"""`swapchain buy`: the search against a model of a network, and then the whole command."""

import re
from dataclasses import replace
from math import inf
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
from rigs.faults.checkpoints import swapchain as command
from rigs.faults.rig import A, Ask, B, line, network

import swapchain
from swapchain.purchase.search import OutOfReach, Search, allot
from swapchain.purchase.trials import Goal, Trial, Trials

SMALL = ("hardware.relay_memories=2", "hardware.endpoint_memories=2", "duration_ms=300")


class Model:
    """Trials that meet the goal once every node has what it needs."""

    def __init__(self, owned, needs, needs_in_the_check=None):
        self.owned, self.needs, self.in_check = np.array(owned), np.array(needs), needs_in_the_check or needs
        self.scenario = SimpleNamespace(nodes=[SimpleNamespace(endpoint=True)] * len(owned))
        self.goal, self.aim_ms, self.runs, self.records = Goal(100, 99), 100, 0, 0

    def leave_margin(self, least_ms):
        pass

    def attempt(self, memories, is_check=False):
        self.runs += 1
        wait = max(100 * (np.array(self.in_check if is_check else self.needs) / memories).max(), 50)
        held = np.minimum(self.needs, memories) / 3
        return Trial(memories, (memories - self.owned).sum(), wait, wait <= 100, held, 1, "", is_check)

    def check(self, memories):
        return self.attempt(memories, True)

    def holds(self, memories):
        return self.attempt(memories).met


@pytest.mark.parametrize("seed", range(10))
def test_the_search_finds_the_least_purchase_of_a_model(seed):
    owned, needs = np.random.default_rng(seed).integers(1, 40, (2, 6))
    found = Search(Model(owned, needs), 1).run()
    assert found.check.memories.tolist() == np.maximum(owned, needs).tolist() and not found.exhausted


def test_a_seed_that_no_purchase_satisfies_does_not_buy_every_memory():
    model = Model([4, 4, 4], [1100, 2, 9], [30, 2, 9])
    model.holds = lambda memories: True  # the further seeds are all kind
    found = Search(model, 1).run()
    assert found.check.memories.tolist() == [30, 4, 9] and not found.holds


def test_little_effort_still_gives_a_purchase_that_is_checked():
    found = Search(Model([4, 4, 4], [30, 2, 9]), 0.01).run()
    assert found.exhausted and found.check.is_check and found.check.met


@pytest.mark.parametrize("needs", [[4, 4], [20, 4]])
def test_a_check_that_fails_raises_the_purchase_or_gives_up(needs):
    assert Search(Model([4, 4], needs, [20, 9]), 1).run().check.met
    with pytest.raises(OutOfReach, match="With 1,024 at every node, it is 195"):
        Search(Model([4, 4], needs, [2000, 4]), 1).run()


class Crowded(Model):
    """The wait is longer again where the first node has more than six memories."""

    def attempt(self, memories, is_check=False):
        trial = super().attempt(memories, is_check)
        return replace(trial, wait_ms=200, met=False) if memories[0] > 6 else trial


@pytest.mark.parametrize(("safe", "bought"), [(7, ([7], True)), (2000, ([6], False))])
def test_a_purchase_grows_until_it_holds_on_other_seeds_or_says_that_none_does(safe, bought):
    model = Model([2], [6])
    model.holds = lambda memories: memories[0] >= safe
    found = Search(model, 1).run()
    assert (found.check.memories.tolist(), found.holds) == bought


def test_the_most_memories_need_not_give_the_least_wait():
    assert Search(Crowded([2, 2], [5, 3]), 1).run().check.memories.tolist() == [5, 3]


_TOO_MANY = pytest.mark.xfail(reason="it buys 155 memories, where 2 do", strict=True, raises=AssertionError)


@pytest.mark.parametrize("effort", [pytest.param(0.05, marks=_TOO_MANY), 0.5])
def test_it_finds_a_purchase_where_swaps_often_fail(effort):
    """Timetables would miss the wait with any number of memories, since a failed swap doubles the longest waits."""
    keys = "hardware.swap_success=0.6", "hardware.relay_memories=2", "duration_ms=15000"
    scenario = network(line(1, 5), *keys, clients=[(Ask(A, B, "measure"), 0, 0, None, 40)])
    most = {"hardware.relay_memories": 1024, "hardware.endpoint_memories": 1024}
    booked = swapchain.simulate(scenario, most | {"protocol.scheduler": "calendar"})
    found = swapchain.buy(scenario, wait_ms=110, effort=effort)
    assert found.wait_ms <= 110 < min(booked.summary.wait_ms.p99, found.wait_before_ms) and found.added <= 6


def test_a_relay_gets_pairs_and_an_idle_node_nothing():
    relays, held = np.array([True, False, True]), np.array([1.0, 1.0, 0.0])
    assert allot(np.array([2, 2, 2]), relays, held, 2).tolist() == [4, 2, 2]
    assert allot(np.array([2, 2, 2]), relays, held, 5000).tolist() == [1024, 1024, 2]


def test_the_command_writes_a_scenario_whose_run_meets_the_wait(tmp_path):
    links = [*line(1), "r1 r2 2", "r2 c 2"]
    scenario = network(links, *SMALL, clients=[(Ask(A, B), 0, 0, None, 500)])
    swapchain.write_scenario(scenario, tmp_path / "lab")
    said = command("buy", tmp_path / "lab", "--wait-ms", 150, "--effort", 0.1, "--out", tmp_path / "bought")
    before, after = swapchain.simulate(scenario), swapchain.simulate(tmp_path / "bought")
    assert after.summary.wait_ms.p99 <= 150 < before.summary.wait_ms.p99 and not after.summary.refused
    assert f"Check   p99 wait {after.summary.wait_ms.p99:.1f} ms" in said
    added = dict(zip(after.nodes["name"], after.nodes["memories"] - 2, strict=True))
    assert re.search(f"Buy {sum(added.values())} memories", said) and added["c"] == added["r2"] == 0


def test_real_processes_give_the_same_trial(monkeypatch):
    trials = Trials(network(line(1), *SMALL, clients=[(Ask(A, B), 4)]), Goal(100, 99), print)
    simulated = trials.check(trials.owned + 2)
    monkeypatch.setattr("swapchain.purchase.trials.simulate", swapchain.run_cluster)
    real = trials.check(trials.owned + 2)
    assert (real.wait_ms, real.requests) == (simulated.wait_ms, simulated.requests) and real.requests > 10
    assert real.held.tolist() == simulated.held.tolist()


def test_a_relay_that_cannot_swap_is_mended():
    scenario = network(
        line(1), "duration_ms=200", "warmup_ms=50", "node.r1.memories=1", clients=[(Ask(A, B), 1)]
    )
    found = swapchain.buy(scenario, wait_ms=150)
    assert found.nodes.rows() == [("r1", "relay", 1, 1, 2)] and found.wait_before_ms == inf
    assert swapchain.buy(found.scenario, wait_ms=150).added == 0


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ((), "it is [0-9.]+ ms, which delays"),
        (("hardware.fade_ms=2",), "not delivered: 2 too_far \\("),
    ],
)
def test_it_says_why_no_purchase_would_do(tmp_path, keys, cause):
    scenario = network(line(2), *SMALL, *keys, clients=[(Ask(A, B), 2)])
    with pytest.raises(
        swapchain.RunFailed, match=f"were tried, no purchase of memories reaches a p99 wait of 5 ms.*{cause}"
    ):
        swapchain.buy(scenario, wait_ms=5, out=tmp_path / "bought")
    assert not (tmp_path / "bought").exists()


def test_only_a_steady_load_is_shortened():
    def short(*keys, start_ms=0):
        scenario = network(line(1), "duration_ms=1e6", *keys, clients=[(Ask(A, B), 0, start_ms, None, 1000)])
        return Trials(scenario, Goal(100, 99), print)._short

    assert short().duration_ms == pytest.approx(10_100)
    assert short(start_ms=5) is short("duration_ms=15000") is None


@pytest.mark.parametrize(
    ("keys", "options", "cause"),
    [
        ({}, {"wait_ms": 0}, "wait_ms: must be above 0"),
        ({}, {"wait_ms": 50, "percentile": 100}, "percentile: must be at least 1 and below 100"),
        ({}, {"wait_ms": 50, "out": __file__}, "is not an empty folder"),
        ({"load.demand": ""}, {"wait_ms": 50}, "has no load"),
        ({"demand.*.*.rate_per_s": 1e-9}, {"wait_ms": 50}, "no request is made"),
    ],
)
def test_bad_input_is_named(keys, options, cause):
    with pytest.raises(swapchain.BadInput, match=cause):
        swapchain.buy("line8", keys, **options)


def test_a_purchase_holds_on_other_seeds():
    keys = *SMALL, "duration_ms=1500", "warmup_ms=200", "seed=50"
    scenario = network(line(1), *keys, clients=[(Ask(A, B), 0, 0, None, 500)])
    bought = swapchain.buy(scenario, wait_ms=110, effort=0.5).scenario
    assert (
        max(swapchain.simulate(bought, {"seed": seed}).summary.wait_ms.p99 for seed in range(100, 110)) <= 110
    )


def test_the_margin_is_that_of_the_whole_scenario():
    """A shortened run of this purchase has its margin, but its queue is near its limit."""
    keys = {"demand.*.*.rate_per_s": 215, "duration_ms": 60000, "warmup_ms": 200}
    keys |= {"hardware.relay_memories": 2, "hardware.endpoint_memories": 4}
    trials = Trials(swapchain.load("line8", keys), Goal(400, 95), lambda _: None)
    assert not trials.holds(np.array([5, 2, 2, 2, 2, 2, 2, 2, 5]))


def test_the_wait_before_is_that_of_the_scenario_as_it_is_written():
    assert Search(Model([4, 4], [8, 8], [12, 12]), 1).run().before.wait_ms == 300


def test_a_trial_sees_a_link_that_opens_during_the_warm_up(tmp_path):
    command("generate", "chain", "--hops", "2", "--out", tmp_path)
    passing = pl.DataFrame({"at_ms": [0, 3000], "a": "west", "b": "r1", "link_success": [0.0, 0.9]})
    keys = {"network.schedule": passing, "demand.*.*.clients": 200, "duration_ms": 8000, "warmup_ms": 4000}
    trials = Trials(swapchain.load(tmp_path, keys), Goal(60, 90), lambda _: None)
    assert trials.attempt(np.full(3, 128)).met
