"""A `keep` pair is `leased` only if the scenario says so, or if no confirmed plan meets its request."""

import numpy as np
import pytest
from rigs.faults.rig import SURE, A, B, audited, line, network

from swapchain.formats.entries import GRADES
from swapchain.formats.scenario_model import Ask
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner

SCHEDULERS = ["calendar", "greedy"]
CUTS = [f'at_ms = {100 + 157 * i}, do = "cut", links = [["r1", "b"]], for_ms = 70' for i in range(12)]


def cut_often(folder, *settings):
    """Returns the summary, and how many pairs one end opened whose commit never reached the other."""
    settings = ("duration_ms=2100", *settings)
    run = audited(
        network(["a r1 1 2", "r1 b 6 1"], *settings, clients=[(Ask(A, B), 16)], faults=CUTS), folder
    )
    assert run.summary.pairs_delivered > 100
    pairs = run.tables.pairs
    return run.summary, int(np.count_nonzero(pairs["one_sided"] & (pairs["grade"] == GRADES.index("leased"))))


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_cuts_never_let_an_end_use_a_pair_whose_result_the_other_lacks(tmp_path, scheduler):
    summary, unheard = cut_often(tmp_path, f"protocol.scheduler={scheduler}")
    assert (unheard, summary.pairs_leased, summary.uses_before_result) == (0, 0, 0)


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_the_summary_counts_such_uses_of_leased_pairs(tmp_path, scheduler):
    summary, unheard = cut_often(tmp_path, f"protocol.scheduler={scheduler}", "protocol.commit=leased")
    assert summary.uses_before_result > summary.uses_without_result == unheard > 0


@pytest.mark.parametrize("scheduler", ["auto", *SCHEDULERS])
@pytest.mark.parametrize("link_success", [0.05, 0.5])
def test_the_planner_takes_any_confirmed_plan_however_dear(scheduler, link_success):
    grades = []
    for fade_ms in range(10, 34, 2):
        settings = (f"protocol.scheduler={scheduler}", f"hardware.link_success={link_success}")
        planner = Planner(Network(network(line(3, 2), *settings, f"hardware.fade_ms={fade_ms}")))
        offer, insisted = (planner.offer(A, B, Need(False, 1000, confirmed)) for confirmed in (False, True))
        if offer.serves():
            grades.append(GRADES[offer.grade()])
            assert (grades[-1] == "confirmed") == insisted.serves(), fade_ms
    assert {"leased", "confirmed"} == set(grades)


@pytest.mark.parametrize("ends", [(A, B), (B, A)])
@pytest.mark.parametrize(
    ("deadline_ms", "grade"), [(31, "leased"), (32, "confirmed"), (38, "confirmed"), (50, "confirmed")]
)
def test_a_deadline_that_leaves_no_time_for_a_confirm_gets_a_leased_pair(tmp_path, ends, deadline_ms, grade):
    clients = [(Ask(*ends, deadline_ms=deadline_ms), 1)]
    summary = audited(network(line(1, 5), *SURE, "duration_ms=200", clients=clients), tmp_path).summary
    assert not summary.refused and getattr(summary, f"pairs_{grade}") == summary.pairs_delivered > 0


def test_sites_with_no_route_are_refused_for_that(tmp_path):
    summary = audited(network(["a r1 1", "b r2 1"], requests=[(Ask(A, B), 0)]), tmp_path).summary
    assert summary.reasons == {"no_route": 1}
