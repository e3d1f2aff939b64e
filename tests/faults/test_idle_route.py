"""A route is idle again a moment after its last request has expired."""

import pytest
from rigs.faults.rig import SURE, A, B, audited, line, network

from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge
from swapchain.formats.entries import Request
from swapchain.formats.scenario_model import Ask
from swapchain.planning.booking.calendar import MemoryDemand
from swapchain.planning.booking.route import Route
from swapchain.planning.network import Network
from swapchain.protocol.scheduling.admission import Admission
from swapchain.protocol.scheduling.applicant import applicant_of


def after_expiries(tmp_path, scheduler, delay, pairs=2000, *more, fresh=False):
    """The summaries of runs in which a small request follows eight hopeless ones at once, or comes alone."""
    settings = "duration_ms=3000", f"protocol.scheduler={scheduler}", "hardware.swap_success=0.7", *more
    hopeless = [(Ask(B, A, "measure", pairs=pairs, deadline_ms=100), 115 * n) for n in range(8)]
    requests = audited(network(line(1, delay), *settings, requests=hopeless), tmp_path).tables.requests
    last_end = (requests["submitted"] + requests["wait"]).max() / 1000
    for after in (0.1, 1, 2):
        small = Ask(B, A, "measure", pairs=20, deadline_ms=100), last_end + after
        rows = [small] if fresh else [*hopeless, small]
        yield audited(network(line(1, delay), *settings, requests=rows), tmp_path).summary


@pytest.mark.parametrize("scheduler", ["greedy", "calendar"])
@pytest.mark.parametrize("delay", [1, 3])
@pytest.mark.parametrize("pairs", [200, 2000])
def test_a_request_that_follows_an_expiry_at_once_is_not_refused(tmp_path, scheduler, delay, pairs):
    """The first check of the route may still find the expired request's circuit there."""
    for summary in after_expiries(tmp_path, scheduler, delay, pairs):
        assert (summary.accepted, summary.refused) == (9, 0)


@pytest.mark.parametrize(("scheduler", "delay"), [("greedy", 1), ("greedy", 3), ("calendar", 1)])
def test_a_request_that_follows_an_expiry_at_once_is_delivered(tmp_path, scheduler, delay):
    for summary in after_expiries(tmp_path, scheduler, delay):
        assert (summary.expired, summary.refused, summary.delivered) == (8, 0, 1)


def test_where_swaps_fail_a_route_is_as_good_after_expiries_as_a_fresh_one(tmp_path):
    """Chance decides each run here, so 24 of each kind are counted."""

    def delivered(fresh):
        runs = (after_expiries(tmp_path, "calendar", 3, 2000, f"seed={n}", fresh=fresh) for n in range(1, 9))
        return sum(summary.delivered for summaries in runs for summary in summaries)

    assert delivered(fresh=False) >= delivered(fresh=True) - 2 > 0


EARLIER = {
    "endless": [(Ask(B, A, "measure", pairs=2000, deadline_ms=100), 115 * n) for n in range(8)],
    "large": [(Ask(B, A, "measure", pairs=1000), 0)],
    "many": [(Ask(B, A, "measure", pairs=5), 0)] * 200,
    "just too large": [(Ask(B, A, "measure", pairs=200, deadline_ms=100), 0)],
}
_CHECKS = pytest.mark.xfail(
    reason="only a check, which takes a round trip, shows that no crowd was to blame",
    strict=True,
    raises=AssertionError,
)


@pytest.mark.parametrize(
    "earlier", ["endless", "large", "many", pytest.param("just too large", marks=_CHECKS)]
)
def test_a_route_that_a_site_filled_itself_at_once_meets_a_tight_deadline(tmp_path, earlier):
    """No try fails here, so chance decides nothing. On a fresh route the request has some 8 ms to spare."""

    def requests(rows):
        settings = "duration_ms=3000", "protocol.scheduler=calendar", *SURE[:2]
        return audited(network(line(1, 3), *settings, requests=rows), tmp_path).tables.requests

    last_end = requests(EARLIER[earlier])["ended"].max() / 1000
    for after in (0.1, 1, 2):
        small = Ask(B, A, "measure", pairs=20, deadline_ms=42), last_end + after
        rows = requests([*EARLIER[earlier], small])
        assert rows["pairs"][rows["submitted"].argmax()] == 20


def test_a_check_that_meets_a_broken_link_where_it_turns_harms_nobody():
    """The check is the only message that passes through a site, which took its path for its own and raised."""
    assert judge(draw_case(9100646)).failures == ()


def test_a_site_whose_clock_starts_below_zero_takes_its_first_request_at_once():
    """It held that request back until its clock read zero, and refused the others for waiting behind it."""
    route = Route(Network(network(line(1))), (A, 2, B), MemoryDemand(1000, []), 10_000)
    route.pair_time = 100_000.0
    request = Request(0, "", 1, False, 2, 162_000, 1000, False, 0.5)
    applicant = applicant_of(B, request)
    applicant.apply(-50, route, 10, -50)
    assert Admission(50_000).admits_new(-50, applicant)
