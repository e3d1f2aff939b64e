"""A switch pools its circuits where that gives more pairs, and nowhere else."""

from collections import Counter
from itertools import combinations
from math import comb

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, C, D, audited, network
from rigs.faults.switches import SLOTTED

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED
from swapchain.formats.scenario_model import Ask
from swapchain.planning.circuits.pooling import pools_in_a_crowd
from swapchain.planning.network import Network
from swapchain.policies import fair_switch
from swapchain.policies.actions import Wait
from swapchain.policies.switch_view import Claim, Demand, SwitchView
from swapchain.policies.view import Segment

OWN_SWITCH = "protocol.switch=swapchain.policies.fair_switch:switch"


def switch(sites, success, delay, *settings, pairs_of_sites=None, memories=1, kind="measure", pairs=100):
    """Ticks are 1 ms apart. By default each link has one memory a side, and every two sites always want pairs."""
    hardware = (
        f"link_success={success}", "swap_success=1", "fade_ms=1e5", f"endpoint_memories={memories}",
        f"relay_memories={sites * memories}",
    )  # fmt: skip
    asking = combinations(range(sites), 2) if pairs_of_sites is None else pairs_of_sites
    return network(
        [f"r {site} {delay}" for site in "abcdefgh"[:sites]], *SLOTTED, *(f"hardware.{each}" for each in hardware),
        "duration_ms=3000", "warmup_ms=100", *settings,
        clients=[(Ask(a, b, kind, pairs=pairs, deadline_ms=1e7), 2) for a, b in asking],
    )  # fmt: skip


def joining_any_two(sites, success):
    """Pairs a slot, from the Markov chain of whether a half is left waiting."""

    def made(trying):
        return np.array(
            [comb(trying, n) * success**n * (1 - success) ** (trying - n) for n in range(trying + 1)]
        )

    starts, ends = made(sites)[1::2].sum(), made(sites - 1)[1::2].sum()
    return (sites - starts / (starts + ends)) * success / 2


def two_links(success):
    return success * (2 - success) / (3 - 2 * success)


@pytest.mark.parametrize(("sites", "success"), [(5, 0.39), (5, 0.4), (5, 0.9), (3, 0.6), (6, 0.75)])
def test_a_crowded_switch_joins_any_two_halves_from_its_start(sites, success, tmp_path):
    rate = audited(switch(sites, success, 0.1), tmp_path).summary.pairs_per_sim_s
    assert rate == pytest.approx(1000 * joining_any_two(sites, success), rel=0.06)


@pytest.mark.parametrize("pairs_of_sites", [[(A, B)], [(A, B), (C, D)]])
def test_sites_that_share_no_link_wait_for_no_claims(pairs_of_sites, tmp_path):
    settings = "duration_ms=12000", f"hardware.relay_memories={2 * len(pairs_of_sites)}"
    run = audited(switch(4, 0.3, 1, *settings, pairs_of_sites=pairs_of_sites), tmp_path)
    assert not len(run.records("r", records.CLAIM))
    assert run.summary.pairs_per_sim_s == pytest.approx(1000 * len(pairs_of_sites) * two_links(0.3), rel=0.06)


def test_a_crowd_keeps_its_own_tries_where_each_claim_would_cost_a_tick(tmp_path):
    default, pooled = (
        audited(switch(3, 0.95, 1, "duration_ms=600", *own, memories=4), tmp_path)
        for own in ([], [OWN_SWITCH])
    )
    assert not len(default.records("r", records.CLAIM))
    assert default.summary.pairs_per_sim_s > 1.5 * pooled.summary.pairs_per_sim_s


@pytest.mark.parametrize(("idle", "waits"), [(500, False), (7000, True), (8500, False), (15_000, True)])
def test_two_sites_that_have_long_gone_without_keep_a_half_for_a_part_of_the_time(idle, waits):
    def demand(key, links, idle):
        return Demand(key, links, links, 1, 1, 1.0, 1.0, 0, idle, 1000)

    half = Segment(0, 0, 0, 1, 0, 0, 1.0)
    demands = [demand(0, ("near", "far"), 10), demand(1, ("far", "further"), idle)]
    (action,) = fair_switch.switch(SwitchView({"near": [half], "far": [half], "further": []}, demands))
    assert isinstance(action, Wait if waits else Claim)


def test_two_far_sites_get_pairs_beside_a_near_one(tmp_path):
    scenario = switch(3, 0.01, 1, "duration_ms=20000", memories=4, pairs=1)
    near, *far = scenario.links
    pairs = audited(replace(scenario, links=(replace(near, success=0.7), *far)), tmp_path).tables.pairs
    counts = Counter(tuple(sorted(ends)) for ends in pairs["ends"][~pairs["void"]].tolist())
    assert counts[B, C] > 0.3 * max(counts[A, B], counts[A, C]) > 0


def test_a_switch_pools_only_while_its_crowd_lasts(tmp_path):
    scenario = switch(4, 0.3, 1, "duration_ms=12000")
    first, *others = scenario.demand
    others = [replace(row, ask=replace(row.ask, pairs=5), start_ms=2000, stop_ms=4000) for row in others]
    claims = audited(replace(scenario, demand=(first, *others)), tmp_path).records("r", records.CLAIM)["time"]
    assert 2.0e6 < claims.min() < 2.1e6
    assert 4e6 < claims.max() < 8e6


@pytest.mark.parametrize("pairs", [100, 1000])
def test_a_claim_frees_the_relays_memories_for_the_tick_of_its_instant(tmp_path, pairs):
    """The sites have memories to spare while they wait for the claims."""
    scenario = switch(2, 0.8, 1, OWN_SWITCH, "hardware.endpoint_memories=4", pairs=pairs)
    assert audited(scenario, tmp_path).summary.pairs_per_sim_s == pytest.approx(
        1000 * two_links(0.8), rel=0.06
    )


def test_pairs_of_sites_whose_links_keep_in_step_do_not_make_the_others_take_turns(tmp_path):
    """Each site's memory is away for six delays: a herald, a claim, a lease and a confirm."""
    scenario = switch(4, 0.95, 1, "hardware.fade_ms=50", "duration_ms=8000", kind="keep")
    assert audited(scenario, tmp_path).summary.pairs_per_sim_s > 0.9 * 2 * 1000 / 6


@pytest.mark.parametrize(("clients", "by_circuit"), [(1, False), (100, True)])
def test_timetables_give_way_to_pooled_circuits_only_if_the_clients_would_fill_the_switch(
    clients, by_circuit
):
    links, asks = [f"r {site} 1" for site in "abcdef"], [Ask(a, b) for a, b in combinations(range(6), 2)]
    scenario = network(links, "hardware.disk_ms=10", clients=[(ask, clients) for ask in asks])
    assert pools_in_a_crowd(Network(scenario), (A, len(links), B), CONFIRMED) == by_circuit
