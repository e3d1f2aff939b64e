"""Links that `network.schedule` changes: what a pass delivers, who waits for it, and what the auditor makes of it."""

from math import pi, sin
from random import Random

import polars as pl
import pytest
from msgspec.structs import replace
from rigs.audit.forging import Run as Folder
from rigs.faults.checkpoints import assert_same, stop_at
from rigs.planning.lines import KEEP, line, purifying

import swapchain
from swapchain.audit.check import audit
from swapchain.checkpoints.folder import Checkpoints
from swapchain.explore.case import Case
from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge
from swapchain.formats.entries import REASONS
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Link, LinkChange, Node
from swapchain.planning.network import Network
from swapchain.planning.passes import Passes
from swapchain.planning.planner import Planner
from swapchain.sim.simulation import resume, simulate

SCHEDULERS = ("auto", "calendar", "greedy")
ONE_PASS = (LinkChange(0, 0), LinkChange(1000, 0.5), LinkChange(1200, 0))


def scheduled(changes, hops=2, scheduler="auto", **options):
    return changing(line([(1, 1)] * hops, protocol={"scheduler": scheduler}, **options), changes)


def changing(scenario, changes):
    return replace(scenario, links=tuple(replace(link, changes=tuple(changes)) for link in scenario.links))


def run(scenario, settings=(), **options):
    result = swapchain.simulate(scenario, settings, **options)
    assert result.summary.exit_status == 0, result.summary.findings
    assert set(result.pairs["status"]) <= {"delivered"}
    return result


def asking(scenario, *arrivals):
    return replace(scenario, demand=(), arrivals=tuple(Arrival(ask, at_ms) for at_ms, ask in arrivals))


@pytest.mark.parametrize(
    ("scheduler", "peak"), [("auto", 0.2), ("auto", 0.9), ("greedy", 0.2), ("greedy", 0.9)]
)
@pytest.mark.parametrize("rows", [10, 400])
def test_a_pass_delivers_the_integral_of_its_rate(scheduler, peak, rows):
    """Each of eight memories tries once a tick."""
    chances = [peak * sin(pi * (row + 0.5) / rows) ** 2 for row in range(rows)]
    changes = [LinkChange(500 + 4000 * row / rows, chance) for row, chance in enumerate(chances)]
    scenario = line(
        [(0.4, 0.4)], memories=4, duration_ms=5000, attempt_ms=1, protocol={"scheduler": scheduler}
    )
    scenario = changing(scenario, [LinkChange(0, 0), *changes, LinkChange(4500, 0)])
    pairs = run(replace(scenario, demand=(Demand(Ask(0, 1, "measure", 200, 5000), 4),))).pairs
    assert len(pairs) == pytest.approx(8 * 4000 * sum(chances) / rows, rel=0.05)


def test_a_link_whose_delay_changes_gives_what_it_would_with_each_delay_held_fixed():
    def pairs(delay, changes=()):
        scenario = line([(delay, delay)], 0.2, memories=4, duration_ms=4000, protocol={"scheduler": "greedy"})
        return len(run(asking(changing(scenario, changes), (0, Ask(0, 1, "measure", 100_000, 4000)))).pairs)

    delays = [3, 2, 1.5, 1.2, 1]
    changes = [
        LinkChange(400 * row, None, None, delay, delay) for row, delay in enumerate(delays + delays[::-1])
    ]
    assert pairs(3, changes) == pytest.approx(sum(map(pairs, delays)) / len(delays), rel=0.05)


@pytest.mark.parametrize("scheduler", SCHEDULERS)
@pytest.mark.parametrize(("src", "dst"), [(0, 2), (2, 0)])
def test_a_request_waits_for_a_pass_only_if_its_deadline_allows(scheduler, src, dst):
    asks = [(at, Ask(src, dst, deadline_ms=allowed)) for at, allowed in ((10, 1050), (20, 900), (1300, 5000))]
    result = run(asking(scheduled(ONE_PASS, 2, scheduler, duration_ms=1500), *asks))
    requests = result.requests.sort("submitted_ms")
    assert requests["outcome"].to_list() == ["delivered", "refused", "refused"]
    assert requests["reason"].to_list()[1:] == ["unreachable", "no_route"]
    assert requests["accepted_ms"][0] < 100 and 1000 < requests["ended_ms"][0] < 1060


@pytest.mark.parametrize(("src", "dst"), [(0, 2), (2, 0)])
def test_a_request_that_only_purification_can_serve_waits_for_a_pass(src, dst):
    changes = [replace(change, link_fidelity=0.95) for change in ONE_PASS]
    result = run(asking(scheduled(changes), (10, Ask(src, dst, min_fidelity=0.91))))
    assert result.requests["outcome"].to_list() == ["delivered"] and result.routes["purifications"].sum()


def test_a_crowd_waits_for_a_pass_that_has_room_for_it():
    asks = [(at, Ask(0, 2, pairs=2, deadline_ms=1200 - at)) for at in range(40)]
    assert set(run(asking(scheduled(ONE_PASS), *asks)).requests["outcome"]) == {"delivered"}


def test_an_orbit_between_two_passes_costs_no_messages():
    def messages(gap_ms):
        changes = [LinkChange(100, 0), LinkChange(100 + gap_ms, 0.1)]
        result = run(asking(scheduled(changes, success=0.1), (0, Ask(0, 2, "measure", 200, 2 * gap_ms))))
        assert result.requests["outcome"].to_list() == ["delivered"]
        return result.folder.facts().messages

    assert messages(5_400_000) < 1.2 * messages(1000)


def refusal(changes, now_ms, allowed_ms, need=KEEP):
    passes = Passes(Planner(Network(swapchain.load(scheduled(changes)))), 0, 2, need, 1)
    reason, retry, note = passes.refusal(1000 * now_ms, 1000 * allowed_ms, 1000 * (now_ms + allowed_ms))
    return REASONS[reason], retry / 1000, note


def test_a_refusal_says_what_is_wrong_now_and_when_the_next_pass_is():
    reason, retry_ms, note = refusal(ONE_PASS, 100, 500)
    assert (reason, retry_ms) == ("unreachable", 900)
    assert note.startswith(
        "no route between n00 and n02 is open; the schedule's next pass begins in 900.00 ms"
    )
    reason, _, note = refusal([LinkChange(50, None, 0.45)], 100, 500, KEEP._replace(min_fidelity=0.96))
    assert reason == "low_fidelity" and note.endswith("and the schedule has no later pass")
    assert refusal([LinkChange(50, None, None, 40, 40)], 100, 500)[0] == "too_far"
    assert refusal([LinkChange(0, 1e-15), LinkChange(1000, 0.5)], 100, 500)[:2] == ("unreachable", 900)


@pytest.mark.parametrize("scheduler", SCHEDULERS)
@pytest.mark.parametrize("settings", [(), ("protocol.route=examples.fewest_hops:route",)])
def test_routes_follow_the_satellite_that_is_in_sight(scheduler, settings):
    first, second = (LinkChange(300, 0),), (LinkChange(0, 0), LinkChange(300, 0.2))
    links = [Link(a, b, 1, 1, 0.9, 0.99, changes=first) for a, b in ((0, 1), (1, 2))]
    links += [Link(a, b, 2, 2, 0.9, 0.99, changes=second) for a, b in ((0, 3), (3, 4), (2, 4))]
    scenario = scheduled((), 2, scheduler)
    nodes = (*scenario.nodes, Node("n03", False, 16), Node("n04", False, 16))
    result = run(replace(scenario, nodes=nodes, links=tuple(links)), settings)
    assert set(result.requests["outcome"]) == {"delivered"}
    assert set(result.pairs.filter(pl.col("loaded_a_ms") < 300)["hops"]) == {2}
    assert set(result.pairs.filter(pl.col("loaded_a_ms") > 350)["hops"]) == {3}


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_no_pair_is_made_while_its_link_is_too_noisy_for_it(scheduler):
    changes = [LinkChange(200, None, 0.8), LinkChange(400, None, 0.95)]
    scenario = scheduled(changes, 1, scheduler, coherence_ms=1e18, memories=2)
    demand = (Demand(Ask(0, 1, "measure", 20, min_fidelity=0.9), 2),)
    pairs = run(replace(scenario, demand=demand), ["protocol.purify=never"]).pairs
    assert set(pairs["fidelity"].round(6)) == {0.99, 0.95}
    assert not len(pairs.filter(pl.col("loaded_a_ms").is_between(200, 400)))


def test_the_measured_bits_err_as_often_as_the_row_of_their_time_says():
    scenario = scheduled([LinkChange(300, None, 0.7)], 1, coherence_ms=1e18, memories=4)
    scenario = replace(scenario, links=(replace(scenario.links[0], fidelity=1),))
    pairs = run(replace(scenario, demand=(Demand(Ask(0, 1, "measure", 100), 2),))).pairs
    alike = pairs.filter(pl.col("basis_a") == pl.col("basis_b"), pl.col("basis_a") != "Y").select(
        "loaded_a_ms", wrong=pl.col("bit_a") != pl.col("bit_b")
    )
    assert alike.filter(pl.col("loaded_a_ms") < 299)["wrong"].mean() == 0
    assert alike.filter(pl.col("loaded_a_ms") > 330)["wrong"].mean() == pytest.approx(0.2, abs=0.05)


def test_purification_is_planned_for_each_fidelity():
    scenario = changing(purifying(1, 0.93, 0.94, duration_ms=600), [LinkChange(300, None, 0.88)])
    pairs = run(scenario).pairs
    assert pairs["fidelity"].min() > 0.94 and len(pairs.filter(pl.col("loaded_a_ms") > 400))


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize(
    ("change", "finding"),
    [
        (LinkChange(100, 0, success=0), "while the schedule had closed that link"),
        (LinkChange(100, None, 0.9), "fidelity"),
        (LinkChange(100, None, None, 2, 2), "before its herald could arrive"),
    ],
)
def test_a_run_that_ignores_a_row_fails_its_audit(tmp_path, scheduler, change, finding):
    run(scheduled((), 2, scheduler, duration_ms=200), out=tmp_path / "run")
    folder = Folder(tmp_path / "run")
    folder.set_scenario(links=changing(folder.scenario(), [change]).links)
    assert any(finding in each for lines in audit(folder).findings.values() for each in lines)


def with_drawn_schedule(seed):
    """One of the explorer's cases. Its links are as before once its clients stop asking."""
    (scenario, script), draw = draw_case(seed), Random(seed)

    def changed(link):
        chance, delays = (
            link.optics.link_success if link.optics else link.success,
            (link.delay_ab_ms, link.delay_ba_ms),
        )
        changes = [
            LinkChange(
                scenario.duration_ms * step / 100,
                chance * draw.choice((0, 1, 1, draw.uniform(0.3, 1))),
                max(link.fidelity - draw.choice((0, 0.001, 0.02, 0.2)), 0.5),
                *(round(delay * draw.choice((0.7, 1, 1.01, 1.3, 2)), 3) for delay in delays),
            )
            for step in draw.sample(range(99), draw.choice((0, 1, 6)))
        ]
        changes.append(LinkChange(scenario.duration_ms, chance, link.fidelity, *delays))
        return link if link.modelled else replace(link, changes=tuple(changes))

    return Case(swapchain.load(replace(scenario, links=tuple(map(changed, scenario.links)))), script)


@pytest.mark.parametrize("seed", range(20))
def test_every_promise_holds_under_faults_while_links_change(seed):
    assert not judge(with_drawn_schedule(seed), cpu_s=600).failures


@pytest.mark.parametrize("seed", range(4))
def test_a_checkpoint_changes_nothing(tmp_path, seed):
    scenario = with_drawn_schedule(seed).scenario
    simulate(scenario, tmp_path / "whole")
    folder = simulate(scenario, tmp_path / "parts", stop_at(500 * scenario.duration_ms), None)
    assert Checkpoints(folder).kept() > 0
    resume(folder)
    assert_same(tmp_path / "whole", tmp_path / "parts")
