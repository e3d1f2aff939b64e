"""Under overload, what is accepted is delivered, the rest is refused, and clients take turns."""

import re

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, C, D, audited, line, network, one

from swapchain.formats.entries import DELIVERED, EXPIRED, OVERLOADED, Request
from swapchain.formats.scenario_model import Ask
from swapchain.protocol.job import Job
from swapchain.protocol.packed_entry import pack
from swapchain.protocol.scheduling.admission import Admission
from swapchain.protocol.scheduling.flow import Bookings, Flow

SMALL = ("duration_ms=4000", "warmup_ms=1000")


def overloaded(tmp_path, *settings, **load):
    scenario = network(line(1), *SMALL, *settings, **load)
    nodes = tuple(replace(node, memories=4) for node in scenario.nodes)
    return audited(replace(scenario, nodes=nodes), tmp_path)


@pytest.fixture(scope="module")
def capacity(tmp_path_factory):
    """Pairs a second, with a load that is just enough."""
    summary = overloaded(tmp_path_factory.mktemp("capacity"), clients=[(Ask(A, B), 24)]).summary
    assert summary.refused == 0
    return summary.delivered_per_sim_s


def assert_copes(summary, pairs, capacity):
    assert summary.refused > 0 and summary.expired <= 0.05 * summary.accepted
    assert summary.delivered_per_sim_s * pairs >= 0.85 * capacity


@pytest.mark.parametrize(("pairs", "deadline_ms"), [(1, 300), (1, 1500), (10, 1000), (40, 1500)])
def test_ten_times_the_capacity_is_cut_down_to_what_can_be_served(tmp_path, capacity, pairs, deadline_ms):
    ask, gap_ms = Ask(A, B, pairs=pairs, deadline_ms=deadline_ms), 100 * pairs / capacity
    run = overloaded(tmp_path, requests=[(ask, at) for at in np.arange(0, 4000, gap_ms).tolist()])
    assert_copes(run.summary, pairs, capacity)


def test_clients_that_are_refused_get_their_turn_at_both_ends(tmp_path, capacity):
    count = int(capacity)
    clients = [(Ask(A, B, deadline_ms=1000), count), (Ask(B, A, deadline_ms=1000), count)]
    summary = overloaded(tmp_path, "duration_ms=6000", clients=clients).summary
    assert_copes(summary, 1, capacity)
    assert summary.starved_clients == 0


@pytest.mark.parametrize("pairs", [1, 20])
def test_a_burst_on_an_idle_network_is_refused_only_if_it_is_too_large(tmp_path, capacity, pairs):
    ask, fits = Ask(A, B, pairs=pairs, deadline_ms=2000), int(capacity / pairs)  # in half the deadline
    assert overloaded(tmp_path, requests=[(ask, 0)] * fits).summary.delivered == fits
    summary = overloaded(tmp_path, requests=[(ask, 0)] * 10 * fits).summary
    assert summary.delivered >= 1.3 * fits and summary.expired <= 0.05 * summary.accepted


def test_a_very_large_request_does_not_keep_small_ones_out(tmp_path):
    small = [(Ask(A, B, deadline_ms=1000), at) for at in range(500, 2500, 50)]
    run = overloaded(tmp_path, requests=[(Ask(A, B, pairs=60_000, deadline_ms=4000), 0), *small])
    assert np.count_nonzero(run.tables.requests["outcome"] == DELIVERED) == len(small)


def test_requests_that_wait_when_their_site_crashes_are_answered(tmp_path):
    requests = [(Ask(A, B, pairs=20, deadline_ms=2000), 0)] * 100
    fault = 'at_ms=300, do="kill", nodes=["a"], for_ms=20'
    summary = overloaded(tmp_path, requests=requests, faults=[fault]).summary
    assert summary.accepted + summary.refused == 100 and summary.delivered > 0


@pytest.mark.parametrize("asking", [True, False], ids=["asked meanwhile", "left alone meanwhile"])
def test_an_outage_does_not_keep_requests_out_once_it_is_over(tmp_path, capacity, asking):
    ask = Ask(A, B, pairs=100, deadline_ms=3000)
    clients = [(ask, 40)] if asking else [(ask, 40, 0, 2000), (ask, 40, 8500)]
    fault = 'at_ms=2000, do="kill", nodes=["r1"], for_ms=6000'
    summary = overloaded(
        tmp_path, "warmup_ms=10000", "duration_ms=14000", clients=clients, faults=[fault]
    ).summary
    assert summary.expired > 1 and summary.delivered_per_sim_s * 100 >= 0.8 * capacity


def test_both_ends_grow_cautious_whichever_made_the_requests_that_expire():
    cautions = []
    for mine in (True, False):
        admission = Admission(50_000)
        for _ in range(20):
            job = Job(B, pack(Request(0, "", 1, False, 1, 1_000_000, 1000, False, 0.5)).data, mine, 0)
            admission.on_request(0, flow := Flow(job, Bookings()), 0)
            job.outcome = EXPIRED
            admission.on_ended(1_000_000, flow, 600_000)
        cautions.append(admission._caution)
    assert cautions[0] == cautions[1] > 1


def test_a_site_whose_requests_expired_gets_in_while_the_other_ends_are_served(tmp_path):
    """Its pause between trials lasts longer than the patient request may wait."""
    hopeless = [(Ask(A, B, pairs=1000, deadline_ms=2000), 0)]
    patient = [(Ask(A, B, deadline_ms=3000), 3500)]
    scenario = network(
        line(3), "duration_ms=7000", "hardware.swap_success=0.25",
        clients=[(Ask(B, A), 2)], requests=hopeless + patient,
    )  # fmt: skip
    summary = audited(scenario, tmp_path).summary
    assert (summary.expired, summary.refused) == (1, 0)


LINES = {
    "long": (line(7, 1), ()),
    "short and lopsided": (["a r1 1 6", "r1 b 5 1"], ()),
    "poor swaps": (line(2, 1), ("hardware.swap_success=0.5",)),
    "greedy": (line(2, 1), ("protocol.scheduler=greedy",)),
}
on_lines = pytest.mark.parametrize(("links", "settings"), LINES.values(), ids=LINES)


def narrow(links, *settings, **load):
    scenario = network(links, *settings, **load)
    return replace(scenario, nodes=tuple(replace(node, memories=4) for node in scenario.nodes))


def pairs_in(ms, links, settings, tmp_path):
    """That one request gets of an idle line."""
    scenario = narrow(links, *settings, requests=one(pairs=60_000, deadline_ms=ms))
    return int(audited(scenario, tmp_path).tables.requests["pairs"].sum())


@on_lines
def test_an_idle_line_refuses_nobody_after_expiries(tmp_path, links, settings):
    fits = pairs_in(500, links, settings, tmp_path)
    too_large = [(Ask(A, B, pairs=fits * 3 // 2, deadline_ms=500), 700 * n) for n in range(4)]
    later = [(Ask(A, B, pairs=max(fits // 3, 2), deadline_ms=500), 2800 + 700 * n) for n in range(3)]
    summary = audited(
        narrow(links, *settings, "duration_ms=5000", requests=too_large + later), tmp_path
    ).summary
    assert (summary.refused, summary.expired, summary.delivered) == (0, 4, 3)


@pytest.mark.parametrize("loss", [0, 0.05, 0.2])
@pytest.mark.parametrize(("pairs", "expiries"), [(20, 1), (25, 3), (30, 3), (50, 3), (100, 3)])
def test_a_lone_client_that_asks_again_at_once_is_never_refused(tmp_path, pairs, expiries, loss):
    """It finds what its last request has left on the route, and the checks of the route may be lost."""
    poor = "hardware.link_success=0.3", "hardware.swap_success=0.6", "channel.jitter_ms=0.5"
    client = Ask(A, B, pairs=pairs, deadline_ms=100, kind="measure"), 1
    scenario = network(
        ["a r1 1 3", "r1 b 1 5"], *poor, f"channel.loss={loss}", "duration_ms=6000", clients=[client]
    )
    run = audited(scenario, tmp_path)
    assert run.summary.expired >= expiries and OVERLOADED not in run.tables.requests["reason"]


def test_a_site_that_others_crowded_out_gets_in_as_soon_as_they_have_gone(tmp_path):
    links, ask = [*line(1), "c r1 2", "d r1 2"], Ask(A, B, pairs=200, deadline_ms=600)
    crowd = [(Ask(C, D), 100, 0, 2000), (Ask(D, C), 100, 0, 2000)]
    requests = [(ask, at) for at in [*range(200, 1900, 100), 3000]]
    scenario = narrow(links, "duration_ms=4000", clients=crowd, requests=requests)
    mine = np.sort(audited(scenario, tmp_path).tables.requests, order="submitted")
    mine = mine[mine["src"] == A]
    assert EXPIRED in mine["outcome"] and OVERLOADED in mine["reason"]
    assert mine["outcome"][-1] == DELIVERED


@on_lines
@pytest.mark.parametrize("share", [0.15, 0.7])
def test_a_large_request_is_served_beside_small_ones(tmp_path, links, settings, share):
    large = Ask(A, B, pairs=int(share * pairs_in(2000, links, settings, tmp_path)), deadline_ms=3000)
    scenario = narrow(links, *settings, "duration_ms=3000", clients=[(Ask(A, B), 2)], requests=[(large, 500)])
    summary = audited(scenario, tmp_path).summary
    assert (summary.refused, summary.expired) == (0, 0)


@on_lines
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_only_a_deadline_that_no_pair_can_meet_is_refused_for_good(tmp_path, links, settings, kind):
    def run(deadline_ms):
        ask = Ask(A, B, kind, deadline_ms=deadline_ms)
        return audited(network(links, *settings, clients=[(ask, 2)]), tmp_path)

    refused = run(2)
    assert (refused.summary.submitted, refused.summary.reasons) == (2, {"too_far": 2})
    (least_ms,) = re.findall(r"a pair takes at least ([\d.]+) ms", refused.summary.refusal_notes["too_far"])
    assert run(float(least_ms) - 0.01).summary.reasons == {"too_far": 2}
    assert run(float(least_ms) + 0.01).summary.refused == 0
    assert run(3 * float(least_ms)).summary.delivered > 0


def test_a_request_that_fits_its_long_deadline_does_not_wait_for_the_others_to_end(tmp_path):
    asks = [(Ask(A, B, "measure", pairs=2000, deadline_ms=300_000), 100 * n) for n in range(3)]
    requests = audited(narrow(line(1, 12), "duration_ms=20000", requests=asks), tmp_path).tables.requests
    assert (requests["accepted"] - requests["submitted"]).max() < 11_000_000
    assert (requests["outcome"] == DELIVERED).all()
