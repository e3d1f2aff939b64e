"""A request is refused for good only if no plan could serve it."""

import re
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace
from rigs.faults.rig import audited, line
from rigs.planning.drawn_networks import (
    IMPROVEMENTS,
    answer,
    asking,
    drawn,
    least_deadline,
    most_fidelity,
    with_a_later_fade,
    with_a_longer_coherence,
    with_better_links,
    with_more_memories,
    with_some_later_fades,
)
from rigs.planning.refusals import asked, changed, repeated

from swapchain import Run
from swapchain.formats.entries import LOW_FIDELITY
from swapchain.formats.scenario_model import Channel
from swapchain.networks.shapes import generate
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.settings import load


def route(scenario):
    offer = answer(scenario)
    assert offer.serves(), offer.note
    return [scenario.nodes[node].name for node in offer.nodes()]


@pytest.mark.parametrize("first", range(0, 120, 10))
def test_no_improvement_turns_a_served_request_into_a_refused_one(first):
    served = {seed: each for seed in range(first, first + 10) if answer(each := drawn(seed)).serves()}
    assert len(served) >= 5
    for seed, scenario in served.items():
        for improve in IMPROVEMENTS:
            offer = answer(improve(scenario, Random(seed)))
            assert offer.serves(), (seed, improve.__name__, offer.note)


@pytest.mark.parametrize("first", range(300, 360, 10))
def test_no_improvement_refuses_the_shortest_deadline_that_was_accepted(first):
    for seed in range(first, first + 10):
        scenario = replace(asking(drawn(seed), min_fidelity=0.5), channel=Channel(jitter_ms=seed % 3 / 2))
        if least := least_deadline(scenario):
            scenario = asking(scenario, deadline_ms=least)
            assert answer(scenario).serves(), seed
            for improve in IMPROVEMENTS:
                offer = answer(improve(scenario, Random(seed)))
                assert offer.serves(), (seed, improve.__name__, offer.note)


def mesh(size):
    """Relays beside the routes that matter, among which there are too many ways to try them all."""
    rows = [[f"rx{i}{j}" for j in range(size)] for i in range(size)]
    links = [f"{a} {b} 0.1" for row in (*rows, *zip(*rows, strict=True)) for a, b in pairwise(row)]
    return [*links, "a rx00 0.1", "rx00 rweak 8"] if size else []


@pytest.mark.parametrize("size", [0, 6])
def test_a_short_lived_relay_on_the_quickest_way_hides_no_route(tmp_path, size):
    slow = [f"{a} {b} 9" for a, b in pairwise(["a", "r1", "r2", "r3", "r4", "b"])]
    links = [*slow, "a rc 1 25", "rc b 1 25", "a rweak 8", "rweak b 8", *mesh(size)]
    scenario = asked(links, "node.rweak.fade_ms=5")
    assert route(scenario) == ["a", "r1", "r2", "r3", "r4", "b"]
    assert audited(scenario, tmp_path).summary.delivered == 1


def test_measured_pairs_take_the_longer_route_that_has_better_links(tmp_path):
    links = ["a rlong 10", "rlong b 10", "a rshort 2", "rshort b 2"]
    scenario = asked(links, "protocol.purify=never", kind="measure", min_fidelity=0.94)
    scenario = changed(scenario, "a", "rshort", fidelity=0.95)
    assert route(scenario) == ["a", "rlong", "b"]
    assert audited(scenario, tmp_path).summary.delivered == 1


@pytest.mark.parametrize("scheduler", ["auto", "calendar", "greedy"])
def test_a_dearer_route_serves_a_deadline_that_the_cheapest_would_miss(tmp_path, scheduler):
    links = ["a rquick 2", "rquick b 2", "a rslow 15", "rslow b 15"]
    scenario = asked(links, f"protocol.scheduler={scheduler}", kind="measure", deadline_ms=45)
    scenario = changed(changed(scenario, "a", "rquick", success=0.05), "rquick", "b", success=0.05)
    assert route(scenario) == ["a", "rquick", "b"]
    arrivals = tuple(replace(scenario.arrivals[0], at_ms=at_ms) for at_ms in range(0, 2000, 100))
    assert audited(replace(scenario, arrivals=arrivals, duration_ms=2000), tmp_path).summary.delivered >= 15


def purified(relays, least, *settings):
    return asked(line(relays, 1), "hardware.link_fidelity=0.95", *settings, min_fidelity=least)


@pytest.mark.parametrize("memories", [16, 128, 1024])
def test_many_memories_purify_too(tmp_path, memories):
    settings = [f"hardware.{role}_memories={memories}" for role in ("relay", "endpoint")]
    scenario = purified(11, 0.8, "hardware.coherence_ms=10000", "hardware.fade_ms=2000", *settings)
    assert audited(scenario, tmp_path).summary.delivered == 1


@pytest.mark.parametrize("fade_ms", [50, 200, 5000])
def test_lasting_memories_purify_with_a_cut_off(tmp_path, fade_ms):
    settings = "hardware.link_success=0.2", f"hardware.fade_ms={fade_ms}", "protocol.commit=leased"
    assert audited(purified(3, 0.955, *settings), tmp_path).summary.delivered == 1


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_later_fade_refuses_no_deadline(tmp_path, scheduler):
    short, long = (
        asked(line(2), f"hardware.fade_ms={fade_ms}", f"protocol.scheduler={scheduler}")
        for fade_ms in (30, 100)
    )
    least = next(ms for ms in range(1, 100) if answer(asking(short, deadline_ms=ms)).serves())
    assert audited(repeated(asking(long, deadline_ms=least)), tmp_path).summary.delivered > 0


def test_jitter_does_not_refuse_a_deadline_that_is_mostly_met(tmp_path):
    scenario = asked(
        line(3, 1), "protocol.scheduler=greedy", "channel.jitter_ms=2", kind="measure", deadline_ms=40
    )
    assert audited(repeated(scenario), tmp_path).summary.delivered >= 15


def test_a_purified_route_does_not_refuse_a_deadline_that_is_mostly_met(tmp_path):
    settings = "hardware.fade_ms=200", "hardware.coherence_ms=10000", "hardware.link_fidelity=0.95"
    scenario = asked(line(3, 2), *settings, kind="measure", min_fidelity=0.9, deadline_ms=36.6)
    assert answer(scenario).purifies()
    assert audited(repeated(scenario), tmp_path).summary.delivered >= 10


def edge(seed):
    scenario = asking(drawn(seed), deadline_ms=60_000)
    return asking(scenario, min_fidelity=most_fidelity(scenario))


@pytest.mark.parametrize("seed", [13, 20, 81, 123, 139, 237])
def test_the_fidelity_that_a_refusal_names_is_delivered(tmp_path, seed):
    assert audited(edge(seed), tmp_path).summary.delivered == 1


def edges(seeds):
    found = {seed: each for seed in seeds if (each := edge(seed)).arrivals[0].ask.min_fidelity}
    assert len(found) >= len(seeds) / 4
    return found


@pytest.mark.parametrize(
    "seeds", [*(range(first, first + 20) for first in range(0, 140, 20)), [223, 235, 237, 295]]
)
def test_a_later_fade_refuses_no_fidelity_that_was_served(seeds):
    for seed, scenario in edges(seeds).items():
        assert answer(scenario).serves(), seed
        for improve in (with_a_later_fade, with_some_later_fades):
            offer = answer(improve(scenario, Random(seed)))
            assert offer.serves(), (seed, improve.__name__, offer.note)


@pytest.mark.parametrize("first", range(40, 140, 20))
def test_other_improvements_take_little_from_the_most_that_was_served_and_claim_no_proof(first):
    for seed, scenario in edges(range(first, first + 20)).items():
        for improve in (with_more_memories, with_better_links, with_a_longer_coherence):
            better = improve(scenario, Random(seed))
            if not (offer := answer(better)).serves():
                assert offer.ruled_out is False, (seed, improve.__name__)
                assert "does not prove" in offer.note, (seed, improve.__name__)
                least = 1 - 1.1 * (1 - scenario.arrivals[0].ask.min_fidelity)
                assert answer(asking(better, min_fidelity=least)).serves(), (seed, improve.__name__)


@pytest.mark.parametrize("purify", ["auto", "never"])
@pytest.mark.parametrize("seeds", [range(20), range(20, 40), [98, 1333]])
def test_no_plan_passes_the_bound_and_no_improvement_lowers_it(seeds, purify):
    checked = 0
    for seed in seeds:
        scenario = asking(drawn(seed), deadline_ms=60_000, min_fidelity=1)
        scenario = replace(scenario, protocol=replace(scenario.protocol, purify=purify))
        if (refusal := answer(scenario)).reason != LOW_FIDELITY:
            continue
        checked += 1
        found = re.findall(r"(?:gives fidelity|could ask for) ([\d.]+\d)", refusal.note)
        assert refusal.ruled_out, seed
        assert max(map(float, found)) <= refusal.fidelity_bound, seed
        for improve in IMPROVEMENTS:
            better = answer(improve(scenario, Random(seed)))
            assert better.fidelity_bound >= refusal.fidelity_bound, (seed, improve.__name__)
    assert checked >= len(seeds) / 2


@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_delivered_pairs_come_close_to_the_bound(tmp_path, kind, scheduler):
    settings = "hardware.link_success=1", "hardware.swap_error=0.01", f"protocol.scheduler={scheduler}"
    scenario = asked(line(3, 1), "protocol.purify=never", *settings, kind=kind, hold_ms=0.001)
    bound = answer(asking(scenario, min_fidelity=1)).fidelity_bound
    best = Run(audited(repeated(scenario), tmp_path).folder.path).pairs["fidelity"].max()
    assert bound - 0.02 < best <= bound


_BOUNDED = pytest.mark.xfail(reason="the search for a scheme is bounded", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    ("seed", "improve"),
    [
        (25, with_a_longer_coherence),
        (98, with_more_memories),
        pytest.param(1333, with_a_later_fade, id="further schemes use up the budget", marks=_BOUNDED),
        pytest.param(129, with_more_memories, id="a rehearsal has other luck", marks=_BOUNDED),
    ],
)
def test_no_improvement_refuses_the_most_that_was_served(seed, improve):
    assert answer(improve(edge(seed), Random(seed))).serves()


def test_lasting_memories_deliver_what_they_were_accepted_for_by_imitating_others(tmp_path):
    scenario = with_a_later_fade(edge(237), Random(237))
    route, own = answer(scenario).circuits[0], Network(scenario).lifetimes
    assert all(
        kept < own[node] for kept, node in zip(route.plan(1).table.lifetimes, route.nodes, strict=True)
    )
    assert audited(scenario, tmp_path).summary.delivered == 1


def test_a_scheme_that_fails_hides_none_that_works(tmp_path):
    """With the longer coherence, the formula favours a scheme for which the relay's memories fade too soon."""
    assert audited(with_a_longer_coherence(edge(26), Random(26)), tmp_path).summary.delivered == 1


def test_refusals_for_fidelity_share_a_bounded_search_and_claim_no_proof():
    """Rehearsing all that might work on this grid takes twelve million events."""
    network = Network(load(generate("grid"), {"hardware.fade_ms": 200}))
    planner, sites = Planner(network), (network.names.index("east4"), network.names.index("west1"))
    terms = [(5000, 0.93), (2000, 0.92), (1000, 0.91), (1000, 0.999)]
    needs = [Need(False, hold, False, least) for hold, least in terms]
    offers = [planner.offer(*sites, need) for need in needs]
    assert sum(outcome.events for outcome in planner.purified._known.values()) < 1_200_000
    assert {offer.reason for offer in offers} == {LOW_FIDELITY}
    assert ["does not prove" in offer.note for offer in offers] == [True, True, True, False]
    assert Planner(network).offer(*sites, needs[2]).note == offers[2].note


def test_a_refusal_names_no_fidelity_above_the_one_that_it_refuses():
    """Where memories differ, a plan allows for the rounding of each node's storage."""
    scenario = asked(["a r 1", "r b 1"], "protocol.purify=never", "hardware.coherence_ms=100")
    nodes = (
        replace(node, hardware=(("coherence_ms", 50 + 20 * i),)) for i, node in enumerate(scenario.nodes)
    )
    scenario = replace(scenario, nodes=tuple(nodes))
    nearest = answer(asking(scenario, min_fidelity=1)).nearest.fidelity
    note = answer(asking(scenario, min_fidelity=nearest - 1e-6)).note
    gives, asks = re.search(r"gives fidelity ([\d.]+), .* more than ([\d.]+)", note).groups()
    assert float(gives) <= float(asks)
