"""No identity is used twice, in one incarnation of a node or across its restarts."""

from faults.rig import SURE, audited, line, network, one

from swapchain.formats import records
from swapchain.protocol.identities import MAX_STAMP_LEAD, Identities


def test_a_burst_gets_distinct_identities_and_then_has_to_wait():
    identities, taken = Identities(3, 1), []
    while identities.available_at() <= 5000 and len(taken) < 3 * MAX_STAMP_LEAD:
        taken.append(identities.take(5000))
    assert len(set(taken)) == len(taken) == MAX_STAMP_LEAD + 1


def test_a_restarted_end_starts_beyond_what_its_last_incarnation_borrowed(tmp_path):
    """A burst at 100 ms borrows readings up to 100.05 ms. The end is back before those have passed."""
    kill = 'at_ms = 100.001, do = "wipe", nodes = ["a"], for_ms = 0.001'
    run = audited(network(line(1), *SURE, requests=one(100) * 50 + one(100.003), faults=[kill]), tmp_path)
    submitted = run.records("a", records.SUBMIT)
    assert len(set(submitted["id"])) == len(set(submitted["value"])) == 51
