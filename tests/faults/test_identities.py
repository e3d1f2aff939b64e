"""No identity is used twice, in one incarnation of a node or across its restarts."""

import pytest
from msgspec.structs import replace
from rigs.faults.rig import SURE, A, B, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.entries import ID_NODES, maker_of
from swapchain.formats.scenario_model import Ask, Demand
from swapchain.protocol.identities import MAX_STAMP_LEAD, Identities, stamp_of


def test_a_burst_gets_distinct_identities_and_then_has_to_wait():
    identities, taken = Identities(3, 1, ID_NODES), []
    while identities.available_at() <= 5000 and len(taken) < 3 * MAX_STAMP_LEAD:
        taken.append(identities.take(5000))
    assert len(set(taken)) == len(taken) == MAX_STAMP_LEAD + 1


def test_a_longer_burst_takes_the_nodes_aliases():
    identities, taken = Identities(3, 1, 1000), []
    for now in (5000, 5001):
        while identities.available_at() <= now:
            taken.append(identities.take(now))
    assert taken == sorted(set(taken)) and len(taken) == MAX_STAMP_LEAD + 2 * 66
    assert {maker_of(each, 1000) for each in taken} == {3}
    assert stamp_of(taken[-1]) == 5001 + MAX_STAMP_LEAD


@pytest.mark.parametrize("do", ["kill", "wipe"])
@pytest.mark.parametrize("asker", [A, B])
def test_requests_with_aliases_outlive_a_crash(do, asker, tmp_path):
    """A row with a rate gives each arrival a key of its own, by which a request that is sent again is known."""
    crash = f'at_ms = 12, do = "{do}", nodes = ["{"ab"[asker]}"], for_ms = 1'
    scenario = network(line(0, 0.1), *SURE, "duration_ms=20", faults=[crash])
    burst = Demand(Ask(asker, A + B - asker, "measure"), 0, 1, 1.1, rate_per_s=2e7)
    run = audited(replace(scenario, demand=(burst,)), tmp_path)
    submitted = set(run.records("ab"[asker], records.SUBMIT)["id"])
    assert sum(each % ID_NODES > B for each in submitted) > 500
    assert run.summary.delivered == len(submitted)


def test_a_restarted_end_starts_beyond_what_its_last_incarnation_borrowed(tmp_path):
    """A burst at 100 ms borrows readings up to 100.05 ms. The end is back before those have passed."""
    kill = 'at_ms = 100.001, do = "wipe", nodes = ["a"], for_ms = 0.001'
    run = audited(network(line(1), *SURE, requests=one(100) * 50 + one(100.003), faults=[kill]), tmp_path)
    submitted = run.records("a", records.SUBMIT)
    assert len(set(submitted["id"])) == len(set(submitted["value"])) == 51
