"""Only entangled pairs are delivered, and a cleaner pair is worth more."""

from itertools import product
from math import exp

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, MEASURE, ORDERS, line, offer, run

import swapchain
from swapchain.formats.entries import CONFIRMED, LOW_FIDELITY
from swapchain.formats.scenario_model import Ask, Demand, Fault, Link, Node, Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.timetables.stays import planned_storage
from swapchain.scenario.load import load_scenario, with_overrides


def two_routes(short_links):
    """Two links of this fidelity, or three of 0.99."""
    nodes = tuple(Node(name, name in "AB", 32 if name in "AB" else 16) for name in "ABxyz")
    short = [Link(a, b, 1, 1, 0.9, short_links) for a, b in ((0, 2), (1, 2))]
    clean = [Link(a, b, 1, 1, 0.9, 0.99) for a, b in ((0, 3), (3, 4), (1, 4))]
    return Scenario(nodes, (*short, *clean), duration_ms=500, demand=(Demand(Ask(0, 1), 2),))


@pytest.mark.parametrize(("short_links", "least"), [(0.6, 0.5), (0.6, 0), (0.8, 0.5)])
def test_an_idle_clean_route_is_taken_over_a_short_noisy_one(short_links, least, tmp_path):
    pairs = run(with_overrides(two_routes(short_links), [f"load.min_fidelity={least}"]), tmp_path).pairs
    assert len(pairs) > 20
    assert pairs["fidelity"] == pytest.approx(0.96, abs=0.005)


def test_a_short_route_that_is_nearly_as_clean_still_wins():
    assert Planner(Network(two_routes(0.97))).offer(0, 1, KEEP).plans[0].table.nodes == (0, 2, 1)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_line8_with_poor_links_and_memories_delivers_only_entangled_pairs(scheduler, tmp_path):
    poor = ["hardware.link_success=0.02", "hardware.coherence_ms=100", f"protocol.scheduler={scheduler}"]
    short = ["duration_ms=6000", "warmup_ms=0", "load.deadline_ms=2000"]
    pairs = run(load_scenario("line8", poor + short), tmp_path).pairs
    assert len(pairs) > 0
    assert min(pairs["fidelity"].min(), pairs["claimed"].min()) > 0.5


def test_a_pair_that_is_not_entangled_is_refused_unless_the_request_asks_for_less():
    scenario = line([(1, 1)] * 4, coherence_ms=10)
    assert offer(scenario).reason == LOW_FIDELITY
    assert 0.25 < offer(scenario, KEEP._replace(min_fidelity=0)).plans[0].fidelity < 0.5


def test_the_minimum_itself_is_not_enough():
    lasting = line([(1, 1)], coherence_ms=1e18)
    for fidelity, served in ((0.5, False), (0.500001, True)):
        assert bool(offer(replace(lasting, links=(Link(0, 1, 1, 1, 0.9, fidelity),))).plans) == served


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("order", ["auto", "nested"])
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_no_delay_takes_a_pair_below_its_minimum(kind, order, scheduler, tmp_path):
    """Heralds, swaps and commits come late, though not so late that a half fades or a link seems dead."""
    protocol = {"order": order, "scheduler": scheduler}
    scenario = line([(2, 2)] * 4, 0.9, 16, 8, kind, 3000, protocol, coherence_ms=100, fade_ms=500)
    cleanest = offer(scenario, (KEEP if kind == "keep" else MEASURE)._replace(min_fidelity=0.99)).nearest
    least = round(cleanest.fidelity - 0.06, 3)
    every_link = tuple((node, node + 1) for node in range(4))
    slow = [Fault(200 * n, "slow", links=every_link, for_ms=100, by_ms=0.5 * n) for n in range(1, 15)]
    scenario = with_overrides(replace(scenario, faults=tuple(slow)), [f"load.min_fidelity={least}"])
    pairs = np.concatenate([run(replace(scenario, seed=seed), tmp_path / str(seed)).pairs for seed in (1, 2)])
    delivered = pairs[pairs["position"] >= 0]
    assert len(delivered) > 75  # the slowest case gives 36 to 62 for each seed
    assert min(delivered["fidelity"].min(), delivered["claimed"].min()) > least


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("need", [KEEP, MEASURE])
def test_what_the_nodes_may_store_adds_up_to_the_minimum(order, need):
    scenario = line([(2, 1), (1, 3), (1, 1)], [0.05, 0.3, 0.1], protocol={"order": order}, coherence_ms=80)
    table, werner = offer(scenario, need).plans[0].table, ((4 * 0.99 - 1) / 3) ** 3
    stored = [planned_storage(table, place) + table.leeway for place in range(4)]
    if need is KEEP:
        stored[0], stored[3] = table.expires - table.loads[0], table.expires - table.loads[2]
    assert 0.5 < (1 + 3 * werner * exp(-sum(stored) / 80_000)) / 4 < 0.5001


def utility_per_cost(scenario, need):
    """Of the best plan, by the planner's own measure of cost."""
    planner = Planner(Network(scenario))
    plans = planner.offer(0, len(scenario.links), need).plans
    if not plans:
        return 0.0
    timing = planner.timetables.search_for(plans[0].table.nodes, plans[0].requirements).best()
    return 1 / timing.price


@pytest.mark.parametrize("order", ["auto", "nested"])
@pytest.mark.parametrize(("need", "commit"), [(KEEP, "leased"), (KEEP, "confirmed"), (MEASURE, "auto")])
@pytest.mark.parametrize("success", [0.02, 0.1, 0.5, 0.9])
def test_a_better_memory_never_gives_a_worse_plan(success, need, commit, order):
    """The search is not exhaustive, and the calendar's unit grows with the fade, hence the tolerance."""
    fades, coherences = (10, 14, 20, 30, 50, 500, 5000), (20, 40, 70, 100, 300, 1000, 1e9)
    protocol = {"order": order, "commit": commit, "scheduler": "calendar"}
    value = {
        (fade, coherence): utility_per_cost(
            line([(1, 1)] * 5, success, protocol=protocol, fade_ms=fade, coherence_ms=coherence), need
        )
        for fade, coherence in product(fades, coherences)
    }
    assert value[fades[-1], coherences[-1]] > 0
    for worse, better in product(value, value):
        if worse[0] <= better[0] and worse[1] <= better[1]:
            assert value[better] >= 0.9 * value[worse], (worse, better)


@pytest.mark.xfail(reason="a confirmed plan is taken as soon as one fits, however dear it is", strict=True)
@pytest.mark.parametrize("order", ["auto", "nested"])
@pytest.mark.parametrize("success", [0.02, 0.1, 0.9])
def test_a_better_memory_gives_no_worse_plan_where_it_lets_pairs_be_confirmed(success, order):
    def value(fade_ms):
        scenario = line([(1, 1)] * 5, success, protocol={"order": order}, fade_ms=fade_ms, coherence_ms=40)
        confirmed = offer(scenario).plans[0].table.grade == CONFIRMED
        return (1.6 if confirmed else 1.0) * utility_per_cost(scenario, KEEP)  # a confirm is worth something

    assert value(14) >= 0.9 * value(10)


@pytest.mark.parametrize("success", [0.1, 0.9])
@pytest.mark.parametrize(("fade_ms", "confirmed"), [(10, False), (14, True)])
def test_plan_has_the_rate_on_both_sides_of_the_step_to_confirmed_pairs(
    fade_ms, confirmed, success, tmp_path
):
    scenario = line([(1, 1)] * 5, success, duration_ms=3000, fade_ms=fade_ms, coherence_ms=40)
    scenario = replace(scenario, demand=(Demand(Ask(0, 5, pairs=60_000), 1),))
    summary, planned = run(scenario, tmp_path).summary, swapchain.plan(scenario).between("n00", "n05")
    assert (summary.pairs_confirmed > 0, summary.pairs_leased > 0) == (confirmed, not confirmed)
    assert planned.pairs_per_s == pytest.approx(summary.pairs_per_sim_s, rel=0.2)


def test_a_later_fade_does_not_make_the_delivered_pairs_worse(tmp_path):
    found = []
    for fade in (50, 5000):
        scenario = line([(1, 1)] * 4, 0.02, duration_ms=3000, fade_ms=fade, coherence_ms=100)
        found.append(run(scenario, tmp_path / str(fade)).pairs["fidelity"])
    assert len(found[1]) > 0.8 * len(found[0])
    assert found[1].mean() > found[0].mean() - 0.02 > 0.6


def test_a_confirm_is_kept_even_where_it_takes_the_links_tries():
    grades = [offer(line([(1, 1)] * 8, 0.02, coherence_ms=ms)).plans[0].table.grade for ms in (70, 1000)]
    assert grades == [CONFIRMED, CONFIRMED]
