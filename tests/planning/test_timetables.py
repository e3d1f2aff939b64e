"""Swap orders and tries: against closed forms, against brute force, and against what a run then does."""

from itertools import product
from math import prod
from random import Random

import numpy as np
import pytest
from rigs.planning.lines import KEEP, MEASURE, ORDERS, line, offer, run

from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED, LEASED, TOO_FAR
from swapchain.formats.folder import RunFolder
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.timetables.stays import most_tries
from swapchain.planning.tries import MOST_TRIES, Hop

SURE = {"success": 1.0, "clock_error_ms": 0, "fade_ms": 1000}
UNEVEN = [(2, 7), (6, 1), (1, 1), (4, 3), (1.5, 5)]


def needed_ms(delays, order, commit="leased"):
    protocol = {"order": order, "commit": commit}
    return offer(line(delays, protocol=protocol, **SURE), Need(False, 0)).plans[0].needed // 1000


def least_ms(delays, order):
    """What the planner finds when memories are too short-lived for any timetable."""
    scenario = line(delays, protocol={"order": order}, **(SURE | {"fade_ms": 1.5}))
    return offer(scenario, Need(False, 0)).nearest.needed // 1000


@pytest.mark.parametrize(
    ("order", "commit", "delays"),
    [
        ("auto", "leased", 8),
        ("parallel", "leased", 8),
        ("nested", "leased", 8),
        ("sequential", "leased", 15),
        ("auto", "confirmed", 16),
    ],
)
def test_an_end_of_eight_even_hops_holds_its_half_for_so_many_delays(order, commit, delays):
    assert needed_ms([(3, 3)] * 8, order, commit) == 3 * delays


@pytest.mark.parametrize("seed", range(20))
def test_auto_needs_only_a_crossing_and_no_order_needs_less(seed):
    rng = Random(seed)
    delays = [(rng.randint(1, 20), rng.randint(1, 20)) for _ in range(rng.randint(1, 12))]
    out, back = map(sum, zip(*delays, strict=True))
    outer_round_trips = [sum(delays[0]), sum(delays[-1])] if len(delays) > 1 else []
    assert least_ms(delays, "auto") == max(out, back, *outer_round_trips)
    assert all(least_ms(delays, "auto") <= least_ms(delays, order) for order in ORDERS)


@pytest.mark.parametrize("order", ["auto", "parallel", "sequential"])
def test_an_order_does_as_well_from_either_end(order):
    planner = Planner(Network(line(UNEVEN, protocol={"order": order}, **SURE)))
    there, back = planner.offer(0, 5, KEEP).plans[0], planner.offer(5, 0, KEEP).plans[0]
    assert there.cost == pytest.approx(back.cost)


def test_nested_relays_wait_to_hear_and_links_load_just_in_time():
    table = offer(line([(1, 2)] * 4, protocol={"order": "nested"}, **SURE)).plans[0].table
    assert table.wait_to_swap
    assert table.ready[1] + 1000 == table.ready[2] == table.ready[3] + 2000
    assert [table.ready[1] - table.loads[0], table.ready[1] - table.loads[1]] == [1000, 2000]


def test_a_tilt_lets_a_lopsided_route_be_confirmed():
    plan = offer(line([(9, 1)] * 4, success=1.0, clock_error_ms=0, fade_ms=50)).plans[0]
    assert plan.table.grade == CONFIRMED
    assert plan.needed == 47_001  # the first link's round trip, a confirm and the hold


def test_a_refusal_names_the_time_needed_and_available():
    scenario = line([(11, 3)] * 4, protocol={"commit": "confirmed"})
    refused = offer(scenario)
    assert refused.reason == TOO_FAR
    assert f"{refused.nearest.needed / 1000:.1f} ms, and 49.0 ms are available" in refused.note
    assert offer(scenario, MEASURE).plans
    assert offer(line([(11, 3)] * 4)).plans[0].table.grade == LEASED


@pytest.mark.parametrize("order", ORDERS)
def test_tries_come_near_the_best_of_all_choices(order):
    excess = []
    for seed in range(12):
        rng = Random(seed)
        delays = [(rng.uniform(3, 7), rng.uniform(3, 7)) for _ in range(3)]
        chances = [rng.choice([0.05, 0.05, 0.3, 0.9]) for _ in delays]
        planner = Planner(Network(line(delays, chances, 4, protocol={"order": order, "commit": "leased"})))
        plan = planner.offer(0, 3, rng.choice([KEEP, MEASURE])).plans[0]
        search = planner.timetables.search_for(plan.table.nodes, plan.requirements)
        choices = [
            [Hop(planner.network, span, rounds, width) for rounds in range(1, 11) for width in (1, 2)]
            for span in search.spans
        ]
        timings = (search.time(list(hops)) for hops in product(*choices))
        excess.append(search.best().price / min(timing.price for timing in timings if timing.fits))
    assert max(excess) < 1.15
    assert sum(excess) / len(excess) < 1.02


def test_tries_can_be_numbered_however_poor_the_link():
    plan = offer(line([(0.001, 0.001)] * 2, 1e-7, 64, fade_ms=10_000, clock_error_ms=0), MEASURE).plans[0]
    assert all(MOST_TRIES // 2 < tries.rounds * tries.width <= MOST_TRIES for tries in plan.table.tries)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_a_lone_client_gets_the_planned_chance_and_fidelity(order, kind, tmp_path):
    protocol = {"order": order, "scheduler": "calendar"}
    scenario = line(UNEVEN[:4], [0.1, 0.3, 0.05, 0.5], 4, 1, kind, 30_000, protocol, swap_success=0.9)
    plan = offer(scenario, KEEP if kind == "keep" else MEASURE).plans[0]
    assert plan.chance == pytest.approx(
        0.9**3
        * prod(
            1 - (1 - link.success) ** most_tries(t)
            for link, t in zip(scenario.links, plan.table.tries, strict=True)
        )
    )
    tables = run(scenario, tmp_path)
    chains, pairs = chains_started(tmp_path), tables.summary.pairs_delivered
    assert abs(pairs - chains * plan.chance) < 4 * (chains * plan.chance * (1 - plan.chance)) ** 0.5
    assert tables.summary.pairs_one_sided == 0
    assert tables.pairs["fidelity"].min() >= plan.fidelity - 1e-3


def chains_started(folder):
    run_folder = RunFolder(folder)
    rows = np.concatenate([np.fromfile(run_folder.trace(node), RECORD) for node in range(5)])
    return len(np.unique(rows["id"][rows["kind"] == records.LOAD]))
